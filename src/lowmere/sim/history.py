"""What each farm really sent, received, saved and did, in its own order, for `lowmere verify`.

    history/host-N      one farm host's events, only ever appended to, each with a marker and a checksum
    history/large/HEX   a large message, once however many farms received it
    history/store       what the store still held when the run ended (last_look.py)

Nothing is buffered, so a kill loses nothing. A power cut may lose or tear a tail, which a reader skips.
Folders from separate machines are joined by copying one over the other.
"""

import hashlib
import os
import time
import zlib
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any, cast

from msgspec import Struct

from lowmere.clock import Clock
from lowmere.farm.config import FarmConfig
from lowmere.farm.disk import Disk
from lowmere.farm.link.wire import Dial, Wire
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.farm import Dispatch, Reading
from lowmere.protocol.messages import Ack, FromFarm, Instruction, Masks, ToFarm

HISTORY_FOLDER = "history"
LARGE = "large"
STORE = "store"
_MARKER = b"\xf0LM\x0f"


class OnDisk(Struct, frozen=True, array_like=True):
    outcome: str | None  # names a large message
    outlook_now: int | None
    kept: tuple[int, int, bytes]


class Event(Struct, frozen=True, array_like=True, tag=True):
    site_id: str
    wall_s: float  # may be hours out


class Booted(Event, frozen=True):
    now_s: float
    cluster_key: str
    disk: OnDisk


class Dialled(Event, frozen=True):
    connection: int
    address: str


class Sent(Event, frozen=True):
    """Written first, so the message may never have left."""

    connection: int
    message: bytes
    disk: OnDisk | None  # with the messages that vouch for it


class Received(Event, frozen=True):
    connection: int
    message: Any  # its bytes, or the name of a large one; msgspec has no such union


class Heard(Event, frozen=True):
    """A large message got past the faults, to the controller."""

    now_s: float
    message: str


class Dispatched(Event, frozen=True):
    interval: int
    reading: Reading
    dispatch: Dispatch


AnyEvent = Booted | Dialled | Sent | Received | Heard | Dispatched


class History:
    """One host's file. With no folder, it records nothing."""

    def __init__(self, folder: str | None, host: int) -> None:
        self.folder = Path(folder) if folder else None
        self._names: dict[type, tuple[Instruction, str]] = {}  # the last of each kind
        if self.folder:
            (self.folder / LARGE).mkdir(parents=True, exist_ok=True)
            self._file = os.open(self.folder / f"host-{host}", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def add(self, event: AnyEvent) -> None:
        if self.folder:
            data = encode(event)
            with suppress(OSError):  # A full disk is a fault for the farm to meet, not its recorder.
                os.write(self._file, _MARKER + len(data).to_bytes(4) + zlib.crc32(data).to_bytes(4) + data)

    def name(self, message: Instruction) -> str:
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


class Recorder:
    """One farm. Make it, or call `booted`, just before a controller, which reads the same disk."""

    def __init__(self, history: History, config: FarmConfig, clock: Clock) -> None:
        self._history, self._clock, self._site_id = history, clock, config.site.site_id
        self._disk = Disk(Path(config.data_dir))
        self._connections = count()
        self._cluster_key = config.cluster_key
        self.booted()

    def booted(self) -> None:
        self._history.add(Booted(*self._stamp(), self._clock.now_s(), self._cluster_key, self._on_disk()))

    def below_faults(self, dial: Dial) -> Dial:
        @asynccontextmanager
        async def recorded(address: str) -> AsyncIterator[Wire]:
            async with dial(address) as wire:
                number = next(self._connections)
                self._history.add(Dialled(*self._stamp(), number, address))
                yield _Watched(
                    wire, lambda sent: self._sent(number, sent), lambda got: self._received(number, got)
                )

        return recorded if self._history.folder else dial

    def above_faults(self, dial: Dial) -> Dial:
        @asynccontextmanager
        async def recorded(address: str) -> AsyncIterator[Wire]:
            async with dial(address) as wire:
                yield _Watched(wire, lambda _: None, self._heard)

        return recorded if self._history.folder else dial

    def dispatched(self, interval: int, reading: Reading, dispatch: Dispatch) -> Dispatch:
        self._history.add(Dispatched(*self._stamp(), interval, reading, dispatch))
        return dispatch

    def _sent(self, connection: int, message: FromFarm) -> None:
        disk = self._on_disk() if isinstance(message, Ack | Masks) else None
        self._history.add(Sent(*self._stamp(), connection, encode(message), disk))

    def _received(self, connection: int, message: ToFarm) -> None:
        kept = self._history.name(message) if isinstance(message, Instruction) else encode(message)
        self._history.add(Received(*self._stamp(), connection, kept))

    def _heard(self, message: ToFarm) -> None:
        if isinstance(message, Instruction):
            self._history.add(Heard(*self._stamp(), self._clock.now_s(), self._history.name(message)))

    def _on_disk(self) -> OnDisk:
        saved = self._disk.load()
        outcome = self._history.name(saved.outcome) if saved.outcome else None
        return OnDisk(outcome, saved.outlook.now if saved.outlook else None, saved.kept)

    def _stamp(self) -> tuple[str, float]:
        return self._site_id, time.time()


class _Watched:
    def __init__(
        self, wire: Wire, on_send: Callable[[FromFarm], None], on_receive: Callable[[ToFarm], None]
    ) -> None:
        self._wire, self._on_send, self._on_receive = wire, on_send, on_receive

    async def send(self, message: FromFarm) -> None:
        self._on_send(message)
        await self._wire.send(message)

    async def receive(self) -> ToFarm:
        message = await self._wire.receive()
        self._on_receive(message)
        return message


def name_of(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:24]


def read_events(path: Path) -> Iterator[AnyEvent]:
    data, start = path.read_bytes(), 0
    while (start := data.find(_MARKER, start)) >= 0:
        end = start + 12 + int.from_bytes(data[start + 4 : start + 8])
        body = data[start + 12 : end]
        if body and zlib.crc32(body).to_bytes(4) == data[start + 8 : start + 12]:
            yield decode(body, cast(type[AnyEvent], AnyEvent))
            start = end
        else:
            start += 1
