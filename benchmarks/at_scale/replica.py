"""One machine's `lowmere replica`, unchanged, with a record of its costs, its live sums and its rounds."""

import asyncio
import contextlib
import json
import os
import signal
import time
from collections import Counter
from functools import partial
from pathlib import Path

import psutil

from benchmarks.at_scale.faults import strike
from benchmarks.at_scale.operator import operate
from benchmarks.at_scale.set_up import set_up
from benchmarks.at_scale.usage import record_usage
from benchmarks.driver.machines import Machine, send
from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.codec import decode
from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from lowmere.store.client import Client, Get, StoreUnavailable, under
from lowmere.store.feeder_log import persist, read_evidence
from tests.scale_check.plan import OWNER_LOST_S, SAMPLE_S, Run, feeder_id, number_in, short_digest
from tests.scale_check.records import Records

LAST_READ_S = 60.0  # A replica that was paused must first catch up.
READERS = 16


async def run_replica(run: Run, number: int, data: Path, out: Path) -> None:
    """Run until the last round has ended. Called again after a crash, it carries on from `data`."""
    server, config = run.plan.servers[number], data / f"replica-{number}" / "replica.toml"
    replica, records = Machine.replica(server, config, out), Records()
    is_paused = 0 < number <= run.plan.paused
    try:
        sizes = {} if config.exists() else await set_up(run, number, replica)
        replica.start()
        record_usage(out, server.name, partial(_by_name, replica))
        async with replica.store(TICK_S) as store:
            work = [_record_owners(run, store, records), _record_sums(run, number, store, records)]
            work += [_pause(run, replica)] if is_paused else []
            work += [strike(run, number, replica)] if run.plan.fault_every_s else []
            work += [_lose_the_owner(run, replica, store)] if run.plan.has_operator else []
            if sizes and number == 0 and run.plan.has_operator:
                work.append(operate(run, replica.folder, list(sizes.values()), records))
            async with asyncio.TaskGroup() as group:
                tasks = list(map(group.create_task, work))
                await _record_costs(replica, number, run.end_s, out)
                for task in tasks:
                    task.cancel()
            if not (is_paused and run.pause_s[1] == run.end_s):
                await _record_rounds(run, store, records)
        records.write(out, f"replica-{number}-{os.getpid()}")
        await asyncio.sleep(SAMPLE_S)  # The others need a majority to read theirs.
    finally:
        replica.kill()


def _by_name(replica: Machine) -> dict[str, psutil.Process]:
    found = {}
    for process in replica.processes():
        with contextlib.suppress(psutil.Error):
            found[f"{process.name().removeprefix('lowmere-')}-{process.pid}"] = process
    return found


async def _lose_the_owner(run: Run, replica: Machine, store: Client) -> None:
    """If this replica owns the feeder that is about to be capped, kill its workers. No connection closes."""
    await asyncio.sleep(run.emergency_s - OWNER_LOST_S - time.time())
    with contextlib.suppress(StoreUnavailable):
        (owner,) = await store.read(Get(layout.FeederKeys(feeder_id(0)).owner))
        if owner and decode(owner[0].value, WorkerId).replica == replica.name:
            send(signal.SIGKILL, replica.processes("worker"))


async def _pause(run: Run, replica: Machine) -> None:
    for at_s, is_paused in zip(run.pause_s, (True, False), strict=True):
        if at_s < run.end_s:
            await asyncio.sleep(at_s - time.time())
            replica.pause(is_paused)


async def _record_costs(replica: Machine, number: int, until_s: float, out: Path) -> None:
    """A line for each sample: the CPU since the last one, and the proportional memory, by kind of process."""
    spent_s: dict[int, float] = {}
    while time.time() < until_s:
        await asyncio.sleep(min(SAMPLE_S - time.time() % SAMPLE_S, until_s - time.time()))
        at_s, cpu_s, memory = time.time(), Counter[str](), Counter[str]()
        for process in replica.processes():
            with contextlib.suppress(psutil.Error):
                total_s = sum(process.cpu_times()[:2])
                cpu_s[process.name()] += total_s - spent_s.get(process.pid, 0.0)
                memory[process.name()] += process.memory_full_info().pss
                spent_s[process.pid] = total_s
        with (out / f"costs-{number}.jsonl").open("a") as file:
            print(json.dumps({"replica": number, "at_s": at_s, "cpu_s": cpu_s, "memory": memory}), file=file)


async def _record_owners(run: Run, store: Client, records: Records) -> None:
    """Owners from before the start don't count."""
    began_s, owners = time.time(), under(layout.OWNERS)
    before = {decode(each.value, WorkerId) for each in (await persist(lambda _: store.read(owners)))[0]}
    while True:
        (now,) = await persist(lambda _: store.read(owners))
        if sum(decode(each.value, WorkerId) not in before for each in now) == run.plan.feeders:
            return records.add("owned", began_s, time.time())
        await asyncio.sleep(0.5)


async def _record_sums(run: Run, number: int, store: Client, records: Records) -> None:
    """Read each feeder's last sum once a tick. Replicas take turns, so every sum is seen while any runs."""
    turn_s = TICK_S * (number + 0.5) / len(run.plan.servers)
    while True:
        await asyncio.sleep(TICK_S - (time.time() - turn_s) % TICK_S)
        with contextlib.suppress(StoreUnavailable):
            for item in (await store.read(under(layout.LIVE)))[0]:
                record = decode(item.value, DrawRecord)
                if (status := record.loop.status).draw_kw is not None and status.measured_s is not None:
                    records.add("sums", number_in(item.key), status.measured_s, record.wall_s, status.draw_kw)


async def _record_rounds(run: Run, store: Client, records: Records) -> None:
    """What is not read in time counts as unpublished, and as a wrong outcome at any farm that saved it."""
    feeders = iter(range(run.plan.feeders))

    async def read() -> None:
        for feeder in feeders:
            for found in await persist(lambda _, feeder=feeder: read_evidence(store, feeder_id(feeder))):
                version = found.version or 0, short_digest(found.policy_sha256 or "0")
                farms = len(found.counted), len(found.checked)
                records.add("rounds", feeder, found.round, *version, *farms, found.uploads_due_s)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LAST_READ_S):
            await asyncio.gather(*(read() for _ in range(READERS)))
