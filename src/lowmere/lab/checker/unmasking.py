"""A second implementation of the secure sum's masks, ranges and noise, which opens one farm's draw.

Only a simulation can do that: every farm's secret follows from the run's seed. The proofs are not checked
here. With the digits in the open, their range can be seen directly.
"""

import hashlib
import hmac
import math
from collections import Counter
from collections.abc import Iterable, Iterator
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

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, UNSTATED_KW, Site
from lowmere.core.limits.scales import BID_SPAN, CLOSED
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Check, MaskedShare

IntegerArray = NDArray[np.int64]

PRIME = 2**31 - 1
UNIT_KW = 1 / 128
TOP_LEVEL = 511
PLACES = np.array([1, 8, 64])  # of a level's three digits
COLUMNS, BLIND_ROWS = 16, 3  # of the table that holds the digits
WRAPPED_BYTES = 44  # a nonce of 12, a seed of 16 and a tag of 16
DRAW, BOUND, DEMAND, VARIANCE, NET_BOUND, EXCESS = range(6)  # the kinds of value
PRICES = 10  # at which farms bid
BAND_SIZES = 4, 3, 3, 1  # of those, and then no sale: a long sum holds each day's excess once for each band
LONG_SUM = 8  # candidates; with fewer, each step is a band
DAYS = 8  # whose draws a sum holds one by one: the week's, and today


class TableLayout:
    """Where a check's sections lie in its sum, and the context that binds its masks."""

    def __init__(self, feeder_id: str, check: Check) -> None:
        bids = PRICES * BID_SPAN if check.candidates[0].allowances.headroom else 0
        self.band_sizes = BAND_SIZES if len(check.candidates) >= LONG_SUM else (1,) * (PRICES + 1)
        excess = len(self.band_sizes) * DAYS * BID_SPAN if bids else 0
        last_hour = INTERVALS_PER_HOUR if bids else 0
        firm = DAY * len(check.candidates)
        days = (len(check.candidates) - 1) * DAYS * BID_SPAN
        self.most_shift = max(np.abs(unpack(each.allowances.event.shifts)).max() for each in check.candidates)
        later = (DAYS - 1) * (int(self.most_shift) + INTERVALS_PER_HOUR)
        shifted = 2 * (2 * int(self.most_shift) + 1) * DAYS * BID_SPAN  # under two candidates
        replayed = 2 * firm - DAY + days + later + shifted + DAY
        sizes = firm, replayed - firm, DAY // 2, DAY // 2 + 1, 1 + bids, excess, last_hour
        self.kinds = np.repeat(
            np.array([NET_BOUND, BOUND, VARIANCE, DEMAND, NET_BOUND, EXCESS, DRAW], np.uint8), sizes
        )
        self.length = length = sum(sizes)
        self.firm, self.metered = slice(0, firm), slice(length - bids - excess - last_hour, length)
        self.event, self.replayed = slice(firm, 2 * firm - DAY), slice(0, replayed)
        self.days = slice(self.event.stop, self.event.stop + days)
        self.later = slice(self.days.stop, self.days.stop + later)
        self.shifted = slice(self.later.stop, self.later.stop + shifted)
        self.highest = slice(self.shifted.stop, replayed - DAY // 2)
        self.swing = slice(self.highest.stop, replayed)
        is_open = unpack(b"".join(each.allowances.firm for each in check.candidates)) > CLOSED
        self.kinds[self.firm][is_open] = BOUND
        self.bids = slice(self.metered.start, self.metered.start + bids)
        self.excess, self.last_hour = (
            slice(self.bids.stop, length - last_hour),
            slice(length - last_hour, length),
        )
        self.digits = math.ceil(length * len(PLACES) / COLUMNS) * COLUMNS  # with the last row's padding
        name = encode((feeder_id, check.round, check.attempt))
        subject = hashlib.sha256(encode((check.candidates, check.outlook_sha256))).digest()
        terms = name, subject, self.kinds.tobytes(), float(check.noise_kw)
        self.context = hashlib.sha256(msgpack.encode(terms)).digest()

    def ranges(self, connection: tuple[int, int]) -> tuple[IntegerArray, IntegerArray]:
        """Each value's lowest, and its step from level to level, in UNIT_KW."""
        span_kw = sum(connection)
        widths_kw = np.where(self.kinds == BOUND, connection[0], span_kw)
        most_variance = min(math.ceil(connection[0] ** 2 / 122.5), 10**6)
        widths = np.where(self.kinds == VARIANCE, most_variance, widths_kw) / UNIT_KW
        lows = np.where(np.isin(self.kinds, (DRAW, NET_BOUND)), -connection[1] / UNIT_KW, 0)
        lows = np.where(self.kinds == EXCESS, -(span_kw // 7) / UNIT_KW, lows)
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
        count, seeds = layout.digits + BLIND_ROWS * COLUMNS, tuple(self._seeds(check, draw, layout))
        if not 0 < len(seeds) == len(check.keepers) or len(draw.masked) < 4 * count:
            return None
        masks = np.array([_stream(seed, layout.context, count) for seed in seeds])
        table = (np.frombuffer(draw.masked, "<u4", count) + masks.sum(0)) % PRIME
        return OpenedShare(table[: layout.digits], table[layout.digits :], seeds, masks)

    def dither(self, layout: TableLayout) -> Floats:
        """What the farm should add to each exact level before it rounds down."""
        seed = hmac.digest(self._deriving, layout.context + b"dither", "sha256")[:16]
        return _stream(seed, layout.context, layout.length) / 2**31

    def _seeds(self, check: Check, draw: MaskedShare, layout: TableLayout) -> Iterator[bytes]:
        """As most of each group's keepers would find it."""
        bound = msgpack.encode((layout.context, self._site_id, tuple(draw.connection), b""))
        wrapped = iter(wrapped_seeds(draw.seeds))
        for group in check.keepers:
            found: Counter[bytes] = Counter()
            for card, each in zip(group, wrapped, strict=False):
                with suppress(InvalidTag, ValueError):
                    found[self._cipher(card.key).decrypt(each[:12], each[12:], bound)] += 1
            yield from (seed for seed, _ in found.most_common(1))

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


def wrapped_seeds(data: bytes) -> list[bytes]:
    """Splits a share's seeds into the encrypted seed for each keeper."""
    return [data[start : start + WRAPPED_BYTES] for start in range(0, len(data), WRAPPED_BYTES)]


def noise_of_group(layout: TableLayout, seeds: Iterable[bytes], noise_kw: float) -> IntegerArray:
    """Gamma(1/3, noise_kw) in UNIT_KW, by Johnk's method. `seeds` are the group's, by the farms' names."""
    secret = hashlib.sha256(b"".join([b"lowmere noise", layout.context, *seeds])).digest()
    uniform = (_stream(secret, b"noise", 3 * (2 * layout.length + 200)).reshape(3, -1) + 0.5) / 2**31
    part, rest = uniform[0] ** 3, uniform[1] ** 1.5
    gamma = (part / (part + rest) * -np.log(uniform[2]))[part + rest <= 1]
    noise: IntegerArray = (gamma[: layout.length] * noise_kw / UNIT_KW).astype(np.int64)
    return noise


def shows_through(words: NDArray[np.integer], most: float = 0.1) -> bool:
    """Whether more than `most` of the words look unmasked.

    Every digit is under 2**24, but only about 1 random word in 128 is.
    """
    return bool((words < 2**24).mean() > most)


def _stream(seed: bytes, context: bytes, count: int) -> IntegerArray:
    data = AESGCM(seed).encrypt(hashlib.sha256(context).digest()[:12], bytes(4 * count), None)
    return np.frombuffer(data, "<u4", count).astype(np.int64) % 2**31
