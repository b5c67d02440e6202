"""A meter and a battery that speak through the farm's own MQTT broker.

Two things stop the battery if we die. The broker sends our last will, a zero. And each command says when
it expires, for when the broker has died too.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from aiomqtt import Client, Message, MqttError, ProtocolVersion, Will
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from lowmere.core.grid.samples import DeviceSample
from lowmere.devices.batteries import DriverContext, DriverFactory
from lowmere.devices.batteries.home_assistant import HomeAssistant
from lowmere.devices.mqtt import Broker, BrokerConnection, Power, Setpoint, StoredEnergy, Topic, TopicSource
from lowmere.runtime.config import BadConfig


class MqttConfig(Broker, frozen=True):
    """A [driver] table of the kind "mqtt"."""

    grid: Power
    battery: Power
    stored: StoredEnergy
    setpoint: Setpoint
    # Given, the farm records its sun apart from its demand, so the design event can take the sun away; that
    # gain was not measured. Off by default, since not every farm has panels, and solar then counts as 0. Give
    # it wherever there are any. journal/a-silent-solar-inverter.md has the harm of counting sun as 0.
    solar: Power | None = None
    home_assistant: bool = True
    discovery_prefix: Topic = "homeassistant"


class _Heard(NamedTuple):
    uptime_s: float
    payload: bytes


class MqttDriver:
    """A `Driver` that reads from MQTT topics, and publishes setpoints to another."""

    def __init__(self, config: MqttConfig, farm: DriverContext) -> None:
        self._config, self._farm = config, farm
        self._connect = config.connector("driver", farm.folder)
        sources = (config.grid, config.solar, config.battery, config.stored)
        self._topics = {source.topic for source in sources if source}
        if config.setpoint.topic in self._topics:
            raise BadConfig("`driver.setpoint.topic` must differ from the topics that are read")
        self._home = None
        if config.home_assistant and not farm.shadow:
            self._home = HomeAssistant(config.discovery_prefix, farm.site.site_id)
        self._connection = BrokerConnection(self._new_client, self._listen, self._on_error)
        self._tried = asyncio.Event()
        self._client: Client | None = None  # while connected
        self._last_error = ""
        self._heard: dict[str, _Heard] = {}

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        await self._connected()
        return self._sample()

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        client = await self._connected()
        try:
            await self._send_setpoint(client, battery_kw, math.ceil(hold_s))
            if self._home:
                await client.publish(self._home.state_topic, self._home.state(self._sample(), battery_kw))
        except MqttError as error:
            raise OSError(f"{self._config.name} did not take the setpoint: {error}") from None

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""
        await self._connection.close()

    def _sample(self) -> DeviceSample:
        config, troubles = self._config, []

        def figure(name: str, source: TopicSource, meaning: Callable[[bytes], float]) -> float:
            heard = self._heard.get(source.topic)
            if not heard or self._farm.clock.uptime_s() - heard.uptime_s > source.stale_s:
                troubles.append(f"no {name} reading on {source.topic} in the last {source.stale_s:g} s")
                return math.nan
            if math.isnan(value := meaning(heard.payload)):
                troubles.append(f"no usable {name} reading on {source.topic} in {heard.payload[:60]!r}")
            return value

        battery_kwh = self._farm.site.battery.kwh
        return DeviceSample(
            figure("grid", config.grid, config.grid.kw),
            figure("solar", config.solar, config.solar.kw) if config.solar else 0.0,
            figure("battery", config.battery, config.battery.kw),
            figure("stored", config.stored, lambda payload: config.stored.kwh(payload, battery_kwh)),
            "; ".join(troubles),
        )

    async def _send_setpoint(self, client: Client, battery_kw: float, hold_s: int) -> None:
        """Never retained, and dropped by the broker once it has expired: nobody may act on an old one."""
        setpoint, expiry = self._config.setpoint, Properties(PacketTypes.PUBLISH)  # type: ignore[no-untyped-call]
        expiry.MessageExpiryInterval = hold_s
        text = setpoint.text(battery_kw, hold_s, math.floor(self._farm.clock.now_s()) + hold_s)
        await client.publish(setpoint.topic, text, qos=1, properties=expiry)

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
            self._client = client
            self._tried.set()
            async for message in client.messages:
                await self._hear(client, message)
        finally:
            self._client, self._heard, self._last_error = None, {}, "it was lost"
            if not self._farm.shadow:  # A polite goodbye cancels the will, so we send it ourselves.
                with suppress(MqttError):
                    setpoint = self._config.setpoint
                    await client.publish(setpoint.topic, setpoint.text(0, 0, 0), qos=1)

    async def _hear(self, client: Client, message: Message) -> None:
        if message.retain:
            return  # The broker kept it from before we subscribed, so it may be of any age.
        if message.topic.value in self._topics:
            self._heard[message.topic.value] = _Heard(self._farm.clock.uptime_s(), message.payload)
        elif message.payload == b"online":
            await self._announce(client)

    async def _announce(self, client: Client) -> None:
        for topic, payload in self._home.discovery().items() if self._home else ():
            await client.publish(topic, payload, retain=True)


KIND = DriverFactory(MqttConfig, MqttDriver)
