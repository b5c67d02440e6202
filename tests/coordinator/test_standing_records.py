"""Which record of a quarter-hour the proof keeps, through wrong clocks, takeovers and restores."""

import itertools

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.status import IMPORT
from lowmere.store.backup import read_store
from lowmere.store.credentials import MeterEnrolment
from lowmere.store.draws import RecordedDraw, add_draws, merged
from lowmere.store.restore import plan
from tests.coordinator.test_live_draw import roster, station  # noqa: F401
from tests.coordinator.test_monitor import scene  # noqa: F401
from tests.coordinator.test_proof import FEEDER, draw, recorded, rows

# ruff: noqa: F811
AT = 1, IMPORT
BREACH = draw(180, covered_s=770)
MISDATED = RecordedDraw.of(MeasuredInterval(890, 30, 100, 30, 30, -200, 200, unwitnessed=1.0), ["meters"])


def of_the_last_release(record):
    return replace(record, vouched_s=None)


STANDS_OVER = {
    "a true breach, a longer misdated record": (BREACH, MISDATED),
    "a short true record, a longer misdated one": (draw(50, covered_s=20), MISDATED),
    "a true record, the same figures misdated": (draw(30, covered_s=890), MISDATED),
    "the last release's breach, a misdated record": (of_the_last_release(BREACH), MISDATED),
    "a true breach, the last release's misdated record": (BREACH, of_the_last_release(MISDATED)),
    "a true breach, a record under a stale confirmation": (BREACH, draw(30)),
    "a withdrawn no, the no": (draw(90, unseen_kw=30), draw(90)),
    "more of the readings, fewer": (draw(90, unseen_kw=30), draw(90, covered_s=890)),
}
pairs = pytest.mark.parametrize(("stands", "other"), STANDS_OVER.values(), ids=STANDS_OVER)


@pairs
async def test_the_same_record_stands_in_whichever_order_they_are_filed(scene, stands, other):
    for day, order in enumerate(itertools.permutations([stands, other])):
        for each in order:
            await add_draws(scene.store, FEEDER, {(day * DAY, IMPORT): each}, ())
    assert list((await recorded(scene.store)).values()) == [stands, stands]


@pairs
async def test_a_restore_brings_back_no_record_that_was_replaced(scene, stands, other):
    await add_draws(store := scene.store, FEEDER, {AT: other}, ())
    saved = await read_store(store)
    await add_draws(store, FEEDER, {AT: stands}, ())
    await store.txn((), plan(await read_store(store), saved))
    assert await recorded(store) == {AT: stands}
    await add_draws(store, FEEDER, {(2, IMPORT): draw()}, ())
    assert (await recorded(store))[AT] == stands


def test_readings_that_are_filed_again_keep_their_cap_their_source_and_their_binding_time():
    first = replace(draw(), binding_s=21)
    again = replace(draw(), cap_w=50_000, is_metered=False)
    assert merged({AT: first}, {AT: again}) == {AT: first}


@pytest.mark.parametrize("later_s", [900, 3 * 3600], ids=["still in the owner's record", "no longer"])
@pytest.mark.parametrize(("error_s", "is_witnessed"), [(0.0, False), (900.0, True)])
async def test_a_clock_that_is_set_back_leaves_a_proved_breach_as_it_was(
    station, later_s, error_s, is_witnessed
):
    clock = station.scene.clock
    start_s, clock._now_s = clock.now_s(), clock.now_s() + 100
    await station.run(800, one=1.8, other=1.8)
    for _ in range(later_s // 900):
        await station.run(20, one=0.3, other=0.3)
        clock._now_s += 880
    proved = (await rows(station.scene.store))[0]
    clock._now_s = start_s
    station.scene.owner.live_loop.doubt_clock(error_s, is_witnessed)
    await station.run(930, one=0.3, other=0.3)
    assert (await rows(station.scene.store))[0] == proved and proved["over_cap"] == "yes"


@pytest.mark.parametrize("misdated_s", [200, 930])
async def test_true_readings_replace_those_of_a_fast_clock_that_nothing_vouched_for(station, misdated_s):
    clock, live = station.scene.clock, station.scene.owner.live_loop
    start_s, clock._now_s = clock.now_s(), clock.now_s() + 900 - min(misdated_s, 900)
    live.doubt_clock(0.0, is_witnessed=False)
    await station.run(misdated_s, one=0.3, other=0.3)
    clock._now_s = start_s + 130
    live.doubt_clock(0.0)
    await station.run(800, one=1.8, other=1.8)
    row = (await rows(station.scene.store))[0]
    assert (row["over_cap"], row["measured_s"]) == ("yes", "770")


async def test_the_time_for_which_a_cap_bound_adds_up_over_its_owners(station):
    for _ in range(2):
        for _ in range(30):
            await station.run(10, one=0.99, other=0.99)
        await station.change_owner()
    station.scene.clock._now_s += 400
    await station.record()
    assert int((await rows(station.scene.store))[0]["binding_s"]) == pytest.approx(600, abs=30)


async def test_meters_readings_keep_their_source_once_a_meter_is_revoked(station):
    await station.run(100, one=0.5, other=0.5)
    station.enrol({"one": MeterEnrolment()})
    await station.run(900)
    assert (await rows(station.scene.store))[0]["measured_by"] == "feeder meters"
