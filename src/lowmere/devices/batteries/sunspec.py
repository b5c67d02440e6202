"""SunSpec over Modbus TCP: a battery inverter with model 704, a meter, and perhaps a solar inverter."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from msgspec import Struct

from lowmere.core.grid.samples import DeviceSample
from lowmere.devices import sunspec as models
from lowmere.devices.batteries import DriverContext
from lowmere.devices.config import DriverFactory, Host, ModbusUnit, Port, Sign
from lowmere.devices.modbus import Device, ModbusClient
from lowmere.runtime.config import BadConfig

_READ_BACKS, _READ_BACK_GAP_S = 5, 0.3  # A device may take a moment to show what it was told.
# When the timer runs out, control stays on, at 0 W. Left to its own programme, a battery might charge.
_REVERT_TO_IDLE = {models.REVERT_W: 0.0, models.ENABLED_AFTER_REVERT: 1}


class ModbusAddress(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a device is. What is left out is as for the battery."""

    host: Host | None = None
    port: Port | None = None
    unit: ModbusUnit | None = None


class SunSpecMeter(ModbusAddress, frozen=True):
    """Where the farm's meter is, and which way it counts."""

    sign: Sign = 1


class SunSpecConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A [driver] table of the kind "sunspec". Its own address is the battery's."""

    host: Host
    port: Port = 502
    unit: ModbusUnit = 1
    meter: SunSpecMeter = SunSpecMeter()
    # Given, the farm records its sun apart from its demand, so the design event can take the sun away; that
    # gain was not measured. Off by default, since not every farm has panels, and solar then counts as 0. Give
    # it wherever there are any. journal/a-silent-solar-inverter.md has the harm of counting sun as 0.
    solar: ModbusAddress | None = None

    def where(self, address: ModbusAddress) -> tuple[str, int, int]:
        """A device's host, port and unit."""
        unit = self.unit if address.unit is None else address.unit
        return address.host or self.host, address.port or self.port, unit


class SunSpecDriver:
    """A `Driver` that runs a battery through model 704, and only while its revert timer is seen to run."""

    def __init__(self, config: SunSpecConfig, farm: DriverContext) -> None:
        if config.solar and config.where(config.solar) == config.where(ModbusAddress()):
            raise BadConfig("`driver.solar` needs a host, port or unit other than the battery's")
        self._config, self._battery_kwh = config, farm.site.battery.kwh
        self._connections: dict[tuple[str, int], ModbusClient] = {}
        self._battery = self._device("battery", ModbusAddress())
        self._meter = self._device("meter", config.meter)
        self._solar = config.solar and self._device("solar inverter", config.solar)
        self._commanded = False
        self._modbus_lock = asyncio.Lock()

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        troubles: dict[Device, str] = {}

        async def measure(device: Device, points: dict[int, models.Point]) -> float:
            try:
                return math.nan if device in troubles else await device.measure(points)
            except OSError as error:
                troubles[device] = f"{device.name} {error}"
                return math.nan

        async with self._modbus_lock:
            # The meter and the battery's power come one after the other, as the load is their difference.
            solar_w = await measure(self._solar, models.INVERTER_W) if self._solar else 0.0
            grid_w = await measure(self._meter, models.METER_W) * self._config.meter.sign
            charging_w = -await measure(self._battery, models.BATTERY_W)
            percent = await measure(self._battery, models.STORED_PERCENT)
        if percent > 100:
            troubles[self._battery], percent = f"{self._battery.name} says it is {percent:g}% full", math.nan
        stored_kwh = self._battery_kwh * percent / 100
        return DeviceSample(
            grid_w / 1e3, solar_w / 1e3, charging_w / 1e3, stored_kwh, "; ".join(troubles.values())
        )

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        self._commanded = True
        async with self._modbus_lock:
            try:
                await self._run(-battery_kw * 1e3, math.ceil(hold_s))
            except OSError as error:
                with suppress(OSError):
                    await self._stop()
                raise OSError(f"{self._battery.name} {error}") from None

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        try:
            if self._commanded:
                async with self._modbus_lock:
                    await self._stop()
        except OSError as error:
            raise OSError(f"{self._battery.name} {error}") from None
        finally:
            for connection in self._connections.values():
                connection.close()

    async def _run(self, setpoint_w: float, hold_s: int) -> None:
        """Arm the revert timer, and only then write the setpoint, so that a crash at any point is safe."""
        controls = await self._controls()
        if math.isnan(models.REVERT_AFTER_S.value(controls) + models.REVERT_LEFT_S.value(controls)):
            raise OSError("has no revert timer in model 704, so it is not run")
        timer = {models.ENABLED_AFTER_REVERT: 1.0, models.REVERT_AFTER_S: hold_s}
        if not _is_armed(controls, hold_s):
            await self._battery.write(controls, {models.REVERT_W: 0})
            await self._battery.write(controls, timer)
            await self._battery.write(controls, _setpoint_points(0))
            await self._read_back(
                lambda now: _is_armed(now, hold_s), "does not start its revert timer, so it is not run"
            )
        elif not _holds(controls, timer):
            await self._battery.write(controls, timer)
        await self._battery.write(controls, _setpoint_points(setpoint_w))
        await self._read_back(
            lambda now: _is_armed(now, hold_s) and _holds(now, _setpoint_points(setpoint_w)),
            "does not keep its setpoint",
        )

    async def _stop(self) -> None:
        await self._battery.write(await self._controls(), _setpoint_points(0))

    async def _controls(self) -> list[int]:
        return await self._battery.model(models.CONTROLS, up_to=models.SETPOINT_W)

    async def _read_back(self, is_right: Callable[[list[int]], bool], otherwise: str) -> None:
        for _ in range(_READ_BACKS):
            if is_right(await self._controls()):
                return
            await asyncio.sleep(_READ_BACK_GAP_S)
        raise OSError(otherwise)

    def _device(self, role: str, address: ModbusAddress) -> Device:
        host, port, unit = self._config.where(address)
        return Device(role, self._connections.setdefault((host, port), ModbusClient(host, port)), unit)


def _setpoint_points(setpoint_w: float) -> dict[models.Point, float]:
    """The points to write for a setpoint. Some devices restart the timer only if the enable is with it."""
    return {models.ENABLED: 1, models.IN_WATTS: 1, models.SETPOINT_W: setpoint_w}


def _is_armed(controls: list[int], hold_s: int) -> bool:
    """Whether the revert timer is running, and will idle the battery within `hold_s`.

    It goes by the time left, since some devices take a revert time and never count it down.
    """
    longest_s = models.REVERT_AFTER_S.value(controls)
    return 0 < models.REVERT_LEFT_S.value(controls) <= longest_s <= hold_s and _holds(
        controls, _REVERT_TO_IDLE
    )


def _holds(controls: list[int], values: dict[models.Point, float]) -> bool:
    return all(point.held(controls) == point.registers(value, controls) for point, value in values.items())


KIND = DriverFactory(SunSpecConfig, SunSpecDriver)
