"""The feeder's time of day in a simulation. It stands still until the runner moves it."""

import asyncio
import time

from lowmere.runtime.clock import INTERVAL_S


class SimulatedClock:
    """A `Clock` that moves only when it is set."""

    def __init__(self, now_s: float) -> None:
        self._now_s = now_s
        self._moved = asyncio.Event()

    def set(self, now_s: float) -> None:
        """Move the clock to this Unix time, and run the timers that are due."""
        self._now_s = now_s
        self.wake_sleepers()

    def set_without_waking(self, now_s: float) -> None:
        """Move the clock, but leave timers until `wake_sleepers`, so that a message can come first."""
        self._now_s = now_s

    def wake_sleepers(self) -> None:
        """Run the timers that are due."""
        self._moved.set()
        self._moved.clear()

    def now_s(self) -> float:
        """The simulated Unix time."""
        return self._now_s

    def uptime_s(self) -> float:
        """The simulated time again, since it never steps back."""
        return self._now_s

    async def sleep_until(self, unix_s: float) -> None:
        """Wait until the clock is set to this time or later."""
        while self.now_s() < unix_s:
            await self._moved.wait()


class MachineClock(SimulatedClock):
    """A simulated clock that is out by as many whole intervals as this machine's wall clock is."""

    _true_less_monotonic_s: float | None = None

    def compare(self, true_wall_s: float) -> None:
        """Note the runner's wall clock, against which this machine's is judged from now on."""
        self._true_less_monotonic_s = true_wall_s - time.monotonic()

    def now_s(self) -> float:
        """The simulated Unix time, plus the wall clock's error."""
        if self._true_less_monotonic_s is None:
            return self._now_s
        error_s = time.time() - time.monotonic() - self._true_less_monotonic_s
        return self._now_s + INTERVAL_S * round(error_s / INTERVAL_S)
