"""Real replicas with a flipped bit on disk. No confirmed write may be lost or changed."""

import os
import random
import re
import signal
from pathlib import Path

import pytest

from lowmere.store.client import Delete, Get, Put, StoreUnavailable, with_checksum
from lowmere.store.etcd import wal
from lowmere.store.etcd.config import SetupError
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.protobuf import ProtobufMessage, encode
from lowmere.store.etcd.recovery import recover
from lowmere.store.etcd.wal_records import ENTRY, encode_records, read_records
from tests.store.cluster import PATIENCE_S, Cluster, new_cluster, started_cluster
from tests.store.test_supervisor import break_etcd, start_all

pytestmark = pytest.mark.cluster


def flip(file: Path, offset: int, mask: int = 0x40) -> None:
    with file.open("r+b") as stream:
        stream.seek(offset)
        [byte] = stream.read(1)
        stream.seek(offset)
        stream.write(bytes([byte ^ mask]))


def flip_each(file: Path, text: bytes) -> None:
    """A database holds old copies of its pages too."""
    data = file.read_bytes()
    assert text in data
    with file.open("r+b") as stream:
        stream.write(data.replace(text, text[:-1] + bytes([text[-1] ^ 1])))


def damage(cluster: Cluster, i: int, place: str) -> None:
    disk = MemberDisk(cluster.configs[i])
    [log], snap = wal.segments(disk.wal_dir), disk.etcd_dir / "member" / "snap"
    records = list(read_records(log, is_last=True))
    if place == "last term":
        _, data, _, end = next(each for each in reversed(records) if each[0] == ENTRY)
        flip(log, log.read_bytes().rindex(data, 0, end) + 3)
    elif place == "a length":
        flip(log, records[len(records) // 2][3] + 2)
    elif place == "snapshot":
        flip(max(snap.glob("*.snap")), 100)
    elif place == "meta page":
        flip(snap / "db", 32)
    elif place == "value":
        flip_each(snap / "db", cluster.confirmed[min(cluster.confirmed)])
    elif place == "key":
        flip_each(snap / "db", min(cluster.confirmed).encode())
    else:
        flip(
            disk.root / "owner.json",
            (disk.root / "owner.json").read_bytes().index(b'"recovery_epoch":') + 17,
            1,
        )


async def stop_writing(cluster: Cluster) -> None:
    """A recovery may lose what the one log had not yet been sent."""
    while cluster.writers:
        cluster.writers.pop().cancel()
    await cluster.check()


async def fill(cluster: Cluster) -> None:
    """Start, and write until the first values have reached every database and a snapshot."""
    await start_all(cluster)
    first = cluster.confirmed[min(cluster.confirmed)]
    snaps = [Path(each.data_dir, "etcd/member/snap") for each in cluster.configs]
    while not all(list(each.glob("*.snap")) and first in (each / "db").read_bytes() for each in snaps):
        await cluster.write(0, 20)


@pytest.mark.parametrize("place", ["last term", "a length", "snapshot", "meta page", "value", "key", "era"])
async def test_all_restart_with_no_operator_though_one_is_damaged(tmp_path: Path, place: str) -> None:
    async with new_cluster(tmp_path, 3, snapshot_entries=50) as cluster:
        await fill(cluster)
        cluster.kill(0)  # It misses writes, so the damaged replica's log is among the most advanced.
        await cluster.write(1)
        cluster.kill(1, 2)
        damage(cluster, 2, place)
        cluster.start(1, 2)
        [damaged] = await cluster.until(lambda status: "no answer from r0," in status.sentence, 2)
        assert "data is damaged" in damaged.sentence
        cluster.start(0)
        await cluster.check()
        await cluster.until(lambda status: "set aside in" in status.sentence, 2)

        cluster.kill(2)  # Another rejoin must not delete the copy.
        cluster.start(2)
        await cluster.check()
        assert list((tmp_path / "r2" / "damaged-1").glob("member/wal/*.wal"))


async def test_a_torn_write_on_every_replica_is_no_damage(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(*cluster.all)
        for config, lost in zip(cluster.configs, (0, 1, 2), strict=True):
            [file] = wal.segments(MemberDisk(config).wal_dir)
            *_, (_, _, crc, end) = records = list(read_records(file, is_last=True))
            last = ProtobufMessage(next(each[1] for each in reversed(records) if each[0] == ENTRY))
            data = encode(0, last.number(2), last.number(3) + 1, b"x" * 2000)
            with file.open("r+b") as stream:
                stream.seek(end)
                stream.write(encode_records([(ENTRY, data)], crc))
                start = max(end, (end // 512 + lost) * 512)
                stream.seek(start)
                stream.write(bytes(512 - start % 512))
        await start_all(cluster)
        assert not list(tmp_path.glob("*/damaged-*"))


async def test_recovery_passes_over_damaged_logs(tmp_path: Path) -> None:
    async with new_cluster(tmp_path, 3, snapshot_entries=50) as cluster:
        await fill(cluster)
        await stop_writing(cluster)
        cluster.kill(*cluster.all)
        damage(cluster, 1, "last term")
        damage(cluster, 2, "value")
        cluster.start(*cluster.all)
        await cluster.until(lambda status: "no working voter on r1 and r2" in status.sentence, *cluster.all)
        assert await recover(cluster.configs[1]) == "r0"
        await cluster.check()
        assert len(list(tmp_path.glob("*/damaged-1/member/wal/*.wal"))) == 2


async def test_recovery_does_not_go_on_from_a_member_that_fails(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await stop_writing(cluster)
        cluster.kill(0)
        await cluster.write(1)
        cluster.kill(1, 2)
        cluster.swap_disk(1, None)
        config = cluster.configs[2]
        break_etcd(cluster, 2, "false")
        cluster.start(*cluster.all)
        await cluster.until(lambda status: status.is_failing, 2)
        await cluster.until(lambda status: "no working voter" in status.sentence, 0)
        for _ in range(2):
            with pytest.raises(SetupError, match="latest log is on r2, where etcd fails"):
                await recover(cluster.configs[0])
        cluster.kill(2)
        cluster.configs[2] = config
        cluster.start(2)
        await cluster.check()


async def test_a_value_that_fails_its_checksum_is_not_given_out(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        client = cluster.clients[0]
        flipped = {"key": b"/a", "value": b"0" + with_checksum(b"/a", b"1")[1:]}
        await client.call("kv/put", flipped, dict, PATIENCE_S)
        with pytest.raises(StoreUnavailable, match="/a fails its checksum"):
            await client.txn([], [Get("/a")], deadline_s=PATIENCE_S)


async def test_a_busy_database_is_never_called_damaged(tmp_path: Path) -> None:
    """Deletions and compactions split and merge its pages."""
    rng = random.Random(0)
    async with started_cluster(tmp_path, 1, snapshot_entries=50, compaction_s=1) as cluster:
        for _ in range(40):
            keys = {f"/busy/{rng.randrange(3000):04}" for _ in range(200)}
            puts = [Put(key, rng.randbytes(rng.choice([0, 30, 300, 9000]))) for key in sorted(keys)]
            await cluster.clients[0].txn([], puts, deadline_s=PATIENCE_S)
            start = rng.randrange(3000)
            deletion = Delete(f"/busy/{start:04}", f"/busy/{start + 400:04}")
            await cluster.clients[0].txn([], [deletion], deadline_s=PATIENCE_S)
            cluster.signal(signal.SIGSTOP, 0)
            assert MemberDisk(cluster.configs[0]).contents(is_running=False).damage == ""
            cluster.signal(signal.SIGCONT, 0)


@pytest.mark.parametrize("is_deleted_later", [False, True])
async def test_a_lone_replica_finds_a_deletion_that_a_flipped_bit_has_moved_to_another_key(
    tmp_path: Path, is_deleted_later: bool
) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        client, disk = cluster.clients[0], MemberDisk(cluster.configs[0])
        await client.txn([], [Put("/caps/0", b"cancelled"), Put("/caps/1", b"in force")], (), PATIENCE_S)
        for key in ["/caps/0", "/caps/1"][: 1 + is_deleted_later]:
            await client.txn([], [Delete(key)], (), PATIENCE_S)
        await client.call("maintenance/defragment", {}, dict, PATIENCE_S)  # which writes the database out
        cluster.kill(0)
        assert disk.contents(is_running=False).damage == ""
        data = (database := disk.snap_dir / "db").read_bytes()
        for deletion in re.finditer(rb"t\n\x07/caps/0", data):
            flip(database, deletion.end() - 1, mask=1)
        assert "'/caps/1'" in MemberDisk(cluster.configs[0]).contents(is_running=False).damage


def break_disk(cluster: Cluster, i: int) -> None:
    """Reading /proc/self/mem gives EIO, as a dead disk does."""
    disk = MemberDisk(cluster.configs[i])
    for file in (disk.root / "owner.json", *wal.segments(disk.wal_dir)):
        file.unlink()
        file.symlink_to("/proc/self/mem")


async def test_a_replica_whose_disk_has_died_blocks_no_restart_or_recovery(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        [before] = await cluster.voting(1)
        break_disk(cluster, 1)
        os.kill(before.etcd_pid, signal.SIGKILL)
        [dead] = await cluster.until(lambda status: "Check the disk" in status.sentence and status.damage, 1)
        assert (dead.state, dead.log, dead.etcd_pid) == ("waiting", None, None)
        cluster.kill(1, 2)
        cluster.start(1, 2)
        await cluster.check(0, 2)

        cluster.kill(0, 2)
        cluster.swap_disk(2, None)
        cluster.start(0, 2)
        await cluster.until(lambda status: "no working voter on r1 and r2" in status.sentence, 0, 2)
        assert await recover(cluster.configs[0]) == "r0"
        await cluster.check(0, 2)
