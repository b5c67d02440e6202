"""The flow under a cap in each recent quarter-hour: its measured mean, and bounds on its true mean."""

import math
from collections import deque
from typing import NamedTuple

from msgspec import Struct

from lowmere.core.grid.bounded import Bounded, Verdict, verdict_of
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S, MAX_SKEW_S
from lowmere.core.live.meter_monitor import METER_ERROR, METER_MISMATCH, MOST_DRAW
from lowmere.core.live.status import Source
from lowmere.core.secagg.live.values import TICK_S

COVERED = 0.8  # of an interval: the mean of fewer readings is not shown as the interval's
LONGEST_STEP_S = 15.0  # between two readings. The time between any that are further apart is not measured.
NOISE_SIGMAS = 4.0
KEPT_INTERVALS = 2 * INTERVALS_PER_HOUR


class Flow(NamedTuple):
    """One reading of the power under a cap."""

    kw: float  # as measured
    bounds: Bounded  # of the truth, but for noise
    doubt: str = ""  # the chief reason why those are apart
    noise_kw: float = 0.0  # its standard deviation
    carried_kw: float = 0.0  # the most of `kw` that may be absent farms' last reports
    untold_kw: float = 0.0  # the most that a meter read beyond `kw`, if it told only that it was over the cap
    unreserved_kw: float = 0.0  # of the most: what absent farms can draw beyond the reserves
    period_s: float = 0.0  # since the last reading of the meter that has just given one
    lifted_kw: float = 0.0  # the most of `kw` that may be only the floors of large farms' ranges

    @property
    def sure_kw(self) -> float:
        """As measured, less all that the floors of large farms' ranges can have added."""
        return self.kw - self.lifted_kw

    @property
    def bounds_alone(self) -> Bounded:
        """The bounds by this one reading, whose noise no others even out."""
        return self.bounds.widened(NOISE_SIGMAS * self.noise_kw, NOISE_SIGMAS * self.noise_kw)


class MeasuredInterval(NamedTuple):
    """The readings of one interval so far. Each figure is a mean over the time that they cover."""

    covered_s: float
    mean_kw: float
    cap_kw: float  # A cap may be set or cancelled at any moment.
    least_kw: float
    most_kw: float
    # What the flow can be at all, and so in the time with no reading.
    lowest_kw: float
    highest_kw: float
    untold_kw: float = 0.0
    unreserved_kw: float = 0.0
    lifted_kw: float = 0.0
    unwitnessed: float = 0.0  # the part of that time for which nothing vouched for the owner's clock

    @classmethod
    def of_earlier_release(
        cls, is_metered: bool, covered_s: float, mean_kw: float, cap_kw: float, doubts_kw: tuple[float, float]
    ) -> "MeasuredInterval":
        """An interval that was recorded with no bounds, but with some doubts below and above its mean.

        A sum held guesses, and lacked what a farm can hide. A lower meter was ignored until it was far off,
        and a far higher one was left out with no trace. So only meters give a least, and nothing a most.
        """
        highest_kw = MOST_DRAW * max(cap_kw, abs(mean_kw)) + max(doubts_kw)
        ignored_kw = METER_MISMATCH * abs(mean_kw) + METER_ERROR * cap_kw
        least_kw = mean_kw - ignored_kw - doubts_kw[0] if is_metered else -highest_kw
        return cls(covered_s, mean_kw, cap_kw, least_kw, highest_kw, -highest_kw, highest_kw)

    @property
    def sure_kw(self) -> float:
        """The measured mean, less all that the floors of large farms' ranges can have added to it."""
        return self.mean_kw - self.lifted_kw

    @property
    def excess_kw_s(self) -> float:
        """By how much the readings have passed the cap in all; negative if they are under it."""
        return (self.mean_kw - self.cap_kw) * self.covered_s

    @property
    def is_covered(self) -> bool:
        """Whether there were enough readings for their mean to be shown."""
        return self.covered_s >= COVERED * INTERVAL_S

    @property
    def bounds(self) -> Bounded:
        """Of the true mean over the whole interval."""
        gap = max(1 - self.covered_s / INTERVAL_S, 0.0)
        return Bounded(self.least_kw, self.most_kw).with_gap(gap, Bounded(self.lowest_kw, self.highest_kw))

    @property
    def vouched_s(self) -> float:
        """The time that its readings cover, less that for which nothing vouched for their clock."""
        return self.covered_s * (1 - self.unwitnessed)

    @property
    def proves_little(self) -> bool:
        """Whether its readings, or the clock that dated them, leave over half of what is possible open."""
        possible = Bounded(self.lowest_kw, self.highest_kw)
        least_kw, most_kw = Bounded(self.least_kw, self.most_kw).with_gap(self.unwitnessed, possible)
        return most_kw - least_kw > (self.highest_kw - self.lowest_kw) / 2

    @property
    def proved_bounds(self) -> Bounded:
        """The same for the month's proof, in which readings that may be of another time prove nothing."""
        return self.bounds.with_gap(self.unwitnessed, Bounded(self.lowest_kw, self.highest_kw))

    @property
    def verdict(self) -> Verdict:
        """On the whole interval."""
        return interval_verdict(self.bounds, self.cap_kw, self.covered_s)

    @property
    def is_breach(self) -> bool:
        """The one rule for every cap: it is `over`, or may be and was measured so for half of the time."""
        is_known = self.covered_s >= INTERVAL_S / 2 or self.bounds.least > self.cap_kw
        is_measured_over = is_known and self.sure_kw + self.untold_kw > self.cap_kw
        return self.verdict == "over" or (self.verdict == "may_be_over" and is_measured_over)

    def as_export(self, cap_kw: float) -> "MeasuredInterval":
        """This import, counted as an export under that cap."""
        bounds_kw = -self.most_kw, -self.least_kw, -self.highest_kw, -self.lowest_kw
        return MeasuredInterval(self.covered_s, -self.mean_kw, cap_kw, *bounds_kw)

    def displaced_by(self, more: "MeasuredInterval") -> "MeasuredInterval":
        """This full interval, if more readings of it may be the true ones, and as many of its own misdated.

        Those may have been idle or at the highest possible, so both bounds widen.
        """
        part = more.covered_s / self.covered_s
        least_kw = self.least_kw - part * max(self.highest_kw - more.least_kw, 0.0)
        most_kw = self.most_kw + part * max(more.most_kw - min(self.least_kw, 0.0), 0.0)
        return self._replace(
            least_kw=min(max(least_kw, self.lowest_kw), self.least_kw),
            most_kw=max(min(most_kw, self.highest_kw), self.most_kw),
            untold_kw=self.untold_kw + part * max(more.sure_kw - self.sure_kw, 0.0),
        )

    def plus(self, more: "MeasuredInterval") -> "MeasuredInterval":
        """These readings and more of the same interval, together."""
        part = more.covered_s / (self.covered_s + more.covered_s)
        return MeasuredInterval(
            self.covered_s + more.covered_s,
            *(old + (new - old) * part for old, new in zip(self[1:], more[1:], strict=True)),
        )


Intervals = dict[int, MeasuredInterval]


def interval_verdict(bounds: Bounded, cap_kw: float, covered_s: float) -> Verdict:
    """What is known of an interval's mean. None is certain that rests much on what a feeder can draw."""
    verdict = verdict_of(bounds, cap_kw)
    if covered_s >= COVERED * INTERVAL_S:
        return verdict
    return "not_measured" if verdict == "under" else "may_be_over"


class IntervalMeans(Struct, omit_defaults=True):
    """Integrates a flow and its bounds over each interval."""

    intervals: Intervals = {}
    last_s: float = -math.inf  # of the last reading
    last: Flow = Flow(0.0, Bounded(0.0, 0.0))
    last_cap_kw: float = 0.0
    sources: dict[int, tuple[Source, ...]] = {}  # of each interval's readings; 0.7.0 kept none
    last_source: Source | None = None
    last_vouched_s: float = -math.inf  # the time of the last reading whose clock something vouched for

    def note(
        self,
        now_s: float,
        flow: Flow,
        cap_kw: float,
        possible: Bounded,
        is_witnessed: bool = True,
        source: Source | None = None,
    ) -> None:
        """Take a reading. `possible` is what the flow can be at all."""
        if is_witnessed:
            self.last_vouched_s = now_s
        self._forget_misdated(now_s)
        from_s, last = self.last_s, self.last
        if 0 < now_s - from_s <= LONGEST_STEP_S:
            between, unreserved_kw = _between(last, flow), (last.unreserved_kw + flow.unreserved_kw) / 2
            interval = int(from_s // INTERVAL_S)
            turn_s = min((interval + 1) * INTERVAL_S, now_s)
            stepped_s = max(turn_s - (from_s // CAP_STEP_S + 1) * CAP_STEP_S, 0.0)  # under the next cap
            mean_cap_kw = self.last_cap_kw + (cap_kw - self.last_cap_kw) * stepped_s / (turn_s - from_s)
            doubts = last.untold_kw, unreserved_kw, last.lifted_kw, float(not is_witnessed)
            first = MeasuredInterval._make(
                [turn_s - from_s, last.kw, mean_cap_kw, *between, *possible, *doubts]
            )
            self._file(interval, first, now_s)
            if turn_s < now_s:
                self._file(interval + 1, first._replace(covered_s=now_s - turn_s, cap_kw=cap_kw), now_s)
        if 0 <= now_s - from_s < flow.period_s:
            interval = math.ceil(from_s / INTERVAL_S) - 1
            if not self._is_sealed(interval, now_s):
                self._backdate(interval, flow.bounds, flow.period_s - (now_s - from_s))
        self.last_s, self.last, self.last_cap_kw, self.last_source = now_s, flow, cap_kw, source

    def _file(self, interval: int, more: MeasuredInterval, now_s: float) -> None:
        """Add the time since the last reading to an interval, and note that reading's source."""
        if self._is_sealed(interval, now_s):
            return
        known = self.sources.get(interval, ()) if interval in self.intervals else ()
        self.add(interval, more)
        if self.last_source and self.last_source not in known:
            self.sources = {at: each for at, each in self.sources.items() if at in self.intervals}
            self.sources[interval] = *known, self.last_source

    def _is_sealed(self, interval: int, now_s: float) -> bool:
        """Whether a clock that was vouched for has filled it, and one that is not has since gone back."""
        if now_s >= self.last_vouched_s:
            return False
        return interval in self.intervals and self.intervals[interval].vouched_s > 0

    def _forget_misdated(self, now_s: float) -> None:
        """Make way for the true readings, where a fast clock has filled time that is yet to come.

        It may be this clock that is wrong, so it drops only readings that were too doubtful to prove much.
        """
        has_gone_back = now_s < self.last_s - MAX_SKEW_S
        for interval in (now := int(now_s // INTERVAL_S)), now + 1:
            if (
                (each := self.intervals.get(interval))
                and (has_gone_back or each.covered_s > now_s - interval * INTERVAL_S + MAX_SKEW_S)
                and each.proves_little
                and not self._is_sealed(interval, now_s)
            ):
                del self.intervals[interval]

    def _backdate(self, interval: int, bounds: Bounded, earlier_s: float) -> None:
        """Allow for a change that one meter shows having come so long before the other's last reading."""
        if each := self.intervals.get(interval):
            last, part = self.last.bounds, min(earlier_s / each.covered_s, 1.0)
            self.intervals[interval] = each._replace(
                least_kw=each.least_kw - part * max(last.least - bounds.least, 0.0),
                most_kw=each.most_kw + part * max(bounds.most - last.most, 0.0),
            )

    def add(self, interval: int, more: MeasuredInterval) -> None:
        """Add to an interval, unless it is full or has ended, as under a last owner whose clock was ahead."""
        if not (so_far := self.intervals.get(interval)):
            self.intervals[interval] = more
            for old in sorted(self.intervals, key=lambda each: abs(each - interval))[KEPT_INTERVALS:]:
                del self.intervals[old]  # by distance, since the clock may have jumped either way
        elif so_far.covered_s < INTERVAL_S and not (so_far.is_covered and interval + 1 in self.intervals):
            self.intervals[interval] = so_far.plus(more)
        elif more.covered_s <= LONGEST_STEP_S:
            self.intervals[interval] = so_far.displaced_by(more)

    def doubt_gain(self, gain: float) -> None:
        """Allow for the readings of every kept interval having shown only this part of the flow."""
        for interval, each in self.intervals.items():
            true_kw = each.mean_kw / gain
            self.intervals[interval] = each._replace(
                least_kw=min(each.least_kw, true_kw), most_kw=max(each.most_kw, true_kw)
            )


class LatestSums:
    """The last interval's worth of noisy readings, with no gap between them.

    One of them can't show a full feeder to be under its cap, since its noise is more than the loop's margin.
    The cap is on a mean, and so is what a few of them together can show.
    """

    def __init__(self) -> None:
        self._flows: deque[tuple[float, Flow]] = deque(maxlen=round(INTERVAL_S / TICK_S))

    def note(self, now_s: float, flow: Flow) -> None:
        """Take a reading."""
        if self._flows and not (flow.noise_kw and 0 < now_s - self._flows[-1][0] <= LONGEST_STEP_S):
            self._flows.clear()
        if flow.noise_kw:
            self._flows.append((now_s, flow))

    def mean_under(self, cap_kw: float) -> tuple[float, float] | None:
        """The most that the mean of the fewest latest readings that are under a cap can be, and their span.

        None if noise is not what keeps fewer of them from showing that, so an earlier calm hides no rise.
        """
        total_kw = variance = 0.0
        for count, (at_s, flow) in enumerate(reversed(self._flows), 1):
            total_kw, variance = total_kw + flow.bounds.most, variance + flow.noise_kw**2
            noise_kw = NOISE_SIGMAS * math.sqrt(variance)
            if flow.kw > cap_kw or total_kw - noise_kw > count * cap_kw:
                break
            if total_kw + noise_kw <= count * cap_kw:
                return float(total_kw + noise_kw) / count, float(self._flows[-1][0] - at_s + TICK_S)
        return None


def _between(last: Flow, flow: Flow) -> Bounded:
    """The bounds by which the time between two readings counts in a mean.

    A change may have come at any moment, so it counts at its worse end. But a noisy sum changes at every
    reading, and so do the batteries that it steers. Those changes even out, and a margin covers what is left.
    """
    leasts_kw, mosts_kw = zip(last.bounds, flow.bounds, strict=True)
    if not (noise_kw := min(last.noise_kw, flow.noise_kw)):
        return Bounded(min(leasts_kw), max(mosts_kw))
    bounds = Bounded(sum(leasts_kw) / 2, sum(mosts_kw) / 2)
    left_kw = mean_noise_kw(noise_kw)
    return bounds.widened(left_kw, left_kw)


def mean_noise_kw(noise_kw: float) -> float:
    """The most that readings with this noise move the mean of an interval."""
    return NOISE_SIGMAS * noise_kw / math.sqrt(INTERVAL_S / TICK_S)


def last_hour(intervals: Intervals, now: int) -> Intervals:
    """Those of the four intervals before `now` that have any reading, oldest first."""
    return {each: intervals[each] for each in range(now - INTERVALS_PER_HOUR, now) if each in intervals}
