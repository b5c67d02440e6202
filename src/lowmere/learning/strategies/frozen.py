"""The default rule with the farms' steps ignored: the yardstick for what their learning adds."""

import numpy as np

from lowmere.learning.strategies.vote import DEFAULT
from lowmere.protocol.policy import Floats


def no_weights(rewards: Floats, violations: Floats) -> Floats:
    return np.zeros(len(rewards))


def unchanged(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    return parameters


FROZEN = DEFAULT._replace(weigh=no_weights, learn=unchanged)
