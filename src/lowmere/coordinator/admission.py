"""Letting connections in. Until a handshake is over, an address is all that tells a farm from a stranger."""

import asyncio
import resource
import socket
import ssl
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from lowmere.coordinator.accept_queue import AcceptQueue
from lowmere.pki.authority import fingerprint
from lowmere.pki.tls import common_name, peer_key

# Farms are let in a few at a time, or a storm of reconnects would fill the event loop and silence our beats.
HANDSHAKES_PER_BATCH = 8
BATCH_S = 0.02  # the longest wait between batches, however busy we are
BREATH_S = 0.002  # A sleep this long that takes twice as long shows that the event loop is busy.
MAX_HANDSHAKES = 512
HANDSHAKE_S = 20.0
CROWDED_HANDSHAKE_S = 2.0  # for the address with the most handshakes, while others wait for room
MAX_WAITING = 16384
CONNECTIONS_PER_FARM = (
    4  # counted by key, since a revoked certificate has the name of a farm that joined again
)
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


class HandshakeLimiter:
    """Addresses take turns, so one that floods us or stalls its handshakes mostly delays itself."""

    def __init__(
        self,
        tls: ssl.SSLContext,
        protocol: Callable[[], asyncio.Protocol],
        on_excess: Callable[[str, bytes], None],
    ) -> None:
        """`on_excess` is given the name and the key's fingerprint of a farm with too many connections."""
        self._tls, self._protocol, self._on_excess = tls, protocol, on_excess
        self._queue = AcceptQueue(min(MAX_WAITING, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2))
        self._handshakes: dict[asyncio.Task[None], _Handshake] = {}  # oldest first
        self._inside: dict[tuple[str, bytes], list[asyncio.Transport]] = {}  # by name and key, oldest first

    async def serve(self, host: str, port: int) -> None:
        with socket.create_server((host, port), backlog=MAX_WAITING) as listener:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._queue.fill_from(listener))
                tasks.create_task(self._sweep())
                while True:
                    for _ in range(HANDSHAKES_PER_BATCH):
                        await self._admit(tasks)
                    await _lull()

    async def _admit(self, tasks: asyncio.TaskGroup) -> None:
        await self._queue.wait()
        while len(self._handshakes) >= MAX_HANDSHAKES and not self._made_room():
            await asyncio.sleep(BATCH_S)
        address, accepted = self._queue.take()
        task = tasks.create_task(self._shake_hands(accepted))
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
        """A revoked replica can sign any certificate, and an error that got out would end the worker."""
        try:
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                self._protocol, accepted, ssl=self._tls, ssl_handshake_timeout=HANDSHAKE_S
            )
        except Exception:  # Reading the certificate raises more kinds than OSError.
            accepted.close()
            return
        try:
            holder = common_name(transport.get_extra_info("peercert")), fingerprint(peer_key(transport))
        except Exception:  # It has gone already, or has no name, or a key that can't be read.
            transport.abort()
            return
        inside = self._inside.setdefault(holder, [])
        inside.append(transport)
        if len(inside) > CONNECTIONS_PER_FARM:  # The oldest goes, so that a farm can't lock itself out.
            inside.sort(key=lambda each: not each.is_closing())  # Those that have ended go first.
            oldest = inside.pop(0)
            if not oldest.is_closing():
                self._on_excess(*holder)
            oldest.abort()

    async def _sweep(self) -> None:
        """A peer that doesn't read could keep a closing connection, and its buffers, for ever."""
        while True:
            await asyncio.sleep(SWEEP_S)
            for holder, inside in list(self._inside.items()):
                for transport in [each for each in inside if each.is_closing()]:
                    inside.remove(transport)
                    transport.abort()
                if not inside:
                    del self._inside[holder]
