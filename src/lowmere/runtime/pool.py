"""A pool of processes that ends with its owner."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection


@contextmanager
def process_pool(count: int, start_method: str) -> Iterator[ProcessPoolExecutor]:
    """Workers that drop their jobs and end when the block is left, or when this process is killed.

    A plain pool goes on with the jobs that it has queued, and its workers outlive a killed parent.
    """
    context = multiprocessing.get_context(start_method)
    theirs, ours = context.Pipe(duplex=False)
    with theirs, ProcessPoolExecutor(count, context, _end_with, (theirs, ours)) as pool, ours:
        yield pool


def _end_with(theirs: Connection, ours: Connection) -> None:
    def watch() -> None:
        theirs.poll(None)  # Nothing is ever sent, so this returns when the owner's end is closed.
        os._exit(0)

    ours.close()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the owner.
    threading.Thread(target=watch, daemon=True).start()
