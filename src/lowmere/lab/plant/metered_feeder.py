"""A metered feeder in a study: all its farms' control steps, its meters and its owner, 5 s at a time."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
from numba.np.unsafe.ndarray import to_fixed_tuple

from lowmere.control.planner import BatteryParams, Targets
from lowmere.control.step import NO_SIGNAL, Bounds, StepInputs, step
from lowmere.control.tracking import ControlSample, new_states
from lowmere.feedback.controller import FeederController
from lowmere.grid.arrays import Floats
from lowmere.grid.time import INTERVAL_S
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS, SignalRow, SimulatedMeters
from lowmere.lab.plant.site import run_battery
from lowmere.protocol.farm.machine import SiteReading
from lowmere.protocol.messages import rounded_down
from lowmere.protocol.signal import LIFE_S

_TARGETS, _BOUNDS, _BATTERY = (len(kind._fields) for kind in (Targets, Bounds, BatteryParams))


def farm_row(inputs: StepInputs, reading: SiteReading, hears: bool) -> list[float]:
    """One farm at the start of an interval, as the flat row that `MeteredFeeder` takes."""
    return [*inputs.targets, *inputs.bounds, *inputs.battery, *reading[:3], hears]


class SteppedInterval(NamedTuple):
    """What one interval did. Arrays are by farm."""

    battery_kw: Floats
    cycled_kw: Floats  # the mean power that went both in and out
    stored_kwh: Floats  # at its end
    signal: SignalRow


class Hardware:
    """A feeder's loads and batteries within an interval: here steady, and prompt. Arrays are by farm."""

    def demand_kw(self, now_s: float, mean_kw: Floats) -> Floats:
        """The demand during the step from `now_s`, given the interval's mean."""
        return mean_kw

    def run(self, setpoint_kw: Floats, load_kw: Floats, batteries: Floats, stored_kwh: Floats) -> Floats:
        """The batteries' kW during that step. Updates `stored_kwh`. `batteries` is kWh and efficiency."""
        power_kw: Floats = _run_batteries(setpoint_kw, load_kw, batteries, stored_kwh)
        return power_kw


class MeteredFeeder:
    """Runs intervals through the real control step and `FeederController`, with no signatures."""

    def __init__(
        self, farms: int, live: FeederController, meters: SimulatedMeters, hardware: Hardware
    ) -> None:
        self._live, self._meters, self._hardware = live, meters, hardware
        self._states = new_states(farms)
        self._setpoint_kw, self._power_kw = np.zeros((2, farms))
        self._level, self._expires_s = NO_SIGNAL, -math.inf
        self._firm_only = False

    def renew_signal(self, now_s: float) -> None:
        """A signal is bound to its round, so the owner sends another straight after each outcome."""
        self._level = NO_SIGNAL
        self._tick(now_s)

    def run_interval(self, interval: int, farm_rows: Sequence[Sequence[float]] | Floats) -> SteppedInterval:
        """`farm_rows` has a `farm_row` for each farm."""
        rows = np.array(farm_rows)
        mean_kw, solar_kw, stored_kwh = rows[:, -4:-1].T.copy()
        bounds, battery = (
            Bounds(*rows.T[_TARGETS:][:_BOUNDS]),
            BatteryParams(*rows.T[_TARGETS + _BOUNDS : -4]),
        )
        batteries = np.array([battery.kwh + bounds.backup_kwh, battery.efficiency])
        firm_rows = rows.copy()  # for a signal that can only withhold
        firm_rows[:, _TARGETS + Bounds._fields.index("bold_kw")] = bounds.firm_kw
        powers_kw, levels = np.empty((STEPS, len(rows))), []
        for index, now_s in enumerate(np.arange(STEPS) * float(STEP_S) + interval * INTERVAL_S):
            level = self._level if now_s < self._expires_s else NO_SIGNAL
            demand_kw = self._hardware.demand_kw(now_s, mean_kw)
            sampled = demand_kw, self._power_kw, stored_kwh
            in_force = firm_rows if self._firm_only else rows
            _step_farms(self._states, in_force, now_s, level, *sampled, self._setpoint_kw)
            self._power_kw = self._hardware.run(
                self._setpoint_kw, demand_kw - solar_kw, batteries, stored_kwh
            )
            added_kw = self._power_kw.sum() + (
                0.0 if demand_kw is mean_kw else np.nansum(demand_kw - mean_kw)
            )
            for meter_id, measured_s, kw in self._meters.read(now_s, float(added_kw)):
                self._live.read(now_s, meter_id, measured_s, kw)
            self._tick(now_s)
            powers_kw[index] = self._power_kw
            levels.append(level)
        in_kw, out_kw = powers_kw.clip(min=0).mean(0), (-powers_kw).clip(min=0).mean(0)
        return SteppedInterval(
            in_kw - out_kw, np.minimum(in_kw, out_kw), stored_kwh, self._meters.row(levels)
        )

    def _tick(self, now_s: float) -> None:
        if sent := self._live.tick(now_s):
            _, level = rounded_down(now_s, sent.level)  # as an owner does
            self._level, self._expires_s = NO_SIGNAL if level is None else level, now_s + LIFE_S
            self._firm_only = sent.firm_only


@numba.njit(cache=True)
def _step_farms(states, rows, now_s, level, demand_kw, power_kw, stored_kwh, setpoint_kw):  # type: ignore[no-untyped-def]
    """One control step of every farm. Updates `setpoint_kw`."""
    for farm in range(len(rows)):
        row = rows[farm]
        battery = BatteryParams(*to_fixed_tuple(row[_TARGETS + _BOUNDS :], _BATTERY))
        _, solar_kw, _, hears = to_fixed_tuple(row[-4:], 4)
        if battery.kw == 0 or np.isnan(demand_kw[farm] - solar_kw):
            setpoint_kw[farm] = 0.0
            continue
        bounds = Bounds(*to_fixed_tuple(row[_TARGETS:], _BOUNDS))
        inputs = StepInputs(Targets(*to_fixed_tuple(row, _TARGETS)), bounds, battery)
        sample = ControlSample(
            now_s, demand_kw[farm], solar_kw, power_kw[farm], setpoint_kw[farm], stored_kwh[farm]
        )
        setpoint_kw[farm] = step(states[farm], sample, inputs, level if hears else NO_SIGNAL)


@numba.njit(cache=True)
def _run_batteries(setpoint_kw, load_kw, batteries, stored_kwh):  # type: ignore[no-untyped-def]
    power_kw = np.zeros(len(setpoint_kw))
    for farm in range(len(power_kw)):
        if setpoint_kw[farm]:
            power_kw[farm], stored_kwh[farm] = run_battery(
                setpoint_kw[farm],
                load_kw[farm],
                stored_kwh[farm],
                batteries[0, farm],
                batteries[1, farm],
                STEP_S,
            )
    return power_kw
