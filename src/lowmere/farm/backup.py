"""Keeping a farm's backup: by the inverter's own reserve where it has one, and by a margin where not.

The control step stops discharging at the backup, but only as far as the charge gauge can tell. The inverter
knows the true charge, so its reserve holds whatever reaches the controller.
"""

import asyncio
import contextlib
import logging
import math
from pathlib import Path

import msgspec
import numpy as np

from lowmere.core.grid.site import Site
from lowmere.devices.batteries import DeviceSample, ReservingDriver
from lowmere.farm import gauge
from lowmere.farm.charge_count import GAUGE_REPORT_S
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)

RESERVE_CHECK_S = 60.0  # An inverter's app, or a reset, may change its reserve at any time.
SAVE_STEP = 0.0025  # of the battery: the count is written each time that it moves so far
SAVE_WAIT_S = 0.5  # A slower write goes on by itself, as the battery can't wait.


class BackupGuard:
    """Sets the inverter's reserve, watches the gauge, and says what charge the controller may steer by."""

    def __init__(self, driver: ReservingDriver, data_dir: Path) -> None:
        self.reserve_kwh = 0.0  # that the inverter last confirmed
        self.trouble = ""  # with the gauge
        self._driver, self._path = driver, data_dir / "discharge-lease"
        self._asked_kwh, self._asked_s = 0.0, -math.inf
        self._has_failed = False  # to set it, when last asked
        self._told_kw = 0.0
        self._saved: gauge.SavedLease | None = None
        self._saving: asyncio.Task[None] | None = None
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._saved = msgspec.json.decode(self._path.read_bytes(), type=gauge.SavedLease)
        self.lease = gauge.GaugeLease(self._saved)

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

    def margin_kwh(self, site: Site) -> float:
        """What is left unused above the backup: all that a late gauge and a slow battery can hide."""
        if self.reserve_kwh >= site.backup_kwh * (1 - 1e-9):
            return 0.0
        return gauge.margin_kwh(site)

    def cautious(self, now_s: float, clock_s: float, sample: DeviceSample, site: Site) -> DeviceSample:
        """The sample, with the margin taken off its charge.

        A charge within the margin reads as just the backup, so it is neither spent nor refilled at any price.
        The margin fades above that, so that a full battery still reads as full.
        """
        backup_kwh, margin_kwh = site.backup_kwh, self.margin_kwh(site)
        self.lease.sampled(now_s, clock_s, sample, self._told_kw if margin_kwh else None, site)
        self.trouble = self.lease.trouble(now_s)
        if not (margin_kwh and sample.stored_kwh > backup_kwh):
            return sample
        floor_kwh = backup_kwh + margin_kwh
        if self.lease.is_spent or sample.stored_kwh <= floor_kwh:
            return sample._replace(stored_kwh=backup_kwh)
        top_kwh = max(min(floor_kwh + margin_kwh, site.battery.kwh), sample.stored_kwh)
        stored_kwh = np.interp(sample.stored_kwh, [floor_kwh, top_kwh], [backup_kwh, top_kwh])
        return sample._replace(stored_kwh=float(stored_kwh))

    def allowed_kw(self, now_s: float, setpoint_kw: float) -> float:
        """What to send the battery for a setpoint. A command counts even if it seems to fail."""
        self._told_kw = setpoint_kw
        return max(setpoint_kw, 0.0) if self.lease.is_pausing(now_s) else setpoint_kw

    async def save(self, site: Site) -> None:
        """Save the lease and the count, rounded down so that no crash adds to the count."""
        lease, saved, wanted = self.lease, self._saved, None
        if self.margin_kwh(site) and not math.isnan(lease.low_kwh):
            step_kwh = SAVE_STEP * site.battery.kwh
            is_short = lease.left_kwh < lease.trial_kwh(site)  # A trial has little to spare for rounding.
            left_kwh = _round_down(lease.left_kwh, step_kwh / 5 if is_short else step_kwh)
            counted_kwh = _round_down(lease.count.kwh, step_kwh)
            clock_s = _round_down(lease.clock_s, GAUGE_REPORT_S)
            wanted = gauge.SavedLease(
                lease.low_kwh, left_kwh, counted_kwh, clock_s, lease.may_rise, lease.missed_kwh
            )
            # The figure, or a long lease, is not worth a write by itself.
            if saved and wanted[2:] == saved[2:] and (left_kwh == saved.left_kwh or not is_short):
                return
        if wanted != saved and (self._saving is None or self._saving.done()):
            self._saved, self._saving = wanted, asyncio.create_task(asyncio.to_thread(self._write, wanted))
            await asyncio.wait([self._saving], timeout=SAVE_WAIT_S)

    def _write(self, lease: gauge.SavedLease | None) -> None:
        try:
            write_atomically(self._path, msgspec.json.encode(lease, enc_hook=lambda number: number.item()))
        except OSError as error:
            log.warning("can't save the count of the battery's charge: %s", error)


def _round_down(value: float, step: float) -> float:
    return math.floor(value / step + 1e-9) * step
