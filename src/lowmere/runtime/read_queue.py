"""Reads many sockets a few at a time, so that a burst from thousands can't hold up the event loop."""

import asyncio
import math
import select
import time
from collections.abc import Callable

READS_PER_TURN = 32  # of the event loop


class ReadQueue:
    """Stands in for the loop's `add_reader` and `remove_reader`.

    Its sockets are in an epoll of their own, which gives those that are ready in rotation. What is not read
    yet waits in the kernel, where TCP slows its sender.
    """

    def __init__(self) -> None:
        self._epoll: select.epoll | None = None  # while it has sockets
        self._readers: dict[int, Callable[[], None]] = {}  # by file
        self.full_s = -math.inf  # when it last had as many to read as a turn takes

    def add_reader(self, file: int, read: Callable[[], None]) -> None:
        """Call `read` in its turn, whenever the file has something to read."""
        if not self._epoll:
            self._epoll = select.epoll()
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._read_some)
        if file not in self._readers:
            self._epoll.register(file, select.EPOLLIN)
        self._readers[file] = read

    def remove_reader(self, file: int) -> None:
        """Stop that. Call it before the file is closed."""
        if self._epoll and self._readers.pop(file, None):
            self._epoll.unregister(file)
            if not self._readers:
                asyncio.get_running_loop().remove_reader(self._epoll.fileno())
                self._epoll.close()
                self._epoll = None

    def _read_some(self) -> None:
        ready = self._epoll.poll(0, READS_PER_TURN) if self._epoll else []
        if len(ready) == READS_PER_TURN:
            self.full_s = time.monotonic()
        for file, _ in ready:
            if read := self._readers.get(file):
                read()
