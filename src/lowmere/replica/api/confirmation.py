"""Confirming what is stored after a replica was stolen, which lets farms charge again (P7).

The hold and its end are both in the replica list. Only the operator can sign that, so nothing that a thief
stored can end the hold, and no restore or failover can lose it. The same write that ends it drops all that
the operator can't judge: see store/after_theft.py.
"""

import asyncio
import hashlib
from collections.abc import Sequence, Set
from datetime import date, datetime
from itertools import groupby
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import PRICE_HISTORY
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.price_book import TariffTerms
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.settings import Prices, Settings
from lowmere.replica.answers.caps import ListedCap
from lowmere.replica.api.caps import shown_caps
from lowmere.replica.api.feeders import chosen, for_feeders, read_settings, read_sizes, register_of
from lowmere.replica.api.login import shown_digest
from lowmere.replica.api.replicas import offered_list
from lowmere.replica.api.routes import Conflict, Done, RequestContext, Routes, Stale
from lowmere.replica.ownership.clock_guard import is_in_the_future
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.after_theft import SHUT_OUT_METER, kept_enrolments, kept_gap, kept_orders
from lowmere.store.all_feeders import for_all
from lowmere.store.audit import AuditEvent
from lowmere.store.catalogue import read_holidays, terms_in
from lowmere.store.client import Client, Delete, Get, Put, unchanged, under, value_of
from lowmere.store.credentials import NEW, KeyClaim, login_digest, put_enrolments, read_meters, read_operators
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.feeder_log import Tip, last_outcome, overrides_in
from lowmere.store.latest_keys import read_claims, read_disputes, undisputed
from lowmere.store.logins import Operator
from lowmere.store.pages import read_span
from lowmere.store.recovery_marker import first_unused_round, marker_in
from lowmere.store.segments import index_from, segments_in, series_of

routes = Routes(use_the_clock=True)
PATH = "/api/v1/replicas/confirmation"
PART_BYTES = 4 * 2**20  # in one write. The registers of 100,000 farms are near the most that the store takes.


class FeederReview(Struct, frozen=True):
    """One feeder's roster, caps and orders, for the operator to review, and who will be shut out."""

    roster: Feeder  # with its cap
    temporary_caps: list[ListedCap]
    paused: bool
    to_share: bool
    revoked_farms: list[str]
    held_kw: dict[str, float]  # earlier, higher shares that are still taken
    farms_to_shut_out: list[str]  # Nothing proves that their keys are their own, and their latest.
    farms_with_no_keys: list[str]  # They have yet to join, or a thief has taken their keys out.
    joined_by: dict[str, str]  # the invitation behind each farm's keys: its public key, in hex
    invitations_to_cancel: list[str]
    meters_to_revoke: list[str]


class PriceRun(Struct, frozen=True):
    """Consecutive intervals with the same prices, as text. Where they are nan, there are none."""

    start: datetime
    end: datetime
    import_price: str
    export_price: str
    announced: datetime | None  # Nobody acts on them before this.
    tariff_id: str  # or a market's name


class RosterReview(Struct, frozen=True):
    """All that the operator is asked to confirm."""

    is_due: bool  # No farm charges until it is confirmed.
    digest: str  # of the fields from `settings` to `logins_to_remove`, and any `holidays`; see `_digest`
    settings: Settings
    feeders: list[FeederReview]
    tariff: list[PriceRun]  # from the first day that a farm is still told of
    tariff_terms: dict[str, TariffTerms]
    logins_to_remove: list[str]  # all but the caller's
    charge_from_s: float  # the start of the first round that can rest on nothing else
    holidays: list[date] = []


class RosterConfirmation(Struct, frozen=True, forbid_unknown_fields=True):
    """The operator's confirmation of one review."""

    digest: str
    replica_list: str  # the next, in base64, with `charge_from_s` from the review
    # To replace the caller's, which the stolen replica may have seen. The caller makes it, so that a lost
    # answer locks nobody out.
    new_token: Annotated[str, Meta(pattern=r"^([0-9a-f]{48}|[0-9a-f]{64})(?!\n)$")] | None = None


@routes.get(PATH, role="viewer")
async def review(call: RequestContext) -> RosterReview:
    """All that a thief could have stored and an operator can judge, and the digest by which to confirm it."""
    found, _ = await _review(call)
    return found


@routes.post(PATH, role="operator")
async def confirm(call: RequestContext, body: RosterConfirmation) -> Done:
    """End the hold on charging that follows a stolen replica. It is refused if anything has changed since.

    Every other login, every meter and every open invitation stops working, and learning starts afresh.
    """
    signed, listed = offered_list(call, body.replica_list)
    kept = call.config.replica_list_cache()
    await call.client.detach_leases()  # First, so that what is reviewed can't run out afterwards.
    (found, dropping), last = await _review(call), kept.refresh()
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
    round = found.settings.round_at(listed.charge_from_s + found.settings.round_s / 2)
    keys = [layout.FeederKeys(each.roster.feeder_id).orders for each in found.feeders]
    stored = zip(keys, await call.client.read(*map(Get, keys)), strict=True)
    writes = [Put(key, encode(kept_orders(overrides_in(items), round))) for key, items in stored]
    digest = login_digest(body.new_token) if body.new_token else shown_digest(call.request)
    login = Operator(call.who, "operator", digest)
    writes += [Put(layout.OPERATORS, encode([login])), Put(layout.REPLICA_LIST, encode(signed))]
    farms = sum(len(each.roster.sites) for each in found.feeders)
    what = f"confirmed the caps and rosters with digest {found.digest} ({farms} farms)"
    # Farms drop their absences on this list, and must not be told a thief's again.
    dropped = (Delete(prefix, under(prefix).end) for prefix in (layout.DISPUTES, layout.ABSENCES))
    done = Delete(layout.UNREVIEWED), *dropped
    writes += await _drop_all_but_one_part(call, dropping)
    await call.commit(AuditEvent(what), *writes, *done)
    kept.offer(signed)
    return Done(
        f"Confirmed. Farms charge again with the first version from round {round} on. "
        "Add the other logins and the meters again, and invite the farms that were shut out."
    )


async def _drop_all_but_one_part(call: RequestContext, dropping: Sequence[Put]) -> list[Put]:
    """Stores these writes until the rest fit in one change, and returns those.

    They only shut out, so it does no harm if the hold then stays. Any other change meanwhile raises Stale.
    """
    part, size = list[Put](), 0
    for write in dropping:
        if size > PART_BYTES:
            ((before,),) = await call.read(layout.NOTICE)
            await call.commit(AuditEvent("shut out some of the keys that were reviewed after a theft"), *part)
            (after,) = await call.client.read(Get(layout.NOTICE))
            if after[0].writes != before.writes + 1:
                raise Stale
            written = {layout.NOTICE, *(each.key for each in part)}
            call.conditions[:] = [each for each in call.conditions if each.key not in written]
            call.conditions.append(unchanged(layout.NOTICE, after))
            part, size = [], 0
        part.append(write)
        size += len(write.value)
    return part


async def _review(call: RequestContext) -> tuple[RosterReview, list[Put]]:
    """The review, and the writes that drop what it says will go."""
    await call.read(layout.NOTICE)  # Every change moves this, so none can slip in before a `commit`.
    now_s, settings, (gaps,) = call.clock.now_s(), await read_settings(call), await call.read(layout.GAP)
    gap, first_round = marker_in(gaps), first_unused_round(settings, now_s)
    sizes = chosen(await read_sizes(call), None)
    rounds = await for_all(
        call.client, sizes, lambda client, each: _last_stored_round(client, layout.FeederKeys(each), settings)
    )
    for feeder_id, last in rounds.items():
        if is_in_the_future(last := max(last, gap.first_round - 1), settings, now_s):
            raise Conflict(
                f"the store holds round {last} of feeder {feeder_id}, which is in the future and may be "
                "forged; see `lowmere status`, or restore a backup into an empty store"
            )
        first_round = max(first_round, last + 1)
    disputes = await read_disputes(call.client)
    found = await for_feeders(call, sizes, lambda call, each: _review_feeder(call, each, disputes))
    reviews = [feeder for feeder, _ in found.values()]
    writes = [write for _, dropping in found.values() for write in dropping]
    if (true_gap := kept_gap(gap, MemberDisk(call.config.member).recovery_epoch(), now_s)) != gap:
        writes.append(Put(layout.GAP, encode(true_gap)))
    logins, own = (await read_operators(call.client))[0], shown_digest(call.request)
    tariff = await _price_runs(call.client, int(now_s // INTERVAL_S))
    terms = terms_in(*await call.client.read(under(layout.TARIFF_TERMS)))
    shown = settings, reviews, tariff, terms, [each.name for each in logins if each.token_sha256 != own]
    holidays = await read_holidays(call.client)
    (unreviewed,) = await call.read(layout.UNREVIEWED)
    is_due = call.config.replica_list_cache().replicas.holds_charging or bool(unreviewed)
    whole = RosterReview(is_due, "", *shown, settings.start_of(first_round), holidays)
    return replace(whole, digest=_digest(whole, follows_openadr=bool(call.config.openadr))), writes


def _digest(review: RosterReview, *, follows_openadr: bool) -> str:
    """Names what the operator confirms.

    A network operator's OpenADR limits can come every few minutes, and then no review would last. They are
    not the operator's to confirm: each poll makes them the server's again, whatever a thief has stored.
    """
    feeders = [
        replace(
            each,
            temporary_caps=[cap for cap in each.temporary_caps if not (follows_openadr and cap.event_id)],
        )
        for each in review.feeders
    ]
    shown = review.settings, feeders, review.tariff, review.tariff_terms, review.logins_to_remove
    return hashlib.sha256(encode((*shown, review.holidays) if review.holidays else shown)).hexdigest()[:32]


async def _review_feeder(
    call: RequestContext, feeder_id: str, disputes: Set[bytes]
) -> tuple[FeederReview, list[Put]]:
    keys, now_s = layout.FeederKeys(feeder_id), call.clock.now_s()
    register, meters = await register_of(call, feeder_id), await read_meters(call.client, feeder_id)
    if register.feeder.feeder_id != feeder_id:
        raise Conflict(
            f"the roster of feeder {feeder_id} names another feeder; restore a backup into an empty store"
        )
    caps, stored_orders = await call.client.read(Get(keys.caps), Get(keys.orders))
    claims = undisputed(await read_claims(call.client, feeder_id), disputes)
    # Checking every farm's signatures takes seconds, in which the API must go on answering.
    kept = await asyncio.to_thread(
        kept_enrolments, register, claims, bytes.fromhex(call.config.enrolment_key)
    )
    orders, now = overrides_in(stored_orders), int(now_s // INTERVAL_S)
    shown = FeederReview(
        register.feeder,
        shown_caps(caps, now),
        orders.paused,
        orders.to_share,
        [site_id for site_id, each in kept.items() if each.revoked],
        {site_id: each.held_kw for site_id, each in kept.items() if each.held_at(now_s)},
        [site_id for site_id, each in kept.items() if each.key == NEW.key != register.of(site_id).key],
        [site_id for site_id in kept if register.of(site_id).key == NEW.key],
        {
            site_id: decode(claims[keys.claim(site_id)], KeyClaim).card.invitation_key.hex()
            for site_id, each in kept.items()
            if each.key and not each.revoked
        },
        [site_id for site_id in kept if now_s < register.of(site_id).invited_until_s],
        sorted(name for name, each in meters.enrolments.items() if not each.revoked or each.invited_until_s),
    )
    writes = [put_enrolments(feeder_id, kept)] if kept != register.enrolments else []
    writes += [meters.put(dict.fromkeys(meters.enrolments, SHUT_OUT_METER))] if meters.enrolments else []
    stored = value_of(caps, tuple[TemporaryCap, ...], ())
    if any(cap.announced > now for cap in stored):  # It is shown as in force, so it must be.
        writes.append(
            Put(keys.caps, encode([replace(cap, announced=min(cap.announced, now)) for cap in stored]))
        )
    return shown, writes


async def _price_runs(client: Client, now: int) -> list[PriceRun]:
    days = Get(layout.tariff((now - PRICE_HISTORY) // DAY), layout.tariff(layout.LAST))
    runs = []
    for value in (await read_span(client, days)).values():
        block = decode(value, Prices)
        first, announced = block.first, time_at(block.announced) if block.announced > now else None
        rows = zip(unpack(block.import_price), unpack(block.export_price), strict=True)
        for prices, alike in groupby((f"{bought:.7g}", f"{sold:.7g}") for bought, sold in rows):
            end = first + len(list(alike))
            runs.append(PriceRun(time_at(first), time_at(end), *prices, announced, block.tariff_id))
            first = end
    return runs


async def _last_stored_round(client: Client, keys: layout.FeederKeys, settings: Settings) -> int:
    """The highest round in a feeder's records. A thief may have stored one that has yet to begin."""
    newest = (
        Get(key(0), key(layout.LAST), 1, descending=True, keys_only=True)
        for key in (keys.entry, keys.evidence)
    )
    moved = index_from(series_of(keys.evidence(0)))
    tips, heads, index, logged, evidence = await client.read(Get(keys.tip), Get(keys.head), moved, *newest)
    starts_s = [last_outcome(head.value).start_s for head in heads]
    return max(
        value_of(tips, Tip, Tip()).round,
        0,
        *(settings.round_at(start_s + settings.round_s / 2) for start_s in starts_s),
        *(int(entry.key.split("/")[-2]) for entry in logged),
        *(int(each.key.split("/")[-1]) for each in evidence),
        *(each.last for each in segments_in(item.key for item in index)),
        *(decode(head.value, Head).withdrawn_from - 1 for head in heads),
    )
