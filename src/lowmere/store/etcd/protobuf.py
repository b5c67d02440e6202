"""As much of protobuf as etcd's files need: varints and bytes."""

from collections.abc import Iterator


class ProtobufMessage:
    """The fields of a protobuf message, by number. Raises ValueError if it isn't one."""

    def __init__(self, data: bytes) -> None:
        self.numbers: dict[int, list[int]] = {}
        self.blobs: dict[int, bytes] = {}
        at = 0
        while at < len(data):
            tag, at = read_varint(data, at)
            value, at = read_varint(data, at)
            if tag < 8 or tag & 7 not in (0, 2):
                raise ValueError(f"a field has tag {tag}; expected a number or bytes")
            if tag & 7 == 0:
                self.numbers.setdefault(tag >> 3, []).append(value)
            else:
                self.blobs[tag >> 3] = data[at : at + value]
                at += value
        if at > len(data):
            raise ValueError(f"a message has {len(data)} bytes; expected {at}")

    def number(self, field: int) -> int:
        """A varint field's last value; 0 if it is absent."""
        return self.numbers.get(field, [0])[-1]

    def blob(self, field: int) -> bytes:
        """A bytes field's value; empty if it is absent."""
        return self.blobs.get(field, b"")


def repeated(data: bytes, field: int) -> Iterator[bytes]:
    """Each value of a repeated bytes field."""
    at = 0
    while at < len(data):
        tag, at = read_varint(data, at)
        size, at = read_varint(data, at)
        if tag & 7 == 2:
            if tag >> 3 == field:
                yield data[at : at + size]
            at += size


def read_varint(data: bytes, at: int) -> tuple[int, int]:
    """The number that starts at this offset, and the offset after it."""
    value = shift = 0
    for byte in data[at : at + 10]:
        value |= (byte & 0x7F) << shift
        shift, at = shift + 7, at + 1
        if byte < 0x80:
            return value, at
    raise ValueError("a number has no end")


def encode(*fields: int | bytes) -> bytes:
    """A message whose fields are numbered from 1."""
    return b"".join(
        _varint(number << 3) + _varint(field)
        if isinstance(field, int)
        else _varint(number << 3 | 2) + _varint(len(field)) + field
        for number, field in enumerate(fields, 1)
    )


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)
