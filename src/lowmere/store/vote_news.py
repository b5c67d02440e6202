"""Tells a feeder's owner when its votes are worth reading. Only a read counts them."""

import asyncio
import contextlib
import math


class VoteNews:
    """Counts the votes that a worker's watch has reported for one feeder."""

    def __init__(self) -> None:
        self.is_watched = False  # The watch has reported one, so the owner need not poll for the next.
        self._count, self._has_grown = 0.0, asyncio.Event()

    def note_vote(self) -> None:
        """Count a vote that has just been stored."""
        self.is_watched = True
        self._count += 1
        self._has_grown.set()

    def note_gap(self) -> None:
        """Note that the watch may have missed any number."""
        self._count = math.inf
        self._has_grown.set()

    def clear(self) -> None:
        """Count from now on."""
        self._count = 0

    async def wait_for(self, votes: int, most_s: float) -> None:
        """Return once so many have been counted, or after `most_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(most_s):
                while self._count < votes:
                    self._has_grown.clear()
                    await self._has_grown.wait()
