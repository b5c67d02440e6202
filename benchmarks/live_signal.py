"""How soon the live signal resumes when its owner fails, and what the live loop costs a farm's line.

Three real replicas and real farm controllers run on the wall clock, with the default heartbeat and patience.
The feeder has no meter, so a new owner must take over the live sum before it can send a signal.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import multiprocessing
import os
import random
import secrets
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.arguments import parser_for
from benchmarks.driver.history import store_history
from benchmarks.driver.machines import Machine
from benchmarks.signal_farms import Counts, run_farms
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.live.shares import EPOCH_TICKS
from lowmere.core.secagg.live.values import TICK_S
from lowmere.lab.cluster.local import cluster_folders
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.scenario import tariff_days
from lowmere.provision.folders import write_farm
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.ownership.placement import WorkerId
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.runtime.files import raise_open_file_limit
from lowmere.store.catalogue import Bootstrap, put_tariff
from lowmere.store.client import Client, Get, StoreUnavailable
from lowmere.store.etcd.status import SupervisorClient
from lowmere.store.feeder_log import persist, read_evidence
from lowmere.store.layout import FeederKeys

FAULTS = ("kill-worker", "kill-replica", "pause-replica")
HISTORY_DAYS = 8
START_S, START_S_PER_FARM = 25.0, 0.02  # before round 1, to write the folders and connect
ROUND_S, BUSY_S = 120.0, 30.0  # a round's length, and the part of it in which it is decided
GIVE_UP_S = 60.0
MONTH_S = 30 * 86400
HEADER_BYTES = {"IPv4": 52, "IPv6": 72}  # IP, and TCP with timestamps
UDP_SAVES_BYTES = 24  # of those
SEGMENT_BYTES = 1428  # Loopback's segments are larger than a real line's.


class Coop:
    """The replicas and the farms."""

    def __init__(self, folder: Path, stack: contextlib.AsyncExitStack, fleet: Fleet, processes: int) -> None:
        keys, self.feeder = CoopKeys.create(), fleet.feeders[0]
        feeder_id, self.farms = self.feeder.feeder_id, len(fleet.site_ids)
        epoch_s = time.time() + START_S + START_S_PER_FARM * self.farms
        self.settings = Settings(epoch_s, ROUND_S, timings=Timings(upload_window_s=BUSY_S / 2))
        bootstrap = Bootstrap(self.settings, (self.feeder,))
        configs = stack.enter_context(cluster_folders(folder, keys, bootstrap, "abc"))
        servers, self.replicas, self.stores = list(configs), {}, {}
        for server, config in configs.items():
            self.replicas[server.name] = replica = Machine.replica(server, config)
            self._member = read_replica_config(config).member
            self.stores[server.name] = store = Client(
                self._member.local_client_url, self._member.tls.client()
            )
            stack.push_async_callback(store.close)
            stack.callback(replica.kill)
            replica.start()
        histories = {}
        for row, site in enumerate(map(fleet.site, fleet.site_ids)):
            secret = secrets.token_bytes(32)
            path = write_farm(folder / site.site_id, keys, feeder_id, site, servers, secret, self.settings)
            histories[path] = fleet.first_interval, fleet.demand_kw[row], fleet.solar_kw[row]
        self._pipes, context = [], multiprocessing.get_context("spawn")
        for index in range(processes):
            ours, theirs = context.Pipe()
            share = dict(list(histories.items())[index::processes])
            process = context.Process(target=run_farms, args=(share, theirs), daemon=True)
            process.start()
            stack.callback(process.kill)
            self._pipes.append(ours)

    async def counts(self, with_tcp: bool = False) -> Counts:
        for pipe in self._pipes:
            pipe.send(with_tcp)
        parts = [await asyncio.to_thread(pipe.recv) for pipe in self._pipes]
        return Counts(
            [each for part in parts for each in part.resumed],
            max(part.ticks for part in parts),
            parts[0].deal_bytes,
            {port: each for part in parts for port, each in part.tcp.items()},
            [each for part in parts for each in part.udp],
        )

    async def leader(self) -> str:
        """Waits until every replica votes, and returns the name of the store's leader."""
        member = self._member
        async with SupervisorClient(member.tls, 2.0) as link:
            while True:
                found = (await link.survey(member.peers, member.cluster_id)).values()
                leaders = [each.name for each in found if each.is_leader]
                if leaders and [each.state for each in found] == ["voting"] * len(self.replicas):
                    return leaders[0]
                await asyncio.sleep(0.5)

    async def make_leader(self, name: str) -> None:
        while (leader := await self.leader()) != name:
            with contextlib.suppress(StoreUnavailable):
                status = await self.stores[name].call("maintenance/status", {}, dict)
                request = {"targetID": status["header"]["member_id"]}
                await self.stores[leader].call("maintenance/transfer-leadership", request, dict)
            await asyncio.sleep(1.0)

    async def owner(self) -> tuple[WorkerId, int]:
        """The owner, and its fence."""
        get = Get(FeederKeys(self.feeder.feeder_id).owner)
        ((item,),) = await persist(lambda _: self.stores["a"].read(get))
        return decode(item.value, WorkerId), item.revision

    async def resumed_s(self, least_fence: int) -> np.ndarray:
        """When each battery first had a signal of such an owner, and the gap before it; inf if never."""
        until_s = time.monotonic() + GIVE_UP_S
        while True:
            fences, *times_s = np.transpose((await self.counts()).resumed)
            if fences.min() >= least_fence or time.monotonic() > until_s:
                return np.where(fences >= least_fence, times_s, np.inf)
            await asyncio.sleep(1.0)


async def measure_traffic(coop: Coop) -> None:
    """From counts of segments and datagrams: a stretch with only ticks, and then one with round 2."""
    samples, datagrams, ticks, second_s = [], [], [], coop.settings.start_of(2)
    for moment_s in second_s - ROUND_S + BUSY_S, second_s - TICK_S, second_s + BUSY_S:
        await WallClock().sleep_until(moment_s)
        counts = await coop.counts(with_tcp=True)
        assert len(counts.tcp) == coop.farms, f"{len(counts.tcp)} connections for {coop.farms} farms"
        samples.append([counts.tcp[port] for port in sorted(counts.tcp)])
        datagrams.append([(size - UDP_SAVES_BYTES * count, count) for size, count in counts.udp])
        ticks.append(counts.ticks)
    (quiet, busy), (quiet_ticks, busy_ticks) = np.diff(samples, axis=0), np.diff(ticks)
    each_tick = quiet / quiet_ticks  # by farm: bytes and segments
    each_udp = np.diff(datagrams, axis=0)[0] / quiet_ticks
    each_round = busy - busy_ticks * each_tick
    evidence = await read_evidence(coop.stores["a"], coop.feeder.feeder_id)
    print(f"{coop.farms} farms; checked: {[len(each.checked) for each in evidence]}")
    print(f"a deal with its tags is {counts.deal_bytes / 1e3:.1f} KB, due every {EPOCH_TICKS} ticks")
    for who, summarise in ("usual farm", np.median), ("mean farm", np.mean), ("keeper all month", np.max):
        tick = summarise(each_tick, axis=0) + summarise(each_udp, axis=0)
        round = summarise(each_round, axis=0)
        for name, header_bytes in HEADER_BYTES.items():
            bulk = 1 + 2 * header_bytes / SEGMENT_BYTES  # Each segment has its acknowledgement.
            tick_bytes, round_bytes = tick @ (1, header_bytes), round @ (bulk, header_bytes)
            ticks_mb = tick_bytes * MONTH_S / TICK_S / 1e6
            rounds_mb = round_bytes * MONTH_S / 3600 / 1e6
            deals_mb = counts.deal_bytes * bulk * MONTH_S / TICK_S / EPOCH_TICKS / 1e6
            print(
                f"{who}, {name}: {tick_bytes:.0f} B a tick, {round_bytes / 1e3:.1f} KB a round; in 30 days "
                f"{ticks_mb:.1f} + {rounds_mb:.1f} + {deals_mb:.1f} = "
                f"{ticks_mb + rounds_mb + deals_mb:.1f} MB",
                flush=True,
            )


async def measure_fault(coop: Coop, fault: str, as_leader: bool) -> None:
    await coop.leader()
    if as_leader:
        await coop.make_leader((await coop.owner())[0].replica)
    await asyncio.sleep(TICK_S + random.uniform(0, TICK_S))  # to settle, and for any phase of the signal
    leader, (owner, fence) = await coop.leader(), await coop.owner()
    replica = coop.replicas[owner.replica]
    (worker,) = (
        each for each in map(psutil.Process, replica.group.pids()) if each.name() == "lowmere-worker"
    )
    await coop.resumed_s(fence)
    into_round_s, failed_s = (time.time() - coop.settings.epoch_s) % ROUND_S, time.monotonic()
    if fault == "kill-worker":
        worker.kill()
    else:
        replica.group.signal(signal.SIGKILL if fault == "kill-replica" else signal.SIGSTOP)
    resumed_s, gaps_s = await coop.resumed_s(fence + 1)
    waits_s, gap_s = resumed_s - failed_s, np.quantile(gaps_s, 0.99, method="higher")
    first_s, median_s, p99_s, last_s = np.quantile(waits_s, [0, 0.5, 0.99, 1], method="higher")
    print(
        f"{fault:15}{first_s:7.2f}{median_s:7.2f}{p99_s:7.2f}{last_s:7.2f}{gap_s:9.2f}"
        f"{'yes' if leader == owner.replica else 'no':>8}{into_round_s:12.0f}{os.getloadavg()[0]:6.0f}",
        flush=True,
    )
    replica.pause(False)
    if fault == "kill-replica":
        replica.start()


async def main(given: argparse.Namespace) -> None:
    raise_open_file_limit()
    first_interval = int(time.time() // INTERVAL_S // DAY - HISTORY_DAYS) * DAY
    fleet = generate(given.farms, 1, days=HISTORY_DAYS + 3, seed=given.seed)
    async with contextlib.AsyncExitStack() as stack:
        folder = given.out or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = dataclasses.replace(fleet, first_interval=first_interval)
        coop = Coop(folder, stack, fleet, given.processes)
        await persist(lambda _: put_tariff(coop.stores["a"], tariff_days(fleet)))
        await store_history(
            coop.stores["a"], coop.replicas["a"].disk, {coop.feeder.feeder_id: coop.farms}, time.time()
        )
        if given.traffic:
            await measure_traffic(coop)
        await WallClock().sleep_until(coop.settings.epoch_s + BUSY_S / 3)
        print(f"Seconds from the fault until farms hold the new owner's signal, on {os.cpu_count()} cores:")
        print(f"{'':15}{'first':>7}{'p50':>7}{'p99':>7}{'last':>7}{'p99 gap':>9}", end="")
        print(f"{'leader':>8}{'into round':>12}{'load':>6}")
        for fault in given.faults * given.repeats:
            await measure_fault(coop, fault, given.as_leader)


def parse() -> argparse.Namespace:
    parser = parser_for("signal", __doc__)
    parser.add_argument("farms", type=int, nargs="?", default=900, help="on the feeder")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=list(FAULTS), help="of the owner")
    parser.add_argument("--repeats", type=int, default=3, help="of each fault")
    parser.add_argument(
        "--traffic", action=argparse.BooleanOptionalAction, default=True, help="takes 3 minutes"
    )
    # On, a fault also forces an election: a killed replica took 2.5 to 3.3 s to replace while it led the
    # store, and otherwise 1.6 to 2.7 s. Off by default, since an owner need not lead it. Use it for the worst
    # case. See journal/measurements/performance-before-the-closed-loop.md.
    parser.add_argument(
        "--as-leader", action="store_true", help="first make the owner's replica lead the store"
    )
    parser.add_argument("--processes", type=int, default=6, help="that the farms are packed into")
    parser.add_argument("--seed", type=int, default=0, help="of the fleet")
    parser.add_argument("--out", type=Path, help="keep the folders and the replicas' logs here")
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(main(parse()))
