"""Keeping a farm's backup, which rests on the inverter's own reserve.

The control step stops discharging at the backup, but only as far as the charge gauge can tell. The inverter
knows the true charge, so its reserve holds whatever reaches the controller. So a battery with a backup
discharges only if the check saw that reserve hold, and the inverter has lately reported it.
See journal/decisions/a-backup-needs-a-readable-reserve.md.
"""

import logging
import math

from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import Site
from lowmere.devices.batteries import ReservingDriver
from lowmere.farm.gauge import GAUGE_STEP, GaugeWatch
from lowmere.farm.going_live import Pass

log = logging.getLogger(__name__)

RESERVE_CHECK_S = 60.0  # An inverter's app, or a reset, may change its reserve at any time.
RETRY_S, REPORT_LIFE_S = 15.0, 100.0  # so that a few lost answers in a row stop nothing


def covers_backup(reserve_kwh: float, site: Site) -> bool:
    """Whether a reserve is at least the site's backup."""
    return reserve_kwh >= min(site.backup_kwh, site.battery.kwh) * (1 - 1e-9)


class BackupGuard:
    """Sets the inverter's reserve, watches the gauge, and says what charge the controller may steer by."""

    def __init__(self, driver: ReservingDriver, passed: Pass | None) -> None:
        """`passed` is None for a simulated battery, which needs no check."""
        self.reserve_kwh = 0.0  # that the inverter has reported within REPORT_LIFE_S
        self.trouble = ""  # with the reserve or the gauge
        self._driver, self._passed = driver, passed
        self._asked_kwh, self._due_s, self._reported_s = 0.0, math.inf, -math.inf
        self._gauge = GaugeWatch()

    async def set_reserve(self, now_s: float, site: Site, is_current: bool) -> None:
        """Have the inverter keep the backup. With no backup, its reserve is the farmer's own, and stays.

        Unless the listing `is_current`, it may be an old disk's, so a higher reserve stays too.
        """
        if now_s < self._due_s and site.backup_kwh == self._asked_kwh:
            return
        self._asked_kwh = site.backup_kwh
        try:
            kept_kwh = 0.0 if is_current else await self._driver.read_reserve()
            is_higher = kept_kwh > site.backup_kwh
            self.reserve_kwh = kept_kwh if is_higher else await self._driver.set_reserve(site.backup_kwh)
            self._reported_s, self._due_s = now_s, now_s + RESERVE_CHECK_S if site.backup_kwh else math.inf
        except Exception as error:  # A driver may be anyone's.
            if self.reserve_kwh:
                log.warning("can't confirm the inverter's reserve: %s", error)
            is_recent = now_s < self._reported_s + REPORT_LIFE_S
            self.reserve_kwh = is_recent * min(self.reserve_kwh, site.backup_kwh)  # It may have been set.
            self._due_s = now_s + RETRY_S

    def sampled(self, sample: Sample, site: Site) -> None:
        """Take a sample. Its `battery_kw` is NaN if that figure is at fault."""
        self._gauge.sampled(sample.taken_s, sample, site)
        self.trouble = self._reserve_trouble(site) or self._gauge.trouble(site)

    def cautious(self, sample: Sample, site: Site) -> Sample:
        """The sample, with the charge that the controller may steer by.

        A charge that may not be spent reads as just the backup, so it is not refilled at any price either.
        """
        backup_kwh, kwh, step_kwh = site.backup_kwh, sample.stored_kwh, GAUGE_STEP * site.battery.kwh
        if kwh > backup_kwh:
            is_higher = backup_kwh + step_kwh < self.reserve_kwh < site.battery.kwh - step_kwh
            is_held = bool(self._reserve_trouble(site)) or (is_higher and kwh <= self.reserve_kwh + step_kwh)
        else:  # A false figure of nearly 0 must start no refill.
            is_held = math.isfinite(kwh) and self._gauge.is_rescaled(site)
        return sample._replace(stored_kwh=backup_kwh) if is_held else sample

    def _reserve_trouble(self, site: Site) -> str:
        passed = self._passed
        if covers_backup(0.0, site) or site.usable_kwh <= 0 or (passed and passed.is_for_stand_ins):
            return ""
        if passed and not passed.is_reserve_read:
            return (
                "no check has read its inverter's reserve back, so it does not discharge: give the driver a "
                "`reserve` and run `lowmere farm check`, or list no backup"
            )
        if covers_backup(self.reserve_kwh, site):
            return ""
        found = f"a reserve of only {self.reserve_kwh:g} kWh" if self.reserve_kwh else "no reserve"
        return (
            f"its inverter reports {found} for a backup of {site.backup_kwh:g} kWh, so it does not "
            "discharge: look at the inverter's minimum charge, and at `reserve` in the driver"
        )
