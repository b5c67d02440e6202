"""Farms, meters and relays, as an owner sees them. A simulation can stand in for them without a socket."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from lowmere.core.protocol.messages import Rejected
from lowmere.core.protocol.relay.messages import ToRelay


class Peer(Protocol):
    """One connection. Nothing here waits, and after its end everything is ignored."""

    site_id: str  # from its certificate; or the id of a meter

    @property
    def fingerprint(self) -> bytes:
        """The SHA-256 of its TLS key."""

    def write(self, framed: bytes) -> None:
        """Send a message that `frame` has made."""

    def reject(self, answer: Rejected) -> None:
        """Send a rejection, and log the peer if no honest farm would have earned it."""

    def close(self) -> None:
        """End the connection. The owner is told later, so its connections may be walked meanwhile."""


class ShareHolder(NamedTuple):
    """The relay that holds a farm's shares."""

    name: str  # its replica's, a slash, and a number that is new for each link
    send: Callable[[str, int, ToRelay], None]  # given the owner's feeder and fence
