"""A worker on a model of the store, while clocks jump, feeders fail and disks are slow."""

import asyncio
import contextlib
import random
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Decided, Opened
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.ownership.heartbeat import ClusterView, Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.signer.signing import run_signer
from lowmere.replica.worker.process import Worker
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import StoreUnavailable
from tests.schedules import workload
from tests.schedules.etcd import Etcd

SETTINGS = replace(workload.settings(random.Random(0)), timings=Timings(beat_s=0.01))
OWNER_KEY = layout.FeederKeys(workload.FEEDER_ID).owner


# An owner's clock jumps, and it looks at the time before its worker's next beat can tell it so.


class Store(Etcd):
    """With two other replicas, which beat more slowly than ours, once it has taken the feeder."""

    def __init__(self) -> None:
        super().__init__()
        self.error_s, self.beats = 0, 0

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        if then and then[0].key.startswith(layout.WORKERS) and OWNER_KEY in self.items:
            self.beats += 1
            for name in ("y", "z") if self.beats % 3 == 0 else ():
                beat = Heartbeat(WorkerId(name, 0, f"{name}:1", name), time.time() + self.error_s)
                self.put(f"{layout.WORKERS}{name}/0", encode(beat))
        return self.apply(conditions, then, otherwise)

    async def await_beats(self, count: int) -> None:
        count += self.beats
        while self.beats < count:
            await asyncio.sleep(0.001)


@pytest.mark.parametrize("hours", [1, 8760])
@pytest.mark.parametrize("others_jump_too", [True, False])
@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_round_opens_after_a_jump_only_if_other_clocks_agree_and_the_time_is_vouched_for(
    monkeypatch, tmp_path, hours, others_jump_too, is_confirmed
):
    store, clock, opened = Store(), SimulatedClock(SETTINGS.epoch_s), []
    expected = [1, 1 + hours] if others_jump_too and is_confirmed else [1]
    wall = SimpleNamespace(time=time.time, monotonic=time.monotonic)
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.time", wall)
    monkeypatch.setattr("lowmere.replica.ownership.heartbeat.time", wall)
    monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_: store)
    monkeypatch.setattr("lowmere.replica.signer.signing.Client", lambda *_: store)

    orders = Overrides(clock_confirmed_s=SETTINGS.epoch_s + hours * 3600 if is_confirmed else None)
    store.put(layout.FeederKeys(workload.FEEDER_ID).orders, encode(orders))

    async def probe(feeder_id, entry, stored):
        if stored and isinstance(entry, Opened):
            opened.append(entry.round)

    async def await_opened(rounds):
        """Then wait on, for a round that must not open."""
        while len(opened) < len(rounds):
            await asyncio.sleep(0.001)
        await store.await_beats(30)

    async def jump(config):
        worker = asyncio.gather(Worker(config, 0, clock, probe).run(), run_signer(config, clock))
        await await_opened([1])
        wall.time = lambda: time.time() + hours * 3600
        store.error_s = hours * 3600 * others_jump_too
        clock.set(SETTINGS.epoch_s + hours * 3600)
        await await_opened(expected)
        worker.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await worker

    bootstrap = Bootstrap(SETTINGS, (workload.roster(random.Random(0)),))
    with cluster_folders(tmp_path, CoopKeys.create(), bootstrap, "a") as configs:
        (path,) = configs.values()
        asyncio.run(asyncio.wait_for(jump(read_replica_config(path)), 60))
    assert opened == expected


async def test_an_error_in_one_feeder_does_not_stop_the_workers_other_feeders(monkeypatch, tmp_path):
    store, decided = Store(), asyncio.Event()
    monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_: store)
    monkeypatch.setattr("lowmere.replica.signer.signing.Client", lambda *_: store)
    roster = workload.roster(random.Random(0))
    settings = replace(SETTINGS, timings=Timings(upload_window_s=0.2, grace_s=0.1, beat_s=0.01))
    bootstrap = Bootstrap(settings, (replace(roster, feeder_id="bad"), replace(roster, feeder_id="good")))

    async def probe(feeder_id, entry, stored):
        if feeder_id == "bad":
            raise ZeroDivisionError
        if stored and isinstance(entry, Decided):
            decided.set()

    with cluster_folders(tmp_path, CoopKeys.create(), bootstrap, "a") as configs:
        (path,) = configs.values()
        config, clock = read_replica_config(path), SimulatedClock(settings.epoch_s)
        replica = asyncio.gather(Worker(config, 0, clock, probe).run(), run_signer(config, clock))
        tasks = [replica, asyncio.create_task(decided.wait())]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        tasks[0].cancel()
        await asyncio.wait(tasks[:1])
    assert done == {tasks[1]}


# On a slow disk a worker's beats are stored, but their answers come too late for it.


class Member:
    def __init__(self, etcd: Etcd) -> None:
        self._etcd, self.is_slow = etcd, False

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        result = self._etcd.apply(conditions, then, otherwise)
        if self.is_slow:
            await asyncio.sleep(0)
            raise StoreUnavailable("timed out")
        return result

    async def read(self, *gets, deadline_s=1.0):
        return (await self.txn((), gets)).items

    async def revisions(self, spans, deadline_s):
        return {item.key: item.revision for items in await self.read(*spans) for item in items}

    async def watch_events(self, *request):
        await self._etcd.watch_events(*request)

    async def close(self):
        pass


async def test_an_owner_that_hears_no_answers_is_replaced_and_later_takes_its_turn(monkeypatch, tmp_path):
    etcd, keys = Etcd(), CoopKeys.create()
    bootstrap = Bootstrap(SETTINGS, (workload.roster(random.Random(0)),))
    members = {name: Member(etcd) for name in "abc"}

    async def owner_among(names) -> str:
        async with asyncio.timeout(20):
            while (
                OWNER_KEY not in etcd.items
                or decode(etcd.items[OWNER_KEY].value, WorkerId).replica not in names
            ):
                await asyncio.sleep(0.01)
        return decode(etcd.items[OWNER_KEY].value, WorkerId).replica

    with cluster_folders(tmp_path, keys, bootstrap, list(members)) as configs:
        workers = []
        for server, path in configs.items():
            monkeypatch.setattr(
                "lowmere.replica.worker.process.Client", lambda *_, name=server.name: members[name]
            )
            worker = Worker(read_replica_config(path), 0, SimulatedClock(SETTINGS.epoch_s))
            workers.append(asyncio.create_task(worker.run()))
        try:
            first = await owner_among(members)
            members[first].is_slow = True
            await owner_among(members.keys() - {first})
            for name, member in members.items():
                member.is_slow = name != first
            await owner_among({first})
        finally:
            for each in workers:
                each.cancel()
            await asyncio.wait(workers)


@pytest.mark.parametrize(("largest", "beat_s"), [(900, 0.25), (10_000, 1.0)])
def test_the_owner_of_a_very_large_feeder_is_given_longer(largest, beat_s):
    settings = Settings(0, timings=Timings(beat_s=0.25))
    assert (
        ClusterView(settings, {"small": 10, "large": largest}, frozenset(), {}, {}, {}).timings.beat_s
        == beat_s
    )
