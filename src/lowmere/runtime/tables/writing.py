"""Writing cells that a spreadsheet will open."""

import csv
from collections.abc import Iterable, Sequence
from pathlib import Path


def as_text_cell(text: str) -> str:
    """The text, behind an apostrophe if a spreadsheet would run it as a formula.

    A formula that is behind apostrophes already gets one more, or it would be read back without its first.
    """
    return f"'{text}" if text.lstrip("'").lstrip().startswith(("=", "+", "-", "@")) else text


def from_text_cell(cell: str) -> str:
    """The text that `as_text_cell` was given."""
    return cell[1:] if cell.startswith("'") and as_text_cell(cell[1:]) == cell else cell


def write_csv(path: Path, columns: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    """Writes a table in which every string stays text."""
    with path.open("w", newline="", encoding="utf-8") as file:
        cells = ([as_text_cell(each) if isinstance(each, str) else each for each in row] for row in rows)
        csv.writer(file).writerows([columns, *cells])
