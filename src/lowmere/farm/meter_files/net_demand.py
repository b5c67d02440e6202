"""Tells a column that holds the import from one that holds all that the farm used.

A supplier calls its import "consumption". Beside the panels' own figure, the sun would then count twice.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.farm.measured import Readings
from lowmere.farm.meter_files.rows import OFTEN

LEAST_ROWS = 8  # in the dark, and in the sun
LITTLE = 0.25  # of a load
BASE_LOAD = 0.05  # the quantile of demand and solar together. In either reading, the farm used no more.
SURE = 5  # standard errors


def is_net_of_solar(kw: Floats, readings: Readings) -> bool:
    """Whether the demand behaves as only an import does. `kw` has the rows' demand and solar."""
    little_kw = LITTLE * float(np.nanquantile(kw.sum(0), BASE_LOAD))
    return _falls_in_sun(kw, little_kw, little_kw) or _mirrors_sun(readings, little_kw)


def is_low_in_sun(kw: Floats) -> bool:
    """Whether the demand is far below the night's, as an import is, or that of a farm on night rates."""
    if not len(dark_kw := kw[0, (kw[1] <= 0) & ~np.isnan(kw[0])]):
        return False
    night_kw = float(np.median(dark_kw))
    return _falls_in_sun(kw, LITTLE**2 * night_kw, LITTLE * night_kw)


def goes_on_during_export(kw: Floats) -> bool:
    """Whether the first of two flows stays up at the height of the second, as no import does in an export.

    A small export shows nothing, since it seldom lasts for a whole row.
    """
    drawn, exported = kw[:, ~np.isnan(kw[0])]
    usual_kw, height_kw = np.median(drawn), exported.max() / 2
    during = drawn[exported > height_kw]
    if len(during) <= 2 or height_kw <= LITTLE * usual_kw:
        return False
    return bool(np.quantile(during, OFTEN) > LITTLE * min(usual_kw, height_kw / 2) > 0)


def _falls_in_sun(kw: Floats, in_good_kw: float, in_best_kw: float) -> bool:
    """Whether demand is often that low in good sun, or mostly that low in the best, and not in the dark."""
    demand, solar = kw[:, ~np.isnan(kw[0])]
    for sun_kw, low_kw, how_often in (
        (solar.max() / 2, in_good_kw, OFTEN),
        (np.quantile(solar, 0.95), in_best_kw, 0.5),
    ):
        dark, sunny = demand[solar <= 0] <= low_kw, demand[solar > max(sun_kw, 0.0)] <= low_kw
        if min(len(dark), len(sunny)) > LEAST_ROWS and sunny.mean() > dark.mean() + how_often:
            return True
    return False


def _mirrors_sun(readings: Readings, little_kw: float) -> bool:
    """Whether demand falls by a kW for each that the sun gains from one day to the next, at the same time."""
    intervals, kw = np.array(list(readings)), np.array(list(readings.values())).T
    intervals, kw = intervals[kw[0] > little_kw], kw[:, kw[0] > little_kw]  # An import stops at 0.
    _, today, tomorrow = np.intersect1d(intervals + DAY, intervals, return_indices=True)
    days = np.unique(intervals[today] // DAY, return_inverse=True)[1]
    demand_kw, solar_kw = kw[:, tomorrow] - kw[:, today]
    # The loads of one day go together, so each day is one sample. It counts by how much its sun changed.
    falls, weights = np.bincount(days, -demand_kw * solar_kw), np.bincount(days, solar_kw**2)
    if not weights.any() or (count := weights.sum() ** 2 / (weights**2).sum()) < 3:
        return False
    slope = falls.sum() / weights.sum()
    error = np.linalg.norm(falls - slope * weights) / weights.sum() * count / (count - 2)
    return bool(max(0.5, SURE * error) < slope < 1.5)
