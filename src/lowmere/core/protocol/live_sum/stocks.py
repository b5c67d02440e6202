"""One epoch's stocks at the owner: which farms to ask for one, and the check of each one's proof."""

import math
import secrets
from collections.abc import Callable
from itertools import islice

import numpy as np

from lowmere.core.protocol.live_sum.messages import (
    STOCKS_PER_QUERY,
    LiveToFarm,
    PassedSeeds,
    StockQuery,
    StockSketch,
)
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.live.aggregator import Batch, Offer
from lowmere.core.secagg.live.shares import STOCKS_PER_FARM, Terms

BATCH_WAIT_S = 1.0  # from a batch's first stock, for those of the other farms that were dealt to
# While farms still wait to be asked, later batches wait this long. A batch of one costs more than its stock.
SLOW_BATCH_WAIT_S = 10.0
# With no stock asked for or handed in for so long, the rest are no longer awaited. That doubles, up to the
# second figure, whenever one of those comes after all.
STALLED_S, LONGEST_STALL_S = 5.0, 40.0

Send = Callable[[list[str], LiveToFarm], None]
Passed = list[tuple[int, Offer]]  # stocks whose proofs have just passed, each after its number


class DealQueue:
    """The farms with sessions that have yet to hand in a stock."""

    def __init__(self) -> None:
        self.undealt: dict[str, None] = {}  # that are yet to be asked, in order
        self.put_off: set[str] = (
            set()
        )  # Silent farms would block the queue, so they join it when they report.
        self.busy_tick = 0  # the last that began while a farm was waiting to be asked
        self._dealt: set[str] = set()  # whose stocks are awaited
        self._progress_s = -math.inf  # when one of those was last asked for, or came
        self._given_up: set[str] = set()
        self._stalled_s = STALLED_S

    def take(self, now_s: float, most: int) -> list[str]:
        """At most so many farms to ask now."""
        site_ids = list(islice(self.undealt, most))
        for site_id in site_ids:
            del self.undealt[site_id]
            self._dealt.add(site_id)
            self._progress_s = now_s
        return site_ids

    def awaited(self, now_s: float) -> set[str]:
        """The farms whose stocks are still expected."""
        if now_s - self._progress_s >= self._stalled_s:
            self._given_up |= self._dealt
            self._dealt.clear()
        return self._dealt

    @property
    def is_empty(self) -> bool:
        """Whether no more stocks are to come."""
        return not (self._dealt or self.undealt)

    def came(self, now_s: float, site_id: str) -> None:
        """Note a farm's stock."""
        if site_id in self._dealt:
            self._dealt.remove(site_id)
            self._progress_s = now_s
        elif site_id in self._given_up:
            self._given_up.remove(site_id)
            self._stalled_s = min(2 * self._stalled_s, LONGEST_STALL_S)

    def reported(self, site_id: str) -> None:
        """Note a farm's report."""
        if site_id in self.put_off:
            self.put_off.remove(site_id)
            self.undealt[site_id] = None

    def remove(self, site_id: str) -> None:
        """Expect no stock from a farm."""
        self.undealt.pop(site_id, None)
        self.put_off.discard(site_id)
        self._dealt.discard(site_id)


class StockChecks:
    """Numbers stocks as they come, and has the keepers check them in batches."""

    def __init__(self, terms: Terms, send: Send) -> None:
        self._terms, self._send = terms, send
        self._keepers = [seat.card.site_id for group in terms.groups for seat in group]
        self.due_s = math.inf  # of the next batch
        self.offers: list[Offer] = []  # for that
        self.names: dict[str, set[int]] = {}  # of each farm's stocks
        self._count = 0  # of the stocks that have been numbered
        self._batches: dict[int, Batch] = {}
        self._seeds_sent: dict[tuple[str, int], int] = {}  # how many, by keeper and batch
        self._queried: list[Batch] = []  # and not yet overdue
        self._overdue: list[Batch] = []

    def may_add(self, site_id: str) -> bool:
        """Whether a farm may have another stock."""
        return len(self.names.get(site_id, ())) < STOCKS_PER_FARM

    def add(self, now_s: float, offer: Offer, *, are_more_to_ask: bool = False) -> int | None:
        """Take a new stock for the next batch, if its farm may have another. If so, returns its number."""
        site_id, number = offer.card.site_id, None
        if self.may_add(site_id) and offer.pads.name not in self.names.setdefault(site_id, set()):
            self.names[site_id].add(offer.pads.name)
            number = self._count + len(self.offers)
            self.offers.append(offer)
            wait_s = SLOW_BATCH_WAIT_S if are_more_to_ask and self._count >= MIN_SUM else BATCH_WAIT_S
            self.due_s = min(self.due_s, now_s + wait_s)
        if len(self.offers) == STOCKS_PER_QUERY:
            self.due_s = now_s
        return number

    def begin_batch(self) -> None:
        """Ask the keepers to sketch the waiting stocks, at a challenge that no farm could foresee."""
        batch = Batch(self._terms, self._count, self.offers, secrets.randbits(62))
        self._batches[batch.first], self._count = batch, self._count + len(self.offers)
        self.offers, self.due_s = [], math.inf
        self._queried.append(batch)
        for keeper in self._keepers:
            self._query(keeper, batch)

    def greet_keeper(self, keeper: str) -> None:
        """Send a keeper that has a new session all that it may have missed."""
        for batch in self._batches.values():
            self._seeds_sent.pop((keeper, batch.first), None)
            self._query(keeper, batch)
            self._pass_seeds(keeper, batch)

    def add_sketch(self, keeper: str, sketch: StockSketch) -> Passed:
        """Take a keeper's first sketch of a batch, if it was asked for and has the right size."""
        if keeper not in self._keepers or not (batch := self._batches.get(sketch.first)):
            return []
        had_passed = batch.passed.copy()
        batch.add(keeper, sketch.words, sketch.passed_on)
        for each in self._keepers:
            self._pass_seeds(each, batch)
        passed = np.flatnonzero(batch.passed & ~had_passed).tolist()
        return [(batch.first + at, batch.offers[at]) for at in passed]

    def behind(self) -> set[str]:
        """The keepers that have owed a sketch since before this tick, when most had sent theirs."""
        return {keeper for batch in self._overdue for keeper in self._keepers if not batch.has_heard(keeper)}

    def end_tick(self) -> None:
        """Take the sketches that are still owed to be overdue. If most are, it is the way that is slow."""
        batches, self._queried, self._overdue = self._overdue + self._queried, [], []
        for batch in batches:
            if owed := sum(not batch.has_heard(keeper) for keeper in self._keepers):
                (self._overdue if 2 * owed < len(self._keepers) else self._queried).append(batch)

    def _query(self, keeper: str, batch: Batch) -> None:
        if not batch.has_heard(keeper):
            self._send([keeper], StockQuery(self._terms, batch.first, batch.challenge, batch.claims(keeper)))

    def _pass_seeds(self, keeper: str, batch: Batch) -> None:
        seeds = batch.seeds_for(keeper)
        if len(seeds) > self._seeds_sent.get((keeper, batch.first), 0):
            self._seeds_sent[keeper, batch.first] = len(seeds)
            self._send([keeper], PassedSeeds(self._terms.epoch, tuple(seeds)))
