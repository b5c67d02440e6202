"""Keeping a farm's backup: by the inverter's own reserve where it has one, and by a lease where not.

The control step stops discharging at the backup, but only as far as the charge gauge can tell. The inverter
knows the true charge, so its reserve holds whatever reaches the controller.

With no reserve, discharge is a lease, in kWh. It is zero at boot, a charge figure that really moves renews
it, and every command to discharge uses it up, whether or not any figure shows the battery obeying.
See journal/discharge-as-a-lease.md.
"""

import logging
import math

import numpy as np

from lowmere.core.control.battery_response import DERATED, LEAST_KW, NEAR_AN_END
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.grid.site import MAX_RESPONSE_S, Site
from lowmere.devices.batteries import DeviceSample, ReservingDriver

log = logging.getLogger(__name__)

RESERVE_CHECK_S = 60.0  # An inverter's app, or a reset, may change its reserve at any time.
GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
# Of the charge above the backup. Some gauges stay at 100% for the first few percent of a discharge.
STUCK_AFTER = 0.25
REAL_MOVE = 1.5 * GAUGE_STEP  # A stuck gauge may still flicker by a step.
SHORTFALL = 0.05  # of the battery: a backup that is so short is refilled at any price, within the grant


class BackupGuard:
    """Sets the inverter's reserve, watches the gauge, and says what charge the controller may steer by."""

    def __init__(self, driver: ReservingDriver) -> None:
        self.reserve_kwh = 0.0  # that the inverter last confirmed
        self.trouble = ""  # with the gauge
        self._driver = driver
        self._asked_kwh, self._asked_s = 0.0, -math.inf
        self._has_failed = False  # to set it, when last asked
        self._gauge_kwh = math.nan  # the figure at its last real move, or the first
        self._is_near_full = False  # by the last figure
        self._assured_kwh = 0.0  # the figure at that move, less the discharge commanded since
        self._unshown_kwh = 0.0  # commanded since that move; charging is positive
        self._is_testing = True  # the gauge, by charging, as it does once after each start
        self._command = 0.0, 0.0, 0.0  # its kW, and the times from and to which it has yet to be counted

    async def set_reserve(self, now_s: float, site: Site) -> None:
        """Have the inverter keep the backup. With no backup, its reserve is the farmer's own, and stays."""
        is_due = (site.backup_kwh > 0 or self._has_failed) and now_s >= self._asked_s + RESERVE_CHECK_S
        if not is_due and site.backup_kwh == self._asked_kwh:
            return
        self._asked_kwh, self._asked_s = site.backup_kwh, now_s
        try:
            self.reserve_kwh = await self._driver.set_reserve(site.backup_kwh)
            self._has_failed = False
        except Exception as error:  # A driver may be anyone's.
            if self.reserve_kwh:
                log.warning("can't confirm the inverter's reserve, so a margin is kept: %s", error)
            self.reserve_kwh, self._has_failed = 0.0, True

    def commanded(self, now_s: float, setpoint_kw: float, hold_s: float, site: Site, is_taken: bool) -> None:
        """Note a command. After one that failed, either it or the one before may be in force."""
        self._count(now_s, site)
        last_kw, _, ends_s = self._command
        if is_taken:
            self._command = setpoint_kw, now_s, now_s + hold_s
        elif setpoint_kw < 0:
            worst_kw = min(setpoint_kw, last_kw if now_s < ends_s else 0.0)
            self._command = worst_kw, now_s, max(now_s + hold_s, ends_s)

    def hides_a_full_battery(self, site: Site) -> bool:
        """Whether the controller may be charging a battery that it doesn't know to be full."""
        is_hidden = self._assured_kwh < (1 - NEAR_AN_END) * site.battery.kwh and self.margin_kwh(site) > 0
        return self._is_near_full and is_hidden and self._unshown_kwh > -REAL_MOVE * site.battery.kwh

    def margin_kwh(self, site: Site) -> float:
        """What is left unused above the backup: all that a late gauge and a slow battery can hide."""
        if self.reserve_kwh >= site.backup_kwh * (1 - 1e-9):
            return 0.0
        return _gauge_error_kwh(site) + _full_discharge_kwh(site, MAX_RESPONSE_S + LAG_S)

    def cautious(self, now_s: float, sample: DeviceSample, site: Site) -> DeviceSample:
        """The sample, with only the charge that is assured, less the margin.

        A charge within the margin reads as just the backup, so it is neither spent nor refilled at any price.
        The margin fades above that, so that a full battery still reads as full.
        """
        self._watch_gauge(now_s, sample, site)
        backup_kwh, margin_kwh = site.backup_kwh, self.margin_kwh(site)
        if not (margin_kwh and sample.stored_kwh > backup_kwh):
            return sample
        floor_kwh = backup_kwh + margin_kwh
        if self._is_testing and sample.stored_kwh > floor_kwh:
            return sample._replace(stored_kwh=max(backup_kwh - SHORTFALL * site.battery.kwh, 0.0))
        assured_kwh = min(sample.stored_kwh, self._assured_kwh)
        if assured_kwh <= floor_kwh:
            return sample._replace(stored_kwh=backup_kwh)
        top_kwh = max(min(floor_kwh + margin_kwh, site.battery.kwh), assured_kwh)
        stored_kwh = np.interp(assured_kwh, [floor_kwh, top_kwh], [backup_kwh, top_kwh])
        return sample._replace(stored_kwh=float(stored_kwh))

    def _count(self, now_s: float, site: Site) -> None:
        """Count the last command, up to now, as if the battery obeyed it."""
        battery, (setpoint_kw, from_s, ends_s) = site.battery, self._command
        self._command = setpoint_kw, now_s, ends_s
        kwh = setpoint_kw * max(min(now_s, ends_s) - from_s, 0.0) / 3600
        kwh = kwh * battery.efficiency if kwh > 0 else kwh / battery.efficiency
        self._unshown_kwh += kwh
        if kwh < 0:
            self._assured_kwh += kwh
        elif kwh > 0 and self._is_near_full:
            # No charging can move a full gauge. But either the battery is full, or it has taken this.
            floor_kwh = site.backup_kwh + self.margin_kwh(site)
            self._assured_kwh = min(max(self._assured_kwh, floor_kwh) + DERATED * kwh, battery.kwh)

    def _watch_gauge(self, now_s: float, sample: DeviceSample, site: Site) -> None:
        """Renew the lease if the figure has really moved, and report one that should have."""
        self._count(now_s, site)
        if not math.isfinite(figure_kwh := sample.stored_kwh):
            return
        self._is_near_full = figure_kwh >= (1 - NEAR_AN_END) * site.battery.kwh
        move_kwh = REAL_MOVE * site.battery.kwh
        if math.isnan(self._gauge_kwh):
            self._gauge_kwh = figure_kwh
        elif abs(figure_kwh - self._gauge_kwh) > move_kwh:
            self._gauge_kwh = self._assured_kwh = figure_kwh
            self._unshown_kwh, self._is_testing, self.trouble = 0.0, False, ""
        must_show_kwh = (_gauge_error_kwh(site) + move_kwh) / DERATED
        self._is_testing &= self._unshown_kwh < must_show_kwh
        if self._is_near_full and not self._is_testing:
            self._unshown_kwh = min(self._unshown_kwh, 0.0)
        is_idle = abs(sample.battery_kw) < LEAST_KW
        if is_idle and not self.margin_kwh(site):
            self._unshown_kwh = 0.0  # With a reserve, a stall is no reason to doubt the gauge.
        above_kwh = figure_kwh - site.backup_kwh
        is_stranded = is_idle and -self._unshown_kwh > DERATED * must_show_kwh
        if is_stranded or abs(self._unshown_kwh) >= max(must_show_kwh, STUCK_AFTER * above_kwh):
            self.trouble = (
                f"its charge is stuck at {self._gauge_kwh:g} kWh, though it was told to "
                f"{'take' if self._unshown_kwh > 0 else 'give'} {abs(self._unshown_kwh):.1f} kWh since"
            )


def _gauge_error_kwh(site: Site) -> float:
    """The most by which a sound gauge overstates the charge."""
    return _full_discharge_kwh(site, GAUGE_REPORT_S) + GAUGE_STEP * site.battery.kwh


def _full_discharge_kwh(site: Site, for_s: float) -> float:
    return site.battery.kw * for_s / 3600 / site.battery.efficiency
