"""A server's UDP port, which receives and sends a batch of datagrams in one system call. It needs Linux.

Nothing here waits, and what can't be sent at once is lost. A datagram's sender is the socket's number, the
peer's address, and the packet information that says which of our addresses was reached. A reply comes from
that one, since the peer's router would drop a reply from another.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator
from typing import Any

import numba
import numpy as np
from numba.types import ExternalFunction, int32, uint32, uintp
from numpy.typing import NDArray

from lowmere.core.protocol.datagrams.batch import SENDER_BYTES, Datagrams
from lowmere.runtime.udp import MOST_BYTES, READS_PER_TURN

NO_SOCKET = 0  # the first byte of a sender that is not this port's, and is sent nothing
# Each way, since a feeder's farms report and are answered at once. Linux caps it at net.core.rmem_max and
# wmem_max.
BUFFER_BYTES = 4 * 2**20
BATCH = 256  # datagrams that are received in one call, at most
_IP_PKTINFO = 8  # Linux's, which Python names only from 3.12
_ADDRESS_AT, _REACHED_AT = 4, SENDER_BYTES - socket.CMSG_SPACE(20)  # in a sender
_INFO_AT = _REACHED_AT + socket.CMSG_LEN(0)
_INTERFACE_AT = {socket.AF_INET: _INFO_AT, socket.AF_INET6: _INFO_AT + 16}  # `in_pktinfo`, `in6_pktinfo`
# `struct mmsghdr` and `struct iovec`, on any 64-bit Linux.
_MESSAGE = np.dtype(
    [
        ("address", np.uintp),
        ("address_bytes", np.uint32),
        ("parts", np.uintp),
        ("part_count", np.uintp),
        ("reached", np.uintp),
        ("reached_bytes", np.uintp),
        ("flags", np.uintp),  # with its padding
        ("moved_bytes", np.uint32),
    ],
    align=True,
)
_PART = np.dtype([("start", np.uintp), ("most_bytes", np.uintp)])
_recvmmsg = ExternalFunction("recvmmsg", int32(int32, uintp, uint32, int32, uintp))
_sendmmsg = ExternalFunction("sendmmsg", int32(int32, uintp, uint32, int32))


class UdpPort:
    """The sockets of one port, which `listen` opens."""

    def __init__(self, sockets: list[socket.socket], take: Callable[[Datagrams], None]) -> None:
        self._take, self._loop, self.is_paused = take, asyncio.get_running_loop(), True
        self._sockets = [
            (each.fileno(), number, _INTERFACE_AT[each.family])
            for number, each in enumerate(sockets, NO_SOCKET + 1)
        ]
        granted = (each.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) for each in sockets)
        # Whether a tick's reports can wait in the kernel. It doubles the size, for its own records.
        self.has_room = all(size >= 2 * BUFFER_BYTES for size in granted)
        self._inbox = _inbox(BATCH)

    def set_paused(self, is_paused: bool) -> None:
        """While it is paused, datagrams wait in the kernel until `read` is called."""
        if is_paused != self.is_paused:
            self.is_paused = is_paused
            for file, *_ in self._sockets:
                self._loop.remove_reader(file) if is_paused else self._loop.add_reader(file, self.read)

    def read(self) -> None:
        """Pass on what has come. If that is too much for one turn of the event loop, any pause ends."""
        for opened in self._sockets:
            for _ in range(READS_PER_TURN // BATCH):
                datagrams = Datagrams(*_receive(*opened, *self._inbox))
                if len(datagrams.senders):
                    self._take(datagrams)
                if len(datagrams.senders) < BATCH:
                    break
            else:
                self._loop.call_soon(self.set_paused, False)

    def send(self, datagrams: Datagrams) -> None:
        """Send each datagram to its sender, if that is one of this port's."""
        for file, number, _ in self._sockets:
            _send(file, number, *datagrams, *_headers(len(datagrams.senders)))

    def close(self) -> None:
        """Stop using the sockets. Once they are closed, other files will get their numbers."""
        self.set_paused(True)
        self._sockets = []


@contextlib.contextmanager
def listen(host: str, port: int, take: Callable[[Datagrams], None]) -> Iterator[UdpPort]:
    """Give `take` what comes to a port, in arrays that are its own only until it returns. Raises OSError."""
    found = socket.getaddrinfo(host or None, port, type=socket.SOCK_DGRAM, flags=socket.AI_PASSIVE)
    with contextlib.ExitStack() as stack:
        sockets = []
        for family, *_, address in set(found):
            sockets.append(opened := stack.enter_context(socket.socket(family, socket.SOCK_DGRAM)))
            opened.setblocking(False)
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
            opened.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
            if family == socket.AF_INET6:
                opened.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
                opened.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
            else:
                opened.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
            opened.bind(address)
        (listening := UdpPort(sockets, take)).set_paused(False)
        stack.callback(listening.close)
        yield listening


def warm_up_port() -> None:
    """Compile the system calls, or load them from the cache, so that no tick waits for that."""
    _send(-1, 0, *_receive(-1, 0, 0, *_inbox(0)), *_headers(0))


def _inbox(count: int) -> tuple[NDArray[Any], ...]:
    """Room to receive so many datagrams and their senders, and the headers that point there."""
    rows = (np.zeros((count, size), np.uint8) for size in (MOST_BYTES, SENDER_BYTES))
    _point(count, *(inbox := (*rows, *_headers(count))))
    return inbox


def _headers(count: int) -> tuple[NDArray[np.void], NDArray[np.void]]:
    """Room for a system call's structs. Compiled code would free its own before the kernel had read them."""
    return np.empty(count, _MESSAGE), np.empty(count, _PART)


@numba.njit(cache=True, boundscheck=True)
def _receive(file, number, interface_at, room, senders, messages, parts):  # type: ignore[no-untyped-def]
    """The arrays of `Datagrams` for those that are waiting, each cut to a row of `room`. See `_point`."""
    count = max(_recvmmsg(file, messages.ctypes.data, len(room), 0, 0), 0)
    bounds = np.empty(count + 1, np.int64)
    bounds[0] = 0
    for index in range(count):
        bounds[index + 1] = bounds[index] + messages[index].moved_bytes
    data = np.empty(bounds[count], np.uint8)
    for index in range(count):
        for at in range(bounds[index + 1] - bounds[index]):
            data[bounds[index] + at] = room[index, at]
        senders[index, 0] = number
        for at in range(interface_at, interface_at + 4):  # The routing table then chooses the reply's.
            senders[index, at] = 0
    _point(count, room, senders, messages, parts)
    return data, bounds, senders[:count]


@numba.njit(cache=True, boundscheck=True)
def _point(count, room, senders, messages, parts):  # type: ignore[no-untyped-def]
    """Makes the first messages ready to receive into these rows. Receiving overwrites their lengths."""
    for index in range(count):
        _describe(messages, parts, index, senders[index], room[index])


@numba.njit(cache=True, boundscheck=True)
def _send(file, number, data, bounds, senders, messages, parts):  # type: ignore[no-untyped-def]
    """Sends the datagrams that belong to this socket."""
    count = done = 0
    for index in range(len(senders)):
        if senders[index, 0] == number:
            _describe(messages, parts, count, senders[index], data[bounds[index] : bounds[index + 1]])
            count += 1
    while done < count:  # A call stops at a datagram that fails, and the next call passes over that one.
        done += max(_sendmmsg(file, messages[done:].ctypes.data, count - done, 0), 1)


@numba.njit(cache=True, boundscheck=True)
def _describe(messages, parts, index, sender, data):  # type: ignore[no-untyped-def]
    """Points a message at its sender and its bytes."""
    message, address, reached = messages[index], sender[_ADDRESS_AT:_REACHED_AT], sender[_REACHED_AT:]
    parts[index].start, parts[index].most_bytes = data.ctypes.data, len(data)
    message.address, message.address_bytes = address.ctypes.data, len(address)
    message.parts, message.part_count = parts[index:].ctypes.data, 1
    message.reached, message.reached_bytes, message.flags = reached.ctypes.data, len(reached), 0
