"""Any battery on Modbus TCP, by the registers that its profile lists."""

import asyncio
import itertools
import math
from collections.abc import Iterable
from contextlib import suppress

from msgspec import Struct

from lowmere.core.grid.samples import NIGHT_DRAW_KW, DeviceSample
from lowmere.core.grid.site import MAX_TIMEOUT_S
from lowmere.devices.batteries import DriverContext, DriverFactory
from lowmere.devices.batteries.modbus_profile import (
    PROFILES,
    Reading,
    Register,
    Write,
    check_range,
    read_profile,
)
from lowmere.devices.config import Host, ModbusUnit, NoSolar, Port
from lowmere.devices.modbus import (
    READ_BACK_GAP_S,
    READ_BACK_S,
    Busy,
    ModbusClient,
    NoAnswer,
    NoConnection,
    Refused,
)
from lowmere.devices.registers import NoValue, number_in, size_of, words_for
from lowmere.devices.units import stored_kwh
from lowmere.runtime.config import BadConfig

__all__ = ["KIND", "PROFILES", "ModbusConfig", "ModbusDriver", "read_profile"]

_ROUNDING_KW = 1.0  # by which a device may change a power that it is given
_LAST_ZERO_S = 60  # for which a clean stop holds the battery idle
# A meter that is a unit of its own is looked for where Victron numbers its meters first, a few in each read.
_USUAL_METER_UNIT, _UNITS_PER_READ = 30, 24
_METER_UNITS = (*range(_USUAL_METER_UNIT, 248), *range(1, _USUAL_METER_UNIT))


class ModbusConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A [driver] table of the kind "modbus"."""

    profile: str  # the name of one that comes with Lowmere, or a path that ends in .toml
    host: Host
    port: Port = 502
    unit: ModbusUnit = 1
    solar: NoSolar | None = None  # if the farm has no panels, whatever the profile can read


class ModbusDriver:
    """A `Driver` that reads and writes the registers that a `Profile` lists."""

    any_request_renews = True

    def __init__(self, config: ModbusConfig, farm: DriverContext) -> None:
        self._config, self._profile = config, read_profile(config.profile, farm.folder)
        self.fixed_timeout_s = self._profile.timeout_s
        if not farm.shadow and self.fixed_timeout_s > MAX_TIMEOUT_S:
            raise BadConfig(
                f"`driver.profile`: {config.profile} can only be read or run in shadow mode, since its "
                f"battery would charge on for {self.fixed_timeout_s:g} s if the controller died (going live "
                f"needs a timeout of {MAX_TIMEOUT_S} s or less)"
            )
        check_range(config.profile, self._profile, farm.site)
        self._battery_kwh, self._client = farm.site.battery.kwh, ModbusClient(config.host, config.port)
        self._commanded, self.reads_solar = False, bool(config.solar or self._profile.solar)
        self.has_own_programme = not self._profile.idles_after_timeout
        self._told_kw = 0.0, 0.0  # the last two setpoints
        self._stop = self._profile.stop_writes
        self._stopped: set[Write] = set()  # those of them that the device has taken since the last command
        self._switches = {step.address for step in self._profile.command if step.is_grid_switch}
        self.has_grid_switch = self.has_own_programme and bool(self._switches)
        self.overrides_grid_switch, self._may_charge_from_grid = self._profile.overrides_grid_switch, True
        self._meter_unit, self._units_to_try = _USUAL_METER_UNIT, itertools.cycle(_METER_UNITS)
        self._modbus_lock = asyncio.Lock()

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        profile, troubles = self._profile, []
        silent_units: set[int] = set()  # Each is waited for, and named, only once.

        async def figure(name: str, readings: list[Reading]) -> float:
            total = 0.0
            for reading in readings:
                if (unit := self._unit(reading)) in silent_units:
                    return math.nan
                try:
                    total += await self._measure(reading)
                except OSError as error:
                    if isinstance(error, NoValue) and reading.no_value_is_zero:
                        continue
                    troubles.append(f"no {name} reading: {self._explained(reading, error)}")
                    silent_units.update([unit] if isinstance(error, NoAnswer | NoConnection) else [])
                    return math.nan
            return total

        async with self._modbus_lock:
            solar_kw = 0.0 if self._config.solar else math.nan
            if profile.solar and not self._config.solar:
                solar_kw = await figure("solar", profile.solar)
                # At night an inverter draws, and a hybrid's sum has its losses. Far less is a wrong sign.
                is_night = solar_kw < 0 and (
                    bool({*profile.solar} & {*profile.battery}) or solar_kw > -NIGHT_DRAW_KW
                )
                solar_kw = 0.0 if is_night else solar_kw
            grid_kw = await figure("grid", profile.grid)
            battery_kw = await figure("battery", profile.battery)
            if not math.isnan(grid_kw) and (why := await self._why_meter_is_lost()):
                troubles.append(f"no grid reading: {why}")
                grid_kw = math.nan
            percent = await figure("stored", profile.stored)
        kwh = stored_kwh(round(percent, 6), "%", self._battery_kwh)
        if math.isnan(kwh) and not math.isnan(percent):
            troubles.append(f"the battery reads {percent:g}% full: check `stored` in the profile")
        return DeviceSample(grid_kw, solar_kw, battery_kw, kwh, "; ".join(troubles))

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for `hold_s` or the profile's watchdog."""
        self._commanded = True
        async with self._modbus_lock:
            await self._confirm_last_change()
            self._told_kw, self._stopped = (self._told_kw[1], battery_kw), set()
            for step in self._profile.command:
                is_off = step.is_grid_switch and self.has_grid_switch and not self._may_charge_from_grid
                kw = min(battery_kw, 0.0) if is_off else battery_kw
                await self._write(step, step.number(kw, math.ceil(hold_s)), step.is_setting)

    def allow_grid_charging(self, is_allowed: bool) -> None:
        """Say whether later commands may switch on charging from the grid."""
        self._may_charge_from_grid = is_allowed

    async def stop_battery(self) -> None:
        """Write the profile's stop. Each write is tried, even if one before it fails."""
        self._commanded = True
        errors: list[OSError] = []
        async with self._modbus_lock:
            for step in self._stop:
                if errors and step.needs_earlier:
                    continue
                try:
                    # Writing a zero again may renew the timer of a power that another register has kept.
                    may_be_held = step in self._stopped or (step.is_setting and not errors)
                    if not (may_be_held and await self._shown(step) == step.number(0, 0)):
                        await self._write(step, step.number(0, 0), is_read_first=False)
                        if step.address in self._switches:
                            await self._confirm_setting(step, step.number(0, 0))
                    self._stopped.add(step)
                except OSError as error:
                    errors.append(error)
            if errors:
                raise errors[0]
            await self._confirm_zeros()
            self._told_kw = 0.0, 0.0

    async def set_reserve(self, backup_kwh: float) -> float:
        """Set the reserve, rounded up, unless it is right already. Returns the kWh read back, or 0."""
        if not (reserve := self._profile.reserve):
            return 0.0
        wanted = math.ceil(round(min(100 * backup_kwh / self._battery_kwh, 100) / reserve.scale, 6))
        held = Reading(address=reserve.address, type=reserve.type, unit=reserve.unit, scale=1)
        async with self._modbus_lock:
            if await self._measure(held) != wanted:
                with suppress(Refused):  # It may be read-only, and set high enough by hand.
                    words = words_for(wanted, reserve.type, self._profile.word_order)
                    await self._client.write(self._unit(reserve), reserve.address, words, reserve.function)
        return await self.read_reserve()

    async def read_reserve(self) -> float:
        """The reserve's kWh, or 0."""
        if not (reserve := self._profile.reserve):
            return 0.0
        held = Reading(address=reserve.address, type=reserve.type, unit=reserve.unit, scale=reserve.scale)
        async with self._modbus_lock:
            return stored_kwh(round(await self._measure(held), 6), "%", self._battery_kwh)

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        try:
            if self._commanded:
                await self.stop_battery()
                await self.command(0, _LAST_ZERO_S)
        finally:
            self._client.close()

    async def _measure(self, reading: Reading) -> float:
        """A number and its exponent come in one request, since the exponent may change between two."""
        address, last = reading.address, reading.exponent_address
        count = size_of(reading.type) if last is None else last - address + 1
        words = await self._client.read(self._unit(reading), address, count, reading.table)
        exponent = 0.0 if last is None else number_in(words[-1:], last, "int16", "big")
        if abs(exponent) > 10:
            raise OSError(f"holds {exponent:g} at address {last}, which is no power of ten")
        return (
            reading.scale
            * math.pow(10, exponent)
            * number_in(words, address, reading.type, self._profile.word_order)
        )

    async def _write(self, step: Write, number: float, is_read_first: bool) -> None:
        try:
            words = words_for(number, step.type, self._profile.word_order)
            unit = self._unit(step)
            if is_read_first and await self._client.read(unit, step.address, len(words)) == words:
                return
            await self._client.write(unit, step.address, words, step.function)
        except OSError as error:
            raise self._explained(step, error) from None
        if is_read_first and not step.is_power:  # A device may round a power, and its own figure shows that.
            await self._confirm_setting(step, number)

    async def _confirm_setting(self, step: Write, number: float) -> None:
        """Raise OSError if the device acknowledged a setting, such as its timeout, and shows another."""
        for _ in range(round(READ_BACK_S / READ_BACK_GAP_S)):
            if (held := await self._shown(step)) is None or abs(held - number) < 1:
                return
            await asyncio.sleep(READ_BACK_GAP_S)
        raise self._explained(step, OSError(f"keeps {held:g} at address {step.address}, and not {number:g}"))

    async def _why_meter_is_lost(self) -> str:
        """Empty unless the profile's `grid_status` says so. The device may then make the figure up."""
        if not (status := self._profile.grid_status):
            return ""
        units: Iterable[int] = [self._unit(status)]
        if status.is_at_any_unit:
            units = itertools.chain([self._meter_unit], itertools.islice(self._units_to_try, _UNITS_PER_READ))
        why = f"has a grid meter at no unit that was tried, by address {status.address}"
        for unit in units:
            try:
                value = await self._measure(
                    Reading(address=status.address, type=status.type, unit=unit, scale=1)
                )
            except OSError as error:
                if status.is_at_any_unit and isinstance(error, Refused | Busy):
                    continue
                if status.fault_bits and isinstance(error, Refused | NoValue):  # It has no event flags.
                    return ""
                return str(self._explained(status, error))
            if status.sound in (None, value) and not int(value) & status.fault_bits:
                self._meter_unit = unit
                return ""
            why = f"has lost its grid meter: address {status.address} holds {value:g}"
        return str(self._explained(status, OSError(why)))

    async def _shown(self, step: Write) -> float | None:
        """What a step's register holds; None if it can't be read."""
        with suppress(OSError):
            return await self._measure(Reading(address=step.address, type=step.type, unit=step.unit, scale=1))
        return None

    async def _confirm_last_change(self) -> None:
        """Raise OSError if the device acknowledged a lower power, and a turn later still shows the old."""
        was_kw, now_kw = self._told_kw
        has_mode = any(step.is_mode for step in self._stop)
        is_lowered = was_kw * (was_kw - now_kw) > 0 and (was_kw * now_kw > 0 or not has_mode)
        for step in self._profile.command if is_lowered else ():
            was, now = step.number(was_kw, 0), step.number(now_kw, 0)
            is_plain = step.is_power and was and abs((was - now) * (step.scale or 0)) > _ROUNDING_KW
            if is_plain and (held := await self._shown(step)) and abs(held - was) < min(abs(held - now), 1):
                raise self._explained(step, OSError(f"keeps an old power at address {step.address}"))

    async def _confirm_zeros(self) -> None:
        """Raise OSError if the device shows a power that it has just been told to clear."""
        for write in self._stop:
            if write.is_mode and await self._shown(write) == write.number(0, 0):
                return
        for step in self._profile.command:
            if not (step.is_power and (held := await self._shown(step))):
                continue
            # Some registers never show a 0. So only a power that we may have written counts.
            slack = _ROUNDING_KW / abs(step.scale or 1)
            if any(abs(held - step.number(kw, 0)) <= slack < abs(held) for kw in self._told_kw):
                raise self._explained(step, OSError(f"keeps {held:g} at address {step.address}, and not 0"))

    def _unit(self, register: Register) -> int:
        return self._config.unit if register.unit is None else register.unit

    def _explained(self, register: Register, error: OSError) -> OSError:
        device = f"the device at {self._config.host}:{self._config.port}, unit {self._unit(register)},"
        where = f", for address {register.address}" * isinstance(error, Refused | Busy)
        return OSError(f"{device} {error}{where}")


KIND = DriverFactory(ModbusConfig, ModbusDriver)
