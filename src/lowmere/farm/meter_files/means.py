"""A meter's rows as quarter-hour means, with the checks that catch a wrong unit or a running total."""

from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import EQUAL_KW, MAX_READING_KW, STUCK
from lowmere.core.grid.time import INTERVAL_S
from lowmere.errors import UserError
from lowmere.farm.measured import ENOUGH_S, Readings
from lowmere.farm.meter_files.choosing import columns_called, listed
from lowmere.farm.meter_files.columns import likeness, read_columns
from lowmere.farm.meter_files.gaps import mark_gaps, refuse_lone_totals
from lowmere.farm.meter_files.rows import (
    HOUR_S,
    INSIST,
    LONGEST_STEP_S,
    BadMeterFile,
    ImportOptions,
    MeterRows,
    Series,
    UnfitOption,
)
from lowmere.farm.meter_files.suppliers import reader_for
from lowmere.runtime.tables.table import BadInput, Table
from lowmere.runtime.tables.times import JITTER_S, by_row_order, steps_s

END_SLACK_S = 60  # Some meters end a half-hour at 00:29.
# Real use falls about as often as it rises. A total falls only when it is reset: daily, or every hour.
RISES_PER_RESET = 4
LEAST_RISES = 8  # in a total. A morning's real use can rise a few times in a row.
HOURLY_RESET_ROWS = 24  # fewer are too few to show a reset in every hour
LEAST_MEAN = 1e-4  # of the highest likely demand. A mean below it has lost a factor of a thousand.
STANDBY_KW = 1.0  # that a solar inverter may draw at night


class MeterFile(NamedTuple):
    """A file's quarter-hour means, and how its rows were read."""

    readings: Readings
    step_s: float  # the usual time between rows
    has_solar: bool
    stamped_at_end: bool
    unfit: tuple[str, ...] = ()  # the shared options that it was read without, as they are typed
    ignored: str = ""  # sentences on the columns that were not read, and on doubts that were set aside


def read_meter_file(
    path: Path, options: ImportOptions, peak_kw: float, *, are_shared: bool = False
) -> MeterFile:
    """The readings in a file. Raises UserError for anything doubtful, such as a row above `peak_kw`.

    If the options `are_shared` with other files, those that this one contradicts are left out.
    """
    try:
        rows, unfit = _read_rows(path, options, are_shared)
        series = _in_order(rows)
        lengths_s = _lengths_s(series, rows.stamped_at_end)
        _refuse_other_lengths(series.numbers, lengths_s, rows)
        names = () if options.insist else ("demand", "solar")
        columns = list(zip(names, series.values, rows.units, strict=False))
        for name, values, _ in columns:
            _refuse_running_total(name, series.times_s[~np.isnan(values)], values[~np.isnan(values)])
        step_s = float(np.nanmedian(lengths_s))
        if rows.is_stamp_assumed and (why := rows.reason_to_doubt_start(step_s)):
            raise BadMeterFile(
                f"{why}, so each time may be its row's end; give --stamp end, or --stamp start"
            )
        starts_s = series.times_s - np.nan_to_num(lengths_s) * rows.stamped_at_end
        if not options.insist:
            refuse_lone_totals(series, starts_s, lengths_s, rows.units)
        warnings = [mark_gaps(series, starts_s, lengths_s, rows)]
        kw = _checked_kw(series, lengths_s, rows.units, peak_kw)
        readings = _means(starts_s, lengths_s, kw)
        _refuse_unlikely(readings, peak_kw)
        if rows.doubt and not options.insist:
            raise BadMeterFile(f"{rows.doubt}. {INSIST}")
        warnings += [*rows.assumptions, *(_doubt_short_total(*column) for column in columns)]
        if (lost_h := (min(readings, default=0) * INTERVAL_S - series.times_s[0]) / HOUR_S) > 24:
            warnings.append(f"its first {lost_h:.0f} hours were left out, since each lacks a figure.")
        if (lost_h := (series.times_s[-1] - max(readings, default=np.inf) * INTERVAL_S) / HOUR_S) > 24:
            warnings.append(f"its last {lost_h:.0f} hours were left out, since each lacks a figure.")
    except BadMeterFile as error:
        raise UserError(f"{path}: {error}; nothing was imported") from None
    except BadInput as error:
        raise UserError(f"{error}; nothing was imported") from None
    ignored = f"these columns were not read: {listed(rows.ignored)}." if rows.ignored else ""
    ignored = " ".join(filter(None, [ignored, *warnings]))
    return MeterFile(readings, step_s, rows.has_solar, rows.stamped_at_end, unfit, ignored)


def _read_rows(path: Path, options: ImportOptions, are_shared: bool) -> tuple[MeterRows, tuple[str, ...]]:
    table = Table.read(
        path, lambda names: 1000 if reader_for(names) else likeness(names, options), options.header_row
    )
    if not any(map(str.isdigit, table.text)):
        raise BadMeterFile("it has no figures, and needs at least two rows of readings")
    supplier, unfit = reader_for(table.header), []
    for option, name in options.columns() if are_shared else ():
        if supplier or not columns_called(table.header, name):
            options = options.without(option, name)
            unfit.append(f"{option} {name!r}")
    while True:
        try:
            return (supplier or read_columns)(table, options), tuple(unfit)
        except UnfitOption as error:
            if not are_shared:
                raise
            options = options.without(error.option)
            unfit.append(error.option)


def _in_order(rows: MeterRows) -> Series:
    """A row that comes twice with the same figures counts once, since downloads overlap."""
    numbers, first_s, last_s, *_ = columns = np.frombuffer(rows.values).reshape(-1, 5).T
    times_s = by_row_order(first_s, last_s)
    if len(times_s) > 1 and np.median(np.diff(np.unique(times_s), append=np.inf)) >= 60 - JITTER_S:
        whole_s = (times_s / 60).round() * 60
        times_s = np.where(np.abs(whole_s - times_s) <= JITTER_S, whole_s, times_s)
    order = np.argsort(times_s, kind="stable")
    numbers, times_s, values = numbers[order], times_s[order], columns[3:, order]
    is_repeat = np.diff(times_s, prepend=np.nan) == 0
    for row in np.flatnonzero(is_repeat):
        if not np.array_equal(values[:, row], values[:, row - 1], equal_nan=True):
            early, late = numbers[row - 1 : row + 1].astype(int)
            raise BadMeterFile(
                f"rows {early} and {late} are both for one time, with different figures. If the "
                "time of day has a column of its own, give --time-column twice"
            )
    if (~is_repeat).sum() < 2:
        raise BadMeterFile("it needs at least two rows of readings")
    return Series(numbers[~is_repeat], times_s[~is_repeat], values[:, ~is_repeat])


def _lengths_s(series: Series, stamped_at_end: bool) -> Floats:
    """How long each row lasts; NaN where that can't be told."""
    lengths_s = steps_s(-series.times_s[::-1])[::-1] if stamped_at_end else steps_s(series.times_s)
    gaps_s, across_s = np.diff(series.times_s), lengths_s[1:] if stamped_at_end else lengths_s[:-1]
    for row in np.flatnonzero(gaps_s < across_s)[:1]:
        raise BadMeterFile(
            f"row {series.numbers[row + 1]:.0f} is {gaps_s[row] / 60:g} minutes after row "
            f"{series.numbers[row]:.0f}, but those around it are {across_s[row] / 60:g} apart"
        )
    if (longest_s := np.nanmax(lengths_s)) > LONGEST_STEP_S:
        raise BadMeterFile(f"its rows are {longest_s / 60:g} minutes apart, and more than 60 is too coarse")
    return lengths_s


def _refuse_other_lengths(numbers: Floats, lengths_s: Floats, rows: MeterRows) -> None:
    stating, stated_s = np.frombuffer(rows.stated_s).reshape(-1, 2).T
    both, ours, theirs = np.intersect1d(numbers, stating, return_indices=True)
    for at in np.flatnonzero(np.abs(stated_s[theirs] - lengths_s[ours]) > END_SLACK_S)[:1]:
        raise BadMeterFile(
            f"row {both[at]:.0f} ends {stated_s[theirs[at]] / 60:g} minutes after its start, but the rows "
            f"around it start {lengths_s[ours[at]] / 60:g} apart"
        )


def _refuse_running_total(name: str, times_s: Floats, values: Floats) -> None:
    rises, gaps_s = np.diff(values), np.diff(times_s)
    is_total = (rises > 0).sum() >= max(LEAST_RISES, RISES_PER_RESET * (rises < 0).sum())
    if len(rises) >= HOURLY_RESET_ROWS:
        # A column may have fewer values than rows. That many short gaps are enough to tell its step.
        step_s = min(np.median(gaps_s), np.sort(gaps_s)[HOURLY_RESET_ROWS - 1])
        falls_s, across_s = times_s[1:][rises < 0], gaps_s[rises < 0]
        if step_s < HOUR_S and 2 * len(falls_s) > len(rises) * step_s / HOUR_S:
            # A fall across a gap may have come at any minute in it.
            resets_s = np.unique(falls_s % HOUR_S)
            is_total |= any(((falls_s - reset_s) % HOUR_S < across_s).all() for reset_s in resets_s)
    if is_total:
        raise BadMeterFile(
            f"{name} falls seldom or only once an hour, like a meter's running total; "
            f"give each row's own use. {INSIST}"
        )


def _doubt_short_total(name: str, values: Floats, unit: str) -> str:
    """A warning for a column too short to tell from a total. An energy that rises twice is refused."""
    rises = np.diff(values[~np.isnan(values)])
    if len(rises) >= LEAST_RISES or (rises > 0).sum() < max(1, RISES_PER_RESET * (rises < 0).sum()):
        return ""
    doubt = f"{name} rises, and its {len(rises) + 1} values are too few to tell from a meter's running total"
    if unit.endswith("h") and (rises > 0).sum() > 1:
        raise BadMeterFile(f"{doubt}; give a longer file, with each row's own use. {INSIST}")
    return f"{doubt}."


def _checked_kw(series: Series, lengths_s: Floats, units: tuple[str, str], peak_kw: float) -> Floats:
    """Demand and solar in kW. A row with no demand is a gap, and one with no solar had no sun."""
    kw = series.values * [[1 if unit[0] == "k" else 1e-3] for unit in units]
    kw[[unit[-1] == "h" for unit in units]] *= HOUR_S / lengths_s
    kw[1, np.isnan(kw[1])] = 0.0
    most_kw = np.where(np.isnan(kw[0]), 0.0, np.abs(kw).max(0))
    for is_wrong, problem in (
        (kw[0] < 0, "demand is below zero; it must be all that the farm used, sun included"),
        (most_kw > MAX_READING_KW, "no farm has {:g} kW; is the unit right?"),
        (
            most_kw > peak_kw,
            "{:g} kW is far beyond this farm's share and battery; is the unit right? "
            f"If the farm does pass {peak_kw:g} kW, give --peak-kw",
        ),
    ):
        for row in np.flatnonzero(is_wrong)[:1]:
            raise BadMeterFile(f"row {series.numbers[row]:.0f}: {problem.format(most_kw[row])}")
    return kw


def _means(starts_s: Floats, lengths_s: Floats, kw: Floats) -> Readings:
    """The mean of each quarter-hour that the rows cover enough of."""
    is_read = ~np.isnan(kw[0] + lengths_s)
    starts_s, lengths_s, kw = starts_s[is_read], lengths_s[is_read], kw[:, is_read]
    firsts, laters = (starts_s // INTERVAL_S).astype(np.int64), np.arange(LONGEST_STEP_S // INTERVAL_S + 1)
    intervals = np.unique(np.unique(firsts)[:, None] + laters)
    sums = np.zeros((4, len(intervals)))
    for each in (firsts + later for later in laters):
        ends_s = np.minimum(starts_s + lengths_s, (each + 1) * INTERVAL_S)
        seconds = (ends_s - np.maximum(starts_s, each * INTERVAL_S)).clip(0)
        places = np.searchsorted(intervals, each)
        for total, values in zip(sums, (1.0, *kw, lengths_s), strict=True):
            total += np.bincount(places, seconds * values, len(intervals))
    is_covered = sums[0] >= ENOUGH_S
    demand_kw, solar_kw, step_s = sums[1:, is_covered] / sums[0, is_covered]
    tell_apart(demand_kw, step_s)
    pairs = zip(demand_kw.tolist(), solar_kw.tolist(), strict=True)
    return dict(zip(intervals[is_covered].tolist(), pairs, strict=True))


def tell_apart(demand_kw: Floats, step_s: Floats) -> None:
    """Moves apart by a hair the quarter-hours that long rows made equal, or they would pass for stuck.

    A meter is stuck once it repeats STUCK rows, so those are left as they are.
    """
    first = 0
    for kw, run in groupby(demand_kw.tolist()):
        count = len(list(run))
        if kw > 0 and STUCK <= count < STUCK * step_s[first] / INTERVAL_S:
            demand_kw[first + 1 : first + count : 2] += 2 * EQUAL_KW
        first += count


def _refuse_unlikely(readings: Readings, peak_kw: float) -> None:
    if not readings:
        return
    demand_kw, solar_kw = np.array(list(readings.values())).T
    if not demand_kw.any():
        raise BadMeterFile("demand is zero throughout; is it the right column?")
    if demand_kw.mean() < LEAST_MEAN * peak_kw:
        raise BadMeterFile(
            f"the mean demand is only {demand_kw.mean():.2g} kW. Are the unit and the commas right? If the "
            "farm does use so little, give its highest demand with --peak-kw"
        )
    if solar_kw.sum() < 0 and solar_kw.min() < -STANDBY_KW:
        raise BadMeterFile("solar is mostly below zero; the panels' output must be positive")
