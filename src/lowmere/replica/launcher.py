"""Runs a replica: an etcd member under its supervisor, and the workers, relays, API, signer and copy.

The last five are processes of their own, and are started again if they die or hang: see processes.py.
"""

import asyncio
import contextlib
import gc
import os
import signal
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from pathlib import Path

from lowmere.compile_cache import survive_a_bad_cache
from lowmere.core.live.ledger import warm_up_ledger
from lowmere.core.protocol.live_sum.farm import warm_up_live_sum
from lowmere.core.secagg.proof import warm_up_proofs
from lowmere.replica.api.server import Api
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.history import keep_history
from lowmere.replica.openadr.follower import follow_network_operator
from lowmere.replica.outside_copy import keep_copy
from lowmere.replica.prices.fetcher import fetch_prices
from lowmere.replica.processes import Body, Child, PlannedStop, keep_running
from lowmere.replica.relay.datagram_port import warm_up_datagrams
from lowmere.replica.relay.process import Relay
from lowmere.replica.signer.signing import run_signer
from lowmere.replica.start_gate import NO_QUORUM, pass_gate
from lowmere.replica.worker.process import Worker
from lowmere.runtime.clock import WallClock
from lowmere.runtime.files import raise_open_file_limit
from lowmere.runtime.memory import release_freed_memory
from lowmere.store.etcd.supervisor import Supervisor
from lowmere.store.polling import keep_step_with_other_machines

# A process is killed after so many looks without a heartbeat. Outcomes may wait for the signer or the copy,
# and farms for a relay. Other replicas stand in for a worker and the API, whose work may just be long.
PROMPT_LOOKS, PATIENT_LOOKS = 10, 45
RELAY_NICENESS = 3  # In a storm of handshakes, etcd and the workers go first.
# A full collection walks every connection and stops the event loop, so collections are made rare. Few objects
# here are in cycles. See journal/decisions/relays-that-add.md.
COLLECTOR_THRESHOLDS = 20_000, 10, 10

# The bodies of a worker's or a relay's process, and of the API's or the signer's. They must be picklable.
Work = Callable[[ReplicaConfig, int], Coroutine[None, None, None]]
Serve = Callable[[ReplicaConfig], Coroutine[None, None, None]]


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
    gc.set_threshold(*COLLECTOR_THRESHOLDS)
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
    copy: Serve = keep_copy,
) -> None:
    """Run a replica until SIGTERM or SIGINT."""
    raise_open_file_limit()
    keep_step_with_other_machines()
    with contextlib.suppress(asyncio.CancelledError, KeyboardInterrupt):
        asyncio.run(_replica(config, work, serve, sign, relay, copy))


async def _replica(
    config: ReplicaConfig, work: Work, serve: Serve, sign: Serve, relay: Work, copy: Serve
) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task((stop := PlannedStop()).run())
        supervisor = Supervisor(config.member, NO_QUORUM if config.outside_copy else "")
        tasks.create_task(supervisor.run())
        while True:  # If the store may have gone back, everything passes the gate again.
            serving = tasks.create_task(_serve(config, supervisor, stop, work, serve, sign, relay, copy))
            await supervisor.store_may_be_older.wait()
            supervisor.store_may_be_older.clear()
            serving.cancel()
            await asyncio.wait([serving])
            supervisor.set_copy_doubt(NO_QUORUM if config.outside_copy else "")


async def _serve(
    config: ReplicaConfig,
    supervisor: Supervisor,
    stop: PlannedStop,
    work: Work,
    serve: Serve,
    sign: Serve,
    relay: Work,
    copy: Serve,
) -> None:
    async with asyncio.TaskGroup() as tasks:

        def start(name: str, body: Body, looks: int, warm_up: Callable[[], None] | None = None) -> None:
            kind = name.partition("-")[0]
            log_name = f"{config.member.name}/{name.removeprefix('worker-')}"
            child = Child(name, log_name, f"lowmere-{kind}", body, looks, warm_up)
            tasks.create_task(
                keep_running(child, supervisor.unresponsive, stop if kind == "worker" else None)
            )

        start("api", partial(serve, config), PATIENT_LOOKS)
        if config.outside_copy:  # The API refuses its clients meanwhile, and tells them why.
            start("copy", partial(copy, config), PROMPT_LOOKS)
            await pass_gate(config, WallClock(), supervisor.set_copy_doubt)
            release_freed_memory()  # It has held the whole store, and the copy.
        for index in range(config.workers):
            start(f"worker-{index}", partial(work, config, index), PATIENT_LOOKS, _compile)
            start(f"relay-{index}", partial(relay, config, index), PROMPT_LOOKS, _compile_relay)
        start("signer", partial(sign, config), PROMPT_LOOKS)


def _compile_relay() -> None:
    _compile((warm_up_proofs, warm_up_datagrams))


def _compile(warm_ups: Iterable[Callable[[], None]] = (warm_up_live_sum, warm_up_ledger)) -> None:
    """A worker that loaded its compiled code in its first check would miss heartbeats, and be deposed."""
    survive_a_bad_cache()
    for warm_up in warm_ups:
        warm_up()
    gc.collect()
    gc.freeze()  # No later collection need walk the modules and the compiler.
    gc.set_threshold(*COLLECTOR_THRESHOLDS)
