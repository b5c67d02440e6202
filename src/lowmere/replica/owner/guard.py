"""The one guard around every call into an owner.

A peer's error has a type of its own, and is answered where it is found. Any other may have left the owner
half changed. So the owner is discarded, and its feeder is loaded again from the store. The caller goes on,
since its link or its worker serves other feeders too.
"""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import TracebackType
from typing import NoReturn

from lowmere.store.client import StoreUnavailable

log = logging.getLogger(__name__)


class Guard:
    """Use it as `with owner.guard:`. It lets only StoreUnavailable and cancellation through."""

    def __init__(self, feeder_id: str, stop: Callable[[], None]) -> None:
        """`stop` must keep the owner from acting on any later call."""
        self._feeder_id, self._stop = feeder_id, stop
        self._error: Exception | None = None
        self._has_failed, self._is_watched = asyncio.Event(), False
        self.suspect = ""  # the farm whose message was being taken, if any was

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> bool:
        if not isinstance(error, Exception) or isinstance(error, StoreUnavailable):
            return False
        if self._error or not self._is_watched:  # No `watch` will report this one.
            fields = {"feeder": self._feeder_id}
            log.error("a call into feeder %s has failed", self._feeder_id, exc_info=error, extra=fields)
        self._error = self._error or error
        self._has_failed.set()
        self._stop()
        return True

    @contextmanager
    def taking_from(self, site_id: str) -> Iterator[None]:
        """The guard, around a farm's message. If that is the first to fail, the farm is the `suspect`."""
        with self:
            try:
                yield
            except Exception as error:
                if not (self._error or isinstance(error, StoreUnavailable)):
                    self.suspect = site_id
                raise

    async def watch(self) -> NoReturn:
        """Raise the first error of any call. Run it among the owner's own tasks, which it then ends."""
        self._is_watched = True
        try:
            await self._has_failed.wait()
        finally:
            self._is_watched = False
        assert self._error
        raise self._error
