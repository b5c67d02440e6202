"""Keeping a farm's backup, which rests on the inverter's own reserve.

The control step stops discharging at the backup, but only as far as the charge gauge can tell. The inverter
knows the true charge, so its reserve holds whatever reaches the controller. With no known reserve, the
battery does not discharge. See journal/a-reserve-that-was-only-read-back.md.
"""

import logging
import math

import numpy as np

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.site import MAX_RESPONSE_S, Site
from lowmere.devices.batteries import DeviceSample, ReservingDriver
from lowmere.farm.going_live import Pass

log = logging.getLogger(__name__)

RESERVE_CHECK_S = 60.0  # An inverter's app, or a reset, may change its reserve at any time.
GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
SHOWN_WITHIN_S = GAUGE_REPORT_S + MAX_RESPONSE_S + LAG_S  # from a command until a sound gauge must show it
STUCK_AFTER = 0.25  # of the charge above the backup. Some gauges stay at 100% for the first few percent.


def drained_kwh(site: Site, discharge_kw: float, for_s: float) -> float:
    """What a discharge takes out of the battery."""
    return discharge_kw * for_s / 3600 / site.battery.efficiency


def hidden_kwh(site: Site) -> float:
    """All the discharge that a sound but late gauge and a slow battery can hide."""
    return drained_kwh(site, site.battery.kw, SHOWN_WITHIN_S) + GAUGE_STEP * site.battery.kwh


def covers_backup(reserve_kwh: float, site: Site) -> bool:
    """Whether a reserve is at least the site's backup."""
    return reserve_kwh >= min(site.backup_kwh, site.battery.kwh) * (1 - 1e-9)


class BackupGuard:
    """Sets the inverter's reserve, watches the gauge, and says what charge the controller may steer by."""

    def __init__(self, driver: ReservingDriver, passed: Pass | None) -> None:
        """`passed` is None for a simulated battery, which needs no check."""
        self.reserve_kwh = 0.0  # that the inverter confirmed, when last asked
        self.trouble = ""  # with the reserve or the gauge
        self._driver, self._passed = driver, passed
        self._reported_kwh: float | None = None  # the last reserve that it reported at all
        self._asked_kwh, self._asked_s = 0.0, -math.inf
        self._has_failed = False  # to set it, when last asked
        self._figures_kwh = math.nan, math.nan  # the gauge's last two, since a stuck one may flicker
        self._unshown_kwh, self._sampled_s = 0.0, math.inf  # the net discharge since the newer first came

    async def set_reserve(self, now_s: float, site: Site) -> None:
        """Have the inverter keep the backup. With no backup, its reserve is the farmer's own, and stays."""
        is_due = (site.backup_kwh > 0 or self._has_failed) and now_s >= self._asked_s + RESERVE_CHECK_S
        if not is_due and site.backup_kwh == self._asked_kwh:
            return
        self._asked_kwh, self._asked_s = site.backup_kwh, now_s
        try:
            self.reserve_kwh = await self._driver.set_reserve(site.backup_kwh)
            self._has_failed = False
            # A driver that can't read the reserve gives 0 too.
            if self.reserve_kwh or not self._passed or self._passed.is_reserve_read:
                self._reported_kwh = self.reserve_kwh
        except Exception as error:  # A driver may be anyone's.
            if self.reserve_kwh:
                log.warning("can't confirm the inverter's reserve, so a margin is kept: %s", error)
            self.reserve_kwh, self._has_failed = 0.0, True
            if self._reported_kwh:  # The write may have worked.
                self._reported_kwh = min(self._reported_kwh, site.backup_kwh)

    def margin_kwh(self, site: Site) -> float:
        """What is left unused above the backup, while the inverter does not confirm its reserve."""
        return 0.0 if covers_backup(self.reserve_kwh, site) else hidden_kwh(site)

    def cautious(self, now_s: float, sample: DeviceSample, site: Site) -> DeviceSample:
        """The sample, with the margin taken off its charge.

        A charge that may not be spent reads as just the backup, so it is not refilled at any price either.
        The margin fades above that, so that a full battery still reads as full.
        """
        backup_kwh, margin_kwh = site.backup_kwh, self.margin_kwh(site)
        unkept, stuck = self._reserve_trouble(site), self._gauge_trouble(now_s, sample, site)
        self.trouble = unkept or stuck
        if not ((margin_kwh or unkept) and sample.stored_kwh > backup_kwh):
            return sample
        floor_kwh = backup_kwh + margin_kwh
        if self.trouble or sample.stored_kwh <= floor_kwh:
            return sample._replace(stored_kwh=backup_kwh)
        top_kwh = max(min(floor_kwh + margin_kwh, site.battery.kwh), sample.stored_kwh)
        stored_kwh = np.interp(sample.stored_kwh, [floor_kwh, top_kwh], [backup_kwh, top_kwh])
        return sample._replace(stored_kwh=float(stored_kwh))

    def _reserve_trouble(self, site: Site) -> str:
        known_kwh = self._passed.reserve * site.battery.kwh if self._passed else 0.0
        if self._reported_kwh is not None and (known_kwh or not self._passed):  # It has been seen to hold.
            known_kwh = self._reported_kwh
        if covers_backup(known_kwh, site) or site.usable_kwh <= 0:
            return ""
        return (
            f"its inverter is known to keep only {known_kwh:g} kWh of a backup of {site.backup_kwh:g}, so it "
            "does not discharge: run `lowmere farm check`, which tries its reserve"
        )

    def _gauge_trouble(self, now_s: float, sample: DeviceSample, site: Site) -> str:
        if math.isfinite(sample.stored_kwh + sample.battery_kw):
            for_s = min(max(now_s - self._sampled_s, 0.0), LONGEST_GAP_S)
            if sample.stored_kwh not in self._figures_kwh:
                self._figures_kwh, self._unshown_kwh = (self._figures_kwh[1], sample.stored_kwh), 0.0
            elif abs(sample.battery_kw) >= LEAST_KW:  # A sensor's offset would add up over idle weeks.
                moved_kwh = drained_kwh(site, min(-sample.battery_kw, site.battery.kw), for_s)
                self._unshown_kwh = max(self._unshown_kwh + moved_kwh, 0.0)
            self._sampled_s = now_s
        figure_kwh = self._figures_kwh[1]
        if self._unshown_kwh <= max(hidden_kwh(site), STUCK_AFTER * (figure_kwh - site.backup_kwh)):
            return ""
        return f"its charge is stuck at {figure_kwh:g} kWh, though it has discharged enough to move that"
