"""The margin for errors that all farms share. Farms apply it to their demand in the check, so it costs
only where an import limit would not absorb the extra load.

    demand margin(t) = hypot(SURPRISE + error, time shift(t))

The time shift is what moving the whole fleet's routine would add, and `error` is how far demand has lately
run above the week's mean. Both are measured in the sum. A change of level and a change of routine have
separate causes, so they are added in quadrature.
"""

import numpy as np
from msgspec.structs import replace

from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import DAY
from lowmere.limits.scales import MAX_DEMAND_MARGIN
from lowmere.limits.state import CheckState
from lowmere.limits.worst_case import CheckVector

DESIGN_DEMAND_RISE = 0.18  # demand that the whole fleet may add with no warning; at 0.10 a cold snap breached
SHIFT = 4  # intervals by which its routine may move overnight, as at a clock change
UNMEASURED_TIME_SHIFT = 0.5
ERROR_FADE = 0.98  # per round
MAX_ERROR = 1.0
LARGE_NOISE = 6.0  # times its mean: one value of noise in 400 is larger
SMALL_LOAD = 0.02  # of the cap: a floor that keeps the sum's noise from passing for a large fraction


def demand_margin(state: CheckState) -> Floats:
    """The fraction by which the check raises demand, per slot."""
    time_shift = (
        unpack(state.time_shift_margin) if state.time_shift_margin else np.full(DAY, UNMEASURED_TIME_SHIFT)
    )
    return np.minimum(np.hypot(DESIGN_DEMAND_RISE + state.error, time_shift), MAX_DEMAND_MARGIN)


def shifted(load_kw: Floats) -> Floats:
    """The highest load within SHIFT slots of each."""
    highest_kw: Floats = np.max([np.roll(load_kw, shift) for shift in range(-SHIFT, SHIFT + 1)], axis=0)
    return highest_kw


def measured(state: CheckState, summed: CheckVector, cap_kw: float, noise_kw: float) -> CheckState:
    """The state with the time-shift margin and the error that this sum shows.

    An error counts in full for the next round. It is remembered for longer only as far as two sums in a row
    show it, or noise can't explain it: otherwise one large draw of noise would raise the margin for days.
    """
    floor_kw = SMALL_LOAD * cap_kw
    time_shift = (shifted(summed.demand_kw) - summed.demand_kw) / np.maximum(summed.demand_kw, floor_kw)
    usual_kw = max(summed.usual_kw, floor_kw)
    error = min((summed.recent_kw - summed.usual_kw) / usual_kw, MAX_ERROR)
    sure = max(min(error, state.last_error), error - LARGE_NOISE * noise_kw / usual_kw)
    lasting = max(sure, ERROR_FADE * state.lasting_error)
    errors = {"error": max(error, lasting), "last_error": error, "lasting_error": lasting}
    return replace(state, time_shift_margin=pack(time_shift), **errors)
