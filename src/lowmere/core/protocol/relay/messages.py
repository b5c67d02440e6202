"""What a feeder's owner and a relay say to each other about the shares that the relay holds.

    each check     HoldShares   ->  HeldShares      all of each farm's answer, but for its masked words
                   AddShares    ->  PartialSum      once with the challenge; again if any farm is left out
    each epoch     HoldStocks   ->  HeldStocks
                   SketchStocks ->  StockSketches   for each batch
    each tick                       Reports
                   AddTick      ->  TickSum

The owner takes each share from the first relay that tells of it, and asks only that relay about it. So none
counts twice. A relay never replaces a share, and none moves to another, so none changes after a challenge.
"""

from typing import NamedTuple

from lowmere.core.protocol.codec import Message
from lowmere.core.protocol.live_sum.messages import Report, Stock
from lowmere.core.protocol.messages import Check, MaskedShare, Reason
from lowmere.core.secagg.live.shares import Entry, Range, Terms

Held = MaskedShare | Stock | Report  # the messages of farms that a relay does not simply pass on


class HoldShares(Message, frozen=True):
    """Hold the answers to this check, and drop those to any earlier one."""

    feeder_id: str
    check: Check


class HeldShares(Message, frozen=True):
    """Each farm, its answer less the masked words, and the reason if the relay does not hold those."""

    shares: list[tuple[str, MaskedShare, Reason | None]]


class AddShares(Message, frozen=True):
    """Asks for the total of these farms' shares; and with a challenge, for their sketches too."""

    round: int
    attempt: int
    site_ids: tuple[str, ...]
    sections: bytes  # each farm's
    challenge: int | None


class PartialSum(Message, frozen=True):
    """A relay's answer to `AddShares`. The keepers' masks still hide it."""

    round: int
    attempt: int
    farms: int  # A second question is about fewer farms than the first, so this tells the answers apart.
    total: bytes  # section x value
    sketches: bytes  # farm x OWN_WORDS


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


RoundToRelay = HoldShares | AddShares
LiveToRelay = HoldStocks | SketchStocks | AddTick
ToRelay = RoundToRelay | LiveToRelay
RoundFromRelay = HeldShares | PartialSum
LiveFromRelay = HeldStocks | StockSketches | Reports | TickSum
FromRelay = RoundFromRelay | LiveFromRelay
