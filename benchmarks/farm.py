"""What a real `lowmere farm run` costs, as one of a whole feeder, on the wall clock with short rounds."""

import argparse
import asyncio
import contextlib
import dataclasses
import multiprocessing
import secrets
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.arguments import parser_for
from benchmarks.driver.history import store_history
from benchmarks.driver.machines import Machine
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.keepers import draw_keepers
from lowmere.farm.app import FarmApp
from lowmere.farm.compiling import fill_cache
from lowmere.farm.config import driver_of, read_farm_config
from lowmere.farm.database import FarmDatabase
from lowmere.lab.cluster.local import cluster_folders
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.lab.cluster.processes import LOWMERE, ProcessGroup
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.scenario import tariff_days
from lowmere.provision.folders import Server, write_farm
from lowmere.provision.keys import CoopKeys
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.runtime.config import write_config
from lowmere.runtime.files import raise_open_file_limit
from lowmere.runtime.tables.cells import time_of
from lowmere.store.catalogue import Bootstrap, put_tariff
from lowmere.store.feeder_log import persist, read_evidence

HISTORY_DAYS = 14
WRITE_S = 0.05  # for each farm's folder, which names the epoch
START_S = 60  # for everyone to connect
IDLE_S = 12  # a whole number of samples
CROWD_PROCESSES = 8


class Watched:
    """A farm's own process, which reaches the replica through a relay that counts its bytes."""

    def __init__(self, role: str, config: Path, environment: dict[str, str]) -> None:
        self.role, self._config, self._environment = role, config, environment
        self._sent_bytes = self._received_bytes = 0
        self._starting_bytes = 0
        self.samples: list[tuple[float, int, int]] = []

    async def start(self, stack: contextlib.AsyncExitStack, port: int) -> None:
        async def relay(from_farm: asyncio.StreamReader, to_farm: asyncio.StreamWriter) -> None:
            with contextlib.closing(to_farm), contextlib.suppress(OSError, asyncio.CancelledError):
                from_replica, to_replica = await asyncio.open_connection(LOOPBACK, port)
                await asyncio.gather(
                    self._copy(from_farm, to_replica, sent=True),
                    self._copy(from_replica, to_farm, sent=False),
                )

        server = await asyncio.start_server(relay, LOOPBACK, 0)
        stack.callback(server.close)
        address = f"{LOOPBACK}:{server.sockets[0].getsockname()[1]}"
        write_config(self._config, replace(read_farm_config(self._config), replicas=(address,)))
        log = self._config.with_name("log")
        program = ProcessGroup(LOWMERE, "farm", "run", self._config, log=log, env=self._environment)
        stack.callback(program.kill)
        self._process = psutil.Process(program.leader.pid)

    async def _copy(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, *, sent: bool) -> None:
        with contextlib.closing(sink):
            while data := await source.read(2**16):
                self._sent_bytes += len(data) * sent
                self._received_bytes += len(data) * (not sent)
                sink.write(data)

    def weigh_with_compiler(self) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            family_bytes = sum(each.memory_info().rss for each in (self._process, *self._process.children()))
            self._starting_bytes = max(self._starting_bytes, family_bytes)

    def sample(self) -> None:
        cpu_clock = ~self._process.pid << 3 | 2  # Linux's, in nanoseconds where psutil has hundredths.
        self.samples.append((time.clock_gettime(cpu_clock), self._sent_bytes, self._received_bytes))

    def row(self) -> str:
        status = Path(f"/proc/{self._process.pid}/status").read_text().split()
        now_mb, peak_mb = (int(status[status.index(key) + 1]) * 1024 / 1e6 for key in ("VmRSS:", "VmHWM:"))
        peak_mb = max(peak_mb, self._starting_bytes / 1e6)
        idle, *rounds = np.diff(self.samples, axis=0)
        cpu_s, sent_bytes, received_bytes = np.median(rounds, axis=0)
        return (
            f"{self.role:<12}{now_mb:>10.0f}{peak_mb:>9.0f}{cpu_s:>11.3f}{rounds[0][0]:>11.3f}"
            f"{idle[0] * 3600 / IDLE_S:>13.3f}{sent_bytes / 1e3:>9.1f}{received_bytes / 1e3:>13.1f}"
        )


def run_crowd(paths: list[Path]) -> None:
    """The feeder's other farms, many to a process."""

    async def run(path: Path) -> None:
        config = read_farm_config(path)
        await FarmApp(config, lambda site: driver_of(path, config, WallClock(), site), WallClock()).run()

    async def run_all() -> None:
        await asyncio.gather(*map(run, paths))

    asyncio.run(run_all())


def write_farms(
    folder: Path, fleet: Fleet, keys: CoopKeys, server: Server, settings: Settings
) -> dict[str, Path]:
    times = [time_of(fleet.first_interval + column) for column in range(fleet.demand_kw.shape[1])]
    configs = {}
    for row, site_id in enumerate(fleet.site_ids):
        feeder_id, secret = fleet.feeder_of(site_id).feeder_id, secrets.token_bytes(32)
        config = write_farm(
            folder / site_id, keys, feeder_id, fleet.site(site_id), [server], secret, settings
        )
        config.write_text(config.read_text() + '[driver]\nkind = "trace"\npath = "meter.csv"\n')
        history_kw = zip(fleet.demand_kw[row].tolist(), fleet.solar_kw[row].tolist(), strict=True)
        FarmDatabase(config.with_name("data")).add_history(
            dict(enumerate(history_kw, fleet.first_interval)), False
        )
        readings = map("{},{},{}".format, times, fleet.demand_kw[row].tolist(), fleet.solar_kw[row].tolist())
        config.with_name("meter.csv").write_text("\n".join(["time,demand_kw,solar_kw", *readings]))
        configs[site_id] = config
    return configs


def choose(fleet: Fleet, configs: dict[str, Path], empty_cache: Path) -> list[Watched]:
    """Takes them out of `configs`."""
    groups = draw_keepers(fleet.feeders[0].feeder_id, int(time.time() // 86400), fleet.site_ids)
    others = [site_id for site_id in fleet.site_ids if not any(site_id in group for group in groups)]
    return [
        Watched("ordinary", configs.pop(others[0]), {}),
        Watched("keeper", configs.pop(groups[0][0]), {}),
        Watched("first start", configs.pop(others[1]), {"NUMBA_CACHE_DIR": str(empty_cache)}),
    ]


async def measure(folder: Path, stack: contextlib.AsyncExitStack, given: argparse.Namespace) -> None:
    fleet = generate(given.farms, 1, days=HISTORY_DAYS + 2, seed=given.seed)
    fleet = dataclasses.replace(
        fleet, first_interval=int(time.time() // INTERVAL_S // DAY - HISTORY_DAYS) * DAY
    )
    timings = Timings(upload_window_s=given.round_s / 3, grace_s=given.round_s / 4)
    settings = Settings(
        time.time() + WRITE_S * given.farms + START_S + IDLE_S, given.round_s, timings=timings
    )
    keys, bootstrap = CoopKeys.create(), Bootstrap(settings, fleet.feeders)
    ((server, config),) = stack.enter_context(cluster_folders(folder, keys, bootstrap, ["only"])).items()
    configs = write_farms(folder, fleet, keys, server, settings)
    watched = choose(fleet, configs, folder / "cache")
    replica = Machine.replica(server, config)
    stack.callback(replica.kill)
    replica.start()
    for index in range(CROWD_PROCESSES):
        share = list(configs.values())[index::CROWD_PROCESSES]
        crowd = multiprocessing.get_context("spawn").Process(target=run_crowd, args=[share], daemon=True)
        crowd.start()
        stack.callback(crowd.kill)
    for farm in watched:
        await farm.start(stack, server.farm_port)
    store = await stack.enter_async_context(replica.store())
    await persist(lambda _: put_tariff(store, tariff_days(fleet)))
    await store_history(store, replica.disk, {fleet.feeders[0].feeder_id: given.farms}, time.time())
    while time.time() < settings.epoch_s - IDLE_S - 0.5:
        for farm in watched:
            farm.weigh_with_compiler()
        await asyncio.sleep(0.1)
    for moment_s in (settings.epoch_s - IDLE_S, *map(settings.start_of, range(1, given.rounds + 2))):
        await WallClock().sleep_until(moment_s - 0.1)
        for farm in watched:
            farm.sample()
    evidence = await read_evidence(store, fleet.feeders[0].feeder_id, 1)
    print(f"{given.farms} farms; checked in each round: {[len(each.checked) for each in evidence]}")
    print(f"{'':<12}{'memory MB':>10}{'peak MB':>9}{'round CPU':>11}{'the first':>11}", end="")
    print(f"{'an idle hour':>13}{'sent KB':>9}{'received KB':>13}")
    print(*(farm.row() for farm in watched), sep="\n")
    print("Memory is resident, with libraries. CPU is in seconds. Bytes are TLS's, in the median round.")


async def main(given: argparse.Namespace) -> None:
    raise_open_file_limit()
    fill_cache()  # as at install. The farm that is given an empty cache copies from this one.
    async with contextlib.AsyncExitStack() as stack:
        await measure(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, given)


def parse() -> argparse.Namespace:
    parser = parser_for("farm", __doc__)
    parser.add_argument("farms", type=int, nargs="?", default=900, help="on the feeder; at least 12")
    parser.add_argument("--rounds", type=int, default=5, help="at least 3, since the first is not ordinary")
    parser.add_argument("--round-s", type=float, default=5.0, help="longer on a machine with few cores")
    parser.add_argument("--seed", type=int, default=0, help="of the fleet")
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(main(parse()))
