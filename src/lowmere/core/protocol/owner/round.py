"""One feeder's hourly round, as run by the worker that owns the feeder.

    open      announce the round, with its base version, prices, caps and deadline
    collect   store each farm's first update, and send it a receipt                      uploads.py
    seal      close the set of updates, so that late ones are never merged (P2)
    merge     make a candidate policy from them                                          publisher.py
    check     add up the farms' masked loads and bids by secure aggregation              attempts.py
    decide    publish the candidate if that sum fits the cap, or else refuse it (P3)     publisher.py

A majority of replicas store each step before any farm hears of it, so a new owner can go on from the stored
entries. Farms are sent the outcome once a majority has signed it. phases.py has the table of transitions.
"""

import dataclasses
import math
from collections.abc import Callable, Container, Iterable

from lowmere.alarms import Alarm
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.branch_parts import Links, for_farms, unheld_alarms
from lowmere.core.live.interface import CapsInForce, Measured, RoundChecked, RoundNews, SentToShares
from lowmere.core.protocol.codec import NUMBERS
from lowmere.core.protocol.editions.messages import Edition
from lowmere.core.protocol.editions.pieces import Orders
from lowmere.core.protocol.messages import (
    FallBack,
    MaskedShare,
    MaskTotal,
    NewerVersion,
    NewRoundInputs,
    Open,
    Reason,
    Rejected,
    Sketch,
    Update,
)
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.attempts import Attempts, CheckEnded, Step
from lowmere.core.protocol.owner.gathering import Gathering
from lowmere.core.protocol.owner.outbox import Outbox, Send, Timer
from lowmere.core.protocol.owner.part_holders import PartHolders
from lowmere.core.protocol.owner.participants import Participants
from lowmere.core.protocol.owner.phases import (
    TRANSITIONS,
    Phase,
    Progress,
    UploadsClosed,
    phase_at_takeover,
)
from lowmere.core.protocol.owner.publisher import Publisher
from lowmere.core.protocol.owner.round_config import RoundConfig, RoundDelays
from lowmere.core.protocol.owner.secagg_session import SecAggSession
from lowmere.core.protocol.owner.uploads import Uploads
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
)
from lowmere.core.protocol.relay.messages import FromRelay, HeldShares, PartialSum, ToRelay
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.secagg.mask_keys import SignedMaskKey

RoundFromFarm = Update | NewerVersion | MaskedShare | Sketch | MaskTotal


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
        self.config, self._measure = config, measure
        self._publisher = Publisher(own, first_round, config.settings.timetable, gap_end)
        self._log: RoundLog | None = None
        self._last: RoundLog | None = None
        self._coming: tuple[int, RoundInputs, RoundConfig] | None = None  # due, but not yet opened
        self._revised: tuple[Feeder, RoundInputs] | None = None  # since the last round began
        self._stated: tuple[Feeder, RoundInputs] | None = None  # the newest, before `for_farms`
        self.holders = PartHolders()
        self._outbox, self._timer = Outbox(), Timer()
        self._send = self._outbox.send
        self._news: list[RoundNews] = []
        self._uploads = Uploads(self._outbox, lambda farm: self._publisher.rejections.note(farm, "duplicate"))
        self._unsignable = 0
        for entry in entries:
            if entry.round >= first_round:
                self._apply(entry)
        if head:
            self._publisher.adopt(head)
            self._report_check()
        self._progress = Progress(phase_at_takeover(self._log, self._publisher.round))
        seen = [site for log in self.logs for site in (*log.contributions, *log.summed)]
        self.delays = RoundDelays()  # so that feeders take turns. Call `begin` that much after the start.
        self.are_redials_paced = False  # Then a farm that has uploaded may stay away until near the deadline.
        self.participants = Participants(now, config.settings.timings.grace_s, seen or config.site_ids)
        self._attempts = Attempts(config, self.participants, self._progress, self._outbox, self._timer)
        uploaded = self._log.contributions if self._log else ()
        # Until it ends, nothing is closed.
        self._gathering = Gathering(now, self.participants, self._timer, config.site_ids, uploaded)

    @property
    def phase(self) -> Phase:
        """Where the round has got to."""
        return self._progress.phase

    @property
    def session(self) -> SecAggSession | None:
        """The attempt at the secure sum that is running."""
        return self._attempts.session

    @property
    def has_gathered(self) -> bool:
        """Whether the last owner's farms have had their time to find this one, as of the last `advance`."""
        return self._gathering.uploads_close_s < math.inf

    @property
    def wake_s(self) -> float:
        """When `advance` is next due, if nothing happens before."""
        return self._timer.wake_s

    # What goes in.

    def begin(self, round: int, outlook: RoundInputs, config: RoundConfig) -> None:
        """Note that the clock has reached `round`. An earlier round still running gets no version."""
        if round > self.round:
            # No revision raises the parts that a round opens with, so those are as if all farms answered.
            self._stated, state = (config.feeder, outlook), self._publisher.trusted_state
            opened = for_farms(outlook, config.feeder, state, Links(config.site_ids))
            self._coming, self._revised = (round, opened, config), None
            if opened.farms_with_parts():
                self._revised = config.feeder, for_farms(outlook, config.feeder, state, self._links())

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

    def revise(self, feeder: Feeder, outlook: RoundInputs, *, is_new_edition: bool = False) -> None:
        """Take the feeder, its prices and its caps as the operator has them now.

        The live loop and farms' batteries go by them at once. The check keeps to the round's own outlook.
        """
        self._stated = feeder, outlook
        parted = for_farms(outlook, feeder, self._publisher.trusted_state, self._links())
        self._put_in_force(feeder, parted, is_new_edition)

    def review_export(self, now: float) -> bool:
        """Part the caps on export again, if who holds them has changed. Call it by `holders.due_s`."""
        if is_due := self.holders.review(now):
            self._part_export()
        return is_due

    def _part_export(self) -> None:
        """Limits on charging stay, since a farm gets no signal under one that no round has told it of."""
        if not (self._stated and (was := self.outlook)):
            return
        feeder, stated = self._stated
        if stated.limits_export or (feeder.branches and feeder.export_cap_kw is not None):
            outlook = for_farms(stated, feeder, self._publisher.trusted_state, self._links())
            self._put_in_force(feeder, outlook.with_charging_of(was))

    def _links(self) -> Links:
        answering = self.holders.answering(self.participants.present)
        return Links(answering, self.holders.unable, self._opened_outlook())

    def _put_in_force(self, feeder: Feeder, outlook: RoundInputs, is_new_edition: bool = False) -> None:
        was = self._revised[1] if self._revised else self._opened_outlook()
        self._revised = feeder, outlook
        self._report_caps(feeder, outlook)
        if outlook != was or is_new_edition:
            self._send_outlook(self.participants.connected(), outlook)

    def orders(self, edition: Edition) -> Orders | None:
        """What a farm with no session lacks, before `by_tariff`; None until the caps are known."""
        if not (outlook := self.outlook):
            return None
        return Orders(self._fallback_order(), NewRoundInputs(outlook, self._begun_round, edition=edition))

    def _report_caps(self, feeder: Feeder, outlook: RoundInputs) -> None:
        alarms = tuple[Alarm, ...]()
        if self._stated:  # Farms that are still finding a new owner are no cause for alarm.
            links = self._links() if self.has_gathered else Links(self.config.site_ids, self.holders.unable)
            alarms = unheld_alarms(self._stated[1], outlook, feeder, self._publisher.trusted_state, links)
        self._news.append(CapsInForce(feeder, outlook, self._opened_outlook(), alarms))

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
            was, self._publisher.orders = self._publisher.orders, orders
            before, after = (each.falls_back_through(self._publisher.round) for each in (was, orders))
            self._news += [SentToShares()] * (before is None and after is not None)
            self._send_fallback_order(self.participants.connected())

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
    def yet_to_be_named(self) -> Container[str]:
        """The farms that have sent a bad message since the last outcome was made."""
        return self._publisher.rejections.named

    @property
    def logs(self) -> list[RoundLog]:
        """What is stored of the last two rounds, oldest first."""
        return [log for log in (self._last, self._log) if log]

    def joined(self, now: float, card: SignedMaskKey, relay: str, keeper_nonce: bytes = b"") -> None:
        """Note that a farm has connected, and bring it up to date, wherever the round has got to.

        One that was listed since the round began hears only prices and caps, until a round has it.
        """
        # Orders go first, since the line may be cut after any message. The caps complete their edition.
        if outlook := self.outlook:
            self._send_fallback_order([card.site_id])
            self._send_outlook([card.site_id], outlook)
        if card.site_id not in self.config.site_ids:
            self.participants.left(now, card.site_id)
            self.participants.newcomers[card.site_id] = card, relay, keeper_nonce
            return
        self.participants.joined(now, card, keeper_nonce)
        self._gathering.joined(now, card.site_id)
        self.holders.note_change()
        self._bring_up_to_date(now, [card.site_id])
        self._attempts.joined(now, card.site_id, relay)

    def received(self, now: float, site_id: str, message: RoundFromFarm) -> None:
        """Take a farm's message, or answer it with `Rejected`."""
        if not self._is_heard(now, site_id, message.round):
            return
        if isinstance(message, MaskedShare):  # Its relay holds any that it sends once it has been admitted.
            self._answer(site_id, message, "stale")
        elif isinstance(message, Update):
            self._answer(site_id, message, self._take_update(now, site_id, message))
        elif isinstance(message, NewerVersion):
            self._answer(site_id, message, self._take_newer_version(message))
        else:
            self._answer(site_id, message, self._attempts.take_answer(site_id, message))

    def from_relay(self, now: float, relay: str, message: FromRelay) -> None:
        """Take a relay's message."""
        if isinstance(message, HeldShares):
            for site_id, draw, fault in message.shares if relay in self._attempts.relays.names else ():
                if self._is_heard(now, site_id, draw.round):
                    self._answer(site_id, draw, self._attempts.take_draw(now, relay, site_id, draw, fault))
        elif isinstance(message, PartialSum) and (session := self._attempts.session_of(message)):
            session.partial.add(relay, message)

    def relay_lost(self, now: float, relay: str) -> None:
        """Note that a relay is gone, with the shares that it held."""
        self._attempts.relay_lost(relay)

    def _is_heard(self, now: float, site_id: str, round: int) -> bool:
        if site_id not in self.config.site_ids:  # taken off the roster since it connected
            self.reject(site_id, Rejected(round, "unknown", "not on the roster"))
            return False
        self.participants.heard(now, site_id)
        return True

    def _answer(self, site_id: str, message: RoundFromFarm, reason: Reason | None) -> None:
        if reason:
            self.reject(site_id, Rejected(message.round, reason, type(message).__name__))

    def reject(self, site_id: str, answer: Rejected) -> None:
        """Send a farm this rejection, and count it in the round's evidence."""
        self._publisher.rejections.note(site_id, answer.reason)
        self._send([site_id], answer)

    def _take_update(self, now: float, site_id: str, update: Update) -> Reason | None:
        log = next((log for log in self.logs if log.opened.round == update.round), None)
        is_open = log and self.phase is Phase.COLLECTING and now < self._closes_s(log)
        open_to = self.config.site_ids if is_open else frozenset()
        return self._uploads.take(now, site_id, update, log, open_to, self.config.merge.parameter_count)

    def _take_newer_version(self, held: NewerVersion) -> Reason | None:
        log, feeder_id = self._log, self.config.feeder.feeder_id
        return None if log and self._publisher.take_back(held.outcome, feeder_id, log.opened) else "stale"

    # What to store next. Call `stored` with it before calling `advance` again. Only a `Decided` may be
    # dropped instead, and is then made afresh.

    def advance(self, now: float) -> Entry | None:
        """The next entry to store; or None, to be called again by `wake_s` or after any input."""
        self._timer.wake_s = math.inf
        paced_until_s = log.opened.deadline_s if (log := self._log) and self.are_redials_paced else None
        had_gathered = self.has_gathered
        self._gathering.has_ended(now, self.config.settings.timings, paced_until_s)
        if self.has_gathered != had_gathered:
            self.holders.note_change()
        if self.phase is Phase.IDLE:
            return self._open(now)
        assert log
        if Decided in TRANSITIONS[self.phase] and (cause := self._cause_to_stop(log)):
            return self._decide(now, log, CheckEnded(cause))
        match self.phase:
            case Phase.COLLECTING:
                return self._collect(now, log)
            case Phase.SEALING:
                return self._uploads.seal(log)
            case Phase.MERGING:
                return self._merge(log)
        step = self._check(now, log)
        return self._decide(now, log, step) if isinstance(step, CheckEnded) else step

    def following(self, now: float, entry: Entry) -> list[Entry]:
        """The entries after the one from `advance` that wait for no farm, so that one write can store all.

        Those are the seal, the merge and the first attempt. Call `stored` with each, in order.
        """
        if not self._log or self.phase not in (Phase.SEALING, Phase.MERGING):
            return []
        log, entries = self._log, list[Entry]()
        if isinstance(entry, Accepted):
            log = dataclasses.replace(log, contributions=log.contributions | entry.contributions)
            entries.append(self._uploads.sealing(log))
        if not isinstance(entry, Proposed):
            entries.append(self._merge(log))
        step = None if self._cause_to_stop(log) else self._check(now, log)
        return [*entries, step] if isinstance(step, Attempted) else entries

    def _check(self, now: float, log: RoundLog) -> Step:
        may_check = self.has_gathered and (self.session or not self._awaits_redials(now, log))
        return self._attempts.advance(now, log, self._last_call_s(log)) if may_check else None

    def _cause_to_stop(self, log: RoundLog) -> str:
        if self._publisher.lost:
            return "farms hold a newer version"
        if log.opened.round <= self._unsignable:
            return "too few replicas could sign it"
        return "the round ran out of time" if self._coming else ""

    def _open(self, now: float) -> Opened | None:
        if not self._coming:
            return None
        round, outlook, self.config = self._coming
        self._attempts.config = self.config
        settings = self.config.settings
        deadline_s = now + settings.timings.upload_window_s + self.delays.deadline_s - self.delays.opening_s
        base_version = self._publisher.version
        return Opened(round, base_version, settings.start_of(round), settings.round_s, outlook, deadline_s)

    def _collect(self, now: float, log: RoundLog) -> Accepted | Sealed | None:
        uploads, reached = self._uploads, self._timer.reached
        is_all_in = uploads.all_in(log, self.config.site_ids) and not self._awaits_redials(now, log)
        if self._coming or is_all_in or reached(now, self._closes_s(log)):
            self._progress.move(UploadsClosed)
            self.participants.restart_wait(now)  # After a quiet hour, farms that just left are still awaited.
            return uploads.seal(log)
        return uploads.accept(log) if reached(now, uploads.batch_due_s) else None

    def _merge(self, log: RoundLog) -> Proposed:
        return Proposed(log.opened.round, self._publisher.propose(self.config, log))

    def _decide(self, now: float, log: RoundLog, ended: CheckEnded) -> Decided:
        return self._publisher.decide(now, self.config, log, ended, self._measure(log.opened.outlook.now))

    # What may be sent, now that a majority has stored the entry.

    def stored(self, now: float, entry: Entry) -> None:
        """Note that a majority has committed the entry from `advance`, and send what depends on it."""
        self._progress.move(type(entry))
        log, everyone = self._apply(entry), self.participants.present
        match entry:
            case Opened():
                if self._coming and self._coming[0] == entry.round:
                    self._coming = None
                self.participants.give_up_on(self.participants.awaited() - self.config.site_ids)
                if self._revised and (parted := self._revised[1].farms_with_parts() & everyone.keys()):
                    self._send_outlook(sorted(parted), self._revised[1])  # It may be lower than the `Open`.
                self._send(list(everyone), self._announcement(now, log))
                self._send_revision(list(everyone))
                for newcomer in list(self.participants.newcomers.values()):
                    self.joined(now, *newcomer)
            case Accepted():
                self._uploads.accepted(log, entry)
            case Sealed():
                for site_id, update in self._uploads.sealed().items():
                    self._answer(site_id, update, self._take_update(now, site_id, update))
            case Decided():
                self._publisher.adopt(entry.head)
                self._send_fallback_order(list(everyone))
                self._report_check()
                self._part_export()  # The round has shown who curtails, and what solar is needed.
                self._send(list(everyone) if entry.head.outcome.signatures else [], entry.head.outcome)
        self._attempts.stored(now, log, entry)

    def relay_outbox(self) -> list[tuple[str, ToRelay]]:
        """Takes the messages for relays, each with its relay. Send them before those of `outbox`."""
        return self._attempts.relays.take()

    def outbox(self) -> list[Send]:
        """Takes the messages that are waiting to be sent, oldest first."""
        return self._outbox.take()

    def news(self) -> list[RoundNews]:
        """Takes what the live loop has yet to be told, oldest first."""
        news, self._news = self._news, []
        return news

    def _apply(self, entry: Entry) -> RoundLog:
        if isinstance(entry, Opened):
            self._last, self._log = self._log, RoundLog(entry)
            self._report_caps(*self._revised or (self.config.feeder, entry.outlook))
            return self._log
        assert self._log and self._log.opened.round == entry.round
        if not isinstance(entry, Decided):
            self._log.apply(entry)
        return self._log

    def _report_check(self) -> None:
        self._news.append(RoundChecked(self._publisher.trusted_state))

    def _announcement(self, now: float, log: RoundLog) -> Open:
        opened = log.opened
        left_s = None if log.sealed else max(opened.deadline_s - now, 0.0)
        next_round_s = opened.start_s + opened.length_s + self.delays.opening_s
        wants_proof = self._publisher.lacks_proof
        return Open(opened.round, opened.base_version, opened.outlook, next_round_s, now, left_s, wants_proof)

    def _bring_up_to_date(self, now: float, site_ids: list[str]) -> None:
        self._send_fallback_order(site_ids)
        if outcome := self._publisher.announced:
            self._send(site_ids, outcome)
        if self._log:
            self._send(site_ids, self._announcement(now, self._log))
        self._send_revision(site_ids)

    def _send_revision(self, site_ids: list[str]) -> None:
        """Send any revised prices and caps. This follows each `Open`, which has the round's own."""
        announced = self._opened_outlook() or (self._coming and self._coming[1])
        if self._revised and self._revised[1] != announced:
            self._send_outlook(site_ids, self._revised[1])

    def _send_outlook(self, site_ids: list[str], outlook: RoundInputs) -> None:
        parted = outlook.farms_with_parts().intersection(site_ids)
        parts = self.holders.ask(sorted(parted)) if parted else 0
        self._send(site_ids, NewRoundInputs(outlook, self._begun_round, parts))

    @property
    def _begun_round(self) -> int:
        """While a restore or a review holds all rounds, the first round is one that no message can name."""
        return self.round if self.round < NUMBERS else self.decided_round

    def _send_fallback_order(self, site_ids: list[str]) -> None:
        """Send any order to fall back. It goes before an outcome, which would otherwise end the fallback."""
        if order := self._fallback_order():
            self._send(site_ids, order)

    def _fallback_order(self) -> FallBack | None:
        round = self._publisher.orders.falls_back_through(self._publisher.round)
        return None if round is None else FallBack(round)

    # Waiting.

    def _awaits_redials(self, now: float, log: RoundLog) -> bool:
        """Whether a farm may be waiting for its turn to connect, which it takes by the deadline."""
        is_any_away = self.are_redials_paced and not self.config.site_ids <= self.participants.present.keys()
        return is_any_away and not self._timer.reached(now, log.opened.deadline_s)

    def _closes_s(self, log: RoundLog) -> float:
        """The deadline; or after a failover, time enough for the farms that came back to upload again."""
        return max(log.opened.deadline_s, self._gathering.uploads_close_s)

    def _last_call_s(self, log: RoundLog) -> float:
        """When to stop waiting for enough farms to check with."""
        return self._closes_s(log) + self.config.settings.timings.check_window_s
