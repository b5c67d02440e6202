"""An event loop on which time jumps to the next timer, so that a run depends on its seed alone."""

import asyncio

MAX_TURNS = 200_000


class Spinning(Exception):
    """Something keeps waking without getting anywhere."""


class JumpingLoop(asyncio.BaseEventLoop):
    def __init__(self) -> None:
        super().__init__()
        self._selector = self
        self._now_s, self._turns = 0.0, 0

    def time(self) -> float:
        return self._now_s

    def select(self, timeout_s: float | None) -> list:
        self._turns += 1
        if timeout_s is None or self._turns == MAX_TURNS:
            raise Spinning
        self._now_s += timeout_s
        return []

    def _process_events(self, events: list) -> None:
        """There are no sockets."""

    def _write_to_self(self) -> None:
        """There are no other threads."""
