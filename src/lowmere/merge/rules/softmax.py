"""Softmax weights on the penalised score: a sharper preference for the best farms than `penalty` has."""

import numpy as np

from lowmere.battery.policy import Floats
from lowmere.merge.rules.fedavg import FEDAVG
from lowmere.merge.rules.penalty import MAX_RATIO, standing

TEMPERATURE = 0.4


def softmax_weights(rewards: Floats, violations: Floats) -> Floats:
    """weight ~ exp(standing / TEMPERATURE), but never more than a farm could get under `penalty`"""
    weights = np.exp(standing(rewards, violations) / TEMPERATURE)
    bounded: Floats = np.minimum(weights / weights.sum(), MAX_RATIO / (len(weights) - 1 + MAX_RATIO))
    return bounded


SOFTMAX = FEDAVG._replace(weigh=softmax_weights)
