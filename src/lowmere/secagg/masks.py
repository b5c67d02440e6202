"""The secure sum. With x a farm's draw in fixed point, and all arithmetic modulo 2**32:

    farm i sends       x_i + sum over groups g of mask(seed_ig), and seed_ig wrapped for each member of g
    a keeper of g      returns the sum over farms i of mask(seed_ig)
    the coordinator    adds what the farms sent and takes away one answer per group

`context` names the feeder, round, attempt and candidates. A seed opens under no other context.
"""

import hashlib
import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import ArrayLike, NDArray

from lowmere.secagg.cards import Card
from lowmere.secagg.keepers import GROUP_SIZE, GROUPS, MIN_SUM

# A signed word then spans 8.4 GW either way, so a 2 GW feeder at four times its cap doesn't wrap round,
# and rounding up adds about 20 kW to the sum of 10,000 farms.
STEPS_PER_KW = 256
MAX_KW = 2_000_000
MAX_LENGTH = 1 << 16
MAX_CACHED_CARDS = 1 << 15  # Three times the largest feeder.

_WORD = np.dtype("<u4")
_NONCE_BYTES, _SECRET_BYTES, _TAG_BYTES = 12, 16, 16
SEED_BYTES = _NONCE_BYTES + _SECRET_BYTES + _TAG_BYTES  # One seed, wrapped for one keeper.


class Refusal(Exception):
    """What was asked could expose a farm, or can't give a right sum."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.reason = reason


class BadSeeds(Refusal):
    """These farms' seeds don't open. The check can be tried again without them."""

    def __init__(self, site_ids: Sequence[str]) -> None:
        super().__init__(f"the seed of {site_ids[0]!r} is not for this keeper and check")
        self.site_ids = tuple(site_ids)


class _PairKeys(NamedTuple):
    """One key per direction, so that a seed can't be handed back to its sender as the other farm's."""

    sending: bytes
    receiving: bytes


class Keyring:
    """One farm's secret, and the keys that it has agreed with farms whose cards it has verified."""

    def __init__(self, secret: bytes, card: Card, enrolment_public: bytes) -> None:
        self._secret = X25519PrivateKey.from_private_bytes(secret)
        if self._secret.public_key().public_bytes_raw() != card.key:
            raise ValueError(f"the card of {card.site_id!r} was not made for this secret")
        self._card = card
        self._enrolment_public = enrolment_public
        self._agreed: dict[Card, _PairKeys] = {}

    def mask(
        self, values_kw: ArrayLike, groups: Sequence[Sequence[Card]], context: bytes
    ) -> tuple[bytes, bytes]:
        """The masked values, and SEED_BYTES for each keeper in group order. Every call masks afresh."""
        if len(groups) != GROUPS or not all(1 <= len(group) <= GROUP_SIZE for group in groups):
            raise Refusal(f"a check needs {GROUPS} groups of 1 to {GROUP_SIZE} keepers")
        _refuse_repeats([card for group in groups for card in group])
        words = _fixed_point(values_kw)
        masks = _Masks(context, len(words))
        wrapped = []
        for group in groups:
            seed = os.urandom(_SECRET_BYTES)
            words += masks.expand(seed)
            wrapped += [_wrap(self._keys(card).sending, seed, context) for card in group]
        return words.tobytes(), b"".join(wrapped)

    def unmask(self, cards: Sequence[Card], seeds: bytes, context: bytes, length: int) -> bytes:
        """As a keeper: the sum of my group's masks over these farms. Call it once per context at most."""
        if len(cards) < MIN_SUM:
            raise Refusal(f"a sum needs at least {MIN_SUM} farms, not {len(cards)}")
        if len(seeds) != len(cards) * SEED_BYTES:
            raise Refusal(f"{len(seeds)} bytes are not the seeds of {len(cards)} farms")
        _refuse_repeats(cards)
        masks = _Masks(context, length)
        total = np.zeros(length, _WORD)
        bad = []
        for index, card in enumerate(cards):
            wrapped = seeds[index * SEED_BYTES : (index + 1) * SEED_BYTES]
            try:
                total += masks.expand(_unwrap(self._keys(card).receiving, wrapped, context))
            except InvalidTag:
                bad.append(card.site_id)
        if bad:
            raise BadSeeds(bad)
        return total.tobytes()

    def meet(self, cards: Sequence[Card]) -> None:
        """Do ahead of time the slow part of `unmask`."""
        for card in cards:
            self._keys(card)

    def _keys(self, card: Card) -> _PairKeys:
        keys = self._agreed.get(card)
        if keys is None:
            keys = self._agree(card)
            if len(self._agreed) >= MAX_CACHED_CARDS:
                self._agreed.clear()
            self._agreed[card] = keys
        return keys

    def _agree(self, card: Card) -> _PairKeys:
        if card.feeder_id != self._card.feeder_id:
            raise Refusal(f"{card.site_id!r} is on another feeder")
        if not card.is_signed_by(self._enrolment_public):
            raise Refusal(f"the card of {card.site_id!r} is forged")
        try:
            shared = self._secret.exchange(X25519PublicKey.from_public_bytes(card.key))
        except ValueError:
            raise Refusal(f"the card of {card.site_id!r} holds an unusable key") from None
        mine, theirs = self._card.key, card.key
        return _PairKeys(_wrapping_key(shared, mine, theirs), _wrapping_key(shared, theirs, mine))


class MaskedSum:
    """The coordinator's running total for one attempt. It keeps no farm's own vector."""

    def __init__(self, length: int, groups: Sequence[Sequence[str]]) -> None:
        keepers = [keeper for group in groups for keeper in group]
        self._offsets = {keeper: place * SEED_BYTES for place, keeper in enumerate(keepers)}
        self._seeds_size = len(keepers) * SEED_BYTES
        self._group_count = len(groups)
        self._total = np.zeros(length, _WORD)
        self._seeds: dict[str, bytes] = {}
        self._closed = False

    @property
    def sites(self) -> tuple[str, ...]:
        return tuple(sorted(self._seeds))

    def add(self, site_id: str, masked: bytes, seeds: bytes) -> bool:
        """False, and no change, if a size is wrong, the farm is already in, or a keeper has been asked."""
        if self._closed or site_id in self._seeds:
            return False
        if len(masked) != self._total.nbytes or len(seeds) != self._seeds_size:
            return False
        self._total += np.frombuffer(masked, _WORD)
        self._seeds[site_id] = seeds
        return True

    def seeds_for(self, keeper_id: str) -> bytes:
        """What to send this keeper, in the order of `sites`. Closes the set: answers fit no other."""
        start = self._offsets[keeper_id]
        self._closed = True
        return b"".join(self._seeds[site][start : start + SEED_BYTES] for site in self.sites)

    def reveal(self, answers: Sequence[bytes]) -> NDArray[np.float64]:
        """The sum in kW, given one keeper's answer from each group."""
        if len(answers) != self._group_count or any(len(one) != self._total.nbytes for one in answers):
            raise Refusal(f"the sum needs {self._group_count} answers of {self._total.nbytes} bytes")
        total = self._total.copy()
        for answer in answers:
            total -= np.frombuffer(answer, _WORD)
        return total.view("<i4").astype(np.float64) / STEPS_PER_KW


class _Masks:
    """Expands seeds into the masks of one context."""

    def __init__(self, context: bytes, length: int) -> None:
        if not 0 < length <= MAX_LENGTH:
            raise Refusal(f"a sum holds 1 to {MAX_LENGTH} values, not {length}")
        self._nonce = hashlib.sha256(context).digest()[:_NONCE_BYTES]
        self._zeros = bytes(length * _WORD.itemsize)
        self._length = length

    def expand(self, seed: bytes) -> NDArray[np.uint32]:
        # Zeros encrypted with GCM, less the tag, are AES's counter-mode stream, and this is the
        # library's quickest way to it.
        return np.frombuffer(AESGCM(seed).encrypt(self._nonce, self._zeros, None), _WORD, self._length)


def _fixed_point(values_kw: ArrayLike) -> NDArray[np.uint32]:
    """Rounds up, so that the sum stays an upper bound."""
    values = np.asarray(values_kw, np.float64)
    if values.ndim != 1 or not (np.abs(values) <= MAX_KW).all():
        raise Refusal(f"a draw must be a row of finite values within {MAX_KW} kW")
    return np.ceil(values * STEPS_PER_KW).astype("<i4").view(_WORD)


def _refuse_repeats(cards: Sequence[Card]) -> None:
    if not len(cards) == len({card.site_id for card in cards}) == len({card.key for card in cards}):
        raise Refusal("a farm is named twice")


def _wrapping_key(shared: bytes, sender_key: bytes, keeper_key: bytes) -> bytes:
    return HKDF(SHA256(), _SECRET_BYTES, None, b"lowmere seed" + sender_key + keeper_key).derive(shared)


def _wrap(key: bytes, seed: bytes, context: bytes) -> bytes:
    # The nonce is random because a farm may be asked twice in one context, by two owners or after a reboot.
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + AESGCM(key).encrypt(nonce, seed, context)


def _unwrap(key: bytes, wrapped: bytes, context: bytes) -> bytes:
    return AESGCM(key).decrypt(wrapped[:_NONCE_BYTES], wrapped[_NONCE_BYTES:], context)
