"""A simulated feeder's load within each interval, with idle batteries. Both simulators use it.

Traces hold only quarter-hour means, so each site's load is steady. The feeder's meters and its live sum also
see one step in each interval. It comes at a moment drawn from the seed, is as large as the change in the
feeder's load to the next interval, and is shifted so that it adds nothing to the mean.

A gap in a trace is filled from both sides. A real farm with no reading limits its solar, but a gap has no sun
to curtail. So under an export cap the live sum is shown that export, as meters are, and other farms shed it.
"""

import hashlib

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import first_interval_of

STEP_S = 10
STEPS = INTERVAL_S // STEP_S


def seeded(*subject: object) -> np.random.Generator:
    """Random numbers that depend on these words alone, so that no process needs another's state."""
    return np.random.default_rng(
        int.from_bytes(hashlib.sha256(" ".join(map(str, subject)).encode()).digest())
    )


class FeederLoad:
    """One feeder's draw with idle batteries, at any moment of a run."""

    def __init__(
        self, feeder_id: str, seed: int, first_interval: int, mean_kw: Floats, gaps_kw: Floats | float = 0.0
    ) -> None:
        """`mean_kw` and the export in gaps are by interval, from `first_interval`, which begins round 1."""
        self._gaps_kw = np.broadcast_to(gaps_kw, mean_kw.shape).tolist()
        self.first_interval, self._mean_kw = first_interval, mean_kw.tolist()
        self._rise_kw = np.diff(mean_kw, append=mean_kw[-1]).tolist()
        self._rises_at = seeded("load", seed, feeder_id).integers(STEPS, size=len(mean_kw)).tolist()

    def step_kw(self, now_s: float) -> float:
        """How far the load is above the interval's mean. No farm's own meter shows this."""
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        column = interval - self.first_interval
        rises_at = self._rises_at[column]
        return float(self._rise_kw[column] * (rises_at / STEPS - (into_s // STEP_S < rises_at)))

    def unreported_kw(self, now_s: float) -> float:
        """What a live sum of draws is shown besides the farms' reports."""
        return self.step_kw(now_s) - float(self._gaps_kw[int(now_s) // INTERVAL_S - self.first_interval])

    def idle_kw(self, now_s: float) -> float:
        """The whole load, with that step."""
        return float(self._mean_kw[int(now_s) // INTERVAL_S - self.first_interval]) + self.step_kw(now_s)


def feeder_loads(fleet: Fleet, faults: Faults) -> dict[str, FeederLoad]:
    """Each feeder's load, by its id."""
    accounts, first = Accounting(fleet, fleet.rounds * INTERVALS_PER_HOUR), first_interval_of(fleet, 1)
    loads = {}
    for feeder, mean_kw, rows in zip(fleet.feeders, accounts.idle_kw, accounts.rows, strict=True):
        gaps_kw = accounts.gap_export_kw[rows].sum(0) * (feeder.export_cap_kw is not None)
        loads[feeder.feeder_id] = FeederLoad(feeder.feeder_id, faults.seed, first, mean_kw, gaps_kw)
    return loads
