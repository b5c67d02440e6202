"""What the live sum's three roles have in common: an epoch's terms, and shares of farms' pads.

    once an epoch   a farm shares random bits b among the aggregator and three groups of keepers, modulo P,
                    and proves that they are bits. That is its stock
    every tick      it sends c = level XOR b. Each bit of the level is c + (1 - 2 c) b, which is linear in b

So whatever c is, it stands for a level in range, and each holder can work out a share of that level.
"""

import hashlib
from typing import Annotated, NamedTuple, Self

import msgspec
import numba
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from lowmere.core.secagg.field import WORD, P, Words
from lowmere.core.secagg.live.values import BITS, CARRY_TICKS, NOT_COUNTED, TOP_LEVEL, Quantity
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import MAX_NOISE_KW, Refusal
from lowmere.core.secagg.proof import Shape
from lowmere.core.secagg.ranges import MAX_CONNECTION_KW, Integers

EPOCH_TICKS = 384  # an hour, and four minutes in which to deal the next
SHAPE = Shape(EPOCH_TICKS, 2, BITS)
MAX_EPOCHS = 3  # that a farm holds at once: the one in use, the next, and one that has just replaced that
SLOT_BYTES = 4 * BITS  # of the replicas' share of one pad
TAG_BYTES = 8  # A guess can only be tried at the owner, and passes once in 2 ** 64.
SEAL_BYTES = 32
NONCE_BYTES = 16
PASSED_BYTES = 16  # one seed, as a keeper passes it on to a fellow
MAX_SECTIONS = 256
STOCKS_PER_FARM = 6  # in one epoch; it needs another after each restart
# What a farm tells while its load is beyond its connection: the second if that has lately been FAR_BEYOND.
JUST_BEYOND, BEYOND = 1, 4
_CARRIED = TOP_LEVEL + 1  # the bit that marks a carried report's cipher in an entry

Tick = Annotated[int, Meta(ge=0, lt=2**40)]
StockName = Annotated[int, Meta(ge=0, lt=2**32)]
Word = Annotated[int, Meta(ge=0, lt=P)]
Cipher = Annotated[int, Meta(ge=0, le=TOP_LEVEL)]
Beyond = Annotated[int, Meta(ge=0, le=BEYOND)]
Nonce = Annotated[bytes, Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]
_Kilowatts = Annotated[int, Meta(ge=-MAX_CONNECTION_KW, le=MAX_CONNECTION_KW)]


class Seat(NamedTuple):
    """One keeper. It draws a new nonce whenever it starts, and then keeps nothing that names the old one."""

    card: SignedMaskKey
    nonce: Nonce


class Terms(Struct, frozen=True, array_like=True):
    """One epoch. Every seed is bound to all of this."""

    fence: int  # of the owner that dealt it
    epoch: Tick  # its name in other messages
    first_tick: Tick
    quantity: Quantity
    noise_kw: Annotated[float, Meta(ge=0, le=MAX_NOISE_KW)]
    groups: tuple[tuple[Seat, ...], ...]

    def digest(self) -> bytes:
        """The SHA-256 of the terms."""
        fields = *msgspec.structs.astuple(self)[:4], float(self.noise_kw), self.groups
        return hashlib.sha256(b"lowmere live sum" + msgspec.msgpack.encode(fields)).digest()

    def covers(self, tick: int) -> bool:
        """Whether a stock has a pad for this tick."""
        return 0 <= tick - self.first_tick < EPOCH_TICKS


class Range(NamedTuple):
    """The least and the most that one farm can report."""

    low_kw: _Kilowatts
    high_kw: _Kilowatts

    @property
    def span_kw(self) -> int:
        """Its width, which is also one level's worth in the sum's units."""
        return self.high_kw - self.low_kw


class SharedPads(Struct, frozen=True, array_like=True):
    """A farm's stock of pads for one epoch, as it hands it in."""

    masked: bytes  # the aggregator's share of the pads and of their proof
    seeds: bytes  # each group's seed, wrapped for each of its keepers, in the order of the terms
    seals: bytes  # a hash of each group's seed, so that its keepers can't be given different ones

    @property
    def name(self) -> int:
        """The number by which a report names this stock. It need only differ among one farm's."""
        return int.from_bytes(self.seals[:4])


class Claim(NamedTuple):
    """One stock, as one keeper is told of it."""

    card: SignedMaskKey
    range: Range
    seal: bytes
    seed: bytes  # wrapped
    section: Annotated[int, Meta(ge=0, lt=MAX_SECTIONS)] = 0  # Each has its own total.


class Entry(Struct, frozen=True, array_like=True):
    """The reports that one tick adds up. It stands alone, so a keeper needs no earlier one."""

    tick: Tick
    stocks: bytes  # a bit for each stock, by number
    ciphers: bytes  # a byte for each of those that is set, whose top bit marks a carried report
    ages: bytes  # a byte for each carried report

    @classmethod
    def of(cls, tick: int, numbers: Integers, ages: NDArray[np.uint8], ciphers: Integers) -> Self:
        """The entry for these farms' last reports. Those whose age is NOT_COUNTED are left out."""
        (counted,) = (ages != NOT_COUNTED).nonzero()
        counted = counted[numbers[counted].argsort()]
        ages, is_in = ages[counted], np.bincount(numbers[counted])
        marked = (ciphers[counted] + _CARRIED * (ages > 0)).astype(np.uint8)
        return cls(tick, np.packbits(is_in).tobytes(), marked.tobytes(), ages[ages > 0].tobytes())

    def reports(self) -> tuple[Integers, Integers, Integers]:
        """Each report's stock, age and cipher. Raises Refusal if the entry's parts don't fit together."""
        numbers = np.flatnonzero(np.unpackbits(np.frombuffer(self.stocks, np.uint8)))
        marked = np.frombuffer(self.ciphers, np.uint8).astype(np.int64)
        carried, ages = np.flatnonzero(marked >= _CARRIED), np.zeros(len(marked), np.int64)
        if (len(numbers), len(carried)) != (len(marked), len(self.ages)):
            raise Refusal("an entry must have a cipher for each stock, and an age for each carried report")
        if self.ages and not 0 < min(self.ages) <= max(self.ages) <= CARRY_TICKS:
            raise Refusal(f"a carried report must be 1 to {CARRY_TICKS} ticks old")
        ages[carried] = np.frombuffer(self.ages, np.uint8)
        return numbers, ages, marked & TOP_LEVEL


def binding(digest: bytes, site_id: str, range: Range) -> bytes:
    """What a farm's seeds are bound to. With another range, a keeper would magnify that farm in the sum."""
    return msgspec.msgpack.encode((digest, site_id, range))


def seal_of(bound: bytes, seed: bytes) -> bytes:
    """The hash that fixes a group's seed."""
    return hashlib.sha256(b"lowmere seal" + bound + seed).digest()


class PadShares:
    """One holder's shares of the pads of an epoch's stocks, which are numbered from 0."""

    def __init__(self, first_tick: int, one: int) -> None:
        """`one` is this holder's share of the number 1: the aggregator has it, and keepers have 0."""
        self._first_tick, self._one = first_tick, one
        self._words = np.zeros((0, EPOCH_TICKS * BITS), np.uint32)
        self._spans = np.zeros(0, np.int64)  # or -1 where it has no share

    def reserve(self, count: int) -> None:
        """Make room for the stocks numbered below `count`."""
        if (more := count - len(self._spans)) > 0:
            self._words.resize((count, EPOCH_TICKS * BITS), refcheck=False)  # No view of it is ever kept.
            self._spans = np.pad(self._spans, (0, more), constant_values=-1)

    def put(self, number: int, share: Words, range: Range) -> None:
        """Keep a share of one stock."""
        self._words[number], self._spans[number] = share[: EPOCH_TICKS * BITS], range.span_kw

    def total(self, numbers: Integers, ticks: Integers, ciphers: Integers) -> int:
        """Its share of the sum of span * level over these reports. Raises Refusal if it lacks a pad.

        Totals over separate sets of farms add up modulo P, so each set may be held in another place.
        """
        total: int = _total(self._words, self._spans, numbers, ticks - self._first_tick, ciphers, self._one)
        if total < 0:
            raise Refusal("a report uses a pad of which this holder has no share")
        return total


def carried_total(words: bytearray, spans_kw: Integers, ciphers: Integers, places: Integers) -> int:
    """The replicas' share of the sum of span * level over these farms. Each has SLOT_BYTES of `words`."""
    shares = np.frombuffer(words, WORD).reshape(-1, BITS)
    total: int = _total(shares, spans_kw, places, 0 * places, ciphers[places], 1)
    return total


@numba.njit(cache=True)
def _total(words, spans, numbers, slots, ciphers, one):  # type: ignore[no-untyped-def]
    total = 0
    for index in range(len(numbers)):
        number, slot, level = numbers[index], slots[index], 0
        if number >= len(spans) or spans[number] < 0 or not 0 <= slot < EPOCH_TICKS:
            return -1
        for bit in range(BITS):
            share = int(words[number, slot * BITS + bit])
            level += (one - share if ciphers[index] >> bit & 1 else share) << bit
        total = (total + level % P * spans[number]) % P
    return total
