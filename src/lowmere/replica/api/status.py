"""How the cluster is: for people, for Prometheus, and for whatever restarts replicas or routes to them."""

import asyncio
import math
from typing import Annotated

from aiohttp import web
from msgspec import Meta
from msgspec.structs import replace

from lowmere.replica.api.login import ROLE
from lowmere.replica.api.routes import NotFound, RequestContext, Routes
from lowmere.replica.monitoring.diagnosis import for_viewers
from lowmere.replica.monitoring.health import FeederDetail, FeederHealth, Health
from lowmere.replica.monitoring.metrics import CONTENT_TYPE, exposition
from lowmere.replica.monitoring.monitor import Monitor, NoQuorum
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.pki.replica_list_cache import ONLY_LIST

routes = Routes()
MONITOR = web.AppKey("monitor", Monitor)


@routes.get("/api/v1/status", role="viewer")
async def get_status(call: RequestContext, brief: bool = False) -> Health:
    """Whether rounds are running, what needs attention, and a line for each replica and feeder.

    It shows every change that was confirmed before it was asked for. Without a quorum it answers 503,
    with the replicas' states under `outage`. A viewer gets the draw as quarter-hours' means.
    With `brief=true`, `caps` leaves out each branch that is under its cap and does not bind.
    """
    health = await _health(call)
    feeders = map(for_viewers, health.feeders) if _is_viewer(call) else health.feeders
    return replace(health, feeders=tuple(map(_in_brief, feeders) if brief else feeders))


def _in_brief(feeder: FeederHealth) -> FeederHealth:
    if not (feeder.live and (now := feeder.live.now) and now.constraints):
        return feeder
    caps = tuple(each for each in now.caps if each.binds or each.verdict != "under" or not each.branch_id)
    return replace(feeder, live=replace(feeder.live, now=replace(now, caps=caps, constraints=())))


async def _health(call: RequestContext) -> Health:
    health = await call.request.app[MONITOR].current_health()
    if not health.quorum:
        raise NoQuorum(health)
    await refuse_if_outvoted(call.request.app[MONITOR].source)
    return health


@routes.get("/api/v1/branches", role="viewer")
async def find_branch(call: RequestContext, branch_id: Annotated[str, Meta(min_length=1)]) -> list[str]:
    """The feeders that have a branch with this id."""
    await _health(call)
    return call.request.app[MONITOR].feeders_with(branch_id)


@routes.get("/api/v1/feeders/{feeder_id}", role="viewer")
async def get_feeder(call: RequestContext, feeder_id: str) -> FeederDetail:
    """A feeder's round in progress, and which farms are late, silent or in fallback."""
    for feeder in (await _health(call)).feeders:
        if feeder.feeder_id == feeder_id:
            detail = await call.request.app[MONITOR].detail(
                for_viewers(feeder) if _is_viewer(call) else feeder
            )
            until_s = call.clock.now_s() - INTERVAL_S if _is_viewer(call) else math.inf
            return replace(
                detail, measured=tuple(each for each in detail.measured if each.start_s <= until_s)
            )
    raise NotFound(f"there is no feeder {feeder_id}")


@routes.get("/metrics", role="viewer")
async def get_metrics(call: RequestContext) -> web.Response:
    """The status, in Prometheus's text format."""
    text = await asyncio.to_thread(exposition, await get_status(call))  # It takes 0.5 ms a feeder.
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE})


@routes.get("/healthz", role=None)
async def is_healthy(call: RequestContext) -> web.Response:
    """200 if this replica is in working order, whatever has become of the others. Otherwise 503.

    Either way a header holds its replica list, by which a command tells whom it may show its token.
    """
    monitor = call.request.app[MONITOR]
    if ONLY_LIST in call.request.headers:
        answer = web.Response(status=204)
    elif (status := await monitor.own_status()) is None:
        answer = _probe("the supervisor does not answer")
    elif status.is_failing:
        answer = _probe("etcd keeps failing")
    else:
        answer = _probe("its disk is full, or can't be written" if status.write_fault else None)
    answer.headers.update(monitor.kept.headers())
    return answer


@routes.get("/readyz", role=None)
async def is_ready(call: RequestContext) -> web.Response:
    """200 if this replica has caught up, votes in a quorum and can own feeders. Otherwise 503."""
    health = await call.request.app[MONITOR].health()
    me = next((each for each in health.replicas if each.name == health.answered_by), None)
    if not me or me.state != "voting" or not health.quorum:
        return _probe("not voting in a quorum")
    return _probe(None if me.workers else "no worker is fit to own a feeder")


def _is_viewer(call: RequestContext) -> bool:
    return call.request[ROLE] != "operator"


def _probe(fault: str | None) -> web.Response:
    """A health probe's answer. Anyone may ask, so its text names no replica or feeder."""
    anyone = {"Access-Control-Allow-Origin": "*"}  # such as another replica's page
    return web.Response(status=503 if fault else 200, text=f"{fault or 'ok'}\n", headers=anyone)
