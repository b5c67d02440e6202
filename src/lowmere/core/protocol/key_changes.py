"""A farm's proof that its new keys follow from older ones: each TLS key signs the keys that replace it.

The farm shows its recent changes in every `Hello`, so it needs nobody's word that a change was stored.
"""

import hashlib
from collections.abc import Sequence

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat, load_der_public_key

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import KeyChange
from lowmere.core.secagg.mask_keys import SignedMaskKey


def sign_key_change(
    old: ec.EllipticCurvePrivateKey, fingerprint: bytes, card: SignedMaskKey, claim: bytes = b""
) -> KeyChange:
    """The old TLS key's statement that the TLS key with this fingerprint, and this card, replace it."""
    old_key = old.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    signature = old.sign(_statement(card.site_id, fingerprint, card.key), ec.ECDSA(SHA256()))
    return KeyChange(old_key, card.key, signature, claim)


def leads_to(
    changes: Sequence[KeyChange], registered: bytes, fingerprint: bytes, card: SignedMaskKey
) -> bool:
    """Whether the changes lead from the TLS key with the fingerprint `registered` to this key and card."""
    keys = [hashlib.sha256(change.old_key).digest() for change in changes]
    if registered not in keys or changes[-1].mask_key != card.key:
        return False
    first = keys.index(registered)
    return all(
        _is_signed(change, _statement(card.site_id, new_key, change.mask_key))
        for change, new_key in zip(changes[first:], [*keys[first + 1 :], fingerprint], strict=True)
    )


def _is_signed(change: KeyChange, statement: bytes) -> bool:
    try:
        key = load_der_public_key(change.old_key)
        if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
            return False
        key.verify(change.signature, statement, ec.ECDSA(SHA256()))
    except (InvalidSignature, ValueError, UnsupportedAlgorithm):
        return False
    return True


def _statement(site_id: str, fingerprint: bytes, mask_key: bytes) -> bytes:
    return encode(("lowmere key change", site_id, fingerprint, mask_key))
