"""Who takes a silent owner's feeder, and when. The test lets one worker's beats through, one at a time."""

import asyncio
import random
import time

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import Hello, Redirect, Welcome, to_farm
from lowmere.core.protocol.settings import Timings
from lowmere.core.secagg.mask_keys import public_key
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.replica.coordinator.config import read_replica_config
from lowmere.replica.coordinator.heartbeat import DEAD_AFTER_BEATS, Heartbeat
from lowmere.replica.coordinator.placement import WorkerId
from lowmere.replica.coordinator.worker import DESERTED_AFTER_BEATS, Worker
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS
from tests.schedules import workload
from tests.schedules.etcd import Etcd

ROSTER = workload.roster(random.Random(0))
OWNER, THIRD = WorkerId("y", 0, "y:1", "y"), WorkerId("z", 0, "z:1", "z")


class Farm:
    def __init__(self, site_id, rebooted=False):
        self.site_id, self.fingerprint, self.heard = site_id, bytes(32), []
        self._unsaid = [Hello(workload.card(site_id), rebooted, OWNER.address)]

    def count_rate_by(self, uptime_s):
        pass

    async def receive(self):
        return self._unsaid.pop() if self._unsaid else await asyncio.Future()

    def write(self, framed):
        self.heard.append(framed)

    def close(self):
        pass

    admit = close


class Scene(Etcd):
    def __init__(self):
        super().__init__()
        self.worker, self.tasks = None, []

    def create_task(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def arrive(self, count):
        farms = [Farm(site.site_id) for site in ROSTER.sites[:count]]
        for farm in farms:
            self.create_task(self.worker._converse(farm))
        await settle()
        return farms

    async def beats(self, count, *others, standby=None):
        """Returns the replica that owns the feeder afterwards."""
        for _ in range(count):
            for worker in others:
                standbys = {workload.FEEDER_ID: standby} if standby and worker == OWNER else {}
                self.put(
                    f"{layout.WORKERS}{worker.replica}/0",
                    encode(Heartbeat(worker, time.time(), False, standbys)),
                )
            await self.worker._turn(self)
            await settle()
        return decode(self.items[OWNER_KEY].value, WorkerId).replica


async def settle():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.fixture
async def scene(monkeypatch, tmp_path):
    scene, server = Scene(), Server("a", LOOPBACK, 1, 1)
    founding = Bootstrap(replace(SETTINGS, timings=Timings(beat_s=60)), (ROSTER,))
    config = read_replica_config(
        write_replica(tmp_path / "a", CoopKeys.create(), founding, server, [server], LOOPBACK)
    )
    config = replace(config, enrolment_key=public_key(workload.ENROLMENT).hex())
    monkeypatch.setattr("lowmere.replica.coordinator.worker.Client", lambda *_: scene)
    await found(scene, founding)
    scene.put(OWNER_KEY, encode(OWNER))
    scene.worker = Worker(config, 0, SimulatedClock(SETTINGS.epoch_s))
    assert await scene.beats(3, OWNER, THIRD) == "y"
    yield scene
    for task in scene.tasks:
        task.cancel()
    await asyncio.gather(*scene.tasks, return_exceptions=True)


async def test_most_of_the_farms_hasten_a_takeover(scene):
    await scene.arrive(len(ROSTER.sites) // 2 + 1)
    assert await scene.beats(DESERTED_AFTER_BEATS - 1, THIRD) == "y"
    assert await scene.beats(1, THIRD) == "a"


async def test_half_of_the_farms_do_not(scene):
    farms = await scene.arrive(len(ROSTER.sites) // 2)
    assert await scene.beats(DEAD_AFTER_BEATS - 1, THIRD) == "y"
    assert not any(farm.heard for farm in farms)
    assert await scene.beats(1, THIRD) == "a"


async def test_farms_are_sent_back_only_by_a_beat_that_is_surely_later_than_their_hello(scene):
    farms = await scene.arrive(len(ROSTER.sites))
    await scene.beats(1, OWNER, THIRD)
    assert not any(farm.heard for farm in farms)
    assert await scene.beats(1, OWNER, THIRD) == "y"
    assert {to_farm(farm.heard[0][2:]) for farm in farms} == {Redirect(OWNER.address)}


async def test_the_feeder_is_left_to_the_standby_that_its_farms_were_told_of_while_that_lives(scene):
    await scene.beats(1, OWNER, THIRD, standby=THIRD)
    assert await scene.beats(2 * DEAD_AFTER_BEATS, THIRD) == "y"
    assert await scene.beats(DEAD_AFTER_BEATS) == "a"


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_a_rebooted_farm_is_welcomed_only_once_the_owner_has_seen_that_it_still_owns(
    scene, is_replaced
):
    """That farm can't tell an old version from the newest. The schedules only model this rule."""
    assert await scene.beats(DEAD_AFTER_BEATS, THIRD) == "a"
    await scene.worker.owners()[0].loaded.wait()
    await scene.beats(2, OWNER, THIRD)
    if is_replaced:
        scene.put(OWNER_KEY, encode(THIRD))
    farm = Farm(ROSTER.sites[0].site_id, rebooted=True)
    scene.create_task(scene.worker._converse(farm))
    await settle()
    assert not farm.heard
    await scene.beats(1, OWNER, THIRD)
    assert isinstance(to_farm(farm.heard[0][2:]), Redirect if is_replaced else Welcome)


async def test_farms_do_not_wait_for_ever_for_a_feeder_that_does_not_load(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.coordinator.owner.Owner.run", lambda _: asyncio.Event().wait())
    assert await scene.beats(DEAD_AFTER_BEATS, THIRD) == "a"
    scene.worker._timings = Timings(beat_s=0.01)
    farm = Farm(ROSTER.sites[0].site_id)
    await asyncio.wait_for(scene.worker._converse(farm), 20)
    assert [to_farm(each[2:]) for each in farm.heard] == [Redirect(None)]
