"""A second look at input files that could be read: for misspelt columns, and figures in a wrong unit.

Only commands that start something new review their files. A run that was made can always be read back.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from difflib import get_close_matches
from pathlib import Path

from lowmere.core.grid.plausibility import (
    USUAL_PRICE,
    Doubt,
    TariffProblem,
    find_export_as_a_cost,
    find_swap,
    temporary_cap_doubts,
)
from lowmere.core.grid.roster_diff import Kind, roster_doubts
from lowmere.core.grid.site import Branch, Feeder
from lowmere.core.protocol.caps import usual_cap_kw
from lowmere.core.protocol.price_book import terms_doubts
from lowmere.provision.caps_file import known_target
from lowmere.provision.rosters import (
    BRANCH_COLUMNS,
    CHECK_COLUMNS,
    CONSTRAINT_COLUMNS,
    EXPORT_CAP,
    FEEDER_COLUMNS,
    INSTALLED,
    LIMIT_COLUMNS,
    LIVE_SUM_COLUMNS,
    METER_COLUMNS,
    MOST_BYTES,
    OTHER_BRANCH_COLUMNS,
    SITE_COLUMNS,
    TIMEOUT,
    branches_file,
    known_branch,
    known_feeder,
    required,
    rosters_as_written,
)
from lowmere.provision.tariff_file import TARIFF_COLUMNS, by_interval, read_tariff, read_terms
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.cells import BadInput, read_rows, read_table
from lowmere.runtime.tables.table import TOTALS, column_key, shortened

# Every column that the formats name, whether or not it is used yet.
KNOWN_FEEDER_COLUMNS = (*FEEDER_COLUMNS, *METER_COLUMNS, *CHECK_COLUMNS, *LIVE_SUM_COLUMNS, EXPORT_CAP)
KNOWN_BRANCH_COLUMNS = (*BRANCH_COLUMNS, *OTHER_BRANCH_COLUMNS)
KNOWN_SITE_COLUMNS = (*SITE_COLUMNS, *LIMIT_COLUMNS, *CONSTRAINT_COLUMNS, INSTALLED, "tariff_id", TIMEOUT)
KNOWN_TARIFF_COLUMNS = (*TARIFF_COLUMNS, "usual_price", "currency", "tariff_id")
CAP_COLUMNS = ("feeder_id", "start", "end", "cap_kw", "announced")
CAP_TARGET_COLUMNS = ("branch_id", "site_id", "direction")

NEAR_MISS = 0.75  # difflib's likeness, which `backup` just has to `backup_kwh`
SHOWN_DOUBTS = 5
# Words by which people name the optional columns whose absence is not safe.
OTHER_WORDS = {
    "backup_kwh": {"backup", "reserve", "reserved", "min", "minimum"},
    INSTALLED: {"controller", "install", "installed", "fitted", "live", "active", "enrolled", "joined"},
    "import_kw": {"connection", "fuse", "mic", "import"},
    "export_kw": {"mec", "export"},
    "metered": {"meter", "metering"},
    EXPORT_CAP: {"mec", "export"},
    "firm_cap_kw": {"firm"},
    "branch_id": {"branch", "transformer", "spur"},
    "curtails": {"curtail", "curtailable", "curtailment"},
    TIMEOUT: {"timeout", "watchdog"},
    "tariff_id": {"tariff", "plan"},
}


@dataclass
class InputReview:
    """What looks wrong in a command's files. Doubts stop the command unless the user insists."""

    doubts: list[str] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)

    def conclude(self, insist: bool) -> list[str]:
        """The warnings to print. Raises BadInput if there are doubts, unless the user insists."""
        shown = self.doubts[:SHOWN_DOUBTS]
        if more := len(self.doubts) - len(shown):
            shown.append(f"and {more:,} more.")
        if shown and not insist:
            raise BadInput("\n".join([*shown, "Nothing was done. If all of that is meant, add --insist."]))
        return [*shown, *self.warnings]

    def add(self, place: str, doubts: Iterable[Doubt]) -> None:
        """Records doubts about a place, such as a file's row."""
        self.doubts += [f"{place}, column {each.field}: {each.sentence}" for each in doubts]

    def add_prices(self, path: Path, *problems: TariffProblem | None) -> None:
        """Records a tariff file's problems as doubts."""
        for each in filter(None, problems):
            self.add(f"{path}, row {each.row}", [Doubt(each.column, each.sentence)])

    def columns(
        self,
        path: Path,
        needed: Sequence[str],
        known: Sequence[str],
        is_strict: bool = False,
        most_bytes: int = 0,
    ) -> None:
        """Doubts an unknown column that may hold a known one which the file lacks.

        It warns of any other, or if it `is_strict` doubts that too.
        """
        table = read_table(path, needed, most_bytes)
        header, place = list(map(column_key, table.header)), f"{path}, row {table.header_row}"
        lacking = [name for name in known if name not in header]
        for number, (name, written) in enumerate(zip(header, map(shortened, table.header), strict=True)):
            if name in known:
                if name in header[:number]:
                    self.add(place, [Doubt(written, "it appears twice, and only the last would count.")])
            elif near := get_close_matches(name[:50], lacking, 2, NEAR_MISS) or _same_meaning(name, lacking):
                sentence = f"this column is unknown, and would be ignored. Is it {' or '.join(near)}?"
                self.add(place, [Doubt(written, sentence)])
            elif name and is_strict:
                sentence = f"this column is unknown, and would be ignored. Is it one of {', '.join(lacking)}?"
                self.add(place, [Doubt(written, sentence)])
            elif name:
                self.warnings.append(f"{place}, column {written}: this column is unknown, and is ignored.")

    def rosters(
        self,
        feeders_path: Path,
        sites: Path | Sequence[Path],
        usual_price: float = USUAL_PRICE,
        peaks_kw: Mapping[str, float] | None = None,
        branches: Path | None = None,
        more: Sequence[str] = (),
    ) -> None:
        """Reviews the files that `read_rosters` reads, whose sites may have `more` columns.

        `peaks_kw` has each site's highest reading, if any.
        """
        paths = [sites] if isinstance(sites, Path) else sites
        feeders = rosters_as_written(feeders_path, paths, branches)
        self.figures(feeders_path, paths, branches, feeders, {}, usual_price, peaks_kw, more)

    def figures(
        self,
        feeders_path: Path,
        sites: Sequence[Path],
        branches: Path | None,
        feeders: Sequence[Feeder],
        stored: Mapping[str, Feeder],
        usual_price: float = USUAL_PRICE,
        peaks_kw: Mapping[str, float] | None = None,
        more: Sequence[str] = (),
    ) -> None:
        """Likewise, given the `feeders` that they list. What the `stored` ones have too is not doubted."""
        self.columns(feeders_path, required(FEEDER_COLUMNS, stored), KNOWN_FEEDER_COLUMNS)
        for path in sites:
            self.columns(
                path, required(SITE_COLUMNS, stored), (*KNOWN_SITE_COLUMNS, *more), most_bytes=MOST_BYTES
            )
        were = {site.site_id: site for feeder in stored.values() for site in feeder.sites}
        doubts: dict[tuple[str, str, str], list[Doubt]] = defaultdict(list)  # by kind, feeder and id
        for feeder in feeders:
            was = stored.get(feeder_id := feeder.feeder_id)
            for kind, name, doubt in roster_doubts(was, feeder, were, usual_price, peaks_kw):
                doubts[kind, feeder_id, name].append(doubt)
            for kind, column, name in _new_ids(was, feeder, were):
                if column_key(name) in TOTALS:
                    sentence = f"found {name!r}. If this row is a spreadsheet's total, delete it."
                    doubts[kind, feeder_id, name].append(Doubt(column, sentence))
        by_id = {feeder.feeder_id: feeder for feeder in feeders}
        files: list[tuple[Kind, str, Path]] = [
            ("feeder", "feeder_id", feeders_path),
            *(("farm", "site_id", path) for path in sites),
        ] * bool(doubts)
        if branches := branches_file(feeders_path, branches):
            self.columns(branches, required(BRANCH_COLUMNS, stored), KNOWN_BRANCH_COLUMNS)
            files.append(("branch", "branch_id", branches))
        for kind, column, path in files:
            for row in read_rows(path, (column, "feeder_id"), MOST_BYTES):
                feeder = by_id[known_feeder(row, by_id)]
                found = doubts.get((kind, feeder.feeder_id, row.cells[column]), [])
                found += _nesting_doubts(row.cells, feeder) if kind == "branch" else []
                self.add(f"{path}, row {row.number}", found)

    def tariff(self, path: Path) -> float:
        """Reviews a tariff file, and returns the usual price of a kWh, which the file may state."""
        self.columns(path, TARIFF_COLUMNS, KNOWN_TARIFF_COLUMNS)
        tariffs, usual_price, _ = read_tariff(path)
        self.add_prices(path, *(find_swap(list(rows.values())) for rows in tariffs.values()))
        self.add_prices(path, *(find_export_as_a_cost(by_interval(rows)) for rows in tariffs.values()))
        return usual_price

    def terms(self, path: Path, usual_price: float) -> None:
        """Reviews a tariff's terms."""
        doubts = terms_doubts(read_terms(path), usual_price)
        self.doubts += [f"{path}, key {each.field}: {each.sentence}" for each in doubts]

    def temporary_caps(self, path: Path, feeders: Sequence[Feeder]) -> None:
        """Reviews caps.csv against the feeders' usual caps."""
        self.columns(path, CAP_COLUMNS, (*CAP_COLUMNS, *CAP_TARGET_COLUMNS))
        for row in read_rows(path, CAP_COLUMNS):
            cap_kw, (feeder, _) = row.get("cap_kw", cells.finite), _place_of(row, feeders)
            if usual_kw := usual_cap_kw(feeder, *known_target(row, feeder)):
                self.add(f"{path}, row {row.number}", temporary_cap_doubts(cap_kw, usual_kw))


def _place_of(row: cells.Row, feeders: Sequence[Feeder]) -> tuple[Feeder, Branch | None]:
    """The feeder that a row names, and the branch if it names one."""
    feeder_id = known_feeder(row, {each.feeder_id: each.cap_kw for each in feeders})
    feeder = next(each for each in feeders if each.feeder_id == feeder_id)
    branch_id = known_branch(row, feeder)
    return feeder, next((each for each in feeder.branches if each.branch_id == branch_id), None)


def _new_ids(was: Feeder | None, feeder: Feeder, were: Container[str]) -> Iterator[tuple[Kind, str, str]]:
    """The kind, the id's column and the id of each thing in a roster that is new."""
    old = {branch.branch_id for branch in was.branches} if was else set()
    if not was:
        yield "feeder", "feeder_id", feeder.feeder_id
    yield from (("branch", "branch_id", b.branch_id) for b in feeder.branches if b.branch_id not in old)
    yield from (("farm", "site_id", site.site_id) for site in feeder.sites if site.site_id not in were)


def _nesting_doubts(branch: Mapping[str, str], feeder: Feeder) -> list[Doubt]:
    """A doubt about each unknown column in which a branch's row names another, as a parent would be."""
    if branch.keys() <= set(KNOWN_BRANCH_COLUMNS):
        return []
    others = {each.branch_id for each in feeder.branches} - {branch["branch_id"], feeder.feeder_id}
    sentence = (
        "If this one lies inside it, name the column parent_id. Otherwise its cap won't hold these farms."
    )
    return [
        Doubt(column, f"found the branch {name!r}. {sentence}")
        for column, name in branch.items()
        if column not in KNOWN_BRANCH_COLUMNS and name in others
    ]


def _same_meaning(name: str, lacking: Sequence[str]) -> list[str]:
    """The lacking columns that this one may stand for, by a word in its name."""
    return [column for column in lacking if OTHER_WORDS.get(column, set()).intersection(name.split("_"))]
