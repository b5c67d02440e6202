"""Federated averaging: equal weights, and the weighted mean of the steps."""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.learning.strategies.strategy import Strategy


def equal_weights(rewards: Floats, violations: Floats) -> Floats:
    return np.full(len(rewards), 1 / len(rewards))


def mean_step(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    # Not a matrix product: its rounding may differ between the replicas' machines.
    moved: Floats = parameters + (weights[:, None] * steps).sum(0)
    return moved


FEDAVG = Strategy(equal_weights, mean_step)
