"""Merge rules, chosen by name. Another package adds one through an entry point."""

from collections.abc import Callable
from importlib.metadata import entry_points
from typing import NamedTuple

from lowmere.core.grid.arrays import Floats
from lowmere.learning.price import dual_ascent
from lowmere.learning.strategies.fedadam import FEDADAM
from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.strategies.frozen import FROZEN
from lowmere.learning.strategies.penalty import PENALTY
from lowmere.learning.strategies.strategy import Strategy
from lowmere.learning.strategies.trimmed_mean import trimmed_mean_step
from lowmere.learning.strategies.vote import VOTE

ENTRY_POINT_GROUP = "lowmere.rules"
# From the highest fallback allowance, that of a farm's own surplus and none (point x slot), to those that a
# rule offers. In each slot, the highest that fits from their lowest to their highest is published.
Proposer = Callable[[Floats], Floats]


def highest_that_fits(points: Floats) -> Floats:
    """Offers any allowance, so a round is refused only if load alone doesn't fit."""
    return points


def unrestrained(points: Floats) -> Floats:
    """Offers only to leave batteries to their own plans, as a rule that knows of no cap would."""
    return points[:1]


class Rule(NamedTuple):
    """A way to aggregate parameters, and a way to propose allowances. The cap check applies to every rule."""

    strategy: Strategy
    propose: Proposer
    # (the congestion price, the summed plans' overload as a part of the cap) -> the next price, all by slot.
    # With None, plans go by the prices at which past sales cleared.
    price: Callable[[Floats, Floats], Floats] | None = None
    penalty: float = 1.0  # the part of that price, from 0 to 1, that farms put on violation when they train
    # Its `weights` and `aggregate` merge the shared forecaster. With None, farms plan without one.
    forecaster: Strategy | None = None


_TRIMMED = PENALTY._replace(aggregate=trimmed_mean_step)
_DEFAULT = Rule(VOTE, highest_that_fits, dual_ascent, forecaster=_TRIMMED)
_EQUAL_WEIGHTS = _DEFAULT._replace(
    strategy=VOTE._replace(gains=None), forecaster=_TRIMMED._replace(weights=FEDAVG.weights)
)
_PENALTY = _DEFAULT._replace(strategy=PENALTY, forecaster=PENALTY)
_BUILT_IN = {
    "frozen": Rule(FROZEN, highest_that_fits),
    "default": _DEFAULT,
    # The default with one ingredient changed, to show what that ingredient adds.
    "no-penalty": _DEFAULT._replace(penalty=0.0),
    "no-price": _DEFAULT._replace(price=None),
    "price-only": _DEFAULT._replace(strategy=FROZEN, forecaster=None),
    "no-forecaster": _DEFAULT._replace(forecaster=None),
    "local-forecaster": _DEFAULT._replace(forecaster=FROZEN),
    "equal-weights": _EQUAL_WEIGHTS,
    "default-equal": _EQUAL_WEIGHTS,
    "fedavg": _DEFAULT._replace(strategy=FEDAVG, forecaster=FEDAVG),
    "penalty": _PENALTY,
    "default-mean": _PENALTY,
    "fedadam": _DEFAULT._replace(strategy=FEDADAM),
    # Plain averaging that leaves batteries to their own plans, to show what the cap check refuses.
    "unrestrained": Rule(FEDAVG, unrestrained),
}


def rule_names() -> list[str]:
    return sorted({*_BUILT_IN, *entry_points(group=ENTRY_POINT_GROUP).names})


def is_built_in(rule: str | Rule) -> bool:
    """Whether this is the name of a rule that ships with Lowmere."""
    return isinstance(rule, str) and rule in _BUILT_IN


def rule_named(name: str) -> Rule:
    """A built-in name always wins, so installing a package can't change a running co-op's rule."""
    if name in _BUILT_IN:
        return _BUILT_IN[name]
    if name not in (added := entry_points(group=ENTRY_POINT_GROUP)).names:
        raise ValueError(f"no merge rule is called {name!r}; choose from {', '.join(rule_names())}")
    if not isinstance(rule := added[name].load(), Rule):
        raise ValueError(f"the merge rule {name!r} points at {added[name].value}, which is not a Rule")
    return rule
