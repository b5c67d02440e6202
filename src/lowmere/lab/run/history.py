"""What each farm really sent, received, saved and did, in its own order, for `lowmere verify`.

    history/host-N      one farm host's events, only ever appended to, each with a marker and a checksum
    history/large/HEX   a large message, once however many farms received it
    history/owners      when the runner first saw each owner, and what the feeders' meters read
    history/store       what the store still held when the run ended (store_records.py)

Only a farm's control steps and the messages of every tick are buffered, until its next event or the
interval's end, so a kill loses nothing else. A power cut may lose or tear a tail, and a full disk leaves a
hole. Bytes that are no event show a reader where.
Folders from separate machines are joined by copying one over the other.
"""

import hashlib
import os
import time
import zlib
from array import array
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, ClassVar, cast

from msgspec import Struct

from lowmere.client.connection import Connection, Connector
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.farm.machine import Dispatch, SiteReading
from lowmere.core.protocol.live_sum.messages import EntryPiece, TickFromFarm, TickTiming
from lowmere.core.protocol.messages import (
    Ack,
    FromFarm,
    Instruction,
    MaskedShare,
    MaskTotal,
    Pong,
    Signal,
    Sketch,
    ToFarm,
)
from lowmere.farm.config import FarmConfig
from lowmere.farm.state_file import StateFile
from lowmere.runtime.clock import Clock

HISTORY_FOLDER = "history"
LARGE = "large"
OWNERS = "owners"
STORE = "store"
_MARKER = b"\xf0LM\x0f"
_HOLE = b"\0"  # stands for events that could not be written
_REMEMBERED_SIGNALS = 1000  # An older one that comes again is stored again, under a new number.

TickMessage = TickFromFarm | EntryPiece
_EVERY_TICK = Signal, TickTiming, EntryPiece


class OnDisk(Struct, frozen=True, array_like=True):
    """What a farm's state file held at one moment."""

    outcome: str | None  # names a large message
    outlook_now: int | None
    keeper_answer: tuple[int, int, bytes]
    check_answer: tuple[int, int, bytes] = (0, 0, b"")
    absences: tuple[tuple[float, float], ...] = ()
    absorbs: float | None = None  # of the bids in that answer


class Event(Struct, frozen=True, array_like=True, tag=True):
    """The base of everything in a history file."""

    site_id: str
    wall_s: float  # may be hours out


class Booted(Event, frozen=True):
    """A farm's controller has started."""

    now_s: float
    replica_list: str  # as in its config
    disk: OnDisk
    readings_from: int = 0  # It has none from before this interval.


class Dialled(Event, frozen=True):
    """A farm has opened a connection, which later events name by number."""

    connection: int
    address: str


class Sent(Event, frozen=True):
    """A farm has sent a message. The event is written first, so the message may never have left."""

    connection: int
    message: bytes
    disk: OnDisk | None  # with the messages that vouch for it


class Received(Event, frozen=True):
    """A message has arrived, though a fault may yet keep it from the controller."""

    connection: int
    message: Any  # its bytes, or the name of a large one; msgspec has no such union


class Heard(Event, frozen=True):
    """A large message got past the faults, to the controller."""

    now_s: float
    message: str


class SignalSeen(Event, frozen=True):
    """A live signal has reached one of this host's farms for the first time. `Stepped` names it by number."""

    FORMAT: ClassVar[int] = 3

    now_s: float
    number: int  # begins again when the host does
    signal: Signal


class Synchronised(Event, frozen=True):
    """A pong got past the faults, to the controller."""

    now_s: float
    pong: Pong


class Stepped(Event, frozen=True):
    """Consecutive control steps of one interval, and the live loop's messages among them.

    A farm with no battery has no steps. The live sum's timings are left out, since a report names its tick.
    """

    first_s: float  # the first step's time; the rest follow at `STEP_S`
    stored_kwh: float  # before it
    battery_kw: bytes  # what the battery gave in each step: float32, compressed
    signals: bytes  # for each, the count of these steps before it and its number: uint32, compressed
    ticks: bytes = b""  # see `live_sum_ticks`

    def live_sum_ticks(self) -> list[tuple[int, TickMessage]]:
        """Each report and answer that it sent, and entry that it got, after the count of steps before it."""
        return decode(zlib.decompress(self.ticks), list[tuple[int, TickMessage]]) if self.ticks else []


class Dispatched(Event, frozen=True):
    """One interval's dispatch. It follows the interval's steps, and has their means."""

    interval: int
    reading: SiteReading  # with the charge at its start
    dispatch: Dispatch


class OwnerSeen(Event, frozen=True):
    """A worker holds a feeder under a new fence. It is the runner's event, and names no farm."""

    feeder_id: str
    fence: int


class MetersRead(Event, frozen=True):
    """The readings that a feeder's meters sent in one interval. It is the runner's event too."""

    feeder_id: str
    readings: list[tuple[str, float, float]]  # the meter's id, when it was taken, and kW


_FarmEvent = Booted | Dialled | Sent | Received | Heard | SignalSeen | Synchronised | Stepped | Dispatched
AnyEvent = OwnerSeen | MetersRead | _FarmEvent


class History:
    """One host's file, or with no host the runner's. With no folder, it records nothing."""

    def __init__(self, folder: str | None, host: int | None) -> None:
        self.folder = Path(folder) if folder else None
        self._names: dict[type, tuple[Instruction, str]] = {}  # the last of each kind
        self._signals: dict[Signal, int] = {}
        self._signal_numbers = count()
        self._is_whole = True  # since the last event that was written
        if self.folder:
            (self.folder / LARGE).mkdir(parents=True, exist_ok=True)
            name = OWNERS if host is None else f"host-{host}"
            self._file = os.open(self.folder / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def add(self, event: AnyEvent) -> None:
        """Append an event to the file."""
        if self.folder:
            data = encode(event)
            start = _MARKER if self._is_whole else _HOLE + _MARKER
            record = start + len(data).to_bytes(4) + zlib.crc32(data).to_bytes(4) + data
            try:
                self._is_whole = os.write(self._file, record) == len(record)
            except OSError:  # A full disk is a fault for the farm to meet, not its recorder.
                self._is_whole = False

    def number(self, signal: Signal, site_id: str, now_s: float) -> int:
        """The signal's number in this file, to which it is added if it is new."""
        if (number := self._signals.get(signal)) is None:
            if len(self._signals) >= _REMEMBERED_SIGNALS:
                self._signals.clear()
            number = self._signals[signal] = next(self._signal_numbers)
            self.add(SignalSeen(site_id, time.time(), now_s, number, signal))
        return number

    def name(self, message: Instruction) -> str:
        """The name of a large message, which is stored under that name if it is new."""
        last = self._names.get(type(message))
        if last and last[0] == message:
            return last[1]
        data = encode(message)
        name = name_of(data)
        if self.folder:
            path = self.folder / LARGE / name
            with suppress(OSError):
                if not path.exists() or path.stat().st_size != len(data):
                    draft = path.with_suffix(f".{os.getpid()}")
                    draft.write_bytes(data)
                    draft.replace(path)
        self._names[type(message)] = message, name
        return name


class HistoryRecorder:
    """Records one farm's events. Make it, or call `booted`, just before a controller reads the same disk."""

    def __init__(self, history: History, config: FarmConfig, clock: Clock) -> None:
        self._history, self._clock, self._site_id = history, clock, config.site.site_id
        self._disk = StateFile(Path(config.data_dir))
        self._connections = count()
        self._replica_list = config.replica_list
        self._first_step = 0.0, 0.0  # its time, and the charge before it
        self._steps_kw, self._signals = array("f"), array("I")
        self._ticks: list[tuple[int, TickMessage]] = []
        self.booted()

    def booted(self, readings_from: int = 0) -> None:
        """Record a start, and what the disk holds."""
        self._pong: Pong | None = None
        self._add(
            Booted(*self._stamp(), self._clock.now_s(), self._replica_list, self._on_disk(), readings_from)
        )

    def below_faults(self, dial: Connector) -> Connector:
        """`dial`, recording what really crosses the network."""

        @asynccontextmanager
        async def recorded(address: str) -> AsyncIterator[Connection]:
            async with dial(address) as connection:
                number = next(self._connections)
                self._add(Dialled(*self._stamp(), number, address))
                yield watched(connection, partial(self._sent, number), partial(self._received, number))

        return recorded if self._history.folder else dial

    def above_faults(self, dial: Connector) -> Connector:
        """`dial`, recording what gets past the injected faults to the controller."""

        @asynccontextmanager
        async def recorded(address: str) -> AsyncIterator[Connection]:
            async with dial(address) as connection:
                yield watched(connection, lambda _: None, self.heard)

        return recorded if self._history.folder else dial

    def stepped(self, now_s: float, stored_kwh: float, *battery_kw: float) -> None:
        """Control steps from `now_s`: the charge before the first, and what the battery gave in each.

        Call `dispatched` after an interval's last step. Signals and pongs are recorded by `above_faults`.
        """
        if not self._history.folder:
            return
        if not self._steps_kw:
            self._first_step = now_s, stored_kwh
        self._steps_kw.extend(battery_kw)

    def dispatched(self, interval: int, reading: SiteReading, dispatch: Dispatch) -> Dispatch:
        """Record an interval's dispatch, and return it."""
        self._add(Dispatched(*self._stamp(), interval, reading, dispatch))
        return dispatch

    async def sent_datagram(self, address: str, message: FromFarm) -> None:
        """Record what a datagram holds, before it is sealed."""
        if self._history.folder:
            self._sent(0, message)

    def _sent(self, connection: int, message: FromFarm) -> None:
        if isinstance(message, Sealed):
            return
        if isinstance(message, TickFromFarm):
            self._ticks.append((len(self._steps_kw), message))
            return
        disk = self._on_disk() if isinstance(message, Ack | MaskedShare | Sketch | MaskTotal) else None
        self._add(Sent(*self._stamp(), connection, encode(message), disk))

    def _received(self, connection: int, message: ToFarm) -> None:
        if isinstance(message, (Sealed, *_EVERY_TICK)):  # There are too many to keep twice.
            return
        kept = self._history.name(message) if isinstance(message, Instruction) else encode(message)
        self._add(Received(*self._stamp(), connection, kept))

    def heard(self, message: ToFarm) -> None:
        """Record a message that the controller is given."""
        if not self._history.folder:
            return
        now_s = self._clock.now_s()
        if isinstance(message, Signal):
            self._signals.extend((len(self._steps_kw), self._history.number(message, self._site_id, now_s)))
        elif isinstance(message, TickTiming):
            return
        elif isinstance(message, EntryPiece):
            self._ticks.append((len(self._steps_kw), message))
        elif isinstance(message, Pong) and message != self._pong:  # Each signal's datagram repeats it.
            self._pong = message
            self._add(Synchronised(*self._stamp(), now_s, message))
        elif isinstance(message, Instruction):
            self._add(Heard(*self._stamp(), now_s, self._history.name(message)))

    def _add(self, event: AnyEvent) -> None:
        """Buffered steps and signals go first, so that the file keeps the farm's own order."""
        self.flush()
        self._history.add(event)

    def flush(self) -> None:
        """Write the buffered steps, signals and ticks. An hour's last tick comes after its last dispatch."""
        if self._steps_kw or self._signals or self._ticks:
            parts = self._steps_kw.tobytes(), self._signals.tobytes(), encode(self._ticks)
            steps_kw, signals, ticks = (zlib.compress(part, 1) for part in parts)
            self._history.add(Stepped(*self._stamp(), *self._first_step, steps_kw, signals, ticks))
            del self._steps_kw[:], self._signals[:], self._ticks[:]

    def _on_disk(self) -> OnDisk:
        saved = self._disk.load()
        outcome = self._history.name(saved.outcome) if saved.outcome else None
        now = saved.outlook.now if saved.outlook else None
        absorbs = bids.absorbs if (bids := saved.bids.get(saved.check_answer[0])) else None
        return OnDisk(outcome, now, saved.keeper_answer, saved.check_answer, saved.absences, absorbs)

    def _stamp(self) -> tuple[str, float]:
        return self._site_id, time.time()


def watched(
    connection: Connection, on_send: Callable[[FromFarm], None], on_receive: Callable[[ToFarm], None]
) -> Connection:
    """The connection, with a callback before each message is sent and after each is received."""

    async def send(message: FromFarm) -> None:
        on_send(message)
        await connection.send(message)

    async def receive() -> ToFarm:
        on_receive(message := await connection.receive())
        return message

    return connection._replace(send=send, receive=receive)


def name_of(data: bytes) -> str:
    """The name under which these bytes are stored: the start of their SHA-256."""
    return hashlib.sha256(data).hexdigest()[:24]


def read_events(path: Path) -> Iterator[AnyEvent]:
    """The events in a history file, without any that are torn."""
    return (event for event in read_with_holes(path) if event is not None)


def read_with_holes(path: Path) -> Iterator[AnyEvent | None]:
    """The events in a history file, with None wherever some are torn or missing."""
    data, start, sound_end = path.read_bytes(), 0, 0
    while (start := data.find(_MARKER, start)) >= 0:
        end = start + 12 + int.from_bytes(data[start + 4 : start + 8])
        body = data[start + 12 : end]
        if body and zlib.crc32(body).to_bytes(4) == data[start + 8 : start + 12]:
            if sound_end < start:
                yield None
            yield decode(body, cast(type[AnyEvent], AnyEvent))
            start = sound_end = end
        else:
            start += 1
    if sound_end < len(data):
        yield None
