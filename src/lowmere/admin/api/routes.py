"""How a route is declared. Its signature is used both to check requests and to describe the API."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, TypeVar, get_type_hints

import msgspec
from aiohttp import web
from msgspec import Struct

from lowmere.clock import Clock
from lowmere.coordinator.config import ReplicaConfig
from lowmere.errors import UserError
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Client, Condition, Get, Operation, unchanged
from lowmere.store.credentials import Role
from lowmere.store.recovery_marker import marker_in

RESTORE_LOOKS = 80
Access = Role | Literal["meter"] | None  # A meter's token is good only for posting that meter's readings.
Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])


class NotFound(UserError):
    pass


class Conflict(UserError):
    """The request is well formed, but the cluster's state rules it out."""


class NoOwner(UserError):
    """No worker has the feeder just now."""


class Done(Struct, frozen=True):
    """The change is stored by a majority, with who made it."""

    message: str


class Failure(Struct, frozen=True):
    error: str


@dataclass(frozen=True)
class RequestContext:
    who: str  # empty on a route that needs no login
    client: Client
    config: ReplicaConfig
    clock: Clock
    request: web.Request

    async def change(
        self, what: AuditEvent, conditions: Sequence[Condition], writes: Sequence[Operation]
    ) -> bool:
        """In the caller's name. False if a condition failed: then read again, and decide again."""
        (gaps,) = await self.client.read(Get(layout.GAP))
        if marker_in(gaps).is_restoring:
            await self._await_restore()
            return False
        return await change(self.client, self.who, what, [unchanged(layout.GAP, gaps), *conditions], writes)

    async def _await_restore(self) -> None:
        """It could undo a change that was made meanwhile."""
        for _ in range(RESTORE_LOOKS):
            await asyncio.sleep(0.25)
            if not marker_in(*await self.client.read(Get(layout.GAP))).is_restoring:
                return
        raise Conflict("a restore has not finished; wait for it, or run it again")


class Route:
    def __init__(
        self,
        method: str,
        path: str,
        role: Access,
        handler: Callable[..., Awaitable[Any]],
        uses_clock: bool,
    ) -> None:
        self.method, self.path, self.role, self.handler = method, path, role, handler
        self.needs_a_sound_clock = uses_clock and role == "operator"
        self.types = get_type_hints(handler, include_extras=True)
        _, *parameters = inspect.signature(handler).parameters.values()
        self.parameters = [each for each in parameters if each.name != "body"]

    async def answer(self, call: RequestContext) -> Any:
        request, arguments = call.request, {}
        given = {**request.query, **request.match_info}
        for parameter in self.parameters:
            if (name := parameter.name) in given:
                arguments[name] = _checked(
                    name, partial(msgspec.convert, given[name], self.types[name], strict=False)
                )
            elif parameter.default is parameter.empty:
                raise UserError(f"`{name}` is missing")
        if "body" in self.types:
            data = await request.read() or b"{}"
            arguments["body"] = _checked("body", partial(msgspec.json.decode, data, type=self.types["body"]))
        return await self.handler(call, **arguments)


def _checked(name: str, parse: Callable[[], Any]) -> Any:
    try:
        return parse()
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise UserError(f"bad {name}: {str(error).replace('`$.', '`')}") from None


class Routes(list[Route]):
    def __init__(self, use_the_clock: bool = False) -> None:
        self._use_the_clock = use_the_clock

    def get(self, path: str, role: Access) -> Callable[[Handler], Handler]:
        return partial(self._add, "GET", path, role)

    def post(self, path: str, role: Access) -> Callable[[Handler], Handler]:
        return partial(self._add, "POST", path, role)

    def delete(self, path: str, role: Access) -> Callable[[Handler], Handler]:
        return partial(self._add, "DELETE", path, role)

    def _add(self, method: str, path: str, role: Access, handler: Handler) -> Handler:
        self.append(Route(method, path, role, handler, self._use_the_clock))
        return handler
