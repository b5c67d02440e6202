"""A farm's side of the live sum, as a pure machine. It saves nothing."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from lowmere.core.protocol.live_sum.keeping import Keeping, put_newest
from lowmere.core.protocol.live_sum.messages import (
    SHARES_PER_REPORT,
    DealPads,
    EntryPiece,
    LiveFromFarm,
    LiveToFarm,
    PadStock,
    PassedSeeds,
    Ready,
    Share,
    StockQuery,
    StockTags,
    TickReport,
    TickTiming,
    timer_name,
)
from lowmere.core.protocol.live_sum.reporter import Reporter
from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.live.shares import MAX_EPOCHS, SLOT_BYTES, TAG_BYTES, PadShares
from lowmere.core.secagg.live.values import (
    NOISE_WORDS,
    TICK_S,
    Quantity,
    Ranges,
    ages_at,
    is_summable,
    level_of,
    noise_units,
    reading_of,
    summable_ages,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import Keyring
from lowmere.core.secagg.proof import warm_up_proofs


@dataclass
class CarriedStock:
    """A stock, with the replicas' share of it. It can be used once the owner has tagged that."""

    pads: Pads
    name: int
    words: bytes
    receipt: StockTags | None = None

    def share(self, tick: int, cipher: int) -> Share:
        """What a report holds of it."""
        assert self.receipt
        at = tick - self.pads.terms.first_tick
        words, tag = (
            self.words[at * SLOT_BYTES :][:SLOT_BYTES],
            self.receipt.tags[at * TAG_BYTES :][:TAG_BYTES],
        )
        return Share(self.receipt.epoch, self.receipt.number, cipher, words, tag)


class FarmLiveSum(Reporter):
    """Hands in stocks, reports at each tick of its own timer, and keeps when it is asked to.

    Call `due_report` once the uptime shows `report_due_s`, which any message may change.
    """

    def __init__(
        self,
        card: SignedMaskKey,
        keyring: Keyring,
        least_noise_kw: float,
        read_kw: Callable[[float], tuple[float, float] | None],
    ) -> None:
        super().__init__(card, keyring, least_noise_kw, read_kw)
        self.keeping = Keeping(self.new_keeper, self._random_bytes)
        self.last_report: TickReport | None = None  # A retry must repeat it, since its pads are spent.
        self.stocks: dict[int, CarriedStock] = {}  # by epoch, oldest first
        self._timing: TickTiming | None = None  # the last that it took
        self._next_tick, self._next_s = 0, math.inf
        self._must_repeat = False  # Its last report may have been lost with a session.

    @property
    def report_due_s(self) -> float:
        """The uptime of its next report. It has none until an owner has set its timer."""
        return self._next_s

    @property
    def tagged(self) -> tuple[int, ...]:
        """The epochs in which it can report."""
        return tuple(epoch for epoch, stock in self.stocks.items() if stock.receipt)

    def ready(self) -> Ready:
        """What it tells an owner on connecting. Call it for nothing else."""
        self._must_repeat = True
        names = tuple(stock.name for stock in self.stocks.values())
        return Ready(self.keeping.nonce, names, self.tagged)

    def received(self, uptime_s: float, message: LiveToFarm) -> LiveFromFarm | None:
        """The reply, if there is one. Raises Refusal for a message that is impossible or too revealing."""
        match message:
            case TickTiming():
                return self._set_timer(uptime_s, message)
            case EntryPiece():
                return self.keeping.take_piece(message)
            case DealPads():
                pads, shared = self.new_stock(message.terms, message.range)
                put_newest(
                    self.stocks,
                    message.terms.epoch,
                    CarriedStock(pads, shared.name, shared.masked),
                    MAX_EPOCHS,
                )
                return PadStock(message.terms.epoch, shared)
            case StockTags():
                return self._take_tags(uptime_s, message)
            case StockQuery():
                return self.keeping.sketch(message)
            case PassedSeeds():
                self.keeping.take_seeds(message)
                return None

    def due_report(self, uptime_s: float) -> TickReport | None:
        """A report that is due, if any is. After a pause it reports only for the tick that is running."""
        if uptime_s < self._next_s:
            return None
        missed = int((uptime_s - self._next_s) // TICK_S)
        self._next_tick, self._next_s = self._next_tick + missed + 1, self._next_s + (missed + 1) * TICK_S
        return self._report(uptime_s, self._next_tick - 1)

    def _set_timer(self, uptime_s: float, timing: TickTiming) -> TickReport | None:
        """A timing that was delayed can only make its samples later than the owner takes them to be."""
        if (last := self._timing) and timing.fence == last.fence and timing.tick < last.tick:
            return None
        self._timing, must_repeat, self._must_repeat = timing, self._must_repeat, False
        self._end_epochs(timing)
        self._next_tick, self._next_s = timing.tick + 1, uptime_s + timing.next_ms / 1000
        reported = self.last_report.tick if self.last_report else None
        if reported == timing.tick + 1:
            self._next_tick, self._next_s = self._next_tick + 1, self._next_s + TICK_S
        elif reported != timing.tick:
            return self._report(uptime_s, timing.tick)
        return self.last_report if must_repeat else None

    def _end_epochs(self, timing: TickTiming) -> None:
        """A timing may be older than a deal, so it ends only the epochs that its owner must have known of."""
        for terms in [stock.pads.terms for stock in self.stocks.values()]:
            is_known = terms.fence < timing.fence or (
                terms.fence == timing.fence and terms.first_tick <= timing.tick
            )
            if is_known and terms.epoch not in timing.epochs:
                del self.stocks[terms.epoch]
                self.keeping.epochs.pop(terms.epoch, None)

    def _take_tags(self, uptime_s: float, receipt: StockTags) -> TickReport | None:
        """If a timing has overtaken the tags, it reports again for the running tick, with the new stock."""
        stock = self.stocks.get(receipt.epoch)
        if not stock or stock.name != receipt.name or stock.receipt:
            return None
        stock.receipt, last = receipt, self.last_report
        if last and last.tick == self._next_tick - 1 and stock.pads.can_report(last.tick):
            return self._report(uptime_s, last.tick, last.shares)
        return None

    def _report(self, uptime_s: float, tick: int, earlier: tuple[Share, ...] = ()) -> TickReport:
        """An earlier owner may number ticks otherwise, so its timing spends no pad of a later one's epoch."""
        timing = self._timing
        assert timing
        usable = [
            each for each in self.stocks.values() if each.receipt and each.pads.terms.fence <= timing.fence
        ]
        stocks = sorted(usable, key=lambda stock: stock.pads.terms.epoch in timing.epochs)[
            -SHARES_PER_REPORT:
        ]
        ciphers, beyond, is_doubted = self.mask(uptime_s, tick, (stock.pads for stock in stocks))
        shares = (
            *earlier,
            *(stock.share(tick, ciphers[stock.pads]) for stock in stocks if stock.pads in ciphers),
        )
        self.last_report = TickReport(
            tick, timer_name(timing.fence), shares[-SHARES_PER_REPORT:], beyond, is_doubted
        )
        return self.last_report

    def _random_bytes(self, count: int) -> bytes:
        return self.entropy(count)


def warm_up_live_sum() -> None:
    """Compile all that the live sum needs, or load it from the cache, so that no tick waits for that."""
    warm_up_proofs()
    nothing = np.zeros(0, np.int64)
    PadShares(0, 0).total(nothing, nothing, nothing)
    level_of(0.0, 0, 1, 0.0), is_summable(0, 0)
    noise_units(np.zeros(NOISE_WORDS, np.int64), 0.0)
    ages = summable_ages(ages_at(0, nothing), nothing)
    reading_of(Ranges(Quantity.DRAW, nothing, nothing), 0.0, 0, 0.0, 0, ages, np.zeros((3, 0), bool))
