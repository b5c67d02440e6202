"""Every replica dies while a change of etcd's voters is logged, and not known to be committed."""

import json
from pathlib import Path

import pytest

from lowmere.store.etcd import wal
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.protobuf import encode
from lowmere.store.etcd.wal_records import ENTRY, STATE, append_records
from tests.store.cluster import Cluster, started_cluster

pytestmark = pytest.mark.cluster

ADD_VOTER, REMOVE, FOURTH = 0, 1, 4


def log_a_removal(cluster: Cluster) -> None:
    """As if the best log had led a new term, in which a fourth voter came, and began to go."""
    folders = [MemberDisk(config).wal_dir for config in cluster.configs]
    best = max(folders, key=lambda each: ((log := wal.read_log(each)).last_term, log.last_index))
    _, _, entries = wal._read_tail(wal._records_backwards(wal.segments(best)))
    term, end = max(wal.read_log(each).term for each in folders) + 1, wal.read_log(best).last_index
    member = json.dumps({"id": FOURTH, "peerURLs": ["https://127.0.0.1:4"]}).encode()
    for folder in folders:
        records = [
            *((ENTRY, encode(*map(each.number, (1, 2, 3)), each.blob(4))) for each in entries),
            (ENTRY, encode(1, term, end + 1, encode(0, ADD_VOTER, FOURTH, member))),
            (ENTRY, encode(1, term, end + 2, encode(0, REMOVE, FOURTH))),
            *[(ENTRY, encode(0, term, end + 3))] * (folder == best),
            (STATE, encode(term, 0, end + 1)),
        ]
        append_records(wal.segments(folder)[-1], records)


async def test_the_store_restarts_though_a_fourth_voters_removal_is_undecided(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 3) as cluster:
        cluster.kill(*cluster.all)
        log_a_removal(cluster)
        cluster.start(*cluster.all)
        await cluster.check()
        assert len((await cluster.membership(0)).members) == 3
