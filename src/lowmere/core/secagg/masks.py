"""A farm's part in a secure sum. With x its table of digits and its proofs, and all arithmetic modulo P:

    farm i sends       x_i - sum over groups g of stream(seed_ig), and seed_ig wrapped for each member of g
    a keeper of g      holds stream(seed_ig) as its share of x_i

A seed opens only in the context of its sum, and with the name and connection that its farm gave.
"""

import contextlib
import hashlib
import hmac
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.field import stream
from lowmere.core.secagg.keepers import GROUP_SIZE, GROUPS
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.proof import BLINDS, COLUMNS, Shape, masked_share
from lowmere.core.secagg.ranges import GridConnection, Integers, ValueKind, to_levels

MAX_VALUES = 4192  # as many as fit in one message with their proof
MAX_NOISE_KW = 1e5
MAX_FARMS = 1 << 15  # Three times the largest feeder.

_NONCE_BYTES, _SECRET_BYTES, _TAG_BYTES = 12, 16, 16
SEED_BYTES = _NONCE_BYTES + _SECRET_BYTES + _TAG_BYTES  # One seed, wrapped for one keeper.


class Refusal(Exception):
    """What was asked could expose a farm, or can't give a right sum."""


class SumContext:
    """What one sum is of. `digest` binds it all, so a mask is good for this sum and for nothing else."""

    def __init__(self, name: bytes, subject: bytes, kinds: bytes, noise_kw: float) -> None:
        """`name` is unique to the attempt, `subject` says what is summed, and `kinds` has a byte a value."""
        if not 0 < len(kinds) <= MAX_VALUES or max(kinds) > max(ValueKind):
            raise Refusal(f"a sum holds 1 to {MAX_VALUES} values of known kinds; this has {len(kinds)}")
        if not 0 <= noise_kw <= MAX_NOISE_KW:
            raise Refusal(f"`noise_kw` is {noise_kw}, but must be between 0 and {MAX_NOISE_KW:g}")
        self.subject, self.noise_kw = subject, noise_kw
        self.kinds, self.shape = np.frombuffer(kinds, np.uint8), Shape(len(kinds))
        self.digest = hashlib.sha256(msgspec.msgpack.encode((name, subject, kinds, float(noise_kw)))).digest()


def commitment(context: SumContext, site_id: str, connection: GridConnection, wrapped: bytes = b"") -> bytes:
    """What a farm's wrapped seeds are bound to; or, with them, what fixes the keepers' shares."""
    return msgspec.msgpack.encode((context.digest, site_id, connection, wrapped))


def check_groups(groups: Sequence[Sequence[SignedMaskKey]]) -> None:
    """Raises Refusal unless these are GROUPS groups of keepers, with no farm named twice."""
    if len(groups) != GROUPS or not all(1 <= len(group) <= GROUP_SIZE for group in groups):
        raise Refusal(f"a sum needs {GROUPS} groups of 1 to {GROUP_SIZE} keepers, not {[*map(len, groups)]}")
    keepers = [card for group in groups for card in group]
    if len({card.site_id for card in keepers}) != len(keepers):
        raise Refusal("a keeper is named twice")


class _PairKeys(NamedTuple):
    """One key per direction, so that a seed can't be handed back to its sender as the other farm's."""

    sending: bytes
    receiving: bytes


class Keyring:
    """One farm's secret, and the keys that it has agreed with farms whose cards it has verified."""

    def __init__(self, secret: bytes, card: SignedMaskKey, enrolment_public: bytes) -> None:
        self._secret = X25519PrivateKey.from_private_bytes(secret)
        if self._secret.public_key().public_bytes_raw() != card.key:
            raise ValueError(f"the card of {card.site_id!r} was not made for this secret")
        self._card, self._deriving = card, hmac.digest(secret, b"lowmere masks", "sha256")
        self._enrolment_public = enrolment_public
        self._agreed: dict[SignedMaskKey, _PairKeys] = {}

    def levels(self, values: Floats, connection: GridConnection, context: SumContext) -> Integers:
        """The values, rounded to levels in their ranges by a dither that only this farm knows."""
        dither = stream(self._derive(b"dither", context.digest), context.digest, len(values)) / 2**31
        return to_levels(values, context.kinds, connection, dither)

    def mask(
        self,
        levels: Integers,
        connection: GridConnection,
        groups: Sequence[Sequence[SignedMaskKey]],
        context: SumContext,
        keeper_nonces: Sequence[bytes] = (),
    ) -> tuple[bytes, bytes]:
        """The masked levels with their proof, and SEED_BYTES for each keeper in order, bound to its nonce."""
        check_groups(groups)
        bound = commitment(context, self._card.site_id, connection)
        # Masks follow from all that they hide and all who hold them. So a farm that is asked again after a
        # reboot never uses one mask for two things, and a simulation can be run twice.
        holders = msgspec.msgpack.encode([[card.key for card in group] for group in groups])
        unique = hashlib.sha256(bound + holders + levels.tobytes()).digest()
        masks, wrapped = np.zeros(context.shape.words, np.int64), b""
        nonces = iter(keeper_nonces)
        for number, group in enumerate(groups):
            seed = self._derive(b"seed %d" % number, unique)
            masks += stream(seed, context.digest, context.shape.words)
            wrapped += b"".join(self.wrap_for(card, seed, bound + next(nonces, b"")) for card in group)
        blinds = stream(self._derive(b"blinds", unique), context.digest, BLINDS * COLUMNS)
        fixed = commitment(context, self._card.site_id, connection, wrapped)
        return masked_share(levels, blinds, masks, fixed), wrapped

    def unwrap(
        self,
        card: SignedMaskKey,
        connection: GridConnection,
        wrapped: bytes,
        context: SumContext,
        nonce: bytes = b"",
    ) -> bytes | None:
        """As a keeper: that farm's seed for our group, or None if it or its card is no good."""
        return self.unwrap_from(card, wrapped, commitment(context, card.site_id, connection) + nonce)

    def wrap_for(self, card: SignedMaskKey, seed: bytes, bound: bytes) -> bytes:
        """SEED_BYTES that only that farm can open, and only with `bound`. Raises Refusal for a bad card."""
        return _wrap(self._keys(card).sending, seed, bound)

    def unwrap_from(self, card: SignedMaskKey, wrapped: bytes, bound: bytes) -> bytes | None:
        """The seed that that farm wrapped for this one; None if it or the card is no good."""
        try:
            return _unwrap(self._keys(card).receiving, wrapped, bound)
        except (InvalidTag, Refusal):
            return None

    def pad_for(self, card: SignedMaskKey, name: bytes) -> int:
        """A seed's one-time pad, which only that farm can make too. Raises Refusal for a bad card."""
        return _pad(self._keys(card).sending, name)

    def pad_from(self, card: SignedMaskKey, name: bytes) -> int:
        """What that farm's `pad_for` gives for this one."""
        return _pad(self._keys(card).receiving, name)

    def meet(self, cards: Sequence[SignedMaskKey]) -> None:
        """Agree keys with these farms ahead of time, which is the slow part of `mask` and `unwrap`."""
        for card in cards:
            with contextlib.suppress(Refusal):  # One bad card must not keep it from meeting the rest.
                self._keys(card)

    def _derive(self, purpose: bytes, digest: bytes) -> bytes:
        return hmac.digest(self._deriving, digest + purpose, "sha256")[:_SECRET_BYTES]

    def _keys(self, card: SignedMaskKey) -> _PairKeys:
        keys = self._agreed.get(card)
        if keys is None:
            keys = self._agree(card)
            if len(self._agreed) >= MAX_FARMS:
                self._agreed.clear()
            self._agreed[card] = keys
        return keys

    def _agree(self, card: SignedMaskKey) -> _PairKeys:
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


def _wrapping_key(shared: bytes, sender_key: bytes, keeper_key: bytes) -> bytes:
    return HKDF(SHA256(), _SECRET_BYTES, None, b"lowmere seed" + sender_key + keeper_key).derive(shared)


def _pad(key: bytes, name: bytes) -> int:
    return int.from_bytes(hmac.digest(key, b"pad" + name, "sha256")[:_SECRET_BYTES])


def _wrap(key: bytes, seed: bytes, context: bytes) -> bytes:
    # The nonce follows from the seed, so that asking again gives the same proof, and never a second one
    # under the same mask.
    nonce = hmac.digest(key, b"nonce" + seed + context, "sha256")[:_NONCE_BYTES]
    return nonce + AESGCM(key).encrypt(nonce, seed, context)


def _unwrap(key: bytes, wrapped: bytes, context: bytes) -> bytes:
    return AESGCM(key).decrypt(wrapped[:_NONCE_BYTES], wrapped[_NONCE_BYTES:], context)
