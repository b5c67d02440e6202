"""A farm's side of the round, and its choice between the policy and fallback.

A pure machine. Messages and readings go in; "save this, then send that" comes out.
"""

import hashlib
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from lowmere.control.step import NO_SIGNAL, StepInputs, step
from lowmere.control.tracking import ControlSample, new_states
from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.history import MeterHistory
from lowmere.grid.site import DAY, Site, stored_after, stricter_of
from lowmere.grid.tariff import RoundInputs
from lowmere.learning.model import Model, ScenarioPlanner
from lowmere.limits.envelope import SafetyLimits
from lowmere.limits.safety_limits import share_scale
from lowmere.limits.scales import CLOSED
from lowmere.protocol.codec import Malformed, encode
from lowmere.protocol.farm import local
from lowmere.protocol.farm.local import ActiveLimits
from lowmere.protocol.messages import (
    Ack,
    Check,
    FallBack,
    FromFarm,
    Instruction,
    KeyExchange,
    MaskedShare,
    MaskTotal,
    NewerVersion,
    NewRoundInputs,
    Open,
    Query,
    Signal,
    SignedOutcome,
    SignedReplicaList,
    SiteConfig,
    SiteConfigAck,
    Sketch,
    Unmask,
    Update,
)
from lowmere.protocol.outcome import Outcome, verify, verify_earlier
from lowmere.protocol.policy import STARTING_POLICY, Policy
from lowmere.protocol.replica_list import highest_list, verify_list
from lowmere.protocol.signal import SignalReceiver
from lowmere.protocol.summing import enforce_privacy_budget, outlook_digest, refuse_if_outgrown, sum_terms
from lowmere.protocol.timetable import Timetable
from lowmere.protocol.validation import (
    screen_check,
    screen_open,
    screen_outcome,
    screen_outlook,
    screen_round,
)
from lowmere.secagg.keeper import KeeperSession
from lowmere.secagg.mask_keys import SignedMaskKey
from lowmere.secagg.masks import Keyring, Refusal, SumContext
from lowmere.secagg.ranges import GridConnection, Integers

# From the start of the last round heard: that round, two missed ones, and half of a third to be sure of it.
CONTACT_ROUNDS = 3.5
LAST_ATTEMPT = 2**31 - 1


@dataclass(frozen=True)
class Identity:
    card: SignedMaskKey
    secret: bytes  # behind the card's key and the farm's masks; it never leaves the farm
    enrolment_key: bytes  # checks other farms' cards
    cluster_key: bytes  # checks the replica list, which checks outcomes
    timetable: Timetable  # checks rounds and their times
    replica_list: SignedReplicaList  # as it joined
    least_noise_kw: float = 0.0  # It takes no part in a sum with less.


class Saved(Struct, frozen=True):
    """What a farm keeps on disk."""

    outcome: SignedOutcome | None = None
    outlook: RoundInputs | None = None
    kept: tuple[int, int, bytes] = (0, 0, b"")  # the last round, attempt and challenge that it answered
    site: Site | None = None  # the last listing; see `stricter_of` for what it can't override
    refitted_round: int = 0  # the last whose limit may have been made for another battery or connection
    replica_list: SignedReplicaList | None = None  # the highest heard, which overrides the config
    drawn: tuple[int, int, bytes] = (0, 0, b"")  # the last round, attempt and check that it gave a draw for
    drawn_as: Site | None = None  # the site that that draw was for


class Reaction(NamedTuple):
    """Write `save` to disk and pass it to `FarmMachine.saved`. Only if that worked, send `reply`."""

    save: Saved | None = None
    reply: FromFarm | None = None


class Clocks(NamedTuple):
    now_s: float
    uptime_s: float


class SiteReading(NamedTuple):
    """NaN where the meter gave nothing."""

    demand_kw: float
    solar_kw: float
    stored_kwh: float
    battery_kw: float = 0.0  # its mean in the interval so far


class Dispatch(NamedTuple):
    battery_kw: float
    version: int | None  # None while it runs no version
    fallback: bool
    cycled_kw: float = 0.0  # the mean power that went both in and out


def _is_refitted(was: Site, now: Site) -> bool:
    """Whether anything but the share differs."""
    return replace(now, share_kw=was.share_kw) != was


class FarmMachine:
    # What it computes from its site, history and model. A test of the protocol alone can replace these.
    _local_update = local.local_update
    _check_vector = local.check_vector
    _step_inputs = local.step_inputs

    def __init__(self, site: Site, identity: Identity, saved: Saved) -> None:
        self._installed = site  # as the installer last confirmed it
        self._list_as(saved.site or site)
        if saved.drawn_as and _is_refitted(saved.drawn_as, self.site):  # The installer has changed it.
            saved = replace(saved, refitted_round=max(saved.refitted_round, saved.drawn[0]))
        self.history = MeterHistory.of(self.site)
        self.model: Model = ScenarioPlanner()
        self.outcome: Outcome | None = None
        self.discarded = ""  # a saved outcome that it has given up, and why, until that is logged
        self._identity, self._saved, self._timetable = identity, saved, identity.timetable
        self._keyring = Keyring(identity.secret, identity.card, identity.enrolment_key)
        self._list = highest_list(identity.cluster_key, identity.replica_list, saved.replica_list)
        self.replicas = verify_list(self._list, identity.cluster_key)
        self.signal = SignalReceiver(identity.card.feeder_id, self.replicas.signing_keys)
        self.control_state = new_states(1)[0]
        self._outlook = saved.outlook
        self.new_outlook: RoundInputs | None = None  # heard since the last `Open`
        self._open_round = 0
        self._held_through = -1  # the last round that the operator wants spent in fallback
        self._stored_kwh = self.site.battery.kwh / 2
        self._heard_uptime_s: float | None = None
        self._verified: Outcome | None = None  # and being saved
        # A retry repeats the first answer exactly: a different one would be more to learn from.
        self._update: Update | None = None
        self._draw: MaskedShare | None = None
        self._drawn = saved.drawn  # the check that it is for
        self._keeping: tuple[tuple[int, int, bytes], KeeperSession] | None = None
        self._verify_saved_outcome()

    @property
    def version(self) -> int:
        """The version that it has saved. See `running_version` for the one that steers the battery."""
        return self.outcome.version if self.outcome else 0

    @property
    def heard_round(self) -> int:
        return self.outcome.round if self.outcome else 0

    @property
    def rebooted(self) -> bool:
        return self._heard_uptime_s is None

    @property
    def is_sent_to_share(self) -> bool:
        return self.heard_round <= self._held_through

    @property
    def is_charging_held(self) -> bool:
        """Whether a replica was stolen, and it has no outcome from after the operator's confirmation."""
        if not self.outcome:
            return self.replicas.holds_charging
        return self.outcome.start_s + self.outcome.length_s / 2 < self.replicas.charge_from_s

    def holds_a_future_outcome(self, moment: Clocks) -> bool:
        return self.outcome is not None and self.outcome.round > self._timetable.latest_round(moment.now_s)

    def running_version(self, moment: Clocks) -> int | None:
        """None from a boot until an outcome is heard, since the disk may be an old one."""
        return None if self.rebooted or self.holds_a_future_outcome(moment) else self.version

    def in_fallback(self, moment: Clocks) -> bool:
        """Either clock is enough, so that one that is set back can't keep the farm on an old policy."""
        if self.running_version(moment) is None or self.is_sent_to_share:
            return True
        assert self.outcome and self._heard_uptime_s is not None
        silent_s = max(moment.now_s - self.outcome.start_s, moment.uptime_s - self._heard_uptime_s)
        return silent_s >= CONTACT_ROUNDS * self.outcome.length_s

    def active_limits(self, moment: Clocks, open_wait_s: float = 0.0) -> ActiveLimits:
        """What it must obey. For `open_wait_s` after a round's start, it waits to hear that round open.

        Only a caller that asks again every few seconds may wait.
        """
        outlook = self.new_outlook or self._outlook
        if self.running_version(moment) is None:  # Neutral parameters, and with no limit it doesn't charge.
            return ActiveLimits(STARTING_POLICY, None, outlook, fallback=True)
        limit = self._limit
        if limit and self._has_missed_this_round(moment, open_wait_s):
            # The round may have brought a lower cap. The version stays, but within fallback's allowance.
            limit = replace(limit, allowance=limit.fallback_allowance, bold_allowance=b"")
        if limit and self.is_charging_held:
            closed = pack(np.full(DAY, CLOSED))
            limit = replace(limit, allowance=closed, fallback_allowance=closed, bold_allowance=b"")
        return ActiveLimits(self._policy, limit, outlook, self.in_fallback(moment))

    def observe(self, interval: int, reading: SiteReading) -> None:
        """Files an interval's means, as far as it has run."""
        self.history.observe(interval, reading.demand_kw, reading.solar_kw, reading.battery_kw)
        self._stored_kwh = reading.stored_kwh

    def step_inputs(self, moment: Clocks, interval: int, open_wait_s: float = 0.0) -> StepInputs:
        """Plans for an interval that has been observed. It holds until the limits or the mean load change."""
        return self._step_inputs(interval, self.active_limits(moment, open_wait_s))

    def signal_level(self, moment: Clocks) -> float:
        """The level of a fresh live signal for the outcome that it runs, or NO_SIGNAL."""
        level = self.signal.level(moment.uptime_s, None if self.rebooted else self.outcome)
        return NO_SIGNAL if level is None else level

    def step(self, moment: Clocks, sample: ControlSample, inputs: StepInputs) -> float:
        """One control step: the battery's kW until the next sample."""
        if self.signal.is_firm_only:
            inputs = inputs._replace(bounds=inputs.bounds._replace(bold_kw=inputs.bounds.firm_kw))
        return float(step(self.control_state, sample, inputs, self.signal_level(moment)))

    def dispatch(self, moment: Clocks, interval: int, reading: SiteReading) -> Dispatch:
        """One control step for a whole interval, whose load is steady and known at its start."""
        self.history.observe(interval, reading.demand_kw, reading.solar_kw)
        battery_kw = local.steady_step(self.step_inputs(moment, interval), interval, *reading[:3])
        if math.isfinite(reading.stored_kwh):
            stored_kwh = stored_after(self.site.battery, reading.stored_kwh, battery_kw)
            self.observe(interval, reading._replace(stored_kwh=stored_kwh, battery_kw=battery_kw))
        return Dispatch(battery_kw, self.running_version(moment), self.in_fallback(moment))

    def received(self, moment: Clocks, message: Instruction) -> Reaction:
        """Raises Malformed, changing nothing, if the message is forged, impossible or a risk to privacy."""
        self._verified = None
        try:
            match message:
                case Open():
                    return self._open(moment, message)
                case KeyExchange():
                    self._keyring.meet(message.cards)
                    return Reaction()
                case Check():
                    screen_check(message)
                    return self._evaluate(moment, message)
                case Query():
                    screen_round(message.round, self._timetable, moment.now_s)
                    return self._sketch(moment, message)
                case Unmask():
                    return self._total(message)
                case SignedOutcome():
                    return self._adopt(moment, message)
                case FallBack() | NewRoundInputs() | Signal():
                    self._steer_by(moment, message)
                    return Reaction()
                case SiteConfig():
                    return self._note(message)
                case SignedReplicaList():
                    return self._take_list(moment, message)
        except Refusal as refusal:
            raise Malformed(str(refusal)) from None

    def saved(self, moment: Clocks, saved: Saved) -> None:
        self._saved = saved
        if self._verified:
            self.outcome, self._heard_uptime_s = self._verified, moment.uptime_s

    def use_keys(self, identity: Identity) -> None:
        """Go by a rotated mask key."""
        self._identity = identity
        self._keyring = Keyring(identity.secret, identity.card, identity.enrolment_key)

    def _discard_rounds_after(self, latest: int) -> None:
        """Gives up whatever is dated after `latest`, which a wrong clock or a hostile replica left here.

        Call it only when the owner has opened the round that our own clock shows. Our clock alone may have
        been set back, and would then make a true outcome look false. What holds the battery or a keeper
        back is not dropped, but cut to `latest`. A published version is never given up (P4).
        """
        if self.heard_round > latest >= self.version:
            self.discarded = f"the outcome of round {self.heard_round}: no round after {latest} has begun"
            self.outcome = self._heard_uptime_s = None
            self._saved = replace(self._saved, outcome=None)
        if self._open_round > latest:
            self._open_round, self._update, self._draw = 0, None, None
        if self._saved.kept[0] > latest:
            self._saved, self._keeping = replace(self._saved, kept=(latest, LAST_ATTEMPT, b"")), None
        if self._saved.drawn[0] > latest:
            self._saved = replace(self._saved, drawn=(latest, LAST_ATTEMPT, b""))
        if self._saved.refitted_round > latest:
            self._saved = replace(self._saved, refitted_round=latest)
        self._held_through = min(self._held_through, latest)

    def _steer_by(self, moment: Clocks, message: FallBack | NewRoundInputs | Signal) -> None:
        """Takes what holds between rounds. None of it is saved, or answered."""
        match message:
            case FallBack():
                self._held_through = max(self._held_through, message.round, self.heard_round)
            case NewRoundInputs():
                screen_outlook(message.outlook)
                self.new_outlook = message.outlook
            case Signal():
                self.signal.heard(moment.uptime_s, message)

    def _open(self, moment: Clocks, opened: Open) -> Reaction:
        screen_open(opened, self._timetable)
        screen_round(opened.round, self._timetable, moment.now_s)
        if opened.round >= self._timetable.earliest_round(moment.now_s):
            self._discard_rounds_after(self._timetable.latest_round(moment.now_s))
        return self._train(opened)

    def _train(self, opened: Open) -> Reaction:
        if opened.round < max(self._open_round, self.heard_round):
            return Reaction()
        self._open_round, self._outlook, self.new_outlook = opened.round, opened.outlook, None
        if self._saved.outcome and opened.round > self.heard_round and opened.base_version < self.version:
            return Reaction(reply=NewerVersion(opened.round, self._saved.outcome))
        if opened.seconds_left is None or not self._is_current(opened.round, opened.base_version):
            return Reaction()
        if not self._update or self._update.round != opened.round:
            rng = self._rng("train", opened.round)
            contribution = self._local_update(
                self._policy, self._limit, opened.outlook, self._stored_kwh, rng
            )
            self._update = Update(opened.round, opened.base_version, contribution)
        return Reaction(reply=self._update)

    def _evaluate(self, moment: Clocks, check: Check) -> Reaction:
        # A farm that is behind takes part: the candidates are whole policies, and it may be waiting for one.
        if not self.heard_round < check.round == self._open_round or check.base_version < self.version:
            return Reaction()
        if self._saved.drawn[:2] == (check.round, LAST_ATTEMPT):  # Its record was cut back to this round.
            return Reaction()
        assert self._outlook
        answered = (self._draw.round, self._draw.attempt) if self._draw else (0, 0)
        if (check.round, check.attempt) < answered or check.outlook_sha256 != outlook_digest(self._outlook):
            return Reaction()
        drawn = check.round, check.attempt, hashlib.sha256(encode(check)).digest()
        if (check.round, check.attempt) > answered:
            enforce_privacy_budget(check, self._timetable, moment.now_s, self._identity.least_noise_kw)
            refuse_if_outgrown(self.listed, self._installed)
            if drawn != self._saved.drawn and drawn[:2] <= self._saved.drawn[:2]:
                raise Refusal(f"round {check.round}, attempt {check.attempt} is past, or had another check")
            terms = sum_terms(self._identity.card.feeder_id, check)
            # As listed, or a load between the two connections would be clipped, and not reserved for.
            connection = GridConnection.of(self.listed).on_feeder(self._outlook.nominal_cap_kw)
            values = self._check_vector(check.candidates, self._outlook, self._stored_kwh, check.attempt)
            levels = self._levels(values, connection, terms)
            masked, seeds = self._keyring.mask(levels, connection, check.keepers, terms)
            self._draw, self._drawn = (
                MaskedShare(check.round, check.attempt, masked, seeds, connection),
                drawn,
            )
        if drawn != self._drawn:  # The draw would fail that check's proof, and get this farm named.
            return Reaction()
        # Saved first, so that a reboot does not renew the round's budget.
        save = None if self._saved.drawn == drawn else replace(self._saved, drawn=drawn, drawn_as=self.site)
        return Reaction(save, self._draw)

    def _levels(self, values: Floats, connection: GridConnection, terms: SumContext) -> Integers:
        """Values are clipped to the connection, so no reading keeps the farm out of the sum."""
        return self._keyring.levels(values, connection, terms)

    def _sketch(self, moment: Clocks, query: Query) -> Reaction:
        """An attempt gets one challenge and one total; after a reboot, when that is unknown, none."""
        enforce_privacy_budget(query, self._timetable, moment.now_s, self._identity.least_noise_kw)
        terms = sum_terms(self._identity.card.feeder_id, query)
        kept = query.round, query.attempt, hashlib.sha256(encode((terms.context, query.challenge))).digest()
        if not self._keeping or self._keeping[0] != kept:
            if kept[:2] <= max(self._saved.kept[:2], self._keeping[0][:2] if self._keeping else (0, 0)):
                raise Refusal(f"round {query.round}, attempt {query.attempt} is past, or had a challenge")
            self._keeping = kept, KeeperSession(self._keyring, terms, query.challenge)
        words = self._keeping[1].sketches(query.cards, query.connections, query.seeds)
        save = None if self._saved.kept == kept else replace(self._saved, kept=kept)
        return Reaction(save, Sketch(query.round, query.attempt, query.part, words))

    def _total(self, ask: Unmask) -> Reaction:
        kept = self._saved.kept
        if not self._keeping or self._keeping[0] != kept or kept[:2] != (ask.round, ask.attempt):
            return Reaction()
        return Reaction(
            reply=MaskTotal(ask.round, ask.attempt, self._keeping[1].total(ask.left_out, ask.farms))
        )

    def _adopt(self, moment: Clocks, signed: SignedOutcome) -> Reaction:
        outcome = self._screened(verify(signed, self.replicas))
        screen_round(outcome.round, self._timetable, moment.now_s)
        is_old = outcome.round < self._timetable.earliest_round(moment.now_s) - 1
        if self.rebooted and (is_old or outcome.may_be_superseded):
            return Reaction()  # A disk that it has lost may have held a later version.
        if outcome.round < self.heard_round or outcome.version < self.version:
            return Reaction()
        ack = Ack(outcome.round, outcome.version)
        if outcome.round == self.heard_round and not self.rebooted:
            return Reaction(reply=ack)  # Hearing it again is no new proof of contact.
        self._verified = outcome
        signed = replace(signed, replica_list=self._list)
        return Reaction(replace(self._saved, outcome=signed, outlook=self._outlook), ack)

    def _note(self, listing: SiteConfig) -> Reaction:
        """It holds at once, and is part of every later save: no outcome is adopted without it."""
        if listing.site.site_id != self.site.site_id:
            raise Malformed(f"the listing is for farm {listing.site.site_id}")
        if _is_refitted(self.listed, listing.site):  # The check knew the old figures.
            self._saved = replace(self._saved, refitted_round=listing.round)
        self._list_as(listing.site)
        self._saved = replace(self._saved, site=listing.site)
        return Reaction(self._saved, SiteConfigAck(listing.edition))

    def _list_as(self, listed: Site) -> None:
        """`listed` is what the replicas know it by, and `site` what it trains, checks and steers by."""
        self.listed, self.site = listed, stricter_of(listed, self._installed)

    def _take_list(self, moment: Clocks, signed: SignedReplicaList) -> Reaction:
        """A newer list holds at once, and is part of every later save."""
        was, new = self.replicas, verify_list(signed, self._identity.cluster_key)
        if new.number <= was.number:
            return Reaction()
        self._list, self.replicas, self._saved = signed, new, replace(self._saved, replica_list=signed)
        self.signal = SignalReceiver(self._identity.card.feeder_id, new.signing_keys)
        if new.may_revoke(was):
            self._forget_unsigned(moment)
            self._verify_saved_outcome()
        return Reaction(self._saved)

    def _forget_unsigned(self, moment: Clocks) -> None:
        """Drops what one replica alone may have said. The owner says it again when the farm connects.

        Until then the farm has no share, since the one that it joined with may have gone to another.
        """
        site, round = replace(self._installed, share_kw=0.0), self._timetable.round_at(moment.now_s)
        is_refitted = _is_refitted(self.listed, site)
        self._saved = replace(
            self._saved,
            site=site,
            outlook=None,
            refitted_round=max(round if is_refitted else min(self._saved.refitted_round, round), 0),
            kept=min(
                self._saved.kept, (max(self._timetable.latest_round(moment.now_s), 0), LAST_ATTEMPT, b"")
            ),
        )
        self._list_as(site)
        self._outlook, self._open_round, self._update = None, 0, None
        self.new_outlook = None
        self.history.assume_as_for(self._installed)  # It may have booted with a false listing.
        self._held_through = min(self._held_through, self.heard_round)  # A true order must not lapse early.

    def _verify_saved_outcome(self) -> None:
        try:
            if signed := self._saved.outcome:
                self.outcome = self._screened(
                    verify_earlier(signed, self._identity.cluster_key, self.replicas)
                )
        except Malformed as error:
            self.discarded = f"the outcome on its disk: {error}"
            self.outcome = self._heard_uptime_s = None
            self._saved = replace(self._saved, outcome=None)

    def _screened(self, outcome: Outcome) -> Outcome:
        if outcome.feeder_id != self._identity.card.feeder_id:
            raise Malformed(f"the outcome is for feeder {outcome.feeder_id}")
        screen_outcome(outcome, self._timetable)
        return outcome

    def _has_missed_this_round(self, moment: Clocks, open_wait_s: float) -> bool:
        """An outcome takes a few minutes, so a round that has just opened with no lower cap is not missed."""
        assert self.outcome
        late_s = moment.now_s - self.outcome.start_s - self.outcome.length_s
        if late_s >= self.outcome.length_s / 4:
            return True
        if self._open_round != self.outcome.round + 1 or not self._outlook:
            return late_s >= open_wait_s
        slot = self._outlook.now % DAY
        return bool(
            np.float32(share_scale(self._outlook)[slot]) < unpack(self.outcome.limit.share_scale)[slot]
        )

    def _is_current(self, round: int, base_version: int) -> bool:
        return round > self.heard_round and base_version == self.version

    def _rng(self, *purpose: str | int) -> np.random.Generator:
        """Unpredictable to others, yet repeatable, so that a simulation can be run twice."""
        seed = hashlib.sha256(self._identity.secret + encode(purpose)).digest()
        return np.random.default_rng(int.from_bytes(seed))

    @property
    def _policy(self) -> Policy:
        return self.outcome.policy if self.outcome else STARTING_POLICY

    @property
    def _limit(self) -> SafetyLimits | None:
        """An allowance is per kWh of battery, so one that was checked for another battery is not used."""
        is_ours = self.outcome and self.outcome.round > self._saved.refitted_round
        return self.outcome.limit if self.outcome and is_ours else None
