"""Proxies at the addresses by which replicas know each other, so that one can be cut off without root."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lowmere.sim.ports import LOOPBACK


class _Call(NamedTuple):
    callee: int
    ports: tuple[int, int]  # the caller's and the proxy's
    accepted_s: float


class Switchboard:
    """A cut closes nothing. Bytes wait, as they do in TCP's buffers, and flow again when it is mended."""

    def __init__(self, pids_of: Callable[[int], Iterable[int]]) -> None:
        self._pids_of = pids_of
        self._isolated: frozenset[int] = frozenset()
        self._changed = asyncio.Event()
        self._servers: list[asyncio.Server] = []
        self._isolated_ports: set[tuple[int, int]] = set()  # of connections that isolated replicas made
        self._looked_s = -math.inf
        self._looking = asyncio.Lock()

    async def forward(self, replica: int, port: int, to_port: int) -> None:
        relay = partial(self._relay, replica, to_port)
        self._servers.append(await asyncio.start_server(relay, LOOPBACK, port))

    def isolate(self, replicas: Iterable[int]) -> None:
        """These and no others."""
        self._isolated, self._looked_s = frozenset(replicas), -math.inf
        self._changed.set()
        self._changed = asyncio.Event()

    def close(self) -> None:
        for server in self._servers:
            server.close()

    async def _relay(
        self, callee: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # Nobody awaits this task, and its being cancelled at the end of a run is no error.
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if not (caller := writer.get_extra_info("peername")):
                return
            call = _Call(callee, (caller[1], writer.get_extra_info("sockname")[1]), time.monotonic())
            far_reader, far_writer = await asyncio.open_connection(LOOPBACK, port)
            await asyncio.gather(self._copy(reader, far_writer, call), self._copy(far_reader, writer, call))

    async def _copy(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, call: _Call) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(2**16)
                await self._until_whole(call)
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()

    async def _until_whole(self, call: _Call) -> None:
        while self._isolated:
            changed = self._changed
            if call.callee in self._isolated or await self._is_from_isolated(call):
                await changed.wait()
            elif not changed.is_set():
                return

    async def _is_from_isolated(self, call: _Call) -> bool:
        """A look at /proc is slow on a busy machine, so one serves every call that came before it."""
        if self._looked_s < call.accepted_s:
            async with self._looking:
                while self._looked_s < call.accepted_s:
                    began_s, isolated = time.monotonic(), self._isolated
                    pids = [pid for replica in isolated for pid in self._pids_of(replica)]
                    self._isolated_ports = await asyncio.to_thread(_connections_of, pids)
                    self._looked_s = began_s if isolated == self._isolated else -math.inf
        return call.ports in self._isolated_ports


def _connections_of(pids: Iterable[int]) -> set[tuple[int, int]]:
    """The local and remote port of each."""
    files = {name for pid in pids for name in _open_files(pid)}
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {(int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in rows if f"socket:[{row[9]}]" in files}


def _open_files(pid: int) -> set[str]:
    names = set()
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                names.add(str(descriptor.readlink()))
    return names
