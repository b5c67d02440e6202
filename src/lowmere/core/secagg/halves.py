"""A two-of-three erasure code for a group's sketches, so that each keeper sends only half of them.

The three keepers of a group make the same bytes. One sends the first half, one the second, and one their XOR.
Each adds the hash of the whole, which commits it to just what sending the whole would have.
"""

import hashlib
import itertools
from collections.abc import Iterator, Mapping

import numpy as np

HASH_BYTES = 32


def half_of(whole: bytes, member: int) -> bytes:
    """What the keeper at this place in its group sends, for an even number of bytes."""
    first, second = whole[: len(whole) // 2], whole[len(whole) // 2 :]
    return (first, second, _xor(first, second))[member] + hashlib.sha256(whole).digest()


def is_half_of(half: bytes, whole: bytes) -> bool:
    """Whether the half's sender committed to this whole."""
    return half[-HASH_BYTES:] == hashlib.sha256(whole).digest()


def wholes_from(halves: Mapping[int, bytes]) -> Iterator[bytes]:
    """What each pair of members' halves makes. It is garbage unless `is_half_of` says otherwise."""
    for pair in itertools.combinations(halves.items(), 2):
        known = {member: half[:-HASH_BYTES] for member, half in pair}
        third = _xor(*known.values())
        yield known.get(0, third) + known.get(1, third)


def _xor(one: bytes, other: bytes) -> bytes:
    return bytes(np.bitwise_xor(np.frombuffer(one, np.uint8), np.frombuffer(other, np.uint8)).data)
