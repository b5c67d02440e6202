"""One look at the clock for all of a worker's owners, who look for themselves while it is in doubt."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from lowmere.replica.owner.feeder_owner import CLOCK_LOOK_S
from lowmere.runtime.timers import sleep_to_multiple

WAKE_ALL_LOOKS = 120  # A clock that is set in many small steps is never in doubt, so owners look anyway.


class ClockWatch:
    """Wakes the owners when the worker's clock is disputed, or has just been set. Keep `run` going."""

    def __init__(self, is_disputed: Callable[[], bool]) -> None:
        self._is_disputed, self._news = is_disputed, asyncio.Event()

    def look(self) -> None:
        """Wakes them if that is so now."""
        if self._is_disputed():
            self._wake()

    async def until_in_doubt(self) -> None:
        """Returns once an owner should look at its clock."""
        await self._news.wait()

    async def run(self) -> NoReturn:
        """Look until cancelled."""
        while True:
            for _ in range(WAKE_ALL_LOOKS):
                await sleep_to_multiple(CLOCK_LOOK_S)
                self.look()
            self._wake()

    def _wake(self) -> None:
        self._news.set()
        self._news.clear()
