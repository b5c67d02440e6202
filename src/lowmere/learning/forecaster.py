"""The forecaster that farms learn together: a linear correction to each farm's own forecast of its demand.

    correction = weights . features        one weight for each of FORECASTER_WEIGHTS, and features in kW

A version holds the shared weights. Each farm fits them to its own errors by ridge regression, with the shared
weights as the prior, and plans with the result:

    own = shared + (X'X + RIDGE)^-1 (X'y - X'X shared)        X and y as parts of its mean demand

It asks for the shared weights to move towards its own. So they are the best guess for a farm that has yet to
see a holiday, or that is new. journal/decisions/a-shared-forecaster.md has the trials.
"""

from typing import NamedTuple

import numba
import numpy as np

from lowmere.core.control.forecast import DEMAND_FADE, RECENCY, of_coming_kind, reshaped, smoothed
from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.history import WEEK, WEEK_DAYS
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.learning.update import FORECASTER_WEIGHTS

COUNT = len(FORECASTER_WEIGHTS)
LEVEL_SPAN = 12  # intervals each way, over which days are ranked from idle to busy
BUSY_DAYS = 4  # of seven
SHAPE_SPAN = 2  # intervals each way, over which a feature is smoothed
LATELY = 8  # intervals by which a past day is judged to be like today
LIKENESS = 0.2  # of the mean demand: a day that was so much further from today counts 1/e as much
SURPRISE_FADE, LIKENESS_FADE = 0.95, 0.97  # in each interval
ERROR_SPAN = 6  # intervals each way, over which errors are added up: a battery is spared by energy, not power
MOST_ERROR = 3.0  # times the mean demand
# The weight of the shared prior, in hourly forecasts whose features equal the mean demand. Sites differ most
# in how they keep holidays, and those are rare, so one is enough to outweigh it.
RIDGE = np.diag([1.0 if name.startswith("holiday") else 16.0 for name in FORECASTER_WEIGHTS])
MEMORY = 60 * 24  # forecasts, which is long enough to reach from one holiday to the next
_FADES = DEMAND_FADE ** np.arange(DAY)


class Features(NamedTuple):
    """What the forecaster knows of the coming day, in kW by interval."""

    rows_kw: Floats  # weight x interval
    plain_kw: Floats  # the mean forecast that they correct
    mean_kw: float  # the week's mean demand


def features_of(demand_kw: Floats, holidays: Floats, reading_kw: float | None) -> Features:
    """From the last seven days on the local clock, their holidays and the coming day's, and any reading."""
    plain_kw = reshaped(of_coming_kind(demand_kw), RECENCY, 0.0, 1.0)[0]
    mean_kw, now_kw = float(demand_kw.sum()) / WEEK + 1e-6, plain_kw[0] if reading_kw is None else reading_kw
    return Features(_rows(demand_kw, plain_kw, holidays, float(now_kw), mean_kw), plain_kw, mean_kw)


@numba.njit(cache=True)
def _rows(demand_kw, plain_kw, holidays, now_kw, mean_kw):  # type: ignore[no-untyped-def]
    """Each feature is another forecast, less the plain one."""
    idle_kw, busy_kw = _idle_and_busy(demand_kw)
    week_ago_kw = smoothed(demand_kw[0] - plain_kw, SHAPE_SPAN)
    alike_kw, rows_kw = _days_like_today(demand_kw, now_kw, mean_kw), np.empty((COUNT, DAY))
    surprise_kw, likeness = now_kw - plain_kw[0], 1.0
    for column in range(DAY):
        is_holiday = holidays[WEEK_DAYS, column]
        rows_kw[0, column] = is_holiday * (idle_kw[column] - plain_kw[column])
        rows_kw[1, column] = holidays[0, column] * (1 - is_holiday) * (busy_kw[column] - plain_kw[column])
        rows_kw[2, column] = week_ago_kw[column]
        rows_kw[3, column] = surprise_kw
        rows_kw[4, column] = likeness * (alike_kw[column] - plain_kw[column])
        surprise_kw *= SURPRISE_FADE
        likeness *= LIKENESS_FADE
    return rows_kw


@numba.njit(cache=True)
def _idle_and_busy(demand_kw):  # type: ignore[no-untyped-def]
    """At each time of day, the demand of the day that was idlest around it, and the mean of the busiest."""
    level, idle_kw, busy_kw = np.empty((WEEK_DAYS, DAY)), np.zeros(DAY), np.zeros(DAY)
    for day in range(WEEK_DAYS):
        for column, kw in enumerate(smoothed(demand_kw[day], LEVEL_SPAN)):
            level[day, column] = kw
    for day in range(WEEK_DAYS):
        for column in range(DAY):
            rank = 0
            for other in range(WEEK_DAYS):
                gap = level[day, column] - level[other, column]
                rank += gap > 0 or (gap == 0 and other < day)
            idle_kw[column] += (rank == 0) * demand_kw[day, column]
            busy_kw[column] += (rank >= WEEK_DAYS - BUSY_DAYS) * demand_kw[day, column] / BUSY_DAYS
    return smoothed(idle_kw, SHAPE_SPAN), smoothed(busy_kw, SHAPE_SPAN)


@numba.njit(cache=True)
def _days_like_today(demand_kw, now_kw, mean_kw):  # type: ignore[no-untyped-def]
    """The mean of the past days, each weighted by how like today it was up to this time."""
    distance, least = np.empty(WEEK_DAYS), np.inf
    for day in range(1, WEEK_DAYS):
        lately_kw = 0.0
        for column in range(DAY - LATELY, DAY):
            lately_kw += (demand_kw[day - 1, column] - demand_kw[WEEK_DAYS - 1, column]) / LATELY
        distance[day] = (abs(lately_kw) + abs(demand_kw[day, 0] - now_kw)) / (LIKENESS * mean_kw)
        least = min(least, distance[day])
    alike_kw, total = np.zeros(DAY), 0.0
    for day in range(1, WEEK_DAYS):
        weight = np.exp(least - distance[day])
        total += weight
        for column in range(DAY):
            alike_kw[column] += weight * demand_kw[day, column]
    for column in range(DAY):
        alike_kw[column] /= total
    return smoothed(alike_kw, SHAPE_SPAN)


class OwnFit:
    """The fading sums by which one farm fits the weights to itself. They never leave the farm."""

    def __init__(self, saved: bytes = b"") -> None:
        """`saved` is from `to_save`. With any other size, as from other features, it starts afresh."""
        size = 1 + 2 * COUNT * (COUNT + 1)
        values = np.frombuffer(saved) if len(saved) == 8 * size else np.zeros(size)
        # Each is X'X, and then X'y.
        self._sums, self._at_midnight = values[1:].reshape(2, COUNT, COUNT + 1)
        self._noted = int(values[0])
        self._fitted: tuple[bytes, Floats] | None = None  # to these shared weights, since the last note

    def to_save(self) -> bytes:
        """All that it has learned; empty if that is nothing."""
        return np.append(self._noted, [self._sums, self._at_midnight]).tobytes() if self._noted else b""

    def note(self, now: int, made: Features, reading_kw: float, demand_kw: Floats, is_known: Bools) -> None:
        """Take in the day before interval `now`, and the features and reading of its start. Once an hour."""
        if now // INTERVALS_PER_HOUR == self._noted // INTERVALS_PER_HOUR:
            return
        if now // DAY != self._noted // DAY:
            self._at_midnight = self._sums
        rows_kw = np.vstack([made.rows_kw, demand_kw - made.plain_kw])
        # A plan is made to meet the reading, whatever the weights.
        starts_kw = np.append(made.rows_kw[:, 0], reading_kw - made.plain_kw[0])
        rows = (rows_kw - np.outer(starts_kw, _FADES)) * is_known / made.mean_kw
        rows = np.array([smoothed(row, ERROR_SPAN) for row in rows]).clip(-MOST_ERROR, MOST_ERROR)
        self._sums = (1 - 1 / MEMORY) * self._sums + (rows[:COUNT, None] * rows).mean(2)
        self._noted, self._fitted = now, None

    def weights(self, shared: Floats) -> Floats:
        """The weights that the farm plans with."""
        if not self._fitted or self._fitted[0] != shared.tobytes():
            self._fitted = shared.tobytes(), shared + _towards_own(self._sums, shared)
        return self._fitted[1]

    def step(self, shared: Floats) -> Floats:
        """The change that it asks for. It goes by whole days, so that no step shows an hour's demand (P5)."""
        return _towards_own(self._at_midnight, shared)


def _towards_own(sums: Floats, shared: Floats) -> Floats:
    squares = sums[:, :COUNT]
    return np.linalg.solve(squares + RIDGE, sums[:, COUNT] - squares @ shared).astype(float)
