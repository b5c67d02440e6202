"""The second half of a round: attempts at the secure sum, until one opens or the round must be refused."""

import math
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.limits.gaps import Gaps
from lowmere.core.protocol.contributors import branches_without_bids
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
    Check,
    MaskedShare,
    MaskTotal,
    Query,
    Reason,
    Sketch,
    Unmask,
)
from lowmere.core.protocol.owner.keeper_committee import KeeperCommittee
from lowmere.core.protocol.owner.outbox import Outbox, Timer
from lowmere.core.protocol.owner.participants import Participants
from lowmere.core.protocol.owner.phases import (
    AttemptFailed,
    Phase,
    Progress,
)
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.owner.secagg_session import SecAggSession
from lowmere.core.protocol.owner.stragglers import Stragglers, lingered_s
from lowmere.core.protocol.records import (
    Attempted,
    Decided,
    Entry,
    Opened,
    RoundLog,
    Summed,
    Verified,
)
from lowmere.core.protocol.relay.machine import Relays
from lowmere.core.protocol.relay.messages import HoldShares, PartialSum
from lowmere.core.protocol.summing import MAX_ATTEMPTS, MAX_CHECKS, noise_factor, outlook_digest
from lowmere.core.secagg.keepers import GROUP_SIZE, GROUPS, MIN_SUM
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import ProofVerdict

KEEPER_S_PER_FARM = 0.002  # A new keeper agrees a key with every farm, on a small computer.
MAX_DISPUTED = 2  # farms that may be left out with nobody to blame, before other keepers are chosen


class CheckEnded(NamedTuple):
    """Why there is no sum; or the farms that were summed, and their sum."""

    cause: str
    checked: tuple[str, ...] = ()
    summed_kw: Floats | None = None
    gaps: Mapping[str, Gaps] | None = None  # as in their `MaskedShare`s


Step = Attempted | Summed | Verified | CheckEnded | None


class Attempts:
    """Runs the phases from CHOOSING_KEEPERS to UNMASKING."""

    def __init__(
        self,
        config: RoundConfig,
        participants: Participants,
        progress: Progress,
        outbox: Outbox,
        timer: Timer,
    ) -> None:
        self.config, self.participants = config, participants
        self.session: SecAggSession | None = None  # from SUMMING to UNMASKING
        self._progress, self._outbox, self._reached = progress, outbox, timer.reached
        self._committee = KeeperCommittee(config.feeder.feeder_id)
        self._attempts_here = 0
        self.relays, self._stragglers = Relays(), Stragglers()
        # By keeper, the cards that it has been sent on its present connection, with their abbreviations.
        self._sent_cards: dict[str, dict[SignedMaskKey, SignedMaskKey]] = {}
        self._queried_s = self._judged_s = math.inf  # when keepers were asked, and when enough had answered
        self._log: RoundLog | None = None  # of the session's round

    def joined(self, now: float, site_id: str, relay: str) -> None:
        """Ask a farm that has connected for all that is still wanted of it."""
        session = self.session
        self._sent_cards.pop(site_id, None)
        self.relays.meet(relay, HoldShares(self.config.feeder.feeder_id, session.check) if session else None)
        if not session:
            return
        if not session.closed and site_id not in session.draws:
            session.missing.add(site_id)
            self._stragglers.asked_again(now, site_id)
            self._outbox.send([site_id], session.check)
        for question in session.questions(site_id):
            self._ask(site_id, question)

    def relay_lost(self, relay: str) -> None:
        """Ask again for the draws that it held. After the challenge the attempt fails instead."""
        self.relays.names.pop(relay, None)
        if self.session and (lost := self.session.forget(relay)):
            self._outbox.send(
                [each for each in lost if each in self.participants.present], self.session.check
            )

    def session_of(self, answer: MaskedShare | Sketch | MaskTotal | PartialSum) -> SecAggSession | None:
        """The attempt that an answer is for, if that is still running."""
        check = self.session.check if self.session else None
        return (
            self.session if check and (answer.round, answer.attempt) == (check.round, check.attempt) else None
        )

    def take_draw(
        self, now: float, relay: str, site_id: str, draw: MaskedShare, fault: Reason | None
    ) -> Reason | None:
        """Take a draw that a relay tells of. Returns the reason if it is rejected."""
        session, grace_s = self.session_of(draw), self.config.settings.timings.grace_s
        self._stragglers.answered(now, site_id, draw.round, draw.attempt, grace_s)
        if not session or not (card := self.participants.present.get(site_id)):
            return "stale"
        return session.add_draw(relay, card, self._least_import_kw(site_id, draw), draw, fault)

    def take_answer(self, site_id: str, answer: Sketch | MaskTotal) -> Reason | None:
        """Take a keeper's answer. All members of a group are asked, so one that isn't needed is no fault."""
        if not (session := self.session_of(answer)):
            return None
        if isinstance(answer, MaskTotal):
            return session.add_masks(site_id, answer)
        reason = session.add_sketch(site_id, answer)
        while session.follow_ups:
            self._ask(*session.follow_ups.pop())
        return reason

    def _least_import_kw(self, site_id: str, draw: MaskedShare) -> float:
        """The import that a farm's draw must have room for: this round's listing, or its peak if lower."""
        assert self._log
        if draw.connection == self.config.connections[site_id]:
            return draw.connection.import_kw
        listed = self.config.connections[site_id].on_feeder(self._log.opened.outlook.nominal_cap_kw)
        update = self._log.contributions.get(site_id)
        peak_kw = float(unpack(update.peaks).max()) if update and update.peaks else math.inf
        return min(listed.import_kw, peak_kw)

    def advance(self, now: float, log: RoundLog, last_call_s: float) -> Step:
        """The next step, if it is due. Until `last_call_s` it waits for enough farms to check with."""
        if not (session := self.session):
            return self._start_check(now, log, last_call_s)
        steps = {Phase.SUMMING: self._close_check, Phase.VERIFYING: self._verify}
        step = steps.get(self._progress.phase, self._finish_check)(now, log, session)
        return step if step or self.session else self._start_check(now, log, last_call_s)

    def stored(self, now: float, log: RoundLog, entry: Entry) -> None:
        """Send what depends on an entry that is now stored."""
        everyone, session = self.participants.present, self.session
        match entry:
            case Opened():
                self._attempts_here = 0
                for site_ids, exchange in self._committee.begin(entry, everyone):
                    self._outbox.send(site_ids, exchange)
                    if len(site_ids) <= GROUPS * GROUP_SIZE:  # They are the new keepers.
                        sent = {card: card.abbreviated() for card in exchange.cards}
                        self._sent_cards |= {keeper: sent.copy() for keeper in site_ids}
            case Attempted():
                sent_cards = self._sent_cards
                self._sent_cards = {
                    each: sent_cards.get(each, {}) for group in entry.keepers for each in group
                }
                self.session, self._log = self._new_session(now, log, entry), log
                self.relays.broadcast(HoldShares(self.config.feeder.feeder_id, self.session.check))
                self._outbox.send(list(everyone), self.session.check)
            case Summed() if session:
                session.challenge()
                self._queried_s, self._judged_s = now, math.inf
                self._ask_keepers(now, session, Query)
            case Verified() if session:
                session.leave_out(entry.left_out)
                self._ask_keepers(now, session, Unmask)
            case Decided():
                self.session = None

    def _start_check(self, now: float, log: RoundLog, last_call_s: float) -> Step:
        present = self.participants.present.keys()
        expected = present & self.participants.awaited()
        if self._is_last_attempt(log):
            return CheckEnded(f"its keepers did not finish it in {log.attempts} attempts")
        ticking = expected - self.participants.gone()
        select = partial(self._committee.select, log.opened, present=self.participants.present)
        keepers = select(ticking) or select(expected)
        if len(expected) < MIN_SUM or not keepers:
            absent = self.participants.awaited() - present
            if not self._reached(now, min(self.participants.wait_until(absent), last_call_s)):
                return None
            if len(expected) >= MIN_SUM:
                return CheckEnded(f"too few of the {len(expected)} farms present can be keepers")
            return CheckEnded(_too_few(len(expected), "were present"))
        return Attempted(log.opened.round, log.attempts + 1, keepers)

    def _is_last_attempt(self, log: RoundLog) -> bool:
        return self._attempts_here >= MAX_ATTEMPTS or log.attempts >= MAX_CHECKS

    def _close_check(self, now: float, log: RoundLog, session: SecAggSession) -> Step:
        """Stop taking masked draws, once all are in or their time is up."""
        farms = len(session.draws), session.missing, self.participants.present, self.participants.gone()
        closes_s = min(session.ends_s, self._stragglers.closes_s(now, *farms))
        if now >= closes_s and session.needs_missing_farms():
            closes_s = session.ends_s
        if not self._reached(now, min(closes_s, self.participants.wait_until(session.missing))):
            return None
        session.close()
        self.participants.give_up_on(session.missing)
        if len(session.sites) < MIN_SUM:
            return CheckEnded(_too_few(len(session.sites), "answered"))
        return Summed(log.opened.round, session.check.attempt, session.sites)

    def _verify(self, now: float, log: RoundLog, session: SecAggSession) -> Step:
        """Judge the proofs. Two keepers of a group can pass a farm, but it takes all three to name one."""
        if session.partial.awaited():
            return self._await_relays(now, session)
        verdict = session.verdict()
        if (not verdict or verdict.left_out) and self._awaits_keepers(now, session, verdict):
            return None
        if not verdict:
            return self._try_again(session.silent(), [])
        too_few = len(session.sites) - len(verdict.left_out) < MIN_SUM
        silent, divided = session.silent(), [session.groups[group] for group in sorted(verdict.divided)]
        could_help = (silent or divided) and not self._is_last_attempt(log)
        if len(verdict.disputed) > (0 if too_few else MAX_DISPUTED) and could_help:
            return self._try_again(silent, divided)
        if verdict.disputed:  # The next round's keepers can then name these farms, or take them in.
            self._committee.pass_over(
                [], [silent, *(each for each in divided if verdict.disputed & set(each))]
            )
        left_out = session.unsummable(verdict.left_out)
        return Verified(log.opened.round, session.check.attempt, left_out, verdict.named)

    def _finish_check(self, now: float, log: RoundLog, session: SecAggSession) -> Step:
        """Unmask the sum once every group of keepers agrees on its total, and decide the round with it."""
        if len(session.passed) < MIN_SUM:
            if session.exposed:
                return CheckEnded(f"it needs {MIN_SUM} farms with readings for the same times of day")
            return CheckEnded(_too_few(len(session.passed), "proved their values"))
        if session.partial.awaited():
            return self._await_relays(now, session)
        if not (undecided := session.undecided()):
            return CheckEnded("", session.passed, session.reveal(), session.gaps(session.passed))
        silent = [keeper for group in undecided for keeper in group if keeper in session.silent()]
        if silent and not self._reached(now, session.ends_s):
            return None
        return self._try_again(silent, list(filter(session.is_divided, undecided)))

    def _await_relays(self, now: float, session: SecAggSession) -> Step:
        """A farm that has seen the challenge could fit a false share to it, so none is sent again."""
        is_lost = any(relay not in self.relays.names for relay in session.partial.awaited())
        return self._try_again([], []) if is_lost or self._reached(now, session.ends_s) else None

    def _awaits_keepers(self, now: float, session: SecAggSession, verdict: ProofVerdict | None) -> bool:
        """Whether to wait on. A keeper that is needed only to name a few farms is not waited for long."""
        awaited, ends_s = set(session.silent()), session.ends_s
        if verdict:
            awaited = (awaited & self.participants.present.keys()) - self.participants.gone()
            self._judged_s = min(self._judged_s, now)
            if len(verdict.left_out) <= min(MAX_DISPUTED, len(session.sites) - MIN_SUM):
                ends_s = min(ends_s, lingered_s(self._queried_s, self._judged_s))
        return bool(awaited) and not self._reached(now, ends_s)

    def _try_again(self, silent: list[str], divided: list[list[str]]) -> Step:
        self._committee.pass_over(silent, divided)
        self.session, self._sent_cards = None, {}
        self._progress.move(AttemptFailed)
        return None

    def _new_session(self, now: float, log: RoundLog, entry: Attempted) -> SecAggSession:
        assert log.proposal
        self._attempts_here += 1
        self.participants.restart_wait(now)
        self._stragglers.begin(now, entry.round, entry.attempt)
        check = Check(
            entry.round,
            entry.attempt,
            log.opened.base_version,
            log.proposal.candidates,
            self._committee.cards,
            noise_factor(entry.attempt) * self.config.noise_kw,
            outlook_digest(log.opened.outlook),
            SUM_FORMAT,
            tuple(
                self.participants.keeper_nonces.get(each, b"") for group in entry.keepers for each in group
            ),
            log.proposal.wants_saving,
            no_bids_on=branches_without_bids(self.config.feeder, log.contributions),
        )
        ends_s = now + self.config.settings.timings.check_window_s
        return SecAggSession(self.config, check, self.relays, self.participants.awaited(), ends_s)

    def _ask_keepers(self, now: float, session: SecAggSession, kind: type[Query | Unmask]) -> None:
        session.ends_s = now + self.config.settings.timings.grace_s + KEEPER_S_PER_FARM * len(session.sites)
        for keeper in (keeper for group in session.groups for keeper in group):
            for question in session.questions(keeper):
                if type(question) is kind:
                    self._ask(keeper, question)

    def _ask(self, keeper: str, question: Query | Unmask) -> None:
        if isinstance(question, Query):
            sent = self._sent_cards.setdefault(keeper, {})
            question = replace(question, cards=tuple(map(sent.get, question.cards, question.cards)))
            sent.update((card, card.abbreviated()) for card in question.cards if card.feeder_id)
        self._outbox.send([keeper], question)


def _too_few(farms: int, did: str) -> str:
    return f"it needs {MIN_SUM} farms, and {farms} {did}"
