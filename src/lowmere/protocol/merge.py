"""One round's merge: a strategy aggregates the parameters, and the cap check settles the allowances."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.feedback.interface import UNMEASURED, Metering
from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import DAY, Feeder
from lowmere.grid.tariff import RoundInputs
from lowmere.learning.parameters import CLAIM
from lowmere.learning.price import LEAST_SIGNAL, congestion_price
from lowmere.learning.rules import rule_named
from lowmere.learning.strategies.strategy import Server, aggregated
from lowmere.learning.update import LocalUpdate
from lowmere.limits.check import CandidateSet, CapCheck, CheckResult
from lowmere.limits.envelope import SafetyLimits
from lowmere.limits.scales import OPEN
from lowmere.protocol.policy import Policy, sum_layout

USUAL_MEMORY = 0.9  # of the fleet's usual means, each round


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
        self._rule, self._noise_kw = rule_named(rule), noise_kw
        self._cap_check, self._is_checked = CapCheck(feeder, self._rule.propose, noise_kw), check

    def propose(
        self,
        state: bytes,
        active: Policy,
        outlook: RoundInputs,
        updates: Mapping[str, LocalUpdate],
        earlier: Policy | None = None,
    ) -> Proposal:
        """The candidates for a round. An `earlier` policy is offered in place of the rule's."""
        price = float(unpack(active.price).sum()) / DAY
        server = Server(unpack(active.parameters), unpack(active.rule_state))
        counted = [updates[site_id] for site_id in sorted(updates)]
        server, weights = aggregated(self._rule.strategy, server, counted, price, outlook.now % 2**32)
        peaks = {site_id: update.peaks for site_id, update in updates.items()}
        trial = self._cap_check.propose(state, outlook, peaks, earlier.allowances if earlier else None)
        learned = Policy(pack(server.parameters), active.allowances, _usual_means(active), pack(server.state))
        learned = replace(earlier, price=b"", means=b"") if earlier else learned
        candidates = tuple(replace(learned, allowances=allowances) for allowances in trial.candidates)
        return Proposal(candidates, trial.offered, pack(weights), trial.state)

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
        trial, first, layout = _trial(proposal), proposal.candidates[0], sum_layout(proposal.candidates)
        checks_kw = None if summed_kw is None else summed_kw[: trial.layout.length - layout.length]
        found = self._cap_check.check(trial, active.allowances, outlook, checked, checks_kw, metering)
        if summed_kw is not None and found.result.summed_kw:
            first = self._with_price(first, layout.unpack(summed_kw), outlook.now)
        if self._is_checked and found.allowances:
            return Decision(
                replace(first, allowances=found.allowances), found.limit, found.state, found.result
            )
        if self._is_checked:  # Farms keep a version whose claim is not the one that they have just replayed.
            claim = pack(unpack(first.parameters)[CLAIM]), first.usual_means
            return Decision(None, replace(found.limit, checked_claim=claim), found.state, found.result)
        wide_open = pack(np.full(DAY, OPEN))
        limit = SafetyLimits(outlook.now, wide_open, wide_open, found.limit.share_scale, pack(np.zeros(DAY)))
        result = replace(found.result, reason="published with the check switched off", alarms=())
        return Decision(first, limit, found.state, result)

    def after_gap(self, proposal: Proposal, outlook: RoundInputs) -> Proposal:
        """The proposal, allowing for any limits that farms may hold from outcomes that the store has lost."""
        return replace(proposal, state=self._cap_check.after_gap(proposal.state, outlook))

    def _with_price(self, policy: Policy, sections: Mapping[str, Floats], now: int) -> Policy:
        """The policy with α and the fleet's means. The last statistic is the sum of the farms' weights."""
        *sums_kw, weight_kw = sections["statistics_kw"] - self._noise_kw
        is_known = weight_kw > LEAST_SIGNAL * self._noise_kw
        means = (np.array(sums_kw) / weight_kw).clip(0, 1) if is_known else np.empty(0)
        price = congestion_price(sections["price_kw"], self._noise_kw, now)
        return replace(policy, price=pack(price) if self._rule.is_priced else b"", means=pack(means))


def _usual_means(active: Policy) -> bytes:
    if not (active.usual_means and active.means):
        return active.usual_means or active.means
    return pack(USUAL_MEMORY * unpack(active.usual_means) + (1 - USUAL_MEMORY) * unpack(active.means))


def _trial(proposal: Proposal) -> CandidateSet:
    allowances = tuple(candidate.allowances for candidate in proposal.candidates)
    return CandidateSet(allowances, proposal.offered, proposal.state)
