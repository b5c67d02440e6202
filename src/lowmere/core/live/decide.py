"""One tick's decision: the constraints and the loop's record go in, and the signals come out.

    1. Each constraint is measured by its source, and its regulator gives a cut, an increment and a discharge.
    2. Farms get the tightest decision of the import caps above them, so each needs only one grant.
    3. An export cap is steered in the same way, after reserving for the charging that step 2 ends.
    4. Curtailment raises the import, so it is limited to what each import cap above a farm has room for.

It does no I/O and reads no clock. It changes nothing but that record.
"""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.time import INTERVAL_S, MAX_SKEW_S
from lowmere.core.limits.overrun import PROMPT_S, overrun_reserve_kw, slow_reserve_kw
from lowmere.core.live.constraint import Constraint, slot_at
from lowmere.core.live.export import Exporters, ExportLease
from lowmere.core.live.interface import Decision
from lowmere.core.live.means import NOISE_SIGMAS
from lowmere.core.live.meters import METERS_NEEDED, FeederMeters, MeterReading
from lowmere.core.live.record import ConstraintState, LoopState, Sent
from lowmere.core.live.regulator import PERIOD_S, Measurement, aim_kw
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S, SumReading

PAUSE_S = 2 * 3600.0  # after a lapse, if the allowances don't fit; a cut-off farm then keeps its share (P4)
FULL = 0.95  # of the cap: above this the signal may be what holds batteries back, even from their own surplus
LEAST_GAP_S = 2.0  # between signals, while the meters read over the cap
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


class _Section(Struct):
    """The farms whose lowest import cap is this one, and their signal."""

    constraint: Constraint
    own: Sent  # under that cap alone
    farms: Bools
    decision: Decision


def is_signal_due(now_s: float, began_s: float, head: ConstraintState, reading: MeterReading | None) -> bool:
    """With two meters: every PERIOD_S, and sooner while they read over the cap.

    It waits a little for a second meter's reading of the same moment. A cut is followed early only once
    the reading can show it, or if the draw has risen further.
    """
    sent = head.sent
    waited_s = now_s - (sent.at_s if sent else began_s - 0.95 * PERIOD_S)
    if not reading or 0 <= waited_s < LEAST_GAP_S:
        return False
    is_whole = reading.meters >= METERS_NEEDED and reading.newest_s - reading.oldest_s < LEAST_GAP_S
    if not 0 <= waited_s < 0.95 * PERIOD_S + (0.0 if is_whole else LEAST_GAP_S):
        return True
    if not sent or head.log.over_s is None:
        return False
    is_news = not sent.decision.cut or reading.kw > sent.seen.draw_kw + 2 * sent.seen.noise_kw
    is_shown = reading.oldest_s >= sent.at_s + sent.decision.response_s
    return is_shown or (is_news and sent.decision.discharge <= 0)


def decide(tick: Tick, constraints: Sequence[Constraint], state: LoopState) -> list[tuple[Bools, Decision]]:
    """The signals, each with the farms that may be sent it. No farm is in two. Parents must come first."""
    is_steered = np.logical_or.reduce([each.steered_kw > 0 for each in constraints if not each.branch_id])
    signalled = is_steered & tick.connected & ~tick.absent
    sections: dict[str, _Section] = {}
    for constraint in (each for each in constraints if each.side > 0):
        above = sections.get(constraint.parent)
        if above:
            above.farms &= ~constraint.covered
        if constraint.parent and (not above or tick.absent[constraint.members].all()):
            continue
        if own := _steer(tick, constraint, state):
            decision = _tighter_of(above.decision, own.decision) if above else own.decision
            sections[constraint.name] = _Section(constraint, own, signalled & constraint.covered, decision)
    for constraint in constraints:
        if constraint.exporters and sections:
            _add_export_leases(tick, constraint, state, signalled, sections.values())
    return [(each.farms, each.decision) for each in sections.values()]


def _steer(tick: Tick, constraint: Constraint, state: LoopState) -> Sent | None:
    """What one constraint allows by itself, in its own direction; None if it has no fresh reading."""
    now_s, response_s, own = tick.now_s, tick.response_s, state.constraints[constraint.name]
    cap_kw, (ledger, charging) = _cap_to_keep_kw(tick, constraint, own), own.leases_at(now_s, constraint)
    seen = state.source(constraint, tick.is_metered).measure(now_s, constraint, cap_kw, ledger, response_s)
    if not seen:
        return None
    recipients = (tick.connected & ~tick.absent)[constraint.members] & (constraint.steered_kw > 0)
    if tick.is_metered:
        seen = seen._replace(battery_kw=float(constraint.steered_kw @ recipients))
    if tick.charging and constraint.side > 0:  # An absent farm's charging is a guess, and one may be false.
        unsure_kw = constraint.steered_kw @ tick.charging.absent + constraint.steered_kw.max(initial=0)
        seen = seen._replace(load_kw=seen.draw_kw - max(float(tick.charging.total_kw - unsure_kw), 0.0))
    # Add a margin for clock error: assume that the misdated seconds ran at the cap.
    unmeasured_kw_s = min(tick.clock_error_s, MAX_SKEW_S) * cap_kw
    unmeasured_kw_s += gap_excess_kw_s(now_s, constraint, own, tick.is_metered)
    overrun_kw = overrun_reserve_kw(constraint.sums.bounds.battery_kw, constraint.sums.overrun_s, cap_kw)
    overrun_kw += slow_reserve_kw(response_s, cap_kw) if constraint.side > 0 else 0.0
    seen = seen._replace(unmeasured_kw_s=unmeasured_kw_s, reserve_kw=seen.reserve_kw + overrun_kw)
    if constraint.exporters:
        seen = seen._replace(reserve_kw=seen.reserve_kw + charging.ended_kw(seen.taken_s - response_s))
        parts = _regulate_export(tick, constraint.exporters, own, seen, cap_kw)
    else:
        # A first cut is twice the excess, in case farms use only half of the room. A sum may show less.
        charging_kw = 2 * tick.charging.total_kw if tick.charging else math.inf
        sold_kw = min(constraint.sold_kw[slot_at(now_s)], charging_kw)
        if not tick.is_metered and response_s > PROMPT_S:  # Each step would wait for slow batteries.
            seen = seen._replace(is_exact=True)
        parts = own.regulator.decide(now_s, seen, cap_kw, sold_kw, response_s, constraint.steps_ahead(now_s))
    # All farms may lose the signal at once, so they may climb only if the reading has room for all.
    most_kw = min(cap_kw - constraint.allowance_kw[slot_at(now_s)], FULL * cap_kw)
    pause_s = PAUSE_S if seen.draw_kw + seen.reserve_kw > most_kw else 0.0
    age_s = now_s - seen.taken_s + (0.0 if tick.is_metered else LATE_TICKS * TICK_S)
    decision = Decision(*parts, age_s, response_s, pause_s, releases_awards=True)
    if tick.is_metered and not constraint.exporters:
        decision = _with_meter_checks(now_s, decision, state.meters)
    elif tick.is_metered and not state.meters.are_enough:  # One can't show that it reads too little export.
        decision = decision._replace(cut=1.0, increment=0.0)
    ledger.note(now_s, decision.increment, recipients, tick.late_s)
    own.sent = Sent(now_s, decision, seen, cap_kw)
    return own.sent


def _cap_to_keep_kw(tick: Tick, constraint: Constraint, own: ConstraintState) -> float:
    """The lowest cap that may be in force by the time that farms have answered a signal."""
    interval, into_s = divmod(tick.now_s, INTERVAL_S)
    soon_s = tick.now_s + tick.response_s + PERIOD_S + tick.clock_error_s
    stopped_s = soon_s + float(constraint.sums.overrun_s.max(initial=0))  # if their controllers die
    last = own.log.means.intervals.get(int(interval) - 1) if into_s < tick.clock_error_s else None
    times_s = tick.now_s - min(tick.clock_error_s, into_s), tick.now_s, soon_s, stopped_s
    return min(*map(constraint.cap_kw, times_s), last.cap_kw if last else math.inf)


def gap_excess_kw_s(now_s: float, constraint: Constraint, own: ConstraintState, is_metered: bool) -> float:
    """The most by which this interval's unmeasured time has passed the cap. Export lapses to safe shares."""
    unmeasured_s, unwatched_s = own.gaps.as_of(now_s), own.unwatched_s(now_s)
    if constraint.side < 0 or not (unmeasured_s or unwatched_s):
        return 0.0
    worst, cap_kw = constraint.sums.worst_draw(slot_at(now_s)), own.log.caps.in_gaps_kw(now_s, constraint)
    if is_metered:  # Meters read on through a takeover. Both must have lost their past for this.
        worst = worst._replace(surge_kw=worst.lasting_kw)
    return worst.excess_kw_s(unmeasured_s, cap_kw) + max(constraint.sums.peak_kw - cap_kw, 0.0) * unwatched_s


def _with_meter_checks(now_s: float, decision: Decision, meters: FeederMeters) -> Decision:
    """The decision, allowing for the meters' delay, any test of their gain, and how many of them report."""
    check, cut, increment = meters.gain_check, meters.lag.spread(decision.cut), decision.increment
    probed = check.wants_a_cut(now_s, decision.response_s + meters.lag.allowed_s)
    if probed or check.is_probing:
        cut, increment = max(cut, probed), 0.0
    releases = meters.are_enough and not check.withholds_awards
    return decision._replace(cut=cut, increment=increment, releases_awards=releases)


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
    cut, increment, shed = own.regulator.decide(
        tick.now_s, aimed, cap_kw, GROSS * cap_kw, tick.response_s, rating_kw=exporters.rating_kw
    )
    is_over = seen.draw_kw - NOISE_SIGMAS * seen.noise_kw > cap_kw
    if (so_far := own.log.means.intervals.get(interval)) and so_far.covered_s > PERIOD_S:
        noise_kw = seen.noise_kw / math.sqrt(so_far.covered_s / PERIOD_S)
        is_over |= so_far.mean_kw - NOISE_SIGMAS * noise_kw > max(so_far.cap_kw, cap_kw)
    is_expected = own.sheds_in == interval - 1 or exporters.shared_kw > cap_kw
    is_needed = exporters.are_beyond_shares(slot_at(tick.now_s), tick.absent)
    if is_needed or (shed > 0 and (is_expected or is_over)):
        own.sheds_in = interval
    return float(cut), float(increment), float(shed if own.sheds_in == interval else min(shed, 0.0))


def _add_export_leases(
    tick: Tick, constraint: Constraint, state: LoopState, signalled: Bools, sections: Collection[_Section]
) -> None:
    """Steps 3 and 4."""
    now_s, (_, charging) = tick.now_s, state.constraints[constraint.name].leases_at(tick.now_s, constraint)
    if tick.charging:
        charging.note_sum(tick.charging)
    for each in sections:
        cut = 1.0 if tick.is_urgent else each.decision.cut
        charging.note_signal(now_s, each.farms, cut, each.decision.increment)
    own, exporters = _steer(tick, constraint, state), constraint.exporters
    assert own and exporters
    leases = {"": ExportLease(*own.decision[:3])}
    for each in sections:
        seen, cap_kw, above = each.own.seen, each.own.cap_kw, leases[each.constraint.parent]
        if tick.is_metered and (reading := state.meters.reading):
            import_kw = state.dispute.import_kw(now_s, reading, (cap_kw, own.cap_kw), tick.response_s)
            seen = seen._replace(draw_kw=import_kw) if import_kw < reading.kw else seen
        lease = exporters.sparing(above, signalled & each.constraint.members, seen, cap_kw)
        leases[each.constraint.name], each.decision = lease, each.decision._replace(**lease._asdict())
        if lease.export_cut:  # Curtailment would hide a probe's dip from the meters.
            state.meters.gain_check.give_up_test(now_s)
