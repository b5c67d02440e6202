"""The update to the parameters that a farm sends each round."""

import math

import msgspec
import numpy as np

from lowmere.learning.parameters import PARAMETERS
from lowmere.limits.scales import DAY_PARTS


class LocalUpdate(msgspec.Struct, frozen=True):
    """What one farm sends for a round. Its peaks are for the cap check, and not for learning."""

    step: bytes  # a gradient: the direction in which this farm would move PARAMETERS
    reward: float  # what that step would add to its saving, in battery fills at the mean import price
    violation: float  # the load that it would add to the cap, in fills, each interval weighted by α / mean α
    peaks: bytes  # kW of demand in each of DAY_PARTS; empty from a farm with too little history


def flaw(update: LocalUpdate) -> str | None:
    """Why an update can't be merged, if it can't. Finite lies are bounded by the merge instead."""
    if len(update.step) != 4 * len(PARAMETERS):
        return f"the step must hold {len(PARAMETERS)} values"
    if len(update.peaks) not in (0, 4 * DAY_PARTS):
        return f"the peaks must hold {DAY_PARTS} values or none"
    if not (math.isfinite(update.reward) and math.isfinite(update.violation)):
        return "the reward and the violation must be finite"
    if not np.isfinite(np.frombuffer(update.step + update.peaks, dtype="<f4")).all():
        return "the step and the peaks must be finite"
    return None
