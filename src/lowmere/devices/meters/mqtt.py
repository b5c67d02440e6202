"""A meter that publishes to an MQTT broker.

A message may have waited in a socket's buffer for any time. So we keep making round trips to the broker:
whatever arrives after one of its answers, it sent after we asked, and is dated from then.
"""

import asyncio
import contextlib
import math
from datetime import datetime
from pathlib import Path
from typing import Literal, NoReturn

from aiomqtt import Client, Message, MqttError

from lowmere.clock import Clock
from lowmere.devices.batteries.driver import Sign
from lowmere.devices.meters.source import check_scale
from lowmere.devices.mqtt import Broker
from lowmere.devices.mqtt_topics import Power, Topic, value_at
from lowmere.grid.samples import FeederSample
from lowmere.protocol.timestamps import StampedAges

ROUND_TRIP_GAP_S = 0.25
RETRY_S = 1.0
SILENT_S = 5.0
_NO_TOPIC = "lowmere/round-trip"  # Unsubscribing from it does nothing, and needs no permission.
_MILLISECONDS_FROM = 1e11  # As Unix seconds, that is thousands of years away.


class MqttMeterConfig(Broker, frozen=True, kw_only=True):
    topic: Topic
    unit: Literal["W", "kW"]
    path: str = ""  # into a JSON payload; empty if the payload is the number
    time_path: str = ""  # to when it was measured: Unix seconds or milliseconds, or ISO 8601 with an offset
    sign: Sign = 1
    scale: float = 1.0

    def __post_init__(self) -> None:
        check_scale(self.scale)

    def open(self, folder: Path, clock: Clock) -> "MqttSource":
        return MqttSource(self, folder, clock)


class MqttSource:
    """Gives each message at most once, so a publisher that stops makes the meter silent."""

    def __init__(self, config: MqttMeterConfig, folder: Path, clock: Clock) -> None:
        self._config, self._clock, self._connect = config, clock, config.connector("source", folder)
        self._power = Power(config.unit, config.sign, topic=config.topic, path=config.path)
        self._ages = StampedAges()
        self._task: asyncio.Task[None] | None = None
        self._unread: FeederSample | None = None
        self._trouble, self._heard_s = "", clock.uptime_s()

    async def read(self) -> FeederSample | None:
        self._task = self._task or asyncio.create_task(self._stay_connected())
        if self._task.done():
            self._task.result()
        sample, self._unread = self._unread, None
        if not sample and self._trouble:
            raise OSError(self._trouble)
        if not sample and self._clock.uptime_s() > self._heard_s + SILENT_S:
            raise OSError(
                f"nothing new on {self._config.topic} in {SILENT_S:g} s; retained values don't count"
            )
        return sample

    async def close(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _stay_connected(self) -> None:
        # A goodbye that times out raises MqttError in place of our cancellation.
        while self._task and not self._task.cancelling():
            if self._trouble:
                await asyncio.sleep(RETRY_S)
            try:
                async with self._connect() as client:  # with a clean session, so the broker keeps no backlog
                    await self._listen(client)
            except MqttError as error:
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
        config, payload, self._heard_s = self._config, message.payload, self._clock.uptime_s()
        kw, taken_s = config.scale * self._power.kw(payload), not_before_s
        stamp_s = _unix_s(value_at(payload, config.time_path)) if config.time_path else 0.0
        if not (math.isfinite(kw) and math.isfinite(stamp_s)):
            self._trouble = f"no usable {'time' if math.isfinite(kw) else 'power'} in {payload[:100]!r}"
            return
        if config.time_path:
            age_s = self._ages.age_s(self._heard_s, self._clock.now_s(), stamp_s)
            taken_s = min(taken_s, self._heard_s - age_s)
        self._unread, self._trouble = FeederSample(taken_s, kw), ""


def _unix_s(value: object) -> float:
    """A payload's time, or NaN. One with no offset could be of any zone."""
    with contextlib.suppress(ValueError, OverflowError):
        if isinstance(value, str) and (time := datetime.fromisoformat(value)).tzinfo:
            return time.timestamp()
        if isinstance(value, int | float) and not isinstance(value, bool):
            return value / 1e3 if value > _MILLISECONDS_FROM else float(value)
    return math.nan
