"""A connected farm or meter, as an owner sees it. A simulation can stand in for it without a socket."""

from typing import Protocol

from lowmere.core.protocol.messages import Rejected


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
