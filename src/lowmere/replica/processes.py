"""A replica's child processes: each is started again if it ends, and killed first if it hangs."""

import asyncio
import contextlib
import logging
import multiprocessing
import os
import signal
import socket
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

import uvloop

from lowmere.core.protocol.codec import NewerFormat
from lowmere.runtime.logs import log_to_stderr
from lowmere.store.polling import keep_step_with_other_machines

log = logging.getLogger(__name__)

RESTART_S = 0.5
OUTDATED_S = 10.0  # before a process that is too old for the store tries again
HAND_OVER_S = 8.0  # at most, in a planned stop, for the other replicas to take this one's feeders
HEARTBEAT_S = 1.0  # of each process, to the replica's main one, which looks for it as often
# These count looks and not the time, so a pause of the whole machine kills nothing.
LOOKS_TO_START = 120  # for the first heartbeat
LOOKS_TO_TELL = 5  # without a heartbeat, before `status` tells of that
LOOKS_TO_TRUST = 3  # with one, before it stops telling. A process that keeps crashing gets no further.

Body = Callable[[], Coroutine[None, None, None]]  # It must be picklable.


class PlannedStop:
    """On SIGTERM, lets the workers hand their feeders over, and then cancels the task that created it."""

    def __init__(self) -> None:
        self.is_due = asyncio.Event()
        self.workers: set[BaseProcess] = set()  # that are running
        self._main = asyncio.current_task()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self.is_due.set)

    async def run(self) -> None:
        """Waits for the signal, and acts on it."""
        await self.is_due.wait()
        for process in self.workers:
            process.terminate()
        until_s = time.monotonic() + HAND_OVER_S
        while self.workers and time.monotonic() < until_s:
            await asyncio.sleep(0.01)
        assert self._main
        self._main.cancel()


@dataclass(frozen=True)
class Child:
    """One of a replica's processes."""

    name: str  # in `status`
    log_name: str
    title: str  # by which `top` and `ps` tell it from the replica's others
    body: Body
    looks_to_kill: int  # without a heartbeat
    warm_up: Callable[[], None] | None = None  # It runs before the first heartbeat, which is given longer.


async def keep_running(child: Child, unresponsive: set[str], stop: PlannedStop | None = None) -> None:
    """Keeps the process running. Its successor starts only once it has ended, so two signers never sign.

    Its name is in `unresponsive` while it hangs or keeps ending. A worker takes part in the `stop`.
    """
    running = stop.workers if stop else set()
    try:
        while not (stop and stop.is_due.is_set()):
            code = await _run_once(child, unresponsive, running)
            if not (stop and stop.is_due.is_set()):
                log.error("%s ended with code %s; starting it again", child.log_name, code)
                unresponsive.add(child.name)
            await asyncio.sleep(RESTART_S)
    finally:
        unresponsive.discard(child.name)


async def _run_once(child: Child, unresponsive: set[str], running: set[BaseProcess]) -> int | None:
    """The process's exit code."""
    ours, theirs = socket.socketpair()
    with ours, theirs:
        ours.setblocking(False)
        process = multiprocessing.get_context("spawn").Process(target=_main, args=(child, theirs))
        process.start()
        running.add(process)
        watchdog = asyncio.create_task(watch(child, partial(_has_beaten, ours), process.kill, unresponsive))
        try:
            await _end_of(process)
        finally:
            watchdog.cancel()
            process.kill()  # It holds nothing that needs saving.
            process.join()
            running.discard(process)
    with contextlib.closing(process):
        return process.exitcode


async def watch(
    child: Child, has_beaten: Callable[[], bool], kill: Callable[[], None], unresponsive: set[str]
) -> None:
    """Tells of a process that stops sending heartbeats, and later kills it."""
    heard = missed = 0
    while missed < (child.looks_to_kill if heard else LOOKS_TO_START):
        await asyncio.sleep(HEARTBEAT_S)
        heard, missed = (heard + 1, 0) if has_beaten() else (heard, missed + 1)
        if heard and missed >= LOOKS_TO_TELL:
            unresponsive.add(child.name)
            heard = 1
        elif heard >= LOOKS_TO_TRUST:
            unresponsive.discard(child.name)
    log.error("%s has stopped sending heartbeats, so it is killed", child.log_name)
    kill()


def _has_beaten(heartbeats: socket.socket) -> bool:
    with contextlib.suppress(BlockingIOError):
        return bool(heartbeats.recv(2**16))
    return False


def _main(child: Child, heartbeats: socket.socket) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    log_to_stderr(child.log_name)
    keep_step_with_other_machines()
    with contextlib.suppress(OSError):
        Path("/proc/self/comm").write_text(child.title)
    try:
        uvloop.run(_run_with_heartbeats(child, heartbeats))
    except* NewerFormat as errors:
        first: BaseException = errors
        while isinstance(first, BaseExceptionGroup):
            first = first.exceptions[0]
        log.error("stopping, since a record in the store is %s", first)
        time.sleep(OUTDATED_S)


async def _run_with_heartbeats(child: Child, heartbeats: socket.socket) -> None:
    parent = multiprocessing.parent_process()
    assert parent
    asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 1)
    if child.warm_up:
        child.warm_up()
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(child.body())
        while not task.done():
            with contextlib.suppress(
                BlockingIOError, BrokenPipeError
            ):  # The main process hangs, or has died.
                heartbeats.send(b".", socket.MSG_DONTWAIT)
            await asyncio.wait([task], timeout=HEARTBEAT_S)


async def _end_of(process: BaseProcess) -> None:
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(process.sentinel, ended.set)
    try:
        await ended.wait()
    finally:
        loop.remove_reader(process.sentinel)
