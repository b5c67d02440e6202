"""The checksum that ends every value in the store, since etcd's database has none of its own."""

import zlib

_SIZE = 4


def with_checksum(key: bytes, value: bytes) -> bytes:
    """The value as it is stored: followed by the CRC-32 of its key and itself."""
    return value + zlib.crc32(value, zlib.crc32(key)).to_bytes(_SIZE, "big")


def without_checksum(key: bytes, stored: bytes) -> bytes | None:
    """The value that was put, or None if it or its key has changed since."""
    value = stored[:-_SIZE]
    return value if with_checksum(key, value) == stored else None
