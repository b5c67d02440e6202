"""A farm's orders, deflated and cut into datagrams."""

import zlib
from functools import lru_cache
from typing import NamedTuple

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.editions.messages import MOST_PIECES, EditionPiece
from lowmere.core.protocol.live_sum.messages import PIECE_BYTES
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, FallBack, NewRoundInputs


class Orders(NamedTuple):
    """All of an edition but the listing, as a session would have brought it."""

    fall_back: FallBack | None
    inputs: NewRoundInputs


def pieces_of(orders: Orders) -> tuple[EditionPiece, ...]:
    """The datagrams' messages; none if too many would be needed."""
    return _pieces_of(encode(orders))


@lru_cache(maxsize=64)  # Most of a feeder's farms have the same orders.
def _pieces_of(encoded: bytes) -> tuple[EditionPiece, ...]:
    data = zlib.compress(encoded)
    starts, checksum = range(0, len(data), PIECE_BYTES), zlib.crc32(data)
    if len(starts) > MOST_PIECES:
        return ()
    parts = (data[start : start + PIECE_BYTES] for start in starts)
    return tuple(EditionPiece(checksum, index, len(starts), part) for index, part in enumerate(parts))


def orders_in(pieces: list[EditionPiece]) -> Orders:
    """The orders that these pieces, in order, make up. Raises Malformed."""
    try:
        data = b"".join(piece.data for piece in pieces)
        return decode(zlib.decompressobj().decompress(data, MAX_COORDINATOR_MESSAGE_BYTES), Orders)
    except zlib.error as error:
        raise Malformed(f"the pieces make no orders: {error}") from None
