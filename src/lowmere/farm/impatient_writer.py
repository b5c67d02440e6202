"""Writes that are waited for only so long, since the same event loop commands the battery."""

import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import TypeVar

T = TypeVar("T")
PATIENCE_S = 5.0  # well within the life of a command to the battery


class ImpatientWriter:
    """Runs one write at a time in a thread. One that stalls counts as failed, though it may yet land."""

    def __init__(self) -> None:
        self._last: Future[None] | None = None

    def run(self, write: Callable[[T], None], value: T) -> None:
        """Write the value. Raises OSError if that fails or stalls, or while an earlier write is stalled."""
        if not self._last or self._last.done():
            self._last = done = Future[None]()
            # A daemon, and not an executor's thread, so that a stalled write can't keep the program alive.
            arguments = _write, write, value, done
            threading.Thread(target=contextvars.copy_context().run, args=arguments, daemon=True).start()
            if wait([done], PATIENCE_S).done:
                return done.result()
        raise OSError(f"the disk has taken over {PATIENCE_S:g} s for a write")


def _write(write: Callable[[T], None], value: T, done: Future[None]) -> None:
    try:
        write(value)
        done.set_result(None)
    except BaseException as error:
        done.set_exception(error)
