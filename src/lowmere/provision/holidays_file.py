"""Reads and writes a CSV file of public holidays."""

from datetime import date, time
from functools import partial
from pathlib import Path

from lowmere.core.grid.holidays import MOST_HOLIDAYS, date_of, day_of
from lowmere.errors import UserError
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.times import TimeReader
from lowmere.runtime.tables.writing import write_csv

HOLIDAYS_FILE = "holidays.csv"


def read_holidays(path: Path) -> list[date]:
    """The dates in the column `date`, in order and once each. Raises BadInput for one that is no date."""
    rows = list(cells.read_rows(path, ("date",)))
    read = TimeReader(lambda: (row.cells["date"] for row in rows), is_series=False)
    dates = sorted({row.text("date", partial(_date, read)) for row in rows})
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


def _date(read: TimeReader, text: str) -> date:
    if (moment := read(text)).time() != time():
        raise ValueError(f"found {text[:40]!r}; expected a date with no time of day, such as 2027-12-25")
    return moment.date()
