"""Finds the figures that hold the energy of a gap beside them, and so are no row's own.

Many files are worked out from a running total. While that is not read, their rows are missing, empty, frozen
or 0, and then one row gets all that was used meanwhile. Such a figure stands alone beside the gap, is too
high for its time of day, and by about what the gap lacks. A true peak after a true idle spell lasts, or comes
on other days too, or is of another size. journal/fixes/inputs/totals-that-catch-up.md has the trials.
"""

from collections.abc import Iterator
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import STUCK
from lowmere.farm.meter_files.rows import OFTEN

DAY_S = 86_400
OTHER_DAYS_S = DAY_S * np.array([day for day in range(-7, 8) if day])
IDLE = 0.01  # of a column's mean: no more than this shows a gap, or an idle spell
MARGIN = 1.3  # times the highest comparable figure
FEWEST_DAYS = 6  # other days that have a row at a figure's time
# The least part of a gap's usual energy that the figure must hold. Zeros may be true, and so need more. No
# panels pass their highest output, so beyond that even an overcast day's energy is enough.
LEAST_OF_ZEROS, LEAST_OF_UNKNOWN, LEAST_OF_SUN = 0.5, 0.25, 0.02
FAR_BEYOND = 2  # times the column's highest figure. Such a figure needs no more after zeros.
DAILY = 0.75, 1.5  # The least and most, for a gap or a peak that most days have.
OFTEN_IDLE = 0.1  # of the same hours on other days. There, only a record is doubted after zeros.
MOST_SAMPLES = 2000  # of one gap
FEWEST_ALONE = 4  # figures in a row that show a longer step


class Column:
    """One flow's mean power in each row, in any unit. The rows are in order of time, and NaN is unknown."""

    def __init__(
        self, starts_s: Floats, lengths_s: Floats, power: Floats, opposite: Floats | float = 0.0
    ) -> None:
        """`opposite` is any flow the other way, such as the export, beside which a 0 is true."""
        self._starts_s, self._ends_s, self._lengths_s = starts_s, starts_s + lengths_s, lengths_s
        self._power, self._may_lack = power, np.where(np.greater(opposite, 0) & (power == 0), 0.0, 1.0)
        self._figures = np.flatnonzero(power > IDLE * np.mean(power[power > 0]) if (power > 0).any() else [])
        # For each row that has a figure: where the figure before it ended, and where the next one starts.
        self._since_s = np.append(starts_s[0], self._ends_s[self._figures])[:-1]
        self._until_s = np.append(starts_s[self._figures], self._ends_s[-1])[1:]
        self._gaps = np.array(
            [self._since_s < starts_s[self._figures], self._until_s > self._ends_s[self._figures]]
        )
        self._inner = np.full(len(power), np.nan)  # the figures that have no gap on either side
        inner = self._figures[~self._gaps.any(0)]
        self._inner[inner] = power[inner]
        self._highest = float(power[inner].max(initial=0.0))
        self._typical = float(np.median(power[inner])) if len(inner) > 1 else np.nan

    def catch_ups(self, is_sun: bool) -> Iterator[tuple[int, NDArray[np.intp]]]:
        """Each row that holds a gap's energy, with the rows of that gap which should have held it."""
        yield from self._beside_gaps(is_sun)
        # A figure that repeats may be frozen, unless the meter is coarse. Only a record is doubted after it.
        run = np.cumsum(np.diff(self._power, prepend=np.nan) != 0)
        is_frozen = (np.bincount(run)[run] >= STUCK) & (self._power > 0)
        if 0 < is_frozen.sum() < OFTEN * len(self._figures):
            thawed = Column(self._starts_s, self._lengths_s, np.where(is_frozen, 0.0, self._power))
            for row, gap in thawed._beside_gaps(is_sun):
                if is_frozen[gap].any() and self._power[row] > MARGIN * thawed._highest:
                    yield row, gap

    def _beside_gaps(self, is_sun: bool) -> Iterator[tuple[int, NDArray[np.intp]]]:
        own = self._most_by_itself()
        for at in np.flatnonzero(self._gaps.any(0) & (self._power[self._figures] > MARGIN * own)):
            row = int(self._figures[at])
            spans_s = (self._since_s[at], self._starts_s[row]), (self._ends_s[row], self._until_s[at])
            for start_s, end_s in spans_s:
                if start_s < end_s and self._holds(row, own[at], start_s, end_s, is_sun):
                    rows = np.arange(*np.searchsorted(self._starts_s, [start_s, end_s]))
                    is_night = is_sun & (self._usual(self._starts_s[rows]) == 0)
                    yield row, rows[~is_night]
                    break

    def first_of_lone_figures(self, are_blanks_gaps: bool) -> int | None:
        """The first of several figures in a row that are high, and evenly spaced among empty cells or zeros.

        Those are the totals of a longer step, which have no ordinary rows beside them to be compared with.
        """
        is_idle = np.nan_to_num(self._power, nan=0.0 if are_blanks_gaps else np.inf) <= 0
        rows = self._figures
        is_lone = np.append(True, is_idle)[rows] & np.append(is_idle, True)[rows + 1]
        if len(rows) < FEWEST_ALONE:
            return None
        runs = np.lib.stride_tricks.sliding_window_view(np.arange(len(rows)), FEWEST_ALONE)
        runs = rows[runs[is_lone[runs].all(1)]]
        is_even = np.ptp(np.diff(runs), axis=1) == 0
        is_high = ~(self._power[runs].mean(1) <= MARGIN * self._typical)
        return next(map(int, runs[is_even & is_high, 0]), None)

    def _most_by_itself(self) -> Floats:
        """For each figure, the highest beside it, and at about its time on other days."""
        rows = self._figures
        middles_s = self._starts_s[rows] + self._lengths_s[rows] / 2

        def compared(rows_away: int, values: Floats) -> Iterator[Floats]:
            for day_s in OTHER_DAYS_S:
                for way in {-rows_away, rows_away}:
                    yield self._at(middles_s + way * self._lengths_s[rows] + day_s, values)

        def highest(rows_away: int) -> Floats:
            return reduce(np.fmax, compared(rows_away, self._inner), np.zeros(len(rows)))

        days = sum(~np.isnan(each) for each in compared(0, self._power))
        beside = np.fmax(*(self._at(middles_s + way * self._lengths_s[rows], self._power) for way in (-1, 1)))
        # A short file has too few such figures to show how high they get, so more rows are compared.
        more = np.select([days < 2, days < FEWEST_DAYS], [self._highest, highest(2)], 0.0)
        usual = np.max([highest(0), highest(1), more], axis=0)
        # Where the next row is unusual too, the peak lasts, and may well start higher.
        beside[beside > MARGIN * usual] *= FAR_BEYOND / MARGIN
        most: Floats = np.fmax(usual, beside)
        return most

    def _holds(self, row: int, own: float, start_s: float, end_s: float, is_sun: bool) -> bool:
        """Whether what a figure has beyond its `own` is about the energy that the gap lacks."""
        power, length_s, gap_s = self._power[row], self._lengths_s[row], end_s - start_s
        count = int(np.clip(gap_s // length_s, 1, MOST_SAMPLES))
        times_s = start_s + (np.arange(count) + 0.5) * gap_s / count
        usual = self._usual(np.append(times_s, self._starts_s[row] + length_s / 2))
        may_lack = np.nan_to_num(self._at(times_s, self._may_lack), nan=1.0)
        lacking = (np.where(np.isnan(usual[:-1]), self._typical, usual[:-1]) * may_lack).mean() * gap_s
        excess = (power - np.fmin(own, usual[-1])) * length_s
        is_record = power > MARGIN * self._highest
        if is_sun and is_record and excess >= LEAST_OF_SUN * lacking > 0:
            return True
        are_zeros = not np.isnan(self._at(times_s, self._power)).all()
        if not may_lack.any() or (are_zeros and not is_record and self._is_often_idle(times_s)):
            return False
        if lacking == 0 or power <= MARGIN * usual[-1]:  # Most days have this gap, or this peak.
            least, most = DAILY if are_zeros else (LEAST_OF_UNKNOWN, np.inf)
            part = (power - own) * length_s / (self._typical * gap_s)
            return bool((is_record or not are_zeros) and not is_sun and least <= part <= most)
        is_open = start_s == self._starts_s[0] or end_s == self._ends_s[-1]  # It may go on beyond the file.
        most = 2 * MARGIN * self._highest * gap_s if are_zeros and not is_open else np.inf
        least = LEAST_OF_ZEROS if are_zeros and power <= FAR_BEYOND * self._highest else LEAST_OF_UNKNOWN
        return bool(least * lacking <= excess <= most)

    def _is_often_idle(self, times_s: Floats) -> bool:
        around = self._at(times_s[:, None] + OTHER_DAYS_S, self._power)
        return bool((around == 0).sum() > OFTEN_IDLE * np.isfinite(around).sum())

    def _usual(self, times_s: Floats) -> Floats:
        """The median at these times of day on the days around; NaN if none has a row there."""
        found = np.sort(self._at(times_s[:, None] + OTHER_DAYS_S, self._power))
        middle = (~np.isnan(found)).sum(1, keepdims=True) // 2
        return np.take_along_axis(found, middle, 1)[:, 0]

    def _at(self, times_s: Floats, values: Floats) -> Floats:
        rows = np.searchsorted(self._starts_s, times_s, "right") - 1
        return np.where((rows >= 0) & (times_s < self._ends_s[rows]), values[rows], np.nan)
