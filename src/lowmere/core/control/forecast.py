"""A farm's load for the coming day, as one scenario for each of the last seven days.

Each past day is put on today's local clock, moved to the coming day's kind, moved towards yesterday, and made
to meet the present reading. Arrays are in kW, day x interval from now, oldest day first.
docs/concepts/planner.md has the equations.
"""

from datetime import timedelta
from functools import lru_cache
from zoneinfo import ZoneInfo

import numba
import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import WEEK, WEEK_DAYS
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S, time_at

KIND_SPAN = 16  # intervals each way, over which two days' levels are compared
KIND_GAP = 0.5  # of the farm's mean demand: days whose levels are closer than about this are of one kind
KIND_DOUBT = 0.02  # the least likeness of two days, so that one odd day is not a kind of its own
RECENCY = 0.6  # how far the scenarios move towards yesterday, at neutral parameters
DEMAND_FADE = 0.75  # what is left of a surprise in demand after an interval, likewise
RECENT_SPAN = 7  # intervals each way, over which yesterday is smoothed
DIM = 0.05  # of the brightest noon: the ratio of two dawn readings says nothing about the sky


def on_local_clock(days_kw: Floats, now: int, timezone: str) -> Floats:
    """The days, with those from before a change of the clocks moved so that routines line up."""
    order = _local_order(now, timezone)
    return days_kw if order is None else days_kw.ravel()[order]


@lru_cache(maxsize=128)
def _local_order(now: int, timezone: str) -> NDArray[np.int64] | None:
    """For each past day and coming interval, the week's reading at that local time; None with no change."""

    def offset(interval: int) -> int:
        ahead = time_at(interval).astimezone(ZoneInfo(timezone)).utcoffset() or timedelta()
        return int(ahead.total_seconds() // INTERVAL_S)

    if timezone == "UTC" or offset(now - WEEK) == offset(now + DAY):
        return None
    offsets = np.array([offset(interval) for interval in range(now - WEEK, now + DAY)]).reshape(-1, DAY)
    order: NDArray[np.int64] = (np.arange(WEEK).reshape(-1, DAY) + offsets[-1] - offsets[:-1]) % WEEK
    return order


@numba.njit(cache=True, fastmath=True)
def of_coming_kind(demand_kw):  # type: ignore[no-untyped-def]
    """The days, each moved from its own kind to that of the day a week ago.

    Kinds are told from the readings and not from a calendar, since sites rest on different days.
    """
    level = np.empty((WEEK_DAYS, DAY))
    for day in range(WEEK_DAYS):
        for column, kw in enumerate(smoothed(demand_kw[day], KIND_SPAN)):
            level[day, column] = kw
    level /= KIND_GAP * demand_kw.mean() + 1e-9
    kind_kw, total = np.zeros((WEEK_DAYS, DAY)), np.zeros((WEEK_DAYS, DAY))
    for day in range(WEEK_DAYS):
        for other in range(WEEK_DAYS):
            for column in range(DAY):
                near = max(1 - (level[day, column] - level[other, column]) ** 2 / 4, 0.0)
                likeness = KIND_DOUBT + (other != day) * near**4
                kind_kw[day, column] += likeness * demand_kw[other, column]
                total[day, column] += likeness
    kind_kw /= total
    return demand_kw - kind_kw + kind_kw[0]


@numba.njit(cache=True)
def smoothed(values, span):  # type: ignore[no-untyped-def]
    """The mean of the values within `span` of each."""
    sums, means = np.zeros(DAY + 1), np.empty(DAY)
    for column in range(DAY):
        sums[column + 1] = sums[column] + values[column]
    for column in range(DAY):
        first, end = max(column - span, 0), min(column + span + 1, DAY)
        means[column] = (sums[end] - sums[first]) / (end - first)
    return means


@numba.njit(cache=True, fastmath=True)
def reshaped(demand_kw, recency, spread, scale):  # type: ignore[no-untyped-def]
    """The days, with their mean moved `recency` of the way to yesterday, and `spread` times as far apart."""
    usual_kw, days_kw = np.zeros(DAY), np.empty((WEEK_DAYS, DAY))
    for day in range(WEEK_DAYS):
        for column in range(DAY):
            usual_kw[column] += demand_kw[day, column] / WEEK_DAYS
    centre_kw = usual_kw + recency * smoothed(demand_kw[-1] - usual_kw, RECENT_SPAN)
    for day in range(WEEK_DAYS):
        for column in range(DAY):
            apart_kw = spread * (demand_kw[day, column] - usual_kw[column])
            days_kw[day, column] = scale * max(centre_kw[column] + apart_kw, 0.0)
    return days_kw


def under_forecast_sky(solar_kw: Floats, irradiance: Floats) -> Floats:
    """Each day's solar, as it would have been under the coming day's sky.

    `irradiance` has a row for each past day and one for the coming day, and is NaN where it is not known.
    Only its ratios count, so the panels' size and angle are not needed.
    """
    dim = DIM * np.nanmax(irradiance, initial=0.0) + 1e-9
    ratio = np.nan_to_num((irradiance[-1] + dim) / (irradiance[:-1] + dim), nan=1.0)
    expected_kw: Floats = solar_kw * ratio
    return expected_kw


@numba.njit(cache=True, fastmath=True)
def from_reading(demand_kw, solar_kw, reading, demand_fade, solar_fade):  # type: ignore[no-untyped-def]
    """Net load: each day made to start at the present demand and solar, by a correction that fades."""
    (demand_now, solar_now), brightest = reading, np.zeros(DAY)
    for day in range(WEEK_DAYS):
        for column in range(DAY):
            brightest[column] = max(brightest[column], solar_kw[day, column])
    dim, net_kw = DIM * brightest.max() + 1e-9, np.empty((WEEK_DAYS, DAY))
    for day in range(WEEK_DAYS):
        surprise = demand_now - demand_kw[day, 0]
        clearness = (max(solar_now, 0.0) + dim) / (max(solar_kw[day, 0], 0.0) + dim) - 1
        for column in range(DAY):
            sun = min(solar_kw[day, column] * (1 + clearness), max(1.2 * brightest[column], solar_now))
            net_kw[day, column] = max(demand_kw[day, column] + surprise, 0.0) - sun
            surprise *= demand_fade
            clearness *= solar_fade
    return net_kw
