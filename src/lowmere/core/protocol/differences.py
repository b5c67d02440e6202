"""Sends a farm's new caps as their difference from the last: about 100 bytes, in place of 2,000 with prices.

Each `NewRoundInputs` is deflated with the connection's last one as its dictionary. Only the two ends of a
connection see that, and each must be given every message, in order.
"""

import zlib
from functools import lru_cache

import msgspec

from lowmere.core.protocol.codec import Malformed, Message, decode
from lowmere.core.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES, NewRoundInputs


class Difference(Message, frozen=True):
    """A `NewRoundInputs`, for a farm whose `Hello` has offered to take it so."""

    deflated: bytes


def _is(kind: type[Message], data: bytes) -> bool:
    """Whether these are a message of this kind. Its name follows its format and its length."""
    return data.startswith(_tag_of(kind), 2)


@lru_cache
def _tag_of(kind: type[Message]) -> bytes:
    return msgspec.msgpack.encode(kind.__name__)


@lru_cache(maxsize=16)  # Most of a feeder's farms have the same two.
def _difference(last: bytes, new: bytes) -> Difference:
    deflater = zlib.compressobj(zdict=last)
    return Difference(deflater.compress(new) + deflater.flush())


class Differences:
    """One end of a connection."""

    def __init__(self) -> None:
        self._last = b""

    def shorter(self, data: bytes) -> Difference | None:
        """What the owner may send in place of this encoded message, if anything."""
        if not _is(NewRoundInputs, data):
            return None
        last, self._last = self._last, _shared(data)
        return _difference(last, self._last) if last else None

    def whole(self, data: bytes) -> bytes:
        """The encoded message that the farm has been sent. Raises Malformed."""
        if _is(Difference, data):
            inflater = zlib.decompressobj(zdict=self._last)
            try:
                data = inflater.decompress(decode(data, Difference).deflated, MAX_COORDINATOR_MESSAGE_BYTES)
            except zlib.error as error:
                raise Malformed(f"a difference does not follow from the last message: {error}") from None
            if not inflater.eof:
                raise Malformed("a difference is cut short, or too long")
        if _is(NewRoundInputs, data):
            self._last = data
        return data


@lru_cache(maxsize=16)
def _shared(data: bytes) -> bytes:
    """One copy of equal bytes, however many connections remember them."""
    return data
