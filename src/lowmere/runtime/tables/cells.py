"""The cells of rosters, tariffs and caps, by their columns' names."""

import math
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, tzinfo
from difflib import get_close_matches
from pathlib import Path
from typing import TypeVar

from lowmere.core.grid.time import INTERVAL_S, time_at
from lowmere.runtime.tables.table import TOTALS, Table, column_key, is_row_of_units, is_total, shortened
from lowmere.runtime.tables.table import BadInput as BadInput
from lowmere.runtime.tables.table import bad_cell as bad_cell
from lowmere.runtime.tables.times import JITTER_S, TimeReader, unix_times_s
from lowmere.runtime.tables.writing import from_text_cell

T = TypeVar("T")


@dataclass(frozen=True)
class Row:
    """One row of a CSV file, which knows where it came from."""

    table: Table
    number: int  # as an editor counts lines
    cells: dict[str, str]

    def text(self, column: str, parse: Callable[[str], T]) -> T:
        """A cell, parsed. A ValueError from `parse` becomes a BadInput that names the cell."""
        try:
            return parse(self.cells[column])
        except ValueError as error:
            raise self.bad(column, error) from None

    def get(self, column: str, parse: Callable[[str], T]) -> T:
        """As `text`, for a figure. `parse` is given it with a decimal point, however the file writes it."""
        return self.text(column, lambda text: parse(self.table.number(_without_unit(text, column))))

    def bad(self, column: str, problem: object) -> BadInput:
        """The error for one of this row's cells."""
        return bad_cell(self.table.path, self.number, column, problem)


def read_table(path: Path, columns: Sequence[str], most_bytes: int = 0) -> Table:
    """A CSV file that has these columns, and maybe others. Raises BadInput."""
    table = Table.read(
        path, lambda names: len(set(columns).intersection(map(column_key, names))), None, most_bytes
    )
    require_columns(f"{path}, row {table.header_row}", list(map(column_key, table.header)), columns)
    return table


def rows_of(table: Table, needs_label: bool = False) -> Iterator[Row]:
    """The table's rows, without a first one of units, or a spreadsheet's totals.

    With `needs_label`, a total's first cell must be a word for one.
    """
    keys = list(map(column_key, table.header))
    for index, (number, cells) in enumerate(table.rows()):
        if index or cells[0] or not is_row_of_units(cells):
            row = Row(table, number, dict(zip(keys, map(from_text_cell, cells), strict=True)))
            if (needs_label and column_key(cells[0]) not in TOTALS) or not _sums_up(row):
                yield row


def _sums_up(row: Row) -> bool:
    """Whether a row is a total. A series' row shows that by having no time, and any other by its sums.

    A farm may be called Total, and its figures may happen to be sums, so a total has no other words.
    """
    if "time" in row.cells:
        return row.table.is_series_total(row.number, row.cells.values(), row.cells["time"])
    label = next(filter(None, row.cells.values()), "")
    if not (is_total([label], "") or not next(iter(row.cells.values()))):
        return False
    words = [text for text in row.cells.values() if text and math.isnan(row.table.figure(text))]
    return (
        words in ([], [label])
        and (not words or is_total(words, ""))
        and row.table.adds_up(row.number, in_all=True)
    )


def _without_unit(text: str, column: str) -> str:
    """A cell without the unit that ends its column's name, such as the kW of `50 kW` in `share_kw`."""
    if text[-1:].isdigit():
        return text
    unit = column.rpartition("_")[2]
    return re.sub(rf"(?i) ?{unit}$", "", text) if unit in ("kw", "kwh", "s", "h") else text


def read_rows(path: Path, columns: Sequence[str], most_bytes: int = 0) -> Iterator[Row]:
    """The rows of a CSV file that has these columns, and maybe others."""
    return rows_of(read_table(path, columns, most_bytes))


def time_reader(table: Table, *columns: str, has_gaps: bool = False) -> TimeReader:
    """A reader of a series' column of times, or of the several columns of a table of events."""
    return TimeReader(
        lambda: (row.cells[column] for row in rows_of(table) for column in columns),
        is_series=len(columns) == 1,
        has_gaps=has_gaps,
    )


def require_columns(where: str, header: list[str], columns: Sequence[str]) -> None:
    """Raises BadInput unless the header has each of these columns exactly once."""
    for column in columns:
        if header.count(column) != 1:
            problem = "appears more than once" if column in header else "is missing"
            others = [name for name in header if name not in columns]
            if column not in header and (near := get_close_matches(column, others, 1)):
                problem += f". Is {near[0]!r} meant to be it?"
            raise BadInput(f"{where}, column {column}: the column {problem}")


def identifier(text: str) -> str:
    """An id, which must not be empty."""
    if not text:
        raise ValueError("the id is empty")
    return text


def finite(text: str) -> float:
    """A number that is neither NaN nor infinite."""
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise ValueError(f"{shortened(text)!r} is not a finite number")
    return value


def between(least: float, most: float = math.inf) -> Callable[[str], float]:
    """A parser of finite numbers from `least` to `most`, both included."""

    def parse(text: str) -> float:
        if not least <= (value := finite(text)) <= most:
            bound = f"at least {least:g}" if value < least else f"at most {most:g}"
            raise ValueError(f"found {text}; expected {bound}")
        return value

    return parse


def positive(text: str) -> float:
    """A finite number above 0."""
    if (value := finite(text)) <= 0:
        raise ValueError(f"found {text}; expected more than 0")
    return value


def efficiency(text: str) -> float:
    """A number above 0, and at most 1, or such a percentage."""
    value = positive(text.removesuffix("%").replace(",", ".")) / 100 if text.endswith("%") else positive(text)
    if value > 1:
        raise ValueError(f"found {text}; expected at most 1")
    return value


def unix_s(text: str, read: TimeReader | None = None, zone: tzinfo | None = UTC) -> float:
    """The Unix time of a time, which is in `zone` unless it has an offset."""
    first_s, last_s = unix_times_s((read or TimeReader())(text.strip()), zone)
    if first_s != last_s:
        raise ValueError(f"{text} comes twice in {zone}, as the clocks go back; give its offset")
    return first_s


def interval(text: str, read: TimeReader | None = None) -> int:
    """The interval that starts at a time, which is in UTC unless it has an offset."""
    return interval_at(unix_s(text, read), text)


def interval_at(time_s: float, text: str) -> int:
    """The interval that starts within a few seconds of a Unix time, which was written as `text`."""
    if abs(time_s - (whole := round(time_s / INTERVAL_S)) * INTERVAL_S) > JITTER_S:
        raise ValueError(f"{text} is not the start of a quarter of an hour")
    return whole


def time_of(interval: int) -> str:
    """The start of an interval, as ISO 8601 text in UTC."""
    return str(time_at(interval))
