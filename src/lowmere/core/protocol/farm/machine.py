"""A farm's side of the protocol, as a pure machine: messages go in; "save this, then send that" comes out."""

from msgspec.structs import replace

from lowmere.core.control.health import Condition
from lowmere.core.grid.site import Site
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.editions.farm import HeldEdition
from lowmere.core.protocol.farm.active_limits import LimitSelector
from lowmere.core.protocol.farm.battery_controller import BatteryController
from lowmere.core.protocol.farm.keeper import FarmKeeper
from lowmere.core.protocol.farm.round import FarmRound
from lowmere.core.protocol.farm.state import Clocks, Dispatch, Identity, Reaction, Saved, SiteReading
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.live_sum.farm import FarmLiveSum
from lowmere.core.protocol.messages import (
    SHUT_OUT,
    Absence,
    Check,
    FallBack,
    Instruction,
    KeyExchange,
    NewRoundInputs,
    Open,
    Query,
    Signal,
    SignedOutcome,
    SignedReplicaList,
    SiteConfig,
    SiteConfigAck,
    Unmask,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.signal import SignalReceiver
from lowmere.core.protocol.summing import refuse_if_outgrown
from lowmere.core.protocol.validation import (
    validate_open,
    validate_outlook,
    validate_round,
)
from lowmere.core.secagg.masks import Refusal

__all__ = ["Clocks", "Dispatch", "FarmMachine", "Identity", "Reaction", "Saved", "SiteReading"]


class FarmMachine:
    """One farm. It hands each message to one of its parts, each of which uses only those before it."""

    def __init__(self, site: Site, identity: Identity, saved: Saved, nonce: bytes = b"") -> None:
        """`site` is as the installer last confirmed it, and `saved` is what the disk holds.

        `nonce` is for its part as a keeper. A real farm draws one at each start.
        """
        self.trust = Trust(site, identity, saved)
        self.limits = LimitSelector(self.trust)
        self.editions = HeldEdition()
        self.battery = BatteryController(self.trust, self.limits)
        self.battery.control_state["pause_s"] = self.trust.saved.pause_s
        self.round = FarmRound(self.trust, self.limits, self.battery)
        self.keeper = FarmKeeper(self.trust, nonce)
        self.live = FarmLiveSum(
            identity.card, self.trust.keyring, identity.least_noise_kw, self.battery.live_kw
        )
        self.live.is_doubted = lambda: Condition.LOAD_MAY_BE_HIDDEN in self.battery.health
        self.live.is_shadow = lambda: bool(self.battery.control_state["is_shadow"])
        self.live.counted_peak_kw = self.round.counted_peak_kw
        self._note_if_outgrown()

    @property
    def site(self) -> Site:
        """The stricter of the site as installed and as listed."""
        return self.trust.site

    @property
    def outcome(self) -> Outcome | None:
        """The last outcome that it has verified and saved."""
        return self.trust.outcome

    @property
    def version(self) -> int:
        """That outcome's version, or 0."""
        return self.trust.version

    @property
    def heard_round(self) -> int:
        """That outcome's round, or 0."""
        return self.trust.heard_round

    def use_keys(self, identity: Identity) -> None:
        """Go by rotated keys."""
        self.trust.use_keys(identity)
        self.live.card, self.live.keyring = identity.card, self.trust.keyring

    def received(self, moment: Clocks, message: Instruction) -> Reaction:
        """What to save and send. Raises Malformed if the message is forged, impossible or too revealing."""
        save, reply = self._react(moment, message)
        return Reaction(save or self.trust.unsaved, reply)

    def _react(self, moment: Clocks, message: Instruction) -> Reaction:
        try:
            match message:
                case Open():
                    return self._open(moment, message)
                case Check():
                    return self._check(moment, message)
                case Query():
                    return self.keeper.sketch(moment, message)
                case Unmask():
                    return self.keeper.total(message)
                case SignedOutcome():
                    if signal := self.battery.fresh_signal(moment.uptime_s):
                        self.trust.saved = replace(self.trust.saved, pause_s=signal.pause_s)
                    return self.trust.adopt(moment, message)
                case NewRoundInputs():
                    return self._take_inputs(moment, message)
                case SiteConfig():
                    reaction = self.trust.take_listing(moment, message)
                    self.battery.history.assume_no_less_than_for(self.trust.sized_site)
                    self._note_if_outgrown()
                    return reaction
                case SignedReplicaList():
                    return self._take_list(moment, message)
                case _:
                    self._take_unanswered(moment, message)
                    return Reaction()
        except Refusal as refusal:
            raise Malformed(str(refusal)) from None

    def note_pause(self) -> None:
        """Put any pause that its newest signal sets in the state that is to be saved."""
        if (pause_s := self.battery.signal.held.pause_s) > self.trust.saved.pause_s:
            self.trust.saved = replace(self.trust.saved, pause_s=pause_s)

    def saved(self, moment: Clocks, saved: Saved) -> None:
        """The last reaction's `save` is on disk."""
        if saved.check_answer != self.trust.saved.check_answer:  # Its draw can now be sent.
            self.limits.check_refusal = ""
        self.trust.on_saved(moment, saved)

    def _note_if_outgrown(self) -> None:
        """A listing that would make it refuse the next check stops its charging at once."""
        try:
            refuse_if_outgrown(self.trust.listed, self.trust.installed)
        except Refusal as error:
            self.limits.check_refusal = str(error)

    def _check(self, moment: Clocks, check: Check) -> Reaction:
        try:
            reaction = self.round.evaluate(moment, check)
        except (Malformed, Refusal) as error:
            self._note_refusal(str(error))
            raise
        if reaction.reply and not reaction.save:
            self._note_refusal("")
        return reaction

    def _note_refusal(self, why: str) -> None:
        self.limits.check_refusal, self.trust.saved = why, replace(self.trust.saved, check_refusal=why)

    def _take_unanswered(self, moment: Clocks, message: Absence | KeyExchange | FallBack | Signal) -> None:
        match message:
            case Absence():
                self.round.take_absence(moment, message)
            case KeyExchange():
                self.keeper.meet(message.cards)
            case FallBack():
                self.limits.held_through = max(self.limits.held_through, message.round, self.heard_round)
                if message is SHUT_OUT:  # It may be on another feeder now, where its allowance means nothing.
                    self.limits.check_refusal = "it is revoked, or no longer on this feeder's roster"
            case Signal():
                self.battery.signal.heard(moment.uptime_s, message)
                self.note_pause()

    def _take_inputs(self, moment: Clocks, inputs: NewRoundInputs) -> Reaction:
        validate_outlook(inputs.outlook)
        if not self.editions.is_stale(moment.uptime_s, inputs.edition):  # Otherwise it holds later ones.
            self.trust.take_revision(inputs.outlook, max(inputs.round, self.limits.open_round))
            self.editions.take(moment.uptime_s, inputs.edition)
        is_asked = inputs.parts and inputs.outlook.farms_with_parts()
        return Reaction(reply=SiteConfigAck(0, inputs.parts) if is_asked else None)

    def _open(self, moment: Clocks, opened: Open) -> Reaction:
        """Train for a round that has opened, after discarding any saved state that is dated in the future.

        A wrong clock or a hostile replica can leave such state. It is discarded only if the owner's round
        agrees with our clock, which alone may have been set back. An order to fall back, and the record of
        sums answered, are not dropped: their round is lowered to the present one.
        """
        timetable = self.trust.timetable
        validate_open(opened, timetable)
        validate_round(opened.round, timetable, moment.now_s)
        if opened.round >= timetable.earliest_round(moment.now_s):
            latest = timetable.latest_round(moment.now_s)
            for part in self.trust, self.round, self.keeper:
                part.discard_rounds_after(latest)
            self.limits.held_through = min(self.limits.held_through, latest)
        return self.round.train(moment, opened)

    def _take_list(self, moment: Clocks, signed: SignedReplicaList) -> Reaction:
        """Takes a newer replica list. If it may revoke a replica, drops what one alone may have said (P7)."""
        trust, limits, was = self.trust, self.limits, self.trust.replicas
        if not trust.take_list(signed):
            return Reaction()
        self.battery.signal = SignalReceiver(trust.feeder_id, trust.replicas.signing_keys)
        if trust.replicas.may_revoke(was):
            self.battery.control_state["releases_awards"] = False
            trust.forget_unsigned(moment)
            self.editions.take(moment.uptime_s, None)
            if trust.replicas.charge_from_s != was.charge_from_s:  # A thief's could last a week.
                trust.saved = replace(trust.saved, absences=())
            self.round.forget_open_round()
            # Only a later round is dropped: a true order to fall back must not lapse early.
            limits.held_through = min(limits.held_through, self.heard_round)
            self.battery.history.assume_as_for(trust.installed)  # It may have booted with a false listing.
            trust.verify_saved_outcome()
        return Reaction(trust.saved)
