"""Run a synthetic fleet on the real cluster, and print what an hour costs: a round, and the live loop."""

import argparse
import os
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.arguments import add_silent, parser_for
from benchmarks.driver.simulation import AgedSimulation
from lowmere.lab.cluster.lockstep import Lockstep
from lowmere.lab.cluster.simulation import SimulationOptions
from lowmere.lab.fleet.faults import Chances, Faults
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import OPERATOR
from lowmere.lab.run.summary import Summary
from lowmere.provision.operator import read_operator_config

MIB = 2**20


def family(module: str) -> list[psutil.Process]:
    """Our children that run `module`, and all of theirs."""
    leaders = [child for child in psutil.Process().children() if module in child.cmdline()]
    return [process for leader in leaders for process in (leader, *leader.children(recursive=True))]


def workers_and_apis(run: Path) -> tuple[list[psutil.Process], list[psutil.Process]]:
    """A replica starts both in the same way, so an API is told by its port."""
    ports = {int(url.rpartition(":")[2]) for url in read_operator_config(run / OPERATOR).replicas}
    started = [
        each
        for each in family("lowmere.lab.cluster.replica_host")
        if "--multiprocessing-fork" in each.cmdline()
    ]
    apis = [each for each in started if any(end.laddr.port in ports for end in each.net_connections())]
    return [each for each in started if each not in apis], apis


class Meter:
    """From the end of round 1, which also pays for first key agreements, until the end of the last."""

    def __init__(self, run: Path, rounds: int) -> None:
        self._run, self._rounds = run, rounds
        self._parts: dict[str, list[psutil.Process]] = {}
        self._read_s: dict[str, float] = {}
        # In whole hours; and in their rounds alone, until every farm has the outcome.
        self.spent_s, self.in_rounds_s = Counter[str](), Counter[str]()
        self.memory_mib: dict[str, float] = {}

    def on_outcome(self) -> None:
        self.in_rounds_s.update(self._lap_s())

    def on_round(self, round: int) -> None:
        parts = self._parts
        if round == 1:
            parts["replicas"] = family("lowmere.lab.cluster.replica_host")
            parts["farms"] = family("lowmere.lab.cluster.farm_host")
            for name in "etcd", "worker", "relay":
                parts[name] = [process for process in parts["replicas"] if process.name().endswith(name)]
        self._lap_s()
        if round == self._rounds:
            workers, apis = workers_and_apis(self._run)
            for name, processes in (parts | {"apis": apis, "runner": [psutil.Process()]}).items():
                self.memory_mib[name] = sum(process.memory_full_info().pss for process in processes) / MIB
            # Resident, since a proportional size would fall as more farm processes shared the libraries.
            self.memory_mib["workers"] = sum(worker.memory_info().rss for worker in workers) / MIB

    def _lap_s(self) -> dict[str, float]:
        """What was spent since the last call."""
        if not self._parts:
            return {}
        now_s = {name: sum(sum(each.cpu_times()[:2]) for each in part) for name, part in self._parts.items()}
        now_s["wall"] = time.monotonic()
        lap_s, self._read_s = {name: now_s[name] - was_s for name, was_s in self._read_s.items()}, now_s
        self.spent_s.update(lap_s)
        return lap_s


@contextmanager
def timed_hours(meter: Meter, has_ticks: bool):
    """Tell the meter where each round ends and its hour's ticks begin, and perhaps leave most of those out.

    The last minute's always run, or the live sum would be dealt afresh in the middle of the next round.
    """
    run_hour, step = Lockstep.run_hour, Lockstep._step

    async def timed_hour(*arguments):
        meter.on_outcome()
        return await run_hour(*arguments)

    async def some_steps(lockstep, start_s, *rest):
        if has_ticks or start_s % 3600 >= 3540:
            await step(lockstep, start_s, *rest)
        else:
            await lockstep.step_farms_alone(start_s)

    with patch.multiple(Lockstep, run_hour=timed_hour, _step=some_steps):
        yield


def parse(words: list[str] | None = None) -> argparse.Namespace:
    parser = parser_for("round", __doc__)
    parser.add_argument("farms", type=int, nargs="?", default=900, help="the fleet's size")
    parser.add_argument("--feeders", type=int, default=1, help="of uneven sizes")
    parser.add_argument("--rounds", type=int, default=24, help="at least 2")
    parser.add_argument("--replicas", type=int, default=3, help="1, 3 or 5")
    parser.add_argument(
        "--unreliable", type=float, default=0.05, help="this share late, as many reconnecting"
    )
    add_silent(parser)
    parser.add_argument("--no-ticks", action="store_true", help="skip all but 6 ticks an hour: far quicker")
    parser.add_argument("--upload-window", type=float, help="seconds")
    parser.add_argument("--farms-per-process", type=int, help="one process a core")
    parser.add_argument("--seed", type=int, default=0, help="of the fleet, the faults and the farms")
    parser.add_argument("--out", type=Path, help="keep the fleet and the run here, for `lowmere verify`")
    arguments = parser.parse_args(words)
    if arguments.rounds < 2:
        parser.error("--rounds must be at least 2")
    return arguments


@dataclass(frozen=True)
class Measured:
    summary: Summary
    length_s: float  # of the median round, from its opening to the decision
    upload_window_s: float
    each_ms: dict[str, float]  # a simulated hour
    memory_mib: dict[str, float]
    report: str


def measure(given: argparse.Namespace) -> Measured:
    fleet = generate(given.farms, given.feeders, days=8 + given.rounds // 24, seed=given.seed)
    faults = Faults(
        given.seed, Chances(late=given.unreliable, reconnect=given.unreliable, silent=given.silent)
    )
    options = SimulationOptions(
        given.rounds, given.replicas, "default", given.seed, given.upload_window, given.farms_per_process
    )
    if given.out:
        write_fleet(fleet, given.out / "fleet")
        fleet = read_fleet(given.out / "fleet")
    with nullcontext(given.out / "run") if given.out else tempfile.TemporaryDirectory() as folder:
        meter = Meter(Path(folder), given.rounds)
        simulation = AgedSimulation(fleet, Path(folder), options, faults)
        with timed_hours(meter, not given.no_ticks):
            summary = simulation.run(meter.on_round).summary
        rounds = pq.read_table(Path(folder) / "rounds.parquet")
    each_ms = {name: 1000 * spent_s / (given.rounds - 1) for name, spent_s in meter.spent_s.items()}
    round_ms = {name: 1000 * s / (given.rounds - 1) / given.farms for name, s in meter.in_rounds_s.items()}
    memory, offered = meter.memory_mib, given.farms * given.rounds
    length_s, window_s = float(np.median(rounds["length_s"])), simulation.timings.upload_window_s
    report = (
        f"{given.farms} farms in {len(simulation.hosts)} processes, {given.feeders} feeder(s), "
        f"{given.replicas} replica(s), {len(os.sched_getaffinity(0))} cores\n"
        f"rounds           {summary.published} published, {summary.refused} refused, "
        f"{summary.missed} missed; {np.sum(rounds['updates_counted'].to_numpy()) / offered:.1%} counted, "
        f"{np.sum(rounds['sites_checked'].to_numpy()) / offered:.1%} checked; {summary.breaches} breaches\n"
        f"round length     {length_s:.3f} s to the decision, with an upload window of "
        f"{window_s:g} s; {each_ms['wall'] / 1000:.3f} s a simulated hour\n"
        f"coordinator CPU  {each_ms['replicas']:.0f} ms an hour ({each_ms['etcd']:.0f} ms in etcd), "
        f"{each_ms['replicas'] / given.farms:.3f} ms a farm\n"
        f"  in the round   {round_ms['replicas']:.3f} ms a farm and round ({round_ms['etcd']:.3f} in etcd, "
        f"{round_ms['worker']:.3f} in workers, {round_ms['relay']:.3f} in relays)\n"
        f"farm CPU         {each_ms['farms'] / given.farms:.1f} ms an hour each, "
        f"{round_ms['farms']:.1f} in the round\n"
        f"memory (PSS)     replicas {memory['replicas']:.0f} MiB ({memory['etcd']:.0f} in etcd, "
        f"{memory['apis']:.0f} in the APIs), farms {memory['farms']:.0f} MiB, "
        f"runner {memory['runner']:.0f} MiB"
    )
    if summary.turnaround_p50_s is not None:
        report += (
            f"\nturnaround       p50 {summary.turnaround_p50_s:.3f} s, p99 {summary.turnaround_p99_s:.3f} s"
        )
    return Measured(summary, length_s, window_s, each_ms, memory, report)


if __name__ == "__main__":
    print(measure(parse()).report)
