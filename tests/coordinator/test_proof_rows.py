"""Which rows a month's proof has: every cap that held in it, and every quarter-hour up to its end."""

import asyncio
import contextlib
import csv
import time
from datetime import UTC, datetime
from types import SimpleNamespace
from urllib.parse import parse_qsl

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, Branch
from lowmere.core.live.status import EXPORT, IMPORT, constraint_name
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.errors import Unavailable
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.operator.proof import write_proof
from lowmere.provision.operator import read_operator_config
from lowmere.replica.answers.rosters import NewRoster, NewRosters
from lowmere.replica.api.caps import cancel_cap, cap_id
from lowmere.replica.api.proof import get_proof
from lowmere.replica.api.rosters import list_rosters, set_rosters
from lowmere.replica.api.routes import RequestContext
from lowmere.store import layout
from lowmere.store.client import Delete
from lowmere.store.draws import add_draws, read_draws, standing
from lowmere.store.upgrade import OPEN_GATE
from tests.coordinator.test_live_draw import station  # noqa: F401
from tests.coordinator.test_monitor import ROSTER, Store, scene  # noqa: F401
from tests.coordinator.test_proof import FEEDER, draw
from tests.open_bugs import still_open
from tests.store.test_catching_up import configs_from_init

# ruff: noqa: F811
KEYS = layout.FeederKeys(FEEDER)


@pytest.fixture
def roster():
    """With a branch that is too small to have a sum."""
    sites = replace(ROSTER.sites[0], branch_id="valley"), *ROSTER.sites[1:]
    return replace(ROSTER, sites=sites, branches=(Branch("valley", 300.0),), metered=True)


async def proved_rows(station):
    scene = station.scene
    call = RequestContext("me", scene.store, scene.config, SimulatedClock(scene.clock.now_s() + 900), None)
    proof = await get_proof(call, FEEDER, f"{datetime.fromtimestamp(scene.clock.now_s(), UTC):%Y-%m}")
    return list(csv.DictReader(proof.table.splitlines()))


@pytest.mark.parametrize(("is_upgraded", "other_cap"), [(True, "branch valley"), (False, "export")])
async def test_a_proof_has_the_caps_of_its_time_once_no_replica_goes_by_todays(
    station, is_upgraded, other_cap
):
    await station.scene.store.txn((), [OPEN_GATE if is_upgraded else Delete(layout.UPGRADED)])
    station.scene.owner.is_upgraded = is_upgraded
    await station.run(100, one=0.5, other=0.5)
    await station.run(900)
    station.scene.store.put(KEYS.roster, encode(replace(ROSTER, export_cap_kw=500.0)))
    assert {row["constraint"] for row in await proved_rows(station)} == {IMPORT, other_cap}


async def test_an_unmeasured_cap_takes_two_entries_a_day_and_is_found_in_any_span_in_which_it_held():
    store = Store()
    for interval in range(10, 50):
        await add_draws(store, FEEDER, {(interval, "branch valley"): None}, ())
    assert len(await read_draws(store, FEEDER, 0, DAY)) == 2
    spans = (0, 10), (0, 11), (20, 30), (49, DAY), (50, DAY)
    found = [bool(await read_draws(store, FEEDER, *each)) for each in spans]
    assert found == [False, True, True, True, False]


async def test_a_quarter_hour_is_proved_alike_before_and_after_an_owner_files_it(station):
    await station.run(850, one=1.8, other=1.8)
    station.scene.clock._now_s += 3600
    before = await proved_rows(station)
    await station.change_owner()
    await station.record()
    await station.scene.store.txn((), [Delete(KEYS.live)])
    assert await proved_rows(station) == before and "yes" in {row["over_cap"] for row in before}


async def test_a_timed_cap_that_held_only_while_the_feeder_had_no_owner_has_its_rows(station):
    scene = station.scene
    await scene.store.txn((), [OPEN_GATE])
    await station.run(100, one=0.5, other=0.5)
    now = int(scene.clock.now_s() // 900)
    cap = TemporaryCap(now + 1, now + 3, 10.0, now, branch_id="valley", direction="export")
    scene.store.put(KEYS.caps, encode([cap, replace(cap, start=now + 500, end=now + 501)]))
    scene.clock._now_s += 4 * 900
    await station.change_owner()
    scene.owner.is_upgraded = True
    await station.record()
    draws = await read_draws(scene.store, FEEDER, 0, now + 1000)
    assert [at for at, name in sorted(draws) if name == constraint_name(EXPORT, "valley")] == [
        now + 1,
        now + 2,
    ]
    assert constraint_name(EXPORT, "valley") in {row["constraint"] for row in await proved_rows(station)}


@still_open("only an owner files which caps hold, and a cap that is removed leaves no trace for the next")
async def test_a_cap_that_began_and_was_cancelled_while_the_feeder_had_no_owner_has_its_rows(station):
    scene = station.scene
    await scene.store.txn((), [OPEN_GATE])
    await station.run(100, one=0.5, other=0.5)
    now = int(scene.clock.now_s() // 900)
    cap = TemporaryCap(now + 1, now + 9, 10.0, now, branch_id="valley", direction="export")
    scene.store.put(KEYS.caps, encode([cap]))
    scene.clock._now_s += 4 * 900
    await cancel_cap(RequestContext("me", scene.store, scene.config, scene.clock, None), FEEDER, cap_id(cap))
    await station.change_owner()
    scene.owner.is_upgraded = True
    await station.record()
    assert constraint_name(EXPORT, "valley") in {row["constraint"] for row in await proved_rows(station)}


async def test_a_timed_cap_that_ended_just_before_a_takeover_has_its_last_quarter_hour(station):
    scene = station.scene
    await station.run(100, one=0.5, other=0.5)
    now = int(scene.clock.now_s() // 900)
    cap = TemporaryCap(now + 1, now + 2, 10.0, now, branch_id="valley", direction="export")
    scene.store.put(KEYS.caps, encode([cap]))
    scene.clock._now_s = 900 * (now + 2) + 1
    await station.change_owner()
    scene.owner.is_upgraded = True
    await station.record()
    assert (now + 1, constraint_name(EXPORT, "valley")) in await read_draws(scene.store, FEEDER, 0, now + 9)


@still_open("an owner files the caps that hold under its own clock's time, though nothing vouches for that")
async def test_an_owner_whose_clock_is_set_back_adds_no_cap_to_a_past_month(station):
    scene, station.scene.owner.is_upgraded = station.scene, True
    await station.run(10, one=0.5, other=0.5)
    scene.clock._now_s -= 40 * 86_400
    scene.owner.live_loop.doubt_clock(40 * 86_400.0)
    await station.run(10)
    assert not await read_draws(scene.store, FEEDER, 0, int(scene.clock.now_s() // 900) + DAY)


@still_open("no record clears a proved breach, so one from a clock that was wrongly vouched for stands")
def test_of_two_vouched_records_that_disagree_neither_is_given_as_certain():
    assert not standing(draw(mean_kw=150, covered_s=890), draw(mean_kw=50)).is_breach


async def rows_after_every_disk_is_lost(station, part_of_cap: float):
    """Those of the last quarter-hour that was measured. The copy held all that lasts."""
    await station.run(900, one=0.5, other=0.5)
    await station.run(800, one=part_of_cap, other=part_of_cap)
    await station.scene.store.txn((), [Delete(KEYS.live)])
    station.scene.clock._now_s += 100
    rows = [row for row in await proved_rows(station) if row["constraint"] == IMPORT]
    return rows[-1]


async def test_a_breach_in_the_quarter_hour_in_progress_outlives_every_disk(station):
    assert (await rows_after_every_disk_is_lost(station, 3.0))["over_cap"] == "yes"


@still_open("short of a breach, the quarter-hour in progress is only in a record that no copy holds")
async def test_the_readings_of_the_quarter_hour_in_progress_outlive_every_disk(station):
    assert int((await rows_after_every_disk_is_lost(station, 0.5))["measured_s"]) > 0


async def test_a_breach_that_was_filed_early_gives_way_to_its_whole_quarter_hour(station):
    await station.run(800, one=3.0, other=3.0)
    await station.run(200, one=3.0, other=3.0)
    (row,) = (row for row in await proved_rows(station) if row["over_cap"] == "yes")
    assert int(row["measured_s"]) > 850


async def test_a_feeder_that_is_removed_keeps_its_quarter_hour_in_progress(station):
    scene = station.scene
    await station.run(850, one=1.8, other=1.8)
    call = RequestContext("me", scene.store, scene.config, scene.clock, None)
    (stored,) = (await list_rosters(call)).rosters
    await set_rosters(call, NewRosters([[NewRoster(FEEDER, None, stored.digest)]]), insist=True)
    assert KEYS.live not in scene.store.items
    assert "yes" in {row["over_cap"] for row in await proved_rows(station)}


MONTHS_END_S = datetime(2026, 12, 1, tzinfo=UTC).timestamp()


@pytest.mark.parametrize(
    ("errors_s", "is_written"),
    [
        ((0, 0, 0), True),
        ((-3600, 0, 0), True),
        ((0, -3600, 0), True),
        ((-3600, -3600, 0), False),
        ((-3600, -3600, -3600), False),
    ],
)
async def test_the_command_writes_a_past_months_proof_whole_or_not_at_all(
    tmp_path, monkeypatch, errors_s, is_written
):
    """No worker beats, so no replica knows that its clock is slow. Nor does one of 0.7.0."""
    configs, store, loop = configs_from_init(tmp_path, 3), Store(), asyncio.get_running_loop()
    operator = tmp_path / "coop/operator.toml"
    replicas = dict(
        zip(read_operator_config(operator).replicas, zip(configs, errors_s, strict=True), strict=True)
    )
    await add_draws(
        store, FEEDER, {(int(MONTHS_END_S // 900) - back, IMPORT): draw(150) for back in (1, 9)}, ()
    )
    monkeypatch.setattr(time, "time", lambda: MONTHS_END_S + 600)

    def ask(method, path, only, **_):
        config, error_s = replicas[only]
        call = RequestContext("me", store, config, SimulatedClock(time.time() + error_s), None)
        until_s = dict(parse_qsl(path.partition("?")[2])).get("until_s")
        answer = get_proof(call, FEEDER, "2026-11", "UTC", until_s and int(until_s))
        return asyncio.run_coroutine_threadsafe(answer, loop).result()

    api, out = SimpleNamespace(config=operator, ask=ask), tmp_path / "proof.csv"
    with contextlib.nullcontext() if is_written else pytest.raises(Unavailable, match="no proof was written"):
        made = await asyncio.to_thread(write_proof, api, FEEDER, "2026-11", out, "UTC")
        assert (made.last, made.over_cap["yes"]) == ("2026-11-30T23:45+00:00", 2)
    assert out.exists() == is_written
