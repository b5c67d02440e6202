"""A simulated farm's meter and battery, which its real battery controller steers at every step.

The load is steady within an interval. So that compiled code can step a whole feeder, a site in one interval
is a flat row: the columns below, and then its controller's plan.
"""

import math
from collections.abc import Callable

import numba
import numpy as np
from numba.np.unsafe.ndarray import to_fixed_tuple

from lowmere.core.control.grant import HeardSignal
from lowmere.core.control.meter_validator import HUGE_IMPORT, SiteRatings
from lowmere.core.control.peak_limit import PeakPlanner, RecentDraws
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import Bounds, StepInputs, turn
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.billing import DemandTariff
from lowmere.core.grid.history import KEPT, MeterHistory
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import INTERVALS_PER_HOUR, MAX_RESPONSE_S, Battery, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.farm.battery_controller import BatteryCommand
from lowmere.core.protocol.farm.machine import Clocks, Dispatch, FarmMachine, SiteReading
from lowmere.lab.fleet.faults import Faults
from lowmere.lab.fleet.folder import HISTORY
from lowmere.lab.plant.feeder_load import STEP_S, STEPS
from lowmere.lab.plant.feeder_meter import extra_delay_s

# In kW, kWh and flags. IN and OUT are the battery's mean power each way, as far as the interval has run.
# CURTAILED is the solar that is thrown away now, and SPILT its mean likewise.
# From _COMMANDS on are the last few setpoints, newest first. The battery obeys the one _LAG steps old.
(
    DEMAND,
    SOLAR,
    STORED,
    POWER,
    KWH,
    EFFICIENCY,
    IN,
    OUT,
    IS_BELIEVED,
    CURTAILED,
    SPILT,
    _LIMIT,
    _LAG,
    _COMMANDS,
) = range(14)
# Then whether its history thinks that the meter may be hiding load, and the parts of the plan.
DOUBTED = _COMMANDS + int(MAX_RESPONSE_S) // STEP_S
_RATINGS, _TARGETS, _BOUNDS, _BATTERY, _SIGNAL = (
    len(kind._fields) for kind in (SiteRatings, Targets, Bounds, BatteryParams, HeardSignal)
)
_RATINGS_AT, _TARGETS_AT, _BOUNDS_AT, _BATTERY_AT, ROW_LENGTH = np.cumsum(
    [DOUBTED + 1, _RATINGS, _TARGETS, _BOUNDS, _BATTERY]
).tolist()
# A real meter's last digit moves. Without that, a trace's steady load would be tested as a stuck meter.
# It is far under a watt, so a trace's 0 still reads as 0.
FLICKER_KW = 1e-9


def battery_lag_s(feeder: Feeder, faults: Faults) -> int:
    """How late a feeder's batteries obey. With two meters, the faults file's `delay_s` is in the readings."""
    return 0 if feeder.has_two_meters else min(extra_delay_s(faults), int(MAX_RESPONSE_S) - STEP_S)


class SimulatedSite:
    """A farm's traces, in kW by interval from `first_interval`, and its battery, which obeys `lag_s` late.

    Each interval is run by `plan`, `step_sites` and `end`; or by `step`s and `end`.
    """

    def __init__(
        self, battery: Battery, first_interval: int, demand_kw: Floats, solar_kw: Floats, lag_s: int = 0
    ) -> None:
        self.battery, self._first_interval, self._lag = battery, first_interval, lag_s // STEP_S
        self._demand_kw, self._solar_kw = demand_kw, solar_kw
        self._stored_kwh, self._solar_limit_kw = battery.kwh / 2, math.inf
        self._columns_metered = HISTORY
        self.readings_from = first_interval  # Earlier ones were lost with the farm's disk.
        self._running: tuple[int | None, bool] = (None, True)  # the version, and whether in fallback
        self._hour: list[Dispatch] = []
        self._draws = RecentDraws()  # which a real farm's logbook has
        self.row = np.zeros(DOUBTED)  # of the interval in progress

    def resume(self, interval: int, stored_kwh: float) -> None:
        """Move to the start of `interval`, with this charge."""
        self._columns_metered, self._stored_kwh = interval - self._first_interval, stored_kwh

    def lose_readings(self) -> None:
        """Leave the readings so far out of every history that it gives from now on."""
        self.readings_from, self._draws = self._first_interval + self._columns_metered, RecentDraws()

    def give_history(self, history: MeterHistory) -> None:
        """Record the readings so far in a controller's history."""
        lost = self.readings_from - self._first_interval
        span = slice(max(self._columns_metered - KEPT, lost), self._columns_metered)
        first = self._first_interval + span.start
        history.record(first, self._demand_kw[span].copy(), self._solar_kw[span].copy())

    def give_peaks(self, peaks: PeakPlanner, own_tariff: DemandTariff | None) -> None:
        """Give a controller any demand charges of the site's own, and its draws, now and as they come."""
        peaks.draws, peaks.own_tariff = self._draws, own_tariff

    def reading(self, interval: int) -> SiteReading:
        """The interval's steady load, and the battery's charge at its start."""
        column = interval - self._first_interval
        return SiteReading(float(self._demand_kw[column]), float(self._solar_kw[column]), self._stored_kwh)

    def plan(self, machine: FarmMachine, moment: Clocks, interval: int) -> Floats:
        """Begin an interval, and return its row."""
        machine.battery.observe(interval, reading := self.reading(interval))
        targets, bounds, battery = machine.battery.plan(moment, interval)
        may_hide = machine.battery.history.may_hide_load(interval)
        self.begin(reading, may_hide, *SiteRatings.of(machine.site), *targets, *bounds, *battery)
        self.note_version(machine, moment)
        return self.row

    def step(
        self, machine: FarmMachine, now_s: float, decide: Callable[[DeviceSample], BatteryCommand]
    ) -> None:
        """Give one sample to `decide`, and run the battery until the next. Start with an interval."""
        if not now_s % INTERVAL_S:
            self.begin(self.reading(int(now_s // INTERVAL_S)))
        command = decide(DeviceSample(*_figures(self.row, now_s)))
        machine.battery.response.commanded(now_s, command.setpoint_kw, 2 * STEP_S)
        _obey(self.row, command.setpoint_kw, command.is_tracked)
        _curtail(self.row, math.inf if command.solar_limit_kw is None else command.solar_limit_kw)
        self.note_version(machine, Clocks(now_s, now_s))

    def end(self, machine: FarmMachine, interval: int, row: Floats) -> Dispatch:
        """What the battery did in the interval that left `row`. Its means are filed, if it was believed."""
        self.row, self._solar_limit_kw = row, float(row[_LIMIT])
        demand_kw, solar_kw, stored_kwh, _, _, _, in_kw, out_kw, is_believed = row[:CURTAILED].tolist()
        if not is_believed:
            demand_kw = solar_kw = math.nan
        machine.battery.observe(interval, SiteReading(demand_kw, solar_kw, stored_kwh))
        if machine.battery.planning.peaks.tariff(machine.limits.outlook):
            draw_kw = demand_kw - solar_kw + in_kw - out_kw + row[SPILT]
            self._draws.record(interval, np.array([draw_kw]))
        self.resume(interval + 1, stored_kwh)
        self._hour.append(Dispatch(in_kw - out_kw, *self._running, min(in_kw, out_kw), float(row[SPILT])))
        return self._hour[-1]

    def take_hour(self) -> tuple[Dispatch, ...]:
        """What it did in each interval since the last call; nothing, unless that was a whole hour."""
        hour, self._hour = tuple(self._hour), []
        return hour if len(hour) == INTERVALS_PER_HOUR else ()

    def begin(self, reading: SiteReading, *plan: float) -> None:
        """Make the row of an interval with this reading."""
        hardware = self.row[POWER], self.battery.kwh, self.battery.efficiency
        commands = self._lag, *self.row[_COMMANDS:DOUBTED].tolist()
        self.row = np.array([*reading[:3], *hardware, 0, 0, 0, 0, 0, math.inf, *commands, *plan], float)
        if self._solar_limit_kw < reading.solar_kw:
            self.row[CURTAILED] = reading.solar_kw - self._solar_limit_kw
        self._running = None, True

    def note_version(self, machine: FarmMachine, moment: Clocks) -> None:
        """Note the version that it runs. An interval counts as in fallback only if all of it was."""
        is_in_fallback = machine.limits.in_fallback(moment) or machine.limits.is_under_unchecked_cut(moment)
        if not is_in_fallback or self._running[1]:
            self._running = machine.limits.running_version(moment), is_in_fallback


def warm_up_sites() -> None:
    """Compile a site's `step`, so that forked farms share one copy."""
    row = np.ones(ROW_LENGTH)
    _obey(row, _figures(row, 0.0)[0], True)
    _curtail(row, 0.0)


@numba.njit(cache=True)
def step_sites(states, rows, signals, now_s, is_linked, is_draw):  # type: ignore[no-untyped-def]
    """One step of every site, given its controller's state and the `HeardSignal` that it holds.

    It returns the kW that batteries and curtailment add, and each farm's report to the live sum: the draw
    or the battery's power in its sample. That is NaN if the farm has no link, or no sound reading.
    """
    total_kw, reports_kw = 0.0, np.full(len(rows), np.nan)
    for site in range(len(rows)):
        state, row, heard = states[site], rows[site], to_fixed_tuple(signals[site], _SIGNAL)
        inputs = StepInputs(
            Targets(*to_fixed_tuple(row[_TARGETS_AT:], _TARGETS)),
            Bounds(*to_fixed_tuple(row[_BOUNDS_AT:], _BOUNDS)),
            BatteryParams(*to_fixed_tuple(row[_BATTERY_AT:], _BATTERY)),
        )
        figures, ratings = _figures(row, now_s), SiteRatings(*to_fixed_tuple(row[_RATINGS_AT:], _RATINGS))
        signal = HeardSignal(*(heard[:-4] + (heard[-4] != 0,) + heard[-3:]))  # noqa: RUF005
        verdict = turn(state, (now_s, now_s), figures, ratings, inputs, signal)
        _obey(row, state.setpoint_kw, verdict <= HUGE_IMPORT)
        _curtail(row, state.solar_limit_kw)
        total_kw += row[POWER] + row[CURTAILED]
        if is_linked[site] and verdict <= HUGE_IMPORT:
            reports_kw[site] = figures[0] if is_draw else state.shown_kw
    return total_kw, reports_kw


@numba.njit(cache=True)
def _figures(row, now_s):  # type: ignore[no-untyped-def]
    """What the site's devices report: the meter's, the solar's and the battery's kW, and the stored kWh."""
    solar_kw = row[SOLAR] - row[CURTAILED]
    grid_kw = row[DEMAND] - solar_kw + row[POWER] + FLICKER_KW * (int(now_s) // STEP_S % 2)
    return grid_kw, solar_kw, row[POWER], row[STORED]


@numba.njit(cache=True)
def _curtail(row, limit_kw):  # type: ignore[no-untyped-def]
    row[_LIMIT], row[CURTAILED] = limit_kw, row[SOLAR] - limit_kw if row[SOLAR] > limit_kw else 0.0
    row[SPILT] += row[CURTAILED] / STEPS


@numba.njit(cache=True)
def _obey(row, setpoint_kw, is_believed):  # type: ignore[no-untyped-def]
    for age in range(int(row[_LAG]), 0, -1):
        row[_COMMANDS + age] = row[_COMMANDS + age - 1]
    row[_COMMANDS], row[IS_BELIEVED] = setpoint_kw, is_believed
    setpoint_kw, load_kw = row[_COMMANDS + int(row[_LAG])], row[DEMAND] - row[SOLAR]
    load_kw = 0.0 if np.isnan(load_kw) else load_kw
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
