"""A relay's book, for tests that carry one datagram at a time."""

from lowmere.core.protocol.datagrams.batch import SENDER_BYTES, Datagrams
from lowmere.core.protocol.datagrams.messages import Arrival, Replies
from lowmere.core.protocol.datagrams.relay import ReplyBook


class Book(ReplyBook):
    """A sender is any hashable value."""

    def __init__(self, replica_secret: bytes, first_nonce: bytes) -> None:
        super().__init__(replica_secret, first_nonce)
        self._numbers, self._senders = dict[object, int](), list[object]()

    def take_one(
        self, now_s: float, data: bytes, sender: object, is_over_tls: bool
    ) -> tuple[str, Arrival] | bytes | None:
        """A datagram's feeder and contents, or the relay's own reply to it, or None."""
        if sender not in self._numbers:
            self._numbers[sender] = len(self._senders)
            self._senders.append(sender)
        batch = Datagrams.of([(self._numbers[sender].to_bytes(SENDER_BYTES), data)])
        for feeder_id, (arrival,) in self.take(now_s, batch, is_over_tls).items():
            return feeder_id, arrival
        return next((reply for _, reply in self.seal().each()), None)

    def seal_one(self, replies: Replies) -> list[tuple[object, bytes]]:
        self.unsealed.append(replies)
        return [(self._senders[int.from_bytes(sender)], data) for sender, data in self.seal().each()]
