"""One farm's history, in its own order. It settles what one farm can show, and testifies to the rest."""

import hashlib
from collections.abc import Iterable

import numpy as np

from lowmere.clock import INTERVAL_S, MAX_SKEW_S
from lowmere.grid.arrays import Floats, unpack
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.learning.update import PARAMETERS
from lowmere.limits.scales import DAY_PARTS
from lowmere.protocol.codec import Malformed, encode
from lowmere.protocol.messages import (
    Ack,
    Check,
    Draw,
    FallBack,
    Masks,
    Open,
    Receipt,
    Rejected,
    Signed,
    Unmask,
    Update,
    from_farm,
    to_farm,
)
from lowmere.protocol.outcome import Outcome
from lowmere.protocol.policy import Policy
from lowmere.sim.history import AnyEvent, Booted, Dispatched, Heard, OnDisk, Received, Sent, name_of
from lowmere.sim.scenario import farm_secret
from lowmere.verify.archive import Archive, Lost
from lowmere.verify.conduct import Conduct
from lowmere.verify.meter import Meter
from lowmere.verify.promises import Claim, Tally
from lowmere.verify.testimony import Testimony, Upload
from lowmere.verify.unmasking import STEP_KW, Unmasker, shows_through

GROUPS, MIN_SUM = 3, 8
AFTER_WORST_CASES = DAY + 2  # values in a draw, which feed the demand margin and the spread


class Witness:
    def __init__(self, archive: Archive, site_id: str, testimony: Testimony, tally: Tally) -> None:
        self._archive, self._site_id, self._testimony, self._tally = archive, site_id, testimony, tally
        self._site, self._feeder_id = archive.fleet.site(site_id), archive.fleet.feeder_of(site_id).feeder_id
        self._operated = archive.operated[self._feeder_id]
        self._unmasker = Unmasker(self._feeder_id, farm_secret(archive.seed, site_id))
        self._battery_kw = np.zeros(archive.rounds * INTERVALS_PER_HOUR)
        self._round = 1  # The history is whole before this one.
        self._sealed = 0  # the last round that it knows to be sealed
        self._highest = Ack(0, 0)
        self._acknowledged: dict[int, Outcome] = {}
        self._seeds: set[bytes] = set()
        self._drew: dict[int, set[int]] = {}  # attempts, by round
        self._forget(None)
        self._lost = True  # until it boots

    def testify(self, events: Iterable[AnyEvent]) -> None:
        for event in events:
            try:
                self._replay(event)
            except Lost:
                self._lost = True
                self._tally.notes["times that a history named a message that was lost"] += 1
        self._blind_until(self._archive.rounds)
        self._testimony.battery_kw = self._testimony.battery_kw + self._battery_kw
        self._account_for_absences()

    def _replay(self, event: AnyEvent) -> None:
        if isinstance(event, Booted):
            self._booted(event)
        elif self._lost:
            return
        elif isinstance(event, Dispatched):
            self._conduct.judge(event, self._archive.round_at(event.interval), self._highest.version)
            self._battery_kw[event.interval - self._archive.first_interval] = event.dispatch.battery_kw
            self._round = self._archive.round_at(event.interval + 1)
        elif isinstance(event, Sent):
            self._sent(event)
        elif isinstance(event, Received):
            self._received(event.message)
        elif isinstance(event, Heard):
            self._heard(event)

    def _forget(self, disk: OnDisk | None) -> None:
        """What a boot starts afresh."""
        self._meter = Meter(self._archive.fleet, self._site_id)
        self._conduct = Conduct(self._site, self._meter, self._operated, self._tally)
        self._kept = disk.kept[:2] if disk else (0, 0)
        self._checks: dict[tuple[int, int], Check] = {}
        self._draws: dict[tuple[int, int], bytes] = {}
        self._asked = (0, 0, 0)  # the round, attempt and number of farms of the last Unmask
        self._offered: Outcome | None = None

    def _booted(self, event: Booted) -> None:
        self._testimony.cluster_keys.add(event.cluster_key)
        if (round := self._archive.round_at(int(event.now_s // INTERVAL_S))) > 0:
            self._tally.notes["farm reboots"] += 1
            self._blind_until(round)
        self._forget(event.disk)
        self._lost = False
        on_disk = self._archive.outcome(event.disk.outcome).round if event.disk.outcome else 0
        if on_disk < self._highest.round:
            self._tally.notes["farm reboots with an old, empty or corrupt disk"] += 1

    def _blind_until(self, round: int) -> None:
        if self._round <= round:
            self._testimony.blind.setdefault(self._site_id, []).append(range(self._round, round + 1))

    def _received(self, message: bytes | str) -> None:
        rounds = self._testimony.rounds
        match got := self._archive.large(message) if isinstance(message, str) else to_farm(message):
            case Receipt():
                upload = self._upload(got.round)
                upload.receipts = tuple({*upload.receipts, got.digest})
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
            case Unmask():
                rounds[got.round].sets.add((got.attempt, name_of_set(card.site_id for card in got.cards)))
            case Signed():
                round = self._archive.outcome(str(message)).round
                rounds[round].outcomes.add(str(message))
                self._sealed = max(self._sealed, round)

    def _heard(self, event: Heard) -> None:
        match got := self._archive.large(event.message):
            case Open():
                self._conduct.open_round = max(self._conduct.open_round, got.round)
                self._conduct.wrong_clock = abs(event.wall_s - got.sent_s) > MAX_SKEW_S
            case Check():
                self._checks.setdefault((got.round, got.attempt), got)
            case Unmask():
                self._asked = got.round, got.attempt, len({card.site_id for card in got.cards})
            case Signed():
                self._offered = self._archive.outcome(event.message)
            case FallBack():
                self._conduct.send_to_share(got.round)

    def _sent(self, event: Sent) -> None:
        try:
            message = from_farm(event.message)
        except Malformed:
            return
        match message:
            case Update():
                self._sent_update(message)
            case Draw():
                self._sent_draw(message)
            case Masks() if message.total and event.disk:
                self._sent_masks(message, event.disk)
            case Ack() if event.disk:
                self._sent_ack(message, event.disk)

    def _sent_update(self, update: Update) -> None:
        step, peaks = update.contribution.step, update.contribution.peaks
        small = len(step) <= 4 * len(PARAMETERS) and len(peaks) <= 4 * DAY_PARTS
        self._expect(Claim.SUMMARIES, small, update.round, "{} bytes of arrays", len(step + peaks))
        upload = self._upload(update.round)
        upload.sent += 1
        if update.round > self._sealed and update not in upload.in_time:
            upload.in_time.append(update)

    def _sent_ack(self, ack: Ack, disk: OnDisk) -> None:
        saved = self._archive.outcome(disk.outcome) if disk.outcome else None
        on_disk = Ack(saved.round, saved.version) if saved else None
        self._expect(
            Claim.SAVED_FIRST, on_disk == ack, ack.round, "sent {}, but its disk had {}", ack, on_disk
        )
        forward = ack.version >= self._highest.version
        self._expect(Claim.NEVER_BACK, forward, ack.round, "sent {} after {}", ack, self._highest)
        self._highest = max(self._highest, ack, key=lambda each: (each.version, each.round))
        if outcome := saved if on_disk == ack else self._offered:
            self._conduct.outcome = outcome
            self._acknowledged[ack.round] = outcome

    def _sent_masks(self, masks: Masks, disk: OnDisk) -> None:
        attempt = masks.round, masks.attempt
        proper = self._asked[:2] == attempt and self._asked[2] >= MIN_SUM and attempt >= self._kept
        example = "answered {} for {} farms, after {}"
        self._expect(Claim.KEEPER, proper, masks.round, example, attempt, self._asked[2], self._kept)
        example = "unmasked {}, but its disk had {}"
        self._expect(
            Claim.SAVED_FIRST, disk.kept[:2] == attempt, masks.round, example, attempt, disk.kept[:2]
        )
        self._kept = max(self._kept, attempt)

    def _sent_draw(self, draw: Draw) -> None:
        attempt, digest = (draw.round, draw.attempt), hashlib.sha256(draw.masked + draw.seeds).digest()
        if attempt in self._draws:
            self._expect(Claim.SAME_DRAW, self._draws[attempt] == digest, draw.round, "two different draws")
            return
        self._draws[attempt] = digest
        if not (check := self._checks.get(attempt)):
            self._expect(Claim.DRAW, False, draw.round, "nothing asked for attempt {}", draw.attempt)
            return
        drawn_kw = self._judge_draw(check, draw)
        evidence = self._archive.evidence[self._feeder_id].get(draw.round)
        attempts = self._drew.setdefault(draw.round, set())
        decisive = evidence and evidence.attempts == draw.attempt and draw.attempt not in attempts
        if decisive and self._site_id in self._archive.checked[self._feeder_id, draw.round]:
            testimony = self._testimony.rounds[draw.round]
            testimony.drew, testimony.drawn_kw = testimony.drew + 1, testimony.drawn_kw + drawn_kw
        attempts.add(draw.attempt)

    def _judge_draw(self, check: Check, draw: Draw) -> Floats:
        """Returns what the draw should have held, as candidate x slot."""
        worst_cases_kw = self._meter.worst_cases_kw(self._archive.start_of(check.round), check.candidates)
        first = DAY if check.candidates[0].price else 0  # A rule with a price sums the farms' plans too.
        span = slice(first, first + worst_cases_kw.size)
        noise_kw = self._unmasker.noise_kw(check, span.stop + AFTER_WORST_CASES)
        due_kw = np.ceil((worst_cases_kw.ravel() + noise_kw[span]) / STEP_KW) * STEP_KW
        values_kw, seeds = self._unmasker.open(check, draw) or (np.zeros(0), [])
        keepers = [card.site_id for group in check.keepers for card in group]
        fresh = len(set(seeds) - self._seeds) == GROUPS and len(set(keepers)) == len(keepers)
        self._seeds.update(seeds)
        hidden = fresh and check.noise_kw > 0 and not shows_through(draw)
        self._expect(Claim.MASKED, hidden, draw.round, "attempt {} is not hidden", draw.attempt)
        error_kw = np.abs(values_kw[span] - due_kw).max() if len(values_kw) == len(noise_kw) else np.inf
        self._expect(Claim.DRAW, error_kw <= 2 * STEP_KW, draw.round, "out by {:.3f} kW", error_kw)
        return due_kw.reshape(worst_cases_kw.shape)

    def _account_for_absences(self) -> None:
        meter, battery = Meter(self._archive.fleet, self._site_id), self._site.battery
        for round, evidence in self._archive.evidence[self._feeder_id].items():
            if evidence.policy and self._site_id not in self._archive.checked[self._feeder_id, round]:
                testimony = self._testimony.rounds[round]
                testimony.unchecked_kw += meter.worst_cases_kw(
                    self._archive.start_of(round), [evidence.policy]
                )[0]
                allowance = self._most_generous(evidence.policy, round)
                testimony.charging_kw += np.clip(allowance * battery.kwh, 0, battery.kw)

    def _most_generous(self, published: Policy, round: int) -> Floats:
        """The published allowance, or what this farm would go on with if it never heard of that."""
        allowance, rounds_a_day = unpack(published.allowances.firm), DAY // INTERVALS_PER_HOUR
        for earlier in range(round - 1, round - rounds_a_day, -1):
            if held := self._acknowledged.get(earlier):
                limit = held.limit.allowance if earlier == round - 1 else held.limit.fallback_allowance
                return np.maximum(allowance, np.minimum(unpack(held.policy.allowances.firm), unpack(limit)))
        return allowance

    def _upload(self, round: int) -> Upload:
        return self._testimony.rounds[round].uploads.setdefault(self._site_id, Upload())

    def _expect(self, claim: Claim, holds: object, round: int, example: str, *values: object) -> None:
        if self._operated.can_judge(self._tally, claim, round, holds):
            self._tally.expect(claim, holds, "{}, round {}: " + example, self._site_id, round, *values)


def name_of_set(site_ids: Iterable[str]) -> str:
    return name_of(encode(sorted(site_ids)))
