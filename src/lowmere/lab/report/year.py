"""A year's saving, estimated from a run's days, and the years that a battery takes to pay for itself.

The first day is left out, since batteries start half full for nothing. The range is that of a year of the
run's worst days and one of its best. A run of four weeks or more goes by its weeks.
"""

import math
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY

YEAR = 365 * DAY
LEAST_DAYS = 3  # after the first
LEAST_WEEKS = 4


class Estimate(NamedTuple):
    """A figure and its range."""

    likely: float
    low: float
    high: float


def yearly(by_interval: Floats) -> Estimate | None:
    """A year's sum of a figure that a run has for each interval; None if the run is too short."""
    after = by_interval[DAY:]
    if len(after) < LEAST_DAYS * DAY:
        return None
    days = _means(after, DAY)
    periods = _means(days, 7) if len(days) >= 7 * LEAST_WEEKS else days
    likely = float(days.mean())
    return Estimate(likely * YEAR, min(periods.min(), likely) * YEAR, max(periods.max(), likely) * YEAR)


def payback_years(price: float, per_year: Estimate) -> Estimate:
    """The price over a year's saving, with no interest; inf where nothing is saved."""
    likely, longest, shortest = (price / each if each > 0 else math.inf for each in per_year)
    return Estimate(likely, shortest, longest)


def _means(values: Floats, length: int) -> Floats:
    """The mean of each whole period of this length."""
    return np.asarray(values[: len(values) // length * length].reshape(-1, length).mean(1))
