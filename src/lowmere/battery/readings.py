"""One farm's recent meter readings. They never leave the farm."""

from typing import NamedTuple

import numba
import numpy as np

from lowmere.battery.physics import DAY
from lowmere.battery.policy import Floats

WEEK_DAYS = 7
# Training replays yesterday with the week before it; one more day lets a round be answered late.
KEPT = (WEEK_DAYS + 2) * DAY
MAX_READING_KW = 100_000.0  # no farm draws this: it is a meter fault


class Week(NamedTuple):
    """The seven days before some interval `now`, oldest first, gaps filled. Column j is the time of day
    of `now + j`, so it holds only readings that are at least a day older than that interval."""

    demand_kw: Floats  # day x column
    solar_kw: Floats
    anchor_kw: Floats  # mean of demand - solar over the readings present; 0 where there are none
    known: int  # columns with at least one reading


class Readings:
    def __init__(self, unknown_kw: float) -> None:
        """`unknown_kw` is the least demand assumed at a time of day that has never been metered."""
        self._unknown_kw = unknown_kw
        self._intervals = np.full(KEPT, np.iinfo(np.int64).min, np.int64)
        self._kw = np.full((2, KEPT), np.nan)

    def record(self, first_interval: int, demand_kw: Floats, solar_kw: Floats) -> None:
        intervals = (first_interval + np.arange(len(demand_kw)))[-KEPT:]
        kw = np.array([demand_kw[-KEPT:], solar_kw[-KEPT:]], np.float64)
        kw[:, ~(np.abs(kw) <= MAX_READING_KW).all(0)] = np.nan
        self._intervals[intervals % KEPT] = intervals
        self._kw[:, intervals % KEPT] = kw

    def at(self, interval: int) -> tuple[float, float]:
        """Demand and solar; both NaN if either is missing."""
        if self._intervals[interval % KEPT] != interval:
            return np.nan, np.nan
        return float(self._kw[0, interval % KEPT]), float(self._kw[1, interval % KEPT])

    def week_before(self, now: int) -> Week:
        return Week(*_fill_week(self._intervals, self._kw, now, self._unknown_kw))


@numba.njit(cache=True)
def _fill_week(intervals, kw, now, unknown_kw):  # type: ignore[no-untyped-def]
    """A gap takes the mean of the other days at its time of day. With no such day it takes the highest
    demand seen and no sun, because a gap hides real load."""
    demand, solar = np.empty((WEEK_DAYS, DAY)), np.empty((WEEK_DAYS, DAY))
    counts, demand_sums, solar_sums = np.zeros(DAY), np.zeros(DAY), np.zeros(DAY)
    highest_kw = unknown_kw
    for day in range(WEEK_DAYS):
        for column in range(DAY):
            interval = now + column - (WEEK_DAYS - day) * DAY
            place = interval % KEPT
            demand[day, column] = np.nan
            if intervals[place] == interval and not np.isnan(kw[0, place]):
                demand[day, column], solar[day, column] = kw[0, place], kw[1, place]
                counts[column] += 1
                demand_sums[column] += kw[0, place]
                solar_sums[column] += kw[1, place]
                highest_kw = max(highest_kw, kw[0, place])
    anchor, known = np.zeros(DAY), 0
    for column in range(DAY):
        usual_demand, usual_solar = highest_kw, 0.0
        if counts[column]:
            usual_demand = demand_sums[column] / counts[column]
            usual_solar = solar_sums[column] / counts[column]
            anchor[column] = usual_demand - usual_solar
            known += 1
        for day in range(WEEK_DAYS):
            if np.isnan(demand[day, column]):
                demand[day, column], solar[day, column] = usual_demand, usual_solar
    return demand, solar, anchor, known
