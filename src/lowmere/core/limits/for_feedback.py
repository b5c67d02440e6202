"""What the cap check works out for the live loop, in the types of `feedback/`."""

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits import settings
from lowmere.core.limits.fleet_bounds import Group
from lowmere.core.limits.inequality import CheckedAllowance, Terms
from lowmere.core.limits.scales import CLOSED, OPEN
from lowmere.core.limits.state import CheckState
from lowmere.core.live.interface import FeedbackInputs
from lowmere.core.live.reconciliation import FarmsDraw


def live_rows(load_kw: Floats, idle: Terms, firm: CheckedAllowance, sale: Terms | None) -> bytes:
    """The arrays of `FeedbackInputs`, packed, from the expected load and the terms with no charging.

    An award may be above one farm's firm limit even where the awards' sum is under the firm one. So all of
    a sale needs the signal, unless the firm allowance restrains nobody.
    """
    bold = sale or firm.terms
    span_kw, firm_span_kw = ((each.summed_kw - idle.summed_kw).clip(0) for each in (bold, firm.terms))
    is_sold = bold.summed_kw != firm.terms.summed_kw
    return pack(
        [load_kw, span_kw, span_kw * is_sold * (firm.allowance < OPEN), firm_span_kw.clip(max=span_kw)]
    )


def live_rows_without_a_sum(state: CheckState, everyone: Group, allowance: Floats) -> bytes:
    """The last round's `live_rows`, for a refusal that sells nothing and has this firm allowance.

    With no sum to show the span, it moves from the last by as much as all batteries' charging can.
    """
    if not (last := feedback_inputs(state)):
        return b""
    was_kw = everyone.charging_kw(unpack(state.allowances[-1])) if state.allowances else 0.0
    span_kw = (everyone.charging_kw(allowance) + (last.firm_span_kw - was_kw).clip(0)) * (allowance > CLOSED)
    return pack([last.idle_kw, span_kw, np.zeros(DAY), span_kw])


def feedback_inputs(state: CheckState) -> FeedbackInputs | None:
    """What the live loop steers by after the check that left `state`; None until one has had a meter."""
    if not state.live_rows:
        return None
    idle_kw, span_kw, beyond_firm_kw, firm_span_kw = unpack(state.live_rows).reshape(-1, DAY)
    meter = state.reconciliation
    return FeedbackInputs(
        idle_kw,
        span_kw,
        beyond_firm_kw,
        firm_span_kw,
        meter.correction,
        not meter.short_kw,
        state.is_span_estimated,
    )


def farms_draw(
    summed_kw: Floats, noise_kw: float, checked: Group, absent: Group, one_farm_kw: float, now: int
) -> FarmsDraw:
    """All farms' draw in the hour before interval `now`, from the checked farms' noisy sum for that hour.

    A few absent farms among many draw as the checked ones do, give or take their own spread. Where one
    farm is most of them, or they are much of the feeder, the range is all that they can draw or export.
    Load beyond a farm's listing is not in the sum, and has a reserve of its own.
    """
    slots, checked_kw = np.arange(now - INTERVALS_PER_HOUR, now) % DAY, summed_kw - noise_kw
    low_kw, high_kw = -absent.export_kw, (absent.peak_kw + absent.charging_kw(np.full(DAY, OPEN)))[slots]
    peak_kw, checked_peak_kw = absent.peak_kw[slots].clip(1e-9), checked.peak_kw[slots].clip(1e-9)
    likely_kw = np.clip(checked_kw * peak_kw / checked_peak_kw, low_kw, high_kw)
    doubt = np.sqrt(absent.peak_squares[slots]) / peak_kw + settings.ABSENT_UNLIKE * peak_kw / (
        peak_kw + checked_peak_kw
    )
    unlisted_kw = checked.over_listing.excess_kw(1.0) + absent.over_listing.excess_kw(1.0)
    least_kw = np.maximum(likely_kw - doubt * (high_kw - low_kw), low_kw)
    most_kw = np.minimum(likely_kw + doubt * (high_kw - low_kw), high_kw) + unlisted_kw[slots]
    return FarmsDraw(
        checked_kw + least_kw, checked_kw + likely_kw, checked_kw + most_kw, noise_kw, one_farm_kw
    )
