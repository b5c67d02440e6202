"""A farm's part in a round of federated learning: it trains, and adds its masked draw to the check."""

import hashlib
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import INTERVAL_S, MAX_SKEW_S
from lowmere.core.limits.bids import Bids
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.active_limits import LimitSelector
from lowmere.core.protocol.farm.battery_controller import BatteryController
from lowmere.core.protocol.farm.state import LAST_ATTEMPT, Clocks, Reaction
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
    Absence,
    Check,
    MaskedShare,
    NewerVersion,
    Open,
    Receipt,
    Update,
)
from lowmere.core.protocol.savings import OwnSavings
from lowmere.core.protocol.summing import (
    enforce_privacy_budget,
    outlook_digest,
    refuse_if_outgrown,
    sum_context,
)
from lowmere.core.protocol.validation import (
    validate_check,
)
from lowmere.core.secagg.masks import Refusal, SumContext
from lowmere.core.secagg.ranges import GridConnection, Integers
from lowmere.learning.update import LocalUpdate

# A level here is a value quantised for the secure sum, and has nothing to do with the live signal's.
# Takes a farm's clipped levels, its connection, the sum's terms and the feeder's cap in kW.
LevelsHook = Callable[[Integers, GridConnection, SumContext, float], Integers]
# Intervals for which a farm repeats its reward and violation. They are of the last 24 hours, so their change
# from one hour to the next would give away that hour's draw (P5).
SCORE_SPAN = DAY
MOST_ABSENCES = 5 * WEEK  # as many as a week can have, since a farm is carried for three minutes


class FarmRound:
    """Answers `Open` and `Check`. A retry gets the first answer again: another would leak more."""

    # What it computes from its site, history and model. A test of the protocol alone can replace these.
    _local_update = staticmethod(local.local_update)
    _prepare = staticmethod(local.prepare)
    _bids_for = staticmethod(local.bids_for)
    _listed_bids = staticmethod(local.listed_bids)
    _check_vector = staticmethod(local.check_vector)
    _gaps = staticmethod(local.gaps)

    def __init__(self, trust: Trust, limits: LimitSelector, battery: BatteryController) -> None:
        self._trust, self._limits, self._battery = trust, limits, battery
        self.levels_hook: LevelsHook | None = None  # for fault injection: replaces what is masked and proved
        self.savings = OwnSavings()
        self._update: Update | None = None
        self._scored: tuple[int, LocalUpdate] | None = None  # a SCORE_SPAN, and its first update with a score
        self._counted_peaks_kw: dict[int, float] = {}  # by round, from updates that have receipts
        self._draw: MaskedShare | None = None
        self._bids: Bids | None = None  # in `_draw`
        self._drawn = trust.saved.check_answer  # the check that `_draw` is for

    def train(self, moment: Clocks, opened: Open) -> Reaction:
        """Its update for a round that has opened, or its outcome if the owner is behind."""
        trust, limits, battery = self._trust, self._limits, self._battery
        if opened.round < max(limits.open_round, trust.heard_round):
            return Reaction()
        limits.open_round = opened.round
        trust.take_outlook(opened.outlook, opened.round)
        is_undecided = opened.round > trust.heard_round
        if (held := trust.saved.outcome) and is_undecided and opened.base_version <= trust.version:
            is_proof = opened.wants_proof and len(held.signatures) > 1
            if is_proof or opened.base_version < trust.version:
                return Reaction(reply=NewerVersion(opened.round, held))
        if opened.seconds_left is None or not is_undecided or opened.base_version != trust.version:
            return Reaction()
        if not self._update or self._update.round != opened.round:
            # Unpredictable to others, yet repeatable, so that a simulation can be run twice.
            seed = hashlib.sha256(trust.identity.secret + encode(("train", opened.round))).digest()
            rng = np.random.default_rng(int.from_bytes(seed))
            step = self._local_update(
                battery, trust.policy, trust.limit, opened.outlook, battery.stored_kwh, rng
            )
            step = replace(step, curtails=True) if battery.inverter.curtails else step
            step = replace(step, holds_parts=True) if opened.outlook.farms_with_parts() else step
            step = replace(step, has_sun=False) if battery.is_solar_asleep else step
            step = replace(step, is_shadow=True) if battery.shadow_kw else step
            if trust.listed.battery.kwh and not self.savings.covers_yesterday(opened.outlook):
                step = replace(step, lacks_saving=True)
            if trust.imports:
                mark = hashlib.sha256(trust.identity.secret + encode(("imports", trust.imports))).digest()
                step = replace(step, imports=int.from_bytes(mark[:4]))
            self._update = Update(opened.round, opened.base_version, self._rescored(step, opened.outlook.now))
            self._prepare(battery, opened.outlook.now, trust.saved.absences)
            limits.active_limits(moment)  # This takes in the new prices, unless a control step has.
        return Reaction(reply=self._update)

    def take_receipt(self, receipt: Receipt) -> None:
        """Note that its last update counts, and so the peak that it declared there."""
        if (sent := self._update) and receipt == Receipt(sent.round, sent.digest()):
            peaks_kw = self._counted_peaks_kw | {sent.round: sent.contribution.highest_kw}
            self._counted_peaks_kw = {round: kw for round, kw in peaks_kw.items() if round >= sent.round - 1}

    def counted_peak_kw(self) -> float:
        """The least that the owner has as its declared peak; 0 unless the last outcome counted its update."""
        counted_kw = self._counted_peaks_kw.get(self._trust.heard_round, 0.0)
        return min(counted_kw, self._update.contribution.highest_kw) if self._update else 0.0

    def _rescored(self, step: LocalUpdate, now: int) -> LocalUpdate:
        """The update, with the reward and the violation that were first sent in this SCORE_SPAN."""
        if self._scored and self._scored[0] == now // SCORE_SPAN:
            return replace(step, reward=self._scored[1].reward, violation=self._scored[1].violation)
        if step.reward or step.violation:
            self._scored = now // SCORE_SPAN, step
        return step

    def evaluate(self, moment: Clocks, check: Check) -> Reaction:
        """The farm's values for the check, in kW, masked for the secure sum."""
        trust, outlook = self._trust, self._trust.saved.outlook
        validate_check(check)
        if check.sum_format != SUM_FORMAT:  # That owner would name this farm for its answer.
            return Reaction()
        # A farm that is behind takes part: the candidate is a whole policy, and it may be waiting for one.
        if (
            not trust.heard_round < check.round == self._limits.open_round
            or check.base_version < trust.version
        ):
            return Reaction()
        if trust.saved.check_answer[:2] == (check.round, LAST_ATTEMPT):  # See `discard_rounds_after`.
            return Reaction()
        assert outlook
        answered = (self._draw.round, self._draw.attempt) if self._draw else (0, 0)
        if (check.round, check.attempt) < answered or check.outlook_sha256 != outlook_digest(outlook):
            return Reaction()
        drawn = check.round, check.attempt, hashlib.sha256(encode(check)).digest()
        if (check.round, check.attempt) > answered:
            enforce_privacy_budget(check, trust.timetable, moment.now_s, trust.identity.least_noise_kw)
            refuse_if_outgrown(trust.listed, trust.installed)
            if drawn != trust.saved.check_answer and drawn[:2] <= trust.saved.check_answer[:2]:
                raise Refusal(f"round {check.round}, attempt {check.attempt} is past, or had another check")
            self._bids = self._bids_in(moment, check, outlook)
            self._draw, self._drawn = self._masked_draw(check, outlook), drawn
        if drawn != self._drawn:  # The draw would fail that check's proof, and get this farm named.
            return Reaction()
        digest = hashlib.sha256(encode(self._draw)).digest()
        if trust.saved.check_answer == drawn:  # After a restart, its figures or readings may be others.
            return Reaction(reply=self._draw if digest == trust.saved.drawn_sha256 else None)
        # Saved first, so that a reboot neither renews the round's budget nor changes the bids.
        bids = {round: each for round, each in trust.saved.bids.items() if round == trust.heard_round}
        bids |= {check.round: self._bids} if self._bids else {}
        saved = replace(trust.saved, check_answer=drawn, drawn_as=trust.site, bids=bids, check_refusal="")
        saved = replace(
            saved, refitted_round=trust.refitted_round, drawn_imports=trust.imports, drawn_sha256=digest
        )
        return Reaction(replace(saved, own_fit=self._battery.planning.forecaster.fit.to_save()), self._draw)

    def forget_open_round(self) -> None:
        """Drop the round that it heard open, and its update for it."""
        self._limits.open_round, self._update = 0, None

    def discard_rounds_after(self, latest: int) -> None:
        """Drop its answers in a later round, and cut its record of them back to the end of `latest`."""
        if self._limits.open_round > latest:
            self._limits.open_round, self._update, self._draw = 0, None, None
        if (saved := self._trust.saved).check_answer[0] > latest:
            bids = {round: each for round, each in saved.bids.items() if round <= latest}
            self._trust.saved = replace(saved, check_answer=(latest, LAST_ATTEMPT, b""), bids=bids)

    def take_absence(self, moment: Clocks, absence: Absence) -> None:
        """Keep a time that its draws must hide for a week, even if the next save fails.

        It may be told of one several times.
        """
        saved = self._trust.saved
        first, end = absence.first_s / INTERVAL_S, min(absence.end_s, moment.now_s + MAX_SKEW_S) / INTERVAL_S
        kept = [each for each in saved.absences if each[1] > end - WEEK - DAY]  # Its own clock may be fast.
        if (first := max([first, *(each[1] for each in kept if each[0] < end)])) >= end:
            return
        first = kept.pop()[0] if kept and kept[-1][1] == first else first
        self._trust.saved = replace(saved, absences=(*kept, (first, end))[-MOST_ABSENCES:])

    def _bids_in(self, moment: Clocks, check: Check, outlook: RoundInputs) -> Bids:
        """Its bids. They hold for the round, since any attempt may decide it."""
        battery, first, active = self._battery, check.candidates[0], self._limits.active_limits(moment)
        made = self._trust.saved.bids.get(check.round)
        if not made and self._trust.listed.branch_id in check.no_bids_on:
            return self._listed_bids(battery, outlook.now, active)
        return made or self._bids_for(battery, first, outlook.now, battery.stored_kwh, active)

    def _masked_draw(self, check: Check, outlook: RoundInputs) -> MaskedShare:
        trust, battery, terms = self._trust, self._battery, sum_context(self._trust.feeder_id, check)
        # Values are clipped to the roster's connection, not the installed one, which may be smaller. Load
        # between the two would be in neither the sum nor the owner's reserve.
        connection = GridConnection.of(trust.listed).on_feeder(outlook.nominal_cap_kw)
        values = self._check_vector(battery, outlook.now, self._bids, trust.saved.absences)
        gaps = self._gaps(battery, outlook.now, trust.saved.absences)
        if check.wants_saving:
            values = self.savings.added_to(values, outlook)
        levels = trust.keyring.levels(values, connection, terms)  # clipped, so its range proof always holds
        if self.levels_hook:
            levels = self.levels_hook(levels, connection, terms, outlook.nominal_cap_kw)
        masked, seeds = trust.keyring.mask(levels, connection, check.keepers, terms, check.keeper_nonces)
        return MaskedShare(check.round, check.attempt, masked, seeds, connection, SUM_FORMAT, gaps)
