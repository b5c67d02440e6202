"""What a run's feeder meters measured and its live signals did, from signal.parquet."""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from lowmere.clock import INTERVAL_S
from lowmere.errors import UserError
from lowmere.grid.arrays import Floats
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.folder import SIGNAL
from lowmere.lab.run.scenario import first_interval_of

HOLDS_BACK = 0.99  # a mean level under this withheld charging


@dataclass(frozen=True, eq=False)
class Measured:
    """Each array is feeder x interval."""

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
        times_s = table["time"].to_numpy().astype("datetime64[s]").astype(np.int64)
        columns = times_s // INTERVAL_S - first_interval_of(fleet, 1)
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
