"""Workers with hundreds of feeders, on a model of the store whose members are far apart. Time is simulated.

The tests count takeovers, keys and transactions, which must not grow with the feeders.
"""

import asyncio
import random
import time
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.settings import Timings
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.ownership.heartbeat import DEAD_AFTER_BEATS
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.worker.process import Worker
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import Put, under
from tests.coordinator.test_worker import SETTINGS
from tests.farm.test_link import JumpingLoop
from tests.schedules import workload
from tests.schedules.etcd import Etcd

pytestmark = pytest.mark.slow
ROSTER = workload.roster(random.Random(0))
FEEDER_IDS = [f"f{number:03}" for number in range(120)]
BEAT_S, TRIP_S = 0.5, 0.17  # A write takes two round trips of 80 ms.


class FarStore(Etcd):
    """It counts the keys that are read and written, by their first folder."""

    def __init__(self):
        super().__init__()
        self.reads, self.writes, self.has_watches = Counter(), Counter(), True

    async def txn(self, conditions, then, otherwise=(), deadline_s=None):
        await asyncio.sleep(TRIP_S / 2)
        result = self.apply(conditions, then, otherwise)
        self.reads.update(item.key.split("/")[2] for items in result.items for item in items)
        self.writes.update(
            each.key.split("/")[2] for each in then if isinstance(each, Put) and result.succeeded
        )
        await asyncio.sleep(TRIP_S / 2)
        return result

    async def watch_events(self, span, after_revision, on_events):
        await super().watch_events(span, after_revision, lambda *news: self.has_watches and on_events(*news))

    async def count_for(self, seconds):
        self.reads.clear()
        self.writes.clear()
        await asyncio.sleep(seconds)


class Scene:
    def __init__(self, configs):
        self.store, self.configs, self.workers, self.running = FarStore(), configs, {}, {}

    def start(self, names):
        for name in names:
            self.workers[name] = Worker(self.configs[name], 0, SimulatedClock(SETTINGS.epoch_s - 3600))
            self.running[name] = asyncio.create_task(self.workers[name].run())

    def loaded(self):
        """How many feeders each worker that runs has loaded."""
        running = (name for name, task in self.running.items() if not task.done())
        return {name: sum(bool(each.machine) for each in self.workers[name].owners()) for name in running}

    async def until_loaded(self, most_beats):
        async with asyncio.timeout(most_beats * (BEAT_S + TRIP_S)):
            while sum(self.loaded().values()) != len(FEEDER_IDS):
                await asyncio.sleep(0.1)

    def stored_owners(self):
        return Counter(decode(each.value, WorkerId).replica for each in self.store._do(under(layout.OWNERS)))


@pytest.fixture
def play(monkeypatch, tmp_path):
    rosters = tuple(replace(ROSTER, feeder_id=each) for each in FEEDER_IDS)
    founding = Bootstrap(replace(SETTINGS, timings=Timings(beat_s=BEAT_S)), rosters)
    monkeypatch.setattr(
        "lowmere.replica.worker.relay_links.RelayLinks.run", lambda *_: asyncio.Event().wait()
    )

    async def run(scene, story, names):
        loop, began_s = asyncio.get_running_loop(), time.time()
        wall = SimpleNamespace(time=lambda: began_s + loop.time(), monotonic=loop.time)
        monkeypatch.setattr("lowmere.replica.owner.status_records.live_draw.time", wall)
        monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_: scene.store)
        await found(scene.store, founding)
        scene.start(names)
        await scene.until_loaded(most_beats=15)
        await asyncio.sleep(5)
        await story(scene)

    with (
        cluster_folders(tmp_path, CoopKeys.create(), founding, "abcde") as paths,
        asyncio.Runner(loop_factory=JumpingLoop) as runner,
    ):
        scene = Scene({server.name: read_replica_config(path) for server, path in paths.items()})
        yield lambda story, names="abcde": runner.run(run(scene, story, names))


def test_feeders_settle_and_then_no_owner_is_read_and_a_draw_is_stored_once_a_tick(play):
    async def story(scene):
        assert scene.store.writes["owners"] < 2 * len(FEEDER_IDS)
        await asyncio.sleep(10)
        await scene.store.count_for(24)
        assert scene.store.writes["owners"] == scene.store.reads["owners"] == 0
        assert len(FEEDER_IDS) <= scene.store.writes["live"] <= 2 * len(FEEDER_IDS)

    play(story)


@pytest.mark.parametrize("has_watches", [True, False])
def test_a_change_wakes_only_its_feeder_but_one_by_an_earlier_release_wakes_all(play, has_watches):
    async def story(scene):
        store, keys = scene.store, layout.FeederKeys(FEEDER_IDS[7])
        await asyncio.sleep(10)
        store.has_watches = has_watches
        for _ in range(2):  # The first notice of all may follow others that were missed.
            await change(store, "someone", AuditEvent("an order"), (), [Put(keys.caps, encode(()))])
            await store.count_for(3)
        assert store.reads["settings"] - store.writes["workers"] in range(-4, 7) and store.reads["caps"] <= 1
        store.apply((), [Put(layout.FeederKeys(each).caps, encode(())) for each in FEEDER_IDS], ())
        store.put(layout.NOTICE, b"")
        await store.count_for(3)
        assert store.reads["caps"] == len(FEEDER_IDS)

    play(story)


def test_deadlines_are_spread_even_in_a_round_that_opens_as_its_feeder_is_taken(play):
    async def story(scene):
        machines = {
            each.feeder_id: each.machine for worker in scene.workers.values() for each in worker.owners()
        }
        delays_s = [machines[each].delays.deadline_s for each in FEEDER_IDS]
        assert delays_s == sorted(delays_s) and (delays_s[0], delays_s[-1]) == (0, 22)

    play(story)


def test_a_large_fleets_rounds_begin_in_turn(play, monkeypatch):
    monkeypatch.setattr("lowmere.replica.ownership.placement.SPREAD_S_PER_FARM", 0.25 / len(ROSTER.sites))

    async def story(scene):
        machines = [each.machine for worker in scene.workers.values() for each in worker.owners()]
        for worker in scene.workers.values():
            worker._clock.set(SETTINGS.epoch_s)
        await asyncio.sleep(15)
        opened = [each.delays.opening_s for each in machines if each.round == 1]
        assert 40 < len(opened) <= 60 and max(opened) < 15
        await asyncio.sleep(20)
        assert {machine.round for machine in machines} == {1}

    play(story)


def test_the_feeders_of_two_dead_replicas_are_taken_once_each_and_no_others_move(play):
    async def story(scene):
        await asyncio.sleep(10)
        lost = sum(scene.stored_owners()[name] for name in "de")
        scene.store.writes.clear()
        for name in "de":
            scene.running[name].cancel()
        await asyncio.sleep(1)
        await scene.until_loaded(most_beats=DEAD_AFTER_BEATS + 10)
        assert scene.store.writes["owners"] == lost > len(FEEDER_IDS) / 4

    play(story)


def test_a_worker_that_stops_serves_each_feeder_until_another_has_taken_it(play):
    async def story(scene):
        await asyncio.sleep(10)
        worker, held = scene.workers["a"], scene.stored_owners()["a"]
        stopping = asyncio.create_task(worker.hand_over_all())
        async with asyncio.timeout(DEAD_AFTER_BEATS * BEAT_S):
            while not stopping.done():
                assert scene.loaded()["a"] >= scene.stored_owners()["a"]
                await asyncio.sleep(0.01)
        assert held and not worker.owners() and "a" not in scene.stored_owners()

    play(story)


def test_a_lone_worker_stops_at_once_and_small_feeders_spread_to_workers_that_come_later(play, monkeypatch):
    monkeypatch.setattr("lowmere.replica.ownership.plan.RECOVERY_S", 0)

    async def story(scene):
        scene.start("bcde")
        await asyncio.sleep(25)
        assert max(scene.loaded().values()) <= 1.2 * min(scene.loaded().values())
        for name in "bcde":
            scene.running[name].cancel()
        await asyncio.sleep(5)
        await asyncio.wait_for(scene.workers["a"].hand_over_all(), 0.01)

    play(story, "a")


def test_a_takeover_names_a_workers_keys_once_a_beat_and_not_for_each_feeder(play, monkeypatch):
    async def story(scene):
        named = []
        monkeypatch.setattr("lowmere.replica.worker.relay_links.RelayLinks.register", named.append)
        scene.store.writes.clear()
        for name in "de":
            scene.running[name].cancel()
        await asyncio.sleep(0.1)
        await scene.until_loaded(most_beats=30)
        assert 0 < len(named) <= scene.store.writes["workers"]

    play(story)


def test_a_new_owner_knows_from_the_first_that_farms_pace_their_redials(play, monkeypatch):
    """Or it would close a round whose uploads are all in, and check it with none of its farms back."""
    monkeypatch.setattr("lowmere.replica.ownership.placement.REDIAL_S_PER_FARM", 1.0)
    known = []
    monkeypatch.setattr(RoundMachine, "begin", lambda machine, *_: known.append(machine.are_redials_paced))

    async def story(scene):
        assert len(known) >= len(FEEDER_IDS) and all(known)

    play(story)
