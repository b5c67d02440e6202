"""The bytes of everything sent or stored: one byte of format version, then MessagePack.

Each type has its own version: 1, unless the class sets `FORMAT`. Signatures and digests are taken over these
bytes, so raising one type's version must leave the others' as they are. Any change to a stored type raises
it, so that an earlier release refuses the value, and can't write it back without its new fields. That goes
for a change to any type inside it too. `tests/upgrade/test_stored_types.py` enforces the rule.

Earlier bytes are read by a converter in `core/formats/`, or as they are if the type has only gained fields.
What an operator may have to read is JSON instead, with the version in its field `format`.
"""

from collections.abc import Callable
from functools import cache
from importlib import import_module
from typing import Annotated, Any, TypeVar, get_args

import msgspec
from msgspec import Meta, Struct

from lowmere.errors import UserError

JSON_FORMAT = 1
CONVERTERS_PACKAGE = "lowmere.core.formats"  # loaded with the first earlier value, as most runs meet none

T = TypeVar("T")
Converter = TypeVar("Converter", bound=Callable[[bytes], Any])
NUMBERS = 2**31
_COPIED_BYTES = 4096  # Under this, a copy costs less than a view.
Number = Annotated[int, Meta(ge=0, lt=NUMBERS)]


class Message(Struct, frozen=True, array_like=True, tag=True):
    """A message on the wire. One of an earlier format is refused: farms and replicas upgrade together."""


class Malformed(Exception):
    """The other side's error: these bytes are not what they should be."""


class NewerFormat(Malformed, UserError):
    """The bytes are from a later Lowmere. That is not damage, so it is never a reason to start afresh."""

    def __init__(self, found: int, known: int) -> None:
        super().__init__(f"written in format {found}, but this Lowmere reads format {known}: upgrade it")


class _Versioned(Struct):
    format: int = 1  # Its first JSON did not say so.


_converters: dict[tuple[Any, int], Callable[[bytes], Any]] = {}


def converts(kind: Any, *formats: int) -> Callable[[Converter], Converter]:
    """Register a function that reads these earlier formats of a type, from the bytes after the first."""

    def register(convert: Converter) -> Converter:
        _converters.update({(kind, format): convert for format in formats})
        return convert

    return register


def encode(value: object) -> bytes:
    """The value's bytes, for the wire or the store."""
    return bytes([_format_of(value)]) + msgspec.msgpack.encode(value)


def encode_as(value: object, format: int) -> bytes:
    """The value's bytes under an earlier format's number, for replicas that have yet to be upgraded.

    They skip the fields that they don't know, so it is only for values that they never write back.
    """
    return bytes([format]) + msgspec.msgpack.encode(value)


def decode(data: bytes, kind: type[T]) -> T:
    """The value of this type that `encode` made, in this release or an earlier one. Raises Malformed."""
    read: Callable[[bytes], T] = reader(kind)  # type: ignore[arg-type]
    return read(data)


@cache
def reader(kind: Any) -> Callable[[bytes], Any]:
    """`decode` for one type. Looking a union up takes longer than reading a short message."""
    latest, unpack = _latest_format(kind), msgspec.msgpack.Decoder(kind).decode

    def read(data: bytes) -> Any:
        if not data or not (format := data[0]):
            raise Malformed(f"format {data[:1].hex() or 'missing'}; expected 01 or higher")
        if format > latest:
            raise NewerFormat(format, latest)
        body = data[1:] if len(data) < _COPIED_BYTES else memoryview(data)[1:]
        try:
            if format < latest and (convert := _converter(kind, format)):
                return convert(bytes(body))
            value = unpack(body)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise Malformed(str(error)[:200]) from None
        if latest == 1:  # It is the format of every member, then.
            return value
        if format > (known := _format_of(value)):  # of this member of a union
            raise NewerFormat(format, known)
        if format < known and isinstance(value, Message):
            raise Malformed(f"written in format {format} by an earlier Lowmere, which must be upgraded")
        return value

    return read


def encode_json(value: Struct) -> bytes:
    """The struct as JSON, with the format's version. It may hold numpy's numbers, which pass for floats."""
    fields = msgspec.to_builtins(value, enc_hook=lambda number: number.item())
    return msgspec.json.encode({"format": JSON_FORMAT, **fields})


def decode_json(data: bytes, kind: type[T]) -> T:
    """The value of this type that `encode_json` made. Raises Malformed."""
    try:
        if (format := msgspec.json.decode(data, type=_Versioned).format) > JSON_FORMAT:
            raise NewerFormat(format, JSON_FORMAT)
        return msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Malformed(str(error)[:200]) from None


def _format_of(value_or_class: object) -> int:
    return getattr(value_or_class, "FORMAT", 1)


def _latest_format(kind: Any) -> int:
    """Of a type, or the highest of a union's."""
    return max(map(_format_of, (kind, *get_args(kind))))


@cache
def _converter(kind: Any, format: int) -> Callable[[bytes], Any] | None:
    import_module(CONVERTERS_PACKAGE)
    return _converters.get((kind, format))
