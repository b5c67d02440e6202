"""A finished run folder, read back: its dispatch, its rounds, and what its feeders' meters measured."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting, Powers
from lowmere.lab.run.folder import (
    SIGNAL,
    another_fleet,
    checked_fleet,
    fleet_of,
    is_older,
    read_manifest,
    stored_operations,
)
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import OperatorActionLog
from lowmere.runtime.clock import INTERVAL_S

THROUGHOUT = 0.75  # of an interval
FORMAT_1_HOLDS_BACK = 0.99  # A run of 0.4.1 stored a mean level, and under this it withheld charging.
_RESERVE_COLUMN = re.compile(r"reserve_(\w+_kw)")


@dataclass(frozen=True, eq=False)
class Measured:
    """What the feeders' owners measured and signalled. Each array is feeder x interval, NaN if unrecorded."""

    draw_kw: Floats  # the mean of the meters' readings, or of the live sum
    signalled: Floats  # the part of the interval in which a signal was sent
    held_back: Floats  # and in which it held charging back
    cut: Floats  # the mean part of the charging that it took back
    increment_kw: Floats  # the sum of its increments
    reserves_kw: dict[str, Floats]  # by name


class MeterTotals(NamedTuple):
    """One feeder's measured run. Headroom is the cap less the measured mean, where that is positive."""

    measured_hours: float
    peak_over_cap: float | None
    intervals_over_cap: int
    signalled_hours: float
    held_back_hours: float
    unused_kwh: float  # headroom, over all measured intervals
    held_back_unused: float | None  # headroom as a part of the cap, in intervals held back throughout


def read_measured(path: Path, fleet: Fleet, intervals: int) -> Measured:
    """The run folder's record of its readings and signals."""
    shape = len(fleet.feeders), intervals
    grids = defaultdict[str, Floats](lambda: np.full(shape, np.nan))
    if (path / SIGNAL).exists():
        try:
            table = pq.read_table(path / SIGNAL)
        except (OSError, pa.ArrowInvalid) as error:
            raise UserError(f"{path / SIGNAL} is damaged: {error}") from None
        numbers = {feeder.feeder_id: number for number, feeder in enumerate(fleet.feeders)}
        rows = np.array([numbers.get(each, -1) for each in table["feeder_id"].to_pylist()], int)
        columns = _columns(table, fleet)
        if ((rows < 0) | (columns < 0) | (columns >= intervals)).any():
            raise UserError(f"{path / SIGNAL} is not of this run: the feeders or the dates differ")
        for name in set(table.column_names) - {"feeder_id", "time"}:
            grids[name][rows, columns] = table[name].cast(pa.float64()).to_numpy()
    if "level" in grids and "held_back" not in grids:
        grids["held_back"] = ((grids["signalled"] > 0) & (grids["level"] < FORMAT_1_HOLDS_BACK)).astype(float)
    reserves_kw = {
        found[1]: grids[name] for name in sorted(grids) if (found := _RESERVE_COLUMN.fullmatch(name))
    }
    if reserves_kw:  # The live sum steered, and the owner's draw has the losses in it.
        part = np.array([[each.losses / (1 + each.losses)] for each in fleet.feeders])
        is_summed = np.isfinite(next(iter(reserves_kw.values())))
        reserves_kw["losses_kw"] = np.where(is_summed, part * np.abs(grids["measured_kw"]), np.nan)
    return Measured(
        grids["measured_kw"],
        grids["signalled"],
        grids["held_back"],
        grids["cut"],
        grids["increment_kw"],
        reserves_kw,
    )


def totals(measured: Measured, feeder: int, cap_kw: Floats) -> MeterTotals:
    """The totals of the feeder with this number, whose cap in each interval is `cap_kw`."""
    is_known = np.isfinite(measured.draw_kw[feeder])
    draw_kw, cap_kw = measured.draw_kw[feeder, is_known], np.maximum(cap_kw[is_known], 0.01)
    # An interval's mean draw says nothing about a few seconds of it, so only whole intervals count.
    unused_kw, held = (cap_kw - draw_kw).clip(min=0), measured.held_back[feeder, is_known] >= THROUGHOUT
    return MeterTotals(
        measured_hours=len(draw_kw) / INTERVALS_PER_HOUR,
        peak_over_cap=float((draw_kw / cap_kw).max()) if len(draw_kw) else None,
        intervals_over_cap=int((draw_kw > cap_kw).sum()),
        signalled_hours=float(np.nansum(measured.signalled[feeder])) / INTERVALS_PER_HOUR,
        held_back_hours=float(np.nansum(measured.held_back[feeder])) / INTERVALS_PER_HOUR,
        unused_kwh=float(unused_kw.sum()) / INTERVALS_PER_HOUR,
        held_back_unused=float(unused_kw[held].sum() / cap_kw[held].sum()) if held.any() else None,
    )


@dataclass(frozen=True, eq=False)
class Run:
    """A finished run's results, with its fleet."""

    fleet: Fleet
    manifest: dict[str, Any]
    battery_kw: Floats  # site x interval
    cycled_kw: Floats  # likewise: what went both in and out within the interval
    curtailed_kw: Floats  # likewise: the solar that was thrown away
    fallback_share: Floats  # of the farms, by interval
    rounds: list[dict[str, Any]]  # the rows of rounds.parquet
    measured: Measured
    operations: OperatorActionLog

    @property
    def powers(self) -> Powers:
        """Its dispatch."""
        return Powers(self.battery_kw, self.cycled_kw, self.curtailed_kw)

    def accounts(self) -> Accounting:
        """Its loads and prices, and its caps as the operator left them."""
        return Accounting(self.fleet, self.battery_kw.shape[1], self.operations)

    @property
    def hours(self) -> int:
        """The run's length."""
        return int(self.battery_kw.shape[1]) // INTERVALS_PER_HOUR

    @property
    def rounds_due(self) -> int:
        """How many rounds should have been decided: one an hour on each feeder."""
        return self.hours * len(self.fleet.feeders)

    @property
    def refusals(self) -> list[dict[str, Any]]:
        """The rows of the rounds that were refused."""
        return [row for row in self.rounds if row["outcome"] == "refused"]


def read_run(path: Path, fleet: Fleet | None = None) -> Run:
    """The run in a folder, on `fleet` or else the one that it names. Raises UserError."""
    manifest = read_manifest(path)
    if not manifest.get("finished"):
        raise UserError(f"{path} holds a run that did not finish, so it has no results; run it again")
    fleet = checked_fleet(path, fleet) if fleet else fleet_of(path)
    try:
        dispatch = pq.read_table(path / "dispatch.parquet", read_dictionary=["site_id", "mode"])
        rounds = pq.read_table(path / "rounds.parquet").to_pylist()
    except (OSError, pa.ArrowInvalid) as error:
        raise UserError(f"{path} is damaged: {error}") from None
    battery_kw, cycled_kw, curtailed_kw, fallback_share = _grids(path, dispatch, fleet)
    measured = read_measured(path, fleet, battery_kw.shape[1])
    run = Run(
        fleet,
        manifest,
        battery_kw,
        cycled_kw,
        curtailed_kw,
        fallback_share,
        rounds,
        measured,
        stored_operations(path),
    )
    if (is_older(manifest) or not manifest.get("fleet_sha256")) and not _gives_summary(run):
        raise another_fleet(path, fleet)
    return run


def _gives_summary(run: Run) -> bool:
    """Whether its fleet gives a run's peak and saving, which stand in for a digest that it lacks.

    A fleet that was made in Python has none, since writing it to a folder may round its figures.
    """
    summary, powers = run.manifest["summary"], run.powers
    accounts = Accounting(run.fleet, run.battery_kw.shape[1]) if is_older(run.manifest) else run.accounts()
    is_close = partial(math.isclose, rel_tol=1e-5, abs_tol=1e-4)
    # Earlier releases valued curtailed sun as sold.
    savings = accounts.savings(powers), accounts.savings_if_all_sun_were_sold(powers)
    peak = accounts.over_cap(accounts.draw_kw(powers.added_kw)).max()
    return is_close(peak, summary["peak_over_cap"]) and any(
        is_close(each.sum(), summary["saving"]) for each in savings
    )


def _columns(table: pa.Table, fleet: Fleet) -> NDArray[np.int64]:
    """Each row's interval, counted from the run's first."""
    times_s: NDArray[np.int64] = table["time"].to_numpy().astype("datetime64[s]").astype(np.int64)
    return times_s // INTERVAL_S - first_interval_of(fleet, 1)


def _grids(path: Path, dispatch: pa.Table, fleet: Fleet) -> tuple[Floats, Floats, Floats, Floats]:
    site_ids, modes = (dispatch[name].combine_chunks() for name in ("site_id", "mode"))
    names = site_ids.dictionary.to_pylist()
    columns = _columns(dispatch, fleet)
    intervals = int(columns.max()) + 1
    if (
        set(names) != set(fleet.site_ids)
        or columns.min() != 0
        or intervals > fleet.rounds * INTERVALS_PER_HOUR
    ):
        raise UserError(f"{path} was not run on this fleet: the sites or the dates differ")
    rows = np.array([fleet.row(name) for name in names])[site_ids.indices.to_numpy()]
    battery_kw = np.full((len(names), intervals), np.nan)
    battery_kw[rows, columns] = dispatch["battery_kw"].to_numpy()
    if np.isnan(battery_kw).any():
        raise UserError(f"{path} is damaged: dispatch.parquet has gaps")
    cycled_kw, curtailed_kw = np.zeros((2, *battery_kw.shape))
    for name, kw in ("cycled_kw", cycled_kw), ("curtailed_kw", curtailed_kw):
        if name in dispatch.column_names:
            kw[rows, columns] = np.nan_to_num(dispatch[name].to_numpy())
    is_fallback = np.array([mode == "fallback" for mode in modes.dictionary.to_pylist()])
    fallback = is_fallback[modes.indices.to_numpy()]
    return battery_kw, cycled_kw, curtailed_kw, np.bincount(columns, fallback) / len(names)
