"""A simulated farm's meter and battery."""

from collections.abc import Callable

from lowmere.fleet.folder import HISTORY
from lowmere.grid.arrays import Floats
from lowmere.grid.history import MeterHistory
from lowmere.grid.site import INTERVALS_PER_HOUR, Battery, stored_after
from lowmere.protocol.farm import Dispatch, Reading


class Yard:
    def __init__(self, battery: Battery, first_interval: int, demand_kw: Floats, solar_kw: Floats) -> None:
        self._battery, self._first_interval = battery, first_interval
        self._demand_kw, self._solar_kw = demand_kw, solar_kw
        self._stored_kwh = battery.kwh / 2
        self._columns_metered = HISTORY

    def resume(self, interval: int, stored_kwh: float) -> None:
        self._columns_metered, self._stored_kwh = interval - self._first_interval, stored_kwh

    def give_history(self, history: MeterHistory) -> None:
        span = slice(self._columns_metered - HISTORY, self._columns_metered)
        first = self._first_interval + span.start
        history.record(first, self._demand_kw[span].copy(), self._solar_kw[span].copy())

    def run_hour(self, first: int, dispatch: Callable[[int, Reading], Dispatch]) -> tuple[Dispatch, ...]:
        dispatches = []
        for interval in range(first, first + INTERVALS_PER_HOUR):
            column = interval - self._first_interval
            demand_kw, solar_kw = float(self._demand_kw[column]), float(self._solar_kw[column])
            dispatches.append(dispatch(interval, Reading(demand_kw, solar_kw, self._stored_kwh)))
            self._stored_kwh = stored_after(self._battery, self._stored_kwh, dispatches[-1].battery_kw)
        self._columns_metered = first + INTERVALS_PER_HOUR - self._first_interval
        return tuple(dispatches)
