"""The relays' TLS transport, against asyncio's own as the client, over a line that holds little."""

import asyncio
import random
import socket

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
