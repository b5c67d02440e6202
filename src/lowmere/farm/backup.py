"""Keeping a farm's backup: by the inverter's own reserve where it has one, and by a margin where not.

The control step stops discharging at the backup, but only as far as the charge gauge can tell. The inverter
knows the true charge, so its reserve holds whatever reaches the controller.
"""

import logging
import math
from collections.abc import Sequence
from itertools import takewhile

import numpy as np

from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.site import MAX_RESPONSE_S, Site
from lowmere.devices.batteries import DeviceSample, ReservingDriver
from lowmere.farm.database import IntervalRecord

log = logging.getLogger(__name__)

RESERVE_CHECK_S = 60.0  # An inverter's app, or a reset, may change its reserve at any time.
GAUGE_REPORT_S = 300.0  # the longest between a sound gauge's reports, while the battery runs
GAUGE_STEP = 0.01  # of the battery
# Of the charge above the backup. Some gauges stay at 100% for the first few percent of a discharge.
STUCK_AFTER = 0.25


class BackupGuard:
    """Sets the inverter's reserve, watches the gauge, and says what charge the controller may steer by."""

    def __init__(self, driver: ReservingDriver) -> None:
        self.reserve_kwh = 0.0  # that the inverter last confirmed
        self.trouble = ""  # with the gauge
        self._driver = driver
        self._asked_kwh, self._asked_s = 0.0, -math.inf
        self._has_failed = False  # to set it, when last asked
        self._gauge_kwh, self._sampled_s = math.nan, -math.inf
        self._measured_kwh = 0.0  # of discharge, since the gauge's figure last changed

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

    def resume(self, records: Sequence[IntervalRecord], site: Site) -> None:
        """Take up from the logbook, newest first, the discharge that the gauge had yet to show."""
        records = list(takewhile(lambda record: not record.shadow, records))
        still = list(takewhile(lambda record: record.stored_kwh == records[0].stored_kwh, records))
        if not still:
            return
        self._gauge_kwh, before = still[0].stored_kwh, records[len(still) :]
        # The first of them began with another figure. If that is not known, none of it counts.
        counted, shown_kwh = (still, before[0].stored_kwh - self._gauge_kwh) if before else (still[:-1], 0.0)
        given_kws = sum(max(-each.means.mean.battery_kw, 0.0) * each.means.covered_s for each in counted)
        self._measured_kwh = max(given_kws / 3600 / site.battery.efficiency - max(shown_kwh, 0.0), 0.0)

    def margin_kwh(self, site: Site) -> float:
        """What is left unused above the backup: all that a late gauge and a slow battery can hide."""
        if self.reserve_kwh >= site.backup_kwh * (1 - 1e-9):
            return 0.0
        return _gauge_error_kwh(site) + _full_discharge_kwh(site, MAX_RESPONSE_S + LAG_S)

    def cautious(self, now_s: float, sample: DeviceSample, site: Site) -> DeviceSample:
        """The sample, with the margin taken off its charge.

        A charge within the margin reads as just the backup, so it is neither spent nor refilled at any price.
        The margin fades above that, so that a full battery still reads as full.
        """
        self._watch_gauge(now_s, sample, site)
        backup_kwh, margin_kwh = site.backup_kwh, self.margin_kwh(site)
        if not (margin_kwh and sample.stored_kwh > backup_kwh):
            return sample
        floor_kwh = backup_kwh + margin_kwh
        if self.trouble or sample.stored_kwh <= floor_kwh:
            return sample._replace(stored_kwh=backup_kwh)
        top_kwh = max(min(floor_kwh + margin_kwh, site.battery.kwh), sample.stored_kwh)
        stored_kwh = np.interp(sample.stored_kwh, [floor_kwh, top_kwh], [backup_kwh, top_kwh])
        return sample._replace(stored_kwh=float(stored_kwh))

    def _watch_gauge(self, now_s: float, sample: DeviceSample, site: Site) -> None:
        """A gauge is stuck if its figure stays, while the battery's power shows a long discharge."""
        if not math.isfinite(sample.stored_kwh + sample.battery_kw):
            return
        elapsed_s, self._sampled_s = min(now_s - self._sampled_s, LONGEST_GAP_S), now_s
        if sample.stored_kwh != self._gauge_kwh:
            self._gauge_kwh, self._measured_kwh, self.trouble = sample.stored_kwh, 0.0, ""
            return
        discharge_kw = min(max(-sample.battery_kw, 0.0), site.battery.kw)
        self._measured_kwh += discharge_kw * elapsed_s / 3600 / site.battery.efficiency
        above_kwh = sample.stored_kwh - site.backup_kwh
        if self._measured_kwh > max(_gauge_error_kwh(site), STUCK_AFTER * above_kwh):
            self.trouble = (
                f"its charge is stuck at {sample.stored_kwh:g} kWh, "
                f"though it has given {self._measured_kwh:.1f} kWh since it first showed that"
            )


def _gauge_error_kwh(site: Site) -> float:
    """The most by which a sound gauge overstates the charge."""
    return _full_discharge_kwh(site, GAUGE_REPORT_S) + GAUGE_STEP * site.battery.kwh


def _full_discharge_kwh(site: Site, for_s: float) -> float:
    return site.battery.kw * for_s / 3600 / site.battery.efficiency
