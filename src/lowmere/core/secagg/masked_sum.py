"""The replicas' part in one secure sum: relays hold and add the masked shares, and the owner judges them.

No one keeper's word counts for anything. A farm passes on the word of two keepers of each group. It is named
only if it fails whichever keepers are believed, since at least one of a group's three is taken to be honest.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.field import WORD, P, Words
from lowmere.core.secagg.keeper import KEY_BYTES, PART_BYTES, UNREADABLE, LockedTotal, lock_and_pad
from lowmere.core.secagg.keepers import GROUP_SIZE
from lowmere.core.secagg.masks import SEED_BYTES, SumContext, commitment
from lowmere.core.secagg.proof import OWN_WORDS, Challenge, add_levels, each_holds
from lowmere.core.secagg.ranges import GridConnection, Integers, from_total, lows_and_steps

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
    """The shares that one relay holds in one attempt. None is ever replaced."""

    def __init__(self, context: SumContext, keepers: int) -> None:
        self.context, self.shares, self.is_closed = context, dict[str, Share](), False
        self._sizes = 4 * context.shape.words, SEED_BYTES * keepers

    def add(self, site_id: str, share: Share) -> bool:
        """Take a share. False, and no change, if its size is wrong, it is a second, or the set is closed."""
        if self.is_closed or site_id in self.shares or (len(share.masked), len(share.seeds)) != self._sizes:
            return False
        self.shares[site_id] = share
        return True

    def sketch(self, site_ids: Sequence[str], challenge: int) -> Words:
        """Farm x OWN_WORDS. It takes no more shares, now that the challenge is known."""
        at, self.is_closed, sketches = Challenge(self.context.shape, challenge), True, []
        for site_id in site_ids:
            masked, seeds, connection = self.shares[site_id]
            sketches.append(at.own_sketch(masked, commitment(self.context, site_id, connection, seeds)))
        return np.frombuffer(b"".join(sketches), WORD).reshape(-1, OWN_WORDS)

    def partial_sum(self, site_ids: Sequence[str], sections: bytes) -> Integers:
        """Section x value: the total of these farms' shares, which is still masked."""
        shares, kinds = [self.shares[site_id] for site_id in site_ids], self.context.kinds
        total = np.zeros((max(sections, default=0) + 1, len(kinds)), np.int64)
        _, steps = lows_and_steps([share.connection for share in shares])
        for share, section, step in zip(shares, sections, steps, strict=True):
            add_levels(total[section], np.frombuffer(share.masked, WORD), kinds, step)
        return total


def reveal(
    context: SumContext, connections: Sequence[Sequence[GridConnection]], parts: Iterable[bytes]
) -> Floats:
    """Section x value: the noisy sums of the farms with these connections, which are listed by section.

    `parts` are every relay's partial sum of those farms, and each group's agreed total.
    """
    total = np.zeros((len(connections), len(context.kinds)), np.int64)
    for part in parts:
        total.ravel()[: len(part) // 4] += np.frombuffer(part, WORD)
    return np.array(
        [from_total(row % P, context.kinds, each) for row, each in zip(total, connections, strict=True)]
    )


class ProofJudge(NamedTuple):
    """Judges the proofs of a closed set of farms."""

    sites: tuple[str, ...]  # sorted. Arrays by farm are in this order.
    own: Words  # farm x OWN_WORDS, from the relays

    def judge(self, groups: Sequence[Mapping[str, Words]]) -> ProofVerdict:
        """Which farms' proofs hold. `groups` has at least QUORUM keepers' sketches each, as farm x word."""
        sites = np.array(self.sites)
        sketches, agreed, unanimous = map(np.array, zip(*(_vote(g, sites) for g in groups), strict=True))
        is_true = self._hold(self.own, sketches)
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

    def _hold(self, own: Words, sketches: Words) -> NDArray[np.bool_]:
        """Whether each farm's proofs are true, given sketches as group x farm x word."""
        is_read: NDArray[np.bool_] = (sketches[:, :, 0] != UNREADABLE).all(0)
        return is_read & each_holds(own, sketches.sum(0, dtype=np.int64))

    def _fault(self, farm: int, groups: Sequence[Mapping[str, Words]]) -> str | None:
        """Why a farm that did not pass is surely at fault; None if keepers could have made it fail."""
        told = [np.unique([words[farm] for words in group.values()], axis=0) for group in groups]
        is_whole = [len(group) == GROUP_SIZE for group in groups]
        if any((each[:, 0] == UNREADABLE).all() for each in itertools.compress(told, is_whole)):
            return BAD_SEEDS
        choices = np.array(list(itertools.product(*told)))
        could_hold = self._hold(self.own[[farm] * len(choices)], choices.swapaxes(0, 1)).any()
        return OUT_OF_RANGE if all(is_whole) and not could_hold else None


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
