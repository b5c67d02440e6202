"""Proxies at the addresses by which replicas know each other, so that one can be cut off without root."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from lowmere.sim.ports import LOOPBACK


class Switchboard:
    """A cut closes nothing. Bytes wait, as they do in TCP's buffers, and flow again when it is mended."""

    def __init__(self, pids: Callable[[], dict[int, int]]) -> None:
        """`pids` gives the replica of each process that belongs to one."""
        self._pids = pids
        self._isolated: frozenset[int] = frozenset()
        self._changed = asyncio.Event()
        self._servers: list[asyncio.Server] = []

    async def forward(self, replica: int, port: int, to_port: int) -> None:
        self._servers.append(
            await asyncio.start_server(partial(self._relay, replica, to_port), LOOPBACK, port)
        )

    def isolate(self, replicas: Iterable[int]) -> None:
        self._isolated = frozenset(replicas)
        self._changed.set()
        self._changed.clear()

    def close(self) -> None:
        for server in self._servers:
            server.close()

    async def _relay(
        self, callee: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # Nobody awaits this task, and its being cancelled at the end of a run is no error.
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(LOOPBACK, port)
            with contextlib.closing(far_writer):
                ports = writer.get_extra_info("peername")[1], writer.get_extra_info("sockname")[1]
                caller = await asyncio.to_thread(self._caller, *ports)
                if caller is not None:  # or it has hung up already
                    await asyncio.gather(
                        self._copy(reader, far_writer, {caller, callee}),
                        self._copy(far_reader, writer, {caller, callee}),
                    )

    async def _copy(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, ends: set[int]) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(2**16)
                while len(ends) > 1 and ends & self._isolated:
                    await self._changed.wait()
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()

    def _caller(self, from_port: int, to_port: int) -> int | None:
        name = _socket_name(from_port, to_port)
        return next((replica for pid, replica in self._pids().items() if name in _open_files(pid)), None)


def _socket_name(from_port: int, to_port: int) -> str | None:
    host = f"{socket.htonl(int.from_bytes(socket.inet_aton(LOOPBACK))):08X}"
    ends = f"{host}:{from_port:04X} {host}:{to_port:04X}"
    with Path("/proc/net/tcp").open() as table:
        return next((f"socket:[{line.split()[9]}]" for line in table if ends in line), None)


def _open_files(pid: int) -> set[str]:
    names = set()
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                names.add(str(descriptor.readlink()))
    return names
