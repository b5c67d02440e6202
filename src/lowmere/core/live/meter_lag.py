"""Finds a delay that a feeder's meters share and don't state, as behind a gateway that dates old values anew.

Each change in the batteries' summed charging shows in the meters once that delay has passed. So every delay
is scored by the changes that the two have in common at that distance. journal/gain-check.md has the trials.
"""

import math
from collections import deque

from lowmere.core.secagg.live.values import TICK_S, SumReading

MOST_TICKS = 12
SKEW_TICKS = 1  # Sound meters can be this far behind, since they and the farms are not read at one instant.
LEAST_MOVE = 0.02  # of the cap: a smaller change is mostly noise
PLAIN_MOVE = 0.1  # of the cap: a larger change counts no more, since load may match it by chance
LEAST_SCORE = 3.0  # in such changes
FADE = 0.98  # of the scores, at each tick


class MeterLag:
    """The hidden delay that a feeder's meters are taken to have."""

    def __init__(self) -> None:
        self._ticks = 0
        self._scores = [0.0] * (MOST_TICKS + 1)  # by delay; negative if the meters move the other way
        self._sums: deque[SumReading] = deque(maxlen=MOST_TICKS + 2)  # newest first, with no tick missing
        self._meter_kw = 0.0
        self._scored_tick = 0

    @property
    def hidden_s(self) -> float:
        """By how much the meters' readings are older than they say."""
        return self._ticks * TICK_S

    def inherit(self, hidden_s: float) -> None:
        """Go on from the delay that the last owner had found."""
        if ticks := min(round(hidden_s / TICK_S), MOST_TICKS):
            self._ticks, self._scores[ticks] = ticks, LEAST_SCORE

    def match(self, reading: SumReading, meter_kw: float, cap_kw: float) -> SumReading | None:
        """Take a tick's sum and the meters' reading. Returns the sum of the moment that the meters show."""
        sums, moved, self._meter_kw = self._sums, (meter_kw - self._meter_kw) / cap_kw, meter_kw
        if sums and reading.tick != sums[0].tick + 1:
            sums.clear()
        sums.appendleft(reading)
        if abs(moved) > LEAST_MOVE:
            fade, self._scored_tick = FADE ** abs(reading.tick - self._scored_tick), reading.tick
            scores = self._scores = [fade * score for score in self._scores]
            for ticks in range(len(sums) - 1):
                charged = (sums[ticks].total_kw - sums[ticks + 1].total_kw) / cap_kw
                common = min(abs(moved), abs(charged), PLAIN_MOVE) / PLAIN_MOVE
                scores[ticks] += math.copysign(common**2, moved * charged)
            best = scores.index(max(scores))
            present = scores[max(self._ticks - SKEW_TICKS, 0) : self._ticks + SKEW_TICKS + 1]
            if best <= SKEW_TICKS and scores[best] > max(1.0, 2 * max(present)):
                self._ticks = 0  # One probe of their gain is enough to clear them.
            elif scores[best] > max(LEAST_SCORE, 2 * max(map(abs, present))):
                self._ticks = best
        return sums[self._ticks] if self._ticks < len(sums) else None
