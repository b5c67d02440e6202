"""A card ties a farm's mask key to its name and feeder, by a chain of two signatures.

    enrolment key  --vouches for-->  an invitation's key  --signs-->  the mask key

No replica holds either signing key, so replicas can pass cards around but can't invent a keeper whose
secret they know. The second link lets a farm make its mask key itself, with the operator nowhere near.
"""

import hashlib
from functools import lru_cache
from typing import Annotated, Self

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

Key = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]  # raw


class SignedMaskKey(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """A farm's card: its public mask key, signed for its name and feeder."""

    site_id: str
    feeder_id: str
    key: bytes  # X25519, raw
    signature: bytes  # the invitation's public key (32 bytes), its voucher (64), and its signature (64)

    @property
    def invitation_key(self) -> bytes:
        """The public key of the invitation that signed this card."""
        return self.signature[:32]

    def abbreviated(self) -> "SignedMaskKey":
        """Enough of the card for a keeper that already has it."""
        return SignedMaskKey(self.site_id, "", self.key[:4], b"")

    def is_signed_by(self, enrolment_public: bytes) -> bool:
        """Whether both signatures of the chain from this enrolment key are valid."""
        farm, voucher, signature = (self.site_id, self.feeder_id), self.signature[32:96], self.signature[96:]
        is_invited = _verifies(enrolment_public, voucher, "invitation", *farm, self.invitation_key)
        return is_invited and _verifies(self.invitation_key, signature, "card", *farm, self.key)

    def has_a_usable_key(self) -> bool:
        """Whether a key can be agreed with the mask key."""
        try:
            X25519PrivateKey.generate().exchange(X25519PublicKey.from_public_bytes(self.key))
        except ValueError:
            return False
        return True

    def claims(self, tls_key: bytes, claim: bytes) -> bool:
        """Whether `claim` proves that whoever offers this TLS key holds the invitation. Cards are public."""
        return _verifies(self.invitation_key, claim, "claim", self.key, tls_key)


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    """A secret key that can sign a card for one farm, with the enrolment key's voucher for it."""

    site_id: str
    feeder_id: str
    private_key: Key  # Ed25519
    voucher: bytes

    @classmethod
    def create(cls, enrolment_private: bytes, site_id: str, feeder_id: str, private_key: bytes) -> Self:
        """An invitation with this private key, vouched for by the enrolment key."""
        voucher = _sign(enrolment_private, "invitation", site_id, feeder_id, public_key(private_key))
        return cls(site_id, feeder_id, private_key, voucher)

    def card(self, key: bytes) -> SignedMaskKey:
        """The card for this public mask key."""
        signature = _sign(self.private_key, "card", self.site_id, self.feeder_id, key)
        return SignedMaskKey(
            self.site_id, self.feeder_id, key, public_key(self.private_key) + self.voucher + signature
        )

    def claim(self, card: SignedMaskKey, tls_key: bytes) -> bytes:
        """The signature that ties a TLS key to the card: see `SignedMaskKey.claims`."""
        return _sign(self.private_key, "claim", card.key, tls_key)


def public_key(private_key: bytes) -> bytes:
    """The public half of a raw Ed25519 key."""
    return _loaded(private_key).public_key().public_bytes_raw()


def mask_public_key(secret: bytes) -> bytes:
    """The public half of a farm's secret, which is any 32 random bytes."""
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def sign_card(enrolment_private: bytes, site_id: str, feeder_id: str, key: bytes) -> SignedMaskKey:
    """A card with both of its signatures made at once, for a simulation, which holds every key."""
    private_key = hashlib.sha256(enrolment_private + key).digest()
    return Invitation.create(enrolment_private, site_id, feeder_id, private_key).card(key)


@lru_cache(maxsize=2)  # Loading costs as much as signing, and an invitation uses two keys twice.
def _loaded(private_key: bytes) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(private_key)


def _sign(private_key: bytes, purpose: str, *fields: str | bytes) -> bytes:
    return _loaded(private_key).sign(_statement(purpose, *fields))


@lru_cache(maxsize=2048)  # Farms that share a process, as in a study, verify the same cards.
def _verifies(key: bytes, signature: bytes, purpose: str, *fields: str | bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, _statement(purpose, *fields))
    except (InvalidSignature, ValueError):
        return False
    return True


def _statement(purpose: str, *fields: str | bytes) -> bytes:
    return msgspec.msgpack.encode((f"lowmere {purpose}", *fields))
