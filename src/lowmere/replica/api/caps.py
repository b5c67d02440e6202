"""Routes to list, set and cancel temporary caps. Farms' shares scale with them."""

import math
from collections.abc import Sequence
from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.plausibility import temporary_cap_doubts
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.time import MAX_SKEW_S, time_at
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import AT_ONCE, TemporaryCap
from lowmere.errors import UserError
from lowmere.replica.api.feeders import named_feeders, read_settings
from lowmere.replica.api.routes import Done, NotFound, RequestContext, Routes, Transaction, refuse_doubts
from lowmere.replica.ownership.clock_guard import is_in_the_future
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, AuditKind, cap_id
from lowmere.store.client import Get, Item, Put, value_of
from lowmere.store.feeder_log import Tip, overrides_in
from lowmere.store.recovery_marker import marker_in

routes = Routes(use_the_clock=True)
Time = Annotated[datetime, Meta(tz=True)]
NO_END = 2**31
LEAST_CAP_KW = 1.0  # A cap of 0 is taken as this, since shares and signals are fractions of the cap.
MOST_IN_WORDS = 3
LAST_YEAR = 9999  # A time in it means "never", and may not fit the calendar in UTC.


class NewTemporaryCap(Struct, frozen=True, forbid_unknown_fields=True):
    """A lower cap for a feeder or one of its branches, for a time."""

    cap_kw: Annotated[float, Meta(ge=0)]  # 0 is taken as 1 kW
    start: Time | None = None  # None: now
    end: Time | None = None  # None: until it is cancelled
    branch_id: str = ""  # empty: the whole feeder


class ListedCap(Struct, frozen=True):
    """A temporary cap, with the id by which to cancel it."""

    id: str
    cap_kw: float
    start: datetime
    end: datetime | None
    event_id: str = ""  # of the network operator's OpenADR event; empty if an operator set it
    branch_id: str = ""  # empty for the whole feeder


@routes.get("/api/v1/feeders/{feeder_id}/caps", role="viewer")
async def list_caps(call: RequestContext, feeder_id: str) -> list[ListedCap]:
    """The temporary caps that are in force or to come. Where they overlap, the lowest holds."""
    await refuse_if_outvoted(call.client)
    await named_feeders(call.client, feeder_id)
    keys = layout.FeederKeys(feeder_id)
    (roster,), stored = await call.read(keys.roster, keys.caps)
    now, usual_kw = int(call.clock.now_s() // INTERVAL_S), decode(roster.value, Feeder).cap_kw
    # An event's limit is stored even if it is over the usual cap, in case that is raised.
    caps = (cap for cap in caps_in(stored, now) if not cap.event_id or cap.cap_kw < usual_kw)
    return [_shown(cap) for cap in caps if cap.as_of(now).announced <= now]


@routes.post("/api/v1/feeders/{feeder_id}/caps", role="operator")
async def add_cap(call: RequestContext, feeder_id: str, body: NewTemporaryCap, insist: bool = False) -> Done:
    """Set or schedule a lower cap. Its times are widened to whole quarters of an hour.

    The live signal and farms' shares go by it from its start. If it starts before a round can be
    checked against it, farms go to their shares until then.
    """
    await named_feeders(call.client, feeder_id)
    keys = layout.FeederKeys(feeder_id)
    (roster,), stored = await call.read(keys.roster, keys.caps)
    feeder = decode(roster.value, Feeder)
    if body.branch_id:
        if not (branch := next((each for each in feeder.branches if each.branch_id == body.branch_id), None)):
            raise NotFound(f"feeder {feeder_id} has no branch {body.branch_id[:80]}")
        feeder = feeder.on_branch(branch)
    cap = _checked(body, call.clock.now_s(), feeder.cap_kw)
    refuse_doubts(temporary_cap_doubts(body.cap_kw, feeder.cap_kw), insist)
    writes, consequence = await fall_back_until_checked(call, feeder_id, cap.start * INTERVAL_S)
    caps = caps_in(stored, now := cap.announced)
    while cap in caps:  # An id is a hash of its cap, and one that was announced earlier acts the same.
        cap = replace(cap.as_of(NO_END), announced=cap.announced - 1)
    writes.append(Put(keys.caps, encode([*lately_ended(stored, now), *caps, cap])))
    words = _in_words(cap)
    message = f"{feeder_id} is capped at {words}.{consequence}"
    overlapping = (
        c for c in caps if c.branch_id == cap.branch_id and c.start < cap.end and cap.start < c.end
    )
    if lower := [each for each in overlapping if each.cap_kw < cap.cap_kw]:
        message += f" A lower cap still holds: {caps_in_words(lower)}."
    if cap.cap_kw < feeder.lowest_cap_kw:
        message += (
            f" Warning: a cut below the firm cap of {feeder.lowest_cap_kw:g} kW holds only once farms "
            "have heard of it."
        )
    what = AuditEvent(f"capped {feeder_id} at {words}", AuditKind.CAP, _target(feeder_id, cap), cap.cap_kw)
    await call.commit(what._replace(cap_ids=(cap_id(cap),)), *writes)
    return Done(message)


@routes.delete("/api/v1/feeders/{feeder_id}/caps/{id}", role="operator")
async def cancel_cap(call: RequestContext, feeder_id: str, id: str) -> Done:
    """Cancel a temporary cap. The live signal follows at once, and farms' limits with the next round."""
    await named_feeders(call.client, feeder_id)
    key = layout.FeederKeys(feeder_id).caps
    (stored,) = await call.read(key)
    now = int((call.clock.now_s() - MAX_SKEW_S) // INTERVAL_S)  # An owner's clock may lag.
    caps = caps_in(stored, now)
    if not (cap := next((each for each in caps if _shown(each).id == id), None)):
        raise NotFound(f"{feeder_id} has no cap {id}; see `lowmere caps list`")
    words = f"cancelled the cap on {feeder_id} of {_in_words(cap)}"
    what = AuditEvent(words, AuditKind.CAP_CANCELLED, _target(feeder_id, cap), cap.cap_kw)
    caps.remove(cap)
    await call.commit(what, Put(key, encode([*lately_ended(stored, now), *caps])))
    back = " It comes back if the OpenADR server still lists its event." if cap.event_id else ""
    return Done(f"The cap of {_in_words(cap)} is cancelled. Farms' limits rise with the next round.{back}")


def shown_caps(items: list[Item], now: int) -> list[ListedCap]:
    """Every stored cap that has not ended by interval `now`."""
    return [_shown(cap) for cap in caps_in(items, now)]


def _checked(new: NewTemporaryCap, now_s: float, nominal_kw: float) -> TemporaryCap:
    """A cap that is to start by now gets no start, since our clock may be ahead of the true time."""
    start_s = new.start.timestamp() if new.start else now_s
    end_s = new.end.timestamp() if new.end and new.end.year < LAST_YEAR else NO_END * INTERVAL_S
    if new.start and new.start.year == LAST_YEAR:
        raise UserError(f"`start` is {new.start}, but must be before the year {LAST_YEAR}")
    if end_s <= max(start_s, now_s):
        raise UserError(f"`end` is {new.end}, but the cap must end after it starts, and in the future")
    if new.cap_kw >= nominal_kw:
        whose, command = ("branch's", "set-branch") if new.branch_id else ("feeder's", "set-cap")
        raise UserError(
            f"`cap_kw`: found {new.cap_kw:.10g}, but the cap must be below the {whose} {nominal_kw:g} kW; "
            f"or use `lowmere feeders {command}`"
        )
    start, end, now = start_s // INTERVAL_S, math.ceil(end_s / INTERVAL_S), now_s // INTERVAL_S
    announced = int(now) - 1  # An owner's clock may lag.
    first = int(start) if start > now else AT_ONCE
    return TemporaryCap(first, end, new.cap_kw or LEAST_CAP_KW, announced, branch_id=new.branch_id)


def _target(feeder_id: str, cap: TemporaryCap) -> str:
    return f"{feeder_id}/{cap.branch_id}" if cap.branch_id else feeder_id


async def fall_back_until_checked(call: Transaction, feeder_id: str, start_s: float) -> tuple[list[Put], str]:
    """The order that keeps farms to their shares if a lower cap starts before a round can check it.

    Returns it as writes, and as a sentence for the operator. Both are empty if none is needed.
    """
    keys, settings = layout.FeederKeys(feeder_id), await read_settings(call)
    orders = overrides_in(*await call.read(keys.orders))
    now_s = call.clock.now_s()
    # The last round that may have opened without the new cap. Clocks that were ahead can have opened one
    # early, and after a restore some are skipped. No farm goes by one from further in the future.
    blind = settings.round_at(now_s + min(MAX_SKEW_S, settings.round_s / 2))
    tips, gaps = await call.client.read(Get(keys.tip), Get(layout.GAP))
    stored = value_of(tips, Tip, Tip()).round, marker_in(gaps).first_round - 1
    blind = max([blind, *(round for round in stored if not is_in_the_future(round, settings, now_s))])
    if not blind or start_s >= settings.timetable.checked_by(blind + 1):
        return [], ""
    sentence = f" Farms go to their shares now, until round {blind + 1} has been checked against it."
    return [Put(keys.orders, encode(replace(orders, share_through=blind)))], sentence


async def last_cap_ends_s(call: RequestContext, feeder_id: str) -> float:
    """When the last of a feeder's temporary caps ends; 0 if it has none."""
    (stored,) = await call.read(layout.FeederKeys(feeder_id).caps)
    return max((cap.end for cap in caps_in(stored, 0)), default=0) * INTERVAL_S


def caps_in(items: list[Item], now: int) -> list[TemporaryCap]:
    """The stored caps that have not ended by interval `now`."""
    return [cap for cap in value_of(items, tuple[TemporaryCap, ...], ()) if cap.end > now]


def lately_ended(items: list[Item], now: int) -> list[TemporaryCap]:
    """The operator's caps that ended in the day before `now`. They stay stored, in case our clock is fast."""
    return [cap for cap in caps_in(items, now - DAY) if cap.end <= now and not cap.event_id]


def _shown(cap: TemporaryCap) -> ListedCap:
    end = time_at(cap.end) if cap.end < NO_END else None
    return ListedCap(
        cap_id(cap), cap.cap_kw, time_at(cap.as_of(NO_END).start), end, cap.event_id, cap.branch_id
    )


def caps_in_words(caps: Sequence[TemporaryCap]) -> str:
    """The first few of these caps, for the audit log."""
    more = f" and {len(caps) - MOST_IN_WORDS} more" if len(caps) > MOST_IN_WORDS else ""
    return ", ".join(map(_in_words, caps[:MOST_IN_WORDS])) + more


def _in_words(cap: TemporaryCap) -> str:
    shown = _shown(cap)
    until = f"{shown.end:%Y-%m-%d %H:%M} UTC" if shown.end else "further notice"
    event = f" (event {cap.event_id})" if cap.event_id else ""
    branch = f" on branch {cap.branch_id}" if cap.branch_id else ""
    return f"{cap.cap_kw:g} kW{branch} from {shown.start:%Y-%m-%d %H:%M} UTC until {until}{event}"
