"""The cap check of one round (P3): from farms' declarations and their sum to the limits and the evidence.

`constraint.py` has the arithmetic, and docs/cap-check.md the whole. Arrays are by slot.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.history import assumed_demand_kw
from lowmere.core.grid.site import DAY, MAX_AMOUNT, Feeder
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits import alarms
from lowmere.core.limits.bids import with_price
from lowmere.core.limits.constraint import ConstraintCheck, constraints_of
from lowmere.core.limits.envelope import SafetyLimits, fallback_life, share_scale, site_tag
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.limits.summed import LAYOUT, NOBODY, Summed
from lowmere.core.secagg.noise import NOISE_MEAN

DISCHARGE_GAIN = 2.0  # times the excess is asked for, since some batteries are empty


class CheckResult(msgspec.Struct, frozen=True):
    """The evidence for an outcome. Arrays are packed, in kW by slot."""

    reason: str
    checked_peak_kw: float  # the inequality's left side, in the slot with the least to spare
    cap_kw: float  # in that slot
    summed_kw: bytes  # under the fallback allowance; empty without a usable sum
    reserve_kw: bytes  # all the other terms
    alarms: tuple[Alarm, ...]
    award_summed_kw: bytes = b""  # the same two under the awards
    award_reserve_kw: bytes = b""
    over_listing: tuple[str, ...] = ()  # farms that declare more load than their listed connections
    terms: dict[str, bytes] = {}  # `Terms.stored`, under the fallback allowance
    award_terms: dict[str, bytes] = {}
    safety: float = 1.0  # the feeder's, by which the design rise was multiplied
    allowance: bytes = b""  # the fallback allowance
    tightest_slot: int = 0  # that `checked_peak_kw` is in


class CheckDecision(NamedTuple):
    """What a round's check allows. The limits hold whether or not a version may be published."""

    passes: bool
    limit: SafetyLimits
    state: CheckState
    result: CheckResult


def check_round(
    feeder: Feeder,
    state: CheckState,
    outlook: RoundInputs,
    checked: Sequence[str],
    summed_kw: Floats | None,
    noise_kw: float,
) -> CheckDecision:
    """The check, given the sum of the `checked` farms' values, or None if there is none."""
    now, cap_kw = outlook.now, caps_kw(outlook)
    has_grown, state = state.lacks_batteries_of(feeder), state.listing(feeder, set(checked))
    farms = farm_bounds(feeder, state)
    inside = np.isin(farms.site_ids, checked)
    doubt = None if summed_kw is None else alarms.implausible_sum(summed_kw, farms, inside, outlook, noise_kw)
    if summed_kw is not None and inside.any() and not doubt:
        summed, has_sum = Summed(**LAYOUT.unpack(summed_kw)), True
    else:
        summed, has_sum, inside = NOBODY, False, np.zeros_like(inside)

    held = state.held_allowance()
    checks = [
        ConstraintCheck(i, feeder, farms, inside, summed, held) for i in constraints_of(feeder, outlook)
    ]
    allowances, slopes, terms = zip(*(each.fallback(has_grown) for each in checks), strict=True)
    allowance = np.min(allowances, axis=0)
    headrooms, award_terms = zip(*(each.headroom(allowance) for each in checks), strict=True)
    headroom = np.min(headrooms, axis=0)
    state = replace(state.issuing(now, allowance), sold_kw=pack(headroom * farms.battery_kwh.sum()))
    cleared, left_out = b"", []
    if has_sum:
        steps, award_terms = zip(*(each.sale(allowance, now) for each in checks), strict=True)
        step = np.max(steps, axis=0)
        cleared, state = pack(step), replace(state, usual_price=with_price(state.usual_price, step, now))
        left_out = [site_tag(farms.site_ids[i]) for i in np.flatnonzero(~inside & (farms.battery_kwh > 0))]

    # Only load that farms have measured can page anyone, or ask for discharge.
    sites = feeder.installed_sites
    assumed_kw = sum(assumed_demand_kw(sites[i]) for i in np.flatnonzero(inside & farms.is_unheard))
    load_kw = summed.load_kw - assumed_kw - has_sum * NOISE_MEAN * noise_kw
    has_ceiling = feeder.guard == "declared" and not feeder.has_two_meters
    limit = SafetyLimits(
        issued=now,
        nominal_cap_kw=float(outlook.nominal_cap_kw),
        firm_cap_kw=float(feeder.lowest_cap_kw),
        share_scale=pack(share_scale(outlook)),
        fallback_allowance=pack(allowance),
        fallback_slope=pack(np.max(slopes, axis=0).clip(max=MAX_AMOUNT)),
        fallback_life=fallback_life(now, outlook, feeder.lowest_cap_kw),
        headroom=pack(headroom),
        cleared=cleared,
        left_out=np.array(left_out, "<u4").tobytes(),
        ceiling_kw=farm_bounds(feeder, state).guard_kw if has_ceiling else None,
        usual_price=state.usual_price,
        required_discharge=pack((DISCHARGE_GAIN * (load_kw - cap_kw) / load_kw.clip(1e-9)).clip(0, 1)),
    )

    result = _result(terms[0], award_terms[0], cap_kw)
    if has_sum:
        raised = alarms.overloads(load_kw, checks[0].load_alone, cap_kw, noise_kw)
        raised += alarms.overstated_peaks(summed, farms, inside)
    else:
        raised = ((doubt,) if doubt else ()) + alarms.without_a_sum(checks[0].load_alone, outlook)
        result = replace(result, reason=doubt.text if doubt else "no secure sum", summed_kw=b"")
    result = replace(
        result,
        alarms=raised + alarms.beyond_connections(farms),
        over_listing=tuple(farms.site_ids[i] for i in np.flatnonzero(farms.beyond_kw)),
        safety=feeder.safety,
        allowance=limit.fallback_allowance,
    )
    return CheckDecision(has_sum and result.checked_peak_kw <= result.cap_kw, limit, state, result)


def after_gap(feeder: Feeder, state: CheckState, now: int) -> CheckState:
    """The state once the store has lost outcomes: absent farms may then hold any fallback allowance."""
    kwh = sum(site.battery.kwh for site in feeder.installed_sites)
    return state.issuing(now, np.full(DAY, feeder.lowest_cap_kw / max(kwh, 1.0)))


def _result(fallback: Terms, awards: Terms, cap_kw: Floats) -> CheckResult:
    total_kw = np.maximum(fallback.total_kw, awards.total_kw)
    slot = int((total_kw - cap_kw).argmax())
    peak_kw, slot_cap_kw = float(total_kw[slot]), float(cap_kw[slot])
    # Never "under the cap": this is a forecast, and only a measurement can say that.
    side = "passed the check on last week's load" if peak_kw <= slot_cap_kw else "forecast over the cap"
    return CheckResult(
        reason=f"{side}: {peak_kw:.0f} of {slot_cap_kw:.0f} kW at {alarms.slot_in_words(slot)}",
        checked_peak_kw=peak_kw,
        cap_kw=slot_cap_kw,
        summed_kw=pack(fallback.summed_kw),
        reserve_kw=pack(fallback.total_kw - fallback.summed_kw),
        alarms=(),
        award_summed_kw=pack(awards.summed_kw),
        award_reserve_kw=pack(awards.total_kw - awards.summed_kw),
        terms=fallback.stored(),
        award_terms=awards.stored(),
        tightest_slot=slot,
    )
