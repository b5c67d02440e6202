"""Reads and writes a CSV file of public holidays."""

from datetime import date
from pathlib import Path

from lowmere.core.grid.holidays import MOST_HOLIDAYS, date_of, day_of
from lowmere.errors import UserError
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.writing import write_csv

HOLIDAYS_FILE = "holidays.csv"


def read_holidays(path: Path) -> list[date]:
    """The dates in the column `date`, in order and once each. Raises BadInput for one that is no date."""
    dates = sorted({row.text("date", _date) for row in cells.read_rows(path, ("date",))})
    if len(dates) > MOST_HOLIDAYS:
        raise UserError(f"{path} has {len(dates):,} dates; expected at most {MOST_HOLIDAYS:,}")
    return dates


def holidays_in(folder: Path) -> tuple[int, ...]:
    """The days in a folder's HOLIDAYS_FILE, which may be left out."""
    return tuple(map(day_of, read_holidays(path))) if (path := folder / HOLIDAYS_FILE).exists() else ()


def write_holidays(folder: Path, days: tuple[int, ...]) -> None:
    """Replaces a folder's HOLIDAYS_FILE. With no days, there is none."""
    (folder / HOLIDAYS_FILE).unlink(missing_ok=True)
    if days:
        write_csv(folder / HOLIDAYS_FILE, ("date",), [(date_of(day).isoformat(),) for day in days])


def _date(text: str) -> date:
    try:
        return date.fromisoformat(text)
    except ValueError:
        raise ValueError(f"found {text[:40]!r}; expected a date such as 2027-12-25") from None
