"""A second look at input files that could be read: for misspelt columns, and figures in a wrong unit.

Only commands that start something new review their files. A run that was made can always be read back.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from difflib import get_close_matches
from pathlib import Path

from lowmere.core.grid.plausibility import (
    USUAL_PRICE,
    Doubt,
    TariffProblem,
    branch_doubts,
    cap_doubts,
    check_setting_doubts,
    export_cap_doubts,
    find_export_as_a_cost,
    find_swap,
    site_doubts,
    temporary_cap_doubts,
)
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
    OTHER_BRANCH_COLUMNS,
    SITE_COLUMNS,
    branches_file,
    known_branch,
    known_feeder,
    rosters_as_written,
)
from lowmere.provision.tariff_file import TARIFF_COLUMNS, by_interval, read_tariff, read_terms
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.cells import BadInput, read_rows, read_table
from lowmere.runtime.tables.table import TOTALS, column_key, shortened

# Every column that the formats name, whether or not it is used yet.
KNOWN_FEEDER_COLUMNS = (*FEEDER_COLUMNS, *METER_COLUMNS, *CHECK_COLUMNS, *LIVE_SUM_COLUMNS, EXPORT_CAP)
KNOWN_BRANCH_COLUMNS = (*BRANCH_COLUMNS, *OTHER_BRANCH_COLUMNS)
KNOWN_SITE_COLUMNS = (*SITE_COLUMNS, *LIMIT_COLUMNS, *CONSTRAINT_COLUMNS, INSTALLED, "tariff_id")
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
        self, path: Path, needed: Sequence[str], known: Sequence[str], is_strict: bool = False
    ) -> None:
        """Doubts an unknown column that may hold a known one which the file lacks.

        It warns of any other, or if it `is_strict` doubts that too.
        """
        table = read_table(path, needed)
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
        paths, site_places = [sites] if isinstance(sites, Path) else sites, dict[str, str]()
        feeders = rosters_as_written(feeders_path, paths, branches)
        self.columns(feeders_path, FEEDER_COLUMNS, KNOWN_FEEDER_COLUMNS)
        for sites_path in paths:
            self.columns(sites_path, SITE_COLUMNS, (*KNOWN_SITE_COLUMNS, *more))
            site_places |= _places(sites_path, "site_id")
        feeder_places = _places(feeders_path, "feeder_id")
        for feeder in feeders:
            place = feeder_places[feeder.feeder_id]
            self.add(place, [*cap_doubts(feeder), *check_setting_doubts(feeder), *export_cap_doubts(feeder)])
            self.add(place, _total_doubts("feeder_id", feeder.feeder_id))
            for site in feeder.sites:
                peak_kw = peaks_kw[site.site_id] if peaks_kw else 0.0
                doubts = site_doubts(site, feeder.cap_kw, usual_price, peak_kw)
                place = site_places[site.site_id]
                self.add(place, [*doubts, *_total_doubts("site_id", site.site_id)])
        if path := branches_file(feeders_path, branches):
            self._branches(path, feeders)

    def _branches(self, path: Path, feeders: Sequence[Feeder]) -> None:
        self.columns(path, BRANCH_COLUMNS, KNOWN_BRANCH_COLUMNS)
        for row in read_rows(path, BRANCH_COLUMNS):
            feeder, branch = _place_of(row, feeders)
            assert branch
            doubts = [*_total_doubts("branch_id", branch.branch_id), *branch_doubts(feeder, branch)]
            self.add(f"{path}, row {row.number}", [*doubts, *_nesting_doubts(row.cells, feeder)])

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


def _total_doubts(column: str, name: str) -> list[Doubt]:
    sentence = f"found {name!r}. If this row is a spreadsheet's total, delete it."
    return [Doubt(column, sentence)] if column_key(name) in TOTALS else []


def _nesting_doubts(branch: Mapping[str, str], feeder: Feeder) -> list[Doubt]:
    """A doubt about each unknown column in which a branch's row names another, as a parent would be."""
    others = {each.branch_id for each in feeder.branches} - {branch["branch_id"], feeder.feeder_id}
    sentence = (
        "If this one lies inside it, name the column parent_id. Otherwise its cap won't hold these farms."
    )
    return [
        Doubt(column, f"found the branch {name!r}. {sentence}")
        for column, name in branch.items()
        if column not in KNOWN_BRANCH_COLUMNS and name in others
    ]


def _places(path: Path, id_column: str) -> dict[str, str]:
    return {row.cells[id_column]: f"{path}, row {row.number}" for row in read_rows(path, (id_column,))}


def _same_meaning(name: str, lacking: Sequence[str]) -> list[str]:
    """The lacking columns that this one may stand for, by a word in its name."""
    return [column for column in lacking if OTHER_WORDS.get(column, set()).intersection(name.split("_"))]
