"""A second implementation of the secure sum's masks, ranges and noise, which opens one farm's draw.

Only a simulation can do that: every farm's secret follows from the run's seed. The proofs are not checked
here. With the digits in the open, their range can be seen directly.
"""

import hashlib
import hmac
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import msgpack
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, UNSTATED_KW, Feeder, Site
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Check, MaskedShare
from lowmere.core.secagg.mask_keys import SignedMaskKey

IntegerArray = NDArray[np.int64]

PRIME = 2**31 - 1
UNIT_KW = 1 / 128
TOP_LEVEL = 511
PLACES = np.array([1, 8, 64])  # of a level's three digits
COLUMNS, BLIND_ROWS = 16, 3  # of the table that holds the digits
WRAPPED_BYTES = 44  # a nonce of 12, a seed of 16 and a tag of 16
GROUPS, GROUP_SIZE = 3, 3  # of keepers
MOST_CAPS = 2  # times the feeder's cap: the most of its connection that a farm uses as its range
DRAW, BOUND, NET_BOUND = 0, 1, 2  # the kinds of value. BOUND is from 0, and the others from the export limit.
PRICES = 10  # at which farms bid
BLOCK = 6  # slots, of which a day's value is the highest
# The sum's sections: the week's mean load, each day's demand, the mean draw under each bid, and plans.
LOAD = slice(0, DAY)
DAYS = slice(LOAD.stop, LOAD.stop + 7 * DAY // BLOCK)
BIDS = slice(DAYS.stop, DAYS.stop + PRICES * BID_SPAN)
PLANNED = slice(BIDS.stop, BIDS.stop + DAY)
SAVING = slice(PLANNED.stop, PLANNED.stop + 2)  # and last, yesterday's gain and loss


class TableLayout:
    """The sizes and ranges of a check's sum, and the context that binds its masks."""

    def __init__(self, feeder_id: str, check: Check) -> None:
        self.length = SAVING.stop
        self.kinds = np.full(self.length, NET_BOUND, np.uint8)
        self.kinds[DAYS], self.kinds[PLANNED], self.kinds[SAVING] = BOUND, DRAW, DRAW
        self.digits = math.ceil(self.length * len(PLACES) / COLUMNS) * COLUMNS  # with the last row's padding
        name = encode((feeder_id, check.round, check.attempt))
        subject = hashlib.sha256(encode((check.candidates, check.outlook_sha256))).digest()
        terms = name, subject, self.kinds.tobytes(), float(check.noise_kw)
        self.context = hashlib.sha256(msgpack.encode(terms)).digest()

    def ranges(self, connection: tuple[int, int]) -> tuple[IntegerArray, IntegerArray]:
        """Each value's lowest, and its step from level to level, in UNIT_KW."""
        lows = np.where(self.kinds == BOUND, 0, -connection[1] / UNIT_KW)
        widths = connection[0] / UNIT_KW - lows
        return lows.astype(np.int64), np.ceil(widths / TOP_LEVEL).clip(min=1).astype(np.int64)

    def levels(self, digits: IntegerArray) -> IntegerArray:
        """Each value's level, from its digits. It is modulo PRIME, so it serves for a share of them too."""
        levels: IntegerArray = digits[: self.length * len(PLACES)].reshape(self.length, -1) @ PLACES % PRIME
        return levels


class OpenedShare(NamedTuple):
    """One farm's share with its masks taken off."""

    digits: IntegerArray
    blinds: IntegerArray  # the random rows that keep the keepers' sketches from showing the digits
    seeds: tuple[bytes, ...]  # one for each group
    masks: IntegerArray  # group x word


class Unmasker:
    """Opens one farm's shares, with its secret."""

    def __init__(self, site_id: str, secret: bytes) -> None:
        self._site_id, self._deriving = site_id, hmac.digest(secret, b"lowmere masks", "sha256")
        self._private = X25519PrivateKey.from_private_bytes(secret)
        self._public = self._private.public_key().public_bytes_raw()
        self._ciphers: dict[bytes, AESGCM] = {}

    def open(self, check: Check, draw: MaskedShare, layout: TableLayout) -> OpenedShare | None:
        """The share without its masks; None if the keepers could not open it either."""
        bound = msgpack.encode((layout.context, self._site_id, tuple(draw.connection), b""))
        count = layout.digits + BLIND_ROWS * COLUMNS
        seeds = self.seeds(check.keepers, draw.seeds, bound, check.keeper_nonces)
        if not 0 < len(seeds) == len(check.keepers) or len(draw.masked) < 4 * count:
            return None
        masks = np.array([stream(seed, layout.context, count) for seed in seeds])
        table = (np.frombuffer(draw.masked, "<u4", count) + masks.sum(0)) % PRIME
        return OpenedShare(table[: layout.digits], table[layout.digits :], seeds, masks)

    def dither(self, layout: TableLayout) -> Floats:
        """What the farm should add to each exact level before it rounds down."""
        seed = hmac.digest(self._deriving, layout.context + b"dither", "sha256")[:16]
        return stream(seed, layout.context, layout.length) / 2**31

    def seeds(
        self,
        groups: Sequence[Sequence[SignedMaskKey]],
        data: bytes,
        bound: bytes,
        nonces: Sequence[bytes] = (),
    ) -> tuple[bytes, ...]:
        """Each group's seed, as most of its keepers would find it. One that none can open is left out."""
        wrapped, seeds, nonce = iter(wrapped_seeds(data)), list[bytes](), iter(nonces)
        for group in groups:
            found: Counter[bytes] = Counter()
            for card, each in zip(group, wrapped, strict=False):
                own = bound + next(nonce, b"")
                with suppress(InvalidTag, ValueError):
                    found[self._cipher(card.key).decrypt(each[:12], each[12:], own)] += 1
            seeds += [seed for seed, _ in found.most_common(1)]
        return tuple(seeds)

    def _cipher(self, keeper_key: bytes) -> AESGCM:
        if keeper_key not in self._ciphers:
            shared = self._private.exchange(X25519PublicKey.from_public_bytes(keeper_key))
            key = HKDF(SHA256(), 16, None, b"lowmere seed" + self._public + keeper_key).derive(shared)
            self._ciphers[keeper_key] = AESGCM(key)
        return self._ciphers[keeper_key]


def connection_of(site: Site) -> tuple[int, int]:
    """The import and export in whole kW that the farm's values must fit."""
    unstated_kw = 15 * max(site.share_kw, site.battery.kw)
    import_kw, export_kw = (
        min(math.ceil(unstated_kw if kw >= UNSTATED_KW else kw), 200_000)
        for kw in (site.import_kw, site.export_kw)
    )
    return import_kw, export_kw


def range_of(site: Site, feeder: Feeder) -> tuple[int, int]:
    """The part of that connection which the farm uses as its range on this feeder."""
    import_kw, export_kw = (min(kw, math.ceil(MOST_CAPS * feeder.cap_kw)) for kw in connection_of(site))
    return import_kw, export_kw


def section_of(site: Site, feeder: Feeder) -> int:
    """The number of the total that the farm must be in: 0, or that of a branch above it."""
    return feeder.tree.sections[feeder.sites.index(site)]


def wrapped_seeds(data: bytes) -> list[bytes]:
    """Splits a share's seeds into the encrypted seed for each keeper."""
    return [data[start : start + WRAPPED_BYTES] for start in range(0, len(data), WRAPPED_BYTES)]


def noise_of_group(layout: TableLayout, seeds: Iterable[bytes], noise_kw: float) -> IntegerArray:
    """An exponential with a mean of noise_kw / sqrt(3), in UNIT_KW. `seeds` are the group's, by farm."""
    uniform = (stream(_secret_of(layout, seeds), b"noise", layout.length) + 0.5) / 2**31
    noise: IntegerArray = (-np.log(uniform) * noise_kw / math.sqrt(GROUPS) / UNIT_KW).astype(np.int64)
    return noise


def pad_of_group(layout: TableLayout, seeds: Iterable[bytes], count: int) -> IntegerArray:
    """What the group's keepers add to their totals, so that it takes two of them to open one."""
    secret = _secret_of(layout, seeds)
    parts = b"".join(hmac.digest(secret, bytes([member]), "sha256")[:16] for member in range(GROUP_SIZE))
    return stream(hashlib.sha256(b"lowmere total" + parts).digest()[16:], b"pad", count)


def _secret_of(layout: TableLayout, seeds: Iterable[bytes]) -> bytes:
    return hashlib.sha256(b"".join([b"lowmere noise", layout.context, *seeds])).digest()


def shows_through(words: NDArray[np.integer], most: float = 0.1) -> bool:
    """Whether more than `most` of the words look unmasked.

    Every digit is under 2**24, but only about 1 random word in 128 is.
    """
    return bool((words < 2**24).mean() > most)


def stream(seed: bytes, context: bytes, count: int) -> IntegerArray:
    """`count` words of 31 bits that follow from a seed."""
    data = AESGCM(seed).encrypt(hashlib.sha256(context).digest()[:12], bytes(4 * count), None)
    return np.frombuffer(data, "<u4", count).astype(np.int64) % 2**31
