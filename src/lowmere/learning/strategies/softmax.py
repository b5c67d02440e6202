"""Softmax weights on the penalised score: a sharper preference for the best farms than `penalty` has."""

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.strategies.penalty import MAX_RATIO, normalised_score

TEMPERATURE = 0.4


def softmax_weights(rewards: Floats, violations: Floats) -> Floats:
    """weight ~ exp(score / TEMPERATURE), but never more than a farm could get under `penalty`"""
    weights = np.exp(normalised_score(rewards, violations) / TEMPERATURE)
    bounded: Floats = np.minimum(weights / weights.sum(), MAX_RATIO / (len(weights) - 1 + MAX_RATIO))
    return bounded


SOFTMAX = FEDAVG._replace(weights=softmax_weights)
