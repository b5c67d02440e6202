"""A meter and a battery that are entities in the farm's own Home Assistant.

An entity keeps its value for ever. So each command is first announced to the watchdog automation
(deploy/home-assistant/lowmere_watchdog.yaml), which zeroes the setpoint when the command lapses.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, Struct

from lowmere.core.control.battery_response import TOLERANCE
from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import MAX_RESPONSE_S
from lowmere.devices.batteries import DriverContext, DriverFactory
from lowmere.devices.config import NoSolar, RatedKw, Sign
from lowmere.devices.home_assistant import Entity, EntityId, HomeAssistant, Server
from lowmere.devices.units import PER_KILO, stored_kwh
from lowmere.runtime.config import BadConfig

COMMAND_EVENT = "lowmere_command"
POWER_STALE_S = LAG_S  # at most, for the grid: an older figure could hide a load over the connection
_LOOKS, _LOOK_GAP_S = 20, 0.05  # An automation may take a moment to start.
_SHOWN_WITHIN_S = 2 * MAX_RESPONSE_S  # for the slowest battery to take a value, and an integration to poll it
_FINE_STEP = 0.002  # of a number's range
_THIS_COMPUTER = ("localhost", "127.0.0.1", "::1")
_UNGUARDED = "nothing would end a command, so none is given"
_POWER_UNITS, _CHARGE_UNITS = ("W", "kW"), ("%", "Wh", "kWh")
NumberId = Annotated[str, Meta(pattern=r"^(input_)?number\.[a-z0-9_]+\Z")]
AutomationId = Annotated[str, Meta(pattern=r"^automation\.[a-z0-9_]+\Z")]


class Sensor(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """An entity that gives one figure."""

    entity: EntityId
    # Many integrations report only changes, so by default only the grid's figure goes stale.
    stale_s: Annotated[float, Meta(gt=0, le=86_400)] | None = None


class PowerSensor(Sensor, frozen=True):
    """An entity that gives a power."""

    sign: Sign = 1
    unit: Literal["W", "kW"] | None = None  # if the entity has none


class ChargeSensor(Sensor, frozen=True):
    """An entity that gives the battery's charge."""

    unit: Literal["%", "Wh", "kWh"] | None = None


class Setpoint(Struct, frozen=True, forbid_unknown_fields=True):
    """The number entity that sets the battery's power."""

    entity: NumberId
    sign: Sign = 1
    unit: Literal["W", "kW"] | None = None
    # On, Home Assistant may run on the controller's own computer; no gain was measured. Off by default, since
    # one failure then ends both. Turn it on only if the battery has a timeout of its own.
    # See journal/decisions/batteries-that-farms-own.md.
    has_watchdog: bool = False


class SolarLimit(Struct, frozen=True, forbid_unknown_fields=True):
    """The number entity that limits the solar inverter's power, and its own watchdog."""

    entity: NumberId
    rated_kw: RatedKw
    unit: Literal["W", "kW", "%"] | None = None
    watchdog: AutomationId = "automation.lowmere_solar_watchdog"


class HomeAssistantConfig(Server, frozen=True):
    """A [driver] table of the kind "home_assistant"."""

    grid: PowerSensor
    battery: PowerSensor
    stored: ChargeSensor
    setpoint: Setpoint
    solar: PowerSensor | NoSolar | None = None  # Left out, it counts as a silent inverter.
    reserve: ChargeSensor | None = None  # the inverter's minimum charge
    solar_limit: SolarLimit | None = None  # for a feeder with an export cap
    watchdog: AutomationId = "automation.lowmere_watchdog"

    def __post_init__(self) -> None:
        for key, sensor in ("battery", self.battery), ("solar", self.solar):
            if isinstance(sensor, PowerSensor) and sensor.entity == self.grid.entity:
                found = f"found {sensor.entity}, which is the grid's; expected an entity of its own"
                raise ValueError(f"`driver.{key}.entity`: {found}")


class HomeAssistantDriver:
    """A `Driver` that reads sensors and sets a number, and only while the watchdog is seen to count down."""

    has_outside_watchdog = True  # So `lowmere farm check` must see the battery stop without it.

    def __init__(self, config: HomeAssistantConfig, farm: DriverContext) -> None:
        if urlsplit(config.url).hostname in _THIS_COMPUTER and not config.setpoint.has_watchdog:
            raise BadConfig(
                "`driver.url` is this computer, so the watchdog would die with the controller: use another "
                "computer, or set `driver.setpoint.has_watchdog` if the battery has a timeout of its own"
            )
        self._config, self._battery_kwh = config, farm.site.battery.kwh
        self._home = HomeAssistant(config, "driver", farm.folder)
        self._commanded, self.can_curtail = False, config.solar_limit is not None
        self._clock = farm.clock
        self._set_to: dict[str, float] = {}  # the last value of each number
        self._stale: dict[str, tuple[str, float]] = {}  # a state beyond that, and since when it has shown

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        config, troubles = self._config, []
        solar = config.solar if isinstance(config.solar, PowerSensor) else None
        sensors = config.grid, solar, config.battery, config.stored
        found = await self._home.entities([sensor.entity for sensor in sensors if sensor])

        def figure(meaning: Callable[[], float]) -> float:
            try:
                return meaning()
            except OSError as error:
                troubles.append(str(error))
                return math.nan

        return DeviceSample(
            figure(lambda: _kw(config.grid, found, POWER_STALE_S)),
            figure(lambda: _kw(solar, found) if solar else 0.0 if config.solar else math.nan),
            figure(lambda: _kw(config.battery, found)),
            figure(lambda: _kwh(config.stored, found, self._battery_kwh)),
            "; ".join(troubles),
        )

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        self._commanded, setpoint = True, self._config.setpoint
        number = await self._arm(setpoint.entity, self._config.watchdog, hold_s, 0.0)
        value = setpoint.sign * battery_kw * PER_KILO[_unit(setpoint, number, _POWER_UNITS)]
        self._require_last_value(setpoint.entity, number)
        await self._set(setpoint.entity, _settable(value, setpoint.entity, number))

    async def stop_battery(self) -> None:
        """Zero the setpoint, and leave the watchdog to count down."""
        await self._set(self._config.setpoint.entity, 0)

    async def set_reserve(self, backup_kwh: float) -> float:
        """Set the reserve, rounded up, unless it is right already. Returns the kWh read back, or 0."""
        if not (reserve := self._config.reserve):
            return 0.0
        number = await self._entity(reserve.entity)
        unit, step = _unit(reserve, number, _CHARGE_UNITS), _step(number) or 1.0
        wanted = backup_kwh * (100 / self._battery_kwh if unit == "%" else PER_KILO[unit])
        wanted = _within(round(math.ceil(round(wanted / step, 6)) * step, 6), number)
        if number.max is not None and _number(reserve, number) != wanted:  # A sensor can only be read.
            await self._set(reserve.entity, wanted)
        return await self.read_reserve()

    async def read_reserve(self) -> float:
        """The reserve's kWh, or 0."""
        if not (reserve := self._config.reserve):
            return 0.0
        return _kwh(reserve, await self._home.entities([reserve.entity]), self._battery_kwh)

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""
        limit = self._config.solar_limit
        assert limit
        number = await self._entity(limit.entity)
        unit = _unit(limit, number, (*_POWER_UNITS, "%"))
        per_kw = 100 / limit.rated_kw if unit == "%" else PER_KILO[unit]
        value, fallback = (
            _settable(min(kw, limit.rated_kw) * per_kw, limit.entity, number)
            for kw in (limit_kw, fallback_kw)
        )
        try:
            self._require_last_value(limit.entity, number)
            await self._arm(limit.entity, limit.watchdog, hold_s, fallback)
        except OSError:
            await self._set(limit.entity, min(value, fallback))
            raise
        await self._set(limit.entity, value)

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        try:
            if self._commanded:
                await self.stop_battery()
        finally:
            await self._home.close()

    async def _arm(self, entity_id: str, name: str, hold_s: float, fallback: float) -> Entity:
        """Start the countdown of the watchdog called `name`, and see it run. Returns the number's entity."""
        fired_s = (loop := asyncio.get_running_loop()).time()
        await self._home.fire(COMMAND_EVENT, entity_id=entity_id, hold_s=hold_s, fallback=fallback)
        for _ in range(_LOOKS):
            found = await self._home.entities([entity_id, name])
            number, watchdog = _usable(entity_id, found), _require_on(name, found)
            if watchdog.current and watchdog.triggered_s_ago <= loop.time() - fired_s:
                return number
            await asyncio.sleep(_LOOK_GAP_S)
        raise OSError(f"{_UNGUARDED}: {name} does not count down for {entity_id}, to {fallback:g} or less")

    async def _entity(self, entity_id: str) -> Entity:
        return _usable(entity_id, await self._home.entities([entity_id]))

    async def _set(self, entity_id: str, value: float) -> None:
        await self._home.call("set_value", entity_id, value=value)
        self._set_to[entity_id] = value

    def _require_last_value(self, entity_id: str, number: Entity) -> None:
        """Raise OSError if a number has long been stuck beyond what it was set to. A device may clip it."""
        wanted, now_s = self._set_to.get(entity_id, math.nan), self._clock.uptime_s()
        state, since_s = self._stale.pop(entity_id, ("", now_s))
        slack = max(_step(number) or 0.0, TOLERANCE * max(abs(number.min or 0.0), abs(number.max or 0.0)))
        with suppress(ValueError):  # Its state may be "unknown".
            if math.isnan(wanted) or min(wanted, 0) - slack <= float(number.state) <= max(wanted, 0) + slack:
                return
            since_s = since_s if state == number.state else now_s
            self._stale[entity_id] = number.state, since_s
            if now_s - since_s > _SHOWN_WITHIN_S:
                raise OSError(f"{entity_id} stays at {number.state}, though it was set to {wanted:g}")


def _usable(entity_id: str, found: dict[str, Entity]) -> Entity:
    if not (entity := found.get(entity_id)):
        raise OSError(f"Home Assistant has no entity {entity_id}")
    if entity.state == "unavailable":
        raise OSError(f"{entity_id} is unavailable")
    return entity


def _require_on(name: str, found: dict[str, Entity]) -> Entity:
    """The watchdog's entity. Raises OSError unless it is on."""
    if not (watchdog := found.get(name)):
        raise OSError(f"{_UNGUARDED}: {name} does not exist: make it from the Lowmere watchdog blueprint")
    if watchdog.state != "on":
        raise OSError(f"{_UNGUARDED}: {name} is {watchdog.state}")
    return watchdog


def _unit(
    source: PowerSensor | ChargeSensor | Setpoint | SolarLimit, entity: Entity, units: tuple[str, ...]
) -> str:
    """The entity's own unit wins, since a user can change it in Home Assistant at any time."""
    if (unit := entity.unit_of_measurement or source.unit) not in units:
        has = f"is in {unit}" if unit else "has no unit, and the config gives it no `unit`"
        raise OSError(f"{source.entity} {has}; expected {' or '.join(units)}")
    return str(unit)


def _number(sensor: Sensor, entity: Entity, stale_s: float = math.inf) -> float:
    if entity.age_s > min(sensor.stale_s or math.inf, stale_s):
        raise OSError(f"{sensor.entity} was last reported {entity.age_s:.0f} s ago")
    with suppress(ValueError):
        if math.isfinite(number := float(entity.state)):
            return number
    raise OSError(f"{sensor.entity} is {entity.state[:60]!r}, which is not a number")


def _kw(sensor: PowerSensor, found: dict[str, Entity], stale_s: float = math.inf) -> float:
    entity = _usable(sensor.entity, found)
    return sensor.sign * _number(sensor, entity, stale_s) / PER_KILO[_unit(sensor, entity, _POWER_UNITS)]


def _kwh(sensor: ChargeSensor, found: dict[str, Entity], battery_kwh: float) -> float:
    entity = _usable(sensor.entity, found)
    number, unit = _number(sensor, entity), _unit(sensor, entity, _CHARGE_UNITS)
    if math.isnan(kwh := stored_kwh(number, unit, battery_kwh)):
        raise OSError(f"{sensor.entity} is {number:g} {unit}, in a battery of {battery_kwh:g} kWh")
    return kwh


def _within(value: float, number: Entity) -> float:
    value = value if number.min is None else max(value, number.min)
    return value if number.max is None else min(value, number.max)


def _settable(value: float, entity_id: str, number: Entity) -> float:
    """The value within the number's range and on its steps. It is rounded toward zero."""
    if _within(0, number):
        raise OSError(f"{entity_id} goes from {number.min} to {number.max}, so it can't be set to 0")
    value, step = _within(value, number), _step(number)
    return round(int(round(value / step, 6)) * step, 6) if step else value


def _step(number: Entity) -> float | None:
    """Home Assistant converts a number and its range to the unit that the user picks, but not its step."""
    span = (number.max or 0.0) - (number.min or 0.0)
    if number.step and number.unit_of_measurement in ("kW", "kWh") and number.step > _FINE_STEP * span:
        return number.step / 1000  # If it really is that coarse, the device rounds.
    return number.step


KIND = DriverFactory(HomeAssistantConfig, HomeAssistantDriver)
