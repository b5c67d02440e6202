"""Proxies at the addresses by which replicas know each other, so that one can be cut off without root."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from lowmere.lab.cluster.ports import LOOPBACK

# Workers reach other replicas' relays at this address, and farms at the usual one, which is never cut.
LINKS_PROXY_HOST = "127.0.0.2"


class _Call(NamedTuple):
    callee: int
    ports: tuple[int, int]  # the caller's and the proxy's
    accepted_s: float


class PartitionProxy:
    """TCP proxies whose links can be cut. A cut closes nothing: bytes wait, and flow when it is mended."""

    def __init__(self, pids_of: Callable[[int], Iterable[int]]) -> None:
        self._pids_of = pids_of
        self._mute: frozenset[int] = frozenset()
        self._deaf: frozenset[int] = frozenset()
        self._changed = asyncio.Event()
        self._servers: list[asyncio.Server] = []
        self._callers: dict[tuple[int, int], int] = {}  # by ports, for calls from replicas that are cut off
        self._looked_s = -math.inf
        self._looking = asyncio.Lock()

    async def forward(self, replica: int, port: int, to_port: int, host: str = LOOPBACK) -> None:
        """Relay connections from `port` to this replica's `to_port`."""
        relay = partial(self._relay, replica, to_port)
        self._servers.append(await asyncio.start_server(relay, host, port))

    def cut(self, mute: Iterable[int], deaf: Iterable[int]) -> None:
        """Hold back what the mute send and what is sent to the deaf, and nothing else."""
        self._mute, self._deaf, self._looked_s = frozenset(mute), frozenset(deaf), -math.inf
        self._changed.set()
        self._changed = asyncio.Event()

    def close(self) -> None:
        """Stop listening."""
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
            await asyncio.gather(
                self._copy(reader, far_writer, call, is_reply=False),
                self._copy(far_reader, writer, call, is_reply=True),
            )

    async def _copy(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, call: _Call, *, is_reply: bool
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(2**16)
                await self._until_whole(call, is_reply)
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()

    async def _until_whole(self, call: _Call, is_reply: bool) -> None:
        while self._mute or self._deaf:
            changed = self._changed
            callees, callers = (self._mute, self._deaf) if is_reply else (self._deaf, self._mute)
            if call.callee in callees or await self._caller(call) in callers:
                await changed.wait()
            elif not changed.is_set():
                return

    async def _caller(self, call: _Call) -> int | None:
        """A look at /proc is slow on a busy machine, so one serves every call that came before it."""
        if self._looked_s < call.accepted_s:
            async with self._looking:
                while self._looked_s < call.accepted_s:
                    began_s, changed, callers = time.monotonic(), self._changed, {}
                    for replica in self._mute | self._deaf:
                        ports = await asyncio.to_thread(_connections_of, self._pids_of(replica))
                        callers.update(dict.fromkeys(ports, replica))
                    self._callers, self._looked_s = callers, -math.inf if changed.is_set() else began_s
        return self._callers.get(call.ports)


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
