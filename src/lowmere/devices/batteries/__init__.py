"""How a controller reads its meter and commands its battery: one file for each kind of driver.

The [driver] table of a farm's config names the kind. Another package adds one through an entry point.
"""

import asyncio
import math
from collections.abc import Awaitable
from importlib.metadata import entry_points
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar, cast

from lowmere.core.grid.samples import DeviceSample, SampleWithoutSolar
from lowmere.core.grid.site import Site
from lowmere.devices.config import DriverFactory, open_device
from lowmere.runtime.clock import Clock

__all__ = ["DeviceSample", "Driver", "DriverContext", "DriverFactory", "ReservingDriver", "open_driver"]

ENTRY_POINT_GROUP = "lowmere.drivers"
PATIENCE_S = 10.0
# That a battery with a fixed timeout may take to stop: a grant is used for 25 s, and must be over in 30.
LONGEST_WATCHDOG_S = 5
_BUILT_IN = {
    "sunspec": f"{__name__}.sunspec:KIND [modbus]",
    "modbus": f"{__name__}.modbus:KIND [modbus]",
    "home_assistant": f"{__name__}.home_assistant:KIND",
    "mqtt": f"{__name__}.mqtt:KIND [mqtt]",
    "trace": f"{__name__}.trace:KIND",
}

T = TypeVar("T")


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

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""

    async def set_reserve(self, backup_kwh: float) -> float:
        """Tell the device never to discharge below `backup_kwh`. Returns the kWh that it says it keeps."""


class DriverContext(NamedTuple):
    """What a driver is told about its farm."""

    site: Site
    folder: Path  # where relative paths in the config start
    shadow: bool  # If so, the driver writes nothing, not even a zero.
    clock: Clock


def open_driver(table: dict[str, Any], farm: DriverContext) -> ReservingDriver:
    """The driver that a [driver] table describes. Raises BadConfig, naming the key. It touches no device."""
    added = {each.name: each.value for each in entry_points(group=ENTRY_POINT_GROUP)}
    # A built-in name always wins, so installing a package can't change what runs a battery.
    return _Guarded(open_device("driver", table, added | _BUILT_IN, farm), farm.shadow)


class _Guarded:
    """What holds for any driver, whoever wrote it: it never hangs, and in shadow mode it gets no command."""

    def __init__(self, driver: Driver, shadow: bool) -> None:
        self._driver, self._shadow = driver, shadow
        self.can_curtail = bool(getattr(driver, "can_curtail", False))

    async def read(self) -> DeviceSample:
        sample = await _in_time(self._driver.read())
        # Solar inverters sleep at night, when batteries charge. The meter sees the whole draw without them.
        return SampleWithoutSolar(*sample._replace(solar_kw=0.0)) if math.isnan(sample.solar_kw) else sample

    async def command(self, battery_kw: float, hold_s: float) -> None:
        if not (math.isfinite(battery_kw) and 0 < hold_s < math.inf):
            raise ValueError(f"can't run a battery at {battery_kw} kW for {hold_s} s")
        if not self._shadow:
            await _in_time(self._driver.command(battery_kw, hold_s))

    async def set_reserve(self, backup_kwh: float) -> float:
        if self._shadow or not (set_reserve := getattr(self._driver, "set_reserve", None)):
            return 0.0
        reserve_kwh = float(await _in_time(set_reserve(backup_kwh)))
        return reserve_kwh if math.isfinite(reserve_kwh) else 0.0

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        if not (limit_kw >= 0 and fallback_kw >= 0 and 0 < hold_s < math.inf):
            raise ValueError(f"can't limit solar to {limit_kw} kW for {hold_s} s, and then {fallback_kw} kW")
        if not self.can_curtail:
            raise OSError("the [driver] table sets up no way to curtail it")
        if not self._shadow:
            await _in_time(cast(ReservingDriver, self._driver).limit_solar(limit_kw, fallback_kw, hold_s))

    async def close(self) -> None:
        await _in_time(self._driver.close())


async def _in_time(work: Awaitable[T]) -> T:
    # Not asyncio.timeout: a library that turns a cancellation into an error of its own would defeat it.
    task = asyncio.ensure_future(work)
    try:
        if not (await asyncio.wait([task], timeout=PATIENCE_S))[0]:
            raise TimeoutError(f"the driver got no answer from its devices in {PATIENCE_S:g} s")
        return task.result()
    finally:
        task.cancel()
