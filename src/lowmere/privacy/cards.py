"""A card ties a farm's mask key to its name and feeder.

Cards are signed at enrolment with a key that no replica holds, so replicas can pass cards around but
can't invent a keeper whose secret they know.
"""

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey


class Card(msgspec.Struct, frozen=True, array_like=True):
    site_id: str
    feeder_id: str
    key: bytes  # X25519, raw
    signature: bytes

    def is_signed_by(self, enrolment_public: bytes) -> bool:
        statement = _statement(self.site_id, self.feeder_id, self.key)
        try:
            Ed25519PublicKey.from_public_bytes(enrolment_public).verify(self.signature, statement)
        except InvalidSignature:
            return False
        return True


def mask_public_key(secret: bytes) -> bytes:
    """The public half of a farm's secret, which is any 32 random bytes."""
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def sign_card(enrolment_private: bytes, site_id: str, feeder_id: str, key: bytes) -> Card:
    """`enrolment_private` is a raw Ed25519 key of 32 bytes."""
    signer = Ed25519PrivateKey.from_private_bytes(enrolment_private)
    return Card(site_id, feeder_id, key, signer.sign(_statement(site_id, feeder_id, key)))


def _statement(site_id: str, feeder_id: str, key: bytes) -> bytes:
    return msgspec.msgpack.encode(("lowmere card", site_id, feeder_id, key))
