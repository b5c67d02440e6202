"""`lowmere fleet import`: a fleet folder from the meter files that farmers have chosen to give.

This is for a trial on one machine. The running system never gathers readings.
"""

import re
import shutil
import tempfile
from collections.abc import Mapping, Sequence
from datetime import date
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.plausibility import LIKELY_PEAK, USUAL_BATTERY, when
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.time import checked_timezone
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.errors import UserError
from lowmere.farm.meter_files.rows import ImportOptions
from lowmere.lab.fleet.folder import HISTORY, FleetSettings, read_fleet, review_fleet
from lowmere.lab.fleet.local_times import state_offsets
from lowmere.lab.fleet.meter_traces import (
    MeterTrace,
    Progress,
    gap_notes,
    gap_warnings,
    meter_paths,
    read_traces,
    refuse_unused_options,
)
from lowmere.lab.fleet.shares import suggest_shares
from lowmere.lab.fleet.tariffs import DEMAND_PRICE, check_tariff_files
from lowmere.lab.fleet.traces import write_traces
from lowmere.provision.review import KNOWN_SITE_COLUMNS, InputReview
from lowmere.provision.rosters import LIMIT_COLUMNS, SITE_COLUMNS, TIMEOUT, read_rosters
from lowmere.runtime.config import write_config
from lowmere.runtime.files import writing
from lowmere.runtime.tables.cells import BadInput, Row, bad_cell, interval, read_rows
from lowmere.runtime.tables.times import zone_named
from lowmere.runtime.tables.writing import write_csv

NEEDED_COLUMNS = ("site_id", "battery_kwh", "battery_kw")
FILE_COLUMNS = ("meter_file", "mprn")  # They say which file is a site's, and are not kept in the fleet.
KEPT_COLUMNS = (*KNOWN_SITE_COLUMNS, DEMAND_PRICE)
FIGURES = (
    *SITE_COLUMNS[2:],
    *LIMIT_COLUMNS,
    TIMEOUT,
    DEMAND_PRICE,
)  # The fleet has them with a decimal point.
ASSUMED = {name: f"{figure:g}" for name, figure in USUAL_BATTERY.items()}
COPIED = (
    "feeders.csv",
    "branches.csv",
    "holidays.csv",
    "caps.csv",
    "fleet.toml",
    "tariff.csv",
    "tariff.toml",
    "tariff-*.toml",
)
LEAST_INTERVALS = HISTORY + DAY
SHOWN_NAMES = 5


class TrialOptions(NamedTuple):
    """The options of `lowmere fleet import`."""

    start: date | None = None
    days: int | None = None
    peak_kw: float | None = None  # above which a reading is refused
    files: ImportOptions = ImportOptions()  # how to read the meter files


class ImportedFleet(NamedTuple):
    """What to tell the user of a finished import."""

    days: int
    summary: list[str]
    warnings: list[str]


def import_fleet(
    source: Path, out: Path, options: TrialOptions, on_file: Progress = lambda done, total: None
) -> ImportedFleet:
    """Writes the fleet folder `out`, whole or not at all. Raises UserError, naming a file in `source`."""
    if not source.is_dir():
        raise BadInput(f"{source}: is not a folder")
    try:
        checked_timezone(options.files.timezone or "UTC")
    except ValueError as error:
        raise BadInput(f"--timezone: {error}") from None
    with writing(out):
        if out.exists() and any(out.iterdir()):
            raise BadInput(f"{out} is not empty, and may hold readings; choose another --out")
        out.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".importing-", dir=out.parent) as scratch:
            (draft := Path(scratch, "fleet")).mkdir()
            try:
                imported = _write_draft(source, draft, options, on_file)
            except UserError as error:
                raise BadInput(_in_terms_of(source, draft, str(error))) from None
            draft.rename(out)
    return imported._replace(warnings=[_in_terms_of(source, draft, each) for each in imported.warnings])


def _in_terms_of(source: Path, draft: Path, message: str) -> str:
    """A message about the draft, as one about the user's files, whose names and row numbers it has kept."""
    message = message.replace(str(draft / "traces.parquet"), f"the meter files in {source}")
    message = re.sub(r" \(its row \d+\)", "", message.replace("traces.parquet runs", "the meter files run"))
    return message.replace(str(draft), str(source))


def _write_draft(source: Path, draft: Path, options: TrialOptions, on_file: Progress) -> ImportedFleet:
    """The draft is checked by the code that reads any fleet, so what is imported can be studied."""
    copied = [path for pattern in COPIED for path in source.glob(pattern) if path.is_file()]
    for path in copied:
        shutil.copyfile(path, draft / path.name)
    state_offsets(draft, zone_named(options.files.timezone))
    if options.files.timezone and not (draft / "fleet.toml").exists():
        write_config(draft / "fleet.toml", FleetSettings(options.files.timezone))
    rows = list(read_rows(source / "sites.csv", NEEDED_COLUMNS))
    (review := InputReview()).columns(source / "sites.csv", NEEDED_COLUMNS, (*KEPT_COLUMNS, *FILE_COLUMNS))
    review.conclude(options.files.insist)  # now, while a misspelt column's default is not yet filled in
    cells, notes = _with_defaults(rows, source / "feeders.csv")
    unshared = {site["site_id"] for site in cells.values() if not site["share_kw"]}
    _write_sites(draft, {n: site | {"share_kw": site["share_kw"] or "0"} for n, site in cells.items()})
    site_ids, listed = read_rosters(draft / "feeders.csv", draft / "sites.csv")
    feeders = [feeder for feeder in listed if feeder.sites]

    candidates = sorted(set(source.rglob("*.[cC][sS][vV]")) - {*copied, source / "sites.csv"})
    paths = meter_paths(source, rows, candidates)
    peaks_kw = {
        site.site_id: options.peak_kw
        or LIKELY_PEAK * max(site.share_kw, site.battery.kw, feeder.cap_kw / len(feeder.sites))
        for feeder in feeders
        for site in feeder.sites
    }
    check_tariff_files(draft)  # before the long wait
    traces = read_traces({each: (paths[each], peaks_kw[each]) for each in site_ids}, options.files, on_file)
    refuse_unused_options(source, traces)
    common = _common_span(list(traces.values()))
    span = _chosen_span(common, options)
    demand_kw, solar_kw = np.stack([trace.during(span) for trace in traces.values()], axis=1)
    write_traces(draft / "traces.parquet", site_ids, span.start, demand_kw, solar_kw)
    warnings = gap_warnings(traces, span) + _other_warnings(feeders, set(candidates) - set(paths.values()))

    # Shares go by all that the files have in common, so that they don't depend on the days that are studied.
    loads_kw = {each: np.subtract(*trace.during(common)) for each, trace in traces.items()}
    shares_kw = {each: kw for feeder in feeders for each, kw in _shares(feeder, unshared, loads_kw).items()}
    for site in cells.values():
        site["share_kw"] = site["share_kw"] or f"{shares_kw[site['site_id']]:.2f}"
    _write_sites(draft, cells)
    warnings += review_fleet(fleet := read_fleet(draft), draft).conclude(options.files.insist)
    # Only after the review, which refuses files that lack too much.
    filled = [trace.with_long_gaps_filled().during(span) for trace in traces.values()]
    write_traces(draft / "traces.parquet", site_ids, span.start, *np.stack(filled, axis=1))
    if not fleet.currency:
        warnings.append(
            "no tariff names a currency, so money will be shown without one. Add a line "
            'such as currency = "EUR" at the top of tariff.toml, or a column `currency` to tariff.csv.'
        )

    summary = [f"{len(site_ids):,} farms, {len(span) / DAY:.0f} days from {when(span.start)}."]
    summary += [_peak_sentence(feeder, loads_kw, common.start) for feeder in feeders]
    if shares_kw:
        least_kw, most_kw = min(shares_kw.values()), max(shares_kw.values())
        summary.append(
            f"Suggested {len(shares_kw):,} shares, of {least_kw:g} to {most_kw:g} kW: see sites.csv."
        )
    notes += gap_notes(traces, span)
    return ImportedFleet(len(span) // DAY, summary + notes + _assumptions(traces), warnings)


def _with_defaults(rows: Sequence[Row], feeders: Path) -> tuple[dict[int, dict[str, str]], list[str]]:
    """Each row's cells by its number, with all but shares filled in; and a sentence on each assumption."""
    feeder_ids = [row.cells["feeder_id"] for row in read_rows(feeders, ("feeder_id",))]
    defaults = {"share_kw": "", **ASSUMED} | ({"feeder_id": feeder_ids[0]} if len(feeder_ids) == 1 else {})
    cells = {}
    for row in rows:
        site = {
            name: row.get(name, str) if text and name in FIGURES else text
            for name, text in row.cells.items()
            if name in KEPT_COLUMNS
        }
        cells[row.number] = site | {name: text for name, text in defaults.items() if not site.get(name)}
    notes = [
        f"Assumed {name} = {text} for {count:,} farms."
        for name, text in ASSUMED.items()
        if (count := sum(not row.cells.get(name) for row in rows))
    ]
    if unstated := sum(not row.cells.get("import_kw") for row in rows):
        notes.append(
            f"Assumed that the connection never limits charging at {unstated:,} farms with no import_kw."
        )
    return cells, notes


def _write_sites(draft: Path, cells: Mapping[int, Mapping[str, str]]) -> None:
    """Writes each site on the row that has its number."""
    if not cells:
        raise bad_cell(draft / "sites.csv", 2, "site_id", "the file lists no site")
    rows = (cells.get(number, {}).values() for number in range(2, max(cells) + 1))
    write_csv(draft / "sites.csv", list(next(iter(cells.values()))), rows)


def _common_span(traces: Sequence[MeterTrace]) -> range:
    """The intervals from the last file's start, or the next whole hour, to the first file's end."""
    late, early = max(traces, key=lambda each: each.first), min(traces, key=lambda each: each.end)
    span = range(late.first + -late.first % 4, early.end)
    if len(span) < LEAST_INTERVALS:
        raise BadInput(
            f"{late.path} starts at {when(late.first)}, and {early.path} ends at {when(early.end)}. A trial "
            f"needs {LEAST_INTERVALS // DAY} days that every file has. Get a longer file, or drop its farm."
        )
    return span


def _chosen_span(common: range, options: TrialOptions) -> range:
    start = interval(options.start.isoformat()) if options.start else common.start
    span = range(start, start + options.days * DAY if options.days else common.stop)
    if span.start < common.start or span.stop > common.stop or len(span) < LEAST_INTERVALS:
        raise BadInput(
            f"--start and --days must choose at least {LEAST_INTERVALS // DAY} days between "
            f"{when(common.start)} and {when(common.stop)}, which is the time that every file has"
        )
    return span


def _shares(feeder: Feeder, unshared: set[str], loads_kw: Mapping[str, Floats]) -> dict[str, float]:
    """Shares for the feeder's sites that have none. What a branch has no room for goes to the others."""
    settled: dict[str, float] = {}
    while True:
        rest = unshared - settled.keys()
        shares_kw = _split(feeder, rest, loads_kw, sum(settled.values()))
        full = []  # each with the part of those shares that it has room for
        for own in map(feeder.on_branch, feeder.branches):
            most = _split(own, rest, loads_kw, sum(settled.get(site.site_id, 0.0) for site in own.sites))
            if (most_kw := sum(most.values())) < (wanted_kw := sum(shares_kw[each] for each in most)):
                full.append((most_kw / wanted_kw, most))
        if not full:
            return settled | shares_kw
        settled |= min(full, key=lambda each: each[0])[1]


def _split(
    feeder: Feeder, unshared: set[str], loads_kw: Mapping[str, Floats], taken_kw: float = 0.0
) -> dict[str, float]:
    """What the listed shares and `taken_kw` leave of one cap, split among its sites that have no share."""
    if not (sites := [site for site in feeder.sites if site.site_id in unshared]):
        return {}
    spare_kw = max(feeder.cap_kw - taken_kw - sum(site.share_kw for site in feeder.sites), 0.0)
    load_kw = np.array([loads_kw[site.site_id] for site in sites])
    shares_kw = suggest_shares(load_kw, np.array([site.battery.kw for site in sites]), spare_kw)
    return {site.site_id: float(kw) for site, kw in zip(sites, shares_kw, strict=True)}


def _peak_sentence(feeder: Feeder, loads_kw: Mapping[str, Floats], first: int) -> str:
    summed_kw = np.nansum([loads_kw[site.site_id] for site in feeder.sites], axis=0)
    return (
        f"Feeder {feeder.feeder_id}: with no batteries, its farms' highest draw in the files is "
        f"{summed_kw.max():,.0f} of {feeder.cap_kw:,g} kW, at {when(first + int(summed_kw.argmax()))}."
    )


def _other_warnings(feeders: Sequence[Feeder], unused: set[Path]) -> list[str]:
    warnings = [
        f"feeder {each.feeder_id} has {len(each.sites)} farms, and a secure sum needs {MIN_SUM}. "
        "Its rounds will be refused."
        for each in feeders
        if len(each.sites) < MIN_SUM
    ]
    if unused:
        warnings.append(f"no row of sites.csv has these files, so they were left out: {_names(unused)}.")
    return warnings


def _assumptions(traces: Mapping[str, MeterTrace]) -> list[str]:
    """Each thing that was assumed in reading a file, with the files that it applies to."""
    paths: dict[str, set[Path]] = {}
    for trace in traces.values():
        for sentence in trace.assumptions:
            paths.setdefault(sentence, set()).add(trace.path)
    return [f"{_names(each)}: {sentence}" for sentence, each in paths.items()]


def _names(paths: set[Path]) -> str:
    names = sorted(path.name for path in paths)
    more = f" and {len(names) - SHOWN_NAMES:,} more" if len(names) > SHOWN_NAMES else ""
    return ", ".join(names[:SHOWN_NAMES]) + more
