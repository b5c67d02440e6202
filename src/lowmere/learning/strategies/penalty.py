"""Weights from reward less a penalty on violation, after Haider and Mason. Like plain averaging, it can't
hold a cap on a sum."""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.update import MAX_REPORT

ALPHA = 0.5
TRIM = 0.15  # more than the share of farms that may lie
MAX_RATIO = 2.0  # of the largest weight to the smallest


def normalised_score(rewards: Floats, violations: Floats) -> Floats:
    """Where reward - ALPHA * violation lies between two quantiles of the fleet's, from 0 to 1."""
    scores = np.clip(rewards, -MAX_REPORT, MAX_REPORT) - ALPHA * np.clip(violations, 0, MAX_REPORT)
    low, high = np.quantile(scores, [TRIM, 1 - TRIM])
    placed: Floats = np.clip((scores - low) / max(high - low, 1e-9), 0, 1)
    return placed


def penalty_weights(rewards: Floats, violations: Floats) -> Floats:
    weights = 1 + (MAX_RATIO - 1) * normalised_score(rewards, violations)
    return weights / float(weights.sum())


PENALTY = FEDAVG._replace(weights=penalty_weights)
