"""When an owner's ticks begin, and how long each waits for its reports. Times are the owner's uptime."""

import math
import statistics
from collections.abc import Callable, Iterable

from lowmere.core.secagg.live.values import TICK_S

REPORT_WAIT_S = 1.0  # A tick closes sooner if every farm has reported.
# Once only this part is missing, it waits so long, unless one of them needed longer in the last tick.
LAST_FEW, BRIEF_S = 0.02, 0.1
BRANCH_WAIT_S = 4.0  # for a branch that lacks a few reports. By then their farms have repeated them.
EARLY_S = 0.25  # by which a report may beat our own timer


class TickClock:
    """Numbers the ticks. Farms keep them going between owners, so no wall clock may."""

    def __init__(self, tick: int, began_s: float) -> None:
        self.tick, self.began_s = tick, began_s  # the one that is running

    @classmethod
    def of_reports(cls, now_s: float, arrivals: Iterable[tuple[int, float]]) -> "TickClock":
        """The clock that most farms keep, given each one's last tick and when that report arrived."""
        tick, began_s = _median(list(arrivals))
        clock = cls(tick, began_s)
        clock.count(now_s)
        return clock

    @property
    def next_s(self) -> float:
        """When the next tick begins."""
        return self.began_s + TICK_S

    def count(self, now_s: float) -> None:
        """Count every tick that has begun, so that a report's age stays true across a pause."""
        ticks = max(int((now_s - self.began_s) // TICK_S), int(now_s >= self.next_s))
        self.tick, self.began_s = self.tick + ticks, self.began_s + ticks * TICK_S


def _median(arrivals: list[tuple[int, float]]) -> tuple[int, float]:
    """The middle arrival, by when its farm's ticks begin. Ticks are large, so it takes differences."""
    base = statistics.median_low(tick for tick, _ in arrivals)
    return sorted(arrivals, key=lambda each: each[1] - (each[0] - base) * TICK_S)[len(arrivals) // 2]


class ReportWait:
    """Says when to close a tick: soon after most farms have reported, and REPORT_WAIT_S at the latest."""

    def __init__(self) -> None:
        self.due_s, self._is_open, self.is_held = math.inf, False, False
        self.awaited: set[str] = set()
        self._few = 0.0
        self._until_s = self._brief_until_s = math.inf  # the end of the wait; and of that for the last few
        # The farms whose reports came after that, but in time: in this tick, and in the last.
        self._slow: set[str] = set()
        self._were_slow: set[str] = set()

    def begin(self, until_s: float, awaited: set[str]) -> None:
        """Wait for these farms' reports of a new tick."""
        self.due_s, self._until_s, self._is_open, self.is_held = until_s, until_s, True, False
        self.awaited, self._few = awaited, LAST_FEW * len(awaited)
        self._brief_until_s, self._were_slow, self._slow = math.inf, self._slow, set()

    def came(self, now_s: float, site_ids: list[str], can_sum_every_section: Callable[[], bool]) -> None:
        """Stop waiting for these farms."""
        if self._brief_until_s < now_s <= self._until_s:
            self._slow.update(site_ids)
        was_waiting = bool(self.awaited)
        self.awaited.difference_update(site_ids)
        if not self._is_open:
            return
        if was_waiting and max(len(self.awaited), 1) <= self._few:
            self._brief_until_s = min(self._brief_until_s, now_s + BRIEF_S)
        if not self.awaited:  # Reports that nobody awaited come in bunches.
            self.due_s = min(self.due_s, now_s if was_waiting else now_s + BRIEF_S)
        elif self._brief_until_s < self.due_s and self.awaited.isdisjoint(self._were_slow):
            self.due_s = self._brief_until_s if can_sum_every_section() else self.due_s

    def go_on(self, now_s: float) -> None:
        """Wait for more reports, since there are too few for a sum."""
        self.due_s = now_s + REPORT_WAIT_S if self.awaited else math.inf

    def look_again(self, now_s: float) -> None:
        """Try once more to close a tick that has waited for all its reports in vain."""
        if self._is_open and self.due_s == math.inf:
            self.due_s = now_s

    def hold(self) -> None:
        """The tick is ready to close, but waits for the relays."""
        self.due_s, self.is_held = math.inf, True

    def resume(self, now_s: float) -> None:
        """Try once more to close a tick that is held."""
        if self.is_held:
            self.due_s, self.is_held = now_s, False

    def end(self) -> None:
        """Wait no more in this tick."""
        self.due_s, self._is_open, self.is_held = math.inf, False, False
