"""A meter that publishes to an MQTT broker.

A message may have waited in a socket's buffer for any time. So we keep making round trips to the broker:
whatever arrives after one of its answers, it sent after we asked, and is dated from then.
"""

import asyncio
import math
from pathlib import Path
from typing import Literal, NoReturn

from aiomqtt import Client, Message, MqttError

from lowmere.core.grid.samples import FeederSample
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.meter_messages import PostedAges
from lowmere.devices.config import DriverFactory, Sign, check_scale
from lowmere.devices.mqtt import Broker, BrokerConnection, Power, Topic, lacks_key, unix_s, value_at
from lowmere.runtime.clock import Clock

ROUND_TRIP_GAP_S = 0.25
SILENT_S = 5.0
_NO_TOPIC = "lowmere/round-trip"  # Unsubscribing from it does nothing, and needs no permission.


class MqttMeterConfig(Broker, frozen=True, kw_only=True):
    """A [source] table of the kind "mqtt"."""

    topic: Topic
    unit: Literal["W", "kW"]
    path: str = ""  # into a JSON payload; empty if the payload is the number
    time_path: str = ""  # to when it was measured: Unix seconds or milliseconds, or ISO 8601 with an offset
    # On, a meter whose payloads have no time can be used, once `meter check --step` has timed it. Off by
    # default, since a delay that begins later can't be seen here: with two meters 60 s late, the draw swung
    # up to 135% of the cap. See journal/fixes/drivers/a-meters-word-that-it-is-prompt.md.
    is_prompt: bool = False
    sign: Sign = 1
    scale: float = 1.0

    def __post_init__(self) -> None:
        check_scale(self.scale)
        if not (self.time_path or self.is_prompt):
            raise ValueError(
                "`time_path` is missing, so late readings would pass for fresh; if the payload has no time, "
                "and the meter itself publishes each reading at once, set `is_prompt = true`, "
                "and run `lowmere meter check --step`"
            )


class MqttSource:
    """A `MeterSource` that gives each message at most once, so a publisher that stops makes it silent."""

    def __init__(self, config: MqttMeterConfig, folder: Path, clock: Clock) -> None:
        self._config, self._clock = config, clock
        # Its sessions are clean, so the broker keeps no backlog.
        self._connection = BrokerConnection(config.connector("source", folder), self._listen, self._on_error)
        self._power = Power(config.unit, config.sign, topic=config.topic, path=config.path)
        self._ages = PostedAges()
        self.ahead_s = 0.0  # of our clock, by the last reading's stamp
        self._unread: FeederSample | None = None
        self._has_had_power = False
        self._trouble, self._heard_s = "", clock.uptime_s()

    async def read(self) -> FeederSample | None:
        """The newest unread reading, if any. Raises OSError if there is trouble, or a long silence."""
        if (task := self._connection.start()).done():
            task.result()
        sample, self._unread = self._unread, None
        if not sample and self._trouble:
            raise OSError(self._trouble)
        if not sample and self._clock.uptime_s() > self._heard_s + SILENT_S:
            raise OSError(
                f"nothing new on {self._config.topic} in {SILENT_S:g} s; retained values don't count"
            )
        return sample

    async def close(self) -> None:
        """Hang up."""
        await self._connection.close()

    def _on_error(self, error: MqttError) -> None:
        self._trouble = f"no connection to {self._config.name}: {error}"

    async def _listen(self, client: Client) -> NoReturn:
        not_before_s = self._clock.uptime_s()
        await client.subscribe(self._config.topic)
        self._trouble = ""
        while True:
            await asyncio.sleep(ROUND_TRIP_GAP_S)
            asked_s = self._clock.uptime_s()
            await client.unsubscribe(_NO_TOPIC)
            while len(client.messages):
                self._hear(await anext(client.messages), not_before_s)
            not_before_s = asked_s

    def _hear(self, message: Message, not_before_s: float) -> None:
        if message.retain:
            return  # The broker kept it from before we subscribed, so it may be of any age.
        if self._has_had_power and lacks_key(message.payload, self._config.path):
            return  # another kind of message on the same topic
        config, payload, self._heard_s = self._config, message.payload, self._clock.uptime_s()
        kw, taken_s = config.scale * self._power.kw(payload), not_before_s
        stamp_s = unix_s(value_at(payload, config.time_path)) if config.time_path else 0.0
        if not (math.isfinite(kw) and math.isfinite(stamp_s)):
            self._trouble = f"no usable {'time' if math.isfinite(kw) else 'power'} in {payload[:100]!r}"
            return
        if config.time_path:
            age_s = self._ages.age_s(self._heard_s, self._clock.now_s(), stamp_s)
            self.ahead_s = stamp_s - self._clock.now_s()
            if age_s is None:
                self._trouble = (
                    f"its time is {self.ahead_s:.0f} s ahead, but may be {MAX_SKEW_S:g} s ahead at most"
                )
                return
            taken_s = min(taken_s, self._heard_s - age_s)
        self._unread, self._trouble, self._has_had_power = FeederSample(taken_s, kw), "", True


KIND = DriverFactory(MqttMeterConfig, MqttSource)
