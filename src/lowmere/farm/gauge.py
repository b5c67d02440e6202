"""How much a battery whose inverter has no reserve may discharge, whatever its charge gauge shows.

It may never discharge more than was counted into it (`ChargeCount`). But the count starts from a figure that
may be dead already, so it is released as a lease, in kWh: first a trial, just enough to move a sound gauge,
and then in proportion to the figure's net fall. Discharge uses the lease up, whether the battery's power
figure shows it or it was only commanded, and charging pays it back. See journal/counting-the-charge.md.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from lowmere.core.control.battery_response import DERATED, LEAST_KW
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import Site
from lowmere.farm.charge_count import (
    DRIFT,
    GAUGE_REPORT_S,
    GAUGE_STEP,
    SETTLE_S,
    STANDBY_LOSS,
    ChargeCount,
    drained_kwh,
    filled_kwh,
    gauge_error_kwh,
)

SHOWN_WITHIN_S = GAUGE_REPORT_S + SETTLE_S  # from a command until a sound gauge must show it
TRIAL = 1.25 * GAUGE_STEP
EARNED = 2.0  # kWh of lease for each that the figure moves. Over 1, so that a trial grows into a whole lease.
# Parts of the charge above the backup. Some gauges stay at 100% for the first few percent of a discharge.
TRIAL_WHEN_FULL, STUCK_AFTER = 0.1, 0.25


def margin_kwh(site: Site) -> float:
    """All the discharge that a sound but late gauge and a slow battery can hide."""
    return gauge_error_kwh(site) + drained_kwh(site, site.battery.kw, SETTLE_S)


class SavedLease(NamedTuple):
    """What outlasts a restart. Older disks have only the first two fields."""

    low_kwh: float
    left_kwh: float
    counted_kwh: float | None = None
    clock_s: float = 0.0
    may_rise: bool = False
    missed_kwh: float = 0.0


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
    """Holds the gauge's figures against the energy that was counted, and says when discharge must stop."""

    def __init__(self, saved: SavedLease | None = None) -> None:
        low_kwh, left_kwh, counted_kwh, clock_s, may_rise, missed_kwh = saved or SavedLease(math.nan, 0.0)
        self.low_kwh = low_kwh  # the lowest figure since the battery last charged
        self.left_kwh = left_kwh
        self.count = ChargeCount(low_kwh if counted_kwh is None else counted_kwh)
        self.clock_s = clock_s  # the time of day of the last sample. All other times are uptimes.
        self.may_rise = may_rise  # whether the gauge may have yet to show some charging
        self._sampled_s, self._charged_s, self._power_moved_s = math.inf, -math.inf, -math.inf
        self.missed_kwh = missed_kwh  # the most that moved while we were off, until the gauge next reports
        self._battery_kw = self._figure_kwh = math.nan  # of the last sample
        self._unseen_kwh = 0.0  # used only by commands, since the power figure last changed
        self._spent_s: float | None = None  # when it ran out, until it is renewed or paid back
        self._is_overstated = False  # whether it is the gauge's fault if it has run out
        self._stall: _Stall | None = None

    @property
    def is_spent(self) -> bool:
        """Whether discharge must wait for the gauge to fall, or for charging."""
        return self._spent_s is not None

    def is_pausing(self, now_s: float) -> bool:
        """Whether discharge must be withheld, to see if the meter notices."""
        return self._stall is not None and now_s <= self._stall.paused_until_s

    def trouble(self, now_s: float) -> str:
        """What is wrong with the gauge, once even a late one would have moved."""
        if self._spent_s is None or now_s < self._spent_s + SHOWN_WITHIN_S or not self._is_overstated:
            return ""
        return f"its charge is stuck at {self.low_kwh:g} kWh, though it has discharged enough to move that"

    def sampled(
        self, now_s: float, clock_s: float, sample: DeviceSample, told_kw: float | None, site: Site
    ) -> None:
        """Take a sample, and the setpoint since the last: None if the inverter itself keeps the backup."""
        figure_kwh, away_s = sample.stored_kwh, clock_s - self.clock_s
        if not math.isfinite(figure_kwh + sample.battery_kw):
            return
        if math.isnan(self.low_kwh) or away_s > SHOWN_WITHIN_S:
            if figure_kwh <= 0:  # as some inverters show while they start
                return
            self._start(figure_kwh, away_s, site)
        elif self.missed_kwh and figure_kwh != self._figure_kwh:  # The first figure may have been an old one.
            self._catch_up(figure_kwh, site)
            self.missed_kwh *= math.isnan(self._figure_kwh)  # and so may this, if we have restarted again
        self._figure_kwh = figure_kwh
        is_first, for_s = now_s < self._sampled_s, min(max(now_s - self._sampled_s, 0.0), LONGEST_GAP_S)
        self._sampled_s, self.clock_s = now_s, clock_s
        if is_first and self.may_rise:
            self._charged_s = now_s
        self._count(now_s, for_s, sample, told_kw or 0.0, site)
        if told_kw is None:  # The lease then only raises the alarm, so any change will do.
            self.count.kwh = figure_kwh
            if figure_kwh != self.low_kwh or is_first:
                self.low_kwh, self.left_kwh = figure_kwh, math.inf
        else:
            self._follow(figure_kwh, site)
        self.left_kwh = min(self.left_kwh, self._whole_kwh(site, has_reserve=told_kw is None))
        is_wanted = told_kw is None or figure_kwh > site.backup_kwh + margin_kwh(site)
        is_stuck = is_wanted and self.left_kwh <= 0
        self._is_overstated = is_stuck or figure_kwh > self.count.kwh + margin_kwh(site)
        usable_kwh = min(self.left_kwh, math.inf if told_kw is None else self.count.spare_kwh(site))
        if usable_kwh > 0:
            self._spent_s = None
        elif not (self.is_spent or self.is_pausing(now_s)):
            if self._unseen_kwh:
                self._stall = _Stall(now_s + SETTLE_S, sample.demand_kw)
            else:
                self._spent_s = now_s

    def trial_kwh(self, site: Site) -> float:
        """The lease of a controller that starts with no memory."""
        is_full = self.low_kwh >= (1 - GAUGE_STEP) * site.battery.kwh
        return max(TRIAL * site.battery.kwh, is_full * TRIAL_WHEN_FULL * (self.low_kwh - site.backup_kwh))

    def _whole_kwh(self, site: Site, has_reserve: bool) -> float:
        above_kwh = self.low_kwh - site.backup_kwh
        whole_kwh = max(gauge_error_kwh(site), STUCK_AFTER * above_kwh)
        if not has_reserve:  # The margin is left for the trials of controllers that have lost their disks.
            whole_kwh = min(whole_kwh, above_kwh - margin_kwh(site))
        return max(whole_kwh, self.trial_kwh(site))

    def _start(self, figure_kwh: float, away_s: float, site: Site) -> None:
        """Take the first figure ever, or the first after a time in which the inverter ran by itself."""
        if math.isnan(self.low_kwh):
            self.low_kwh = self.count.kwh = figure_kwh
            self.left_kwh = self.trial_kwh(site)
        else:
            self.missed_kwh += drained_kwh(site, site.battery.kw, away_s)
            self._catch_up(figure_kwh, site)

    def _catch_up(self, figure_kwh: float, site: Site) -> None:
        """Believe what a gauge that has been sound says of the time when we were off."""
        if self.low_kwh - self.count.kwh <= gauge_error_kwh(site) and self.left_kwh > 0:
            before_kwh = self.count.kwh
            self.count.raise_towards(figure_kwh, min(figure_kwh - self.low_kwh, self.missed_kwh))
            self.count.lower_towards(figure_kwh, self.missed_kwh)
            self.low_kwh = figure_kwh
            self.missed_kwh = max(self.missed_kwh - abs(self.count.kwh - before_kwh), 0.0)

    def _follow(self, figure_kwh: float, site: Site) -> None:
        """Renew the lease for a new low, or for a rise that charging explains."""
        rise_kwh = figure_kwh - self.low_kwh
        if rise_kwh < 0 or (rise_kwh > 0 and self.may_rise):
            self.low_kwh, self.left_kwh = figure_kwh, self.left_kwh + EARNED * abs(rise_kwh)
        elif rise_kwh > gauge_error_kwh(site):  # It may have been recalibrated. The count stays as it is.
            self.low_kwh, self.left_kwh = figure_kwh, max(self.left_kwh, TRIAL * site.battery.kwh)

    def _count(self, now_s: float, for_s: float, sample: DeviceSample, told_kw: float, site: Site) -> None:
        figure_kwh, most_kw = sample.stored_kwh, site.battery.kw
        shown_kw = min(max(-sample.battery_kw, 0.0), most_kw)
        if told_kw >= 0 and shown_kw < LEAST_KW:  # a sensor's offset, which would add up over idle weeks
            shown_kw = 0.0
        unseen_kw = max(-told_kw - shown_kw, 0.0)
        if not abs(sample.battery_kw - self._battery_kw) < LEAST_KW:  # A figure that moves is not frozen.
            self._power_moved_s = -math.inf if math.isnan(self._battery_kw) else now_s
            self._battery_kw, self._stall = sample.battery_kw, None
            self._refund_unseen(figure_kwh)
        elif self._stall and not self._stall.holds(now_s, sample.demand_kw, unseen_kw):
            self._stall, self._unseen_kwh = None, 0.0  # That discharge was real.
            self._spent_s = now_s  # until `sampled` finds that some is left
        elif figure_kwh < self.low_kwh and not self.is_pausing(now_s):
            self._stall = None
        unseen_kwh = 0.0 if self._stall else drained_kwh(site, unseen_kw, for_s)
        out_kwh = drained_kwh(site, shown_kw, for_s) + unseen_kwh
        is_live = now_s <= self._power_moved_s + SHOWN_WITHIN_S
        in_kwh = filled_kwh(site, max(min(sample.battery_kw, most_kw if is_live else told_kw), 0.0), for_s)
        self._unseen_kwh += unseen_kwh
        self.left_kwh += filled_kwh(site, DERATED * max(told_kw, 0.0), for_s) - out_kwh
        self.count.add(in_kwh - out_kwh, figure_kwh, site)
        if told_kw > 0 or (in_kwh and sample.battery_kw >= LEAST_KW):
            self._charged_s = now_s
        self.may_rise = now_s <= self._charged_s + SHOWN_WITHIN_S
        if not self.may_rise:
            lost_kwh = DRIFT * out_kwh + STANDBY_LOSS * site.battery.kwh * for_s / 3600
            self.count.lower_towards(figure_kwh, lost_kwh)
        if self._stall and not self.is_pausing(now_s):
            self._refund_unseen(figure_kwh)

    def _refund_unseen(self, figure_kwh: float) -> None:
        self.count.raise_towards(figure_kwh, self._unseen_kwh)
        self.left_kwh, self._unseen_kwh = self.left_kwh + self._unseen_kwh, 0.0
