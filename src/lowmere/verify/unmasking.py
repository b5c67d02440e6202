"""Opening one farm's draw. Only a simulation can: every farm's secret follows from the run's seed."""

import hashlib
from collections.abc import Iterator

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from lowmere.grid.arrays import Floats
from lowmere.protocol.codec import encode
from lowmere.protocol.messages import Check, Draw, mask_context

STEP_KW = 1 / 256
WRAPPED_BYTES = 44  # a nonce of 12, a seed of 16 and a tag of 16


class Unmasker:
    def __init__(self, feeder_id: str, secret: bytes) -> None:
        self._feeder_id, self._secret = feeder_id, secret
        self._private = X25519PrivateKey.from_private_bytes(secret)
        self._public = self._private.public_key().public_bytes_raw()
        self._ciphers: dict[bytes, AESGCM] = {}

    def open(self, check: Check, draw: Draw) -> tuple[Floats, list[bytes]] | None:
        """The values in kW and each group's seed; None if the keepers could not open it either."""
        context = mask_context(self._feeder_id, check.round, check.attempt, check.subject())
        try:
            seeds = list(self._seeds(check, draw, context))
            words = np.frombuffer(draw.masked, "<u4").copy()
        except (InvalidTag, ValueError):
            return None
        nonce = hashlib.sha256(context).digest()[:12]
        for seed in seeds:
            words -= np.frombuffer(AESGCM(seed).encrypt(nonce, bytes(words.nbytes), None), "<u4", len(words))
        return words.view("<i4") * STEP_KW, seeds

    def noise_kw(self, check: Check, length: int) -> Floats:
        seed = hashlib.sha256(self._secret + encode(("noise", check.round, check.attempt))).digest()
        return np.random.default_rng(int.from_bytes(seed)).gamma(
            1 / max(check.farms, 1), check.noise_kw, length
        )

    def _seeds(self, check: Check, draw: Draw, context: bytes) -> Iterator[bytes]:
        """As each group's first keeper would find it."""
        start = 0
        for group in check.keepers:
            wrapped = draw.seeds[start : start + WRAPPED_BYTES]
            yield self._cipher(group[0].key).decrypt(wrapped[:12], wrapped[12:], context)
            start += len(group) * WRAPPED_BYTES

    def _cipher(self, keeper_key: bytes) -> AESGCM:
        if keeper_key not in self._ciphers:
            shared = self._private.exchange(X25519PublicKey.from_public_bytes(keeper_key))
            key = HKDF(SHA256(), 16, None, b"lowmere seed" + self._public + keeper_key).derive(shared)
            self._ciphers[keeper_key] = AESGCM(key)
        return self._ciphers[keeper_key]


def shows_through(masked: bytes, most: float = 0.1) -> bool:
    """Masked words are uniform, so about 1 in 128 of them looks like a draw within 65 MW of zero."""
    words = np.frombuffer(masked, "<i4", len(masked) // 4)
    return bool((np.abs(words * STEP_KW) < 2**16).mean() > most)
