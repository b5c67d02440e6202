"""How to reach an MQTT broker, log in to it and stay connected."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from aiomqtt import Client, MqttError
from msgspec import Struct

from lowmere.config import BadConfig
from lowmere.devices.config import Host, Port

TIMEOUT_S = 3.0
RETRY_S = 1.0
_KEEPALIVE_S = 5  # A broker sends the will of a client that is silent for 1.5 times this.


class Broker(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The keys that every MQTT table has: where the broker is, and how to log in."""

    host: Host
    port: Port | None = None  # 1883, or 8883 with `ca`
    username: str | None = None
    password_file: str | None = None
    ca: str | None = None  # path of the certificate that signed the broker's; it turns TLS on

    @property
    def name(self) -> str:
        """The broker, as errors name it."""
        return f"the MQTT broker at {self.host}:{self._port}"

    def connector(self, table: str, folder: Path) -> Callable[..., Client]:
        """A maker of clients, which takes Client's other options. Raises BadConfig, naming `table`."""
        return partial(
            Client,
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
            return ssl.create_default_context(cafile=folder / self.ca) if self.ca else None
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
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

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
