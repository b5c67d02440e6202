"""Two limits that etcd lacks, which its supervisor applies to etcd's own sockets.

Linux lets a parent copy a child's file descriptor (pidfd_getfd), so no traffic passes through here, and no
privilege is needed.

- etcd keeps any number of connections that never show a certificate. Only a few are left open here.
- A link that went silent is not closed, so once it heals, etcd waits for TCP's next resend, which is up to
  two minutes away. Links between members get a timeout here, and etcd then dials again.
"""

import asyncio
import contextlib
import ctypes
import errno
import logging
import os
import socket
import struct
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from lowmere.store.etcd.connections import MAX_ANONYMOUS
from lowmere.store.polling import sleep_to_poll

logger = logging.getLogger(__name__)

LOOK_S = 1.0
FLOODED_LOOK_S = 0.1
LINK_TIMEOUT_S = 5  # as etcd's own, for the connections to which it applies one
_LINK_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * LINK_TIMEOUT_S),
    # A member that only reads from a link finds out by these probes that it is dead.
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
)
_SYS_PIDFD_GETFD = 438  # on every architecture
_TCP_INFO = struct.Struct("=52xI72xQ")  # tcpi_last_data_recv and tcpi_bytes_received
_libc = ctypes.CDLL(None, use_errno=True)


class _Connection(NamedTuple):
    """One of etcd's TCP connections."""

    copy: socket.socket
    port: int  # at etcd's end
    address: str  # of the other end
    other_port: int
    is_local: bool  # Both ends are on this machine.
    idle_ms: int
    bytes_received: int


async def limit_sockets(
    pid: Callable[[], int | None], peer_port: int, replicas: Callable[[], Collection[str]]
) -> None:
    """Applies the limits to whichever etcd is running, until cancelled. `replicas` gives their addresses."""
    last_failure, limiter = "", _Limiter(peer_port)
    while True:
        closed = 0
        try:
            if running := pid():
                closed = await asyncio.to_thread(limiter.limit, running, replicas())
        except (ProcessLookupError, FileNotFoundError):  # It has just ended.
            pass
        except OSError as error:
            if last_failure != (last_failure := str(error)):
                logger.warning(
                    "etcd's sockets can't be reached (%s), so its ports have no flood limits. Allow this "
                    "process pidfd_getfd, or open those ports only to the other replicas",
                    error,
                )
        await (asyncio.sleep(FLOODED_LOOK_S) if closed else sleep_to_poll(LOOK_S))


class _Limiter:
    """Applies the limits, unless etcd has just the sockets that needed nothing more at the last look."""

    def __init__(self, peer_port: int) -> None:
        self._peer_port = peer_port
        self._settled: object = None

    def limit(self, pid: int, replicas: Collection[str]) -> int:
        """How many connections it closed."""
        if (found := (pid, replicas, _open_files(pid))) == self._settled:
            return 0
        with contextlib.ExitStack() as stack:
            ports, others = set(), []
            for copy in map(stack.enter_context, _copies(pid)):
                if copy.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                    ports.add(copy.getsockname()[1])
                    copy.close()  # at once, or it could keep the port from the next etcd
                else:
                    others.append(copy)
            are_connected = all(map(_is_connected, others))  # One that is dialling gets its timeout later.
            closed = apply_limits(others, self._peer_port, ports - {self._peer_port}, replicas)
        self._settled = found if are_connected and not closed else None
        return closed


def _open_files(pid: int) -> set[str]:
    """What a process has open. Each socket is named by its inode."""
    folder, names = f"/proc/{pid}/fd/", set()
    for number in os.listdir(folder):  # noqa: PTH208
        with contextlib.suppress(FileNotFoundError):  # It has just been closed.
            names.add(os.readlink(folder + number))  # noqa: PTH115
    return names


def _is_connected(copy: socket.socket) -> bool:
    with contextlib.suppress(OSError):
        return bool(copy.getpeername())
    return False


def apply_limits(
    sockets: Iterable[socket.socket], peer_port: int, client_ports: Collection[int], replicas: Collection[str]
) -> int:
    """Sets the timeout of links between members, and closes strangers' excess. Returns how many it closed.

    A stranger's connection is one that has sent nothing, or comes from no replica's address.
    """
    strangers = []
    for copy in sockets:
        with contextlib.suppress(OSError):  # It is not connected yet, or no longer.
            each = _described(copy)
            is_known = each.bytes_received and (each.is_local or each.address in replicas)
            if (each.port == peer_port or each.port in client_ports) and not is_known:
                strangers.append(each)
            # A client may be slow to read a long answer. etcd is a client of its own, too.
            if each.port not in client_ports and not (each.is_local and each.other_port in client_ports):
                for option in _LINK_OPTIONS:
                    copy.setsockopt(*option)
    excess = _by_turn(strangers)[MAX_ANONYMOUS:]
    for each in excess:
        with contextlib.suppress(OSError):
            each.copy.shutdown(socket.SHUT_RDWR)
    return len(excess)


def _by_turn(connections: list[_Connection]) -> list[_Connection]:
    """Each address's most recently active connection, then each one's second, and so on."""
    counts, turns = Counter[str](), []
    for each in sorted(connections, key=lambda each: each.idle_ms):
        counts[each.address] += 1
        turns.append((counts[each.address], each))
    return [each for _, each in sorted(turns, key=lambda turn: turn[0])]


def _described(copy: socket.socket) -> _Connection:
    (own, port, *_), (other, other_port, *_) = copy.getsockname(), copy.getpeername()
    counts = _TCP_INFO.unpack(copy.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
    return _Connection(copy, port, other.removeprefix("::ffff:"), other_port, own == other, *counts)


def _copies(pid: int) -> Iterator[socket.socket]:
    """A copy of each of a child's TCP sockets. Raises OSError."""
    process = os.pidfd_open(pid)
    try:
        for number in os.listdir(f"/proc/{pid}/fd"):  # noqa: PTH208
            if (descriptor := _libc.syscall(_SYS_PIDFD_GETFD, process, int(number), 0)) < 0:
                if (code := ctypes.get_errno()) == errno.EBADF:  # It has just been closed.
                    continue
                if code == errno.EMFILE:  # The rest are seen once some of these are closed.
                    return
                raise OSError(code, os.strerror(code))
            try:
                copy = socket.socket(fileno=descriptor)
            except OSError:  # It is a file.
                os.close(descriptor)
                continue
            if copy.proto == socket.IPPROTO_TCP:
                yield copy
            else:
                copy.close()
    finally:
        os.close(process)
