"""Three workers, in virtual time, whose store takes longer over a write than a heartbeat may."""

import asyncio
import itertools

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
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS, Member
from tests.farm.test_link import JumpingLoop
from tests.schedules.etcd import Etcd


class SlowMember(Member):
    syncs_s = itertools.repeat(0.0)

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        result = await super().txn(conditions, then, otherwise)
        if not all(isinstance(each, Get) for each in then):
            await asyncio.sleep(min(sync_s := next(self.syncs_s), deadline_s))
            if sync_s > deadline_s:
                raise StoreUnavailable("timed out")
        return result


@pytest.mark.parametrize(("slow", "owners"), [("abc", "abc"), ("a", "bc"), ("ab", "c")])
@pytest.mark.parametrize("syncs_s", [[3.0], [3.0] * 11 + [0.1]], ids=["steady", "uneven"])
def test_a_feeder_has_one_steady_owner_with_a_quick_disk_if_there_is_one(
    monkeypatch, tmp_path, slow, owners, syncs_s
):
    etcd, founding = Etcd(), Bootstrap(replace(SETTINGS, timings=Timings(beat_s=0.5)), (ROSTER,))
    members, workers = {name: SlowMember(etcd) for name in "abc"}, {}

    async def beat(worker, tasks):
        while True:
            await worker._turn(tasks)
            await asyncio.sleep(0.5)

    async def run(configs):
        await found(etcd, founding)
        for server, path in configs.items():
            monkeypatch.setattr("lowmere.replica.worker.process.Client", lambda *_, n=server.name: members[n])
            workers[server.name] = Worker(read_replica_config(path), 0, SimulatedClock(SETTINGS.epoch_s))
        beating = [asyncio.create_task(beat(each, asyncio)) for each in workers.values()]
        await asyncio.sleep(10)
        for name in slow:
            members[name].syncs_s = itertools.cycle(syncs_s)
        await asyncio.sleep(60)
        settled = etcd.items[OWNER_KEY]
        for _ in range(60):
            (owner,) = (name for name, worker in workers.items() if worker.owners())
            assert owner in owners and etcd.items[OWNER_KEY] == settled
            await asyncio.sleep(1)
        assert not any(each.done() for each in beating)

    with (
        cluster_folders(tmp_path, CoopKeys.create(), founding, "abc") as configs,
        asyncio.Runner(loop_factory=JumpingLoop) as runner,
    ):
        runner.run(run(configs))
