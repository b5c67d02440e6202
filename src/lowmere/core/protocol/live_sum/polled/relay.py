"""A relay's part in the polled live sum: it holds its farms' stocks, and adds up their shares."""

from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from lowmere.core.protocol.live_sum.polled.messages import (
    AddTick,
    HeldStocks,
    HoldStocks,
    PolledFromRelay,
    PolledToRelay,
    Report,
    Reports,
    SketchStocks,
    Stock,
    StockSketches,
    TickSum,
)
from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.live.aggregator import fits
from lowmere.core.secagg.live.shares import (
    SHAPE,
    STOCKS_PER_FARM,
    Entry,
    PadShares,
    Range,
    SharedPads,
    Terms,
    binding,
)
from lowmere.core.secagg.proof import Challenge


class PolledRelay:
    """Holds the stocks of the farms that are connected to one relay, for one owner."""

    def __init__(self) -> None:
        self._epochs: dict[int, Aggregator] = {}
        self._epochs_number = 0
        self._stocks: list[tuple[str, Stock]] = []
        self._reports: list[tuple[str, Report]] = []
        self._answers: list[PolledFromRelay] = []

    def from_farm(self, site_id: str, message: Stock | Report) -> None:
        """Take a farm's message."""
        if isinstance(message, Report):
            self._reports.append((site_id, message))
        elif (epoch := self._epochs.get(message.epoch)) and (held := epoch.hold(site_id, message.pads)):
            self._stocks.append((site_id, Stock(message.epoch, replace(held, masked=b""))))

    def from_owner(self, message: PolledToRelay) -> None:
        """Take the owner's message. One that is repeated or overtaken changes nothing."""
        match message:
            case AddTick() if epoch := self._epochs.get(message.epoch):
                totals = epoch.partial_sums(message.entry)
                self._answers.append(TickSum(message.epoch, message.entry.tick, totals))
            case SketchStocks() if epoch := self._epochs.get(message.epoch):
                if sketches := epoch.sketch(message.stocks, message.challenge):
                    self._answers.append(StockSketches(message.epoch, message.first, sketches))
            case HoldStocks() if message.number > self._epochs_number:
                held, self._epochs_number = self._epochs, message.number
                self._epochs = {
                    each.epoch: held.get(each.epoch) or Aggregator(each) for each in message.epochs
                }

    def outbox(self) -> list[PolledFromRelay]:
        """What to send the owner. What farms have said since the last call is in one batch of each kind."""
        batches: tuple[PolledFromRelay, ...] = HeldStocks(self._stocks), Reports(self._reports)
        sends = [*compress(batches, (self._stocks, self._reports)), *self._answers]
        self._stocks, self._reports, self._answers = [], [], []
        return sends


class Aggregator:
    """One relay's shares of an epoch's stocks. None is ever replaced."""

    def __init__(self, terms: Terms) -> None:
        self._terms, self._digest = terms, terms.digest()
        self._held: dict[str, dict[int, SharedPads | None]] = {}  # by farm and name; None once it is numbered
        self._shares = PadShares(terms.first_tick, 1)
        self._rows = np.zeros(0, np.int64)  # by the stock's number: its place in `_shares`, or -1
        self._sections = np.zeros(0, np.int64)  # by that place

    def hold(self, site_id: str, pads: SharedPads) -> SharedPads | None:
        """Keep a stock of the right size. Returns the farm's first of that name, until it is numbered."""
        if not fits(self._terms, pads):
            return None
        held = self._held.setdefault(site_id, {})
        return held.setdefault(pads.name, pads) if len(held) < STOCKS_PER_FARM else held.get(pads.name)

    def sketch(self, stocks: Sequence[tuple[int, str, int, Range, int]], challenge: int) -> bytes:
        """OWN_WORDS for each stock, given as number, farm, name, range and section; none if asked twice."""
        at, first, sketches = Challenge(SHAPE, challenge), len(self._sections), []
        self._shares.reserve(first + len(stocks))
        for row, (_, site_id, name, range, _) in enumerate(stocks, first):
            if not (pads := self._held.get(site_id, {}).get(name)):
                return b""
            self._held[site_id][name] = None
            self._shares.put(row, np.frombuffer(pads.masked, WORD), range)
            sketches.append(at.own_sketch(pads.masked, binding(self._digest, site_id, range) + pads.seals))
        numbers, *_, sections = zip(*stocks, strict=True)
        self._rows = np.pad(self._rows, (0, max(max(numbers) + 1 - len(self._rows), 0)), constant_values=-1)
        self._rows[list(numbers)] = first + np.arange(len(stocks))
        self._sections = np.append(self._sections, sections)
        return b"".join(sketches)

    def partial_sums(self, entry: Entry) -> list[int]:
        """By section, its share of the sum of those of the entry's stocks that it holds."""
        numbers, ages, ciphers = entry.reports()
        rows = np.append(self._rows, -1)[numbers.clip(max=len(self._rows))]
        sections = np.append(self._sections, -1)[rows]
        members = (sections == section for section in range(sections.max(initial=-1) + 1))
        return [self._shares.total(rows[each], entry.tick - ages[each], ciphers[each]) for each in members]
