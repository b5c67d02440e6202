"""A metered feeder in a study: all its farms' control steps, its meter and its owner, 5 s at a time."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
from numba.np.unsafe.ndarray import to_fixed_tuple

from lowmere.control.planner import BatteryParams, Targets
from lowmere.control.realtime import NO_SIGNAL, Bounds, StepInputs, step
from lowmere.control.tracking import Sample, new_states
from lowmere.grid.arrays import Floats
from lowmere.protocol.farm import Reading
from lowmere.protocol.live import LiveLoop
from lowmere.protocol.signal import LIFE_S
from lowmere.sim.feeder_meter import METER_ID, STEP_S, STEPS, SignalRow, SimulatedMeter
from lowmere.sim.yard import run_battery
from lowmere.timebase import INTERVAL_S

_TARGETS, _BOUNDS, _BATTERY = (len(kind._fields) for kind in (Targets, Bounds, BatteryParams))


def farm_row(inputs: StepInputs, reading: Reading, hears: bool) -> list[float]:
    """One farm at the start of an interval, as the flat row that `MeteredFeeder` takes."""
    return [*inputs.targets, *inputs.bounds, *inputs.battery, *reading[:3], hears]


class Stepped(NamedTuple):
    """What one interval did. Arrays are by farm."""

    battery_kw: Floats
    cycled_kw: Floats  # the mean power that went both in and out
    stored_kwh: Floats  # at its end
    signal: SignalRow


class MeteredFeeder:
    """Runs intervals through the real control step and the real `LiveLoop`. Only signatures are left out."""

    def __init__(self, farms: int, live: LiveLoop, meter: SimulatedMeter) -> None:
        self._live, self._meter = live, meter
        self._states, self._power_kw = new_states(farms), np.zeros(farms)
        self._level, self._expires_s = NO_SIGNAL, -math.inf

    def renew_signal(self, now_s: float) -> None:
        """A signal is bound to its round, so the owner sends another straight after each outcome."""
        self._level = NO_SIGNAL
        self._tick(now_s)

    def run_interval(self, interval: int, farm_rows: Sequence[Sequence[float]] | Floats) -> Stepped:
        """`farm_rows` has a `farm_row` for each farm."""
        rows = np.array(farm_rows)
        stored_kwh, flows_kw, levels = rows[:, -2].copy(), np.zeros((2, len(rows))), []
        for now_s in np.arange(STEPS) * float(STEP_S) + interval * INTERVAL_S:
            level = self._level if now_s < self._expires_s else NO_SIGNAL
            battery_kw = _step_farms(self._states, rows, now_s, level, self._power_kw, stored_kwh, flows_kw)
            for measured_s, kw in self._meter.read(now_s, battery_kw):
                self._live.read(now_s, METER_ID, measured_s, kw)
            self._tick(now_s)
            levels.append(level)
        in_kw, out_kw = flows_kw / STEPS
        return Stepped(in_kw - out_kw, np.minimum(in_kw, out_kw), stored_kwh, self._meter.row(levels))

    def _tick(self, now_s: float) -> None:
        if sent := self._live.tick(now_s):
            self._level, self._expires_s = NO_SIGNAL if sent.level is None else sent.level, now_s + LIFE_S


@numba.njit(cache=True)
def _step_farms(states, rows, now_s, level, power_kw, stored_kwh, flows_kw):  # type: ignore[no-untyped-def]
    """One step of every farm. Updates the last three arguments, and returns the batteries' total kW."""
    total_kw = 0.0
    for farm in range(len(rows)):
        row = rows[farm]
        battery = BatteryParams(*to_fixed_tuple(row[_TARGETS + _BOUNDS :], _BATTERY))
        demand_kw, solar_kw, _, hears = to_fixed_tuple(row[-4:], 4)
        if battery.kw == 0 or np.isnan(demand_kw - solar_kw):
            power_kw[farm] = 0.0
            continue
        bounds = Bounds(*to_fixed_tuple(row[_TARGETS:], _BOUNDS))
        inputs = StepInputs(Targets(*to_fixed_tuple(row, _TARGETS)), bounds, battery)
        sample = Sample(now_s, demand_kw, solar_kw, power_kw[farm], power_kw[farm], stored_kwh[farm])
        setpoint_kw = step(states[farm], sample, inputs, level if hears else NO_SIGNAL)
        kwh = battery.kwh + bounds.backup_kwh
        power_kw[farm], stored_kwh[farm] = run_battery(
            setpoint_kw, demand_kw - solar_kw, stored_kwh[farm], kwh, battery.efficiency, STEP_S
        )
        flows_kw[0 if power_kw[farm] > 0 else 1, farm] += abs(power_kw[farm])
        total_kw += power_kw[farm]
    return total_kw
