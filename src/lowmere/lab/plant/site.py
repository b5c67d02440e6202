"""A simulated farm's meter and battery, which its real battery controller steers every 5 s.

The load is steady within an interval, and the battery is prompt. So that compiled code can step one farm or a
whole feeder, a site in one interval is a flat row: the columns below, and then its controller's plan.
"""

import math
from collections.abc import Callable

import numba
import numpy as np
from numba.np.unsafe.ndarray import to_fixed_tuple

from lowmere.core.control.meter_validator import HUGE_IMPORT, SiteRatings
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import NO_SIGNAL, Bounds, StepInputs, turn
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import KEPT, MeterHistory
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Battery
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.farm.battery_controller import BatteryCommand
from lowmere.core.protocol.farm.machine import Clocks, Dispatch, FarmMachine, SiteReading
from lowmere.lab.fleet.folder import HISTORY
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS

# In kW, kWh and flags. IN and OUT are the battery's mean power each way, as far as the interval has run.
DEMAND, SOLAR, STORED, POWER, KWH, EFFICIENCY, IN, OUT, IS_BELIEVED, HEARS, _PLAN = range(11)
_RATINGS, _TARGETS, _BOUNDS, _BATTERY = (
    len(kind._fields) for kind in (SiteRatings, Targets, Bounds, BatteryParams)
)
_COLUMNS = _PLAN + _RATINGS + _TARGETS + _BOUNDS + _BATTERY
# A real meter's last digit moves. Without that, a trace's steady load would be tested as a stuck meter.
FLICKER_KW = 1e-9


class SimulatedSite:
    """A farm's traces, in kW by interval from `first_interval`, and its battery.

    Each interval is run by `run_alone`; or by `plan`, `step_sites` and `end`; or by `step`s and `end`.
    """

    def __init__(self, battery: Battery, first_interval: int, demand_kw: Floats, solar_kw: Floats) -> None:
        self._battery, self._first_interval = battery, first_interval
        self._demand_kw, self._solar_kw = demand_kw, solar_kw
        self._stored_kwh, self._power_kw = battery.kwh / 2, 0.0
        self._columns_metered = HISTORY
        self.readings_from = first_interval  # Earlier ones were lost with the farm's disk.
        self._running: tuple[int | None, bool] = (None, True)  # the version, and whether in fallback
        self._hour: list[Dispatch] = []
        self.row = np.zeros(_PLAN)  # of the interval in progress

    def resume(self, interval: int, stored_kwh: float) -> None:
        """Move to the start of `interval`, with this charge."""
        self._columns_metered, self._stored_kwh = interval - self._first_interval, stored_kwh

    def lose_readings(self) -> None:
        """Leave the readings so far out of every history that it gives from now on."""
        self.readings_from = self._first_interval + self._columns_metered

    def give_history(self, history: MeterHistory) -> None:
        """Record the readings so far in a controller's history."""
        lost = self.readings_from - self._first_interval
        span = slice(max(self._columns_metered - KEPT, lost), self._columns_metered)
        first = self._first_interval + span.start
        history.record(first, self._demand_kw[span].copy(), self._solar_kw[span].copy())

    def reading(self, interval: int) -> SiteReading:
        """The interval's steady load, and the battery's charge at its start."""
        column = interval - self._first_interval
        return SiteReading(float(self._demand_kw[column]), float(self._solar_kw[column]), self._stored_kwh)

    def plan(self, machine: FarmMachine, moment: Clocks, interval: int, is_blind: bool = False) -> Floats:
        """Begin an interval, and return its row. A farm that `is_blind` gets no readings."""
        reading = SiteReading(math.nan, math.nan, self._stored_kwh) if is_blind else self.reading(interval)
        machine.battery.observe(interval, reading)
        targets, bounds, battery = machine.battery.plan(moment, interval)
        self.begin(reading, *SiteRatings.of(machine.site), *targets, *bounds, *battery)
        self.note_version(machine, moment)
        return self.row

    def run_alone(
        self, machine: FarmMachine, moment: Clocks, interval: int, is_blind: bool = False
    ) -> Floats:
        """The battery's kW at each step of an interval with no live signal. Call `end` afterwards."""
        row = self.plan(machine, moment, interval, is_blind)
        powers_kw: Floats = _run_alone(machine.battery.control_state, row, float(interval * INTERVAL_S))
        return powers_kw

    def step(
        self, machine: FarmMachine, now_s: float, decide: Callable[[DeviceSample], BatteryCommand]
    ) -> None:
        """Give one sample to `decide`, and run the battery until the next. Start with an interval."""
        if not now_s % INTERVAL_S:
            self.begin(self.reading(int(now_s // INTERVAL_S)))
        command = decide(DeviceSample(*_figures(self.row, now_s)))
        machine.battery.response.commanded(now_s, command.setpoint_kw, 2 * STEP_S)
        _obey(self.row, command.setpoint_kw, command.is_tracked)
        self.note_version(machine, Clocks(now_s, now_s))

    def end(self, machine: FarmMachine, interval: int, row: Floats) -> Dispatch:
        """What the battery did in the interval that left `row`. Its means are filed, if it was believed."""
        demand_kw, solar_kw, stored_kwh, self._power_kw, _, _, in_kw, out_kw, is_believed = row[
            :HEARS
        ].tolist()
        if not is_believed:
            demand_kw = solar_kw = math.nan
        machine.battery.observe(interval, SiteReading(demand_kw, solar_kw, stored_kwh, in_kw - out_kw))
        self.resume(interval + 1, stored_kwh)
        self._hour.append(Dispatch(in_kw - out_kw, *self._running, cycled_kw=min(in_kw, out_kw)))
        return self._hour[-1]

    def take_hour(self) -> tuple[Dispatch, ...]:
        """What it did in each interval since the last call; nothing, unless that was a whole hour."""
        hour, self._hour = tuple(self._hour), []
        return hour if len(hour) == INTERVALS_PER_HOUR else ()

    def begin(self, reading: SiteReading, *plan: float) -> None:
        """Make the row of an interval with this reading."""
        hardware = self._power_kw, self._battery.kwh, self._battery.efficiency
        self.row, self._running = np.array([*reading[:3], *hardware, 0, 0, 0, 0, *plan], float), (None, True)

    def note_version(self, machine: FarmMachine, moment: Clocks) -> None:
        """Note the version that it runs. An interval counts as in fallback only if all of it was."""
        if not (is_in_fallback := machine.limits.in_fallback(moment)) or self._running[1]:
            self._running = machine.limits.running_version(moment), is_in_fallback


def warm_up_sites() -> None:
    """Compile a site's steps, so that forked farms share one copy."""
    row = np.ones(_COLUMNS)
    _run_alone(new_states(1)[0], row, 0.0)
    _obey(row, _figures(row, 0.0)[0], True)


# These three are not cached: numba would keep an old `turn` inside them after its own file had changed.
@numba.njit
def step_sites(states, rows, now_s, level, firm_only):  # type: ignore[no-untyped-def]
    """One step of every site, given their controllers' states. Returns the batteries' total kW."""
    for site in range(len(rows)):
        _step(states[site], rows[site], now_s, level if rows[site, HEARS] else NO_SIGNAL, firm_only)
    return rows[:, POWER].sum()


@numba.njit
def _run_alone(state, row, first_s):  # type: ignore[no-untyped-def]
    powers_kw = np.empty(STEPS)
    for index in range(STEPS):
        _step(state, row, first_s + index * STEP_S, NO_SIGNAL, False)
        powers_kw[index] = row[POWER]
    return powers_kw


@numba.njit
def _step(state, row, now_s, level, firm_only):  # type: ignore[no-untyped-def]
    plan = to_fixed_tuple(row, _COLUMNS)[_PLAN:]
    ratings, rest = SiteRatings(*plan[:_RATINGS]), plan[_RATINGS:]
    targets, rest = Targets(*rest[:_TARGETS]), rest[_TARGETS:]
    inputs = StepInputs(targets, Bounds(*rest[:_BOUNDS]), BatteryParams(*rest[_BOUNDS:]))
    verdict = turn(state, (now_s, now_s), _figures(row, now_s), ratings, inputs, level, firm_only)
    _obey(row, state.setpoint_kw, verdict <= HUGE_IMPORT)


@numba.njit(cache=True)
def _figures(row, now_s):  # type: ignore[no-untyped-def]
    """What the site's devices report: the meter's, the solar's and the battery's kW, and the stored kWh."""
    grid_kw = row[DEMAND] - row[SOLAR] + row[POWER] + FLICKER_KW * (int(now_s) // STEP_S % 2)
    return grid_kw, row[SOLAR], row[POWER], row[STORED]


@numba.njit(cache=True)
def _obey(row, setpoint_kw, is_believed):  # type: ignore[no-untyped-def]
    load_kw, row[IS_BELIEVED] = row[DEMAND] - row[SOLAR] if setpoint_kw else 0.0, is_believed
    row[POWER], row[STORED] = run_battery(
        setpoint_kw, load_kw, row[STORED], row[KWH], row[EFFICIENCY], STEP_S
    )
    row[IN if row[POWER] > 0 else OUT] += abs(row[POWER]) / STEPS


@numba.njit(cache=True)
def run_battery(setpoint_kw, load_kw, stored_kwh, kwh, efficiency, seconds):  # type: ignore[no-untyped-def]
    """The kW that a battery really gives for so many seconds, and its charge afterwards.

    It stops at full and at empty, and never discharges into the grid.
    """
    hours = seconds / 3600
    if setpoint_kw > 0:
        power_kw = min(setpoint_kw, max(kwh - stored_kwh, 0.0) / efficiency / hours)
        return power_kw, stored_kwh + power_kw * efficiency * hours
    power_kw = max(setpoint_kw, -max(min(load_kw, stored_kwh * efficiency / hours), 0.0))
    return power_kw, stored_kwh + power_kw / efficiency * hours
