"""Timers that many tasks of one process share, so that it wakes once for all."""

import asyncio
import math

_EARLY = 0.01  # of a period, by which a timer may fire early


def until_multiple_s(period_s: float) -> float:
    """How long it is until the event loop's time is next a multiple of the period; 0 with no period."""
    now_s = asyncio.get_running_loop().time()
    return period_s and period_s * math.ceil(now_s / period_s + _EARLY) - now_s


async def sleep_to_multiple(period_s: float) -> None:
    """Return at that time."""
    await asyncio.sleep(until_multiple_s(period_s))
