"""How a controller reads its meter and commands its battery: one file for each kind of driver.

The [driver] table of a farm's config names the kind. Another package adds one through an entry point.
"""

from importlib.metadata import entry_points
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import Site
from lowmere.devices.batteries.guard import GuardedDriver
from lowmere.devices.config import DriverFactory, open_device
from lowmere.runtime.clock import Clock

__all__ = ["DeviceSample", "Driver", "DriverContext", "DriverFactory", "ReservingDriver", "open_driver"]

ENTRY_POINT_GROUP = "lowmere.drivers"
_BUILT_IN = {
    "sunspec": f"{__name__}.sunspec:KIND [modbus]",
    "modbus": f"{__name__}.modbus:KIND [modbus]",
    "home_assistant": f"{__name__}.home_assistant:KIND",
    "mqtt": f"{__name__}.mqtt:KIND [mqtt]",
    "trace": f"{__name__}.trace:KIND",
}


class Driver(Protocol):
    """A farm's meter and battery. A method that fails raises OSError, with a sentence for the installer."""

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`. The device must stop by itself after `hold_s`."""

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""


class ReservingDriver(Driver, Protocol):
    """A `Driver` with all the optional methods. `open_driver` stands in for those that one lacks."""

    @property
    def can_curtail(self) -> bool:
        """Whether it is set up for `limit_solar`."""

    @property
    def lacks_solar_timer(self) -> bool:
        """Whether the solar inverter can't go to its fallback by itself, and so is always held there."""

    @property
    def limits_discharge(self) -> bool:
        """Whether the limit on solar is on a hybrid's whole output, and so on its battery's discharge too."""

    @property
    def has_grid_switch(self) -> bool:
        """Whether a charge switches on charging from the grid, which no timer switches off."""

    @property
    def overrides_grid_switch(self) -> bool:
        """Whether a command charges from the grid with that switch off, which binds only the programme."""

    @property
    def has_own_programme(self) -> bool:
        """Whether the battery may run by its own programme, and not stay idle, once a command runs out."""

    @property
    def fixed_timeout_s(self) -> float:
        """For how long the device is known to run on after a command, whatever its `hold_s`; else 0."""

    def allow_grid_charging(self, is_allowed: bool) -> None:
        """With `has_grid_switch`: say whether later commands may switch it on. At first they may."""

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""

    async def stop_battery(self) -> None:
        """Zero the setpoint, and renew no timer. It tries every write, even if one fails."""

    async def read_reserve(self) -> float:
        """The kWh that the device says it keeps; 0 if the driver can't tell without setting it."""

    async def set_reserve(self, backup_kwh: float) -> float:
        """Tell the device never to discharge below `backup_kwh`. Returns the kWh that it says it keeps."""


class DriverContext(NamedTuple):
    """What a driver is told about its farm."""

    site: Site
    folder: Path  # where relative paths in the config start
    shadow: bool  # If so, the driver writes nothing, not even a zero.
    clock: Clock
    true_clock: Clock | None = None  # to date readings by, if `clock` is set ahead for a check
    data_dir: Path | None = None  # where it may keep a file; None in a check


def open_driver(table: dict[str, Any], farm: DriverContext) -> ReservingDriver:
    """The driver that a [driver] table describes. Raises BadConfig, naming the key. It touches no device."""
    added = {each.name: each.value for each in entry_points(group=ENTRY_POINT_GROUP)}
    # A built-in name always wins, so installing a package can't change what runs a battery.
    driver = open_device("driver", table, added | _BUILT_IN, farm)
    return GuardedDriver(driver, farm.shadow, farm.clock, farm.site.overrun_s)
