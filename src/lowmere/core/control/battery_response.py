"""How a battery answers its setpoints: after what delay, and whether at all. Pure: times and kW go in."""

import math
from collections import deque
from typing import NamedTuple

import numpy as np

from lowmere.core.control.gauge import LONGEST_REPORT_S, spent_kwh
from lowmere.core.control.meter_validator import IMPOSSIBLE, LAG_S
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import MAX_RESPONSE_S, RESPONSE_STEP_S, Site

DELAYS_S = range(RESPONSE_STEP_S, int(MAX_RESPONSE_S) + 1, RESPONSE_STEP_S)
# Parts of the battery's kW: a move that is more than noise, and a difference from the setpoint that matters.
LEAST_MOVE, TOLERANCE = 0.02, 0.05
LEAST_KW = 0.5  # for either
FADE = 0.9  # of earlier evidence, at each move
DERATED = 0.5  # of a setpoint: a cold or hot battery may give no more
NEAR_AN_END = 0.1  # of its kWh: a battery may refuse to charge this near full, or discharge this near empty
IGNORED_AFTER_S = 30.0
PROBE_RESERVE_S = 300.0  # of full discharge: what a battery that shows none keeps above its backup for probes
PROBE_PAUSE = 0.1  # of the time since the first probe, before the next


class Unshown(NamedTuple):
    """The battery's own figures, and the discharge that they don't show."""

    battery_kw: float
    stored_kwh: float
    kwh: float
    due_kwh: float = 0.0  # the part that ends when the gauge is due
    is_lost: bool = False  # whether the rest dates from a crash, so that only a new gauge figure ends it


class BatteryResponse:
    """Compares a battery's measured power with the setpoints of the last minute.

    Whenever the battery moves, each delay is scored by how well the setpoints of that long ago explain the
    samples before and after. The best is the response time, which so includes the ramp and the figure's age.

    A gateway that freezes both the battery's figure and the meter's may still pass commands on. So once
    neither has shown charging, or discharge, for longer than that time, it is withheld until one changes.

    If only the battery's own figures show no discharge, it has stalled or they are frozen, so the discharge
    is counted. Only a command can show that a stall is over, so the last of the count goes on small probes.
    """

    def __init__(self) -> None:
        self._measured_s: int | None = None
        self._was_asked = False  # to make a move that should show
        self._errors_kw = np.zeros(len(DELAYS_S))
        self._setpoints: deque[tuple[float, float]] = deque()  # from when, and kW; the last is a lapse
        self._last: tuple[float, float] | None = None  # the last sample's time and kW
        self._astray: tuple[float, float] | None = None  # when it was last seen to come nearer, and its kW
        self._figures_kw = math.nan, math.nan  # the meter's and the battery's, in the last sample
        self._unshown_s = [0.0, 0.0]  # of discharge and of charging, asked for since they last changed
        self._withheld_kw = 0.0  # from the next command
        self._sent = 0.0, -math.inf  # the last command's kW, and when it runs out
        self._own_figures = math.nan, math.nan  # the battery's kW and kWh, in the last sample
        self._unshown_kwh = 0.0  # that its commands may have taken out of it since those last changed
        self._is_lost = False  # whether that includes the gauge's own count, which a crash lost
        self._unreported: list[tuple[float, float]] = []  # earlier counts: when the gauge is due, and kWh
        self._stalled_s = 0.0  # for which, meanwhile, it was told to discharge and seemed idle
        self._probes_s: tuple[float, float] | None = None  # when the first and the latest began
        self.trouble = ""  # how it ignores its setpoints, if it does

    @property
    def reported_s(self) -> int | None:
        """The response time. 0 if the battery is not being steered, and None if it has yet to answer."""
        return 0 if self.trouble else self._measured_s or (None if self._was_asked else 0)

    @property
    def assumed_s(self) -> float:
        """The response time to allow for: the longest, until one has been measured."""
        return self._measured_s or MAX_RESPONSE_S

    @property
    def unshown_kwh(self) -> float:
        """The discharge that was commanded, and that neither the battery's power nor its gauge has shown."""
        return self._unshown_kwh + sum(kwh for _, kwh in self._unreported)

    @property
    def unshown(self) -> Unshown | None:
        """What a restart must take up with `resume`, if anything."""
        due_kwh = sum(kwh for due_s, kwh in self._unreported if due_s < math.inf)
        is_lost = self._is_lost or any(due_s == math.inf for due_s, _ in self._unreported)
        return Unshown(*self._own_figures, self.unshown_kwh, due_kwh, is_lost) if self.unshown_kwh else None

    def resume(self, now_s: float, unshown: Unshown | None) -> None:
        """Take up the count from before a restart. It ends as it would have with no restart."""
        if unshown:
            self._own_figures = unshown.battery_kw, unshown.stored_kwh
            self._unshown_kwh, self._is_lost = unshown.kwh - unshown.due_kwh, unshown.is_lost
            self._unreported = [(now_s + LONGEST_REPORT_S + LAG_S, unshown.due_kwh)]

    def allowed_kw(self, now_s: float, wanted_kw: float, sample: DeviceSample, site: Site) -> float:
        """The next setpoint: 0 or a probe, if nothing shows it running that way. The charge is as counted."""
        allowed_kw, is_stalled = wanted_kw, self._stalled_s >= self.assumed_s + LAG_S
        if self._is_unseen(is_charging=wanted_kw > 0):
            allowed_kw = 0.0
        elif wanted_kw < 0 and is_stalled and _is_in_reserve(sample.stored_kwh, site):
            allowed_kw = max(wanted_kw, -2 * _tolerance_kw(site)) if self._is_probing(now_s) else 0.0
        self._withheld_kw = wanted_kw - allowed_kw
        return allowed_kw

    def _is_probing(self, now_s: float) -> bool:
        """A probe lasts long enough to show. The pauses grow, so the reserve outlasts a long stall."""
        (first_s, latest_s), lasts_s = self._probes_s or (now_s, now_s), self.assumed_s + LAG_S
        if now_s >= latest_s + lasts_s + PROBE_PAUSE * (latest_s - first_s):
            latest_s = now_s
        self._probes_s = first_s, latest_s
        return now_s < latest_s + lasts_s

    def _is_unseen(self, *, is_charging: bool) -> bool:
        return self._unshown_s[is_charging] >= self.assumed_s + LAG_S

    def commanded(self, now_s: float, setpoint_kw: float, hold_s: float) -> None:
        """The driver has taken a command. The battery is still judged by what was withheld from it."""
        self._sent = setpoint_kw, now_s + hold_s
        setpoints, setpoint_kw, self._withheld_kw = self._setpoints, setpoint_kw + self._withheld_kw, 0.0
        if setpoints and setpoints[-1][0] > now_s:
            setpoints.pop()
        setpoints += (now_s, setpoint_kw), (now_s + hold_s, 0.0)
        while setpoints[1][0] < now_s - 2 * MAX_RESPONSE_S:
            setpoints.popleft()

    def sampled(self, now_s: float, sample: DeviceSample, site: Site) -> None:
        """Take a sample whose battery figures are known."""
        if self._last is None:  # An earlier process may have left it running.
            self._setpoints.appendleft((-math.inf, sample.battery_kw))
        elif abs(sample.battery_kw - self._last[1]) > (
            move_kw := max(LEAST_MOVE * site.battery.kw, LEAST_KW)
        ):
            self._measure(self._last, (now_s, sample.battery_kw), move_kw)
        self._count_unshown(now_s, sample, site)
        self._count_unshown_kwh(now_s, sample, site)
        self._last = now_s, sample.battery_kw
        self._judge(now_s, sample, site)
        is_much = self._unshown_kwh > NEAR_AN_END * site.battery.kwh + spent_kwh(site, PROBE_RESERVE_S)
        if is_much and _is_in_reserve(sample.stored_kwh - self._unshown_kwh, site):
            self.trouble = (
                f"the battery's figures have not shown {self._unshown_kwh:.1f} kWh of discharge: it has "
                "stalled or they are frozen, so it is taken to be near its backup until they change"
            )

    def _count_unshown(self, now_s: float, sample: DeviceSample, site: Site) -> None:
        if math.isnan(sample.grid_kw):  # A figure that is missing has not changed.
            return
        was_kw, self._figures_kw = self._figures_kw, (sample.grid_kw, sample.battery_kw)
        if not self._last or self._figures_kw != was_kw:
            self._unshown_s = [0.0, 0.0]
            return
        least_kw, most_kw = self._range_kw(self._last[0], now_s)
        unshown_kw = min(sample.battery_kw, 0.0) - least_kw, most_kw - max(sample.battery_kw, 0.0)
        for way, kw in enumerate(unshown_kw):
            if kw > _tolerance_kw(site):
                self._unshown_s[way] += self._commanded_s(now_s)

    def _count_unshown_kwh(self, now_s: float, sample: DeviceSample, site: Site) -> None:
        """The inverter's figures can freeze alone. The meter then shows its discharge only as less load.

        A new figure for its power says nothing of what has gone, so the count awaits the gauge's next report.
        If a crash lost the gauge's count, it awaits a new figure as that did: the gauge may be frozen alone.
        """
        was, self._own_figures = self._own_figures, (sample.battery_kw, sample.stored_kwh)
        if self._own_figures != was and self._unshown_kwh:
            due_s = math.inf if self._is_lost else now_s + LONGEST_REPORT_S + LAG_S
            self._unreported.append((due_s, self._unshown_kwh))
        has_reported = sample.stored_kwh != was[1]
        self._unreported = [] if has_reported else [each for each in self._unreported if each[0] > now_s]
        if self._own_figures != was:
            self._unshown_kwh, self._stalled_s, self._probes_s, self._is_lost = 0.0, 0.0, None, False
            return
        if not is_possible(sample.battery_kw, site):  # The gauge counts the setpoint in its place.
            return
        if self._sent[0] > 0:  # The count falls, and what follows is a new attempt.
            self._stalled_s, self._probes_s = 0.0, None
        elif self._sent[0] + _tolerance_kw(site) < sample.battery_kw > -_tolerance_kw(site):
            self._stalled_s += self._commanded_s(now_s)
        efficiency = site.battery.efficiency
        shown_kw = 0.0 if 0 < sample.battery_kw <= _tolerance_kw(site) else sample.battery_kw  # on standby
        kwh = (shown_kw - self._sent[0]) * self._commanded_s(now_s) / 3600
        self._unshown_kwh = max(self._unshown_kwh + (kwh / efficiency if kwh > 0 else kwh * efficiency), 0.0)

    def _commanded_s(self, now_s: float) -> float:
        """For how much of the time since the last sample a command was in force."""
        return max(min(now_s, self._sent[1]) - self._last[0], 0.0) if self._last else 0.0

    def _measure(self, before: tuple[float, float], after: tuple[float, float], noise_kw: float) -> None:
        errors_kw = np.array(
            [self._error_kw(each, *before) + self._error_kw(each, *after) for each in DELAYS_S]
        )
        if errors_kw.min() > abs(after[1] - before[1]) / 2:
            return  # It moved of its own accord, as when it is full.
        self._errors_kw = FADE * self._errors_kw + errors_kw
        is_likely = self._errors_kw <= 1.25 * self._errors_kw.min() + noise_kw
        likely_s = [each for each, is_so in zip(DELAYS_S, is_likely, strict=True) if is_so]
        if self._measured_s not in likely_s and len(likely_s) < len(DELAYS_S):
            self._measured_s = likely_s[-1]

    def _error_kw(self, delay_s: float, now_s: float, battery_kw: float) -> float:
        """How far a sample is from what a delay of up to RESPONSE_STEP_S under `delay_s` would give."""
        least_kw, most_kw = self._range_kw(now_s - delay_s, now_s - delay_s + RESPONSE_STEP_S)
        return max(least_kw - battery_kw, battery_kw - most_kw, 0.0)

    def _range_kw(self, start_s: float, end_s: float) -> tuple[float, float]:
        """The lowest and highest setpoint in force from `start_s` until just before `end_s`."""
        in_force = []
        for since_s, kw in reversed(self._setpoints):
            if since_s < end_s:
                in_force.append(kw)
            if since_s <= start_s:
                break
        return min(in_force, default=0.0), max(in_force, default=0.0)

    def _judge(self, now_s: float, sample: DeviceSample, site: Site) -> None:
        """It ignores its setpoints if none of the last minute explains its power, and it comes no nearer."""
        battery, battery_kw = site.battery, sample.battery_kw
        tolerance_kw, end_kwh = _tolerance_kw(site), NEAR_AN_END * battery.kwh
        least_kw, most_kw = self._range_kw(now_s - MAX_RESPONSE_S - RESPONSE_STEP_S, now_s)
        is_full = sample.stored_kwh > battery.kwh - end_kwh
        is_empty = sample.stored_kwh < site.backup_kwh + end_kwh and not self._is_unseen(is_charging=False)
        self._was_asked |= (most_kw > tolerance_kw and not is_full) or (
            least_kw < -tolerance_kw and not is_empty
        )
        lowest_kw = min(least_kw, 0.0 if is_full else DERATED * least_kw) - tolerance_kw
        highest_kw = max(most_kw, 0.0 if is_empty else DERATED * most_kw) + tolerance_kw
        if lowest_kw <= battery_kw <= highest_kw:
            self._astray, self.trouble = None, ""
            return
        direction = 1 if battery_kw < lowest_kw else -1
        if not self._astray or direction * (battery_kw - self._astray[1]) > tolerance_kw:
            self._astray = now_s, battery_kw
        self.trouble = ""
        if now_s - self._astray[0] >= IGNORED_AFTER_S:
            self.trouble = (
                f"the battery ignores its commands: it runs at {battery_kw:z.1f} kW, and was told "
                f"{least_kw:z.1f} to {most_kw:z.1f} kW in the last minute (charging is positive)"
            )
            if self._is_unseen(is_charging=direction > 0):
                self.trouble += "; or its figure and the meter's are frozen, so it is idle until one changes"


def is_possible(battery_kw: float, site: Site) -> bool:
    """Whether the site's battery could be running at this figure."""
    return abs(battery_kw) <= IMPOSSIBLE * site.battery.kw


def _is_in_reserve(stored_kwh: float, site: Site) -> bool:
    return site.backup_kwh > 0 and stored_kwh < site.backup_kwh + spent_kwh(site, PROBE_RESERVE_S)


def _tolerance_kw(site: Site) -> float:
    return max(TOLERANCE * site.battery.kw, LEAST_KW)
