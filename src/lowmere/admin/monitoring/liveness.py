"""Which workers are alive, for someone who looks only now and then, and so can't count their beats."""

import asyncio
import math
import time
from typing import NamedTuple

from lowmere.coordinator.heartbeat import DEAD_AFTER_BEATS, Heartbeat, fit_to_own
from lowmere.coordinator.placement import WorkerId
from lowmere.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.client import Client, Item, under


class _LastChange(NamedTuple):
    revision: int
    beat: Heartbeat
    offset_s: float  # its clock less ours, if the beat was new
    seen_s: float
    was_new: bool  # An old beat and a wrong clock look the same, until the next beat comes or doesn't.


class LivenessReader:
    def __init__(self) -> None:
        self._sightings: dict[str, _LastChange] = {}
        self._looked_s = -math.inf

    async def live(self, client: Client, beat_s: float) -> frozenset[WorkerId]:
        """It answers at once, unless it has to wait for a doubtful worker's next beat."""
        dead_after_s = DEAD_AFTER_BEATS * beat_s
        while True:
            (items,) = await client.read(under(layout.WORKERS))
            self._sightings = {item.key: self._sight(item, dead_after_s) for item in items}
            self._looked_s = now_s = time.monotonic()
            alive = [each for each in self._sightings.values() if now_s < each.seen_s + dead_after_s]
            if all(each.was_new for each in alive):
                return fit_to_own([(each.beat, each.offset_s) for each in alive])
            await asyncio.sleep(beat_s)

    def wall_s(self, seat: WorkerId) -> float:
        """The time by a worker's own wall clock, as its beats show it. Ours may differ by minutes."""
        offsets_s = (each.offset_s for each in self._sightings.values() if each.beat.seat == seat)
        return time.time() + next(offsets_s, 0.0)

    def _sight(self, item: Item, dead_after_s: float) -> _LastChange:
        if (last := self._sightings.get(item.key)) and last.revision == item.revision:
            return last
        beat, now_s = decode(item.value, Heartbeat), time.monotonic()
        offset_s = beat.wall_s - time.time()
        was_new = abs(offset_s) < dead_after_s or now_s < self._looked_s + dead_after_s
        return _LastChange(item.revision, beat, offset_s, now_s, was_new)
