"""What a supervisor reads from a stopped member's log must be what etcd made of it (OPS-2)."""

from pathlib import Path

import pytest

from lowmere.store.client import Delete, Get, NoneNewer, Put, RevisionIs, ValueIs
from lowmere.store.etcd import wal
from lowmere.store.etcd.disk import MemberDisk
from tests.store.cluster import PATIENCE_S, started_cluster

pytestmark = pytest.mark.cluster


async def test_a_logged_change_that_is_refused_is_not_taken_up(tmp_path: Path) -> None:
    async with started_cluster(tmp_path, 1) as cluster:
        disk, made = MemberDisk(cluster.configs[0]), {}

        async def txn(*request):
            return await cluster.clients[0].txn(*request, deadline_s=PATIENCE_S)

        await txn((), [Put("/k/gone", b"")])
        for writes in (
            [Put("/k/a", b"a")],
            [Delete("/k/g", "/k/h")],
            [Delete("/k/g"), Get("/k/a")],
            [Put("/k/a", b"b")],
        ):
            revision = (await txn((), writes)).revision
            for condition in (
                *(RevisionIs(key, each) for key in ("/k/a", "/k/gone") for each in (0, revision)),
                *(NoneNewer("/k/", "/k0", each) for each in (0, revision - 1, revision)),
                ValueIs("/k/a", b"a"),
            ):
                key = f"/made/{len(made)}"
                made[key] = b"" if (await txn([condition], [Put(key, b"")])).succeeded else None
        cluster.kill(0)
        assert set(made.values()) == {b"", None}
        for _ in "with its database", "with none of the log applied":
            assert disk.logged_values(wal.read_log(disk.wal_dir).last_index, *made) == list(made.values())
            (disk.etcd_dir / "member/snap/db").unlink(missing_ok=True)
            disk.forget_log()
