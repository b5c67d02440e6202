"""A simulated meter at a feeder's head, spoilt as the faults file says. Both simulators use it."""

import hashlib
import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lowmere.fleet.faults import Faults
from lowmere.fleet.folder import Fleet
from lowmere.grid.arrays import Floats
from lowmere.grid.feeder import Feeder
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.sim.ledger import Ledger
from lowmere.sim.scenario import first_interval_of
from lowmere.timebase import INTERVAL_S

STEP_S = 5
STEPS = INTERVAL_S // STEP_S
METER_ID = "simulated"


class SignalRow(NamedTuple):
    """One interval of a metered feeder, as `signal.parquet` has it."""

    measured_kw: float  # the mean of the meter's readings; NaN if it gave none
    level: float  # the signal's mean level while there was one; NaN if there never was
    signalled: float  # the part of the interval in which there was


class SimulatedMeter:
    """Call `read` at every step, once the batteries have been set for it.

    Traces hold only quarter-hour means, so the meter also sees a step at a random moment, as large as the
    change in load to the next interval, and shifted so that it adds nothing to the mean. Of the faults file's
    `delay_s`, one step is the batteries' own, and the rest is the reading's way to the owner.
    """

    def __init__(self, feeder_id: str, faults: Faults, first_interval: int, load_kw: Floats) -> None:
        """`load_kw` is the feeder's draw with idle batteries, in each interval from that of round 1."""
        self._feeder_id, self._faults = feeder_id, faults
        self._first_interval, self._load_kw = first_interval, load_kw
        self._late_s = STEP_S * max(math.ceil(faults.meter.delay_s / STEP_S) - 1, 0)
        self._on_the_way: deque[tuple[float, float]] = deque()
        self._interval, self._last_kw = -1, math.nan
        self._idle_kw: list[float] = []  # at each step of that interval
        self._gains: list[float] = []
        self._fault: str | None = None
        self._read_kw: list[float] = []  # in that interval

    def read(self, now_s: float, added_kw: float) -> list[tuple[float, float]]:
        """The readings that reach the owner at `now_s`, as (time taken, kW).

        `added_kw` is what the farms draw beyond their traces: as a rule, their batteries' total.
        """
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        if interval != self._interval:
            self._begin(interval)
        kw = (self._idle_kw[into_s // STEP_S] + added_kw) * self._gains[into_s // STEP_S]
        if self._fault != "stuck" or math.isnan(self._last_kw):
            self._last_kw = kw * {"half": 0.5, "reversed": -1.0}.get(self._fault or "", 1.0)
        if self._fault != "silent":
            self._on_the_way.append((now_s, self._last_kw))
            self._read_kw.append(self._last_kw)
        arrived = []
        while self._on_the_way and self._on_the_way[0][0] + self._late_s <= now_s:
            arrived.append(self._on_the_way.popleft())
        return arrived

    def row(self, levels: Sequence[float]) -> SignalRow:
        """The interval just read, given the level that farms held at each step, or NaN where none."""
        held = [level for level in levels if not math.isnan(level)]
        measured_kw, level = (sum(each) / len(each) if each else math.nan for each in (self._read_kw, held))
        return SignalRow(measured_kw, level, len(held) / STEPS)

    def _begin(self, interval: int) -> None:
        column, meter = interval - self._first_interval, self._faults.meter
        seed = hashlib.sha256(f"meter {self._faults.seed} {self._feeder_id} {interval}".encode()).digest()
        rng = np.random.default_rng(int.from_bytes(seed))
        load_kw, next_kw = self._load_kw[[column, min(column + 1, len(self._load_kw) - 1)]]
        step_kw = (next_kw - load_kw) * (np.arange(STEPS) >= rng.integers(STEPS))
        self._idle_kw = (load_kw + step_kw - step_kw.mean()).tolist()
        self._gains = (1 + meter.bias + meter.noise * rng.normal(size=STEPS)).tolist()
        self._read_kw = []
        self._interval, self._fault = interval, self._faults.meter_fault(column // INTERVALS_PER_HOUR + 1)


def simulated_meters(fleet: Fleet, faults: Faults) -> list[tuple[Feeder, SimulatedMeter]]:
    """Each of the fleet's metered feeders, with its meter."""
    if not any(feeder.metered for feeder in fleet.feeders):
        return []
    idle_kw, first = Ledger(fleet, fleet.rounds * INTERVALS_PER_HOUR).idle_kw, first_interval_of(fleet, 1)
    return [
        (feeder, SimulatedMeter(feeder.feeder_id, faults, first, load_kw))
        for feeder, load_kw in zip(fleet.feeders, idle_kw, strict=True)
        if feeder.metered
    ]
