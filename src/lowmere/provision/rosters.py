"""feeders.csv, sites.csv and branches.csv. A server's install can read them, with no pyarrow."""

import re
import unicodedata
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from itertools import chain
from pathlib import Path
from types import MappingProxyType
from typing import Any, get_args

from msgspec.structs import replace

from lowmere.core.grid.roster_diff import figures_of
from lowmere.core.grid.site import (
    INTERVALS_PER_HOUR,
    MAX_AMOUNT,
    MAX_DESIGN_RISE,
    MAX_DESIGN_SHIFT_H,
    MAX_LOSSES,
    MAX_METERS,
    MAX_RESPONSE_S,
    MAX_TIMEOUT_S,
    SAFETY_RANGE,
    SHARE_ROUNDING,
    Battery,
    Branch,
    Feeder,
    Guard,
    Site,
    checked_id,
)
from lowmere.core.limits.layout import layout_problem, tree_problem
from lowmere.core.secagg.ranges import part_of_sum_room, too_large_to_sum
from lowmere.provision.tariff_file import tariff_id_in
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.cells import BadInput, bad_cell, read_rows

FEEDER_COLUMNS = ("feeder_id", "cap_kw")
METER_COLUMNS = ("metered", "response_s", "meters")  # of feeders.csv; they may be left out, or empty
CHECK_COLUMNS = ("safety", "design_rise", "design_shift_h", "firm_cap_kw", "uninstalled_peak_kw")  # likewise
LIVE_SUM_COLUMNS = ("losses", "guard")  # likewise
SITE_COLUMNS = ("site_id", "feeder_id", "share_kw", "battery_kwh", "battery_kw", "efficiency", "wear_per_kwh")
LIMIT_COLUMNS = ("import_kw", "export_kw", "backup_kwh")  # of sites.csv; they may be left out, or empty
INSTALLED, TIMEOUT = "installed", "timeout_s"  # likewise
EXPORT_CAP = "export_cap_kw"  # of feeders.csv; empty for no limit
CONSTRAINT_COLUMNS = ("branch_id", "curtails")  # of sites.csv; they may be left out, or empty
BRANCH_COLUMNS = ("branch_id", "feeder_id", "cap_kw")
OTHER_BRANCH_COLUMNS = ("firm_cap_kw", "meters", "parent_id", EXPORT_CAP)  # they may be left out, or empty
BRANCHES_FILE = "branches.csv"
MOST_BYTES = 400 * 10**6  # of one of these files: a few million farms. No farm's computer reads one.
_FLAGS = dict.fromkeys(("0", "no", "n", "false"), False) | dict.fromkeys(("1", "yes", "y", "true"), True)
_amount = cells.between(0, MAX_AMOUNT)

Stored = Mapping[str, Feeder]  # a co-op's rosters, by feeder_id
NONE_STORED: Stored = MappingProxyType({})


def read_rosters(
    feeders: Path,
    sites: Path | Sequence[Path],
    parse_id: Callable[[str], str] = cells.identifier,
    *,
    is_real: bool = False,
    branches: Path | None = None,
) -> tuple[tuple[str, ...], tuple[Feeder, ...]]:
    """The sites' ids and the feeders, both in file order. Raises BadInput for the first thing wrong.

    A real farm must state its `import_kw`, which is also its `export_kw` if that is left out. A simulated
    feeder has no `losses` unless they are stated. By default `branches` is any branches.csv beside `feeders`.
    """
    paths = [sites] if isinstance(sites, Path) else sites
    site_ids, rosters = _read_sites(
        paths, _read_network(feeders, branches, parse_id, is_real), parse_id, is_real
    )
    for roster in rosters:
        if problem := too_large_to_sum(roster) if part_of_sum_room(roster) > 1 else layout_problem(roster):
            raise BadInput(f"{', '.join(map(str, paths))}: {problem}")
    return site_ids, rosters


def rosters_as_written(
    feeders: Path,
    sites: Sequence[Path],
    branches: Path | None,
    is_real: bool = False,
    stored: Stored = NONE_STORED,
) -> tuple[Feeder, ...]:
    """The feeders as `read_rosters` gives them, with no check of their layouts or their sums.

    The `stored` rosters stand in for a file of branches, or a required column, that is left out.
    """
    parse_id = checked_id if is_real else cells.identifier
    network = _read_network(feeders, branches, parse_id, is_real, stored)
    return _read_sites(sites, network, parse_id, is_real, stored)[1]


def _read_network(
    feeders: Path,
    branches: Path | None,
    parse_id: Callable[[str], str],
    is_real: bool,
    stored: Stored = NONE_STORED,
) -> dict[str, Feeder]:
    listed, path = _read_feeders(feeders, parse_id, is_real, stored), branches_file(feeders, branches)
    if path:
        return _with_branches(path, listed, parse_id, stored)
    return {name: replace(each, branches=stored.get(name, each).branches) for name, each in listed.items()}


def required(columns: Sequence[str], stored: Stored) -> list[str]:
    """Those of these columns that a file must have. Over stored rosters, it needs only the ids."""
    return [each for each in columns if each.endswith("_id") or not stored]


def _rows(
    path: Path,
    columns: Sequence[str],
    stored: Stored,
    find: Callable[[cells.Row], Feeder | Branch | Site | None],
) -> Iterator[cells.Row]:
    """A file's rows, with the figures of what `find` gives in any of these columns that it lacks."""
    for row in read_rows(path, required(columns, stored), MOST_BYTES):
        if lacking := [each for each in columns if each not in row.cells]:
            if not (was := find(row)):
                raise row.bad(lacking[0], "the column is missing, and this row is new")
            figures = figures_of(was)
            # With an exponent, no file's decimal mark can change a figure's meaning.
            row.cells.update({each: f"{figures[each]:.17e}" for each in lacking})
        yield row


def branches_file(feeders: Path, named: Path | None) -> Path | None:
    """The file of branches: the one that was named, or else any branches.csv beside `feeders`."""
    beside = feeders.with_name(BRANCHES_FILE)
    return named or (beside if beside.exists() else None)


def _with_branches(
    path: Path, feeders: Mapping[str, Feeder], parse_id: Callable[[str], str], stored: Stored
) -> dict[str, Feeder]:
    caps_kw = {feeder_id: feeder.cap_kw for feeder_id, feeder in feeders.items()}
    branches: dict[str, dict[str, Branch]] = {feeder_id: {} for feeder_id in feeders}
    rows: dict[tuple[str, str], cells.Row] = {}
    were = {(name, each.branch_id): each for name, feeder in stored.items() for each in feeder.branches}
    for row in _rows(
        path,
        BRANCH_COLUMNS,
        stored,
        lambda row: were.get((known_feeder(row, caps_kw), row.cells["branch_id"])),
    ):
        branch, feeder_id = _branch(row, parse_id), known_feeder(row, caps_kw)
        if branch.branch_id in branches[feeder_id]:
            raise row.bad("branch_id", f"{branch.branch_id!r} is listed twice")
        branches[feeder_id][branch.branch_id], rows[feeder_id, branch.branch_id] = branch, row
    found = {
        feeder_id: replace(feeders[feeder_id], branches=tuple(own[each] for each in sorted(own)))
        for feeder_id, own in branches.items()
    }
    for feeder_id, feeder in found.items():
        if problem := tree_problem(feeder):
            raise rows[feeder_id, problem[0]].bad("parent_id", problem[1])
    return found


def _branch(row: cells.Row, parse_id: Callable[[str], str]) -> Branch:
    branch_id, cap_kw = row.text("branch_id", parse_id), row.get("cap_kw", cells.positive)
    firm_kw = row.get("firm_cap_kw", cells.between(0, cap_kw)) if row.cells.get("firm_cap_kw") else None
    meters = row.get("meters", cells.between(0, MAX_METERS)) if row.cells.get("meters") else 0
    if meters % 1:
        raise row.bad("meters", f"{meters:g} is not a whole number")
    parent_id = row.text("parent_id", parse_id) if row.cells.get("parent_id") else ""
    export_kw = row.get(EXPORT_CAP, _amount) if row.cells.get(EXPORT_CAP) else None
    return Branch(branch_id, min(cap_kw, MAX_AMOUNT), firm_kw, int(meters), parent_id, export_kw)


def known_branch(row: cells.Row, feeder: Feeder) -> str:
    """The row's branch_id, which must be empty or one of this feeder's."""
    branch_id = row.cells.get("branch_id", "")
    if branch_id and all(branch.branch_id != branch_id for branch in feeder.branches):
        raise row.bad(
            "branch_id", f"{branch_id!r} is not a branch of {feeder.feeder_id!r} in {BRANCHES_FILE}"
        )
    return branch_id


def _read_feeders(
    path: Path, parse_id: Callable[[str], str], is_real: bool, stored: Stored
) -> dict[str, Feeder]:
    feeders: dict[str, Feeder] = {}
    parsers: dict[str, Any] = {
        "metered": _flag,
        "response_s": cells.between(0, MAX_RESPONSE_S),
        "meters": _meters,
        "safety": cells.between(*SAFETY_RANGE),
        "design_rise": cells.between(0, MAX_DESIGN_RISE),
        "design_shift_h": _design_shift_h,
        "firm_cap_kw": _amount,
        "uninstalled_peak_kw": _amount,
        "losses": cells.between(0, MAX_LOSSES),
        "guard": _guard,
        EXPORT_CAP: _amount,
    }
    for row in _rows(path, FEEDER_COLUMNS, stored, lambda row: stored.get(row.cells["feeder_id"])):
        feeder_id = row.text("feeder_id", parse_id)
        if feeder_id in feeders:
            raise row.bad("feeder_id", f"{feeder_id!r} is listed twice")
        cap_kw = row.get("cap_kw", cells.positive)
        given = {name: row.get(name, parse) for name, parse in parsers.items() if row.cells.get(name)}
        if given.get("firm_cap_kw", 0) > cap_kw:
            raise row.bad(
                "firm_cap_kw", f"found {given['firm_cap_kw']:g}; expected at most the cap of {cap_kw:g}"
            )
        if not is_real:
            given.setdefault("losses", 0.0)
        feeders[feeder_id] = Feeder(feeder_id, cap_kw, (), **given)
    if not feeders:
        raise bad_cell(path, 2, "feeder_id", "the file lists no feeder")
    return feeders


def _read_sites(
    paths: Sequence[Path],
    feeders: Mapping[str, Feeder],
    parse_id: Callable[[str], str],
    is_real: bool,
    stored: Stored = NONE_STORED,
) -> tuple[tuple[str, ...], tuple[Feeder, ...]]:
    caps_kw = {feeder_id: feeder.cap_kw for feeder_id, feeder in feeders.items()}
    sites: dict[str, Site] = {}
    members: dict[str, list[str]] = {feeder_id: [] for feeder_id in caps_kw}
    shared_kw = dict.fromkeys(caps_kw, 0.0)
    were = {site.site_id: site for feeder in stored.values() for site in feeder.sites}
    columns = (*SITE_COLUMNS, "import_kw") if stored else SITE_COLUMNS
    files = (_rows(path, columns, stored, lambda row: were.get(row.cells["site_id"])) for path in paths)
    for row in chain.from_iterable(files):
        site, feeder_id = _site(row, parse_id, is_real), known_feeder(row, caps_kw)
        curtails = row.get("curtails", _flag) if row.cells.get("curtails") else True
        site = replace(site, branch_id=known_branch(row, feeders[feeder_id]), curtails=curtails)
        if site.site_id in sites:
            raise row.bad("site_id", f"{site.site_id!r} is listed twice")
        shared_kw[feeder_id] += site.share_kw
        if shared_kw[feeder_id] > caps_kw[feeder_id] * (1 + SHARE_ROUNDING):
            problem = f"with this row the shares of {feeder_id!r} reach {shared_kw[feeder_id]:.10g} kW"
            raise row.bad("share_kw", f"{problem}, over its cap of {caps_kw[feeder_id]:.10g} kW")
        sites[site.site_id] = site
        members[feeder_id].append(site.site_id)
    if not sites:
        raise bad_cell(paths[0], 2, "site_id", "the file lists no site")
    return tuple(sites), tuple(
        replace(feeders[feeder_id], sites=tuple(sites[site_id] for site_id in sorted(site_ids)))
        for feeder_id, site_ids in members.items()
    )


def _site(row: cells.Row, parse_id: Callable[[str], str], is_real: bool) -> Site:
    battery = Battery(
        kwh=row.get("battery_kwh", _amount),
        kw=row.get("battery_kw", _amount),
        efficiency=row.get("efficiency", cells.efficiency),
        wear_per_kwh=row.get("wear_per_kwh", _amount),
    )
    given: dict[str, Any] = {
        column: row.get(column, _amount) for column in LIMIT_COLUMNS if row.cells.get(column)
    }
    if row.cells.get(TIMEOUT):
        given[TIMEOUT] = row.get(TIMEOUT, cells.between(0, MAX_TIMEOUT_S))
    if is_real:
        if not given.get("import_kw"):
            found = repr(row.cells["import_kw"]) if "import_kw" in row.cells else "no such column"
            raise row.bad(
                "import_kw", f"found {found}; expected the kW of the farm's grid connection, above 0"
            )
        given.setdefault("export_kw", given["import_kw"])
    if not battery.kwh and not is_real:  # A study may take a site's battery away, and leave its backup.
        given.pop("backup_kwh", None)
    installed = row.get(INSTALLED, _flag) if row.cells.get(INSTALLED) else True
    site = Site(
        row.text("site_id", parse_id),
        row.get("share_kw", _amount),
        battery,
        installed=installed,
        tariff_id=tariff_id_in(row),
        **given,
    )
    if site.backup_kwh > battery.kwh:
        raise row.bad("backup_kwh", f"{site.backup_kwh:g} is above the battery_kwh of {battery.kwh:g}")
    return site


def known_feeder(row: cells.Row, caps_kw: Collection[str]) -> str:
    """The row's feeder_id, which must be one of those in `caps_kw`, in any letter case."""
    feeder_id = row.cells["feeder_id"]
    if feeder_id in caps_kw:
        return feeder_id
    if len(alike := [each for each in caps_kw if _folded(each) == _folded(feeder_id)]) != 1:
        raise row.bad("feeder_id", f"{feeder_id!r} is not in feeders.csv")
    return alike[0]


def _folded(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()


def _flag(text: str) -> bool:
    if (flag := _FLAGS.get(re.sub(r"\.0*$", "", text.lower()))) is None:
        raise ValueError(f"found {text!r}; expected 0 or 1")
    return flag


def _design_shift_h(text: str) -> float:
    if (value := cells.between(0, MAX_DESIGN_SHIFT_H)(text)) * INTERVALS_PER_HOUR % 1:
        raise ValueError(f"found {text}; expected whole quarters of an hour, such as 0.75")
    return value


def _guard(text: str) -> str:
    if text.lower() not in get_args(Guard):
        raise ValueError(f"found {text!r}; expected {' or '.join(get_args(Guard))}")
    return text.lower()


def _meters(text: str) -> int:
    if (value := cells.finite(text)) not in range(1, MAX_METERS + 1):
        raise ValueError(f"found {text}; expected a whole number from 1 to {MAX_METERS}")
    return int(value)
