"""The store goes over its quota. It must say so, and take writes again once there is room."""

import asyncio
import contextlib
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings
from lowmere.replica import history
from lowmere.replica.monitoring.diagnosis import _replica_faults
from lowmere.replica.monitoring.monitor import _replica
from lowmere.store import layout
from lowmere.store.client import Put, StoreUnavailable, under
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.quota import ROOMY, make_room
from tests.deployment.coop import in_background
from tests.store.cluster import PATIENCE_S, Cluster, answered, started_cluster

pytestmark = pytest.mark.cluster

QUOTA_BYTES = 4 * 2**20


async def overfill(cluster: Cluster) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while True:
            try:
                await cluster.clients[0].txn([], [Put("/big", os.urandom(50_000))])
            except StoreUnavailable as error:
                if "space exceeded" in str(error):
                    return


async def keep_full(cluster: Cluster) -> None:
    """With new keys each time, until no defragmentation helps."""
    while True:
        with contextlib.suppress(StoreUnavailable):
            await cluster.clients[0].txn([], [Put(f"/big/{os.urandom(8).hex()}", os.urandom(50_000))])
        await asyncio.sleep(0.01)


async def test_old_values_are_cleared_away_and_a_restarted_member_rejoins(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3, quota_bytes=QUOTA_BYTES, compaction_s=3600) as cluster:
        cluster.kill(2)
        await overfill(cluster)
        cluster.start(2)
        await cluster.check()


async def test_the_database_folder_is_synced_before_the_store_takes_writes_again(tmp_path, monkeypatch):
    """etcd before 3.5.37 renames the new database into place, and does not sync the folder."""
    calls, sizes = [], iter([QUOTA_BYTES, 0])
    disk = MemberDisk(Cluster(tmp_path, 1).configs[0])
    (folder := disk.etcd_dir / "member/snap").mkdir(parents=True)
    monkeypatch.setattr("lowmere.store.etcd.disk.sync_folder", calls.append)

    async def call(path, request, *_):
        calls.append(request.get("action", path))
        return SimpleNamespace(alarms=[SimpleNamespace(alarm="NOSPACE", member_id=1)])

    async def progress():
        return SimpleNamespace(size_bytes=next(sizes), whole_store_s=1)

    own = SimpleNamespace(client=SimpleNamespace(call=call), progress=progress, revision=AsyncMock())
    assert await make_room(own, disk, QUOTA_BYTES)
    assert calls == ["kv/compaction", "maintenance/defragment", folder, "GET", "DEACTIVATE"]


async def test_a_store_that_is_really_full_says_so_and_heals_with_a_larger_quota(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3, quota_bytes=QUOTA_BYTES) as cluster:
        filling = asyncio.create_task(keep_full(cluster))
        [full] = await cluster.until(lambda status: status.is_full and "quota_bytes" in status.sentence, 1)
        filling.cancel()
        assert [alarm.kind for alarm in _replica_faults(_replica("r1", full))] == ["store_full"]
        cluster.kill(*cluster.all)
        cluster.configs = [replace(each, quota_bytes=10 * QUOTA_BYTES) for each in cluster.configs]
        cluster.start(*cluster.all)
        await cluster.check()
        await cluster.until(lambda status: not status.is_full, *cluster.all)


async def test_a_store_that_old_history_has_filled_moves_it_out(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(history, "FIRST_SWEEP_S", history.SWEEP_S)
    monkeypatch.setattr(history, "RETRY_S", 0.2)
    async with started_cluster(tmp_path, 1, quota_bytes=(quota_bytes := 4 * QUOTA_BYTES)) as cluster:
        while cluster.writers:
            cluster.writers.pop().cancel()
        client, keys, block = cluster.clients[0], layout.FeederKeys("feeder"), 2**16
        await answered(lambda: client.txn((), [Put(layout.SETTINGS, encode(Settings(0.0)))]))
        for round in range(int((ROOMY + 0.03) * quota_bytes / block)):
            evidence = Put(keys.evidence(round), os.urandom(block - 1000))
            await answered(lambda evidence=evidence: client.txn((), [evidence]))
        await overfill(cluster)
        ours = history.History(SimpleNamespace(member=cluster.configs[0], outside_copy=None))
        async with in_background(ours._sweep(client)), asyncio.timeout(PATIENCE_S):
            while len(await cluster.read(0, replace(under(layout.EVIDENCE), keys_only=True))) > 48:
                await asyncio.sleep(0.1)
        await cluster.check()
