"""The store's client, given every kind of answer."""

import asyncio
import contextlib
import ssl

import pytest

from lowmere.store import http2
from lowmere.store.client import BadRequest, Client, Get, Put, StoreUnavailable
from tests.store.fake_etcd import Request, fake_etcd, message

PATIENCE_S = 600
STORED = message("TxnReply", header={"revision": 7}, succeeded=True, responses=[{}])


@contextlib.asynccontextmanager
async def answered_by(*answers):
    """A client, and its requests."""
    left, requests = list(answers), list[Request]()

    async def answer(request):
        requests.append(request)
        await left.pop(0)(request)

    async with fake_etcd(answer) as url, contextlib.AsyncExitStack() as stack:
        client = Client(url, ssl.create_default_context(), PATIENCE_S, reads_alone=True)
        stack.push_async_callback(client.close)
        yield client, requests


def connections(requests):
    return len({id(each.link) for each in requests})


async def sound(request):
    request.answer(b'"sound"')


async def stored(request):
    request.answer(STORED)


async def in_parts(request):
    request.begin()
    for part in b'"so', b'und"':
        request.write(part)
        await asyncio.sleep(0.1)
    request.end()


async def test_requests_share_a_connection_and_ask_for_a_leader():
    async with answered_by(sound, in_parts, stored) as (client, requests):
        assert [await client.call("kv/put", number, str) for number in (1, 22)] == ["sound"] * 2
        assert (await client.txn((), [Put("k", b"")])).revision == 7
    assert connections(requests) == 1 and [each.body for each in requests[:2]] == [b"1", b"22"]
    first, last = requests[0].headers, requests[2].headers
    assert (first[":method"], first[":path"], first["grpc-metadata-hasleader"]) == (
        "POST",
        "/v3/kv/put",
        "true",
    )
    assert (last[":path"], last["hasleader"]) == ("/etcdserverpb.KV/Txn", "true")


async def hangs_up(request):
    request.writer.close()


async def hangs_up_before_its_status(request):
    request.begin()
    request.write(STORED)
    request.writer.close()


async def hangs_up_in_a_frame(request):
    request.link.send_headers(request.stream, [(":status", "200")])
    request.link.send_data(request.stream, STORED, end_stream=True)
    request.writer.write(request.link.data_to_send()[:-2])
    request.writer.close()


async def resets(request):
    request.link.reset_stream(request.stream, 2)
    request.flush()


async def goes_away(request):
    request.link.close_connection(last_stream_id=0)
    request.flush()


async def sends_broken_headers(request):
    request.writer.write(bytes([0, 0, 2, 1, 5, 0, 0, 0, request.stream, 0xFF, 0xFF]))


@pytest.mark.parametrize(
    "answer",
    [
        hangs_up,
        hangs_up_before_its_status,
        hangs_up_in_a_frame,
        resets,
        goes_away,
        sends_broken_headers,
    ],
)
async def test_a_broken_answer_is_a_failure_and_its_connection_is_not_used_again(answer):
    async with answered_by(answer, sound) as (client, requests):
        with pytest.raises(StoreUnavailable, match="can't be reached"):
            await client.txn((), [Put("k", b"")])
        assert await client.call("kv/put", 2, str) == "sound"
    assert connections(requests) == 2


@pytest.mark.parametrize(
    ("body", "trailers", "error", "reason"),
    [
        (STORED, [], StoreUnavailable, "answered 200"),
        (STORED[:-1], [("grpc-status", "0")], StoreUnavailable, "cut short"),
        (b"\0\0\0\0\1\xff", [("grpc-status", "0")], StoreUnavailable, "can't be read"),
        (STORED, [("grpc-status", "14"), ("grpc-message", "no%20leader")], StoreUnavailable, "no leader"),
        (b"", [("grpc-status", "3"), ("grpc-message", "duplicate key")], BadRequest, "duplicate key"),
    ],
)
async def test_a_transaction_counts_only_with_a_whole_reply_and_its_status(body, trailers, error, reason):
    async def answer(request):
        request.begin()
        request.write(body)
        request.end(*trailers)

    async with answered_by(answer) as (client, _):
        with pytest.raises(error, match=reason):
            await client.txn((), [Put("k", b"")])


async def test_a_request_that_was_given_up_leaves_no_connection_for_its_answer_to_come_on():
    async with answered_by(lambda _: asyncio.Future(), sound) as (client, requests):
        asking = asyncio.create_task(client.read(Get("k")))
        while not requests:
            await asyncio.sleep(0.01)
        asking.cancel()
        await asyncio.wait([asking])
        assert await client.call("kv/put", 2, str) == "sound"
    assert connections(requests) == 2


async def test_requests_and_answers_may_be_larger_than_the_windows_of_flow_control(monkeypatch):
    async def long(request):
        request.begin()
        for part in b'"', *[b"x" * 10_000] * 50, b'"':
            request.write(part)  # It raises if the client has left no room.
            await asyncio.sleep(0.01)
        request.end()

    monkeypatch.setattr(http2, "WINDOW_BYTES", 100_000)
    async with answered_by(long, sound, long) as (client, requests):
        answers = [await client.call("kv/put", "y" * 300_000, str) for _ in range(3)]
    assert answers == ["x" * 500_000, "sound", "x" * 500_000]
    assert connections(requests) == 1 and {len(each.body) for each in requests} == {300_002}


@pytest.mark.parametrize(
    "url", ["nowhere", "ftp://127.0.0.1", "http://", "http://127.0.0.1:99999", "http://["]
)
async def test_a_members_address_that_is_no_url_is_a_failure(url):
    async with answered_by() as (client, _):
        with pytest.raises(StoreUnavailable, match="can't be reached"):
            await client.call("kv/put", 1, str, url=url)
