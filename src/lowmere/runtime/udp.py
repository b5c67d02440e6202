"""UDP sockets on the event loop. Nothing here waits, and what can't be sent at once is lost."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator
from typing import Any

from msgspec import Struct

MOST_BYTES = 2048
READS_PER_TURN = 4096  # of the event loop, so that a flood leaves time for other work
RECEIVE_BUFFER_BYTES = 4 * 2**20  # A feeder's farms report at once. Linux caps it at net.core.rmem_max.
_IP_PKTINFO = 8  # Linux's, which Python names only from 3.12
_REACHED_BYTES = socket.CMSG_SPACE(20)


class Source(Struct, frozen=True, gc=False):
    """Where a datagram came from."""

    port: socket.socket
    address: Any
    reached: list[tuple[int, int, bytes]]  # which of our addresses it was sent to

    def send(self, data: bytes) -> None:
        """Reply, from the address that was reached. A sender's router would drop a reply from another."""
        try:
            self.port.sendmsg([data], self.reached, 0, self.address)
        except OSError:
            return


@contextlib.contextmanager
def listen(host: str, port: int, take: Callable[[bytes, Source], None]) -> Iterator[None]:
    """Give `take` each datagram that comes to a port. Raises OSError if the port can't be had."""
    found = socket.getaddrinfo(host or None, port, type=socket.SOCK_DGRAM, flags=socket.AI_PASSIVE)
    with contextlib.ExitStack() as stack:
        for family, *_, address in set(found):
            opened = stack.enter_context(_reading(family, take))
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            if family == socket.AF_INET6:
                opened.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
                opened.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
            else:
                opened.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
            opened.bind(address)
        yield


@contextlib.contextmanager
def client(take: Callable[[bytes], None]) -> Iterator[Callable[[str, int, bytes], None]]:
    """A function that sends to an IP address and a port. `take` is given whatever comes back."""
    sockets: dict[socket.AddressFamily, socket.socket] = {}
    with contextlib.ExitStack() as stack:

        def send(ip: str, port: int, data: bytes) -> None:
            family = socket.AF_INET6 if ":" in ip else socket.AF_INET
            with contextlib.suppress(OSError):
                if family not in sockets:
                    sockets[family] = stack.enter_context(_reading(family, lambda data, _: take(data)))
                sockets[family].sendto(data, (ip, port))

        yield send


@contextlib.contextmanager
def _reading(family: socket.AddressFamily, take: Callable[[bytes, Source], None]) -> Iterator[socket.socket]:
    last_reached: list[tuple[int, int, bytes]] = []
    reply_from = last_reached

    def read() -> None:
        nonlocal last_reached, reply_from
        for _ in range(READS_PER_TURN):
            try:
                data, reached, _, address = opened.recvmsg(MOST_BYTES, _REACHED_BYTES)
            except OSError:
                return
            if reached != last_reached:
                last_reached, reply_from = reached, list(map(_by_any_interface, reached))
            take(data, Source(opened, address, reply_from))

    loop = asyncio.get_running_loop()
    with socket.socket(family, socket.SOCK_DGRAM) as opened:
        opened.setblocking(False)
        loop.add_reader(opened.fileno(), read)
        try:
            yield opened
        finally:
            loop.remove_reader(opened.fileno())


def _by_any_interface(reached: tuple[int, int, bytes]) -> tuple[int, int, bytes]:
    """The same packet information without its interface, so that the routing table chooses one."""
    level, kind, info = reached
    return level, kind, bytes(4) + info[4:] if level == socket.IPPROTO_IP else info[:-4] + bytes(4)
