"""One epoch of the live sum at the owner: its stocks, its farms' last reports, and its keepers' record."""

import math
import secrets
from collections.abc import Callable, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.protocol.live_sum.messages import (
    STOCKS_PER_QUERY,
    LiveToFarm,
    PassedSeeds,
    Ready,
    StockQuery,
    StockSketch,
)
from lowmere.core.protocol.live_sum.polled.messages import (
    AddTick,
    Deal,
    Numbered,
    Report,
    SketchStocks,
    StockSketches,
    TickAnswer,
    TickEntry,
    TickSum,
)
from lowmere.core.protocol.relay.machine import Relays
from lowmere.core.secagg.live.aggregator import Batch, Offer, agreed, opened
from lowmere.core.secagg.live.shares import (
    JUST_BEYOND,
    STOCKS_PER_FARM,
    Entry,
    Range,
    Seat,
    SharedPads,
    Terms,
)
from lowmere.core.secagg.live.values import (
    MOST_NOISE,
    NOT_COUNTED,
    TOP_LEVEL,
    Ranges,
    SumReading,
    ages_at,
    reading_of,
    summable_ages,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import QUORUM

BATCH_WAIT_S = 1.0  # from a batch's first stock, for those of the other farms that were dealt to
STALLED_S = 5.0  # with no stock asked for or handed in, after which the rest are no longer awaited
FAILED_TICKS = 2  # in a row, after which a group is taken to have failed
# A keeper's missed or false answers count for this much less with each tick. It is unreliable above the
# second figure, which 15 misses in a row reach: a reconnection of two minutes is not worth a deal.
MISS_DECAY, MOST_MISSES = 0.95, 10.5

Send = Callable[[list[str], LiveToFarm], None]


class SumPlan(NamedTuple):
    """What is to be summed."""

    site_ids: tuple[str, ...]  # in the order of the ranges
    ranges: Ranges
    noise_kw: float

    def can_replace(self, other: "SumPlan") -> bool:
        """Whether sums of the other will do until this one is dealt."""
        is_alike = self.site_ids == other.site_ids and self.ranges.quantity == other.ranges.quantity
        return is_alike and np.array_equal(self.ranges.sections, other.ranges.sections)

    def equals(self, other: "SumPlan") -> bool:
        """Whether nothing differs."""
        return (
            self.site_ids == other.site_ids
            and self.noise_kw == other.noise_kw
            and self.ranges.equals(other.ranges)
        )


class _Asked(NamedTuple):
    """A tick that the keepers have been asked to total."""

    entry: Entry
    taken_s: float
    ages: NDArray[np.uint8]
    flags: NDArray[np.bool_]
    relays: set[str]  # whose partial sums it needs
    answers: dict[str, tuple[int, ...]]  # by keeper
    partial_sums: dict[str, Sequence[int]]  # by relay


class Epoch:
    """Takes stocks at any time, has them checked in batches, and sums the reports that use them."""

    def __init__(self, terms: Terms, plan: SumPlan, send: Send, relays: Relays) -> None:
        self.terms, self.plan, self._send, self._relays = terms, plan, send, relays
        self.batch_due_s = math.inf
        self.seats = {seat.card.site_id: seat for group in terms.groups for seat in group}
        self._groups = [[seat.card.site_id for seat in group] for group in terms.groups]
        self._count = 0  # of the stocks that have been numbered
        self._numbers_at: dict[str, list[int]] = {}  # by relay: those of its stocks
        self._silent_relays: set[str] = set()  # They let the last tick down, so their stocks are left out.
        self._places = {site_id: place for place, site_id in enumerate(plan.site_ids)}
        self.undealt: dict[str, None] = {}  # farms that are yet to be asked for a stock, in order
        self.dealt_tick = terms.first_tick  # the last that began with any of those
        self.put_off: set[str] = (
            set()
        )  # Silent farms would block the queue, so they join it when they report.
        self._dealt: set[str] = set()  # farms whose stocks are awaited
        self._progress_s = -math.inf  # when one of those was last asked for, or came
        self._names: dict[str, dict[int, str]] = {}  # each farm's stocks, and the relay that holds each
        self._lost: set[tuple[str, int]] = set()  # the farms and names of those whose relay is gone
        self._offers: list[Offer] = []  # for the next batch
        self._batches: dict[int, Batch] = {}
        self._passed: dict[tuple[str, int], int] = {}  # each stock's number, by its farm and name
        self._stocked: set[str] = set()  # the farms of those
        self._seeds_sent: dict[tuple[str, int], int] = {}  # how many, by keeper and batch
        self._queried: list[Batch] = []  # since the last tick
        self._overdue: list[Batch] = []
        # Each farm's last report.
        self._reported = np.full(len(plan.site_ids), -1, np.int64)
        self._numbers, self._ciphers = np.zeros((2, len(plan.site_ids)), np.int64)
        self._flags = np.zeros((3, len(plan.site_ids)), bool)
        self._asked: _Asked | None = None
        self._misses, self._failures = dict.fromkeys(self.seats, 0.0), [0] * len(self._groups)

    @property
    def farms(self) -> int:
        """How many farms have a stock that has passed."""
        return len(self._stocked)

    @property
    def is_totalling(self) -> bool:
        """Whether a tick has been put to the keepers, and its sum is yet to come."""
        return bool(self._asked and not self._parts(self._asked))

    def greet(self, site_id: str, ready: Ready) -> None:
        """Queue a farm for a deal if it has no stock, and send a keeper all that it lacks."""
        self.put_off.discard(site_id)
        names = self._names.get(site_id, {})
        if site_id in self._places and len(names) < STOCKS_PER_FARM and not set(names) & set(ready.stocks):
            self.undealt[site_id] = None
        if site_id in self.seats and self.seats[site_id].nonce == ready.nonce:
            for batch in self._batches.values():
                self._seeds_sent.pop((site_id, batch.first), None)
                self._query(site_id, batch)
                self._pass_seeds(site_id, batch)

    def send_deals(self, now_s: float, most: int) -> int:
        """Ask at most so many of the queued farms for a stock. Returns how many it asked."""
        site_ids = list(islice(self.undealt, most))
        for site_id in site_ids:
            del self.undealt[site_id]
            self._dealt.add(site_id)
            self._progress_s = now_s
            self._send([site_id], Deal(self.terms, self._range(site_id)))
        return len(site_ids)

    def awaited(self, now_s: float) -> set[str]:
        """The farms whose stocks are still expected."""
        if abs(now_s - self._progress_s) >= STALLED_S:
            self._dealt.clear()
        return self._dealt

    def left(self, site_id: str) -> None:
        """Expect no stock from a farm whose connection has ended."""
        self.undealt.pop(site_id, None)
        self._dealt.discard(site_id)

    def add_stock(self, now_s: float, relay: str, card: SignedMaskKey, pads: SharedPads) -> None:
        """Take a stock that this relay holds for the next batch, if its farm may have another."""
        site_id = card.site_id
        if (site_id, pads.name) in self._lost:
            return
        if site_id in self._dealt:
            self._dealt.remove(site_id)
            self._progress_s = now_s
        names = self._names.setdefault(site_id, {})
        if site_id in self._places and len(names) < STOCKS_PER_FARM and pads.name not in names:
            names[pads.name], sections = relay, self.plan.ranges.sections
            section = int(sections[self._places[site_id]]) if len(sections) else 0
            self._offers.append(Offer(card, self._range(site_id), pads, section, relay))
            self.batch_due_s = min(self.batch_due_s, now_s + BATCH_WAIT_S)
        if self._offers and (not (self._dealt or self.undealt) or len(self._offers) == STOCKS_PER_QUERY):
            self.check_batch()

    def check_batch(self) -> None:
        """Have the stocks that are waiting sketched, at a challenge that no farm could foresee."""
        batch = Batch(self.terms, self._count, self._offers, secrets.randbits(62))
        self._batches[batch.first], self._count = batch, self._count + len(self._offers)
        self._offers, self.batch_due_s = [], math.inf
        self._queried.append(batch)
        held: dict[str, list[Numbered]] = {}
        for number, (card, range, pads, section, relay) in enumerate(batch.offers, batch.first):
            held.setdefault(relay, []).append(Numbered(number, card.site_id, pads.name, range, section))
            self._numbers_at.setdefault(relay, []).append(number)
        for relay, stocks in held.items():
            self._relays.send(relay, SketchStocks(self.terms.epoch, batch.first, batch.challenge, stocks))
        for keeper in self.seats:
            self._query(keeper, batch)

    def add_sketch(self, keeper: str, sketch: StockSketch) -> None:
        """Take a keeper's first sketch of a batch, if it was asked for and has the right size."""
        batch = self._batches.get(sketch.first) if keeper in self.seats else None
        if batch and not batch.has_heard(keeper):
            had_passed = batch.passed.copy()
            if batch.add(keeper, sketch.words, sketch.passed_on):
                self._note_passed(batch, had_passed)

    def add_own_sketches(self, relay: str, answer: StockSketches) -> None:
        """Take a relay's sketches of a batch."""
        if batch := self._batches.get(answer.first):
            had_passed = batch.passed.copy()
            batch.add_own(relay, answer.sketches)
            self._note_passed(batch, had_passed)

    def _note_passed(self, batch: Batch, had_passed: NDArray[np.bool_]) -> None:
        for index in np.flatnonzero(batch.passed & ~had_passed).tolist():
            offer = batch.offers[index]
            if offer.relay in self._numbers_at:
                self._passed[offer.card.site_id, offer.pads.name] = batch.first + index
                self._stocked.add(offer.card.site_id)
        for each in self.seats:
            self._pass_seeds(each, batch)

    def forget(self, relay: str) -> list[str]:
        """Drop the stocks that a lost relay held. Returns the farms that now need another."""
        self._reported[np.isin(self._numbers, self._numbers_at.pop(relay, []))] = -1
        self._offers = [offer for offer in self._offers if offer.relay != relay]
        self.batch_due_s = self.batch_due_s if self._offers else math.inf
        bereft = [site_id for site_id, names in self._names.items() if [*names.values()][-1:] == [relay]]
        for site_id, names in self._names.items():
            for name in [name for name, holder in names.items() if holder == relay]:
                del names[name]
                self._passed.pop((site_id, name), None)
                self._lost.add((site_id, name))
        self._stocked = {site_id for site_id, _ in self._passed}
        return bereft

    def add_report(self, site_id: str, report: Report) -> None:
        """Keep a farm's report as its last, if it is newer and uses a stock that has passed."""
        if site_id in self.put_off:
            self.put_off.remove(site_id)
            if site_id in self._places:
                self.undealt[site_id] = None
        for name, cipher in report.ciphers.items():
            if (number := self._passed.get((site_id, name))) is not None and self.terms.covers(report.tick):
                place = self._places[site_id]
                if report.tick > self._reported[place]:
                    self._reported[place], self._numbers[place] = report.tick, number
                    self._ciphers[place] = cipher
                    self._flags[:, place] = report.beyond > 0, report.is_doubted, report.beyond > JUST_BEYOND

    def ages(self, tick: int) -> NDArray[np.uint8]:
        """The age of each farm's last report."""
        ages: NDArray[np.uint8] = ages_at(tick, self._reported)
        return ages

    def can_sum_every_section(self, tick: int) -> bool:
        """Whether no section would be left out for too few fresh reports."""
        ages = self.ages(tick)
        return np.array_equal(summable_ages(ages, self.plan.ranges.sections), ages)

    def ask(self, tick: int, taken_s: float) -> bool:
        """Ask the keepers to total the farms' last reports. False if too few are fresh."""
        ages = self.ages(tick)
        for relay in self._silent_relays:
            ages[np.isin(self._numbers, self._numbers_at.get(relay, []))] = NOT_COUNTED
        ages = summable_ages(ages, self.plan.ranges.sections)
        if (ages == NOT_COUNTED).all():
            self._silent_relays = set()  # There is no sum without them, so they are asked again.
            return False
        entry = Entry.of(tick, self._numbers, ages, self._ciphers)
        needed = self._numbers_at.keys() - self._silent_relays
        self._asked = _Asked(entry, taken_s, ages, self._flags.copy(), needed, {}, {})
        self._send(list(self.seats), TickEntry(self.terms.epoch, entry))
        for relay in self._numbers_at:
            self._relays.send(relay, AddTick(self.terms.epoch, entry))
        return True

    def add_answer(self, sender: str, answer: TickAnswer | TickSum) -> SumReading | None:
        """Take a keeper's or a relay's first answer for the tick. Returns the reading, once it is whole."""
        asked = self._asked
        if not asked or answer.tick != asked.entry.tick:
            return None
        was_open = bool(self._parts(asked))
        if isinstance(answer, TickSum):
            asked.partial_sums.setdefault(sender, answer.totals)
        elif sender in self.seats:
            asked.answers.setdefault(sender, answer.totals)
        return self._reading(asked, parts) if not was_open and (parts := self._parts(asked)) else None

    def _parts(self, asked: _Asked) -> list[Sequence[int]]:
        """Each group's totals and each relay's, once all are in."""
        totals = [total for total in self._totals(asked) if total]
        is_whole = len(totals) == len(self._groups) and asked.relays <= asked.partial_sums.keys()
        return [*totals, *asked.partial_sums.values()] if is_whole else []

    def _reading(self, asked: _Asked, parts: list[Sequence[int]]) -> SumReading | None:
        ranges, noise_kw = self.plan.ranges, self.plan.noise_kw
        units = [opened(part[at] for part in parts if at < len(part)) for at in range(ranges.section_count)]
        # Two keepers that lie together open garbage, which is mostly far outside what the farms could report.
        spans = TOP_LEVEL * (ranges.high_kw - ranges.low_kw) * (asked.ages != NOT_COUNTED)
        most = np.bincount(ranges.sections, spans) if len(ranges.sections) else spans.sum(keepdims=True)
        if (abs(units - most / 2) > most / 2 + TOP_LEVEL * (MOST_NOISE * noise_kw + 1)).any():
            return None
        return reading_of(ranges, noise_kw, asked.entry.tick, asked.taken_s, units, asked.ages, asked.flags)

    def end_tick(self, next_tick: int) -> None:
        """Stop waiting for the keepers, and note which of them let the tick down."""
        asked, self._asked = self._asked, None
        self.dealt_tick = next_tick if self.undealt else self.dealt_tick
        if asked:
            self._silent_relays = self._numbers_at.keys() - asked.partial_sums.keys()
        self._overdue = [batch for batch in self._overdue if not all(map(batch.has_heard, self.seats))]
        for number, group in enumerate(self._groups):
            sound = [keeper for keeper in group if all(batch.has_heard(keeper) for batch in self._overdue)]
            if asked:
                total = self._totals(asked)[number]
                answered = [keeper for keeper in sound if keeper in asked.answers]
                if total is not None or len(answered) >= QUORUM:  # Of two that differ, either may be false.
                    answered = [keeper for keeper in answered if asked.answers[keeper] == total]
                sound = answered
            self._failures[number] = 0 if len(sound) >= QUORUM else self._failures[number] + 1
            for keeper in group:
                is_missed = keeper not in sound
                self._misses[keeper] = MISS_DECAY * self._misses[keeper] + is_missed
                if is_missed and self._failures[number] >= FAILED_TICKS:
                    self._misses[keeper] = 1 / (1 - MISS_DECAY)
        self._overdue, self._queried = self._overdue + self._queried, []

    def unreliable(self) -> list[str]:
        """The keepers that have often been silent or wrong."""
        return [keeper for keeper in self.seats if self._misses[keeper] > MOST_MISSES]

    def has_failed(self, is_there: Callable[[Seat], bool]) -> bool:
        """Whether a group has stopped agreeing, or too few of its keepers are still there."""
        fewest = min(sum(map(is_there, group)) for group in self.terms.groups)
        return max(self._failures) >= FAILED_TICKS or fewest < QUORUM

    def _range(self, site_id: str) -> Range:
        place, ranges = self._places[site_id], self.plan.ranges
        return Range(int(ranges.low_kw[place]), int(ranges.high_kw[place]))

    def _totals(self, asked: _Asked) -> list[tuple[int, ...] | None]:
        return [
            agreed(asked.answers[each] for each in group if each in asked.answers) for group in self._groups
        ]

    def _query(self, keeper: str, batch: Batch) -> None:
        if not batch.has_heard(keeper):
            self._send([keeper], StockQuery(self.terms, batch.first, batch.challenge, batch.claims(keeper)))

    def _pass_seeds(self, keeper: str, batch: Batch) -> None:
        seeds = batch.seeds_for(keeper)
        if len(seeds) > self._seeds_sent.get((keeper, batch.first), 0):
            self._seeds_sent[keeper, batch.first] = len(seeds)
            self._send([keeper], PassedSeeds(self.terms.epoch, tuple(seeds)))
