"""One epoch of the polled live sum at the owner. Relays hold its stocks, and add up the replicas' share."""

import math
from collections.abc import Container, Sequence

import numpy as np

from lowmere.core.protocol.live_sum.epoch import Asked, Epoch
from lowmere.core.protocol.live_sum.messages import LiveToFarm
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.polled.messages import (
    AddTick,
    Deal,
    Numbered,
    Report,
    SketchStocks,
    StockSketches,
    TickEntry,
    TickSum,
)
from lowmere.core.protocol.live_sum.stocks import Passed, Send
from lowmere.core.protocol.relay.machine import Relays
from lowmere.core.secagg.live.shares import Entry, Range, SharedPads, Terms
from lowmere.core.secagg.live.values import NOT_COUNTED, SumReading, summable_ages
from lowmere.core.secagg.mask_keys import SignedMaskKey


class PolledEpoch(Epoch):
    """It has no tags and no record, so it ends with its owner, and a stock ends with its relay."""

    def __init__(self, terms: Terms, plan: SumPlan, send: Send, relays: Relays) -> None:
        super().__init__(terms, plan, send)
        self._relays = relays
        self._holders: dict[str, dict[int, str]] = {}  # each farm's stocks, and the relay that holds each
        self._lost: set[tuple[str, int]] = set()  # the farms and names of those whose relay is gone
        self._numbers_at: dict[str, list[int]] = {}  # by relay: those of its stocks
        self._passed: dict[tuple[str, int], int] = {}  # each stock's number, by its farm and name
        self._silent_relays: set[str] = set()  # They let the last tick down, so their stocks are left out.
        self._needed: set[str] = set()  # the relays whose partial sums this tick needs
        self._partial_sums: dict[str, Sequence[int]] = {}  # by relay

    def add_held_stock(self, now_s: float, relay: str, card: SignedMaskKey, pads: SharedPads) -> None:
        """Take a stock that this relay holds for the next batch, if its farm may have another."""
        if (card.site_id, pads.name) not in self._lost:
            self._offer(now_s, card, pads, relay)
            if pads.name in self.checks.names.get(card.site_id, ()):
                self._holders.setdefault(card.site_id, {}).setdefault(pads.name, relay)

    def check_batch(self) -> None:
        """Have the keepers and the relays sketch the stocks that are waiting."""
        batch, held = self.checks.begin_batch(), dict[str, list[Numbered]]()
        for number, (card, range, pads, section, relay) in enumerate(batch.offers, batch.first):
            held.setdefault(relay, []).append(Numbered(number, card.site_id, pads.name, range, section))
            self._numbers_at.setdefault(relay, []).append(number)
        for relay, stocks in held.items():
            self._relays.send(relay, SketchStocks(self.terms.epoch, batch.first, batch.challenge, stocks))

    def add_own_sketches(self, relay: str, answer: StockSketches) -> None:
        """Take a relay's sketches of a batch."""
        self._note_passed(
            self.checks.judge(answer.first, lambda batch: batch.add_own(relay, answer.sketches))
        )

    def forget(self, relay: str) -> list[str]:
        """Drop the stocks that a lost relay held. Returns the farms that now need another."""
        checks = self.checks
        self._last.ticks[np.isin(self._last.numbers, self._numbers_at.pop(relay, []))] = -1
        checks.offers = [offer for offer in checks.offers if offer.relay != relay]
        checks.due_s = checks.due_s if checks.offers else math.inf
        bereft = [site_id for site_id, names in self._holders.items() if [*names.values()][-1:] == [relay]]
        for site_id, names in self._holders.items():
            for name in [name for name, holder in names.items() if holder == relay]:
                del names[name]
                checks.names[site_id].remove(name)
                self._passed.pop((site_id, name), None)
                self._lost.add((site_id, name))
        self.stocked = {site_id for site_id, _ in self._passed}
        return bereft

    def add_polled_report(self, site_id: str, report: Report) -> None:
        """Keep a farm's report as its last, if it is newer and uses a stock that has passed."""
        for name, cipher in report.ciphers.items():
            if (number := self._passed.get((site_id, name))) is not None and self.terms.covers(report.tick):
                place = self._places[site_id]
                if report.tick > self._last.ticks[place]:
                    self._last.put(place, report.tick, number, cipher, report.beyond, report.is_doubted)

    def ask(self, tick: int, taken_s: float) -> bool:
        """Ask the keepers and the relays to total the farms' last reports. False if too few are fresh."""
        ages, last = self.ages(tick), self._last
        for relay in self._silent_relays:
            ages[np.isin(last.numbers, self._numbers_at.get(relay, []))] = NOT_COUNTED
        ages = summable_ages(ages, self.plan.ranges.sections)
        if (ages == NOT_COUNTED).all():
            self._silent_relays = set()  # There is no sum without them, so they are asked again.
            return False
        entry = Entry.of(tick, last.numbers, ages, last.ciphers)
        self._asked = Asked(entry, taken_s, ages, last.flags.copy(), [])
        self._needed, self._partial_sums = self._numbers_at.keys() - self._silent_relays, {}
        self._send(list(self.keepers.seats), TickEntry(self.terms.epoch, entry))
        for relay in self._numbers_at:
            self._relays.send(relay, AddTick(self.terms.epoch, entry))
        return True

    def add_partial_sum(self, relay: str, answer: TickSum) -> SumReading | None:
        """Take a relay's first answer for the tick. Returns the reading, if this completes it."""
        return self._add_part(answer.tick, lambda: self._partial_sums.setdefault(relay, answer.totals))

    def end_tick(self, connected: Container[str], is_congested: bool) -> None:
        """Stop waiting, and note which keepers and relays let the tick down."""
        if self._asked:
            self._silent_relays = self._numbers_at.keys() - self._partial_sums.keys()
        super().end_tick(connected, is_congested)

    def _deal(self, range: Range) -> LiveToFarm:
        return Deal(self.terms, range)

    def _note_passed(self, passed: Passed) -> None:
        for number, offer in passed:
            if offer.relay in self._numbers_at:
                self._passed[offer.card.site_id, offer.pads.name] = number
                self.stocked.add(offer.card.site_id)

    def _parts(self, asked: Asked) -> list[Sequence[int]]:
        totals = self.keepers.totals()
        is_whole = totals and self._needed <= self._partial_sums.keys()
        return [*totals, *self._partial_sums.values()] if is_whole else []
