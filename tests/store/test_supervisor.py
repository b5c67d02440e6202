"""Real supervisors and etcd members, failing under a writing load. No confirmed write may be lost."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.store.etcd.config import SetupError
from lowmere.store.etcd.process import find_etcd
from lowmere.store.etcd.recovery import mark_new_cluster, recover
from lowmere.store.etcd.supervisor import Supervisor
from tests.store.cluster import PATIENCE_S, SUPERVISE, Cluster, new_cluster, started_cluster

pytestmark = pytest.mark.cluster


async def start_all(cluster: Cluster) -> None:
    cluster.start(*cluster.all)
    await cluster.check()


async def member_id(cluster: Cluster, i: int) -> int:
    return (await cluster.progress(i)).header.member_id


def break_etcd(cluster: Cluster, i: int, command: str) -> None:
    program = cluster.root / "broken-etcd"
    program.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {find_etcd()} --version\nexec {command}\n')
    program.chmod(0o755)
    cluster.configs[i] = replace(cluster.configs[i], etcd=str(program))


async def stall_in_rejoin(cluster: Cluster, i: int) -> None:
    """Leave replica `i` dead, just after it has been added as a learner."""
    config = cluster.configs[i]
    cluster.kill(i)
    break_etcd(cluster, i, "sleep 600")
    cluster.start(i)
    await cluster.until(lambda status: status.state == "catching_up", i)
    cluster.kill(i)
    cluster.configs[i] = config


async def test_one_replica_alone_restarts_but_never_founds_twice(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        cluster.kill(0)
        with pytest.raises(SetupError, match="already holds"):
            mark_new_cluster(cluster.configs[0])
        await start_all(cluster)
        cluster.kill(0)
        cluster.swap_disk(0, None)
        cluster.start(0)
        [status] = await cluster.until(lambda status: "restore a backup" in status.sentence, 0)
        assert status.etcd_pid is None


async def test_etcd_is_restarted_and_dies_with_its_supervisor(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        [before], old_id = await cluster.voting(0), await member_id(cluster, 0)
        os.kill(before.etcd_pid, signal.SIGKILL)
        [after] = await cluster.until(lambda s: s.state == "voting" and s.etcd_pid != before.etcd_pid, 0)
        await cluster.check()
        assert await member_id(cluster, 0) == old_id

        cluster.replicas[0].process.kill()
        cluster.replicas[0].process.wait()
        command = Path(f"/proc/{after.etcd_pid}/cmdline")
        async with asyncio.timeout(PATIENCE_S):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has been reaped.
                while command.read_bytes():
                    await asyncio.sleep(0.02)


async def test_an_empty_or_old_disk_catches_up_before_it_votes(tmp_path: Path) -> None:
    async with new_cluster(tmp_path, 3) as cluster:
        still_marked = cluster.copy_disk(0)
        await start_all(cluster)
        of_a_removed_member = cluster.copy_disk(0)
        for disk in (None, of_a_removed_member, still_marked):
            ids_before = {member.id for member in (await cluster.membership(1)).members}
            cluster.kill(0)
            await cluster.write(1)
            missed = (await cluster.progress(1)).commit
            cluster.swap_disk(0, disk)
            cluster.start(0)
            # Seen from outside, at the first moment that its seat has a vote again.
            async with asyncio.timeout(PATIENCE_S):
                while True:
                    seat = (await cluster.membership(1)).named("r0")
                    if seat and seat.id not in ids_before and not seat.is_learner:
                        break
            assert (await cluster.progress(0)).applied >= missed
            await cluster.check()


@pytest.mark.parametrize("disk", ["empty", "old", "removed", "marked"])
async def test_all_restart_and_one_replica_has_the_only_copy(tmp_path: Path, disk: str) -> None:
    """r2 misses the last writes and r1 forgets them. The two would make a quorum without them."""
    async with new_cluster(tmp_path, 3) as cluster:
        copy = cluster.copy_disk(1) if disk == "marked" else None
        await start_all(cluster)
        if disk in ("old", "removed"):
            copy = cluster.copy_disk(1)
        if disk == "removed":
            cluster.kill(1)
            cluster.start(1)
            await cluster.check()
        cluster.kill(2)
        await cluster.write(0)
        cluster.kill(0, 1)
        cluster.swap_disk(1, copy)
        cluster.start(1, 2)
        waiting = await cluster.until(lambda status: "no answer from r0," in status.sentence, 1, 2)
        assert [status.etcd_pid for status in waiting] == [None, None]
        cluster.start(0)
        await cluster.check()


async def test_an_old_disk_does_not_join_a_member_that_slept_through_writes(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        old = cluster.copy_disk(1)
        cluster.signal(signal.SIGSTOP, 2)
        await cluster.write(0, 50)
        cluster.kill(0, 1)
        cluster.swap_disk(1, old)
        cluster.signal(signal.SIGCONT, 2)
        cluster.start(1)
        [waiting] = await cluster.until(lambda status: "no answer from r0," in status.sentence, 1)
        assert waiting.etcd_pid is None
        cluster.start(0)
        await cluster.check()


async def test_a_paused_leader_and_a_wiped_member_catch_up_by_snapshot(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3, snapshot_entries=100) as cluster:
        leader = max(enumerate(await cluster.voting()), key=lambda pair: pair[1].is_leader)[0]
        other = (leader + 1) % 3
        cluster.signal(signal.SIGSTOP, leader)
        # etcd keeps 5,000 entries from before its last snapshot.
        await asyncio.gather(*(cluster.write(other, 110) for _ in range(50)))
        cluster.signal(signal.SIGCONT, leader)
        await cluster.check()
        cluster.kill(other)
        cluster.swap_disk(other, None)
        cluster.start(other)
        await cluster.check()
        # It was sent a snapshot, so its log has no beginning.
        log = b"".join(file.read_bytes() for file in (tmp_path / f"r{other}").glob("etcd/member/wal/*.wal"))
        assert min(cluster.confirmed).encode() not in log
        cluster.kill(*cluster.all)
        await start_all(cluster)


async def test_two_come_back_at_once_on_five(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 5) as cluster:
        old = cluster.copy_disk(3)
        await cluster.write(0)
        cluster.kill(3, 4)
        await cluster.write(0)
        cluster.swap_disk(3, old)
        cluster.swap_disk(4, None)
        cluster.start(3, 4)
        healed = asyncio.create_task(cluster.check())
        voter_counts = set()
        while not healed.done():
            members = (await cluster.membership(0)).members
            voter_counts.add(sum(not member.is_learner for member in members))
        await healed
        assert min(voter_counts) == 4


async def test_a_replica_that_dies_in_mid_rejoin_does_not_block_another(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 5) as cluster:
        await stall_in_rejoin(cluster, 4)
        cluster.kill(3)
        cluster.start(3)
        await cluster.check(0, 1, 2, 3)
        cluster.kill(0)  # With r4 still down, r3's vote is needed.
        await cluster.check(1, 2, 3)
        cluster.start(0, 4)
        await cluster.check()


async def test_a_replica_that_keeps_failing_to_rejoin_does_not_block_another(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 5) as cluster:
        cluster.kill(4)
        break_etcd(cluster, 4, "false")
        cluster.start(4)
        await cluster.until(lambda status: status.is_failing and "etcd.log" in status.sentence, 4)
        cluster.kill(3)
        cluster.start(3)
        await cluster.check(0, 1, 2, 3)


async def test_two_slow_rejoins_do_not_end_each_other_for_ever(tmp_path: Path, monkeypatch) -> None:
    """Each copy takes longer than the other's first patience."""
    impatient = "import lowmere.store.etcd.start_policy as policy; policy.COPYING_PATIENCE_S = 1.0"
    async with started_cluster(tmp_path, 5) as cluster:
        cluster.kill(3, 4)
        monkeypatch.setattr("tests.store.cluster.SUPERVISE", impatient + SUPERVISE)
        for i in (3, 4):
            break_etcd(cluster, i, f"""sh -c 'sleep 2; exec {find_etcd()} "$@"' - "$@" """)
            cluster.replicas[i] = cluster._process(i)
        cluster.start(3, 4)
        await cluster.check()


async def test_a_voter_dies_in_mid_rejoin_and_returns_with_an_old_disk(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        old = cluster.copy_disk(1)
        cluster.kill(2)  # The old disk will not even know the id of the other voter.
        cluster.start(2)
        await cluster.check()
        await stall_in_rejoin(cluster, 0)
        await cluster.write(2)
        cluster.kill(1)
        cluster.swap_disk(1, old)
        cluster.start(0, 1)
        await cluster.check()


async def test_recovery_after_a_voter_is_lost_in_mid_rejoin(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        with pytest.raises(SetupError, match="needs no recovery"):
            await recover(cluster.configs[0])
        await stall_in_rejoin(cluster, 0)
        await cluster.write(1)
        cluster.kill(1, 2)
        cluster.start(2)
        await cluster.until(lambda status: "recovery" in status.sentence, 2)
        with pytest.raises(SetupError, match="needs a majority"):
            await recover(cluster.configs[2])
        cluster.start(0)
        await cluster.until(lambda status: "recovery" in status.sentence, 0)
        assert await recover(cluster.configs[0]) == "r2"
        await cluster.check(0, 2)

        # The lost replica turns up while the others restart. Its log must not count, or be deleted.
        cluster.kill(0, 2)
        await start_all(cluster)
        assert list((tmp_path / "r1" / "kept-1").glob("member/wal/*.wal"))


@pytest.mark.parametrize("count", [3, 5])
async def test_recovery_from_one_log_with_several_empty_replicas_running(tmp_path: Path, count: int) -> None:
    async with started_cluster(tmp_path, count) as cluster:
        while cluster.writers:  # A recovery may lose what the one log had not yet been sent.
            cluster.writers.pop().cancel()
        await cluster.write(0)
        cluster.kill(*cluster.all)
        for i in range(1, count):
            cluster.swap_disk(i, None)
        cluster.start(*cluster.all)
        await cluster.until(lambda status: "no working voter" in status.sentence, *cluster.all)
        assert await recover(cluster.configs[0]) == "r0"
        await cluster.check()


# etcd can't say that its disk is full, since its log is on that disk.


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
