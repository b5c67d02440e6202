"""A battery's charge by coulomb counting, which keeps the backup where no reserve is read back.

The count starts at the gauge's first figure, and then follows the energy, whatever the gauge goes on to show.
That figure may be dead already, so only a trial of it may be spent until the gauge falls. A count that is too
low mends itself: by a gauge that follows the energy, or by a full battery that takes no more.
See journal/fixes/farm/a-reserve-that-was-lowered-unseen.md.
"""

import math
from dataclasses import dataclass

from msgspec import Struct

from lowmere.core.control.battery_response import LEAST_KW, STALLED_AFTER_S
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.grid.site import MAX_RESPONSE_S, Site

GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
SETTLE_S = MAX_RESPONSE_S + LAG_S  # from a command until the meter must show it
SHOWN_WITHIN_S = GAUGE_REPORT_S + SETTLE_S  # and until a sound gauge must
# Parts of the charge above the backup. Some gauges stay at 100% for the first few percent of a discharge.
TRIAL_WHEN_FULL, STUCK_AFTER = 0.1, 0.25
TRIAL = 1.25 * GAUGE_STEP
DRIFT = 0.1  # of the energy that is counted: the error of a power figure and of the listed efficiency
STRETCH = 4  # gauge errors: so much energy that a dead figure does not follow it by chance
STANDBY_LOSS = 0.01  # of the battery in an hour, at most


def drained_kwh(site: Site, discharge_kw: float, for_s: float) -> float:
    """What a discharge takes out of the battery."""
    return discharge_kw * for_s / 3600 / site.battery.efficiency


def hidden_kwh(site: Site, late_s: float = SHOWN_WITHIN_S) -> float:
    """The discharge that a sound gauge hides if it is so late: by default at worst, with a slow battery."""
    return drained_kwh(site, site.battery.kw, late_s) + GAUGE_STEP * site.battery.kwh


def _added_kwh(site: Site, kw: float, for_s: float) -> float:
    return kw * for_s / 3600 * site.battery.efficiency if kw > 0 else drained_kwh(site, kw, for_s)


class Count(Struct):
    """What outlasts a restart."""

    kwh: float
    figure_kwh: float  # the gauge's last
    clock_s: float  # the Unix time of the last sample
    first_kwh: float = 0.0  # the figure that is on trial
    lowest_kwh: float = 0.0  # of the figures since
    highest_kwh: float = 0.0
    proved_kwh: float = 0.0  # down to which they have shown that the count may be spent
    unseen_kwh: float = 0.0  # taken off for commands that a still power figure did not show
    missed_kwh: float = 0.0  # the most that the battery has lately moved with nobody counting


@dataclass
class _Stretch:
    """A run of samples in which the gauge has followed the count."""

    figure_kwh: float  # at its start
    follows_charging: bool = False  # in the unbroken stretches before it
    added_kwh: float = 0.0
    least_lead_kwh: float = math.inf  # of the gauge over the count


@dataclass
class _Pause:
    """The end of a discharge. If the load then seems to change, the battery did more than it showed."""

    told_kw: float  # until then
    demand_kw: float
    for_s: float = 0.0
    has_shown: bool = False


class ChargeCounter:
    """Keeps one `Count`. Give it each sample's power, demand and charge figure."""

    def __init__(self, count: Count) -> None:
        self.count = count
        self._stretch = _Stretch(count.figure_kwh)
        self._battery_kw = math.nan  # the power figure, when it last moved
        self._counted_s = self._uncharged_s = 0.0  # since the last gap, and since the last charging
        self._refused_s = 0.0  # for which a full battery has taken no charge
        self._pause: _Pause | None = None

    def start_trial(self, site: Site) -> None:
        """Doubt the figure that the count has just been taken from."""
        count = self.count
        count.kwh = count.first_kwh = count.proved_kwh = min(count.kwh, site.battery.kwh)
        count.lowest_kwh = count.highest_kwh = min(count.figure_kwh, site.battery.kwh)
        self.renew_trial(site)

    def renew_trial(self, site: Site) -> None:
        """Allow enough discharge to move a sound gauge, or to show that the battery has stalled."""
        count, battery = self.count, site.battery
        trial_kwh = max(
            TRIAL * battery.kwh,
            drained_kwh(site, battery.kw, STALLED_AFTER_S + LAG_S),
            self._shows_full(site) * TRIAL_WHEN_FULL * (count.kwh - site.backup_kwh),
        )
        count.proved_kwh = min(count.proved_kwh, count.kwh - trial_kwh)

    def ran(self, for_s: float, battery_kw: float, told_kw: float, site: Site) -> None:
        """Count the lower of the power figure and the setpoint. `battery_kw` is NaN if it is in doubt."""
        count, has_moved = self.count, abs(battery_kw - self._battery_kw) >= LEAST_KW
        shown_kw = min(max(battery_kw, -site.battery.kw), site.battery.kw)
        if math.isnan(battery_kw):
            shown_kw, count.unseen_kwh = min(told_kw, 0.0), 0.0
        elif abs(battery_kw) < LEAST_KW and not told_kw:  # A sensor's offset would add up over idle weeks.
            shown_kw = 0.0
        is_idle_at_top = abs(battery_kw) < LEAST_KW and self._shows_full(site)
        self._refused_s = (self._refused_s + for_s * (told_kw > 0)) * is_idle_at_top
        sure_kw = told_kw if self._refused_s > SETTLE_S else min(shown_kw, told_kw)
        added_kwh = _added_kwh(site, sure_kw, for_s)
        count.unseen_kwh += max(_added_kwh(site, shown_kw, for_s) - added_kwh, 0.0)
        if has_moved:  # So it was not frozen.
            room_kwh = count.figure_kwh + hidden_kwh(site, GAUGE_REPORT_S) - count.kwh
            added_kwh, count.unseen_kwh = added_kwh + min(count.unseen_kwh, max(room_kwh, 0.0)), 0.0
        if has_moved or math.isnan(self._battery_kw):
            self._battery_kw = battery_kw
        count.kwh = min(count.kwh + added_kwh, site.battery.kwh)
        self._stretch.added_kwh += added_kwh
        self._uncharged_s = 0.0 if max(shown_kw, told_kw) > 0 else self._uncharged_s + for_s
        if self._uncharged_s > SHOWN_WITHIN_S:  # Slowly, or one false zero would idle a full battery.
            lost_kwh = DRIFT * max(-added_kwh, 0.0) + STANDBY_LOSS * site.battery.kwh * for_s / 3600
            lost_kwh = min(max(count.kwh - count.figure_kwh, 0.0), lost_kwh)
            count.kwh, count.proved_kwh = count.kwh - lost_kwh, count.proved_kwh - lost_kwh

    def metered(self, for_s: float, demand_kw: float, told_kw: float) -> None:
        """Give back what was only commanded, if the farm's meter does not notice when that ends."""
        if told_kw < 0:
            self._pause = _Pause(told_kw, demand_kw) if told_kw < -LEAST_KW else None
        elif pause := self._pause:
            pause.for_s += for_s
            pause.has_shown |= not abs(demand_kw - pause.demand_kw) < -pause.told_kw / 2
            if pause.for_s > SETTLE_S:
                self.count.kwh += self.count.unseen_kwh * (not pause.has_shown)
                self.count.unseen_kwh, self._pause = 0.0, None

    def gauged(self, for_s: float, clock_s: float, figure_kwh: float, site: Site) -> None:
        """Take the gauge's figure, and let it correct the count as far as it has earned that."""
        count = self.count
        if (away_s := abs(clock_s - count.clock_s)) > SHOWN_WITHIN_S:
            count.missed_kwh += drained_kwh(site, site.battery.kw, away_s)
            self._counted_s = 0.0
        count.clock_s = clock_s
        if figure_kwh <= 0:  # as some inverters show while they start
            return
        last_kwh, count.figure_kwh = count.figure_kwh, figure_kwh
        self._catch_up(last_kwh, site)
        self._counted_s += for_s
        count.missed_kwh *= self._counted_s <= SHOWN_WITHIN_S  # Until then, the figure may be an old one.
        self._widen_trial(site)
        self._follow(site)

    def _widen_trial(self, site: Site) -> None:
        """Only a figure beyond all before it counts, so one that wanders earns nothing twice."""
        count, figure_kwh = self.count, self.count.figure_kwh
        if (fall_kwh := count.lowest_kwh - figure_kwh) > 0:
            # Double, as far as discharge explains it, so that the trial outgrows a late gauge.
            count.proved_kwh -= fall_kwh + min(fall_kwh, max(count.first_kwh - count.kwh, 0.0))
            count.lowest_kwh = figure_kwh
        elif (rise_kwh := figure_kwh - count.highest_kwh) > 0:
            count.proved_kwh -= min(rise_kwh, max(count.kwh - count.first_kwh, 0.0))
            count.highest_kwh = figure_kwh
            if rise_kwh > hidden_kwh(site):  # It may have been recalibrated.
                count.lowest_kwh = figure_kwh
                self.renew_trial(site)

    def _shows_full(self, site: Site) -> bool:
        return self.count.figure_kwh >= (1 - GAUGE_STEP) * site.battery.kwh

    def _catch_up(self, last_kwh: float, site: Site) -> None:
        """Believe a jump of the gauge after a time in which the inverter ran by itself."""
        count, error_kwh = self.count, hidden_kwh(site, GAUGE_REPORT_S)
        jump_kwh = min(max(count.figure_kwh - last_kwh, -count.missed_kwh), count.missed_kwh)
        if jump_kwh < -error_kwh or (jump_kwh > error_kwh and last_kwh <= count.kwh + error_kwh):
            count.kwh = max(count.kwh + jump_kwh, 0.0)
            self.start_trial(site)

    def _follow(self, site: Site) -> None:
        """A gauge that follows a long discharge wins back the drift; or all, if it followed a charge too."""
        count, stretch, error_kwh = self.count, self._stretch, hidden_kwh(site, GAUGE_REPORT_S)
        stretch.least_lead_kwh = min(stretch.least_lead_kwh, max(count.figure_kwh - count.kwh, 0.0))
        drift_kwh = DRIFT * abs(stretch.added_kwh)
        if abs(count.figure_kwh - stretch.figure_kwh - stretch.added_kwh) > error_kwh:
            self._stretch = _Stretch(count.figure_kwh)
        elif stretch.added_kwh >= STRETCH * error_kwh:
            self._stretch = _Stretch(count.figure_kwh, follows_charging=True)
        elif stretch.added_kwh <= -STRETCH * error_kwh:
            count.kwh += min(stretch.least_lead_kwh, math.inf if stretch.follows_charging else drift_kwh)
            count.proved_kwh *= not stretch.follows_charging
            self._stretch = _Stretch(count.figure_kwh, stretch.follows_charging)
