"""P1 and P6, for one feeder: what farms were told, against what the store held then and at the end."""

from collections import defaultdict

from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.signatures import is_majority_signed
from lowmere.lab.run.history import name_of
from lowmere.lab.run.store_records import FinalStoreState
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.messages import SignedOutcome
from lowmere.protocol.outcome import Outcome, policy_sha256
from lowmere.protocol.policy import STARTING_POLICY
from lowmere.protocol.settings import Settings


class Versions:
    def __init__(self, archive: RunData, feeder_id: str, testimony: Observations, tally: CheckReport) -> None:
        self._archive, self._feeder_id, self._testimony, self._tally = archive, feeder_id, testimony, tally
        self._evidence = archive.evidence[feeder_id]
        self._heard = {  # Two owners may send one outcome with different replicas' signatures.
            round: list({encode(one): one for one in map(archive.outcome, each.outcomes)}.values())
            for round, each in testimony.rounds.items()
        }
        self._hashes: defaultdict[int, set[str]] = defaultdict(set)  # by version
        self._hashes[0].add(policy_sha256(STARTING_POLICY))
        for outcomes in self._heard.values():
            for outcome in outcomes:
                self._hashes[outcome.version].add(policy_sha256(outcome.policy))
        for evidence in self._evidence.values():
            if evidence.version is not None and evidence.policy:
                self._hashes[evidence.version] |= {
                    policy_sha256(evidence.policy),
                    str(evidence.policy_sha256),
                }

    def judge(self) -> None:
        active = 0
        for round in sorted({*self._evidence, *self._testimony.rounds}):
            self._judge_broadcasts(round, active)
            self._judge_outcomes(round, active)
            active = round if round in self._hashes else active
        for version, hashes in self._hashes.items():
            self._expect(Invariant.ONE_POLICY, len(hashes) == 1, version, f"{len(hashes)} policies")
        if stored := self._archive.store.get(self._feeder_id):
            self._judge_store(stored)
        else:
            self._tally.notes["feeders whose store could not be read at the end"] += 1

    def _judge_broadcasts(self, round: int, active: int) -> None:
        told, evidence = self._testimony.rounds[round], self._evidence.get(round)
        if told.openings:
            attempts = {attempt for attempt, _ in told.checks}
            same = len(told.openings) == 1 and len(told.checks) == len(attempts)
            example = (
                f"{len(told.openings)} openings, and {len(told.checks)} checks in {len(attempts)} attempts"
            )
            self._expect(Invariant.ONE_OPENING, same, round, example)
        if bases := {base for base, _ in told.openings} | ({evidence.base_version} if evidence else set()):
            self._expect(
                Invariant.BASE, bases == {active}, round, f"its base is {bases}, but {active} was published"
            )

    def _judge_outcomes(self, round: int, active: int) -> None:
        outcomes, evidence = self._heard.get(round, []), self._evidence.get(round)
        if outcomes:
            self._expect(Invariant.ONE_OUTCOME, len(outcomes) == 1, round, f"farms received {len(outcomes)}")
        for name in self._testimony.rounds[round].outcomes:
            self._expect(
                Invariant.SIGNED, self._is_signed(name), round, "a forged outcome, or another feeder's"
            )
        for outcome in outcomes:
            if not outcome.published:
                self._expect(
                    Invariant.REFUSAL, outcome.version == active, round, f"left version {outcome.version}"
                )
            if evidence:
                same = (evidence.limit, evidence.policy) == (
                    outcome.limit,
                    outcome.policy if outcome.published else None,
                )
                self._expect(Invariant.STORED_FIRST, same, round, "the store holds another outcome")
            elif self._is_gone(round):
                self._expect(Invariant.STORED_FIRST, False, round, "the store holds no outcome")
            else:
                self._tally.notes["outcomes whose evidence the run did not collect"] += 1

    def _is_gone(self, round: int) -> bool:
        """The store has been read at or past this round."""
        stored = self._archive.store.get(self._feeder_id)
        return round < max(self._evidence, default=0) or bool(stored and round not in stored.evidence)

    def _is_signed(self, name: str) -> bool:
        signed = self._archive.large(name)
        assert isinstance(signed, SignedOutcome)
        has_majority = all(is_majority_signed(signed, each) for each in self._testimony.replica_lists)
        return has_majority and self._archive.outcome(name).feeder_id == self._feeder_id

    def _judge_store(self, stored: FinalStoreState) -> None:
        last = decode(stored.head.outcome.body, Outcome).round if stored.head else 0
        heard = max((round for round, outcomes in self._heard.items() if outcomes), default=0)
        self._expect(Invariant.HEAD_KEPT, last >= heard, heard, f"the store ends at round {last}")
        for version, hashes in self._hashes.items():
            if version:
                kept = stored.versions.get(version)
                self._expect(Invariant.VERSION_KEPT, {kept} == hashes, version, f"the store's hash is {kept}")
        for round, evidence in self._evidence.items():
            if round > last - Settings(0).evidence_rounds:
                same = stored.evidence.get(round) == name_of(encode(evidence))
                self._expect(Invariant.EVIDENCE_KEPT, same, round, "it has changed, or is gone")

    def _expect(self, claim: Invariant, holds: object, round: int, example: str) -> None:
        self._tally.expect(claim, holds, "feeder {}, round {}: {}", self._feeder_id, round, example)
