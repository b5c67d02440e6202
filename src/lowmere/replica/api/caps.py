"""Routes to list, set and cancel temporary caps."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from datetime import UTC, datetime
from functools import cache, partial
from typing import Annotated, NamedTuple

from msgspec import Meta
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import LATER_HORIZON
from lowmere.core.grid.time import CAP_STEP_S, CAP_STEPS, MAX_SKEW_S, NO_END
from lowmere.core.protocol.caps import AT_ONCE, TemporaryCap, usual_cap_kw
from lowmere.core.protocol.codec import encode
from lowmere.errors import UserError
from lowmere.replica.answers.caps import ListedCap
from lowmere.replica.api import new_caps
from lowmere.replica.api.cap_holders import NOT_JOINED, holders_of, read_unable
from lowmere.replica.api.feeders import chosen, for_feeders, named_feeders, read_settings, roster_and_caps
from lowmere.replica.api.login import NAMED_FEEDERS, name_among
from lowmere.replica.api.new_caps import NewTemporaryCap
from lowmere.replica.api.routes import (
    Done,
    NotFound,
    RequestContext,
    Routes,
    Transaction,
    refuse_doubts,
)
from lowmere.replica.ownership.clock_guard import is_in_the_future
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, cap_id
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Get, Item, Put, value_of
from lowmere.store.feeder_log import Tip, overrides_in
from lowmere.store.recovery_marker import marker_in
from lowmere.store.upgrade import is_upgraded

routes = Routes(use_the_clock=True)
MOST_IN_WORDS, MOST_PERIODS_IN_WORDS = 3, 24
SHORTEST_ID = 6  # digits that may stand for a cap's id, if no other begins with them
MOST_STORED = 5000  # caps and periods of schedules, on one feeder


@routes.get("/api/v1/feeders/{feeder_id}/caps", role="viewer", for_networks=True)
async def list_caps(call: RequestContext, feeder_id: str) -> list[ListedCap]:
    """The temporary caps that are in force or to come. Where they overlap, the lowest holds."""
    await refuse_if_outvoted(call.client)
    await named_feeders(call.client, feeder_id)
    feeder, stored = await roster_and_caps(call, feeder_id)
    step = int(call.clock.now_s() // CAP_STEP_S)
    now = step // CAP_STEPS
    caps = (cap for cap in caps_in(stored, now) if cap.steps.stop > step)
    # An event's limit is stored even if it is over the usual cap, in case that is raised.
    caps = (cap for cap in caps if not cap.event_id or _may_bind(cap, feeder))
    listed = list(map(_shown, caps))  # Even one that was set after `now`, since our clock may be slow.
    holders = cache(partial(holders_of, feeder, unable=await read_unable(call.client, feeder, now)))
    return [
        replace(cap, unheld=holders(cap.branch_id, cap.site_id).why_unheld(cap.direction, cap.cap_kw))
        for cap in listed
    ]


def _may_bind(cap: TemporaryCap, feeder: Feeder) -> bool:
    return bool(cap.branch_id or cap.site_id) or cap.cap_kw < usual_cap_kw(feeder, *cap.target)


@routes.post("/api/v1/feeders/{feeder_id}/caps", role="operator", for_networks=True)
async def add_cap(call: RequestContext, feeder_id: str, body: NewTemporaryCap, insist: bool = False) -> Done:
    """Set or schedule a lower cap. Its times are widened to steps of 5 minutes.

    The live signal and farms' shares go by it from its start. While a cap on summed import is under what
    their last round checked, farms keep to their shares.
    """
    await named_feeders(call.client, feeder_id)
    return await _store(call, {feeder_id: await _added(call, feeder_id, [body], insist)})


@routes.post("/api/v1/feeders/{feeder_id}/caps/load", role="operator", for_networks=True)
async def load_caps(
    call: RequestContext,
    feeder_id: str,
    body: list[NewTemporaryCap],
    insist: bool = False,
    dry_run: bool = False,
) -> Done:
    """Set several caps, all or none. Those that have ended, or that are set already, are passed over."""
    await named_feeders(call.client, feeder_id)
    return await _store(call, {feeder_id: await _loaded(call, feeder_id, body, insist)}, dry_run)


@routes.post("/api/v1/caps/load", role="operator", for_networks=True)
async def load_on_several_feeders(
    call: RequestContext,
    body: Annotated[dict[str, list[NewTemporaryCap]], Meta(min_length=1)],
    insist: bool = False,
    dry_run: bool = False,
) -> Done:
    """Load several feeders' caps, all or none."""
    call.request[NAMED_FEEDERS] = tuple(body)
    name_among((await call.client.read(Get(layout.OPERATORS)))[0], call.request, "operator")
    sizes = await named_feeders(call.client, None)

    async def loaded(call: RequestContext, feeder_id: str) -> _NewCaps:
        try:
            chosen(sizes, feeder_id)
            return await _loaded(call, feeder_id, body[feeder_id], insist)
        except UserError as error:
            raise type(error)(f"feeder {feeder_id[:80]}: {error}") from None

    return await _store(
        call, await for_feeders(call, {name: sizes.get(name, 0) for name in body}, loaded), dry_run
    )


class _NewCaps(NamedTuple):
    """A checked change to one feeder's caps."""

    message: str
    new: Sequence[TemporaryCap] = ()
    writes: Sequence[Put] = ()


async def _store(call: RequestContext, by_feeder: dict[str, _NewCaps], is_dry_run: bool = False) -> Done:
    if not is_dry_run and (writes := [write for each in by_feeder.values() for write in each.writes]):
        await call.commit(_event(by_feeder), *writes)
    return Done("\n".join(each.message for each in by_feeder.values()))


def _event(by_feeder: dict[str, _NewCaps]) -> AuditEvent:
    if not (capped := {feeder_id: each.new for feeder_id, each in by_feeder.items() if each.new}):
        return AuditEvent(f"loaded caps that were set already, on {', '.join(by_feeder)}")
    (feeder_id, *others), new = capped, [cap for own in capped.values() for cap in own]
    return AuditEvent(
        "; ".join(f"capped {name} at {caps_in_words(own)}" for name, own in capped.items()),
        AuditKind.CAP,
        "" if others else _target(feeder_id, new[0]) if len(new) == 1 else feeder_id,
        min(cap.cap_kw for cap in new),
        tuple(map(cap_id, new)),
    )


async def _loaded(
    call: RequestContext, feeder_id: str, asked: Sequence[NewTemporaryCap], insist: bool
) -> _NewCaps:
    coming = [each for each in asked if not each.end or each.end.timestamp() > call.clock.now_s()]
    if not coming:
        return _NewCaps(f"All the caps for {feeder_id} have ended, so none is set.")
    done, ended = await _added(call, feeder_id, coming, insist, is_load=True), len(asked) - len(coming)
    return done._replace(message=f"{done.message} Passed over {ended:,} that had ended.") if ended else done


async def _added(
    call: RequestContext,
    feeder_id: str,
    asked: Sequence[NewTemporaryCap],
    insist: bool,
    is_load: bool = False,
) -> _NewCaps:
    keys, timezone = layout.FeederKeys(feeder_id), (await read_settings(call)).timezone
    (feeder, stored), now_s = await roster_and_caps(call, feeder_id), call.clock.now_s()
    _refuse_too_many(sum(len(each.caps_kw) for each in asked))
    new = [new_caps.checked(each, feeder, now_s, timezone) for each in asked]
    if await is_upgraded(call.client):  # 0.7.0 would drop that field, and so change the cap's id.
        new = [replace(cap, set_s=int(now_s)) if cap.start == AT_ONCE else cap for cap in new]
    unable = {}
    if any(cap.schedule or not cap.is_checked_by_rounds for cap in new):
        unable = await read_unable(call.client, feeder, new[0].announced)
        unable = {name: each for name, each in unable.items() if each != NOT_JOINED}  # It may be set ahead.
    refuse_doubts((doubt for each in asked for doubt in new_caps.doubts(each, feeder, unable)), insist)

    before = caps_in(stored, now := new[0].announced)
    if is_load:
        schedules = Counter(cap.target for cap in before if cap.schedule)  # A restore can leave two.
        known = {_as_asked(cap, now_s) for cap in before if not cap.schedule or schedules[cap.target] == 1}
        if not (new := [cap for cap in dict.fromkeys(new) if _as_asked(cap, now_s) not in known]):
            # They are written all the same, so that a cancellation that was held up can't land after this.
            return _NewCaps(f"{feeder_id} has these caps already.", (), [Put(keys.caps, stored[0].value)])
    scheduled = {cap.target for cap in new if cap.schedule}
    replaced = [cap for cap in before if cap.schedule and cap.target in scheduled]
    kept = [cap for cap in before if cap not in replaced]
    new = [_with_an_id_of_its_own(cap, set(kept)) for cap in new[:1]] + new[1:]
    _refuse_too_many(
        sum(len(cap.schedule.periods) if cap.schedule else 1 for cap in kept + new if not cap.event_id)
    )

    words, consequence = caps_in_words(new), ""
    if blind := await _last_blind_round(call, feeder_id, _first_cut_s(new, feeder, now + 1)):
        consequence = (
            f" Until round {blind + 1} has been checked against it, farms go to their shares whenever it is "
            "under the cap that was last checked."
        )
    message = f"{feeder_id} is capped at {words}.{consequence}{_remarks(new, kept, feeder)}"
    message += f" That replaces {caps_in_words(replaced)}." if replaced else ""
    message += "".join(map(_schedule_in_words, new[:MOST_IN_WORDS]))
    return _NewCaps(message, new, [Put(keys.caps, encode([*lately_ended(stored, now), *kept, *new]))])


def _refuse_too_many(count: int) -> None:
    if count > MOST_STORED:
        raise UserError(f"a feeder may have {MOST_STORED:,} caps and rows of schedules, and not {count:,}")


def _as_asked(cap: TemporaryCap, now_s: float) -> TemporaryCap:
    """The cap, without what depends on when it was set."""
    if cap.steps.start * CAP_STEP_S <= now_s:
        cap = replace(cap, start=AT_ONCE, skipped_steps=0)
    return replace(cap, announced=0, set_s=0)


def _with_an_id_of_its_own(cap: TemporaryCap, others: Collection[TemporaryCap]) -> TemporaryCap:
    """An id is a hash of its cap, and one that was announced earlier acts the same."""
    while cap in others:
        cap = replace(cap.as_of(NO_END), announced=cap.announced - 1)
    return cap


def _first_cut_s(caps: Sequence[TemporaryCap], feeder: Feeder, now: int) -> float:
    """When the first of these caps on summed import begins."""
    summed = (cap for cap in caps if cap.is_checked_by_rounds and cap.branch_id in ("", *feeder.tree.summed))
    spans = (span for cap in summed for span in cap.spans(now, now + LATER_HORIZON))
    return min((int(start) * INTERVAL_S for start, _, _ in spans), default=math.inf)


def _overlap(one: range, other: range) -> bool:
    return one.start < other.stop and other.start < one.stop


def _remarks(new: Sequence[TemporaryCap], kept: Sequence[TemporaryCap], feeder: Feeder) -> str:
    """Sentences on what else binds, and on what farms must hear first."""
    text, cap = "", new[0]
    overlapping = (c for c in kept if c.target == cap.target and _overlap(c.steps, cap.steps))
    if len(new) == 1 and (lower := [each for each in overlapping if each.cap_kw < cap.cap_kw]):
        text += f" A lower cap still holds: {caps_in_words(lower)}."
    firm_kw = {each.branch_id: feeder.on_branch(each).lowest_cap_kw for each in feeder.branches}
    firm_kw[""] = feeder.lowest_cap_kw
    if deep := [each for each in new if each.is_checked_by_rounds and each.cap_kw < firm_kw[each.branch_id]]:
        text += (
            f" Warning: a cut below the firm cap of {firm_kw[deep[0].branch_id]:g} kW holds only once farms "
            "have heard of it."
        )
    if not all(each.is_checked_by_rounds for each in new):
        text += " A farm that is cut off now keeps to it once it is back."
    return text


@routes.delete("/api/v1/feeders/{feeder_id}/caps/{id}", role="operator", for_networks=True)
async def cancel_cap(call: RequestContext, feeder_id: str, id: str) -> Done:
    """Cancel a temporary cap. The live signal follows at once, and farms' limits with the next round."""
    await named_feeders(call.client, feeder_id)
    key = layout.FeederKeys(feeder_id).caps
    (stored,) = await call.read(key)
    now = int((call.clock.now_s() - MAX_SKEW_S) // INTERVAL_S)  # An owner's clock may lag.
    caps = caps_in(stored, now)
    found = {name: each for each in caps if (name := cap_id(each)).startswith(id) and len(id) >= SHORTEST_ID}
    if not found:
        raise NotFound(f"{feeder_id} has no cap {id}; see `lowmere caps list`")
    if len(found) > 1:
        raise UserError(f"{id} begins the ids of {len(found)} caps: {', '.join(found)}; give the whole id")
    (cap,) = found.values()
    words = f"cancelled the cap on {feeder_id} of {_in_words(cap)}"
    what = AuditEvent(words, AuditKind.CAP_CANCELLED, _target(feeder_id, cap), cap.cap_kw)
    caps.remove(cap)
    await call.commit(what, Put(key, encode([*lately_ended(stored, now), *caps])))
    back = " It comes back if the OpenADR server still lists its event." if cap.event_id else ""
    return Done(f"The cap of {_in_words(cap)} is cancelled. Farms' limits rise with the next round.{back}")


def shown_caps(items: list[Item], now: int) -> list[ListedCap]:
    """Every stored cap that has not ended by interval `now`."""
    return [_shown(cap) for cap in caps_in(items, now)]


def _target(feeder_id: str, cap: TemporaryCap) -> str:
    return "/".join(filter(None, (feeder_id, cap.branch_id, cap.site_id)))


async def fall_back_until_checked(call: Transaction, feeder_id: str) -> tuple[list[Put], str]:
    """The order that keeps farms to their shares until a round has checked a roster that is tighter.

    Returns it as writes, and as a sentence for the operator. Both are empty if none is needed.
    """
    key = layout.FeederKeys(feeder_id).orders
    orders = overrides_in(*await call.read(key))
    if not (blind := await _last_blind_round(call, feeder_id, call.clock.now_s())):
        return [], ""
    sentence = f" Farms go to their shares now, until round {blind + 1} has been checked against it."
    return [Put(key, encode(replace(orders, share_through=blind)))], sentence


async def _last_blind_round(call: Transaction, feeder_id: str, start_s: float) -> int:
    """The last round that can't know of a cap that starts then; 0 if the next can check it in time."""
    keys, settings, now_s = layout.FeederKeys(feeder_id), await read_settings(call), call.clock.now_s()
    # The last round that may have opened without the new cap. Clocks that were ahead can have opened one
    # early, and after a restore some are skipped. No farm goes by one from further in the future.
    blind = settings.round_at(now_s + min(MAX_SKEW_S, settings.round_s / 2))
    tips, gaps = await call.client.read(Get(keys.tip), Get(layout.GAP))
    stored = value_of(tips, Tip, Tip()).round, marker_in(gaps).first_round - 1
    blind = max([blind, *(round for round in stored if not is_in_the_future(round, settings, now_s))])
    return blind if start_s < settings.timetable.checked_by(blind + 1) else 0


def caps_in(items: list[Item], now: int) -> list[TemporaryCap]:
    """The stored caps that have not ended by interval `now`."""
    return [cap for cap in value_of(items, tuple[TemporaryCap, ...], ()) if cap.end > now]


def lately_ended(items: list[Item], now: int) -> list[TemporaryCap]:
    """The operator's caps that ended in the day before `now`. They stay stored, in case our clock is fast."""
    return [cap for cap in caps_in(items, now - DAY) if cap.end <= now and not cap.event_id]


def _shown(cap: TemporaryCap) -> ListedCap:
    steps, target = cap.as_of(NO_END).steps, (cap.branch_id, cap.site_id, cap.direction)
    start = datetime.fromtimestamp(cap.set_s or steps.start * CAP_STEP_S, UTC)
    end = datetime.fromtimestamp(steps.stop * CAP_STEP_S, UTC) if cap.end < NO_END else None
    return ListedCap(cap_id(cap), cap.cap_kw, start, end, cap.event_id, *target, cap.schedule, cap.steps_kw)


def caps_in_words(caps: Sequence[TemporaryCap]) -> str:
    """The first few of these caps, for the audit log."""
    more = f" and {len(caps) - MOST_IN_WORDS} more" if len(caps) > MOST_IN_WORDS else ""
    return ", ".join(map(_in_words, caps[:MOST_IN_WORDS])) + more


def _schedule_in_words(cap: TemporaryCap) -> str:
    """A line for each of a schedule's first periods, so that the operator sees what was understood."""
    periods = cap.schedule.periods if cap.schedule else ()
    lines = [f"{each.cap_kw:g} kW {each.in_words()}" for each in periods[:MOST_PERIODS_IN_WORDS]]
    lines += [f"and {len(periods) - len(lines):,} more"] * (len(periods) > len(lines))
    target = " ".join(filter(None, (cap.branch_id, cap.site_id, cap.direction)))
    return "".join(f"\n  {target}: {each}" for each in lines)


def _in_words(cap: TemporaryCap) -> str:
    shown = _shown(cap)
    until = f"{shown.end:%Y-%m-%d %H:%M} UTC" if shown.end else "further notice"
    event = f" (event {cap.event_id})" if cap.event_id else ""
    figure = f"{cap.cap_kw:g} kW" + " of export" * (cap.direction == "export")
    if cap.branch_id or cap.site_id:
        figure += f" on branch {cap.branch_id}" if cap.branch_id else f" on site {cap.site_id}"
    if cap.schedule:
        figure += f" or more, by a schedule in {cap.schedule.timezone} time,"
    if cap.steps_kw:
        figure += " or more, in steps of 5 minutes,"
    return f"{figure} from {shown.start:%Y-%m-%d %H:%M} UTC until {until}{event}"
