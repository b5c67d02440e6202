"""The process that serves the operator's API and page. It is apart from the workers, so it slows no round."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from functools import cache, partial
from http import HTTPStatus
from pathlib import Path

import msgspec
from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError

from lowmere.errors import Unavailable, UserError
from lowmere.replica.api import (
    backup,
    caps,
    check_settings,
    clock,
    confirmation,
    constraints,
    dashboard,
    enrolment,
    farms,
    holidays,
    meter_readings,
    meters,
    operators,
    overrides,
    proof,
    replicas,
    rosters,
    rounds,
    savings,
    status,
    tariff,
    turns,
)
from lowmere.replica.api.caller import Caller
from lowmere.replica.api.connections import LoginLimiter
from lowmere.replica.api.homes import Homes
from lowmere.replica.api.login import CONFIG, FOR_NETWORKS, LOGINS, SESSIONS, TLS_KEY, Logins, bearer_token
from lowmere.replica.api.openapi import describe
from lowmere.replica.api.roster_change import Misfit
from lowmere.replica.api.routes import Conflict, Failure, NoOwner, NotFound, RequestContext, Route, TooLarge
from lowmere.replica.api.usual_reads import usual_reads
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.copy_place import before_confirming
from lowmere.replica.monitoring.monitor import Monitor, NoQuorum
from lowmere.replica.monitoring.notes import keep_notes
from lowmere.replica.ownership.heartbeat import WrongClock, check_clock
from lowmere.replica.start_gate import until_all_have_compared
from lowmere.runtime.clock import Clock
from lowmere.runtime.pki.authority import load_key
from lowmere.runtime.sessions import Sessions
from lowmere.store import layout
from lowmere.store.backup import MAX_UPLOAD_BYTES
from lowmere.store.client import Client, Get, StoreUnavailable
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.latest_keys import LatestKeys
from lowmere.store.read_ahead import ReadAhead
from lowmere.store.recovery_marker import HalfRestored, refuse_if_half_restored
from lowmere.store.segments import MissingHistory
from lowmere.store.versions import keep_packed

log = logging.getLogger(__name__)

Chore = Callable[[ReplicaConfig, Client, Clock], Coroutine[None, None, None]]
_CHANGING = (
    caps,
    clock,
    confirmation,
    constraints,
    enrolment,
    farms,
    meters,
    operators,
    overrides,
    replicas,
    rosters,
    tariff,
    holidays,
)
_OTHERS = backup, check_settings, dashboard, meter_readings, proof, rounds, savings, status
ROUTES: list[Route] = [route for module in (*_CHANGING, *_OTHERS) for route in module.routes]
MAX_BODY_BYTES = 16 * 2**20
MAX_STRANGERS_BODY_BYTES = 64 * 2**10
MAX_HEADERS = 64
STORE_DEADLINE_S = 2.0
PATIENCE_S = 30.0  # for a request's body to come and its change to be made; less than a command waits
STATUS_CODES: dict[type, int] = {
    NotFound: 404,
    Conflict: 409,
    Misfit: 409,
    TooLarge: 413,
    WrongClock: 421,
    NoOwner: 503,
    MissingHistory: 503,
    HalfRestored: 503,
    Unavailable: 503,
}


class Api:
    """Serves the operator's API and dashboard for one replica. Create it inside a running event loop."""

    _connections: LoginLimiter  # once it runs

    def __init__(self, config: ReplicaConfig, clock: Clock) -> None:
        self._config, self._clock = config, clock
        member, kept = config.member, config.replica_list_cache()
        self._client = Client(member.local_client_url, member.tls.client(), STORE_DEADLINE_S, kept)
        self._monitor = Monitor(config, clock)
        self._logins = Logins(self._client, self._monitor, Path(config.member.data_dir) / "operators")
        self._forwarder = meter_readings.Forwarder(config, self._client, clock)
        self._gate_open, self._homes = asyncio.Event(), Homes()

    async def run(self, *chores: Chore) -> None:
        """Serve until cancelled, and do the chores meanwhile."""
        api, app = self._config.api, web.Application(client_max_size=MAX_STRANGERS_BODY_BYTES)
        for route in ROUTES:
            app.router.add_route(route.method, route.path, partial(self._handle, route))
        app.router.add_get("/api/v1/openapi.json", _description)
        app[status.MONITOR], app[LOGINS] = self._monitor, self._logins
        app[SESSIONS] = Sessions(Path(self._config.member.data_dir) / "sessions")
        app[CONFIG] = self._config
        app[TLS_KEY] = load_key(Path(self._config.member.tls.key))
        log.addFilter(_is_our_fault)
        app.on_response_prepare.append(self._close_if_anonymous)
        runner = web.AppRunner(
            app,
            logger=log,
            access_log=None,
            keepalive_timeout=30,
            shutdown_timeout=1,
            max_headers=MAX_HEADERS,
            auto_decompress=False,  # or a few bytes received could be many in memory
        )
        await runner.setup()
        assert runner.server
        self._connections = LoginLimiter(api.tls(), runner.server)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._connections.serve(api.listen_host, api.port))
                await until_all_have_compared(self._config.member)
                self._gate_open.set()
                tasks.create_task(self._forwarder.run())
                tasks.create_task(self._logins.keep_copy())
                tasks.create_task(keep_packed(self._client))
                tasks.create_task(self._monitor.keep_up())
                tasks.create_task(keep_notes(self._config, self._monitor))
                for chore in (_remember_farms_keys, *chores):
                    tasks.create_task(chore(self._config, self._client, self._clock))
        finally:
            await runner.cleanup()
            await self._monitor.close()
            await self._client.close()

    async def _close_if_anonymous(self, request: web.Request, response: web.StreamResponse) -> None:
        """Allow one request without a login, or answers that are never read would pile up."""
        if self._connections.is_anonymous(request.protocol):
            response.force_close()
            response.headers[hdrs.CONNECTION] = "close"

    async def _who(self, route: Route, request: web.Request, store: ReadAhead) -> str:
        """The sender's login. If the last logins knew them, the request's usual reads come with that."""
        if route.role == "meter":
            return await self._forwarder.log_in(request)
        if route.role and not self._logins.is_stranger(request):
            await store.fetch(usual_reads(route, request.match_info.get("feeder_id")))
        return await self._logins.name(request, route.role, store.client) if route.role else ""

    async def _check_store_is_filled(self) -> None:
        """An empty store would say that a sound token is unknown. `Logins` sees to that for operators'."""
        settings, gaps = await self._client.read(Get(layout.SETTINGS), Get(layout.GAP))
        refuse_if_half_restored(settings, gaps)
        if not settings:
            raise StoreUnavailable("the cluster is still being founded")

    async def _wait_at_the_gate(self) -> None:
        """The store may be an old one, so not even a login is checked against it."""
        await self._monitor.voter()  # An outage is told as one.
        try:
            await asyncio.wait_for(self._gate_open.wait(), STORE_DEADLINE_S)
        except TimeoutError:
            raise StoreUnavailable(
                "the store has yet to be compared with an outside copy; see `lowmere status replica.toml`"
            ) from None

    async def _answer(self, route: Route, request: web.Request, caller: Caller) -> object:
        """The handler's result. The login is checked again after whatever may have taken long."""
        is_join = route.handler in (enrolment.join, meters.join_meter)
        if not self._gate_open.is_set() and (route.role or is_join):
            await self._wait_at_the_gate()
        if route.role == "meter" or is_join:
            await self._check_store_is_filled()
        who = await self._who(route, request, store := ReadAhead(self._client))
        if who:  # A cookie is counted apart, so that a copy of one can't close its token's connections.
            self._connections.log_in(request.protocol, (who, bool(bearer_token(request))))
        if route.method != "GET":
            request = await _with_body(route, request, caller.patience_s)
            await self._who(route, request, store)
        if route.needs_a_sound_clock:
            await check_clock(store.client, len(current_peers(self._config.member)))
            await clock.check_clock_against_rounds(store.client, self._clock.now_s())
        operator = caller if route.role == "operator" else None
        try:
            answer = await route.answer(
                RequestContext(who, store.client, self._config, self._clock, request, operator, self._homes)
            )
        except web.HTTPPreconditionFailed:
            await turns.take(self._client, who, request)
            raise
        if route.method == "GET":
            await self._who(route, request, store)
        elif self._config.outside_copy and _confirms_a_change(route, request, answer):
            await before_confirming(self._config, self._client)
        return answer

    async def _handle(self, route: Route, request: web.Request) -> web.StreamResponse:
        request[FOR_NETWORKS] = route.for_networks
        is_long = route.handler in (backup.restore_backup, confirmation.confirm)
        caller = Caller(request, backup.PATIENCE_S if is_long else PATIENCE_S)
        try:
            answer = await self._answer(route, request, caller)
        except web.HTTPClientError as error:
            text, status = error.text or error.reason, error.status
        except (web.RequestPayloadError, HttpProcessingError, ConnectionResetError):
            text, status = "the request's body can't be read", 400
        except UserError as error:
            text, status = str(error), STATUS_CODES.get(type(error), 400)
        except StoreUnavailable as error:
            text = f"this replica has no quorum: {error}"
            is_unchanged = route.role == "operator" and not caller.may_have_changed
            if isinstance(error, NoQuorum) and self._logins.may_hear_of_outage(request):
                outage = replicas.outage_of(self._config, error.health)
                return _json(replicas.NoQuorumFailure(text, is_unchanged, outage=outage), 503)
            return _json(Failure(text, is_unchanged), 503)
        except web.HTTPException:
            raise
        except Exception:  # The fault may be this replica's alone, so say whether another may be asked.
            log.exception("%s %s failed", route.method, route.path)
            is_known = route.role == "operator" and route.handler is not backup.restore_backup
            text = "this replica failed to answer; see its log"
            return _json(Failure(text, is_known and not caller.may_have_changed), 500)
        else:
            return answer if isinstance(answer, web.StreamResponse) else _json(answer)
        return _json(Failure(text), 503 if caller.may_have_changed else status)  # A 4xx changes nothing.


def _confirms_a_change(route: Route, request: web.Request, answer: object) -> bool:
    is_still_to_be_stored = isinstance(answer, web.Response) and answer.status == HTTPStatus.ACCEPTED
    return not (route.role == "meter" or route.only_looks(request) or is_still_to_be_stored)


async def _remember_farms_keys(config: ReplicaConfig, client: Client, clock: Clock) -> None:
    member, kept = config.member, config.replica_list_cache()
    keys = LatestKeys(client, member.name, Path(member.data_dir) / "farm-keys")
    await keys.follow(lambda: kept.refresh().holds_charging)


async def _with_body(route: Route, request: web.Request, limit_s: float) -> web.Request:
    """The request, once all of its body has come."""
    if route.role == "operator":
        is_restore = route.handler is backup.restore_backup
        request = request.clone(client_max_size=MAX_UPLOAD_BYTES if is_restore else MAX_BODY_BYTES)
    try:
        async with asyncio.timeout(limit_s):
            await request.read()
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"the request's body did not come within {limit_s:g} s") from None
    return request


def _is_our_fault(record: logging.LogRecord) -> bool:
    """False for a request that can't be parsed. A traceback for each would let a stranger fill the disk."""
    error = record.exc_info[1] if record.exc_info else None
    return not isinstance(error, HttpProcessingError | web.RequestPayloadError)


async def _description(request: web.Request) -> web.Response:
    return _json(_encoded_description())


@cache
def _encoded_description() -> msgspec.Raw:
    """Anyone may ask for it, and making it takes longer than a flood leaves between two connections."""
    return msgspec.Raw(msgspec.json.encode(describe(ROUTES)))


def _json(answer: object, status: int = 200) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(answer),
        status=status,
        content_type="application/json",
        headers={"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"},
    )
