"""Admission to the API's port, with limits on the time and the memory of clients that have no login.

A connection is anonymous until a request on it has shown a valid login. A joining farm's always is.
"""

import asyncio
import contextlib
import gc
import logging
import math
import socket
import ssl
import time
from collections.abc import Callable, Hashable

from lowmere.runtime.pki.connection_limiter import ConnectionLimiter, InboundConnection

log = logging.getLogger(__name__)

MAX_ANONYMOUS = 128  # TLS alone can take over half a MiB for each.
MAX_ANONYMOUS_BYTES = 8 * 2**20  # that they have sent, all together
# An evicted connection's bytes are freed only in a later turn of the event loop, so one turn must not be
# able to read much. The kernel doubles this, and would otherwise let it grow to many MiB.
ANONYMOUS_RECEIVE_BUFFER_BYTES = MAX_ANONYMOUS_BYTES // MAX_ANONYMOUS // 2
SO_BUF_LOCK = 72  # Linux has it since 5.14. With 0, the kernel sizes a socket's buffers again.
ANONYMOUS_S = 20.0  # for the handshake, the request and the answer
# While there is no room, one connection makes way this often. So each has a second at least.
EVICTION_S = 1 / MAX_ANONYMOUS
MAX_WAITING = 256  # two seconds' worth
BACKLOG = 4096
CONNECTIONS_PER_LOGIN = 64
CLOSES_PER_COLLECTION = 16
WARNING_S = 600.0  # between lines in the log


class _Connection(InboundConnection, asyncio.Protocol):
    """Passes everything on to the HTTP server's protocol, and reports how many bytes arrive."""

    def __init__(
        self, address: str, http: asyncio.Protocol, on_bytes: Callable[["_Connection", int], None]
    ) -> None:
        super().__init__(address, http)
        self.received_bytes = 0  # while anonymous
        self.deadline = asyncio.timeout(ANONYMOUS_S)
        self._on_bytes, self._lost = on_bytes, asyncio.Event()

    async def serve(self, accepted: socket.socket, tls: ssl.SSLContext | None) -> None:
        with contextlib.suppress(OSError):  # which includes TimeoutError
            accepted.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, ANONYMOUS_RECEIVE_BUFFER_BYTES)
            async with self.deadline:
                await asyncio.get_running_loop().connect_accepted_socket(lambda: self, accepted, ssl=tls)
                await self._lost.wait()

    def lift_limits(self) -> None:
        self.deadline.reschedule(None)
        if self.transport and (accepted := self.transport.get_extra_info("socket")):
            with contextlib.suppress(OSError):
                accepted.setsockopt(socket.SOL_SOCKET, SO_BUF_LOCK, 0)

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self.transport = transport
        self.http.connection_made(transport)

    def data_received(self, data: bytes) -> None:
        self._on_bytes(self, len(data))
        if self.transport:
            self.http.data_received(data)

    def pause_writing(self) -> None:
        self.http.pause_writing()

    def resume_writing(self) -> None:
        self.http.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        self._lost.set()
        self.http.connection_lost(exc)


class _Collector:
    """Frees closed connections' buffers, which reference cycles hold. Python counts objects, not bytes.

    A full collection walks what is known of every feeder. Most connections are too brief to need one.
    """

    def __init__(self) -> None:
        self._young = self._old = 0  # that are closed, and not yet freed

    def note_closed(self, is_old: bool) -> None:
        self._young, self._old = self._young + (not is_old), self._old + is_old
        if max(self._young, self._old) >= CLOSES_PER_COLLECTION:
            is_full = self._old >= CLOSES_PER_COLLECTION
            gc.collect(2 if is_full else 1)
            self._young, self._old = 0, 1 if is_full else self._old + 1  # This one is still in use.


def _promotions() -> int:
    """How many collections have moved what they spared to the oldest generation."""
    return sum(each["collections"] for each in gc.get_stats()[1:])


class LoginLimiter(ConnectionLimiter[_Connection]):
    """Limits the API's connections. `http` makes the HTTP server's protocol for each."""

    def __init__(self, tls: ssl.SSLContext | None, http: Callable[[], asyncio.Protocol]) -> None:
        super().__init__(MAX_WAITING, BACKLOG, CONNECTIONS_PER_LOGIN)
        self._tls, self._http = tls, http
        self._warned_s, self._collector = -math.inf, _Collector()
        gc.freeze()  # Collections then skip all that was loaded at the start, and are cheap.

    def log_in(self, http: asyncio.BaseProtocol, login: Hashable) -> None:
        """Count the connection against this login from now on, with no limit on its bytes or its time."""
        connection = self._anonymous.get(http)
        if not connection or connection.deadline.expired() or not connection.task or connection.task.done():
            return
        connection.lift_limits()
        self._identify(connection, login)

    def is_anonymous(self, http: asyncio.BaseProtocol) -> bool:
        """Whether no request on this connection has shown a valid login."""
        return http in self._anonymous

    async def _make_room(self) -> None:
        await asyncio.sleep(EVICTION_S if len(self._anonymous) >= MAX_ANONYMOUS else 0)
        if len(self._anonymous) >= MAX_ANONYMOUS:
            self._evict(self._oldest_of_busiest()[0])

    def _start(self, tasks: asyncio.TaskGroup, address: str, accepted: socket.socket) -> _Connection:
        connection, age = _Connection(address, self._http(), self._count_bytes), _promotions()

        def release(_: object) -> None:
            self._close(connection)
            accepted.close()
            self._collector.note_closed(is_old=_promotions() != age)

        connection.task = tasks.create_task(connection.serve(accepted, self._tls))
        connection.task.add_done_callback(release)
        return connection

    def _count_bytes(self, connection: _Connection, count: int) -> None:
        """Over the limit, the largest connection goes, so a joining farm's one small request never does."""
        if self.is_anonymous(connection.http):
            connection.received_bytes += count
            while sum(each.received_bytes for each in self._anonymous.values()) > MAX_ANONYMOUS_BYTES:
                self._evict(max(self._anonymous.values(), key=lambda each: each.received_bytes))

    def _evict(self, connection: _Connection) -> None:
        if time.monotonic() >= self._warned_s + WARNING_S:
            self._warned_s = time.monotonic()
            log.warning("the API is flooded by clients with no login, such as %s", connection.address)
        self._close(connection)
