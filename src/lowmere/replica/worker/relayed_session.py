"""One farm's or meter's connection, as a worker sees it through a relay."""

import asyncio
import hashlib
from collections.abc import Callable
from typing import Protocol, cast

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey
from cryptography.hazmat.primitives.serialization import load_der_public_key

from lowmere.core.protocol.differences import Differences
from lowmere.core.protocol.messages import FromFarm, Ping, Rejected
from lowmere.replica.link.batches import ITEM_BYTES, Link
from lowmere.replica.link.gateway import RateLimitedLog, frame, unframe
from lowmere.replica.link.greeting import read_message
from lowmere.replica.link.messages import Admit, Attach, HangUp
from lowmere.replica.link.peer import Peer, ShareHolder
from lowmere.replica.owner.guard import Guard

MAX_UNREAD_BYTES = 2**19  # from one peer, after which it is dropped


class Listener(Protocol):
    """What takes a farm's messages as they come: its owner."""

    guard: Guard

    def received(self, connection: Peer, message: FromFarm | Rejected) -> None:
        """Take a message."""

    def set_silent(self, connection: Peer, is_silent: bool) -> None:
        """Note that the farm has stopped answering pings, or answers again."""

    def left(self, connection: Peer) -> None:
        """Note the session's end."""


class RelayedSession:
    """A `Peer`. Its messages are queued until it has a listener, so an admitted farm needs no task."""

    # By these a simulation knows when every message has been handled, and its clock may move on.
    sent = received = 0
    on_received: Callable[[], object] = bool  # also called at the session's end

    def __init__(self, link: Link, attach: Attach, bad_peers: RateLimitedLog, relay: ShareHolder) -> None:
        self.site_id, self.feeder_id, self.fence = attach.name, attach.feeder_id, attach.fence
        self.fingerprint = hashlib.sha256(attach.key).digest()
        self.relay, self.has_ended, self.is_meter = relay, False, attach.first is None
        self._link, self._number, self._key_der, self._bad_peers = link, attach.session, attach.key, bad_peers
        self.differences: Differences | None = None  # if the farm takes them
        self._listener: Listener | None = None
        self._unread: list[bytes | Rejected] = []
        self._unread_bytes = 0
        self._arrival: asyncio.Future[None] | None = None

    @property
    def key(self) -> EllipticCurvePublicKey:
        """The peer's TLS key. Only a forged certificate holds another kind."""
        return cast(EllipticCurvePublicKey, load_der_public_key(self._key_der))

    def write(self, framed: bytes) -> None:
        """Send a frame, without waiting."""
        if not self.has_ended:
            self.sent += 1
            if self.differences and (shorter := self.differences.shorter(unframe(framed))):
                framed = frame(shorter)
            self._link.write(self._number, framed)

    def reject(self, answer: Rejected) -> None:
        """Send a rejection, and log the peer if no honest farm would have earned it."""
        self._bad_peers.add_rejection(self.site_id, answer)
        self.write(frame(answer))

    def admit(self) -> None:
        """Tell the relay that the register has accepted the peer's key."""
        self._link.send(Admit(self._number))

    def close(self) -> None:
        """Have the relay close the peer's connection, after what has been written to it."""
        if not self.has_ended:
            self._link.send(HangUp(self._number))
            self.has_ended = True
            self._unread.clear()
            asyncio.get_running_loop().call_soon(self.end)

    def listen(self, listener: Listener) -> None:
        """Give `listener` all of a farm's messages, beginning with those that are queued."""
        self._listener = listener
        while self._unread:
            self._pass_on(listener, self._unread.pop(0))
        if self.has_ended:
            self.end()

    async def receive_bytes(self) -> bytes | Rejected | None:
        """The next message, still encoded; None at the end."""
        while not self._unread and not self.has_ended:
            self._arrival = asyncio.get_running_loop().create_future()
            await self._arrival
        if not self._unread:
            return None
        self._unread_bytes -= _size(self._unread[0])
        return self._unread.pop(0)

    def deliver(self, data: bytes | Rejected) -> None:
        """Take a message from the relay."""
        if self.has_ended:
            return
        if self._listener:
            self._pass_on(self._listener, data)
            return
        self._unread.append(data)
        self._unread_bytes += _size(data)
        self._wake()
        if self._unread_bytes > MAX_UNREAD_BYTES:
            self.close()

    def set_silent(self, is_silent: bool) -> None:
        """Take the relay's word on whether the farm answers pings."""
        if self._listener:
            with self._listener.guard:
                self._listener.set_silent(self, is_silent)

    def count_held(self) -> None:
        """Note a message of the farm's that came by another way."""
        self.received += 1
        self.on_received()

    def end(self) -> None:
        """End the session, and leave the peer's connection to the relay."""
        listener, self._listener, self.has_ended = self._listener, None, True
        self._wake()
        if listener:
            with listener.guard:
                listener.left(self)
        self.on_received()

    def _pass_on(self, listener: Listener, data: bytes | Rejected) -> None:
        message = read_message(data)
        self.received += not isinstance(message, Ping)  # as the farm counts
        self.on_received()
        with listener.guard.taking_from(self.site_id):
            listener.received(self, message)

    def _wake(self) -> None:
        if self._arrival and not self._arrival.done():
            self._arrival.set_result(None)


def _size(data: bytes | Rejected) -> int:
    return ITEM_BYTES + (len(data) if isinstance(data, bytes) else 0)
