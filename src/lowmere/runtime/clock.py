"""The time of day on the feeder. A simulation replaces it; waits and deadlines always use real seconds."""

import time
from typing import Protocol

from lowmere.core.grid.time import INTERVAL_S as INTERVAL_S
from lowmere.core.grid.time import MAX_SKEW_S as MAX_SKEW_S


def duration_in_words(seconds: float) -> str:
    """A duration in whole days, hours, minutes or seconds, without its sign."""
    for unit_s, unit in (86400, "days"), (3600, "hours"), (60, "minutes"):
        if abs(seconds) >= 2 * unit_s:
            return f"{abs(seconds) / unit_s:.0f} {unit}"
    return f"{abs(seconds):.0f} s"


class Clock(Protocol):
    """A source of the time of day, which a simulation can replace."""

    def now_s(self) -> float:
        """Unix time. It may be wrong, and may jump."""

    def uptime_s(self) -> float:
        """Seconds from any fixed start. It never goes back."""

    async def sleep_until(self, unix_s: float) -> None:
        """Returns once this clock shows the Unix time `unix_s`."""


class WallClock:
    """The machine's own clock."""

    def now_s(self) -> float:
        """Unix time."""
        return time.time()

    def uptime_s(self) -> float:
        """Seconds since the machine booted."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)  # Unlike time.monotonic, it counts a suspend.

    async def sleep_until(self, unix_s: float) -> None:
        """Returns once the machine's clock shows `unix_s`, even if it is set meanwhile."""
        import asyncio  # only here, since the operator's commands need nothing else of it

        while (left_s := unix_s - self.now_s()) > 0:
            await asyncio.sleep(min(left_s, 10))  # In steps, so that a clock that is set right is noticed.
