"""Tags, which let farms carry the replicas' share of their own pads without being able to change it.

    tag = BLAKE2s(key of the epoch; farm's place, stock's number, tick, that tick's share), cut to TAG_BYTES

The owner tags the very bytes whose proof has passed, and forgets them. Each report brings one tick's share
back with its tag. So an owner needs only the key, and replicas see nothing that the stock had not shown them.
"""

import hashlib
import hmac
import struct

import numpy as np

from lowmere.core.secagg.live.shares import EPOCH_TICKS, SLOT_BYTES, TAG_BYTES

KEY_BYTES = 32
_NAMED = struct.Struct("<IIQ")  # the farm's place, the stock's number, and the tick
_TAGGED = np.dtype([("place", "<u4"), ("number", "<u4"), ("tick", "<u8"), ("words", f"V{SLOT_BYTES}")])


class Tagger:
    """Makes and checks one epoch's tags."""

    def __init__(self, key: bytes) -> None:
        self.key = key
        self._keyed = hashlib.blake2s(key=key, digest_size=TAG_BYTES, person=b"lowmere")

    def of_stock(self, place: int, number: int, first_tick: int, masked: bytes) -> bytes:
        """A tag for each of the epoch's ticks."""
        tagged = np.empty(EPOCH_TICKS, _TAGGED)
        tagged["place"], tagged["number"] = place, number
        tagged["tick"] = np.arange(first_tick, first_tick + EPOCH_TICKS)
        tagged["words"] = np.frombuffer(masked, _TAGGED["words"], EPOCH_TICKS)
        return b"".join(map(self._tag, tagged.view(f"V{_TAGGED.itemsize}").tolist()))

    def accepts(self, place: int, number: int, tick: int, words: bytes, tag: bytes) -> bool:
        """Whether this is the share that was tagged for this farm, stock and tick."""
        return hmac.compare_digest(tag, self._tag(_NAMED.pack(place, number, tick) + words))

    def _tag(self, data: bytes) -> bytes:
        mac = self._keyed.copy()
        mac.update(data)
        return mac.digest()
