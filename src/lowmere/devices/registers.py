"""One number in a Modbus device's registers, as its manual describes it."""

import math
import struct
from typing import Annotated, Literal

from msgspec import Meta

from lowmere.devices.modbus import ModbusClient

Address = Annotated[int, Meta(ge=0, le=0xFFFF)]  # as on the wire: a manual's 40001 or 30001 is 0
NumberType = Literal["int16", "uint16", "int32", "uint32", "int64", "uint64", "float32", "float64"]
Table = Literal["holding", "input"]
WordOrder = Literal["big", "little"]  # "big" if the first register is the most significant

_FORMATS = {"int16": ">h", "uint16": ">H", "int32": ">i", "uint32": ">I", "int64": ">q", "uint64": ">Q"}
_FORMATS |= {"float32": ">f", "float64": ">d"}


class NoValue(OSError):
    """The register holds the device's mark for "no value"."""


async def read_number(
    client: ModbusClient, unit: int, address: int, kind: NumberType, table: Table, word_order: WordOrder
) -> float:
    """The number at an address. Raises OSError, also if the device says that it has none."""
    return number_in(await client.read(unit, address, size_of(kind), table), address, kind, word_order)


def size_of(kind: NumberType) -> int:
    """How many registers a number takes."""
    return struct.calcsize(_FORMATS[kind]) // 2


def largest(kind: NumberType) -> float:
    """The largest number that a type can hold."""
    return math.inf if kind.startswith("float") else 2.0 ** (16 * size_of(kind) - kind.startswith("int")) - 1


def number_in(words: list[int], address: int, kind: NumberType, word_order: WordOrder) -> float:
    """The number at the start of `words`, read from `address`. Raises OSError if they hold "no value"."""
    words = words[: (count := size_of(kind))]
    data = struct.pack(f">{count}H", *(words if word_order == "big" else reversed(words)))
    (number,) = struct.unpack(_FORMATS[kind], data)
    # Devices say "no value" with NaN, or with an end of the integer's range.
    end = 2 ** (16 * count)
    markers = {"f": (), "u": (end - 1,), "i": (-end // 2, end // 2 - 1)}[kind[0]]
    if not math.isfinite(number) or number in markers:
        raise NoValue(f"holds 0x{data.hex()} at address {address}, which means that it has no value")
    return float(number)


def words_for(number: float, kind: NumberType, word_order: WordOrder) -> list[int]:
    """The registers that hold a number. An integer is rounded toward zero. Raises OSError if it won't fit."""
    try:
        data = struct.pack(_FORMATS[kind], number if kind.startswith("float") else int(round(number, 6)))
    except (struct.error, OverflowError, ValueError):
        raise OSError(f"can't hold {number:g} in a {kind}") from None
    words = list(struct.unpack(f">{len(data) // 2}H", data))
    return words if word_order == "big" else words[::-1]
