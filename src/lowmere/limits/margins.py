"""The margin for errors that all farms share. Farms apply it to their demand in the check, so it costs
only where a ceiling would not absorb the extra load.

    stress(t) = hypot(SURPRISE + error, lift(t))

`lift` is what a shift of the whole fleet's routine would add, and `error` is how far demand has lately
run above the week's mean. Both are measured in the sum. A change of level and a change of routine have
separate causes, so they are added in quadrature.
"""

import numpy as np
from msgspec.structs import replace

from lowmere.grid.site import DAY
from lowmere.limits.state import State
from lowmere.limits.worst_case import Replay
from lowmere.protocol.policy import MAX_STRESS, Floats, pack, unpack

SURPRISE = 0.18  # demand that the whole fleet may add with no warning; at 0.10 a cold snap breached
SHIFT = 4  # intervals by which its routine may move overnight, as at a clock change
UNMEASURED_LIFT = 0.5
ERROR_FADE = 0.98  # per round
MAX_ERROR = 1.0
SMALL_LOAD = 0.02  # of the cap: a floor that keeps the sum's noise from passing for a large fraction


def stress(state: State) -> Floats:
    lift = unpack(state.lift) if state.lift else np.full(DAY, UNMEASURED_LIFT)
    return np.minimum(np.hypot(SURPRISE + state.error, lift), MAX_STRESS)


def shifted(load_kw: Floats) -> Floats:
    """The highest load within SHIFT slots of each."""
    highest_kw: Floats = np.max([np.roll(load_kw, shift) for shift in range(-SHIFT, SHIFT + 1)], axis=0)
    return highest_kw


def measured(state: State, summed: Replay, cap_kw: float) -> State:
    floor_kw = SMALL_LOAD * cap_kw
    lift = (shifted(summed.demand_kw) - summed.demand_kw) / np.maximum(summed.demand_kw, floor_kw)
    error = (summed.recent_kw - summed.usual_kw) / max(summed.usual_kw, floor_kw)
    return replace(state, lift=pack(lift), error=min(max(error, ERROR_FADE * state.error), MAX_ERROR))
