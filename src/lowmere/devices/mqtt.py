"""How to reach an MQTT broker and log in to it."""

import ssl
from collections.abc import Callable
from functools import partial
from pathlib import Path

from aiomqtt import Client
from msgspec import Struct

from lowmere.config import BadConfig
from lowmere.devices.batteries.driver import Host, Port

TIMEOUT_S = 3.0
_KEEPALIVE_S = 5  # A broker sends the will of a client that is silent for 1.5 times this.


class Broker(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    host: Host
    port: Port | None = None  # 1883, or 8883 with `ca`
    username: str | None = None
    password_file: str | None = None
    ca: str | None = None  # path of the certificate that signed the broker's; it turns TLS on

    @property
    def name(self) -> str:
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
