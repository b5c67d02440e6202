"""Routes for farms' credentials: invitations, joining, key rotation and revocation."""

import zlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.joining import JOIN_PATH, MOST_FEEDERS_INVITED, Admission, Application
from lowmere.core.secagg.mask_keys import Key
from lowmere.core.secagg.noise import NoiseFloor
from lowmere.errors import UserError
from lowmere.replica.api.clock import check_clock_against_rounds
from lowmere.replica.api.feeders import (
    for_feeders,
    home_of,
    named_feeders,
    put_roster,
    read_settings,
    register_of,
    rosters_of,
)
from lowmere.replica.api.routes import Conflict, Done, NotFound, RequestContext, Routes, update
from lowmere.replica.ownership.heartbeat import (
    DEAD_AFTER_BEATS,
    Heartbeat,
    WrongClock,
    may_be_slow_by_s,
    refuse_if_outvoted,
)
from lowmere.replica.signer.signing import read_credentials
from lowmere.runtime.pki.authority import fingerprint, offered_key
from lowmere.store import layout
from lowmere.store.all_feeders import for_all, pages_of
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.catalogue import exchange_replica_list
from lowmere.store.client import Put, StoreUnavailable, under
from lowmere.store.credentials import Enrolment, KeyClaim, MeterEnrolment, Register, read_register
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.recovery_marker import marker_in

routes = Routes()


class Invitations(Struct, frozen=True, forbid_unknown_fields=True):
    """Invitations for some of a feeder's farms, as their public keys."""

    enrolment_key: Key  # the public half of the key that vouched for them
    keys: Annotated[dict[str, Key], Meta(min_length=1)]  # the public half of each farm's invitation
    life_s: Annotated[float, Meta(gt=0, le=366 * 86400)]
    least_noise_kw: NoiseFloor = 0.0  # that their tokens insist on. The feeder's sums will never have less.


class InvitationsByFeeder(Struct, frozen=True, forbid_unknown_fields=True):
    """Several feeders' invitations."""

    feeders: Annotated[dict[str, Invitations], Meta(min_length=1, max_length=MOST_FEEDERS_INVITED)]


class InvitationTerms(Struct, frozen=True):
    """What a feeder's invitations hold the replicas to."""

    cap_kw: float  # its own, or that of its smallest branch
    round_s: float
    branch_id: str = ""  # of the branch that has that cap, if one has

    @classmethod
    def of(cls, feeder: Feeder, round_s: float) -> "InvitationTerms":
        """A feeder's terms."""
        cap_kw = feeder.smallest_cap_kw
        branches = (
            each.branch_id for each in feeder.summed_branches if each.cap_kw == cap_kw < feeder.cap_kw
        )
        return cls(cap_kw, round_s, next(branches, ""))


@routes.get("/api/v1/feeders/{feeder_id}/invitation-terms", role="viewer")
async def invitation_terms(call: RequestContext, feeder_id: str) -> InvitationTerms:
    """The figures from which a token's noise floor and budget of checks are made."""
    register, settings = await register_of(call, feeder_id), await read_settings(call)
    return InvitationTerms.of(register.feeder, settings.round_s)


@routes.post("/api/v1/feeders/{feeder_id}/invitations", role="operator")
async def invite_farms(call: RequestContext, feeder_id: str, body: Invitations) -> Done:
    """Let these farms join, each once. Their earlier invitations become worthless.

    `lowmere farms invite` makes the tokens, since that takes the enrolment key, which no replica holds.
    """
    return await _invite(call, {feeder_id: body})


@routes.get("/api/v1/invitation-terms", role="viewer")
async def all_invitation_terms(call: RequestContext) -> dict[str, InvitationTerms]:
    """Every feeder's invitation terms."""
    rosters, settings = await rosters_of(call), await read_settings(call)
    return {name: InvitationTerms.of(feeder, settings.round_s) for name, feeder in rosters.items()}


@routes.post("/api/v1/invitations", role="operator")
async def invite_on_several_feeders(call: RequestContext, body: InvitationsByFeeder) -> Done:
    """Invite farms of several feeders, in one change."""
    return await _invite(call, body.feeders)


async def _invite(call: RequestContext, by_feeder: dict[str, Invitations]) -> Done:
    if any(each.enrolment_key.hex() != call.config.enrolment_key for each in by_feeder.values()):
        raise Conflict("this enrolment key is not the one that the cluster was founded with")
    await check_clock_against_rounds(call.client, call.clock.now_s())  # or they could last far too long
    puts, registers = [], await for_feeders(call, dict.fromkeys(by_feeder, 0), register_of)
    for feeder_id, body in by_feeder.items():
        register, until_s = registers[feeder_id], call.clock.now_s() + body.life_s
        if strangers := body.keys.keys() - register.sites.keys():
            raise NotFound(f"there is no farm {min(strangers)} on feeder {feeder_id}")
        invited = {
            site_id: replace(register.of(site_id), invitation_key=key, invited_until_s=until_s)
            for site_id, key in body.keys.items()
        }
        puts.append(register.put(invited))
        if body.least_noise_kw > register.feeder.least_noise_kw:
            puts.append(put_roster(replace(register.feeder, least_noise_kw=body.least_noise_kw)))
    site_ids = [site_id for body in by_feeder.values() for site_id in body.keys]
    target = site_ids[0] if len(site_ids) == 1 else ""
    whom = f"farm {target}" if target else f"{len(site_ids)} farms"
    where = f"feeder{'s' * (len(by_feeder) > 1)} {', '.join(by_feeder)}"
    await call.commit(AuditEvent(f"invited {whom} of {where}", AuditKind.INVITATION, target), *puts)
    return Done(f"Invited {whom}.")


@routes.post(JOIN_PATH, role=None)
async def join(call: RequestContext, body: Application) -> Admission:
    """Use up an invitation, get a certificate, and count as installed. The same keys may ask again."""
    card, enrolment_key = body.card, bytes.fromhex(call.config.enrolment_key)
    if not card.is_signed_by(enrolment_key) or not card.claims(body.tls_key, body.claim):
        raise UserError("this token was not made by this co-op")
    site_id, tls_key = card.site_id, offered_key(body.tls_key)
    key, addresses = fingerprint(tls_key), await worker_addresses(call, site_id)
    register = await register_of(call, card.feeder_id)
    enrolment = register.of(site_id)
    if enrolment.invitation_key != card.invitation_key:
        raise Conflict("this token has been withdrawn or replaced; ask the operator for another")
    await check_clock_for_joining(call, enrolment)
    if enrolment.invited_until_s or (enrolment.key, enrolment.mask_key) != (key, card.key):
        must_be_open("farm", enrolment, key, call.clock.now_s())
        # Keepers refuse a whole sum if one card in it has a bad key, or the key of another.
        is_used = any(each.mask_key == card.key for each in register.enrolments.values())
        if is_used or not card.has_a_usable_key():
            raise UserError("the card's mask key is unusable, or has been used before")
        joined = replace(
            enrolment, key=key, mask_key=card.key, revoked=False, invited_until_s=0.0, must_rotate=False
        )
        what = AuditEvent("joined", AuditKind.JOIN, site_id)
        claim = KeyClaim(card, body.tls_key, body.claim)
        writes = register.put({site_id: joined}), claim.put(), *_marked_as_installed(register, site_id)
        await call.commit(what, *writes, who=f"farm {site_id}")
    site = replace(register.as_told(site_id), installed=True)
    settings, (gaps,) = await read_settings(call), await call.read(layout.GAP)
    own = read_credentials(call.config)
    return Admission(
        site=site if call.clock.now_s() >= marker_in(gaps).no_rises_until_s else replace(site, share_kw=0.0),
        replicas=addresses,
        certificate=call.config.farm_authority().admit(site_id, tls_key),
        trusted=Path(call.config.member.tls.trusted).read_bytes(),
        enrolment_key=enrolment_key,
        cluster_key=own.cluster_key,
        replica_list=await exchange_replica_list(call.client, own.replica_list, own.cluster_key),
        epoch_s=settings.epoch_s,
        round_s=settings.round_s,
    )


@routes.post("/api/v1/farms/{site_id}/revoke", role="operator")
async def revoke_farm(call: RequestContext, site_id: str) -> Done:
    """Shut a farm's keys and any invitation out for good. It still draws, so it is still reserved for."""
    register = await home_of(call, site_id)
    revoked = replace(register.of(site_id), revoked=True, invitation_key=b"", invited_until_s=0.0)
    what = AuditEvent(f"revoked farm {site_id}", AuditKind.REVOCATION, site_id)
    await call.commit(what, register.put({site_id: revoked}))
    return Done(f"{site_id} is shut out. It keeps its share, and can be invited to join with new keys.")


@routes.post("/api/v1/farms/{site_id}/rotate", role="operator")
async def rotate_farm(call: RequestContext, site_id: str) -> Done:
    """Ask a farm to replace its keys. It does so when it is next connected, and the old ones are refused."""
    register = await home_of(call, site_id)
    if not (asked := _asked_to_rotate(register, [site_id])):
        raise Conflict(f"{site_id} has not joined by token, or is revoked, so it has no keys to rotate")
    await call.commit(AuditEvent(f"asked farm {site_id} to rotate its keys"), register.put(asked))
    return Done(f"{site_id} is asked to rotate its keys. `lowmere farms list` shows until it has.")


class EveryFarm(Struct, frozen=True, forbid_unknown_fields=True):
    """An empty object, so that a stray request rotates nobody's keys."""


@routes.post("/api/v1/rotate-farms", role="operator")
async def rotate_farms(call: RequestContext, body: EveryFarm) -> Done:
    """Ask every farm that has joined, and is not revoked, to replace its keys."""
    pages = pages_of(await named_feeders(call.client, None))
    count = sum([await _rotate_feeders(call, page) for page in pages])
    return Done(f"{count} farm(s) are asked to rotate their keys. `lowmere farms list` shows which have not.")


def _marked_as_installed(register: Register, site_id: str) -> list[Put]:
    """The roster in which this farm is installed, if that is a change."""
    if register.sites[site_id].installed:
        return []
    feeder = register.feeder
    sites = tuple(replace(site, installed=site.installed or site.site_id == site_id) for site in feeder.sites)
    return [Put(layout.FeederKeys(feeder.feeder_id).roster, encode(replace(feeder, sites=sites)))]


@update
async def _rotate_feeders(call: RequestContext, sizes: dict[str, int]) -> int:
    """Asks these feeders' farms in one change, and counts them. A feeder that has gone is passed over."""
    registers = filter(None, (await for_all(call.client, sizes, read_register)).values())
    asking = [(each, asked) for each in registers if (asked := _asked_to_rotate(each, each.sites))]
    if count := sum(len(asked) for _, asked in asking):
        call.conditions.extend(condition for each, _ in asking for condition in each.unchanged())
        where = f"feeder{'s' * (len(asking) > 1)} {', '.join(each.feeder.feeder_id for each, _ in asking)}"
        what = AuditEvent(f"asked {count} farm(s) of {where} to rotate their keys")
        await call.commit(what, *(each.put(asked) for each, asked in asking))
    return count


def _asked_to_rotate(register: Register, site_ids: Iterable[str]) -> dict[str, Enrolment]:
    enrolments = ((site_id, register.of(site_id)) for site_id in site_ids)
    return {
        name: replace(each, must_rotate=True) for name, each in enrolments if each.key and not each.revoked
    }


async def check_clock_for_joining(call: RequestContext, enrolment: Enrolment | MeterEnrolment) -> None:
    """Raises WrongClock if our clock is in doubt, since it expires tokens.

    Replicas may all lose the same time in an outage, so after one, farms' clocks or the operator must agree.
    """
    await refuse_if_outvoted(call.client)
    await check_clock_against_rounds(call.client, now_s := call.clock.now_s())
    if now_s < enrolment.invited_until_s <= now_s + await may_be_slow_by_s(call.client):
        raise WrongClock("the token has expired by another replica's clock, and none agrees with this one's")


def must_be_open(what: str, enrolment: Enrolment | MeterEnrolment, key: bytes, now_s: float) -> None:
    """Raises Conflict unless this key may use the invitation. `what` is "farm" or "meter"."""
    if not enrolment.invited_until_s:
        raise Conflict(
            f"this token has already been used; if not by you, tell the operator to revoke the {what}"
        )
    if enrolment.invited_until_s <= now_s:
        raise Conflict("this token has expired; ask the operator for another")
    if enrolment.key == key:  # That would bring a revoked certificate back to life.
        raise Conflict(f"a {what} must join again with new keys")


async def worker_addresses(call: RequestContext, site_id: str) -> tuple[str, ...]:
    """One worker of each replica that has ever run, chosen so that farms spread over them.

    A heartbeat is kept for ever, so one that is well behind its replica's last may be a lost worker's.
    """
    (items,) = await call.client.read(under(layout.WORKERS))
    dead_after_s = DEAD_AFTER_BEATS * (await read_settings(call)).timings.beat_s
    member_list = {peer.name for peer in current_peers(call.config.member)}
    beats = [decode(item.value, Heartbeat) for item in sorted(items, key=lambda item: item.revision)]
    last_s = {beat.worker.replica: beat.wall_s for beat in beats}
    addresses: defaultdict[str, list[str]] = defaultdict(list)
    for beat in sorted(beats, key=lambda beat: beat.worker):
        replica = beat.worker.replica
        if replica in member_list and abs(beat.wall_s - last_s[replica]) < dead_after_s:
            addresses[replica].append(beat.worker.address)
    if not addresses:
        raise StoreUnavailable("no worker has started yet")
    return tuple(each[zlib.crc32(site_id.encode()) % len(each)] for each in addresses.values())
