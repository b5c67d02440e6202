"""Limits on the API's connections, so that a flood takes bounded memory and leaves room for other clients.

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
from collections import Counter
from collections.abc import Callable, Hashable
from typing import NoReturn

from lowmere.coordinator.accept_queue import AcceptQueue

log = logging.getLogger(__name__)

MAX_ANONYMOUS = 128  # TLS alone can take over half a MiB for each.
MAX_ANONYMOUS_BYTES = 8 * 2**20  # that they have sent, all together
ANONYMOUS_S = 20.0  # for the handshake, the request and the answer
# While there is no room, one connection makes way this often. So each has a second at least.
EVICTION_S = 1 / MAX_ANONYMOUS
MAX_WAITING = 256  # two seconds' worth
BACKLOG = 4096
CONNECTIONS_PER_LOGIN = 64
CLOSES_PER_COLLECTION = 16
WARNING_S = 600.0  # between lines in the log


class _Connection(asyncio.Protocol):
    """Passes everything on to the HTTP server's protocol, and reports how many bytes arrive."""

    def __init__(
        self, address: str, http: asyncio.Protocol, on_bytes: Callable[["_Connection", int], None]
    ) -> None:
        self.address, self.http, self._on_bytes = address, http, on_bytes
        self.received_bytes = 0  # while anonymous
        self.login: Hashable = None
        self.deadline = asyncio.timeout(ANONYMOUS_S)
        self.task: asyncio.Task[None] | None = None
        self._transport: asyncio.Transport | None = None
        self._lost = asyncio.Event()

    async def serve(self, accepted: socket.socket, tls: ssl.SSLContext | None) -> None:
        with contextlib.suppress(OSError):  # which includes TimeoutError
            async with self.deadline:
                await asyncio.get_running_loop().connect_accepted_socket(lambda: self, accepted, ssl=tls)
                await self._lost.wait()

    def abort(self) -> None:
        transport, self._transport = self._transport, None
        if transport:
            transport.abort()
        if self.task:
            self.task.cancel()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self._transport = transport
        self.http.connection_made(transport)

    def data_received(self, data: bytes) -> None:
        self._on_bytes(self, len(data))
        if self._transport:
            self.http.data_received(data)

    def pause_writing(self) -> None:
        self.http.pause_writing()

    def resume_writing(self) -> None:
        self.http.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._lost.set()
        self.http.connection_lost(exc)


class ConnectionLimiter:
    """Addresses take turns to connect, and the one with the most anonymous connections makes way."""

    def __init__(self) -> None:
        self._queue = AcceptQueue(MAX_WAITING)
        self._anonymous: dict[asyncio.BaseProtocol, _Connection] = {}  # by HTTP protocol, oldest first
        self._anonymous_bytes = 0
        self._logged_in: dict[Hashable, list[_Connection]] = {}  # oldest first
        self._warned_s = -math.inf
        self._closed = 0

    async def serve(
        self, host: str, port: int, tls: ssl.SSLContext | None, http: Callable[[], asyncio.Protocol]
    ) -> NoReturn:
        gc.freeze()  # Collections then skip all that was loaded at the start, and are cheap.
        found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        with contextlib.ExitStack() as stack:
            listeners = [
                stack.enter_context(socket.create_server(address, family=family, backlog=BACKLOG))
                for family, *_, address in set(found)
            ]
            async with asyncio.TaskGroup() as tasks:
                for listener in listeners:
                    tasks.create_task(self._queue.fill_from(listener))
                while True:
                    await self._queue.wait()
                    await self._make_room()
                    self._admit(tasks, tls, http())

    def log_in(self, http: asyncio.BaseProtocol, login: Hashable) -> None:
        """Count the connection against this login from now on, with no limit on its bytes or its time."""
        connection = self._anonymous.get(http)
        if not connection or connection.deadline.expired() or not connection.task or connection.task.done():
            return
        self._forget(connection)
        connection.deadline.reschedule(None)
        connection.login, others = login, self._logged_in.setdefault(login, [])
        others.append(connection)
        if len(others) > CONNECTIONS_PER_LOGIN:
            self._close(others[0])

    def is_anonymous(self, http: asyncio.BaseProtocol) -> bool:
        return http in self._anonymous

    async def _make_room(self) -> None:
        await asyncio.sleep(EVICTION_S if len(self._anonymous) >= MAX_ANONYMOUS else 0)
        if len(self._anonymous) >= MAX_ANONYMOUS:
            ((busiest, _),) = Counter(each.address for each in self._anonymous.values()).most_common(1)
            self._evict(next(each for each in self._anonymous.values() if each.address == busiest))

    def _admit(self, tasks: asyncio.TaskGroup, tls: ssl.SSLContext | None, http: asyncio.Protocol) -> None:
        address, accepted = self._queue.take()
        self._anonymous[http] = connection = _Connection(address, http, self._count_bytes)

        def release(_: object) -> None:
            self._close(connection)
            accepted.close()
            self._collect_garbage()

        connection.task = tasks.create_task(connection.serve(accepted, tls))
        connection.task.add_done_callback(release)

    def _collect_garbage(self) -> None:
        """Closed connections' buffers are held by reference cycles, and Python counts objects, not bytes."""
        self._closed += 1
        if self._closed % CLOSES_PER_COLLECTION == 0:
            gc.collect()

    def _count_bytes(self, connection: _Connection, count: int) -> None:
        """The largest goes, so a joining farm's one small request never does."""
        if connection.http in self._anonymous:
            connection.received_bytes += count
            self._anonymous_bytes += count
        while self._anonymous_bytes > MAX_ANONYMOUS_BYTES:
            self._evict(max(self._anonymous.values(), key=lambda each: each.received_bytes))

    def _evict(self, connection: _Connection) -> None:
        if time.monotonic() >= self._warned_s + WARNING_S:
            self._warned_s = time.monotonic()
            log.warning("the API is flooded by clients with no login, such as %s", connection.address)
        self._close(connection)

    def _close(self, connection: _Connection) -> None:
        self._forget(connection)
        connection.abort()

    def _forget(self, connection: _Connection) -> None:
        if self._anonymous.pop(connection.http, None):
            self._anonymous_bytes -= connection.received_bytes
        elif connection in (others := self._logged_in.get(connection.login, [])):
            others.remove(connection)
