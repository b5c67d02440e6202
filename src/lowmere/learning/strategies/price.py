"""A congestion price, by damped dual ascent on the sum of what farms plan to draw.

A price is advice and bounds nothing, so a congested feeder's check refuses this rule.
"""

import numpy as np

from lowmere.grid.site import DAY
from lowmere.learning.strategies.fedavg import unrestrained
from lowmere.learning.strategies.penalty import PENALTY
from lowmere.learning.strategies.strategy import Finding, Offer
from lowmere.protocol.policy import Floats

RATE = 0.05
MAX_EXCESS = 0.5  # of the cap: planners all jump at once, and one round's jump should not set the price
MAX_PRICE = 2.0  # where load alone is over the cap, no price is high enough


def next_price(last: Finding | None) -> Floats:
    """price <- max(0, price + RATE * (planned draw / cap - 1))"""
    if last is None:
        return np.zeros(DAY)
    excess = np.clip(last.planned_load - 1, -MAX_EXCESS, MAX_EXCESS)
    return np.clip(last.price + RATE * excess, 0, MAX_PRICE)


def priced(ladder: Floats, last: Finding | None) -> Offer:
    return unrestrained(ladder, last)._replace(price=next_price(last))


PRICE = PENALTY._replace(steer=priced)
