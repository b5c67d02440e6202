"""A simulated farm's meter and battery."""

from collections.abc import Callable

from lowmere.battery.physics import INTERVALS_PER_HOUR, Battery, stored_after
from lowmere.battery.pilot import Pilot
from lowmere.battery.policy import Floats
from lowmere.fleet.folder import HISTORY
from lowmere.protocol.farm import Dispatch, Reading


class Yard:
    def __init__(self, battery: Battery, first_interval: int, demand_kw: Floats, solar_kw: Floats) -> None:
        self._battery, self._first_interval = battery, first_interval
        self._demand_kw, self._solar_kw = demand_kw, solar_kw
        self._stored_kwh = battery.kwh / 2

    def give_history(self, pilot: Pilot) -> None:
        pilot.recall(self._first_interval, self._demand_kw[:HISTORY].copy(), self._solar_kw[:HISTORY].copy())

    def run_hour(self, first: int, dispatch: Callable[[int, Reading], Dispatch]) -> tuple[Dispatch, ...]:
        dispatches = []
        for interval in range(first, first + INTERVALS_PER_HOUR):
            column = interval - self._first_interval
            demand_kw, solar_kw = float(self._demand_kw[column]), float(self._solar_kw[column])
            dispatches.append(dispatch(interval, Reading(demand_kw, solar_kw, self._stored_kwh)))
            self._stored_kwh = stored_after(self._battery, self._stored_kwh, dispatches[-1].battery_kw)
        return tuple(dispatches)
