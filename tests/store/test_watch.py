"""A watch that etcd cancels ends, so that its caller opens another."""

import asyncio
import signal
import ssl

import pytest

from lowmere.store.client import Client, Delete, Get, Item, Put, StoreUnavailable, under
from tests.store.cluster import answered, started_cluster
from tests.store.fake_etcd import fake_etcd, message

CREATED = message("WatchReply", created=True)
CANCELLED = message("WatchReply", canceled=True)
LIMIT_S = 120


@pytest.mark.parametrize(
    "parts",
    [[CREATED + CANCELLED], [CREATED, CANCELLED[:3], CANCELLED[3:]], [CREATED, None]],
    ids=["in one packet", "in two packets", "an error"],
)
async def test_a_watch_ends_at_a_cancellation_though_its_stream_stays_open(parts):
    heard = asyncio.Queue()

    async def stream(request):
        request.begin()
        for part in parts:
            request.write(part) if part else request.end(("grpc-status", "14"))
            await (heard.get() if part == CREATED else asyncio.sleep(0.1))

    async with fake_etcd(stream) as url:
        client = Client(url, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        with pytest.raises(StoreUnavailable, match="cancelled" if all(parts) else "ended"):
            await asyncio.wait_for(client.watch(under("/a/"), lambda: heard.put_nowait(None)), LIMIT_S)
        await client.close()


@pytest.mark.cluster
async def test_a_watch_reports_a_write_or_ends_after_its_member_catches_up_from_a_snapshot(tmp_path):
    async with started_cluster(tmp_path, 3, snapshot_entries=100) as cluster:
        changed, writer = asyncio.Event(), cluster.clients[0]
        watch = asyncio.create_task(cluster.clients[2].watch(under("/watched/"), changed.set))
        await asyncio.wait_for(changed.wait(), LIMIT_S)
        await cluster.pause(2)
        # More entries than etcd's log keeps, and than it queues for a silent member.
        await asyncio.gather(*(cluster.write(number % 2, 240) for number in range(50)))
        revision = (await answered(lambda: writer.txn((), [Put("/last", b"")]))).revision
        await writer.call("kv/compaction", {"revision": revision, "physical": True}, dict, LIMIT_S)
        await cluster.write(0, 250)  # so that the next snapshot is of the compacted store
        cluster.signal(signal.SIGCONT, 2)
        await cluster.check()
        changed.clear()
        await answered(lambda: writer.txn((), [Put("/watched/key", b"")]))
        reported = asyncio.create_task(changed.wait())
        done, _ = await asyncio.wait([watch, reported], timeout=LIMIT_S, return_when=asyncio.FIRST_COMPLETED)
        for task in watch, reported:
            task.cancel()
        await asyncio.gather(watch, reported, return_exceptions=True)
        assert done


@pytest.mark.cluster
async def test_a_watch_gives_each_write_and_deletion_in_order_from_any_revision(tmp_path):
    async with started_cluster(tmp_path, 1) as cluster:
        client, seen = cluster.clients[0], asyncio.Queue()
        large = bytes(2**20)
        writes = Put("/a/early", b"0"), Put("/a/large", large), Put("/b", b""), Delete("/a/early")
        first, second, _, last = [(await client.txn((), [each], (), LIMIT_S)).revision for each in writes]
        watch = asyncio.create_task(
            client.watch_events(under("/a/"), first, lambda items, _: list(map(seen.put_nowait, items)))
        )
        put, deleted = [await asyncio.wait_for(seen.get(), LIMIT_S) for _ in range(2)]
        watch.cancel()
        assert put == Item("/a/large", large, second, second, 1)
        assert deleted == Item("/a/early", b"", last)
        keys = await client.txn((), [Get("/a/large", keys_only=True)], deadline_s=LIMIT_S)
        assert keys.items == [[Item("/a/large", b"", second, second, 1)]]
