"""Weights from reward less a penalty on violation, after Haider and Mason. Like plain averaging, it can't
hold a cap on a sum."""

import numpy as np

from lowmere.battery.policy import Floats
from lowmere.merge.rules.fedavg import FedAvg

ALPHA = 0.5
TRIM = 0.15  # more than the share of farms that may lie
MAX_RATIO = 2.0  # of the largest weight to the smallest
_MAX_REPORT = 1e6  # keeps arithmetic on a lie finite


class Penalty(FedAvg):
    def weights(self, rewards: Floats, violations: Floats) -> Floats:
        """weight = 1 + (MAX_RATIO - 1) * where reward - ALPHA * violation lies between two quantiles"""
        scores = np.clip(rewards, -_MAX_REPORT, _MAX_REPORT) - ALPHA * np.clip(violations, 0, _MAX_REPORT)
        low, high = np.quantile(scores, [TRIM, 1 - TRIM])
        weights: Floats = 1 + (MAX_RATIO - 1) * np.clip((scores - low) / max(high - low, 1e-9), 0, 1)
        return weights / float(weights.sum())
