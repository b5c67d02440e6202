"""The interface of a merge rule: three pure functions, any of which can be swapped for another rule's.

The bound on steps, the check and the limit apply to every rule.
"""

from collections.abc import Callable
from typing import NamedTuple

from lowmere.protocol.policy import Floats


class Finding(NamedTuple):
    """What the last usable sum said about the rule's first choice. Arrays are per slot."""

    allowance: Floats
    price: Floats  # zero if the rule set none
    spare: Floats  # cap less envelope and reserve, in kW for each kWh of battery: the unit of an allowance
    planned_load: Floats  # what farms plan to draw at that price, as a fraction of the cap; zero without one


class Offer(NamedTuple):
    allowances: Floats  # choice x slot, first choice first; each slot publishes the highest that passes
    price: Floats | None = None  # per slot, as a fraction of the mean tariff; asks farms for their plans


class Rule(NamedTuple):
    # (rewards, violations) -> each counted farm's weight. They add up to at most 1.
    weigh: Callable[[Floats, Floats], Floats]
    # (parameters, steps as farm x parameter, weights) -> new parameters
    learn: Callable[[Floats, Floats, Floats], Floats]
    # (the coordinator's ladder, the last finding if there is one) -> what to check
    steer: Callable[[Floats, Finding | None], Offer]
