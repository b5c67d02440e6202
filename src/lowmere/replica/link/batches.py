"""One end of the link between a worker and a relay: it sends messages in batches, and notices silence."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple, NoReturn

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES
from lowmere.replica.link.messages import ForRelay, LinkMessage, Write

BATCH_BYTES = 64 * 2**10  # A batch is handled without a break, so it must be short.
ITEM_BYTES = 32  # that each message counts for, beside its contents
MAX_BATCH_BYTES = 2 * MAX_COORDINATOR_MESSAGE_BYTES
CROWDED_BYTES = 2**20  # unsent, at which a relay stops reading from farms that send much
MAX_UNSENT_BYTES = 256 * 2**20  # at which the link is given up
LEAST_BEAT_S = 0.25
SILENT_BEATS = 5  # after which a link to another replica is given up
# Within a replica, a process that dies closes its links. So silence there most likely means a busy machine.
LOCAL_SILENT_BEATS = 30
# A link that keeps outliving silences is slow, and giving it up would move feeders and farms, and so slow it
# further. One pause shows nothing. So it may be silent SLOW_MARGIN times as long as the shortest of its last
# SLOW_SILENCES, while those are all within SLOW_BEATS.
SLOW_MARGIN, SLOW_SILENCES, SLOW_BEATS, MOST_SILENT_BEATS = 4, 3, 120, 60


class Wire(NamedTuple):
    """An ordered stream of binary messages. Both functions raise OSError once it is gone."""

    send: Callable[[bytes], Awaitable[None]]
    receive: Callable[[], Awaitable[bytes]]


class Link:
    """Sending never waits. Keep `run` going."""

    def __init__(self, wire: Wire, beat_s: float) -> None:
        self.beat_s = beat_s  # between signs of life, which are empty batches
        self.is_local = False  # Both ends are on one replica.
        self._wire = wire
        self._batch: list[LinkMessage] = []
        self._batch_bytes = self._unsent_bytes = self._silent_beats = 0
        self._beats = 0
        self._silences: deque[tuple[int, int]] = deque(maxlen=SLOW_SILENCES)  # each one's end and length
        self._sealed: deque[bytes] = deque()
        self._writes: dict[bytes, tuple[int, Write]] = {}  # in the batch, by frame, with their places
        self._last_place: dict[int, int] = {}  # in the batch, of each session's last frame
        self._has_work, self._has_room, self._has_ended = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._has_room.set()

    def send(self, message: LinkMessage, size_bytes: int = 0) -> None:
        """Queue a message, whose contents are about this large."""
        if self._has_ended.is_set():
            return
        self._batch.append(message)
        if isinstance(message, ForRelay):  # No later frame may overtake it, or a farm could answer too soon.
            self._writes.clear()
        self._batch_bytes += ITEM_BYTES + size_bytes
        self._has_work.set()
        if self._batch_bytes >= BATCH_BYTES:
            self._seal()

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

    async def wait_for_room(self) -> None:
        """Return once the link is not crowded, or has ended."""
        await self._has_room.wait()

    def close(self) -> None:
        """End the link, with anything that is unsent."""
        self._has_ended.set()
        self._has_room.set()

    async def run(self, hear: Callable[[LinkMessage], None]) -> None:
        """Give `hear` each message, until the link ends or falls silent. Raises Malformed."""
        bodies = self._listen(hear), self._speak(), self._beat(), self._has_ended.wait()
        tasks = [asyncio.create_task(_until_broken(body)) for body in bodies]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self.close()
            for task in tasks:
                task.cancel()
        for task in done:
            task.result()

    def _seal(self) -> None:
        self._sealed.append(data := encode(self._batch))
        self._batch, self._batch_bytes, self._writes, self._last_place = [], 0, {}, {}
        self._unsent_bytes += len(data)
        if self._unsent_bytes > MAX_UNSENT_BYTES:
            self.close()
        elif self._unsent_bytes > CROWDED_BYTES and not self._has_ended.is_set():
            self._has_room.clear()

    async def _listen(self, hear: Callable[[LinkMessage], None]) -> None:
        while True:
            data = await self._wire.receive()
            if SLOW_MARGIN * (missed := self._silent_beats - 1) > SILENT_BEATS:
                self._silences.append((self._beats, missed))
            self._silent_beats = 0
            for message in decode(data, list[LinkMessage]):
                if self._has_ended.is_set():
                    return
                hear(message)
            await asyncio.sleep(0)  # so that other links have their turn

    async def _speak(self) -> NoReturn:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            self._seal()
            while self._sealed:
                await self._wire.send(self._sealed[0])
                self._unsent_bytes -= len(self._sealed.popleft())
                if self._unsent_bytes <= CROWDED_BYTES:
                    self._has_room.set()

    def _allowed_beats(self) -> int:
        recent = [missed for ended, missed in self._silences if self._beats < ended + SLOW_BEATS]
        slow = min(SLOW_MARGIN * min(recent), MOST_SILENT_BEATS) if len(recent) == SLOW_SILENCES else 0
        return max(LOCAL_SILENT_BEATS if self.is_local else SILENT_BEATS, slow)

    async def _beat(self) -> None:
        """It counts its own beats and not the time, so a pause of this process ends no link."""
        while self._silent_beats < self._allowed_beats():
            self._beats += 1
            self._silent_beats += 1
            self._has_work.set()
            await asyncio.sleep(max(self.beat_s, LEAST_BEAT_S))


async def _until_broken(body: Awaitable[object]) -> None:
    with contextlib.suppress(OSError):
        await body
