"""The owner's part in one secure sum: it holds the masked shares, judges their proofs, and adds them up.

No one keeper's word counts for anything. A farm passes on the word of two keepers of each group. It is named
only if it fails whichever keepers are believed, since at least one of a group's three is taken to be honest.
"""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.field import WORD, P, Words
from lowmere.core.secagg.keeper import KEY_BYTES, PART_BYTES, UNREADABLE, LockedTotal, lock_and_pad
from lowmere.core.secagg.keepers import GROUP_SIZE
from lowmere.core.secagg.masks import SEED_BYTES, SumContext, commitment
from lowmere.core.secagg.proof import Challenge, add_levels, holds, weights_for
from lowmere.core.secagg.ranges import GridConnection, from_total, lows_and_steps

QUORUM = 2  # keepers of one group who must agree
OUT_OF_RANGE = "it did not prove that its part of the sum fits its connection"
BAD_SEEDS = "none of a group's keepers could open its part of the sum"


class Share(NamedTuple):
    """What a farm sent."""

    masked: bytes
    seeds: bytes  # wrapped for each keeper, in group order
    connection: GridConnection


class ProofVerdict(NamedTuple):
    """Which farms go in the sum. The rest are reserved for, like absent ones."""

    left_out: frozenset[str]
    named: dict[str, str]  # those of them that are surely at fault, and why
    disputed: frozenset[str]  # the others, for which nobody can be blamed
    divided: frozenset[int]  # the groups that differ on any of those
    sketches: Words  # group x farm x word: those by which farms were passed


class MaskedSum:
    """One attempt's shares. The set is closed by `close`, and only then is the challenge known."""

    def __init__(self, context: SumContext, keepers: Sequence[str]) -> None:
        """`keepers` are in the order in which farms wrap their seeds."""
        self.context, self.shares = context, dict[str, Share]()
        self._offsets = {keeper: place * SEED_BYTES for place, keeper in enumerate(keepers)}
        # Each farm's sketch and weights. It is empty until the set is closed.
        self._owner_sketches: list[tuple[Words, np.ndarray]] = []

    @property
    def sites(self) -> tuple[str, ...]:
        """The farms whose shares it has, sorted. Arrays by farm are in this order."""
        return tuple(sorted(self.shares))

    def add(self, site_id: str, share: Share) -> bool:
        """Take a share. False, and no change, if its size is wrong, it is a second, or the set is closed."""
        sizes = 4 * self.context.shape.words, SEED_BYTES * len(self._offsets)
        if self._owner_sketches or site_id in self.shares or (len(share.masked), len(share.seeds)) != sizes:
            return False
        self.shares[site_id] = share
        return True

    def close(self, challenge: int) -> None:
        """Takes no more shares, and sketches those that it has."""
        at, table = Challenge(self.context.shape, challenge), slice(4 * self.context.shape.table_words)
        for site_id in self.sites:
            masked, seeds, connection = self.shares[site_id]
            weights = weights_for(masked[table], commitment(self.context, site_id, connection, seeds))
            self._owner_sketches.append((at.sketch(np.frombuffer(masked, WORD)), weights))

    def seed_for(self, keeper: str, site_id: str) -> bytes:
        """A farm's seed, as it was wrapped for this keeper."""
        start = self._offsets[keeper]
        return self.shares[site_id].seeds[start : start + SEED_BYTES]

    def judge(self, groups: Sequence[Mapping[str, Words]]) -> ProofVerdict:
        """Which farms' proofs hold. `groups` has at least QUORUM keepers' sketches each, as farm x word."""
        sites = np.array(self.sites)
        sketches, agreed, unanimous = map(np.array, zip(*(_vote(g, sites) for g in groups), strict=True))
        is_true = np.array([self._holds(farm, sketches[:, farm]) for farm in range(len(sites))])
        passed = is_true & agreed.all(0)
        faults = {farm: self._fault(farm, groups) for farm in np.flatnonzero(~passed).tolist()}
        disputed = [farm for farm, fault in faults.items() if not fault]
        return ProofVerdict(
            frozenset(sites[~passed].tolist()),
            {str(sites[farm]): fault for farm, fault in faults.items() if fault},
            frozenset(sites[disputed].tolist()),
            frozenset(np.flatnonzero((~unanimous[:, disputed]).any(1)).tolist()),
            sketches,
        )

    def _holds(self, farm: int, sketches: Words) -> bool:
        """Whether the farm's proofs are true, given one sketch from each group."""
        own, weights = self._owner_sketches[farm]
        return UNREADABLE not in sketches[:, 0] and holds(sketches.sum(0, dtype=np.int64) + own, weights)

    def _fault(self, farm: int, groups: Sequence[Mapping[str, Words]]) -> str | None:
        """Why a farm that did not pass is surely at fault; None if keepers could have made it fail."""
        told = [np.unique([words[farm] for words in group.values()], axis=0) for group in groups]
        is_whole = [len(group) == GROUP_SIZE for group in groups]
        if any((each[:, 0] == UNREADABLE).all() for each in itertools.compress(told, is_whole)):
            return BAD_SEEDS
        could_hold = any(self._holds(farm, np.array(choice)) for choice in itertools.product(*told))
        return OUT_OF_RANGE if all(is_whole) and not could_hold else None

    def reveal(self, site_ids: Sequence[str], totals: Sequence[bytes]) -> Floats:
        """The sum of these farms' values, with noise, given each group's agreed total for them."""
        connections = [self.shares[site_id].connection for site_id in site_ids]
        total = np.array([np.frombuffer(each, WORD) for each in totals], np.int64).sum(0) % P
        for site_id, steps in zip(site_ids, lows_and_steps(connections)[1], strict=True):
            add_levels(total, np.frombuffer(self.shares[site_id].masked, WORD), self.context.kinds, steps)
        return from_total(total, self.context.kinds, connections)


def agreed_total(totals: Mapping[str, LockedTotal]) -> bytes | None:
    """The total that at least QUORUM of a group's keepers gave, unlocked, if there is one."""
    votes = Counter((words, key[:PART_BYTES]) for words, key in totals.values())
    starts = range(PART_BYTES, KEY_BYTES, PART_BYTES)
    offered = [{key[start : start + PART_BYTES] for _, key in totals.values()} for start in starts]
    for words, lock in (total for total, count in votes.items() if count >= QUORUM):
        locked = np.frombuffer(words, WORD).astype(np.int64)
        for parts in itertools.product(*offered):
            found, pad = lock_and_pad(parts, len(locked))
            if found == lock:
                return bytes(((locked - pad) % P).astype(WORD).tobytes())
    return None


def _vote(group: Mapping[str, Words], sites: np.ndarray) -> tuple[Words, np.ndarray, np.ndarray]:
    """The sketches of the two keepers that agree on most farms; where those two agree; and where all do.

    One pair speaks for every farm, so that the same two can agree on a total afterwards. Any farm can part
    two keepers over its own share, so the share of a pair's third keeper counts only to break a tie.
    """
    pairs = []
    for first, second in itertools.combinations(group, QUORUM):
        agrees = (group[first] == group[second]).all(1)
        is_third = np.isin(sites, list(group.keys() - {first, second}))
        pairs.append(((int((agrees | is_third).sum()), int(agrees.sum())), group[first], agrees))
    _, sketches, agreed = max(pairs, key=lambda pair: pair[0])
    return sketches, agreed, np.all([agrees for *_, agrees in pairs], axis=0)
