"""A client of Home Assistant's REST API."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any

import aiohttp
import msgspec
from msgspec import Meta, Struct

from lowmere.runtime.config import BadConfig
from lowmere.runtime.pki.tls import trusting

TIMEOUT_S = 3.0
# Home Assistant goes on with an action whose caller has gone, so to give up early only lengthens its queue.
ACTION_TIMEOUT_S = 30.0
EntityId = Annotated[
    str, Meta(pattern=r"^[a-z_]+\.[a-z0-9_]+\Z", description="an entity's ID, such as sensor.grid_power")
]
# By domain, since elsewhere the same names mean other things: a sensor's `current` may be in amperes.
_ATTRIBUTES = {"automation": ["current"], **dict.fromkeys(("number", "input_number"), ("min", "max", "step"))}
# A template, since it gives several entities at one instant, with ages by Home Assistant's own clock.
_SNAPSHOT = """
{% set found = namespace(entities={}) %}
{% for id in ids if states[id] is not none %}
  {% set entity = states[id] %}
  {% set triggered = entity.attributes.get('last_triggered') %}
  {% set found.entities = dict(found.entities, **{id: dict(
    entity.attributes.items() | selectattr(0, 'in', attributes.get(entity.domain, [])),
    unit_of_measurement=entity.attributes.get('unit_of_measurement'),
    state=entity.state,
    age_s=(now() - entity.last_reported).total_seconds(),
    triggered_s_ago=now().timestamp() - as_timestamp(triggered, 0),
  )}) %}
{% endfor %}
{{ found.entities | to_json }}
"""
_REFUSALS = {
    401: "refuses the token: it must be a long-lived access token of an administrator",
    403: "has banned this computer, after wrong tokens: remove it from ip_bans.yaml",
}


class Server(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The keys that say where Home Assistant is, and how to log in."""

    url: Annotated[
        str,
        Meta(
            pattern=r"^https?://([-\w.]+|\[[0-9a-fA-F:]+\])(:[0-9]{1,5})?/?\Z",
            description="an address with no path, such as http://homeassistant.local:8123",
        ),
    ]
    token_file: str
    ca: str | None = None  # path of the certificate that signed its own, if that is not a public one


class Entity(Struct, frozen=True):
    """An entity's state, and those of its attributes that Lowmere uses."""

    state: str
    age_s: float  # since it was last reported, with or without a change
    unit_of_measurement: str | None = None
    min: float | None = None  # of a number
    max: float | None = None
    step: float | None = None
    current: int = 0  # of an automation: how many runs are in progress
    triggered_s_ago: float = 0.0


class HomeAssistant:
    """One Home Assistant. Its methods raise OSError, with a sentence for the installer."""

    def __init__(self, server: Server, table: str, folder: Path) -> None:
        """Raises BadConfig, naming `table`. Paths start from `folder`."""
        self.name, self._api = f"Home Assistant at {server.url}", f"{server.url.rstrip('/')}/api"
        try:
            self._token = (folder / server.token_file).read_text().strip()
        except (OSError, ValueError) as error:
            raise BadConfig(f"`{table}.token_file`: {error}") from None
        if len(self._token.split()) != 1:
            raise BadConfig(f"`{table}.token_file`: {server.token_file} must hold a token, and nothing else")
        try:
            self._tls = trusting(folder / server.ca) if server.ca else None
        except (OSError, ValueError) as error:
            raise BadConfig(f"`{table}.ca`: {server.ca}: {error}") from None
        self._session: aiohttp.ClientSession | None = None

    async def entities(self, ids: Sequence[str]) -> dict[str, Entity]:
        """Those of these entities that exist."""
        variables = {"ids": ids, "attributes": _ATTRIBUTES}
        answer = await self._request("template", {"template": _SNAPSHOT, "variables": variables})
        with self._explained():
            return msgspec.json.decode(answer, type=dict[str, Entity], strict=False)

    async def call(self, action: str, entity_id: str, **data: object) -> None:
        """Perform one of an entity's actions, such as "turn_on", and wait until it is done."""
        await self._request(f"services/{entity_id.split('.')[0]}/{action}", {"entity_id": entity_id, **data})

    async def fire(self, event: str, **data: object) -> None:
        """Fire an event, which automations can listen for."""
        await self._request(f"events/{event}", data)

    async def show(self, entity_id: str, state: object, attributes: dict[str, Any]) -> None:
        """Set the state of a sensor of our own. Home Assistant forgets it when it restarts."""
        await self._request(f"states/{entity_id}", {"state": state, "attributes": attributes})

    async def close(self) -> None:
        """Hang up. The next request connects again."""
        if session := self._session:
            self._session = None
            await session.close()

    async def _request(self, path: str, body: dict[str, Any] | None = None) -> bytes:
        timeout_s = ACTION_TIMEOUT_S if path.startswith("services/") else TIMEOUT_S
        with self._explained(timeout_s):
            try:
                status, answer = await self._exchange(path, body, timeout_s)
            except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError):
                # A kept connection may have been closed meanwhile. Every request here can be repeated.
                status, answer = await self._exchange(path, body, timeout_s)
        if status >= 300:
            otherwise = f"answers {status} to {path}: {answer[:100].decode(errors='replace')!r}"
            raise OSError(f"{self.name} {_REFUSALS.get(status, otherwise)}")
        return answer

    async def _exchange(self, path: str, body: dict[str, Any] | None, timeout_s: float) -> tuple[int, bytes]:
        method, url = "GET" if body is None else "POST", f"{self._api}/{path}"
        async with self._connected().request(
            method, url, json=body, allow_redirects=False, timeout=aiohttp.ClientTimeout(timeout_s)
        ) as response:
            return response.status, await response.read()

    def _connected(self) -> aiohttp.ClientSession:
        self._session = self._session or aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._tls or True),
            headers={"Authorization": f"Bearer {self._token}"},
        )
        return self._session

    @contextlib.contextmanager
    def _explained(self, timeout_s: float = TIMEOUT_S) -> Iterator[None]:
        try:
            yield
        except TimeoutError:
            raise OSError(f"{self.name} does not answer in {timeout_s:g} s") from None
        except aiohttp.ClientError as error:
            raise OSError(f"{self.name} can't be reached: {error}") from None
        except (msgspec.DecodeError, ValueError, TypeError) as error:
            raise OSError(f"{self.name} gives an answer that can't be read: {error}") from None
