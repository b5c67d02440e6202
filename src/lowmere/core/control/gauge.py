"""A battery's charge between the reports of its gauge, which may be minutes apart. Pure."""

import math

from lowmere.core.control.tracking import LONGEST_GAP_S
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import Site

LONGEST_REPORT_S = 300.0  # between a gauge's reports, as in docs/drivers.md
Count = tuple[float, float]  # the gauge's figure, and what the battery has gained since, in kWh
FLOOR_STEP_S = 10.0  # of full discharge: the saved floor moves by no less, to spare the disk


class Gauge:
    """Takes off the gauge's figure what the battery has given out since that figure last changed."""

    def __init__(self) -> None:
        self._figure_kwh, self._gained_kwh = math.nan, 0.0
        self._last = -math.inf, 0.0  # the last sample's time, and the battery's kW in it
        self._uncounted_until_s = -math.inf  # The figure may date from before the count began.
        self._resumed_floor_kwh = 0.0  # the least that it held then
        self._stored_kwh = math.nan  # at the last sample
        self.floor_kwh, self._floor_set_s = 0.0, -math.inf  # the least that it can hold after a crash
        self.overstated_kwh = 0.0  # the most that the figure can then be too high by
        self._has_lost_count = False  # until `take_lost_kwh` is asked

    def count(self, now_s: float) -> Count | None:
        """The count to take up after a restart; None if it is not known."""
        if now_s < self._uncounted_until_s:
            return None
        return (0.0, 0.0) if math.isnan(self._figure_kwh) else (self._figure_kwh, self._gained_kwh)

    def resume(self, now_s: float, count: Count | None, floor_kwh: float, overstated_kwh: float) -> None:
        """Take up what was saved before a restart. With no count, only the floor is sure for a while."""
        self.floor_kwh = self._resumed_floor_kwh = floor_kwh
        self.overstated_kwh, self._has_lost_count = overstated_kwh, count is None
        if count is None:
            self._uncounted_until_s = now_s + LONGEST_REPORT_S
        else:
            self._figure_kwh, self._gained_kwh = count

    def take_lost_kwh(self, sample: DeviceSample, site: Site) -> float:
        """At the first sample after a crash, the discharge that frozen figures could be hiding; else 0."""
        has_lost_count, self._has_lost_count = self._has_lost_count, False
        above_kwh = sample.stored_kwh - max(self._resumed_floor_kwh, site.backup_kwh)
        return max(min(self.overstated_kwh, above_kwh), 0.0) if has_lost_count else 0.0

    def stored_kwh(self, now_s: float, sample: DeviceSample, site: Site, unshown_kwh: float = 0.0) -> float:
        """The charge at a sample whose battery figures are known. It is never above the gauge's.

        `unshown_kwh` is discharge that was commanded, and that those figures don't show.
        """
        (then_s, then_kw), self._last = self._last, (now_s, sample.battery_kw)
        efficiency = site.battery.efficiency
        if sample.stored_kwh == self._figure_kwh:
            # A battery that gets no command stops, so a longer gap adds nothing.
            kwh = min(then_kw, sample.battery_kw) * min(now_s - then_s, LONGEST_GAP_S) / 3600
            self._gained_kwh += kwh * efficiency if kwh > 0 else kwh / efficiency
            self._gained_kwh = min(self._gained_kwh, 0.0)  # What it draws on standby is never stored.
        else:
            if not math.isnan(self._figure_kwh):
                self._uncounted_until_s = -math.inf
            self._figure_kwh, self._gained_kwh = sample.stored_kwh, 0.0
        stored_kwh = counted_kwh = min(max(self._figure_kwh + self._gained_kwh, 0.0), self._figure_kwh)
        if now_s < self._uncounted_until_s and 0 < site.backup_kwh < stored_kwh:
            least_kwh = max(stored_kwh - spent_kwh(site, LONGEST_REPORT_S), site.backup_kwh)
            stored_kwh = min(stored_kwh, max(least_kwh, self._resumed_floor_kwh + self._gained_kwh))
        if 0 < site.backup_kwh < stored_kwh:
            stored_kwh = min(stored_kwh, max(counted_kwh - unshown_kwh, site.backup_kwh))
        self._stored_kwh = stored_kwh
        return stored_kwh

    def move_floor(self, now_s: float, setpoint_kw: float, lasts_s: float, site: Site) -> bool:
        """Keep `floor_kwh` just under what a command that lasts so long can leave. True if it must be saved.

        It is 0 at the backup, and stops at the charge above which no report is late enough to matter. It is
        seldom raised unless the battery charges, since a gauge's figure may flicker. Frozen figures can be
        later than any report, so `overstated_kwh` is kept ahead of what they hide.
        """
        out_kw, step_kwh = max(-setpoint_kw, -self._last[1], 0.0), spent_kwh(site, FLOOR_STEP_S)
        left_kwh = self._stored_kwh - out_kw * lasts_s / 3600 / site.battery.efficiency
        highest_kwh = site.backup_kwh + spent_kwh(site, LONGEST_REPORT_S)
        floor_kwh = min(left_kwh - step_kwh, highest_kwh)
        floor_kwh = floor_kwh if floor_kwh > site.backup_kwh > 0 else 0.0
        may_rise = setpoint_kw > 0 or now_s >= self._floor_set_s + LONGEST_REPORT_S
        if has_moved := left_kwh < self.floor_kwh > 0 or (may_rise and floor_kwh > self.floor_kwh + step_kwh):
            self.floor_kwh, self._floor_set_s = floor_kwh, now_s
        return self._move_overstated(self._figure_kwh - left_kwh, out_kw, site) or has_moved

    def _move_overstated(self, hidden_kwh: float, out_kw: float, site: Site) -> bool:
        step_kwh = spent_kwh(site, LONGEST_REPORT_S)
        must_rise = out_kw > 0 and site.backup_kwh > 0 and hidden_kwh > self.overstated_kwh
        if has_moved := must_rise or hidden_kwh < self.overstated_kwh - 2 * step_kwh:
            self.overstated_kwh = hidden_kwh + step_kwh
        return has_moved


def spent_kwh(site: Site, for_s: float) -> float:
    """The charge that a full discharge of this length takes."""
    return site.battery.kw * for_s / 3600 / site.battery.efficiency
