"""The feeder's time of day in a simulation. It stands still until the runner moves it."""

import asyncio
import math
import time

from lowmere.runtime.clock import INTERVAL_S


class SimulatedClock:
    """A `Clock` that moves only when it is set."""

    def __init__(self, now_s: float) -> None:
        self._now_s = now_s
        self._timers: dict[asyncio.Future[None], float] = {}  # with the time at which each is due

    def set(self, now_s: float) -> None:
        """Move the clock to this Unix time, and run the timers that are due."""
        self._now_s = now_s
        self.wake_sleepers()

    def set_without_waking(self, now_s: float) -> None:
        """Move the clock, but leave timers until `wake_sleepers`, so that a message can come first."""
        self._now_s = now_s

    def wake_sleepers(self) -> None:
        """Run the timers that are due."""
        now_s = self.now_s()
        for timer, due_s in self._timers.items():
            if due_s <= now_s and not timer.done():
                timer.set_result(None)

    def next_timer_s(self) -> float:
        """The time to which the clock must be set for a timer to run; infinite if there is none."""
        return min(self._timers.values(), default=math.inf) - (self.now_s() - self._now_s)

    def now_s(self) -> float:
        """The simulated Unix time."""
        return self._now_s

    def uptime_s(self) -> float:
        """The simulated time again, since it never steps back."""
        return self._now_s

    async def sleep_until(self, unix_s: float) -> None:
        """Wait until the clock is set to this time or later."""
        while self.now_s() < unix_s:
            self._timers[timer := asyncio.get_running_loop().create_future()] = unix_s
            try:
                await timer
            finally:
                del self._timers[timer]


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
