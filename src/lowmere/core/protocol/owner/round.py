"""The round, as its owner runs it: open, collect, seal, merge, check, decide, push.

`TRANSITIONS` gives the order of the steps, and `RoundMachine` takes them.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from enum import Enum, auto
from typing import NamedTuple, assert_never

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.live.interface import CapsInForce, Measured, RoundChecked, RoundNews
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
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
    Sketch,
    ToFarm,
    Unmask,
    Update,
)
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.by_tariff import by_tariff
from lowmere.core.protocol.owner.keeper_committee import KeeperCommittee
from lowmere.core.protocol.owner.participants import Participants
from lowmere.core.protocol.owner.publisher import Publisher
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.owner.secagg_session import SecAggSession
from lowmere.core.protocol.records import (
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
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.summing import MAX_CHECKS, outlook_digest
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.learning.update import LocalUpdate, flaw

BATCH_S = 0.25  # Updates are stored in batches this far apart: a transaction costs far more than an update.
MAX_ATTEMPTS = 3  # by one owner in one round
KEEPER_S_PER_FARM = 0.002  # A new keeper agrees a key with every farm, on a small computer.
MAX_DISPUTED = 2  # farms that may be left out with nobody to blame, before other keepers are chosen


class Phase(Enum):
    """Where a round has got to."""

    IDLE = auto()  # The last round is decided, and the next is not yet open.
    COLLECTING = auto()  # Farms upload their updates.
    SEALING = auto()  # No more are taken, and the last of them are being stored.
    MERGING = auto()  # The updates become a candidate policy.
    CHOOSING_KEEPERS = auto()  # for an attempt at the secure sum, once enough farms are connected
    SUMMING = auto()  # Farms send their masked draws.
    VERIFYING = auto()  # Keepers help to check the farms' range proofs.
    UNMASKING = auto()  # Keepers send their masks' totals, which reveal the sum.


class UploadsClosed:
    """An event that is not stored: every update is in, or their time is up."""


class AttemptFailed:
    """An event that is not stored: the keepers were silent or disagreed, so others must be tried."""


# For each phase, the events that may happen in it and the phase that follows. An entry's event is that a
# majority has stored it. `Decided` publishes a version only from UNMASKING; anywhere else it is a refusal.
TRANSITIONS: dict[Phase, dict[type, Phase]] = {
    Phase.IDLE: {Opened: Phase.COLLECTING},
    Phase.COLLECTING: {Accepted: Phase.COLLECTING, UploadsClosed: Phase.SEALING},
    Phase.SEALING: {Accepted: Phase.SEALING, Sealed: Phase.MERGING},
    Phase.MERGING: {Proposed: Phase.CHOOSING_KEEPERS},
    Phase.CHOOSING_KEEPERS: {Attempted: Phase.SUMMING, Decided: Phase.IDLE},
    Phase.SUMMING: {Summed: Phase.VERIFYING, Decided: Phase.IDLE},
    Phase.VERIFYING: {Verified: Phase.UNMASKING, AttemptFailed: Phase.CHOOSING_KEEPERS, Decided: Phase.IDLE},
    Phase.UNMASKING: {AttemptFailed: Phase.CHOOSING_KEEPERS, Decided: Phase.IDLE},
}


def phase_at_takeover(log: RoundLog | None, decided_round: int) -> Phase:
    """Where a new owner goes on from. A secure sum lives in memory, so one that was running starts again."""
    if log is None or log.opened.round == decided_round:
        return Phase.IDLE
    if not log.sealed:
        return Phase.COLLECTING
    return Phase.CHOOSING_KEEPERS if log.proposal else Phase.MERGING


class Send(NamedTuple):
    """A message, and the farms to send it to."""

    site_ids: Sequence[str]
    message: ToFarm


class RoundMachine:
    """Runs one feeder's rounds, as a pure machine: connections, messages and the time go in.

    `advance` returns the next entry to store, `outbox` the messages to send, and `news` what the live loop
    must know. A message that depends on an entry is not sent until the caller confirms, with `stored`, that a
    majority has committed it. Every `now` is in seconds on the wall clock.
    """

    def __init__(
        self,
        now: float,
        config: RoundConfig,
        own: Credentials,
        head: Head | None,
        entries: Iterable[Entry],
        first_round: int = 1,
        gap_end: int = 0,
        measure: Callable[[int], Measured] = lambda interval: Measured(),
    ) -> None:
        """`head` and `entries` are what earlier owners stored: the last decided round, and any after it.

        `first_round` and `gap_end` are as for `Publisher`. `measure` returns what the live loop saw in
        the hour before an interval.
        """
        self.config = config
        self.wake_s = math.inf  # when `advance` is next due, if nothing happens before
        self._measure = measure
        self._publisher = Publisher(own, first_round, config.settings.timetable, gap_end)
        self._log: RoundLog | None = None
        self._last: RoundLog | None = None
        self._coming: tuple[int, RoundInputs, RoundConfig] | None = None  # due, but not yet opened
        self._revised: tuple[Feeder, RoundInputs] | None = None  # since the last round began
        self._outbox: list[Send] = []
        self._news: list[RoundNews] = []
        self._unstored: dict[str, LocalUpdate] = {}  # taken, but not yet accepted
        # Not taken, but rejected only once the seal is stored: until then the next owner might take them.
        self._unanswered: dict[str, Update] = {}
        self._batch_s = self._all_in_s = math.inf
        self.session: SecAggSession | None = None  # from SUMMING to UNMASKING
        self._attempts_here = self._unsignable = 0
        self._committee = KeeperCommittee(config.feeder.feeder_id)
        for entry in entries:
            if entry.round >= first_round:
                self._apply(entry)
        if head:
            self._publisher.adopt(head)
            self._report_check()
        self.phase = phase_at_takeover(self._log, self._publisher.round)
        seen = [site for log in self.logs for site in (*log.contributions, *log.summed)]
        self.participants = Participants(now, config.settings.timings.grace_s, seen or config.site_ids)
        self._returning = self.participants.awaited()  # farms that have yet to find this owner
        self._taken_over_s = now
        self._gathered_s = math.inf  # when it stopped waiting for the farms in `_returning`

    # What goes in.

    def begin(self, round: int, outlook: RoundInputs, config: RoundConfig) -> None:
        """Note that the clock has reached `round`. An earlier round still running gets no version."""
        if round > self.round:
            self._coming, self._revised = (round, outlook, config), None

    def counted(self, now: float, head: Head) -> None:
        """Take the head that this owner loaded, now with its votes. Call it before the first `advance`."""
        self._publisher.adopt(head)
        self._report_check()
        self._bring_up_to_date(now, list(self.participants.present))

    def skip_through(self, unsignable: int) -> None:
        """Open no round up to this one, and refuse one that is open: no majority would sign it."""
        self._unsignable = unsignable
        if self.phase is Phase.IDLE and unsignable > self._publisher.round:
            self._publisher.first_round = max(self._publisher.first_round, unsignable + 1)
            self._log = self._last = None
            self._coming = self._coming if self.waiting_round > unsignable else None

    def revise(self, feeder: Feeder, outlook: RoundInputs) -> None:
        """Take the feeder, its prices and its caps as the operator has them now.

        The live loop and farms' batteries go by them at once. The check keeps to the round's own outlook.
        """
        was = self._revised[1] if self._revised else self._opened_outlook()
        self._revised = feeder, outlook
        self._news.append(CapsInForce(feeder, outlook))
        if outlook != was:
            self._send(list(self.participants.present), NewRoundInputs(outlook))

    @property
    def outlook(self) -> RoundInputs | None:
        """The newest prices and caps that it has been given."""
        if self._revised:
            return self._revised[1]
        return self._coming[1] if self._coming else self._opened_outlook()

    def _opened_outlook(self) -> RoundInputs | None:
        return self._log.opened.outlook if self._log else None

    def set_overrides(self, orders: Overrides) -> None:
        """Take the operator's overrides, and tell the farms at once if they must fall back."""
        if orders != self._publisher.orders:
            self._publisher.orders = orders
            self._send_fallback_order(list(self.participants.present))

    @property
    def round(self) -> int:
        """The newest round that has begun, whether or not it is open yet."""
        if self._coming:
            return self._coming[0]
        return self._log.opened.round if self._log else self._publisher.first_round - 1

    @property
    def waiting_round(self) -> int:
        """The round that has begun but is not yet open; 0 if there is none."""
        return self._coming[0] if self._coming else 0

    @property
    def idle(self) -> bool:
        """Whether no round is running or due."""
        return not self._coming and self.phase is Phase.IDLE

    @property
    def decided_round(self) -> int:
        """The last round that has an outcome; 0 if there is none."""
        return self._publisher.round

    @property
    def logs(self) -> list[RoundLog]:
        """What is stored of the last two rounds, oldest first."""
        return [log for log in (self._last, self._log) if log]

    def joined(self, now: float, card: SignedMaskKey) -> None:
        """Note that a farm has connected, and bring it up to date, wherever the round has got to."""
        to, session = [card.site_id], self.session
        self.participants.joined(now, card)
        self._returning.discard(card.site_id)
        self._bring_up_to_date(now, to)
        if session and not session.closed and not session.has_draw_of(card.site_id):
            session.missing.add(card.site_id)
            self._send(to, session.check)
        if session:
            self._outbox += [Send(to, question) for question in session.questions(card.site_id)]

    def received(
        self, now: float, site_id: str, message: Update | NewerVersion | MaskedShare | Sketch | MaskTotal
    ) -> None:
        """Take a farm's message, or answer it with `Rejected`."""
        if site_id not in self.config.site_ids:  # taken off the roster since it connected
            self.reject(site_id, Rejected(message.round, "unknown", "not on the roster"))
            return
        self.participants.heard(now, site_id)
        if isinstance(message, Update):
            reason = self._take_update(now, site_id, message)
        elif isinstance(message, NewerVersion):
            reason = self._take_newer_version(message)
        else:
            reason = self._take_answer(site_id, message)
        if reason:
            self.reject(site_id, Rejected(message.round, reason, type(message).__name__))

    def reject(self, site_id: str, answer: Rejected) -> None:
        """Send a farm this rejection, and count it in the round's evidence."""
        self._publisher.rejections.note(site_id, answer.reason)
        self._send([site_id], answer)

    def _take_update(self, now: float, site_id: str, update: Update) -> Reason | None:
        self._unanswered.pop(site_id, None)  # A rejection names no update, so it must be of the last.
        if flaw(update.contribution):
            return "non_finite"
        log = next((log for log in self.logs if log.opened.round == update.round), None)
        if log is None or update.base_version != log.opened.base_version:
            return "stale"
        if site_id in log.contributions:
            if update.contribution != log.contributions[site_id]:
                return "duplicate"
            self._publisher.rejections.note(site_id, "duplicate")
            self._send([site_id], Receipt(update.round, update.digest()))
            return None
        if log is self._log and site_id in self._unstored:
            if update.contribution != self._unstored[site_id]:
                self._unanswered[site_id] = update
            else:  # The first one's receipt will answer it too.
                self._publisher.rejections.note(site_id, "duplicate")
            return None
        if log is not self._log or log.sealed:
            return "late"
        if self.phase is not Phase.COLLECTING or now >= self._closes_s(log):
            self._unanswered[site_id] = update
            return None
        self._unstored[site_id] = update.contribution
        self._batch_s = min(self._batch_s, now + BATCH_S)
        if self._all_in(log):
            self._all_in_s = now
        return None

    def _take_newer_version(self, held: NewerVersion) -> Reason | None:
        log, feeder_id = self._log, self.config.feeder.feeder_id
        return None if log and self._publisher.take_back(held.outcome, feeder_id, log.opened) else "stale"

    def _take_answer(self, site_id: str, answer: MaskedShare | Sketch | MaskTotal) -> Reason | None:
        session = self.session
        if not session or (answer.round, answer.attempt) != (session.check.round, session.check.attempt):
            # All members of a group are asked, so a keeper's answer that isn't needed is no fault.
            return "stale" if isinstance(answer, MaskedShare) else None
        if isinstance(answer, MaskedShare):
            card, listed = self.participants.present[site_id], self.config.connections[site_id]
            return session.add_draw(card, listed, self._least_import_kw(site_id), answer)
        if isinstance(answer, Sketch):
            return session.add_sketch(site_id, answer)
        return session.add_masks(site_id, answer)

    def _least_import_kw(self, site_id: str) -> float:
        """The import that a farm's draw must have room for: this round's listing, or its peak if lower."""
        assert self._log
        listed = self.config.connections[site_id].on_feeder(self._log.opened.outlook.nominal_cap_kw)
        update = self._log.contributions.get(site_id)
        peak_kw = float(unpack(update.peaks).max()) if update and update.peaks else math.inf
        return min(listed.import_kw, peak_kw)

    # What to store next. Call `stored` with it before calling `advance` again.

    def advance(self, now: float) -> Entry | None:
        """The next entry to store; or None, to be called again by `wake_s` or after any input."""
        self.wake_s = math.inf
        log, session, gathered = self._log, self.session, self._gathered(now)
        if self.phase is Phase.IDLE:
            return self._open(now)
        assert log
        if Decided in TRANSITIONS[self.phase] and (cause := self._cause_to_stop(log)):
            return self._refuse(now, log, cause)
        match self.phase:
            case Phase.COLLECTING:
                return self._collect(now, log)
            case Phase.SEALING:
                return self._seal(log)
            case Phase.MERGING:
                return self._merge(log)
            case Phase.CHOOSING_KEEPERS:
                return self._start_check(now, log) if gathered else None
            case Phase.SUMMING:
                assert session
                return self._close_check(now, log, session)
            case Phase.VERIFYING:
                assert session
                return self._verify(now, log, session)
            case Phase.UNMASKING:
                assert session
                return self._finish_check(now, log, session)
        assert_never(self.phase)

    def _cause_to_stop(self, log: RoundLog) -> str:
        if self._publisher.lost:
            return "farms hold a newer version"
        if log.opened.round <= self._unsignable:
            return "too few replicas could sign it"
        return "the round ran out of time" if self._coming else ""

    def _move(self, event: type) -> None:
        """Go to the next phase. Nothing else changes `phase`."""
        if event not in (allowed := TRANSITIONS[self.phase]):
            expected = " or ".join(each.__name__ for each in allowed)
            raise RuntimeError(f"{event.__name__} in phase {self.phase.name}; expected {expected}")
        self.phase = allowed[event]

    def _open(self, now: float) -> Opened | None:
        if not self._coming:
            return None
        round, outlook, self.config = self._coming
        settings = self.config.settings
        deadline_s = now + settings.timings.upload_window_s
        base_version = self._publisher.version
        return Opened(round, base_version, settings.start_of(round), settings.round_s, outlook, deadline_s)

    def _collect(self, now: float, log: RoundLog) -> Accepted | Sealed | None:
        if self._coming or self._all_in(log) or self._reached(now, self._closes_s(log)):
            self._move(UploadsClosed)
            return self._seal(log)
        return self._accept(log) if self._unstored and self._reached(now, self._batch_s) else None

    def _accept(self, log: RoundLog) -> Accepted:
        self._batch_s = math.inf
        return Accepted(log.opened.round, dict(self._unstored))

    def _seal(self, log: RoundLog) -> Accepted | Sealed:
        if self._unstored:
            return self._accept(log)
        return Sealed(log.opened.round, min(log.opened.deadline_s, self._all_in_s))

    def _merge(self, log: RoundLog) -> Proposed:
        return Proposed(log.opened.round, self._publisher.propose(self.config, log))

    def _start_check(self, now: float, log: RoundLog) -> Attempted | Decided | None:
        present = self.participants.present.keys()
        expected = present & self.participants.awaited()
        if self._is_last_attempt(log):
            return self._refuse(now, log, f"its keepers did not finish it in {log.attempts} attempts")
        keepers = self._committee.select(log.opened, expected, self.participants.present)
        if len(expected) < MIN_SUM or not keepers:
            absent = self.participants.awaited() - present
            if not self._reached(now, min(self.participants.wait_until(absent), self._last_call_s(log))):
                return None
            if len(expected) >= MIN_SUM:
                return self._refuse(now, log, f"too few of the {len(expected)} farms present can be keepers")
            return self._refuse(now, log, _too_few(len(expected), "were present"))
        return Attempted(log.opened.round, log.attempts + 1, keepers)

    def _is_last_attempt(self, log: RoundLog) -> bool:
        return self._attempts_here >= MAX_ATTEMPTS or log.attempts >= MAX_CHECKS

    def _close_check(self, now: float, log: RoundLog, session: SecAggSession) -> Entry | None:
        """Stop taking masked draws, once all are in or their time is up."""
        if not self._reached(now, min(session.ends_s, self.participants.wait_until(session.missing))):
            return None
        session.closed = True
        self.participants.give_up_on(session.missing)
        if len(session.sites) < MIN_SUM:
            return self._refuse(now, log, _too_few(len(session.sites), "answered"))
        return Summed(log.opened.round, session.check.attempt, session.sites)

    def _verify(self, now: float, log: RoundLog, session: SecAggSession) -> Entry | None:
        """Judge the proofs. Two keepers of a group can pass a farm, but it takes all three to name one."""
        verdict = session.verdict()
        if (not verdict or verdict.left_out) and self._awaits_keepers(now, session, is_stuck=not verdict):
            return None
        if not verdict:
            return self._try_again(now, log, session.silent(), [])
        too_few = len(session.sites) - len(verdict.left_out) < MIN_SUM
        silent, divided = session.silent(), [session.groups[group] for group in sorted(verdict.divided)]
        could_help = (silent or divided) and not self._is_last_attempt(log)
        if len(verdict.disputed) > (0 if too_few else MAX_DISPUTED) and could_help:
            return self._try_again(now, log, silent, divided)
        if verdict.disputed:  # The next round's keepers can then name these farms, or take them in.
            self._committee.pass_over(
                [], [silent, *(each for each in divided if verdict.disputed & set(each))]
            )
        left_out = tuple(sorted(verdict.left_out))
        return Verified(log.opened.round, session.check.attempt, left_out, verdict.named)

    def _finish_check(self, now: float, log: RoundLog, session: SecAggSession) -> Entry | None:
        """Unmask the sum once every group of keepers agrees on its total, and decide the round with it."""
        if len(session.passed) < MIN_SUM:
            return self._refuse(now, log, _too_few(len(session.passed), "proved their values"))
        if not (undecided := session.undecided()):
            return self._decide(now, log, session.passed, session.reveal())
        silent = [keeper for group in undecided for keeper in group if keeper in session.silent()]
        if silent and not self._reached(now, session.ends_s):
            return None
        return self._try_again(now, log, silent, list(filter(session.is_divided, undecided)))

    def _awaits_keepers(self, now: float, session: SecAggSession, is_stuck: bool) -> bool:
        """Whether to wait on. A disconnected keeper is waited for only if there is no sum without it."""
        silent = set(session.silent())
        awaited = silent if is_stuck else silent & self.participants.present.keys()
        return bool(awaited) and not self._reached(now, session.ends_s)

    def _try_again(
        self, now: float, log: RoundLog, silent: list[str], divided: list[list[str]]
    ) -> Entry | None:
        self._committee.pass_over(silent, divided)
        self._abandon_session()
        return self._start_check(now, log)

    def _abandon_session(self) -> None:
        self.session = None
        self._move(AttemptFailed)

    def _refuse(self, now: float, log: RoundLog, cause: str) -> Decided:
        """The outcome of a round that has no sum, for this `cause`: the active version stays."""
        return self._decide(now, log, (), None, cause)

    def _decide(
        self, now: float, log: RoundLog, checked: tuple[str, ...], summed_kw: Floats | None, cause: str = ""
    ) -> Decided:
        measured = self._measure(log.opened.outlook.now)
        return self._publisher.decide(now, self.config, log, checked, summed_kw, measured, cause)

    # What may be sent, now that a majority has stored the entry.

    def stored(self, now: float, entry: Entry) -> None:
        """Note that a majority has committed the entry from `advance`, and send what depends on it."""
        self._move(type(entry))
        log, everyone = self._apply(entry), self.participants.present
        match entry:
            case Opened():
                if self._coming and self._coming[0] == entry.round:
                    self._coming = None
                self._all_in_s, self._attempts_here = math.inf, 0
                self.participants.give_up_on(self.participants.awaited() - self.config.site_ids)
                self._send(list(everyone), self._announcement(now, log))
                self._send_revision(list(everyone))
                self._outbox += [Send(*each) for each in self._committee.begin(entry, everyone)]
            case Accepted():
                for site_id, contribution in entry.contributions.items():
                    del self._unstored[site_id]
                    update = Update(entry.round, log.opened.base_version, contribution)
                    self._send([site_id], Receipt(entry.round, update.digest()))
            case Sealed():
                unanswered, self._unanswered = self._unanswered, {}
                for site_id, update in unanswered.items():
                    if reason := self._take_update(now, site_id, update):
                        self.reject(site_id, Rejected(update.round, reason, Update.__name__))
            case Attempted():
                self.session = self._new_session(now, log, entry)
                self._send(list(everyone), self.session.check)
            case Summed():
                assert self.session
                self.session.challenge()
                self._ask_keepers(now, self.session, Query)
            case Verified():
                assert self.session
                self.session.left_out = entry.left_out
                self._ask_keepers(now, self.session, Unmask)
            case Decided():
                self.session = None
                self._publisher.adopt(entry.head)
                self._send_fallback_order(list(everyone))
                self._report_check()
                self._send(list(everyone) if entry.head.outcome.signatures else [], entry.head.outcome)

    def outbox(self) -> list[Send]:
        """Takes the messages that are waiting to be sent, oldest first."""
        sends, self._outbox = self._outbox, []
        return sends

    def news(self) -> list[RoundNews]:
        """Takes what the live loop has yet to be told, oldest first."""
        news, self._news = self._news, []
        return news

    def _apply(self, entry: Entry) -> RoundLog:
        if isinstance(entry, Opened):
            self._last, self._log = self._log, RoundLog(entry)
            self._news.append(CapsInForce(*self._revised or (self.config.feeder, entry.outlook)))
            return self._log
        assert self._log and self._log.opened.round == entry.round
        if not isinstance(entry, Decided):
            self._log.apply(entry)
        return self._log

    def _report_check(self) -> None:
        self._news.append(RoundChecked(self._publisher.trusted_state))

    def _new_session(self, now: float, log: RoundLog, entry: Attempted) -> SecAggSession:
        assert log.proposal
        self._attempts_here += 1
        self.participants.restart_wait(now)
        check = Check(
            entry.round,
            entry.attempt,
            log.opened.base_version,
            log.proposal.candidates,
            self._committee.cards,
            self.config.noise_kw,
            outlook_digest(log.opened.outlook),
            SUM_FORMAT,
        )
        ends_s = now + self.config.settings.timings.check_window_s
        return SecAggSession(self.config.feeder.feeder_id, check, self.participants.awaited(), ends_s)

    def _announcement(self, now: float, log: RoundLog) -> Open:
        opened = log.opened
        left_s = None if log.sealed else max(opened.deadline_s - now, 0.0)
        next_round_s, wants_proof = opened.start_s + opened.length_s, self._publisher.lacks_proof
        return Open(opened.round, opened.base_version, opened.outlook, next_round_s, now, left_s, wants_proof)

    def _bring_up_to_date(self, now: float, site_ids: list[str]) -> None:
        self._send_fallback_order(site_ids)
        if outcome := self._publisher.announced:
            self._send(site_ids, outcome)
        if self._log:
            self._send(site_ids, self._announcement(now, self._log))
        self._send_revision(site_ids)

    def _send_revision(self, site_ids: list[str]) -> None:
        """Send any revised prices and caps. This follows each `Open`, at which a farm forgets them."""
        announced = self._opened_outlook() or (self._coming and self._coming[1])
        if self._revised and self._revised[1] != announced:
            self._send(site_ids, NewRoundInputs(self._revised[1]))

    def _send_fallback_order(self, site_ids: list[str]) -> None:
        """Send any order to fall back. It goes before an outcome, which would otherwise end the fallback."""
        if (round := self._publisher.orders.falls_back_through(self._publisher.round)) is not None:
            self._send(site_ids, FallBack(round))

    def _ask_keepers(self, now: float, session: SecAggSession, kind: type[Query | Unmask]) -> None:
        session.ends_s = now + self.config.settings.timings.grace_s + KEEPER_S_PER_FARM * len(session.sites)
        for keeper in (keeper for group in session.groups for keeper in group):
            self._outbox += [Send([keeper], each) for each in session.questions(keeper) if type(each) is kind]

    def _send(self, site_ids: Sequence[str], message: ToFarm) -> None:
        self._outbox += [Send(*each) for each in by_tariff(site_ids, message)]

    def _all_in(self, log: RoundLog) -> bool:
        """Whether every farm has uploaded. A count won't do: an earlier owner may have had another roster."""
        roster, stored, unstored = self.config.site_ids, log.contributions, self._unstored
        return len(stored) + len(unstored) >= len(roster) and roster <= stored.keys() | unstored.keys()

    # Waiting.

    def _reached(self, now: float, moment_s: float) -> bool:
        """Whether it is `moment_s` yet. If not, `wake_s` is brought forward to it."""
        if now < moment_s:
            self.wake_s = min(self.wake_s, moment_s)
        return now >= moment_s

    def _gathered(self, now: float) -> bool:
        """Whether a new owner has given the farms time to find it. Until then it closes nothing."""
        if self._gathered_s == math.inf:
            latest_s = self._taken_over_s + self.config.settings.timings.check_window_s
            if self._reached(now, min(self.participants.wait_until(self._returning), latest_s)):
                self._gathered_s = now
                self.participants.give_up_on(self._returning)
        return self._gathered_s < math.inf

    def _closes_s(self, log: RoundLog) -> float:
        """The deadline; or after a failover, time enough for the farms that came back to upload again."""
        return max(log.opened.deadline_s, self._gathered_s + self.config.settings.timings.grace_s / 4)

    def _last_call_s(self, log: RoundLog) -> float:
        """When to stop waiting for enough farms to check with."""
        return self._closes_s(log) + self.config.settings.timings.check_window_s


def _too_few(farms: int, did: str) -> str:
    return f"it needs {MIN_SUM} farms, and {farms} {did}"
