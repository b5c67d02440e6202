"""A finished run folder, read back: its dispatch, its rounds, and what its feeders' meters measured."""

from dataclasses import dataclass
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
from lowmere.lab.run.folder import SIGNAL, fleet_of, read_manifest
from lowmere.lab.run.scenario import first_interval_of
from lowmere.runtime.clock import INTERVAL_S

HOLDS_BACK = 0.99  # a mean level under this withheld charging


@dataclass(frozen=True, eq=False)
class Measured:
    """What the feeders' meters read and their live signals did. Each array is feeder x interval."""

    draw_kw: Floats  # the meter's mean; NaN with no meter, or no readings
    level: Floats  # the signal's mean; NaN where none was sent
    signalled: Floats  # the part of the interval in which one was


class MeterTotals(NamedTuple):
    """One metered feeder's run. Headroom is the cap less the measured mean, where that is positive."""

    measured_hours: float
    peak_over_cap: float | None
    intervals_over_cap: int
    signalled_hours: float
    held_back_hours: float
    unused_kwh: float  # headroom, over all measured intervals
    held_back_unused: float | None  # headroom as a part of the cap, while the signal held charging back


def read_measured(path: Path, fleet: Fleet, intervals: int) -> Measured:
    """The run folder's record of its meters and signals. A run with no meter has none, and is all NaN."""
    draw_kw, level, signalled = np.full((3, len(fleet.feeders), intervals), np.nan)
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
        for grid, name in (draw_kw, "measured_kw"), (level, "level"), (signalled, "signalled"):
            grid[rows, columns] = table[name].cast(pa.float64()).to_numpy()
    signalled = np.nan_to_num(signalled)
    return Measured(draw_kw, np.where(signalled > 0, level, np.nan), signalled)


def totals(measured: Measured, feeder: int, cap_kw: Floats) -> MeterTotals:
    """The totals of the feeder with this number, whose cap in each interval is `cap_kw`."""
    is_known = np.isfinite(measured.draw_kw[feeder])
    draw_kw, cap_kw = measured.draw_kw[feeder, is_known], np.maximum(cap_kw[is_known], 0.01)
    is_held_back = measured.level[feeder] < HOLDS_BACK
    unused_kw, held = (cap_kw - draw_kw).clip(min=0), is_held_back[is_known]
    return MeterTotals(
        measured_hours=len(draw_kw) / INTERVALS_PER_HOUR,
        peak_over_cap=float((draw_kw / cap_kw).max()) if len(draw_kw) else None,
        intervals_over_cap=int((draw_kw > cap_kw).sum()),
        signalled_hours=float(measured.signalled[feeder].sum()) / INTERVALS_PER_HOUR,
        held_back_hours=int(is_held_back.sum()) / INTERVALS_PER_HOUR,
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
    fallback_share: Floats  # of the farms, by interval
    rounds: list[dict[str, Any]]  # the rows of rounds.parquet
    measured: Measured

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
    fleet = fleet or fleet_of(path)
    try:
        dispatch = pq.read_table(path / "dispatch.parquet", read_dictionary=["site_id", "mode"])
        rounds = pq.read_table(path / "rounds.parquet").to_pylist()
    except (OSError, pa.ArrowInvalid) as error:
        raise UserError(f"{path} is damaged: {error}") from None
    battery_kw, cycled_kw, fallback_share = _grids(path, dispatch, fleet)
    measured = read_measured(path, fleet, battery_kw.shape[1])
    return Run(fleet, manifest, battery_kw, cycled_kw, fallback_share, rounds, measured)


def _columns(table: pa.Table, fleet: Fleet) -> NDArray[np.int64]:
    """Each row's interval, counted from the run's first."""
    times_s: NDArray[np.int64] = table["time"].to_numpy().astype("datetime64[s]").astype(np.int64)
    return times_s // INTERVAL_S - first_interval_of(fleet, 1)


def _grids(path: Path, dispatch: pa.Table, fleet: Fleet) -> tuple[Floats, Floats, Floats]:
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
    cycled_kw = np.zeros(battery_kw.shape)
    if "cycled_kw" in dispatch.column_names:
        cycled_kw[rows, columns] = np.nan_to_num(dispatch["cycled_kw"].to_numpy())
    is_fallback = np.array([mode == "fallback" for mode in modes.dictionary.to_pylist()])
    fallback = is_fallback[modes.indices.to_numpy()]
    return battery_kw, cycled_kw, np.bincount(columns, fallback) / len(names)
