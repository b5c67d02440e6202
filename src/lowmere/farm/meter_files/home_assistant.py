"""The download of Home Assistant's energy dashboard. Each sensor has a row, and each time a column."""

from itertools import permutations

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.farm.meter_files.rows import (
    LONGEST_STEP_S,
    LOST,
    BadMeterFile,
    ImportOptions,
    MeterRows,
    one_unit,
    reading,
    unreadable,
)
from lowmere.runtime.tables.table import Table, shortened
from lowmere.runtime.tables.times import TimeReader, steps_s, zone_named

TYPES = ("grid_consumption", "grid_return", "solar_production", "battery_in", "battery_out")
FLOWS = {"grid_consumption": "import", "solar_production": "solar"}
OVERLAP_S = 86_400  # for which a sensor and its replacement may both count energy, or neither
ALIKE = 2 / 3  # of a sensor's highest figures. After a longer gap, a smaller one is no replacement.


def read_home_assistant(table: Table, options: ImportOptions) -> MeterRows:
    """A row for each column of the file. Raises BadMeterFile."""
    sensors = [cells for _, cells in table.rows() if cells[1] in TYPES]
    types = {cells[1] for cells in sensors}
    if "grid_consumption" not in types:
        raise BadMeterFile("it has no row of the type grid_consumption")
    units = one_unit({cells[2].lower() for cells in sensors}, options)
    has_solar = bool(types & {"grid_return", "solar_production"})
    rows = MeterRows(units, has_solar, False, zone_named(options.timezone))
    time_of = TimeReader(lambda: table.header[3:], options.time_format)
    columns = [n for n, stamp in enumerate(table.header[3:], 3) if stamp or any(each[n] for each in sensors)]
    times, figures = [], np.empty((len(sensors), len(columns)))
    try:
        for at, column in enumerate(columns):
            figures[:, at] = [reading(table, cells[column], units[0]) for cells in sensors]
            times.append(time_of(table.header[column]))
        times_s = np.array([time.timestamp() for time in times])
        kwh = {kind: np.zeros(len(columns)) for kind in TYPES}
        for values in figures:
            _spread(values, times_s)
        for pair in _hand_over(figures, [cells[1] for cells in sensors], times_s):
            old, new = (shortened(sensors[each][0]) for each in pair)
            rows.assumptions.append(f"{new} begins after {old} ends, and was read as its replacement.")
        for sensor, (cells, values) in enumerate(zip(sensors, figures, strict=True)):
            is_lost = [cells[1] != "solar_production" and cells[n].lower() in LOST for n in columns]
            kwh[cells[1]] += np.where(
                cells[1] == "grid_consumption" or is_lost, values, np.nan_to_num(values)
            )
            for column, figure in zip(columns, values.tolist(), strict=True):
                rows.note_flow(FLOWS.get(cells[1], cells[1]), column + 1, figure, sensor)
        load = kwh["grid_consumption"] - kwh["grid_return"] + kwh["battery_out"] - kwh["battery_in"]
        solar = np.fmax(kwh["solar_production"], -load)
        for at, column in enumerate(columns):
            rows.add(column + 1, times[at], load[at] + solar[at], solar[at])
    except ValueError as error:
        raise unreadable(f"column {column + 1}", error) from None
    return rows


def _hand_over(figures: Floats, kinds: list[str], times_s: Floats) -> list[tuple[int, int]]:
    """Makes a sensor and its replacement 0 while the other stands in for it, and returns those pairs.

    The time between the two stays a gap.
    """
    known_s = {n: times_s[~np.isnan(each)] for n, each in enumerate(figures) if not np.isnan(each).all()}
    first_s, last_s = ({n: end(each) for n, each in known_s.items()} for end in (np.min, np.max))

    def takes_over_s(old: int, new: int) -> float:
        """When the new one begins. Days of zeros don't count, unless they start as the old one ends."""
        counts_s = times_s[figures[new] > 0].min(initial=last_s[new])
        is_prompt = min(abs(each - first_s[new]) for each in (last_s[old], counts_s)) <= OVERLAP_S
        return float(first_s[new] if is_prompt else counts_s)

    def highest(sensor: int, near_s: float) -> float:
        return float(np.nanquantile(figures[sensor, np.abs(times_s - near_s) <= 14 * OVERLAP_S], 0.98))

    def is_replaced(old: int, new: int) -> bool:
        if kinds[old] != kinds[new] or first_s[old] >= first_s[new] or last_s[old] >= last_s[new]:
            return False
        if abs((began_s := takes_over_s(old, new)) - last_s[old]) <= OVERLAP_S:
            return True
        ends_s = [last_s[each] for each in known_s.keys() - {new} if kinds[each] == kinds[old]]
        is_next = not any(last_s[old] + OVERLAP_S < end_s <= began_s + OVERLAP_S for end_s in ends_s)
        is_alike = highest(new, began_s) >= ALIKE * highest(old, last_s[old])
        return last_s[old] < began_s and is_next and is_alike

    pairs = [pair for pair in permutations(known_s, 2) if is_replaced(*pair)]
    for old, new in pairs * len(pairs):  # A replacement may have been replaced in turn.
        is_after = (times_s > last_s[old]) & (times_s >= takes_over_s(old, new))
        figures[old, is_after & ~np.isnan(figures[new])] = 0.0
        figures[new, (times_s < first_s[new]) & (times_s <= last_s[old]) & ~np.isnan(figures[old])] = 0.0
    return pairs


def _spread(values: Floats, times_s: Floats) -> None:
    """Shares out the figures of a sensor that has one only in every few columns, up to an hour apart."""
    if len(known := np.flatnonzero(~np.isnan(values))) < 3:
        return
    for at, count in zip(known, np.nan_to_num(steps_s(known.astype(float))).astype(int), strict=True):
        covered = values[at : at + count]
        if count > 1 and np.isnan(covered[1:]).all() and np.ptp(times_s[at : at + count]) < LONGEST_STEP_S:
            covered[:] = values[at] / count
