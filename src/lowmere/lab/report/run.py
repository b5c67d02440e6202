"""A finished run folder, read back."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from lowmere.clock import INTERVAL_S
from lowmere.errors import UserError
from lowmere.grid.arrays import Floats
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.report.measured import Measured, read_measured
from lowmere.lab.run.folder import named_fleet, read_manifest
from lowmere.lab.run.scenario import first_interval_of


@dataclass(frozen=True, eq=False)
class Run:
    fleet: Fleet
    manifest: dict[str, Any]
    battery_kw: Floats  # site x interval
    cycled_kw: Floats  # likewise: what went both in and out within the interval
    fallback_share: Floats  # of the farms, by interval
    rounds: list[dict[str, Any]]  # the rows of rounds.parquet
    measured: Measured

    @property
    def hours(self) -> int:
        return int(self.battery_kw.shape[1]) // INTERVALS_PER_HOUR

    @property
    def rounds_due(self) -> int:
        return self.hours * len(self.fleet.feeders)

    @property
    def refusals(self) -> list[dict[str, Any]]:
        return [row for row in self.rounds if row["outcome"] == "refused"]


def read_run(path: Path, fleet: Fleet | None = None) -> Run:
    """Without `fleet`, the one that the run names is read."""
    manifest = read_manifest(path)
    if not manifest.get("finished"):
        raise UserError(f"{path} holds a run that did not finish, so it has no results; run it again")
    fleet = fleet or named_fleet(path)
    try:
        dispatch = pq.read_table(path / "dispatch.parquet", read_dictionary=["site_id", "mode"])
        rounds = pq.read_table(path / "rounds.parquet").to_pylist()
    except (OSError, pa.ArrowInvalid) as error:
        raise UserError(f"{path} is damaged: {error}") from None
    battery_kw, cycled_kw, fallback_share = _grids(path, dispatch, fleet)
    measured = read_measured(path, fleet, battery_kw.shape[1])
    return Run(fleet, manifest, battery_kw, cycled_kw, fallback_share, rounds, measured)


def _grids(path: Path, dispatch: pa.Table, fleet: Fleet) -> tuple[Floats, Floats, Floats]:
    site_ids, modes = (dispatch[name].combine_chunks() for name in ("site_id", "mode"))
    names = site_ids.dictionary.to_pylist()
    times_s = dispatch["time"].to_numpy().astype("datetime64[s]").astype(np.int64)
    columns = times_s // INTERVAL_S - first_interval_of(fleet, 1)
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
    fallback = np.array([mode == "fallback" for mode in modes.dictionary.to_pylist()])[
        modes.indices.to_numpy()
    ]
    return battery_kw, cycled_kw, np.bincount(columns, fallback) / len(names)
