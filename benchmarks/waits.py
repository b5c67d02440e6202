"""What an operator and an installer wait for, and what three idle replicas cost.

It times only the command line and the API, so `--lowmere` can name any release's program.
"""

import argparse
import asyncio
import contextlib
import os
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median

import psutil

from benchmarks.driver.history import store_history
from benchmarks.driver.machines import REPLICA, Machine
from lowmere.lab.cluster.ports import LOOPBACK

SITES = "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw,export_kw"


class Coop:
    """Three replicas on this machine, in the present folder."""

    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options, self.stack = options, stack

    def found(self, feeders: int, farms_each: int, round_s: int) -> None:
        caps = [f"f{feeder},{50 * farms_each}" for feeder in range(feeders)]
        sites = [
            f"s{feeder}-{farm},f{feeder},50,200,100,0.95,0.03,150,100"
            for feeder in range(feeders)
            for farm in range(farms_each)
        ]
        Path("feeders.csv").write_text("\n".join(["feeder_id,cap_kw", *caps, ""]))
        Path("sites.csv").write_text("\n".join([SITES, *sites, ""]))
        ports = [self.options.port + 100 * n for n in range(3)]
        places = [f"--replica=r{n}={LOOPBACK}:{port}" for n, port in enumerate(ports)]
        self.run("init", "coop", *places, f"--round-s={round_s}").check_returncode()
        os.environ["LOWMERE_OPERATOR"] = str(Path("coop/operator.toml").resolve())
        self.replicas = [
            Machine(
                f"r{n}", Path(f"coop/replicas/r{n}"), [self.options.lowmere, *REPLICA[1:]], LOOPBACK, port
            )
            for n, port in enumerate(ports)
        ]
        for replica in self.replicas:
            self.stack.callback(replica.kill)
            replica.start()
        asyncio.run(self._add_history({f"f{feeder}": farms_each for feeder in range(feeders)}))
        wait_for(lambda: self.run("status").stdout.startswith("Rounds are running"))

    async def _add_history(self, sizes: dict[str, int]) -> None:
        async with self.replicas[0].store() as store:
            await store_history(store, self.replicas[0].disk, sizes, time.time())

    def run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.options.lowmere, *arguments], capture_output=True, text=True)

    @contextlib.contextmanager
    def running(self, *arguments: str, **variables: str) -> Iterator[psutil.Popen]:
        command = [self.options.lowmere, *arguments]
        process = psutil.Popen(command, env=os.environ | variables, stderr=subprocess.DEVNULL)
        try:
            yield process
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
            process.wait()


def wait_for(condition: Callable[[], object]) -> None:
    until_s = time.monotonic() + 600
    while not condition():
        if time.monotonic() > until_s:
            sys.exit("The co-op did not get that far in ten minutes.")
        time.sleep(0.05)


def timed(name: str, action: Callable[[], object], repeats: int = 1, pause_s: float = 0.0) -> None:
    times_s = []
    for _ in range(repeats):
        began_s = time.monotonic()
        if not action():
            sys.exit(f"{name} failed")
        times_s.append(time.monotonic() - began_s)
        time.sleep(pause_s)
    print(f"{name}: {median(times_s):.2f} s" + f" (at worst {max(times_s):.2f})" * (repeats > 1), flush=True)


def commands(coop: Coop) -> None:
    coop.found(1, 900, 30)
    wait_for(lambda: "refused" in coop.run("rounds", "f0").stdout)
    for command in "rounds f0", "why f0", "status":
        timed(command, lambda command=command: coop.run(*command.split()).stdout, 7)


def large(coop: Coop) -> None:
    coop.found(110, 910, 60)
    wait_for(lambda: "refused" in coop.run("rounds", "f99").stdout)
    operator = tomllib.loads(Path("coop/operator.toml").read_text())
    tls = ssl.create_default_context(cafile=Path("coop", operator["trusted"]))
    headers = {"Authorization": f"Bearer {operator['token']}"}
    request = urllib.request.Request(f"{operator['replicas'][0]}/api/v1/status", headers=headers)
    timed(
        "the API's status, through a round",
        lambda: urllib.request.urlopen(request, context=tls).read(),
        15,
        4,
    )
    timed("farms invite --all", lambda: not coop.run("farms", "invite", "--all", "tokens.csv").returncode)


def idle(coop: Coop) -> None:
    def used() -> dict[str, tuple[float, float]]:
        found: dict[str, tuple[float, float]] = {}
        for each in (process for replica in coop.replicas for process in replica.processes()):
            cpu_s, written = sum(each.cpu_times()[:2]), each.io_counters().write_bytes
            is_supervisor = each.pid in (replica.process.pid for replica in coop.replicas)
            kind = "etcd" if each.name() == "etcd" else "supervisors" if is_supervisor else "the rest"
            for name in kind, "total":
                found[name] = found.get(name, (0, 0))[0] + cpu_s, found.get(name, (0, 0))[1] + written
        return found

    coop.found(1, 900, 3600)
    time.sleep(45)
    before, _, after = used(), time.sleep(60), used()
    for name in sorted(after):
        cpu_s, written = (60 * (end - start) for start, end in zip(before[name], after[name], strict=True))
        print(f"{name}: {cpu_s:.0f} CPU-s and {written / 1e9:.2f} GB an hour")


def farm(coop: Coop) -> None:
    coop.found(1, 9, 30)
    coop.run(
        "farm", "join", coop.run("farms", "invite", "s0-0").stdout.strip(), "--out", "farm"
    ).check_returncode()
    Path("meter.csv").write_text("time,demand_kw,solar_kw\n2025-01-01T00:00Z,20,0\n2025-01-01T00:15Z,19,0\n")
    with Path("farm/farm.toml").open("a") as config:
        config.write('[driver]\nkind = "trace"\npath = "../meter.csv"\n')
    with coop.running("farm", "compile", NUMBA_CACHE_DIR="unused") as compiler:  # An older release has none.
        peaks = [(0, 0)]

        def has_compiled() -> bool:
            peaks.extend(weigh(compiler))
            return compiler.poll() is not None

        timed("compiling, at install", lambda: wait_for(has_compiled) or True)
        print_size("at most", *max(peaks))
    coop.run("farm", "compile")
    for start in "first start", "second start":
        with coop.running("farm", "run", "farm/farm.toml", NUMBA_CACHE_DIR="cache") as process:
            sizes = []

            def is_connected(process: psutil.Popen = process, sizes: list = sizes) -> bool:
                sizes.extend(weigh(process))
                return any(each.status == "ESTABLISHED" for each in process.net_connections("tcp"))

            timed(f"{start}, until connected", lambda: wait_for(is_connected) or True)
            time.sleep(35)  # through a round
            is_connected()
            print_size("at most", *max(sizes))
            print_size("running", *sizes[-1])


def weigh(process: psutil.Popen) -> Iterator[tuple[int, int]]:
    """The resident and the private bytes of it and its children; nothing if one has just ended."""
    with contextlib.suppress(psutil.NoSuchProcess):
        used = [each.memory_info() for each in (process, *process.children())]
        yield sum(m.rss for m in used), sum(m.rss - m.shared for m in used)


def print_size(when: str, resident: int, private: int) -> None:
    print(f"  {when}: {resident / 1e6:.0f} MB resident, of which {private / 1e6:.0f} are not files")


def main() -> None:
    parts = {part.__name__: part for part in (commands, large, idle, farm)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=parts, help="`large` lists 100,100 farms on 110 feeders")
    parser.add_argument(
        "--lowmere", type=os.path.abspath, default=str(Path(sys.executable).with_name("lowmere"))
    )
    parser.add_argument("--port", type=int, default=26000, help="the first of 300 that must be free")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), contextlib.ExitStack() as stack:
        parts[options.part](Coop(options, stack))


if __name__ == "__main__":
    main()
