"""The feeder's time of day in a simulation. It stands still until the director moves it."""

import asyncio


class SimulatedClock:
    def __init__(self, now_s: float) -> None:
        self._now_s = now_s
        self._moved = asyncio.Event()

    def set(self, now_s: float) -> None:
        self._now_s = now_s
        self._moved.set()
        self._moved.clear()

    def now_s(self) -> float:
        return self._now_s

    def uptime_s(self) -> float:
        return self._now_s

    async def sleep_until(self, unix_s: float) -> None:
        while self._now_s < unix_s:
            await self._moved.wait()
