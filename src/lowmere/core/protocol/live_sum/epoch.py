"""One epoch of the live sum at the owner: its stocks, its farms' last reports, and its keepers' record."""

import math
import secrets
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.protocol.live_sum.messages import (
    STOCKS_PER_QUERY,
    Deal,
    LiveToFarm,
    PassedSeeds,
    Ready,
    Report,
    StockQuery,
    StockSketch,
    TickAnswer,
    TickEntry,
)
from lowmere.core.secagg.live.aggregator import Aggregator, Batch, Offer, agreed, opened
from lowmere.core.secagg.live.shares import STOCKS_PER_FARM, Entry, Range, Seat, SharedPads, Terms
from lowmere.core.secagg.live.values import (
    MOST_NOISE,
    NOT_COUNTED,
    TOP_LEVEL,
    Ranges,
    SumReading,
    ages_at,
    is_summable,
    reading_of,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import QUORUM
from lowmere.core.secagg.ranges import Integers

BATCH_WAIT_S = 1.0  # from a batch's first stock, for those of the other farms that were dealt to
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
        return self.site_ids == other.site_ids and self.ranges.quantity == other.ranges.quantity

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
    beyond: Integers
    answers: dict[str, int]  # by keeper


class Epoch:
    """Takes stocks at any time, has them checked in batches, and sums the reports that use them."""

    def __init__(self, terms: Terms, plan: SumPlan, send: Send) -> None:
        self.terms, self.plan, self._send = terms, plan, send
        self.batch_due_s = math.inf
        self.seats = {seat.card.site_id: seat for group in terms.groups for seat in group}
        self._groups = [[seat.card.site_id for seat in group] for group in terms.groups]
        self._aggregator = Aggregator(terms)
        self._places = {site_id: place for place, site_id in enumerate(plan.site_ids)}
        self._dealt: set[str] = set()  # farms whose stocks are awaited
        self._names: dict[str, list[int]] = {}  # of the stocks that each farm has handed in
        self._offers: list[Offer] = []  # for the next batch
        self._batches: dict[int, tuple[Batch, list[tuple[str, int]]]] = {}  # with each stock's farm and name
        self._passed: dict[tuple[str, int], int] = {}  # each stock's number, by its farm and name
        self._seeds_sent: dict[tuple[str, int], int] = {}  # how many, by keeper and batch
        self._queried: list[Batch] = []  # since the last tick
        self._overdue: list[Batch] = []
        # Each farm's last report.
        self._reported = np.full(len(plan.site_ids), -1, np.int64)
        self._numbers, self._ciphers, self._beyond = np.zeros((3, len(plan.site_ids)), np.int64)
        self._asked: _Asked | None = None
        self._misses, self._failures = dict.fromkeys(self.seats, 0.0), [0] * len(self._groups)

    @property
    def farms(self) -> int:
        """How many farms have a stock that has passed."""
        return len({site_id for site_id, _ in self._passed})

    def greet(self, site_id: str, ready: Ready) -> None:
        """Send a farm all that it lacks: when the epoch is dealt, and whenever the farm connects."""
        names = self._names.get(site_id, [])
        if site_id in self._places and len(names) < STOCKS_PER_FARM and not set(names) & set(ready.stocks):
            self._dealt.add(site_id)
            self._send([site_id], Deal(self.terms, self._range(site_id)))
        if site_id in self.seats and self.seats[site_id].nonce == ready.nonce:
            for batch, _ in self._batches.values():
                self._seeds_sent.pop((site_id, batch.first), None)
                self._query(site_id, batch)
                self._pass_seeds(site_id, batch)

    def add_stock(self, now_s: float, card: SignedMaskKey, pads: SharedPads) -> bool:
        """Take a stock for the next batch, if its farm may have another. False if it has the wrong size."""
        if not self._aggregator.fits(pads):
            return False
        self._dealt.discard(card.site_id)
        names = self._names.setdefault(card.site_id, [])
        if card.site_id in self._places and len(names) < STOCKS_PER_FARM and pads.name not in names:
            names.append(pads.name)
            self._offers.append(Offer(card, self._range(card.site_id), pads))
            self.batch_due_s = min(self.batch_due_s, now_s + BATCH_WAIT_S)
        if self._offers and (not self._dealt or len(self._offers) == STOCKS_PER_QUERY):
            self.check_batch()
        return True

    def check_batch(self) -> None:
        """Put the stocks that are waiting to the keepers, with a challenge that no farm could foresee."""
        batch = self._aggregator.batch(self._offers, secrets.randbits(62))
        self._batches[batch.first] = batch, [(offer.card.site_id, offer.pads.name) for offer in self._offers]
        self._offers, self.batch_due_s = [], math.inf
        self._queried.append(batch)
        for keeper in self.seats:
            self._query(keeper, batch)

    def add_sketch(self, keeper: str, sketch: StockSketch) -> bool:
        """Take a keeper's sketch of a batch. False if it was not asked for, or has the wrong size."""
        if keeper not in self.seats or sketch.first not in self._batches:
            return False
        batch, stocks = self._batches[sketch.first]
        if batch.has_heard(keeper):
            return True
        if not batch.add(keeper, sketch.words, sketch.passed_on):
            return False
        self._passed.update(
            (stocks[index], batch.first + index) for index in np.flatnonzero(batch.passed).tolist()
        )
        for each in self.seats:
            self._pass_seeds(each, batch)
        return True

    def add_report(self, site_id: str, report: Report) -> None:
        """Keep a farm's report as its last, if it is newer and uses a stock that has passed."""
        for name, cipher in report.ciphers.items():
            if (number := self._passed.get((site_id, name))) is not None and self.terms.covers(report.tick):
                place = self._places[site_id]
                if report.tick > self._reported[place]:
                    self._reported[place], self._numbers[place] = report.tick, number
                    self._ciphers[place], self._beyond[place] = cipher, report.beyond

    def ages(self, tick: int) -> NDArray[np.uint8]:
        """The age of each farm's last report."""
        ages: NDArray[np.uint8] = ages_at(tick, self._reported)
        return ages

    def ask(self, tick: int, taken_s: float) -> bool:
        """Ask the keepers to total the farms' last reports. False if too few are fresh."""
        ages = self.ages(tick)
        if not is_summable(np.count_nonzero(ages == 0), np.count_nonzero(ages != NOT_COUNTED)):
            return False
        entry = Entry.of(tick, self._numbers, ages, self._ciphers)
        self._asked = _Asked(entry, taken_s, ages, self._beyond * (not self.terms.quantity), {})
        self._send(list(self.seats), TickEntry(self.terms.epoch, entry))
        return True

    def add_answer(self, keeper: str, answer: TickAnswer) -> SumReading | None:
        """Take a keeper's first answer for the tick. Returns the reading, if this answer completes it."""
        asked = self._asked
        if (
            not asked
            or answer.tick != asked.entry.tick
            or keeper not in self.seats
            or keeper in asked.answers
        ):
            return None
        was_open = None not in self._totals(asked)
        asked.answers[keeper] = answer.total
        totals = [total for total in self._totals(asked) if total is not None]
        if was_open or len(totals) < len(self._groups):
            return None
        units, plan = opened([self._aggregator.partial_sum(asked.entry), *totals]), self.plan
        # Two keepers that lie together open garbage, which is mostly far outside what the farms could report.
        most = TOP_LEVEL * (plan.ranges.high_kw - plan.ranges.low_kw)[asked.ages != NOT_COUNTED].sum()
        if abs(units - most / 2) > most / 2 + TOP_LEVEL * (MOST_NOISE * plan.noise_kw + 1):
            return None
        return reading_of(
            plan.ranges, plan.noise_kw, answer.tick, asked.taken_s, units, asked.ages, asked.beyond
        )

    def end_tick(self) -> None:
        """Stop waiting for the keepers, and note which of them let the tick down."""
        asked, self._asked = self._asked, None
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

    def _totals(self, asked: _Asked) -> list[int | None]:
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
