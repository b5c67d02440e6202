"""One farm's import limit and worst-case draw, from its traces and the equations in docs/cap-check.md.

The one thing borrowed from the farm's own code is `MeterHistory`, which mends a faulty meter's week.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.history import EQUAL_KW, MeterHistory, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits.scales import BID_SPAN, CLOSED
from lowmere.core.protocol.policy import Policy
from lowmere.lab.checker.unmasking import connection_of
from lowmere.lab.fleet.folder import Fleet

BACK_OFF_FROM = 1.3


class SiteTraces:
    """One farm's demand and solar traces, read forwards in time as its own meter would give them."""

    def __init__(self, fleet: Fleet, site_id: str) -> None:
        self._site, row = fleet.site(site_id), fleet.row(site_id)
        self._first, self._demand_kw, self._solar_kw = (
            fleet.first_interval,
            fleet.demand_kw[row],
            fleet.solar_kw[row],
        )
        self._large_kw = np.sqrt(20 * fleet.feeder_of(site_id).cap_kw)
        self._readings = MeterHistory(float(max(self._site.share_kw, self._site.battery.kw)))
        self._end = self._first  # Everything before it has been recorded.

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

    def ceiling_kw(self, interval: int, allowance: float) -> float:
        """The draw in kW up to which the battery may charge; minus infinity if the slot is closed."""
        if allowance <= CLOSED:
            return -np.inf
        week = self._week_before(interval)
        return max(
            0.0, float(_baseline_kw(week, self._site.battery.kw)[0] + allowance * self._need_kwh(week)[0])
        )

    def firm_ceiling_kw(self, interval: int, allowance: float) -> float:
        """As `ceiling_kw`, less the demand that is over BACK_OFF_FROM times the usual."""
        self._read_until(interval + 1)
        usual_kw = self._week_before(interval).demand_kw[:, 0].mean()
        over_kw = self._readings.at(interval)[0] - BACK_OFF_FROM * usual_kw
        return self.ceiling_kw(interval, allowance) - float(np.fmax(over_kw, 0.0))

    def fallback_ceiling_kw(self, interval: int, allowance: float) -> float:
        """The highest draw that charging may cause once a round has been missed."""
        if allowance <= 0:
            return -np.inf
        usual_kw = float(self._week_before(interval).demand_kw[:, 0].mean())
        return (
            float(np.fmax(np.fmin(self.net_kw(interval), usual_kw), 0)) + allowance * self._site.battery.kwh
        )

    def worst_cases_kw(self, now: int, policies: Sequence[Policy]) -> Floats:
        """Policy x slot: the last week's mean draw with a battery never full, and no export if open."""
        allowances = np.array([unpack(policy.allowances.firm) for policy in policies])
        ceiling_kw, idle_kw = (
            self._ceilings_kw(self._week_before(now), now, allowances),
            self.loads_kw(now)[1],
        )
        days_kw = idle_kw + (ceiling_kw - idle_kw).clip(0, self._site.battery.kw)
        days_kw = np.where(np.isinf(ceiling_kw), days_kw, days_kw.clip(0))
        draw_kw: Floats = np.roll(days_kw.mean(1), now % DAY, axis=1)
        return draw_kw

    def each_day_kw(self, now: int, policies: Sequence[Policy]) -> Floats:
        """Policy x day x column of the week: each day's draw, then a mean day's with the last hour's rise."""
        week, idle_kw = self._week_before(now), self.loads_kw(now)[1]
        idle_kw = np.vstack([self.spiked_loads_kw(now), idle_kw.mean(0) + self._last_hours_rise_kw(now)])
        ceiling_kw = self._ceilings_kw(
            week, now, np.array([unpack(each.allowances.firm) for each in policies])
        )
        days_kw: Floats = np.maximum(idle_kw, np.minimum(ceiling_kw, idle_kw + self._site.battery.kw))
        return days_kw.clip(0)

    def _last_hours_rise_kw(self, now: int) -> float:
        """What was read of it, over the six days' sound readings; with none, over the week's lowest."""
        week, hour = self._week_before(now), range(DAY - INTERVALS_PER_HOUR, DAY)
        demand_kw, latest_kw = self._after_jumps(week.demand_kw), self.spiked_loads_kw(now)[-1]
        latest_kw = latest_kw + week.solar_kw[-1]
        read = [i for i in hour if week.is_sound[-1, i] or latest_kw[i] > demand_kw[-1, i] + EQUAL_KW]
        rises_kw = []
        for column in read or hour:
            sound_kw = demand_kw[:-1, column][week.is_sound[:-1, column]]
            usual_kw = sound_kw.mean() if len(sound_kw) else demand_kw.min()
            rises_kw.append(latest_kw[column] - usual_kw)
        return float(np.mean(rises_kw))

    def highest_kw(self, now: int, shift: int) -> Floats:
        """By half hour of the day, the highest demand of the last week and `shift` intervals before it."""
        demand_kw = (self.spiked_loads_kw(now) + self._week_before(now).solar_kw).max(0)
        np.maximum.at(demand_kw, np.arange(-shift, 0), self._before_the_week_kw(now, shift))
        highest_kw: Floats = np.roll(demand_kw, now % DAY).reshape(DAY // 2, 2).max(1)
        return highest_kw

    def mean_demand_kw(self, now: int) -> Floats:
        """By half hour of the day, the last week's mean demand as the check counts it."""
        demand_kw = self._after_jumps(self._week_before(now).demand_kw)
        mean_kw: Floats = np.roll(demand_kw, now % DAY, axis=1).reshape(7, DAY // 2, 2).mean((0, 2))
        return mean_kw

    def _before_the_week_kw(self, now: int, shift: int) -> Floats:
        """The demand in the `shift` intervals before the last week, with its possible spikes."""
        earlier = self._week_before(now - shift)
        most_kw = connection_of(self._site)[0] + self._site.battery.kw
        read_kw = earlier.demand_kw + earlier.spikes_kw
        return np.where(read_kw - earlier.solar_kw <= most_kw, read_kw, earlier.demand_kw)[0, :shift]

    def loads_kw(self, now: int) -> tuple[Floats, Floats]:
        """By column of the week before `now`: the mean load, and each day's as the check counts it."""
        week = self._week_before(now)
        return (week.demand_kw - week.solar_kw).mean(0), self._after_jumps(week.demand_kw) - week.solar_kw

    def spiked_loads_kw(self, now: int) -> Floats:
        """Each day's load again, with the spikes that the connection and the battery could have carried."""
        week, most_kw = self._week_before(now), connection_of(self._site)[0] + self._site.battery.kw
        read_kw = week.demand_kw + week.spikes_kw - week.solar_kw
        loads_kw: Floats = np.maximum(self.loads_kw(now)[1], np.where(read_kw <= most_kw, read_kw, -np.inf))
        return loads_kw

    def event_case_kw(self, now: int, policy: Policy, is_idle: bool = False) -> Floats:
        """By slot, the same mean in the policy's design event; with no charging if `is_idle`."""
        week, shifts = self._week_before(now), np.roll(unpack(policy.allowances.event.shifts), -now % DAY)
        places = np.arange(7 * DAY).reshape(7, DAY) + shifts.astype(int)
        moved_kw = (self.spiked_loads_kw(now) + week.solar_kw).ravel()[places % (7 * DAY)]
        firm = unpack(policy.allowances.firm)
        days_kw = self._event_kw(now, policy, np.full(DAY, CLOSED) if is_idle else firm, moved_kw)
        draw_kw: Floats = np.roll(days_kw.mean(0, where=places >= 0), now % DAY)
        return draw_kw

    def event_days_kw(self, now: int, policy: Policy, shift: int) -> Floats:
        """Shift x day, then today x coming interval: the event's draw, as if no slot were closed."""
        demand_kw = self.spiked_loads_kw(now) + self._week_before(now).solar_kw
        readings_kw = np.append(demand_kw, self._before_the_week_kw(now, shift))
        moved_kw, rise_kw = [], self._last_hours_rise_kw(now)
        for by in range(-shift, shift + 1):
            days_kw = np.roll(readings_kw, -by)[: 7 * DAY].reshape(7, DAY)[:, :BID_SPAN]
            moved_kw.append([*days_kw, days_kw.mean(0) + rise_kw])
        just_open = np.maximum(unpack(policy.allowances.firm), np.nextafter(CLOSED, 0))
        return self._event_kw(now, policy, just_open, np.array(moved_kw))

    def _event_kw(self, now: int, policy: Policy, allowance: Floats, moved_kw: Floats) -> Floats:
        """The draw on this demand, in the first columns of the week. The rise adds no backing off."""
        week, count = self._week_before(now), moved_kw.shape[-1]
        load_kw = (1 + policy.allowances.event.rise) * moved_kw
        ceiling_kw = self._ceilings_kw(week, now, allowance[None])[0, 0, :count]
        ceiling_kw = ceiling_kw - (moved_kw - BACK_OFF_FROM * week.demand_kw.mean(0)[:count]).clip(0)
        draw_kw: Floats = load_kw + (ceiling_kw - load_kw).clip(0, self._site.battery.kw)
        return draw_kw

    def _ceilings_kw(self, week: Week, now: int, allowances: Floats) -> Floats:
        """Allowance x 1 x column of the week, from allowances by slot."""
        by_column = np.roll(allowances, -now % DAY, axis=1)[:, None]
        ceiling_kw = np.maximum(
            _baseline_kw(week, self._site.battery.kw) + by_column * self._need_kwh(week), 0
        )
        return np.where(by_column > CLOSED, ceiling_kw, -np.inf)

    def last_hour_kw(self, now: int, battery_kw: Mapping[int, float]) -> Floats:
        """The draw in each of the four intervals before `now`, or the week's lowest with no reading."""
        week, intervals = self._week_before(now), range(now - INTERVALS_PER_HOUR, now)
        draw_kw = np.array([self._read_kw(each) + battery_kw.get(each, 0.0) for each in intervals])
        lowest_kw = np.vstack([week.demand_kw - week.solar_kw, week.baseline_kw]).min(0)
        return np.where(np.isnan(draw_kw), lowest_kw[-INTERVALS_PER_HOUR:], draw_kw)

    def _read_kw(self, interval: int) -> float:
        """The net load as it was read, whether or not it can be trusted."""
        demand_kw, solar_kw = self._readings.as_read(interval)
        return demand_kw - solar_kw

    def _after_jumps(self, demand_kw: Floats) -> Floats:
        has_jumped = max(np.ptp(demand_kw.min(1)), np.ptp(demand_kw.mean(1))) > self._large_kw
        older_kw, last_hour = demand_kw[:-1], np.arange(DAY - 4, DAY)
        usual_kw, places = older_kw.mean(0), np.arange(older_kw.size)
        near = np.abs((places - last_hour[:, None] + DAY // 2) % DAY - DAY // 2) <= 8
        highest_kw = np.where(near & (places >= DAY // 2), older_kw.ravel(), -np.inf).max(1)
        if (demand_kw[-1, last_hour] >= highest_kw + self._large_kw / 4).all():
            rise_kw = (demand_kw[-1] - usual_kw)[last_hour].mean()
            newest_kw = demand_kw[-1] + rise_kw * (demand_kw[-1] < usual_kw + rise_kw / 2)
            demand_kw = np.vstack([older_kw + rise_kw, newest_kw])
        spans = np.ptp(demand_kw, axis=0) / self._large_kw
        return np.where(spans > (1 if has_jumped else 4), demand_kw.max(0), demand_kw)

    def _need_kwh(self, week: Week) -> Floats:
        """For each of the week's columns, over the six days that start there."""
        total_kwh = np.append(0, (0.55 * week.demand_kw - week.solar_kw).cumsum()) / INTERVALS_PER_HOUR
        daily_kwh: Floats = (total_kwh[6 * DAY : 7 * DAY] - total_kwh[:DAY]) / 6
        return np.minimum(np.maximum(daily_kwh, 0.6 * self._site.battery.kwh), self._site.battery.kwh)

    def _week_before(self, now: int) -> Week:
        self._read_until(now)
        return self._readings.week_before(now)

    def _read_until(self, end: int) -> None:
        if end > self._end:
            span = slice(self._end - self._first, end - self._first)
            self._readings.record(self._end, self._demand_kw[span], self._solar_kw[span])
            self._end = end


def _baseline_kw(week: Week, battery_kw: float) -> Floats:
    """By column: the mean load, plus the most by which demand is higher an hour earlier or later."""
    earlier_kw, later_kw = (np.roll(week.demand_kw, each) - week.demand_kw for each in (4, -4))
    lift_kw = np.maximum(earlier_kw[1:].mean(0), later_kw[:-1].mean(0)).clip(0, battery_kw / 2)
    baseline_kw: Floats = week.baseline_kw + lift_kw
    return baseline_kw
