"""A replica: one etcd member under its supervisor, and workers that are started again if they die."""

import asyncio
import contextlib
import logging
import multiprocessing
import os
import resource
import signal
from collections.abc import Callable, Coroutine
from multiprocessing.process import BaseProcess

import uvloop

from lowmere.clock import WallClock
from lowmere.coordinator.config import ReplicaConfig
from lowmere.coordinator.worker import Worker
from lowmere.logs import log_to_stderr
from lowmere.store.supervisor import Supervisor

log = logging.getLogger(__name__)

RESTART_S = 0.5

# The body of a worker process. It must be picklable.
Work = Callable[[ReplicaConfig, int], Coroutine[None, None, None]]


async def work_on_wall_clock(config: ReplicaConfig, index: int) -> None:
    await Worker(config, index, WallClock()).run()


def run_replica(config: ReplicaConfig, work: Work = work_on_wall_clock) -> None:
    """Until SIGTERM or SIGINT."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # one for each farm
    with contextlib.suppress(asyncio.CancelledError, KeyboardInterrupt):
        asyncio.run(_replica(config, work))


async def _replica(config: ReplicaConfig, work: Work) -> None:
    _cancel_on(signal.SIGTERM)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(Supervisor(config.member).run())
        for index in range(config.workers):
            tasks.create_task(_keep_running(config, index, work))


async def _keep_running(config: ReplicaConfig, index: int, work: Work) -> None:
    while True:
        process = multiprocessing.get_context("spawn").Process(target=_worker, args=(config, index, work))
        process.start()
        try:
            await _end_of(process)
        finally:
            process.kill()  # A worker holds nothing that needs saving.
            process.join()
        log.error("worker %d ended with code %s; starting it again", index, process.exitcode)
        process.close()
        await asyncio.sleep(RESTART_S)


def _worker(config: ReplicaConfig, index: int, work: Work) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    log_to_stderr(f"{config.member.name}/{index}")

    async def live_and_die_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent
        asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 1)
        await work(config, index)

    uvloop.run(live_and_die_with_parent())


async def _end_of(process: BaseProcess) -> None:
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(process.sentinel, ended.set)
    try:
        await ended.wait()
    finally:
        loop.remove_reader(process.sentinel)


def _cancel_on(number: int) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(number, task.cancel)
