"""Switching, after CRPO and FedSGM: step on the constraint where it is violated by more than a tolerance
allows, and on the reward elsewhere. Here the constraint is the checked sum, slot by slot, and the step is
on the allowance. There is one candidate, so a single slot that fails refuses the round.
"""

import numpy as np

from lowmere.learning.strategies.penalty import PENALTY
from lowmere.learning.strategies.strategy import Finding, Offer
from lowmere.protocol.policy import CLOSED, OPEN, Floats

TOLERANCE = 0.03  # spare that a slot must keep, in the unit of an allowance
ASCENT = 0.25  # of the spare beyond the tolerance
LOWEST = -0.15  # a slot that must go lower than this is closed


def switched(ladder: Floats, last: Finding | None) -> Offer:
    if last is None:
        return Offer(ladder[-1:])
    # The draw rises by at most one unit for a unit of allowance, so neither step overshoots.
    margin = last.spare - TOLERANCE
    allowance = np.maximum(last.allowance, LOWEST) + np.where(margin < 0, margin, ASCENT * margin)
    # A closed slot is checked with no margins, so its spare says little: reopen it only with the ladder.
    reopened = np.where(ladder[-1] > LOWEST, LOWEST, CLOSED)
    allowance = np.where(allowance < LOWEST, CLOSED, np.minimum(allowance, OPEN))
    return Offer(np.where(last.allowance > CLOSED, allowance, reopened)[None])


SWITCHING = PENALTY._replace(steer=switched)
