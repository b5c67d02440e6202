"""Limits on a port's connections, so that a flood takes bounded memory and leaves room for other clients.

    waiting      accepted, and not yet read        addresses take turns to go on
    anonymous    it has yet to show who it is      the address with the most makes way for others
    identified   by a certificate or a login       each identity keeps only its newest few

The farms' port (`link/admission.py`), the API's (`api/connections.py`) and the supervisor's
(`etcd/connections.py`) differ in their pace, and in when a connection counts as identified.
"""

import asyncio
import contextlib
import socket
import time
from abc import ABC, abstractmethod
from collections import Counter, deque
from collections.abc import Collection, Hashable
from itertools import chain
from typing import Any, Generic, NoReturn, TypeVar

ACCEPTS_PER_TURN = 64  # of the event loop
PREFERRED_WAITING = 64  # from one preferred address, before it counts as crowding the queue
_ESTABLISHED = b"\1"  # the first byte of Linux's TCP_INFO


class AcceptQueue:
    """Sockets that wait to be read. When it is full, the address with the most loses its oldest.

    Addresses that are `preferred` get every other turn, however many others are waiting.
    """

    def __init__(self, capacity: int) -> None:
        self.preferred: Collection[str] = ()
        self.length, self._capacity, self._is_preferred_next = 0, capacity, True
        self._waiting: dict[str, deque[socket.socket]] = {}  # in order of turn
        self._crowding: dict[
            str, deque[socket.socket]
        ] = {}  # the few addresses that have more than their due
        self._arrived = asyncio.Event()

    async def fill_from(self, listener: socket.socket) -> NoReturn:
        """Accept for ever, and at once: the kernel's backlog would put a farm behind a whole flood."""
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

    @property
    def addresses(self) -> Collection[str]:
        """Those that have a connection waiting."""
        return self._waiting.keys()

    def drop_abandoned(self) -> None:
        """Close connections at the head of the line whose clients have hung up."""
        while self._waiting:
            address = self._next()
            if self._waiting[address][0].getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _ESTABLISHED:
                return
            self._take(address).close()

    def take(self) -> tuple[str, socket.socket]:
        """The address whose turn it is, and its oldest connection."""
        address = self._next()
        self._is_preferred_next = address not in self.preferred
        return address, self._take(address)

    def _next(self) -> str:
        preferred = (address for address in self.preferred if address in self._waiting)
        return next(chain(preferred if self._is_preferred_next else (), self._waiting))

    def _add(self, accepted: socket.socket, peer: tuple[Any, ...]) -> None:
        self._waiting.setdefault(peer[0], deque()).append(accepted)
        self._count(peer[0])
        self.length += 1
        if self.length > self._capacity:
            others = (address for address in self._waiting if address not in self.preferred)
            busiest = max(self._crowding, key=lambda each: len(self._crowding[each]), default="")
            self._take(busiest or next(others, peer[0])).close()
        self._arrived.set()

    def _count(self, address: str) -> None:
        if len(self._waiting.get(address, ())) > (PREFERRED_WAITING if address in self.preferred else 1):
            self._crowding[address] = self._waiting[address]
        else:
            self._crowding.pop(address, None)

    def _take(self, address: str) -> socket.socket:
        """The address goes to the back of the line."""
        queue = self._waiting.pop(address)
        accepted = queue.popleft()
        if queue:
            self._waiting[address] = queue
        self._count(address)
        self.length -= 1
        return accepted


class InboundConnection:
    """A connection that has left the queue. `http` is the server's protocol for it."""

    def __init__(self, address: str, http: asyncio.Protocol) -> None:
        self.address, self.http, self.began_s = address, http, time.monotonic()
        self.identity: Hashable = None
        self.task: asyncio.Task[None] | None = None
        self.transport: asyncio.Transport | None = None

    @property
    def is_open(self) -> bool:
        """Whether its handshake is over, and neither side has begun to close it."""
        return self.transport is not None and not self.transport.is_closing()


C = TypeVar("C", bound=InboundConnection)


class ConnectionLimiter(ABC, Generic[C]):
    """Listens on a port, and keeps count of its connections. Create it inside a running event loop."""

    def __init__(self, max_waiting: int, backlog: int, per_identity: int) -> None:
        self._queue, self._backlog, self._per_identity = AcceptQueue(max_waiting), backlog, per_identity
        self._anonymous: dict[asyncio.BaseProtocol, C] = {}  # by HTTP protocol, oldest first
        self._identified: dict[Hashable, list[C]] = {}  # oldest first

    async def serve(self, host: str, port: int) -> NoReturn:
        """Let connections in, one address after another, until cancelled."""
        found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        with contextlib.ExitStack() as stack:
            listeners = [
                stack.enter_context(socket.create_server(address, family=family, backlog=self._backlog))
                for family, *_, address in set(found)
            ]
            async with asyncio.TaskGroup() as tasks:
                for listener in listeners:
                    tasks.create_task(self._queue.fill_from(listener))
                while True:
                    await self._queue.wait()
                    await self._make_room()
                    if self._queue.addresses:
                        connection = self._start(tasks, *self._queue.take())
                        self._anonymous[connection.http] = connection

    @abstractmethod
    async def _make_room(self) -> None:
        """Return once one more anonymous connection may start."""

    @abstractmethod
    def _start(self, tasks: asyncio.TaskGroup, address: str, accepted: socket.socket) -> C:
        """A connection for this socket, with its task created."""

    def _oldest_of_busiest(self) -> tuple[C, int]:
        """The oldest anonymous connection of the address that has the most, and how many that is."""
        ((busiest, count),) = Counter(each.address for each in self._anonymous.values()).most_common(1)
        return next(each for each in self._anonymous.values() if each.address == busiest), count

    def _identify(self, connection: C, identity: Hashable) -> bool:
        """Count it against `identity` from now on. True if that cost the identity an open connection.

        The oldest goes, so that nobody can lock themselves out; but those that have ended go first.
        """
        self._anonymous.pop(connection.http, None)
        connection.identity, held = identity, self._identified.setdefault(identity, [])
        held.append(connection)
        if len(held) <= self._per_identity:
            return False
        oldest = min(held, key=lambda each: each.is_open)
        was_open = oldest.is_open
        self._close(oldest)
        return was_open

    def _close(self, connection: C) -> None:
        self._anonymous.pop(connection.http, None)
        if connection in (held := self._identified.get(connection.identity, [])):
            held.remove(connection)
            if not held:
                del self._identified[connection.identity]
        transport, connection.transport = connection.transport, None
        if transport:
            transport.abort()
        if connection.task:
            connection.task.cancel()
