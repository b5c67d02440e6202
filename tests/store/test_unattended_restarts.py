"""Real members restart with no operator after two faults at once, and lose no confirmed write."""

import json
from pathlib import Path

import pytest

from lowmere.store.etcd import wal
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.protobuf import encode
from lowmere.store.etcd.resume import log_digest
from lowmere.store.etcd.wal_records import ENTRY, STATE, append_records
from tests.store.cluster import SUPERVISE, Cluster, answered, started_cluster
from tests.store.test_member_list import grow
from tests.store.test_supervisor import break_etcd, stall_in_rejoin

pytestmark = pytest.mark.cluster

NEVER_PROMOTED = """
import asyncio, lowmere.store.etcd.membership as membership
membership.Admin.promote = lambda *_: asyncio.sleep(600)
"""


async def test_two_go_on_with_writes_that_only_a_failing_etcds_log_holds(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        old = cluster.copy_disk(1)
        cluster.kill(0)
        await cluster.write(2, 50)
        cluster.kill(1, 2)
        cluster.swap_disk(1, old)
        sound = cluster.configs[2]
        break_etcd(cluster, 2, "false")
        cluster.start(0, 1, 2)
        await cluster.check(0, 1)
        cluster.kill(2)
        cluster.configs[2] = sound
        cluster.start(2)
        await cluster.check()


async def test_two_go_on_though_their_logs_end_before_a_failing_etcds_snapshot(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3, snapshot_entries=100) as cluster:
        old = cluster.copy_disk(1)
        cluster.kill(0)
        await cluster.write(2, 350)
        cluster.kill(1, 2)
        cluster.swap_disk(1, old)
        *lagging, best = (wal.read_log(MemberDisk(config).wal_dir) for config in cluster.configs)
        assert max(each.last_index for each in lagging) < best.snapshot_index
        break_etcd(cluster, 2, "false")
        cluster.start(0, 1, 2)
        await cluster.check(0, 1)
        cluster.kill(0, 1)  # What they were given must also outlast a restart.
        cluster.start(0, 1)
        await cluster.check(0, 1)


async def test_a_replica_that_lost_its_log_rejoins_though_another_was_leaving(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(2)
        members = await cluster.membership(0)
        await answered(lambda: cluster.admins[0].mark_leaving(members.named("r2").id, members))
        cluster.kill(0)
        cluster.swap_disk(0, None)
        cluster.start(0, 2)
        await cluster.check()
        cluster.kill(1)
        await cluster.check(0, 2)


async def test_among_four_a_replica_rejoins_though_another_died_in_its_rejoin(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await grow(cluster)
        old = cluster.copy_disk(2)
        await stall_in_rejoin(cluster, 3)
        cluster.kill(2)
        cluster.swap_disk(2, old)
        cluster.start(2)
        await cluster.check(0, 1, 2)
        cluster.start(3)
        await cluster.check()


def log_a_promotion(cluster: Cluster) -> None:
    """As if the last replica had been promoted and elected, and only it knew. The first missed all that."""
    folders = [MemberDisk(config).wal_dir for config in cluster.configs]
    best = max(folders, key=lambda each: ((log := wal.read_log(each)).last_term, log.last_index))
    end, new = wal.read_log(best).last_index, wal.read_log(folders[-1]).member_id
    term = max(wal.read_log(each).term for each in folders) + 1
    change = encode(0, 0, new, json.dumps({"id": new, "isPromote": True}).encode())
    tails = {folder: wal.entries_after(best, wal.read_log(folder).commit) for folder in folders[1:]}
    for folder, tail in tails.items():
        entries = [*tail.entries, encode(1, term, end + 1, change)]
        entries += [encode(0, term + 1, end + 2)] * (folder == folders[-1])
        state = encode(term + 1, 0, end + (folder == folders[-1]))
        append_records(wal.segments(folder)[-1], [*((ENTRY, each) for each in entries), (STATE, state)])


async def test_all_die_while_only_a_fourth_voter_knows_of_its_promotion(tmp_path: Path, monkeypatch) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        await grow(cluster)
        cluster.kill(3)
        usual = cluster.replicas[3]
        monkeypatch.setattr("tests.store.cluster.SUPERVISE", NEVER_PROMOTED + SUPERVISE)
        cluster.replicas[3] = cluster._process(3)
        cluster.start(3)
        await cluster.until(lambda status: "Caught up" in status.sentence, 3)
        cluster.kill(*cluster.all)
        log_a_promotion(cluster)
        cluster.replicas[3] = usual
        cluster.start(*cluster.all)
        await cluster.check()


async def test_two_disks_that_a_power_cut_could_have_left_may_lack_a_confirmed_write(tmp_path: Path) -> None:
    """So no rule that looks only at those two disks may start them."""
    async with started_cluster(tmp_path, 3) as cluster:
        disks = [MemberDisk(config) for config in cluster.configs[:2]]
        await cluster.pause(0)
        await cluster.pause(1)
        after_a_power_cut, image = list(map(log_digest, disks)), cluster.copy_disk(1)
        cluster.kill(0)
        await cluster.write(2)
        cluster.kill(1, 2)
        cluster.swap_disk(1, image)
        assert list(map(log_digest, disks)) == after_a_power_cut
        cluster.start(0, 1)
        await cluster.until(lambda status: "no answer from r2," in status.sentence, 0, 1)
        cluster.start(2)
        await cluster.check()
