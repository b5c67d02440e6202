"""Two replicas are left, and their clocks differ."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import Open
from lowmere.replica.ownership.clock_guard import ClockGuard, JumpDetector
from lowmere.replica.ownership.heartbeat import FailureDetector, Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from lowmere.store.client import Item
from tests.coordinator import test_stored_versions
from tests.coordinator.pipes import Farm, settle
from tests.coordinator.test_clock_guard import NEXT_S, ROSTER, opens, reading
from tests.coordinator.test_resignations import FARMS, three_workers
from tests.coordinator.test_stored_versions import A, B, C, in_virtual_time
from tests.open_bugs import still_open
from tests.schedules import workload

cluster = test_stored_versions.cluster


def judged(unknown="", giving_way="", **errors_s):
    """The replicas that are fit to own, and whether farms' clocks must decide."""
    detector = FailureDetector()
    beats = {
        name: Heartbeat(WorkerId(name, 0, "", ""), time.time() + each, gives_way=name in giving_way)
        for name, each in errors_s.items()
    }
    items = [Item(name, encode(beat), 1) for name, beat in beats.items()]
    live = detector.observe(items, 0, 5, lambda key, _: key != unknown)
    return {each.replica for each in live}, detector.clocks_are_split


def test_with_no_majority_the_latest_time_that_most_have_reached_owns():
    assert judged(a=0, b=600) == ({"a"}, True)
    assert judged(a=-600, b=0, c=600) == ({"b"}, True)
    assert judged(a=-600, b=0, c=0) == ({"b", "c"}, False)
    assert "a" not in judged("b", a=0, b=600)[0]


@pytest.mark.parametrize("farms_error_s", [0, 600])
def test_it_opens_a_round_only_if_the_farms_agree(farms_error_s):
    guard = ClockGuard(JumpDetector(reading(0)), lambda: True)
    for site_id in ROSTER:
        guard.heard(site_id, NEXT_S + farms_error_s, 0)
    assert opens(guard, 0) == (not farms_error_s)


def timed_farm(site_id, error_s):
    return Farm(site_id, wall_s=time.time() + error_s)


async def test_it_tells_farms_nothing_until_most_agree(monkeypatch, tmp_path):
    """They would take their own clocks for wrong and idle, and be given the caps of another time."""
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.CLOCK_LOOK_S", 0)
    async with three_workers(monkeypatch, tmp_path) as scene, asyncio.timeout(60):
        worker = scene.workers[scene.owner().replica]

        async def come(error_s):
            farms = [timed_farm(site_id, error_s) for site_id in FARMS]
            for farm in farms:
                scene.connect(worker._id.replica, farm)
            await scene.beats(2)
            return farms

        connected = await come(600)
        assert all(farm.is_in for farm in connected)
        monkeypatch.setattr(FailureDetector, "clocks_are_split", True)
        await scene.beats(2)
        assert not any(farm.is_in for farm in connected + await come(600))
        await come(0)
        assert all(farm.is_in for farm in await come(0))


async def test_nor_does_it_give_them_a_new_time_before_the_others_can_have_disputed_it(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path) as scene, asyncio.timeout(60):
        slow = SimpleNamespace(time=lambda: time.time() - 600, monotonic=time.monotonic)
        monkeypatch.setattr("lowmere.replica.owner.feeder_owner.time", slow)
        farm = timed_farm(FARMS[0], 0)
        scene.connect(scene.owner().replica, farm)
        await settle()
        assert farm.heard and not farm.is_in and not farm.of_kind(Open)


def test_the_right_one_owns_though_the_other_is_slow():
    assert judged(giving_way="b", a=0, b=-600) == ({"a"}, True)
    assert judged(giving_way="ab", a=0, b=-600) == ({"b"}, True)


@pytest.mark.parametrize(("farms_error_s", "gives_way"), [(0, False), (600, True), (30 * 86400, False)])
async def test_it_gives_way_to_farms_that_are_minutes_ahead(monkeypatch, tmp_path, farms_error_s, gives_way):
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.CLOCK_LOOK_S", 0)
    async with three_workers(monkeypatch, tmp_path) as scene, asyncio.timeout(60):
        name = scene.owner().replica

        async def says():
            await scene.beats(3)
            return decode(scene.items[f"{layout.WORKERS}{name}/0"].value, Heartbeat).gives_way

        monkeypatch.setattr(FailureDetector, "clocks_are_split", True)
        await scene.beats(2)
        for site_id in FARMS:
            scene.connect(name, timed_farm(site_id, farms_error_s))
        assert await says() == gives_way
        scene.workers[name]._leave([workload.FEEDER_ID])
        assert await says() == gives_way
        monkeypatch.setattr(FailureDetector, "clocks_are_split", False)
        assert not await says()


async def test_it_is_judged_afresh_once_its_clock_is_set(monkeypatch, tmp_path):
    """The replicas' clocks may still differ, because the other's is wrong too."""
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.CLOCK_LOOK_S", 0)
    async with three_workers(monkeypatch, tmp_path) as scene, asyncio.timeout(60):
        worker = scene.workers[scene.owner().replica]
        monkeypatch.setattr(FailureDetector, "clocks_are_split", True)
        await scene.beats(2)
        for site_id in FARMS:
            scene.connect(worker._id.replica, timed_farm(site_id, 600))
        await scene.beats(3)
        worker._leave([workload.FEEDER_ID])
        monkeypatch.setattr(worker, "_take_and_leave", AsyncMock())  # The other has the feeder.
        await scene.beats(1)
        assert worker._clock_judge.gives_way
        right = SimpleNamespace(time=lambda: time.time() + 600, monotonic=time.monotonic)
        monkeypatch.setattr("lowmere.replica.owner.feeder_owner.time", right)
        await scene.beats(1)
        assert not worker._clock_judge.gives_way


@pytest.mark.parametrize(
    "slow_s", [600, pytest.param(7200, marks=still_open("a survivor that is hours slow"))]
)
@in_virtual_time
async def test_rounds_go_on_while_the_only_other_signer_is_slow(cluster, slow_s):
    await cluster.found(A, B, C)
    cluster.stop_signer(B)
    cluster.start_signer(C, slow_s)
    await cluster.until(3, 600)
    assert cluster.versions() == {3}


async def test_it_gives_the_feeder_back_however_far_ahead_it_is(monkeypatch, tmp_path):
    """The other gave way to farms whose clocks have since been set right. And they may be set again."""
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.CLOCK_LOOK_S", 0)
    async with three_workers(monkeypatch, tmp_path) as scene, asyncio.timeout(60):
        worker = scene.workers[scene.owner().replica]
        other = next(each for each in scene.workers.values() if each is not worker)
        monkeypatch.setattr(FailureDetector, "clocks_are_split", True)
        monkeypatch.setattr(other._clock_judge, "observe", lambda *_: None)
        other._clock_judge.gives_way = True
        await scene.beats(2)
        for site_id in FARMS:
            scene.connect(worker._id.replica, timed_farm(site_id, -30 * 86400))
        await scene.beats(3)
        worker._leave([workload.FEEDER_ID])
        monkeypatch.setattr(worker, "_take_and_leave", AsyncMock())  # The other has the feeder.
        await scene.beats(1)
        assert worker._clock_judge.gives_way
        other._clock_judge.gives_way = False  # It is upheld, so it keeps the feeder.
        await scene.beats(2)
        scene.clock.set_without_waking(scene.clock.now_s() + 2 * worker._view.settings.round_s)
        await scene.beats(2)
        assert worker._clock_judge.gives_way
        other._clock_judge.gives_way = True
        await scene.beats(2)
        assert not worker._clock_judge.gives_way
