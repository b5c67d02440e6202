"""Three workers on a model of the store, of which one can't run the feeder, or can't be reached by farms.

The test lets their heartbeats through one at a time, and its own count of them is the time.
"""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.records import Opened
from lowmere.core.protocol.settings import Timings
from lowmere.core.secagg.mask_keys import public_key
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.monitoring.monitor import Monitor
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.ownership.reach import FORGET_S, Reach, is_out_of_reach
from lowmere.replica.signer.signing import Signer, read_credentials
from lowmere.replica.worker.process import Worker
from lowmere.replica.worker.resignations import REST_ROUNDS
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.etcd.status import Status, SupervisorClient
from tests.coordinator.pipes import Farm, Network, settle
from tests.coordinator.test_monitor import Store
from tests.coordinator.test_takeover import ROSTER
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS
from tests.schedules import workload
from tests.schedules.nodes import Disk

TIMINGS = Timings(beat_s=60)
FARMS = [site.site_id for site in ROSTER.sites]
LONG = 60  # heartbeats, a second apart


class Scene(Store):
    def __init__(self):
        super().__init__()
        self.workers, self.tasks, self.broken, self.now_s = {}, [], set(), 0.0
        self.network = Network()
        self.clock = SimulatedClock(SETTINGS.epoch_s)

    def create_task(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    def owner(self, feeder_id=workload.FEEDER_ID) -> WorkerId:
        return decode(self.items[layout.FeederKeys(feeder_id).owner].value, WorkerId)

    def connect(self, name, farm):
        self.create_task(self.network.relays[name].serve_farm(farm))
        return farm

    def ask(self, name, site_ids):
        for site_id in site_ids:
            self.connect(name, Farm(site_id))

    async def beats(self, count, lost=None, asking=()):
        """Meanwhile some farms keep asking the other replicas, since they can't reach that of `lost`."""
        for _ in range(count):
            self.now_s += 1
            for name, worker in self.workers.items():
                self.ask(name, asking if lost and name != lost.replica else ())
                await worker._turn(self)
                for owner in worker.owners():
                    await owner.loaded.wait()
                await settle()

    async def told(self):
        health = await self.monitor.health()
        kinds = {each.kind: each.text for each in health.alarms + health.notices if each.feeder_id}
        return health.running, kinds


@contextlib.asynccontextmanager
async def three_workers(monkeypatch, tmp_path, feeders=(ROSTER,), broken=""):
    scene, founding = Scene(), Bootstrap(replace(SETTINGS, timings=TIMINGS), feeders)
    scene.broken = set(broken)

    async def survey(*_):
        return {name: Status(name, "", "voting") for name in "abc"}

    def fault_hook(name):
        async def hook(feeder_id, entry, stored):
            if scene.broken & {name, feeder_id} and isinstance(entry, Opened):
                raise ValueError("no such rule")

        return hook

    monkeypatch.setattr(SupervisorClient, "survey", survey)
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.Client", lambda *_: scene)
    monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_: scene)
    monkeypatch.setattr("lowmere.replica.worker.resignations.RETAKE_S", 0)
    monkeypatch.setattr(
        "lowmere.replica.worker.resignations.time", SimpleNamespace(monotonic=lambda: scene.now_s)
    )
    await found(scene, founding)
    with cluster_folders(tmp_path, CoopKeys.create(), founding, "abc") as paths:
        for server, path in paths.items():
            config = replace(read_replica_config(path), enrolment_key=public_key(workload.ENROLMENT).hex())
            scene.network.add_relay(config)
            worker = Worker(config, 0, scene.clock, fault_hook(server.name), scene.network.connector(config))
            scene.workers[server.name] = worker
            scene.create_task(worker.relays.run())
            own = read_credentials(config)
            scene.create_task(Signer(scene, scene.clock, Disk(), lambda own=own: own, int).run())
        scene.monitor = Monitor(config, scene.clock)
        try:
            await scene.beats(10)
            yield scene
        finally:
            for task in scene.tasks:
                task.cancel()
            await asyncio.gather(*scene.tasks, scene.monitor.close(), return_exceptions=True)


@pytest.fixture
async def scene(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path) as scene:
        scene.network.block(*itertools.permutations("abc", 2))  # Each worker reaches only its own relay.
        await settle()
        yield scene


@pytest.mark.parametrize("were_connected", [False, True])
async def test_a_feeder_leaves_an_owner_that_its_farms_cannot_reach(scene, were_connected):
    first = scene.owner()
    scene.ask(first.replica, FARMS if were_connected else ())
    await scene.beats(LONG, first, FARMS)
    assert scene.owner().replica != first.replica
    running, told = await scene.told()
    assert running and f"{first.name} gave it up, since {len(FARMS)} farms" in told["feeder_given_up"]


async def test_a_feeder_comes_to_rest_when_each_third_of_its_farms_reaches_another_replica(scene):
    thirds, owners = {name: FARMS[index::3] for index, name in enumerate("abc")}, []
    for _ in range(5):
        owners.append(owner := scene.owner())
        scene.ask(owner.replica, thirds[owner.replica])
        for _ in range(LONG):
            if scene.owner() == owner:
                for name in thirds.keys() - {owner.replica}:
                    scene.ask(name, thirds[name])
            await scene.beats(1)
    assert owners[-1] == scene.owner(), [each.replica for each in owners]

    mended = min(thirds.keys() - {owner.replica})  # All farms can now reach it, and it is given the feeder.
    for _ in range(3 * LONG):
        if (owner := scene.owner()).replica != mended:
            scene.ask(owner.replica, thirds[owner.replica])
            scene.ask(mended, set(FARMS) - set(thirds[owner.replica]))
            await scene.beats(1)
    assert scene.owner().replica == mended


async def test_one_farm_moves_nothing_even_if_it_is_the_only_one(scene):
    before = scene.items[OWNER_KEY]
    await scene.beats(2 * LONG, scene.owner(), FARMS[:1])
    assert scene.items[OWNER_KEY] == before


async def test_farms_that_come_and_go_at_the_owner_are_not_cut_off(scene):
    before, first = scene.items[OWNER_KEY], scene.owner()
    for _ in range(LONG // 5):
        await scene.beats(10, first, FARMS)
        scene.ask(first.replica, FARMS)
    assert scene.items[OWNER_KEY] == before


def test_no_one_farm_tips_the_count():
    assert not is_out_of_reach({"a", "b", "liar"}, {"c", "d"})
    assert is_out_of_reach({"a", "b", "c", "liar"}, {"a", "d", "e"})


def test_two_blips_far_apart_are_not_a_cut():
    reach = Reach()
    for now_s in 0, FORGET_S:
        reach.strayed(now_s, ["farm"], TIMINGS)
    assert not reach.cut_off(FORGET_S, TIMINGS)


async def test_a_worker_that_fails_leaves_its_feeders_and_is_not_given_them_back(monkeypatch, tmp_path):
    feeders = tuple(replace(ROSTER, feeder_id=f"feeder-{n}") for n in range(3))
    async with three_workers(monkeypatch, tmp_path, feeders, broken="a") as scene:
        await scene.beats(20)
        assert {scene.owner(each.feeder_id).replica for each in feeders} == {"b", "c"}
        running, told = await scene.told()
        assert running and "no such rule" in told["feeder_given_up"]
        for worker in scene.workers.values():
            for owner in worker.owners():
                monkeypatch.setattr(type(owner.machine), "idle", True)  # when a feeder may be handed over
        await scene.beats(20)
        owners = {key: item for key, item in scene.items.items() if key.startswith(layout.OWNERS)}
        await scene.beats(20)
        assert owners.items() <= scene.items.items()


async def test_a_feeder_that_fails_everywhere_does_not_keep_the_others_moving(monkeypatch, tmp_path):
    monkeypatch.setattr(RoundMachine, "idle", True)  # when a feeder may be handed over
    feeders = tuple(replace(ROSTER, feeder_id=f"feeder-{n}") for n in range(3))
    async with three_workers(monkeypatch, tmp_path, feeders, broken=["feeder-0"]) as scene:
        await scene.beats(20)
        bad, *good = (layout.FeederKeys(each.feeder_id).owner for each in feeders)
        before = dict(scene.items)
        await scene.beats(20)
        assert scene.items[bad] != before[bad]
        assert [scene.items[key] for key in good] == [before[key] for key in good]


async def test_if_all_fail_they_take_turns_and_status_says_so_until_one_is_mended(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path, broken="abc") as scene:
        await scene.beats(10)
        running, told = await scene.told()
        assert not running and "no such rule" in told["owner_failing"]
        scene.broken.remove("b")
        await scene.beats(20)
        assert scene.owner().replica == "b" and scene.workers["b"].owners()[0].machine.round == 1
        scene.clock._now_s = SETTINGS.start_of(1 + REST_ROUNDS)
        await scene.beats(3)
        assert not scene.workers["a"]._view.resigned
