"""Many datagrams in three arrays, as a relay receives, opens, seals and sends them."""

from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

Bytes = NDArray[np.uint8]
SENDER_BYTES = 72  # room for a socket's number, an IPv6 peer's address, and ours


class Datagrams(NamedTuple):
    """Datagram n is `data[bounds[n] : bounds[n + 1]]`. Only a transport knows what a sender's bytes mean."""

    data: Bytes
    bounds: NDArray[np.int64]
    senders: Bytes  # datagram x SENDER_BYTES: where each came from, or where the one that it answers did

    @classmethod
    def of(cls, datagrams: Iterable[tuple[bytes, bytes]]) -> Self:
        """A batch of these senders and datagrams. A short sender is padded with zeros."""
        senders, data, sizes = bytearray(), bytearray(), []
        for sender, datagram in datagrams:
            senders += sender.ljust(SENDER_BYTES, b"\0")
            data += datagram
            sizes.append(len(datagram))
        return cls(
            np.frombuffer(data, np.uint8),
            np.array([0, *accumulate(sizes)]),
            np.frombuffer(senders, np.uint8).reshape(len(sizes), SENDER_BYTES),
        )

    def each(self, chosen: NDArray[np.bool_] | None = None) -> Iterator[tuple[bytes, bytes]]:
        """Each sender and datagram, or only those that are `chosen`."""
        for number in range(len(self.senders)) if chosen is None else chosen.nonzero()[0].tolist():
            start, end = self.bounds[number], self.bounds[number + 1]
            yield self.senders[number].tobytes(), self.data[start:end].tobytes()
