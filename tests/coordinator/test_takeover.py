"""Who takes a silent owner's feeder, and when. The test lets one worker's beats through, one at a time."""

import asyncio
import random
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import OwnerChanged, TryAnother, Welcome
from lowmere.core.protocol.settings import Timings
from lowmere.core.secagg.mask_keys import public_key
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.link.messages import Lost
from lowmere.replica.owner.fence_reader import FenceReader
from lowmere.replica.ownership.assignment import assign
from lowmere.replica.ownership.heartbeat import DEAD_AFTER_BEATS, Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.ownership.plan import Assign
from lowmere.replica.worker.process import Worker
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from tests.coordinator.pipes import Farm, Network, settle
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS
from tests.schedules import workload
from tests.schedules.etcd import Etcd

ROSTER = workload.roster(random.Random(0))
OWNER, THIRD = WorkerId("y", 0, "y:1", "y"), WorkerId("z", 0, "z:1", "z")


class Scene(Etcd):
    def __init__(self):
        super().__init__()
        self.worker, self.tasks = None, []

    def create_task(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def arrive(self, rebooted=False):
        self.create_task(self.relay.serve_farm(farm := Farm(ROSTER.sites[0].site_id, rebooted)))
        await settle()
        return farm

    async def lose(self, *workers):
        self.relay._workers["a", 0].link.send(Lost(frozenset(workers)))
        await settle()

    async def beats(self, count, *others):
        """Returns the replica that owns the feeder afterwards."""
        for _ in range(count):
            for worker in others:
                self.put(
                    f"{layout.WORKERS}{worker.replica}/0",
                    encode(Heartbeat(worker, time.time())),
                )
            await self.worker._turn(self)
            await settle()
        return decode(self.items[OWNER_KEY].value, WorkerId).replica


@pytest.fixture
async def scene(monkeypatch, tmp_path):
    scene, server = Scene(), Server("a", LOOPBACK, 1, 1)
    founding = Bootstrap(replace(SETTINGS, timings=Timings(beat_s=60)), (ROSTER,))
    config = read_replica_config(
        write_replica(tmp_path / "a", CoopKeys.create(), founding, server, [server], LOOPBACK)
    )
    config = replace(config, enrolment_key=public_key(workload.ENROLMENT).hex())
    monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_: scene)
    await found(scene, founding)
    scene.put(OWNER_KEY, encode(OWNER))
    scene.relay = (network := Network()).add_relay(config)
    scene.worker = Worker(config, 0, SimulatedClock(SETTINGS.epoch_s), None, network.connector(config))
    scene.create_task(scene.worker.relays.run())
    assert await scene.beats(3, OWNER, THIRD) == "y"
    yield scene
    for task in scene.tasks:
        task.cancel()
    await asyncio.gather(*scene.tasks, return_exceptions=True)


async def test_a_silent_owner_is_replaced_after_its_missed_beats(scene):
    farm = await scene.arrive()
    assert await scene.beats(DEAD_AFTER_BEATS - 1, THIRD) == "y"
    assert not farm.heard
    assert await scene.beats(1, THIRD) == "a"
    await scene.worker.owners()[0].loaded.wait()
    await settle()
    assert farm.is_in


async def test_an_owner_that_the_relays_have_lost_is_replaced_at_once(scene):
    await scene.lose(OWNER)
    assert await scene.beats(1, THIRD) == "a"


async def test_a_worker_that_beats_on_after_the_relays_have_lost_it_is_live_again(scene):
    await scene.lose(THIRD)
    await scene.beats(1, OWNER, THIRD)
    assert THIRD not in scene.worker._view.live
    await scene.beats(1, OWNER, THIRD)
    assert THIRD in scene.worker._view.live


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_a_rebooted_farm_is_welcomed_only_once_the_owner_has_seen_that_it_still_owns(
    scene, is_replaced
):
    """That farm can't tell an old version from the newest. The schedules only model this rule."""
    assert await scene.beats(DEAD_AFTER_BEATS, THIRD) == "a"
    await scene.worker.owners()[0].loaded.wait()
    await scene.beats(2, OWNER, THIRD)
    if is_replaced:
        await assign(scene, [Assign(ROSTER.feeder_id, scene.revision_of(OWNER_KEY), THIRD)], 1.0)
    farm = await scene.arrive(rebooted=True)
    assert not farm.heard
    await scene.beats(1, OWNER, THIRD)
    assert farm.heard == [OwnerChanged()] if is_replaced else isinstance(farm.heard[0], Welcome)


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_a_rebooted_farm_that_a_check_awaits_needs_a_read_of_the_fence_and_no_heartbeat(
    scene, monkeypatch, is_replaced
):
    assert await scene.beats(DEAD_AFTER_BEATS, THIRD) == "a"
    await (owner := scene.worker.owners()[0]).loaded.wait()
    await scene.beats(2, OWNER, THIRD)
    check = SimpleNamespace(closed=False, missing={ROSTER.sites[0].site_id})
    monkeypatch.setattr(type(owner.machine), "session", check)
    monkeypatch.setattr("lowmere.replica.owner.fence_reader.GATHER_S", 0)
    scene.worker._fences = FenceReader(scene)  # with no read under way
    if is_replaced:
        await assign(scene, [Assign(ROSTER.feeder_id, scene.revision_of(OWNER_KEY), THIRD)], 1.0)
    farm = await scene.arrive(rebooted=True)
    await settle()
    assert any(isinstance(each, Welcome) for each in farm.heard) != is_replaced


async def test_farms_do_not_wait_for_ever_for_a_feeder_that_does_not_load(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.Owner.run", lambda _: asyncio.Event().wait())
    assert await scene.beats(DEAD_AFTER_BEATS, THIRD) == "a"
    monkeypatch.setattr("lowmere.replica.relay.process.LEAST_BEAT_S", 0)
    scene.relay._beat_s, farm = 0.01, Farm(ROSTER.sites[0].site_id)
    scene.create_task(scene.relay.keep_watch())
    await asyncio.wait_for(scene.relay.serve_farm(farm), 20)
    assert farm.heard == [TryAnother()]
