"""The bytes of a datagram: AES-GCM, under keys that one farm shares with one replica.

    to a relay   format (1), name (16), nonce (12), sealed contents
    to a farm    format (1), nonce (12), the last two bytes of the nonce that it answers, sealed contents

A replica derives each farm's keys with HKDF, so it stores none, and hands them over inside mutual TLS. Each
direction has its own. A farm's nonce is a random number for its boot, and then a counter (NIST SP 800-38D,
8.2.1). A reply is authenticated together with the whole nonce that it answers, so it opens for no other.
"""

import base64
import hashlib
import struct
from collections.abc import Callable
from typing import Annotated

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import Meta, Struct

from lowmere.core.protocol.codec import Malformed, decode, encode

FORMAT = b"\x01"
KEY_HEADER = "Lowmere-Datagram-Key"  # in a relay's answer to a farm's request for a WebSocket
NAME_BYTES, NONCE_BYTES, BOOT_BYTES = 16, 12, 8
MAX_DATAGRAM_BYTES = 1232  # what IPv6's smallest packet holds
_SITE_BYTES, KEY_BYTES, HINT_BYTES, TAG_BYTES = 8, 16, 2, 16
HEADER_END = len(FORMAT) + NAME_BYTES + NONCE_BYTES
NONCE_END = len(FORMAT) + NONCE_BYTES
_ANY_KEY = bytes(NAME_BYTES - _SITE_BYTES)
_PURPOSE = b"lowmere datagram keys"
# A header's name, boot and counter.
split_header: Callable[[bytes], tuple[bytes, bytes, int]] = struct.Struct(
    f"!{NAME_BYTES}s{BOOT_BYTES}sI"
).unpack


class FarmKey(Struct, frozen=True, array_like=True):
    """What a replica gives a farm: its name in datagrams, and both directions' keys."""

    name: Annotated[bytes, Meta(min_length=NAME_BYTES, max_length=NAME_BYTES)]
    secret: Annotated[bytes, Meta(min_length=2 * KEY_BYTES, max_length=2 * KEY_BYTES)]


def farm_name(cluster_key: bytes, site_id: str, fingerprint: bytes) -> bytes:
    """The name of the farm that holds this TLS key. Half stands for the site, and half for the key."""
    site = hashlib.sha256(cluster_key + site_id.encode()).digest()[:_SITE_BYTES]
    return site + hashlib.sha256(site + fingerprint).digest()[: NAME_BYTES - _SITE_BYTES]


def with_any_key(name: bytes) -> bytes:
    """The name that stands for all of a site's keys, for a register that has none for it."""
    return name[:_SITE_BYTES] + _ANY_KEY


def farm_key(replica_secret: bytes, name: bytes) -> FarmKey:
    """The keys that a replica shares with the farm of this name."""
    return FarmKey(name, HKDF(SHA256(), 2 * KEY_BYTES, None, _PURPOSE + name).derive(replica_secret))


def key_as_text(key: FarmKey) -> str:
    """A farm's keys in base64, for KEY_HEADER."""
    return base64.b64encode(encode(key)).decode()


def key_from_text(text: str) -> FarmKey | None:
    """The keys in a header; None if it holds none that can be read."""
    try:
        return decode(base64.b64decode(text, validate=True), FarmKey)
    except (ValueError, Malformed):
        return None


def header_of(data: bytes) -> bytes:
    """The name and the nonce of a farm's datagram, neither of them verified."""
    return data[len(FORMAT) : HEADER_END]


def hint_of(nonce: bytes) -> bytes:
    """What a reply shows of the nonce that it answers."""
    return nonce[-HINT_BYTES:]


def hint_in(reply: bytes) -> bytes:
    """Which nonce a reply claims to answer."""
    return reply[NONCE_END : NONCE_END + HINT_BYTES]


def nonce_in(reply: bytes) -> bytes:
    """A reply's own nonce, which its relay gives no other."""
    return reply[len(FORMAT) : NONCE_END]


class Sealer:
    """A farm's end of its datagrams with one replica; `boots.py` is the other. No nonce may be used twice."""

    __slots__ = "_name", "_to_farm", "_to_relay"

    def __init__(self, key: FarmKey) -> None:
        self._name = key.name
        self._to_relay, self._to_farm = AESGCM(key.secret[:KEY_BYTES]), AESGCM(key.secret[KEY_BYTES:])

    def seal_request(self, nonce: bytes, contents: bytes) -> bytes:
        """A farm's datagram."""
        clear = FORMAT + self._name + nonce
        return clear + self._to_relay.encrypt(nonce, contents, clear)

    def open_reply(self, answered: bytes, data: bytes) -> bytes | None:
        """The contents of a reply; None unless this replica sealed it for the nonce `answered`."""
        clear, sealed = data[: NONCE_END + HINT_BYTES], data[NONCE_END + HINT_BYTES :]
        try:
            return self._to_farm.decrypt(clear[len(FORMAT) : NONCE_END], sealed, clear + answered)
        except (InvalidTag, ValueError):  # The second is for a nonce that is cut short.
            return None
