"""When to poll the store: at the same instants in every process of every replica.

Each confirmed read or write wakes every member, and waking costs more than the work. Requests that come
together share those wake-ups, and often a round of Raft and a sync. Nothing but CPU rests on the clocks
agreeing. See journal/decisions/between-rounds.md.
"""

import asyncio
import time

from lowmere.runtime.timers import until_multiple_s

PHASE_S = 0.3  # after the whole second, at which rounds and ticks begin
_lead_s = 0.0  # of the clock that polls go by, over the event loop's


def keep_step_with_other_machines() -> None:
    """Times this process's polls by the wall clock as it is now. Setting that clock later moves none."""
    global _lead_s
    _lead_s = time.time() - time.monotonic() - PHASE_S


def until_poll_s(period_s: float) -> float:
    """How long it is until the next poll of one who polls that often."""
    return until_multiple_s(period_s, _lead_s)


async def sleep_to_poll(period_s: float) -> None:
    """Return at that time."""
    await asyncio.sleep(until_poll_s(period_s))
