"""How much a battery may discharge before its charge gauge must be seen to move.

That amount is a lease, in kWh. Each move of the gauge's figure renews it. Discharge uses it up, whether the
battery's power figure shows it or it was only commanded, and charging pays it back. A gauge that has not
moved since the controller started gets only a trial: just enough to move a sound one.
See journal/a-trial-for-the-gauge.md.
"""

import math
from dataclasses import dataclass

from lowmere.core.control.battery_response import DERATED, LEAST_KW
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import MAX_RESPONSE_S, Site

GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
SETTLE_S = MAX_RESPONSE_S + LAG_S  # from a command until the meter must show it
LEAST_MOVE = GAUGE_STEP / 2  # Less is a stuck gauge's flicker, as is a step up with no charging.
TRIAL = 1.25 * GAUGE_STEP
# Parts of the charge above the backup. Some gauges stay at 100% for the first few percent of a discharge.
TRIAL_WHEN_FULL, STUCK_AFTER = 0.1, 0.25


def margin_kwh(site: Site) -> float:
    """All the discharge that a sound but late gauge and a slow battery can hide."""
    return _gauge_error_kwh(site) + _drained_kwh(site, site.battery.kw, SETTLE_S)


@dataclass
class _Stall:
    """The theory that a battery ignores its commands, as its figures say. The farm's meter can disprove it.

    A frozen inverter that obeys shows the same figures. But if it is paused, the load seems to rise by its
    power; and if a stalled one starts again, the load seems to fall.
    """

    paused_until_s: float
    demand_kw: float  # just before the pause; after it, the highest since

    def holds(self, now_s: float, demand_kw: float, unseen_kw: float) -> bool:
        """Take the farm's load, and the commanded discharge that the battery's figure doesn't show."""
        if now_s <= self.paused_until_s:
            return demand_kw - self.demand_kw < unseen_kw / 2
        self.demand_kw = max(self.demand_kw, demand_kw)
        return self.demand_kw - demand_kw < unseen_kw / 2


class GaugeLease:
    """Counts the discharge since the gauge's figure last moved."""

    def __init__(self, figure_kwh: float = math.nan, left_kwh: float = 0.0) -> None:
        """Starts from an earlier run's lease, which holds only if the gauge still shows its figure."""
        self.figure_kwh, self.left_kwh = figure_kwh, left_kwh
        self._was_charged = False  # by our commands, since it showed that figure
        self._whole_kwh: float | None = None  # what it was at the start; None before the first sample
        self._unseen_kwh = 0.0  # used only by commands, since the power figure last changed
        self._battery_kw, self._sampled_s = math.nan, math.inf
        self._spent_s: float | None = None  # when it ran out, until it is renewed or all paid back
        self._stall: _Stall | None = None

    @property
    def is_spent(self) -> bool:
        """Whether discharge must wait for the gauge to move."""
        return self._spent_s is not None

    def is_pausing(self, now_s: float) -> bool:
        """Whether discharge must be withheld, to see if the meter notices."""
        return self._stall is not None and now_s <= self._stall.paused_until_s

    def trial_kwh(self, site: Site) -> float:
        """The lease of a controller that starts with no memory of this figure."""
        is_full = self.figure_kwh >= (1 - GAUGE_STEP) * site.battery.kwh
        return max(TRIAL * site.battery.kwh, is_full * TRIAL_WHEN_FULL * (self.figure_kwh - site.backup_kwh))

    def trouble(self, now_s: float) -> str:
        """What is wrong with the gauge, once even a late one would have moved."""
        if self._spent_s is None or now_s < self._spent_s + GAUGE_REPORT_S + SETTLE_S:
            return ""
        return f"its charge is stuck at {self.figure_kwh:g} kWh, though it has discharged enough to move that"

    def sampled(self, now_s: float, sample: DeviceSample, told_kw: float | None, site: Site) -> None:
        """Take a sample, and the setpoint since the last: None if the inverter itself keeps the backup."""
        if not math.isfinite(sample.stored_kwh + sample.battery_kw):
            return
        elapsed_s, self._sampled_s = min(max(now_s - self._sampled_s, 0.0), LONGEST_GAP_S), now_s
        self._was_charged |= (told_kw or 0.0) > 0
        if self._whole_kwh is None or self._has_moved(sample.stored_kwh, site, told_kw is None):
            self._renew(sample.stored_kwh, site, has_reserve=told_kw is None)
        else:
            self._count(now_s, elapsed_s, sample, told_kw or 0.0, site)
            if self.left_kwh >= self._whole_kwh:
                self.left_kwh, self._unseen_kwh, self._spent_s = self._whole_kwh, 0.0, None
        if self.left_kwh > 0 or self.is_spent or self.is_pausing(now_s):
            return
        if self._unseen_kwh:
            self._stall = _Stall(now_s + SETTLE_S, sample.demand_kw)
        else:
            self._spent_s = now_s

    def _has_moved(self, figure_kwh: float, site: Site, has_reserve: bool) -> bool:
        if has_reserve:
            return figure_kwh != self.figure_kwh
        least_rise, kwh = LEAST_MOVE if self._was_charged else LEAST_MOVE + GAUGE_STEP, site.battery.kwh
        return not -LEAST_MOVE * kwh <= figure_kwh - self.figure_kwh <= least_rise * kwh

    def _renew(self, figure_kwh: float, site: Site, has_reserve: bool) -> None:
        is_resumed = not self._has_moved(figure_kwh, site, has_reserve)
        self.figure_kwh, self._was_charged = self.figure_kwh if is_resumed else figure_kwh, False
        above_kwh, earned_kwh = figure_kwh - site.backup_kwh, 0.0
        if has_reserve or self._whole_kwh is not None:
            earned_kwh = max(_gauge_error_kwh(site), STUCK_AFTER * above_kwh)
        if not has_reserve:  # The margin is left for the trials of controllers that have lost their disks.
            earned_kwh = min(earned_kwh, above_kwh - margin_kwh(site))
        self._whole_kwh = max(earned_kwh, self.trial_kwh(site))
        self.left_kwh = self.left_kwh if is_resumed else self._whole_kwh
        self._unseen_kwh, self._spent_s, self._stall = 0.0, None, None

    def _count(self, now_s: float, for_s: float, sample: DeviceSample, told_kw: float, site: Site) -> None:
        shown_kw = min(max(-sample.battery_kw, 0.0), site.battery.kw)
        unseen_kw = max(-told_kw - shown_kw, 0.0)
        if not abs(sample.battery_kw - self._battery_kw) < LEAST_KW:  # A figure that moves is not frozen.
            self._battery_kw = sample.battery_kw
            self._refund_unseen()
            self._stall = None
        elif self._stall and not self._stall.holds(now_s, sample.demand_kw, unseen_kw):
            self._spent_s = now_s if self.left_kwh <= 0 else None
            self._stall = None
        self._unseen_kwh += _drained_kwh(site, unseen_kw, for_s) * (not self._stall)
        self.left_kwh -= _drained_kwh(site, shown_kw + unseen_kw * (not self._stall), for_s)
        self.left_kwh += DERATED * max(told_kw, 0.0) * for_s / 3600 * site.battery.efficiency
        if self._stall and not self.is_pausing(now_s):
            self._refund_unseen()

    def _refund_unseen(self) -> None:
        self.left_kwh, self._unseen_kwh = self.left_kwh + self._unseen_kwh, 0.0


def _gauge_error_kwh(site: Site) -> float:
    """The most by which a sound gauge overstates the charge."""
    return _drained_kwh(site, site.battery.kw, GAUGE_REPORT_S) + GAUGE_STEP * site.battery.kwh


def _drained_kwh(site: Site, discharge_kw: float, for_s: float) -> float:
    return discharge_kw * for_s / 3600 / site.battery.efficiency
