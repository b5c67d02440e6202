"""A feeder's meters and its live loop's settings: adding, joining, listing and revoking."""

import hmac
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.site import MAX_METERS, MAX_RESPONSE_S, ONE_METER_NOTE, Feeder
from lowmere.core.protocol.joining import METER_JOIN_PATH, MeterAdmission, MeterApplication
from lowmere.replica.answers.feeders import FeederMeters, ListedMeter, MeterAdded
from lowmere.replica.api.enrolment import check_clock_for_joining, must_be_open, worker_addresses
from lowmere.replica.api.feeders import (
    chosen,
    for_feeders,
    put_roster,
    read_sizes,
    register_of,
)
from lowmere.replica.api.routes import Conflict, Done, NotFound, PartialChange, RequestContext, Routes
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.runtime.pki.authority import fingerprint, offered_key
from lowmere.runtime.pki.tokens import holder_of, new_token
from lowmere.store.all_feeders import for_all
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.credentials import MeterEnrolment, Meters, read_meters, token_sha256

routes = Routes(use_the_clock=True)

POSTED_READINGS = "readings that are posted to the API, less the branches' sums, would show single farms"


class NewMeter(Struct, frozen=True, forbid_unknown_fields=True):
    """A meter to add at a feeder's head, or on one of its branches."""

    meter_id: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}(?!\n)$")]
    posts_to_api: bool = False  # True for a control system, and False for `lowmere meter`
    life_s: Annotated[float, Meta(gt=0, le=366 * 86400)] = 14 * 86400  # of the invitation to join
    branch_id: str = ""


class LoopChange(PartialChange, frozen=True):
    """New settings for a feeder's live loop. What is left out stays as it is."""

    metered: bool | None = None
    response_s: Annotated[float, Meta(ge=0, le=MAX_RESPONSE_S)] | None = None
    # How many meters the feeder is meant to have.
    meters: Annotated[int, Meta(ge=1, le=MAX_METERS)] | None = None


@routes.get("/api/v1/meters", role="viewer")
async def list_meters(call: RequestContext, feeder_id: str = "") -> list[FeederMeters]:
    """The meters and the live loop's settings of every feeder, or of one."""
    await refuse_if_outvoted(call.client)
    sizes = chosen(await read_sizes(call), feeder_id or None)
    registers, by_feeder = (
        await for_feeders(call, sizes, register_of),
        await for_all(call.client, sizes, read_meters),
    )
    listed, now_s = [], call.clock.now_s()
    for each, meters in by_feeder.items():
        feeder = registers[each].feeder
        rows = [
            replace(_listed(name, meter, now_s), branch_id=meter.branch_id)
            for name, meter in sorted(meters.enrolments.items())
        ]
        listed.append(FeederMeters(each, feeder.metered, feeder.response_s, rows, feeder.meters))
    return listed


@routes.post("/api/v1/feeders/{feeder_id}/meters", role="operator")
async def add_meter(call: RequestContext, feeder_id: str, body: NewMeter) -> MeterAdded:
    """Add a meter at a feeder's head or on a branch. The first at the head makes the feeder metered.

    A meter that has been revoked, or has yet to join, can be added again with a new secret.
    """
    secret, meter_id = new_token(), body.meter_id
    register, meters = await register_of(call, feeder_id), await meters_of(call, feeder_id)
    before = meters.enrolments.get(meter_id, MeterEnrolment(key=b""))
    if before.key != b"" and not before.revoked:
        raise Conflict(f"feeder {feeder_id} already has a meter {meter_id}; revoke it first")
    if body.posts_to_api and register.feeder.branches:
        raise Conflict(f"feeder {feeder_id} has branches, and {POSTED_READINGS}. Use `lowmere meter` instead")
    if body.posts_to_api:
        added = MeterEnrolment(holder_of(secret), posts_to_api=True)
    else:
        until_s = call.clock.now_s() + body.life_s
        added = MeterEnrolment(before.key, before.revoked, False, token_sha256(secret), until_s)
    if body.branch_id:
        added = replace(added, branch_id=body.branch_id)
        return await _add_to_branch(call, register.feeder, meters, meter_id, added, secret)
    at_head = {name: each for name, each in meters.enrolments.items() if not each.branch_id}
    turns_on = not at_head and not register.feeder.metered
    what = f"added meter {meter_id} to feeder {feeder_id}"
    what += ", to post to the API" * body.posts_to_api + ", and made the feeder metered" * turns_on
    writes = [meters.put({meter_id: added})]
    writes += [put_roster(replace(register.feeder, metered=True))] if turns_on else []
    await call.commit(AuditEvent(what), *writes)
    is_alone = all(each.revoked for name, each in at_head.items() if name != meter_id)
    feeder = replace(register.feeder, metered=register.feeder.metered or turns_on)
    return MeterAdded(
        secret, turns_on, is_alone, _unless_metered(feeder, meters.enrolments | {meter_id: added})
    )


async def _add_to_branch(
    call: RequestContext, feeder: Feeder, meters: Meters, meter_id: str, added: MeterEnrolment, secret: str
) -> MeterAdded:
    name, enrolments = added.branch_id, meters.enrolments | {meter_id: added}
    if all(branch.branch_id != name for branch in feeder.branches):
        raise NotFound(f"feeder {feeder.feeder_id} has no branch {name[:80]}")
    if name not in feeder.tree.summed:
        raise Conflict(f"branch {name} has no sum for a meter to check, and a reading would expose its farms")
    what = AuditEvent(f"added meter {meter_id} to branch {name} of feeder {feeder.feeder_id}")
    await call.commit(what, meters.put({meter_id: added}), put_roster(_counting(feeder, enrolments)))
    return MeterAdded(
        secret, False, False, f"Branch {name} keeps its guard until a meter vouches for its sum."
    )


def usable_meters(enrolments: Mapping[str, MeterEnrolment], branch_id: str) -> dict[str, MeterEnrolment]:
    """The meters that have joined or still may: those of a branch, or with no id those at the head."""
    here = {name: each for name, each in enrolments.items() if each.branch_id == branch_id}
    return {name: each for name, each in here.items() if not each.revoked or each.invited_until_s}


def _counting(feeder: Feeder, enrolments: Mapping[str, MeterEnrolment]) -> Feeder:
    """The roster, with the number of these meters that each branch has."""
    counted = (
        replace(each, meters=min(len(usable_meters(enrolments, each.branch_id)), MAX_METERS))
        for each in feeder.branches
    )
    return replace(feeder, branches=tuple(counted))


@routes.post(METER_JOIN_PATH, role=None)
async def join_meter(call: RequestContext, body: MeterApplication) -> MeterAdmission:
    """Use up a meter's invitation, and get its certificate. The same key may ask again."""
    feeder_id, meter_id, tls_key = body.feeder_id, body.meter_id, offered_key(body.tls_key)
    key = fingerprint(tls_key)
    meters = await meters_of(call, feeder_id)
    enrolment = meters.enrolments.get(meter_id, MeterEnrolment())
    if not hmac.compare_digest(enrolment.invitation_sha256, token_sha256(body.secret)):
        raise Conflict("this token has been withdrawn or replaced; ask the operator for another")
    await check_clock_for_joining(call, enrolment)
    if enrolment.invited_until_s or enrolment.key != key:
        must_be_open("meter", enrolment, key, call.clock.now_s())
        joined = meters.put({meter_id: replace(enrolment, key=key, revoked=False, invited_until_s=0.0)})
        await call.commit(AuditEvent(f"joined feeder {feeder_id}"), joined, who=f"meter {meter_id}")
    feeder = (await register_of(call, feeder_id)).feeder
    return MeterAdmission(
        cap_kw={each.branch_id: each.cap_kw for each in feeder.branches}.get(
            enrolment.branch_id, feeder.cap_kw
        ),
        replicas=await worker_addresses(call, feeder_id),
        certificate=call.config.farm_authority().admit(meter_id, tls_key, meter_of=feeder_id),
        trusted=Path(call.config.member.tls.trusted).read_bytes(),
        cluster_key=bytes.fromhex(call.config.cluster_key),
        replica_list=Path(call.config.replica_list).read_bytes(),
    )


@routes.post("/api/v1/feeders/{feeder_id}/meters/{meter_id}/revoke", role="operator")
async def revoke_meter(call: RequestContext, feeder_id: str, meter_id: str) -> Done:
    """Shut a meter's key, token and any invitation out for good, and cut its connections."""
    register, meters = await register_of(call, feeder_id), await meters_of(call, feeder_id)
    if not (enrolment := meters.enrolments.get(meter_id)):
        raise NotFound(f"there is no meter {meter_id} on feeder {feeder_id}")
    revoked = {meter_id: replace(enrolment, revoked=True, invitation_sha256="", invited_until_s=0.0)}
    what = f"revoked meter {meter_id} of feeder {feeder_id}"
    left = meters.enrolments | revoked
    roster = [put_roster(_counting(register.feeder, left))] if enrolment.branch_id else []
    await call.commit(AuditEvent(what), meters.put(revoked), *roster)
    note = "" if enrolment.branch_id else _unless_metered(register.feeder, left)
    return Done(f"Meter {meter_id} is shut out. {note}".rstrip())


@routes.post("/api/v1/feeders/{feeder_id}/loop", role="operator")
async def set_loop(call: RequestContext, feeder_id: str, body: LoopChange) -> Done:
    """Set whether a feeder is steered by meters, by how many, and its batteries' delay.

    The signal follows at once, and the reserves in the check with the next round.
    """
    feeder = replace((await register_of(call, feeder_id)).feeder, **body.given())
    state = f"{'metered' if feeder.metered else 'not metered'}, with a response of {feeder.response_s:g} s"
    state += f", going by {feeder.meters} meter(s)" if body.meters else ""
    note = f" Note that {ONE_METER_NOTE}." if feeder.metered and feeder.meters == 1 else ""
    enrolments = (await read_meters(call.client, feeder_id)).enrolments
    note += f" {steering}" if (steering := _unless_metered(feeder, enrolments)) else ""
    what = AuditEvent(f"set feeder {feeder_id} to {state}", AuditKind.FEEDER, feeder_id)
    await call.commit(what, put_roster(feeder))
    return Done(f"Feeder {feeder_id} is now {state}.{note}")


def _unless_metered(feeder: Feeder, enrolments: Mapping[str, MeterEnrolment]) -> str:
    """What steers the feeder, in a sentence or two; nothing if two meters do."""
    usable = usable_meters(enrolments, "").values()
    if feeder.branches and not any(each.posts_to_api for each in usable):
        return f"Feeder {feeder.feeder_id} has branches, so its live sum steers it. A meter frees its guard."
    if feeder.metered and len(usable) >= 2:
        return ""
    if any(each.posts_to_api for each in usable):
        return (
            f"Until two meters steer feeder {feeder.feeder_id}, its farms keep to their fallback allowances: "
            "no live sum runs while a meter posts to the API, since together they would show single farms. "
            "Have two meters, or revoke that one."
        )
    return f"Until two meters steer feeder {feeder.feeder_id}, its farms' live sum does. One frees its guard."


async def meters_of(call: RequestContext, feeder_id: str) -> Meters:
    """A feeder's meters. The call commits only if they stay as they are."""
    meters = await read_meters(call.client, feeder_id)
    call.conditions.append(meters.unchanged())
    return meters


def _listed(meter_id: str, enrolment: MeterEnrolment, now_s: float) -> ListedMeter:
    if now_s < enrolment.invited_until_s:
        return ListedMeter(meter_id, "invited", datetime.fromtimestamp(int(enrolment.invited_until_s), UTC))
    if enrolment.invited_until_s or enrolment.revoked:
        return ListedMeter(meter_id, "expired" if enrolment.invited_until_s else "revoked", None)
    return ListedMeter(meter_id, "api" if enrolment.posts_to_api else "joined", None)
