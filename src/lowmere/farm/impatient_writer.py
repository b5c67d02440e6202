"""Writes that are waited for only so long, since the same event loop commands the battery."""

import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from functools import partial
from typing import TypeVarTuple

Ts = TypeVarTuple("Ts")
PATIENCE_S = 5.0  # well within the life of a command to the battery
BRIEF_S = 1.0  # for a write on which no answer rests


class ImpatientWriter:
    """Runs one write at a time in a thread. One that stalls counts as failed, though it may yet land."""

    def __init__(self) -> None:
        self._last: Future[object] | None = None

    def run(self, write: Callable[[*Ts], object], *values: *Ts) -> None:
        """Write the values. Raises OSError if that fails or stalls, or while an earlier write is stalled."""
        if self._last and not self._last.done():
            raise _stalled(PATIENCE_S)
        self._await(partial(write, *values), PATIENCE_S)

    def queued(self, write: Callable[[*Ts], object]) -> Callable[[*Ts], None]:
        """`write`, as `run` does it. But it waits less, and behind a stalled write it lands in its turn."""

        def queue(*values: *Ts) -> None:
            self._await(lambda: write(*values), 0.0 if self._last and not self._last.done() else BRIEF_S)

        return queue

    def _await(self, write: Callable[[], object], patience_s: float) -> None:
        before, self._last = self._last, Future[object]()
        # A daemon, and not an executor's thread, so that a stalled write can't keep the program alive.
        arguments = _write, before, write, self._last
        threading.Thread(target=contextvars.copy_context().run, args=arguments, daemon=True).start()
        if not wait([self._last], patience_s).done:
            raise _stalled(patience_s or BRIEF_S)
        self._last.result()


def _stalled(waited_s: float) -> OSError:
    return OSError(f"the disk has taken over {waited_s:g} s for a write")


def _write(before: Future[object] | None, write: Callable[[], object], done: Future[object]) -> None:
    wait([before] if before else [])
    try:
        done.set_result(write())
    except BaseException as error:
        done.set_exception(error)
