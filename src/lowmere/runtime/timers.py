"""Timers that many tasks of one process share, so that it wakes once for all."""

import asyncio
import math

_EARLY = 0.01  # of a period, by which a timer may fire early


async def sleep_to_multiple(period_s: float) -> None:
    """Return when the event loop's time is next a multiple of the period."""
    now_s = asyncio.get_running_loop().time()
    await asyncio.sleep(period_s * math.ceil(now_s / period_s + _EARLY) - now_s)
