"""The store's client, given every kind of HTTP answer."""

import asyncio
import contextlib
import ssl

import pytest

from lowmere.store.client import Client, StoreUnavailable

SOUND = b'HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n"sound"'
CHUNKED = b'HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n"so\r\n4\r\nund"\r\n0\r\n\r\n'
PATIENCE_S = 600


@contextlib.asynccontextmanager
async def answered_by(*answers: tuple[bytes, bool]):
    """A client, and its requests by connection. Each answer says whether the server then hangs up."""
    left, connections = list(answers), []

    async def serve(reader, writer):
        connections.append(requests := [])
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                requests.append(head + await reader.readexactly(int(head.split()[-1])))
                answer, hangs_up = left.pop(0)
                writer.write(answer)
                if hangs_up:
                    return

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        client = Client(url, ssl.create_default_context(), PATIENCE_S)
        try:
            yield client, connections
        finally:
            await client.close()


async def test_requests_share_a_connection_and_ask_for_a_leader():
    async with answered_by((SOUND, False), (CHUNKED, False), (SOUND, False)) as (client, connections):
        assert [await client.call("kv/txn", number, str) for number in (1, 22, 333)] == ["sound"] * 3
    (requests,) = connections
    assert [each.rpartition(b"\n")[2] for each in requests] == [b"1", b"22", b"333"]
    assert requests[0].startswith(b"POST /v3/kv/txn HTTP/1.1\r\nHost: 127.0.0.1:")
    assert b"\r\nGrpc-Metadata-hasleader: true\r\n" in requests[0]


@pytest.mark.parametrize(
    ("answer", "hangs_up"),
    [
        (b"", True),
        (SOUND[:20], True),
        (SOUND[:-2], True),
        (CHUNKED[:-5], True),
        (b"rubbish\r\n\r\n", False),
        (b"HTTP/1.1 100 Continue\r\n\r\n", False),
    ],
)
async def test_a_broken_answer_is_a_failure_and_its_connection_is_not_used_again(answer, hangs_up):
    async with answered_by((answer, hangs_up), (SOUND, False)) as (client, connections):
        with pytest.raises(StoreUnavailable, match="can't be reached"):
            await client.call("kv/txn", 1, str)
        assert await client.call("kv/txn", 2, str) == "sound"
    assert list(map(len, connections)) == [1, 1]


async def test_a_request_that_was_given_up_leaves_no_connection_for_its_answer_to_come_on():
    async with answered_by((b"", False), (SOUND, False)) as (client, connections):
        asking = asyncio.create_task(client.call("kv/txn", 1, str))
        while not any(connections):
            await asyncio.sleep(0.01)
        asking.cancel()
        await asyncio.wait([asking])
        assert await client.call("kv/txn", 2, str) == "sound"
    assert list(map(len, connections)) == [1, 1]


@pytest.mark.parametrize(
    "url", ["nowhere", "ftp://127.0.0.1", "http://", "http://127.0.0.1:99999", "http://["]
)
async def test_a_members_address_that_is_no_url_is_a_failure(url):
    async with answered_by() as (client, _):
        with pytest.raises(StoreUnavailable, match="can't be reached"):
            await client.call("kv/txn", 1, str, url=url)
