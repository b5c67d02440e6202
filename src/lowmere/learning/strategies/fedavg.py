"""Plain averaging. Nothing in it restrains charging, so a congested feeder refuses it."""

import numpy as np

from lowmere.grid.site import DAY
from lowmere.learning.strategies.strategy import Finding, Offer, Rule
from lowmere.protocol.policy import OPEN, Floats


def equal_weights(rewards: Floats, violations: Floats) -> Floats:
    return np.full(len(rewards), 1 / len(rewards))


def mean_step(parameters: Floats, steps: Floats, weights: Floats) -> Floats:
    # Not a matrix product: its rounding may differ between the replicas' machines.
    moved: Floats = parameters + (weights[:, None] * steps).sum(0)
    return moved


def unrestrained(ladder: Floats, last: Finding | None) -> Offer:
    return Offer(np.full((1, DAY), OPEN))


FEDAVG = Rule(equal_weights, mean_step, unrestrained)
