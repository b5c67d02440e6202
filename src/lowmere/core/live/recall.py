"""Making up for a surge that no owner saw. Meters go on reading while no owner hears them.

So after a gap in the readings, the owner asks each meter for its mean over the interval so far. It never asks
about a time at which the farms' draws were summed, since the difference would show a missing farm (P5).
Where the sum steers, a gap counts at the most that the feeder can draw, which only holds charging back.
"""

import math
from collections import deque
from itertools import pairwise
from typing import NamedTuple

from lowmere.core.grid.samples import FeederSample
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.means import LONGEST_STEP_S, Intervals, MeasuredInterval

STANDS_S = 60.0  # a sum, if none follows. An ordinary takeover is shorter, and must cost little charging.


class SumGaps(NamedTuple):
    """When a sum of draws was last taken, and for how long its interval had been without one."""

    summed_s: float
    unsummed_s: float = 0.0

    def with_sum(self, now_s: float) -> "SumGaps":
        """These gaps, and any that a sum at this time has ended."""
        gap_s = min(max(now_s - self.summed_s - STANDS_S, 0.0), now_s % INTERVAL_S)
        return SumGaps(now_s, gap_s + self.unsummed_s * (now_s // INTERVAL_S == self.summed_s // INTERVAL_S))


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


class Recall:
    """The owner's side: which meters to ask, and what they have answered since the last gap."""

    def __init__(self) -> None:
        self.metered_since_s: float | None = None  # No sum of draws has been taken since.
        self.gaps: SumGaps | None = None  # while such sums are taken
        self._read_s, self._interval = -math.inf, -1  # in which the last gap ended
        self._asked: set[str] = set()
        self._answers: dict[str, tuple[float, float]] = {}  # the seconds covered, and the mean

    def note_reading(self, now_s: float) -> None:
        """Note that the meters have given a usable reading."""
        if self.metered_since_s is None or now_s < self.metered_since_s:
            self.metered_since_s, self._interval = now_s, -1
        elif now_s - self._read_s > LONGEST_STEP_S:
            self._interval, self._asked, self._answers = int(now_s // INTERVAL_S), set(), {}
        self._read_s, self.gaps = now_s, None

    def note_sum(self, now_s: float) -> None:
        """Note that the farms' draws have been summed."""
        self.metered_since_s, self.gaps = None, (self.gaps or SumGaps(now_s)).with_sum(float(now_s))

    def unmeasured_kw_s(self, excess_kw: float) -> float:
        """What this interval's gaps between sums add, if the flow was so far over the cap in them."""
        return max(excess_kw, 0.0) * self.gaps.unsummed_s if self.gaps else 0.0

    def ask(self, now_s: float, meter_id: str) -> float:
        """Over how many last seconds this meter is to give its mean; 0 if it need not, or has been asked."""
        if self.metered_since_s is None or now_s // INTERVAL_S != self._interval or meter_id in self._asked:
            return 0.0
        self._asked.add(meter_id)
        return min(now_s % INTERVAL_S, now_s - self.metered_since_s)

    def answer(self, meter_id: str, covered_s: float, kw: float) -> None:
        """Take the mean of a meter that was asked."""
        if meter_id in self._asked and covered_s:
            self._answers.setdefault(meter_id, (covered_s, kw))

    def intervals(self, cap_kw: float, side: int) -> Intervals:
        """The import by the answers if `side` is 1, and the export if -1. Only two make any of it sure."""
        if not self._answers:
            return {}
        longest_s = max(covered_s for covered_s, _ in self._answers.values())
        # The time that one meter lacks counts as at the cap.
        flows_kw = [cap_kw + (side * kw - cap_kw) * s / longest_s for s, kw in self._answers.values()]
        sure_kw, most_kw = min(flows_kw) * (len(flows_kw) > 1), max(flows_kw)
        bounds_kw = sure_kw, most_kw
        return {self._interval: MeasuredInterval(longest_s, sure_kw, cap_kw, *bounds_kw, *bounds_kw)}
