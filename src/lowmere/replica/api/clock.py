"""Confirming the replicas' clocks, and refusing changes that rest on the time while it is in doubt."""

from datetime import UTC, datetime
from typing import Annotated

from msgspec import Meta, Struct

from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.settings import Settings
from lowmere.replica.api.overrides import FeederSelection, store_orders
from lowmere.replica.api.routes import Done, RequestContext, Routes
from lowmere.replica.coordinator.clock_guard import is_confirmed, is_in_the_future, would_skip_rounds
from lowmere.replica.coordinator.heartbeat import WrongClock
from lowmere.replica.coordinator.status_records.progress import FeederProgress
from lowmere.runtime.clock import duration_in_words
from lowmere.store import layout
from lowmere.store.audit import AuditKind
from lowmere.store.client import Client, Get, under
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import marker_in

routes = Routes()


class ClockConfirmation(Struct, frozen=True, forbid_unknown_fields=True):
    """The time that the operator vouches for."""

    now: Annotated[datetime, Meta(tz=True)]  # by the caller's own clock


@routes.post("/api/v1/confirm-clock", role="operator")
async def confirm_clock(call: RequestContext, body: ClockConfirmation) -> Done:
    """Vouch for the replicas' clocks, so that rounds go on without waiting for farms' clocks to agree."""
    now_s = call.clock.now_s()
    if abs(error_s := now_s - body.now.timestamp()) > MAX_SKEW_S:
        raise WrongClock(
            f"this replica's clock is {duration_in_words(error_s)} {'ahead of' if error_s > 0 else 'behind'} "
            f"yours, and may differ by {MAX_SKEW_S:.0f} s at most; set the wrong one right"
        )
    what = f"confirmed that the time is {datetime.fromtimestamp(now_s, UTC):%Y-%m-%d %H:%M} UTC"
    await store_orders(call, FeederSelection(), what, AuditKind.OTHER, clock_confirmed_s=now_s)
    return Done(f"You have {what}. `lowmere status` shows whether rounds go on.")


async def check_clock_against_rounds(client: Client, now_s: float) -> None:
    """Raises WrongClock if `now_s` is far from every feeder's last round.

    That is so if all replicas' clocks have jumped. A change made then would drop caps and free shares whose
    time is not up. After an outage it lasts until farms' clocks have let a round open.
    """
    spans = Get(layout.SETTINGS), Get(layout.GAP), under(layout.TIPS), under(layout.ORDERS)
    stored, gaps, tips, orders, progresses = await client.read(*spans, under(layout.PROGRESS))
    if not stored or not tips or (gap := marker_in(gaps)).is_restoring:
        return
    settings = decode(stored[0].value, Settings)
    rounds = [decode(tip.value, Tip).round for tip in tips] + [gap.first_round - 1] * (gap.first_round > 1)
    rounds += filter(None, (decode(each.value, FeederProgress).waiting_round for each in progresses))
    if any(is_confirmed(decode(each.value, Overrides).clock_confirmed_s, settings, now_s) for each in orders):
        return
    doubts = is_in_the_future, would_skip_rounds
    if all(any(doubt(round, settings, now_s) for doubt in doubts) for round in rounds):
        distance = duration_in_words(now_s - settings.start_of(max(rounds)))
        raise WrongClock(
            f"this replica's clock is {distance} from the last round; "
            "set it right, or if it is right, run `lowmere confirm-clock`"
        )
