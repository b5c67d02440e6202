"""Which rows of a meter's file are gaps: those that lack a flow, and those around a total that catches up."""

from array import array

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.plausibility import when
from lowmere.core.grid.time import INTERVAL_S
from lowmere.farm.meter_files.catch_up import Column
from lowmere.farm.meter_files.rows import HOUR_S, INSIST, OFTEN, BadMeterFile, MeterRows, Series

LONGEST_NIGHT_S = 20 * HOUR_S
FAINT = 0.05  # of a column's usual or highest figure: next to nothing
TWILIGHT = 0.25  # of the highest solar figure: the most beside a night
_DRAWS = "demand", "import"  # the flows that a missing figure never shows to be idle
# While one of these flows, the other is truly idle.
_OPPOSITES = {
    "import": ("export", "grid_return", "battery_out"),
    "grid_return": ("import", "battery_in"),
    "export": ("import", "battery_in"),
    "battery_in": ("battery_out",),
    "battery_out": ("battery_in",),
}


def mark_gaps(series: Series, starts_s: Floats, lengths_s: Floats, rows: MeterRows) -> str:
    """Makes the demand NaN in each row that is a gap. Returns a sentence on any total that caught up."""
    flows = {key: _in_rows(series, flow) for key, flow in rows.flows.items()}
    for (kind, _), values in flows.items():
        if kind not in _DRAWS:
            _mark_missing(series, kind, values)
    return _leave_out_catch_ups(series, starts_s, lengths_s, flows, rows.units)


def _in_rows(series: Series, flow: "array[float]") -> Floats:
    """A flow's figure in each row of the series."""
    numbers, figures = np.frombuffer(flow).reshape(-1, 2).T
    found: Floats = figures[np.searchsorted(numbers, series.numbers)]
    return found


def _mark_missing(series: Series, kind: str, values: Floats) -> None:
    """Makes a gap of each row that lacks this flow, but for nights and before its first figure."""
    is_missing = np.isnan(values) & (np.cumsum(~np.isnan(values)) > 0)
    if kind != "solar" and (values == 0).sum() < OFTEN * is_missing.sum():
        return  # This meter leaves a cell empty where nothing flowed.
    if kind == "export":  # A farm that imports nothing is most likely exporting.
        series.values[0, np.isnan(values) & np.equal(*series.values)] = np.nan
    highest = np.fmax.reduce(values, initial=0.0)
    for first, end in np.flatnonzero(np.diff(np.isnan(values), prepend=False, append=False)).reshape(-1, 2):
        is_long = series.times_s[end - 1] - series.times_s[first] >= LONGEST_NIGHT_S
        if first and (is_long or np.fmax.reduce(values[first - 1 : end + 1]) > TWILIGHT * highest):
            series.values[0, first:end] = np.nan
    # Nor is it a night, if that time of day has a real flow on most of the days around.
    times_s, days_s = series.times_s, np.arange(-7, 8) * 24 * HOUR_S
    around = np.interp(times_s[is_missing, None] + days_s, times_s, np.nan_to_num(values), np.nan, np.nan)
    is_usual = 2 * (around > FAINT * highest).sum(1) > np.isfinite(around).sum(1)
    series.values[0, np.flatnonzero(is_missing)[is_usual]] = np.nan


def _column(
    starts_s: Floats, lengths_s: Floats, values: Floats, unit: str, opposite: Floats | float = 0.0
) -> Column:
    power = values / lengths_s if unit.endswith("h") else np.where(np.isnan(lengths_s), np.nan, values)
    return Column(starts_s, np.nan_to_num(lengths_s), np.where(np.isinf(power), np.nan, power), opposite)


def refuse_lone_totals(series: Series, starts_s: Floats, lengths_s: Floats, units: tuple[str, str]) -> None:
    """Raises BadMeterFile if figures stand alone at even spaces, as the totals of a longer step do."""
    for name, values, unit in zip(("demand", "solar"), series.values, units, strict=True):
        row = _column(starts_s, lengths_s, values, unit).first_of_lone_figures(unit.endswith("h"))
        if row is not None:
            raise BadMeterFile(
                f"from {when(int(starts_s[row] // INTERVAL_S))}, each figure for {name} stands alone, and "
                "may be the total of the empty cells or zeros beside it; delete those rows, or download a "
                f"shorter time, which may come in shorter steps. {INSIST}"
            )


def _leave_out_catch_ups(
    series: Series,
    starts_s: Floats,
    lengths_s: Floats,
    flows: dict[tuple[str, int], Floats],
    units: tuple[str, str],
) -> str:
    """Makes a gap of each figure that holds a gap's energy, and of that gap. Returns a sentence on them."""
    found, is_possible = set[int](), np.isfinite(series.values[0]) & (series.values[0] >= 0)
    for (kind, _), values in flows.items():
        opposite = sum(
            np.nan_to_num(each) for key, each in flows.items() if key[0] in _OPPOSITES.get(kind, ())
        )
        column = _column(starts_s, lengths_s, values, units[kind not in _DRAWS], opposite)
        for row, gap in column.catch_ups(is_sun=kind in ("solar", "export", "grid_return")):
            rows = np.append(gap, row)
            series.values[0, rows[is_possible[rows]]] = np.nan
            found.add(row)
    if not found:
        return ""
    return (
        f"{len(found)} figure(s) hold the energy of a gap beside them, and were left out with it. "
        f"The first is for {when(int(starts_s[min(found)] // INTERVAL_S))}."
    )
