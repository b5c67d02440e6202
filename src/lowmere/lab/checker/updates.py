"""The check of one feeder's updates (P2): who was counted, and each merge again by docs/concepts/merge.md."""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.protocol.messages import Check
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.core.protocol.records import Evidence
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.observations import Observations, Upload
from lowmere.lab.checker.rules import Rules
from lowmere.lab.checker.run_data import RunData
from lowmere.learning.update import LocalUpdate, flaw

# Each rule's "weigh" and "learn".
RULES = {
    "default": ("gain", "vote"),
    "no-penalty": ("gain", "vote"),
    "no-price": ("gain", "vote"),
    "no-forecaster": ("gain", "vote"),
    "equal-weights": ("equal", "vote"),
    "default-equal": ("equal", "vote"),
    "default-mean": ("penalty", "mean"),
    "fedavg": ("equal", "mean"),
    "penalty": ("penalty", "mean"),
    "unrestrained": ("equal", "mean"),
}
# For those that learn the forecaster: its "weigh", how much violation counts, and the part that is trimmed.
FORECASTERS = {
    **dict.fromkeys(["default", "no-price"], ("penalty", 1.0, 0.2)),
    "no-penalty": ("penalty", 0.0, 0.2),
    **dict.fromkeys(["equal-weights", "default-equal"], ("equal", 1.0, 0.2)),
    **dict.fromkeys(["penalty", "default-mean"], ("penalty", 1.0, 0.0)),
    "fedavg": ("equal", 1.0, 0.0),
}
MOST_GUESSES = 256  # at which of their unanswered updates the farms had counted

Choices = dict[str, list[LocalUpdate]]  # for each counted farm, those that may be the one; none if unknown


class Updates:
    """Judges which updates each round of a feeder counted, and how it merged them."""

    def __init__(self, data: RunData, feeder_id: str, observed: Observations, report: CheckReport) -> None:
        self._data, self._feeder_id, self._observed, self._report = data, feeder_id, observed, report
        self._policies = {0: STARTING_POLICY} | {
            round: evidence.policy for round, evidence in data.evidence[feeder_id].items() if evidence.policy
        }
        self._sent_back = list(data.operated[feeder_id].sent_back)  # orders that are not yet spent
        self._rules = Rules(report, feeder_id)

    def judge(self, evidence: Evidence) -> Choices:
        """Judges a round, and returns the updates that each counted farm may have had counted.

        Rounds must come in order, since an order to go back is spent by the round that carries it out.
        """
        uploads, counted = self._observed.rounds[evidence.round].uploads, set(evidence.counted)
        valid = {
            site_id: self._judge_farm(site_id, evidence, uploads.get(site_id, Upload()), site_id in counted)
            for site_id in sorted({*uploads, *counted})
        }
        self._rules.updates_counted(evidence.round, len(evidence.counted), evidence.counted)
        choices = {site_id: updates for site_id, updates in valid.items() if site_id in counted}
        self._judge_merge(evidence, choices)
        self._spend_orders(evidence)
        return choices

    def _judge_farm(
        self, site_id: str, evidence: Evidence, upload: Upload, counted: bool
    ) -> list[LocalUpdate]:
        round, base = evidence.round, evidence.base_version
        valid = [each for each in upload.in_time if each.base_version == base and not flaw(each.contribution)]
        if upload.was_late:
            valid, is_dropped = [], not counted and not upload.receipts
            self._report.expect(Invariant.LATE_DROPPED, is_dropped, "{}, round {}: was late", site_id, round)
        elif upload.receipts:
            valid = [update for update in valid if update.digest() in upload.receipts]
        elif upload.rejected >= upload.sent:
            valid = []
        digests = [update.digest() for update in valid]
        if not valid and self._observed.may_have_lost(site_id, round):
            digests = [*upload.receipts, b""]  # It may have sent anything, unrecorded.
        elif upload.sent and not valid and not upload.was_late:
            self._report.expect(Invariant.LATE_DROPPED, not counted, "{}, round {}: counted", site_id, round)
        for digest in digests:
            self._rules.update_sent(site_id, round, base, digest)
        for digest in upload.receipts:
            self._rules.update_accepted(site_id, round, base, digest)
        return [update.contribution for update in valid]

    def _judge_merge(self, evidence: Evidence, choices: Choices) -> None:
        base = self._policies.get(evidence.base_version)
        if not (base and all(choices.values()) and self._data.rule in RULES):
            self._report.notes["merges not recomputed, for a lost history or an unknown rule"] += 1
            return
        checks = [self._data.large(name) for _, name in self._observed.rounds[evidence.round].checks]
        made = [each for check in checks if isinstance(check, Check) for each in check.candidates]
        made += [evidence.policy] if evidence.policy else []
        guesses = itertools.product(*(choices[site_id] for site_id in evidence.counted))
        rule, earlier = self._data.rule, self._gone_back_to(evidence.round)
        merged = [each for each in made if each.learned not in earlier]
        matches = any(
            is_merge(rule, base, guess, unpack(evidence.weights), merged)
            for guess in itertools.islice(guesses, MOST_GUESSES)
        )
        example = "feeder {}, round {}: other weights or parameters"
        self._report.expect(Invariant.MERGE, matches, example, self._feeder_id, evidence.round)

    def _gone_back_to(self, round: int) -> set[tuple[bytes, ...]]:
        """The parameters that an operator's order may have put in the place of this round's merge."""
        versions = [
            order.version for order in self._sent_back if order.round <= round and order.version < round
        ]
        return {self._policies[version].learned for version in versions if version in self._policies}

    def _spend_orders(self, evidence: Evidence) -> None:
        """Drops the orders to go back that this round ends.

        The newest order overwrites the others, and stands until a version is published after it.
        """
        round, policy = evidence.round, evidence.policy
        standing = [order for order in self._sent_back if order.round <= round][-1:]
        later = [order for order in self._sent_back if order.round > round]
        self._sent_back = standing + later
        # One that was given during this round may have come too late for it.
        if standing and policy and (standing[0].round < round or policy.learned in self._gone_back_to(round)):
            self._sent_back = later


def is_merge(
    rule: str, base: Policy, updates: Sequence[LocalUpdate], weights: Floats, policies: Sequence[Policy]
) -> bool:
    """Whether the rule gives the updates these weights, and takes `base` to these policies' parameters."""
    due_weights, parameters = merge(rule, unpack(base.parameters), updates)
    shared = merge_forecaster(rule, unpack(base.extension.weights), updates)
    # The last release's owners learn no forecaster.
    made = [
        unpack(each.extension.weights)
        for each in policies
        if each.extension.weights or base.extension.weights
    ]
    return (
        all(each.shape == shared.shape and np.allclose(each, shared, rtol=0, atol=2e-7) for each in made)
        and weights.shape == due_weights.shape
        and np.allclose(weights, due_weights, rtol=1e-5, atol=0)
        and all(np.allclose(unpack(each.parameters), parameters, rtol=0, atol=2e-7) for each in policies)
    )


def merge(rule: str, parameters: Floats, contributions: Sequence[LocalUpdate]) -> tuple[Floats, Floats]:
    """The weight of each update, and the new parameters, by the equations in docs/concepts/merge.md."""
    if not (count := len(contributions)):
        return np.zeros(0), parameters
    weigh, learn = RULES[rule]
    weights = _by_level(weigh, contributions, 1.0)
    if weigh == "gain":
        changes = np.array([(each.reward_change, each.violation_change) for each in contributions])
        gains = changes.clip(-1e6, 1e6) @ [1, -2]
        sizes = sorted(abs(gain) for gain in gains if gain) or [1]
        usual = sizes[(len(sizes) + 1) // 3]
        weights *= np.sign(gains) * np.minimum(np.abs(gains), usual) / usual
    steps = np.array([unpack(each.step) for each in contributions]).clip(-0.1, 0.1)
    if learn == "vote":
        moved = parameters + 0.1 * count / (count + 20) * (weights @ np.sign(steps))
        wanted = np.sign(moved) * np.maximum(np.abs(moved) - 0.1 * 0.15, 0)
    else:
        wanted = parameters + weights @ steps
    return weights, np.clip(parameters + np.clip(wanted - parameters, -0.1, 0.1), -1, 1)


def merge_forecaster(rule: str, shared: Floats, contributions: Sequence[LocalUpdate]) -> Floats:
    """The forecaster's new weights, likewise; none if the rule learns none."""
    if rule not in FORECASTERS:
        return np.zeros(0)
    shared = shared if len(shared) else np.array([0.5, 0.5, 0, 0, 0])
    if not (count := len(contributions)):
        return shared
    weigh, penalty, trim = FORECASTERS[rule]
    weights, cut = _by_level(weigh, contributions, penalty), min(math.ceil(trim * count), (count - 1) // 2)
    grains = np.array([np.frombuffer(each.forecaster_step or bytes(5), np.int8) for each in contributions])
    moves = []
    for steps in (0.025 * grains.T).clip(-0.1, 0.1):
        kept = sorted(range(count), key=steps.__getitem__)[cut : count - cut]
        moves.append(np.average(steps[kept], weights=weights[kept]))
    moved: Floats = np.clip(shared + np.array(moves), -1, 1)
    return moved


def _by_level(weigh: str, contributions: Sequence[LocalUpdate], penalty: float) -> Floats:
    """Weights that add up to 1: by reward less violation for "penalty", and otherwise equal."""
    weights = np.ones(len(contributions))
    if weigh == "penalty":
        rewards, violations = np.array([(each.reward, each.violation) for each in contributions]).T
        scores = rewards.clip(-1e6, 1e6) - 0.5 * penalty * violations.clip(0, 1e6)
        low, high = np.quantile(scores, [0.15, 0.85])
        weights += np.clip((scores - low) / max(high - low, 1e-9), 0, 1)
    return weights / float(weights.sum())
