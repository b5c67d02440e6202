"""A simulated farm's meter and battery."""

from collections.abc import Callable

import numba

from lowmere.grid.arrays import Floats
from lowmere.grid.history import KEPT, MeterHistory
from lowmere.grid.site import INTERVALS_PER_HOUR, Battery, stored_after
from lowmere.lab.fleet.folder import HISTORY
from lowmere.protocol.farm.machine import Dispatch, SiteReading


class SimulatedSite:
    """A farm's traces, in kW by interval from `first_interval`, and its battery's charge."""

    def __init__(self, battery: Battery, first_interval: int, demand_kw: Floats, solar_kw: Floats) -> None:
        self._battery, self._first_interval = battery, first_interval
        self._demand_kw, self._solar_kw = demand_kw, solar_kw
        self._stored_kwh = battery.kwh / 2
        self._columns_metered = HISTORY

    def resume(self, interval: int, stored_kwh: float) -> None:
        """Move to the start of `interval`, with this charge."""
        self._columns_metered, self._stored_kwh = interval - self._first_interval, stored_kwh

    def give_history(self, history: MeterHistory) -> None:
        """Record the readings so far in a controller's history."""
        span = slice(max(self._columns_metered - KEPT, 0), self._columns_metered)
        first = self._first_interval + span.start
        history.record(first, self._demand_kw[span].copy(), self._solar_kw[span].copy())

    def reading(self, interval: int) -> SiteReading:
        """The interval's steady load, and the battery's present charge."""
        column = interval - self._first_interval
        return SiteReading(float(self._demand_kw[column]), float(self._solar_kw[column]), self._stored_kwh)

    def run_hour(self, first: int, dispatch: Callable[[int, SiteReading], Dispatch]) -> tuple[Dispatch, ...]:
        """An hour on a feeder with no meter, where one control step lasts a whole interval."""
        dispatches = []
        for interval in range(first, first + INTERVALS_PER_HOUR):
            dispatches.append(dispatch(interval, self.reading(interval)))
            self.resume(
                interval + 1, stored_after(self._battery, self._stored_kwh, dispatches[-1].battery_kw)
            )
        return tuple(dispatches)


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
