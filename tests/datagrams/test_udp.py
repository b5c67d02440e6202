"""Real UDP sockets, on loopback."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator

import pytest

from lowmere.core.protocol.datagrams.batch import Datagrams
from lowmere.lab.cluster.ports import claim_ports
from lowmere.runtime import udp, udp_port

Batch = list[tuple[bytes, bytes]]  # senders and datagrams


@contextlib.contextmanager
def echo(host: str, port: int, change: Callable[[Batch], Batch] = list) -> Iterator[udp_port.UdpPort]:
    def take(datagrams: Datagrams) -> None:
        opened.send(Datagrams.of(change(list(datagrams.each()))))

    with udp_port.listen(host, port, take) as opened:
        yield opened


def farm_socket(family: socket.AddressFamily = socket.AF_INET) -> socket.socket:
    (opened := socket.socket(family, socket.SOCK_DGRAM)).setblocking(False)
    return opened


async def reply_to(farm: socket.socket) -> tuple[bytes, tuple]:
    return await asyncio.get_running_loop().sock_recvfrom(farm, 2**16)


async def test_a_port_on_every_address_replies_from_the_one_that_was_reached():
    with claim_ports() as port, echo("0.0.0.0", port), farm_socket() as farm:
        for host in "127.0.0.9", "127.0.0.8":
            farm.sendto(host.encode(), (host, port))
        for host in "127.0.0.9", "127.0.0.8":
            assert await reply_to(farm) == (host.encode(), (host, port))


async def test_a_port_replies_over_ipv6():
    with claim_ports() as port, echo("::1", port), farm_socket(socket.AF_INET6) as farm:
        farm.sendto(b"report", ("::1", port))
        assert await reply_to(farm) == (b"report", ("::1", port, 0, 0))


async def test_a_client_gets_replies_and_goes_on_after_sending_to_a_closed_port():
    replies = asyncio.Queue()
    with claim_ports() as port, echo("127.0.0.1", port), udp.client(replies.put_nowait) as send:
        send("127.0.0.1", port + 1, b"lost")
        send("127.0.0.1", port, b"echoed")
        assert await replies.get() == b"echoed"
        with pytest.raises(OSError, match="in use"), echo("127.0.0.1", port):
            pass


async def test_several_batches_of_any_sizes_go_back_to_their_own_senders(monkeypatch):
    monkeypatch.setattr(udp_port, "BATCH", 4)
    with claim_ports() as port, echo("127.0.0.1", port), contextlib.ExitStack() as stack:
        farms = {bytes([n]) * n**3: stack.enter_context(farm_socket()) for n in range(15)}
        for data, farm in farms.items():
            farm.sendto(data, ("127.0.0.1", port))
        for data, farm in farms.items():
            assert (await reply_to(farm))[0] == data[: udp.MOST_BYTES]


async def test_a_reply_that_cannot_be_sent_costs_the_others_nothing():
    def with_failures(batch: Batch) -> Batch:
        ((sender, _),) = batch
        too_long, not_ours = (sender, bytes(2**16)), (bytes([udp_port.NO_SOCKET]) + sender[1:], b"not ours")
        return [too_long, (sender, b"first"), too_long, not_ours, (sender, b"second"), too_long]

    with claim_ports() as port, echo("127.0.0.1", port, with_failures), farm_socket() as farm:
        farm.sendto(b"report", ("127.0.0.1", port))
        assert [(await reply_to(farm))[0] for _ in range(2)] == [b"first", b"second"]
