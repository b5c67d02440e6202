"""Connections that have been accepted and not yet read, served by taking their addresses in turn."""

import asyncio
import socket
from collections import deque
from typing import Any, NoReturn

ACCEPTS_PER_TURN = 64  # of the event loop


class AcceptQueue:
    """When it is full, the address with the most connections waiting loses its oldest."""

    def __init__(self, capacity: int) -> None:
        self._room = capacity
        self._waiting: dict[str, deque[socket.socket]] = {}  # in order of turn
        self._arrived = asyncio.Event()

    async def fill_from(self, listener: socket.socket) -> NoReturn:
        """Accept at once, since the kernel's backlog would serve a flood and a farm in order of arrival."""
        listener.setblocking(False)
        while True:
            try:
                self._add(*await asyncio.get_running_loop().sock_accept(listener))
                for _ in range(ACCEPTS_PER_TURN):
                    self._add(*listener.accept())
                await asyncio.sleep(0)
            except BlockingIOError:
                continue
            except OSError:  # Out of file descriptors, most likely. Clients wait in the backlog meanwhile.
                await asyncio.sleep(0.1)

    async def wait(self) -> None:
        """Return once there is a connection to take."""
        while not self._waiting:
            self._arrived.clear()
            await self._arrived.wait()

    def take(self) -> tuple[str, socket.socket]:
        """The address whose turn it is, and its oldest connection."""
        address = next(iter(self._waiting))
        return address, self._take(address)

    def _add(self, accepted: socket.socket, peer: tuple[Any, ...]) -> None:
        self._waiting.setdefault(peer[0], deque()).append(accepted)
        self._room -= 1
        if self._room < 0:
            self._take(max(self._waiting, key=lambda each: len(self._waiting[each]))).close()
        self._arrived.set()

    def _take(self, address: str) -> socket.socket:
        """The address goes to the back of the line."""
        queue = self._waiting.pop(address)
        accepted = queue.popleft()
        if queue:
            self._waiting[address] = queue
        self._room += 1
        return accepted
