"""Holds a schedule's history to the invariants. It reads events in order, so "before" needs no clock."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache, lru_cache

import numpy as np

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.farm.machine import Saved
from lowmere.core.protocol.messages import (
    Absence,
    Ack,
    Check,
    FromFarm,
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
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.core.protocol.records import (
    Accepted,
    Attempted,
    Decided,
    Evidence,
    Opened,
    Sealed,
    Summed,
    Verified,
)
from lowmere.lab.checker import unmasking
from lowmere.lab.checker.invariants import CheckReport, Events, Invariant
from lowmere.lab.checker.keeper import MAX_CHECKS, MIN_SUM
from lowmere.lab.checker.rules import Rules, is_cut_off
from lowmere.lab.checker.sums import charging_kw, is_candidate, shift_of, worst_day_kw
from lowmere.lab.checker.updates import is_merge
from lowmere.lab.checker.versions import is_majority_signed
from lowmere.learning.update import LocalUpdate
from tests.schedules import history as events
from tests.schedules import workload

RECORDED = ~(Events.HEARD | Events.FLEET | Events.LIVE | Events.CALLS)  # A live schedule has LIVE too.
NOISE_TAIL = 30


class Breach(Exception):
    """Its text starts with the name of the invariant that was broken."""


class FirstBreach(CheckReport):
    """A report that raises the first breach, since later events would be judged on a false footing."""

    def count(self, invariant: Invariant, checked: int, broken: int, example: str, *values: object) -> None:
        self.checked[invariant] += checked
        if broken:
            raise Breach(
                f"{invariant.name}: {example.format(*values)} ({invariant.promise}: {invariant.text})"
            )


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
    acknowledged: Ack = field(default_factory=lambda: Ack(0, 0))
    outcomes_saved: set[int] = field(default_factory=set)
    answers: dict[tuple[type, int, int], FromFarm] = field(default_factory=dict)  # the first of each
    # Since it booted:
    disk: Saved = field(default_factory=Saved)
    saved: Saved | None = None
    draws: dict[tuple[int, int], MaskedShare] = field(default_factory=dict)


@cache
def unmasker(site_id: str) -> unmasking.Unmasker:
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
        self.now_s, self._round_s = 0.0, 3600.0
        self._fence = self._calm_from = 0
        self._rounds: dict[int, Round] = {}
        self._farms: defaultdict[str, Farm] = defaultdict(Farm)
        self._outcomes: dict[bytes, Outcome] = {}  # by body
        self._policy, self.report = STARTING_POLICY, FirstBreach()
        self._expect, self._rules = self.report.expect, Rules(self.report, workload.FEEDER_ID)
        self._rules.version_seen(0, policy_sha256(STARTING_POLICY))
        self._rosters: list[frozenset[str]] = []
        self._hostile = set(hostile)

    def see(self, event: object) -> None:
        match event:
            case events.OwnerSaid():
                self._owner_said(event)
            case events.FarmSaid(site_id, message):
                self._farm_said(site_id, self._farms[site_id], message)
            case events.Dispatched():
                self._dispatched(self._farms[event.site_id], event)
            case events.FarmSaved(site_id, saved):
                self._farm_saved(self._farms[site_id], saved)
            case events.Committed(fence, entry):
                self._expect(Invariant.FENCED, fence == self._fence, "a replaced owner")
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
                self._expect(Invariant.NO_CRASH, False, "{}", trace)
            case events.Ended(versions):
                self._expect(Invariant.NO_CRASH, True, "")
                self._ended(versions)

    # The store.

    def _committed(self, entry: object) -> None:
        last = self._rounds[max(self._rounds)] if self._rounds else None
        if isinstance(entry, Opened):
            self._expect(Invariant.ROUND_ORDER, not last or entry.round > last.opened.round, "opened again")
            self._expect(Invariant.ROUND_ORDER, not last or last.decided, "abandoned")
            self._rules.active_version_seen(Invariant.BASE, entry.round, entry.base_version)
            self._rounds[entry.round] = Round(entry)
            return
        is_current = last and last.opened.round == entry.round and not last.decided
        self._expect(Invariant.ROUND_ORDER, is_current, "a past round changed")
        match entry:
            case Accepted():
                self._accepted(last, entry)
            case Sealed():
                last.sealed = True
            case Attempted():
                self._expect(Invariant.ONE_SET, entry.attempt not in last.attempts, "a number used twice")
                self._expect(Invariant.FEW_CHECKS, entry.attempt <= MAX_CHECKS, "too many")
                last.attempts[entry.attempt] = self._fence
            case Summed():
                first = last.sums.setdefault(entry.attempt, entry.sites)
                self._expect(Invariant.ONE_SET, first == entry.sites, "two sets")
            case Verified():
                self._verified(last, entry)
            case Decided():
                self._decided(last, entry)

    def _accepted(self, round: Round, entry: Accepted) -> None:
        self._expect(Invariant.LATE_DROPPED, not round.sealed, "accepted after the seal")
        for site_id, contribution in entry.contributions.items():
            self._expect(Invariant.COUNTED_ONCE, site_id not in round.accepted, "accepted twice")
            digest = Update(0, 0, contribution).digest()
            self._rules.update_accepted(site_id, entry.round, round.opened.base_version, digest)
            round.accepted[site_id] = contribution

    def _verified(self, round: Round, entry: Verified) -> None:
        self._expect(Invariant.ONE_SET, entry.attempt not in round.passed, "two sets")
        self._expect(Invariant.NAMED, entry.named.keys() <= self._hostile, "an honest farm")
        passed = tuple(each for each in round.sums[entry.attempt] if each not in entry.left_out)
        round.passed[entry.attempt], check = passed, round.checks[entry.attempt]
        for site_id in self._hostile.intersection(passed):
            opened = self._opened(site_id, check, unmasking.TableLayout(workload.FEEDER_ID, check))
            self._expect(Invariant.IN_RANGE, opened.digits.max() < 8, "out of range")

    def _opened(self, site_id: str, check: Check, layout: unmasking.TableLayout) -> unmasking.OpenedShare:
        """A farm's draw is the same after a reboot, since every week is."""
        draw = self._farms[site_id].answers[MaskedShare, check.round, check.attempt]
        opened = unmasker(site_id).open(check, draw, layout)
        self._expect(Invariant.IN_RANGE, opened, "it can't be opened")
        return opened

    def _decided(self, round: Round, entry: Decided) -> None:
        outcome, evidence = decode(entry.head.outcome.body, Outcome), entry.evidence
        self._rules.updates_counted(entry.round, len(evidence.counted), evidence.counted)
        self._expect(Invariant.COUNTED_ONCE, evidence.counted == tuple(sorted(round.accepted)), "not stored")
        updates, made = [round.accepted[each] for each in evidence.counted], evidence.version is not None
        policies = [outcome.policy] if made and not self._goes_back(outcome.policy) else []
        merged = is_merge("default", self._policy, updates, unpack(evidence.weights), policies)
        self._expect(Invariant.MERGE, merged, "other weights or parameters")
        self._expect(Invariant.NAMED, evidence.named.keys() <= self._hostile, "an honest farm")
        self._rules.version_seen(outcome.version, policy_sha256(outcome.policy))
        if made:
            bears_its_number = evidence.version == outcome.version == entry.round
            self._expect(Invariant.ONE_POLICY, bears_its_number, "it does not bear its round's number")
            self._rules.version_seen(evidence.version, policy_sha256(evidence.policy))
            check = round.checks.get(evidence.attempts)
            is_checked = check and is_candidate(outcome.policy, check, outcome.limit.fallback_allowance)
            self._expect(Invariant.CANDIDATE, is_checked, "no farm checked the policy")
            self._policy = evidence.policy
        else:
            self._rules.active_version_seen(Invariant.REFUSAL, entry.round, outcome.version)
        self._under_the_cap(round, evidence)
        round.decided, self._outcomes[entry.head.outcome.body] = entry, outcome

    def _goes_back(self, policy: Policy) -> bool:
        """Whether a new version carries out an operator's order to go back. These schedules have none."""
        return False

    def _under_the_cap(self, round: Round, evidence: Evidence) -> None:
        """Every farm's true week is held against the fallback allowance, whether or not it was checked."""
        feeder, allowance = workload.FEEDER, unpack(evidence.limit.fallback_allowance)
        if evidence.verdict.summed_kw:
            self._expect(Invariant.SUM, round.passed.get(evidence.attempts) == evidence.checked, "not stored")
            check, batteries = (
                round.checks[evidence.attempts],
                (workload.SITES[i].battery for i in evidence.checked),
            )
            summed_kw, rounding_kw = self._sums_kw(check, evidence.checked)
            open_kw = worst_day_kw(summed_kw, shift_of(feeder)) + charging_kw(batteries, allowance)
            due_kw = np.where(allowance >= 0, open_kw, summed_kw[unmasking.LOAD])
            right = np.abs(due_kw - unpack(evidence.verdict.summed_kw)).max() < 0.03
            self._expect(Invariant.SUM, right, "it is not the checked farms' draws and their noise")
            if not self._hostile.intersection(evidence.checked):
                noise_kw = summed_kw - sum(map(workload.values_kw, evidence.checked))
                fits = (
                    noise_kw.min() > -0.01 and noise_kw.max() < NOISE_TAIL * check.noise_kw + 2 * rounding_kw
                )
                self._expect(Invariant.UPPER_BOUND, fits, "the noise is out of range")
        site_ids = frozenset.intersection(*self._rosters) | set(evidence.checked)
        days_kw = (1 + feeder.design_rise) * sum(workload.week(each).demand_kw for each in site_ids)
        whole_kw = days_kw.max(0) + charging_kw(
            (workload.SITES[each].battery for each in site_ids), allowance
        )
        outlook = round.opened.outlook
        is_over = (1 + feeder.losses) * whole_kw > np.roll(unpack(outlook.cap_kw), outlook.now % DAY)
        self._expect(Invariant.EACH_DAY, not (is_over & (allowance > 0)).any(), "over the cap")

    def _sums_kw(self, check: Check, site_ids: tuple[str, ...]) -> tuple[Floats, float]:
        """The sum that these farms' draws make, and its largest margin for rounding."""
        layout, seeds, steps_kw = unmasking.TableLayout(workload.FEEDER_ID, check), [], []
        total_kw = np.zeros(layout.length)
        for site_id in site_ids:
            opened = self._opened(site_id, check, layout)
            lows, steps = layout.ranges(unmasking.connection_of(workload.SITES[site_id]))
            values_kw = (lows + steps * layout.levels(opened.digits)) * unmasking.UNIT_KW
            errors_kw = np.abs(values_kw - workload.values_kw(site_id))
            near = (errors_kw <= steps * unmasking.UNIT_KW).all()
            self._expect(Invariant.DRAW, near or site_id in self._hostile, "out by over a step")
            total_kw += values_kw
            seeds.append(opened.seeds)
            steps_kw.append(steps * unmasking.UNIT_KW)
        for group in zip(*seeds, strict=True):
            total_kw += unmasking.noise_of_group(layout, group, check.noise_kw) * unmasking.UNIT_KW
        rounding_kw = np.minimum(sum(steps_kw), 3 * np.linalg.norm(steps_kw, axis=0))
        return total_kw + rounding_kw, rounding_kw.max()

    # Owners.

    def _owner_said(self, said: events.OwnerSaid) -> None:
        message = said.message
        if isinstance(message, SignedOutcome):
            self._expect(Invariant.STORED_FIRST, message.body in self._outcomes, "sent")
            self._expect(Invariant.SIGNED, _has_a_majority(message), "sent")
            return
        if isinstance(message, Rejected):
            self._rejected(said, message)
            return
        if isinstance(message, NewRoundInputs | Absence):  # It is of no round.
            return
        round = self._rounds.get(message.round)
        self._expect(Invariant.SAID_AFTER_STORED, round, "a round")
        match message:
            case Open():
                self._rules.active_version_seen(Invariant.BASE, message.round, message.base_version)
            case Receipt():
                stored = round.accepted.get(said.site_id)
                same = stored and Update(0, 0, stored).digest() == message.digest
                self._expect(Invariant.SAID_AFTER_STORED, same, "a receipt")
            case Check():
                is_stored = round.attempts.get(message.attempt) == said.fence
                self._expect(Invariant.SAID_AFTER_STORED, is_stored, "a check")
                round.checks[message.attempt] = message
            case Query():
                sites = tuple(card.site_id for card in message.cards)
                is_stored = round.sums.get(message.attempt) == sites
                self._expect(Invariant.SAID_AFTER_STORED, is_stored, "a challenge")
                first = round.challenges.setdefault(message.attempt, message.challenge)
                self._expect(Invariant.ONE_CHALLENGE, message.challenge == first, "two challenges")
            case Unmask():
                sites = tuple(each for each in round.sums[message.attempt] if each not in message.left_out)
                is_stored = round.passed.get(message.attempt) == sites
                self._expect(Invariant.SAID_AFTER_STORED, is_stored, "an unmasking")
                self._expect(Invariant.KEEPER, len(sites) >= MIN_SUM, "too few farms")

    def _rejected(self, said: events.OwnerSaid, answer: Rejected) -> None:
        """An exact repeat gets its receipt from the present owner, until the round after next."""
        if (answer.reason, answer.detail) == ("late", "Update"):
            round = self._rounds[answer.round]
            is_dropped = round.sealed and said.site_id not in round.accepted
            self._expect(Invariant.LATE_DROPPED, is_dropped, "called late, but it may yet count")
        update = said.last_heard
        if (
            isinstance(update, Update)
            and said.fence == self._fence
            and answer.reason not in ("unknown", "replaced")
        ):
            counts = self._rounds[update.round].accepted.get(said.site_id) == update.contribution
            self._expect(Invariant.REPEAT, not counts or max(self._rounds) > update.round + 1, "rejected")

    # Farms.

    def _farm_saved(self, farm: Farm, saved: Saved) -> None:
        """A keeper's save carries along whatever outcome the farm booted with."""
        farm.disk = farm.saved = saved
        if saved.outcome:
            self._expect(Invariant.STORED_FIRST, saved.outcome.body in self._outcomes, "saved by a farm")
            self._expect(Invariant.SIGNED, _has_a_majority(saved.outcome), "saved by a farm")
            farm.outcomes_saved.add(self._outcomes[saved.outcome.body].round)

    def _farm_said(self, site_id: str, farm: Farm, message: object) -> None:
        match message:
            case Update():
                behind = message.base_version < farm.acknowledged.version
                self._expect(Invariant.CAUGHT_UP, not behind, "an older base")
                self._rules.update_sent(site_id, message.round, message.base_version, message.digest())
            case MaskedShare():
                first = farm.draws.setdefault((message.round, message.attempt), message)
                self._expect(Invariant.SAME_DRAW, message == first, "two draws")
                drawn = farm.disk.check_answer[:2] == (message.round, message.attempt)
                self._expect(Invariant.SAVED_FIRST, drawn, "a draw")
                farm.answers.setdefault((MaskedShare, message.round, message.attempt), message)
                readable = np.frombuffer(message.masked, "<u4") / 2**31 < 0.01
                self._expect(Invariant.MASKED, readable.mean() < 0.2, "a draw")
            case Sketch() | MaskTotal():
                kept = farm.saved and farm.saved.keeper_answer[:2] == (message.round, message.attempt)
                self._expect(Invariant.SAVED_FIRST, kept, "a keeper's answer")
                first = farm.answers.setdefault((type(message), message.round, message.attempt), message)
                self._expect(Invariant.KEEPER, message == first, "two answers in one attempt")
            case Ack():
                self._expect(
                    Invariant.SAVED_FIRST, message.round in farm.outcomes_saved, "an acknowledgement"
                )
                self._expect(
                    Invariant.NEVER_BACK, message.round >= farm.acknowledged.round, "an older outcome"
                )
                self._rules.acknowledged(site_id, message.round, message.version)
                farm.acknowledged = message

    def _dispatched(self, farm: Farm, event: events.Dispatched) -> None:
        (battery_kw, version, fallback), round = event.dispatch[:3], farm.acknowledged.round
        if version is None:
            self._expect(Invariant.ALLOWANCE, battery_kw <= 0, "it charges with no version")
            due = True
        else:
            self._expect(Invariant.RUNS_ACKNOWLEDGED, farm.saved and farm.saved.outcome, "none since booting")
            outcome = self._outcomes[farm.saved.outcome.body]
            self._expect(Invariant.RUNS_ACKNOWLEDGED, version == outcome.version, "it has saved another")
            due = is_cut_off((event.feeder_s - outcome.start_s) / self._round_s)
        self._rules.version_run(event.site_id, round, version)
        self._rules.fallback_seen(event.site_id, round, fallback, due, exact=False)

    def _ended(self, versions: dict[int, str]) -> None:
        self._rules.versions_listed(versions)
        published = {each.version for each in self._outcomes.values() if each.version}
        self._expect(Invariant.ROUND_ORDER, versions.keys() <= published, "a version of no round")
        roster, last = tuple(sorted(self._rosters[-1])), self._rounds.get(self._calm_from + 2)
        self._expect(Invariant.RECOVERY, last and last.decided, "the third calm round was not decided")
        evidence = last.decided.evidence
        self._expect(
            Invariant.RECOVERY, evidence.version, "the third calm round: {}", evidence.verdict.reason
        )
        self._expect(Invariant.RECOVERY, evidence.counted == evidence.checked == roster, "a farm is left out")
        heard = all(self._farms[site_id].acknowledged.version == evidence.version for site_id in roster)
        self._expect(Invariant.RECOVERY, heard, "a farm has not acknowledged the last version")
