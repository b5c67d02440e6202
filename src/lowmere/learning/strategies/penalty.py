"""Weights from reward less a penalty on violation, after Haider and Mason.

    weight = clip((reward - α * violation) / what an honest step of that length scores, 0, 1)

A step that follows reward less penalty scores 1, so no claim can get a liar more than every honest farm has.
One that gains its farm less than it costs the others gets nothing.
"""

from lowmere.grid.arrays import Floats
from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.strategies.strategy import Scores

NO_STEP = 1e-12  # A farm that asks nothing of the claim keeps its whole weight, for the forecast.


def penalty_weights(scores: Scores) -> Floats:
    """Each farm's score over an honest one's, from 0 to 1, scaled to add up to 1."""
    net = scores.rewards - scores.price * scores.violations
    weights: Floats = ((net + NO_STEP) / (scores.honest + NO_STEP)).clip(0, 1)
    return weights / (float(weights.sum()) or 1.0)


PENALTY = FEDAVG._replace(weights=penalty_weights)
