"""Real UDP sockets, on loopback."""

import asyncio
import socket

import pytest

from lowmere.lab.cluster.ports import claim_ports
from lowmere.runtime import udp


async def test_a_port_on_every_address_replies_from_the_one_that_was_reached():
    with (
        claim_ports() as port,
        udp.listen("0.0.0.0", port, lambda data, source: source.send(data.upper())),
        socket.socket(type=socket.SOCK_DGRAM) as farm,
    ):
        farm.setblocking(False)
        farm.sendto(b"report", ("127.0.0.9", port))
        assert await asyncio.get_running_loop().sock_recvfrom(farm, 100) == (b"REPORT", ("127.0.0.9", port))


async def test_a_client_gets_replies_and_goes_on_after_sending_to_a_closed_port():
    replies = asyncio.Queue()
    with (
        claim_ports() as port,
        udp.listen("127.0.0.1", port, lambda data, source: source.send(data)),
        udp.client(replies.put_nowait) as send,
    ):
        send("127.0.0.1", port + 1, b"lost")
        send("127.0.0.1", port, b"echoed")
        assert await replies.get() == b"echoed"
        with pytest.raises(OSError, match="in use"), udp.listen("127.0.0.1", port, print):
            pass
