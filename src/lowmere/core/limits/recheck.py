"""The cap check's last inequality, repeated from a round's stored evidence by each replica that signs it.

It shows that the limits agree with the evidence, and not that the evidence is true. See
journal/decisions/signers-repeat-the-inequality.md.
"""

import numpy as np

from lowmere.core.grid.arrays import Bools, slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.alarms import slot_in_words
from lowmere.core.limits.bids import NO_SALE
from lowmere.core.limits.check import CapResult, CheckResult
from lowmere.core.limits.envelope import ROUNDING, CapLimits, SafetyLimits
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.state import CheckState


def why_it_fails(limit: SafetyLimits, result: CheckResult, state: CheckState, is_published: bool) -> str:
    """Why the evidence doesn't support these limits; empty if it does. Raises ValueError for bad arrays.

    The terms must fit wherever charging is allowed, and in every slot if a version is published.
    """
    if is_published and not result.summed_kw:
        return "it publishes a version with no secure sum"
    for branch_id, own in limit.branches:
        evidence = result.branches.get(branch_id)
        if why := _why_over(own, evidence, is_published) if evidence else "it has no terms":
            return f"on branch {branch_id}, {why}"
    return _why_over(limit, result, is_published) or _why_uncounted(limit, result, state)


def _why_over(limit: CapLimits, result: CapResult, is_published: bool) -> str:
    cap_kw, allowance = limit.nominal_cap_kw * unpack(limit.share_scale), unpack(limit.fallback_allowance)
    fallback, awards = Terms.from_stored(result.terms), Terms.from_stored(result.award_terms)
    for name, terms, is_open in ("fallback", fallback, allowance >= 0), ("award", awards, _is_sold(limit)):
        fits = terms.total_kw - cap_kw <= ROUNDING * sum(map(abs, terms))
        if (is_over := (is_open | is_published) & ~(fits & np.isfinite(terms.total_kw))).any():
            slot = int(is_over.argmax())
            total = f"{terms.total_kw[slot]:.0f} of {cap_kw[slot]:.0f} kW"
            return f"its {name} terms come to {total} at {slot_in_words(slot)}"
    return ""


def _why_uncounted(limit: CapLimits, result: CapResult, state: CheckState) -> str:
    allowance, fallback = unpack(limit.fallback_allowance), Terms.from_stored(result.terms)
    slots = np.flatnonzero(allowance > 0)
    kwh, kw = np.reshape(list(state.batteries.values()), (-1, 2)).T
    charging_kw = np.minimum(np.outer(allowance[slots], kwh), kw).sum(1)
    counted_kw = (fallback.summed_kw + fallback.absent_charging_kw)[slots]
    if len(short := slots[counted_kw < (1 - ROUNDING) * charging_kw]):
        return f"its fallback allowance is more than its terms count at {slot_in_words(int(short[0]))}"
    return ""


def _is_sold(limit: CapLimits) -> Bools:
    if not limit.cleared:
        return unpack(limit.headroom) > 0
    return np.isin(np.arange(DAY), slots_from(limit.issued)[:BID_SPAN][unpack(limit.cleared) < NO_SALE])
