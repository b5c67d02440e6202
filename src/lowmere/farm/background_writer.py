"""Small files that a farm writes while it runs. The event loop commands the battery, so it waits for none."""

import asyncio
import logging
from collections.abc import Callable, Hashable
from functools import partial
from pathlib import Path
from typing import TypeVar

from lowmere.runtime.threads import in_daemon_thread

log = logging.getLogger(__name__)

T = TypeVar("T")
Done = Callable[[Exception | None], None]  # is given the write's error, if it failed


class BackgroundWriter:
    """Runs one write at a time in a thread. Of the writes that wait for one file, only the newest is made."""

    def __init__(self) -> None:
        self._waiting: dict[Hashable, tuple[Callable[[], object], Done]] = {}
        self._task: asyncio.Task[None] | None = None

    def submit(self, file: Hashable, write: Callable[[], object], done: Done) -> None:
        """Start a write, or queue it. Call it in a running event loop, which later calls `done`."""
        self._waiting[file] = write, done
        if not self._task or self._task.done():
            self._task = asyncio.create_task(self._write_all())

    def deferred(self, write: Callable[[Path, T], object]) -> Callable[[Path, T], None]:
        """`write`, made to return at once. A failure is logged."""

        def submit(path: Path, contents: T) -> None:
            self.submit(path, partial(write, path, contents), partial(_log_failure, path))

        return submit

    async def flush(self, wait_s: float | None = None) -> None:
        """Wait for every write, but for no longer than `wait_s`."""
        if self._task:
            await asyncio.wait([self._task], timeout=wait_s)

    async def _write_all(self) -> None:
        while self._waiting:
            write, done = self._waiting.pop(next(iter(self._waiting)))
            failure = None
            try:
                await in_daemon_thread(write)
            except Exception as error:
                failure = error
            try:
                done(failure)
            except Exception:  # The other files must still be written.
                log.exception("an error followed a write")


def _log_failure(path: Path, error: Exception | None) -> None:
    if error:
        log.warning("can't save %s: %s", path, error)
