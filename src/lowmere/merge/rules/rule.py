"""The interface of a merge rule. The bound on steps, the check and the limit apply to every rule."""

from typing import Protocol

from lowmere.battery.policy import Floats


class Rule(Protocol):
    def weights(self, rewards: Floats, violations: Floats) -> Floats:
        """Each counted farm's weight in the merged step. They add up to at most 1."""

    def allowances(self, ladder: Floats) -> Floats:
        """The allowances (rung x slot) that the rule would publish, given the coordinator's ladder."""
