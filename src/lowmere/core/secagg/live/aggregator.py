"""The aggregator's part in one epoch of the live sum: it judges stocks' proofs, and opens each tick's sum.

No one keeper's word counts for anything: a stock or a total is believed on that of two in each group.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.core.secagg.field import WORD, P, Words
from lowmere.core.secagg.keeper import UNREADABLE
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.live.shares import (
    SEAL_BYTES,
    SHAPE,
    Claim,
    Entry,
    PadShares,
    Range,
    SharedPads,
    Terms,
    binding,
)
from lowmere.core.secagg.live.values import MOST_NOISE, TOP_LEVEL
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import QUORUM
from lowmere.core.secagg.masks import MAX_NOISE_KW, SEED_BYTES
from lowmere.core.secagg.proof import SKETCH_WORDS, Challenge, holds, weights_for

_NOISE_ROOM = int(MOST_NOISE * MAX_NOISE_KW * TOP_LEVEL)  # in the sum's units
MOST_SPAN_KW = (P - 2 * _NOISE_ROOM) // TOP_LEVEL  # of all ranges together, or a sum could wrap round


class Offer(NamedTuple):
    """A stock that has been handed in, with what the aggregator itself knows of its farm."""

    card: SignedMaskKey
    range: Range
    pads: SharedPads


class Batch:
    """Stocks that are checked together. Draw the challenge only once they are all in hand."""

    def __init__(self, terms: Terms, first: int, offers: Sequence[Offer], challenge: int) -> None:
        self.first, self.challenge = first, challenge
        self.passed = np.zeros(len(offers), bool)
        self._groups = [[seat.card.site_id for seat in group] for group in terms.groups]
        self._offers = [
            offer._replace(pads=SharedPads(b"", offer.pads.seeds, offer.pads.seals)) for offer in offers
        ]
        self._sketches: dict[str, Words] = {}  # by keeper, as stock x word
        self._passed_on: dict[str, bytes] = {}
        at, digest = Challenge(SHAPE, challenge), terms.digest()
        self._own = [at.sketch(np.frombuffer(offer.pads.masked, WORD)) for offer in offers]
        self._weights = [
            weights_for(
                pads.masked[: 4 * SHAPE.table_words], binding(digest, card.site_id, range) + pads.seals
            )
            for card, range, pads in offers
        ]

    def claims(self, keeper: str) -> tuple[Claim, ...]:
        """The stocks, as this keeper is told of them."""
        seed = list(itertools.chain(*self._groups)).index(keeper) * SEED_BYTES
        seal = self._groups.index(self._group_of(keeper)) * SEAL_BYTES
        return tuple(
            Claim(card, range, pads.seals[seal : seal + SEAL_BYTES], pads.seeds[seed : seed + SEED_BYTES])
            for card, range, pads in self._offers
        )

    def has_heard(self, keeper: str) -> bool:
        """Whether this keeper's sketches are in."""
        return keeper in self._sketches

    def add(self, keeper: str, words: bytes, passed_on: bytes) -> bool:
        """Take a keeper's first answer, and pass the stocks that it settles. False if its size is wrong."""
        count, fellows = len(self._offers), len(self._group_of(keeper)) - 1
        if (len(words), len(passed_on)) != (4 * SKETCH_WORDS * count, SEED_BYTES * fellows * count):
            return False
        if not self.has_heard(keeper):
            self._sketches[keeper] = np.frombuffer(words, WORD).reshape(count, SKETCH_WORDS)
            self._passed_on[keeper] = passed_on
            self._judge()
        return True

    def seeds_for(self, keeper: str) -> list[tuple[int, bytes]]:
        """Fellows' copies of the seeds of stocks that passed but this keeper could not read, by number."""
        if not self.has_heard(keeper):
            return []
        group, seeds = self._group_of(keeper), []
        for index in np.flatnonzero(self.passed & (self._sketches[keeper][:, 0] == UNREADABLE)).tolist():
            for fellow in (each for each in group if each != keeper and self.has_heard(each)):
                others = [each for each in group if each != fellow]
                start = (index * len(others) + others.index(keeper)) * SEED_BYTES
                seeds.append((self.first + index, self._passed_on[fellow][start : start + SEED_BYTES]))
        return seeds

    def _group_of(self, keeper: str) -> list[str]:
        return next(group for group in self._groups if keeper in group)

    def _judge(self) -> None:
        opened, is_agreed = np.zeros((len(self._offers), SKETCH_WORDS), np.int64), ~self.passed
        for group in self._groups:
            voted = np.full(opened.shape, UNREADABLE, np.int64)
            told = [self._sketches[keeper] for keeper in group if self.has_heard(keeper)]
            for one, other in itertools.combinations(told, QUORUM):
                is_same = (one == other).all(1)
                voted[is_same] = one[is_same]
            opened, is_agreed = opened + voted, is_agreed & (voted[:, 0] != UNREADABLE)
        for index in np.flatnonzero(is_agreed):
            self.passed[index] = holds(opened[index] + self._own[index], self._weights[index], SHAPE.base)


class Aggregator:
    """The aggregator's shares of an epoch's stocks."""

    def __init__(self, terms: Terms) -> None:
        self.terms, self.count = terms, 0
        self._shares = PadShares(terms.first_tick, 1)

    def fits(self, pads: SharedPads) -> bool:
        """Whether a stock's parts have the right sizes."""
        sizes = 4 * SHAPE.words, SEED_BYTES * sum(map(len, self.terms.groups)), SEAL_BYTES * GROUPS
        return (len(pads.masked), len(pads.seeds), len(pads.seals)) == sizes

    def batch(self, offers: Sequence[Offer], challenge: int) -> Batch:
        """Number these stocks, which must fit, and begin to check them."""
        first, self.count = self.count, self.count + len(offers)
        self._shares.reserve(self.count)
        for number, offer in enumerate(offers, first):
            self._shares.put(number, np.frombuffer(offer.pads.masked, WORD), offer.range)
        return Batch(self.terms, first, offers, challenge)

    def partial_sum(self, entry: Entry) -> int:
        """Its share of an entry's sum, which is still masked. Those of separate sets of farms add up."""
        numbers, ages, ciphers = entry.reports()
        return self._shares.total(numbers, entry.tick - ages, ciphers)


def agreed(answers: Iterable[int]) -> int | None:
    """The total that at least QUORUM of a group's keepers gave, if there is one."""
    return next((total for total, votes in Counter(answers).items() if votes >= QUORUM), None)


def opened(parts: Iterable[int]) -> int:
    """The noisy sum of span * level, given every partial sum and each group's agreed total."""
    return (sum(parts) + _NOISE_ROOM) % P - _NOISE_ROOM
