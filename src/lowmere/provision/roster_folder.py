"""A co-op's rosters and holidays, as a folder of CSV files: what `export` writes, and `apply` reads."""

import csv
import io
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from lowmere.core.grid.roster_diff import KEPT_BY_THE_CLUSTER, figures_of, homes_of, uninstalled_peak_after
from lowmere.core.grid.site import Branch, Feeder, Site
from lowmere.errors import UserError
from lowmere.provision.holidays_file import HOLIDAYS_FILE, read_holidays
from lowmere.provision.review import (
    KNOWN_BRANCH_COLUMNS,
    KNOWN_FEEDER_COLUMNS,
    KNOWN_SITE_COLUMNS,
    InputReview,
)
from lowmere.provision.rosters import (
    BRANCHES_FILE,
    MOST_BYTES,
    SITE_COLUMNS,
    branches_file,
    rosters_as_written,
)
from lowmere.runtime.files import write_atomically, writing
from lowmere.runtime.tables.cells import read_table
from lowmere.runtime.tables.table import column_key
from lowmere.runtime.tables.writing import as_text_cell

FEEDERS_FILE, SITES_FILE = "feeders.csv", "sites.csv"
T = TypeVar("T", Feeder, Branch, Site)


def write_folder(folder: Path, feeders: Sequence[Feeder], holidays: Iterable[date] = ()) -> None:
    """Writes the four files, with every column. Raises UserError, and overwrites nothing."""
    tables: dict[str, Iterable[Sequence[str]]] = {
        HOLIDAYS_FILE: [["date"], *([day.isoformat()] for day in holidays)],
        BRANCHES_FILE: _table(KNOWN_BRANCH_COLUMNS, ((f, each) for f in feeders for each in f.branches)),
        SITES_FILE: _table(KNOWN_SITE_COLUMNS, ((f, each) for f in feeders for each in f.sites)),
        FEEDERS_FILE: _table(KNOWN_FEEDER_COLUMNS, ((f, f) for f in feeders)),  # last, since `apply` needs it
    }
    with writing(folder):
        if there := [name for name in tables if (folder / name).exists()]:
            raise UserError(f"{folder / there[-1]} is there already; name a new folder")
        folder.mkdir(parents=True, exist_ok=True)
        for name, rows in tables.items():
            csv.writer(text := io.StringIO(), lineterminator="\n").writerows(rows)
            write_atomically(folder / name, text.getvalue().encode())


def _table(
    columns: Sequence[str], things: Iterable[tuple[Feeder, Feeder | Branch | Site]]
) -> Iterator[Sequence[str]]:
    yield columns
    for feeder, thing in things:
        row = figures_of(_as_written(thing)) | {"feeder_id": feeder.feeder_id}
        yield [as_cell(row[column]) for column in columns]


def _as_written(thing: Feeder | Branch | Site) -> Feeder | Branch | Site:
    """It with the firm cap that is in effect, since a file may not have one above the cap."""
    if isinstance(thing, Site) or (thing.firm_cap_kw or 0.0) <= thing.cap_kw:
        return thing
    return replace(thing, firm_cap_kw=thing.cap_kw)


def as_cell(value: object) -> str:
    """A figure as the files have it."""
    if isinstance(value, int | float):
        return repr(float(value)).removesuffix(".0")
    return "" if value is None else as_text_cell(str(value))


@dataclass(frozen=True)
class RosterFolder:
    """A folder's rosters, and which columns its files lack."""

    path: Path
    feeders: tuple[Feeder, ...]
    lacking: Mapping[type, Collection[str]]
    holidays: list[date] | None  # None if it has no such file

    @classmethod
    def read(cls, path: Path, stored: Mapping[str, Feeder]) -> "RosterFolder":
        """Raises BadInput for the first thing that is wrong in a row."""
        feeders = rosters_as_written(
            path / FEEDERS_FILE, [path / SITES_FILE], None, is_real=True, stored=stored
        )
        branches = branches_file(path / FEEDERS_FILE, None)
        lacking: dict[type, Collection[str]] = {
            Feeder: _lacking(path / FEEDERS_FILE, KNOWN_FEEDER_COLUMNS),
            Site: {*_lacking(path / SITES_FILE, KNOWN_SITE_COLUMNS)}
            - {*SITE_COLUMNS},  # Those are filled in.
            Branch: _lacking(branches, KNOWN_BRANCH_COLUMNS) if branches else [],
        }
        holidays = read_holidays(file) if (file := path / HOLIDAYS_FILE).exists() else None
        return cls(path, feeders, lacking, holidays)

    def over(self, stored: Mapping[str, Feeder], joined: Collection[str]) -> dict[str, Feeder]:
        """The rosters by feeder_id, with the stored figure for each column or file that the folder lacks.

        Joining marks a farm as installed, so those that have `joined` stay so.
        """
        homes, found = homes_of(stored.values()), {}
        for feeder in self.feeders:
            was, sites = stored.get(feeder.feeder_id), []
            for site in feeder.sites:
                if home := homes.get(site.site_id):
                    # Another feeder's branch of the same name is another branch.
                    site = self._keeping(site, home[1] if home[0] is was else replace(home[1], branch_id=""))
                    site = (
                        replace(site, installed=home[1].installed)
                        if not site.installed and site.site_id in joined
                        else site
                    )
                sites.append(site)
            if was:
                were = {each.branch_id: each for each in was.branches}
                branches = tuple(
                    self._keeping(each, were.get(each.branch_id, each)) for each in feeder.branches
                )
                was = replace(was, uninstalled_peak_kw=uninstalled_peak_after(was, sites))
                feeder = self._keeping(replace(feeder, branches=branches), was)
                feeder = replace(feeder, **{name: getattr(was, name) for name in KEPT_BY_THE_CLUSTER})
            found[feeder.feeder_id] = replace(feeder, sites=tuple(sites))
        return found

    def _keeping(self, listed: T, stored: T) -> T:
        kept = replace(listed, **{name: getattr(stored, name) for name in self.lacking[type(listed)]})
        if isinstance(kept, Site) or isinstance(stored, Site):
            return kept
        restored = replace(kept, firm_cap_kw=stored.firm_cap_kw)
        return restored if _as_written(restored) == kept else kept

    def review(self, stored: Mapping[str, Feeder], wanted: Iterable[Feeder]) -> InputReview:
        """What looks wrong in the columns, and in the figures that are new."""
        review = InputReview()
        review.figures(self.path / FEEDERS_FILE, [self.path / SITES_FILE], None, list(wanted), stored)
        return review


def _lacking(path: Path, known: Sequence[str]) -> list[str]:
    header = set(map(column_key, read_table(path, known[:1], MOST_BYTES).header))
    return [column for column in known if column not in header]
