"""How many beats a peer may miss.

A peer that keeps outliving silences is slow. Giving it up would move its feeders and farms to others, and so
slow them too. One pause shows nothing. So it may be silent SLOW_MARGIN times as long as the shortest of its
SLOW_SILENCES longest silences within SLOW_BEATS.
"""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from lowmere.core.protocol.settings import Timings
from lowmere.replica.ownership.placement import WorkerId

SLOW_MARGIN, SLOW_SILENCES, SLOW_BEATS, MOST_SILENT_BEATS = 4, 3, 120, 60
LEAST_MISSED = 2  # beats, for a silence
# Round trips that grow by more than FULL_S show a full queue on the way. That drops packets, and TCP waits
# twice as long before each repeat, so the peer may then be silent for FULL_TRIPS times the excess.
FULL_S, FULL_TRIPS = 0.25, 32


def beats_behind_queue(queued_s: float, beat_s: float) -> float:
    """For how many beats a connection whose round trips have grown by `queued_s` may be silent."""
    return min(FULL_TRIPS * (queued_s - FULL_S) / beat_s, MOST_SILENT_BEATS) if queued_s > FULL_S else 0.0


class Patience:
    """One peer's recent silences, each as long as the beats that it missed. Times are the event loop's."""

    def __init__(self) -> None:
        self._silences: deque[tuple[float, float]] = deque(
            maxlen=SLOW_BEATS // LEAST_MISSED
        )  # each one's end and length

    def heard(self, missed: float) -> None:
        """Note a sign of life, after so many beats with none."""
        if missed >= LEAST_MISSED:
            self._silences.append((asyncio.get_running_loop().time(), missed))

    def beats(self, beat_s: float, usual: float) -> float:
        """After how many silent beats to give the peer up."""
        now_s = asyncio.get_running_loop().time()
        while self._silences and now_s >= self._silences[0][0] + SLOW_BEATS * beat_s:
            self._silences.popleft()
        if len(self._silences) < SLOW_SILENCES:
            return usual
        slow = SLOW_MARGIN * sorted(missed for _, missed in self._silences)[-SLOW_SILENCES]
        return max(usual, min(slow, MOST_SILENT_BEATS))


@dataclass
class _Seen:
    run: str
    revision: int  # of its last heartbeat
    at_s: float
    patience: Patience = field(default_factory=Patience)


class SlowWorkers:
    """Times other workers' heartbeats. It goes by the clock, since our own may be as slow as theirs."""

    def __init__(self) -> None:
        self.beat_s = Timings().beat_s
        self._seen: dict[str, _Seen] = {}  # by name

    def may_yet_beat(self, worker: WorkerId, revision: int) -> bool:
        """Whether a worker is slow, and its next heartbeat is not overdue. Call it with each of our own."""
        now_s = asyncio.get_running_loop().time()
        if not (seen := self._seen.get(worker.name)) or seen.run != worker.run:
            seen = self._seen[worker.name] = _Seen(worker.run, revision, now_s)
        if revision != seen.revision:
            seen.patience.heard((now_s - seen.at_s) / self.beat_s - 1)
            seen.revision, seen.at_s = revision, now_s
        return now_s - seen.at_s < self.beat_s * seen.patience.beats(self.beat_s, 0)
