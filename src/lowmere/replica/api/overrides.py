"""Pausing, sending farms to their shares, and going back to an earlier policy."""

import asyncio
import contextlib
import math

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Number, encode
from lowmere.core.protocol.overrides import GoBack
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.replica.api.feeders import for_feeders, named_feeders, read_settings
from lowmere.replica.api.rounds import ended_round
from lowmere.replica.api.routes import Conflict, Done, NotFound, RequestContext, Routes
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Get, Put
from lowmere.store.feeder_log import last_outcome, overrides_in
from lowmere.store.layout import FeederKeys
from lowmere.store.recovery_marker import marker_in
from lowmere.store.votes import VOTE_S, StoredHead, read_head, withdrawal

routes = Routes()


class FeederSelection(Struct, frozen=True, forbid_unknown_fields=True):
    """One feeder, or all of them."""

    feeder_id: str | None = None  # None: every feeder

    def __str__(self) -> str:
        return self.feeder_id or "every feeder"


class EarlierVersion(Struct, frozen=True, forbid_unknown_fields=True):
    """The version to go back to."""

    version: Number
    pause: bool = False  # so that it stays


@routes.post("/api/v1/pause", role="operator")
async def pause(call: RequestContext, body: FeederSelection) -> Done:
    """Publish no more versions. Rounds are still checked, and can still tighten the active one."""
    what = f"paused publishing on {body}"
    await store_orders(call, body, what, AuditKind.PAUSE, paused=True, holds_go_back=True)
    sizes = await named_feeders(call.client, body.feeder_id)
    until_s = asyncio.get_running_loop().time() + VOTE_S
    to_come = (
        await for_feeders(call, sizes, lambda call, each: _versions_to_come(call, each, until_s))
    ).values()
    return Done(f"Publishing is paused on {body}.{''.join(to_come)} `lowmere resume` undoes the pause.")


async def _head_once_signed(call: RequestContext, feeder_id: str, until_s: float) -> StoredHead | None:
    """A feeder's head. A version that is being signed is awaited, so that it goes out before the answer."""
    keys, cluster_key = FeederKeys(feeder_id), bytes.fromhex(call.config.cluster_key)
    if (last := await read_head(call.client, keys, cluster_key)) and last.is_waiting:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(until_s):
                last = await read_head(call.client, keys, cluster_key, math.inf)
    return last


async def _versions_to_come(call: RequestContext, feeder_id: str, until_s: float) -> str:
    """Sentences about a stored version, which a pause can't stop (P1), and a going back, which it holds."""
    keys, said, last = FeederKeys(feeder_id), "", await _head_once_signed(call, feeder_id, until_s)
    newest = last.active_version if last else 0
    if last and last.is_waiting:
        said = (
            f" Version {last.outcome.version} of {feeder_id} was stored before this, and goes out once it is "
            f"signed; `lowmere go-back {feeder_id} {newest} --pause` undoes it in the next round."
        )
        newest = last.outcome.version
    if back := overrides_in(*await call.client.read(Get(keys.orders))).going_back(newest):
        said += (
            f" The order for {feeder_id} to go back to version {back.version} waits until the pause ends; "
            f"`lowmere go-back {feeder_id} {back.version}` carries it out in the pause."
        )
    return said


@routes.post("/api/v1/to-share", role="operator")
async def to_share(call: RequestContext, body: FeederSelection) -> Done:
    """Put every farm in fallback, inside its share, without waiting for a round."""
    what = f"sent the farms of {body} to their shares"
    await store_orders(call, body, what, AuditKind.TO_SHARE, to_share=True)
    return Done(f"The farms of {body} are being sent to their shares. `lowmere resume` undoes this.")


@routes.post("/api/v1/resume", role="operator")
async def resume(call: RequestContext, body: FeederSelection) -> Done:
    """End a pause, and let farms leave their shares."""
    await store_orders(call, body, f"resumed {body}", AuditKind.RESUME, paused=False, to_share=False)
    return Done(f"From the next outcome, {body} runs as usual.")


@routes.post("/api/v1/feeders/{feeder_id}/go-back", role="operator")
async def go_back(call: RequestContext, feeder_id: str, body: EarlierVersion) -> Done:
    """Make an earlier version's parameters the next version's. Its allowance is checked afresh."""
    await named_feeders(call.client, feeder_id)
    keys, version = FeederKeys(feeder_id), body.version
    listed, settings = call.config.replica_list_cache().replicas, await read_settings(call)
    if version and listed.distrusts(version, settings.timetable):
        raise Conflict(
            f"a stolen replica may have written what is stored of version {version}; "
            "go back to version 0, or to one from after `lowmere replicas confirm`"
        )
    policy = await _policy_of(call, feeder_id, version) if version else STARTING_POLICY
    what = f"sent {feeder_id} back to version {version}" + " and paused it" * body.pause
    event = AuditEvent(what, AuditKind.GO_BACK, feeder_id, version)
    stored, heads, gaps = await call.read(keys.orders, keys.head, layout.GAP)
    orders, gap = overrides_in(stored), marker_in(gaps)
    active = last_outcome(heads[0].value).version if heads else 0
    newest = max(active, gap.first_round - 1)  # Farms may hold a version that the store has lost.
    back = GoBack(version, policy, newest)
    orders = replace(orders, go_back=back, holds_go_back=False, paused=orders.paused or body.pause)
    await _head_once_signed(call, feeder_id, asyncio.get_running_loop().time() + VOTE_S)
    marks, unsigned = await withdrawal(call.client, keys, bytes.fromhex(call.config.cluster_key), listed)
    call.conditions.extend(unsigned)
    await call.commit(event, Put(keys.orders, encode(orders)), tidying=marks)
    then = "It will stay until `lowmere resume`." if orders.paused else "Learning goes on from there."
    last = await _head_once_signed(call, feeder_id, asyncio.get_running_loop().time() + VOTE_S)
    withdrawn = f"Version {active} was still waiting for signatures, and is withdrawn. " * bool(marks)
    next_one = f"{withdrawn}The next version of {feeder_id}"
    if last and last.is_waiting and last.outcome.version <= newest:  # Farms may get it at any moment (P1).
        next_one = (
            f"Version {last.outcome.version} of {feeder_id} was stored before this, and goes out once it is "
            "signed. The one after it"
        )
    return Done(f"{next_one} will be version {version}, checked afresh. {then}")


async def _policy_of(call: RequestContext, feeder_id: str, version: int) -> Policy:
    evidence, ending = await ended_round(call, feeder_id, version, waiting=False)
    if ending == "unknown":
        raise NotFound(f"whether round {version} was published was lost with the store; choose another")
    if ending != "published" or not evidence.policy:
        raise NotFound(f"round {version} was {ending}, so there is no version {version}")
    return evidence.policy


async def store_orders(
    call: RequestContext, feeders: FeederSelection, what: str, kind: AuditKind, **changed: float
) -> None:
    """Change these fields of the feeders' orders, and keep the rest."""
    named = [FeederKeys(each) for each in await named_feeders(call.client, feeders.feeder_id)]
    keys, resumed = [each.orders for each in named], [each.resumed for each in named]
    if kind == AuditKind.TO_SHARE and call.caller:
        # However late it is, it can undo only a `resume`. So no other order need send it back to its caller.
        await call.read(*resumed)
        call.caller.only_adds_to = set(keys)
    stored = zip(keys, await call.read(*keys), strict=True)
    writes = [Put(key, encode(replace(overrides_in(items), **changed))) for key, items in stored]
    if kind == AuditKind.RESUME:
        writes += [Put(key, b"") for key in resumed]
    await call.commit(AuditEvent(what, kind, feeders.feeder_id or ""), *writes)
