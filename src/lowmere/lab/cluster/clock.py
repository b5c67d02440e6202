"""The feeder's time of day in a simulation. It stands still until the runner moves it."""

import asyncio
import time

from lowmere.clock import INTERVAL_S


class SimulatedClock:
    def __init__(self, now_s: float) -> None:
        self._now_s = now_s
        self._moved = asyncio.Event()

    def set(self, now_s: float) -> None:
        self._now_s = now_s
        self.wake_sleepers()

    def set_without_waking(self, now_s: float) -> None:
        """Move the clock, but leave timers until `wake_sleepers`, so that a message can come first."""
        self._now_s = now_s

    def wake_sleepers(self) -> None:
        self._moved.set()
        self._moved.clear()

    def now_s(self) -> float:
        return self._now_s

    def uptime_s(self) -> float:
        return self._now_s

    async def sleep_until(self, unix_s: float) -> None:
        while self.now_s() < unix_s:
            await self._moved.wait()


class MachineClock(SimulatedClock):
    """Out by as many intervals as this machine's wall clock is, so that the error has its effect."""

    _true_less_monotonic_s: float | None = None

    def compare(self, true_wall_s: float) -> None:
        self._true_less_monotonic_s = true_wall_s - time.monotonic()

    def now_s(self) -> float:
        if self._true_less_monotonic_s is None:
            return self._now_s
        error_s = time.time() - time.monotonic() - self._true_less_monotonic_s
        return self._now_s + INTERVAL_S * round(error_s / INTERVAL_S)
