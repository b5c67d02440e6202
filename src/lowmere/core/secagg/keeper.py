"""A keeper's part in one secure sum: it sketches its share of each farm, then totals those that passed.

A total is locked under a key of three parts, of which each member gives two. So it opens only if two members
have totalled the same set, and an owner gets one sum from a group, and not one from each member.
"""

import hashlib
import hmac
from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from lowmere.core.secagg.field import WORD, P, Words, stream
from lowmere.core.secagg.keepers import GROUP_SIZE, MIN_SUM
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import MAX_FARMS, SEED_BYTES, Keyring, Refusal, SumContext
from lowmere.core.secagg.noise import group_noise
from lowmere.core.secagg.proof import SKETCH_WORDS, Challenge, add_levels
from lowmere.core.secagg.ranges import GridConnection, Integers, lows_and_steps

UNREADABLE = P  # fills the sketch of a farm whose seed does not open
PART_BYTES = 16
KEY_BYTES = PART_BYTES * (1 + GROUP_SIZE)

T = TypeVar("T")


class LockedTotal(NamedTuple):
    """One keeper's total for its group."""

    words: bytes  # with a pad added, which follows from the key
    key: bytes  # the key's lock, and then each of its parts, with zeros for the member's own


class _Kept(NamedTuple):
    """What a keeper holds of one farm."""

    seed: bytes
    values: Words  # its share of each step * level


def lock_and_pad(parts: Sequence[bytes], count: int) -> tuple[bytes, Words]:
    """The hash by which the right parts are known, and the pad that they give."""
    digest = hashlib.sha256(b"lowmere total" + b"".join(parts)).digest()
    return digest[:PART_BYTES], stream(digest[PART_BYTES:], b"pad", count)


class KeeperSession:
    """The seeds of one sum. It answers one challenge and totals one set, since more would expose farms."""

    def __init__(self, keyring: Keyring, context: SumContext, challenge: int, nonce: bytes = b"") -> None:
        self._keyring, self._context, self._challenge = keyring, context, Challenge(context.shape, challenge)
        self._words, self._nonce = context.shape.words, nonce
        self._farms: dict[str, _Kept | None] = {}  # None if its seed does not open
        self._total: tuple[tuple[list[str], int, bytes], LockedTotal] | None = None

    def sketches(
        self, cards: Sequence[SignedMaskKey], connections: Sequence[GridConnection], seeds: bytes
    ) -> bytes:
        """SKETCH_WORDS words for each of these farms. A large set is asked about in several parts."""
        if not len(cards) == len(connections) == len(seeds) / SEED_BYTES:
            found = f"{len(cards)} cards, {len(connections)} connections and {len(seeds)} bytes of seeds"
            raise Refusal(f"found {found}; expected one connection and {SEED_BYTES} bytes for each card")
        if len(self._farms.keys() | {card.site_id for card in cards}) > MAX_FARMS:
            raise Refusal(f"a sum holds at most {MAX_FARMS} farms")
        words, context = np.full((len(cards), SKETCH_WORDS), UNREADABLE, WORD), self._context
        _, steps = lows_and_steps(connections)
        for index, (card, connection) in enumerate(zip(cards, connections, strict=True)):
            wrapped = seeds[index * SEED_BYTES : (index + 1) * SEED_BYTES]
            if seed := self._keyring.unwrap(card, connection, wrapped, context, self._nonce):
                share, values = stream(seed, context.digest, self._words), np.zeros(len(context.kinds), WORD)
                words[index] = self._challenge.sketch(share)
                add_levels(values, share, context.kinds, steps[index])
                self._farms.setdefault(card.site_id, _Kept(seed, values))
            self._farms.setdefault(card.site_id, None)
        return words.tobytes()

    def total(self, left_out: Collection[str], count: int, member: int, sections: bytes = b"") -> LockedTotal:
        """Its share of the sum of the `count` farms that are not left out, with its group's noise.

        `member` is its place in its group. A false one gains the owner nothing, since it answers only once.
        `sections` has a number for each of those farms, in the order of their names, or none if all are in
        section 0. Each section gets its own total and noise, so each must have MIN_SUM farms, or none.
        """
        site_ids = sorted(self._farms.keys() - set(left_out))
        if self._total:
            if self._total[0] != (site_ids, member, sections):
                raise Refusal("this sum has been totalled for another set of farms")
            return self._total[1]
        farms = [farm for site_id in site_ids if (farm := self._farms[site_id])]
        if not MIN_SUM <= len(farms) == len(site_ids) == count:
            found = f"it can open {len(farms)} of the {count} farms to be totalled"
            raise Refusal(f"{found}, but must open all, and at least {MIN_SUM}")
        if sections and (len(sections) != count or min(Counter(sections).values()) < MIN_SUM):
            raise Refusal(f"each farm must have a section, and each section at least {MIN_SUM} farms")
        total = np.concatenate([self._total_of(each) for each in by_section(farms, sections)])
        secret = self._secret(farms, sections)
        parts = [hmac.digest(secret, bytes([each]), "sha256")[:PART_BYTES] for each in range(GROUP_SIZE)]
        lock, pad = lock_and_pad(parts, len(total))
        parts[member] = bytes(PART_BYTES)
        locked = LockedTotal(((total + pad) % P).astype(WORD).tobytes(), lock + b"".join(parts))
        self._total = (site_ids, member, sections), locked
        return locked

    def _total_of(self, farms: Sequence[_Kept]) -> Integers:
        context = self._context
        if not farms:
            return np.zeros(context.shape.values, np.int64)
        noise = group_noise(self._secret(farms), context.shape.values, context.noise_kw)
        total: Integers = noise + np.sum([farm.values for farm in farms], 0, np.int64)
        return total % P

    def _secret(self, farms: Sequence[_Kept], sections: bytes = b"") -> bytes:
        """Only the group's members know its seeds, and all three agree on them."""
        seeds = b"".join(seed for seed, _ in farms)
        return hashlib.sha256(b"lowmere noise" + self._context.digest + seeds + sections).digest()


def by_section(farms: Sequence[T], sections: bytes) -> list[list[T]]:
    """The farms of each section from 0 to the highest. With no `sections`, all are in the first."""
    grouped: list[list[T]] = [[] for _ in range(max(sections, default=0) + 1)]
    for farm, section in zip(farms, sections or bytes(len(farms)), strict=True):
        grouped[section].append(farm)
    return grouped
