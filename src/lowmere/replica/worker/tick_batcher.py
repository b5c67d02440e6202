"""Has a large worker take each feeder's datagrams from all relays at once, and answer all feeders together.

A feeder's farms are spread over every relay, so each relay brings it a handful of datagrams. Taking a handful
costs as much as ten more. See journal/decisions/a-workers-tick.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import NoReturn

from lowmere.core.protocol.datagrams.messages import Arrival
from lowmere.replica.link.batches import URGENT_SLICE_S
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.runtime.timers import sleep_to_multiple

MOST_HELD = 20_000  # datagrams. Any more are taken as they come, so an overloaded worker reads no more.


class TickBatcher:
    """Takes datagrams, and then sends replies, at multiples of `pace_s`. Keep `run` going."""

    def __init__(self, send_replies: Callable[[], None]) -> None:
        self.pace_s = 0.0  # With none, nothing is held.
        self.timing: Callable[[int], contextlib.AbstractContextManager[object]] = contextlib.nullcontext
        self._send_replies = send_replies
        self._held: dict[Owner, int] = {}  # how many datagrams, in the order that owners began to wait
        self._count = 0  # of them all
        self._has_work = asyncio.Event()

    def add(self, owner: Owner, relay: str, arrivals: list[Arrival]) -> None:
        """Take a relay's datagrams for an owner, now or with the next batch."""
        owner.datagrams.hold(relay, arrivals)
        self._held[owner] = self._held.get(owner, 0) + len(arrivals)
        self._count += len(arrivals)
        if self.pace_s and self._count <= MOST_HELD:
            self.wake()
        else:
            self.take(owner)

    def wake(self) -> None:
        """Note that a datagram or a reply is waiting for the next batch."""
        self._has_work.set()

    def take(self, owner: Owner) -> None:
        """Have an owner take now whatever is held for it."""
        if (count := self._held.pop(owner, None)) is not None:
            self._count -= count
            with owner.guard, self.timing(count):
                owner.take_datagrams()

    async def run(self) -> NoReturn:
        """Take each batch when it is due, in slices that leave time for heartbeats."""
        while True:
            await self._has_work.wait()
            await sleep_to_multiple(self.pace_s)
            until_s = time.monotonic() + URGENT_SLICE_S
            for owner in list(self._held):
                self.take(owner)
                if time.monotonic() > until_s:
                    await asyncio.sleep(0)
                    until_s = time.monotonic() + URGENT_SLICE_S
            self._send_replies()
            if not self._held:
                self._has_work.clear()
