"""The simulated meters at a feeder's head, spoilt as the faults file says. Both simulators use them."""

import hashlib
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import first_interval_of

STEP_S = 5
STEPS = INTERVAL_S // STEP_S
GAINS = {"half": 0.5, "reversed": -1.0, "low": 0.85, "lost_phase": 2 / 3, "high": 9.0}  # by failure


def meter_names(feeder: Feeder) -> tuple[str, ...]:
    """The ids of a simulated feeder's meters."""
    return tuple(f"simulated-{number + 1}" for number in range(feeder.meters))


class SignalRow(NamedTuple):
    """One interval of a metered feeder, as `signal.parquet` has it."""

    measured_kw: float  # the highest of the meters' mean readings; NaN if they gave none
    level: float  # the signal's mean level while there was one; NaN if there never was
    signalled: float  # the part of the interval in which there was


@dataclass
class _MeterModel:
    """One meter, in the interval in progress."""

    meter_id: str
    last_kw: float = math.nan
    fault: str | None = None
    gains: list[float] = field(default_factory=list)  # at each step
    read_kw: list[float] = field(default_factory=list)


class SimulatedMeters:
    """One feeder's meters. Call `read` at every step, once the batteries have been set for it.

    Traces hold only quarter-hour means, so the meters also see a step at a random moment, as large as the
    change in load to the next interval, and shifted so that it adds nothing to the mean. Of the faults file's
    `delay_s`, one step is the batteries' own, and the rest is the reading's way to the owner.
    """

    def __init__(self, feeder: Feeder, faults: Faults, first_interval: int, load_kw: Floats) -> None:
        """`load_kw` is the feeder's draw with idle batteries, in each interval from that of round 1."""
        self._feeder_id, self._faults = feeder.feeder_id, faults
        self._meters = [_MeterModel(name) for name in meter_names(feeder)]
        self._first_interval, self._load_kw = first_interval, load_kw
        self._late_s = STEP_S * max(math.ceil(faults.meter.delay_s / STEP_S) - 1, 0)
        self._on_the_way: deque[tuple[str, float, float]] = deque()
        self._interval = -1
        self.true_kw = math.nan  # the feeder's draw at the last step, with no error
        self._idle_kw: list[float] = []  # at each step of that interval

    def read(self, now_s: float, added_kw: float) -> list[tuple[str, float, float]]:
        """The readings that reach the owner at `now_s`, as (meter id, time taken, kW).

        `added_kw` is what the farms draw beyond their traces: as a rule, their batteries' total.
        """
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        if interval != self._interval:
            self._begin(interval)
        self.true_kw = true_kw = self._idle_kw[into_s // STEP_S] + added_kw
        for meter in self._meters:
            if meter.fault != "stuck" or math.isnan(meter.last_kw):
                meter.last_kw = true_kw * meter.gains[into_s // STEP_S]
            if meter.fault != "silent":
                self._on_the_way.append((meter.meter_id, now_s, meter.last_kw))
                meter.read_kw.append(meter.last_kw)
        arrived = []
        while self._on_the_way and self._on_the_way[0][1] + self._late_s <= now_s:
            arrived.append(self._on_the_way.popleft())
        return arrived

    def row(self, levels: Sequence[float]) -> SignalRow:
        """The interval just read, given the level that farms held at each step, or NaN where none."""
        held = [level for level in levels if not math.isnan(level)]
        means_kw = (sum(each.read_kw) / len(each.read_kw) for each in self._meters if each.read_kw)
        level = sum(held) / len(held) if held else math.nan
        return SignalRow(max(means_kw, default=math.nan), level, len(held) / STEPS)

    def _begin(self, interval: int) -> None:
        column, errors = interval - self._first_interval, self._faults.meter
        seed = hashlib.sha256(f"meter {self._faults.seed} {self._feeder_id} {interval}".encode()).digest()
        rng = np.random.default_rng(int.from_bytes(seed))
        load_kw, next_kw = self._load_kw[[column, min(column + 1, len(self._load_kw) - 1)]]
        step_kw = (next_kw - load_kw) * (np.arange(STEPS) >= rng.integers(STEPS))
        self._idle_kw = (load_kw + step_kw - step_kw.mean()).tolist()
        self._interval = interval
        for index, meter in enumerate(self._meters):
            meter.fault, meter.read_kw = self._faults.meter_fault(column // INTERVALS_PER_HOUR + 1, index), []
            gains = 1 + errors.bias + errors.noise * rng.normal(size=STEPS)
            meter.gains = (GAINS.get(meter.fault or "", 1.0) * gains).tolist()


def simulated_meters(fleet: Fleet, faults: Faults) -> list[tuple[Feeder, SimulatedMeters]]:
    """Each of the fleet's metered feeders, with its meters."""
    if not any(feeder.metered for feeder in fleet.feeders):
        return []
    idle_kw, first = Accounting(fleet, fleet.rounds * INTERVALS_PER_HOUR).idle_kw, first_interval_of(fleet, 1)
    return [
        (feeder, SimulatedMeters(feeder, faults, first, load_kw))
        for feeder, load_kw in zip(fleet.feeders, idle_kw, strict=True)
        if feeder.metered
    ]
