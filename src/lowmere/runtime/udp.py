"""A client's UDP sockets, on the event loop. Nothing here waits, and what can't be sent at once is lost."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator

MOST_BYTES = 2048
READS_PER_TURN = 4096  # of the event loop, so that a flood leaves time for other work


@contextlib.contextmanager
def client(take: Callable[[bytes], None]) -> Iterator[Callable[[str, int, bytes], None]]:
    """A function that sends to an IP address and a port. `take` is given whatever comes back."""
    sockets: dict[socket.AddressFamily, socket.socket] = {}
    with contextlib.ExitStack() as stack:

        def send(ip: str, port: int, data: bytes) -> None:
            family = socket.AF_INET6 if ":" in ip else socket.AF_INET
            with contextlib.suppress(OSError):
                if family not in sockets:
                    sockets[family] = stack.enter_context(_reading(family, take))
                sockets[family].sendto(data, (ip, port))

        yield send


@contextlib.contextmanager
def _reading(family: socket.AddressFamily, take: Callable[[bytes], None]) -> Iterator[socket.socket]:
    def read() -> None:
        for _ in range(READS_PER_TURN):
            try:
                data = opened.recv(MOST_BYTES)
            except OSError:
                return
            take(data)

    loop = asyncio.get_running_loop()
    with socket.socket(family, socket.SOCK_DGRAM) as opened:
        opened.setblocking(False)
        loop.add_reader(opened.fileno(), read)
        try:
            yield opened
        finally:
            loop.remove_reader(opened.fileno())
