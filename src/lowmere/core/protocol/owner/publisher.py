"""A feeder's active version, and how a round's updates and its sum become the next outcome."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.time import Timetable
from lowmere.core.limits.alarms import OVER_LISTING
from lowmere.core.live.interface import Measured
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.merge import Proposal
from lowmere.core.protocol.messages import NAMED_FOR, Reason, SignedOutcome
from lowmere.core.protocol.outcome import Outcome, policy_sha256, signature_of, verify_earlier
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.attempts import CheckEnded
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.records import Decided, Evidence, Head, Opened, RoundLog
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.summing import noise_factor
from lowmere.core.protocol.validation import validate_times

MOST_TOLD = 3  # farms that one alarm lists


@dataclass
class RejectionLog:
    """What farms have done wrong since this owner's last outcome."""

    rejected: Counter[str] = field(default_factory=Counter)
    named: dict[str, str] = field(default_factory=dict)  # with the first reason for each

    def note(self, site_id: str, reason: Reason) -> None:
        """Count a rejection, and name the farm if no honest one would have earned it."""
        self.rejected[reason] += 1
        if reason in NAMED_FOR:
            self.named.setdefault(site_id, NAMED_FOR[reason])

    def then(self, later: "RejectionLog") -> "RejectionLog":
        """This log and a later one, as one."""
        return RejectionLog(self.rejected + later.rejected, later.named | self.named)


class Publisher:
    """Keeps a feeder's active version, and makes each round's candidates and outcome.

    It neither signs nor sends an outcome. Replicas sign it once it is stored, and `RoundMachine` sends it.
    """

    def __init__(self, own: Credentials, first_round: int, timetable: Timetable, gap_end: int = 0) -> None:
        """No round before `first_round` is run. Those before `gap_end` may have been run, and then lost
        from the store by a restore or recovery."""
        self.head: Head | None = None
        self.round, self.version, self._policy = 0, 0, STARTING_POLICY  # of the last outcome
        self.orders, self.rejections = Overrides(), RejectionLog()
        self._unstored = RejectionLog()  # in a decision that may yet have to be made again
        self.lost: Outcome | None = None  # a version that farms hold and the store doesn't
        self._basis: SignedOutcome | None = None  # that proves `lost`, or else the active version
        self.first_round, self._own, self._timetable = first_round, own, timetable
        self._gap_end = gap_end
        self._has_given_up = False  # the last version, so the merge's state doesn't say what farms run

    @property
    def announced(self) -> SignedOutcome | None:
        """The outcome to send to farms: the last one, if it is signed and no later one can have been lost."""
        head = self.head
        is_current = head and not head.withdrawn_from and self.round >= self._gap_end
        return head.outcome if head and is_current and head.outcome.signatures else None

    @property
    def trusted_state(self) -> bytes:
        """The last round's merge state; empty if there is none, or a thief may have written it."""
        return self.head.merge_state if self.head and not self._may_be_a_thiefs() else b""

    @property
    def lacks_proof(self) -> bool:
        """Whether only a lone replica signed the active version, so that the others would sign no refusal."""
        least = self._own.replicas.least_signers
        return self.version > 0 and self._basis is not None and len(self._basis.signatures) < least

    def adopt(self, head: Head) -> None:
        """Take a head that is stored and voted on. A version that no majority signed is given up."""
        outcome = decode(head.outcome.body, Outcome)
        active = self._verified(head.basis, outcome.feeder_id)
        self.head, self.round, self._unstored = head, outcome.round, RejectionLog()
        if head.withdrawn_from:
            self.round, self.first_round = outcome.version, max(self.first_round, head.withdrawn_from)
        self.version, self._policy = (active.version, active.policy) if active else (0, STARTING_POLICY)
        self._has_given_up = self.version != outcome.version
        if not self.lost or self.lost.version <= self.version:
            self.lost, self._basis = None, head.basis if active else None

    def _verified(self, signed: SignedOutcome | None, feeder_id: str, least: int = 1) -> Outcome | None:
        """The outcome, if a majority signed it for this feeder and timetable; or else None."""
        try:
            outcome = signed and verify_earlier(signed, self._own.cluster_key, self._own.replicas, least)
            if outcome:
                validate_times(outcome, self._own.replicas.timetable(self._timetable, outcome.round))
        except Malformed:
            return None
        return outcome if outcome and outcome.feeder_id == feeder_id else None

    def take_back(self, held: SignedOutcome, feeder_id: str, opened: Opened) -> bool:
        """Recover a version from a farm. Returns whether its outcome proves that the store has lost one.

        If so, this round is refused, and its outcome names that version, which passed its own check.
        If the store has lost only the signatures of the active version, the round goes on with these.
        """
        lost = self._verified(held, feeder_id, self._own.replicas.least_signers)
        if not lost or lost.round >= opened.round:
            return False
        if lost.version == self.version and self.lacks_proof:
            self._basis = held
            return True
        if lost.version <= self.version:
            return False
        if not self.lost or lost.version > self.lost.version:
            self.lost, self._basis = lost, held
        return True

    def propose(self, config: RoundConfig, log: RoundLog) -> Proposal:
        """The candidate to check, from the round's updates."""
        state, back = self.trusted_state, self.orders.due_back(self.version)
        earlier = back.policy if back else None
        return config.merge.propose(state, self._policy, log.opened.outlook, log.contributions, earlier)

    def _may_be_a_thiefs(self) -> bool:
        """Whether the head is from before a theft's confirmation. Nobody can judge its state, so it goes."""
        if not self.head:
            return False
        start_s = decode(self.head.outcome.body, Outcome).start_s  # This is what a confirmation looks at.
        round = self._timetable.round_at(start_s + self._timetable.round_s / 2)
        return self._own.replicas.distrusts(round, self._timetable)

    def decide(
        self, now: float, config: RoundConfig, log: RoundLog, ended: CheckEnded, measured: Measured
    ) -> Decided:
        """The round's outcome and evidence, from the sum that its check `ended` with, or from none."""
        assert log.sealed and log.proposal
        cause, checked, summed_kw, gaps = ended
        opened, proposal, feeder_id = log.opened, log.proposal, config.feeder.feeder_id
        if not proposal.state:  # See `Proposed.without_state`.
            proposal = replace(proposal, state=self.propose(config, log).state)
        if (
            self.lost
            or self._has_given_up
            or self.first_round > max(self.round, 1)
            or self._may_be_a_thiefs()
        ):
            proposal = config.merge.after_gap(proposal, opened.outlook)
        summed = checked, summed_kw, noise_factor(log.attempts), gaps
        decision = config.merge.decide(proposal, self._policy, opened.outlook, *summed, log.named)
        if cause:
            reason = f"{decision.verdict.reason}: {cause}"
            decision = replace(decision, verdict=replace(decision.verdict, reason=reason))
        decision = self.orders.applied(decision, proposal, self.version)
        new, verdict = decision.policy, decision.verdict
        version, policy = (opened.round, new) if new else (self.version, self._policy)
        if self.lost:
            version, policy = self.lost.version, self.lost.policy
            reason = f"farms hold version {version}, which the store had lost; going on from it"
            verdict = replace(verdict, reason=reason)
        outcome = Outcome(
            feeder_id,
            opened.round,
            opened.start_s,
            opened.length_s,
            version,
            policy,
            decision.limit,
            lost_before=self._gap_end,
        )
        self._unstored = rejections = self._unstored.then(self.rejections)
        self.rejections = RejectionLog()
        raised = verdict.alarms + measured.alarms + _naming_alarms(config, log, rejections)
        verdict = replace(verdict, alarms=raised)
        over_listing = dict.fromkeys(verdict.over_listing, OVER_LISTING)
        evidence = Evidence(
            feeder_id=feeder_id,
            round=opened.round,
            start_s=opened.start_s,
            base_version=version if self.lost else opened.base_version,
            version=version if new else None,
            policy=new,
            policy_sha256=policy_sha256(new) if new else None,
            limit=decision.limit,
            verdict=verdict,
            counted=tuple(sorted(log.contributions)),
            weights=proposal.weights,
            checked=checked,
            attempts=log.attempts,
            rejected=dict(rejections.rejected),
            uploads_due_s=log.sealed.uploads_due_s,
            decided_s=now,
            nominal_cap_kw=opened.outlook.nominal_cap_kw,
            median_reward=float(np.median([each.reward for each in log.contributions.values()] or 0)),
            saving=decision.saving,
            measured_kw=measured.draw_kw,
            measured_caps_kw=measured.cap_kw,
            named=dict(sorted((over_listing | rejections.named | log.named).items())),
        )
        # The list tells a later owner whose signatures were enough for this one to send the outcome.
        unsigned = SignedOutcome(encode(outcome), (), self._own.replica_list)
        return Decided(opened.round, Head(unsigned, decision.state, basis=self._basis), evidence)


def _naming_alarms(config: RoundConfig, log: RoundLog, rejections: RejectionLog) -> tuple[Alarm, ...]:
    """An alarm for farms that spoilt the secure sum, and a notice for those that only sent a bad message.

    The first are left out of the check. A bad message is dropped, and its farm is still checked.
    """
    found = [
        (AlarmKind.FARM_NAMED, "in the secure sum", sorted(log.named)),
        (AlarmKind.BAD_MESSAGE, "for a bad message", sorted(rejections.named.keys() - log.named.keys())),
    ]
    return tuple(
        Alarm(
            kind,
            f"round {log.opened.round} named {len(ids)} of {len(config.site_ids)} farms as at fault {why} "
            f"({', '.join(ids[:MOST_TOLD])}{', ...' * (len(ids) > MOST_TOLD)})",
        )
        for kind, why, ids in found
        if ids
    )


def signed_alone(decided: Decided, own: Credentials) -> Decided:
    """The entry with its outcome signed by the only replica, where there is no store to read it from."""
    body = decided.head.outcome.body
    signed = SignedOutcome(body, (signature_of(body, own.key),), own.replica_list)
    return replace(decided, head=decided.head.signed(signed))
