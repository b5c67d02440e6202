"""The round, as its owner runs it: open, collect, seal, merge, check, decide, push.

A pure machine. Connections, messages and the time go in. `advance` returns the next entry to store, and
`outbox` what to send. Whatever rests on an entry is sent only once `stored` has been told of it.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from lowmere.feedback.controller import FeederController
from lowmere.grid.site import Feeder
from lowmere.grid.tariff import RoundInputs
from lowmere.learning.update import LocalUpdate, flaw
from lowmere.limits.bold import UNMEASURED, Metering
from lowmere.protocol.messages import (
    Check,
    FallBack,
    MaskedShare,
    MaskTotal,
    NewerVersion,
    NewRoundInputs,
    Open,
    Query,
    Reason,
    Receipt,
    Rejected,
    Signal,
    Sketch,
    ToFarm,
    Unmask,
    Update,
    rounded_down,
)
from lowmere.protocol.overrides import Overrides
from lowmere.protocol.owner.keeper_committee import KeeperCommittee
from lowmere.protocol.owner.participants import Participants
from lowmere.protocol.owner.publisher import Publisher
from lowmere.protocol.owner.round_config import RoundConfig
from lowmere.protocol.owner.secagg_session import SecAggSession
from lowmere.protocol.records import (
    Accepted,
    Attempted,
    Decided,
    Entry,
    Head,
    Opened,
    Proposed,
    RoundLog,
    Sealed,
    Summed,
    Verified,
)
from lowmere.protocol.replica_list import Credentials
from lowmere.protocol.summing import MAX_CHECKS, outlook_digest
from lowmere.secagg.keepers import MIN_SUM
from lowmere.secagg.mask_keys import SignedMaskKey

BATCH_S = 0.25  # Updates wait this long for company, since a transaction costs far more than an update.
MAX_ATTEMPTS = 3  # by one owner in one round
KEEPER_S_PER_FARM = 0.002  # A new keeper agrees a key with every farm, on a small computer.
MAX_DISPUTED = 2  # farms that may be left out with nobody to blame, before others are seated


class Send(NamedTuple):
    site_ids: Sequence[str]
    message: ToFarm


class RoundMachine:
    def __init__(
        self,
        now: float,
        terms: RoundConfig,
        own: Credentials,
        head: Head | None,
        entries: Iterable[Entry],
        first_round: int = 1,
        gap_end: int = 0,
    ) -> None:
        """`head` and `entries` are what earlier owners stored: the last decided round, and any after it."""
        self.terms = terms
        self.wake_s = math.inf  # when `advance` is next due, if nothing happens before
        self.live = FeederController()
        self._publisher = Publisher(own, first_round, terms.settings.timetable, gap_end)
        self._log: RoundLog | None = None
        self._last: RoundLog | None = None
        self._coming: tuple[int, RoundInputs, RoundConfig] | None = None
        self._revised: tuple[Feeder, RoundInputs] | None = None  # since the last round began
        self._outbox: list[Send] = []
        self._unstored: dict[str, LocalUpdate] = {}  # taken, but not yet accepted
        self._batch_s = self._all_in_s = math.inf
        self._sealing = False
        self._has_held_farms = False  # to their shares, since the last outcome
        self._attempt: SecAggSession | None = None
        self._attempts_here = 0
        self._panel = KeeperCommittee(terms.feeder.feeder_id)
        for entry in entries:
            if entry.round >= first_round:
                self._apply(entry)
        if head:
            self._adopt(head)
        seen = [site for log in self._logs() for site in (*log.contributions, *log.summed)]
        self.attendance = Participants(now, terms.settings.timings.grace_s, seen or terms.site_ids)
        self._returning = self.attendance.awaited()  # farms that have yet to find this owner
        self._taken_over_s = now
        self._gathered_s = math.inf

    # What goes in.

    def begin(self, round: int, outlook: RoundInputs, terms: RoundConfig) -> None:
        """The clock has reached `round`. One still in progress is out of time, and will be refused."""
        if round > self.round:
            self._coming, self._revised = (round, outlook, terms), None

    def revise(self, feeder: Feeder, outlook: RoundInputs) -> None:
        """The feeder, its prices and its caps as the operator has them now.

        The live loop and farms' batteries go by them at once. The check keeps to the round's own outlook.
        """
        was, self._revised = self.outlook, (feeder, outlook)
        self.live.begin(feeder, outlook)
        if outlook != was:
            self._send(list(self.attendance.present), NewRoundInputs(outlook))

    @property
    def outlook(self) -> RoundInputs | None:
        """The newest prices and caps that it has been given."""
        return self._revised[1] if self._revised else self._rounds_outlook()

    def _rounds_outlook(self) -> RoundInputs | None:
        if self._coming:
            return self._coming[1]
        return self._log.opened.outlook if self._log else None

    def set_overrides(self, orders: Overrides) -> None:
        if orders != self._publisher.orders:
            self._publisher.orders = orders
            self._hold(list(self.attendance.present))

    @property
    def round(self) -> int:
        if self._coming:
            return self._coming[0]
        return self._log.opened.round if self._log else self._publisher.first_round - 1

    @property
    def idle(self) -> bool:
        return not self._coming and (not self._log or self._log.decided)

    def progress(self) -> tuple[list[RoundLog], SecAggSession | None, int]:
        """For onlookers: the last two rounds, the check that is going on, and the last round decided."""
        return self._logs(), self._attempt, self._publisher.round

    def signal(self, now_s: float, uptime_s: float, fence: int) -> Signal | None:
        """Ticks the live loop, and returns the signal to broadcast; None if none is needed."""
        sent = self.live.tick(now_s)
        return sent and self._publisher.signal(
            self.terms.feeder.feeder_id, fence, *rounded_down(uptime_s, sent.level), sent.firm_only
        )

    def joined(self, now: float, card: SignedMaskKey) -> None:
        """Bring the farm up to date, wherever the round has got to."""
        to, log, attempt = [card.site_id], self._log, self._attempt
        self.attendance.joined(now, card)
        self._returning.discard(card.site_id)
        self._hold(to)
        if outcome := self._publisher.announced:
            self._send(to, outcome)
        if log:
            self._send(to, self._announcement(now, log))
        self._send_revision(to)
        if attempt and not attempt.closed and not attempt.has_draw_of(card.site_id):
            attempt.missing.add(card.site_id)
            self._send(to, attempt.check)
        if attempt:
            self._outbox += [Send(to, question) for question in attempt.questions(card.site_id)]

    def received(
        self, now: float, site_id: str, message: Update | NewerVersion | MaskedShare | Sketch | MaskTotal
    ) -> None:
        if site_id not in self.terms.site_ids:  # taken off the roster since it connected
            self.reject(site_id, Rejected(message.round, "unknown", "not on the roster"))
            return
        self.attendance.heard(now, site_id)
        if isinstance(message, Update):
            reason = self._take_update(now, site_id, message)
        elif isinstance(message, NewerVersion):
            reason = self._take_held(message)
        else:
            reason = self._take_answer(site_id, message)
        if reason:
            self.reject(site_id, Rejected(message.round, reason, type(message).__name__))

    def reject(self, site_id: str, answer: Rejected) -> None:
        self._publisher.conduct.note(site_id, answer.reason)
        self._send([site_id], answer)

    def _take_update(self, now: float, site_id: str, update: Update) -> Reason | None:
        if flaw(update.contribution):
            return "non_finite"
        log = next((log for log in self._logs() if log.opened.round == update.round), None)
        if log is None or update.base_version != log.opened.base_version:
            return "stale"
        if site_id in log.contributions:
            if update.contribution != log.contributions[site_id]:
                return "duplicate"
            self._publisher.conduct.note(site_id, "duplicate")
            self._send([site_id], Receipt(update.round, update.digest()))
            return None
        if log is self._log and site_id in self._unstored:
            if update.contribution != self._unstored[site_id]:
                return "duplicate"
            self._publisher.conduct.note(site_id, "duplicate")  # The first one's receipt will answer it too.
            return None
        if log.sealed or self._sealing or now >= self._closes_s(log):
            return "late"
        self._unstored[site_id] = update.contribution
        self._batch_s = min(self._batch_s, now + BATCH_S)
        if self._all_in(log):
            self._all_in_s = now
        return None

    def _take_held(self, held: NewerVersion) -> Reason | None:
        log, feeder_id = self._log, self.terms.feeder.feeder_id
        return None if log and self._publisher.take_back(held.outcome, feeder_id, log.opened) else "stale"

    def _take_answer(self, site_id: str, answer: MaskedShare | Sketch | MaskTotal) -> Reason | None:
        attempt = self._attempt
        if not attempt or (answer.round, answer.attempt) != (attempt.check.round, attempt.check.attempt):
            # All members of a group are asked, so a keeper's answer that isn't needed is no fault.
            return "stale" if isinstance(answer, MaskedShare) else None
        if isinstance(answer, MaskedShare):
            return attempt.add_draw(self.attendance.present[site_id], self.terms.connections[site_id], answer)
        if isinstance(answer, Sketch):
            return attempt.add_sketch(site_id, answer)
        return attempt.add_masks(site_id, answer)

    # What to store next. Call `stored` with it before calling `advance` again.

    def advance(self, now: float) -> Entry | None:
        self.wake_s = math.inf
        log, gathered = self._log, self._gathered(now)
        if log is None or log.decided:
            return self._open(now)
        if not log.sealed:
            return self._collect(now, log)
        if not log.proposal:
            return self._merge(log)
        if self._coming or self._publisher.lost:
            return self._refuse(now, log)
        if not self._attempt:
            return self._start_check(now, log) if gathered else None
        if not self._attempt.closed:
            return self._close_check(now, log, self._attempt)
        if self._attempt.left_out is None:
            return self._verify(now, log, self._attempt)
        return self._finish_check(now, log, self._attempt)

    def _open(self, now: float) -> Opened | None:
        if not self._coming:
            return None
        round, outlook, self.terms = self._coming
        settings = self.terms.settings
        deadline_s = now + settings.timings.upload_window_s
        base_version = self._publisher.version
        return Opened(round, base_version, settings.start_of(round), settings.round_s, outlook, deadline_s)

    def _collect(self, now: float, log: RoundLog) -> Accepted | Sealed | None:
        if self._coming or self._all_in(log) or self._reached(now, self._closes_s(log)):
            self._sealing = True
        if self._unstored and (self._sealing or self._reached(now, self._batch_s)):
            self._batch_s = math.inf
            return Accepted(log.opened.round, dict(self._unstored))
        return Sealed(log.opened.round, min(log.opened.deadline_s, self._all_in_s)) if self._sealing else None

    def _merge(self, log: RoundLog) -> Proposed:
        return Proposed(log.opened.round, self._publisher.propose(self.terms, log))

    def _start_check(self, now: float, log: RoundLog) -> Attempted | Decided | None:
        present = self.attendance.present.keys()
        expected = present & self.attendance.awaited()
        if self._is_last_attempt(log):
            return self._refuse(now, log)
        keepers = self._panel.seat(log.opened, expected, self.attendance.present)
        if len(expected) < MIN_SUM or not keepers:
            absent = self.attendance.awaited() - present
            if not self._reached(now, min(self.attendance.wait_until(absent), self._last_call_s(log))):
                return None
            return self._refuse(now, log)
        return Attempted(log.opened.round, log.attempts + 1, keepers)

    def _is_last_attempt(self, log: RoundLog) -> bool:
        return self._attempts_here >= MAX_ATTEMPTS or log.attempts >= MAX_CHECKS

    def _close_check(self, now: float, log: RoundLog, attempt: SecAggSession) -> Entry | None:
        if not self._reached(now, min(attempt.ends_s, self.attendance.wait_until(attempt.missing))):
            return None
        attempt.closed = True
        self.attendance.give_up_on(attempt.missing)
        if len(attempt.sites) < MIN_SUM:
            return self._refuse(now, log)
        return Summed(log.opened.round, attempt.check.attempt, attempt.sites)

    def _verify(self, now: float, log: RoundLog, attempt: SecAggSession) -> Entry | None:
        """Two keepers of a group can pass a farm, but it takes all three to name one."""
        verdict = attempt.verdict()
        if (not verdict or verdict.left_out) and self._awaits_keepers(now, attempt, is_stuck=not verdict):
            return None
        if not verdict:
            return self._try_again(now, log, attempt.silent(), [])
        too_few = len(attempt.sites) - len(verdict.left_out) < MIN_SUM
        silent, divided = attempt.silent(), [attempt.groups[group] for group in sorted(verdict.divided)]
        could_help = (silent or divided) and not self._is_last_attempt(log)
        if len(verdict.disputed) > (0 if too_few else MAX_DISPUTED) and could_help:
            return self._try_again(now, log, silent, divided)
        if verdict.disputed:  # The next round's keepers can then name these farms, or take them in.
            self._panel.pass_over([], [silent, *(each for each in divided if verdict.disputed & set(each))])
        left_out = tuple(sorted(verdict.left_out))
        return Verified(log.opened.round, attempt.check.attempt, left_out, verdict.named)

    def _finish_check(self, now: float, log: RoundLog, attempt: SecAggSession) -> Entry | None:
        if len(attempt.passed) < MIN_SUM:
            return self._refuse(now, log)
        if not (undecided := attempt.undecided()):
            summed_kw, metering = attempt.reveal(), self._metering(log)
            return self._publisher.decide(now, self.terms, log, attempt.passed, summed_kw, metering)
        silent = [keeper for group in undecided for keeper in group if keeper in attempt.silent()]
        if silent and not self._reached(now, attempt.ends_s):
            return None
        return self._try_again(now, log, silent, list(filter(attempt.is_divided, undecided)))

    def _awaits_keepers(self, now: float, attempt: SecAggSession, is_stuck: bool) -> bool:
        """A keeper that has lost its connection is waited for only if there can be no sum without it."""
        silent = set(attempt.silent())
        awaited = silent if is_stuck else silent & self.attendance.present.keys()
        return bool(awaited) and not self._reached(now, attempt.ends_s)

    def _try_again(
        self, now: float, log: RoundLog, silent: list[str], divided: list[list[str]]
    ) -> Entry | None:
        self._panel.pass_over(silent, divided)
        self._attempt = None
        return self._start_check(now, log)

    def _refuse(self, now: float, log: RoundLog) -> Decided:
        """There will be no sum."""
        return self._publisher.decide(now, self.terms, log, (), None, self._metering(log))

    def _metering(self, log: RoundLog) -> Metering:
        if not self.terms.feeder.metered:
            return UNMEASURED
        return self.live.metering(log.opened.outlook.now)._replace(is_in_the_sum=log.attempts == 1)

    # What may be said, now that a majority has stored the entry.

    def stored(self, now: float, entry: Entry) -> None:
        log, everyone = self._apply(entry), self.attendance.present
        match entry:
            case Opened():
                if self._coming and self._coming[0] == entry.round:
                    self._coming = None
                self._sealing, self._all_in_s = False, math.inf
                self._attempts_here = 0
                self.attendance.give_up_on(self.attendance.awaited() - self.terms.site_ids)
                self._send(list(everyone), self._announcement(now, log))
                self._send_revision(list(everyone))
                self._outbox += [Send(*each) for each in self._panel.begin(entry, everyone)]
            case Accepted():
                for site_id, contribution in entry.contributions.items():
                    del self._unstored[site_id]
                    update = Update(entry.round, log.opened.base_version, contribution)
                    self._send([site_id], Receipt(entry.round, update.digest()))
            case Attempted():
                self._attempt = self._new_attempt(now, log, entry)
                self._send(list(everyone), self._attempt.check)
            case Summed():
                assert self._attempt
                self._attempt.challenge()
                self._ask_keepers(now, self._attempt, Query)
            case Verified():
                assert self._attempt
                self._attempt.left_out = entry.left_out
                self._ask_keepers(now, self._attempt, Unmask)
            case Decided():
                self._attempt = None
                self._adopt(entry.head)
                had_held, self._has_held_farms = self._has_held_farms, False
                self._hold(list(everyone))
                if had_held and not self._has_held_farms:
                    self.live.expect_all_to_start()
                self._send(list(everyone) if entry.head.outcome.signatures else [], entry.head.outcome)

    def outbox(self) -> list[Send]:
        sends, self._outbox = self._outbox, []
        return sends

    def _apply(self, entry: Entry) -> RoundLog:
        if isinstance(entry, Opened):
            self._last, self._log = self._log, RoundLog(entry)
            self.live.begin(*self._revised or (self.terms.feeder, entry.outlook))
            return self._log
        assert self._log and self._log.opened.round == entry.round
        if not isinstance(entry, Decided):
            self._log.apply(entry)
        return self._log

    def _adopt(self, head: Head) -> None:
        self._publisher.adopt(head)
        self.live.follow(head.merge_state if self.terms.feeder.metered else b"")
        for log in self._logs():
            if log.opened.round == self._publisher.round:
                log.decided = True

    def _new_attempt(self, now: float, log: RoundLog, entry: Attempted) -> SecAggSession:
        assert log.proposal
        self._attempts_here += 1
        self.attendance.restart_wait(now)
        check = Check(
            entry.round,
            entry.attempt,
            log.opened.base_version,
            log.proposal.candidates,
            self._panel.cards,
            self.terms.noise_kw,
            outlook_digest(log.opened.outlook),
        )
        ends_s = now + self.terms.settings.timings.check_window_s
        return SecAggSession(self.terms.feeder.feeder_id, check, self.attendance.awaited(), ends_s)

    def _announcement(self, now: float, log: RoundLog) -> Open:
        opened = log.opened
        left_s = None if log.sealed or self._sealing else max(opened.deadline_s - now, 0.0)
        return Open(
            opened.round, opened.base_version, opened.outlook, opened.start_s + opened.length_s, now, left_s
        )

    def _send_revision(self, site_ids: list[str]) -> None:
        """This follows each `Open`, which makes a farm forget the last one."""
        if self._revised and self._revised[1] != self._rounds_outlook():
            self._send(site_ids, NewRoundInputs(self._revised[1]))

    def _hold(self, site_ids: list[str]) -> None:
        """This goes before any outcome, which would otherwise bring a farm out of fallback."""
        if (round := self._publisher.orders.falls_back_through(self._publisher.round)) is not None:
            self._has_held_farms = True
            self._send(site_ids, FallBack(round))

    def _ask_keepers(self, now: float, attempt: SecAggSession, kind: type[Query | Unmask]) -> None:
        attempt.ends_s = now + self.terms.settings.timings.grace_s + KEEPER_S_PER_FARM * len(attempt.sites)
        for keeper in (keeper for group in attempt.groups for keeper in group):
            self._outbox += [Send([keeper], each) for each in attempt.questions(keeper) if type(each) is kind]

    def _send(self, site_ids: Sequence[str], message: ToFarm) -> None:
        self._outbox.append(Send(site_ids, message))

    def _all_in(self, log: RoundLog) -> bool:
        """A count alone won't do, since an earlier owner may have had another roster."""
        roster, stored, unstored = self.terms.site_ids, log.contributions, self._unstored
        return len(stored) + len(unstored) >= len(roster) and roster <= stored.keys() | unstored.keys()

    def _logs(self) -> list[RoundLog]:
        return [log for log in (self._last, self._log) if log]

    # Waiting.

    def _reached(self, now: float, moment_s: float) -> bool:
        if now < moment_s:
            self.wake_s = min(self.wake_s, moment_s)
        return now >= moment_s

    def _gathered(self, now: float) -> bool:
        """A new owner gives the farms time to find it, before it closes anything."""
        if self._gathered_s == math.inf:
            latest_s = self._taken_over_s + self.terms.settings.timings.check_window_s
            if self._reached(now, min(self.attendance.wait_until(self._returning), latest_s)):
                self._gathered_s = now
                self.attendance.give_up_on(self._returning)
        return self._gathered_s < math.inf

    def _closes_s(self, log: RoundLog) -> float:
        """The deadline; or after a failover, time enough for the farms that came back to upload again."""
        return max(log.opened.deadline_s, self._gathered_s + self.terms.settings.timings.grace_s / 4)

    def _last_call_s(self, log: RoundLog) -> float:
        return self._closes_s(log) + self.terms.settings.timings.check_window_s
