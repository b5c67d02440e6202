"""One machine's farms: real controllers, disks and connections, with simulated loads and batteries."""

import asyncio
import gc
import logging
import math
import multiprocessing
import os
import random
import socket
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import aiohappyeyeballs
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import uvloop

from benchmarks.at_scale.plan import Run, short_digest
from lowmere.client.connection import dialler
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import Site
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.live_sum.messages import Report
from lowmere.core.protocol.messages import FromFarm, ToFarm
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.farm_host import NICENESS
from lowmere.lab.cluster.faulty_link import FaultyLink
from lowmere.lab.fleet.faults import Faults, MeterErrors
from lowmere.lab.plant.site import run_battery
from lowmere.lab.run.scenario import farm_secret
from lowmere.provision.folders import write_farm
from lowmere.runtime.clock import WallClock
from lowmere.runtime.logs import log_to_stderr

SAMPLE_S = 3.0
SO_MAX_PACING_RATE = 47  # Linux's, in bytes a second
TIMED = 4  # One farm in so many has each of its ticks timed, which keeps the records small.


class Traces(NamedTuple):
    row: int
    feeder: int
    site: Site
    first_interval: int
    demand_kw: np.ndarray
    solar_kw: np.ndarray


class RecordedFarm(RoundClient):
    """Notes when it reports to the live sum, holds a new signal, and saves an outcome."""

    def __init__(self, run: Run, traces: Traces, data: Path) -> None:
        site, plan, clock = traces.site, run.plan, WallClock()
        secret, feeder_id = farm_secret(plan.seed, site.site_id), f"feeder-{traces.feeder:03}"
        path = write_farm(data / site.site_id, run.keys, feeder_id, site, plan.servers, secret, run.settings)
        config = read_farm_config(path)
        dial = dialler(config.tls.client(), config.replica_list_cache())
        self.faulty_link = FaultyLink(config, dial, clock, plan.seed, lambda: None)
        super().__init__(config, clock, self.faulty_link.dial, self._note_saved)
        self.traces, self.signals_s, self.saved_s = traces, [], {}
        self.ticks: list[
            list[float]
        ] = []  # the fence, the tick, when it reported, and when a signal followed
        self.versions: list[tuple[int, int]] = []  # each that it saved, with its policy's digest
        self.draw_kw, self.battery_kw = Counter[int](), Counter[int]()  # each round's mean
        past = int(time.time() // INTERVAL_S) - traces.first_interval
        history = traces.demand_kw[:past], traces.solar_kw[:past]
        self.machine.battery.history.record(traces.first_interval, *history)

    def hear(self, message: ToFarm) -> FromFarm | None:
        was_held, reply = self.machine.battery.signal.held, super().hear(message)
        if isinstance(reply, Report):
            self._note_report(reply)
        held = self.machine.battery.signal.held
        if held is not was_held and self.machine.battery.fresh_signal(self._clock.uptime_s()):
            self.signals_s.append(time.time())
            if self.ticks:
                self.ticks[-1][-1] = min(self.ticks[-1][-1], time.time())
        return reply

    async def repeat_if_due(self) -> None:
        if report := self.machine.live.repeat(self._clock.uptime_s()):
            self._note_report(report)
            await self.link.send(report)

    def _note_report(self, report: Report) -> None:
        if (session := self.faulty_link.to_owner) and self.traces.row % TIMED == 0:
            self.ticks.append([session.fence, report.tick, time.time(), math.inf])

    def _note_saved(self, outcome: Outcome) -> None:
        self.saved_s.setdefault(outcome.round, time.time())
        self.versions.append((outcome.version, short_digest(policy_sha256(outcome.policy))))

    async def run_devices(self, run: Run) -> None:
        """Give the controller its samples, and obey its commands."""
        _, _, site, first, demand_kw, solar_kw = self.traces
        power_kw, stored_kwh = 0.0, site.battery.kwh / 2
        for now_s in np.arange(time.time() + random.uniform(0, SAMPLE_S), run.end_s, SAMPLE_S):
            await asyncio.sleep(now_s - time.time())
            column, round = (
                int(now_s // INTERVAL_S) - first,
                int((now_s - run.start_s) // run.plan.round_s) + 1,
            )
            load_kw = float(demand_kw[column] * random.uniform(0.99, 1.01) - solar_kw[column])
            command = self.turn(DeviceSample(load_kw + power_kw, solar_kw[column], power_kw, stored_kwh))
            self.machine.battery.response.commanded(self._clock.uptime_s(), command.setpoint_kw, 20)
            power_kw, stored_kwh = run_battery(
                command.setpoint_kw, load_kw, stored_kwh, site.battery.kwh, site.battery.efficiency, SAMPLE_S
            )
            part = SAMPLE_S / run.plan.round_s
            self.battery_kw[round] += power_kw * part
            self.draw_kw[round] += (power_kw + (0.0 if math.isnan(load_kw) else load_kw)) * part

    def round_rows(self, run: Run) -> list[dict[str, float]]:
        """A gap between signals counts, whole, in the round in which it begins."""
        moments_s = np.array([run.start_s, *(s for s in self.signals_s if s > run.start_s), run.end_s])
        rounds = (moments_s[:-1] - run.start_s) // run.plan.round_s + 1
        return [
            {
                "feeder": self.traces.feeder,
                "round": round,
                "has_battery": self.traces.site.battery.kwh > 0,
                "saved_s": self.saved_s.get(round, math.inf) - run.start_s,
                "longest_gap_s": max(np.diff(moments_s)[rounds == round], default=math.inf),
                "draw_kw": self.draw_kw[round],
                "battery_kw": self.battery_kw[round],
            }
            for round in range(1, run.plan.rounds + 1)
        ]

    def version_rows(self) -> list[dict[str, float]]:
        return [
            {
                "feeder": self.traces.feeder,
                "version": version,
                "digest": digest,
                "went_back": version < before,
            }
            for (before, _), (version, digest) in pairwise([(0, 0), *self.versions])
        ]

    def tick_rows(self, run: Run) -> list[dict[str, float]]:
        return [
            {
                "feeder": self.traces.feeder,
                "fence": fence,
                "tick": tick % 2**20,
                "reported_s": round(reported_s - run.start_s, 2),
                "signalled_s": round(signalled_s - run.start_s, 2),
            }
            for fence, tick, reported_s, signalled_s in self.ticks[:-1]
            if self.traces.site.battery.kwh and reported_s > run.start_s
        ]


def run_farms(run: Run, part: int, processes: int, data: Path, out: Path) -> None:
    """Each process takes farms from every feeder, so that no feeder's burst of work falls on a few."""
    fleet = run.fleet()
    numbers = {feeder.feeder_id: number for number, feeder in enumerate(fleet.feeders)}
    rows = np.random.default_rng(run.plan.seed).permutation(run.plan.farms)[part :: run.plan.farm_parts]
    traces = [
        Traces(
            row, numbers[fleet.feeder_of(site_id).feeder_id], fleet.site(site_id), fleet.first_interval, *kw
        )
        for row, *kw in zip(rows.tolist(), fleet.demand_kw[rows], fleet.solar_kw[rows], strict=True)
        for site_id in [fleet.site_ids[row]]
    ]
    if part == 0:
        sizes = [{"farms": len(each.sites), "cap_kw": each.cap_kw} for each in fleet.feeders]
        _write(sizes, out / "feeders-0.parquet")
    del fleet
    os.nice(NICENESS)
    warm_up()
    run_battery(0.0, 0.0, 0.0, 1.0, 1.0, SAMPLE_S)
    context = multiprocessing.get_context("fork")
    children = [
        context.Process(target=_host, args=(run, traces[index::processes], data, out, f"{part}-{index}"))
        for index in range(processes)
    ]
    for child in children:
        child.start()
    for child in children:
        child.join()


def _host(run: Run, traces: list[Traces], data: Path, out: Path, name: str) -> None:
    log_to_stderr(f"farms-{name}", logging.WARNING)
    farms = [RecordedFarm(run, each, data) for each in traces]
    gc.freeze()  # A collection would stop hundreds of farms at once, which no real farm's does.
    faults = Faults(run.plan.seed, run.plan.chances, meter=MeterErrors(deaf=0.0))

    async def run_all() -> None:
        work = (
            each for farm in farms for each in (farm.link.run(), farm.keep_repeating(), farm.run_devices(run))
        )
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, work))
            for round in range(1, run.plan.rounds + 1):
                await WallClock().sleep_until(run.settings.start_of(round) - SAMPLE_S)
                for farm in farms:
                    farm.faulty_link.begin(round, faults.for_site(farm.traces.site.site_id, round))
            await WallClock().sleep_until(run.end_s)
            for task in tasks:
                task.cancel()

    if run.plan.uplink_mbit_s:
        _limit_uplinks(run.plan.uplink_mbit_s)
    uvloop.run(run_all())
    _write([row for farm in farms for row in farm.version_rows()], out / f"versions-{name}.parquet")
    _write([row for farm in farms for row in farm.round_rows(run)], out / f"farms-{name}.parquet")
    _write([row for farm in farms for row in farm.tick_rows(run)], out / f"ticks-{name}.parquet")


def _limit_uplinks(mbit_s: float) -> None:
    """Have the kernel pace each connection that this process opens."""
    connect = aiohappyeyeballs.start_connection

    async def paced(*arguments, **options) -> socket.socket:
        opened = await connect(*arguments, **options)
        opened.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, int(mbit_s * 1e6 / 8))
        return opened

    aiohappyeyeballs.start_connection = paced


def _write(rows: list[dict[str, float]], path: Path) -> None:
    if rows:
        columns = {name: np.array([row[name] for row in rows], np.float32) for name in rows[0]}
        pq.write_table(pa.table(columns), path, compression="zstd")
