"""Finds the figures that hold the energy of a gap beside them, and so are no row's own.

Many files are worked out from a running total. While that is not read, their rows are missing, empty, frozen
or 0, and then one row gets all that was used meanwhile. Only a figure beside a gap can be such a total, so
the others, the inner figures, show what the farm really draws.

A lone figure beside a gap is never kept if it is well above every inner one, so no total sets the peak. A
lower one is left out if it is too high for its time of day, by a good part of what the gap usually holds.
After missing rows, a figure is kept only if it is too low to be their total.
journal/fixes/inputs/totals-that-catch-up.md has the trials.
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
FADING = 2  # times the next figure, if that is unusually high too. A peak that lasts may start higher.
FEWEST_DAYS = 6  # other days that have a row at a figure's time
GOOD_PART = 0.25  # of a gap's usual energy
QUIETER = 0.5  # of the least that a gap held on other days: halfway between a true figure and a total
OFTEN_IDLE = 0.1  # of the same hours on other days. There, zeros are taken to be true.
MOST_SAMPLES = 2000  # of one gap
FEWEST_ALONE = 4  # figures in a row that show a longer step

Rows = NDArray[np.intp]


class Column:
    """One flow's mean power in each row, in any unit. The rows are in order of time, and NaN is unknown."""

    def __init__(
        self, starts_s: Floats, lengths_s: Floats, power: Floats, opposite: Floats | float = 0.0
    ) -> None:
        """`opposite` is any flow the other way, such as the export, beside which a 0 is true."""
        self._starts_s, self._ends_s, self._lengths_s = starts_s, starts_s + lengths_s, lengths_s
        self._power, self._is_true_zero = power, np.where(np.greater(opposite, 0) & (power == 0), 1.0, 0.0)
        self._figures = np.flatnonzero(power > IDLE * np.mean(power[power > 0]) if (power > 0).any() else [])
        # For each row that has a figure: where the figure before it ended, and where the next one starts.
        self._since_s = np.append(starts_s[0], self._ends_s[self._figures])[:-1]
        self._until_s = np.append(starts_s[self._figures], self._ends_s[-1])[1:]
        self._has_gap = (self._since_s < starts_s[self._figures]) | (
            self._until_s > self._ends_s[self._figures]
        )
        self._inner = np.full(len(power), np.nan)
        # A file may begin just after a gap. Only a long one has enough other figures to show that.
        self._is_long = self._ends_s[-1] - starts_s[0] > DAY_S
        inner = self._figures[~self._has_gap & (self._figures >= self._is_long)]
        self._inner[inner] = power[inner]
        self._highest = float(power[inner].max()) if len(inner) else np.nan
        self._typical = float(np.median(power[inner])) if len(inner) > 1 else np.nan

    def catch_ups(self, is_sun: bool) -> Iterator[tuple[int, Rows]]:
        """Each row that holds a gap's energy, with the rows of that gap which should have held it."""
        yield from self._beside_gaps(is_sun)
        yield from self._after_missing_rows()
        if self._is_long and self._power[0] > FADING * np.maximum(
            self._highest, np.nan_to_num(self._power[1])
        ):
            yield 0, np.zeros(0, np.intp)
        # A figure that repeats may be frozen, unless the meter is coarse. Only a record is doubted after it.
        run = np.cumsum(np.diff(self._power, prepend=np.nan) != 0)
        is_frozen = (np.bincount(run)[run] >= STUCK) & (self._power > 0)
        if 0 < is_frozen.sum() < OFTEN * len(self._figures):
            thawed = Column(self._starts_s, self._lengths_s, np.where(is_frozen, 0.0, self._power))
            for row, gap in thawed._beside_gaps(is_sun):
                if is_frozen[gap].any() and self._power[row] > MARGIN * thawed._highest:
                    yield row, gap

    def _beside_gaps(self, is_sun: bool) -> Iterator[tuple[int, Rows]]:
        places = np.flatnonzero(self._has_gap)
        own = self._most_by_itself(self._figures[places])
        is_high = self._power[self._figures[places]] > MARGIN * own
        for at, most in zip(places[is_high], own[is_high], strict=True):
            row = int(self._figures[at])
            spans_s = (self._since_s[at], self._starts_s[row]), (self._ends_s[row], self._until_s[at])
            for start_s, end_s in spans_s:
                if start_s < end_s and self._holds(row, most, start_s, end_s):
                    rows = np.arange(*np.searchsorted(self._starts_s, [start_s, end_s]))
                    is_night = is_sun & (self._usual(self._starts_s[rows]) == 0)
                    yield row, rows[~is_night]
                    break

    def _after_missing_rows(self) -> Iterator[tuple[int, Rows]]:
        """Each figure after rows with none that could hold a part of their energy on the quietest day.

        Such a figure may be true, but nothing can show that, and losing it only widens the gap by one row.
        """
        before_s = self._starts_s[self._figures] - self._lengths_s[self._figures] / 2
        is_after_gap = (self._since_s <= before_s) & np.isnan(self._at(before_s, self._power))
        rows, since_s = self._figures[is_after_gap], self._since_s[is_after_gap]
        lengths_s, gaps_s = self._lengths_s[rows], self._starts_s[rows] - since_s
        spare = (self._power[rows] - self._least(self._starts_s[rows] + lengths_s / 2)) * lengths_s
        for at in np.flatnonzero(spare > 0):
            count = int(np.clip(gaps_s[at] // lengths_s[at], 1, MOST_SAMPLES))
            times_s = since_s[at] + (np.arange(count) + 0.5) * gaps_s[at] / count
            if spare[at] >= QUIETER * self._least(times_s).mean() * gaps_s[at]:
                yield int(rows[at]), np.zeros(0, np.intp)

    def _least(self, times_s: Floats) -> Floats:
        """The lowest inner figure at these times on the days around; NaN unless most of those have one."""
        found, known = (
            self._at(times_s[:, None] + OTHER_DAYS_S, each) for each in (self._inner, 0 * self._starts_s)
        )
        is_usual = 2 * np.isfinite(found).sum(1) > np.isfinite(known).sum(1)
        return np.where(is_usual, np.fmin.reduce(found, axis=1, initial=np.inf), np.nan)

    def first_of_lone_figures(self, are_blanks_gaps: bool) -> int | None:
        """The first of several high figures in a row that each stand alone among empty cells or zeros.

        They count where most figures stand alone: in the file, or on their day if they are evenly spaced.
        Those are the totals of a longer step, which have no ordinary rows beside them to be compared with.
        """
        if len(rows := self._figures) < FEWEST_ALONE:
            return None
        is_idle = np.nan_to_num(self._power, nan=0.0 if are_blanks_gaps else np.inf) <= 0
        is_lone = np.append(True, is_idle)[rows] & np.append(is_idle, True)[rows + 1]
        runs = np.lib.stride_tricks.sliding_window_view(np.arange(len(rows)), FEWEST_ALONE)
        runs = rows[runs[is_lone[runs].all(1)]]
        day = np.searchsorted(self._starts_s[rows], self._starts_s[runs[:, :1]] + [-DAY_S / 2, DAY_S / 2])
        is_usual = 2 * np.diff(np.append(0, is_lone.cumsum())[day])[:, 0] > np.diff(day)[:, 0]
        is_even = np.ptp(np.diff(runs), axis=1) == 0
        is_high = ~(self._power[runs].mean(1) <= MARGIN * self._typical)
        return next(map(int, runs[is_high & ((is_usual & is_even) | (is_lone.mean() > 0.5)), 0]), None)

    def _most_by_itself(self, rows: Rows) -> Floats:
        """For each of these rows, the highest figure beside it, and at about its time on other days."""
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
        usual = np.fmax.reduce([highest(0), highest(1), more])
        beside[beside > MARGIN * usual] *= FADING / MARGIN
        most: Floats = np.fmax(usual, beside)
        return most

    def _holds(self, row: int, own: float, start_s: float, end_s: float) -> bool:
        """Whether a figure is a record, or has beyond its `own` a good part of what the gap lacks."""
        length_s, gap_s = self._lengths_s[row], end_s - start_s
        count = int(np.clip(gap_s // length_s, 1, MOST_SAMPLES))
        times_s = start_s + (np.arange(count) + 0.5) * gap_s / count
        if (self._at(times_s, self._is_true_zero) == 1).all():
            return False
        if self._power[row] > MARGIN * self._highest:
            return True
        if not np.isnan(self._at(times_s, self._power)).all() and self._is_often_idle(times_s):
            return False
        usual = self._usual(np.append(times_s, self._starts_s[row] + length_s / 2))
        lacking = np.where(np.isnan(usual[:-1]), self._typical, usual[:-1]).mean() * gap_s
        return bool((self._power[row] - np.fmin(own, usual[-1])) * length_s >= GOOD_PART * lacking > 0)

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
