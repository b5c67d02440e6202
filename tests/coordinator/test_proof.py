"""The month's proof: what is recorded through changes of owner and restores, and what its signatures show."""

import csv
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec import msgpack

from lowmere.core.grid.site import DAY
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.status import IMPORT
from lowmere.core.protocol.codec import decode
from lowmere.core.secagg.live.values import PlainSum
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.proof import get_proof, proof_table
from lowmere.replica.api.routes import NotFound, RequestContext
from lowmere.replica.ownership.clock_guard import ClockGuard, JumpDetector
from lowmere.store.backup import read_store
from lowmere.store.client import Delete, RevisionIs
from lowmere.store.draws import KEPT_DAYS, RecordedDraw, add_draws, read_draws
from lowmere.store.layout import LAST, FeederKeys
from lowmere.store.restore import plan
from tests.coordinator.test_live_draw import CAP_KW, roster, station  # noqa: F401
from tests.coordinator.test_monitor import ROSTER, Store, scene  # noqa: F401

# ruff: noqa: F811
FEEDER = ROSTER.feeder_id


def draw(mean_kw=90, covered_s=900, disputed_kw=0, unseen_kw=0):
    bounds_kw = mean_kw - disputed_kw, mean_kw + unseen_kw
    return RecordedDraw.of(MeasuredInterval(covered_s, mean_kw, 100, *bounds_kw, -200, 200), ["meters"])


async def recorded(store):
    return await read_draws(store, FEEDER, 0, 10**9)


async def rows(store):
    draws = await recorded(store)
    return list(
        csv.DictReader(proof_table(FEEDER, range(min(draws)[0], max(draws)[0] + 1), draws, UTC).splitlines())
    )


async def test_a_quarter_hour_under_two_owners_is_recorded_once_with_its_excess(station):
    await station.run(900, one=0.8, other=0.8)
    await station.run(450, one=1.2, other=1.2)
    await station.change_owner()
    await station.run(480, one=1.1, other=1.1)
    first, second = await rows(station.scene.store)
    assert (first["over_cap"], first["measured_by"], second["over_cap"]) == ("no", "feeder meters", "yes")
    assert float(second["excess_kw"]) == pytest.approx(0.15 * CAP_KW, rel=0.05)
    assert 880 <= int(second["measured_s"]) <= 900


@pytest.mark.parametrize(("part", "verdict"), [(0.8, "no"), (1.2, "yes")])
@pytest.mark.parametrize(("farms", "is_confirmed"), [(0, False), (2, False), (3, False), (0, True)])
async def test_a_clock_that_nothing_vouches_for_proves_nothing(station, part, verdict, farms, is_confirmed):
    owner = station.scene.owner
    clock = owner.clock_check
    clock.guard = ClockGuard(JumpDetector(clock.read()))
    clock.guard.confirmed_s = clock.read().feeder_s if is_confirmed else None
    for number in range(farms):
        clock.heard(f"farm-{number}", clock.read().wall_s)
    owner.live_loop.doubt_clock(clock.error_s(), clock.is_witnessed())
    await station.run(930, one=part, other=part)
    (row,) = await rows(station.scene.store)
    assert row["over_cap"] == (verdict if farms >= 3 or is_confirmed else "possibly")
    live = await station.live()
    assert len(live.breaches) == (part > 1) and (live.now.caps[0].verdict == "under") == (part < 1)


@pytest.mark.parametrize("fast_s", [300, 900, 1500, 2700])
@pytest.mark.parametrize("is_handed_over", [False, True])
async def test_a_clock_that_was_fast_clears_no_breach_in_the_time_that_it_filled(
    station, fast_s, is_handed_over
):
    clock = station.scene.clock
    await station.run(10, one=0.4, other=0.4)
    clock._now_s += fast_s
    station.scene.owner.live_loop.doubt_clock(900.0)
    await station.run(1780, one=0.4, other=0.4)
    assert "no" not in {row["over_cap"] for row in await rows(station.scene.store)}
    clock._now_s -= fast_s
    station.scene.owner.live_loop.doubt_clock(0.0)
    if is_handed_over:
        await station.change_owner()
    await station.run(20, one=1.2, other=1.2)
    await station.run(20)
    await station.run(1800, one=1.2, other=1.2)
    found = await rows(station.scene.store)
    assert [row["over_cap"] for row in found[2:4]] == ["yes", "yes"]


@pytest.mark.parametrize("roster", [False], indirect=True)
async def test_a_sum_that_lacks_a_farm_says_how_much_more_the_draw_may_have_been(station):
    live, clock = station.scene.owner.live_loop, station.scene.clock
    live_sum, kw = PlainSum(live.ranges, 1.0, np.random.default_rng(0)), np.full(len(live.site_ids), 5.0)
    kw[0] = np.nan
    for tick in range(92):
        live.read_sum(clock.now_s(), live_sum.tick(tick, clock.now_s(), kw))
        live.decisions(clock.now_s())
        clock._now_s += 10
    await station.record()
    (row,) = await rows(station.scene.store)
    assert row["measured_by"] == "sum of farms"
    assert float(row["most_kw"]) - float(row["draw_kw"]) >= 0.95 * live.ranges.high_kw[0]


@pytest.mark.parametrize(
    ("record", "verdict"),
    [
        (draw(100), "no"),
        (draw(101), "yes"),
        (draw(101, disputed_kw=2), "possibly"),
        (draw(99, unseen_kw=2), "possibly"),
        (draw(101, covered_s=700), "possibly"),
        (draw(97, covered_s=850), "possibly"),
        (draw(101, covered_s=880), "possibly"),
        (draw(75, covered_s=700), "possibly"),
        (draw(50, covered_s=700), "unknown"),
        (draw(50, covered_s=720), "no"),
        (draw(199, covered_s=700), "possibly"),
        (None, "unknown"),
    ],
)
def test_a_row_is_within_the_cap_only_if_it_surely_was(record, verdict):
    (row,) = csv.DictReader(proof_table("=cmd()", range(1), {(0, IMPORT): record}, UTC).splitlines())
    assert (row["feeder_id"], row["over_cap"]) == ("'=cmd()", verdict)


@pytest.mark.parametrize(
    ("figures", "verdict"),
    [
        ((True, 900, 760_000, 900_000, 0, 0), "possibly"),  # The other meter may have read 1,900 kW.
        ((True, 900, 1_100_000, 900_000, 0, 0), "yes"),
        ((True, 749, 870_000, 900_000, 0, 0), "possibly"),  # A surge may have fallen in the gap.
        ((True, 900, 906_000, 900_000, 0, 0), "possibly"),  # The other meter may have read 894 kW.
        ((False, 900, 857_000, 900_000, 0, 0), "possibly"),  # One farm may have hidden its load.
        ((False, 900, 986_000, 900_000, 0, 0), "possibly"),  # Idle farms may have added guesses.
    ],
)
def test_an_earlier_releases_record_keeps_its_figures_and_gets_no_certainty_that_it_lacks(figures, verdict):
    record = decode(b"\x01" + msgpack.encode(figures), RecordedDraw)
    (row,) = csv.DictReader(proof_table("f", range(1), {(0, IMPORT): record}, UTC).splitlines())
    assert (row["over_cap"], int(row["measured_s"]), float(row["draw_kw"])) == (
        verdict,
        figures[1],
        figures[2] / 1000,
    )
    assert ("earlier release" in row["doubt"]) == (verdict == "possibly")


@pytest.mark.parametrize("is_metered", [True, False])
def test_a_short_gap_is_not_given_as_the_only_doubt_about_a_sum(is_metered):
    sources = ["meters" if is_metered else "farms"]
    record = RecordedDraw.of(MeasuredInterval(896, 90, 100, 60, 120, -200, 200), sources)
    (row,) = csv.DictReader(proof_table("f", range(1), {(0, IMPORT): record}, UTC).splitlines())
    assert row["doubt"] == "4 s were not measured" + ", and a sum can't see all load" * (not is_metered)


async def test_the_time_for_which_a_cap_bound_is_recorded_and_outlasts_its_owner(station):
    for part in [0.5] * 60 + [0.99] * 30 + [0.5] * 92:
        await station.run(10, one=part, other=part)
    await station.change_owner()
    await station.run(20, one=0.5, other=0.5)
    first, second = await rows(station.scene.store)
    assert (int(first["binding_s"]), int(second["binding_s"])) == (pytest.approx(300, abs=10), 0)


async def test_a_local_month_has_every_quarter_hour_across_a_clock_change(scene):
    now_s = datetime(2027, 12, 1, tzinfo=UTC).timestamp()
    call = RequestContext("me", scene.store, scene.config, SimulatedClock(now_s), None)
    await add_draws(scene.store, FEEDER, {(int(now_s // 900) - 40 * DAY, IMPORT): draw()}, ())
    found = list(
        csv.DictReader((await get_proof(call, FEEDER, "2027-10", "Europe/Dublin")).table.splitlines())
    )
    assert len({row["start"] for row in found}) == 31 * DAY + 4
    assert (found[0]["start"], found[-1]["start"]) == ("2027-10-01T00:00+01:00", "2027-10-31T23:45+00:00")
    for month in "2027-09", "2027-12", "2028-01":
        with pytest.raises(NotFound):
            await get_proof(call, FEEDER, month)


async def test_thirteen_months_are_kept_and_a_clock_years_ahead_erases_only_a_day():
    store = Store()
    await add_draws(store, FEEDER, {(day * DAY, IMPORT): draw() for day in range(KEPT_DAYS + 10)}, ())
    assert len(await recorded(store)) == KEPT_DAYS + 1 > 366 + 2 * 31
    await add_draws(store, FEEDER, {(9000 * DAY, IMPORT): draw()}, ())
    assert len(await recorded(store)) == KEPT_DAYS + 1


async def test_a_deposed_owner_records_nothing():
    await add_draws(
        store := Store(), FEEDER, {(0, IMPORT): draw()}, [RevisionIs(FeederKeys(FEEDER).owner, 7)]
    )
    assert not await recorded(store)


@pytest.mark.parametrize("is_lost", [False, True])
async def test_a_restore_keeps_the_records_of_both_the_backup_and_the_store(scene, is_lost):
    store, keys = scene.store, FeederKeys(FEEDER)
    await add_draws(store, FEEDER, {(1, IMPORT): draw(110), (2, IMPORT): draw(covered_s=100)}, ())
    saved = await read_store(store)
    await store.txn((), [Delete(keys.draws(0), keys.draws(LAST))] * is_lost)
    await add_draws(store, FEEDER, {(2, IMPORT): draw(120), (3, IMPORT): draw()}, ())
    await store.txn((), plan(await read_store(store), saved))
    assert await recorded(store) == {(1, IMPORT): draw(110), (2, IMPORT): draw(120), (3, IMPORT): draw()}
