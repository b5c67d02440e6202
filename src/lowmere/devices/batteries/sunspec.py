"""SunSpec over Modbus TCP: a battery's inverter or a hybrid, a meter, and perhaps a solar inverter."""

import asyncio
import math
from typing import Annotated, Literal

from msgspec import Meta, Struct

from lowmere.core.grid.samples import DeviceSample
from lowmere.devices import sunspec as models
from lowmere.devices.batteries import DriverContext
from lowmere.devices.batteries.sunspec_controls import OutputLimit, PowerSetpoint, RateLimits, write_reserve
from lowmere.devices.config import DriverFactory, Host, MeterIndex, ModbusUnit, NoSolar, Port, Sign
from lowmere.devices.modbus import Device, Meter, ModbusClient, NoAnswer, NoConnection
from lowmere.devices.units import stored_kwh
from lowmere.runtime.config import BadConfig

Module = Annotated[int, Meta(ge=1, le=6)]  # of model 160; one request reaches no further


class ModbusAddress(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a device is. What is left out is as for the battery."""

    host: Host | None = None
    port: Port | None = None
    unit: ModbusUnit | None = None


class SunSpecMeter(ModbusAddress, frozen=True):
    """Where the farm's meter is, and which way it counts."""

    sign: Sign = 1
    index: MeterIndex | None = None


class Hybrid(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a hybrid inverter shows its battery's power: two modules of model 160, or else model 802."""

    charge_module: Module | None = None
    discharge_module: Module | None = None

    def __post_init__(self) -> None:
        modules = {self.charge_module, self.discharge_module}
        if modules != {None} and (None in modules or len(modules) == 1):
            raise ValueError(
                "`charge_module` and `discharge_module` must be two numbers, or both be left out"
            )


class SunSpecConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A [driver] table of the kind "sunspec". Its own address is the battery's."""

    host: Host
    port: Port = 502
    unit: ModbusUnit = 1
    meter: SunSpecMeter = SunSpecMeter()
    solar: ModbusAddress | NoSolar | None = None  # Left out, it counts as a silent inverter.
    hybrid: Hybrid | None = None  # if the battery's inverter has solar panels too
    control_model: Literal[704, 124] | None = None  # by default the first of these that it has
    # On, a model 124 whose registers don't show its timeout at work can be run; no gain was measured. Off by
    # default, since it would go on charging if that timeout failed. Turn it on only if `lowmere farm check`
    # then passes. See journal/decisions/batteries-that-farms-own.md.
    has_watchdog: bool = False
    # On, the farm can keep to an export cap. Off by default, since it overwrites any limit that the network
    # operator has set in the same registers. Turn it on if the co-op lists the farm as curtailing.
    # See journal/decisions/batteries-that-farms-own.md.
    curtail: bool = False

    def where(self, address: ModbusAddress) -> tuple[str, int, int]:
        """A device's host, port and unit."""
        unit = self.unit if address.unit is None else address.unit
        return address.host or self.host, address.port or self.port, unit


class SunSpecDriver:
    """A `Driver` that runs a battery through model 704 or 124, once its timer has been seen to work."""

    any_request_renews = True

    def __init__(self, config: SunSpecConfig, farm: DriverContext) -> None:
        solar = config.solar if isinstance(config.solar, ModbusAddress) else None
        if solar and config.where(solar) == config.where(ModbusAddress()):
            raise BadConfig("`driver.solar` needs a host, port or unit other than the battery's")
        if config.hybrid and config.control_model == PowerSetpoint.NUMBER:
            raise BadConfig(
                "`driver.control_model` must be 124 for a hybrid: 704 sets solar and battery as one"
            )
        if config.curtail and bool(solar) == bool(config.hybrid):
            raise BadConfig("`driver.curtail` needs all panels on one inverter: `solar`, or else `hybrid`")
        self._config, self._battery_kwh, self._clock = config, farm.site.battery.kwh, farm.clock
        self._connections: dict[tuple[str, int], ModbusClient] = {}
        self._battery = Device("battery", *self._unit_at(ModbusAddress()))
        self._meter = Meter(*self._unit_at(config.meter), config.meter.index)
        self._solar = solar and Device("solar inverter", *self._unit_at(solar))
        self._commanded = False
        wanted = RateLimits.NUMBER if config.hybrid else config.control_model
        self._rate_limits = RateLimits(self._battery, farm.clock, config.has_watchdog)
        controls: list[PowerSetpoint | RateLimits] = [
            PowerSetpoint(self._battery, farm.clock),
            self._rate_limits,
        ]
        self._controls = [each for each in controls if wanted in (None, each.NUMBER)]
        self.can_curtail, self.limits_discharge = config.curtail, config.curtail and not solar
        self._battery_kw = self._solar_kw = 0.0  # as last commanded, and as last read
        self.lacks_solar_timer = True  # until it has shown one
        # Model 124's switch for charging from the grid has no timeout. Assumed until model 704 is found.
        self.has_own_programme = wanted != PowerSetpoint.NUMBER
        self._modbus_lock = asyncio.Lock()
        self._solar_silence = ""  # why the solar inverter gave no answer, until it gives one
        self._waking: asyncio.Task[None] | None = None  # a request to it meanwhile

    @property
    def has_grid_switch(self) -> bool:
        """Whether it is run through model 124."""
        return self.has_own_programme

    def allow_grid_charging(self, is_allowed: bool) -> None:
        """Say whether later commands may set model 124's `ChaGriSet`."""
        self._rate_limits.may_charge_from_grid = is_allowed

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        troubles: dict[Device, str] = {}

        async def measure(device: Device, points: dict[int, models.Point]) -> float:
            try:
                if device is self._solar and self._is_solar_asleep():
                    raise NoAnswer(self._solar_silence)
                return math.nan if device in troubles else await device.measure(points)
            except OSError as error:
                if device is self._solar and isinstance(error, NoAnswer | NoConnection):
                    self._solar_silence = str(error)
                troubles[device] = f"{device.name} {error}"
                return math.nan

        async with self._modbus_lock:
            # The meter and the battery's power come one after the other, as the load is their difference.
            solar_w = await measure(self._solar, models.INVERTER_W) if self._solar else math.nan
            grid_w = await measure(self._meter, models.METER_W) * self._config.meter.sign
            hybrid = self._config.hybrid
            out_w = await measure(self._battery, models.INVERTER_W if hybrid else models.BATTERY_W)
            if not hybrid:
                charging_w = -out_w
            elif hybrid.charge_module and hybrid.discharge_module:
                charging_w = await measure(self._battery, models.dc_input_w(hybrid.charge_module))
                charging_w -= await measure(self._battery, models.dc_input_w(hybrid.discharge_module))
            else:
                charging_w = -await measure(self._battery, models.BATTERY_DC_W)
            percent = await measure(self._battery, models.STORED_PERCENT)
            if not math.isnan(grid_w):
                try:
                    await self._meter.require_sound(grid_w)
                except OSError as error:
                    grid_w, troubles[self._meter] = math.nan, f"{self._meter.name} {error}"
        if math.isnan(kwh := stored_kwh(percent, "%", self._battery_kwh)) and not math.isnan(percent):
            troubles[self._battery] = f"{self._battery.name} says it is {percent:g}% full"
        solar_kw = 0.0 if self._config.solar == "none" else solar_w / 1e3
        if hybrid:  # Its panels gave what the battery did not. At night that is the inverter's loss.
            solar_kw = (solar_kw if self._solar else 0.0) + max(out_w + charging_w, 0.0) / 1e3
        self._solar_kw = 0.0 if math.isnan(solar_kw) else solar_kw
        return DeviceSample(grid_w / 1e3, solar_kw, charging_w / 1e3, kwh, "; ".join(troubles.values()))

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        self._commanded, ends_s = True, self._clock.uptime_s() + hold_s
        async with self._modbus_lock:
            try:
                self._battery_kw = 0.0
                await (await self._control()).run(battery_kw * 1e3, ends_s)
                self._battery_kw = battery_kw
            except OSError as error:
                for control in self._controls:
                    control.is_proved = False  # It may be restarting, with new firmware.
                raise OSError(f"{self._battery.name} {error}") from None

    async def stop_battery(self) -> None:
        """Hold the battery at 0 W, and read that back."""
        async with self._modbus_lock:
            try:
                self._battery_kw = 0.0
                await (await self._control()).stop()
            except OSError as error:
                raise OSError(f"{self._battery.name} {error}") from None

    async def set_reserve(self, backup_kwh: float) -> float:
        """Set the battery's minimum reserve, rounded up. Returns the kWh read back, or 0 if it has none."""
        return await self._reserve_kwh(min(100 * backup_kwh / self._battery_kwh, 100.0))

    async def read_reserve(self) -> float:
        """The reserve's kWh, or 0."""
        return await self._reserve_kwh(None)

    async def _reserve_kwh(self, new_percent: float | None) -> float:
        async with self._modbus_lock:
            for model_id, point in models.RESERVE_PERCENT.items():
                if await self._battery.has(model_id, point):
                    model = await self._battery.model(model_id, point)
                    if not math.isnan(percent := point.value(model)):
                        if new_percent is not None:
                            percent = await write_reserve(self._battery, model, point, new_percent)
                        return self._battery_kwh * percent / 100 if percent <= 100 else 0.0
        return 0.0

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""
        inverter = self._solar or self._battery
        if self._solar_silence:
            raise OSError(f"{inverter.name} {self._solar_silence}")
        untimed_kw = fallback_kw
        if not self._solar:  # A hybrid limits its whole output: its panels', less what its battery takes.
            limit_kw = max(limit_kw - self._battery_kw, 0.0)
            # The controller asks for discharge beyond the fallback only if a limit on import needs it.
            untimed_kw = max(fallback_kw, min(self._solar_kw, fallback_kw) - self._battery_kw)
        async with self._modbus_lock:
            try:
                self.lacks_solar_timer = not await OutputLimit(inverter, self._clock).set(
                    limit_kw * 1e3, fallback_kw * 1e3, untimed_kw * 1e3, math.ceil(hold_s)
                )
            except OSError as error:
                raise OSError(f"{inverter.name} {error}") from None

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        try:
            if self._commanded:
                await self.stop_battery()
        finally:
            if self._waking:
                self._waking.cancel()
            for connection in self._connections.values():
                connection.close()

    def _is_solar_asleep(self) -> bool:
        """Whether a read must go without it. On a connection of its own, it is asked in the background."""
        if not (self._solar and self._solar_silence):
            return False
        if self._solar.connection in (self._battery.connection, self._meter.connection):
            self._solar_silence = ""
            return False
        if not self._waking or self._waking.done():
            self._waking = asyncio.create_task(self._wake(self._solar))
        return True

    async def _wake(self, solar: Device) -> None:
        try:
            await solar.measure(models.INVERTER_W)
        except (NoAnswer, NoConnection):
            return
        except OSError:
            pass  # It answers, so the next read will say what is wrong.
        self._solar_silence = ""

    async def _control(self) -> PowerSetpoint | RateLimits:
        """The first that the battery has; or else the first, whose use then says that it is missing."""
        present = [each for each in self._controls if await each.is_present()]
        if present:
            self.has_own_programme = isinstance(present[0], RateLimits)
        return (present or self._controls)[0]

    def _unit_at(self, address: ModbusAddress) -> tuple[ModbusClient, int]:
        host, port, unit = self._config.where(address)
        return self._connections.setdefault((host, port), ModbusClient(host, port)), unit


KIND = DriverFactory(SunSpecConfig, SunSpecDriver)
