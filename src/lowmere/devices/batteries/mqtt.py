"""A meter and a battery that speak through the farm's own MQTT broker.

Two things stop the battery if we die. The broker sends our last will, a zero. And each command says when
it expires, for when the broker has died too.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from aiomqtt import Client, Message, MqttError, ProtocolVersion, Will
from msgspec.structs import replace
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from lowmere.core.grid.samples import DeviceSample
from lowmere.core.protocol.meter_messages import StampedAges
from lowmere.devices.batteries import DriverContext, DriverFactory
from lowmere.devices.batteries.mqtt_discovery import HomeAssistant
from lowmere.devices.batteries.mqtt_retained import RetainedCopy
from lowmere.devices.config import NoSolar
from lowmere.devices.mqtt import (
    POWER_STALE_S,
    TIMEOUT_S,
    Broker,
    BrokerConnection,
    Power,
    Reserve,
    Setpoint,
    SolarLimit,
    StoredEnergy,
    Topic,
    TopicSource,
    lacks_key,
    unix_s,
    value_at,
)
from lowmere.runtime.clock import Clock
from lowmere.runtime.config import BadConfig

_SOLAR_STALE_S = 30.0
_ECHO_S = 1.0  # for the inverter to report a reserve that it was sent


class GridPower(Power, frozen=True):
    """The topic of the farm's meter."""

    time_path: str = ""  # to when it was measured: Unix seconds or milliseconds, or ISO 8601 with an offset


class MqttConfig(Broker, frozen=True):
    """A [driver] table of the kind "mqtt"."""

    grid: GridPower
    battery: Power
    stored: StoredEnergy
    setpoint: Setpoint
    solar: Power | NoSolar | None = None  # Left out, it counts as a silent inverter.
    reserve: Reserve | None = None  # the inverter's minimum charge, which a farm with a backup needs
    solar_limit: SolarLimit | None = None  # for a feeder with an export cap
    home_assistant: bool = True
    discovery_prefix: Topic = "homeassistant"


class _Figure:
    """The last message for one figure. It is never stale if `stale_s` is infinite."""

    def __init__(self, name: str, source: TopicSource, stale_s: float) -> None:
        self.name, self.source, self._stale_s = name, source, stale_s
        self._time_path, self._ages = getattr(source, "time_path", ""), StampedAges()
        self.is_sent_on_change, self.key = stale_s == math.inf, f"{name} {source.topic}"
        self.forget()

    def forget(self) -> None:
        self.payload: bytes | None = None
        self._heard_s, self._age_s = -math.inf, 0.0  # The age is on arrival; NaN if its time is unreadable.

    def hear(self, clock: Clock, message: Message) -> None:
        now_s = clock.uptime_s()
        if message.retain and self._stale_s < math.inf:
            return  # The broker kept it from before we subscribed, so it may be of any age.
        if not (self._is_fresh(now_s) and lacks_key(message.payload, self.source.path)):
            self.payload, self._heard_s = message.payload, now_s
            if self._time_path:
                stamp_s = unix_s(value_at(message.payload, self._time_path))
                is_read = math.isfinite(stamp_s)
                self._age_s = self._ages.age_s(now_s, clock.now_s(), stamp_s) if is_read else math.nan

    def value(self, now_s: float, meaning: Callable[[bytes], float]) -> tuple[float, str]:
        """The figure, or NaN and why."""
        where = f"{self.name} reading on {self.source.topic}"
        if self.payload is None or not self._is_fresh(now_s):
            when = f"in the last {self._stale_s:g} s" if self._stale_s < math.inf else "yet; have it retained"
            return math.nan, f"no {where} {when}"
        if math.isnan(self._age_s):
            return math.nan, f"no usable time in the {where}: {self.payload[:60]!r}"
        if self._time_path and (age_s := now_s - self._heard_s + self._age_s) > self._stale_s:
            return math.nan, f"the {where} is {age_s:.0f} s old: look at its gateway, and at both clocks"
        value = meaning(self.payload)
        return value, f"no usable {where} in {self.payload[:60]!r}" if math.isnan(value) else ""

    def _is_fresh(self, now_s: float) -> bool:
        return self.payload is not None and now_s - self._heard_s <= self._stale_s


def _figures(config: MqttConfig) -> dict[str, _Figure]:
    """Charge and reserve may be sent only when they change. `GaugeWatch` finds a gauge that has stuck."""
    figures = [
        _Figure(name, source, min(source.stale_s or math.inf, POWER_STALE_S))
        for name, source in (("grid", config.grid), ("battery", config.battery))
    ]
    if isinstance(config.solar, Power):
        figures.append(_Figure("solar", config.solar, config.solar.stale_s or _SOLAR_STALE_S))
    for name, energy in ("stored", config.stored), ("reserve", config.reserve):
        figures += [_Figure(name, energy, energy.stale_s or math.inf)] if energy else []
    return {figure.name: figure for figure in figures}


class MqttDriver:
    """A `Driver` that reads from MQTT topics, and publishes setpoints to another."""

    def __init__(self, config: MqttConfig, farm: DriverContext) -> None:
        self._config, self._farm = config, farm
        self._connect = config.connector("driver", farm.folder)
        self._figures = _figures(config)
        self._retained = RetainedCopy(farm.data_dir)
        for figure in self._figures.values():
            if figure.is_sent_on_change:
                figure.payload = self._retained.payloads.get(figure.key)
        self._topics = {figure.source.topic for figure in self._figures.values()}
        if config.setpoint.topic in self._topics:
            raise BadConfig("`driver.setpoint.topic` must differ from the topics that are read")
        if config.reserve and config.reserve.set_topic in {*self._topics, config.setpoint.topic}:
            raise BadConfig("`driver.reserve.set_topic` must differ from the other topics")
        if config.solar_limit and config.solar_limit.topic in {*self._topics, config.setpoint.topic}:
            raise BadConfig("`driver.solar_limit.topic` must differ from the other topics")
        self.can_curtail = config.solar_limit is not None
        self.lacks_solar_timer = bool(config.solar_limit and not config.solar_limit.lapses)
        self.has_undated_meter = not config.grid.time_path
        self._home = None
        if config.home_assistant and not farm.shadow:
            self._home = HomeAssistant(config.discovery_prefix, farm.site.site_id)
        self._connection = BrokerConnection(self._new_client, self._listen, self._on_error)
        self._tried = asyncio.Event()
        self._client: Client | None = None  # while connected
        self._last_error = ""
        self._reserve_sent: str | None = None  # last, which the inverter may have yet to report
        self._is_backed_up = False  # whether the last setpoint's receipt was late, as readings then are too

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        client = await self._connected()
        if self._is_backed_up:
            try:  # This changes nothing, and its answer comes behind any readings that are on their way.
                await client.unsubscribe(self._config.setpoint.topic, timeout=_ECHO_S)
            except MqttError:
                raise OSError(f"{self._config.name} answers late, so its readings may be old") from None
            self._is_backed_up = False
        return self._sample()

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        ends_s = self._farm.clock.uptime_s() + hold_s
        client = await self._connected()
        try:
            await self._send_setpoint(client, battery_kw, ends_s)
            if self._home:
                await client.publish(self._home.state_topic, self._home.state(self._sample(), battery_kw))
        except MqttError as error:
            raise OSError(f"{self._config.name} did not take the setpoint: {error}") from None

    async def stop_battery(self) -> None:
        """Send a zero with no hold. It waits for no receipt, as each command has its own timer."""
        setpoint = self._config.setpoint
        try:
            await (await self._connected()).publish(setpoint.topic, setpoint.text(0, 0, 0))
        except MqttError as error:
            raise OSError(f"{self._config.name} did not take the setpoint: {error}") from None

    async def set_reserve(self, backup_kwh: float) -> float:
        """Send the reserve until it is reported, and at least once. Returns what is reported, or NaN."""
        if not (reserve := self._config.reserve):
            return 0.0
        client, battery_kwh = await self._connected(), self._farm.site.battery.kwh
        text = str(reserve.whole_units(backup_kwh, battery_kwh))
        is_reported = self._reserve_kwh() == replace(reserve, path="").kwh(text.encode(), battery_kwh)
        if reserve.set_topic and not (is_reported and self._reserve_sent == text):
            self._reserve_sent = text
            try:
                await client.publish(reserve.set_topic, text, qos=1)
            except MqttError as error:
                raise OSError(f"{self._config.name} did not take the reserve: {error}") from None
            await asyncio.sleep(_ECHO_S)
        return self._reserve_kwh()

    async def read_reserve(self) -> float:
        """The reserve that the inverter reports, or NaN."""
        if math.isnan(self._reserve_kwh()):
            await self._connected()
            await asyncio.sleep(_ECHO_S)
        return self._reserve_kwh()

    def _reserve_kwh(self) -> float:
        if not (reserve := self._config.reserve):
            return 0.0
        meaning = partial(reserve.kwh, battery_kwh=self._farm.site.battery.kwh)
        return self._figures["reserve"].value(self._farm.clock.uptime_s(), meaning)[0]

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        """Let the panels give at most `limit_kw` for `hold_s`, and `fallback_kw` after that."""
        limit, whole_s = self._config.solar_limit, math.ceil(hold_s)
        assert limit
        text = limit.text(limit_kw, fallback_kw, whole_s, math.floor(self._farm.clock.now_s()) + whole_s)
        try:
            await (await self._connected()).publish(limit.topic, text, qos=1, properties=_expiry(whole_s))
        except MqttError as error:
            raise OSError(f"{self._config.name} did not take the solar limit: {error}") from None

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        await self._connection.close()
        self._retained.close()

    def _sample(self) -> DeviceSample:
        config, now_s, troubles = self._config, self._farm.clock.uptime_s(), []

        def figure(name: str, meaning: Callable[[bytes], float]) -> float:
            value, trouble = self._figures[name].value(now_s, meaning)
            troubles.append(trouble)
            return value

        no_solar_kw = 0.0 if config.solar else math.nan
        return DeviceSample(
            figure("grid", config.grid.kw),
            figure("solar", config.solar.kw) if isinstance(config.solar, Power) else no_solar_kw,
            figure("battery", config.battery.kw),
            figure("stored", partial(config.stored.kwh, battery_kwh=self._farm.site.battery.kwh)),
            "; ".join(filter(None, troubles)),
        )

    async def _send_setpoint(self, client: Client, battery_kw: float, ends_s: float) -> None:
        """Never retained, and dropped by the broker once it has expired: nobody may act on an old one."""
        hold_s = math.ceil(ends_s - self._farm.clock.uptime_s())  # less any wait for a connection
        expires_s = math.floor(self._farm.clock.now_s()) + hold_s
        setpoint = self._config.setpoint
        text = setpoint.text(battery_kw, hold_s, expires_s) if hold_s > 0 else setpoint.text(0, 0, 0)
        sent_s = (loop := asyncio.get_running_loop()).time()
        try:
            await client.publish(setpoint.topic, text, qos=1, properties=_expiry(hold_s))
        finally:
            self._is_backed_up = self._client is client and round(loop.time() - sent_s) >= TIMEOUT_S

    async def _connected(self) -> Client:
        self._connection.start()
        await self._tried.wait()
        if not self._client:
            raise OSError(f"no connection to {self._config.name}: {self._last_error}")
        return self._client

    def _on_error(self, error: MqttError) -> None:
        self._last_error = str(error)
        self._tried.set()

    def _new_client(self) -> Client:
        config, shadow = self._config, self._farm.shadow
        return self._connect(
            # Under the same name as before, so that an old connection's will comes now, not mid-command.
            identifier=f"lowmere-{self._farm.site.site_id}{'-shadow' if shadow else ''}",
            will=None if shadow else Will(config.setpoint.topic, config.setpoint.text(0, 0, 0), qos=1),
            protocol=ProtocolVersion.V5,
        )

    async def _listen(self, client: Client) -> None:
        try:
            birth = [self._home.birth_topic] if self._home else []
            await client.subscribe([(topic, 0) for topic in (*self._topics, *birth)])
            await self._announce(client)
            self._client, self._is_backed_up = client, False
            self._reserve_sent = None  # A report of a change may have been lost while the broker was away.
            self._tried.set()
            async for message in client.messages:
                await self._hear(client, message)
        finally:
            self._client, self._last_error = None, "it was lost"
            for figure in self._figures.values():
                # A broker may lose what it retained, and a figure that is sent on change won't come again.
                if not figure.is_sent_on_change:
                    figure.forget()
            if not self._farm.shadow:  # A polite goodbye cancels the will, so we send it ourselves.
                with suppress(MqttError):
                    setpoint = self._config.setpoint
                    await client.publish(setpoint.topic, setpoint.text(0, 0, 0), qos=1)

    async def _hear(self, client: Client, message: Message) -> None:
        for figure in self._figures.values():
            if figure.source.topic == message.topic.value:
                figure.hear(self._farm.true_clock or self._farm.clock, message)
                if figure.is_sent_on_change and figure.payload is not None:
                    self._retained.note(figure.key, figure.payload)
        if message.topic.value not in self._topics and message.payload == b"online" and not message.retain:
            await self._announce(client)

    async def _announce(self, client: Client) -> None:
        for topic, payload in self._home.discovery().items() if self._home else ():
            await client.publish(topic, payload, retain=True)


def _expiry(hold_s: int) -> Properties:
    properties = Properties(PacketTypes.PUBLISH)  # type: ignore[no-untyped-call]
    properties.MessageExpiryInterval = max(hold_s, 1)
    return properties


KIND = DriverFactory(MqttConfig, MqttDriver)
