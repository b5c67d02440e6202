"""A bit flips in a running member's database. It must not spread, and no confirmed write may be lost."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

import pytest

from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Client, Get, Put, RevisionIs, StoreUnavailable, revision_of
from lowmere.store.etcd.protobuf import encode
from lowmere.store.etcd.reconfigure import against_adding
from lowmere.store.witness import CopiesDiffer
from tests.open_bugs import still_open
from tests.store.cluster import PATIENCE_S, SUPERVISE, Cluster, answered, started_cluster
from tests.store.test_member_list import attempt, waiting_newcomer

pytestmark = pytest.mark.cluster

KEY, VALUE = "/guarded", b"a value that is stored once"


async def put_on_disk(cluster: Cluster, over_revision: int = 0) -> int:
    """Stores KEY, and returns its revision once it is in every database file."""
    await answered(lambda: cluster.clients[0].txn([RevisionIs(KEY, over_revision)], [Put(KEY, VALUE)]))
    async with asyncio.timeout(PATIENCE_S):
        while not all(VALUE in database(cluster, i).read_bytes() for i in cluster.all):
            await cluster.write(0)
    return (await cluster.read(0, Get(KEY)))[0].revision


def database(cluster: Cluster, i: int) -> Path:
    return Path(cluster.configs[i].data_dir, "etcd/member/snap/db")


async def flip(cluster: Cluster, i: int, part: str) -> None:
    """One bit of KEY's record, also in the old copies of its page. The supervisor stays frozen."""

    async def stored() -> list[dict]:
        return (await answered(lambda: cluster.clients[i].call("kv/range", {"key": KEY.encode()}, dict)))[
            "kvs"
        ]

    sound = await stored()
    created, revision, writes = (
        int(sound[0][each]) for each in ("create_revision", "mod_revision", "version")
    )
    before = encode(KEY.encode(), created, revision, writes) + b"\x2a" + bytes([len(VALUE) + 4]) + VALUE
    after = {
        "value": before[:-1] + bytes([before[-1] ^ 1]),
        "revision": encode(KEY.encode(), created, revision ^ 1),
        "writes": encode(KEY.encode(), created, revision, writes ^ 4),
    }[part]
    async with asyncio.timeout(PATIENCE_S):
        while await stored() == sound:  # A commit that was under way writes the sound page again.
            await cluster.pause(i)
            with database(cluster, i).open("r+b") as file:
                data, at = file.read(), -1
                while (at := data.find(before, at + 1)) >= 0:
                    os.pwrite(file.fileno(), after, at)
            cluster.resume_etcd(i)
            await cluster.write(i)


async def healed(cluster: Cluster, i: int, value: bytes) -> None:
    cluster.signal(signal.SIGCONT, i)
    await cluster.until(lambda status: status.state == "voting" and "set aside in" in status.sentence, i)
    await cluster.check()
    assert [(await cluster.read(each, Get(KEY)))[0].value for each in cluster.all] == [value] * 3


@pytest.mark.parametrize("part", ["value", "revision"])
async def test_a_damaged_member_copies_the_store_afresh(tmp_path: Path, part: str) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await put_on_disk(cluster)
        await flip(cluster, 2, part)
        await healed(cluster, 2, VALUE)
        assert [path.parent.name for path in tmp_path.glob("*/damaged-*")] == ["r2"]


async def test_a_member_that_missed_a_write_is_outvoted_though_its_files_are_sound(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        revision = await put_on_disk(cluster)
        await flip(cluster, 2, "revision")
        await answered(lambda: cluster.clients[0].txn([RevisionIs(KEY, revision)], [Put("/missed", b"")]))
        await answered(lambda: cluster.clients[0].txn([], [Put(KEY, b"new")]))
        await cluster.write(0)
        compaction = {"revision": await answered(cluster.admins[2].revision), "physical": True}
        await cluster.clients[2].call("kv/compaction", compaction, dict, PATIENCE_S)  # The damage is gone.
        await healed(cluster, 2, b"new")
        assert await cluster.read(2, Get("/missed"))
        assert "differs from most" in (tmp_path / "r2/damaged-1/damage").read_text()


async def test_a_member_that_diverges_is_found_though_no_hash_is_due(tmp_path: Path, monkeypatch) -> None:
    as_if_huge = "import lowmere.store.etcd.upkeep as upkeep; upkeep.HASHED_BYTES_PER_S = 0"
    monkeypatch.setattr("tests.store.cluster.SUPERVISE", as_if_huge + SUPERVISE)
    async with started_cluster(tmp_path, 3) as cluster:
        revision = await put_on_disk(cluster)
        await flip(cluster, 2, "revision")
        await answered(lambda: cluster.clients[0].txn([RevisionIs(KEY, revision)], [Put(KEY, b"new")]))
        while cluster.writers:  # A write between every two counts would hide the difference.
            cluster.writers.pop().cancel()
        await healed(cluster, 2, b"new")


async def test_a_damaged_leader_is_not_copied_and_does_not_end_the_quorum(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3, snapshot_entries=100) as cluster:
        await put_on_disk(cluster)
        # etcd keeps 5,000 entries from before its last snapshot. After them, a rejoin copies the database.
        await asyncio.gather(*(cluster.write(0, 110) for _ in range(50)))
        await flip(cluster, 2, "value")
        my_id = (await cluster.progress(2)).header.member_id
        while (await cluster.progress(2)).leader != my_id:
            for i in (0, 1):
                with contextlib.suppress(StoreUnavailable):
                    await cluster.clients[i].call(
                        "maintenance/transfer-leadership", {"targetID": my_id}, dict
                    )
        cluster.kill(0)
        cluster.start(0)
        await cluster.until(lambda status: "r1 and r2 differ" in status.sentence, 0)
        assert (await cluster.membership(1)).named("r0").is_learner
        await healed(cluster, 2, VALUE)


@pytest.mark.parametrize("is_rewritten", [False, True])
async def test_a_flipped_count_of_writes_does_not_keep_a_rejoining_replica_out(
    tmp_path: Path, is_rewritten: bool
) -> None:
    """Two voters differ, and no third can outvote either. A count of more than one passes every check."""
    async with started_cluster(tmp_path, 3, snapshot_entries=10**6) as cluster:  # r0 copies no database.
        if is_rewritten:
            await answered(lambda: cluster.clients[0].txn([], [Put(KEY, b"first")]))
        await put_on_disk(cluster, revision_of(await cluster.read(0, Get(KEY))))
        await flip(cluster, 2, "writes")
        cluster.kill(0)
        cluster.start(0)
        await healed(cluster, 2, VALUE)
        assert ("fails its check" in (tmp_path / "r2/damaged-1/damage").read_text()) != is_rewritten


async def test_a_damaged_lone_replica_gets_no_second_voter(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        await put_on_disk(cluster)
        await flip(cluster, 0, "value")
        cluster.signal(signal.SIGCONT, 0)
        assert await attempt(cluster, await waiting_newcomer(cluster), against_adding, through=0) is None
        await cluster.until(lambda status: "copy of r0, whose data is damaged" in status.sentence, 1)
        assert (await cluster.membership(0)).named("r1").is_learner


async def test_a_member_that_the_quorum_needs_answers_nobody_once_it_is_found_damaged(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await put_on_disk(cluster)
        await flip(cluster, 2, "revision")
        cluster.kill(0)
        cluster.signal(signal.SIGCONT, 2)
        await cluster.until(lambda status: "It answers nobody" in status.sentence, 2)
        await cluster.check(1)
        with pytest.raises(StoreUnavailable, match="can't be reached"):
            await cluster.clients[2].txn((), [Get(KEY)], deadline_s=PATIENCE_S)
        cluster.start(0)
        await healed(cluster, 2, VALUE)


async def test_a_change_that_only_a_damaged_member_would_apply_is_not_confirmed(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await put_on_disk(cluster)
        await flip(cluster, 2, "revision")
        [item] = await cluster.read(2, Get(KEY))
        with pytest.raises(StoreUnavailable):
            await change(
                cluster.clients[2],
                "me",
                AuditEvent("lost"),
                [RevisionIs(KEY, item.revision)],
                [Put(KEY, b"")],
            )
        await healed(cluster, 2, VALUE)


async def test_changes_that_race_are_not_taken_for_damage(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        clients = [Client(peer.client_url, cluster.tls.client(), PATIENCE_S) for peer in cluster.peers]
        puts = [Put(f"/raced/{number}", b"") for number in range(12)]
        results = await asyncio.gather(
            *(change(clients[n % 3], "me", AuditEvent("raced"), [], [put]) for n, put in enumerate(puts)),
            return_exceptions=True,
        )
        await asyncio.gather(*(client.close() for client in clients))
        assert results == [True] * len(puts)


async def read_as_the_api_does(cluster: Cluster, i: int, key: str) -> list[bytes] | None:
    """The key's values, or None if the member refuses because its copy differs."""
    client = Client(cluster.peers[i].client_url, cluster.tls.client(), PATIENCE_S)

    async def read() -> list[bytes] | None:
        try:
            return [item.value for item in (await client.read(Get(key)))[0]]
        except CopiesDiffer:
            return None

    try:
        return await answered(read)
    finally:
        await client.close()


async def test_a_damaged_member_gives_no_stale_answer_before_it_is_found(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        revision = await put_on_disk(cluster)
        await flip(cluster, 2, "revision")
        await answered(lambda: cluster.clients[0].txn([RevisionIs(KEY, revision)], [Put(KEY, b"new")]))
        assert (await cluster.read(2, Get(KEY)))[0].value == VALUE  # Its own copy is stale.
        assert [await read_as_the_api_does(cluster, i, KEY) for i in cluster.all] == [
            [b"new"],
            [b"new"],
            None,
        ]


async def diverge_during_a_rejoin(cluster: Cluster) -> None:
    """r2 misses a write, and the damage that caused it is gone. r0 is away, and then copies the store."""
    revision = await put_on_disk(cluster)
    await flip(cluster, 2, "revision")
    cluster.kill(0)
    await answered(lambda: cluster.clients[1].txn([RevisionIs(KEY, revision)], [Put("/missed", b"")]))
    await answered(lambda: cluster.clients[1].txn([], [Put(KEY, b"new")]))
    await cluster.write(1)
    compaction = {"revision": await answered(cluster.admins[2].revision), "physical": True}
    await cluster.clients[2].call("kv/compaction", compaction, dict, PATIENCE_S)
    cluster.signal(signal.SIGCONT, 2)
    cluster.start(0)
    await cluster.until(lambda status: status.checked_revision, 1, 2)


@still_open("nothing tells which of two copies is right")
async def test_a_replica_rejoins_two_that_hold_other_writes_and_pass_their_checks(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await diverge_during_a_rejoin(cluster)
        [status] = await cluster.until(
            lambda each: each.state == "voting" or "hold different writes" in each.sentence, 0
        )
        assert status.state == "voting"


async def test_no_copy_votes_while_two_voters_hold_other_writes(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await diverge_during_a_rejoin(cluster)
        await cluster.until(lambda status: "r1 and r2 hold different writes" in status.sentence, 0)
        assert (await cluster.membership(1)).named("r0").is_learner
        assert [await read_as_the_api_does(cluster, i, "/missed") for i in (1, 2)] == [None, None]
