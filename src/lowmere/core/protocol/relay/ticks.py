"""What a relay remembers of one feeder's live sum from one owner to the next, as a pure machine.

A keeper answers each tick once, but one member's answer opens its group. So two owners that asked different
members about one tick could subtract their sums, and read a farm that only one of them counted (P5).
"""

from lowmere.core.protocol.relay.messages import Asking, LastAsked, TickToRelay


class AskedTick:
    """The last tick that any owner put to the keepers."""

    def __init__(self) -> None:
        self._tick = 0

    def from_owner(self, message: TickToRelay) -> LastAsked | None:
        """Take an owner's message, and return the answer if it has one."""
        if isinstance(message, Asking):
            self._tick = max(self._tick, message.tick)
            return None
        return LastAsked(self._tick)
