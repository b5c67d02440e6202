"""Attacks on a real replica's ports. The `target` fixture checks after each that its rounds go on."""

import asyncio
import contextlib
import json
import re
import resource
import socket
import ssl
import struct
from datetime import timedelta

import aiohttp
import pytest
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
    Ack,
    Hello,
    MaskedShare,
    MaskTotal,
    Open,
    Ping,
    Pong,
    Receipt,
    Rejected,
    Sketch,
    Update,
    Welcome,
    to_farm,
)
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.learning.update import LocalUpdate
from lowmere.provision.keys import CoopKeys
from lowmere.replica.link.admission import CONNECTIONS_PER_FARM, HANDSHAKE_S, MAX_HANDSHAKES
from lowmere.runtime.pki.authority import new_key, write_certificate, write_key
from tests.hostile.mutate import SCALE, TEXTS, bytes_mutant, encoded_mutant, tries

pytestmark = pytest.mark.cluster

UPGRADE = (
    b"GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)
CONTRIBUTION = LocalUpdate(bytes(24), 0.0, 0.0, b"")


def hello(farm) -> Hello:
    return Hello(farm.identity().card, False)


def masked_frame(data: bytes, first: int = 0x82) -> bytes:
    size = bytes([0x80 | len(data)]) if len(data) < 126 else struct.pack("!BH", 0xFE, len(data))
    return bytes([first]) + size + bytes(4) + data


@contextlib.asynccontextmanager
async def connected(target, farm, greet: bool = True):
    async with aiohttp.ClientSession() as session, asyncio.timeout(300):
        websocket = await session.ws_connect(f"wss://{farm.replicas[0]}/", ssl=farm.tls.client())
        if greet:
            await websocket.send_bytes(encode(hello(farm)))
            await answer(websocket, Welcome)
        yield websocket


async def answer(websocket, kind):
    while not isinstance(message := to_farm(await websocket.receive_bytes()), kind):
        pass
    return message


async def exchange(port: int, tls: ssl.SSLContext | None, data: bytes, wait_s: float = 30) -> bytes:
    """The first bytes that come back; none if the connection is refused."""
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=tls)
        try:
            writer.write(data)
            return await asyncio.wait_for(reader.read(1024), wait_s)
        finally:
            writer.transport.abort()
    return b""


def strangers(target, authority) -> list[ssl.SSLContext]:
    """No certificate, another cluster's, and one of `authority` that has expired."""
    farm, key = target.farms["bad-0"], new_key()
    other = replace(target.enrol(farm.site, CoopKeys.create()).tls, trusted=farm.tls.trusted)
    expired = replace(
        farm.tls, certificate=str(target.folder / "old.crt"), key=str(target.folder / "old.key")
    )
    write_key(target.folder / "old.key", key)
    old = authority.sign("bad-0", key.public_key(), life=timedelta(hours=-1))
    write_certificate(target.folder / "old.crt", old)
    return [ssl.create_default_context(cafile=farm.tls.trusted), other.client(), expired.client()]


async def test_each_port_opens_only_to_a_valid_certificate_of_its_own_kind(target):
    member, farm, replica = target.member, target.farms["bad-0"].tls.client(), target.member.tls.client()
    request = b"GET /version HTTP/1.1\r\nHost: x\r\n\r\n"
    for port in member.client_port, member.peer_port, member.supervisor_port:
        assert (await exchange(port, replica, request)).startswith(b"HTTP/1.1")
        for tls in farm, *strangers(target, target.keys.replicas):
            assert await exchange(port, tls, request) == b""
        assert not (await exchange(port, None, request)).startswith(b"HTTP/1.1 200")
    assert (await exchange(target.server.farm_port, farm, UPGRADE)).startswith(b"HTTP/1.1 101")
    for tls in replica, *strangers(target, target.keys.farms):
        assert await exchange(target.server.farm_port, tls, UPGRADE) == b""


async def test_a_borrowed_or_forged_card_and_a_bad_first_message_name_their_senders(target):
    forged = replace(target.farms["bad-2"].identity().card, key=bytes(32))
    for name, data, reason in [
        ("bad-1", encode(hello(target.farms["farm-0"])), "unknown"),
        ("bad-2", encode(Hello(forged, False)), "unknown"),
        ("bad-3", b"\x01\xc1", "malformed"),
        ("bad-4", encode(Ping()), "unexpected"),
    ]:
        async with connected(target, target.farms[name], greet=False) as websocket:
            await websocket.send_bytes(data)
            assert to_farm(await websocket.receive_bytes()).reason == reason
        (line,) = (json.loads(each) for each in target.log.splitlines() if f'"farm": "{name}"' in each)
        assert re.match(f"farm {name} misbehaved: .{reason}", line["message"])


async def test_oversized_and_malformed_messages_get_typed_answers_and_name_their_sender(target):
    async with connected(target, target.farms["bad-5"]) as websocket:
        for size, reason in (96 * 2**10, "malformed"), (96 * 2**10 + 1, "oversized"), (2**18, "oversized"):
            await websocket.send_bytes(bytes(size))
            assert (await answer(websocket, Rejected)).reason == reason
        await websocket.send_bytes(bytes(2**18 + 1))
        while (message := await websocket.receive()).type is aiohttp.WSMsgType.BINARY:
            pass
        assert (message.type, message.data) == (aiohttp.WSMsgType.CLOSE, 1009)
    await target.next_version()
    assert any("bad-5" in each.named for each in await target.evidence())
    assert target.log.count("farm bad-5 misbehaved") == 1


async def test_a_replayed_update_counts_once_and_in_no_later_round(target):
    async with connected(target, target.farms["bad-6"]) as websocket:
        reply = None
        while not isinstance(reply, Receipt):
            opened = await answer(websocket, Open)
            update = encode(Update(opened.round, opened.base_version, CONTRIBUTION))
            await websocket.send_bytes(update)
            reply = await answer(websocket, Receipt | Rejected)
        while not isinstance(again := reply, Rejected):
            await websocket.send_bytes(update)
            reply = await answer(websocket, Receipt | Rejected)
            assert reply == again or reply.reason == "stale"
    assert [each.round for each in await target.evidence() if "bad-6" in each.counted] == [opened.round]


async def test_a_connected_farm_that_withholds_its_draw_is_named_in_the_log(target):
    before = len(target.log)
    async with connected(target, target.farms["bad-6"]):
        await target.next_version()
        assert re.search(r"sent no draw \(\d+\): .*bad-6", target.log[before:])


async def test_fuzzed_messages_leave_the_connection_answering(target, record_property):
    farm = target.farms["bad-7"]
    async with connected(target, farm) as websocket:
        opened = await answer(websocket, Open)
        update = Update(opened.round, opened.base_version, CONTRIBUTION)
        draw, sketch = (
            MaskedShare(1, 1, bytes(64), bytes(44), (100, 50), SUM_FORMAT),
            Sketch(1, 1, 0, bytes(72)),
        )
        messages = [
            hello(farm),
            update,
            draw,
            sketch,
            MaskTotal(1, 1, bytes(64), SUM_FORMAT, bytes(64)),
            Ack(1, 1),
        ]
        for count, rng in enumerate(tries("socket", 300, record_property)):
            await websocket.send_bytes(encoded_mutant(rng, rng.choice(messages), 0.5))
            if count % 100 == 99:
                await websocket.send_bytes(encode(Ping()))
                await answer(websocket, Pong)


async def test_raw_bytes_on_every_port(target, record_property):
    member, farm, replica = target.member, target.farms["bad-7"], target.member.tls.client()
    greeting = UPGRADE + masked_frame(encode(hello(farm))) + masked_frame(encode(Ping()))
    ports = member.client_port, member.peer_port, member.supervisor_port, target.server.farm_port
    ways = [(port, None, b"\x16\x03\x01\x00\x40\x01\x00\x00\x3c\x03\x03" + bytes(58)) for port in ports]
    ways += [(target.server.farm_port, farm.tls.client(), greeting)] * 6
    ways += [(member.client_port, replica, UPGRADE), (member.peer_port, replica, UPGRADE)]
    for rng in tries("raw", 150, record_property):
        port, tls, data = rng.choice(ways)
        at = rng.randrange(len(data))
        await exchange(port, tls, data[:at] + bytes_mutant(rng, data[at:]), wait_s=0.01)


async def test_the_supervisor_obeys_no_damaged_order(target, record_property):
    orders = [
        {"type": "Lead", "recovery_epoch": 1, "term": 9, "peer_urls": {"1": "a"}},
        {"type": "Follow", "recovery_epoch": 1},
    ]
    url = target.member.me.supervisor_url
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=target.member.tls.client())
    ) as session:
        for rng in tries("orders", 300, record_property):
            body = bytes_mutant(rng, json.dumps(rng.choice(orders)).encode())
            async with session.post(f"{url}/order", data=body) as response:
                assert response.status == 400, body[:100]
        async with session.get(f"{url}/status") as response:
            assert (await response.json())["recovery_epoch"] == 0


async def test_a_farm_survives_a_redirect_to_any_address(target):
    dial = dialler(target.farms["bad-0"].tls.client())
    for address in (
        f"{LOOPBACK}:99999",
        *(text for text in TEXTS if not text[:1].isascii() or text[:1] in "[.\0\n"),
    ):
        with pytest.raises(OSError):
            async with dial(address):
                pass


@pytest.mark.parametrize(
    "frame",
    [masked_frame(b""), masked_frame(encode(Ping())), masked_frame(b"", 0x89), masked_frame(bytes(60_000))],
    ids=["empty", "pings", "control", "large"],
)
async def test_a_flood_from_a_farm_that_never_reads(target, frame):
    farm = target.farms["bad-7"]

    async def flood() -> None:
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(
                    LOOPBACK, target.server.farm_port, ssl=farm.tls.client()
                )
                with contextlib.closing(writer):
                    writer.write(UPGRADE)
                    await reader.readuntil(b"\r\n\r\n")
                    writer.transport.pause_reading()
                    writer.write(masked_frame(encode(hello(farm))))
                    while True:
                        writer.write(frame * (2**16 // len(frame)))
                        await writer.drain()
                        await asyncio.sleep(0)

    flooding = asyncio.create_task(flood())
    await target.next_version()
    assert not flooding.done()
    flooding.cancel()


async def test_a_farm_that_opens_connections_and_says_nothing_keeps_only_a_few(target):
    farm, port = target.farms["bad-7"], target.server.farm_port
    tls = farm.tls.client()
    idle = [await asyncio.open_connection(LOOPBACK, port, ssl=tls) for _ in range(100)]
    async with connected(target, farm):
        pass
    closed = [reader.read() for reader, _ in idle[: -2 * CONNECTIONS_PER_FARM]]
    await asyncio.wait_for(asyncio.gather(*closed, return_exceptions=True), 60)
    for _, writer in idle:
        writer.transport.abort()


async def test_strangers_that_never_finish_a_handshake_do_not_lock_a_farm_out(target, record_property):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    address, loop = (LOOPBACK, target.server.farm_port), asyncio.get_running_loop()
    with contextlib.ExitStack() as stack:
        for number in range(min(int(4 * MAX_HANDSHAKES * SCALE), most_files * 3 // 4)):
            source = f"127.0.0.{2 + number % 4}", 0
            stack.enter_context(socket.create_connection(address, source_address=source)).send(b"\x16")
        began_s = loop.time()
        async with connected(target, target.farms["bad-0"]):
            record_property("waited_s", round(loop.time() - began_s, 1))
            assert loop.time() - began_s < HANDSHAKE_S  # In order of arrival, it would take four times this.
