"""The last release's messages of the live sum. Their bytes must not change.

owner and farm    Deal -> Stock         once an epoch
                  Poll -> Report        every tick; a farm that promised a report gets no poll
                  TickEntry -> TickAnswer
owner and relay   HoldStocks -> HeldStocks, SketchStocks -> StockSketches
                  Reports, AddTick -> TickSum
"""

from typing import Annotated, NamedTuple

from msgspec import Meta

from lowmere.core.protocol.codec import Message
from lowmere.core.secagg.live.shares import (
    MAX_EPOCHS,
    MAX_SECTIONS,
    Beyond,
    Cipher,
    Entry,
    Range,
    SharedPads,
    StockName,
    Terms,
    Tick,
    Word,
)


class Deal(Message, frozen=True):
    """Asks a farm for a stock of pads."""

    terms: Terms
    range: Range


class Stock(Message, frozen=True):
    """A farm's answer to `Deal`."""

    epoch: Tick
    pads: SharedPads


class Poll(Message, frozen=True, tag="P"):
    """Asks a farm for its present value, under its stock for each of these epochs. Any other has ended."""

    tick: Tick
    epochs: Annotated[tuple[Tick, ...], Meta(max_length=MAX_EPOCHS)]


class Report(Message, frozen=True, tag="R", omit_defaults=True):
    """A farm's value for one tick. With no sound reading it has no cipher."""

    tick: Tick
    ciphers: Annotated[dict[StockName, Cipher], Meta(max_length=MAX_EPOCHS)]
    beyond: Beyond
    repeats: bool = False  # It will send the next tick's report unasked.
    is_doubted: bool = False  # Its meter seems dead; or with `beyond`, its load has no bound.


class TickEntry(Message, frozen=True, tag="E"):
    """Asks a keeper for its share of one tick's sum."""

    epoch: Tick
    entry: Entry


class TickAnswer(Message, frozen=True, tag="A"):
    """A keeper's answer to `TickEntry`: its share, with its group's noise."""

    tick: Tick
    total: Word  # of section 0, the farms that are on no branch
    branches: Annotated[tuple[Word, ...], Meta(max_length=MAX_SECTIONS)] = ()  # of the other sections

    @property
    def totals(self) -> tuple[int, ...]:
        """By section, up to the highest that the entry has."""
        return self.total, *self.branches


class HoldStocks(Message, frozen=True):
    """Hold stocks for these epochs, and drop those of any other."""

    number: int  # rises with each change
    epochs: tuple[Terms, ...]


class HeldStocks(Message, frozen=True):
    """Farms' stocks, less the masked words, which the relay holds."""

    stocks: list[tuple[str, Stock]]


class Numbered(NamedTuple):
    """One of a relay's stocks, with what the owner knows of it."""

    number: int
    site_id: str
    name: int
    range: Range
    section: int


class SketchStocks(Message, frozen=True):
    """Asks for the sketches of the relay's stocks in the batch that is numbered from `first`."""

    epoch: int
    first: int
    challenge: int
    stocks: list[Numbered]


class StockSketches(Message, frozen=True):
    """A relay's answer to `SketchStocks`."""

    epoch: int
    first: int
    sketches: bytes  # stock x OWN_WORDS


class Reports(Message, frozen=True):
    """Farms' reports, in the order that they came."""

    reports: list[tuple[str, Report]]


class AddTick(Message, frozen=True):
    """Asks for the total of those of an entry's reports whose stocks the relay holds."""

    epoch: int
    entry: Entry


class TickSum(Message, frozen=True):
    """A relay's answer to `AddTick`. The keepers' shares still hide it."""

    epoch: int
    tick: int
    totals: list[int]  # by section, up to the highest that it holds


PolledToFarm = Deal | Poll | TickEntry
PolledFromFarm = Stock | Report | TickAnswer
PolledToRelay = HoldStocks | SketchStocks | AddTick
PolledFromRelay = HeldStocks | StockSketches | Reports | TickSum
