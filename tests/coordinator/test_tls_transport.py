"""The relays' TLS transport, against asyncio's own as the client, over a line that holds little."""

import asyncio
import queue
import random
import socket
import ssl
import threading

import pytest
import uvloop

from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.runtime.pki.tls_transport import RECORD_BYTES, accept_tls
from tests.coordinator.test_gateway import port  # noqa: F401

SIZES = [1, 0, RECORD_BYTES - 1, RECORD_BYTES, RECORD_BYTES + 1, 2**20, *[100] * 500, 2 * RECORD_BYTES]
PARTS = [random.Random(seed).randbytes(size) for seed, size in enumerate(SIZES)]
WHOLE = b"".join(PARTS)


@pytest.fixture
def connected(port):  # noqa: F811
    """Runs a scenario with the server's reader and writer, and then the client's."""

    async def main(scenario):
        with socket.create_server((LOOPBACK, 0)) as listener:
            line = socket.create_connection(listener.getsockname())
            accepted, _ = listener.accept()
        line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**16)
        protocol = asyncio.StreamReaderProtocol(reader := asyncio.StreamReader())
        dialling = asyncio.open_connection(sock=line, ssl=port.farm.tls.client(), server_hostname=LOOPBACK)
        async with asyncio.timeout(60):
            transport, client = await asyncio.gather(accept_tls(accepted, port.tls, protocol), dialling)
            writer = asyncio.StreamWriter(transport, protocol, reader, asyncio.get_running_loop())
            await scenario(reader, writer, *client)
        transport.abort()
        client[1].transport.abort()

    return lambda scenario: uvloop.run(main(scenario))


def test_bytes_arrive_in_order_both_ways_though_each_side_must_wait(connected):
    async def scenario(reader, writer, their_reader, their_writer):
        for _ in range(2):
            for part in PARTS:
                writer.write(part)
                their_writer.write(part)
            assert writer.transport.get_write_buffer_size()
            reads = (each.readexactly(len(WHOLE)) for each in (reader, their_reader))
            assert await asyncio.gather(writer.drain(), *reads) == [None, WHOLE, WHOLE]

    connected(scenario)


@pytest.mark.parametrize("last", [b"try another", WHOLE], ids=["short", "long"])
def test_the_last_message_reaches_a_peer_that_is_still_sending(connected, last):
    async def scenario(reader, writer, their_reader, their_writer):
        their_writer.write(WHOLE)
        writer.write(last)
        writer.close()
        writer.write(b"too late")
        assert await their_reader.read() == last
        await writer.wait_closed()
        assert writer.get_extra_info("socket").fileno() == -1

    connected(scenario)


@pytest.mark.parametrize("end", ["close", "abort"])
def test_short_writes_in_one_turn_share_a_record_and_go_out_before_the_end(connected, monkeypatch, end):
    records, write = [], ssl.SSLSocket.write
    monkeypatch.setattr(ssl.SSLSocket, "write", lambda line, data: records.append(data) or write(line, data))

    async def scenario(reader, writer, their_reader, their_writer):
        for part in b"a", b"b", b"c":
            writer.write(part)
        assert await their_reader.readexactly(3) == b"abc"
        writer.write(b"last")
        getattr(writer.transport, end)()
        assert await their_reader.readexactly(4) == b"last" and records == [b"abc", b"last"]

    connected(scenario)


async def test_a_handshake_that_is_given_up_keeps_its_socket_until_its_thread_has_left_it(port, monkeypatch):  # noqa: F811
    lines, may_leave = queue.Queue(), threading.Event()
    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", lambda line: lines.put(line) or may_leave.wait(60))
    with (
        socket.create_server((LOOPBACK, 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
    ):
        client.send(b"\x16")
        accepting = asyncio.create_task(accept_tls(listener.accept()[0], port.tls, asyncio.Protocol()))
        line = await asyncio.to_thread(lines.get, timeout=60)
        accepting.cancel()
        await asyncio.wait([accepting])
        assert line.fileno() >= 0
        may_leave.set()
        async with asyncio.timeout(60):
            while line.fileno() >= 0:
                await asyncio.sleep(0.001)


@pytest.mark.parametrize("how", ["close", "abort", "garbage"])
def test_the_socket_is_closed_however_the_peer_ends(connected, how):
    async def scenario(reader, writer, their_reader, their_writer):
        if how == "garbage":
            with their_writer.get_extra_info("socket").dup() as raw:
                raw.send(b"\x17\x03\x03\x00\x20" + bytes(32))
        else:
            getattr(their_writer.transport, how)()
        assert await reader.read() == b""
        writer.write(b"too late")
        assert writer.is_closing() and writer.get_extra_info("socket").fileno() == -1

    connected(scenario)
