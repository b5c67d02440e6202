"""Replicas are added, replaced and removed under load, and fail too. No confirmed write may be lost."""

import asyncio
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.store.client import with_checksum
from lowmere.store.etcd import protobuf, wal
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import MemberList
from lowmere.store.etcd.membership import MEMBER_LIST_KEY, Membership
from lowmere.store.etcd.reconfigure import against_adding, against_removing, against_replacing
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.etcd.wal_records import ENTRY, append_records
from tests.store.cluster import PATIENCE_S, Cluster, answered, started_cluster

pytestmark = pytest.mark.cluster


async def survey(cluster: Cluster, membership: Membership, *newcomers: Peer) -> dict[str, Status]:
    """A survey that every running replica has answered, and in which those with a vote can use it.

    On a busy machine, or just after a pause, one survey may miss either, and a rule then rightly objects.
    """
    asked = (*membership.member_list.peers, *newcomers)
    running = [i for i in cluster.all if cluster.replicas[i].group and cluster.peers[i] in asked]
    found = await cluster.until(
        lambda each: each.state == "voting" or not membership.named(each.name), *running
    )
    return {each.name: each for each in found}


async def store(cluster: Cluster, through: int, seen: Membership, changed: MemberList, newcomer: str) -> None:
    """A try that timed out may have stored the list, so it is read back."""
    await answered(lambda: cluster.clients[through].txn(*seen.change_to(changed, newcomer)))
    assert (await cluster.membership(through)).member_list == changed


async def attempt(cluster: Cluster, i: int, rule: Callable, through: int) -> str | None:
    """What the API does. Returns the objection."""
    membership, peer = await cluster.membership(through), cluster.peers[i]
    member_list = membership.member_list
    newcomers = [] if member_list.named(peer.name) else [peer]
    if objection := rule(peer, member_list, membership, await survey(cluster, membership, *newcomers)):
        return objection
    await store(cluster, through, membership, member_list.with_peer(peer), peer.name if newcomers else "")
    return None


async def waiting_newcomer(cluster: Cluster) -> int:
    cluster.start(i := cluster.prepare())
    await cluster.until(lambda status: status.member_list.number >= 0, i)
    return i


async def grow(cluster: Cluster) -> None:
    i = await waiting_newcomer(cluster)
    assert await attempt(cluster, i, against_adding, through=0) is None
    await cluster.check()


def roll_back(cluster: Cluster, i: int, disk: int) -> None:
    """The whole machine, so it forgets the member list too."""
    cluster.swap_disk(i, disk)
    Path(cluster.configs[i].member_list_file).unlink()


async def test_one_grows_to_five_and_restarts_at_every_size(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        for size in range(2, 6):
            await grow(cluster)
            assert len((await cluster.membership(0)).members) == size
            for victims in ([0], cluster.all):
                cluster.kill(*victims)
                cluster.start(*victims)
                await cluster.check()
        assert "at most 5" in await attempt(cluster, await waiting_newcomer(cluster), against_adding, 0)


async def test_growing_waits_for_a_replica_that_is_slow_to_answer(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        i = await waiting_newcomer(cluster)
        await cluster.pause(1)
        await cluster.write(0)
        added = asyncio.create_task(attempt(cluster, i, against_adding, through=0))
        for _ in range(2):  # Each lasts as long as the attempt's own.
            assert not await cluster.link.survey([cluster.peers[1]], "test")
        cluster.signal(signal.SIGCONT, 1)
        assert await added is None
        await cluster.check()


async def test_a_disk_from_when_it_was_alone_does_not_start_alone(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        alone = cluster.copy_disk(0)
        await grow(cluster)
        await grow(cluster)
        cluster.kill(*cluster.all)
        cluster.swap_disk(0, alone)
        cluster.start(0)
        [waiting] = await cluster.until(lambda status: "no answer from r1 and r2" in status.sentence, 0)
        assert waiting.etcd_pid is None
        cluster.start(1, 2)
        await cluster.check()


@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_a_whole_machine_from_when_it_was_alone_is_told_better(
    tmp_path: Path, is_cut_off: bool
) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        alone = cluster.copy_disk(0)
        await grow(cluster)
        await grow(cluster)
        cluster.kill(0)
        cluster.start(0)  # It gets a new id, so that etcd's own messages don't stop the old disk.
        await cluster.check()
        cluster.kill(0)
        roll_back(cluster, 0, alone)
        if is_cut_off:
            # Until it hears from them it does run alone, and nothing that it confirms then is kept.
            cluster.writers[0].cancel()
            cluster.writers.pop(0)
            cluster.signal(signal.SIGSTOP, 1, 2)
            cluster.start(0)
            await cluster.voting(0)
            cluster.signal(signal.SIGCONT, 1, 2)
        else:
            cluster.start(0)
        await cluster.until(lambda status: len(status.member_list.peers) == 3 and status.state == "voting", 0)
        await cluster.check()


async def test_two_of_five_go_back_to_when_they_were_a_majority_of_three(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        old = [cluster.copy_disk(i) for i in (0, 1)]
        await grow(cluster)
        await grow(cluster)
        cluster.kill(2)
        await cluster.write(3, 20)  # Of the first three, only those that will forget these hold them.
        cluster.kill(0, 1, 3, 4)
        for i in (0, 1):
            roll_back(cluster, i, old[i])
        cluster.start(0, 1, 2)
        waiting = await cluster.until(lambda status: "no answer from r3 and r4" in status.sentence, 0, 1, 2)
        assert [status.etcd_pid for status in waiting] == [None] * 3
        cluster.start(3, 4)
        await cluster.check()


async def test_an_addition_is_interrupted_by_the_death_of_all(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        first, second = await waiting_newcomer(cluster), await waiting_newcomer(cluster)
        membership = await cluster.membership(0)
        cluster.kill(first)
        assert "does not answer" in await attempt(cluster, first, against_adding, through=0)

        # It dies just after it was checked.
        await store(cluster, 0, membership, membership.member_list.with_peer(cluster.peers[first]), "r3")
        assert "r3 is not voting" in await attempt(cluster, second, against_adding, through=0)
        await answered(lambda: cluster.admins[0].mark_leaving(membership.named("r1").id, membership))
        assert (await cluster.membership(0)).leaving == membership.leaving

        cluster.kill(0, 1, 2)
        cluster.start(0, 1, 2, first)
        await cluster.check(0, 1, 2, first)


async def test_a_replica_moves_and_its_old_machine_comes_back(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        moved = cluster.prepare(name="r2")
        assert "still running" in await attempt(cluster, moved, against_replacing, through=0)
        cluster.kill(2)
        await cluster.write(0)
        assert await attempt(cluster, moved, against_replacing, through=0) is None
        cluster.start(2, moved)
        await cluster.check(0, 1, moved)
        [old] = await cluster.until(lambda status: "has been replaced" in status.sentence, 2)
        assert old.etcd_pid is None
        urls = {member.peer_url for member in (await cluster.membership(0)).members}
        assert urls == {cluster.peers[i].peer_url for i in (0, 1, moved)}

        cluster.kill(0, 1, moved)
        cluster.start(0, 1, moved)
        await cluster.check(0, 1, moved)


async def test_a_machine_from_before_the_others_moved_catches_up(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        old, running = cluster.copy_disk(2), [0, 1, 2]
        for i in (0, 1):
            running[i] = cluster.prepare(name=f"r{i}")
            cluster.kill(i)
            assert await attempt(cluster, running[i], against_replacing, through=2) is None
            cluster.start(running[i])
            await cluster.check(*running)
        cluster.kill(2)
        roll_back(cluster, 2, old)
        cluster.start(2)
        await cluster.check(*running)


async def remove(cluster: Cluster, i: int, through: int) -> str | None:
    """What the API does. Returns the objection."""
    membership, peer = await cluster.membership(through), cluster.peers[i]
    found = await survey(cluster, membership)
    if objection := against_removing(peer, membership.member_list, membership, found):
        return objection
    await store(cluster, through, membership, member_list := membership.member_list.without(peer.name), "")
    async with SupervisorClient(cluster.tls, PATIENCE_S) as link:
        await link.announce(member_list, but=peer.name)
    return None


async def test_five_shrink_to_two_and_restart_at_every_size(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 5) as cluster:
        cluster.kill(0, 1)
        await cluster.check(2, 3, 4)
        assert "needs a majority, 3" in await remove(cluster, 2, through=4)
        cluster.start(1)
        for gone, left in ((0, [1, 2, 3, 4]), (1, [2, 3, 4]), (2, [3, 4])):  # One is dead, and two run.
            await cluster.check(*left)
            assert await remove(cluster, gone, through=4) is None
            for victims in ([left[0]], left) if gone else (left, [left[0]]):
                cluster.kill(*victims)
                cluster.start(*victims)
                await cluster.check(*left)
            names = {member.name for member in (await cluster.membership(4)).members}
            assert names == {f"r{i}" for i in left}
        assert "no majority" in await remove(cluster, 3, through=4)


@pytest.mark.parametrize("is_applied", [False, True])
async def test_all_die_after_a_removal_is_stored_and_before_any_has_saved_it(
    tmp_path: Path, is_applied: bool
) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(2)
        membership = await cluster.membership(0)
        databases, before = [Path(each.data_dir, "etcd/member/snap/db") for each in cluster.configs[:2]], []
        for i in (0, 1):
            await cluster.pause(i)
            before.append(databases[i].read_bytes())
            cluster.resume_etcd(i)
        await store(cluster, 0, membership, membership.member_list.without("r2"), "")
        while not all(MEMBER_LIST_KEY.encode() in each.read_bytes() for each in databases):
            await cluster.write(0)
        await cluster.write(0, 50)
        cluster.kill(0, 1)
        if not is_applied:
            for file, data in zip(databases, before, strict=True):
                file.write_bytes(data)
        assert not list(tmp_path.glob("*.member list"))
        cluster.start(0, 1)
        await cluster.check(0, 1)


async def test_a_removal_that_no_majority_stored_does_not_end_the_wait_for_that_replica(
    tmp_path: Path,
) -> None:
    """r0 logs r2's removal as it dies. The others go on, and r1's disk goes back: r2 alone has it all."""
    async with started_cluster(tmp_path, 3) as cluster:
        old = cluster.copy_disk(1)
        await cluster.write(0)
        cluster.kill(0)
        await cluster.write(2)
        cluster.kill(1, 2)
        cluster.swap_disk(1, old)

        key, wal_dir = MEMBER_LIST_KEY.encode(), MemberDisk(cluster.configs[0]).wal_dir
        put = protobuf.encode(key, with_checksum(key, encode(MemberList(0, cluster.peers).without("r2"))))
        request = protobuf.encode(0, 0, 0, 0, 0, protobuf.encode(0, protobuf.encode(0, put)))
        log = wal.read_log(wal_dir)
        entry = protobuf.encode(0, log.last_term, log.last_index + 1, request)
        append_records(wal.segments(wal_dir)[-1], [(ENTRY, entry)])

        cluster.start(0, 1)
        [status] = await cluster.until(
            lambda each: "no answer from r2," in each.sentence or each.member_list.number, 0
        )
        assert status.member_list.named("r2")
