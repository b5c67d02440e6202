"""The farms' steps are ignored: the baseline for what their learning adds."""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.learning.strategies.strategy import Strategy


def no_weights(rewards: Floats, violations: Floats) -> Floats:
    return np.zeros(len(rewards))


def unchanged(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    return parameters


FROZEN = Strategy(no_weights, unchanged)
