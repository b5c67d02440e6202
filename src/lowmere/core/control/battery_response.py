"""How a battery answers its setpoints: after what delay, and whether at all. Pure: times and kW go in."""

import math

import numpy as np

from lowmere.core.control.commands import KEPT_S, Command, CommandHistory
from lowmere.core.control.health import TENTH, Condition, Finding, least_step_kw
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.control.setpoint_step import KILO, MATCH, matches
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import MAX_RESPONSE_S, RESPONSE_STEP_S, Site

DELAYS_S = range(RESPONSE_STEP_S, int(MAX_RESPONSE_S) + 1, RESPONSE_STEP_S)
# Parts of the battery's kW: a move that is more than noise, and a difference from the setpoint that matters.
LEAST_MOVE, TOLERANCE = 0.02, 0.05
LEAST_KW = 0.5  # for either
FADE, SURPRISED_FADE = 0.9, 0.5  # of earlier evidence: at each move, and at one that it does not explain
DERATED = 0.5  # of a setpoint: a cold or hot battery may give no more
NEAR_AN_END = 0.1  # of its kWh: a battery may refuse to charge this near full, or discharge this near empty
IGNORED_AFTER_S = 30.0
STALLED_AFTER_S = MAX_RESPONSE_S + RESPONSE_STEP_S + IGNORED_AFTER_S
IDLE = 0.005  # of the battery's kW: no more than its standby draw
FORGET_S = 900.0  # with no charging asked of it, after which a stall is forgotten
GAUGE_PROOF = 0.015  # of the battery's kWh: energy that even a gauge in whole percent must show
RARE = 0.1  # of the time
TRICKLE_S = 60.0  # for which one figure of the meter is evidence of room for a trickle of charging


class _Stall:
    """Finds a battery that has stopped charging, or discharging, or whose figure is stuck at 0.

    Its setpoints build on its measured power, so it is soon told only trickles or pulses, which alone would
    prove nothing. So a plain command that it left unanswered counts against it until it moves.
    """

    def __init__(self, verb: str) -> None:
        self.verb = verb  # "charge" or "discharge"
        self.told_kw = 0.0  # the most that it has left unanswered
        self._since_s = self._asked_s = math.inf  # that first command, and the last of any size
        self._asked_for_s = 0.0
        self._gauge_kwh, self._unmoved_kwh = math.nan, 0.0  # its figure, and the energy asked for under it

    def note(self, now_s: float, elapsed_s: float, told_kw: float, sample: Sample, site: Site) -> None:
        """Take a sample, and the least that it was told this way in the `elapsed_s` since the last."""
        is_idle = abs(sample.battery_kw) <= IDLE * site.battery.kw
        is_at_end = (_is_full if self.verb == "charge" else _is_empty)(sample, site)
        was_kwh, self._gauge_kwh = self._gauge_kwh, sample.stored_kwh
        self._unmoved_kwh += min(max(told_kw, 0.0), _plain_kw(site)) * elapsed_s / 3600
        self._unmoved_kwh *= is_idle and sample.stored_kwh == was_kwh
        # A figure in the wrong unit shows even a small command, 1,000 times smaller.
        is_shrunk = told_kw > LEAST_KW and abs(KILO * abs(sample.battery_kw) / told_kw - 1) < DERATED
        if not is_idle or is_at_end or now_s > self._asked_s + FORGET_S:
            self.told_kw, self._since_s, self._asked_s, self._asked_for_s = 0.0, math.inf, math.inf, 0.0
        elif is_shrunk or told_kw > (0.0 if self.told_kw and self.verb == "charge" else _plain_kw(site)):
            self.told_kw, self._since_s = max(self.told_kw, told_kw), min(self._since_s, now_s)
            self._asked_s, self._asked_for_s = now_s, self._asked_for_s + elapsed_s
        elif self.verb == "discharge" and not self.is_found(now_s):  # Rare pulses may end before it wakes.
            self._asked_for_s = max(self._asked_for_s - RARE * elapsed_s, 0.0)

    def may_hide_power(self, since_s: float, site: Site) -> bool:
        """Whether a command from before `since_s` is unanswered, and the gauge has not shown a stall."""
        return self._since_s < since_s and self._unmoved_kwh < GAUGE_PROOF * site.battery.kwh

    def is_found(self, now_s: float) -> bool:
        """Whether even the slowest battery would have answered by now."""
        return self._asked_for_s >= IGNORED_AFTER_S and now_s - self._since_s >= STALLED_AFTER_S


class BatteryResponse:
    """Compares a battery's measured power with the setpoints of the last minute.

    Whenever the battery moves, each delay is scored by how well the setpoints of that long ago explain the
    samples before and after. The best is the response time, which so includes the ramp and the figure's age.

    A gateway that freezes both the battery's figure and the meter's may still pass commands on. So once
    neither has shown charging, or discharge, for longer than that time, it is withheld until one changes.

    A trickle of charging is too small to show on a coarse meter, so it can't test whether the meter is stuck.
    It stops once the meter has shown one figure for TRICKLE_S of it, and goes on when that changes.
    """

    def __init__(self, measured_s: int | None = None) -> None:
        self.measured_s = measured_s  # the response time, once a move has shown it
        self._was_asked = False  # to make a move that should show
        self._errors_kw = np.zeros(len(DELAYS_S))
        self.commands = CommandHistory()
        self._last: tuple[float, float] | None = None  # the last sample's time and kW
        self._astray: tuple[float, float] | None = None  # when it was last seen to come nearer, and its kW
        self._figures_kw = math.nan, math.nan  # the meter's and the battery's, in the last sample
        self._unshown_s = [0.0, 0.0]  # of discharge and of charging, asked for since they last changed
        self._withheld_kw = 0.0  # from the next command
        self._charged_s = 0.0  # for which it was told to charge since the meter's figure last changed
        self._is_faint = False  # Its figure has moved to a thousandth of a setpoint, and stayed that small.
        self._stalls = _Stall("charge"), _Stall("discharge")
        self.has_stalled = False  # and not moved since
        self.trouble = ""  # how it ignores its setpoints, if it does

    @property
    def reported_s(self) -> int | None:
        """The response time. 0 if the battery is not being steered, and None if it has yet to answer."""
        return 0 if self.trouble else self.measured_s or (None if self._was_asked else 0)

    @property
    def assumed_s(self) -> float:
        """The response time to allow for: the longest, until one has been measured."""
        return self.measured_s or MAX_RESPONSE_S

    def may_hide_power(self, now_s: float, site: Site) -> bool:
        """Whether it may be running as it was lately told to, behind a figure that is stuck at 0."""
        since_s = now_s - self.assumed_s - LAG_S
        least_kw, most_kw = self.commands.wanted_range_kw(since_s, now_s)
        return any(
            kw > LEAST_KW and stall.may_hide_power(since_s, site)
            for stall, kw in zip(self._stalls, (most_kw, -least_kw), strict=True)
        )

    def findings(self, wanted_kw: float, site: Site) -> list[Finding]:
        """Why it may not be given all of `wanted_kw`, if no figure shows it running that way."""
        self._withheld_kw = 0.0
        if self._is_unseen(is_charging=wanted_kw > 0):
            self._withheld_kw = wanted_kw
            return [Finding(Condition.CHARGE_UNSEEN if wanted_kw > 0 else Condition.DISCHARGE_UNSEEN)]
        if self._is_faint and (over_kw := abs(wanted_kw) - TENTH * least_step_kw(site.battery.kw)) > 0:
            self._withheld_kw = math.copysign(over_kw, wanted_kw)  # Its own power would pass for load.
            return [Finding(Condition.POWER_FAINT)]
        if wanted_kw < -_plain_kw(site) and self._last and self._stalls[1].is_found(self._last[0]):
            self._withheld_kw = wanted_kw + _plain_kw(site)  # Discharge that no figure shows hides demand.
            return [Finding(Condition.STALLED, discharge_kw=_plain_kw(site))]
        if self._charged_s >= TRICKLE_S and wanted_kw <= least_step_kw(site.battery.kw):
            return [Finding(Condition.AWAITS_METER)]
        return []

    def _is_unseen(self, *, is_charging: bool) -> bool:
        return self._unshown_s[is_charging] >= self.assumed_s + LAG_S

    def commanded(self, now_s: float, setpoint_kw: float, hold_s: float) -> None:
        """Note a command. One that failed has no `hold_s`. The battery is judged by what was withheld too."""
        self.commands.add(Command(now_s, setpoint_kw, now_s + hold_s, self._withheld_kw))
        self._withheld_kw = 0.0

    def sampled(self, sample: Sample, site: Site) -> None:
        """Take a sample whose battery figures are known."""
        now_s = sample.taken_s
        if self._last is None:
            self.commands.inherited_kw = sample.battery_kw
        elif abs(sample.battery_kw - self._last[1]) > (
            move_kw := max(LEAST_MOVE * site.battery.kw, LEAST_KW)
        ):
            self._measure(self._last, (now_s, sample.battery_kw), move_kw)
        least_kw, most_kw = self.commands.wanted_range_kw(self._last[0], now_s) if self._last else (0.0, 0.0)
        commanded_s = self._commanded_s(now_s)
        self._time_still_figures(sample, site, least_kw, most_kw, commanded_s)
        if self._last:
            self._watch_unit(self._last[1], sample, site)
            for stall, told_kw in zip(self._stalls, (least_kw, -most_kw), strict=True):
                stall.note(now_s, commanded_s, told_kw, sample, site)
        self._last = now_s, sample.battery_kw
        self._judge(now_s, sample, site)
        self.has_stalled &= abs(sample.battery_kw) <= IDLE * site.battery.kw
        for stall in self._stalls:
            self.has_stalled |= stall.is_found(now_s)
            # A figure in a wrong unit stays wrong, but a stall may have ended unseen.
            is_current = stall.is_found(now_s) and (
                self._is_faint or self._has_command_to_answer(sample, site)
            )
            if is_current and not self.trouble:
                self.trouble = (
                    f"the battery ignores its commands: it has been idle since it was told to {stall.verb} "
                    f"at {stall.told_kw:.1f} kW; or its power figure is stuck at 0, or in a wrong unit"
                )

    def _has_command_to_answer(self, sample: Sample, site: Site) -> bool:
        """Whether a recent command is due. With none it ignores nothing, and can't show that it works."""
        now_s = sample.taken_s
        least_kw, most_kw = self.commands.wanted_range_kw(now_s - KEPT_S, now_s - self.assumed_s)
        return (most_kw > 0 and not _is_full(sample, site)) or (least_kw < 0 and not _is_empty(sample, site))

    def _watch_unit(self, was_kw: float, sample: Sample, site: Site) -> None:
        faint_kw, step_kw = (1 + MATCH) * site.battery.kw / KILO, least_step_kw(site.battery.kw)
        if abs(sample.battery_kw) > faint_kw:
            self._is_faint = False
        elif KILO * abs(sample.battery_kw - was_kw) > step_kw:
            told_kw = self.commands.sent_kw(sample.taken_s - self.assumed_s - RESPONSE_STEP_S)
            may_have_stopped = abs(was_kw) > faint_kw and any(abs(kw) < step_kw for kw in told_kw)
            is_told = any(abs(kw) > step_kw and matches(KILO * sample.battery_kw, kw) for kw in told_kw)
            self._is_faint |= is_told and not may_have_stopped

    def _time_still_figures(
        self, sample: Sample, site: Site, least_kw: float, most_kw: float, commanded_s: float
    ) -> None:
        """The last three say what was wanted since the last sample, and for how long."""
        if math.isnan(sample.grid_kw):  # A figure that is missing has not changed.
            return
        was_kw, self._figures_kw = self._figures_kw, (sample.grid_kw, sample.battery_kw)
        if sample.grid_kw != was_kw[0]:
            self._charged_s = 0.0
        elif most_kw > 0:
            self._charged_s += commanded_s
        if not self._last or self._figures_kw != was_kw:
            self._unshown_s = [0.0, 0.0]
            return
        unshown_kw = min(sample.battery_kw, 0.0) - least_kw, most_kw - max(sample.battery_kw, 0.0)
        for way, kw in enumerate(unshown_kw):
            if kw > _tolerance_kw(site):
                self._unshown_s[way] += commanded_s

    def _commanded_s(self, now_s: float) -> float:
        """For how much of the time since the last sample a command was in force."""
        return max(min(now_s, self.commands.last_taken.ends_s) - self._last[0], 0.0) if self._last else 0.0

    def _measure(self, before: tuple[float, float], after: tuple[float, float], noise_kw: float) -> None:
        errors_kw = np.array(
            [self._error_kw(each, *before) + self._error_kw(each, *after) for each in DELAYS_S]
        )
        explains = errors_kw <= abs(after[1] - before[1]) / 2
        if not explains.any():
            return  # It moved of its own accord, as when it is full.
        fade = FADE if explains[self._errors_kw.argmin()] else SURPRISED_FADE
        self._errors_kw = fade * self._errors_kw + errors_kw
        is_likely = self._errors_kw <= 1.25 * self._errors_kw.min() + noise_kw
        likely_s = [each for each, is_so in zip(DELAYS_S, is_likely, strict=True) if is_so]
        if self.measured_s not in likely_s and len(likely_s) < len(DELAYS_S):
            self.measured_s = likely_s[-1]

    def _error_kw(self, delay_s: float, now_s: float, battery_kw: float) -> float:
        """How far a sample is from what a delay of up to RESPONSE_STEP_S under `delay_s` would give."""
        least_kw, most_kw = self.commands.wanted_range_kw(now_s - delay_s, now_s - delay_s + RESPONSE_STEP_S)
        return max(least_kw - battery_kw, battery_kw - most_kw, 0.0)

    def _judge(self, now_s: float, sample: Sample, site: Site) -> None:
        """It ignores its setpoints if none of the last minute explains its power, and it comes no nearer."""
        battery_kw, tolerance_kw = sample.battery_kw, _tolerance_kw(site)
        least_kw, most_kw = self.commands.wanted_range_kw(now_s - MAX_RESPONSE_S - RESPONSE_STEP_S, now_s)
        is_full = _is_full(sample, site)
        is_empty = _is_empty(sample, site) and not self._is_unseen(is_charging=False)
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


def _is_full(sample: Sample, site: Site) -> bool:
    return sample.stored_kwh > (1 - NEAR_AN_END) * site.battery.kwh


def _is_empty(sample: Sample, site: Site) -> bool:
    return sample.stored_kwh < site.backup_kwh + NEAR_AN_END * site.battery.kwh


def _plain_kw(site: Site) -> float:
    """The least setpoint that even a derated battery must show."""
    return _tolerance_kw(site) / DERATED


def _tolerance_kw(site: Site) -> float:
    return max(TOLERANCE * site.battery.kw, LEAST_KW)
