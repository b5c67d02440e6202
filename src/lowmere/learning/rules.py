"""Merge rules, one file each, chosen by name. Another package adds one through an entry point."""

from importlib.metadata import entry_points

from lowmere.learning.strategies.fedavg import FEDAVG
from lowmere.learning.strategies.frozen import FROZEN
from lowmere.learning.strategies.penalty import PENALTY
from lowmere.learning.strategies.price import PRICE
from lowmere.learning.strategies.softmax import SOFTMAX
from lowmere.learning.strategies.strategy import Finding, Offer, Rule
from lowmere.learning.strategies.switching import SWITCHING
from lowmere.learning.strategies.variants import VARIANTS
from lowmere.learning.strategies.vote import DEFAULT

__all__ = ["Finding", "Offer", "Rule", "rule_named", "rule_names"]

ENTRY_POINT_GROUP = "lowmere.rules"
_BUILT_IN = {
    "fedavg": FEDAVG,
    "penalty": PENALTY,
    "softmax": SOFTMAX,
    "price": PRICE,
    "switching": SWITCHING,
    "frozen": FROZEN,
    "default": DEFAULT,
    **VARIANTS,
}


def rule_names() -> list[str]:
    return sorted({*_BUILT_IN, *entry_points(group=ENTRY_POINT_GROUP).names})


def rule_named(name: str) -> Rule:
    """A built-in name always wins, so installing a package can't change a running co-op's rule."""
    if name in _BUILT_IN:
        return _BUILT_IN[name]
    if name not in (added := entry_points(group=ENTRY_POINT_GROUP)).names:
        raise ValueError(f"no merge rule is called {name!r}; choose from {', '.join(rule_names())}")
    if not isinstance(rule := added[name].load(), Rule):
        raise ValueError(f"the merge rule {name!r} points at {added[name].value}, which is not a Rule")
    return rule
