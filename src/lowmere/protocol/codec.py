"""The bytes of everything sent or stored: one byte of format version, then MessagePack."""

from functools import cache
from typing import Any, TypeVar

import msgspec

FORMAT = 1

T = TypeVar("T")


class Malformed(Exception):
    """The other side's error: these bytes are not what they should be."""


def encode(value: object) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(value)


def decode(data: bytes, kind: type[T]) -> T:
    if data[:1] != bytes([FORMAT]):
        raise Malformed(f"format {data[:1].hex() or 'missing'}; this program reads format {FORMAT:02x}")
    try:
        value: T = _decoder(kind).decode(memoryview(data)[1:])  # type: ignore[arg-type]
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Malformed(str(error)[:200]) from None
    return value


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind)
