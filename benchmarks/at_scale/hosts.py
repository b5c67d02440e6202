"""One machine's farms, in many processes, each with its own folders and connections."""

import asyncio
import gc
import logging
import math
import multiprocessing
import os
import sys
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.at_scale.farm import SAMPLE_S, LightFarm, RecordedFarm, Traces, WholeFarm
from benchmarks.at_scale.lines import Lines
from benchmarks.at_scale.sums import SumRecorder
from benchmarks.at_scale.turns import Turns
from benchmarks.at_scale.usage import record_usage
from lowmere.core.protocol import signal
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.secagg import mask_keys
from lowmere.lab.cluster.farm_host import NICENESS
from lowmere.lab.plant.site import run_battery
from lowmere.runtime.clock import WallClock
from lowmere.runtime.logs import log_to_stderr
from tests.scale_check.plan import Run, number_in
from tests.scale_check.records import Records

WHOLE_COST = 10  # a whole controller's work, in light farms
STALL_LOOK_S, START_BEHIND_S = 0.25, 0.05


def run_farms(run: Run, part: int, processes: int, data: Path, out: Path) -> None:
    """Each process takes farms from every feeder, so that no feeder's burst of work falls on a few.

    Whole controllers have processes of their own, so that their planning delays no light farm.
    """
    fleet, records = run.fleet(), Records()
    if part == 0:
        for number, feeder in enumerate(fleet.feeders):
            records.add("feeders", number, len(feeder.sites), feeder.cap_kw)
        records.write(out, "fleet")

    def traces_of(row: int) -> Traces:
        site_id, kw = fleet.site_ids[row], (fleet.demand_kw[row], fleet.solar_kw[row])
        return Traces(
            row, number_in(fleet.feeder_of(site_id).feeder_id), fleet.site(site_id), fleet.first_interval, *kw
        )

    rows = np.random.default_rng(run.plan.seed).permutation(run.plan.farms)
    whole, light = (
        [traces_of(row) for row in some[part :: run.plan.farm_parts].tolist()]
        for some in np.split(rows, [run.plan.whole_farms])
    )
    for_whole = math.ceil(processes * WHOLE_COST * len(whole) / (WHOLE_COST * len(whole) + len(light)))
    for_light = max(processes - for_whole, 1) if light else 0
    shares = [(WholeFarm, whole[index::for_whole]) for index in range(for_whole)]
    shares += [(LightFarm, light[index::for_light]) for index in range(for_light)]
    os.nice(NICENESS)
    warm_up()
    run_battery(0.0, 0.0, 0.0, 1.0, 1.0, SAMPLE_S)
    gc.freeze()
    children = [
        multiprocessing.get_context("fork").Process(
            target=_host, args=(run, *share, data, out, f"{part}-{index}")
        )
        for index, share in enumerate(shares)
    ]
    for child in children:
        child.start()
    record_usage(out, f"farms-{part}")
    for child in children:
        child.join()
    if any(child.exitcode for child in children):
        sys.exit("a process of farms has failed")


def _host(run: Run, kind: type[RecordedFarm], traces: list[Traces], data: Path, out: Path, name: str) -> None:
    log_to_stderr(f"farms-{name}", logging.WARNING)
    if kind is LightFarm:  # A real farm waits for its own disk, and not for those of thousands in turn.
        os.fsync = os.fdatasync = lambda descriptor: None
        # Checking signatures is work for its own processor, which changes no message. Whole farms check them.
        mask_keys._verifies = signal.is_signed = lambda *_: True
    gc.disable()  # A collection would stop thousands of farms at once, which no real farm's does.
    part, index = map(int, name.split("-"))
    own_host = f"127.1.{part}.{index + 1}" if run.plan.servers[0].host.startswith("127.") else ""
    records, lines = Records(), Lines(run.plan.uplink_mbit_s, own_host)
    SumRecorder(records).attach()
    turns = Turns()
    farms = [kind(run, each, data, records, turns) for each in traces]
    gc.freeze()

    tasks: list[asyncio.Task] = []

    async def start_all() -> None:
        """In random order, and none while this process is behind with those that have started."""
        for place, farm in enumerate(farms):
            await asyncio.sleep(run.connect_s + run.plan.starting_s * place / len(farms) - time.time())
            while turns.waited_s > START_BEHIND_S:
                await asyncio.sleep(START_BEHIND_S)
            await turns.wait()
            tasks.extend(map(asyncio.create_task, farm.start()))

    async def run_all() -> None:
        clock = WallClock()
        await clock.sleep_until(run.connect_s)
        records.add("ready", time.time())
        work = turns.run(), _record_stalls(turns, records), _record_traffic(run, lines, records), start_all()
        tasks.extend(map(asyncio.create_task, work))
        for round in run.rounds:
            await clock.sleep_until(run.settings.start_of(round) - SAMPLE_S)
            for farm in farms:
                farm.begin_round(round)
        await clock.sleep_until(run.end_s)
        for task in tasks:
            if task.done():
                task.result()  # A farm that has crashed fails the run.
        records.write(out, name)
        os._exit(0)  # Closing thousands of connections politely would only take time.

    uvloop.run(run_all())


async def _record_stalls(turns: Turns, records: Records) -> None:
    """How late this process is. Its farms are as late, through no fault of the replicas'."""
    while True:
        due_s = time.time() + STALL_LOOK_S
        await asyncio.sleep(STALL_LOOK_S)
        records.add("stalls", due_s, time.time() - due_s, turns.waited_s)
        gc.collect(0)
        gc.freeze()


async def _record_traffic(run: Run, lines: Lines, records: Records) -> None:
    for at_s in run.samples_s:
        await WallClock().sleep_until(at_s)
        records.add("traffic", at_s, lines.total_bytes(), time.process_time())
