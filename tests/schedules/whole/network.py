"""TCP in memory. TLS, HTTP and WebSockets run over it unchanged.

A connection keeps its bytes in order. So a lost packet is a delay, and a partition holds everything until it
has healed and the sender next tries again.
"""

import asyncio
import contextlib
import random
import socket
from asyncio import sslproto
from collections import Counter, deque
from collections.abc import Callable, Iterator
from types import SimpleNamespace

from tests.schedules.whole.machines import PROCESS, Machine, MachinesLoop, Process
from tests.schedules.whole.udp import Udp

FIRST_RETRY_S, LONGEST_RETRY_S = 0.2, 30.0

Partition = Callable[[Machine, Machine, int], bool]  # whether it parts two machines, on this server's port


class NetworkLoop(MachinesLoop):
    def __init__(self, seed: int) -> None:
        super().__init__()
        self.machines: dict[str, Machine] = {}  # by host
        self.partitions: list[Partition] = []
        self.without_tcp = Counter[Machine]()  # whose connections carry nothing, though datagrams pass
        self.loss = 0.0  # the chance that a packet has to be sent again
        self.sockets: dict[Socket, None] = {}  # those that are open, oldest first
        self._listeners: dict[tuple[str, int], Listener] = {}
        self.udp = Udp(self, seed)
        self._seed, self._dials = seed, Counter[str]()

    def can_reach(self, sender: Machine, receiver: Machine, port: int) -> bool:
        is_parted = any(
            each(sender, receiver, port) or each(receiver, sender, port) for each in self.partitions
        )
        return receiver.has_power and (sender is receiver or not is_parted)

    def can_stream(self, sender: Machine, receiver: Machine, port: int) -> bool:
        is_blocked = self.without_tcp[sender] or self.without_tcp[receiver]
        return not is_blocked and self.can_reach(sender, receiver, port)

    def kill(self, process: Process) -> None:
        """Its peers are told only if its machine still has power."""
        super().kill(process)
        for each in [each for each in self.sockets if each.process is process]:
            each.close()

    @contextlib.contextmanager
    def listen(self, address: tuple[str, int], **options: object) -> Iterator["Listener"]:
        self._listeners[address] = Listener()
        yield self._listeners[address]

    async def dial(self, addr_infos: list[tuple], **options: object) -> "Socket":
        (host, port), process, retry_s = addr_infos[0][-1], PROCESS.get(), 1.0
        self._dials[route := f"{process.name} {host} {port}"] += 1
        rng = random.Random(f"{self._seed} {route} {self._dials[route]}")
        is_replicas = "worker" in process.machine.processes
        latency_s = 10 ** (rng.uniform(-3.5, -2) if is_replicas else rng.uniform(-2.3, -1))
        while not self.can_stream(process.machine, self.machines[host], port):
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, LONGEST_RETRY_S)
        await asyncio.sleep(2 * latency_s)
        if not (listener := self._listeners.get((host, port))) or listener.process.is_dead:
            raise ConnectionRefusedError(111, "Connection refused")
        ours, theirs = (Socket(self, each, port, latency_s, rng) for each in (process, listener.process))
        ours.peer, theirs.peer = theirs, ours
        listener.backlog.put_nowait(theirs)
        return ours

    async def sock_accept(self, listener: "Listener") -> tuple["Socket", tuple[str, int]]:
        accepted = await listener.backlog.get()
        return accepted, (accepted.peer.process.machine.host, 0)

    async def create_unix_server(self, *arguments: object, **options: object) -> SimpleNamespace:
        """Nothing connects to a farm's status socket. Its program is asked directly."""
        return SimpleNamespace(close=lambda: None)

    def _make_socket_transport(self, sock, protocol, waiter=None, **options) -> "Socket":
        self.call_soon(sock.attach, protocol, waiter)
        return sock

    def _make_ssl_transport(self, sock, protocol, context, waiter=None, **options) -> asyncio.Transport:
        tls = sslproto.SSLProtocol(self, protocol, context, waiter, **options)
        self._make_socket_transport(sock, tls)
        return tls._app_transport


class Listener:
    def __init__(self) -> None:
        self.process, self.backlog = PROCESS.get(), asyncio.Queue[Socket]()

    def setblocking(self, blocks: bool) -> None:
        pass

    def accept(self) -> None:
        raise BlockingIOError  # `sock_accept` hands over each connection.


class Socket(asyncio.Transport):
    """One end of a connection, as both the socket and its transport. Empty bytes mark the stream's end."""

    type, peer = socket.SOCK_STREAM, None

    def __init__(
        self, loop: NetworkLoop, process: Process, port: int, latency_s: float, rng: random.Random
    ) -> None:
        super().__init__()
        self.process, self._loop, self._port, self._latency_s, self._rng = process, loop, port, latency_s, rng
        self._protocol: asyncio.BaseProtocol | None = None
        self._in_flight: deque[tuple[float, bytes]] = deque()  # with when each is due
        self._unread: deque[bytes] = deque()
        loop.sockets[self] = None

    def attach(self, protocol: asyncio.BaseProtocol, waiter: asyncio.Future | None) -> None:
        self._protocol = protocol
        protocol.connection_made(self)
        if waiter and not waiter.done():
            waiter.set_result(None)
        self._loop.call_soon(self._lose if self.is_closing() else self._read)

    def write(self, data: bytes) -> None:
        if data and not self.is_closing():
            self._send(bytes(data))

    def get_extra_info(self, name: str, default: object = None) -> object:
        return (self.peer.process.machine.host, self._port) if name == "peername" else default

    def is_closing(self) -> bool:
        return self not in self._loop.sockets

    def close(self, error: Exception | None = None) -> None:
        if self.is_closing():
            return
        del self._loop.sockets[self]
        if self.process.machine.has_power:
            self._send(b"")
        self._loop.call_soon(self._lose, context=self.process.context)

    abort = _force_close = close

    def setsockopt(self, *option: int) -> None:
        """Its buffers have no limit."""

    pause_reading = resume_reading = setsockopt

    def getsockopt(self, *option: int) -> bytes:
        """TCP's state, as Linux numbers it: CLOSE_WAIT or ESTABLISHED."""
        return bytes([8 if b"" in self._unread else 1])

    def setblocking(self, blocks: bool) -> None:
        pass

    def _lose(self) -> None:
        protocol, self._protocol = self._protocol, None
        if protocol:
            protocol.connection_lost(None)

    def _send(self, data: bytes) -> None:
        due_s, retry_s = self._loop.time() + self._latency_s, FIRST_RETRY_S
        while self._rng.random() < self._loop.loss:
            due_s, retry_s = due_s + retry_s, 2 * retry_s
        self._in_flight.append((due_s, data))
        if len(self._in_flight) == 1:
            self._loop.call_at(due_s, self._arrive, FIRST_RETRY_S, context=self._loop.outside)

    def _arrive(self, retry_s: float) -> None:
        loop, peer, in_flight = self._loop, self.peer, self._in_flight
        if not loop.can_stream(self.process.machine, peer.process.machine, self._port):
            if self.process.machine.has_power:
                loop.call_later(retry_s, self._arrive, min(2 * retry_s, LONGEST_RETRY_S))
            else:
                in_flight.clear()
            return
        while in_flight and in_flight[0][0] <= loop.time():
            _, data = in_flight.popleft()
            if not peer.is_closing():
                peer._unread.append(data)
            elif data:
                peer._send(b"")  # a reset
        loop.call_soon(peer._read, context=peer.process.context)
        if in_flight:
            loop.call_at(in_flight[0][0], self._arrive, FIRST_RETRY_S)

    def _read(self) -> None:
        while self._unread and self._protocol and not self.is_closing():
            if not (data := self._unread.popleft()):
                self._protocol.eof_received()
                self.close()
            elif isinstance(self._protocol, asyncio.BufferedProtocol):
                asyncio.protocols._feed_data_to_buffered_proto(self._protocol, data)
            else:
                self._protocol.data_received(data)
