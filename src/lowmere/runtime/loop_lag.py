"""Measures for how long the event loop is too busy to run its timers."""

import asyncio
from typing import Self

LOOK_S = 0.1


class LoopLag:
    """A context manager. At its end, `busy_s` is the time by which a repeating timer was late in it."""

    busy_s = 0.0

    def __enter__(self) -> Self:
        self.busy_s, self._loop = 0.0, asyncio.get_running_loop()
        self._set_timer()
        return self

    def __exit__(self, *error: object) -> None:
        self._timer.cancel()
        self._count()

    def _set_timer(self) -> None:
        self._due_s = self._loop.time() + LOOK_S
        self._timer = self._loop.call_later(LOOK_S, self._look)

    def _look(self) -> None:
        self._count()
        self._set_timer()

    def _count(self) -> None:
        self.busy_s += max(self._loop.time() - self._due_s, 0.0)
