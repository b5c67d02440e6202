"""Writes that are waited for only so long, since the same event loop commands the battery."""

import contextvars
import os
import threading
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import TypeVarTuple

Ts = TypeVarTuple("Ts")
PATIENCE_S = 5.0  # well within the life of a command to the battery
BRIEF_S = 1.0  # for a write on which no answer rests


class _Write:
    """One write, which begins once the one `before` it has ended."""

    def __init__(self, write: Callable[[], object], before: "_Write | None") -> None:
        self._write, self._before, self._context = write, before, contextvars.copy_context()
        self.error: BaseException | None = None
        self.ended = threading.Event()

    def run(self) -> None:
        if self._before:
            self._before.ended.wait()
            self._before = None
        try:
            self._context.run(self._write)
        except BaseException as error:
            self.error = error


# The inboxes of threads that have nothing to write. Starting one costs as much as a save does.
_idle: list[SimpleQueue[_Write]] = []
os.register_at_fork(after_in_child=_idle.clear)


def _start(write: _Write) -> None:
    try:
        inbox = _idle.pop()
    except IndexError:
        # A daemon, and not an executor's thread, so that a stalled write can't keep the program alive.
        inbox = SimpleQueue()
        threading.Thread(target=_serve, args=[inbox], daemon=True).start()
    inbox.put(write)


def _serve(inbox: SimpleQueue[_Write]) -> None:
    while write := inbox.get():
        write.run()
        _idle.append(inbox)
        write.ended.set()


class ImpatientWriter:
    """Runs one write at a time in a thread. One that stalls counts as failed, though it may yet land."""

    def __init__(self) -> None:
        self._last: _Write | None = None

    @property
    def is_stalled(self) -> bool:
        """Whether a write that was given up on has yet to end."""
        return bool(self._last and not self._last.ended.is_set())

    def run(self, write: Callable[[*Ts], object], *values: *Ts) -> None:
        """Write the values. Raises OSError if that fails or stalls, or while an earlier write is stalled."""
        if self.is_stalled:
            raise _stalled(PATIENCE_S)
        self._await(partial(write, *values), PATIENCE_S)

    def queued(self, write: Callable[[*Ts], object]) -> Callable[[*Ts], None]:
        """`write`, as `run` does it. But it waits less, and behind a stalled write it lands in its turn."""

        def queue(*values: *Ts) -> None:
            self._await(lambda: write(*values), 0.0 if self.is_stalled else BRIEF_S)

        return queue

    def _await(self, write: Callable[[], object], patience_s: float) -> None:
        self._last = last = _Write(write, self._last)
        _start(last)
        if not last.ended.wait(patience_s):
            raise _stalled(patience_s or BRIEF_S)
        if last.error:
            raise last.error


def _stalled(waited_s: float) -> OSError:
    return OSError(f"the disk has taken over {waited_s:g} s for a write")
