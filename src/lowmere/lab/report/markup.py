"""The tables and phrases that the report's sections share."""

from collections.abc import Iterable, Sequence
from html import escape

MOST_ROWS = 1000  # in a folded table; the run folder has the rest


def table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """A table, with every cell escaped."""

    def line(tag: str, cells: Sequence[object]) -> str:
        return "<tr>" + "".join(f"<{tag}>{escape(str(cell))}</{tag}>" for cell in cells) + "</tr>"

    body = "".join(line("td", row) for row in rows)
    return f'<div class="table"><table>{line("th", columns)}{body}</table></div>'


def folded(title: str, columns: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    """A table that opens on a click."""
    if len(rows) > MOST_ROWS:
        title += f" (the first {MOST_ROWS:,} of {len(rows):,})"
    return f"<details><summary>{title}</summary>{table(columns, rows[:MOST_ROWS])}</details>"


def counted(number: int, thing: str, things: str = "") -> str:
    """The number with its noun."""
    return f"{number:,} {thing if number == 1 else things or thing + 's'}"
