"""The limit that a farm with demand charges sets on its own draw. Nothing here leaves the farm.

For each charge, in its hours, the limit is the highest of three figures:

1. What the month will be billed for anyway: its peak so far, or the charge's least kW.
2. The level that pays best. Once a day the last week is run again under a few levels, and the one with the
   lowest bill for the rest of the month wins. So a new peak is set only if cheap energy earns it back. A day
   that stands far above the others is left out, since a peak that is only feared is not paid for.
3. While the load is over those, the lowest level that the present charge can hold on a middling day of
   those with such a load. A battery that ran out in mid-peak would have shaved for nothing.

A past day counts for a charge only if that holds on its day of the week.
"""

import numpy as np

from lowmere.core.control import forecast
from lowmere.core.control.dispatch import above_backup_kwh
from lowmere.core.control.peak_shaving import SURPRISE, lowest_peak_kw, reserve_kwh, run_days
from lowmere.core.control.planner import BatteryParams, PlanInputs, marginal_values
from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.billing import DemandCharge, DemandPeriod, DemandTariff, bill
from lowmere.core.grid.history import WEEK, WEEK_DAYS, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.core.grid.tariff import RoundInputs, prices

KEPT_DRAWS = 32 * DAY  # intervals: the longest month, with a change of the clocks
# It aims this far under the month's peak. Or each small overshoot would be the next aim, and the peak creep.
MARGIN = 0.01
MORE_ROOM = 1.1  # times the import limit that the levels were chosen under, as after a boot: choose again
FADES = 0.75, 0.93  # an interval: of the present surprise in demand and in solar, as in a neutral plan
ODD = 1.5  # times the middling day's peak. Chosen: see journal/decisions/demand-charges.md.
_LEVELS = np.linspace(0, 1, 12) ** 2  # of the way from the lowest to the highest: closer at the low end


class RecentDraws:
    """A farm's mean draw in each interval of the last month. It takes no memory until it has one."""

    def __init__(self) -> None:
        self._first, self._kw = 0, np.empty(0, np.float32)

    def record(self, first: int, draw_kw: Floats) -> None:
        """Take the draws of the intervals from `first`, and forget any later ones. NaN is unknown."""
        kept = min(max(first - self._first, 0), KEPT_DRAWS)
        self._kw = np.append(self.over(range(first - kept, first)), draw_kw)[-KEPT_DRAWS:].astype(np.float32)
        self._first = first + len(draw_kw) - len(self._kw)

    def over(self, span: range) -> Floats:
        """The draws in these intervals."""
        draw_kw, start = np.full(len(span), np.nan), max(span.start, self._first)
        kept_kw = self._kw[start - self._first : max(span.stop - self._first, 0)]
        draw_kw[start - span.start :][: len(kept_kw)] = kept_kw
        return draw_kw


class PeakPlanner:
    """Chooses a farm's peak limits. A real farm's `draws` come from its logbook, and so outlast a restart."""

    def __init__(self) -> None:
        self.draws = RecentDraws()
        self.own_tariff: DemandTariff | None = None  # a simulated farm's, in place of the co-op's
        self._chosen_for: tuple[object, ...] = ()
        self._room_kw = 0.0  # the mean import limit under which the levels were chosen
        self._levels_kw: dict[range, list[float]] = {}  # by month, and then by charge

    def tariff(self, outlook: RoundInputs | None) -> DemandTariff | None:
        """The demand charges that the farm pays, if any."""
        return self.own_tariff or (outlook and outlook.demand) or None

    def limited(
        self,
        inputs: PlanInputs,
        site: Site,
        outlook: RoundInputs | None,
        now: int,
        week: Week,
        reading: tuple[float, float] | None,
        stored_kwh: float,
    ) -> PlanInputs:
        """The inputs of a plan from interval `now`, with any peak limit and reserve.

        `reading` is the present demand and solar, in kW.
        """
        if not outlook or not (tariff := self.tariff(outlook)):
            return inputs
        battery, day, limit_kw = (
            BatteryParams.of(site),
            range(now, now + DAY),
            np.full((WEEK_DAYS, DAY), np.inf),
        )
        demand_kw = forecast.on_local_clock(_known_demand_kw(week, reading), now, outlook.timezone)
        days_kw = coming_kw = demand_kw - week.solar_kw
        if reading:
            coming_kw = forecast.from_reading(demand_kw, week.solar_kw, reading, *FADES)
        # A farm's first day of readings is taken up as it comes.
        chosen_for, room_kw = (now // DAY, week.known // 8, tariff, battery), inputs.import_limit_kw.mean()
        earlier_kw = self._levels_kw if tariff in self._chosen_for else {}
        if chosen_for != self._chosen_for or room_kw > MORE_ROOM * self._room_kw:
            self._chosen_for, self._room_kw, self._levels_kw = chosen_for, float(room_kw), {}
        for month in tariff.months(day):
            if month not in self._levels_kw:
                usual = _usual_inputs(inputs, outlook, now)
                periods = self._weeks_periods(tariff, month, now)
                # A level that it has reached is paid for, and needs no margin, since it does not creep.
                paid_kw = np.minimum(earlier_kw.get(month, 0.0), [each.least_kw for each in periods])
                levels_kw = np.maximum(_best_levels_kw(periods, days_kw, usual, battery), paid_kw)
                self._levels_kw[month] = levels_kw.tolist()
            for charge, best_kw in zip(tariff.charges, self._levels_kw[month], strict=True):
                level_kw = max(best_kw, (1 - MARGIN) * self._billed_kw(tariff, charge, month, now))
                holds, load_kw = tariff.holds(charge, month, day), float(coming_kw[:, 0].min())
                counts = holds & _on_its_weekdays(tariff, charge, now)
                if holds[0] and load_kw > level_kw:
                    usable_kwh = above_backup_kwh(site, stored_kwh)
                    like_kw = coming_kw[_days_like_today(days_kw, counts, load_kw)]
                    held_kw = sorted(lowest_peak_kw(each, holds, battery, usable_kwh) for each in like_kw)
                    level_kw = max(level_kw, min(held_kw[len(held_kw) // 2], load_kw))
                limit_kw[counts] = np.minimum(limit_kw[counts], level_kw)
        return _under(inputs, limit_kw, coming_kw, battery)

    def _billed_kw(self, tariff: DemandTariff, charge: DemandCharge, month: range, now: int) -> float:
        """What a month is billed for already."""
        so_far = range(month.start, now)
        period = DemandPeriod(charge.price_per_kw, charge.least_kw, tariff.holds(charge, month, so_far))
        return period.billed_kw(self.draws.over(so_far))

    def _weeks_periods(self, tariff: DemandTariff, month: range, now: int) -> list[DemandPeriod]:
        """Each charge as it falls on a week from now, if the rest of the month is like that week.

        The month's peak may have been set before its first reading, so that part of it lowers the price.
        """
        unread = np.append(np.isnan(self.draws.over(range(month.start, now))), False).argmin()
        weight = (1 - unread / len(month)) * WEEK / (month.stop - max(now, month.start))
        periods = []
        for charge in tariff.charges:
            by_day = tariff.holds(charge, month, range(now, now + WEEK + DAY)).reshape(-1, DAY)
            holds = (
                by_day.any(0) & _on_its_weekdays(tariff, charge, now) & (charge.price_per_kw > 0)
            ).ravel()
            billed_kw = self._billed_kw(tariff, charge, month, now)
            periods.append(DemandPeriod(float(weight * charge.price_per_kw), billed_kw, holds))
        return periods


def _on_its_weekdays(tariff: DemandTariff, charge: DemandCharge, now: int) -> Bools:
    """Day x interval, for the week from `now`: whether it is on one of the charge's days of the week."""
    span = range(first := now - now % DAY, first + WEEK + DAY)
    whole_days = DemandCharge(days=charge.days, price_per_kw=0.0)
    return tariff.holds(whole_days, span, range(now, now + WEEK)).reshape(-1, DAY)


def _days_like_today(days_kw: Floats, counts: Bools, load_kw: float) -> Bools:
    """The days that count now, less those whose peaks are far under the present load, if that leaves any."""
    is_like: Bools = counts[:, 0] & (ODD * np.where(counts, days_kw, 0.0).max(1) >= load_kw)
    return is_like if is_like.any() else counts[:, 0]


def _without_odd_days(days_kw: Floats, holds: Bools) -> Floats:
    """The days, with each whose peak in these hours is far above a middling day's replaced there by that."""
    peaks_kw, counted = np.where(holds, days_kw, 0.0).max(1), np.flatnonzero(holds.any(1))
    if not len(counted):
        return days_kw
    middling = counted[peaks_kw[counted].argsort()[len(counted) // 2]]
    return np.where(holds & (peaks_kw > ODD * peaks_kw[middling])[:, None], days_kw[middling], days_kw)


def _known_demand_kw(week: Week, reading: tuple[float, float] | None) -> Floats:
    """The week's demand. A time of day that was never read counts as usual, and not as a peak."""
    if week.known == DAY:
        return week.demand_kw
    usual_kw = week.demand_kw[week.is_sound].mean() if week.known else (reading or (0.0,))[0]
    return np.where(week.is_sound.any(0), week.demand_kw, usual_kw)


def _usual_inputs(inputs: PlanInputs, outlook: RoundInputs, now: int) -> PlanInputs:
    """A day with the coming week's mean prices, since one day's spread should not set a month's peak."""
    bought, sold = (each.reshape(-1, DAY).mean(0) for each in prices(outlook, now, WEEK) or inputs[:2])
    return PlanInputs(bought, sold, inputs.import_limit_kw, np.zeros(DAY))


def _under(inputs: PlanInputs, limit_kw: Floats, days_kw: Floats, battery: BatteryParams) -> PlanInputs:
    """`limit_kw` is by day and interval, and is infinite wherever that day's load would not be billed."""
    reserve = reserve_kwh(days_kw, limit_kw, inputs.import_limit_kw, battery)
    return inputs._replace(peak_limit_kw=limit_kw.min(0), reserve_kwh=reserve)


def _best_levels_kw(
    periods: list[DemandPeriod], days_kw: Floats, usual: PlanInputs, battery: BatteryParams
) -> list[float]:
    """For each of a week's periods, the limit with the lowest bill. Each is chosen under those before it.

    A level is billed even if that week never reaches it, since some later day's charging will.
    """
    bought, sold = np.tile(usual[:2], WEEK_DAYS)
    for period in periods:
        days_kw = _without_odd_days(days_kw, period.holds.reshape(-1, DAY))
    load_kw = days_kw.ravel()

    def cost(limit_kw: Floats, chosen: DemandPeriod, level_kw: float) -> float:
        billed = [each for each in periods if each.holds.any() and each is not chosen]
        billed.append(chosen._replace(least_kw=level_kw))
        limited = _under(usual, limit_kw, days_kw, battery)
        leftover = marginal_values(days_kw, limited, battery, 1, None)[0]
        values = marginal_values(days_kw, limited, battery, DAY, leftover)
        power_kw, gained_kwh = run_days(values, days_kw, limited, battery)
        wear = battery.wear_per_kwh * (-power_kw).clip(0).sum() / INTERVALS_PER_HOUR
        paid = bill(load_kw + power_kw.ravel(), bought, sold, billed).sum()
        return float(paid + wear - gained_kwh * bought.mean())

    limit_kw, levels_kw = np.full((WEEK_DAYS, DAY), np.inf), []
    for period in periods:
        level_kw, holds = np.inf, period.holds.reshape(-1, DAY)
        if holds.any():
            level_kw = lowest_peak_kw(load_kw, period.holds, battery, battery.kwh)
            low_kw = max(level_kw, period.least_kw)
            most_kw = days_kw[holds].max()  # The highest level asks for no shaving, and holds nothing back.
            high_kw = max(
                min(most_kw + battery.kw, usual.import_limit_kw[holds.any(0)].max()), (1 + SURPRISE) * most_kw
            )
            tried_kw = low_kw + max(high_kw - low_kw, 0.0) * _LEVELS
            limits_kw = [np.where(holds, np.minimum(limit_kw, kw), limit_kw) for kw in tried_kw]
            costs = [cost(each, period, kw) for each, kw in zip(limits_kw, tried_kw, strict=True)]
            limit_kw = limits_kw[best := int(np.argmin(costs))]
            level_kw = tried_kw[best] if best else level_kw  # The peak so far is a floor of its own.
        levels_kw.append(float(level_kw))
    return levels_kw
