"""On a slow disk a worker's beats are stored, but their answers come too late for it."""

import asyncio
import random

from lowmere.coordinator.config import read_replica_config
from lowmere.coordinator.placement import WorkerId
from lowmere.coordinator.worker import Worker
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.protocol.codec import decode
from lowmere.provision.keys import CoopKeys
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import StoreUnavailable
from tests.coordinator.test_clock_jump import OWNER_KEY, SETTINGS
from tests.schedules import workload
from tests.schedules.etcd import Etcd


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

    async def watch(self, span, on_change):
        await self._etcd.watch(span, on_change)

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
                "lowmere.coordinator.worker.Client", lambda *_, name=server.name: members[name]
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
