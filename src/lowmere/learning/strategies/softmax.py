"""Softmax weights on the penalised score: a sharper preference for the best farms than `penalty` has."""

import numpy as np

from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.strategies.penalty import MAX_RATIO, standing
from lowmere.protocol.policy import Floats

TEMPERATURE = 0.4


def softmax_weights(rewards: Floats, violations: Floats) -> Floats:
    """weight ~ exp(standing / TEMPERATURE), but never more than a farm could get under `penalty`"""
    weights = np.exp(standing(rewards, violations) / TEMPERATURE)
    bounded: Floats = np.minimum(weights / weights.sum(), MAX_RATIO / (len(weights) - 1 + MAX_RATIO))
    return bounded


SOFTMAX = FEDAVG._replace(weigh=softmax_weights)
