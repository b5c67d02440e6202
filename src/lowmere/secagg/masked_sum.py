"""The owner's part in one secure sum: it holds the masked shares, judges their proofs, and adds them up.

No one keeper's word counts for anything. A farm passes on the word of two keepers of each group, and is
named only on the word of all three, of whom one is honest even if two are not.
"""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.secagg.field import WORD, P, Words
from lowmere.secagg.keeper import UNREADABLE
from lowmere.secagg.keepers import GROUP_SIZE
from lowmere.secagg.masks import SEED_BYTES, SumTerms, commitment
from lowmere.secagg.proof import Challenge, add_levels, holds, weights_for
from lowmere.secagg.ranges import Connection, from_total, lows_and_steps

QUORUM = 2  # keepers of one group who must agree
OUT_OF_RANGE = "it did not prove that its part of the sum fits its connection"
BAD_SEEDS = "none of a group's keepers could open its part of the sum"


class Share(NamedTuple):
    """What a farm sent."""

    masked: bytes
    seeds: bytes  # wrapped for each keeper, in group order
    connection: Connection


class Verdict(NamedTuple):
    """Which farms go in the sum. The rest are reserved for, like absent ones."""

    left_out: frozenset[str]
    named: dict[str, str]  # those of them that are surely at fault, and why
    disputed: frozenset[str]  # those of them on which keepers differ, so that nobody can be blamed
    divided: frozenset[int]  # the groups that differ on any of those


class MaskedSum:
    """One attempt's shares. The set is closed by `close`, and only then is the challenge known."""

    def __init__(self, terms: SumTerms, keepers: Sequence[str]) -> None:
        """`keepers` are in the order in which farms wrap their seeds."""
        self.terms, self.shares = terms, dict[str, Share]()
        self._offsets = {keeper: place * SEED_BYTES for place, keeper in enumerate(keepers)}
        self._own: list[tuple[Words, np.ndarray]] = []  # each farm's sketch and weights, once closed

    @property
    def sites(self) -> tuple[str, ...]:
        return tuple(sorted(self.shares))

    def add(self, site_id: str, share: Share) -> bool:
        """False, and no change, if a size is wrong, the farm is already in, or the set is closed."""
        sizes = 4 * self.terms.shape.words, SEED_BYTES * len(self._offsets)
        if self._own or site_id in self.shares or (len(share.masked), len(share.seeds)) != sizes:
            return False
        self.shares[site_id] = share
        return True

    def close(self, challenge: int) -> None:
        """Takes no more shares, and sketches those that it has."""
        at, table = Challenge(self.terms.shape, challenge), slice(4 * self.terms.shape.table_words)
        for site_id in self.sites:
            masked, seeds, connection = self.shares[site_id]
            weights = weights_for(masked[table], commitment(self.terms, site_id, connection, seeds))
            self._own.append((at.sketch(np.frombuffer(masked, WORD)), weights))

    def seed_for(self, keeper: str, site_id: str) -> bytes:
        start = self._offsets[keeper]
        return self.shares[site_id].seeds[start : start + SEED_BYTES]

    def judge(self, groups: Sequence[Sequence[Words]]) -> Verdict:
        """`groups` has at least QUORUM keepers' sketches for each group, each as farm x word."""
        sites, votes = np.array(self.sites), [_vote(group) for group in groups]
        sketches, agreed, unanimous = map(np.array, zip(*votes, strict=True))
        opened = sketches.sum(0, dtype=np.int64)
        is_true = np.array([holds(rest + own, w) for rest, (own, w) in zip(opened, self._own, strict=True)])
        unreadable = sketches[..., 0] == UNREADABLE
        passed = is_true & agreed.all(0) & ~unreadable.any(0)
        certain = unanimous & np.array([[len(group) == GROUP_SIZE] for group in groups])
        named = dict.fromkeys(sites[~passed & certain.all(0)].tolist(), OUT_OF_RANGE)
        named |= dict.fromkeys(sites[(unreadable & certain).any(0)].tolist(), BAD_SEEDS)
        disputed = ~passed & ~np.isin(sites, list(named)) & ~unanimous.all(0)
        divided = np.flatnonzero((~unanimous[:, disputed]).any(1))
        return Verdict(
            frozenset(sites[~passed].tolist()),
            named,
            frozenset(sites[disputed].tolist()),
            frozenset(divided.tolist()),
        )

    def reveal(self, site_ids: Sequence[str], totals: Sequence[bytes]) -> Floats:
        """The sum of these farms' values, with noise, given each group's agreed total for them."""
        connections = [self.shares[site_id].connection for site_id in site_ids]
        total = np.array([np.frombuffer(each, WORD) for each in totals], np.int64).sum(0) % P
        for site_id, steps in zip(site_ids, lows_and_steps(connections)[1], strict=True):
            add_levels(total, np.frombuffer(self.shares[site_id].masked, WORD), self.terms.kinds, steps)
        return from_total(total, self.terms.kinds, connections)


def agreed_total(totals: Mapping[str, bytes]) -> bytes | None:
    """The total that at least QUORUM of a group's keepers gave, if there is one."""
    return next((total for total, votes in Counter(totals.values()).items() if votes >= QUORUM), None)


def _vote(group: Sequence[Words]) -> tuple[Words, np.ndarray, np.ndarray]:
    """The sketches of the two keepers that agree on most farms; where those two agree; and where all do.

    One pair speaks for every farm, so that the same two can agree on a total afterwards.
    """
    pairs = [(first, (first == second).all(1)) for first, second in itertools.combinations(group, QUORUM)]
    sketches, agreed = max(pairs, key=lambda pair: int(pair[1].sum()))
    return sketches, agreed, np.all([agrees for _, agrees in pairs], axis=0)
