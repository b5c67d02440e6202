"""Computes the safety limits of each outcome: allowance, fallback allowance and required discharge.

A cut-off farm can't hear of a temporary cap, so its fallback is fitted under a cap that may yet come:

    firm cap = min(FIRM * nominal cap, any cap already announced)

A limit lives for a day, which is as far as an outlook sees. Arrays are per slot.
"""

import numpy as np

from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.grid.tariff import RoundInputs, caps_kw
from lowmere.limits.envelope import SafetyLimits
from lowmere.limits.fleet_bounds import Group
from lowmere.limits.margins import shifted
from lowmere.limits.reserve import over_listing_kw, unchecked_load_kw
from lowmere.limits.scales import CLOSED, OPEN
from lowmere.limits.state import CheckState
from lowmere.limits.worst_case import CheckVector

FALLBACK_CAP_FRACTION = 0.5  # of the nominal cap: the deepest cut that needs nobody to hear of it
FALLBACK_PART = 0.6  # of the allowance; the rest is for load that grows while nobody can be told
FALLBACK_SPARE = 0.05  # of the nominal cap
ALARMED_PART = 0.9  # of the last allowance, after each implausible sum
DISCHARGE_FROM = 0.98  # of the cap
DISCHARGE_GAIN = 2.0  # times the excess is asked for, since some batteries are empty
MAX_LEVEL = 1.25  # a higher ratio of recent to usual demand is a shifted routine, not weather
DISCHARGEABLE_FRACTION = 0.25  # of the hearing farms' kWh: what can be counted on to discharge


def share_scale(outlook: RoundInputs) -> Floats:
    """The part of its share that a farm keeps in each slot: below 1 under a temporary cap."""
    return caps_kw(outlook).clip(0) / outlook.nominal_cap_kw if outlook.nominal_cap_kw else np.zeros(DAY)


def expected_load_kw(summed: CheckVector) -> Floats:
    """The checked farms' draw with idle batteries, if demand stays as high as in the last two hours."""
    level = np.clip(summed.recent_kw / max(summed.usual_kw, 1e-9), 1, MAX_LEVEL)
    load_kw: Floats = summed.draw_kw[-1] + (level - 1) * summed.demand_kw
    return load_kw


def checked_limit(
    outlook: RoundInputs,
    safe: Floats,
    summed: CheckVector,
    idle_reserve_kw: Floats,
    present: Group,
    absent: Group,
    state: CheckState,
) -> SafetyLimits:
    """The safety limits after a usable sum.

    `safe` is the highest allowance that passed, and `idle_reserve_kw` the reserve with no charging.
    """
    heard_kw, unreachable_kw = expected_load_kw(summed), absent.charging_kw(state.any_allowance())
    over_kw = heard_kw + idle_reserve_kw - DISCHARGE_FROM * caps_kw(outlook)
    excess_kw = over_listing_kw(state, present, absent)
    # Cancelling unreachable farms' charging comes first: that prevents a breach; the rest only shaves load.
    offset_kw = (over_kw + excess_kw).clip(0, unreachable_kw)
    over_kw = np.maximum(over_kw, offset_kw)
    if offset_kw.sum() / INTERVALS_PER_HOUR > 0.1 * DISCHARGEABLE_FRACTION * present.kwh:
        over_kw = offset_kw
    required_discharge = _part(over_kw, heard_kw)
    # A farm in fallback may store all its surplus, so the sun can't be counted on.
    load_kw = np.maximum(heard_kw, summed.demand_kw) + idle_reserve_kw + excess_kw - unreachable_kw
    return _limit(outlook, safe, load_kw, required_discharge, present.kwh + absent.kwh)


def unchecked_limit(outlook: RoundInputs, everyone: Group, state: CheckState, alarmed: bool) -> SafetyLimits:
    """Without a sum, the limit comes from public figures and reported peaks alone. After an implausible
    one it is tighter than the last wherever that was open, so spoiling a sum gains nobody anything."""
    cap_kw, load_kw = caps_kw(outlook), unchecked_load_kw(everyone, state)
    headroom = np.minimum((cap_kw - load_kw) / max(everyone.kwh, 1.0), OPEN)
    # Nobody is known to be listening, so leave room for half to keep a more generous allowance.
    headroom -= np.maximum(state.any_allowance() - headroom, 0) / 2
    if alarmed and state.allowances:
        headroom = np.minimum(headroom, ALARMED_PART * unpack(state.allowances[-1]))
    required_discharge = _part(everyone.peak_kw - DISCHARGE_FROM * cap_kw, everyone.peak_kw)
    return _limit(
        outlook, np.where(headroom > 0, headroom, CLOSED), load_kw, required_discharge, everyone.kwh
    )


def _part(over_kw: Floats, load_kw: Floats) -> Floats:
    part: Floats = DISCHARGE_GAIN * over_kw / np.maximum(load_kw, 1e-9)
    return part.clip(0, 1)


def _limit(
    outlook: RoundInputs, safe: Floats, load_kw: Floats, required_discharge: Floats, kwh: float
) -> SafetyLimits:
    cap_kw, nominal_kw = caps_kw(outlook), outlook.nominal_cap_kw
    firm_kw = np.minimum(cap_kw, FALLBACK_CAP_FRACTION * nominal_kw)
    headroom_kw = firm_kw - FALLBACK_SPARE * nominal_kw - shifted(load_kw)
    fallback = np.minimum(FALLBACK_PART * safe, headroom_kw / max(kwh, 1.0))
    fallback = np.where(fallback > 0, fallback, CLOSED)
    return SafetyLimits(
        outlook.now, pack(safe), pack(fallback), pack(share_scale(outlook)), pack(required_discharge)
    )
