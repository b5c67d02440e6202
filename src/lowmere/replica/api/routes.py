"""Routes, requests and changes. A handler's signature both checks requests and describes the API."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial, wraps
from typing import Any, Literal, TypeVar, cast, get_type_hints

import msgspec
from aiohttp import web
from msgspec import Struct
from msgspec.structs import asdict

from lowmere.core.grid.plausibility import Doubt
from lowmere.errors import UserError
from lowmere.replica.api import turns
from lowmere.replica.api.caller import Caller
from lowmere.replica.api.homes import Homes
from lowmere.replica.api.login import name_among
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.history import History
from lowmere.runtime.clock import Clock
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import (
    BadRequest,
    Client,
    Condition,
    Delete,
    Get,
    Item,
    Operation,
    Put,
    RevisionIs,
    unchanged,
)
from lowmere.store.logins import Role
from lowmere.store.recovery_marker import marker_in
from lowmere.store.segments import Segment

RESTORE_LOOKS = 80
HOW_TO_INSIST = "Nothing was changed. If it is meant, add --insist (in the API, insist=true)."
Access = Role | Literal["meter"] | None  # A meter's token is good only for posting that meter's readings.
Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])


class NotFound(UserError):
    """The request names something that does not exist."""


class Conflict(UserError):
    """The request is well formed, but the cluster's state rules it out."""


class TooLarge(UserError):
    """The change needs a larger write than the store takes."""


class NoOwner(UserError):
    """No worker has the feeder just now."""


class Done(Struct, frozen=True):
    """The change is stored by a majority, with who made it."""

    message: str


class PartialChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A request in which what is left out stays as it is."""

    def __post_init__(self) -> None:
        if not self.given():
            raise ValueError(f"give at least one thing to change: {', '.join(self.__struct_fields__)}")

    def given(self) -> dict[str, Any]:
        """The fields that were given, by name."""
        return {name: value for name, value in asdict(self).items() if value is not None}


class Failure(Struct, frozen=True, omit_defaults=True):
    """The body of every answer that is not a success."""

    error: str
    is_unchanged: bool = False  # With a 5xx: nothing was stored, so an operator's change may be sent again.


class Stale(Exception):
    """Something that a change depends on was changed by another request, so nothing was stored."""


@dataclass(frozen=True)
class Transaction:
    """A change in the making: who makes it, the replica's store, config and clock, and what it has read."""

    who: str  # empty on a route that needs no login
    client: Client
    config: ReplicaConfig
    clock: Clock
    conditions: list[Condition] = field(default_factory=list, kw_only=True)  # that all it read is unchanged

    async def read(self, *keys: str) -> list[list[Item]]:
        """Each key's item, or none. `commit` then succeeds only if none of them has changed."""
        found = await self.client.read(*map(Get, keys))
        self.conditions.extend(map(unchanged, keys, found))
        return found

    async def fetch_segment(self, segment: Segment) -> bytes:
        """Gives readers of history what has left the store."""
        return await History(self.config).fetch(segment)

    async def with_login(self) -> list[Condition]:
        """The conditions under which it may be stored. A replica's own change needs no login."""
        return self.conditions

    async def _give_way(self) -> Sequence[Operation]:
        return []

    async def commit(
        self, what: AuditEvent, *writes: Operation, who: str | None = None, tidying: Sequence[Operation] = ()
    ) -> None:
        """Store the writes and their audit entry together, by default in the caller's name.

        If a condition fails, it doesn't return: `update` runs the handler again from its start.
        `tidying` is stored with them, whatever has been written to its keys meanwhile.
        """
        unread = {each.key for each in writes} - {each.key for each in self.conditions}
        gaps, *_ = await self.read(layout.GAP, *sorted(unread))
        if marker_in(gaps).is_restoring:
            await self._await_restore()
            raise Stale
        # A deleted key has no revision by which to refuse a late request that would bring it back.
        if any(isinstance(each, Put) and RevisionIs(each.key, 0) in self.conditions for each in writes):
            await self.read(layout.DELETED)
        if any(isinstance(each, Delete) for each in writes):
            writes = (*writes, Put(layout.DELETED, b""))
        ending = await self._give_way()
        while not await self._store(who or self.who, what, [*writes, *tidying, *ending]):
            # If only the logins have changed, what was decided stands, and the caller need not ask again.
            if not (await self.client.txn(self.conditions, ())).succeeded:
                raise Stale

    async def _store(self, who: str, what: AuditEvent, writes: Sequence[Operation]) -> bool:
        conditions = await self.with_login()
        is_stored = True  # for all that is known, if the store doesn't answer
        try:
            is_stored = await change(self.client, who, what, conditions, writes)
        except BadRequest as error:
            is_stored = False
            if error.is_too_large:
                raise TooLarge(
                    "this change is too large for one write to the store; make it in parts"
                ) from None
            raise
        finally:
            self._on_tried(is_stored)
        return is_stored

    def _on_tried(self, may_be_stored: bool) -> None:
        pass

    def on_overtaken(self) -> None:
        """Called before a change is tried again, since another came first."""

    async def _await_restore(self) -> None:
        """Wait for a restore to end, since it could undo a change that was made meanwhile."""
        for _ in range(RESTORE_LOOKS):
            await asyncio.sleep(0.25)
            if not marker_in(*await self.client.read(Get(layout.GAP))).is_restoring:
                return
        raise Conflict("a restore has not finished; wait for it, or run it again")


@dataclass(frozen=True)
class RequestContext(Transaction):
    """What a handler is given: a transaction, and the request that it is for."""

    request: web.Request
    caller: Caller | None = None  # if the route needs an operator
    homes: Homes = field(default_factory=Homes)  # which the API's requests share

    async def with_login(self) -> list[Condition]:
        """The conditions, and that the caller is still an operator. Call it after every other read.

        Raises unless they are one now, and still wait.
        """
        if not self.caller:
            return self.conditions
        (logins,) = await self.client.read(Get(layout.OPERATORS))
        name_among(logins, self.request, "operator")
        self.caller.check(self.conditions)
        return [*self.conditions, unchanged(layout.OPERATORS, logins)]

    async def _give_way(self) -> Sequence[Operation]:
        return await turns.give_way(self.client, self.who, self.request) if self.caller else []

    def _on_tried(self, may_be_stored: bool) -> None:
        if self.caller:
            self.caller.may_have_changed |= may_be_stored

    def on_overtaken(self) -> None:
        """Raises an HTTP 412 if the request may not be decided again."""
        if self.caller:
            self.caller.on_overtaken()


def update(function: Handler) -> Handler:
    """The function as a read-modify-write: it is run again until its `commit` finds nothing changed.

    Its first argument is a `Transaction`. Up to its one `commit`, it must be safe to repeat.
    """

    @wraps(function)
    async def until_stored(call: Transaction, *arguments: Any, **named: Any) -> Any:
        while True:
            try:
                return await function(replace(call, conditions=[]), *arguments, **named)
            except Stale:
                call.on_overtaken()

    return cast(Handler, until_stored)


def refuse_doubts(doubts: Iterable[Doubt], insist: bool) -> None:
    """Raises UserError for figures that are probably mistakes, unless the request insists on them."""
    if not insist and (lines := [f"`{each.field}`: {each.sentence}" for each in doubts]):
        raise UserError(" ".join([*lines, HOW_TO_INSIST]))


class Route:
    """One method and path, the role that it needs, and its handler.

    One that is `for_networks` also serves a network operator, if any feeder in its path is theirs, and any
    that its handler puts in `NAMED_FEEDERS`. Its answer must then tell of nothing but those.
    """

    def __init__(
        self,
        method: str,
        path: str,
        role: Access,
        handler: Callable[..., Awaitable[Any]],
        uses_clock: bool,
        for_networks: bool,
    ) -> None:
        self.method, self.path, self.role, self.handler = method, path, role, handler
        self.for_networks = for_networks
        self.needs_a_sound_clock = uses_clock and role == "operator"
        self.types = get_type_hints(handler, include_extras=True)
        _, *parameters = inspect.signature(handler).parameters.values()
        self.parameters = [each for each in parameters if each.name != "body"]

    def only_looks(self, request: web.Request) -> bool:
        """Whether the request stores and confirms nothing: it reads, logs in, or is a dry run."""
        if self.method == "GET" or self.role == "viewer":
            return True
        return "dry_run" in self.types and bool(self._argument("dry_run", request.query.get("dry_run", "0")))

    def _argument(self, name: str, text: str) -> Any:
        return _checked(name, partial(msgspec.convert, text, self.types[name], strict=False))

    async def answer(self, call: RequestContext) -> Any:
        """The handler's result for this request. Raises UserError if a parameter or the body is bad."""
        request, arguments = call.request, {}
        given = {**request.query, **request.match_info}
        for parameter in self.parameters:
            if (name := parameter.name) in given:
                arguments[name] = self._argument(name, given[name])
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
    """A module's routes. With `use_the_clock`, its changes are refused while the time is in doubt."""

    def __init__(self, use_the_clock: bool = False) -> None:
        self._use_the_clock = use_the_clock

    def get(self, path: str, role: Access, for_networks: bool = False) -> Callable[[Handler], Handler]:
        """A decorator that declares a GET route."""
        return partial(self._add, "GET", path, role, for_networks)

    def post(self, path: str, role: Access, for_networks: bool = False) -> Callable[[Handler], Handler]:
        """A decorator that declares a POST route. Its handler is run by `update`."""
        return partial(self._add, "POST", path, role, for_networks)

    def delete(self, path: str, role: Access, for_networks: bool = False) -> Callable[[Handler], Handler]:
        """A decorator that declares a DELETE route. Its handler is run by `update`."""
        return partial(self._add, "DELETE", path, role, for_networks)

    def _add(self, method: str, path: str, role: Access, for_networks: bool, handler: Handler) -> Handler:
        self.append(Route(method, path, role, handler := update(handler), self._use_the_clock, for_networks))
        return handler
