"""Drivers turn a percentage into kWh, so a farm whose battery is changed on the roster needs a new one."""

import contextlib
from collections.abc import Callable
from typing import Any

from lowmere.core.grid.site import Site
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.devices.batteries import DeviceSample, ReservingDriver
from lowmere.devices.batteries.guard import TRAITS, stop_battery


class ReloadingDriver:
    """A `ReservingDriver` that opens its inner driver again whenever the farm's listing changes.

    It starts with the driver for farm.toml's figures, and keeps the last that opened. So a listing that the
    driver refuses is a `trouble`, and the farm stays connected to hear it corrected.
    """

    def __init__(self, driver_for: Callable[[Site], ReservingDriver], machine: FarmMachine) -> None:
        self._driver_for, self._machine = driver_for, machine
        self._opened_for = self._tried_for = machine.trust.installed
        self._driver = driver_for(self._opened_for)
        self.trouble = ""  # why no driver opens for the present listing

    def __getattr__(self, name: str) -> Any:
        """The inner driver's traits, such as `can_curtail`."""
        if name not in TRAITS:
            raise AttributeError(name)
        return getattr(self._driver, name, TRAITS[name])

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        return await (await self._current()).read()

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        await self._driver.command(battery_kw, hold_s)

    def allow_grid_charging(self, is_allowed: bool) -> None:
        """Say whether later commands may switch on charging from the grid."""
        if self.has_grid_switch:
            self._driver.allow_grid_charging(is_allowed)

    async def stop_battery(self) -> None:
        """Zero the setpoint, and renew no timer."""
        await stop_battery(self._driver)

    async def set_reserve(self, backup_kwh: float) -> float:
        """Tell the device never to discharge below `backup_kwh`. Returns the kWh that it says it keeps."""
        driver = await self._current()
        if self.trouble:  # It would turn the kWh into a percentage of another battery.
            raise OSError(self.trouble)
        return await driver.set_reserve(backup_kwh)

    async def read_reserve(self) -> float:
        """The kWh that the device says it keeps; 0 if the driver can't tell without setting it."""
        driver = await self._current()
        return await driver.read_reserve() if hasattr(driver, "read_reserve") else 0.0

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""
        await self._driver.limit_solar(limit_kw, fallback_kw, hold_s)

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        await self._driver.close()

    async def _current(self) -> ReservingDriver:
        if (site := self._machine.site) == self._tried_for and not self.trouble:
            return self._driver
        self._tried_for, self.trouble = site, ""
        try:
            driver = self._driver_for(site)
        except Exception as error:  # A driver may be anyone's.
            self.trouble = f"it is idle, since its driver refuses the co-op's listing: {error}"
            return self._driver
        if (site.battery, site.overrun_s) != (self._opened_for.battery, self._opened_for.overrun_s):
            with contextlib.suppress(Exception):  # The battery then stops by itself.
                await self._driver.close()
            self._opened_for, self._driver = site, driver
        return self._driver
