"""SunSpec over Modbus TCP: a battery inverter with model 704, a meter, and perhaps a solar inverter."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from msgspec import Struct

from lowmere.core.grid.samples import DeviceSample
from lowmere.devices import sunspec as models
from lowmere.devices.batteries import DriverContext
from lowmere.devices.config import DriverFactory, Host, MeterIndex, ModbusUnit, NoSolar, Port, Sign
from lowmere.devices.modbus import Device, Meter, ModbusClient, Refused
from lowmere.runtime.config import BadConfig

_READ_BACK_S, _READ_BACK_GAP_S = 1.5, 0.25  # A device may take a moment to show what it was told.
_PROOF_W, _PROOF_S = 10.0, 2  # a setpoint that does no harm if it never reverts, and its timer
_PROOF_RETRY_S = 60.0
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
    index: MeterIndex | None = None


class SunSpecConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A [driver] table of the kind "sunspec". Its own address is the battery's."""

    host: Host
    port: Port = 502
    unit: ModbusUnit = 1
    meter: SunSpecMeter = SunSpecMeter()
    solar: ModbusAddress | NoSolar | None = None  # Left out, it counts as a silent inverter.

    def where(self, address: ModbusAddress) -> tuple[str, int, int]:
        """A device's host, port and unit."""
        unit = self.unit if address.unit is None else address.unit
        return address.host or self.host, address.port or self.port, unit


class SunSpecDriver:
    """A `Driver` that runs a battery through model 704, once its revert timer has been seen to stop it."""

    def __init__(self, config: SunSpecConfig, farm: DriverContext) -> None:
        solar = config.solar if isinstance(config.solar, ModbusAddress) else None
        if solar and config.where(solar) == config.where(ModbusAddress()):
            raise BadConfig("`driver.solar` needs a host, port or unit other than the battery's")
        self._config, self._battery_kwh, self._clock = config, farm.site.battery.kwh, farm.clock
        self._connections: dict[tuple[str, int], ModbusClient] = {}
        self._battery = Device("battery", *self._unit_at(ModbusAddress()))
        self._meter = Meter(*self._unit_at(config.meter), config.meter.index)
        self._solar = solar and Device("solar inverter", *self._unit_at(solar))
        self._commanded = False
        self._is_revert_proved, self._next_proof_s = False, -math.inf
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
            solar_w = await measure(self._solar, models.INVERTER_W) if self._solar else math.nan
            grid_w = await measure(self._meter, models.METER_W) * self._config.meter.sign
            charging_w = -await measure(self._battery, models.BATTERY_W)
            percent = await measure(self._battery, models.STORED_PERCENT)
        if percent > 100:
            troubles[self._battery], percent = f"{self._battery.name} says it is {percent:g}% full", math.nan
        stored_kwh = self._battery_kwh * percent / 100
        solar_kw = 0.0 if self._config.solar == "none" else solar_w / 1e3
        return DeviceSample(
            grid_w / 1e3, solar_kw, charging_w / 1e3, stored_kwh, "; ".join(troubles.values())
        )

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        self._commanded, ends_s = True, self._clock.uptime_s() + hold_s
        async with self._modbus_lock:
            try:
                await self._run(-battery_kw * 1e3, ends_s)
            except OSError as error:
                self._is_revert_proved = False  # It may be restarting, with new firmware.
                with suppress(OSError):
                    await self._stop()
                raise OSError(f"{self._battery.name} {error}") from None

    async def set_reserve(self, backup_kwh: float) -> float:
        """Set the battery's minimum reserve, rounded up. Returns the kWh read back, or 0 if it has none."""
        percent = min(100 * backup_kwh / self._battery_kwh, 100.0)
        async with self._modbus_lock:
            for model_id, point in models.RESERVE_PERCENT.items():
                if await self._battery.has(model_id, point):
                    model = await self._battery.model(model_id, point)
                    if not math.isnan(point.value(model)):
                        return self._battery_kwh * await self._write_reserve(model, point, percent) / 100
        return 0.0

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

    async def _write_reserve(self, model: list[int], point: models.Point, percent: float) -> float:
        """The reserve that the battery shows afterwards. One that is already right is not written again."""
        step = point.scale(model)
        wanted = {point: math.ceil(round(percent / step, 6)) * step}
        if not _holds(model, wanted):
            with suppress(Refused):  # It may be read-only, and set high enough by hand.
                await self._battery.write(model, wanted)
                await asyncio.sleep(_READ_BACK_GAP_S)
            model = await self._battery.model(model[0], point)
        return point.value(model) if point.value(model) <= 100 else 0.0

    async def _run(self, setpoint_w: float, ends_s: float) -> None:
        """Ask for power only while the timer is running, so that a crash at any point is safe."""
        controls = await self._controls()
        if math.isnan(models.REVERT_AFTER_S.value(controls) + models.REVERT_LEFT_S.value(controls)):
            raise OSError("has no revert timer in model 704, so it is not run")
        is_counting = models.REVERT_LEFT_S.value(controls) > 0
        has_reverted = models.SETPOINT_W.value(controls) == 0
        is_proved = self._is_revert_proved and _holds(controls, _REVERT_TO_IDLE)
        if not (is_proved and (is_counting or has_reverted)):
            await self._prove_revert(controls)
            is_counting = False
        if (left_s := math.ceil(ends_s - self._clock.uptime_s())) <= 0:
            await self._stop()
            return
        if not is_counting:
            await self._set(controls, 0, left_s)
        await self._set(controls, setpoint_w, left_s)

    async def _prove_revert(self, controls: list[int]) -> None:
        """Let a harmless setpoint run out, and see it revert. Some firmware counts down and does nothing."""
        complaint = "does not revert its setpoint when its timer runs out, so it is not run"
        if self._clock.uptime_s() < self._next_proof_s:
            raise OSError(complaint)
        await self._battery.write(controls, {models.REVERT_W: 0})
        await self._set(controls, 0, _PROOF_S)
        await self._set(controls, max(_PROOF_W, models.SETPOINT_W.scale(controls)), _PROOF_S)
        if not await self._shows(lambda now: _holds(now, _setpoint_points(0)), _PROOF_S + _READ_BACK_S):
            self._next_proof_s = self._clock.uptime_s() + _PROOF_RETRY_S
            raise OSError(complaint)
        self._is_revert_proved = True

    async def _set(self, controls: list[int], setpoint_w: float, hold_s: int) -> None:
        """Write the timer and then the setpoint, and read both back. Either write may restart the timer."""
        await self._battery.write(controls, {models.ENABLED_AFTER_REVERT: 1, models.REVERT_AFTER_S: hold_s})
        await self._battery.write(controls, points := _setpoint_points(setpoint_w))
        if not await self._shows(lambda now: _is_armed(now, hold_s) and _holds(now, points), _READ_BACK_S):
            is_armed = _is_armed(await self._controls(), hold_s)
            raise OSError(
                "does not keep its setpoint"
                if is_armed
                else "does not start its revert timer, so it is not run"
            )

    async def _stop(self) -> None:
        await self._battery.write(await self._controls(), _setpoint_points(0))

    async def _controls(self) -> list[int]:
        return await self._battery.model(models.CONTROLS, up_to=models.SETPOINT_W)

    async def _shows(self, is_right: Callable[[list[int]], bool], within_s: float) -> bool:
        for _ in range(round(within_s / _READ_BACK_GAP_S)):
            if is_right(await self._controls()):
                return True
            await asyncio.sleep(_READ_BACK_GAP_S)
        return False

    def _unit_at(self, address: ModbusAddress) -> tuple[ModbusClient, int]:
        host, port, unit = self._config.where(address)
        return self._connections.setdefault((host, port), ModbusClient(host, port)), unit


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
