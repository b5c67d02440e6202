"""What is recorded of each cap, and its alarms. A feeder's import, its branches and its export are alike.

An alarm goes by the measured figure, so a reserve alone raises none. Its words go by the bounds.
"""

import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.bounded import Bounded, verdict_of
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S, MAX_SKEW_S
from lowmere.core.limits.alarms import slot_in_words
from lowmere.core.live.constraint import Constraint, slot_at
from lowmere.core.live.interface import Measured
from lowmere.core.live.interval_caps import IntervalCaps
from lowmere.core.live.means import LONGEST_STEP_S, Flow, IntervalMeans, Intervals, LatestSums, last_hour
from lowmere.core.live.meter_monitor import SILENT_S
from lowmere.core.live.meters import RELEARN_S
from lowmere.core.live.running_mean import RunningMean
from lowmere.core.live.status import EXPORT, IMPORT, ConstraintStatus, Source

LONG_OVER_S = {"meters": 30.0, "farms": 60.0}  # over the cap: longer than the loop needs for a step in load
SEVERITY = "under", "may_be_over", "over"


class ClockDoubt(NamedTuple):
    """What is known of the owner's clock, which dates the readings."""

    error_s: float = 0.0  # by which it may be out, either way
    is_witnessed: bool = True  # by farms or the operator. If not, the readings prove nothing.

    @property
    def is_vouched_for(self) -> bool:
        """Whether it has witnesses, and they agree with it."""
        return self.is_witnessed and self.error_s < MAX_SKEW_S

    def notices(self) -> tuple[Alarm, ...]:
        """One if it may be out."""
        text = "its owner's clock is not within seconds of the others', so it keeps lower caps for longer"
        return (Alarm(AlarmKind.CLOCKS_DIFFER, text),) if self.error_s else ()


class ConstraintLog(Struct, dict=True, omit_defaults=True):
    """Takes every reading of the flow under one cap, whether or not that is being steered."""

    means: IntervalMeans = field(default_factory=IntervalMeans)
    backfilled: IntervalMeans = field(default_factory=IntervalMeans)  # the meters' own mean after a gap
    # For how long every reading has been over the cap, and the mean heading over it; or else None.
    over_s: float | None = None
    heading_over_s: float | None = None
    caps: IntervalCaps = field(default_factory=IntervalCaps)

    def __post_init__(self) -> None:
        self.read_s, self._latest, self._has_no_sum = -math.inf, LatestSums(), False

    def _lasted_s(self, now_s: float, so_far_s: float | None) -> float:
        """One of those times, as of now. A short silence neither ends it nor adds much to it."""
        if so_far_s is None or now_s - self.read_s >= RELEARN_S:
            return 0.0
        return so_far_s + min(max(now_s - self.read_s, 0.0), SILENT_S)

    @property
    def for_proof(self) -> Intervals:
        """The means, each with the cap of its whole interval, and not just of the time that was measured."""
        return {
            interval: each._replace(cap_kw=self.caps.means_kw.get(interval, each.cap_kw))
            if each.covered_s < INTERVAL_S - LONGEST_STEP_S / 2
            else each
            for interval, each in self.means.intervals.items()
        }

    def note(
        self,
        now_s: float,
        constraint: Constraint,
        flow: Flow,
        clock: ClockDoubt,
        age_s: float = 0.0,
        source: Source = "meters",
    ) -> None:
        """Take a reading that is so old. It counts in the mean of the time at which it was taken."""
        cap_kw, possible = constraint.cap_kw(now_s), constraint.possible_in_a_gap(now_s)
        last_s = self.means.last_s
        taken_s = max(now_s - age_s, last_s if last_s <= now_s else -math.inf)
        # A new round's schedule no longer has the caps of the last interval.
        is_known = taken_s // INTERVAL_S == now_s // INTERVAL_S or taken_s - last_s > LONGEST_STEP_S
        then_cap_kw = constraint.cap_kw(taken_s) if is_known else self.means.last_cap_kw
        self.caps.note(now_s, constraint, self.means.intervals)
        self._latest.note(now_s, flow)
        if clock.error_s:
            flow = flow._replace(bounds=flow.bounds.with_gap(clock.error_s / INTERVAL_S, possible))
        self.means.note(taken_s, flow, then_cap_kw, possible, clock.is_vouched_for, source)
        if self.backfilled.intervals and taken_s // INTERVAL_S == now_s // INTERVAL_S:
            self._note_backfilled(taken_s, flow, then_cap_kw, possible)
        over_s = self._lasted_s(now_s, self.over_s)
        doubt_kw = 0.0 if over_s >= LONG_OVER_S["farms"] else flow.carried_kw  # A doubt ends no alarm.
        running = self._running_mean(now_s, flow, constraint)
        self.over_s = over_s if flow.sure_kw - doubt_kw > cap_kw else None
        is_heading_over = running and running.is_heading_over
        self.heading_over_s = self._lasted_s(now_s, self.heading_over_s) if is_heading_over else None
        self.read_s, self._has_no_sum = now_s, False

    def backfill(self, intervals: Intervals) -> None:
        """Take the meters' own mean of this interval so far, which includes time that no owner saw."""
        self.backfilled = IntervalMeans()
        for interval, each in intervals.items():  # As with readings, the higher meter's is the measured mean.
            self.backfilled.add(interval, each._replace(mean_kw=each.most_kw))

    def _note_backfilled(self, now_s: float, flow: Flow, cap_kw: float, possible: Bounded) -> None:
        """Go on from the meters' mean. Any excess that the readings lack counts towards a breach."""
        interval, backfilled = int(now_s // INTERVAL_S), self.backfilled.intervals
        if interval in backfilled:
            self.backfilled.note(now_s, flow, cap_kw, possible)
        whole, read = backfilled.get(interval), self.means.intervals.get(interval)
        if not whole:  # The interval has ended, or the clock was set back.
            backfilled.clear()
        elif read and whole.covered_s > read.covered_s + LONGEST_STEP_S:
            untold_kw = max(whole.excess_kw_s - read.excess_kw_s, 0.0) / read.covered_s
            self.means.intervals[interval] = read._replace(untold_kw=untold_kw)

    def _running_mean(
        self, now_s: float, flow: Flow | None, constraint: Constraint, load_kw: float = math.inf
    ) -> RunningMean | None:
        interval = int(now_s // INTERVAL_S)
        so_far, whole = self.means.intervals.get(interval), self.backfilled.intervals.get(interval)
        if whole and whole.covered_s > (so_far.covered_s if so_far else 0.0) + LONGEST_STEP_S:
            so_far = whole
        if not (flow and so_far):
            return None
        return RunningMean.at(now_s, so_far, flow, constraint, self.caps.whole_kw(now_s, constraint), load_kw)

    def note_with_no_sum(self, now_s: float, constraint: Constraint, told: Flow, clock: ClockDoubt) -> None:
        """Take what meters tell with no sum to check. That is a figure only if it is over the cap."""
        if told.kw > constraint.cap_kw(now_s):
            self.note(now_s, constraint, told, clock)
            self._has_no_sum = True
        elif self._has_no_sum:
            self.over_s = self.heading_over_s = None

    def status(
        self, now_s: float, constraint: Constraint, flow: Flow | None, load_kw: float = math.inf
    ) -> ConstraintStatus:
        """What is measured under the cap, with `flow` as its fresh reading, of which `load_kw` is load."""
        bounds, cap_kw = flow.bounds_alone if flow else None, constraint.cap_kw(now_s)
        verdict = verdict_of(bounds, cap_kw)
        is_noise = flow and flow.noise_kw and verdict == "may_be_over"
        mean = self._latest.mean_under(cap_kw) if is_noise else None
        verdict, running = "under" if mean else verdict, self._running_mean(now_s, flow, constraint, load_kw)
        is_by_mean = running is not None and SEVERITY.index(running.verdict) > SEVERITY.index(verdict)
        last = self.means.intervals.get(int(max(self.read_s, 0.0) // INTERVAL_S) - 1)
        return ConstraintStatus(
            constraint.kind,
            constraint.branch_id,
            float(cap_kw),
            float(flow.kw) if flow else None,
            least_kw=float(bounds.least) if bounds else None,
            most_kw=float(bounds.most) if bounds else None,
            mean_most_kw=mean[0] if mean else None,
            mean_s=mean[1] if mean else 0.0,
            verdict=running.verdict if running and is_by_mean else verdict,
            last_verdict=last.verdict if last else "not_measured",
            doubt=flow.doubt if flow else "",
            over_cap_s=self._lasted_s(now_s, self.over_s),
            interval_mean_kw=float(running.so_far.mean_kw) if running else None,
            projected_kw=running.projected_kw if running else None,
            projected_cap_kw=running.projected_cap_kw if running else None,
            heading_over_s=self._lasted_s(now_s, self.heading_over_s),
            verdict_on="mean" if is_by_mean else "flow",
            noise_kw=float(flow.noise_kw) if flow else 0.0,
        )


def with_gap(status: ConstraintStatus, unmeasured_s: float, excess_kw: float) -> ConstraintStatus:
    """The status, but not `under` if so much excess in this interval's unmeasured time would breach it."""
    if status.verdict != "under" or status.projected_kw is None or status.projected_cap_kw is None:
        return status
    spare_kw = status.projected_cap_kw - status.projected_kw
    if excess_kw * unmeasured_s <= spare_kw * (INTERVAL_S - unmeasured_s):
        return status
    return replace(status, verdict="may_be_over", verdict_on="mean", unmeasured_s=unmeasured_s)


def overload_alarm(status: ConstraintStatus) -> Alarm | None:
    """The alarm for a flow that has long been over its cap, or whose mean has long been heading over it.

    Viewers get it too, so it has no figure that follows the flow.
    """
    long_s, text = LONG_OVER_S[status.source], f"the {'flow' if status.kind == EXPORT else 'draw'} "
    if status.over_cap_s < long_s or (status.kw is not None and status.kw <= status.cap_kw):
        if status.heading_over_s < long_s:
            return None
        text += f"so far in this quarter-hour has a mean over the cap of {status.cap_kw:.0f} kW, "
        text += "and has not fallen enough to make up for that"
        return Alarm(AlarmKind.OVER_CAP, _at(status.name) + text)
    text += "has been" if status.verdict == "over" else "may have been"
    text += f" over the cap of {status.cap_kw:.0f} kW for more than {long_s:.0f} s"
    text += ", by the farms' sum" * (status.source == "farms")
    text += f". It is not certain, since {status.doubt}" * (status.verdict == "may_be_over")
    return Alarm(AlarmKind.OVER_CAP, _at(status.name) + text)


def measured_before(now: int, intervals: Mapping[str, Intervals], alarms: tuple[Alarm, ...]) -> Measured:
    """The hour before interval `now`: the import's means, and every constraint's breaches before `alarms`."""
    breaches = tuple(alarm for name, found in intervals.items() for alarm in breach_alarms(name, found, now))
    means = map(intervals[IMPORT].get, range(now - INTERVALS_PER_HOUR, now))
    draw_kw, cap_kw = np.transpose(
        [each[1:3] if each and each.is_covered else (np.nan, np.nan) for each in means]
    )
    return Measured(pack(draw_kw), pack(cap_kw), breaches + alarms)


def breach_alarms(name: str, intervals: Intervals, now: int) -> Iterator[Alarm]:
    """The alarms for a constraint's breaches in the hour before interval `now`."""
    for interval, each in last_hour(intervals, now).items():
        if each.is_breach:
            yield breach_alarm(name, interval * INTERVAL_S, each.mean_kw, each.cap_kw, each.verdict == "over")


def breach_alarm(name: str, start_s: float, mean_kw: float, cap_kw: float, is_sure: bool) -> Alarm:
    """The alarm for an interval whose measured mean was over a constraint's cap."""
    text = f"the cap of {cap_kw:.0f} kW {'was' if is_sure else 'may have been'} breached: "
    text += f"from {slot_in_words(slot_at(start_s))} the measured mean was {mean_kw:.0f} kW"
    text += " or more, since some readings over the cap are not in that figure" * (mean_kw <= cap_kw)
    return Alarm(
        AlarmKind.EXPORT_OVER_CAP if name.startswith(EXPORT) else AlarmKind.CAP_BREACHED, _at(name) + text
    )


def _at(name: str) -> str:
    place = name.removeprefix(IMPORT).removeprefix(EXPORT).lstrip()
    return f"on {place}, " * bool(place) + "in export, " * name.startswith(EXPORT)
