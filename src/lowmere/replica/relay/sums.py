"""A relay's part in one owner's secure sums: a `RelayMachine`, joined to the link to that owner."""

import asyncio
from collections.abc import Callable

from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.core.protocol.relay.messages import TickToRelay, ToRelay
from lowmere.core.protocol.relay.ticks import AskedTick
from lowmere.replica.link.batches import Link
from lowmere.replica.link.messages import ForOwner

BYTES_PER_FARM = 600  # in a batch, roughly: a share without its masked words


class RelaySums:
    """Keeps farms' shares, and tells the owner of them once in each turn of the event loop."""

    def __init__(
        self,
        link: Link,
        feeder_id: str,
        fence: int,
        asked: AskedTick | None,
        on_check: Callable[[], object] = bool,
    ) -> None:
        """`on_check` is called at each step of a round's check."""
        self._on_check = on_check
        self._link, self._feeder_id, self._fence = link, feeder_id, fence
        self._machine = RelayMachine(asked)
        self._held = 0  # farms' messages that the owner has yet to hear of

    def from_farm(self, site_id: str, message: MaskedShare) -> None:
        """Take the message of a farm that the owner has admitted."""
        self._machine.from_farm(site_id, message)
        if not self._held:
            asyncio.get_running_loop().call_soon(self.flush)
        self._held += 1

    def from_owner(self, message: ToRelay) -> None:
        """Take the owner's message, and answer at once. The answer to a tick's must go by itself."""
        if self._held:
            self.flush()
        if not isinstance(message, TickToRelay):
            self._on_check()
        self._machine.from_owner(message)
        self.flush()

    def flush(self) -> None:
        """Send the owner all that it has yet to hear."""
        held, self._held = self._held, 0
        if messages := self._machine.outbox():
            self._link.send(ForOwner(self._feeder_id, self._fence, messages), BYTES_PER_FARM * held)
