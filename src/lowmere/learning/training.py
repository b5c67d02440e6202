"""Local training of the claim: the gradient of the farm's reward, less α times its load on the cap.

step = sum over t of (reward(t) - α(t) * load(t)) * d limit(t) / d parameters
"""

from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import INTERVALS_PER_HOUR
from lowmere.learning.price import LimitSlopes

# Intervals. The plan knows nothing past a day, so it undervalues energy bought in its last hours.
TRAINED = 16 * INTERVALS_PER_HOUR


class ClaimStep(NamedTuple):
    """A step for the claim's parameters, and what it would bring. See `LocalUpdate`."""

    step: Floats
    reward: float
    violation: float


def claim_step(slopes: LimitSlopes, limit_slopes: Floats, price: Floats, is_greedy: bool) -> ClaimStep:
    """`limit_slopes` is interval x parameter, in battery fills an hour, and `price` is α by interval.

    A greedy farm leaves the penalty out of its step, but still reports it.
    """
    fills = limit_slopes[:TRAINED] / INTERVALS_PER_HOUR
    reward, penalty = slopes.reward[:TRAINED] @ fills, (price * slopes.load)[:TRAINED] @ fills
    step = unpack(pack(reward if is_greedy else reward - penalty))
    return ClaimStep(step, float(reward @ step), float(penalty @ step) / max(float(np.mean(price)), 1e-9))
