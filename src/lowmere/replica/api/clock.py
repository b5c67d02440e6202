"""Confirming the replicas' clocks, refusing changes while they are in doubt, and skipping rounds."""

import contextlib
from datetime import UTC, datetime
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.settings import Settings
from lowmere.replica.api.feeders import read_settings
from lowmere.replica.api.overrides import FeederSelection, store_orders
from lowmere.replica.api.replicas import offered_list
from lowmere.replica.api.routes import Conflict, Done, RequestContext, Routes
from lowmere.replica.monitoring.each_feeder import by_feeder
from lowmere.replica.owner.status_records.progress import ClockNote, FeederProgress
from lowmere.replica.ownership.clock_guard import is_confirmed, is_in_the_future, would_skip_rounds
from lowmere.replica.ownership.heartbeat import WrongClock
from lowmere.runtime.clock import duration_in_words
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Client, Get, Item, Put, under
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import first_unused_round, marker_in

routes = Routes()
# The operator's word outweighs the farms' until each has had to tell its time again.
TOLD_EVERY_S = 600.0  # at most, in its pings
FRESH_S = TOLD_EVERY_S + 2 * MAX_SKEW_S
_ADVICE = "set it right, or if it is right, run `lowmere confirm-clock`"


class ClockConfirmation(Struct, frozen=True, forbid_unknown_fields=True):
    """The time that the operator vouches for."""

    now: Annotated[datetime, Meta(tz=True)]  # by the caller's own clock


class RoundsUsed(Struct, frozen=True):
    """The timetable, and the highest round that any feeder or restore has used."""

    epoch_s: float
    round_s: float
    last_round: int


class RoundSkip(Struct, frozen=True, forbid_unknown_fields=True):
    """A new timetable, which only the co-op's key can sign."""

    now: Annotated[datetime, Meta(tz=True)]  # by the caller's own clock
    replica_list: str  # the next, in base64


@routes.post("/api/v1/confirm-clock", role="operator")
async def confirm_clock(call: RequestContext, body: ClockConfirmation) -> Done:
    """Vouch for the replicas' clocks, so that rounds go on without waiting for farms' clocks to agree."""
    now_s = _agreed_now_s(call, body.now)
    what = f"confirmed that the time is {datetime.fromtimestamp(now_s, UTC):%Y-%m-%d %H:%M} UTC"
    await store_orders(call, FeederSelection(), what, AuditKind.OTHER, clock_confirmed_s=now_s)
    return Done(f"You have {what}. `lowmere status` shows whether rounds go on.")


@routes.get("/api/v1/skip-rounds", role="viewer")
async def rounds_used(call: RequestContext) -> RoundsUsed:
    """What a new timetable must get past."""
    settings, (gaps,) = await read_settings(call), await call.read(layout.GAP)
    if (gap := marker_in(gaps)).is_restoring:
        raise Conflict("a restore has not finished; wait for it, or run it again")
    (tips,) = await call.client.read(under(layout.TIPS))
    last_round = max([gap.first_round - 1, *(decode(tip.value, Tip).round for tip in tips)])
    return RoundsUsed(settings.epoch_s, settings.round_s, last_round)


@routes.post("/api/v1/skip-rounds", role="operator")
async def skip_rounds(call: RequestContext, body: RoundSkip) -> Done:
    """Go on after a version that a wrong clock published in the future, by raising the rounds' numbers.

    No number is used twice (P1), and none goes back (P4). Every feeder misses up to three rounds.
    """
    now_s, (signed, listed) = _agreed_now_s(call, body.now), offered_list(call, body.replica_list)
    used, kept = await rounds_used(call), call.config.replica_list_cache()
    settings, (gaps,), last = await read_settings(call), await call.read(layout.GAP), kept.refresh()
    moved = replace(settings, epoch_s=listed.timetable(settings.timetable).epoch_s)
    is_next = listed.number > last.number and replace(listed, number=last.number, epochs=last.epochs) == last
    if not (is_next and listed.is_skipped(used.last_round) and moved.round_at(now_s) > used.last_round):
        raise Conflict(
            f"replica list {listed.number} must follow the cluster's, {last.number}, "
            f"and only move the timetable past round {used.last_round}; try again"
        )
    gap = replace(marker_in(gaps), first_round=first_unused_round(moved, now_s))
    what = f"skipped from round {settings.round_at(now_s)} to round {gap.first_round}"
    writes = Put(layout.SETTINGS, encode(moved)), Put(layout.REPLICA_LIST, encode(signed)), *gap.writes()
    await call.commit(AuditEvent(what), *writes)
    kept.offer(signed)
    return Done(f"You have {what}. `lowmere status` shows when rounds go on.")


def _agreed_now_s(call: RequestContext, callers: datetime) -> float:
    now_s = call.clock.now_s()
    if abs(error_s := now_s - callers.timestamp()) > MAX_SKEW_S:
        raise WrongClock(
            f"this replica's clock is {duration_in_words(error_s)} {'ahead of' if error_s > 0 else 'behind'} "
            f"yours, and may differ by {MAX_SKEW_S:.0f} s at most; set the wrong one right"
        )
    return now_s


def _clock_reads(limit: int) -> list[Get]:
    prefixes = layout.TIPS, layout.ORDERS, layout.PROGRESS, layout.CLOCKS
    return [Get(layout.SETTINGS), Get(layout.GAP), *(under(each, limit) for each in prefixes)]


SAMPLE = 4  # feeders
CLOCK_READS = under(layout.DISPUTED_CLOCKS, 1), *_clock_reads(SAMPLE)


async def check_clock_against_rounds(client: Client, now_s: float) -> None:
    """Raises WrongClock if `now_s` is far from every feeder's last round, or if the owners doubt theirs.

    That is so if all replicas' clocks have jumped. A change made then would drop caps and free shares whose
    time is not up. After an outage it lasts until farms' clocks have let a round open.
    """
    disputes, *found = await client.read(*CLOCK_READS)
    if any(len(items) == SAMPLE for items in found):
        # With no dispute anywhere, a few feeders can clear the clock. Only all of them can put it in doubt.
        with contextlib.suppress(WrongClock):
            if not disputes:
                return _judge_clock(now_s, found)
        found = await client.read(*_clock_reads(limit=0))
    return _judge_clock(now_s, found)


def _judge_clock(now_s: float, found: list[list[Item]]) -> None:
    stored, gaps, tips, orders, progresses, clocks = found
    if not stored or not tips or (gap := marker_in(gaps)).is_restoring:
        return
    settings = decode(stored[0].value, Settings)
    rounds = [decode(tip.value, Tip).round for tip in tips] + [gap.first_round - 1] * (gap.first_round > 1)
    feeders = by_feeder(progresses, FeederProgress)
    rounds += filter(None, (each.waiting_round for each in feeders.values()))
    said = {note.is_upheld for each, note in by_feeder(clocks, ClockNote).items() if each in feeders}
    confirmed_s = [decode(each.value, Overrides).clock_confirmed_s for each in orders]
    # Hourly rounds show no error of under two hours, and a confirmation may be from before such a jump.
    is_fresh = any(each is not None and abs(now_s - each) < FRESH_S for each in confirmed_s)
    is_disputed = False in said and True not in said and not is_fresh  # One feeder that agrees is enough.
    if any(is_confirmed(each, settings, now_s) for each in confirmed_s) and not is_disputed:
        return
    doubts = is_in_the_future, would_skip_rounds
    if all(any(doubt(round, settings, now_s) for doubt in doubts) for round in rounds):
        distance = duration_in_words(now_s - settings.start_of(max(rounds)))
        raise WrongClock(f"this replica's clock is {distance} from the last round; {_ADVICE}")
    if is_disputed:
        raise WrongClock(f"this replica's clock differs from most farms'; {_ADVICE}")
    if True not in said and (doubt := min((each.clock_doubt for each in feeders.values()), default="")):
        raise WrongClock(f"{doubt}; {_ADVICE}")
