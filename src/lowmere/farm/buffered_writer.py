"""Keeps the logbook for a running controller, which neither waits on the disk nor stops when it fails.

What can't be written stays in memory, and is written when it can be.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from typing import Any

import numpy as np

from lowmere.client.connection import Connection, Connector
from lowmere.clock import Clock
from lowmere.farm.database import ENOUGH_S, FarmDatabase, OutgoingMessage, SentMessage
from lowmere.grid.arrays import Floats, unpack
from lowmere.grid.history import KEPT
from lowmere.learning.update import PARAMETERS
from lowmere.protocol.codec import encode
from lowmere.protocol.messages import (
    FromFarm,
    HealthReport,
    Hello,
    MaskedShare,
    MaskTotal,
    Ping,
    Sketch,
    ToFarm,
    Update,
)

log = logging.getLogger(__name__)

WRITE_S = 180.0  # Seldom, for an SD card's sake; yet after a power cut an interval still has enough.
SEND_WAIT_S = 0.5  # for a message's record to reach the disk
MOST_UNWRITTEN = 20_000  # entries, and messages


class BufferedWriter:
    def __init__(self, logbook: FarmDatabase, clock: Clock) -> None:
        self.trouble = ""  # with the last write
        self._logbook, self._clock = logbook, clock
        self._entries: dict[int, OutgoingMessage] = {}
        self._messages: list[SentMessage] = []
        self._pen = asyncio.Lock()
        self._writes: set[asyncio.Task[None]] = set()

    def note(self, entry: OutgoingMessage) -> None:
        self._entries[entry.tally.interval] = entry
        if len(self._entries) > MOST_UNWRITTEN:
            del self._entries[next(iter(self._entries))]

    async def note_sent(self, address: str, message: FromFarm) -> None:
        """Greetings, pings and health reports can be many and hold no readings: they wait for a write."""
        kind, size_bytes = type(message).__name__, len(encode(message))
        self._messages.append(SentMessage(self._clock.now_s(), address, kind, size_bytes, in_plain(message)))
        if not isinstance(message, Hello | Ping | HealthReport):
            await self.write(SEND_WAIT_S)

    async def write(self, wait_s: float | None = None) -> None:
        """It goes on after `wait_s`, or if the caller is cancelled, so that nothing is written twice."""
        task = asyncio.create_task(self._write())
        self._writes.add(task)
        task.add_done_callback(self._writes.discard)
        await asyncio.wait([task], timeout=wait_s)

    async def keep_writing(self) -> None:
        while True:
            await asyncio.sleep(WRITE_S)
            await self.write()

    async def last_entry(self, interval: int) -> OutgoingMessage | None:
        with contextlib.suppress(OSError):  # The next write says why.
            return await asyncio.to_thread(self._logbook.last_entry, interval)
        return None

    def last_change_ns(self) -> int:
        """Of the file, by us or by an import."""
        with contextlib.suppress(OSError):
            return self._logbook.path.stat().st_mtime_ns
        return 0

    async def history(self, now: int) -> tuple[int, Floats, Floats]:
        """The first interval, and demand and solar from then until `now`. Raises OSError."""
        first = now - KEPT + 1
        async with self._pen:
            readings = await asyncio.to_thread(self._logbook.readings, first, now)
            tallies = [entry.tally for entry in self._entries.values()]
        readings |= {tally.interval: tally.mean[:2] for tally in tallies if tally.covered_s >= ENOUGH_S}
        kw = np.array([readings.get(interval, (np.nan, np.nan)) for interval in range(first, now)])
        return first, kw[:, 0], kw[:, 1]

    def recording(self, dial: Connector) -> Connector:
        """All that the link says passes through here."""

        @contextlib.asynccontextmanager
        async def recorded_dial(address: str) -> AsyncIterator[Connection]:
            async with dial(address) as wire:
                yield _Recorded(self, wire, address)

        return recorded_dial

    async def _write(self) -> None:
        async with self._pen:
            entries, messages = list(self._entries.values()), self._messages[:]
            try:
                await asyncio.to_thread(self._logbook.write, entries, messages)
            except OSError as error:
                if str(error) != self.trouble:
                    log.error("holding readings and messages in memory: %s", error)
                self.trouble = str(error)
                del self._messages[:-MOST_UNWRITTEN]
                return
            self.trouble = ""
            del self._messages[: len(messages)]
            for entry in entries:
                if self._entries.get(entry.tally.interval) is entry:
                    del self._entries[entry.tally.interval]


class _Recorded:
    def __init__(self, scribe: BufferedWriter, wire: Connection, address: str) -> None:
        self._scribe, self._wire, self._address = scribe, wire, address

    async def send(self, message: FromFarm) -> None:
        await self._scribe.note_sent(self._address, message)
        await self._wire.send(message)

    async def receive(self) -> ToFarm:
        return await self._wire.receive()


def in_plain(message: FromFarm) -> dict[str, Any]:
    """Every field, so that a new one shows up by itself. Masked numbers look random, so only their size."""
    fields: dict[str, Any] = {name: getattr(message, name) for name in message.__struct_fields__}
    if isinstance(message, Update):
        fields |= _plain(fields.pop("contribution"))
        fields["step"] = dict(zip(PARAMETERS, unpack(message.contribution.step).tolist(), strict=True))
        fields["peaks"] = unpack(message.contribution.peaks).tolist()
    if isinstance(message, MaskedShare | Sketch | MaskTotal):
        fields |= {
            name: f"[{len(data)} unreadable bytes]" for name, data in fields.items() if type(data) is bytes
        }
    return {name: _plain(value) for name, value in fields.items()}


def _plain(value: Any) -> Any:
    if hasattr(value, "__struct_fields__"):
        return {name: _plain(getattr(value, name)) for name in value.__struct_fields__}
    if isinstance(value, tuple):
        return [_plain(each) for each in value]
    return value.hex() if isinstance(value, bytes) else value
