"""Runs a replica: an etcd member under its supervisor, and the workers, relays, API and signer.

The last four are processes of their own, and are started again if they die.
"""

import asyncio
import contextlib
import gc
import logging
import multiprocessing
import os
import signal
import socket
import time
from collections.abc import Callable, Coroutine
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

import uvloop

from lowmere.compile_cache import survive_a_bad_cache
from lowmere.core.live.ledger import warm_up_ledger
from lowmere.core.protocol.codec import NewerFormat
from lowmere.core.protocol.live_sum.farm import warm_up_live_sum
from lowmere.replica.api.server import Api
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.history import keep_history
from lowmere.replica.openadr.follower import follow_network_operator
from lowmere.replica.prices.fetcher import fetch_prices
from lowmere.replica.relay.process import Relay
from lowmere.replica.signer.signing import run_signer
from lowmere.replica.start_gate import NO_QUORUM, pass_gate
from lowmere.replica.worker.process import Worker
from lowmere.runtime.clock import WallClock
from lowmere.runtime.files import raise_open_file_limit
from lowmere.runtime.logs import log_to_stderr
from lowmere.store.etcd.supervisor import Supervisor

log = logging.getLogger(__name__)

RESTART_S = 0.5
OUTDATED_S = 10.0  # before a process that is too old for the store tries again
HAND_OVER_S = 8.0  # at most, in a planned stop, for the other replicas to take this one's feeders
HEARTBEAT_S = 1.0  # of the signer or a relay, to the replica's main process
HUNG_AFTER_HEARTBEATS = 10
STARTED_WITHIN_HEARTBEATS = 120
RELAY_NICENESS = 3  # In a storm of handshakes, etcd and the workers go first.
# A full collection walks every connection and stops the event loop, so collections are made rare. Few objects
# here are in cycles. See journal/decisions/relays-that-add.md.
COLLECTOR_THRESHOLDS = 20_000, 10, 10

# The bodies of a worker's or a relay's process, and of the API's or the signer's. They must be picklable.
Work = Callable[[ReplicaConfig, int], Coroutine[None, None, None]]
Serve = Callable[[ReplicaConfig], Coroutine[None, None, None]]
Body = Callable[[], Coroutine[None, None, None]]


async def work_until_sigterm(config: ReplicaConfig, index: int) -> None:
    """The body of a worker's process. A simulation gives its own, with another clock."""
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, (is_stopped := asyncio.Event()).set)
    await work_on_wall_clock(config, index, is_stopped)


async def work_on_wall_clock(
    config: ReplicaConfig, index: int, is_stopped: asyncio.Event | None = None
) -> None:
    """Runs a worker until it `is_stopped`, and has handed its feeders over."""
    worker = Worker(config, index, WallClock())
    async with asyncio.TaskGroup() as tasks:
        running = tasks.create_task(worker.run())
        await (is_stopped or asyncio.Event()).wait()
        await worker.hand_over_all()
        running.cancel()


async def relay_on_wall_clock(config: ReplicaConfig, index: int) -> None:
    """The body of a relay's process."""
    os.nice(RELAY_NICENESS)
    await Relay(config, index).run()


async def serve_on_wall_clock(config: ReplicaConfig) -> None:
    """The body of the API's process."""
    with contextlib.suppress(OSError):  # If memory runs out, the kernel ends this process, and not etcd.
        Path("/proc/self/oom_score_adj").write_text("1000")
    await Api(config, WallClock()).run(fetch_prices, follow_network_operator, keep_history)


async def sign_on_wall_clock(config: ReplicaConfig) -> None:
    """The body of the signer's process."""
    await run_signer(config, WallClock())


def run_replica(
    config: ReplicaConfig,
    work: Work = work_until_sigterm,
    serve: Serve = serve_on_wall_clock,
    sign: Serve = sign_on_wall_clock,
    relay: Work = relay_on_wall_clock,
) -> None:
    """Run a replica until SIGTERM or SIGINT."""
    raise_open_file_limit()
    with contextlib.suppress(asyncio.CancelledError, KeyboardInterrupt):
        asyncio.run(_replica(config, work, serve, sign, relay))


class _PlannedStop:
    """On SIGTERM, lets the workers hand their feeders over, and then cancels the task that created it."""

    def __init__(self) -> None:
        self.is_due = asyncio.Event()
        self.workers: set[BaseProcess] = set()  # that are running
        self._main = asyncio.current_task()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self.is_due.set)

    async def run(self) -> None:
        await self.is_due.wait()
        for process in self.workers:
            process.terminate()
        until_s = time.monotonic() + HAND_OVER_S
        while self.workers and time.monotonic() < until_s:
            await asyncio.sleep(0.01)
        assert self._main
        self._main.cancel()


async def _replica(config: ReplicaConfig, work: Work, serve: Serve, sign: Serve, relay: Work) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task((stop := _PlannedStop()).run())
        supervisor = Supervisor(config.member, NO_QUORUM if config.outside_copy else "")
        tasks.create_task(supervisor.run())
        while True:  # After a recovery, everything passes the gate again.
            serving = tasks.create_task(_serve(config, supervisor, stop, work, serve, sign, relay))
            await supervisor.recovery_began.wait()
            supervisor.recovery_began.clear()
            serving.cancel()
            await asyncio.wait([serving])
            supervisor.set_copy_doubt(NO_QUORUM if config.outside_copy else "")


async def _serve(
    config: ReplicaConfig,
    supervisor: Supervisor,
    stop: _PlannedStop,
    work: Work,
    serve: Serve,
    sign: Serve,
    relay: Work,
) -> None:
    async with asyncio.TaskGroup() as tasks:
        api = partial(_named, "lowmere-api", partial(serve, config))
        tasks.create_task(_keep_running(f"{config.member.name}/api", api))
        if config.outside_copy:  # The API refuses its clients meanwhile, and tells them why.
            await pass_gate(config, WallClock(), supervisor.set_copy_doubt)
        for index in range(config.workers):
            worker = partial(_named, "lowmere-worker", partial(_once_compiled, partial(work, config, index)))
            tasks.create_task(_keep_running(f"{config.member.name}/{index}", worker, stop=stop))
            relaying = partial(_named, "lowmere-relay", partial(relay, config, index))
            tasks.create_task(
                _keep_responsive(f"{config.member.name}/relay-{index}", relaying, compiles=True)
            )
        signer = partial(_named, "lowmere-signer", partial(sign, config))
        tasks.create_task(_keep_responsive(f"{config.member.name}/signer", signer))


async def _named(title: str, body: Body) -> None:
    """Give the process a name by which `top` and `ps` tell it from the replica's others."""
    with contextlib.suppress(OSError):
        Path("/proc/self/comm").write_text(title)
    await body()


async def _once_compiled(body: Body) -> None:
    """A worker that loaded its compiled code in its first check would miss heartbeats, and be deposed."""
    survive_a_bad_cache()
    warm_up_live_sum()
    warm_up_ledger()
    gc.collect()
    gc.freeze()  # No later collection need walk the modules and the compiler.
    gc.set_threshold(*COLLECTOR_THRESHOLDS)
    await body()


async def _keep_responsive(name: str, body: Body, *, compiles: bool = False) -> None:
    """Keeps a process running, and replaces it if it hangs.

    Another worker takes over from a hung one, but nothing can stand in for the signer. Its successor starts
    only once it has ended, so two never sign.
    """
    ours, theirs = socket.socketpair()
    with ours, theirs:
        ours.setblocking(False)
        beating: Body = partial(_with_heartbeats, body, theirs)
        # Compiling comes first, since a process is given longer for its first heartbeat.
        await _keep_running(name, partial(_once_compiled, beating) if compiles else beating, ours)


async def _with_heartbeats(body: Body, heartbeats: socket.socket) -> None:
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(body())
        while not task.done():
            with contextlib.suppress(BlockingIOError):  # The main process may be the one that hangs.
                heartbeats.send(b".", socket.MSG_DONTWAIT)
            await asyncio.wait([task], timeout=HEARTBEAT_S)


async def _kill_if_silent(name: str, process: BaseProcess, heartbeats: socket.socket) -> None:
    """Kill a process that stops sending heartbeats.

    It counts its own looks and not the time, so a pause of the whole machine kills nothing.
    """
    looks_left = STARTED_WITHIN_HEARTBEATS
    with contextlib.suppress(BlockingIOError):
        heartbeats.recv(2**16)  # its predecessor's
    while looks_left:
        await asyncio.sleep(HEARTBEAT_S)
        try:
            heartbeats.recv(2**16)
            looks_left = HUNG_AFTER_HEARTBEATS
        except BlockingIOError:
            looks_left -= 1
    log.error("%s has stopped sending heartbeats, so it is killed", name)
    process.kill()


async def _keep_running(
    name: str, body: Body, heartbeats: socket.socket | None = None, stop: _PlannedStop | None = None
) -> None:
    """Starts the process again whenever it ends. A worker's is given the `stop` that it takes part in."""
    running = stop.workers if stop else set()
    while not (stop and stop.is_due.is_set()):
        process = multiprocessing.get_context("spawn").Process(target=_child, args=(name, body))
        process.start()
        running.add(process)
        watchdog = heartbeats and asyncio.create_task(_kill_if_silent(name, process, heartbeats))
        try:
            await _end_of(process)
        finally:
            if watchdog:
                watchdog.cancel()
            process.kill()  # It holds nothing that needs saving.
            process.join()
            running.discard(process)
        if not (stop and stop.is_due.is_set()):
            log.error("%s ended with code %s; starting it again", name, process.exitcode)
        process.close()
        await asyncio.sleep(RESTART_S)


def _child(name: str, body: Body) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    log_to_stderr(name)

    async def live_and_die_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent
        asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 1)
        await body()

    try:
        uvloop.run(live_and_die_with_parent())
    except* NewerFormat as errors:
        log.error("stopping, since a record in the store is %s", errors.exceptions[0])
        time.sleep(OUTDATED_S)


async def _end_of(process: BaseProcess) -> None:
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(process.sentinel, ended.set)
    try:
        await ended.wait()
    finally:
        loop.remove_reader(process.sentinel)
