"""One end of the link between a worker and a relay: it sends messages in batches, and notices silence.

It reads all that has come, and passes on at once what ticks need. The rest waits, and gets a short slice of
each turn of the event loop. So no tick waits behind greetings, deals or a round.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple, NoReturn

from lowmere.core.protocol.codec import encode, reader
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES
from lowmere.replica.link.messages import ForRelay, LinkMessage, Write, is_urgent
from lowmere.replica.ownership.patience import Patience, beats_behind_queue
from lowmere.runtime.tcp_info import TcpInfo
from lowmere.runtime.timers import until_multiple_s

BATCH_BYTES = 64 * 2**10
SLICE_MESSAGES, SLICE_S = 32, 0.002  # at most, of those that can wait, in one turn of the event loop
URGENT_SLICE_S = 0.01  # of the others, so that heartbeats go on though ticks alone are too much
MOST_UNHEARD_BYTES = 16 * 2**20  # of those that can wait, at which it stops reading
ITEM_BYTES = 32  # that each message counts for, beside its contents
MAX_BATCH_BYTES = 2 * MAX_COORDINATOR_MESSAGE_BYTES
CROWDED_BYTES = 2**20  # unsent, at which a relay stops reading from farms that send much
MAX_UNSENT_BYTES = 256 * 2**20  # at which the link is given up
LEAST_BEAT_S = 0.25
SILENT_BEATS = 5  # after which a link to another replica is given up
# Within a replica, a process that dies closes its links. So silence there most likely means a busy machine.
LOCAL_SILENT_BEATS = 30
LOCAL_SPACING = 4  # beats from one sign of life to the next, which is then often enough
_read_batch: Callable[[bytes], list[LinkMessage]] = reader(list[LinkMessage])
_NO_MESSAGES = encode([])


class Wire(NamedTuple):
    """An ordered stream of binary messages. Both functions raise OSError once it is gone."""

    send: Callable[[bytes], Awaitable[None]]
    receive: Callable[[], Awaitable[bytes]]
    tcp_info: Callable[[], TcpInfo | None] = lambda: None


class _Backlog:
    """The messages that have come and can wait, in order."""

    def __init__(self) -> None:
        self._batches: deque[tuple[deque[LinkMessage], int]] = deque()  # each with its bytes
        self._bytes = 0
        self._has_work, self._has_room = asyncio.Event(), asyncio.Event()

    def __bool__(self) -> bool:
        return bool(self._batches)

    async def add(self, messages: deque[LinkMessage], size_bytes: int) -> None:
        """Returns once there is room for more."""
        self._batches.append((messages, size_bytes))
        self._bytes += size_bytes
        self._has_work.set()
        while self._bytes > MOST_UNHEARD_BYTES:
            self._has_room.clear()
            await self._has_room.wait()

    async def run(self, hear: Callable[[LinkMessage], None]) -> NoReturn:
        while True:
            await self._has_work.wait()
            self._hear_slice(hear)
            self._has_room.set()
            if self._batches:
                await asyncio.sleep(0)
            else:
                self._has_work.clear()

    def _hear_slice(self, hear: Callable[[LinkMessage], None]) -> None:
        until_s = time.monotonic() + SLICE_S
        for _ in range(SLICE_MESSAGES):
            messages, size_bytes = self._batches[0]
            hear(messages.popleft())
            if not messages:
                self._batches.popleft()
                self._bytes -= size_bytes
            if not self._batches or time.monotonic() >= until_s:
                return


class Link:
    """Sending never waits. Keep `run` going."""

    def __init__(self, wire: Wire, beat_s: float) -> None:
        self.beat_s = beat_s  # between signs of life, which are empty batches
        self.is_local = False  # Both ends are on one replica.
        # If set, ticks' messages call it, and wait for `send_paced`.
        self.on_paced: Callable[[], None] | None = None
        self._wire = wire
        self._has_paced = False
        self._batch: list[LinkMessage] = []
        self._batch_bytes = self._unsent_bytes = self._beats = self._silent_beats = 0
        self._info: TcpInfo | None = None  # at the last beat, if the link was quiet
        self.patience = Patience()  # Give it that of the last link between the same two processes.
        self._sealed: deque[bytes] = deque()
        self._writes: dict[bytes, tuple[int, Write]] = {}  # in the batch, by frame, with their places
        self._last_place: dict[int, int] = {}  # in the batch, of each session's last frame
        self._has_work, self._has_room, self._has_ended = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._has_room.set()
        self._backlog = _Backlog()

    def send(self, message: LinkMessage, size_bytes: int = 0, *, can_wait: bool = False) -> None:
        """Queue a message of about this size. One that `can_wait` goes with the next, or with a beat."""
        if self._has_ended.is_set():
            return
        self._batch.append(message)
        if isinstance(message, ForRelay):  # No later frame may overtake it, or a farm could answer too soon.
            self._writes.clear()
        self._batch_bytes += ITEM_BYTES + size_bytes
        if self._batch_bytes >= BATCH_BYTES:
            self._seal()
        if self._sealed or not (can_wait or (self.on_paced and is_urgent(message))):
            self._has_work.set()
        elif self.on_paced and not (can_wait or self._has_paced):
            self._has_paced = True
            self.on_paced()

    def send_paced(self) -> None:
        """Send now any of ticks' messages that are waiting."""
        if self._has_paced:
            self._has_work.set()

    def write(self, session: int, framed: bytes) -> None:
        """Queue a frame for a session's peer. Equal frames cross the link once, if that reorders nothing."""
        place, write = self._writes.get(framed, (-1, None))
        if write and place > self._last_place.get(session, -1):
            self._last_place[session] = place
            write.sessions.append(session)
        elif not self._has_ended.is_set():
            if self._batch_bytes >= BATCH_BYTES:  # Not after the frame: a long one may have more recipients.
                self._seal()
            place, write = len(self._batch), Write([session], framed)
            self._writes[framed], self._last_place[session] = (place, write), place
            self._batch.append(write)
            self._batch_bytes += ITEM_BYTES + len(framed)
            self._has_work.set()

    @property
    def is_crowded(self) -> bool:
        """Whether much is waiting to be sent."""
        return not self._has_room.is_set()

    @property
    def is_behind(self) -> bool:
        """Whether messages that have come are waiting to be heard."""
        return bool(self._backlog)

    async def wait_for_room(self) -> None:
        """Return once the link is not crowded, or has ended."""
        await self._has_room.wait()

    def close(self) -> None:
        """End the link, with anything that is unsent."""
        self._has_ended.set()
        self._has_room.set()

    async def run(
        self,
        hear: Callable[[LinkMessage], None],
        is_of_meter: Callable[[LinkMessage], bool] = lambda _: False,
    ) -> None:
        """Give `hear` each message, until the link ends or falls silent. Raises Malformed.

        Ticks need meters' readings too, but only the hearer knows which sessions are meters'.
        """

        def hear_unless_ended(message: LinkMessage) -> None:
            if not self._has_ended.is_set():
                hear(message)

        hearing = self._listen(hear_unless_ended, is_of_meter), self._backlog.run(hear_unless_ended)
        bodies = *hearing, self._speak(), self._has_ended.wait()
        tasks = [asyncio.create_task(_until_broken(body)) for body in bodies]
        self._next_beat = asyncio.get_running_loop().call_soon(self._beat)
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self.close()
            self._next_beat.cancel()
            for task in tasks:
                task.cancel()
        for task in done:
            task.result()

    def _seal(self) -> None:
        self._sealed.append(data := encode(self._batch) if self._batch else _NO_MESSAGES)
        self._batch, self._batch_bytes, self._writes, self._last_place = [], 0, {}, {}
        self._unsent_bytes += len(data)
        if self._unsent_bytes > MAX_UNSENT_BYTES:
            self.close()
        elif self._unsent_bytes > CROWDED_BYTES and not self._has_ended.is_set():
            self._has_room.clear()

    async def _listen(
        self, hear: Callable[[LinkMessage], None], is_of_meter: Callable[[LinkMessage], bool]
    ) -> NoReturn:
        spent_s = 0.0  # since it last let other work run
        while True:
            data = await self._wire.receive()
            self._note_heard()
            if data == _NO_MESSAGES:
                continue
            later: deque[LinkMessage] = deque()
            until_s = time.monotonic() + URGENT_SLICE_S - spent_s
            for message in _read_batch(data):
                if not (is_urgent(message) or is_of_meter(message)):
                    later.append(message)
                    continue
                hear(message)
                if time.monotonic() > until_s:
                    await asyncio.sleep(0)
                    self._silent_beats, until_s = 0, time.monotonic() + URGENT_SLICE_S
            spent_s = time.monotonic() + URGENT_SLICE_S - until_s
            if later:
                await self._backlog.add(later, len(data))

    async def _speak(self) -> NoReturn:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            self._has_paced = False
            self._seal()
            while self._sealed:
                await self._wire.send(self._sealed[0])
                self._unsent_bytes -= len(self._sealed.popleft())
                if self._unsent_bytes <= CROWDED_BYTES:
                    self._has_room.set()

    @property
    def _is_quiet(self) -> bool:
        """Whether a sign of life is overdue."""
        return self._silent_beats > (LOCAL_SPACING if self.is_local else 0)

    def _note_heard(self) -> None:
        self.patience.heard(self._silent_beats - 1)
        self._silent_beats = 0

    def _allowed_beats(self, info: TcpInfo | None) -> float:
        usual = self.patience.beats(self.beat_s, LOCAL_SILENT_BEATS if self.is_local else SILENT_BEATS)
        return max(usual, beats_behind_queue(info.queued_s, self.beat_s)) if info else usual

    def _beat(self) -> None:
        """It counts its own beats and not the time, so a pause of this process ends no link."""
        before, self._info = self._info, self._wire.tcp_info() if self._is_quiet else None
        if before and self._info and self._info.data_packets_in != before.data_packets_in:
            self._note_heard()  # On a full link a long batch takes many beats.
        if self._silent_beats >= SILENT_BEATS and self._silent_beats >= self._allowed_beats(self._info):
            self.patience.heard(self._silent_beats)
            self.close()
            return
        if self._batch or not (self.is_local and self._beats % LOCAL_SPACING):
            self._has_work.set()
        self._silent_beats, self._beats = self._silent_beats + 1, self._beats + 1
        self._next_beat = asyncio.get_running_loop().call_later(
            until_multiple_s(max(self.beat_s, LEAST_BEAT_S)), self._beat
        )


async def _until_broken(body: Awaitable[object]) -> None:
    with contextlib.suppress(OSError):
        await body
