"""Timers that many tasks of one process share, so that it wakes once for all."""

import asyncio
import math
from collections.abc import Callable
from typing import NoReturn

_EARLY = 0.01  # of a period, by which a timer may fire early


def until_multiple_s(period_s: float, lead_s: float = 0.0) -> float:
    """How long it is until the event loop's time, plus `lead_s`, is next a multiple of the period, if any."""
    now_s = asyncio.get_running_loop().time() + lead_s
    return period_s and period_s * math.ceil(now_s / period_s + _EARLY) - now_s


async def sleep_to_multiple(period_s: float) -> None:
    """Return at that time."""
    await asyncio.sleep(until_multiple_s(period_s))


class SharedTimer:
    """Makes calls at each multiple of a period. One task makes them all, since waking one costs more."""

    def __init__(self, period_s: float) -> None:
        self._period_s = period_s
        self._calls: dict[asyncio.Future[NoReturn], Callable[[], None]] = {}
        self._task: asyncio.Task[None] | None = None  # while there are any

    async def repeat(self, call: Callable[[], None]) -> NoReturn:
        """Make this call each time, until cancelled. Raises whatever it does, which stops no other."""
        failed: asyncio.Future[NoReturn] = asyncio.get_running_loop().create_future()
        self._calls[failed] = call
        self._task = task = self._task or asyncio.create_task(self._run())
        try:
            await failed
        finally:
            del self._calls[failed]
            if not self._calls:
                self._task = None
                task.cancel()

    async def _run(self) -> None:
        while True:
            await sleep_to_multiple(self._period_s)
            for failed, call in self._calls.items():
                try:
                    if not failed.done():
                        call()
                except Exception as error:
                    failed.set_exception(error)
