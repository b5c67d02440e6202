"""Letting connections in. Until a handshake is over, an address is all that tells a farm from a stranger."""

import asyncio
import resource
import socket
import ssl
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import NamedTuple

from lowmere.trust.tls import common_name

# Farms are let in a few at a time, or a storm of reconnects would fill the event loop and silence our beats.
HANDSHAKES_PER_BATCH = 8
BATCH_S = 0.02  # the longest wait between batches, however busy we are
BREATH_S = 0.002  # A sleep this long that takes twice as long shows that the event loop is busy.
MAX_HANDSHAKES = 512
HANDSHAKE_S = 20.0
CROWDED_HANDSHAKE_S = 2.0  # for the address with the most handshakes, while others wait for room
MAX_WAITING = 16384
ACCEPTS_PER_TURN = 64  # of the event loop
CONNECTIONS_PER_FARM = 4
SWEEP_S = 5.0


class _Handshake(NamedTuple):
    address: str
    began_s: float


async def _lull() -> None:
    """Our own load sets the pace. Waiting for a batch to finish would let its slowest farm set it."""
    latest_s = time.monotonic() + BATCH_S
    while (began_s := time.monotonic()) < latest_s:
        await asyncio.sleep(BREATH_S)
        if time.monotonic() < began_s + 2 * BREATH_S:
            return


class Door:
    """Addresses take turns, so one that floods us or stalls its handshakes mostly delays itself."""

    def __init__(self, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]) -> None:
        self._tls, self._protocol = tls, protocol
        self._waiting: dict[str, deque[socket.socket]] = {}  # in order of turn
        self._room = min(MAX_WAITING, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._knocked = asyncio.Event()
        self._handshakes: dict[asyncio.Task[None], _Handshake] = {}  # oldest first
        self._inside: dict[str, list[asyncio.Transport]] = {}  # by farm, oldest first

    async def serve(self, host: str, port: int) -> None:
        with socket.create_server((host, port), backlog=MAX_WAITING) as listener:
            listener.setblocking(False)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._queue_up(listener))
                tasks.create_task(self._sweep())
                while True:
                    for _ in range(HANDSHAKES_PER_BATCH):
                        await self._admit(tasks)
                    await _lull()

    async def _queue_up(self, listener: socket.socket) -> None:
        """At once, since the kernel's backlog would serve a flood and a farm in order of arrival."""
        while True:
            try:
                self._queue(*await asyncio.get_running_loop().sock_accept(listener))
                for _ in range(ACCEPTS_PER_TURN):
                    self._queue(*listener.accept())
                await asyncio.sleep(0)
            except BlockingIOError:
                continue
            except OSError:  # Out of file descriptors, most likely. Farms wait in the backlog meanwhile.
                await asyncio.sleep(0.1)

    def _queue(self, accepted: socket.socket, peer: tuple[str, int]) -> None:
        self._waiting.setdefault(peer[0], deque()).append(accepted)
        self._room -= 1
        if self._room < 0:
            self._take(max(self._waiting, key=lambda each: len(self._waiting[each]))).close()
        self._knocked.set()

    def _take(self, address: str) -> socket.socket:
        """The address goes to the back of the line."""
        queue = self._waiting.pop(address)
        accepted = queue.popleft()
        if queue:
            self._waiting[address] = queue
        self._room += 1
        return accepted

    async def _admit(self, tasks: asyncio.TaskGroup) -> None:
        while not self._waiting:
            self._knocked.clear()
            await self._knocked.wait()
        while len(self._handshakes) >= MAX_HANDSHAKES and not self._made_room():
            await asyncio.sleep(BATCH_S)
        address = next(iter(self._waiting))
        task = tasks.create_task(self._shake_hands(self._take(address)))
        self._handshakes[task] = _Handshake(address, time.monotonic())
        task.add_done_callback(lambda done: self._handshakes.pop(done, None))

    def _made_room(self) -> bool:
        """An address with one handshake keeps it: that may be a farm on a slow line."""
        ((busiest, count),) = Counter(each.address for each in self._handshakes.values()).most_common(1)
        oldest = next(task for task, each in self._handshakes.items() if each.address == busiest)
        if count == 1 or time.monotonic() < self._handshakes[oldest].began_s + CROWDED_HANDSHAKE_S:
            return False
        del self._handshakes[oldest]
        oldest.cancel()
        return True

    async def _shake_hands(self, accepted: socket.socket) -> None:
        try:
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                self._protocol, accepted, ssl=self._tls, ssl_handshake_timeout=HANDSHAKE_S
            )
        except OSError:
            accepted.close()
            return
        if not (certificate := transport.get_extra_info("peercert")):  # It has gone already.
            transport.abort()
            return
        inside = self._inside.setdefault(common_name(certificate), [])
        inside.append(transport)
        if len(inside) > CONNECTIONS_PER_FARM:  # The oldest goes, so that a farm can't lock itself out.
            inside.pop(0).abort()

    async def _sweep(self) -> None:
        """A peer that doesn't read could keep a closing connection, and its buffers, for ever."""
        while True:
            await asyncio.sleep(SWEEP_S)
            for inside in self._inside.values():
                for transport in [each for each in inside if each.is_closing()]:
                    inside.remove(transport)
                    transport.abort()
