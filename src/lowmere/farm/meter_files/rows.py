"""What every layout of a meter's file is read into, and the options that say how to read one."""

import math
from array import array
from datetime import datetime, tzinfo
from typing import NamedTuple

from lowmere.runtime.tables.table import Table, shortened
from lowmere.runtime.tables.times import SkippedTime, unix_times_s

UNITS = ("kw", "kwh", "w", "wh")
_GAPS = ("", "-", "--", "nan", "na", "n/a", "#n/a", "null", "none", "unknown", "unavailable")


class BadMeterFile(Exception):
    """What is wrong with a file, as a sentence that lacks only the file's name."""


class ImportOptions(NamedTuple):
    """What the options of `lowmere farm import` say of a file. What they leave out comes from the file."""

    time_column: str | None = None
    demand_columns: tuple[str, ...] = ()  # which add up
    solar_column: str | None = None
    unit: str | None = None  # of the columns whose names don't say
    timezone: str | None = None  # of times that have no offset
    time_format: str | None = None  # as for strptime
    stamped_at_end: bool | None = None
    insist: bool = False  # The file is right, though it looks like a running total or split numbers.


class MeterRows:
    """A file's rows, as compact columns. Demand and solar are each in kW or in kWh; NaN is a gap."""

    def __init__(
        self, units: tuple[str, str], has_solar: bool, stamped_at_end: bool, zone: tzinfo | None
    ) -> None:
        """`units` are the demand's and the solar's, and `zone` is that of times with no offset."""
        self.units, self.has_solar, self.stamped_at_end, self._zone = units, has_solar, stamped_at_end, zone
        self.values = array("d")  # for each row: its number, first and last Unix time, demand and solar
        self.doubt = ""  # why the file may be misread, unless the user insists

    def add(self, number: int, time: datetime, demand: float, solar: float = 0.0) -> None:
        """Adds a row. Raises ValueError if its time can't be placed."""
        try:
            self.values.extend((number, *unix_times_s(time, self._zone), demand, solar))
        except SkippedTime:  # Some meters fill that hour with blanks or zeros.
            if demand > 0 or solar > 0:
                raise


def reading(table: Table, text: str, unit: str) -> float:
    """A cell's figure, or NaN for a gap. Raises ValueError."""
    if text.lower() in _GAPS:
        return math.nan
    # Meters write kWh with three decimals, and watts with none.
    plain = table.number(text, else_decimal=unit[0] == "k")
    try:
        return float(plain)
    except ValueError:
        raise ValueError(f"{shortened(text)!r} is not a number; leave the cell empty for a gap") from None


def net_of_grid(imported: float, exported: float, solar: float | None) -> tuple[float, float]:
    """Demand and solar from the grid's two directions. With no solar figure, export stands in for it."""
    if exported < 0:
        raise ValueError("export is below zero; it must count what left the farm as positive")
    exported = 0.0 if math.isnan(exported) else exported
    if solar is None or math.isnan(solar):
        return imported, exported
    return imported + max(solar - exported, 0.0), max(solar, exported)
