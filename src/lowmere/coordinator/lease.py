"""An owner's recent proof from the store that it still owns its feeder.

What a round says is stored first, so the fence stops an old owner. The live signal is not stored, and needs
this instead. It is no etcd lease: nothing waits for it to end, and a new owner may start while it runs.
"""

import asyncio
from collections.abc import Awaitable, Callable

from lowmere.coordinator.clock_guard import ClockReading
from lowmere.store.feeder_log import persist

RENEW_S = 1.0
LEASE_S = 3.0  # from asking for the proof; long enough to sit out an election in the store


class Lease:
    """Proof of ownership, held for LEASE_S from the start of each read that found the fence unchanged."""

    def __init__(
        self, confirm_fence: Callable[[float], Awaitable[None]], read_clocks: Callable[[], ClockReading]
    ) -> None:
        """`confirm_fence` is given its deadline in seconds, and raises if it can't confirm."""
        self._confirm_fence, self._read_clocks = confirm_fence, read_clocks
        self._asked: ClockReading | None = None

    def is_held(self) -> bool:
        """Whether the last proof is fresh. The wall clock counts too, since only it shows a suspend."""
        now, asked = self._read_clocks(), self._asked
        return bool(asked and max(now.monotonic_s - asked.monotonic_s, now.wall_s - asked.wall_s) < LEASE_S)

    async def keep_renewed(self, on_renewed: Callable[[], None]) -> None:
        """Renew until cancelled. Raises Fenced once another owner has the feeder."""
        while True:
            await persist(self._renew)
            on_renewed()
            await asyncio.sleep(RENEW_S)

    async def _renew(self, wait_s: float) -> None:
        asked = self._read_clocks()
        await self._confirm_fence(min(wait_s, LEASE_S))
        self._asked = asked
