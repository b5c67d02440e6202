"""A farm's demand as the check counts it, when its load has jumped: a new battery, a dryer, a charger.

A weekly mean shows a seventh of a jump on its second day and none of it on its first, while the variance that
the jump adds would take far more of the cap than the load does. So, with `large` from `large_load_kw`:

    first day    if every reading of the last hour is over the week's highest near that time of day by
                 large / 4, the rise is added to every reading that doesn't have it yet
    later days   if two days differ by `large` in their mean or their lowest reading, then at a time of day
                 whose readings span more than `large`, every day counts as the highest. If no two do, that
                 takes a span of 4 * large

A large load that only switches on and off is left to the variance, which adds up over farms in quadrature.
"""

import math

import numba
import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import LONGEST_SPIKE, WEEK, WEEK_DAYS
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits import settings

LASTING = LONGEST_SPIKE + 1  # intervals that a rise must have lasted


def large_load_kw(cap_kw: float) -> float:
    """The size from which one farm's load no longer averages out among the others on a feeder with this cap.

    Independent loads add in quadrature, so it grows as the root of the cap: 170 kW at 1.5 MW, 950 at 45 MW.
    """
    return math.sqrt(settings.LARGE_LOAD_KW_PER_CAP * cap_kw)


def demand_after_jumps(demand_kw: Floats, cap_kw: float) -> Floats:
    """A week's demand (day x column, oldest first) as it would be had its jumps been there throughout."""
    counted_kw: Floats = _after_jumps(demand_kw, large_load_kw(cap_kw), settings.JUMP_SIZES, settings.RECENT)
    return counted_kw


def highest_rise_kw(demand_kw: Floats, cap_kw: float) -> float:
    """The highest first-day rise of any of the last 24 hours."""
    least_kw = large_load_kw(cap_kw) / settings.JUMP_SIZES
    weeks_kw = (np.roll(demand_kw, back) for back in range(0, DAY, INTERVALS_PER_HOUR))
    return float(max(_lasting_rise_kw(each, least_kw, settings.RECENT) for each in weeks_kw))


@numba.njit(cache=True)
def _after_jumps(demand, large_kw, times, near):  # type: ignore[no-untyped-def]
    counted, rise_kw = demand.copy(), _lasting_rise_kw(demand, large_kw / times, near)
    spans_kw = np.zeros(DAY)
    for column in range(DAY):
        days = counted[:, column]
        if rise_kw > 0:
            halfway_kw = days[:-1].mean() + rise_kw / 2
            days[:-1] += rise_kw
            days[-1] += rise_kw if days[-1] < halfway_kw else 0.0
        spans_kw[column] = days.max() - days.min()
    lows_kw, means_kw = np.empty(WEEK_DAYS), np.empty(WEEK_DAYS)
    for day in range(WEEK_DAYS):
        lows_kw[day], means_kw[day] = demand[day].min(), demand[day].mean()
    has_jumped = max(np.ptp(lows_kw), np.ptp(means_kw)) > large_kw
    for column in range(DAY):
        if spans_kw[column] > (large_kw if has_jumped else times * large_kw):
            counted[:, column] = counted[:, column].max()
    return counted


@numba.njit(cache=True)
def _lasting_rise_kw(demand, least_kw, near):  # type: ignore[no-untyped-def]
    """How far the last hour is above its usual level; 0 unless all of it is out of the ordinary.

    A routine that has only moved, by up to `near` intervals, is no jump.
    """
    readings, rise_kw = demand.ravel(), 0.0
    for index in range(WEEK - LASTING, WEEK):
        highest_kw = -np.inf
        for day in range(1, WEEK_DAYS):
            then = index - day * DAY
            # Nothing of the last day is compared with, since the jump may be in it.
            highest_kw = max(highest_kw, readings[then - near : min(then + near + 1, WEEK - DAY)].max())
        if readings[index] < highest_kw + least_kw:
            return 0.0
        rise_kw += (readings[index] - demand[:-1, index % DAY].mean()) / LASTING
    return rise_kw
