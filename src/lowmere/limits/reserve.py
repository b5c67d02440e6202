"""The kW added to a checked sum before it is held against the cap, per slot or candidate x slot."""

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY
from lowmere.limits.fleet_bounds import Group
from lowmere.limits.margins import DESIGN_DEMAND_RISE, demand_margin, shifted
from lowmere.limits.peaks import MOST_ROUNDED_DOWN
from lowmere.limits.scales import CLOSED, DAY_PARTS
from lowmere.limits.state import CheckState
from lowmere.limits.worst_case import CheckVector

SIGMAS = 4.0
FARM_SPREAD = 0.25  # standard deviation of an unchecked farm's load, as a fraction of its peak
ONE_OFF_FARMS = 1.5  # average farms' peaks: a load that a week never showed matters on a small feeder
LOWEST_SHAPE = 0.4  # an unchecked farm is never taken to draw less of its peak than this
MISSING_THE_OUTCOME = 0.1  # of the checked farms


def reserve_kw(
    allowances: Floats, summed: CheckVector, checked: Group, absent: Group, state: CheckState
) -> Floats:
    """The reserve for each candidate, the last of which is closed throughout.

    Unchecked farms draw their peaks in the shape of the checked farms' load, charge by the most generous
    allowance that they could hold, and overshoot their limits as the checked farms do, or by what their
    own batteries can't absorb of the demand margin if that is more. Their claim is private, so their kWh
    stands in for it.

    Some checked farms will miss this outcome and keep an older allowance. Farms' own day-to-day
    noise is independent, so it is added in quadrature.

    Load that is no member's is added as a meter has seen it. Load beyond a farm's listing counts in
    every slot, as P3 requires. Hidden load is a guess from nothing but the cap, so it counts only in open
    slots: it can stop charging, but can't refuse a round.
    """
    idle_kw = summed.draw_kw[-1]
    shape = _shape(idle_kw, absent.count / (absent.count + checked.count))
    load_kw = (absent.peak_kw - np.where(allowances > CLOSED, 0, absent.hidden_kw)) * shape
    charging_kw = absent.charging_kw(np.maximum(allowances, state.any_allowance()))
    planned_kw = checked.charging_kw(allowances)
    proportion = np.maximum(
        absent.peak_kw / np.maximum(checked.peak_kw, 1e-9) * (checked.peak_kw > 0),
        absent.scale_kw / max(checked.scale_kw, 1e-9),
    )
    overshoot_kw = np.maximum(
        proportion * np.maximum(summed.draw_kw - idle_kw - planned_kw, 0),
        absent.unabsorbed_kw(demand_margin(state) * shape, allowances),
    )
    stale_kw = MISSING_THE_OUTCOME * np.maximum(checked.charging_kw(state.recent_allowance()) - planned_kw, 0)
    spread_kw = SIGMAS * np.sqrt(np.maximum(summed.variance, 0) + FARM_SPREAD**2 * absent.peak_squares)
    one_off_kw = ONE_OFF_FARMS * (checked.peak_kw + absent.peak_kw).max() / (checked.count + absent.count)
    factor = 1 + demand_margin(state)  # as in a farm's own worst case
    worst_excess_kw = checked.over_listing.excess_kw(factor) + absent.over_listing.excess_kw(factor, shape)
    excess_kw = np.maximum(over_listing_kw(state, checked, absent), worst_excess_kw)
    open_kw = overshoot_kw + np.hypot(spread_kw, one_off_kw) + excess_kw
    margin_kw = np.where(allowances > CLOSED, open_kw, reported_excess_kw(checked, absent))
    total_kw: Floats = load_kw + charging_kw + stale_kw + margin_kw + state.reconciliation.other_load_kw()
    return total_kw


def bold_reserve_kw(
    allowances: Floats, summed: CheckVector, checked: Group, absent: Group, state: CheckState
) -> Floats:
    """The reserve for each bold candidate. It has no margin for the sum, which the live signal answers for.

    Unchecked farms draw as in `reserve_kw`. They charge by the most generous allowance that they could hold,
    or as the checked farms do if that is more. A farm that misses this outcome hears no signal that it can
    use, so it holds only an older firm allowance. Unchecked farms' load need not have the checked farms'
    shape, and the sum can't show that, so their spread is kept.
    """
    idle_kw = summed.draw_kw[-1]
    load_kw = absent.peak_kw * _shape(idle_kw, absent.count / (absent.count + checked.count))
    charging_kw = np.maximum(
        absent.charging_kw(np.maximum(allowances, state.any_allowance())),
        (summed.bold_kw - idle_kw) * absent.kwh / max(checked.kwh, 1.0),
    )
    held_kw = checked.charging_kw(state.recent_allowance()) - checked.charging_kw(allowances)
    stale_kw = MISSING_THE_OUTCOME * np.maximum(held_kw, 0)
    spread_kw = SIGMAS * FARM_SPREAD * np.sqrt(absent.peak_squares)
    load_kw = load_kw + reported_excess_kw(checked, absent)
    total_kw: Floats = load_kw + charging_kw + stale_kw + spread_kw + state.reconciliation.other_load_kw()
    return total_kw


def reported_excess_kw(checked: Group, absent: Group) -> Floats:
    """The load that farms report beyond their listed connections, per slot, with no margin."""
    return checked.over_listing.excess_kw(MOST_ROUNDED_DOWN) + absent.over_listing.excess_kw(
        MOST_ROUNDED_DOWN
    )


def over_listing_kw(state: CheckState, *groups: Group) -> Floats:
    """The load that farms report beyond their listed connections, with the margins of a firm allowance."""
    return shifted(
        np.sum([group.over_listing.excess_kw(1 + DESIGN_DEMAND_RISE + state.error) for group in groups], 0)
    )


def _shape(idle_kw: Floats, absent_share: float) -> Floats:
    """Load as a fraction of its peak in that part of the day. The fewer farms it was measured on, the
    less it is trusted."""
    peak_kw = np.repeat(idle_kw.reshape(DAY_PARTS, -1).max(1), DAY // DAY_PARTS)
    shape = np.where(peak_kw > 0, np.clip(idle_kw / np.maximum(peak_kw, 1e-9), LOWEST_SHAPE, 1), 1)
    trusted: Floats = shape + (1 - shape) * absent_share
    return trusted


def unchecked_load_kw(everyone: Group, state: CheckState) -> Floats:
    """A bound on the feeder's own load when there is no sum at all: every farm at its peak at once."""
    spread_kw = SIGMAS * FARM_SPREAD * np.sqrt(everyone.peak_squares)
    other_kw = state.reconciliation.other_load_kw()
    listed_kw = shifted((1 + DESIGN_DEMAND_RISE + state.error) * everyone.peak_kw + spread_kw + other_kw)
    return listed_kw + over_listing_kw(state, everyone)
