"""Any battery on Modbus TCP, from a profile: a TOML file that lists its registers.

docs/how-to/adding-a-modbus-device.md describes the file. Lowmere's own profiles are in profiles/.
"""

import asyncio
import math
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

from lowmere.core.control.decide import COMMAND_TIMEOUT_S
from lowmere.core.grid.samples import NIGHT_DRAW_KW, DeviceSample
from lowmere.core.grid.site import MAX_TIMEOUT_S, UNSTATED_KW, Site
from lowmere.devices.batteries import DriverContext, DriverFactory
from lowmere.devices.config import Host, ModbusUnit, NoSolar, Port
from lowmere.devices.modbus import ModbusClient, NoAnswer, NoConnection, Refused
from lowmere.devices.registers import (
    Address,
    NoValue,
    NumberType,
    Table,
    WordOrder,
    largest,
    number_in,
    size_of,
    words_for,
)
from lowmere.devices.units import stored_kwh
from lowmere.runtime.config import BadConfig, read_config

PROFILES = Path(__file__).with_name("profiles")
_POWERS = ("power", "charge_power", "discharge_power")
_ROUNDING_KW = 1.0  # by which a device may change a power that it is given
_LAST_ZERO_S = 60  # for which a clean stop holds the battery idle


class Register(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Where a number is."""

    address: Address
    type: NumberType
    unit: ModbusUnit | None = None  # by default the [driver] table's


class Reading(Register, frozen=True):
    """A number that is read. A figure is the sum of one or more."""

    scale: float  # kW, or percent, for each 1 in the register; negative if the device counts the other way
    table: Table = "holding"
    exponent_address: Address | None = None  # of a power of ten that it is multiplied by, as in SunSpec
    no_value_is_zero: bool = False  # for a power that the device gives as "no value" while it is in standby

    def __post_init__(self) -> None:
        _check_scale(self.scale)
        if (
            self.exponent_address is not None
            and not size_of(self.type) <= self.exponent_address - self.address <= 100
        ):
            raise ValueError("`exponent_address` must follow the number, by 100 registers at most")


class Reserve(Register, frozen=True):
    """The holding register of the charge below which the device does not discharge."""

    scale: Annotated[float, Meta(ge=1e-6, le=100)]  # percent for each 1 in the register
    function: Literal[6, 16] = 16

    def __post_init__(self) -> None:
        _check_function(self.function, self.type)


class ByDirection(Struct, frozen=True, forbid_unknown_fields=True):
    """The values of a register that selects the battery's mode."""

    charge: float
    discharge: float
    idle: float


class Write(Register, frozen=True):
    """One step of a command."""

    value: Literal["power", "charge_power", "discharge_power", "hold_s"] | float | ByDirection
    scale: float | None = None  # kW, or seconds, for each 1 in the register
    function: Literal[6, 16] = 16  # Modbus's "write single register", or "write multiple registers"
    is_setting: bool = False  # It may be kept in flash, so it is read first, and written only if it differs.

    def __post_init__(self) -> None:
        if (self.scale is None) == isinstance(self.value, str):
            raise ValueError("`scale` must be given for a power or `hold_s`, and only for those")
        if self.scale is not None:
            _check_scale(self.scale)
        _check_function(self.function, self.type)

    @property
    def stops(self) -> bool:
        """Whether its value for 0 kW can only slow the battery. Any other might restart an old power."""
        if isinstance(value := self.value, ByDirection):
            return value.idle not in (value.charge, value.discharge)
        return value in _POWERS

    def number(self, battery_kw: float, hold_s: int) -> float:
        """What is written, for a command."""
        if isinstance(value := self.value, ByDirection):
            return value.charge if battery_kw > 0 else value.discharge if battery_kw < 0 else value.idle
        if isinstance(value, str) and self.scale:
            powers = zip(_POWERS, (battery_kw, max(battery_kw, 0), max(-battery_kw, 0)), strict=True)
            number = dict(powers, hold_s=hold_s)[value] / self.scale
            # Rounded down, a short time might be written as 0, which to many devices means for ever.
            return math.ceil(number) if value == "hold_s" else number
        return float(value)


Figure = Annotated[list[Reading], Meta(min_length=1)]


class Profile(Struct, frozen=True, forbid_unknown_fields=True):
    """A kind of device, described by its registers."""

    name: str
    tried_on_hardware: bool
    grid: Figure  # kW; import is positive
    battery: Figure  # kW; charging is positive
    stored: Figure  # percent
    command: list[Write]  # in the order in which they are written
    solar: list[Reading] = []
    reserve: Reserve | None = None
    word_order: WordOrder = "big"
    # After how long the device stops by itself, if that is fixed and no step writes `hold_s`.
    watchdog_s: Annotated[float, Meta(gt=0, le=MAX_TIMEOUT_S)] | None = None
    # On, the feeder keeps no room for this battery's full power while its farm is absent. Off by default,
    # since many devices return to their own programme. Turn it on if the device holds 0 kW after its timeout.
    # See journal/decisions/batteries-with-their-own-programme.md.
    idles_after_timeout: bool = False

    def __post_init__(self) -> None:
        values = [step.value for step in self.command]
        if not any(power in values for power in _POWERS):
            raise ValueError(f"no `command` has the `value` {' or '.join(map(repr, _POWERS))}")
        if "hold_s" not in values and not self.watchdog_s:
            raise ValueError(
                "nothing stops the battery if the controller dies: add a `command` with the `value` "
                "'hold_s', or give the device's own `watchdog_s`"
            )

    @property
    def timeout_s(self) -> float:
        """For how long the device may run on after a command; 0 if it counts that command's own seconds."""
        steps_s = (abs(step.scale or 0) for step in self.command if step.value == "hold_s")
        set_s = [0 if step_s <= 1 else math.ceil(COMMAND_TIMEOUT_S / step_s) * step_s for step_s in steps_s]
        return min([*set_s, self.watchdog_s or math.inf])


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
        _check_range(config.profile, self._profile, farm.site)
        self._battery_kwh, self._client = farm.site.battery.kwh, ModbusClient(config.host, config.port)
        self._commanded, self.reads_solar = False, bool(config.solar or self._profile.solar)
        self.has_own_programme = not self._profile.idles_after_timeout
        self._told_kw = 0.0, 0.0  # the last two setpoints
        self._stopping_modes = [
            step for step in self._profile.command if step.stops and step.value not in _POWERS
        ]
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
            self._told_kw = self._told_kw[1], battery_kw
            for step in self._profile.command:
                await self._write(step, step.number(battery_kw, math.ceil(hold_s)), step.is_setting)

    async def stop_battery(self) -> None:
        """Write a command of 0 kW, without its timeout. Each zero is tried, even if one before it fails."""
        self._commanded = True
        errors: list[OSError] = []
        is_enabling = True  # A constant before the powers switches remote control on, which a restart undoes.
        async with self._modbus_lock:
            for step in self._profile.command:
                is_enabling &= step.value not in _POWERS
                may_restart = not step.stops and bool(errors or isinstance(step.value, ByDirection))
                if step.value == "hold_s" or may_restart:
                    continue
                try:
                    may_be_held = not errors and (step.is_setting or (is_enabling and not step.stops))
                    if not (may_be_held and await self._shown(step) == step.number(0, 0)):
                        await self._write(step, step.number(0, 0), is_read_first=False)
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
            if not (is_read_first and await self._client.read(unit, step.address, len(words)) == words):
                await self._client.write(unit, step.address, words, step.function)
        except OSError as error:
            raise self._explained(step, error) from None

    async def _shown(self, step: Write) -> float | None:
        """What a step's register holds; None if it can't be read."""
        with suppress(OSError):
            return await self._measure(Reading(address=step.address, type=step.type, unit=step.unit, scale=1))
        return None

    async def _confirm_last_change(self) -> None:
        """Raise OSError if the device acknowledged a lower power, and a turn later still shows the old."""
        was_kw, now_kw = self._told_kw
        is_lowered = was_kw * (was_kw - now_kw) > 0 and (was_kw * now_kw > 0 or not self._stopping_modes)
        for step in self._profile.command if is_lowered else ():
            was, now = step.number(was_kw, 0), step.number(now_kw, 0)
            is_plain = step.value in _POWERS and was and abs((was - now) * (step.scale or 0)) > _ROUNDING_KW
            if is_plain and (held := await self._shown(step)) and abs(held - was) < min(abs(held - now), 1):
                raise self._explained(step, OSError(f"keeps an old power at address {step.address}"))

    async def _confirm_zeros(self) -> None:
        """Raise OSError if the device shows a power that it has just been told to clear."""
        for step in self._stopping_modes:
            if await self._shown(step) == step.number(0, 0):
                return
        for step in self._profile.command:
            if not (step.value in _POWERS and (held := await self._shown(step))):
                continue
            # Some registers never show a 0. So only a power that we may have written counts.
            slack = _ROUNDING_KW / abs(step.scale or 1)
            if any(abs(held - step.number(kw, 0)) <= slack < abs(held) for kw in self._told_kw):
                raise self._explained(step, OSError(f"keeps {held:g} at address {step.address}, and not 0"))

    def _unit(self, register: Register) -> int:
        return self._config.unit if register.unit is None else register.unit

    def _explained(self, register: Register, error: OSError) -> OSError:
        device = f"the device at {self._config.host}:{self._config.port}, unit {self._unit(register)},"
        return OSError(f"{device} {error}" + f", for address {register.address}" * isinstance(error, Refused))


def profile_path(name: str, folder: Path) -> Path:
    """The path of a profile that comes with Lowmere, or of a file from `folder`. Raises BadConfig."""
    included = {path.stem: path for path in PROFILES.glob("*.toml")}
    if name not in included and not name.endswith(".toml"):
        choices = ", ".join(sorted(included))
        raise BadConfig(f"`driver.profile` is {name!r}, but must be a .toml file, or one of {choices}")
    return included.get(name, folder / name)


def read_profile(name: str, folder: Path) -> Profile:
    """The profile that `profile_path` finds. Raises BadConfig."""
    path = profile_path(name, folder)
    try:
        return read_config(path, Profile)
    except BadConfig as error:
        raise BadConfig(f"`driver.profile`: {error}") from None


def _check_range(name: str, profile: Profile, site: Site) -> None:
    """Raise BadConfig for a farm whose power would overflow the registers, and so wrap to a wrong figure."""
    stated_kw = [kw for kw in (site.share_kw, site.import_kw, site.export_kw) if kw < UNSTATED_KW]
    for key, readings, needed_kw in (
        ("grid", profile.grid, max(stated_kw, default=0)),
        ("battery", profile.battery, site.battery.kw),
    ):
        most_kw = max(
            sum(largest(each.type) * abs(each.scale) for each in readings if each.scale * way > 0)
            for way in (1, -1)
        )
        if needed_kw > most_kw and all(each.exponent_address is None for each in readings):
            raise BadConfig(
                f"`driver.profile`: the `{key}` registers of {name} end at {most_kw:.1f} kW, and this farm "
                f"can reach {needed_kw:g}; use a copy of the profile with wider registers"
            )


def _check_function(function: int, kind: NumberType) -> None:
    if function == 6 and size_of(kind) > 1:
        raise ValueError(f"`function` 6 writes one register, which can't hold a {kind}")


def _check_scale(scale: float) -> None:
    if not (scale and math.isfinite(scale)):
        raise ValueError(f"`scale` is {scale}, but must be a finite number other than 0")


KIND = DriverFactory(ModbusConfig, ModbusDriver)
