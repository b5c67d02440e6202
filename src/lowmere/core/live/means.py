"""A feeder's measured mean draw in each recent quarter-hour, and the alarm for one that was over the cap."""

import math
from typing import NamedTuple

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S

COVERED = 0.8  # of an interval: with fewer readings its mean is unknown
HOLD_S = 20.0  # the longest that a reading stands for
EXPORT = "export"  # the name of that constraint. A branch's is "branch ID".
KEPT_INTERVALS = 2 * INTERVALS_PER_HOUR


class MeasuredInterval(NamedTuple):
    """The readings of one interval, so far."""

    covered_s: float
    mean_kw: float
    cap_kw: float  # its mean over the same time, since a cap may be set or cancelled at any moment
    disputed_kw: float = 0.0  # of `mean_kw`: what a lower meter did not show, or a sum may overstate
    unseen_kw: float = 0.0  # on top of `mean_kw`: what was reserved for load that a sum lacks

    @property
    def is_covered(self) -> bool:
        """Whether there were enough for its mean to count as known."""
        return self.covered_s >= COVERED * INTERVAL_S

    def is_breach(self, is_metered: bool) -> bool:
        """Whether its mean was over the cap: by the higher meter, or by the least that a sum stands for."""
        return self.mean_kw - (0.0 if is_metered else self.disputed_kw) > self.cap_kw

    def plus(self, more: "MeasuredInterval") -> "MeasuredInterval":
        """These readings and more of the same interval, together."""
        part = more.covered_s / (self.covered_s + more.covered_s)
        return MeasuredInterval(
            self.covered_s + more.covered_s,
            *(old + (new - old) * part for old, new in zip(self[1:], more[1:], strict=True)),
        )


class IntervalMeans:
    """Integrates the draw. Each reading stands until the next, or to the end of its interval."""

    def __init__(self) -> None:
        self.intervals: dict[int, MeasuredInterval] = {}
        self._held_s, self._held = -math.inf, (0.0, 0.0, 0.0, 0.0)

    def note(
        self, now_s: float, draw_kw: float, cap_kw: float, disputed_kw: float, unseen_kw: float = 0.0
    ) -> None:
        """Take the draw as it is known from now on."""
        if now_s > self._held_s > -math.inf:
            interval, into_s = divmod(self._held_s, INTERVAL_S)
            seconds = min(now_s - self._held_s, HOLD_S, INTERVAL_S - into_s)
            self.add(int(interval), MeasuredInterval(seconds, *self._held))
        self._held_s, self._held = now_s, (draw_kw, cap_kw, disputed_kw, unseen_kw)

    def add(self, interval: int, more: MeasuredInterval) -> None:
        """Add to an interval, unless it is full or has ended, as under a last owner whose clock was ahead."""
        if not (so_far := self.intervals.get(interval)):
            self.intervals[interval] = more
            for old in sorted(self.intervals, key=lambda each: abs(each - interval))[KEPT_INTERVALS:]:
                del self.intervals[old]  # by distance, since the clock may have jumped either way
        elif so_far.covered_s < INTERVAL_S and not (so_far.is_covered and interval + 1 in self.intervals):
            self.intervals[interval] = so_far.plus(more)

    def last_hour(self, now: int) -> dict[int, MeasuredInterval]:
        """The four intervals before `now`, oldest first, but for those with too few readings."""
        return _last_hour(self.intervals, now)


def breach_alarm(start_s: float, mean_kw: float, cap_kw: float, disputed_kw: float) -> Alarm:
    """The alarm for an interval whose mean was over the cap, if only by the higher of two figures."""
    hours, minutes = divmod(int(start_s) // 60 % (24 * 60), 60)
    start, lower_kw = f"from {hours:02}:{minutes:02} the measured mean was", mean_kw - disputed_kw
    if lower_kw > cap_kw:
        text = f"was breached: {start} {mean_kw:.0f} kW"
    else:
        text = f"may have been breached: {start} between {lower_kw:.0f} and {mean_kw:.0f} kW"
    return Alarm(AlarmKind.CAP_BREACHED, f"the cap of {cap_kw:.0f} kW {text}")


def other_breaches(others: dict[str, dict[int, MeasuredInterval]], now: int) -> tuple[Alarm, ...]:
    """The alarms for the hour before interval `now`, given the intervals of branches and export by name."""
    found = []
    for name, intervals in others.items():
        for interval, each in _last_hour(intervals, now).items():
            if each.is_breach(is_metered=False):
                kind, where = (
                    (AlarmKind.EXPORT_OVER_CAP, "in") if name == EXPORT else (AlarmKind.CAP_BREACHED, "on")
                )
                text = breach_alarm(interval * INTERVAL_S, *each[1:4]).text
                found.append(Alarm(kind, f"{where} {name}, {text}"))
    return tuple(found)


def _last_hour(intervals: dict[int, MeasuredInterval], now: int) -> dict[int, MeasuredInterval]:
    found = {each: intervals.get(each) for each in range(now - INTERVALS_PER_HOUR, now)}
    return {interval: each for interval, each in found.items() if each and each.is_covered}
