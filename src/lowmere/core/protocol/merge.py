"""One round's merge: a strategy aggregates the parameters, and the cap check settles the allowances."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.check import CandidateSet, CapCheck, CheckResult
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.limits.scales import OPEN
from lowmere.core.live.interface import UNMEASURED, Metering
from lowmere.core.protocol.policy import Policy
from lowmere.learning.rules import rule_named
from lowmere.learning.strategies.strategy import aggregated
from lowmere.learning.update import LocalUpdate


class Proposal(msgspec.Struct, frozen=True):
    """The policies that a round checks."""

    candidates: tuple[Policy, ...]  # one for each of the `CandidateSet`'s, with the same parameters
    offered: int  # how many of them, from the first, the rule would publish
    weights: bytes  # in order of sorted site_id
    state: bytes


class Decision(msgspec.Struct, frozen=True):
    """What a round publishes, and why."""

    policy: Policy | None  # None: refused
    limit: SafetyLimits
    state: bytes
    verdict: CheckResult


class CheckedMerge:
    """A rule's strategy and a `CapCheck`, joined into policies.

    The first sets only the learned parameters, and the second only the allowances.
    """

    def __init__(
        self, feeder: Feeder, rule: str = "default", noise_kw: float = 100.0, check: bool = True
    ) -> None:
        """`check=False` is for studies only: it shows what a rule would do with nothing to refuse it."""
        self._strategy, proposer = rule_named(rule)
        self._cap_check, self._is_checked = CapCheck(feeder, proposer, noise_kw), check

    def propose(
        self,
        state: bytes,
        active: Policy,
        outlook: RoundInputs,
        updates: Mapping[str, LocalUpdate],
        earlier: Policy | None = None,
    ) -> Proposal:
        """The candidates for a round. An `earlier` policy is offered in place of the rule's."""
        parameters, weights = aggregated(
            self._strategy, active.parameters, [updates[i] for i in sorted(updates)]
        )
        peaks = {site_id: update.peaks for site_id, update in updates.items()}
        trial = self._cap_check.propose(state, outlook, peaks, earlier.allowances if earlier else None)
        parameters = earlier.parameters if earlier else parameters
        candidates = tuple(Policy(parameters, allowances) for allowances in trial.candidates)
        return Proposal(candidates, trial.offered, weights, trial.state)

    def decide(
        self,
        proposal: Proposal,
        active: Policy,
        outlook: RoundInputs,
        checked: Sequence[str],
        summed_kw: Floats | None,
        metering: Metering = UNMEASURED,
    ) -> Decision:
        """What to publish, given the sum of the `checked` farms' vectors, or None if there is none."""
        found = self._cap_check.check(
            _trial(proposal), active.allowances, outlook, checked, summed_kw, metering
        )
        first = proposal.candidates[0]
        if self._is_checked:
            policy = replace(first, allowances=found.allowances) if found.allowances else None
            return Decision(policy, found.limit, found.state, found.result)
        wide_open = pack(np.full(DAY, OPEN))
        limit = SafetyLimits(outlook.now, wide_open, wide_open, found.limit.share_scale, pack(np.zeros(DAY)))
        result = replace(found.result, reason="published with the check switched off", alarms=())
        return Decision(first, limit, found.state, result)

    def after_gap(self, proposal: Proposal, outlook: RoundInputs) -> Proposal:
        """The proposal, allowing for any limits that farms may hold from outcomes that the store has lost."""
        return replace(proposal, state=self._cap_check.after_gap(proposal.state, outlook))


def _trial(proposal: Proposal) -> CandidateSet:
    allowances = tuple(candidate.allowances for candidate in proposal.candidates)
    return CandidateSet(allowances, proposal.offered, proposal.state)
