"""What a relay remembers of one feeder's live sum from one owner to the next, as a pure machine.

A keeper answers each tick once, but one member's answer opens its group. So two owners that asked different
members about one tick could subtract their sums, and read a farm that only one of them counted (P5).
A relay reserves a tick for only one owner, and an owner needs that of a majority of the replicas. Only each
replica's first relay reserves any, or two owners could both have a majority, by different relays.
"""

from lowmere.core.protocol.relay.messages import Asking, LastAsked, Reserved, TickFromRelay, TickToRelay


class AskedTick:
    """The last tick that any owner put to the keepers."""

    def __init__(self) -> None:
        self._tick = self._fence = 0

    def from_owner(self, message: TickToRelay) -> TickFromRelay:
        """Answer an owner's message."""
        if isinstance(message, Asking) and message.tick > self._tick:
            has_later_owner = message.fence < self._fence
            self._tick, self._fence = message.tick, message.fence  # A restore can lower the fence.
            return Reserved(self._tick, has_later_owner)
        self._fence = max(self._fence, message.fence)
        return LastAsked(self._tick)
