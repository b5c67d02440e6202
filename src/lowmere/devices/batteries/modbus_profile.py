"""A Modbus battery's profile: a TOML file that lists its registers.

docs/how-to/adding-a-modbus-device.md describes the file. Lowmere's own profiles are in profiles/.
"""

import math
import re
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from lowmere.core.control.decide import COMMAND_TIMEOUT_S
from lowmere.core.grid.site import MAX_TIMEOUT_S, UNSTATED_KW, Site
from lowmere.devices.config import ModbusUnit
from lowmere.devices.registers import Address, NumberType, Table, WordOrder, largest, size_of
from lowmere.runtime.config import BadConfig, read_config

PROFILES = Path(__file__).with_name("profiles")
# Release 0.7.0 refuses an unknown key. It takes these lines for comments, so a farm can roll back.
MARKED_LINE = re.compile(r"(?m)^#: (.*)")
_POWERS = ("power", "charge_power", "discharge_power")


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


class MeterStatus(Register, frozen=True):
    """A holding register that shows whether the device still has its grid meter."""

    sound: float | None = None  # its value while it has; by default, any value
    fault_bits: Annotated[int, Meta(ge=0)] = 0  # a mask of event flags, of which any shows a fault
    is_at_any_unit: bool = False  # The meter is a unit of its own, whose number differs between sites.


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
    def is_power(self) -> bool:
        """Whether it writes the setpoint."""
        return self.value in _POWERS

    @property
    def is_grid_switch(self) -> bool:
        """Whether it is a setting that is on only for charging, and so outlasts a command's timeout."""
        value = self.value
        return (
            self.is_setting
            and isinstance(value, ByDirection)
            and value.charge != value.idle == value.discharge
        )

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


class StopWrite(Write, frozen=True):
    """One step of a stop. A power's, or a direction's, value is that for 0 kW."""

    needs_earlier: bool = False  # It could restart an old power, so it is skipped if an earlier write failed.
    is_mode: bool = (
        False  # While the register shows this value the battery is idle, whatever its powers show.
    )


Figure = Annotated[list[Reading], Meta(min_length=1)]


class Profile(Struct, frozen=True, forbid_unknown_fields=True):
    """A kind of device, described by its registers."""

    name: str
    tried_on_hardware: bool
    grid: Figure  # kW; import is positive
    battery: Figure  # kW; charging is positive
    stored: Figure  # percent
    command: list[Write]  # in the order in which they are written
    stop: list[StopWrite] = []  # Each is tried, even if one before it fails. See `stop_writes`.
    grid_status: MeterStatus | None = None
    solar: list[Reading] = []
    reserve: Reserve | None = None
    word_order: WordOrder = "big"
    # After how long the device stops by itself, if that is fixed and no step writes `hold_s`.
    watchdog_s: Annotated[float, Meta(gt=0, le=MAX_TIMEOUT_S)] | None = None
    # On, the feeder keeps no room for this battery's full power while its farm is absent. Off by default,
    # since many devices return to their own programme. Turn it on if the device holds 0 kW after its timeout.
    # See journal/decisions/batteries-with-their-own-programme.md.
    idles_after_timeout: bool = False
    # On, the battery buys power even where its switch for charging from the grid must stay off. Off by
    # default, since a device that needs the switch would seem to have stalled. Turn it on if the switch binds
    # only the device's own programme. See journal/decisions/states-that-outlast-the-controller.md.
    overrides_grid_switch: bool = False

    def __post_init__(self) -> None:
        values = [step.value for step in self.command]
        if not any(power in values for power in _POWERS):
            raise ValueError(f"no `command` has the `value` {' or '.join(map(repr, _POWERS))}")
        if "hold_s" not in values and not self.watchdog_s:
            raise ValueError(
                "nothing stops the battery if the controller dies: add a `command` with the `value` "
                "'hold_s', or give the device's own `watchdog_s`"
            )
        if any(step.value == "hold_s" for step in self.stop):
            raise ValueError("`stop` writes 'hold_s', which would give an old power more time")
        stopped = {(step.unit, step.address) for step in self.stop_writes}
        for step in self.command:
            if (step.is_power or step.is_grid_switch) and (step.unit, step.address) not in stopped:
                raise ValueError(f"`stop` does not write address {step.address}, which a command leaves set")

    @property
    def stop_writes(self) -> list[StopWrite]:
        """Its `stop`; or if it states none, a command of 0 kW less the writes that start or renew a run."""
        return self.stop or _default_stop(self.command)

    @property
    def timeout_s(self) -> float:
        """For how long the device may run on after a command; 0 if it counts that command's own seconds."""
        steps_s = (abs(step.scale or 0) for step in self.command if step.value == "hold_s")
        set_s = [0 if step_s <= 1 else math.ceil(COMMAND_TIMEOUT_S / step_s) * step_s for step_s in steps_s]
        return min([*set_s, self.watchdog_s or math.inf])


def _default_stop(command: list[Write]) -> list[StopWrite]:
    first_power = next(index for index, step in enumerate(command) if step.is_power)
    stop = []
    for index, step in enumerate(command):
        write, value = StopWrite(**asdict(step)), step.value
        if step.is_power:
            stop.append(write)
        elif not isinstance(value, ByDirection):
            if value != "hold_s":  # A constant switches remote control on, or applies the powers before it.
                is_setting = step.is_setting or index < first_power
                stop.append(replace(write, is_setting=is_setting, needs_earlier=True))
        elif value.idle not in (value.charge, value.discharge):
            stop.append(replace(write, is_mode=True))
        elif value.idle != value.charge:
            stop.append(replace(write, is_setting=True))  # Written again, it might renew a discharge.
    return stop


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
        return read_config(path, Profile, partial(MARKED_LINE.sub, r"\1"))
    except BadConfig as error:
        raise BadConfig(f"`driver.profile`: {error}") from None


def check_range(name: str, profile: Profile, site: Site) -> None:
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
