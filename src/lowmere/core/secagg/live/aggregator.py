"""The replicas' part in one epoch of the live sum: relays hold and add shares, and the owner judges proofs.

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
    PASSED_BYTES,
    SEAL_BYTES,
    SHAPE,
    STOCKS_PER_FARM,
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
from lowmere.core.secagg.proof import OWN_WORDS, SKETCH_WORDS, Challenge, each_holds

_NOISE_ROOM = int(MOST_NOISE * MAX_NOISE_KW * TOP_LEVEL)  # in the sum's units
MOST_SPAN_KW = (P - 2 * _NOISE_ROOM) // TOP_LEVEL  # of all ranges together, or a sum could wrap round


class Offer(NamedTuple):
    """A stock that has been handed in, with what the owner itself knows of its farm."""

    card: SignedMaskKey
    range: Range
    pads: SharedPads  # less the masked words
    section: int = 0
    relay: str = ""  # which holds those


class Batch:
    """Stocks that are checked together. Draw the challenge only once they are all in hand."""

    def __init__(self, terms: Terms, first: int, offers: Sequence[Offer], challenge: int) -> None:
        self.first, self.challenge = first, challenge
        self.passed = np.zeros(len(offers), bool)
        self._groups = [[seat.card.site_id for seat in group] for group in terms.groups]
        self.offers = offers
        self._sketches: dict[str, Words] = {}  # by keeper, as stock x word
        self._passed_on: dict[str, bytes] = {}
        self._own, self._has_own = np.zeros((len(offers), OWN_WORDS), WORD), self.passed.copy()

    def add_own(self, relay: str, sketches: bytes) -> None:
        """Take the sketches of the stocks that this relay holds."""
        rows = [row for row, offer in enumerate(self.offers) if offer.relay == relay]
        self._own[rows], self._has_own[rows] = np.frombuffer(sketches, WORD).reshape(-1, OWN_WORDS), True
        self._judge()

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
            for card, range, pads, section, _ in self.offers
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
        opened, is_agreed = np.zeros((len(self.offers), SKETCH_WORDS), np.int64), self._has_own & ~self.passed
        for group in self._groups:
            voted = np.full(opened.shape, UNREADABLE, np.int64)
            told = [self._sketches[keeper] for keeper in group if self.has_heard(keeper)]
            for one, other in itertools.combinations(told, QUORUM):
                is_same = (one == other).all(1)
                voted[is_same] = one[is_same]
            opened, is_agreed = opened + voted, is_agreed & (voted[:, 0] != UNREADABLE)
        self.passed[is_agreed] = each_holds(self._own[is_agreed], opened[is_agreed], SHAPE.base)


class Aggregator:
    """One relay's shares of an epoch's stocks. None is ever replaced."""

    def __init__(self, terms: Terms) -> None:
        self._digest = terms.digest()
        self._sizes = 4 * SHAPE.words, SEED_BYTES * sum(map(len, terms.groups)), SEAL_BYTES * GROUPS
        self._held: dict[str, dict[int, SharedPads | None]] = {}  # by farm and name; None once it is numbered
        self._shares = PadShares(terms.first_tick, 1)
        self._rows = np.zeros(0, np.int64)  # by the stock's number: its place in `_shares`, or -1
        self._sections = np.zeros(0, np.int64)  # by that place

    def hold(self, site_id: str, pads: SharedPads) -> SharedPads | None:
        """Keep a stock of the right size. Returns the farm's first of that name, until it is numbered."""
        if (len(pads.masked), len(pads.seeds), len(pads.seals)) != self._sizes:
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


def agreed(answers: Iterable[tuple[int, ...]]) -> tuple[int, ...] | None:
    """The totals that at least QUORUM of a group's keepers gave, if there are any."""
    return next((totals for totals, votes in Counter(answers).items() if votes >= QUORUM), None)


def opened(parts: Iterable[int]) -> int:
    """The noisy sum of span * level, given every partial sum and each group's agreed total."""
    return (sum(parts) + _NOISE_ROOM) % P - _NOISE_ROOM
