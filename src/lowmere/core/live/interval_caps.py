"""The caps of a whole quarter-hour, whether or not its flow was measured.

A cap may change every 5 minutes, and be set or cancelled at any moment. Its schedule gives the time ahead and
any gap in the readings. The rest is recorded as it passes, since the schedule forgets a cancelled cap.
"""

import math
from collections.abc import Container

from msgspec import Struct

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.constraint import Constraint
from lowmere.core.live.means import LONGEST_STEP_S


class IntervalCaps(Struct, omit_defaults=True):
    """Integrates one constraint's cap over each interval."""

    means_kw: dict[int, float] = {}  # by recent interval; the running one's goes on by the schedule
    noted_s: float = -math.inf
    passed_kw_s: float = 0.0  # from the start of that moment's interval until it
    lowest_in_gaps_kw: float = math.inf  # in the same time

    def note(self, now_s: float, constraint: Constraint, kept: Container[int]) -> None:
        """Call it at each reading, with the intervals whose means are still kept."""
        interval, from_s = int(now_s // INTERVAL_S), self._known_until_s(now_s)
        if from_s != self.noted_s:
            self.lowest_in_gaps_kw = math.inf
        if now_s - self.noted_s > LONGEST_STEP_S:
            caps_kw = (kw for _, kw in constraint.steps(from_s, now_s))
            self.lowest_in_gaps_kw = min([self.lowest_in_gaps_kw, *caps_kw])
        self.passed_kw_s, self.noted_s = self._until_kw_s(now_s, constraint), float(now_s)
        if interval not in self.means_kw:
            self.means_kw = {at: kw for at, kw in self.means_kw.items() if at in kept or at == interval - 1}
        self.means_kw[interval] = self.whole_kw(now_s, constraint)

    def so_far_kw(self, now_s: float, constraint: Constraint) -> float:
        """The mean cap from this interval's start until now."""
        into_s = now_s % INTERVAL_S
        return self._until_kw_s(now_s, constraint) / into_s if into_s else constraint.cap_kw(now_s)

    def whole_kw(self, now_s: float, constraint: Constraint) -> float:
        """The cap on this interval's mean."""
        ahead_kw_s = sum(lasts_s * kw for lasts_s, kw in constraint.steps_ahead(now_s))
        return float(self._until_kw_s(now_s, constraint) + ahead_kw_s) / INTERVAL_S

    def in_gaps_kw(self, now_s: float, constraint: Constraint) -> float:
        """The lowest cap in this interval's unmeasured time, or the present one if that is lower."""
        is_known = self._known_until_s(now_s) == self.noted_s
        return min(self.lowest_in_gaps_kw if is_known else math.inf, constraint.cap_kw(now_s))

    def _known_until_s(self, now_s: float) -> float:
        """The last reading of this interval, or its start if there is none or the clock has gone back."""
        start_s = now_s - now_s % INTERVAL_S
        return self.noted_s if start_s <= self.noted_s <= now_s else start_s

    def _until_kw_s(self, now_s: float, constraint: Constraint) -> float:
        from_s = self._known_until_s(now_s)
        since_kw_s = sum(lasts_s * kw for lasts_s, kw in constraint.steps(from_s, now_s))
        return float(self.passed_kw_s * (from_s == self.noted_s) + since_kw_s)
