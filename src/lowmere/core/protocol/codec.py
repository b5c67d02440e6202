"""The bytes of everything sent or stored: one byte of format version, then MessagePack.

What an operator may have to read is JSON instead, with the version in its field `format`.
"""

from functools import cache
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct

from lowmere.errors import UserError

FORMAT = 1

T = TypeVar("T")
Number = Annotated[int, Meta(ge=0, lt=2**31)]


class Message(Struct, frozen=True, array_like=True, tag=True):
    """A message on the wire. A later format may add fields at the end, which this one skips."""


class Malformed(Exception):
    """The other side's error: these bytes are not what they should be."""


class NewerFormat(Malformed, UserError):
    """The bytes are from a later Lowmere. That is not damage, so it is never a reason to start afresh."""

    def __init__(self, format: int) -> None:
        super().__init__(f"written in format {format}, but this Lowmere reads format {FORMAT}: upgrade it")


class _Versioned(Struct):
    format: int = 1  # Its first JSON did not say so.


def encode(value: object) -> bytes:
    """The value's bytes, for the wire or the store."""
    return bytes([FORMAT]) + msgspec.msgpack.encode(value)


def decode(data: bytes, kind: type[T]) -> T:
    """The value of this type that `encode` made. Raises Malformed."""
    if data[:1] > bytes([FORMAT]):
        raise NewerFormat(data[0])
    if data[:1] != bytes([FORMAT]):
        raise Malformed(f"format {data[:1].hex() or 'missing'}; this program reads format {FORMAT:02x}")
    try:
        value: T = _decoder(kind).decode(memoryview(data)[1:])  # type: ignore[arg-type]
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Malformed(str(error)[:200]) from None
    return value


def encode_json(value: Struct) -> bytes:
    """The struct as JSON, with the format's version."""
    return msgspec.json.encode({"format": FORMAT, **msgspec.to_builtins(value)})


def decode_json(data: bytes, kind: type[T]) -> T:
    """The value of this type that `encode_json` made. Raises Malformed."""
    try:
        if (format := msgspec.json.decode(data, type=_Versioned).format) > FORMAT:
            raise NewerFormat(format)
        return msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Malformed(str(error)[:200]) from None


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind)
