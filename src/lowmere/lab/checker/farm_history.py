"""The replay of one farm's history, in the farm's own order."""

import hashlib
from collections import deque

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits.scales import CLOSED, DAY_PARTS, FALLBACK_LIFE
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    EntryPiece,
    PadStock,
    StockQuery,
    StockSketch,
    StockTags,
    TickReport,
)
from lowmere.core.protocol.messages import (
    Ack,
    Check,
    FallBack,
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
    from_farm,
    to_farm,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.secagg.live.values import Quantity
from lowmere.lab.checker.bids import ABSORBS, BidBounds
from lowmere.lab.checker.dispatch import DispatchCheck, SteppedRun
from lowmere.lab.checker.draws import Draws
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.keeper import MAX_CHECKS, KeeperCheck
from lowmere.lab.checker.live_reports import TOP_LEVEL, LiveReports
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.observations import Observations, Upload
from lowmere.lab.checker.rules import Rules
from lowmere.lab.checker.run_data import Lost, RunData
from lowmere.lab.checker.steps import SLACK_KW
from lowmere.lab.checker.sums import charging_kw
from lowmere.lab.checker.tariffs import has_own_prices
from lowmere.lab.checker.unmasking import Unmasker
from lowmere.lab.plant.feeder_load import STEP_S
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
from lowmere.lab.run.scenario import farm_secret
from lowmere.learning.update import FORECASTER_WEIGHTS, PARAMETERS
from lowmere.runtime.clock import INTERVAL_S, MAX_SKEW_S

RECENT_STEPS = 16  # A report that a fault holds up leaves within so many.


class FarmHistory:
    """Judges what one farm's events can show alone, and adds the rest to its feeder's `Observations`."""

    def __init__(self, data: RunData, site_id: str, observed: Observations, report: CheckReport) -> None:
        self._data, self._site_id, self._observed, self._report = data, site_id, observed, report
        self._site, self._feeder_id = data.fleet.site(site_id), data.fleet.feeder_of(site_id).feeder_id
        self._operated = data.operated[self._feeder_id]
        unmasker = Unmasker(site_id, farm_secret(data.seed, site_id))
        self._shares = Draws(data, site_id, unmasker, observed, self._expect)
        self._live = LiveReports(site_id, unmasker, observed.epochs, report)
        self._steps_kw = np.full(data.steps, np.nan if self._site.battery.kwh else 0.0)
        self._recent_kw = deque([0.0], RECENT_STEPS)  # its battery's, newest first
        self._interval = data.first_interval  # in progress
        row = data.fleet.row(site_id)
        self._load_kw = data.fleet.demand_kw[row] - data.fleet.solar_kw[row]
        self._battery_kw = np.full(data.rounds * INTERVALS_PER_HOUR, np.nan)  # NaN with no record
        self._curtails = data.fleet.may_curtail(site_id)
        self._sun_kw = np.nan_to_num(data.fleet.solar_kw[row]) * self._curtails  # that it may throw away
        self._curtailed_kw = np.full_like(self._battery_kw, np.nan if self._curtails else 0.0)
        self._round = 1  # The history is whole before this one.
        self._sealed = 0  # the last round that it knows to be sealed
        self._rules, self._highest = Rules(report, self._feeder_id), Ack(0, 0)
        self._acknowledged: dict[int, Outcome] = {}
        self._drew: set[int] = set()  # rounds
        self._bids: dict[int, BidBounds] = {}  # by round; a farm's disk keeps its bids across a boot
        self._headrooms: dict[int, Floats] = {}  # by round: the highest under which it may have bid
        self._absorbs: dict[int, list[float]] = {}  # by round: of the outcomes that it held at each check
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

    def finish(self, is_cut_short: bool = False) -> None:
        """Completes the observations. Call it once, after the last event in the farm's file."""
        if is_cut_short:  # Its last report comes after its last dispatch, and may be all that is lost.
            self._observed.blind.setdefault(self._site_id, [])
        self._blind_until(self._data.rounds)
        self._shares.testify()
        added_kw = self._known_battery_kw() + self._curtailed_kw
        self._observed.battery_kw = self._observed.battery_kw + added_kw
        has_own_cap = any(cap.site_id for cap in self._data.fleet.caps_over(self._site_id))
        if self._curtails or self._site.branch_id or has_own_cap:
            self._observed.added_kw[self._site_id] = added_kw
        self._observed.steps_kw = self._observed.steps_kw + self._steps_kw
        if self._site.installed:  # `Sums` checks that the operator's figure for the others is reserved.
            self._account_for_absences()

    @property
    def lacks_last_dispatch(self) -> bool:
        """Whether its history ends before the run does."""
        return bool(np.isnan(self._battery_kw[-1]))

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
            self._stepped(event)
        elif isinstance(event, Synchronised) and event.pong.echo_s is not None:
            self._dispatches.grant.synchronised(event.pong.fence, event.pong.echo_s, event.pong.uptime_s)
        elif isinstance(event, Dispatched):
            self._interval = event.interval + 1
            self._dispatches.judge(event, self._data.round_at(event.interval), self._rules)
            self._battery_kw[event.interval - self._data.first_interval] = event.dispatch.battery_kw
            self._curtailed_kw[event.interval - self._data.first_interval] = event.dispatch.curtailed_kw
            self._round = self._data.round_at(event.interval + 1)
        elif isinstance(event, Sent):
            self._sent(event)
        elif isinstance(event, Received):
            self._received(event.message)
        elif isinstance(event, Heard):
            self._heard(event)

    def _stepped(self, run: SteppedRun) -> None:
        for signal in self._dispatches.judge_steps(run, self._data.round_at(int(run.first_s // INTERVAL_S))):
            self._observed.signalled_kw[signal] += self._site.battery.kw
        steps_kw, done = run.battery_kw.tolist(), 0
        if steps_kw:
            first = int(run.first_s - self._data.first_interval * INTERVAL_S) // STEP_S
            self._steps_kw[first : first + len(steps_kw)] = steps_kw
        is_honest = self._is_honest()
        for before, message in run.ticks:
            self._recent_kw.extendleft(steps_kw[done:before])
            done = before
            if isinstance(message, EntryPiece):
                self._live.heard(message)
            elif isinstance(message, TickReport):
                self._sent_report(message, is_honest)
            else:
                self._live.sent(message, is_honest)
        self._recent_kw.extendleft(steps_kw[done:])

    def _sent_report(self, report: TickReport, is_honest: bool) -> None:
        """A report may be from the interval before, and shows the battery before its next step."""
        column = self._interval - self._data.fleet.first_interval
        for stock, kw in self._live.opened(report, is_honest):
            (low_kw, high_kw), is_draw = stock.range, stock.terms.quantity == Quantity.DRAW
            loads_kw = self._load_kw[column - 1 : column + 1].tolist()[::-1] if is_draw else [0.0]
            step_kw = (high_kw - low_kw) / TOP_LEVEL + SLACK_KW
            if is_honest:
                true_kw = (min(max(a + b, low_kw), high_kw) for a in loads_kw for b in self._recent_kw)
                sun_kw = self._sun_kw[column - 1 : column + 1].max() if self._curtails else 0.0
                sign = (
                    1 if is_draw else -1
                )  # Curtailed sun adds to a draw, and stored sun is left out of charging.
                holds = any(-step_kw <= sign * (kw - each) <= step_kw + sun_kw for each in true_kw)
                self._expect(Invariant.REPORT, holds, self._round, "tick {} has {:.1f} kW", report.tick, kw)

    def _is_honest(self) -> bool:
        """Whether it spoils nothing. A message may leave in the round after that in which it was made."""
        rounds = self._round - 1, self._round
        return not any(self._data.is_made_to("spoil", self._site_id, each) for each in rounds)

    def _forget(self, disk: OnDisk | None, booted_s: float) -> None:
        """Resets all that a farm does not remember across a boot."""
        self._meter = SiteTraces(self._data.fleet, self._site_id)
        self._dispatches = DispatchCheck(self._site, booted_s, self._meter, self._operated, self._report)
        self._dispatches.bids = self._bids
        self._dispatches.branches = self._data.fleet.feeder_of(self._site_id).tree.path(self._site.branch_id)
        self._keeper = KeeperCheck(disk, self._expect)
        self._checks: dict[tuple[int, int], Check] = {}
        self._draws: dict[tuple[int, int], bytes] = {}
        self._offered: Outcome | None = None

    def _booted(self, event: Booted) -> None:
        self._observed.replica_lists.add(event.replica_list)
        if (round := self._data.round_at(int(event.now_s // INTERVAL_S))) > 0:
            self._report.notes["farm reboots"] += 1
            self._blind_until(round)
        self._forget(event.disk, event.now_s)
        if event.now_s // INTERVAL_S > self._interval:  # Its battery was idle while it was down.
            self._recent_kw = deque([0.0], RECENT_STEPS)
        self._interval = max(int(event.now_s // INTERVAL_S), self._data.first_interval)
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
            case DealPads() | StockQuery() | StockTags():
                self._live.heard(got)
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
                self._opened(got)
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

    def _opened(self, opened: Open) -> None:
        fleet, outlook = self._data.fleet, opened.outlook
        is_mixed = len(fleet.tariff_ids) > 1 or outlook.reference_price
        others = tuple(
            each for each in outlook.site_limits or () if dict(each.parts).keys() != {self._site_id}
        )
        theirs = tuple(
            each for each in outlook.charge_limits or () if [i for i, _, _ in each.farms] != [self._site_id]
        )
        common = replace(
            outlook.without_prices() if is_mixed else outlook, site_limits=others, charge_limits=theirs
        )
        digest = hashlib.sha256(encode(common)).digest()
        self._observed.rounds[opened.round].openings.add((opened.base_version, digest))
        is_own = has_own_prices(fleet, self._site_id, outlook)
        self._expect(Invariant.OWN_TARIFF, is_own, opened.round, "not its tariff {}", self._site.tariff_id)

    def _heard(self, event: Heard) -> None:
        match got := self._data.large(event.message):
            case Open():
                self._dispatches.wrong_clock = abs(event.wall_s - got.sent_s) > MAX_SKEW_S
                self._dispatches.hear_caps(got)
            case NewRoundInputs():
                self._dispatches.hear_caps(got)
            case Check():
                self._checks.setdefault((got.round, got.attempt), got)
                if held := self._dispatches.outcome:
                    before = self._headrooms.get(got.round, np.zeros(DAY))
                    self._headrooms[got.round] = np.maximum(before, unpack(held.limit.headroom))
                    self._absorbs.setdefault(got.round, []).append(held.limit.absorbs)
                self._bids.setdefault(got.round, self._ceilings_of(got))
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
            case PadStock() | StockSketch():
                self._live.sent(message, self._is_honest())
            case Ack() if event.disk:
                self._sent_ack(message, event.disk)

    def _sent_update(self, update: Update) -> None:
        step, peaks = update.contribution.step, update.contribution.peaks
        small = len(step) <= 4 * len(PARAMETERS) and len(peaks) <= 4 * DAY_PARTS
        small &= len(update.contribution.forecaster_step or b"") <= len(FORECASTER_WEIGHTS)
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
        for interval in range(self._interval, self._data.start_of(draw.round)):
            self._meter.discard(interval)  # It was not stepped through these, so it has no reading of them.
        self._meter.absences = disk.absences if disk else ()
        bids = self._ceilings_of(check, disk.absorbs if disk else None)
        evidence = self._data.evidence[self._feeder_id].get(draw.round)
        self._shares.judge(check, draw, self._meter, bids)
        if evidence and evidence.attempts == draw.attempt:
            self._bids[draw.round] = bids

    def _ceilings_of(self, check: Check, saved_absorbs: float | None = None) -> BidBounds:
        possible = [*self._absorbs.get(check.round, ()), ABSORBS]  # After a boot, it bids with no limits.
        absorbs = next((each for each in possible if each == saved_absorbs), possible[0])
        headroom = self._headrooms.get(check.round, np.zeros(DAY))
        return BidBounds(self._site.battery, self._meter, self._data.start_of(check.round), headroom, absorbs)

    def _account_for_absences(self) -> None:
        for round, evidence in self._data.evidence[self._feeder_id].items():
            if self._site_id not in self._data.checked[self._feeder_id, round]:
                allowance = np.maximum(unpack(evidence.limit.fallback_allowance), self._held_before(round))
                self._observed.rounds[round].absent_charging_kw += charging_kw(
                    [self._site.battery], allowance
                )

    def _held_before(self, round: int) -> Floats:
        """The fallback allowance that this farm would go on with, if it never heard of this round."""
        for earlier in range(round - 1, round - FALLBACK_LIFE // INTERVALS_PER_HOUR, -1):
            if held := self._acknowledged.get(earlier):
                return np.minimum(unpack(held.policy.allowance), unpack(held.limit.fallback_allowance))
        return np.full(DAY, CLOSED)

    def _upload(self, round: int) -> Upload:
        return self._observed.rounds[round].uploads.setdefault(self._site_id, Upload())

    def _expect(self, invariant: Invariant, holds: object, round: int, example: str, *values: object) -> None:
        if self._operated.can_judge(self._report, invariant, round, holds):
            self._report.expect(invariant, holds, "{}, round {}: " + example, self._site_id, round, *values)
