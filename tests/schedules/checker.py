"""Holds a history against the promises. It reads events in order, so "before" needs no clock."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache, lru_cache

import numpy as np

from lowmere.grid.arrays import Floats, unpack
from lowmere.grid.site import DAY
from lowmere.lab.checker import unmasking
from lowmere.lab.checker.signatures import is_majority_signed
from lowmere.lab.checker.sums import firm_rises_kw
from lowmere.learning.rules import rule_named
from lowmere.learning.update import LocalUpdate
from lowmere.protocol.codec import decode, encode
from lowmere.protocol.farm.machine import Saved
from lowmere.protocol.messages import (
    Ack,
    Check,
    MaskedShare,
    MaskTotal,
    NewRoundInputs,
    Open,
    Query,
    Receipt,
    Rejected,
    SignedOutcome,
    Sketch,
    Unmask,
    Update,
)
from lowmere.protocol.outcome import Outcome, policy_sha256
from lowmere.protocol.policy import STARTING_POLICY, Policy
from lowmere.protocol.records import Accepted, Attempted, Decided, Evidence, Opened, Sealed, Summed, Verified
from tests.schedules import history as events
from tests.schedules import workload

FEWEST_IN_A_SUM, MOST_CHECKS = 8, 6
FALLBACK_AFTER_S = 3.5 * 3600
NOISE_TAIL = 30


class Breach(Exception):
    """Its text starts with the promise that was broken."""


def require(kept: object, breach: str) -> None:
    if not kept:
        raise Breach(breach)


@dataclass
class Round:
    opened: Opened
    accepted: dict[str, LocalUpdate] = field(default_factory=dict)
    sealed: bool = False
    attempts: dict[int, int] = field(default_factory=dict)  # and whose each is
    sums: dict[int, tuple[str, ...]] = field(default_factory=dict)
    passed: dict[int, tuple[str, ...]] = field(default_factory=dict)  # of each sum's farms
    checks: dict[int, Check] = field(default_factory=dict)
    challenges: dict[int, int] = field(default_factory=dict)
    decided: Decided | None = None


@dataclass
class Farm:
    updates: set[Update] = field(default_factory=set)
    acknowledged: Ack = field(default_factory=lambda: Ack(0, 0))
    outcomes_saved: set[int] = field(default_factory=set)
    answers: dict[tuple[type, int, int], MaskedShare | Sketch | MaskTotal] = field(
        default_factory=dict
    )  # the first
    # Since it booted:
    disk: Saved = field(default_factory=Saved)
    saved: Saved | None = None
    draws: dict[tuple[int, int], MaskedShare] = field(default_factory=dict)


@cache
def _unmasker(site_id: str) -> unmasking.Unmasker:
    return unmasking.Unmasker(site_id, workload.secret(site_id))


@lru_cache(64)
def _has_a_majority(signed: SignedOutcome) -> bool:
    return is_majority_signed(signed, encode(workload.REPLICAS[0].replica_list).hex())


def check(history: events.History, checker: "Checker") -> None:
    for index, (now_s, event) in enumerate(history):
        checker.now_s = now_s
        try:
            checker.see(event)
        except Breach as breach:
            raise Breach(f"{breach} (event {index}, at {now_s:.3f} s)") from None


class Checker:
    def __init__(self, hostile: Iterable[str] = ()) -> None:
        self.now_s = 0.0
        self._fence = self._calm_from = 0
        self._rounds: dict[int, Round] = {}
        self._farms: defaultdict[str, Farm] = defaultdict(Farm)
        self._outcomes: dict[bytes, Outcome] = {}  # by body
        self._version, self._policy = 0, STARTING_POLICY
        self._rosters: list[frozenset[str]] = []
        self._hostile = set(hostile)

    def see(self, event: object) -> None:
        match event:
            case events.OwnerSaid():
                self._owner_said(event)
            case events.FarmSaid(site_id, message):
                self._farm_said(self._farms[site_id], message)
            case events.Dispatched():
                self._dispatched(self._farms[event.site_id], event)
            case events.FarmSaved(site_id, saved):
                self._farm_saved(self._farms[site_id], saved)
            case events.Committed(fence, entry):
                require(fence == self._fence, "P6: an owner stored an entry after it was replaced")
                self._committed(entry)
            case events.Booted(site_id, disk):
                farm = self._farms[site_id]
                farm.disk, farm.saved, farm.draws = disk, None, {}
            case events.TookOver(fence):
                self._fence = fence
            case events.Enrolled(roster):
                self._rosters.append(roster)
            case events.FaultsStopped(round):
                self._calm_from = round
            case events.Raised(trace):
                raise Breach(f"raised: {trace}")
            case events.Ended(versions):
                self._ended(versions)

    # The store.

    def _committed(self, entry: object) -> None:
        last = self._rounds[max(self._rounds)] if self._rounds else None
        if isinstance(entry, Opened):
            require(not last or entry.round > last.opened.round, "P1: a round was opened again")
            require(not last or last.decided, "P6: a round was abandoned with its updates")
            require(entry.base_version == self._version, "P1: a round's base is not the active version")
            self._rounds[entry.round] = Round(entry)
            return
        require(last and last.opened.round == entry.round and not last.decided, "P1: a past round changed")
        match entry:
            case Accepted():
                self._accepted(last, entry)
            case Sealed():
                last.sealed = True
            case Attempted():
                require(entry.attempt not in last.attempts, "P5: an attempt's number was used twice")
                require(entry.attempt <= MOST_CHECKS, "P5: a round has too many checks")
                last.attempts[entry.attempt] = self._fence
            case Summed():
                require(last.sums.setdefault(entry.attempt, entry.sites) == entry.sites, "P5: two sets")
            case Verified():
                self._verified(last, entry)
            case Decided():
                self._decided(last, entry)

    def _accepted(self, round: Round, entry: Accepted) -> None:
        require(not round.sealed, "P2: a late update was accepted")
        for site_id, contribution in entry.contributions.items():
            update = Update(entry.round, round.opened.base_version, contribution)
            require(site_id not in round.accepted, "P2: a farm was accepted twice in one round")
            require(update in self._farms[site_id].updates, "P2: an update was not made for this round")
            round.accepted[site_id] = contribution

    def _verified(self, round: Round, entry: Verified) -> None:
        require(entry.attempt not in round.passed, "P5: two sets")
        require(entry.named.keys() <= self._hostile, "P7: an honest farm is named")
        passed = tuple(each for each in round.sums[entry.attempt] if each not in entry.left_out)
        round.passed[entry.attempt], check = passed, round.checks[entry.attempt]
        for site_id in self._hostile.intersection(passed):
            opened = self._opened(site_id, check, unmasking.TableLayout(workload.FEEDER_ID, check))
            require(opened.digits.max() < 8, "P7: a draw that is out of range is in a sum")

    def _opened(self, site_id: str, check: Check, layout: unmasking.TableLayout) -> unmasking.OpenedShare:
        """A farm's draw is the same after a reboot, since every week is."""
        draw = self._farms[site_id].answers[MaskedShare, check.round, check.attempt]
        opened = _unmasker(site_id).open(check, draw, layout)
        require(opened, "P7: a draw that can't be opened is in a sum")
        return opened

    def _decided(self, round: Round, entry: Decided) -> None:
        outcome, evidence = decode(entry.head.outcome.body, Outcome), entry.evidence
        require(evidence.counted == tuple(sorted(round.accepted)), "P2: counted is not what was accepted")
        require(len(unpack(evidence.weights)) == len(round.accepted), "P2: not one weight for each update")
        require(evidence.named.keys() <= self._hostile, "P7: an honest farm is named")
        if evidence.version is not None:
            require(evidence.version == entry.round, "P1: a version does not bear its round's number")
            self._merged(round, outcome.policy)
            self._under_the_cap(round, evidence, outcome.policy)
            self._version, self._policy = evidence.version, evidence.policy
        active = (outcome.version, outcome.policy) == (self._version, self._policy)
        require(active, "P3: an outcome does not carry the active version")
        round.decided, self._outcomes[entry.head.outcome.body] = entry, outcome

    def _merged(self, round: Round, policy: Policy) -> None:
        expected = unpack(self._policy.parameters)
        if updates := [round.accepted[site_id] for site_id in sorted(round.accepted)]:
            rule, steps = rule_named("default").strategy, np.array([unpack(each.step) for each in updates])
            weights = rule.weights(*np.array([(each.reward, each.violation) for each in updates]).T)
            expected = rule.aggregate(expected, steps, weights)
        merged = np.allclose(unpack(policy.parameters), expected, rtol=0, atol=1e-6)
        require(merged, "P2: the parameters are not the merge of the accepted updates")

    def _under_the_cap(self, round: Round, evidence: Evidence, policy: Policy) -> None:
        """Every farm replays the published policy here, whether or not it was checked."""
        require(round.passed.get(evidence.attempts) == evidence.checked, "P3: published with no stored sum")
        draws_kw = {site_id: workload.replay_kw(site_id, (policy,))[:DAY] for site_id in workload.SITES}
        check, summed_kw = round.checks[evidence.attempts], unpack(evidence.verdict.summed_kw)
        rise_kw = firm_rises_kw(policy, check, (workload.SITES[each].battery for each in evidence.checked))
        due_kw, rounding_kw = self._sums_kw(check, evidence.checked)
        right = rise_kw is not None and np.abs(due_kw + rise_kw - summed_kw).min(0).max() < 0.03
        if not self._hostile.intersection(evidence.checked):
            true_kw = sum(
                workload.replay_kw(each, check.candidates)[: due_kw.size] for each in evidence.checked
            )
            right &= (summed_kw - sum(draws_kw[each] for each in evidence.checked)).min() > -0.01
            right &= (due_kw.ravel() - true_kw).max() < NOISE_TAIL * check.noise_kw + 2 * rounding_kw
        require(right, "P3: the sum is not the checked farms' draws and their noise")
        on_the_feeder = frozenset.intersection(*self._rosters) | set(evidence.checked)
        outlook = round.opened.outlook
        cap_kw = np.roll(unpack(outlook.cap_kw), outlook.now % DAY)
        require((sum(draws_kw[each] for each in on_the_feeder) <= cap_kw).all(), "P3: published over the cap")

    def _sums_kw(self, check: Check, site_ids: tuple[str, ...]) -> tuple[Floats, float]:
        """The sum that these farms' draws make, as candidate x slot, and its margin for rounding."""
        layout, seeds, steps_kw = unmasking.TableLayout(workload.FEEDER_ID, check), [], []
        total_kw = np.zeros(layout.length)
        for site_id in site_ids:
            opened = self._opened(site_id, check, layout)
            lows, steps = layout.ranges(unmasking.connection_of(workload.SITES[site_id]))
            values_kw = (lows + steps * layout.levels(opened.digits)) * unmasking.UNIT_KW
            errors_kw = np.abs(values_kw - workload.replay_kw(site_id, check.candidates))
            near = (errors_kw <= steps * unmasking.UNIT_KW).all()
            require(near or site_id in self._hostile, "P3: a draw is not its farm's values, to within a step")
            total_kw += values_kw
            seeds.append(opened.seeds)
            steps_kw.append(steps[layout.firm] * unmasking.UNIT_KW)
        for group in zip(*seeds, strict=True):
            total_kw += unmasking.noise_of_group(layout, group, check.noise_kw) * unmasking.UNIT_KW
        rounding_kw = np.minimum(sum(steps_kw), 3 * np.linalg.norm(steps_kw, axis=0))
        return (total_kw[layout.firm] + rounding_kw).reshape(-1, DAY), rounding_kw.max()

    # Owners.

    def _owner_said(self, said: events.OwnerSaid) -> None:
        message = said.message
        if isinstance(message, SignedOutcome):
            require(message.body in self._outcomes, "P1: an outcome was sent before it was stored")
            require(_has_a_majority(message), "P1: an outcome was sent with too few signatures")
            return
        if isinstance(message, Rejected):
            self._rejected(said, message)
            return
        if isinstance(message, NewRoundInputs):  # It is of no round.
            return
        round = self._rounds.get(message.round)
        require(round, "P1: a round was announced before it was stored")
        match message:
            case Open():
                require(message.base_version == round.opened.base_version, "P2: announced on another base")
            case Receipt():
                stored = round.accepted.get(said.site_id)
                same = stored and Update(0, 0, stored).digest() == message.digest
                require(same, "P6: a receipt is for an update that is not stored")
            case Check():
                require(round.attempts.get(message.attempt) == said.fence, "P5: a check is not stored")
                round.checks[message.attempt] = message
            case Query():
                sites = tuple(card.site_id for card in message.cards)
                require(
                    round.sums.get(message.attempt) == sites, "P5: a challenge for a set that is not stored"
                )
                first = round.challenges.setdefault(message.attempt, message.challenge)
                require(message.challenge == first, "P5: two challenges")
            case Unmask():
                sites = tuple(each for each in round.sums[message.attempt] if each not in message.left_out)
                require(round.passed.get(message.attempt) == sites, "P5: unmasking a set that is not stored")
                require(len(sites) >= FEWEST_IN_A_SUM, "P5: a sum is of too few farms")

    def _rejected(self, said: events.OwnerSaid, answer: Rejected) -> None:
        """An exact repeat gets its receipt from the present owner, until the round after next."""
        update = said.last_heard
        if isinstance(update, Update) and said.fence == self._fence and answer.reason != "unknown":
            counts = self._rounds[update.round].accepted.get(said.site_id) == update.contribution
            require(not counts or max(self._rounds) > update.round + 1, "P2: a counted update was rejected")

    # Farms.

    def _farm_saved(self, farm: Farm, saved: Saved) -> None:
        """A keeper's save carries along whatever outcome the farm booted with."""
        farm.disk = farm.saved = saved
        if saved.outcome:
            require(saved.outcome.body in self._outcomes, "P1: a farm saved an outcome that is not stored")
            require(_has_a_majority(saved.outcome), "P1: a farm saved an outcome with too few signatures")
            farm.outcomes_saved.add(self._outcomes[saved.outcome.body].round)

    def _farm_said(self, farm: Farm, message: object) -> None:
        match message:
            case Update():
                behind = message.base_version < farm.acknowledged.version
                require(not behind, "P6: a farm answered before it had caught up")
                farm.updates.add(message)
            case MaskedShare():
                first = farm.draws.setdefault((message.round, message.attempt), message)
                require(message == first, "P5: a farm gave two draws for one attempt")
                drawn = farm.disk.drawn[:2] == (message.round, message.attempt)
                require(drawn, "P5: a farm drew before it had saved the check's number")
                farm.answers.setdefault((MaskedShare, message.round, message.attempt), message)
                readable = np.frombuffer(message.masked, "<u4") / 2**31 < 0.01
                require(readable.mean() < 0.2, "P5: a draw is not masked")
            case Sketch() | MaskTotal():
                kept = farm.saved and farm.saved.kept[:2] == (message.round, message.attempt)
                require(kept, "P5: a keeper answered before it had saved the challenge")
                first = farm.answers.setdefault((type(message), message.round, message.attempt), message)
                require(message == first, "P5: a keeper gave two answers in one attempt")
            case Ack():
                require(message.round in farm.outcomes_saved, "P4: acknowledged before it was saved")
                require(message.round >= farm.acknowledged.round, "P4: a farm went back to an older outcome")
                farm.acknowledged = message

    def _dispatched(self, farm: Farm, event: events.Dispatched) -> None:
        battery_kw, version, fallback = event.dispatch[:3]
        if version is None:
            require(fallback and battery_kw <= 0, "P4: a farm with no version charges, or is out of fallback")
            return
        require(farm.saved and farm.saved.outcome, "P4: a farm runs a version with no outcome since booting")
        outcome = self._outcomes[farm.saved.outcome.body]
        require(version == outcome.version, "P4: a farm runs a version that it has not saved")
        require(version >= farm.acknowledged.version, "P4: a farm went back to an older version")
        in_contact = event.feeder_s < outcome.start_s + FALLBACK_AFTER_S
        require(fallback or in_contact, "P4: a cut-off farm is not in fallback")

    def _ended(self, versions: dict[int, str]) -> None:
        published = {each.version: each.policy for each in self._outcomes.values() if each.version}
        digests = {version: policy_sha256(policy) for version, policy in published.items()}
        require(versions == digests, "P1: the store has lost or changed a version")
        roster, last = tuple(sorted(self._rosters[-1])), self._rounds.get(self._calm_from + 2)
        require(last and last.decided, "liveness: the third round without faults was not decided")
        evidence = last.decided.evidence
        require(evidence.version, f"liveness: the third round without faults: {evidence.verdict.reason}")
        require(evidence.counted == evidence.checked == roster, "liveness: a farm is still left out")
        heard = all(self._farms[site_id].acknowledged.version == evidence.version for site_id in roster)
        require(heard, "liveness: a farm has not acknowledged the last version")
