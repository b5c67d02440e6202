"""A farm's side of the polled live sum."""

import math
from collections.abc import Callable

from lowmere.core.protocol.live_sum.keeping import Keeping, put_newest
from lowmere.core.protocol.live_sum.polled.messages import (
    Deal,
    Poll,
    PolledFromFarm,
    PolledToFarm,
    Report,
    Stock,
    TickAnswer,
    TickEntry,
)
from lowmere.core.protocol.live_sum.reporter import Reporter
from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.live.shares import MAX_EPOCHS
from lowmere.core.secagg.live.values import TICK_S

# Reports that a farm may send unasked after a poll. With their acks, polls at every tick cost 38 MB a month.
MOST_REPEATS = 30


class PolledFarm:
    """Hands in stocks, and answers polls."""

    def __init__(self, reporter: Reporter, keeping: Keeping) -> None:
        self._reporter, self._keeping = reporter, keeping
        # Whether it has a fresh signal at an uptime. Otherwise only polls show the owner to be alive.
        self.is_signalled: Callable[[float], bool] = lambda uptime_s: False
        self.due_s = math.inf  # the uptime of the report that it has promised
        self.stocks: dict[int, tuple[int, Pads]] = {}  # by epoch, with their names
        self._polled = self._repeats = 0  # the last poll's tick, and the reports since

    def ready(self) -> list[int]:
        """Its stocks' names, for a new owner. A promise that it made to the last one ends."""
        self.due_s = math.inf
        return [name for name, _ in self.stocks.values()]

    def received(self, uptime_s: float, message: PolledToFarm) -> PolledFromFarm | None:
        """The reply, if there is one. Raises Refusal."""
        match message:
            case Poll():
                for epoch in self.stocks.keys() - message.epochs:
                    del self.stocks[epoch]
                    self._keeping.epochs.pop(epoch, None)
                self._polled, self._repeats, self.due_s = message.tick, 0, uptime_s
                return self._report(uptime_s, message.tick)
            case Deal():
                pads, shared = self._reporter.new_stock(message.terms, message.range)
                put_newest(self.stocks, message.terms.epoch, (shared.name, pads), MAX_EPOCHS)
                return Stock(message.terms.epoch, shared)
            case TickEntry() if kept := self._keeping.epochs.get(message.epoch):
                total, *others = kept.keeper.answer(message.entry)
                return TickAnswer(message.entry.tick, total, tuple(others))
        return None

    def due_report(self, uptime_s: float) -> Report | None:
        """The report that it has promised, once that is due."""
        if uptime_s < self.due_s:
            return None
        self._repeats += 1
        return self._report(uptime_s, self._polled + self._repeats)

    def _report(self, uptime_s: float, tick: int) -> Report:
        repeats = bool(self.stocks) and self._repeats < MOST_REPEATS and self.is_signalled(uptime_s)
        self.due_s = self.due_s + TICK_S if repeats else math.inf
        masked = self._reporter.mask(uptime_s, tick, (pads for _, pads in self.stocks.values()))
        ciphers = {
            name: masked.ciphers[pads] for name, pads in self.stocks.values() if pads in masked.ciphers
        }
        return Report(tick, ciphers, masked.beyond, repeats, masked.is_doubted)
