"""The client, TLS and the log reader, against a real member."""

import os
import ssl
from pathlib import Path

import pytest
from msgspec.structs import replace

from lowmere.runtime.pki.authority import Authority
from lowmere.store.client import (
    MAX_REQUEST_BYTES,
    BadRequest,
    Client,
    Delete,
    Get,
    Item,
    Put,
    RevisionIs,
    StoreUnavailable,
    ValueIs,
    under,
)
from lowmere.store.etcd import wal
from lowmere.store.etcd.config import SetupError
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.status import SupervisorClient
from lowmere.store.etcd.supervisor import Supervisor
from tests.store.cluster import PATIENCE_S, new_cluster

pytestmark = pytest.mark.cluster


async def test_transactions(tmp_path: Path) -> None:
    async with new_cluster(tmp_path, 1) as cluster:
        cluster.start(0)
        await cluster.voting()
        client = Client(cluster.peers[0].client_url, cluster.tls.client(), PATIENCE_S)
        big = os.urandom(15 * 2**20)
        made = await client.txn(
            [RevisionIs("/a/1", 0)], [Put("/a/1", b""), Put("/a/2", big), Put("/a0", b"x")]
        )
        assert (made.succeeded, made.items) == (True, [[], [], []])
        first = Item("/a/1", b"", made.revision, made.revision, 1)
        assert await client.read(under("/a/"), Get("/a/", "/b", limit=1), Get("/none")) == [
            [first, Item("/a/2", big, made.revision, made.revision, 1)],
            [first],
            [],
        ]
        again = await client.txn([RevisionIs("/a/1", 0)], [Put("/a/1", b"no")], [Get("/a/1")])
        assert (again.succeeded, again.items) == (False, [[first]])
        assert not (await client.txn([ValueIs("/none", b"")], [])).succeeded
        assert (await client.txn([ValueIs("/a0", b"x")], [Delete("/a/", "/a0"), under("/a/")])).items == [
            [],
            [],
        ]
        with pytest.raises(BadRequest):
            await client.txn([], [Put("/twice", b"1"), Put("/twice", b"2")])
        for excess in 2**10, 2**20:  # etcd refuses the first, and gRPC the second.
            with pytest.raises(BadRequest):
                await client.txn([], [Put("/large", bytes(MAX_REQUEST_BYTES + excess))], deadline_s=120)
        await cluster.pause(0)
        with pytest.raises(StoreUnavailable):
            await client.txn([], [Get("/a0")], deadline_s=0.1)
        await client.close()


async def test_another_authoritys_certificate_opens_nothing(tmp_path: Path) -> None:
    async with new_cluster(tmp_path, 1) as cluster:
        cluster.start(0)
        await cluster.voting()
        Authority.create("farms").issue("farm", tmp_path / "farm")
        farm = replace(cluster.tls, certificate=str(tmp_path / "farm.crt"), key=str(tmp_path / "farm.key"))
        peer = cluster.peers[0]
        for tls in (farm.client(), ssl.create_default_context(cafile=cluster.tls.trusted)):
            for url in (peer.client_url, peer.peer_url, peer.supervisor_url):
                client = Client(url, tls, PATIENCE_S)
                with pytest.raises(StoreUnavailable, match="can't be reached"):
                    await client.read(Get("/a"))
                await client.close()
        async with SupervisorClient(cluster.tls, 2.0) as link:
            assert (await link.ask(peer)).name == "r0"
        with pytest.raises(SetupError, match="replica r0 of cluster test"):
            Supervisor(replace(cluster.configs[0], cluster_id="another"))


async def test_the_log_is_read_across_files_and_snapshots_and_up_to_a_torn_write(tmp_path: Path) -> None:
    async with new_cluster(tmp_path, 1, snapshot_entries=20) as cluster:
        cluster.start(0)
        await cluster.voting()
        for _ in range(7):  # A file holds 64 MB.
            await cluster.clients[0].txn([], [Put("/big", bytes(10 * 2**20))], deadline_s=PATIENCE_S)
        await cluster.write(0, 30)
        progress = await cluster.progress(0)
        cluster.kill(0)
        wal_dir = MemberDisk(cluster.configs[0]).wal_dir
        log = wal.read_log(wal_dir)
        assert len(wal.segments(wal_dir)) == 2
        assert log.last_index >= progress.commit
        assert log.voters == log.committed_voters == {log.member_id} == {progress.header.member_id}

        wal.append_new_membership(wal_dir, log, 9, {7: "https://a:1", 8: "https://b:1"})
        longer = wal.read_log(wal_dir)
        assert (longer.last_term, longer.commit) == (9, log.last_index + 2)
        assert longer.committed_voters == {log.member_id, 7, 8}

        file = wal.segments(wal_dir)[-1]
        data = file.read_bytes()
        file.write_bytes(data[: data.rindex(b"https://b") // 8 * 8] + bytes(4096))
        torn = wal.read_log(wal_dir)
        assert (torn.last_index, torn.committed_voters) == (log.last_index + 1, {log.member_id})
