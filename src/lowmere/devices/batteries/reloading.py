"""Drivers turn a percentage into kWh, so a farm whose battery is changed on the roster needs a new one."""

import contextlib
from collections.abc import Callable

from lowmere.core.grid.site import Site
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.devices.batteries import DeviceSample, ReservingDriver
from lowmere.devices.batteries.guard import stop_battery


class ReloadingDriver:
    """A `Driver` that opens its inner driver again whenever the farm's battery changes."""

    def __init__(self, driver_for: Callable[[Site], ReservingDriver], machine: FarmMachine) -> None:
        self._driver_for, self._machine = driver_for, machine
        self._site, self._driver = machine.site, driver_for(machine.site)
        self.reads_solar = getattr(self._driver, "reads_solar", True)  # or is told that there is none
        self.fixed_timeout_s = getattr(self._driver, "fixed_timeout_s", 0.0)
        self.has_undated_meter = getattr(self._driver, "has_undated_meter", False)

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        return await (await self._current()).read()

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        await self._driver.command(battery_kw, hold_s)

    async def stop_battery(self) -> None:
        """Zero the setpoint, and renew no timer."""
        await stop_battery(self._driver)

    async def set_reserve(self, backup_kwh: float) -> float:
        """Tell the device never to discharge below `backup_kwh`. Returns the kWh that it says it keeps."""
        return await (await self._current()).set_reserve(backup_kwh)

    async def read_reserve(self) -> float:
        """The kWh that the device says it keeps; 0 if the driver can't tell without setting it."""
        driver = await self._current()
        return await driver.read_reserve() if hasattr(driver, "read_reserve") else 0.0

    @property
    def can_curtail(self) -> bool:
        """Whether it is set up for `limit_solar`."""
        return getattr(self._driver, "can_curtail", False)

    @property
    def lacks_solar_timer(self) -> bool:
        """Whether the solar inverter can't go to its fallback by itself, and so is always held there."""
        return getattr(self._driver, "lacks_solar_timer", False)

    @property
    def has_own_programme(self) -> bool:
        """Whether the battery may run by its own programme, and not stay idle, once a command runs out."""
        return getattr(self._driver, "has_own_programme", False)

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""
        await self._driver.limit_solar(limit_kw, fallback_kw, hold_s)

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        await self._driver.close()

    async def _current(self) -> ReservingDriver:
        site = self._machine.site
        if (site.battery, site.overrun_s) != (self._site.battery, self._site.overrun_s):
            with contextlib.suppress(OSError):  # The battery then stops by itself.
                await self._driver.close()
            self._site, self._driver = site, self._driver_for(site)
        return self._driver
