"""What the owner and the farms say to each other for the live sum.

    on connecting    Ready, in the farm's Hello
    once an epoch    Deal -> Stock                    each farm, and again after it restarts
                     StockQuery -> StockSketch        the keepers, for each batch of stocks
                     PassedSeeds                      a keeper that a farm gave no seed
    every tick       Poll -> Report                   each farm; one that promised a report gets no poll
                     TickEntry -> TickAnswer          the keepers

Those of every tick have tags of one letter, since a byte a tick is 0.26 MB a month.
"""

from typing import Annotated

from msgspec import Meta, Struct

from lowmere.core.protocol.codec import Message, Number
from lowmere.core.secagg.field import P
from lowmere.core.secagg.live.shares import MAX_SECTIONS, Claim, Entry, Nonce, Range, SharedPads, Terms, Tick
from lowmere.core.secagg.live.values import TOP_LEVEL

MAX_EPOCHS = 3  # that a farm holds at once: the one in use, the next, and one that has just replaced that
# What a farm tells while its load is beyond its connection: the second if that has lately been FAR_BEYOND.
JUST_BEYOND, BEYOND = 1, 4
STOCKS_PER_QUERY = 512  # so that a keeper's answer fits in one message

StockName = Annotated[int, Meta(ge=0, lt=2**32)]
Word = Annotated[int, Meta(ge=0, lt=P)]
Cipher = Annotated[int, Meta(ge=0, le=TOP_LEVEL)]


class Ready(Struct, frozen=True, array_like=True):
    """A farm's state in the live sum, all of which it loses when it restarts."""

    nonce: Nonce  # for its seat, if it is made a keeper
    stocks: Annotated[tuple[StockName, ...], Meta(max_length=MAX_EPOCHS)]


class Deal(Message, frozen=True):
    """Asks a farm for a stock of pads."""

    terms: Terms
    range: Range


class Stock(Message, frozen=True):
    """A farm's answer to `Deal`."""

    epoch: Tick
    pads: SharedPads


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


class Poll(Message, frozen=True, tag="P"):
    """Asks a farm for its present value, under its stock for each of these epochs. Any other has ended."""

    tick: Tick
    epochs: Annotated[tuple[Tick, ...], Meta(max_length=MAX_EPOCHS)]


class Report(Message, frozen=True, tag="R", omit_defaults=True):
    """A farm's value for one tick. With no sound reading it has no cipher."""

    tick: Tick
    ciphers: Annotated[dict[StockName, Cipher], Meta(max_length=MAX_EPOCHS)]
    beyond: Annotated[int, Meta(ge=0, le=BEYOND)]  # above 0 if its load is beyond its connection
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


LiveToFarm = Deal | StockQuery | PassedSeeds | Poll | TickEntry
LiveFromFarm = Stock | StockSketch | Report | TickAnswer
