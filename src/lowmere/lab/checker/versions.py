"""The check of one feeder's versions (P1, P6): what farms were told, against what the store held.

Signatures are verified here afresh, and not by the code with which farms verify them.
"""

from itertools import chain

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import SignedOutcome, SignedReplicaList
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.settings import Settings
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.rules import Rules
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.run.history import name_of
from lowmere.lab.run.store_records import FinalStoreState


class Versions:
    """Judges one feeder's openings, outcomes and stored versions."""

    def __init__(self, data: RunData, feeder_id: str, observed: Observations, report: CheckReport) -> None:
        self._data, self._feeder_id, self._observed, self._report = data, feeder_id, observed, report
        self._evidence = data.evidence[feeder_id]
        self._heard = {  # Two owners may send one outcome with different replicas' signatures.
            round: list({encode(one): one for one in map(data.outcome, each.outcomes)}.values())
            for round, each in observed.rounds.items()
        }
        self._rules = Rules(report, feeder_id)

    def judge(self) -> None:
        """Judges every round, and then what the store held at the end."""
        self._rules.version_seen(0, policy_sha256(STARTING_POLICY))
        for outcome in chain.from_iterable(self._heard.values()):
            self._rules.version_seen(outcome.version, policy_sha256(outcome.policy))
        for round in sorted({*self._evidence, *self._observed.rounds}):
            self._judge_broadcasts(round)
            self._judge_outcomes(round)
        if stored := self._data.store.get(self._feeder_id):
            self._judge_store(stored)
        else:
            self._report.gaps["feeders whose store could not be read at the end"] += 1

    def _judge_broadcasts(self, round: int) -> None:
        told, evidence = self._observed.rounds[round], self._evidence.get(round)
        if told.openings:
            counts = len(told.openings), len(told.checks), len({attempt for attempt, _ in told.checks})
            example = "{} openings, and {} checks in {} attempts".format(*counts)
            self._expect(Invariant.ONE_OPENING, counts[0] == 1 and counts[1] == counts[2], round, example)
        for base in {base for base, _ in told.openings} | ({evidence.base_version} if evidence else set()):
            self._rules.active_version_seen(Invariant.BASE, round, base)

    def _judge_outcomes(self, round: int) -> None:
        outcomes, evidence = self._heard.get(round, []), self._evidence.get(round)
        if evidence and evidence.version is not None and evidence.policy:
            for sha256 in {policy_sha256(evidence.policy), str(evidence.policy_sha256)}:
                self._rules.version_seen(evidence.version, sha256)
        if outcomes:
            self._expect(Invariant.ONE_OUTCOME, len(outcomes) == 1, round, f"farms received {len(outcomes)}")
        for name in self._observed.rounds[round].outcomes:
            self._expect(Invariant.SIGNED, self._is_signed(name), round, "forged, or another feeder's")
        for outcome in outcomes:
            if not outcome.published:
                self._rules.active_version_seen(Invariant.REFUSAL, round, outcome.version)
            if evidence:
                policy = outcome.policy if outcome.published else None
                same = evidence.limit == outcome.limit and evidence.policy == policy
                self._expect(Invariant.STORED_FIRST, same, round, "the store holds another outcome")
            elif self._is_gone(round):
                self._expect(Invariant.STORED_FIRST, False, round, "the store holds no outcome")
            else:
                self._report.gaps["outcomes whose evidence the run did not collect"] += 1

    def _is_gone(self, round: int) -> bool:
        """The store has been read at or past this round."""
        stored = self._data.store.get(self._feeder_id)
        return round < max(self._evidence, default=0) or bool(stored and round not in stored.evidence)

    def _is_signed(self, name: str) -> bool:
        signed = self._data.large(name)
        assert isinstance(signed, SignedOutcome)
        has_majority = all(is_majority_signed(signed, each) for each in self._observed.replica_lists)
        return has_majority and self._data.outcome(name).feeder_id == self._feeder_id

    def _judge_store(self, stored: FinalStoreState) -> None:
        last = decode(stored.head.outcome.body, Outcome).round if stored.head else 0
        heard = max((round for round, outcomes in self._heard.items() if outcomes), default=0)
        self._expect(Invariant.HEAD_KEPT, last >= heard, heard, f"the store ends at round {last}")
        self._rules.versions_listed(stored.versions)
        for round, evidence in self._evidence.items():
            if round > last - Settings(0).evidence_rounds:
                same = stored.evidence.get(round) == name_of(encode(evidence))
                self._expect(Invariant.EVIDENCE_KEPT, same, round, "it has changed, or is gone")

    def _expect(self, invariant: Invariant, holds: object, round: int, example: str) -> None:
        self._report.expect(invariant, holds, "feeder {}, round {}: {}", self._feeder_id, round, example)


def listed_keys(replica_list: str) -> set[bytes]:
    """The signing keys in a farm's `replica_list`."""
    body = decode(bytes.fromhex(replica_list), SignedReplicaList).body
    return {each.signing_key for each in decode(body, ReplicaList).replicas}


def is_majority_signed(signed: SignedOutcome, replica_list: str) -> bool:
    """Whether most of the listed replicas signed the outcome."""
    keys, data = listed_keys(replica_list), b"lowmere outcome" + signed.body
    valid = {
        each.key for each in signed.signatures if each.key in keys and verifies(each.key, each.value, data)
    }
    return 2 * len(valid) > len(keys)


def verifies(key: bytes, signature: bytes, data: bytes) -> bool:
    """Whether the key signed the data."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True
