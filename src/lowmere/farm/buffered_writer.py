"""Writes a running farm's database, so that the farm neither waits on the disk nor stops when it fails.

Until its records are written, they stay in memory and in `pending.py`'s file.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import AsyncIterator, Coroutine
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import asdict, replace

from lowmere.client.connection import Connection, Connector
from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.history import KEPT, UNSOUND
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.peaks import ALL_DAY
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.editions.messages import EditionWanted
from lowmere.core.protocol.live_sum.messages import PadStock, StockSketch, TickFromFarm, TickReport
from lowmere.core.protocol.messages import (
    FromFarm,
    HealthReport,
    Hello,
    MaskedShare,
    MaskTotal,
    Ping,
    Sketch,
    Update,
)
from lowmere.farm.database import LOCK_WAIT_S, FarmDatabase, SentMessage
from lowmere.farm.held_back import HeldInterval
from lowmere.farm.measured import ENOUGH_S, IntervalRecord
from lowmere.farm.pending import Pending, PendingFile
from lowmere.farm.repricing import GuessedSaving
from lowmere.learning.update import FORECASTER_WEIGHTS, PARAMETERS, forecaster_steps
from lowmere.runtime.clock import INTERVAL_S, Clock

log = logging.getLogger(__name__)

WRITE_S = 180.0  # seldom, to spare an SD card
SYNC_WAIT_S = 0.1  # for the pending file. A report of the live sum can't wait for longer.
SEND_WAIT_S = 0.5  # for a message's record to reach the disk
MOST_UNWRITTEN = 20_000  # entries, and messages


class BufferedWriter:
    """Holds readings and sent messages in memory, and writes them to a `FarmDatabase` in a thread."""

    def __init__(self, database: FarmDatabase, clock: Clock) -> None:
        self.trouble = ""  # with the last write
        self.outlook: RoundInputs | None = None  # whose prices settle the guesses
        self.tariff_id = ""  # of those prices
        self.guesses: list[GuessedSaving] = []  # that no write has taken yet
        self.held_back: dict[
            tuple[int, float], HeldInterval
        ] = {}  # likewise. It is only shown, so may be lost.
        self._database, self._clock = database, clock
        self._entries: dict[tuple[int, float], IntervalRecord] = {}  # by interval and first sample
        self._messages: list[SentMessage] = []
        self._tallies: dict[tuple[str, str], SentMessage] = {}  # by address and kind, since the last write
        self._lock = asyncio.Lock()
        self._writes: set[asyncio.Task[None]] = set()
        self._pending = PendingFile(database.path.parent)
        self._batch = ""  # that the pending file has
        self._next_sync: asyncio.Task[None] | None = None  # that has yet to take its copy of the records

    async def recover(self) -> None:
        """Write what an earlier run left pending. Call it before anything is noted."""
        if not (left := await asyncio.to_thread(self._pending.load)):
            return
        self._batch = left.batch
        if left.batch != await asyncio.to_thread(self._database.last_batch):
            self.guesses, self._messages = left.guesses, left.messages
            for entry in left.entries:
                self.note(entry)
            await self.write(LOCK_WAIT_S)

    def note(self, entry: IntervalRecord) -> None:
        """Hold the latest state of a part of an interval for the next write."""
        self._entries[entry.means[:2]] = entry
        if len(self._entries) > MOST_UNWRITTEN:
            del self._entries[next(iter(self._entries))]

    async def note_sent(self, address: str, message: Struct) -> bool:
        """Record a message, and say whether it may be sent: only once that record is on the disk.

        A greeting, health report or ping waits only briefly, or a bad disk would end the link. So do the
        live sum's messages of every tick, which share one record.
        """
        kind, size_bytes = type(message).__name__, len(encode(message))
        if isinstance(message, TickFromFarm):
            self._tally(address, message, size_bytes)
            await self.sync()
            return True
        sent = SentMessage(self._clock.now_s(), address, kind, size_bytes, in_plain(message))
        self._messages.append(sent)
        if isinstance(message, Ping | EditionWanted):
            await self.sync()
            return True
        await self.write(SEND_WAIT_S)
        if not isinstance(message, Hello | HealthReport) and any(each is sent for each in self._messages):
            try:
                await asyncio.to_thread(self._database.set_aside, sent)
            except OSError as error:
                log.error("not sending a %s, since it can't be recorded: %s", kind, error)
                return False
        return True

    async def write(self, wait_s: float | None = None) -> None:
        """Write what is held. The write outlasts `wait_s` or a cancelled caller, so none is repeated."""
        await asyncio.wait([self._started(self._write())], timeout=wait_s)

    async def sync(self) -> None:
        """Put what is held in the pending file. On a slow disk that goes on after this returns."""
        self._next_sync = self._next_sync or self._started(self._sync())
        await asyncio.wait([self._next_sync], timeout=SYNC_WAIT_S)

    async def keep_writing(self) -> None:
        """Write every WRITE_S. The control loop also writes as each interval ends."""
        while True:
            await asyncio.sleep(WRITE_S)
            await self.write()

    async def last_entries(self, interval: int, count: int) -> list[IntervalRecord]:
        """The last records up to `interval`, newest first; none if they can't be read."""
        with contextlib.suppress(OSError):  # The next write says why.
            return await asyncio.to_thread(self._database.last_entries, interval, count)
        return []

    def last_change_ns(self) -> int:
        """When the database's file last changed, by our write or by an import; 0 if unknown."""
        with contextlib.suppress(OSError):
            return self._database.path.stat().st_mtime_ns
        return 0

    async def history(self, now: int) -> tuple[int, Floats, Floats, bytes]:
        """The first interval, demand and solar until `now`, and the imports' mark. Raises OSError."""
        first = now - KEPT + 1
        async with self._lock:
            # First, so that an import in between is not taken for one that these readings hold.
            imports = await asyncio.to_thread(self._database.mark_of_imports)
            readings = await asyncio.to_thread(self._database.readings, first, now)
            unproved = await asyncio.to_thread(self._database.unproved, first, now)
            held = [entry for entry in reversed(self._entries.values()) if entry.means.covered_s >= ENOUGH_S]
            unproved |= {entry.means.interval for entry in self._entries.values() if entry.is_unproved}
        readings |= {entry.means.interval: entry.reading for entry in held}
        readings |= dict.fromkeys(unproved, UNSOUND)
        kw = np.array([readings.get(interval, (np.nan, np.nan)) for interval in range(first, now)])
        return first, kw[:, 0], kw[:, 1], imports

    async def draws_kw(self, span: range, shadow: bool) -> Floats:
        """The mean draw in each of these intervals, written or not; NaN where unknown. Raises OSError."""
        async with self._lock:
            draw_kw = await asyncio.to_thread(self._database.draws_kw, span, shadow)
            for entry in self._entries.values():
                interval, _, covered_s, mean, _ = entry.means
                if interval in span and covered_s >= ENOUGH_S and entry.is_billable:
                    battery_kw = mean.battery_kw * min(covered_s / INTERVAL_S, 1)
                    draw_kw[interval - span.start] = mean.demand_kw - mean.solar_kw + battery_kw
        return draw_kw

    def recording(self, dial: Connector) -> Connector:
        """A connector like `dial`, whose connections record every message that they send.

        A datagram's contents are recorded before it is sealed.
        """

        @contextlib.asynccontextmanager
        async def recorded_dial(address: str) -> AsyncIterator[Connection]:
            async with dial(address) as connection:

                async def send(message: FromFarm) -> None:
                    if isinstance(message, Sealed) or await self.note_sent(address, message):
                        await connection.send(message)

                yield connection._replace(send=send)

        return recorded_dial

    def _tally(self, address: str, message: TickFromFarm, size_bytes: int) -> None:
        key = address, type(message).__name__
        so_far = self._tallies.get(key) or SentMessage(self._clock.now_s(), *key, 0, {"messages": 0})
        contents = so_far.contents | {"messages": so_far.contents["messages"] + 1, "last_tick": message.tick}
        if isinstance(message, TickReport):
            contents["masked_values"] = contents.get("masked_values", 0) + len(message.shares)
            contents["highest_beyond"] = max(contents.get("highest_beyond", 0), message.beyond)
            contents["doubted"] = contents.get("doubted", 0) + message.is_doubted
        self._tallies[key] = replace(so_far, size_bytes=so_far.size_bytes + size_bytes, contents=contents)

    def _started(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._writes.add(task := asyncio.create_task(work))
        task.add_done_callback(self._writes.discard)
        return task

    async def _sync(self) -> None:
        async with self._lock:
            self._next_sync, messages = None, [*self._messages, *self._tallies.values()]
            pending = Pending(secrets.token_hex(8), list(self._entries.values()), self.guesses[:], messages)
            with contextlib.suppress(OSError):  # The next write of the logbook says what ails the disk.
                await asyncio.to_thread(self._pending.save, pending)
                self._batch = pending.batch

    async def _write(self) -> None:
        async with self._lock:
            self._messages += self._tallies.values()
            self._tallies.clear()
            entries, messages = list(self._entries.values()), self._messages[:]
            guesses, self.guesses = self.guesses, []
            held_back, self.held_back = self.held_back, {}
            try:
                await asyncio.to_thread(
                    self._database.write,
                    entries,
                    messages,
                    guesses,
                    self.outlook,
                    self._batch,
                    self.tariff_id,
                    list(held_back.values()),
                )
            except OSError as error:
                self.guesses[:0] = guesses[-MOST_UNWRITTEN:]
                if str(error) != self.trouble:
                    log.error("holding readings and messages in memory: %s", error)
                self.trouble = str(error)
                del self._messages[:-MOST_UNWRITTEN]
                return
            self.trouble = ""
            del self._messages[: len(messages)]
            for entry in entries:
                if self._entries.get(entry.means[:2]) is entry:
                    del self._entries[entry.means[:2]]


def in_plain(message: Struct) -> dict[str, Any]:
    """A message's fields as JSON values. Masked numbers look random, so only their size is given."""
    fields: dict[str, Any] = {name: getattr(message, name) for name in message.__struct_fields__}
    if isinstance(message, Update):
        fields |= _plain(fields.pop("contribution"))
        fields["step"] = dict(zip(PARAMETERS, unpack(message.contribution.step).tolist(), strict=True))
        (step,) = forecaster_steps([message.contribution]).round(3).tolist()
        fields["forecaster_step"] = dict(zip(FORECASTER_WEIGHTS, step, strict=True))
        fields["peaks"] = unpack(message.contribution.peaks).tolist()
        for flag in "curtails", "holds_parts", "is_shadow", "lacks_saving":
            fields[flag] = getattr(message.contribution, flag) is True
        fields["gap_end"] = message.contribution.gap_end or 0
        fields["imports"] = message.contribution.imports or 0
        fields["sun_hours"] = list(message.contribution.sun_hours or ALL_DAY)
    if isinstance(message, MaskedShare):
        gaps = asdict(fields.pop("gaps"))
        fields |= {name: each if isinstance(each, int) else list(each) for name, each in gaps.items()}
    if isinstance(message, PadStock):
        fields |= asdict(fields.pop("pads"))
    if isinstance(message, MaskedShare | Sketch | MaskTotal | PadStock | StockSketch):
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
