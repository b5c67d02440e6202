"""One machine's `lowmere replica`, unchanged, with a record of what it costs and of its rounds."""

import asyncio
import contextlib
import json
import os
import time
from collections import Counter
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.at_scale.plan import Run, short_digest
from lowmere.core.protocol.owner.round_config import with_noise_floor
from lowmere.lab.cluster.processes import ReplicaProcess
from lowmere.lab.run.scenario import tariff_days
from lowmere.provision.folders import write_replica
from lowmere.replica.config import read_replica_config
from lowmere.store.catalogue import Bootstrap, put_tariff
from lowmere.store.client import Client
from lowmere.store.feeder_log import persist, read_evidence

SAMPLE_S = 10


async def run_replica(run: Run, number: int, data: Path, out: Path) -> None:
    """Run until the last round has ended. Called again after a crash, it carries on from `data`."""
    server, config, prices = run.plan.servers[number], data / f"replica-{number}" / "replica.toml", None
    if not config.exists():
        fleet = run.fleet()
        bootstrap = Bootstrap(run.settings, tuple(map(with_noise_floor, fleet.feeders)))
        write_replica(config.parent, run.keys, bootstrap, server, run.plan.servers, server.listen_host)
        os.sync()
        prices = tariff_days(fleet)
        del fleet, bootstrap
    replica = ReplicaProcess.deployed(config, out / f"replica-{number}.log")
    member = read_replica_config(config).member
    store = Client(member.local_client_url, member.tls.client())
    replica.start()
    if 0 < number <= run.plan.paused:
        later, settings = asyncio.get_running_loop().call_later, run.settings
        later(settings.start_of(2) + settings.timings.upload_window_s - time.time(), replica.pause, True)
        later(settings.start_of(3) - time.time(), replica.pause, False)
    try:
        if prices and number == 0:
            await persist(lambda _: put_tariff(store, prices))
        await _record_costs(replica, run.end_s, out / f"costs-{number}.jsonl")
        rows = [row for index in range(run.plan.feeders) for row in await _rounds(store, index)]
        pq.write_table(pa.Table.from_pylist(rows), out / f"rounds-{number}.parquet")
    finally:
        await store.close()
        await asyncio.sleep(SAMPLE_S)  # The others need a majority to read theirs.
        replica.kill()


async def _record_costs(replica: ReplicaProcess, until_s: float, path: Path) -> None:
    """A line for each sample: the CPU since the last one, and the proportional memory, by kind of process."""
    spent_s: dict[int, float] = {}
    while time.time() < until_s:
        await asyncio.sleep(SAMPLE_S - time.time() % SAMPLE_S)
        at_s, cpu_s, memory = time.time(), Counter[str](), Counter[str]()
        for pid in replica.group.pids():
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                total_s = sum(process.cpu_times()[:2])
                cpu_s[process.name()] += total_s - spent_s.get(pid, 0.0)
                memory[process.name()] += process.memory_full_info().pss
                spent_s[pid] = total_s
        with path.open("a") as file:
            print(json.dumps({"at_s": at_s, "cpu_s": cpu_s, "memory": memory}), file=file)


async def _rounds(store: Client, feeder: int) -> list[dict[str, object]]:
    return [
        {
            "feeder": feeder,
            "round": each.round,
            "published": each.version is not None,
            "version": each.version or 0,
            "digest": short_digest(each.policy_sha256 or "0"),
            "counted": len(each.counted),
            "checked": len(each.checked),
            "attempts": each.attempts,
            "due_s": each.uploads_due_s,
            "decided_s": each.decided_s,
        }
        for each in await persist(lambda _: read_evidence(store, f"feeder-{feeder:03}"))
    ]
