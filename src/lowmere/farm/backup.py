"""Keeping a farm's backup, which rests on the inverter's own reserve.

The control step stops discharging at the backup, but only as far as the charge gauge can tell. The inverter
knows the true charge, so its reserve holds whatever reaches the controller. With no known reserve, the
battery does not discharge. One that is not read back may have been lowered since the check, so a margin is
then kept, and the charge is counted too. See journal/decisions/a-reserve-that-was-only-read-back.md.
"""

import asyncio
import logging
import math
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.site import Site
from lowmere.devices.batteries import DeviceSample, ReservingDriver
from lowmere.farm.charge_count import (
    GAUGE_REPORT_S,
    GAUGE_STEP,
    SHOWN_WITHIN_S,
    STUCK_AFTER,
    TRIAL,
    ChargeCounter,
    Count,
    drained_kwh,
    hidden_kwh,
)
from lowmere.farm.going_live import Pass
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)

RESERVE_CHECK_S = 60.0  # An inverter's app, or a reset, may change its reserve at any time.
SAVE_STEP = 0.0025  # of the battery: the count is written each time that it moves so far
SAVE_WAIT_S = 0.5  # A slower write goes on by itself, as the battery can't wait.


def covers_backup(reserve_kwh: float, site: Site) -> bool:
    """Whether a reserve is at least the site's backup."""
    return reserve_kwh >= min(site.backup_kwh, site.battery.kwh) * (1 - 1e-9)


class BackupGuard:
    """Sets the inverter's reserve, watches the gauge, and says what charge the controller may steer by."""

    def __init__(self, driver: ReservingDriver, passed: Pass | None, data_dir: Path) -> None:
        """`passed` is None for a simulated battery, which needs no check."""
        self.reserve_kwh = 0.0  # that the inverter confirmed, when last asked
        self.trouble = ""  # with the reserve or the gauge
        self._driver, self._passed = driver, passed
        self._reported_kwh: float | None = None  # the last reserve that it reported at all
        self._asked_kwh, self._asked_s = 0.0, -math.inf
        self._has_failed = False  # to set it, when last asked
        self._figures_kwh = math.nan, math.nan  # the gauge's last two, since a stuck one may flicker
        self._unshown_kwh, self._sampled_s = 0.0, math.inf  # the net discharge since the newer first came
        self._file = _CountFile(data_dir / "charge-count")
        self._counter = self._file.saved and ChargeCounter(replace(self._file.saved))
        self._spent_s = 0.0  # for which only the count has barred discharge
        self._goes_by_count = False  # from when it runs out far below the gauge, until the two agree

    async def set_reserve(self, now_s: float, site: Site, is_current: bool) -> None:
        """Have the inverter keep the backup. With no backup, its reserve is the farmer's own, and stays.

        Unless the listing `is_current`, it may be an old disk's, so a higher reserve stays too.
        """
        is_due = (site.backup_kwh > 0 or self._has_failed) and now_s >= self._asked_s + RESERVE_CHECK_S
        if not is_due and site.backup_kwh == self._asked_kwh:
            return
        self._asked_kwh, self._asked_s = site.backup_kwh, now_s
        try:
            kept_kwh = 0.0 if is_current else await self._driver.read_reserve()
            is_higher = kept_kwh > site.backup_kwh
            self.reserve_kwh = kept_kwh if is_higher else await self._driver.set_reserve(site.backup_kwh)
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

    def sampled(
        self, now_s: float, clock_s: float, sample: DeviceSample, told_kw: float, is_stalled: bool, site: Site
    ) -> None:
        """Take a sample, and the setpoint since the last. A stalled battery's commands use up no trial."""
        for_s, self._sampled_s = min(max(now_s - self._sampled_s, 0.0), LONGEST_GAP_S), now_s
        self._watch_gauge(for_s, sample, site)
        if not self.margin_kwh(site):
            self._counter = None
        elif not self._counter and sample.stored_kwh > 0:
            self._counter = ChargeCounter(Count(sample.stored_kwh, sample.stored_kwh, clock_s))
            self._counter.start_trial(site)
        elif counter := self._counter:
            counter.ran(for_s, sample.battery_kw, told_kw, site)
            counter.metered(for_s, sample.demand_kw, told_kw)
            if math.isfinite(sample.stored_kwh):
                counter.gauged(for_s, clock_s, sample.stored_kwh, site)
            if is_stalled and math.isfinite(sample.battery_kw):
                counter.renew_trial(site)
        is_spent = self._counted_kwh(site) <= site.backup_kwh + hidden_kwh(site) < sample.stored_kwh
        self._spent_s = (self._spent_s + for_s) * is_spent
        lead_kwh = self._counter.count.figure_kwh - self._counter.count.kwh if self._counter else 0.0
        self._goes_by_count = (self._goes_by_count or is_spent) and lead_kwh > hidden_kwh(site)
        self.trouble = self._reserve_trouble(site) or self._gauge_trouble(site) or self._count_trouble(site)

    async def save(self, site: Site) -> None:
        """Write the count, if it has moved."""
        await self._file.save(self._counter.count if self._counter else None, site)

    def cautious(self, sample: DeviceSample, site: Site) -> DeviceSample:
        """The sample, with no more charge than was counted, and with the margin taken off.

        A charge that may not be spent reads as just the backup, so it is not refilled at any price either.
        The margin fades above that, so that a full battery still reads as full.
        """
        backup_kwh, margin_kwh = site.backup_kwh, self.margin_kwh(site)
        unkept = self._reserve_trouble(site)
        step_kwh = GAUGE_STEP * site.battery.kwh
        is_higher = backup_kwh + step_kwh < self.reserve_kwh < site.battery.kwh - step_kwh
        if is_higher and backup_kwh < sample.stored_kwh <= self.reserve_kwh + step_kwh:  # It would refuse.
            return sample._replace(stored_kwh=backup_kwh)
        if not ((margin_kwh or unkept) and sample.stored_kwh > backup_kwh):
            return sample
        floor_kwh, kwh = backup_kwh + margin_kwh, min(sample.stored_kwh, self._counted_kwh(site))
        if unkept or self._gauge_trouble(site) or kwh <= floor_kwh:
            return sample._replace(stored_kwh=backup_kwh)
        kwh = kwh if self._goes_by_count else sample.stored_kwh
        top_kwh = max(min(floor_kwh + margin_kwh, site.battery.kwh), kwh)
        return sample._replace(stored_kwh=float(np.interp(kwh, [floor_kwh, top_kwh], [backup_kwh, top_kwh])))

    def _counted_kwh(self, site: Site) -> float:
        """The most that a late gauge could show by the count; 0 once a trial is used up."""
        if not self._counter:
            return math.inf
        count = self._counter.count
        return (count.kwh > count.proved_kwh) * (
            count.kwh + drained_kwh(site, site.battery.kw, GAUGE_REPORT_S)
        )

    def _count_trouble(self, site: Site) -> str:
        count = self._counter and self._counter.count
        if not count or self._spent_s < SHOWN_WITHIN_S:
            return ""
        if count.kwh > max(count.proved_kwh, count.figure_kwh - 2 * hidden_kwh(site)):
            return ""
        return f"its charge is stuck or false: {count.figure_kwh:g} kWh, and {count.kwh:.1f} were counted"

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

    def _watch_gauge(self, for_s: float, sample: DeviceSample, site: Site) -> None:
        if math.isfinite(sample.stored_kwh + sample.battery_kw):
            if sample.stored_kwh not in self._figures_kwh:
                self._figures_kwh, self._unshown_kwh = (self._figures_kwh[1], sample.stored_kwh), 0.0
            elif abs(sample.battery_kw) >= LEAST_KW:  # A sensor's offset would add up over idle weeks.
                moved_kwh = drained_kwh(site, min(-sample.battery_kw, site.battery.kw), for_s)
                self._unshown_kwh = max(self._unshown_kwh + moved_kwh, 0.0)

    def _gauge_trouble(self, site: Site) -> str:
        figure_kwh = self._figures_kwh[1]
        if self._unshown_kwh <= max(2 * hidden_kwh(site), STUCK_AFTER * (figure_kwh - site.backup_kwh)):
            return ""
        return f"its charge is stuck at {figure_kwh:g} kWh, though it has discharged enough to move that"


class _CountFile:
    """The count on disk, rounded down so that no crash adds to it."""

    def __init__(self, path: Path) -> None:
        self.saved: Count | None = None
        self._path = path
        self._saving: asyncio.Task[None] | None = None
        with suppress(OSError, msgspec.DecodeError):
            self.saved = msgspec.json.decode(path.read_bytes(), type=Count)

    async def save(self, count: Count | None, site: Site) -> None:
        if count:
            is_short = count.kwh - count.proved_kwh < 2 * TRIAL * site.battery.kwh  # It has little to spare.
            step_kwh = SAVE_STEP * site.battery.kwh / (5 if is_short else 1)
            count = replace(count, kwh=math.floor(count.kwh / step_kwh + 1e-9) * step_kwh)
        if _gist(count) != _gist(self.saved) and (self._saving is None or self._saving.done()):
            self.saved, self._saving = count, asyncio.create_task(asyncio.to_thread(self._write, count))
            await asyncio.wait([self._saving], timeout=SAVE_WAIT_S)

    def _write(self, count: Count | None) -> None:
        try:
            write_atomically(self._path, msgspec.json.encode(count, enc_hook=float))
        except OSError as error:
            log.warning("can't save the count of the battery's charge: %s", error)


def _gist(count: Count | None) -> tuple[float, ...]:
    """What is worth a write."""
    return (count.kwh, count.missed_kwh, count.clock_s // GAUGE_REPORT_S) if count else ()
