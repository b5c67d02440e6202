"""Rounds and the live loop on the wall clock, with real replicas and farm controllers, and no feeder meters.

`here` runs everything on this machine. For many machines, write a `plan`, copy its folder to each, and run
`replica` or `farms` there with the same --start. Cause any faults from outside, and run a replica's command
again after a crash. Then gather the --out folders under one, and `report`. Keep the machines' clocks in step.
docs/how-to/benchmark-at-scale.md explains each figure.
"""

import argparse
import asyncio
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.arguments import parser_for
from benchmarks.at_scale.hosts import run_farms
from benchmarks.at_scale.replica import run_replica
from benchmarks.at_scale.report import print_report
from benchmarks.driver.history import MONTH_DAYS, history_bytes
from lowmere.core.protocol.farm.local import warm_up
from lowmere.lab.fleet.faults import Chances
from lowmere.lab.fleet.synthetic import feeder_sizes
from lowmere.provision.folders import Server
from lowmere.replica.ownership.placement import round_delays
from lowmere.runtime.files import raise_open_file_limit
from tests.scale_check.plan import QUIET_S, SAMPLE_S, Plan, Run, feeder_id

SET_UP_S, SET_UP_S_PER_FARM_AND_CORE = 35.0, 0.03  # to make the fleet, write the folders and found replicas
HISTORY_BYTES_PER_S = 5e6
# A new cluster evens out its feeders after a minute, which must be over before costs are measured.
COLD_START_S, STARTING_S_PER_FARM_AND_CORE = 60.0, 0.035
RESTART_S_PER_FARM = 0.001  # in which the replicas compare the store with their copies, one after another
MOST_WHOLE_FARMS, WHOLE_PART = 1000, 0.01  # among light ones
FARMS_PER_RELAY = 7000  # so that, with two of five replicas lost, none needs over 12,000 open files
MEMORY, FOLDER_BYTES = Path("/dev/shm"), 100_000  # of one farm


def parse() -> argparse.Namespace:
    parser = parser_for("scale", __doc__)
    parser.add_argument("do", choices=("here", "plan", "replica", "farms", "report"))
    parser.add_argument("number", type=int, nargs="?", help="of farms to plan for; or of the replica or part")
    parser.add_argument("--plan", type=Path, default=Path("out/plan"), help="the plan's folder")
    planning = parser.add_argument_group("for `here` and `plan`")
    planning.add_argument("--feeders", type=int, default=1, help="of uneven sizes")
    planning.add_argument("--light", action="store_true", help="only a few farms plan; one hourly round")
    planning.add_argument(
        "--whole", type=int, help="so many farms still plan; if not given, 1%%, up to 1,000"
    )
    planning.add_argument("--replicas", type=int, default=3, help="on this machine")
    planning.add_argument("--hosts", nargs="+", help="of the replicas, if they are on other machines")
    planning.add_argument("--port", type=int, default=7400, help="the first of those that replicas use")
    planning.add_argument("--workers", type=int, help="on each replica, each with a relay; or by the farms")
    planning.add_argument("--farm-parts", type=int, default=1, help="how many machines share the farms")
    planning.add_argument("--rounds", type=int, help="3, or 1 if light; the first pays for key agreements")
    planning.add_argument(
        "--round-s", type=int, help="120, or 3600 if light; from 240, timings are the defaults"
    )
    planning.add_argument(
        "--warm-s", type=float, help="from the farms' start to the first round; or by the farms"
    )
    planning.add_argument("--set-up-s", type=float, help="for `here`: until the farms start; or by the farms")
    planning.add_argument("--follow-s", type=float, default=0.0, help="end this long into the last round")
    planning.add_argument("--history-days", type=int, default=MONTH_DAYS, help="that the store begins with")
    planning.add_argument("--unreliable", type=float, default=0.05, help="late, and as many reconnecting")
    planning.add_argument("--silent", type=float, default=0.005, help="connected, but not answering checks")
    planning.add_argument(
        "--pause", type=int, default=0, help="so many replicas, from the second or only round's deadline"
    )
    faults = "so often, pause, kill, wipe or roll back as many replicas as may fail"
    planning.add_argument("--fault-every-s", type=float, default=0.0, help=faults)
    planning.add_argument(
        "--operator", action="store_true", help="change each feeder's limits every 5 minutes"
    )
    planning.add_argument("--uplink-mbit-s", type=float, help="the most that each farm sends")
    planning.add_argument("--seed", type=int, default=0, help="of the fleet and the faults")
    parser.add_argument("--json", action="store_true", help="end the report with its figures on one line")
    running = parser.add_argument_group("for the others")
    running.add_argument(
        "--start", type=float, help=f"the Unix time of the first round, a multiple of {SAMPLE_S}"
    )
    running.add_argument("--failed", type=float, help="for `report`: the Unix time of a fault from outside")
    running.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)), help="of farms")
    running.add_argument("--data", type=Path, default=Path("out/data"), help="for configs and saved state")
    running.add_argument("--out", type=Path, help="for logs and records")
    given = parser.parse_args()
    if given.do != "report" and given.number is None:
        parser.error(f"{given.do} needs a number")
    if given.do not in ("here", "plan") and not (given.start and given.out):
        parser.error(f"{given.do} needs --start and --out")
    given.hosts = given.hosts or ["127.0.0.1"] * given.replicas
    if 2 * given.pause >= len(given.hosts):
        parser.error(
            f"--pause is {given.pause}, but must leave a majority of the {len(given.hosts)} replicas"
        )
    return given


def plan_of(given: argparse.Namespace) -> Plan:
    farms = given.number
    workers = given.workers or math.ceil(farms / len(given.hosts) / FARMS_PER_RELAY)
    servers = tuple(
        Server(f"replica-{number}", host, given.port + number * (4 + workers), workers)
        for number, host in enumerate(given.hosts)
    )
    whole = min(math.ceil(WHOLE_PART * farms), MOST_WHOLE_FARMS) if given.whole is None else given.whole
    round_s = given.round_s or (3600 if given.light else 120)
    sizes = {feeder_id(number): size for number, size in enumerate(feeder_sizes(farms, given.feeders))}
    delays = round_delays(sizes, round_s)
    starting_s = STARTING_S_PER_FARM_AND_CORE * farms / given.processes / given.farm_parts
    return Plan(
        farms,
        given.feeders,
        servers,
        given.farm_parts,
        rounds=given.rounds or (1 if given.light else 3),
        round_s=round_s,
        chances=Chances(late=given.unreliable, reconnect=given.unreliable, silent=given.silent),
        seed=given.seed,
        whole_farms=min(whole, farms) if given.light else farms,
        warm_s=given.warm_s or COLD_START_S + RESTART_S_PER_FARM * farms + starting_s + QUIET_S,
        spread_s=math.ceil(max(each.deadline_s for each in delays.values())),
        history_days=given.history_days,
        uplink_mbit_s=given.uplink_mbit_s,
        paused=given.pause,
        has_operator=given.operator,
        starting_s=starting_s,
        follow_s=given.follow_s,
        fault_every_s=given.fault_every_s,
    )


def farms_folder(farms: int) -> tempfile.TemporaryDirectory:
    """In memory, if there is room. Real farms don't wait for each other's disks, or for the replicas'."""
    has_room = MEMORY.is_dir() and shutil.disk_usage(MEMORY).free > FOLDER_BYTES * farms
    return tempfile.TemporaryDirectory(dir=MEMORY if has_room else None)


def run_here(given: argparse.Namespace, folder: Path, for_farms: Path) -> None:
    (plan := plan_of(given)).save(folder)
    warm_up()
    farms_s = SET_UP_S_PER_FARM_AND_CORE * plan.farms / given.processes
    history_s = history_bytes(plan.farms, plan.feeders, plan.history_days) / HISTORY_BYTES_PER_S
    start_s = time.time() + (given.set_up_s or SET_UP_S + farms_s + history_s) + plan.warm_s
    start_s, out = start_s + -start_s % SAMPLE_S, given.out or folder
    shared = f"--plan={folder}", f"--out={out}", f"--start={start_s:.0f}", f"--processes={given.processes}"
    parts = [
        subprocess.Popen([sys.executable, "-m", __package__, do, str(number), *shared, f"--data={data}"])
        for do, count, data in (("replica", len(plan.servers), folder), ("farms", plan.farm_parts, for_farms))
        for number in range(count)
    ]
    print(f"the first round is at {start_s:.0f}, in {start_s - time.time():.0f} s", file=sys.stderr)
    if failed := [part.args[3:5] for part in parts if part.wait()]:
        sys.exit(f"these parts failed: {failed}")
    print_report(Run(folder, start_s), out, given.json)


def main(given: argparse.Namespace) -> None:
    raise_open_file_limit()
    if given.out:
        given.out.mkdir(parents=True, exist_ok=True)
    match given.do:
        case "here":
            with tempfile.TemporaryDirectory() as folder, farms_folder(given.number) as for_farms:
                run_here(given, Path(folder), Path(for_farms))
        case "plan":
            plan_of(given).save(given.plan)
        case "replica":
            asyncio.run(run_replica(Run(given.plan, given.start), given.number, given.data, given.out))
        case "farms":
            run_farms(Run(given.plan, given.start), given.number, given.processes, given.data, given.out)
        case "report":
            print_report(Run(given.plan, given.start, given.failed), given.out, given.json)


if __name__ == "__main__":
    main(parse())
