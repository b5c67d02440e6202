"""The operator's overrides for a feeder. None of them can get a policy past the check."""

from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.merge import Decision, Proposal
from lowmere.core.protocol.policy import Policy


class GoBack(Struct, frozen=True):
    """An order to make an earlier version's parameters the next version's."""

    version: int
    policy: Policy
    replaces: int  # no later version had been published when this was asked for


class Overrides(Struct, frozen=True):
    """What the operator has told one feeder's owner to do."""

    FORMAT: ClassVar[int] = 2

    paused: bool = False  # Rounds are still checked, and still send their limits.
    to_share: bool = False
    share_through: int = 0  # a round that opened before a sudden cap was known
    go_back: GoBack | None = None
    clock_confirmed_s: float | None = None  # when the operator last vouched for the replicas' clocks
    holds_go_back: bool = False  # A pause came after that order, which then waits for the resume.

    def going_back(self, active_version: int) -> GoBack | None:
        """The order to go back, unless a version has been published since it was given."""
        return self.go_back if self.go_back and active_version <= self.go_back.replaces else None

    def due_back(self, active_version: int) -> GoBack | None:
        """That order, if the next round is to carry it out. Of it and a pause, the later one counts."""
        return None if self.paused and self.holds_go_back else self.going_back(active_version)

    def falls_back_through(self, decided_round: int) -> int | None:
        """The last round whose outcome must not bring a farm out of fallback, if that is still news."""
        if self.to_share or self.share_through >= max(decided_round, 1):
            return max(self.share_through, decided_round)
        return None

    def applied(self, decision: Decision, proposal: Proposal, active_version: int) -> Decision:
        """The decision under these overrides. Going back works in a pause, so the policy can then stay."""
        back, first = self.due_back(active_version), proposal.candidates[0]
        if not decision.policy or not (back or self.paused):
            return decision
        if not back:
            return _explained(decision, None, "publishing is paused")
        if first.learned != back.policy.learned:
            return _explained(decision, None, f"held back, to go back to version {back.version} next")
        return _explained(decision, decision.policy, f"back to version {back.version}")


def _explained(decision: Decision, policy: Policy | None, why: str) -> Decision:
    verdict = replace(decision.verdict, reason=f"{why}; {decision.verdict.reason}")
    return replace(decision, policy=policy, verdict=verdict)
