"""One epoch of the live sum at the owner: it tags stocks that pass, and sums the reports that use them."""

import secrets
from collections.abc import Container, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from lowmere.core.protocol.live_sum.keepers import Keepers
from lowmere.core.protocol.live_sum.messages import (
    PIECE_BYTES,
    DealPads,
    EntryPiece,
    HeardReport,
    Ready,
    StockSketch,
    StockTags,
)
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.stocks import DealQueue, Passed, Send, StockChecks
from lowmere.core.secagg.live.aggregator import Offer, fits, opened
from lowmere.core.secagg.live.shares import (
    BEYOND,
    JUST_BEYOND,
    SLOT_BYTES,
    Entry,
    SharedPads,
    Terms,
    carried_total,
)
from lowmere.core.secagg.live.tags import KEY_BYTES, Tagger
from lowmere.core.secagg.live.values import (
    LATE_TICKS,
    MOST_NOISE,
    NOT_COUNTED,
    TOP_LEVEL,
    SumReading,
    ages_at,
    reading_of,
    summable_ages,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey

Ages = NDArray[np.uint8]
_BEYOND, _IS_DOUBTED = np.divmod(np.arange(2 * BEYOND + 2), 2)
_FLAGS = np.array([_BEYOND > 0, _IS_DOUBTED > 0, _BEYOND > JUST_BEYOND])  # by mark


class LastReports:
    """Each farm's last report in one epoch, by its place in the roster."""

    def __init__(self, count: int) -> None:
        self.ticks, self.numbers = np.full((2, count), -1, np.int64)
        self.ciphers = np.zeros(count, np.int64)
        self.words = bytearray(count * SLOT_BYTES)
        self.marks = np.zeros(count, np.uint8)  # twice `beyond`, plus `is_doubted`
        # One element of a view costs a third of an array's.
        self.cells = [each.data for each in (self.ticks, self.numbers, self.ciphers, self.marks)]

    def flags(self) -> NDArray[np.bool_]:
        """A copy of the marks, as for `reading_of`."""
        flags: NDArray[np.bool_] = _FLAGS.take(self.marks, axis=1)
        return flags


class Asked(NamedTuple):
    """A tick that the keepers have been asked to total."""

    entry: Entry
    taken_s: float
    ages: Ages
    flags: NDArray[np.bool_]
    own_totals: list[int]  # the replicas' share, by section


class Epoch:
    """Takes stocks at any time. With another owner's `key` it only sums, since the batches are unknown."""

    def __init__(self, terms: Terms, plan: SumPlan, send: Send, key: bytes | None = None) -> None:
        self.terms, self.plan, self._send = terms, plan, send
        self.is_inherited = self.is_stored = key is not None  # No tick is asked before its record is stored.
        self.tagger = Tagger(key or secrets.token_bytes(KEY_BYTES))
        self.keepers, self.queue, self.checks = Keepers(terms), DealQueue(), StockChecks(terms, send)
        self.stocked: set[str] = set()  # the farms that have a stock that has passed
        self._places = {site_id: place for place, site_id in enumerate(plan.site_ids)}
        self._tags: dict[int, bytes] = {}  # by number, until the stock has passed
        self._receipts: dict[str, StockTags] = {}  # until the farm has reported with them
        self._last, self._spans_kw = LastReports(len(plan.site_ids)), plan.ranges.high_kw - plan.ranges.low_kw
        self._asked: Asked | None = None  # in this tick

    # Stocks.

    def greet(self, site_id: str, ready: Ready) -> None:
        """Queue a farm for a deal if it has no stock, and send it whatever else it lacks."""
        self.queue.remove(site_id)
        if self.is_inherited:
            has_stock = self.terms.epoch in (ready.tagged or ())
        else:
            has_stock = not self.checks.names.get(site_id, set()).isdisjoint(ready.stocks)
        if site_id in self._places and not has_stock and self.checks.may_add(site_id):
            self.queue.undealt[site_id] = None
        if (receipt := self._receipts.get(site_id)) and receipt.name in ready.stocks:
            self._send([site_id], receipt)
        if (seat := self.keepers.seats.get(site_id)) and seat.nonce == ready.nonce:
            self.checks.greet_keeper(site_id)

    def put_off(self, site_id: str) -> None:
        """Queue a silent farm for a deal once it reports."""
        if site_id in self._places:
            self.queue.put_off.add(site_id)

    def send_deals(self, now_s: float, most: int) -> int:
        """Ask at most so many of the queued farms for a stock. Returns how many it asked."""
        site_ids = self.queue.take(now_s, most)
        for site_id in site_ids:
            self._send([site_id], DealPads(self.terms, self.plan.range_at(self._places[site_id])))
        return len(site_ids)

    def add_stock(self, now_s: float, card: SignedMaskKey, pads: SharedPads) -> None:
        """Take a stock for the next batch, if it has the right size.

        It is tagged at once, since tagging a whole batch would hold up ticks and rounds.
        """
        if self.is_inherited or not fits(self.terms, pads):
            return
        if (number := self._offer(now_s, card, pads)) is not None:
            place = self._places[card.site_id]
            self._tags[number] = self.tagger.of_stock(place, number, self.terms.first_tick, pads.masked)

    def check_batch(self) -> None:
        """Have the stocks that are waiting checked. Of each, it keeps only a sketch and the tags."""
        self.checks.begin_batch()

    def add_sketch(self, keeper: str, sketch: StockSketch) -> None:
        """Take a keeper's sketch of a batch."""
        self._note_passed(self.checks.add_sketch(keeper, sketch))

    def awaits_tags(self, site_id: str, tick: int) -> bool:
        """Whether a farm's tags may be on their way in the epoch's first tick. It then reports again."""
        return tick == self.terms.first_tick and site_id in self._receipts

    def _offer(self, now_s: float, card: SignedMaskKey, pads: SharedPads) -> int | None:
        """Returns the stock's number, if it is taken."""
        self.queue.came(now_s, card.site_id)
        number = None
        if (place := self._places.get(card.site_id)) is not None:
            offer = Offer(card, self.plan.range_at(place), pads, self.plan.section_at(place))
            number = self.checks.add(now_s, offer, are_more_to_ask=bool(self.queue.undealt))
        if self.checks.offers and (self.queue.is_empty or now_s >= self.checks.due_s):
            self.check_batch()
        return number

    def _note_passed(self, passed: Passed) -> None:
        for number, (card, _, pads, *_) in passed:
            receipt = StockTags(self.terms.epoch, pads.name, number, self._tags.pop(number))
            self._send([card.site_id], receipt)
            self.stocked.add(card.site_id)
            if number >= self._receipts.get(card.site_id, receipt).number:
                self._receipts[card.site_id] = receipt

    # Ticks.

    def add_reports(self, reports: Iterable[HeardReport]) -> None:
        """Keep each report as its farm's last, if it is news and has our tag. Its tick must have begun."""
        name, places, accepts = self.terms.epoch, self._places, self.tagger.accepts
        (ticks, numbers, ciphers, marks), all_words = self._last.cells, self._last.words
        for site_id, report, _ in reports:
            for epoch, number, cipher, words, tag in report.shares:
                if epoch != name or (place := places.get(site_id)) is None:
                    continue
                tick, last = report.tick, ticks[place]
                # An older stock waits for a newer one's silence.
                is_news = tick > (last + LATE_TICKS if number < numbers[place] else last)
                if not (is_news and accepts(place, number, tick, words, tag)):
                    continue
                ticks[place], numbers[place], ciphers[place] = tick, number, cipher
                marks[place], start = 2 * report.beyond + report.is_doubted, place * SLOT_BYTES
                all_words[start : start + SLOT_BYTES] = words
                if last < 0:
                    self.stocked.add(site_id)
                if site_id in self._receipts and self._receipts[site_id].number == number:
                    del self._receipts[site_id]

    def ages(self, tick: int) -> Ages:
        """The age of each farm's last report."""
        ages: Ages = ages_at(tick, self._last.ticks)
        return ages

    def can_sum_every_section(self, tick: int) -> bool:
        """Whether no section would be left out for too few fresh reports."""
        ages = self.ages(tick)
        return np.array_equal(summable_ages(ages, self.plan.ranges.sections), ages)

    def would_gain_a_section(self, tick: int, awaited: Iterable[str]) -> bool:
        """Whether these farms' reports would let a section be summed that can't be without them."""
        if not len(sections := self.plan.ranges.sections):
            return False
        hoped = (ages := self.ages(tick)).copy()
        hoped[[self._places[each] for each in awaited if each in self._places]] = 0
        summed, could_be = (set(sections[summable_ages(each, sections) == 0]) for each in (ages, hoped))
        return not could_be <= summed

    def ask(self, tick: int, taken_s: float) -> bool:
        """Ask the keepers to total the farms' last reports. False if too few are fresh."""
        ranges, last = self.plan.ranges, self._last
        ages = summable_ages(self.ages(tick), ranges.sections)
        (counted,) = (ages != NOT_COUNTED).nonzero()
        if not (self.is_stored and len(counted)):
            return False
        by_section = [counted]
        if len(ranges.sections):
            by_section = [counted[ranges.sections[counted] == at] for at in range(ranges.section_count)]
        own = [carried_total(last.words, self._spans_kw, last.ciphers, each) for each in by_section]
        self._asked = Asked(
            Entry.of(tick, last.numbers, ages, last.ciphers), taken_s, ages, last.flags(), own
        )
        self.send_entry()
        return True

    @property
    def is_totalling(self) -> bool:
        """Whether a tick has been put to the keepers, and its sum is yet to come."""
        return bool(self._asked and not self.keepers.totals())

    def send_entry(self) -> None:
        """Send this tick's entry to the keepers that have not answered it."""
        assert self._asked
        data, tick = msgpack.encode(self._asked.entry), self._asked.entry.tick
        starts, silent = range(0, len(data), PIECE_BYTES), self.keepers.silent()
        for index, start in enumerate(starts if silent else ()):
            self._send(
                silent,
                EntryPiece(self.terms.epoch, tick, index, len(starts), data[start : start + PIECE_BYTES]),
            )

    def add_answer(self, keeper: str, tick: int, totals: tuple[int, ...]) -> SumReading | None:
        """Take a keeper's answer. Returns the tick's reading, if this completes it."""
        if not (asked := self._asked) or tick != asked.entry.tick:
            return None
        was_totalling = self.is_totalling
        self.keepers.add_answer(keeper, totals)
        if was_totalling and (agreed := self.keepers.totals()):
            return self._reading(asked, [asked.own_totals, *agreed])
        return None

    def end_tick(self, connected: Container[str], is_congested: bool) -> None:
        """Stop waiting for the keepers. One with no session is not blamed for a sketch that it owes.

        Nor is any while farms wait to be dealt to: the link may be full, and a new deal would keep it so.
        """
        blamed, asked = () if self.queue.undealt or is_congested else connected, bool(self._asked)
        self.keepers.end_tick(asked, [each for each in self.checks.behind() if each in blamed], is_congested)
        self.checks.end_tick()
        self._asked = None

    def _reading(self, asked: Asked, parts: list[Sequence[int]]) -> SumReading | None:
        ranges, noise_kw = self.plan.ranges, self.plan.noise_kw
        units = [opened(part[at] for part in parts if at < len(part)) for at in range(ranges.section_count)]
        # Two keepers that lie together open garbage, which is mostly far outside what the farms could report.
        spans_kw, slack_kw = self._spans_kw * (asked.ages != NOT_COUNTED), MOST_NOISE * noise_kw + 1
        most_kw = np.bincount(ranges.sections, spans_kw) if len(ranges.sections) else [spans_kw.sum()]
        if not all(
            -slack_kw <= a / TOP_LEVEL <= float(b) + slack_kw for a, b in zip(units, most_kw, strict=True)
        ):
            return None
        return reading_of(ranges, noise_kw, asked.entry.tick, asked.taken_s, units, asked.ages, asked.flags)
