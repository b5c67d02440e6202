"""Tokens for the API, and the form of one that only one replica takes (P7).

A token is the seed of a signing key, and the store holds only that key's fingerprint. A *bound token* is the
public key and its signature of one replica's TLS key. No other replica takes it, so what a thief collects at
a revoked replica's address lets it in nowhere. The token itself is refused: see `takes_unbound_tokens`.
"""

import contextlib
import hashlib
import secrets
from base64 import urlsafe_b64decode, urlsafe_b64encode

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from lowmere.runtime.pki.authority import compressed, fingerprint

TOKEN_BYTES = 32
_PURPOSE = b"lowmere bound token"
_ECDSA = ec.ECDSA(hashes.SHA256())


def new_token() -> str:
    """A random token, in hex."""
    return secrets.token_hex(TOKEN_BYTES)


def can_be_bound(token: str) -> bool:
    """False for the shorter tokens of 0.4.1, whose logins are stored as hashes and so check no signature."""
    return len(token) == 2 * TOKEN_BYTES


def is_bound(shown: str) -> bool:
    """Whether this has the form of a bound token."""
    return "." in shown


def bind(token: str, replica_key: bytes) -> str:
    """The bound token for the replica whose TLS key has this fingerprint."""
    key = _key_of(token)
    parts = compressed(key.public_key()), key.sign(_PURPOSE + replica_key, _ECDSA)
    return ".".join(urlsafe_b64encode(part).decode().rstrip("=") for part in parts)


def holder_of(shown: str, replica_key: bytes = b"") -> bytes | None:
    """The fingerprint of the key behind a token or a bound token. None if it is bound to another replica."""
    if not is_bound(shown):
        return fingerprint(_key_of(shown).public_key())
    with contextlib.suppress(ValueError, InvalidSignature):
        point, signature = (urlsafe_b64decode(f"{part}==") for part in shown.split("."))
        key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)
        key.verify(signature, _PURPOSE + replica_key, _ECDSA)
        return fingerprint(key)
    return None


def _key_of(token: str) -> ec.EllipticCurvePrivateKey:
    # Control systems' stored keys were made with this label, so it serves operators' too.
    digest = hashlib.sha256(f"lowmere meter {token}".encode(errors="replace")).digest()
    return ec.derive_private_key(1 + int.from_bytes(digest[:31]), ec.SECP256R1())
