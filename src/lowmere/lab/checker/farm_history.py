"""The replay of one farm's history, in the farm's own order."""

import hashlib

import numpy as np

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits.fallback import is_listed
from lowmere.core.limits.scales import CLOSED, DAY_PARTS
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import (
    Ack,
    Check,
    FallBack,
    MaskedShare,
    MaskTotal,
    Open,
    Query,
    Receipt,
    Rejected,
    SignedOutcome,
    Sketch,
    Unmask,
    Update,
    from_farm,
    to_farm,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.lab.checker.bids import BidBounds
from lowmere.lab.checker.dispatch import FALLBACK_DAYS, DispatchCheck, SteppedRun
from lowmere.lab.checker.draws import Draws
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.keeper import MAX_CHECKS, KeeperCheck
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.observations import Observations, Upload
from lowmere.lab.checker.rules import Rules
from lowmere.lab.checker.run_data import Lost, RunData
from lowmere.lab.run.history import (
    AnyEvent,
    Booted,
    Dispatched,
    Heard,
    OnDisk,
    Received,
    Sent,
    Synchronised,
)
from lowmere.learning.update import PARAMETERS
from lowmere.runtime.clock import INTERVAL_S, MAX_SKEW_S


class FarmHistory:
    """Judges what one farm's events can show alone, and adds the rest to its feeder's `Observations`."""

    def __init__(self, data: RunData, site_id: str, observed: Observations, report: CheckReport) -> None:
        self._data, self._site_id, self._observed, self._report = data, site_id, observed, report
        self._site, self._feeder_id = data.fleet.site(site_id), data.fleet.feeder_of(site_id).feeder_id
        self._operated = data.operated[self._feeder_id]
        self._shares = Draws(data, site_id, observed, self._expect)
        self._battery_kw = np.full(data.rounds * INTERVALS_PER_HOUR, np.nan)  # NaN with no record
        self._round = 1  # The history is whole before this one.
        self._sealed = 0  # the last round that it knows to be sealed
        self._rules, self._highest = Rules(report, self._feeder_id), Ack(0, 0)
        self._acknowledged: dict[int, Outcome] = {}
        self._drew: set[int] = set()  # rounds
        self._bids: dict[int, BidBounds] = {}  # by round; a farm's disk keeps its bids across a boot
        self._forget(None, -np.inf)
        self._lost = True  # until it boots

    def replay(self, event: AnyEvent | SteppedRun | None) -> None:
        """Takes the farm's next event, or None where some may be missing.

        After that, or one that names a lost message, what the farm knew is unknown until its next boot.
        """
        try:
            self._replay(event)
        except Lost:
            self._lost = True
            self._report.gaps["times that a history named a message that was lost"] += 1

    def finish(self) -> None:
        """Completes the observations. Call it once, after the farm's last event."""
        self._blind_until(self._data.rounds)
        self._shares.testify()
        self._observed.battery_kw = self._observed.battery_kw + self._known_battery_kw()
        if self._site.installed:  # `Sums` checks that the operator's figure for the others is reserved.
            self._account_for_absences()

    def _known_battery_kw(self) -> Floats:
        """The battery's power by the history, or else by the run's results. NaN where neither has it."""
        results, is_missing = self._data.results, np.isnan(self._battery_kw)
        self._report.gaps["farms' intervals that have no history"] += int(is_missing.sum())
        if results is None:
            return self._battery_kw
        filed_kw = results.battery_kw[self._data.fleet.row(self._site_id)]
        differs = ~is_missing & (filed_kw != self._battery_kw)
        self._report.gaps["rows of dispatch.parquet that differ from the history"] += int(differs.sum())
        return np.where(is_missing, filed_kw, self._battery_kw)

    def _replay(self, event: AnyEvent | SteppedRun | None) -> None:
        if event is None:
            self._lost = True
        elif isinstance(event, Booted):
            self._booted(event)
        elif self._lost:
            return
        elif isinstance(event, SteppedRun):
            self._dispatches.judge_steps(event, self._data.round_at(int(event.first_s // INTERVAL_S)))
        elif isinstance(event, Synchronised):
            self._dispatches.signals.synchronised(event.pong)
        elif isinstance(event, Dispatched):
            self._dispatched_kw[event.interval] = event.dispatch.battery_kw
            self._dispatches.judge(event, self._data.round_at(event.interval), self._rules)
            self._battery_kw[event.interval - self._data.first_interval] = event.dispatch.battery_kw
            self._round = self._data.round_at(event.interval + 1)
        elif isinstance(event, Sent):
            self._sent(event)
        elif isinstance(event, Received):
            self._received(event.message)
        elif isinstance(event, Heard):
            self._heard(event)

    def _forget(self, disk: OnDisk | None, booted_s: float) -> None:
        """Resets all that a farm does not remember across a boot."""
        self._meter = SiteTraces(self._data.fleet, self._site_id)
        self._dispatches = DispatchCheck(self._site, booted_s, self._meter, self._operated, self._report)
        self._dispatches.bids = self._bids
        self._dispatched_kw: dict[int, float] = {}  # by interval
        self._keeper = KeeperCheck(disk, self._expect)
        self._checks: dict[tuple[int, int], Check] = {}
        self._draws: dict[tuple[int, int], bytes] = {}
        self._offered: Outcome | None = None

    def _booted(self, event: Booted) -> None:
        self._observed.replica_lists.add(event.replica_list)
        if (round := self._data.round_at(int(event.now_s // INTERVAL_S))) > 0:
            self._report.notes["farm reboots"] += 1
            self._blind_until(round)
        # With no meter an interval is one step, which no boot can cut short.
        self._forget(
            event.disk, event.now_s if self._data.fleet.feeder_of(self._site_id).metered else -np.inf
        )
        self._meter.start_at(event.readings_from)
        self._lost = False
        on_disk = self._data.outcome(event.disk.outcome).round if event.disk.outcome else 0
        if on_disk < self._highest.round:
            self._report.notes["farm reboots with an old, empty or corrupt disk"] += 1

    def _blind_until(self, round: int) -> None:
        if self._round <= round:
            self._observed.blind.setdefault(self._site_id, []).append(range(self._round, round + 1))

    def _received(self, message: bytes | str) -> None:
        rounds = self._observed.rounds
        match got := self._data.large(message) if isinstance(message, str) else to_farm(message):
            case Receipt():
                upload = self._upload(got.round)
                upload.receipts = tuple({*upload.receipts, got.digest})
            case Rejected(is_shut_out=True):
                self._dispatches.send_to_share(0)
            case Rejected(reason="late", detail="Update"):
                self._upload(got.round).was_late = True
            case Rejected() if got.reason in ("late", "stale", "non_finite") and got.round not in self._drew:
                self._upload(got.round).rejected += 1
            case Open():
                rounds[got.round].openings.add(
                    (got.base_version, hashlib.sha256(encode(got.outlook)).digest())
                )
                self._sealed = max(self._sealed, got.round if got.seconds_left is None else 0)
            case Check():
                rounds[got.round].checks.add((got.attempt, str(message)))
                self._sealed = max(self._sealed, got.round)
            case Query():
                rounds[got.round].queries.add(str(message))
                rounds[got.round].challenges.add((got.attempt, got.challenge))
                rounds[got.round].queried[got.attempt].update(card.site_id for card in got.cards)
            case Unmask():
                rounds[got.round].sets.add((got.attempt, tuple(sorted(got.left_out)), got.farms))
            case SignedOutcome():
                round = self._data.outcome(str(message)).round
                rounds[round].outcomes.add(str(message))
                self._sealed = max(self._sealed, round)

    def _heard(self, event: Heard) -> None:
        match got := self._data.large(event.message):
            case Open():
                self._dispatches.open_round = max(self._dispatches.open_round, got.round)
                self._dispatches.wrong_clock = abs(event.wall_s - got.sent_s) > MAX_SKEW_S
            case Check():
                self._checks.setdefault((got.round, got.attempt), got)
                if got.round not in self._bids and (ceilings := self._ceilings_of(got)):
                    self._bids[got.round] = ceilings
            case Query() | Unmask():
                self._keeper.heard(got)
            case SignedOutcome():
                self._offered = self._data.outcome(event.message)
            case FallBack():
                self._dispatches.send_to_share(got.round)

    def _sent(self, event: Sent) -> None:
        try:
            message = from_farm(event.message)
        except Malformed:
            return
        match message:
            case Update():
                self._sent_update(message)
            case MaskedShare():
                self._sent_draw(message, event.disk)
            case Sketch() if event.disk:
                self._keeper.sent(message, event.disk)
            case MaskTotal() if event.disk:
                self._keeper.sent(message, event.disk)
                self._observed.rounds[message.round].totals[message.attempt, self._site_id] = message.total
            case Ack() if event.disk:
                self._sent_ack(message, event.disk)

    def _sent_update(self, update: Update) -> None:
        step, peaks = update.contribution.step, update.contribution.peaks
        small = len(step) <= 4 * len(PARAMETERS) and len(peaks) <= 4 * DAY_PARTS
        self._expect(Invariant.SUMMARIES, small, update.round, "{} bytes of arrays", len(step + peaks))
        upload = self._upload(update.round)
        upload.sent += 1
        if update.round > self._sealed and update not in upload.in_time:
            upload.in_time.append(update)

    def _sent_ack(self, ack: Ack, disk: OnDisk) -> None:
        saved = self._data.outcome(disk.outcome) if disk.outcome else None
        on_disk = Ack(saved.round, saved.version) if saved else None
        self._expect(
            Invariant.SAVED_FIRST, on_disk == ack, ack.round, "sent {}, but its disk had {}", ack, on_disk
        )
        self._rules.acknowledged(self._site_id, ack.round, ack.version)
        self._highest = max(self._highest, ack, key=lambda each: (each.version, each.round))
        if outcome := saved if on_disk == ack else self._offered:
            self._dispatches.outcome = outcome
            self._acknowledged[ack.round] = outcome

    def _sent_draw(self, draw: MaskedShare, disk: OnDisk | None) -> None:
        attempt, digest = (draw.round, draw.attempt), hashlib.sha256(draw.masked + draw.seeds).digest()
        on_disk = disk.check_answer[:2] if disk else None
        is_late_copy = attempt in self._draws and on_disk is not None and on_disk > attempt
        example, is_saved = "drew in {}, but its disk had {}", on_disk == attempt or is_late_copy
        self._expect(Invariant.SAVED_FIRST, is_saved, draw.round, example, attempt, on_disk)
        if attempt in self._draws:
            self._expect(
                Invariant.SAME_DRAW, self._draws[attempt] == digest, draw.round, "two different draws"
            )
            return
        self._draws[attempt] = digest
        if not (check := self._checks.get(attempt)):
            self._expect(Invariant.DRAW, False, draw.round, "nothing asked for attempt {}", draw.attempt)
            return
        self._drew.add(draw.round)
        self._expect(Invariant.FEW_CHECKS, draw.attempt <= MAX_CHECKS, draw.round, "drew in {}", attempt)
        bids, evidence = self._ceilings_of(check), self._data.evidence[self._feeder_id].get(draw.round)
        self._shares.judge(check, draw, self._meter, self._dispatched_kw, bids)
        if bids:
            self._dispatches.has_bid(draw.round, self._data.start_of(draw.round))
            is_decisive = evidence and evidence.attempts == draw.attempt
            if is_decisive and self._site_id in self._data.checked[self._feeder_id, draw.round]:
                self._bids[draw.round] = bids  # A farm that is not in the sum is bound only by the ceilings.

    def _ceilings_of(self, check: Check) -> BidBounds | None:
        headroom, now = check.candidates[0].allowances.headroom, self._data.start_of(check.round)
        return BidBounds(self._site.battery, self._meter, now, headroom) if headroom else None

    def _account_for_absences(self) -> None:
        meter = SiteTraces(self._data.fleet, self._site_id)
        for round, evidence in self._data.evidence[self._feeder_id].items():
            if self._site_id in self._data.checked[self._feeder_id, round]:
                continue
            now, policy = self._data.start_of(round), evidence.policy
            if is_listed(self._site_id, evidence.limit):  # Even if it hears, it keeps to its fallback.
                observed = self._observed.rounds[round]
                charging_kw = self._charging_kw(unpack(evidence.limit.fallback_allowance), round)
                load_kw = np.roll(meter.loads_kw(now)[1].mean(0), now % DAY).clip(0)
                if policy:
                    observed.event_kw += meter.event_case_kw(now, policy, is_idle=True) - load_kw
                draw_kw = load_kw + charging_kw
                observed.unchecked_kw += draw_kw
                observed.listed_kw += draw_kw
                observed.charging_kw += charging_kw
                observed.held_kw += charging_kw
                continue
            if policy:
                observed = self._observed.rounds[round]
                draw_kw = meter.worst_cases_kw(now, [policy])[0]
                observed.unchecked_kw += draw_kw
                observed.event_kw += meter.event_case_kw(now, policy) - draw_kw
                observed.charging_kw += self._charging_kw(unpack(policy.allowances.firm), round)
            if evidence.limit.cleared:
                self._observed.rounds[round].held_kw += self._charging_kw(np.full(DAY, CLOSED), round)

    def _charging_kw(self, allowance: Floats, round: int) -> Floats:
        battery = self._site.battery
        return np.clip(self._most_generous(allowance, round) * battery.kwh, 0, battery.kw)

    def _most_generous(self, allowance: Floats, round: int) -> Floats:
        """The published allowance, or what this farm would go on with if it never heard of that."""
        for earlier in range(round - 1, round - FALLBACK_DAYS * DAY // INTERVALS_PER_HOUR, -1):
            if held := self._acknowledged.get(earlier):
                is_current = earlier == round - 1 and not is_listed(self._site_id, held.limit)
                limit = held.limit.allowance if is_current else held.limit.fallback_allowance
                return np.maximum(allowance, np.minimum(unpack(held.policy.allowances.firm), unpack(limit)))
        return allowance

    def _upload(self, round: int) -> Upload:
        return self._observed.rounds[round].uploads.setdefault(self._site_id, Upload())

    def _expect(self, invariant: Invariant, holds: object, round: int, example: str, *values: object) -> None:
        if self._operated.can_judge(self._report, invariant, round, holds):
            self._report.expect(invariant, holds, "{}, round {}: " + example, self._site_id, round, *values)
