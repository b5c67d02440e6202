"""Making up for a surge that no owner saw. Meters go on reading while no owner hears them.

So after a gap in the readings, the owner asks each meter for its mean over the interval so far. It never asks
about a time at which the farms' draws were summed, since the difference would show a missing farm (P5).
Time that nobody can account for counts at its worst, which only holds charging back: see `WorstDraw`.
"""

import math
from collections import deque
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

from lowmere.core.grid.samples import FeederSample
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.means import LONGEST_STEP_S, Intervals, MeasuredInterval
from lowmere.core.secagg.live.values import TICK_S

SURGE_S = 120.0  # Declared peaks are quarter-hours' means, so they say nothing of a surge that is this short.


class Gaps(NamedTuple):
    """When the draw was last read, and for how long it had gone unmeasured in that interval."""

    read_s: float = math.inf  # No gap comes before the first reading.
    unmeasured_s: float = 0.0

    def with_reading(self, now_s: float) -> "Gaps":
        """These gaps, and any that a reading at this time has ended. A reading stands for one tick."""
        since_s = now_s - self.read_s
        gap_s = min(since_s - TICK_S, now_s % INTERVAL_S) if since_s > LONGEST_STEP_S else 0.0
        return Gaps(now_s, gap_s + self.as_of(now_s))

    def as_of(self, now_s: float) -> float:
        """The unmeasured seconds, unless their interval has ended."""
        return self.unmeasured_s * (now_s // INTERVAL_S == self.read_s // INTERVAL_S)


class WorstDraw(NamedTuple):
    """The most that a feeder is taken to draw while nothing measures it."""

    surge_kw: float  # for the first SURGE_S of an interval's gaps
    lasting_kw: float  # for the rest: as if every farm were absent

    def excess_kw_s(self, unmeasured_s: float, cap_kw: float) -> float:
        """By how much so many seconds can have passed the cap. Any under it earn no credit."""
        surge_s = min(unmeasured_s, SURGE_S)
        excess_kw_s = (self.surge_kw - cap_kw) * surge_s
        return max(excess_kw_s + (self.lasting_kw - cap_kw) * (unmeasured_s - surge_s), excess_kw_s, 0.0)


class PastReadings:
    """A meter's own readings of the last interval's length."""

    def __init__(self) -> None:
        self.samples: deque[FeederSample] = deque()

    def note(self, sample: FeederSample) -> None:
        """Take a reading."""
        self.samples.append(sample)
        while abs(sample.taken_s - self.samples[0].taken_s) > INTERVAL_S:
            self.samples.popleft()

    def mean_since(self, since_s: float) -> tuple[float, float]:
        """The seconds that the readings since then cover, and their mean."""
        covered_s = total = 0.0
        for one, later in pairwise(sorted(each for each in self.samples if each.taken_s >= since_s)):
            if (step_s := later.taken_s - one.taken_s) <= LONGEST_STEP_S:
                covered_s, total = covered_s + step_s, total + one.kw * step_s
        return covered_s, total / covered_s if covered_s else 0.0


class MeterBackfill(Struct, dict=True, omit_defaults=True):
    """The owner's side: which meters to ask, and what they have answered since the last gap."""

    metered_since_s: float | None = None  # No sum of draws has been taken since.

    def __post_init__(self) -> None:
        self._read_s, self._interval = -math.inf, -1  # in which the last gap ended
        self._asked: set[str] = set()
        self._asked_s = 0.0  # over which they were asked for a mean
        self._answers: dict[str, tuple[float, float]] = {}  # the seconds covered, and the mean

    def note_reading(self, now_s: float) -> None:
        """Note that the meters have given a usable reading."""
        if self.metered_since_s is None or now_s < self.metered_since_s:
            self.metered_since_s, self._interval = now_s, -1
        elif now_s - self._read_s > LONGEST_STEP_S:
            self._interval, self._asked, self._answers = int(now_s // INTERVAL_S), set(), {}
        self._read_s = now_s

    def ask(self, now_s: float, meter_id: str) -> float:
        """Over how many last seconds this meter is to give its mean; 0 if it need not, or has been asked."""
        if self.metered_since_s is None or now_s // INTERVAL_S != self._interval or meter_id in self._asked:
            return 0.0
        self._asked.add(meter_id)
        self._asked_s = min(now_s % INTERVAL_S, now_s - self.metered_since_s)
        return self._asked_s

    def answer(self, meter_id: str, covered_s: float, kw: float) -> float:
        """Take the mean of a meter that was asked. Returns the most time that is still unmeasured."""
        if meter_id not in self._asked:
            return math.inf
        self._answers.setdefault(meter_id, (covered_s, kw))
        return max(self._asked_s - covered_s - LONGEST_STEP_S, 0.0)  # Its first reading may be one step late.

    def intervals(self, cap_kw: float, side: int) -> Intervals:
        """The import by the answers if `side` is 1, and the export if -1. Only two make any of it sure."""
        if not (answers := [(covered_s, kw) for covered_s, kw in self._answers.values() if covered_s]):
            return {}
        longest_s = max(covered_s for covered_s, _ in answers)
        # The time that one meter lacks counts as at the cap.
        flows_kw = [cap_kw + (side * kw - cap_kw) * s / longest_s for s, kw in answers]
        sure_kw, most_kw = min(flows_kw) * (len(flows_kw) > 1), max(flows_kw)
        bounds_kw = sure_kw, most_kw
        return {self._interval: MeasuredInterval(longest_s, sure_kw, cap_kw, *bounds_kw, *bounds_kw)}
