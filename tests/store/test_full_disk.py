"""etcd can't say that its disk is full, since its log is on that disk."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from lowmere.etcd.supervisor import Supervisor
from tests.store.cluster import PATIENCE_S, new_cluster
from tests.store.test_supervisor import break_etcd

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(
    ("free_bytes", "words"), [(10**6, "only 1 MB free. Make room"), (10**10, "etcd.log")]
)
async def test_a_failing_member_names_a_full_disk(tmp_path: Path, monkeypatch, free_bytes, words) -> None:
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes))
    async with new_cluster(tmp_path, 1) as cluster:
        break_etcd(cluster, 0, "false")
        supervisor = Supervisor(cluster.configs[0])
        running = asyncio.create_task(supervisor.run())
        async with asyncio.timeout(PATIENCE_S):
            while not supervisor.status.is_failing:
                await asyncio.sleep(0.02)
        running.cancel()
        await asyncio.wait([running])
    assert words in supervisor.status.sentence
