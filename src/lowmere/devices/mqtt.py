"""MQTT: how to reach a broker and stay connected, what a payload means, and how a setpoint is written."""

import asyncio
import contextlib
import math
import re
import select
import ssl
from collections.abc import Awaitable, Callable
from datetime import datetime
from functools import partial
from pathlib import Path
from string import Template
from typing import Annotated, Any, Literal

import msgspec
from aiomqtt import Client, MqttError
from msgspec import Meta, Struct
from paho.mqtt import client as paho
from paho.mqtt.enums import MQTTErrorCode
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode

from lowmere.devices.config import Host, Port, RatedKw, Sign
from lowmere.devices.units import PER_KILO, stored_kwh
from lowmere.runtime.config import BadConfig
from lowmere.runtime.pki.tls import trusting

TIMEOUT_S = 3.0
RETRY_S = 1.0
_KEEPALIVE_S = 5  # A broker sends the will of a client that is silent for 1.5 times this.
Topic = Annotated[str, Meta(pattern=r"^[^#+\x00-\x1f]+$", max_length=1000)]  # no wildcards
_MILLISECONDS_FROM = 1e11  # As Unix seconds, that is thousands of years away.
POWER_STALE_S = 10.0  # The control step allows for a power figure that is this late, and no later.
StaleAfter = Annotated[float, Meta(gt=0, le=900)]
# Not JSON, but many devices write a missing figure so. Strings are matched too, so that they stay whole.
_NO_NUMBER = re.compile(rb'("(?:[^"\\]|\\.)*+"?)|-?\b(?:nan|inf|infinity)\b', re.IGNORECASE)
_UNREADABLE = msgspec.DecodeError, ValueError, IndexError, TypeError, RecursionError


class _Client(Client):
    """A client that raises when the broker refuses a message, and notices a reset connection at once.

    After a reset with unread messages, uvloop calls its reader only once more, which takes one message.
    """

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._client.loop_read = self._read  # type: ignore[method-assign]
        self._refusal = ""

    async def publish(self, topic: str, *arguments: Any, **options: Any) -> None:
        """As the library's, which ignores the reason code in the broker's answer."""
        self._refusal = ""
        await super().publish(topic, *arguments, **options)
        if self._refusal:
            raise MqttError(f"it answered '{self._refusal}' for {topic}")

    def _on_publish(
        self, client: paho.Client, userdata: Any, mid: int, reason_code: ReasonCode, properties: Properties
    ) -> None:
        if reason_code.is_failure:
            self._refusal = str(reason_code)
        super()._on_publish(client, userdata, mid, reason_code, properties)

    def _read(self, max_packets: int = 1) -> MQTTErrorCode:
        while not (error := paho.Client.loop_read(self._client, max_packets)) and self._has_failed():
            pass
        return error

    def _has_failed(self) -> bool:
        poll = select.poll()
        if sock := self._client.socket():
            poll.register(sock, 0)  # Errors and hang-ups are always reported.
        return bool(poll.poll(0))

    def _on_socket_register_write(self, client: paho.Client, userdata: Any, sock: "paho.SocketLike") -> None:
        """As the library's, which would watch the socket's number even if it has been closed meanwhile."""

        def write() -> None:
            try:
                client.loop_write()
            except Exception as error:
                if not self._disconnected.done():
                    self._disconnected.set_exception(error)

        def watch() -> None:
            if sock is client.socket():
                self._loop.add_writer(sock.fileno(), write)

        self._loop.call_soon_threadsafe(watch)


class Broker(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The keys that every MQTT table has: where the broker is, and how to log in."""

    host: Host
    port: Port | None = None  # 1883, or 8883 with `ca`
    # With `password_file`, it logs in, so the broker can keep others off these topics; that gain was not
    # measured. Off by default, since the broker must have the account. Set both if it does. No journal entry
    # covers it.
    username: str | None = None
    password_file: str | None = None
    # TLS keeps the password, readings and commands from others on the network; that gain was not measured.
    # Off by default, since the broker needs a certificate that names `host`. Set it if others can reach that
    # network. No journal entry covers it.
    ca: str | None = None  # path of the certificate that signed the broker's; it turns TLS on

    @property
    def name(self) -> str:
        """The broker, as errors name it."""
        return f"the MQTT broker at {self.host}:{self._port}"

    def connector(self, table: str, folder: Path) -> Callable[..., Client]:
        """A maker of clients, which takes Client's other options. Raises BadConfig, naming `table`."""
        return partial(
            _Client,
            self.host,
            self._port,
            username=self.username,
            password=self._password(table, folder),
            tls_context=self._tls(table, folder),
            keepalive=_KEEPALIVE_S,
            timeout=TIMEOUT_S,
        )

    @property
    def _port(self) -> int:
        return self.port or (8883 if self.ca else 1883)

    def _password(self, table: str, folder: Path) -> str | None:
        if not self.password_file:
            return None
        if not self.username:
            raise BadConfig(f"`{table}.password_file` needs `{table}.username`")
        try:
            return (folder / self.password_file).read_text().rstrip("\r\n")
        except (OSError, ValueError) as error:
            raise BadConfig(f"`{table}.password_file`: {error}") from None

    def _tls(self, table: str, folder: Path) -> ssl.SSLContext | None:
        try:
            return trusting(folder / self.ca) if self.ca else None
        except (OSError, ValueError) as error:
            raise BadConfig(f"`{table}.ca`: {self.ca}: {error}") from None


class BrokerConnection:
    """A connection that is made again after any failure. `listen` runs on each; `on_error` hears its end."""

    def __init__(
        self,
        connect: Callable[[], Client],
        listen: Callable[[Client], Awaitable[None]],
        on_error: Callable[[MqttError], None],
    ) -> None:
        self._connect, self._listen, self._on_error = connect, listen, on_error
        self._task: asyncio.Task[None] | None = None

    def start(self) -> asyncio.Task[None]:
        """The task that keeps it connected, which the first call starts."""
        self._task = self._task or asyncio.create_task(self._stay_connected())
        return self._task

    async def close(self) -> None:
        """Hang up for good."""
        while self._task and not self._task.done():
            self._task.cancel()  # Again if need be: the library loses one that comes with an answer.
            await asyncio.wait([self._task], timeout=2 * TIMEOUT_S + 1)

    async def _stay_connected(self) -> None:
        while True:
            try:
                async with self._connect() as client:
                    await self._listen(client)
            except MqttError as error:
                self._on_error(error)
            # A goodbye that times out raises MqttError in place of our cancellation.
            if self.start().cancelling():
                return
            await asyncio.sleep(RETRY_S)


def value_at(payload: bytes, path: str) -> Any:
    """What a JSON payload holds at `path`, or with no path the payload's text. None if there is nothing."""
    try:
        return _follow(payload, path)
    except (*_UNREADABLE, KeyError):
        return None


def unix_s(value: object) -> float:
    """A payload's time, or NaN. One with no offset could be of any zone."""
    with contextlib.suppress(ValueError, OverflowError):
        if isinstance(value, str) and (time := datetime.fromisoformat(value)).tzinfo:
            return time.timestamp()
        if isinstance(value, int | float) and not isinstance(value, bool):
            return value / 1e3 if value > _MILLISECONDS_FROM else float(value)
    return math.nan


def lacks_key(payload: bytes, path: str) -> bool:
    """Whether a payload is sound JSON without a key of `path`, as another kind of message on a topic is."""
    try:
        _follow(payload, path)
    except KeyError:
        return True
    except _UNREADABLE:
        pass
    return False


def _follow(payload: bytes, path: str) -> Any:
    """Dots part the keys of `path`. A key may hold dots itself, as OBIS codes do: the shortest match wins."""
    if not path:
        return payload.decode()
    value, parts = msgspec.json.decode(_NO_NUMBER.sub(lambda m: m[1] or b"null", payload)), path.split(".")
    while parts:
        key = parts.pop(0)
        while isinstance(value, dict) and key not in value and parts:
            key += f".{parts.pop(0)}"
        value = value[int(key) if isinstance(value, list) else key]
    return value


class TopicSource(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Where one figure is published, and how long a message stays fresh."""

    topic: Topic
    path: str = ""  # into a JSON payload, such as "meters.0.power"; empty if the payload is the number
    stale_s: StaleAfter | None = None  # The default depends on the figure.

    def _number(self, payload: bytes) -> float:
        try:
            value = value_at(payload, self.path)
            number = math.nan if isinstance(value, bool) else float(value)
        except (ValueError, TypeError, OverflowError):
            return math.nan
        return number if math.isfinite(number) else math.nan


class Power(TopicSource, frozen=True):
    """A topic that gives a power."""

    unit: Literal["W", "kW"]
    sign: Sign = 1

    def kw(self, payload: bytes) -> float:
        """The payload's power in kW, or NaN if it has none."""
        return self.sign * self._number(payload) / PER_KILO[self.unit]


class StoredEnergy(TopicSource, frozen=True):
    """A topic that gives the battery's charge."""

    unit: Literal["%", "Wh", "kWh"]

    def kwh(self, payload: bytes, battery_kwh: float) -> float:
        """The payload's charge in kWh, or NaN if it has none that a battery of this size could hold."""
        return stored_kwh(self._number(payload), self.unit, battery_kwh)


class Reserve(StoredEnergy, frozen=True):
    """A topic that gives the charge below which the inverter does not discharge, and one that sets it."""

    set_topic: Topic | None = None  # It takes a bare number. With none, the installer sets the reserve.

    def whole_units(self, kwh: float, battery_kwh: float) -> int:
        """A reserve as it is sent: rounded up to a whole number of `unit`."""
        number = min(100 * kwh / battery_kwh, 100) if self.unit == "%" else kwh * PER_KILO[self.unit]
        return math.ceil(round(number, 6))


class Setpoint(Struct, frozen=True, forbid_unknown_fields=True):
    """The topic that the battery is commanded on, and the template of a command."""

    topic: Topic
    unit: Literal["W", "kW"]
    sign: Sign = 1
    payload: str = '{"power": $power, "hold_s": $hold_s, "expires_s": $expires_s}'
    # On, a battery that takes only a bare number can be used; no gain was measured. Off by default, since
    # Lowmere can't check it, and a battery that goes on after its controller has died is outside every
    # allowance. Turn it on only for a watchdog of 5 s at most, and test that.
    # journal/fixes/drivers/drivers.md says why commands must expire; no entry covers this key.
    has_watchdog: bool = False  # The installer's word that the battery stops when commands stop coming.

    def __post_init__(self) -> None:
        template = Template(self.payload)
        names = set(template.get_identifiers())
        if not (template.is_valid() and {"power"} <= names <= {"power", "hold_s", "expires_s"}):
            raise ValueError("`payload` must hold $power, and may hold only $hold_s and $expires_s besides")
        if names == {"power"} and not self.has_watchdog:
            raise ValueError("`payload` needs $hold_s or $expires_s, unless `has_watchdog` is true")

    def text(self, battery_kw: float, hold_s: int, expires_s: int) -> str:
        """The payload of a command that lasts `hold_s`, until the Unix time `expires_s`."""
        watts = int(round(self.sign * battery_kw * 1e3, 6))
        power = watts if self.unit == "W" else watts / 1e3
        return Template(self.payload).substitute(power=power, hold_s=hold_s, expires_s=expires_s)


class SolarLimit(Struct, frozen=True, forbid_unknown_fields=True):
    """The topic that limits the solar inverter's power, and the template of a limit."""

    topic: Topic
    unit: Literal["W", "kW", "%"]
    rated_kw: RatedKw
    payload: str = '{"power": $power, "fallback": $fallback, "hold_s": $hold_s, "expires_s": $expires_s}'

    def __post_init__(self) -> None:
        template = Template(self.payload)
        if not (
            template.is_valid() and {"power"} <= self._names <= {"power", "fallback", "hold_s", "expires_s"}
        ):
            raise ValueError("`payload` must hold $power, and besides only $fallback, $hold_s and $expires_s")

    @property
    def _names(self) -> set[str]:
        return set(Template(self.payload).get_identifiers())

    @property
    def lapses(self) -> bool:
        """Whether the payload tells the device when to go to the fallback."""
        return "fallback" in self._names and bool(self._names & {"hold_s", "expires_s"})

    def text(self, limit_kw: float, fallback_kw: float, hold_s: int, expires_s: int) -> str:
        """The payload of a limit. One that can't say when it lapses is never above the fallback."""
        if not self.lapses:
            limit_kw = min(limit_kw, fallback_kw)
        power, fallback = self._value(limit_kw), self._value(fallback_kw)
        return Template(self.payload).substitute(
            power=power, fallback=fallback, hold_s=hold_s, expires_s=expires_s
        )

    def _value(self, kw: float) -> float:
        watts = int(round(min(kw, self.rated_kw) * 1e3, 6))
        return {"W": watts, "kW": watts / 1e3, "%": int(round(watts / self.rated_kw / 10, 6))}[self.unit]
