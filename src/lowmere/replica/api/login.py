"""Authentication of operators and viewers, by token or by the dashboard's cookie.

Logins are always read through a quorum. Any copy of them could lack a removal, or a new login.
"""

import asyncio
import contextlib
import hmac
import itertools
import secrets
from collections.abc import Iterable
from pathlib import Path

from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.replica.api.caller import REVISION_BASE, revision_base
from lowmere.replica.api.logouts import Logouts
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.monitoring.monitor import Monitor
from lowmere.runtime.files import write_atomically
from lowmere.runtime.pki.authority import fingerprint
from lowmere.runtime.pki.tokens import can_be_bound
from lowmere.runtime.sessions import Sessions
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, StoreUnavailable, under, value_of
from lowmere.store.credentials import login_digest
from lowmere.store.logins import Operator, Role
from lowmere.store.recovery_marker import HalfRestored, marker_in, refuse_if_half_restored

LOGIN_READS = Get(layout.OPERATORS), Get(layout.SETTINGS), Get(layout.GAP), under(layout.LOGOUTS)
REFRESH_S = 1.0
UNPROMPTED_TURNS = 20  # The logins are read at one turn in so many, even if the watch reports no change.
ROLE = web.RequestKey("role", str)  # of whoever has been let in
FOR_NETWORKS = web.RequestKey("for_networks", bool)  # of its route
NAMED_FEEDERS = web.RequestKey("named_feeders", tuple)  # in its body, once a handler has read that
LOGOUT_STAMP = web.RequestKey("logout_stamp", str)  # of their login, for a new cookie
TLS_KEY = web.AppKey("tls_key", EllipticCurvePrivateKey)  # this replica's, as in the replica list
SESSIONS = web.AppKey("sessions", Sessions)
CONFIG = web.AppKey("config", ReplicaConfig)
UNBOUND = (
    "this token would work at every replica, so none takes it. Use the one that `lowmere tokens` prints for "
    "this replica; for another login's, pipe it to `lowmere tokens --stdin`"
)
NOT_OURS = "this token is bound to another replica's keys; `lowmere tokens` prints one for each"


def bearer_token(request: web.Request) -> str:
    """The token in the request's `Authorization` header; empty if there is none."""
    return request.headers.get("Authorization", "").removeprefix("Bearer ")


def refuse_unbound(request: web.Request) -> None:
    """Raises an HTTP 401 for a token that a stolen replica could use at the others (P7)."""
    token = bearer_token(request)
    if can_be_bound(token) and not request.app[CONFIG].takes_unbound_tokens:
        raise web.HTTPUnauthorized(text=UNBOUND)


def own_fingerprint(request: web.Request) -> bytes:
    """That of the key to which a token must be bound, for this replica to take it."""
    return fingerprint(request.app[TLS_KEY].public_key())


def shown_digest(request: web.Request) -> str:
    """The digest of the login that the request's token is for; empty if it is bound to another replica."""
    return login_digest(bearer_token(request), own_fingerprint(request))


def cookie_name(request: web.Request) -> str:
    """Each replica's cookie has a name of its own, since all ports of a host share a browser's cookies."""
    return f"lowmere-{own_fingerprint(request)[:4].hex()}"


def begin_session(request: web.Request) -> str:
    """A new cookie for the request's login. Only this replica can make it, and no other takes it.

    It is not a token, and is good for reading only, so another site can't make a browser change things.
    """
    cookie = _signed_cookie(request, shown_digest(request), request[LOGOUT_STAMP] + secrets.token_hex(16))
    request.app[SESSIONS].begin(cookie)
    return cookie


def _signed_cookie(request: web.Request, digest: str, nonce: str) -> str:
    secret = request.app[TLS_KEY].private_numbers().private_value.to_bytes(32)
    return nonce + "." + hmac.digest(secret, f"lowmere page {digest} {nonce}".encode(), "sha256").hex()


class Logins:
    """Checks logins. It keeps the last that it read in the file `copy`, by which nobody is let in."""

    def __init__(self, own: Client, monitor: Monitor, copy: Path) -> None:
        self._own, self._monitor, self._copy = own, monitor, copy
        self._last, self._is_due, self._logouts = b"", asyncio.Event(), Logouts(copy.with_name("logouts"))
        self._is_store_current = False
        with contextlib.suppress(OSError):
            self._last = copy.read_bytes()

    async def name(self, request: web.Request, role: Role, own: Client | None = None) -> str:
        """The name of whoever sent the request. Raises an HTTP 401 or 403 unless they have the role.

        Health matters most when this replica's own member is out, so the logins are then read from another.
        `own` is the request's client of this replica's member, if it has one.
        """
        if not bearer_token(request) and not _cookie(request, role):
            raise web.HTTPUnauthorized(text="send a token as `Authorization: Bearer TOKEN`")
        refuse_unbound(request)
        logins, request[REVISION_BASE], _ = await self._read_anywhere(own)
        name = name_among(logins, request, role)
        if not bearer_token(request) and self._logouts.has_ended(name, _cookie(request, role)):
            raise web.HTTPUnauthorized(text="this login has logged out")
        request[LOGOUT_STAMP] = self._logouts.stamp(name)
        return name

    async def log_out(self, request: web.Request) -> bool:
        """End the session of the request's cookie, and every other of its login at any replica.

        Returns False if the other replicas could not be told yet. It then keeps trying.
        """
        cookie, sessions, client = request.cookies.get(cookie_name(request), ""), request.app[SESSIONS], None
        if cookie not in sessions:
            return True
        if self._is_store_current:  # A change to an old store would make its loss permanent.
            with contextlib.suppress(StoreUnavailable, HalfRestored):
                *_, client = await self._read_anywhere()
        if name := sender.name if (sender := self._last_known(request, cookie)) else "":
            self._logouts.add(name)
        sessions.end(cookie)
        if client:
            await self._logouts.store(client)
        return name not in self._logouts.unstored

    def is_stranger(self, request: web.Request) -> bool:
        """Whether the logins that were last read lack the sender."""
        return not self._last_sender(request)

    def may_hear_of_outage(self, request: web.Request) -> bool:
        """Whether the logins that were last read let the sender see the replicas' states."""
        return bool((sender := self._last_sender(request)) and sender.role != "network")

    def _last_sender(self, request: web.Request) -> Operator | None:
        return self._last_known(request, "" if bearer_token(request) else _cookie(request, "viewer"))

    def _last_known(self, request: web.Request, cookie: str) -> Operator | None:
        """The login of this cookie, or with none of the request's token, by the last read."""
        with contextlib.suppress(Malformed):
            sender = _sender(decode(self._last, tuple[Operator, ...]), request, cookie)
            if sender and not (cookie and self._logouts.has_ended(sender.name, cookie)):
                return sender
        return None

    async def keep_copy(self) -> None:
        """Keep the file up to date, and store logouts, until cancelled. Call it once past the start gate."""
        self._is_store_current = True
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch())
            await self._copy_changes()

    async def _watch(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailable):
                await self._own.watch(under(layout.OPERATORS), self._is_due.set)
            self._is_due.set()
            await asyncio.sleep(REFRESH_S)

    async def _copy_changes(self) -> None:
        saved = self._last
        for turn in itertools.count():
            if self._is_due.is_set() or turn % UNPROMPTED_TURNS == 0:
                self._is_due.clear()
                try:
                    await self._read(self._own)
                except (StoreUnavailable, HalfRestored):
                    self._is_due.set()
            await self._logouts.store(self._own)
            if saved != (last := self._last):
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_atomically, self._copy, last, 0o600)
                    saved = last
            await asyncio.sleep(REFRESH_S)

    async def _read_anywhere(self, own: Client | None = None) -> tuple[list[Item], int, Client]:
        try:
            return *await self._read(own or self._own), self._own
        except StoreUnavailable:
            return *await self._read(voter := await self._monitor.voter()), voter

    async def _read(self, client: Client) -> tuple[list[Item], int]:
        logins, settings, gaps, logouts = await client.read(*LOGIN_READS)
        refuse_if_half_restored(settings, gaps)
        self._last = logins[0].value if logins else self._last
        self._logouts.take(logouts, gaps)
        return logins, revision_base(marker_in(gaps))


LOGINS = web.AppKey("logins", Logins)


def name_among(logins: list[Item], request: web.Request, role: Role) -> str:
    """As `Logins.name`, given what a read of the logins' key found."""
    if not logins:
        raise StoreUnavailable("the cluster is still being founded")
    cookie = "" if bearer_token(request) else _cookie(request, role)
    if not (sender := _sender(value_of(logins, tuple[Operator, ...], ()), request, cookie)):
        unknown = "this token is not known, or has been removed"
        raise web.HTTPUnauthorized(text=unknown if shown_digest(request) else NOT_OURS)
    if sender.role == "network":
        named = {request.match_info.get("feeder_id"), *request.get(NAMED_FEEDERS, ())}
        if not request.get(FOR_NETWORKS) or named - {None, *sender.feeders}:
            raise web.HTTPForbidden(text=f"{sender.name} has only the caps and proofs of its own feeders")
    elif role == "operator" and sender.role != role:
        raise web.HTTPForbidden(text=f"{sender.name} is a viewer, and may only look")
    request[ROLE] = sender.role
    return sender.name


def _sender(operators: Iterable[Operator], request: web.Request, cookie: str) -> Operator | None:
    """The login of this cookie, or with none, of the request's token."""
    token = "" if cookie else bearer_token(request)
    shown = shown_digest(request) if token else cookie
    nonce = shown.partition(".")[0]
    for each in operators:
        expected = each.token_sha256 if token else _signed_cookie(request, each.token_sha256, nonce)
        if shown and hmac.compare_digest(expected.encode(), shown.encode(errors="replace")):
            return each
    return None


def _cookie(request: web.Request, role: Role) -> str:
    cookie = request.cookies.get(cookie_name(request), "")
    return cookie if (request.method, role) == ("GET", "viewer") and cookie in request.app[SESSIONS] else ""
