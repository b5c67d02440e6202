"""Keeps a farm's tasks running, and lets systemd end a controller that hangs."""

import asyncio
import contextlib
import logging
import os
import socket
from collections.abc import Awaitable, Callable

log = logging.getLogger(__name__)

RESTART_S = 3.0
WATCHDOG_S = 120  # twice the longest turn, in which every call to a driver waits for as long as it may


async def keep_running(task: Callable[[], Awaitable[object]]) -> None:
    """Run a task until it returns, and again after any error. So no part's fault ends battery control."""
    while True:
        try:
            await task()
            return
        except Exception:
            log.exception("a part of the controller failed, and starts again in %g s", RESTART_S)
        await asyncio.sleep(RESTART_S)


def feed_watchdog() -> None:
    """Tell systemd, if it listens, to end this process unless it is told so again within WATCHDOG_S.

    The unit sets no `WatchdogSec`. That would also end a first compilation, and a release that sends nothing.
    """
    if address := os.environ.get("NOTIFY_SOCKET"):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
            message = f"WATCHDOG_USEC={WATCHDOG_S * 10**6}\nWATCHDOG=1".encode()
            sender.sendto(message, socket.MSG_DONTWAIT, "\0" + address[1:] if address[0] == "@" else address)
