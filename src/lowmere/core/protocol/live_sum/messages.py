"""What the owner and the farms say to each other for the live sum.

    in a session       Ready                               in the farm's Hello
      once an epoch    DealPads -> PadStock -> StockTags   each farm, and again after it restarts
                       StockQuery -> StockSketch           the keepers, for each batch of stocks
                       PassedSeeds                         a keeper that a farm gave no seed
    by any relay
      every tick       TickReport                          each farm, on its own timer
                       TickTiming                          a farm whose timer needs setting
                       EntryPiece -> EntryAnswer           the keepers

Those of every tick may be lost, repeated, late or reordered. They have tags of one letter, since a byte a
tick is 0.26 MB a month.
"""

from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from lowmere.core.protocol.codec import Message, Number
from lowmere.core.secagg.live.shares import (
    EPOCH_TICKS,
    MAX_EPOCHS,
    MAX_SECTIONS,
    SLOT_BYTES,
    TAG_BYTES,
    Beyond,
    Cipher,
    Claim,
    Nonce,
    Range,
    SharedPads,
    StockName,
    Terms,
    Tick,
    Word,
)

STOCKS_PER_QUERY = 512  # so that a keeper's answer fits in one message
SHARES_PER_REPORT = 2  # for the epoch in use, and the one that is to follow it
PIECE_BYTES = 1100  # of an entry, so that a piece fits in one datagram
MAX_PIECES = 256

Epochs = Annotated[tuple[Tick, ...], Meta(max_length=MAX_EPOCHS)]


class Ready(Struct, frozen=True, array_like=True):
    """A farm's state in the live sum, all of which it loses when it restarts."""

    nonce: Nonce  # for its seat, if it is made a keeper
    stocks: Annotated[tuple[StockName, ...], Meta(max_length=2 * MAX_EPOCHS)]
    tagged: Epochs | None = None  # in which it can report. A farm that sends None is too old.


class DealPads(Message, frozen=True):
    """Asks a farm for a stock of pads."""

    terms: Terms
    range: Range


class PadStock(Message, frozen=True):
    """A farm's answer to `DealPads`."""

    epoch: Tick
    pads: SharedPads


class StockTags(Message, frozen=True):
    """The owner's receipt for a stock whose proof has passed: a tag for each tick's share."""

    epoch: Tick
    name: StockName
    number: Number
    tags: Annotated[bytes, Meta(min_length=EPOCH_TICKS * TAG_BYTES, max_length=EPOCH_TICKS * TAG_BYTES)]


class StockQuery(Message, frozen=True):
    """Asks a keeper for its part in checking the proofs of the stocks that are numbered from `first`."""

    terms: Terms
    first: Number
    challenge: Annotated[int, Meta(ge=0)]
    claims: Annotated[tuple[Claim, ...], Meta(min_length=1, max_length=STOCKS_PER_QUERY)]


class StockSketch(Message, frozen=True):
    """A keeper's answer to `StockQuery`."""

    epoch: Tick
    first: Number
    words: bytes  # its shares of the proofs, evaluated at the challenge
    passed_on: bytes  # each seed, wrapped for each other keeper of its group


class PassedSeeds(Message, frozen=True):
    """Gives a keeper its fellows' copies of seeds that it could not read, each with its stock's number."""

    epoch: Tick
    seeds: Annotated[tuple[tuple[Number, bytes], ...], Meta(max_length=2 * STOCKS_PER_QUERY)]


class Share(NamedTuple):
    """A farm's value under one stock's pad, with the replicas' share of that pad."""

    epoch: Tick
    number: Number  # of the stock
    cipher: Cipher
    words: Annotated[bytes, Meta(min_length=SLOT_BYTES, max_length=SLOT_BYTES)]
    tag: Annotated[bytes, Meta(min_length=TAG_BYTES, max_length=TAG_BYTES)]


class TickReport(Message, frozen=True, tag="r", omit_defaults=True):
    """A farm's value for one tick. With no stock or no sound reading it has no share, and is a *knock*."""

    tick: Tick
    timed_by: Annotated[int, Meta(ge=0, lt=2**16)]  # `timer_name` of the last `TickTiming` that it took
    shares: Annotated[tuple[Share, ...], Meta(max_length=SHARES_PER_REPORT)] = ()
    beyond: Beyond = 0
    is_doubted: bool = False  # Its meter seems dead; or with `beyond`, its load has no bound.
    # The digest of the edition that the farm holds, or 0: see editions/. None from a farm of 0.7.0.
    edition: Annotated[int, Meta(ge=0, lt=2**32)] | None = None


class TickTiming(Message, frozen=True, tag="t"):
    """Sets a farm's timer. A relay must not keep it for later, since it dates the next tick from now."""

    fence: int  # of the owner
    tick: Tick  # that is running
    next_ms: Annotated[int, Meta(ge=0, le=60_000)]  # until the next begins
    epochs: Epochs  # Any other that was dealt before this tick has ended.


class EntryPiece(Message, frozen=True, tag="e"):
    """One of the `count` pieces of an encoded `Entry`, which asks a keeper for its share of a tick's sum."""

    epoch: Tick
    tick: Tick
    index: Annotated[int, Meta(ge=0, lt=MAX_PIECES)]
    count: Annotated[int, Meta(ge=1, le=MAX_PIECES)]
    data: Annotated[bytes, Meta(max_length=PIECE_BYTES)]


class EntryAnswer(Message, frozen=True, tag="a"):
    """A keeper's share of a tick's sum, with its group's noise. A repeated entry gets the same answer."""

    epoch: Tick
    tick: Tick
    totals: Annotated[tuple[Word, ...], Meta(min_length=1, max_length=MAX_SECTIONS)]  # by section


def timer_name(fence: int) -> int:
    """The short name by which a report says which owner set its farm's timer."""
    return fence % 2**16


HeardReport = tuple[str, TickReport, float]  # between its site, and how long ago it reached a relay
TickToFarm = TickTiming | EntryPiece
TickFromFarm = TickReport | EntryAnswer
LiveToFarm = DealPads | StockTags | StockQuery | PassedSeeds | TickToFarm
LiveFromFarm = PadStock | StockSketch | TickFromFarm
