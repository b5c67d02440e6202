"""The default: a vote on the sign of each parameter's step, weighted by what the step gains.

A farm's level of reward says that it is rich, and not that its step is good. So the weight comes from the
change that the step makes in reward less ALPHA times violation.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.learning.strategies.fedavg import equal_weights
from lowmere.learning.strategies.strategy import Strategy
from lowmere.learning.update import ALPHA, MAX_REPORT, MAX_STEP

MAJORITY = 0.15  # of the vote; no farm holds more than an equal part of it
DOUBT_FARMS = 20  # a vote of few farms is mostly noise, so it is shrunk by n / (n + this)


def signed_gains(reward_changes: Floats, violation_changes: Floats) -> Floats:
    """Each step's gain over the lower tertile of the sizes that are not 0, cut to [-1, 1].

    Two thirds of the farms then have the full weight, and no claim earns more. With only half, a tenth of
    liars could all but stop the rest: see journal/measurements/replaced-tests-restored.md.
    """
    rewards, violations = np.clip([reward_changes, violation_changes], -MAX_REPORT, MAX_REPORT)
    gains: Floats = rewards - ALPHA * violations
    usual = float(np.quantile(np.abs(gains[gains != 0]), 1 / 3, method="higher")) if gains.any() else 1.0
    return np.asarray(gains.clip(-usual, usual) / usual)


def sign_vote(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    """Only a step's sign counts, and every round pulls a parameter back to neutral by MAJORITY.

    So a parameter leaves neutral only while the fleet's net vote stays above MAJORITY, which liars can't
    bring about alone, and it comes back when the evidence ends.
    """
    vote = (weights[:, None] * np.sign(steps)).sum(0) * len(steps) / (len(steps) + DOUBT_FARMS)
    moved = parameters + MAX_STEP * vote
    shrunk: Floats = moved - np.clip(moved, -MAX_STEP * MAJORITY, MAX_STEP * MAJORITY)
    return shrunk


VOTE = Strategy(equal_weights, sign_vote, signed_gains)
