"""Reading CSV cells, with errors that say where the trouble is."""

import csv
import io
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from difflib import get_close_matches
from pathlib import Path
from typing import TypeVar

from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.runtime.clock import INTERVAL_S

T = TypeVar("T")
_SEPARATORS = {";": "semicolons", "\t": "tabs"}  # that spreadsheets write instead of commas


class BadInput(UserError):
    """A file that can't be used. The message is all that its author needs to see."""


def bad_cell(path: Path, row: int, column: str, problem: object) -> BadInput:
    """The error for one cell, which names its file, row and column."""
    return BadInput(f"{path}, row {row}, column {column}: {problem}")


@dataclass(frozen=True)
class Row:
    """One row of a CSV file, which knows where it came from."""

    path: Path
    number: int  # As an editor counts lines: the header is row 1.
    cells: dict[str, str]

    def get(self, column: str, parse: Callable[[str], T]) -> T:
        """A cell, parsed. A ValueError from `parse` becomes a BadInput that names the cell."""
        try:
            return parse(self.cells[column])
        except ValueError as error:
            raise self.bad(column, error) from None

    def bad(self, column: str, problem: object) -> BadInput:
        """The error for one of this row's cells."""
        return bad_cell(self.path, self.number, column, problem)


def read_text(path: Path) -> str:
    """A UTF-8 file's text. Raises BadInput."""
    try:
        data = path.read_bytes()
    except OSError as error:
        raise BadInput(f"{path}: can't be read ({error.strerror})") from None
    try:
        return data.decode().removeprefix("\ufeff")  # Spreadsheets write a byte order mark.
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise BadInput(f"{path}, row {line}: is not UTF-8 text") from None


def read_rows(path: Path, columns: Sequence[str]) -> Iterator[Row]:
    """The rows of a CSV file that has these columns, and maybe others."""
    reader = csv.reader(io.StringIO(read_text(path), newline=""), strict=True)
    try:
        header = [name.strip() for name in next(reader, [])]
        if len(header) == 1 and (found := next((name for name in _SEPARATORS if name in header[0]), None)):
            raise BadInput(
                f"{path}, row 1: found {_SEPARATORS[found]} between the columns; expected commas. "
                "Save it as CSV with commas between cells, and points in decimals."
            )
        require_columns(f"{path}, row 1", header, columns)
        for cells in filter(None, reader):
            if len(cells) != len(header):
                column = header[min(len(cells), len(header) - 1)]
                problem = f"the row has {len(cells)} cells, but the header has {len(header)}"
                raise bad_cell(path, reader.line_num, column, problem)
            yield Row(path, reader.line_num, dict(zip(header, cells, strict=True)))
    except csv.Error as error:
        raise BadInput(f"{path}, row {reader.line_num}: is not valid CSV ({error})") from None


def read_header(path: Path) -> list[str]:
    """The columns' names, in a file that `read_rows` has accepted."""
    return [name.strip() for name in next(csv.reader(io.StringIO(read_text(path), newline="")))]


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
        raise ValueError(f"{text!r} is not a finite number")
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
    """A number above 0, and at most 1."""
    if (value := positive(text)) > 1:
        raise ValueError(f"found {text}; expected at most 1")
    return value


def unix_s(text: str) -> float:
    """The Unix time of an ISO 8601 time. One without an offset is UTC."""
    try:
        moment = datetime.fromisoformat(text.strip())
        return (moment.astimezone(UTC) if moment.tzinfo else moment.replace(tzinfo=UTC)).timestamp()
    except (ValueError, OverflowError):
        raise ValueError(f"{text!r} is not a time like 2025-03-03 18:15:00+00:00") from None


def interval(text: str) -> int:
    """The interval that starts at an ISO 8601 time."""
    whole, rest = divmod(unix_s(text), INTERVAL_S)
    if rest:
        raise ValueError(f"{text} is not the start of a quarter of an hour")
    return int(whole)


def time_of(interval: int) -> str:
    """The start of an interval, as ISO 8601 text in UTC."""
    return str(time_at(interval))
