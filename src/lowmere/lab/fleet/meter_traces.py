"""Finding each farm's meter file for `lowmere fleet import`, and reading it as a trace."""

import os
import re
import unicodedata
from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import STUCK
from lowmere.core.grid.plausibility import when
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.farm.meter_files.means import read_meter_file, tell_apart
from lowmere.farm.meter_files.rows import ImportOptions
from lowmere.runtime.pool import process_pool
from lowmere.runtime.tables.cells import BadInput, Row

MANY_GAPS = 0.05  # of a farm's quarter-hours
MOST_YEARS = 10  # that a file may span
# A meter at the grid connection shows no demand while the farm exports, and a controller takes that for a
# dead meter. So this part of the export is added to both demand and solar, which leaves the draw as it was.
SOLAR_USED = 0.5
BYTES_A_CORE = 2**21  # of meter files, which take about a second to read

Progress = Callable[[int, int], None]  # is told how many files have been read, and of how many


class MeterTrace(NamedTuple):
    """One meter file's readings, and what was assumed in reading it."""

    path: Path
    first: int  # interval
    kw: Floats  # demand and solar, by interval from `first`; NaN in a gap
    assumptions: tuple[str, ...]
    unfit: tuple[str, ...]  # the options that it was read without

    @property
    def end(self) -> int:
        """The interval after its last reading."""
        return self.first + int(self.kw.shape[1])

    def during(self, span: range) -> Floats:
        """Demand and solar in these intervals, which it must span."""
        return self.kw[:, span.start - self.first : span.stop - self.first]

    def with_long_gaps_filled(self) -> "MeterTrace":
        """Each is filled from the same time of the nearest days. A study draws a line across any other."""
        is_missing, kw = np.isnan(self.kw[0] + self.kw[1]), self.kw.copy()
        gap = np.cumsum(~is_missing)
        is_long = is_missing & (np.bincount(gap, is_missing)[gap] > INTERVALS_PER_HOUR)
        for slot in range(DAY):
            seen, days = np.flatnonzero(~is_missing[slot::DAY]), np.flatnonzero(is_long[slot::DAY])
            for by_day_kw in kw[:, slot::DAY] if len(seen) else ():
                by_day_kw[days] = np.interp(days, seen, by_day_kw[seen])
        return self._replace(kw=kw)


def meter_paths(source: Path, rows: Sequence[Row], candidates: Sequence[Path]) -> dict[str, Path]:
    """Each site's file: the one that its row names, or has its MPRN in its name, or is named after it."""
    owners: dict[Path, Row] = {}
    for row in rows:
        if name := row.cells.get("meter_file"):
            column, wanted = "meter_file", f"the file {name}"
            found = [source / name] if (source / name).is_file() else []
        elif mprn := re.sub(r"\.0$|[\s.,]", "", row.cells.get("mprn", "")):  # as a spreadsheet may write it
            column, wanted = "mprn", f"one CSV file with {mprn} in its name"
            found = [path for path in candidates if mprn in path.stem.replace("-", "_").split("_")]
        else:
            column, wanted = "site_id", f"one file named {row.cells['site_id']}.csv"
            found = [path for path in candidates if path.stem == row.cells["site_id"]]
            found = found or [
                path for path in candidates if _folded(path.stem) == _folded(row.cells["site_id"])
            ]
        if len(found) != 1:
            names = " and ".join(map(str, found[:3])) or "none"
            raise row.bad(
                column, f"expected {wanted} in {source}, and found {names}. A column meter_file can name it."
            )
        if (other := owners.setdefault(found[0], row)) is not row:
            raise row.bad(column, f"{found[0]} is already the file of row {other.number}")
    return {row.cells["site_id"]: path for path, row in owners.items()}


def _folded(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()


def read_traces(
    files: Mapping[str, tuple[Path, float]], options: ImportOptions, on_file: Progress
) -> dict[str, MeterTrace]:
    """Each site's `read_trace`, given its file and peak, on all cores. The first bad file raises."""
    paths, peaks_kw = zip(*files.values(), strict=True)
    cores = min(len(os.sched_getaffinity(0)), sum(path.stat().st_size for path in paths) // BYTES_A_CORE + 1)
    traces = {}
    with process_pool(cores, "fork") if cores > 1 else nullcontext() as pool:
        found = (pool.map if pool else map)(partial(read_trace, options=options), paths, peaks_kw)
        for site_id, trace in zip(files, found, strict=True):
            traces[site_id] = trace
            if pool:
                on_file(len(traces), len(files))
    return traces


def read_trace(path: Path, peak_kw: float, options: ImportOptions) -> MeterTrace:
    """A file's readings. Raises UserError for anything doubtful, such as a row above `peak_kw`."""
    found = read_meter_file(path, options, peak_kw, are_shared=True)
    if not found.readings:
        raise BadInput(f"{path}: has no readings")
    intervals, first, last = np.array(list(found.readings)), min(found.readings), max(found.readings)
    if last - first > MOST_YEARS * 366 * DAY:
        raise BadInput(
            f"{path}: runs from {when(first)} to {when(last)}; expected at most {MOST_YEARS} years"
        )
    kw = np.full((2, last + 1 - first), np.nan)
    kw[:, intervals - first] = np.array(list(found.readings.values())).T
    assumptions = ["each row was read as dated by its end."] * found.stamped_at_end
    if (only_exports := (kw[0] == 0) & (kw[1] > 0)).any():
        used_kw = np.where(only_exports, SOLAR_USED * kw[1], 0.0)
        tell_apart(used_kw, np.full(len(used_kw), found.step_s))
        kw += used_kw
        assumptions.append("demand is not known while the farm exports, but its draw is exact.")
    assumptions += [f"read without {option}, which does not fit." for option in found.unfit]
    assumptions += filter(None, [found.ignored])
    return MeterTrace(path, first, kw, tuple(assumptions), found.unfit)


def refuse_unused_options(source: Path, traces: Mapping[str, MeterTrace]) -> None:
    """Raises BadInput for an option that fits no file. The time zone is also the fleet's, so it has a use."""
    if unused := set.intersection(*(set(trace.unfit) for trace in traces.values())) - {"--timezone"}:
        raise BadInput(f"{source}: {min(unused)} fits none of its meter files; correct it, or drop it")


def gap_notes(traces: Mapping[str, MeterTrace], span: range) -> list[str]:
    """A sentence on the quarter-hours that have no reading, if there are any."""
    gaps = {trace.path: np.flatnonzero(np.isnan(trace.during(span)[0])) for trace in traces.values()}
    if not (counts := {path: len(each) for path, each in gaps.items() if len(each)}):
        return []
    worst = max(counts, key=counts.__getitem__)
    return [
        f"Quarter-hours with no reading: {sum(counts.values()):,}, in {len(counts):,} of the files. "
        f"{worst.name} lacks {counts[worst]:,}, the first at {when(span.start + int(gaps[worst][0]))}. "
        "A gap of over an hour is filled from the same time of the nearest days."
    ]


def gap_warnings(traces: Mapping[str, MeterTrace], span: range) -> list[str]:
    """A warning for each file with many missing or frozen readings. Raises BadInput if one has none."""
    warnings = []
    for trace in traces.values():
        demand_kw = trace.during(span)[0]
        if (missing := np.isnan(demand_kw).mean()) == 1:
            raise BadInput(f"{trace.path}: has no readings from {when(span.start)} to {when(span.stop)}")
        if missing > MANY_GAPS:
            warnings.append(f"{trace.path}: {missing:.0%} of its readings are missing, and are guessed.")
        is_flat = np.ptp(sliding_window_view(demand_kw, STUCK), axis=1) == 0
        if (demand_kw == 0).mean() + is_flat.mean() > MANY_GAPS:
            warnings.append(
                f"{trace.path}: its demand is often zero, or the same for an hour. A "
                "controller takes that for a meter fault, so the trial will understate the saving."
            )
    return warnings
