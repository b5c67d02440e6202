"""Making hostile inputs out of honest ones. FUZZ_SCALE multiplies how many each test tries."""

import math
import os
import random
from collections.abc import Iterator

import msgspec
import numpy as np

from lowmere.core.protocol.codec import encode

SCALE = float(os.environ.get("FUZZ_SCALE", "1"))
INTEGERS = [0, 1, 2, -1, 95, 96, 2**16, 2**31 - 1, 2**31, 2**32, 2**63 - 1, -(2**63), 2**64 - 1]
FLOATS = [0.0, -0.0, 1.0, -1.0, 5e-324, 1e-38, 1e6, 3e38, -3e38, 1.7e308, -1.7e308, math.inf, math.nan]
TEXTS = [
    "",
    "farm-00",
    "farm-03",
    "Hello",
    "MaskedShare",
    "\0",
    "\nforged",
    "%s%n",
    "é" * 299,
    "[",
    "a:b:c",
    "..:1",
]


def seed_name(kind: type) -> str:
    """The name that seeds draws for a type of message: its first, so that renaming it changes no test."""
    first = {"MaskedShare": "Draw", "MaskTotal": "Masks", "KeyExchange": "Meet", "SiteConfig": "Listing"}
    return first.get(kind.__name__, kind.__name__)


def tries(name: str, count: int, record_property) -> Iterator[random.Random]:
    """One generator, seeded by `name`, once for each input. The full run adds up what is recorded here."""
    rng, count = random.Random(name), math.ceil(count * SCALE)
    yield from [rng] * count
    record_property("inputs", count)


def bytes_mutant(rng: random.Random, data: bytes) -> bytes:
    out = bytearray(data)
    for _ in range(rng.choice((1, 1, 2, 8))):
        at = rng.randrange(min(len(out), rng.choice((16, 64, len(out)))) + 1)
        match rng.randrange(6):
            case 0:
                del out[at:]
            case 1:
                del out[at : at + rng.choice((1, 4, 64))]
            case 2:
                out[at:at] = rng.randbytes(rng.choice((1, 4, 64)))
            case 3:  # MessagePack's longest array, map and string, and deep nesting; then TOML's and JSON's
                longest = [kind + b"\xff" * 4 for kind in (b"\xdd", b"\xdf", b"\xdb")]
                out[at:at] = rng.choice([*longest, b"\x91" * 3000, b"[" * 3000, b"9" * 5000])
            case _:
                out[at : at + 1] = rng.randbytes(1)
    return bytes(out)


def mutant(rng: random.Random, value):
    """Of the same type and mostly the same sizes, so that it gets past the decoder."""
    match value:
        case msgspec.Struct() if value.__struct_fields__:
            field = rng.choice(value.__struct_fields__)
            changed = {field: mutant(rng, getattr(value, field))}
            return type(value)(**msgspec.structs.asdict(value) | changed)
        case bool():
            return not value
        case int():
            return rng.choice([*INTEGERS, value ^ 1, value // 2, abs(value) % 2**31 + 100])
        case float() | None:
            return rng.choice(FLOATS)
        case str():
            return rng.choice(TEXTS)
        case bytes():
            return _array_mutant(rng, value)
        case dict() if value:
            key = rng.choice(list(value))
            return rng.choice([{}, value | {key: mutant(rng, value[key])}, {mutant(rng, key): value[key]}])
        case tuple() if value and rng.random() < 0.7:
            at = rng.randrange(len(value))
            return (*value[:at], mutant(rng, value[at]), *value[at + 1 :])
        case tuple():
            return rng.choice([(), value[:1], value[1:], value * 2, value[::-1], tuple(TEXTS)])
    return value


def encoded_mutant(rng: random.Random, message, raw: float) -> bytes:
    """`raw` is the chance that the bytes are damaged, and not the fields."""
    if rng.random() < raw:
        return bytes_mutant(rng, encode(message))
    for _ in range(rng.choice((1, 1, 2, 3))):
        message = mutant(rng, message)
    return encode(message)


def _array_mutant(rng: random.Random, data: bytes) -> bytes:
    if not data or len(data) % 4 or rng.random() < 0.25:
        return rng.choice([b"", data[:-1], data[:-4], data[:4], data * 2, rng.randbytes(len(data) or 24)])
    values, start = np.frombuffer(data, "<f4").copy(), rng.randrange(len(data) // 4)
    with np.errstate(over="ignore"):
        values[rng.choice([slice(None), slice(start, None), start])] = rng.choice([*FLOATS, 100.0, 499.0])
    return values.tobytes()
