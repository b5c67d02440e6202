"""One tick's decision: the constraints, the loop's record and its leases go in, and the signals come out.

    1. Each constraint is measured by its source, and its regulator gives a cut, an increment and a discharge.
    2. Farms get the tightest decision of the import caps above them, so each needs only one grant.
    3. An export cap is steered in the same way, after reserving for the charging that step 2 ends.
    4. Curtailment raises the import, so it is limited to what each import cap above a farm has room for.

It does no I/O and reads no clock. It changes only the record and the leases that it is given.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.time import INTERVAL_S, MAX_SKEW_S
from lowmere.core.live.constraint import Constraint, slot_at
from lowmere.core.live.export import Exporters, Lease
from lowmere.core.live.interface import Decision
from lowmere.core.live.leases import Leases, Sent
from lowmere.core.live.means import NOISE_SIGMAS
from lowmere.core.live.meters import METERS_NEEDED, FeederMeters
from lowmere.core.live.regulator import PERIOD_S, Measurement, aim_kw
from lowmere.core.live.state import ConstraintState, LoopState
from lowmere.core.live.status import IMPORT
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S, SumReading

PAUSE_S = 2 * 3600.0  # after a lapse, if the allowances don't fit; a cut-off farm then keeps its share (P4)
FULL = 0.95  # of the cap: above this the signal may be what holds batteries back, even from their own surplus
GROSS = 2.0  # times an export cap: the export that a first cut is sized for, since neighbours use some of it


class Tick(NamedTuple):
    """The moment of a decision. Arrays are by installed farm."""

    now_s: float
    connected: Bools
    absent: Bools  # from the sum of draws. Such a farm is sent no signal.
    is_metered: bool
    charging: SumReading | None  # beside two meters: a fresh sum of the batteries' charging
    response_s: float  # that the loop allows for
    late_s: float  # by which the slowest battery is slower still
    clock_error_s: float
    is_urgent: bool  # An order is ending all charging.


def decide(
    tick: Tick, constraints: Sequence[Constraint], state: LoopState, leases: Leases
) -> list[tuple[Bools, Decision]]:
    """The signals, each with the farms that may be sent it. No farm is in two. Parents must come first."""
    imports = [each for each in constraints if not each.exporters]
    is_steered = constraints[0].steered_kw > 0
    for constraint in constraints[len(imports) :]:
        is_steered |= constraint.steered_kw > 0
    signalled = is_steered & tick.connected & ~tick.absent

    farms: dict[str, Bools] = {}  # by the lowest constraint that they are under
    decisions: dict[str, Decision] = {}
    for constraint in imports:
        name, parent = constraint.name, constraint.parent
        farms[name] = signalled & constraint.members
        if parent:
            farms[parent] &= ~constraint.members
            if parent not in decisions or tick.is_urgent or tick.absent[constraint.members].all():
                continue
        if own := _steer(tick, constraint, state, leases):
            decisions[name] = _tighter_of(decisions[parent], own) if parent else own

    for constraint in constraints[len(imports) :] if decisions else ():
        if tick.charging:
            leases.charging.note_sum(tick.charging)
        for name, each in decisions.items():
            leases.charging.note_signal(
                tick.now_s, farms[name], 1.0 if tick.is_urgent else each.cut, each.increment
            )
        own, exporters = _steer(tick, constraint, state, leases), constraint.exporters
        assert own and exporters
        curtailed = signalled & (constraint.steered_kw > 0)
        lease = _spared_at_the_head(tick, Lease(*own[:3]), curtailed, constraint, state, leases)
        for name, each in decisions.items():
            sent = leases.sent[name]
            spared = (
                lease if name == IMPORT else exporters.sparing(lease, farms[name], sent.seen, sent.cap_kw)
            )
            decisions[name] = each._replace(**spared._asdict())
    return [(farms[name], decision) for name, decision in decisions.items()]


def _steer(tick: Tick, constraint: Constraint, state: LoopState, leases: Leases) -> Decision | None:
    """What one constraint allows by itself, in its own direction; None if it has no fresh reading."""
    now_s, response_s, own = tick.now_s, tick.response_s, state.constraints[constraint.name]
    cap_kw, ledger = _cap_to_keep_kw(tick, constraint, own), leases.ledger(now_s, constraint)
    seen = state.source(constraint, tick.is_metered).measure(now_s, constraint, cap_kw, ledger, response_s)
    if not seen:
        return None
    recipients = (tick.connected & ~tick.absent)[constraint.members] & (constraint.steered_kw > 0)
    # Add a margin for clock error: assume that the misdated seconds ran at the cap.
    unmeasured_kw_s = min(tick.clock_error_s, MAX_SKEW_S) * cap_kw
    unmeasured_kw_s += gap_excess_kw_s(now_s, constraint, cap_kw, state, tick.is_metered)
    seen = seen._replace(unmeasured_kw_s=unmeasured_kw_s)
    if constraint.exporters:
        seen = seen._replace(reserve_kw=seen.reserve_kw + leases.charging.ended_kw(seen.taken_s - response_s))
        parts = _regulate_export(tick, constraint.exporters, own, seen, cap_kw)
    else:
        if tick.is_metered:
            seen = seen._replace(battery_kw=float(constraint.steered_kw @ recipients))
        # A first cut is twice the excess, in case farms use only half of the room. A sum may show less.
        charging_kw = 2 * tick.charging.total_kw if tick.charging else math.inf
        sold_kw = min(constraint.sold_kw[slot_at(now_s)], charging_kw)
        parts = own.regulator.decide(now_s, seen, cap_kw, sold_kw, response_s)
    # All farms may lose the signal at once, so they may climb only if the reading has room for all.
    most_kw = min(cap_kw - constraint.allowance_kw[slot_at(now_s)], FULL * cap_kw)
    pause_s = PAUSE_S if seen.draw_kw + seen.reserve_kw > most_kw else 0.0
    age_s = now_s - seen.taken_s + (0.0 if tick.is_metered else LATE_TICKS * TICK_S)
    decision = Decision(*parts, age_s, response_s, pause_s, releases_awards=True)
    if tick.is_metered and not constraint.exporters:
        decision = _with_meter_checks(now_s, decision, state.meters)
    ledger.note(now_s, decision.increment, recipients, 0.0 if constraint.exporters else tick.late_s)
    leases.sent[constraint.name] = Sent(now_s, decision, seen, cap_kw)
    return decision


def _cap_to_keep_kw(tick: Tick, constraint: Constraint, own: ConstraintState) -> float:
    """The lowest cap that may be in force by the time that farms have answered a signal."""
    interval, into_s = divmod(tick.now_s, INTERVAL_S)
    soon_s = tick.now_s + tick.response_s + PERIOD_S + tick.clock_error_s
    last = own.log.means.intervals.get(int(interval) - 1) if into_s < tick.clock_error_s else None
    return min(constraint.cap_kw(tick.now_s), constraint.cap_kw(soon_s), last.cap_kw if last else math.inf)


def gap_excess_kw_s(
    now_s: float, constraint: Constraint, cap_kw: float, state: LoopState, is_metered: bool
) -> float:
    """The most by which this interval's unmeasured time has passed an import cap."""
    recall = state.sums[constraint.branch_id].recall
    if constraint.exporters or not (unmeasured_s := recall.unmeasured_s(now_s)):
        return 0.0
    worst = constraint.sums.worst_draw(slot_at(now_s))
    if is_metered:  # Meters read on through a takeover. Both must have lost their past for this.
        worst = worst._replace(surge_kw=worst.lasting_kw)
        if recall.have_two_answered:  # Both were down at once: limit L3 in docs/limits.md.
            return 0.0
    return worst.excess_kw_s(unmeasured_s, cap_kw)


def _with_meter_checks(now_s: float, decision: Decision, meters: FeederMeters) -> Decision:
    """The decision, allowing for the meters' delay, any test of their gain, and how many of them report."""
    check, cut, increment = meters.gain_check, meters.lag.spread(decision.cut), decision.increment
    probed = check.wants_a_cut(now_s, decision.response_s + meters.lag.allowed_s)
    if probed or check.is_probing:
        cut, increment = max(cut, probed), 0.0
    are_two = bool(meters.reading and meters.reading.meters >= METERS_NEEDED)
    return decision._replace(
        cut=cut, increment=increment, releases_awards=are_two and not check.withholds_awards
    )


def _tighter_of(above: Decision, own: Decision) -> Decision:
    """The decision whose grant is within both. A grant only falls as any of these figures gets stricter."""
    return above._replace(
        cut=max(above.cut, own.cut),
        increment=min(above.increment, own.increment),
        discharge=max(above.discharge, own.discharge),
        pause_s=max(above.pause_s, own.pause_s),
    )


def _regulate_export(
    tick: Tick, exporters: Exporters, own: ConstraintState, seen: Measurement, cap_kw: float
) -> tuple[float, float, float]:
    """The regulator's figures. Farms go under their shares only once those have failed to hold the cap."""
    # Steps in load go by the feeder's size, however small its export cap. So must the margin for them.
    larger_kw, interval = exporters.rating_kw - cap_kw, int(tick.now_s // INTERVAL_S)
    aimed = seen._replace(draw_kw=seen.draw_kw + larger_kw - aim_kw(larger_kw, 0.0, tick.response_s))
    cut, increment, shed = own.regulator.decide(tick.now_s, aimed, cap_kw, GROSS * cap_kw, tick.response_s)
    is_over = seen.draw_kw - NOISE_SIGMAS * seen.noise_kw > cap_kw
    if (so_far := own.log.means.intervals.get(interval)) and so_far.covered_s > PERIOD_S:
        noise_kw = seen.noise_kw / math.sqrt(so_far.covered_s / PERIOD_S)
        is_over |= so_far.mean_kw - NOISE_SIGMAS * noise_kw > max(so_far.cap_kw, cap_kw)
    is_expected = own.sheds_in == interval - 1 or exporters.shared_kw > cap_kw
    if (shed > 0 and (is_expected or is_over)) or exporters.are_beyond_shares(
        slot_at(tick.now_s), tick.absent
    ):
        own.sheds_in = interval
    return float(cut), float(increment), float(shed if own.sheds_in == interval else min(shed, 0.0))


def _spared_at_the_head(
    tick: Tick, lease: Lease, farms: Bools, constraint: Constraint, state: LoopState, leases: Leases
) -> Lease:
    """The lease within the feeder's import cap. Two meters may dispute whether the feeder imports at all."""
    assert constraint.exporters
    _, _, imported, cap_kw = leases.sent[IMPORT]
    if tick.is_metered and (reading := state.meters.reading):
        caps_kw = cap_kw, leases.sent[constraint.name].cap_kw
        if (import_kw := state.dispute.import_kw(tick.now_s, reading, caps_kw, tick.response_s)) < reading.kw:
            imported = imported._replace(draw_kw=import_kw)
    lease = constraint.exporters.sparing(lease, farms, imported, cap_kw)
    if lease.export_cut:  # Curtailment would hide a probe's dip from the meters.
        state.meters.gain_check.give_up_test(tick.now_s)
    return lease
