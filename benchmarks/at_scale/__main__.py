"""Rounds and the live loop on the wall clock, with real replicas and farm controllers, and no feeder meters.

`here` runs everything on this machine. For many machines, write a `plan`, copy its folder to each, and run
`replica` or `farms` there with the same --start. Cause any faults from outside, and run a replica's command
again after a crash. Then gather the --out folders under one, and `report`.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.arguments import parser_for
from benchmarks.at_scale.farms import run_farms
from benchmarks.at_scale.plan import Plan, Run
from benchmarks.at_scale.replica import SAMPLE_S, run_replica
from benchmarks.at_scale.report import print_report
from lowmere.core.protocol.farm.local import warm_up
from lowmere.lab.fleet.faults import Chances
from lowmere.provision.folders import Server
from lowmere.runtime.files import raise_open_file_limit

START_S, START_S_PER_FARM_AND_CORE = 30.0, 0.03  # before round 1, to write the folders and connect


def parse() -> argparse.Namespace:
    parser = parser_for("scale", __doc__)
    parser.add_argument("do", choices=("here", "plan", "replica", "farms", "report"))
    parser.add_argument("number", type=int, nargs="?", help="of farms to plan for; or of the replica or part")
    parser.add_argument("--plan", type=Path, default=Path("out/plan"), help="the plan's folder")
    planning = parser.add_argument_group("for `here` and `plan`")
    planning.add_argument("--feeders", type=int, default=1, help="of uneven sizes")
    planning.add_argument("--hosts", nargs="+", default=["127.0.0.1"] * 3, help="of the replicas")
    planning.add_argument("--port", type=int, default=7400, help="the first of those that replicas use")
    planning.add_argument("--workers", type=int, default=1, help="on each replica, each with a relay")
    planning.add_argument("--farm-parts", type=int, default=1, help="how many machines share the farms")
    planning.add_argument(
        "--rounds", type=int, default=3, help="the first also pays for first key agreements"
    )
    planning.add_argument("--round-s", type=float, default=120, help="from 240, timings are the defaults")
    planning.add_argument("--unreliable", type=float, default=0.05, help="late, and as many reconnecting")
    planning.add_argument("--silent", type=float, default=0.005, help="connected, but not answering checks")
    planning.add_argument(
        "--pause", type=int, default=0, help="so many replicas, in round 2 from its deadline"
    )
    planning.add_argument("--uplink-mbit-s", type=float, help="the most that each farm sends")
    planning.add_argument("--seed", type=int, default=0, help="of the fleet and the faults")
    running = parser.add_argument_group("for the others")
    running.add_argument("--start", type=float, help=f"the Unix time of round 1, a multiple of {SAMPLE_S}")
    running.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)), help="of farms")
    running.add_argument("--data", type=Path, default=Path("out/data"), help="for configs and saved state")
    running.add_argument("--out", type=Path, help="for logs and records")
    given = parser.parse_args()
    if given.do != "report" and given.number is None:
        parser.error(f"{given.do} needs a number")
    if given.do not in ("here", "plan") and not (given.start and given.out):
        parser.error(f"{given.do} needs --start and --out")
    return given


def plan_of(given: argparse.Namespace) -> Plan:
    servers = tuple(
        Server(f"replica-{number}", host, given.port + number * (4 + given.workers), given.workers)
        for number, host in enumerate(given.hosts)
    )
    chances = Chances(late=given.unreliable, reconnect=given.unreliable, silent=given.silent)
    return Plan(
        given.number,
        given.feeders,
        servers,
        given.farm_parts,
        given.rounds,
        given.round_s,
        chances,
        given.seed,
        given.uplink_mbit_s,
        given.pause,
    )


def run_here(given: argparse.Namespace, folder: Path) -> None:
    (plan := plan_of(given)).save(folder)
    warm_up()
    start_s = time.time() + START_S + START_S_PER_FARM_AND_CORE * plan.farms / given.processes
    start_s, out = start_s + -start_s % SAMPLE_S, given.out or folder
    shared = f"--plan={folder}", f"--data={folder}", f"--out={out}", f"--start={start_s:.0f}"
    parts = [
        subprocess.Popen(
            [sys.executable, "-m", __package__, do, str(number), *shared, f"--processes={given.processes}"]
        )
        for do, count in (("replica", len(plan.servers)), ("farms", plan.farm_parts))
        for number in range(count)
    ]
    if failed := [part.args[3:5] for part in parts if part.wait()]:
        sys.exit(f"these parts failed: {failed}")
    print_report(Run(folder, start_s), out)


def main(given: argparse.Namespace) -> None:
    raise_open_file_limit()
    if given.out:
        given.out.mkdir(parents=True, exist_ok=True)
    match given.do:
        case "here":
            with tempfile.TemporaryDirectory() as folder:
                run_here(given, Path(folder))
        case "plan":
            plan_of(given).save(given.plan)
        case "replica":
            asyncio.run(run_replica(Run(given.plan, given.start), given.number, given.data, given.out))
        case "farms":
            run_farms(Run(given.plan, given.start), given.number, given.processes, given.data, given.out)
        case "report":
            print_report(Run(given.plan, given.start), given.out)


if __name__ == "__main__":
    main(parse())
