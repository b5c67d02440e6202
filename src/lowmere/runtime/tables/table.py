"""A CSV file's header and rows, with errors that say where the trouble is. Every CSV input is read here."""

import csv
import math
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from pathlib import Path

import numpy as np

from lowmere.errors import UserError
from lowmere.runtime.tables.numbers import Ambiguous, decimal_mark_of, plain_number

MAX_BYTES = 32 * 10**6  # two years of minutes, and what a farm's computer has memory for
MAX_COLUMNS = 50_000  # Home Assistant's download has one for each hour.
LONGEST_PREAMBLE = 30  # lines before the columns' names
DELIMITERS = ",;\t|"
LONGEST_QUOTE = 80
ENCODINGS = "utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32", "cp1252"
# What spreadsheets call a row that sums up the others.
TOTALS = {
    *("total", "totals", "subtotal", "grand_total", "sum", "average", "avg", "mean"),
    *("summe", "gesamt", "gesamtergebnis", "mittelwert", "totaal", "totale", "totalt", "summa", "somme"),
    *("gesamtsumme", "insgesamt", "durchschnitt", "moyenne", "gemiddeld", "gemiddelde", "eindtotaal", "suma"),
    *("razem", "celkem", "összesen", "yhteensä", "i_alt", "totalsumma", "promedio", "\u03c3"),
}
_SUMMARIES = TOTALS | {"min", "max", "minimum", "maximum"}  # A farm may be called Max, but no time is.
_OTHER_SPACES = re.compile("[\u00a0\u2000-\u200a\u202f\u205f\u3000]")  # no-break, narrow and wide
_INVISIBLE = re.compile("[\u200b\u200e\u200f\u202a-\u202e\u2060\ufeff]")  # They come with pasted text.
_LINE = re.compile(r"[^\r\n]*(?:\r\n?|\n)|[^\r\n]+")


class BadInput(UserError):
    """A file that can't be used. The message is all that its author needs to see."""


def bad_cell(path: Path, row: int, column: str, problem: object) -> BadInput:
    """The error for one cell, which names its file, row and column."""
    return BadInput(f"{path}, row {row}, column {shortened(column)}: {problem}")


def shortened(text: str) -> str:
    """As much of a user's text as a message should quote."""
    return text if len(text) <= LONGEST_QUOTE else f"{text[:LONGEST_QUOTE]}..."


def column_key(name: str) -> str:
    """A column's name without its case and punctuation, so that `Cap (kW)` is `cap_kw`."""
    return "_".join(re.findall(r"[^\W_]+", name.lower()))


def is_row_of_units(cells: Sequence[str]) -> bool:
    """Whether the row under a header may hold units, as it has no figure at all."""
    return not re.search("[0-9]", "".join(cells))


def is_total(cells: Iterable[str], stamp: str) -> bool:
    """Whether a row of a series has no time, and calls itself a total."""
    labels = [stamp] if any(map(str.isdigit, stamp)) else cells  # `Total 2026` is no time either.
    return any({key, *key.split("_")} & _SUMMARIES for key in map(column_key, labels))


def read_text(path: Path, most_bytes: int = 0) -> str:
    """The text of a file in UTF-8, UTF-16 or Windows-1252. Raises BadInput."""
    import chardet

    most_bytes = most_bytes or MAX_BYTES
    try:
        with path.open("rb") as file:
            data = file.read(most_bytes + 1)
    except OSError as error:
        raise BadInput(f"{path}: can't be read ({error.strerror})") from None
    if len(data) > most_bytes:
        raise BadInput(f"{path}: is over {most_bytes // 10**6} MB; split it, or export fewer rows")
    encoding = chardet.detect(data, include_encodings=ENCODINGS, max_bytes=most_bytes)["encoding"]
    if not encoding or "\0" in (text := data.decode(encoding, errors="replace")):
        raise BadInput(f"{path}: is not plain text; save it as CSV in UTF-8")
    return text.removeprefix("\xef\xbb\xbf")  # UTF-8's mark, in a file that has other bytes too


@dataclass(frozen=True)
class Table:
    """A CSV file whose header has been found. Its rows are read as they are needed."""

    path: Path
    text: str
    delimiter: str
    header: list[str]  # as written, without the spaces around each name
    header_row: int  # As an editor counts lines, from 1.

    @staticmethod
    def read(
        path: Path,
        likeness: Callable[[Sequence[str]], int],
        header_row: int | None = None,
        most_bytes: int = 0,
    ) -> "Table":
        """The table whose header is at `header_row`, or the first early line that `likeness` scores highest.

        Every kind of space is read as a plain one.
        """
        text = _INVISIBLE.sub("", _OTHER_SPACES.sub(" ", read_text(path, most_bytes)))
        start, stop = (header_row - 1, header_row) if header_row else (0, LONGEST_PREAMBLE)
        found = [
            Table(path, text, delimiter, _names(line[0], delimiter), number)
            for number, line in enumerate(islice(_LINE.finditer(text), start, stop), start + 1)
            for delimiter in sorted(DELIMITERS, key=line[0].count, reverse=True)[:2]
        ]
        if any(len(each.header) > MAX_COLUMNS for each in found):
            raise BadInput(f"{path}: has over {MAX_COLUMNS:,} columns")
        named = [each for each in found if any(each.header)] or [Table(path, text, ",", [], 1)]
        return max(named, key=lambda each: likeness(each.header))

    def rows(self) -> Iterator[tuple[int, list[str]]]:
        """Each row's number and its stripped cells, one for each column. Raises BadInput.

        Empty rows, lines of comment and repeats of the header are passed over.
        """
        lines = (line[0] for line in islice(_LINE.finditer(self.text), self.header_row, None))
        reader = csv.reader(lines, delimiter=self.delimiter, strict=True, skipinitialspace=True)
        width, end = len(self.header), self.header_row
        try:
            for raw in reader:
                number, end = end + 1, self.header_row + reader.line_num
                # A cell may have several lines, but a stray quote would swallow the rows after it.
                if end > number and "".join(raw).count(self.delimiter) >= width - 1:
                    raise csv.Error("it runs on into the next row")
                cells = [cell.strip() for cell in raw]
                is_unlike_a_row = len(cells) != width or not any(cells[1:])
                is_comment = is_unlike_a_row and "".join(cells[:1]).startswith(("#", "```"))
                if not any(cells) or cells == self.header or is_comment:
                    continue
                yield number, cells if len(cells) == width else self._widened(number, cells)
        except csv.Error as error:
            row = end + 1 if reader.line_num + self.header_row > end else number
            raise BadInput(f"{self.path}, row {row}: has a stray quote, or is not CSV ({error})") from None

    def number(self, text: str, *, else_decimal: bool = False) -> str:
        """A number as `float` reads it, and any other text as it is. Raises ValueError.

        `1,500` and `1.500` go by the file's other numbers. If none tells, `else_decimal` makes them 1.5.
        """
        if self._has_only_decimal_points and text.isascii() and text.replace(".", "", 1).isdigit():
            return text
        text = unicodedata.normalize("NFKC", text)
        try:
            return plain_number(text, None)
        except Ambiguous:
            mark = self._decimal_mark or ("." if self.delimiter == "," and "." in text else None)
            if not mark and else_decimal and (self.delimiter == ";" or "." in text):
                mark = "," if "," in text else "."
            return plain_number(text, mark)

    def figure(self, text: str) -> float:
        """A cell's number, or NaN."""
        try:
            return float(self.number(text))
        except ValueError:
            return math.nan

    def is_series_total(self, number: int, cells: Iterable[str], stamp: str) -> bool:
        """Whether a row has no time, and is a total by its name or, in any language, by its sum."""
        return is_total(cells, stamp) or (not any(map(str.isdigit, stamp)) and self.adds_up(number))

    def adds_up(self, number: int, in_all: bool = False) -> bool:
        """Whether a row is the last, and one of its figures is the sum of those above it.

        With `in_all`, each of its others must be a sum too, or a mean, or the count of rows.
        """
        if number != self._last_row:
            return False
        sums, last, count = np.zeros(len(self.header)), np.zeros(len(self.header)), -1
        for _, cells in self.rows():
            sums += np.nan_to_num(last)
            last, count = np.array(list(map(self.figure, cells))), count + 1
        is_sum, is_mean = (np.isclose(sums, times * last, rtol=1e-3, atol=0) for times in (1, count))
        are_summaries = (is_sum | is_mean | (last == count) | np.isnan(last)).all()
        return bool((is_sum & (sums != 0)).any() and (are_summaries or not in_all))

    @cached_property
    def _last_row(self) -> int:
        """The number of the last row that `rows` gives."""
        return max((number for number, _ in self.rows()), default=0)

    @cached_property
    def _has_only_decimal_points(self) -> bool:
        return self.delimiter == "," and '"' not in self.text

    @cached_property
    def _decimal_mark(self) -> str | None:
        marks = {decimal_mark_of(cell) for _, cells in islice(self.rows(), 10_000) for cell in cells} - {None}
        return marks.pop() if len(marks) == 1 else None

    def _widened(self, number: int, cells: list[str]) -> list[str]:
        """Between commas a cell may be the rest of a number, which only the count of cells can show."""
        if not (width := len(self.header)):
            raise BadInput(f"{self.path}: names no columns in its first {LONGEST_PREAMBLE} lines")
        if self.delimiter == "," or any(cells[width:]):
            problem = f"the row has {len(cells)} cells, but the header has {width}"
            raise bad_cell(self.path, number, self.header[min(len(cells), width - 1)], problem)
        return (cells + [""] * width)[:width]


def _names(line: str, delimiter: str) -> list[str]:
    try:
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
    except csv.Error:
        return []
    return [cell.strip() for cell in cells]
