"""Readings that a control system posts, and passing them to the feeder's owner without storing them.

The API checks the token of each post, and connects to the workers as that meter, with this replica's own key.
"""

import asyncio
import time
from datetime import datetime
from typing import Annotated, NoReturn

from aiohttp import web
from msgspec import Meta, Struct

from lowmere.client.meter_session import MeterSession
from lowmere.core.grid.site import MAX_AMOUNT
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.live.meter_monitor import LATE_S
from lowmere.core.protocol.meter_messages import PostedAges
from lowmere.errors import Unavailable, UserError
from lowmere.replica.api.login import NOT_OURS, bearer_token, own_fingerprint, refuse_unbound
from lowmere.replica.api.routes import Conflict, NoOwner, RequestContext, Routes
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.ownership.heartbeat import (
    WrongClock,
    read_lead_look_s,
    read_leads_s,
    refuse_if_outvoted,
)
from lowmere.runtime.clock import Clock
from lowmere.runtime.pki.tokens import holder_of
from lowmere.store.client import Client
from lowmere.store.credentials import Register, read_meters, read_register

routes = Routes()

DELIVERY_S = 3.0  # the longest that a post waits for an owner
IDLE_S = 600.0  # after which a session is closed
SESSION_LIFE_S = 30 * 86400.0  # well within that of its certificate
SWEEP_S = 10.0


class PostedReading(Struct, frozen=True, forbid_unknown_fields=True):
    """One reading of a feeder's draw, from a control system."""

    kw: Annotated[float, Meta(ge=-MAX_AMOUNT, le=MAX_AMOUNT)]  # the feeder's draw; import is positive
    time: Annotated[datetime, Meta(tz=True)] | float  # when it was measured: RFC 3339, or Unix seconds


class ReadingTaken(Struct, frozen=True):
    """The answer once the feeder's owner has a reading. The reading is not stored."""

    age_s: float  # that it was taken to have on arrival


class _Poster:
    """One token that has been found good, and its connections to the workers."""

    def __init__(self, session: MeterSession) -> None:
        self.session, self.ages = session, PostedAges()
        self.register: Register | None = None  # its feeder's, as last read, since that is costly
        self.is_alone = False  # whether its feeder had no other meter at its last post
        self.task = asyncio.create_task(session.run())
        self.made_s = time.time()  # by the clock that dated its certificate, which may yet be set right
        self.used_s = time.monotonic()

    def is_spent(self) -> bool:
        is_idle = time.monotonic() > self.used_s + IDLE_S
        is_in_date = -MAX_SKEW_S < time.time() - self.made_s < SESSION_LIFE_S
        return is_idle or not is_in_date or bool(self.session.refusal) or self.task.done()


_POSTER = web.RequestKey("poster", _Poster)


class Forwarder:
    """Keeps a session with the workers for each control system that posts here. Keep `run` going."""

    def __init__(self, config: ReplicaConfig, client: Client, clock: Clock) -> None:
        self._config, self._client, self._clock = config, client, clock
        self._kept = config.replica_list_cache()
        self._posters: dict[tuple[str, str, bytes], _Poster] = {}  # by feeder, meter and fingerprint

    async def run(self) -> NoReturn:
        """Close sessions that are idle, old or refused, until cancelled."""
        try:
            while True:
                await asyncio.sleep(SWEEP_S)
                self._sweep()
        finally:
            for poster in self._posters.values():
                poster.task.cancel()

    async def log_in(self, request: web.Request) -> str:
        """The name of the meter in the request's path, if the token is its own."""
        if not (token := bearer_token(request)):
            raise web.HTTPUnauthorized(text="send a token as `Authorization: Bearer TOKEN`")
        refuse_unbound(request)
        feeder_id, meter_id = request.match_info["feeder_id"], request.match_info["meter_id"]
        if not (key := holder_of(token, own_fingerprint(request))):
            raise web.HTTPUnauthorized(text=NOT_OURS)
        holder = feeder_id, meter_id, key
        self._sweep()
        self._kept.refresh()  # which cuts any session to a revoked replica
        meters = await read_meters(self._client, feeder_id)
        if meters.refusal(*holder[1:]) or not meters.enrolments[meter_id].posts_to_api:
            raise web.HTTPUnauthorized(text="this token is not that meter's, or has been revoked")
        if holder not in self._posters:
            tls = self._config.tls_for_farm_port(meter_id, meter_of=feeder_id)
            first_relay = f"{self._config.host}:{self._config.farm_port}"
            self._posters[holder] = _Poster(MeterSession([first_relay], tls, self._clock, self._kept))
        request[_POSTER] = poster = self._posters[holder]
        poster.used_s, poster.is_alone = time.monotonic(), len(meters.joined) == 1
        return f"meter {meter_id} of feeder {feeder_id}"

    def _sweep(self) -> None:
        for holder in [holder for holder, poster in self._posters.items() if poster.is_spent()]:
            self._posters.pop(holder).task.cancel()


@routes.post("/api/v1/feeders/{feeder_id}/meters/{meter_id}/readings", role="meter")
async def post_reading(
    call: RequestContext, feeder_id: str, meter_id: str, body: PostedReading
) -> ReadingTaken:
    """Give the feeder's owner its draw. Post one every second or so, to any replica.

    The token is from `lowmere meters add --api`. After a 503 or no answer, try another replica.
    """
    poster = call.request[_POSTER]
    poster.register = register = await read_register(call.client, feeder_id, poster.register)
    now_s, uptime_s = call.clock.now_s(), call.clock.uptime_s()
    stamp_s = body.time.timestamp() if isinstance(body.time, datetime) else body.time
    if abs(stamp_s - now_s) > MAX_SKEW_S:
        try:
            await refuse_if_outvoted(call.client)
        except WrongClock as error:  # Only a 503 sends a control system on to another replica.
            raise Unavailable(str(error)) from None
    if now_s - stamp_s > LATE_S:
        await _refuse_if_late_only_here(call.client, now_s - stamp_s)
    if not now_s - 86400 < stamp_s < now_s + 86400:
        raise UserError(f"`time` is {body.time}, but must be within a day of now, which is {now_s:.0f}")
    if (age_s := poster.ages.age_s(uptime_s, now_s, stamp_s)) is None:
        raise UserError(f"`time` is {stamp_s - now_s:.0f} s ahead, but may be {MAX_SKEW_S:g} s ahead at most")
    if register and not register.feeder.metered:
        raise Conflict(f"feeder {feeder_id} is set to `--not-metered`, so its readings are not used")
    if poster.is_alone:
        raise Conflict(f"feeder {feeder_id} has no second meter, so readings that are posted are not used")
    if await poster.session.deliver(now_s - age_s, body.kw, DELIVERY_S):
        return ReadingTaken(round(age_s, 3))
    raise NoOwner(f"no owner of feeder {feeder_id} took the reading in {DELIVERY_S:g} s")


async def _refuse_if_late_only_here(client: Client, age_s: float) -> None:
    """Raises Unavailable if a reading that is too old by our clock is in time by most replicas'.

    Clocks may differ by far more than LATE_S before one is outvoted. A clock that is over MAX_SKEW_S
    behind the stamp has no say, since its replica would refuse the reading.
    """
    look_s = await read_lead_look_s(client)

    def part_in_time(leads_s: list[float]) -> float:
        ages_s = [age_s + lead_s for lead_s in leads_s if age_s + lead_s > -MAX_SKEW_S]
        in_time = [each for each in ages_s if each <= LATE_S - look_s]  # Heartbeats age too.
        return len(in_time) / max(len(ages_s), 1)

    # The quick look comes first, or a control system that posts its backlog in order would never catch up.
    may_be = part_in_time(await read_leads_s(client)) >= 0.5
    if may_be and part_in_time(await read_leads_s(client, look_s)) > 0.5:
        raise Unavailable(
            f"the reading is {age_s:.0f} s old by this replica's clock, but in time by others'; "
            "set this one right"
        )
