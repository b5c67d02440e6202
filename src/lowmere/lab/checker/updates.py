"""P2, for one feeder: who was counted, and each merge again from the equations in docs/merge.md."""

import itertools
from collections import Counter
from collections.abc import Sequence

import numpy as np

from lowmere.grid.arrays import Floats, unpack
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.observations import Observations, Upload
from lowmere.lab.checker.run_data import RunData
from lowmere.learning.update import LocalUpdate, flaw
from lowmere.protocol.messages import Check
from lowmere.protocol.policy import STARTING_POLICY, Policy
from lowmere.protocol.records import Evidence

# Each rule's "weigh" and "learn".
RULES = {
    "default": ("penalty", "vote"),
    "default-equal": ("equal", "vote"),
    "default-mean": ("penalty", "mean"),
    "fedavg": ("equal", "mean"),
    "penalty": ("penalty", "mean"),
}
MOST_GUESSES = 256  # at which of their unanswered updates the farms had counted

Choices = dict[str, list[LocalUpdate]]  # for each counted farm, those that may be the one; none if unknown


class Updates:
    def __init__(self, archive: RunData, feeder_id: str, testimony: Observations, tally: CheckReport) -> None:
        self._archive, self._feeder_id, self._testimony, self._tally = archive, feeder_id, testimony, tally
        self._policies = {0: STARTING_POLICY} | {
            round: evidence.policy
            for round, evidence in archive.evidence[feeder_id].items()
            if evidence.policy
        }
        self._sent_back = list(archive.operated[feeder_id].sent_back)  # orders that are not yet spent

    def judge(self, evidence: Evidence) -> Choices:
        """Rounds must come in order, since an order to go back is spent by the round that carries it out."""
        round, counted, choices = evidence.round, Counter(evidence.counted), {}
        uploads = self._testimony.rounds[round].uploads
        for site_id in sorted({*uploads, *counted}):
            upload = uploads.get(site_id, Upload())
            eligible = self._judge_farm(site_id, evidence, upload, counted[site_id])
            if counted[site_id]:
                choices[site_id] = eligible
        self._judge_merge(evidence, choices)
        self._spend_orders(evidence)
        return choices

    def _judge_farm(
        self, site_id: str, evidence: Evidence, upload: Upload, counted: int
    ) -> list[LocalUpdate]:
        def expect(claim: Invariant, holds: object, example: str) -> None:
            self._tally.expect(claim, holds, "{}, round {}: {}", site_id, evidence.round, example)

        valid = [
            update
            for update in upload.in_time
            if update.base_version == evidence.base_version and not flaw(update.contribution)
        ]
        if upload.receipts:
            valid = [update for update in valid if update.digest() in upload.receipts]
            expect(Invariant.RECEIPT_COUNTS, counted, "it has a receipt, but was not counted")
        elif upload.rejected >= upload.sent:
            valid = []
        if not valid and counted <= 1 and self._testimony.may_have_lost(site_id, evidence.round):
            return []
        if upload.receipts:
            example = f"{len(upload.receipts)} receipts, for {len(valid)} valid updates"
            expect(Invariant.RECEIPT, len(upload.receipts) == len(valid) == 1, example)
        if upload.sent and not valid:
            expect(Invariant.LATE_DROPPED, not counted, "it was counted")
        if counted:
            example = f"counted {counted} times, with {len(valid)} valid updates"
            expect(Invariant.COUNTED_ONCE, counted == 1 and valid, example)
        return [update.contribution for update in valid]

    def _judge_merge(self, evidence: Evidence, choices: Choices) -> None:
        base = self._policies.get(evidence.base_version)
        if not (base and all(choices.values()) and self._archive.rule in RULES):
            self._tally.notes["merges not recomputed, for a lost history or an unknown rule"] += 1
            return
        checks = [self._archive.large(name) for _, name in self._testimony.rounds[evidence.round].checks]
        made = [each for check in checks if isinstance(check, Check) for each in check.candidates]
        made += [evidence.policy] if evidence.policy else []
        guesses = itertools.product(*(choices[site_id] for site_id in evidence.counted))
        matches = any(
            self._matches(base, guess, evidence, made) for guess in itertools.islice(guesses, MOST_GUESSES)
        )
        example = "feeder {}, round {}: other weights or parameters"
        self._tally.expect(Invariant.MERGE, matches, example, self._feeder_id, evidence.round)

    def _matches(
        self, base: Policy, contributions: Sequence[LocalUpdate], evidence: Evidence, made: list[Policy]
    ) -> bool:
        due_weights, parameters = merge(self._archive.rule, unpack(base.parameters), contributions)
        weights, earlier = unpack(evidence.weights), self._gone_back_to(evidence.round)
        merged = [each for each in made if each.parameters not in earlier]
        return (
            weights.shape == due_weights.shape
            and np.allclose(weights, due_weights, rtol=1e-5, atol=0)
            and all(np.allclose(unpack(each.parameters), parameters, rtol=0, atol=2e-7) for each in merged)
        )

    def _gone_back_to(self, round: int) -> set[bytes]:
        """The parameters that an operator's order may have put in the place of this round's merge."""
        versions = [
            order.version for order in self._sent_back if order.round <= round and order.version < round
        ]
        return {self._policies[version].parameters for version in versions if version in self._policies}

    def _spend_orders(self, evidence: Evidence) -> None:
        """The newest order overwrites the others, and stands until a version is published after it."""
        round, policy = evidence.round, evidence.policy
        standing = [order for order in self._sent_back if order.round <= round][-1:]
        later = [order for order in self._sent_back if order.round > round]
        self._sent_back = standing + later
        # One that was given during this round may have come too late for it.
        if (
            standing
            and policy
            and (standing[0].round < round or policy.parameters in self._gone_back_to(round))
        ):
            self._sent_back = later


def merge(rule: str, parameters: Floats, contributions: Sequence[LocalUpdate]) -> tuple[Floats, Floats]:
    """The weights, and the new parameters."""
    if not (count := len(contributions)):
        return np.zeros(0), parameters
    weigh, learn = RULES[rule]
    weights = np.ones(count)
    rewards, violations = np.array([(each.reward, each.violation) for each in contributions]).T
    scores = rewards.clip(-1e6, 1e6) - 0.5 * violations.clip(0, 1e6)
    low, high = np.quantile(scores, [0.15, 0.85])
    if weigh == "penalty":
        weights += np.clip((scores - low) / max(high - low, 1e-9), 0, 1)
    weights /= weights.sum()
    steps = np.array([unpack(each.step) for each in contributions]).clip(-0.1, 0.1)
    if learn == "vote":
        moved = parameters + 0.1 * count / (count + 20) * (weights @ np.sign(steps))
        wanted = np.sign(moved) * np.maximum(np.abs(moved) - 0.1 * 0.2, 0)
    else:
        wanted = parameters + weights @ steps
    return weights, np.clip(parameters + np.clip(wanted - parameters, -0.1, 0.1), -1, 1)
