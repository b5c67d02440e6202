"""Penalty weights, and a vote on the sign of each parameter's step."""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.learning.strategies.penalty import PENALTY
from lowmere.learning.update import MAX_STEP

MAJORITY = 0.2  # a tenth of the farms, at twice everyone else's weight, hold 0.18 of the vote
DOUBT_FARMS = 20  # a vote of few farms is mostly noise, so it is shrunk by n / (n + this)


def sign_vote(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    """Only a step's sign counts, and every round pulls a parameter back to neutral by MAJORITY.

    So a parameter leaves neutral only while the fleet's net vote stays above MAJORITY, which liars can't
    bring about alone, and it comes back when the evidence ends.
    """
    vote = (weights[:, None] * np.sign(steps)).sum(0) * len(steps) / (len(steps) + DOUBT_FARMS)
    moved = parameters + MAX_STEP * vote
    shrunk: Floats = moved - np.clip(moved, -MAX_STEP * MAJORITY, MAX_STEP * MAJORITY)
    return shrunk


VOTE = PENALTY._replace(aggregate=sign_vote)
