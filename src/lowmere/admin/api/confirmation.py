"""Confirming the caps and the rosters after a replica was stolen, which lets farms charge again (P7).

The hold and its end are both in the replica list. Only the operator can sign that, so nothing that a thief
stored can end the hold, and no restore or failover can lose it.
"""

import hashlib

from msgspec import Struct

from lowmere.admin.api.caps import ListedCap, shown_caps
from lowmere.admin.api.replicas import offered_list
from lowmere.admin.api.routes import Conflict, Done, RequestContext, Routes
from lowmere.clock import INTERVAL_S
from lowmere.coordinator.clock_guard import is_in_the_future
from lowmere.grid.site import Feeder
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.settings import Settings
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.client import Client, Get, Put, value_of
from lowmere.store.feeder_log import Tip, last_outcome
from lowmere.store.recovery_marker import first_unused_round

routes = Routes(use_the_clock=True)
PATH = "/api/v1/replicas/confirmation"


class FeederReview(Struct, frozen=True):
    """One feeder's roster and caps, for the operator to review."""

    roster: Feeder  # with its cap
    temporary_caps: list[ListedCap]


class RosterReview(Struct, frozen=True):
    """All that the operator is asked to confirm."""

    is_due: bool  # No farm charges until it is confirmed.
    digest: str  # of the settings and the feeders, as they are stored
    settings: Settings
    feeders: list[FeederReview]
    charge_from_s: float  # the start of the first round that can rest on nothing else


class RosterConfirmation(Struct, frozen=True, forbid_unknown_fields=True):
    """The operator's confirmation of one review."""

    digest: str
    replica_list: str  # the next, in base64, with `charge_from_s` from the review


@routes.get(PATH, role="viewer")
async def review(call: RequestContext) -> RosterReview:
    """Each feeder's cap, temporary caps and roster, and the digest by which to confirm exactly those."""
    return await _review(call)


@routes.post(PATH, role="operator")
async def confirm(call: RequestContext, body: RosterConfirmation) -> Done:
    """End the hold on charging that follows a stolen replica. It is refused if anything has changed since."""
    signed, listed = offered_list(call, body.replica_list)
    kept = call.config.replica_list_cache()
    found, last = await _review(call), kept.refresh()
    if not found.is_due:
        raise Conflict("charging is not on hold, so there is nothing to confirm")
    if body.digest != found.digest:
        raise Conflict(
            f"`digest` is {body.digest[:64]}, but the caps and rosters now have {found.digest}; "
            "they have changed, so review them again"
        )
    if listed.number <= last.number or listed.replicas != last.replicas or listed.holds_charging:
        raise Conflict(
            f"replica list {listed.number} must follow the cluster's, {last.number}, "
            "and only end the hold; try again"
        )
    farms = sum(len(each.roster.sites) for each in found.feeders)
    what = f"confirmed the caps and rosters with digest {found.digest} ({farms} farms)"
    await call.commit(AuditEvent(what), Put(layout.REPLICA_LIST, encode(signed)))
    kept.offer(signed)
    round = found.settings.round_at(listed.charge_from_s + found.settings.round_s / 2)
    return Done(f"Confirmed. Farms charge again from the outcome of round {round}.")


async def _review(call: RequestContext) -> RosterReview:
    client, now_s = call.client, call.clock.now_s()
    (sizes,) = await call.read(layout.FEEDERS)
    feeders = {each: layout.FeederKeys(each) for each in sorted(decode(sizes[0].value, dict[str, int]))}
    keys = [layout.SETTINGS, *(key for each in feeders.values() for key in (each.roster, each.caps))]
    stored = {layout.FEEDERS: sizes} | dict(zip(keys, await call.read(*keys), strict=True))
    settings = decode(stored[layout.SETTINGS][0].value, Settings)
    first_round, reviews = first_unused_round(settings, now_s), []
    for feeder_id, each in feeders.items():
        if is_in_the_future(last := await _last_stored_round(client, each, settings), settings, now_s):
            raise Conflict(
                f"the store holds round {last} of feeder {feeder_id}, which is in the future and may be "
                "forged; see `lowmere status`, or restore a backup into an empty store"
            )
        first_round = max(first_round, last + 1)
        caps = shown_caps(stored[each.caps], int(now_s // INTERVAL_S))
        reviews.append(FeederReview(decode(stored[each.roster][0].value, Feeder), caps))
    values = [(key, [item.value for item in items]) for key, items in stored.items()]
    digest = hashlib.sha256(encode(values)).hexdigest()[:32]
    is_due = call.config.replica_list_cache().replicas.holds_charging
    return RosterReview(is_due, digest, settings, reviews, settings.start_of(first_round))


async def _last_stored_round(client: Client, keys: layout.FeederKeys, settings: Settings) -> int:
    """The highest round in a feeder's records. A thief may have stored one that has yet to begin."""
    entries = Get(keys.entry(0), keys.entry(layout.LAST), 1, descending=True)
    tips, heads, logged = await client.read(Get(keys.tip), Get(keys.head), entries)
    starts_s = [last_outcome(head.value).start_s for head in heads]
    return max(
        value_of(tips, Tip, Tip()).round,
        0,
        *(settings.round_at(start_s + settings.round_s / 2) for start_s in starts_s),
        *(int(entry.key.split("/")[-2]) for entry in logged),
    )
