"""A new replica list restarts etcd without a rejoin, but only on the disk that it was running on."""

import asyncio
import os
import signal
from pathlib import Path

import pytest

from lowmere.store.etcd.supervisor import Supervisor
from tests.store.cluster import PATIENCE_S, new_cluster
from tests.store.test_damage import flip

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("fault", ["none", "died", "damaged", "rolled back", "wiped"])
async def test_only_a_sound_running_member_is_restarted(tmp_path: Path, monkeypatch, fault: str) -> None:
    async with new_cluster(tmp_path, 1) as cluster:
        supervisor = Supervisor(cluster.configs[0])

        async def vote() -> None:
            async with asyncio.timeout(PATIENCE_S):
                while True:
                    await supervisor._turn(cluster.link)
                    if supervisor.status.state == "voting":
                        return
                    await asyncio.sleep(0.02)

        try:
            await vote()
            pid = supervisor.status.etcd_pid
            os.kill(pid, signal.SIGSTOP)
            old = cluster.copy_disk(0)
            os.kill(pid, signal.SIGCONT)
            await cluster.write(0)
            await vote()
            os.kill(pid, signal.SIGKILL if fault == "died" else signal.SIGSTOP)
            os.waitid(os.P_PID, pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
            if fault == "damaged":
                flip(tmp_path / "r0/etcd/member/snap/db", 32)
            elif fault in ("rolled back", "wiped"):
                cluster.swap_disk(0, old if fault == "rolled back" else None)
            monkeypatch.setattr(supervisor._own.keys, "is_outdated", lambda: True)
            monkeypatch.setattr(supervisor._own.keys, "update", lambda: 2)
            await supervisor._own.follow_list()
            assert supervisor.status.state != "voting"
            assert bool(supervisor._own.etcd) == (fault == "none")
            assert not (supervisor._own.etcd and supervisor._own.etcd.is_new)
        finally:
            await supervisor._own.stop()
            await supervisor._own.close_clients()
