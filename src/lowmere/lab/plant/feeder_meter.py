"""The simulated meters of a feeder or a branch, spoilt as the faults file says. Both simulators use them."""

import math
from collections import deque
from dataclasses import dataclass, field

from lowmere.core.grid.site import INTERVALS_PER_HOUR, Branch, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.plant.feeder_load import STEP_S, STEPS, FeederLoad, seeded

GAINS = {"half": 0.5, "reversed": -1.0, "low": 0.85, "lost_phase": 2 / 3, "high": 9.0}  # by failure


def meter_names(feeder: Feeder, branch: Branch | None = None) -> tuple[str, ...]:
    """The ids of a simulated branch's meters, or of its feeder's, which has none unless it is metered."""
    if branch:
        return tuple(f"{branch.branch_id}/{number + 1}" for number in range(branch.meters))
    return tuple(f"simulated-{number + 1}" for number in range(feeder.meters * feeder.metered))


def extra_delay_s(faults: Faults) -> int:
    """The faults file's `delay_s` in whole steps, less the one step that batteries always take."""
    return STEP_S * max(math.ceil(faults.meter.delay_s / STEP_S) - 1, 0)


@dataclass
class _MeterModel:
    """One meter, in the interval in progress."""

    meter_id: str
    last_kw: float = math.nan
    fault: str | None = None
    gains: list[float] = field(default_factory=list)  # at each step


class SimulatedMeters:
    """One feeder's meters. Call `read` at every step, once the batteries have been set for it."""

    def __init__(
        self, feeder: Feeder, faults: Faults, load: FeederLoad, branch: Branch | None = None
    ) -> None:
        self._place = f"{feeder.feeder_id}/{branch.branch_id}" if branch else feeder.feeder_id
        self._faults, self._load, self._is_at_head = faults, load, not branch
        self._meters = [_MeterModel(name) for name in meter_names(feeder, branch)]
        self._transit_s = extra_delay_s(faults)  # of a reading, on its way to the owner
        self._on_the_way: deque[tuple[str, float, float]] = deque()
        self._interval = -1

    def read(self, now_s: float, added_kw: float) -> list[tuple[str, float, float]]:
        """The readings that arrive at `now_s`, as (meter id, time taken, kW).

        `added_kw` is what the farms draw beyond their traces: as a rule, their batteries' total. On a branch
        it is all that they draw.
        """
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        if interval != self._interval:
            self._begin(interval)
        true_kw = self._is_at_head * self._load.idle_kw(now_s) + added_kw
        for meter in self._meters:
            if meter.fault != "stuck" or math.isnan(meter.last_kw):
                meter.last_kw = true_kw * meter.gains[into_s // STEP_S]
            if meter.fault != "silent":
                self._on_the_way.append((meter.meter_id, now_s, meter.last_kw))
        arrived = []
        while self._on_the_way and self._on_the_way[0][1] + self._transit_s <= now_s:
            arrived.append(self._on_the_way.popleft())
        return arrived

    def _begin(self, interval: int) -> None:
        self._interval, errors = interval, self._faults.meter
        round = (interval - self._load.first_interval) // INTERVALS_PER_HOUR + 1
        rng = seeded("meter", self._faults.seed, self._place, interval)
        for index, meter in enumerate(self._meters):
            meter.fault = self._faults.meter_fault(round, index)
            gains = 1 + errors.bias + errors.noise * rng.normal(size=STEPS)
            meter.gains = (GAINS.get(meter.fault or "", 1.0) * gains).tolist()
