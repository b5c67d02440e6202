"""What every layout of a meter's file is read into, and the options that say how to read one."""

import math
from array import array
from datetime import datetime, timedelta, tzinfo
from typing import Any, NamedTuple

from lowmere.core.grid.arrays import Floats
from lowmere.runtime.tables.table import Table, shortened
from lowmere.runtime.tables.times import SkippedTime, WrongForm, unix_times_s

UNITS = ("kw", "kwh", "w", "wh")
HOUR_S = LONGEST_STEP_S = 3600
OFTEN = 0.25  # as a part of the rows that it is compared with
LOST = ("unknown", "unavailable")  # These never stand for 0, but from a solar inverter that sleeps.
INSIST = "If the file is right, add --insist"
_GAPS = ("", "nan", "na", "n/a", "n.a.", "#n/a", "#nv", "null", "none", "no data", *LOST)
_DASHES = "-\u2013\u2014\u2212"


class BadMeterFile(Exception):
    """What is wrong with a file, as a sentence that lacks only the file's name."""


class UnfitOption(BadMeterFile):
    """An option that the file itself contradicts, so that it may have been meant for another file."""

    def __init__(self, problem: str, option: str) -> None:
        super().__init__(problem)
        self.option = option


class ImportOptions(NamedTuple):
    """What the options of `lowmere farm import` say of a file. What they leave out comes from the file."""

    # Each column is given by its name or its number. The columns of one quantity add up.
    time_columns: tuple[str, ...] = ()  # one; or two, with the date and the time of day
    demand_columns: tuple[str, ...] = ()
    import_columns: tuple[str, ...] = ()
    solar_columns: tuple[str, ...] = ()
    export_columns: tuple[str, ...] = ()
    header_row: int | None = None
    unit: str | None = None  # of the columns whose names don't say
    timezone: str | None = None  # of times that have no offset
    time_format: str | None = None  # as for strptime
    stamped_at_end: bool | None = None
    insist: bool = False  # The file is right, though it looks like a running total or split numbers.

    def by_quantity(self) -> dict[str, tuple[str, ...]]:
        """The columns that are given for each flow."""
        return {each: getattr(self, f"{each}_columns") for each in ("demand", "import", "solar", "export")}

    def columns(self) -> list[tuple[str, str]]:
        """Each option that names a column, with that name."""
        given = {"time": self.time_columns} | self.by_quantity()
        return [(f"--{kind}-column", name) for kind, names in given.items() for name in names]

    def without(self, option: str, column: str = "") -> "ImportOptions":
        """The same, as if this option had not been given."""
        field = "stamped_at_end" if option == "--stamp" else option.removeprefix("--").replace("-", "_")
        changes: dict[str, Any] = {field: None}
        if column:
            changes = {f"{field}s": tuple(name for name in getattr(self, f"{field}s") if name != column)}
        return self._replace(**changes)


class Series(NamedTuple):
    """Rows in order of time, with no time twice."""

    numbers: Floats
    times_s: Floats
    values: Floats  # demand and solar x row


class MeterRows:
    """A file's rows, as compact columns. Demand and solar are each in kW or in kWh; NaN is a gap."""

    def __init__(
        self, units: tuple[str, str], has_solar: bool, stamped_at_end: bool, zone: tzinfo | None
    ) -> None:
        """`units` are the demand's and the solar's, and `zone` is that of times with no offset."""
        self.units, self.has_solar, self.stamped_at_end, self._zone = units, has_solar, stamped_at_end, zone
        self.values = array("d")  # for each row: its number, first and last Unix time, demand and solar
        self.is_stamp_assumed = False  # Nothing says which end of a row its time is.
        self.unclear_times: list[str] = []  # names of columns of times, with a word that may mean "end"
        self._clocks_s = array("d")  # each row's time of day, as it is written
        self.doubt = ""  # why the file may be misread, unless the user insists
        self.ignored: list[str] = []  # the names of the columns that were not read
        self.assumptions: list[str] = []  # sentences on what the file itself does not say
        self.flows: dict[tuple[str, int], array[float]] = {}  # by kind and column: rows' numbers and figures
        self.stated_s = array("d")  # for each row that has a start and an end: its number and its length

    def add(self, number: int, time: datetime, demand: float, solar: float = 0.0) -> None:
        """Adds a row. Raises ValueError if its time can't be placed."""
        try:
            self.values.extend((number, *unix_times_s(time, self._zone), demand, solar))
            self._clocks_s.append(HOUR_S * time.hour + 60 * time.minute)
        except SkippedTime:  # Some meters fill that hour with blanks or zeros.
            if demand > 0 or solar > 0:
                raise

    def reason_to_doubt_start(self, step_s: float) -> str:
        """Why each row's time may be its end; empty if nothing suggests that.

        A file of whole days shows which end it is, whatever its columns are called.
        """
        times_s = self.values[1::5]
        first_s, last_s = (self._clocks_s[times_s.index(end(times_s))] for end in (min, max))
        if (first_s, last_s) == (step_s, 0):
            return "its times run from just after midnight to midnight"
        if self.unclear_times and (first_s, last_s + step_s) != (0, 24 * HOUR_S):
            return f"the name {self.unclear_times[0][:80]} has a word that is not known"
        return ""

    def note_flow(self, kind: str, number: int, figure: float, column: int = 0) -> None:
        """Notes a row's figure, or NaN, for one of the flows that its demand and solar are worked out from.

        Solar, export and a battery are often idle. Whether a missing figure of theirs is 0 or makes a gap
        of its row is decided from the rows around it.
        """
        self.flows.setdefault((kind, column), array("d")).extend((number, figure))

    def state_length(self, number: int, start: datetime, end: datetime) -> None:
        """Notes how long a row says that it lasts, unless a change of the clocks leaves that open."""
        if not (start.tzinfo and end.tzinfo):
            start, end, margin = (
                start.replace(tzinfo=self._zone),
                end.replace(tzinfo=self._zone),
                timedelta(hours=2),
            )
            if end - start <= margin and (start - margin).utcoffset() != (end + margin).utcoffset():
                return
        self.stated_s.extend((number, (end - start).total_seconds()))


def unreadable(where: str, error: ValueError, hint: str = "") -> BadMeterFile:
    """The error for a row or column that can't be read."""
    problem = f"{where}: {error}{hint}"
    return UnfitOption(problem, "--time-format") if isinstance(error, WrongForm) else BadMeterFile(problem)


def reading(table: Table, text: str, unit: str) -> float:
    """A cell's figure, or NaN for a gap. Raises ValueError."""
    if not text[-1:].isdigit():
        if text.lower() in _GAPS or not text.strip(_DASHES):
            return math.nan
        if text.lower().endswith(f" {unit}"):
            text = text[: -len(unit) - 1]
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


def one_unit(found: set[str], options: ImportOptions) -> tuple[str, str]:
    """The units of demand and solar, in a layout whose rows state theirs. Raises BadMeterFile."""
    if len(found) != 1 or (unit := min(found)) not in UNITS:
        raise BadMeterFile(f"its rows are in {' and '.join(sorted(found)) or 'no unit'}; expected kW or kWh")
    if options.unit and options.unit.lower() != unit:
        raise UnfitOption(f"--unit is {options.unit}, but the rows give another; drop it", "--unit")
    return unit, unit
