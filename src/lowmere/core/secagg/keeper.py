"""A keeper's part in one secure sum: it sketches its share of each farm, then totals those that passed."""

import hashlib
from collections.abc import Collection, Sequence

import numpy as np

from lowmere.core.secagg.field import WORD, P, stream
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import MAX_FARMS, SEED_BYTES, Keyring, Refusal, SumContext
from lowmere.core.secagg.noise import group_noise
from lowmere.core.secagg.proof import SKETCH_WORDS, Challenge, add_levels
from lowmere.core.secagg.ranges import GridConnection, lows_and_steps

UNREADABLE = P  # fills the sketch of a farm whose seed does not open


class KeeperSession:
    """The seeds of one sum. It answers one challenge and totals one set, since more would expose farms."""

    def __init__(self, keyring: Keyring, context: SumContext, challenge: int) -> None:
        self._keyring, self._context, self._challenge = keyring, context, Challenge(context.shape, challenge)
        self._farms: dict[str, tuple[bytes, GridConnection] | None] = {}  # None if its seed does not open
        self._total: tuple[list[str], bytes] | None = None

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
        for index, (card, connection) in enumerate(zip(cards, connections, strict=True)):
            wrapped = seeds[index * SEED_BYTES : (index + 1) * SEED_BYTES]
            if seed := self._keyring.unwrap(card, connection, wrapped, context):
                words[index] = self._challenge.sketch(stream(seed, context.digest, context.shape.words))
            self._farms.setdefault(card.site_id, (seed, connection) if seed else None)
        return words.tobytes()

    def total(self, left_out: Collection[str], count: int) -> bytes:
        """Its share of the sum of the `count` farms that are not left out, with its group's noise."""
        site_ids, context = sorted(self._farms.keys() - set(left_out)), self._context
        if self._total:
            if self._total[0] != site_ids:
                raise Refusal("this sum has been totalled for another set of farms")
            return self._total[1]
        farms = [farm for site_id in site_ids if (farm := self._farms[site_id])]
        if not MIN_SUM <= len(farms) == len(site_ids) == count:
            found = f"it can open {len(farms)} of the {count} farms to be totalled"
            raise Refusal(f"{found}, but must open all, and at least {MIN_SUM}")
        seeds, connections = zip(*farms, strict=True)
        # Only the group's members know its seeds, and all three agree on them.
        secret = hashlib.sha256(b"lowmere noise" + context.digest + b"".join(seeds)).digest()
        total = group_noise(secret, context.shape.values, context.noise_kw) % P
        for seed, steps in zip(seeds, lows_and_steps(connections)[1], strict=True):
            add_levels(total, stream(seed, context.digest, context.shape.table_words), context.kinds, steps)
        self._total = site_ids, total.astype(WORD).tobytes()
        return self._total[1]
