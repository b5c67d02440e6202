"""Three workers, in virtual time, whose heartbeats are stored while no other voter confirms their reads."""

import asyncio

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.settings import Timings
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.worker.process import Worker
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import Get, StoreUnavailable
from tests.coordinator.test_takeover import ROSTER
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS
from tests.farm.test_link import JumpingLoop
from tests.schedules.etcd import Etcd


class Member(Etcd):
    def __init__(self, etcd):
        self.apply, self.read_s = etcd.apply, 0.0
        self.watch_events = etcd.watch_events

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        if (read_s := self.read_s) and all(isinstance(each, Get) for each in then):
            await asyncio.sleep(min(read_s, deadline_s))
            if read_s > deadline_s:
                raise StoreUnavailable("no other replica confirms what this one's copy of the store holds")
        return self.apply(conditions, then, otherwise)


class Scene:
    def __init__(self):
        self.etcd, self.workers = Etcd(), {}
        self.members = {name: Member(self.etcd) for name in "abc"}

    def owner(self):
        (name,) = (name for name, worker in self.workers.items() if worker.owners())
        return name

    async def stays_with(self, name):
        settled = self.etcd.items[OWNER_KEY]
        for _ in range(60):
            await asyncio.sleep(1)
            assert self.owner() == name and self.etcd.items[OWNER_KEY] == settled


@pytest.fixture
def play(monkeypatch, tmp_path):
    scene, founding = Scene(), Bootstrap(replace(SETTINGS, timings=Timings(beat_s=0.5)), (ROSTER,))

    async def run(configs, story):
        monkeypatch.setattr(
            "lowmere.replica.worker.relay_links.RelayLinks.run", lambda *_: asyncio.Event().wait()
        )
        await found(scene.etcd, founding)
        for server, path in configs.items():
            member = scene.members[server.name]
            monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_, member=member: member)
            config = read_replica_config(path)
            scene.workers[server.name] = Worker(config, 0, SimulatedClock(SETTINGS.epoch_s))
        running = [asyncio.create_task(each.run()) for each in scene.workers.values()]
        await asyncio.sleep(10)
        await story(scene)
        assert not any(each.done() for each in running)

    with (
        cluster_folders(tmp_path, CoopKeys.create(), founding, "abc") as configs,
        asyncio.Runner(loop_factory=JumpingLoop) as runner,
    ):
        yield lambda story: runner.run(run(configs, story))


def test_a_feeder_leaves_an_owner_that_cannot_read_and_may_come_back_once_it_can(play):
    async def story(scene):
        first = scene.owner()
        scene.members[first].read_s = float("inf")
        await asyncio.sleep(15)
        assert scene.owner() != first
        await scene.stays_with(scene.owner())
        for name, member in scene.members.items():
            member.read_s = 0.0 if name == first else float("inf")
        await asyncio.sleep(15)
        await scene.stays_with(first)

    play(story)


def test_a_feeder_keeps_its_owner_if_no_worker_can_read(play):
    async def story(scene):
        for member in scene.members.values():
            member.read_s = float("inf")
        await asyncio.sleep(15)
        await scene.stays_with(scene.owner())

    play(story)


def test_a_feeder_keeps_an_owner_whose_reads_are_only_late(play):
    async def story(scene):
        scene.members[scene.owner()].read_s = 2.0
        await scene.stays_with(scene.owner())

    play(story)
