"""FedAdam: Adam at the server, with the farms' mean step as its gradient.

After Reddi and others, "Adaptive Federated Optimization" (2021). It shows how a rule keeps state. A mean has
no defence against liars, so it is for studies.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.strategies.strategy import State

RATE = 0.02
BETA_1, BETA_2 = 0.9, 0.99
TAU = 1e-3  # Mean steps far smaller than this are not scaled up.


def adam(step: Floats, state: State) -> tuple[Floats, State]:
    """The step to take, and the fading means of the steps and of their squares."""
    mean = BETA_1 * state.get("mean", np.zeros_like(step)) + (1 - BETA_1) * step
    square = BETA_2 * state.get("square", np.full_like(step, TAU**2)) + (1 - BETA_2) * step**2
    return RATE * mean / (np.sqrt(square) + TAU), {"mean": mean, "square": square}


FEDADAM = FEDAVG._replace(optimiser=adam)
