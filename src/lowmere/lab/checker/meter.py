"""One farm's limits and its part of the hourly sum, by the equations in docs/concepts/cap-check.md.

The one thing borrowed from the farm's own code is `MeterHistory`, which mends a faulty meter's week.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import MeterHistory, Week
from lowmere.core.grid.site import DAY
from lowmere.lab.checker.unmasking import connection_of
from lowmere.lab.fleet.folder import Fleet


class SiteTraces:
    """One farm's demand and solar traces, read forwards in time as its own meter would give them."""

    def __init__(self, fleet: Fleet, site_id: str) -> None:
        self._site, row = fleet.site(site_id), fleet.row(site_id)
        self._feeder, self._import_kw = fleet.feeder_of(site_id), connection_of(self._site)[0]
        self._demand_kw, self._solar_kw = fleet.demand_kw[row], fleet.solar_kw[row]
        self._readings = MeterHistory(float(max(self._site.share_kw, self._site.battery.kw)))
        self.absences: tuple[tuple[float, float], ...] = ()  # as on its disk at its last draw
        self._first = self._end = fleet.first_interval  # Everything before the end has been recorded.

    def start_at(self, interval: int) -> None:
        """Leaves out all earlier readings, as a farm that has lost its disk must. Call it first."""
        self._end = max(self._end, interval)

    def net_kw(self, interval: int) -> float:
        """Demand less solar in an interval, in kW; NaN if the meter gave nothing that can be trusted."""
        self._read_until(interval + 1)
        demand_kw, solar_kw = self._readings.at(interval)
        return demand_kw - solar_kw

    def discard(self, interval: int) -> None:
        """Forgets an interval's reading, as a farm does when its clock is wrong."""
        self._read_until(interval + 1)
        self._readings.record(interval, np.full(1, np.nan), np.full(1, np.nan))

    def base_kw(self, interval: int) -> float:
        """The draw on top of which the fallback allowance comes: its load, up to its usual demand."""
        usual_kw = float(self._week_before(interval).demand_kw[:, 0].mean())
        return float(np.fmax(np.fmin(self.net_kw(interval), usual_kw), 0))

    def loads_kw(self, now: int) -> Floats:
        """Day x interval from `now`: the last week's demand less solar; 0 at a time with no reading.

        A gap of an hour or more has the other days' mean.
        """
        week = self._week_before(now)
        return _over_read_days(week, self._with_spikes_kw(week) - week.solar_kw)

    def planned_load_kw(self, now: int) -> Floats:
        """By interval from `now`, the mean load that the farm bids by: with no spikes, and gaps filled."""
        week = self._week_before(now)
        mean_kw: Floats = (week.demand_kw - week.solar_kw).mean(0)
        return mean_kw

    def mean_load_kw(self, now: int) -> Floats:
        """By slot, the mean of `loads_kw`."""
        mean_kw: Floats = np.roll(self.loads_kw(now).mean(0), now % DAY)
        return mean_kw

    def hiding_kw(self, now: int) -> Floats:
        """By interval from `now`, the change in that mean when its load while it was absent is left out."""
        added_kw: Floats = -(self._away(now) * self.loads_kw(now)).mean(0)
        return added_kw

    def _away(self, now: int) -> Floats:
        intervals, away = np.arange(now - 7 * DAY, now).reshape(7, DAY), np.zeros((7, DAY))
        for first, end in self.absences:
            away += (end - intervals).clip(0, 1) - (first - intervals).clip(0, 1)
        return away

    def demands_kw(self, now: int) -> Floats:
        """Day x slot: the last week's demand, with each spike that the farm could really have drawn.

        It is 0 at a time of day with no sound reading.
        """
        week = self._week_before(now)
        return np.roll(np.where(week.is_sound.any(0), self._with_spikes_kw(week), 0.0), now % DAY, 1)

    def unmeasured_kw(self, now: int) -> Floats:
        """By slot, what `demands_kw` may lack: the whole connection, at a time with no sound reading."""
        return np.roll(np.where(self._week_before(now).is_sound.any(0), 0.0, self._import_kw), now % DAY)

    def risen_kw(self, now: int) -> Floats:
        """The sum of those two, with the design rise on top, as far as the connection can carry it."""
        rise = 1 + self._feeder.safety * self._feeder.design_rise
        return (rise * (self.demands_kw(now) + self.unmeasured_kw(now))).clip(0, self._import_kw)

    def _with_spikes_kw(self, week: Week) -> Floats:
        read_kw = week.demand_kw + week.spikes_kw
        is_possible = read_kw <= self._site.connection_kw[0] + self._site.battery.kw + week.solar_kw
        return np.where(is_possible | (np.count_nonzero(week.spikes_kw, 0) >= 2), read_kw, week.demand_kw)

    def _week_before(self, now: int) -> Week:
        self._read_until(now)
        return self._readings.week_before(now)

    def _read_until(self, end: int) -> None:
        if end > self._end:
            span = slice(self._end - self._first, end - self._first)
            self._readings.record(self._end, self._demand_kw[span], self._solar_kw[span])
            self._end = end


def _over_read_days(week: Week, kw: Floats) -> Floats:
    starts = np.convolve(week.is_missing.ravel(), np.ones(4), "valid") == 4
    is_read = np.convolve(starts, np.ones(4)).reshape(7, DAY) == 0
    kw = np.where(week.is_sound.any(0) & is_read, kw, 0.0)
    return np.where(is_read, kw, kw.sum(0) / is_read.sum(0).clip(1))
