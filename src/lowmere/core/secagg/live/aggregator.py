"""The replicas' part in one epoch of the live sum: the owner judges proofs, and opens sums.

No one keeper's word counts for anything: a stock or a total is believed on that of two in each group.
"""

import itertools
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.core.secagg.field import WORD, P, Words
from lowmere.core.secagg.keeper import UNREADABLE
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.live.shares import (
    PASSED_BYTES,
    SEAL_BYTES,
    SHAPE,
    Claim,
    Range,
    SharedPads,
    Terms,
    binding,
)
from lowmere.core.secagg.live.values import MOST_NOISE, TOP_LEVEL
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import QUORUM
from lowmere.core.secagg.masks import MAX_NOISE_KW, SEED_BYTES
from lowmere.core.secagg.proof import OWN_WORDS, SKETCH_WORDS, Challenge, each_holds

_NOISE_ROOM = int(MOST_NOISE * MAX_NOISE_KW * TOP_LEVEL)  # in the sum's units
MOST_SPAN_KW = (P - 2 * _NOISE_ROOM) // TOP_LEVEL  # of all ranges together, or a sum could wrap round


class Offer(NamedTuple):
    """A stock that has been handed in, with what the owner itself knows of its farm."""

    card: SignedMaskKey
    range: Range
    pads: SharedPads
    section: int = 0


class Batch:
    """Stocks that are checked together. Draw the challenge only once they are all in hand."""

    def __init__(self, terms: Terms, first: int, offers: Sequence[Offer], challenge: int) -> None:
        self.first, self.challenge = first, challenge
        self.passed = np.zeros(len(offers), bool)
        self._groups = [[seat.card.site_id for seat in group] for group in terms.groups]
        self._sketches: dict[str, Words] = {}  # by keeper, as stock x word
        self._passed_on: dict[str, bytes] = {}
        # Of the replicas' shares, only a sketch is kept.
        at, digest = Challenge(SHAPE, challenge), terms.digest()
        own = (
            at.own_sketch(pads.masked, binding(digest, card.site_id, range) + pads.seals)
            for card, range, pads, _ in offers
        )
        self._own = np.frombuffer(b"".join(own), WORD).reshape(-1, OWN_WORDS)
        self.offers = [offer._replace(pads=replace(offer.pads, masked=b"")) for offer in offers]

    def claims(self, keeper: str) -> tuple[Claim, ...]:
        """The stocks, as this keeper is told of them."""
        seed = list(itertools.chain(*self._groups)).index(keeper) * SEED_BYTES
        seal = self._groups.index(self._group_of(keeper)) * SEAL_BYTES
        return tuple(
            Claim(
                card,
                range,
                pads.seals[seal : seal + SEAL_BYTES],
                pads.seeds[seed : seed + SEED_BYTES],
                section,
            )
            for card, range, pads, section in self.offers
        )

    def has_heard(self, keeper: str) -> bool:
        """Whether this keeper's sketches are in."""
        return keeper in self._sketches

    def add(self, keeper: str, words: bytes, passed_on: bytes) -> bool:
        """Take a keeper's first answer, and pass the stocks that it settles. False if its size is wrong."""
        count, fellows = len(self.offers), len(self._group_of(keeper)) - 1
        if (len(words), len(passed_on)) != (4 * SKETCH_WORDS * count, PASSED_BYTES * fellows * count):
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
                start = (index * len(others) + others.index(keeper)) * PASSED_BYTES
                seeds.append((self.first + index, self._passed_on[fellow][start : start + PASSED_BYTES]))
        return seeds

    def _group_of(self, keeper: str) -> list[str]:
        return next(group for group in self._groups if keeper in group)

    def _judge(self) -> None:
        opened, is_agreed = np.zeros((len(self.offers), SKETCH_WORDS), np.int64), ~self.passed
        for group in self._groups:
            voted = np.full(opened.shape, UNREADABLE, np.int64)
            told = [self._sketches[keeper] for keeper in group if self.has_heard(keeper)]
            for one, other in itertools.combinations(told, QUORUM):
                is_same = (one == other).all(1)
                voted[is_same] = one[is_same]
            opened, is_agreed = opened + voted, is_agreed & (voted[:, 0] != UNREADABLE)
        self.passed[is_agreed] = each_holds(self._own[is_agreed], opened[is_agreed], SHAPE.base)


def fits(terms: Terms, pads: SharedPads) -> bool:
    """Whether a stock has the right size."""
    sizes = 4 * SHAPE.words, SEED_BYTES * sum(map(len, terms.groups)), SEAL_BYTES * GROUPS
    return (len(pads.masked), len(pads.seeds), len(pads.seals)) == sizes


def agreed(answers: Sequence[tuple[int, ...]]) -> tuple[int, ...] | None:
    """The totals that at least QUORUM of a group's keepers gave, if there are any."""
    for totals in answers:
        if answers.count(totals) >= QUORUM:
            return totals
    return None


def opened(parts: Iterable[int]) -> int:
    """The noisy sum of span * level, given every partial sum and each group's agreed total."""
    return (sum(parts) + _NOISE_ROOM) % P - _NOISE_ROOM
