"""A replica that restarts while another is down goes on with its own disk, but never with an older one."""

import asyncio
import os
import signal
from pathlib import Path

import pytest

from tests.store.cluster import PATIENCE_S, Cluster, started_cluster

pytestmark = pytest.mark.cluster


async def stop_cleanly(cluster: Cluster, i: int) -> None:
    cluster.replicas[i].process.send_signal(signal.SIGINT)
    async with asyncio.timeout(PATIENCE_S):
        while cluster.replicas[i].process.poll() is None:
            await asyncio.sleep(0.02)
    cluster.replicas[i].kill()


async def assert_waits(cluster: Cluster, i: int) -> None:
    [status] = await cluster.until(lambda status: "where the latest writes may be" in status.sentence, i)
    assert (status.state, status.etcd_pid) == ("waiting", None)


@pytest.mark.parametrize("size", [3, 5])
async def test_a_bare_majority_goes_on_through_a_clean_restart_of_each(tmp_path: Path, size: int) -> None:
    running = range(size // 2 + 1)
    async with started_cluster(tmp_path, size) as cluster:
        cluster.kill(*range(len(running), size))
        for i in (*running, 0):
            await cluster.check(*running)
            await stop_cleanly(cluster, i)
            cluster.start(i)
        await cluster.check(*running)
        cluster.start(*range(len(running), size))
        await cluster.check()


async def test_two_of_three_go_on_when_the_etcd_of_either_is_killed(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(2)
        for i in 0, 1, 0:
            await cluster.check(0, 1)
            [before] = await cluster.voting(i)
            os.kill(before.etcd_pid, signal.SIGKILL)
            await cluster.until(lambda status, pid=before.etcd_pid: status.etcd_pid not in (None, pid), i)
        await cluster.check(0, 1)


@pytest.mark.parametrize("last_stop", ["clean", "power cut"])
async def test_a_copy_from_an_earlier_clean_stop_does_not_resume(tmp_path: Path, last_stop: str) -> None:
    """r1 holds every proof. r0 then confirms writes with r2 alone, and goes back to the copy."""
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(2)
        await cluster.check(0, 1)
        await stop_cleanly(cluster, 0)
        copy = cluster.copy_disk(0)
        cluster.start(0, 2)
        await cluster.check()
        await cluster.pause(1)
        await cluster.check(0, 2)
        cluster.kill(2)
        cluster.signal(signal.SIGCONT, 1)
        await stop_cleanly(cluster, 0) if last_stop == "clean" else cluster.kill(0)
        cluster.swap_disk(0, copy)
        cluster.start(0)
        await assert_waits(cluster, 0)
        await stop_cleanly(cluster, 0)
        cluster.start(0, 2)
        await cluster.check()


async def test_a_proof_that_was_never_claimed_is_void_once_its_member_has_run_on(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(2)
        await cluster.check(0, 1)
        await stop_cleanly(cluster, 0)
        copy = cluster.copy_disk(0)
        (Path(cluster.configs[0].data_dir) / "proof-holder").unlink()
        cluster.start(0, 2)
        await cluster.check()
        cluster.kill(0, 2)
        cluster.swap_disk(0, copy)
        cluster.start(0)
        await assert_waits(cluster, 0)


@pytest.mark.parametrize("end", ["clean stop", "etcd killed"])
async def test_a_copy_that_is_put_back_under_a_running_member_does_not_resume(
    tmp_path: Path, end: str
) -> None:
    """The supervisor is frozen meanwhile, so the copy has all that it saw in the log."""
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(2)
        await cluster.check(0, 1)
        [before] = await cluster.voting(0)
        await cluster.pause(0)
        cluster.replicas[0].copy_disk(0)
        cluster.resume_etcd(0)
        await cluster.write(1, 3)
        cluster.swap_disk(0, 0)
        if end == "etcd killed":
            os.kill(before.etcd_pid, signal.SIGKILL)
        else:
            cluster.replicas[0].process.send_signal(signal.SIGINT)
        cluster.signal(signal.SIGCONT, 0)
        if end == "clean stop":
            await asyncio.to_thread(cluster.replicas[0].process.wait, PATIENCE_S)
            cluster.kill(0)
            cluster.start(0)
        await assert_waits(cluster, 0)
        cluster.start(2)
        await cluster.check()


async def test_a_disk_counts_as_always_current_only_until_it_starts_without_a_proof(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await stop_cleanly(cluster, 0)
        cluster.start(0)
        await cluster.check()
        assert not list(tmp_path.rglob("unproved"))
        cluster.kill(1)
        cluster.start(1)
        await cluster.check()
        assert len(list(tmp_path.rglob("unproved"))) == 1
