"""Array helpers. Arrays travel as little-endian float32 bytes. A slot is a time of day, 0 to 95."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lowmere.core.grid.site import DAY

Floats = NDArray[np.float64]
Bools = NDArray[np.bool_]
_TWO_DAYS = np.tile(np.arange(DAY), 2)


def pack(values: ArrayLike) -> bytes:
    """The values as float32 bytes, which rounds them."""
    return np.asarray(values, dtype="<f4").tobytes()


def unpack(data: bytes) -> Floats:
    """Float32 bytes as a flat float64 array."""
    return np.frombuffer(data, dtype="<f4").astype(np.float64)


def slots_from(now: int) -> NDArray[np.int64]:
    """The slot of each of the day's intervals from `now`."""
    return _TWO_DAYS[now % DAY : now % DAY + DAY].copy()


def pack_slots(slots: Bools) -> bytes:
    """A set of slots as one bit for each, or no bytes if it is empty."""
    return np.packbits(slots).tobytes() if slots.any() else b""


def unpack_slots(data: bytes) -> Bools:
    """By slot, whether it is in the packed set."""
    return np.unpackbits(np.frombuffer(data.ljust(DAY // 8, b"\0"), np.uint8), count=DAY).astype(bool)
