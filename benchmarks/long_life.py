"""Run a small fleet on the real cluster for a year of rounds, and print what grows."""

import asyncio
import json
import ssl
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.arguments import parser_for
from benchmarks.round import MIB, family, workers_and_apis
from lowmere.coordinator.config import read_replica_config
from lowmere.etcd.config import MemberConfig
from lowmere.lab.cluster.simulation import Simulation, SimulationOptions
from lowmere.lab.fleet.faults import Chances, Faults
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import NODES
from lowmere.store import layout
from lowmere.store.client import Item, under
from tests.deployment.coop import store_of


def memory_mib(run: Path) -> dict[str, float]:
    """The resident size of the largest process of each kind."""
    replicas = family("lowmere.lab.cluster.replica_host")
    workers, apis = workers_and_apis(run)
    kinds = {
        "supervisor": [each for each in replicas if "lowmere.lab.cluster.replica_host" in each.cmdline()],
        "worker": workers,
        "api": apis,
        "etcd": [each for each in replicas if each.name() == "etcd"],
        "farm": family("lowmere.lab.cluster.farm_host")[1:],
    }
    return {
        kind: max((each.memory_info().rss for each in them), default=0) / MIB for kind, them in kinds.items()
    }


def etcd_mib(member: MemberConfig, tls: ssl.SSLContext) -> dict[str, float]:
    request = urllib.request.Request(f"{member.local_client_url}/v3/maintenance/status", b"{}")
    direct = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    with direct.open(request, timeout=30) as response:
        status = json.load(response)
    files = [path for path in Path(member.data_dir).rglob("*") if path.is_file()]
    return {
        "db file": int(status["dbSize"]) / MIB,
        "db in use": int(status["dbSizeInUse"]) / MIB,
        "disk": sum(path.stat().st_size for path in files if path.exists()) / MIB,
    }


async def everything(config: Path) -> list[Item]:
    async with store_of(config) as client:
        return (await client.txn((), [under(layout.ROOT)], deadline_s=60)).items[0]


class Gauge:
    def __init__(self, run: Path, rounds: int, samples: int) -> None:
        self._run, self._rounds, self._every = run, rounds, max(rounds // samples, 1)
        self._began_s = time.monotonic()
        self.items: list[Item] = []

    def on_round(self, round: int) -> None:
        if round % self._every and round != self._rounds:
            return
        member = read_replica_config(config := self._run / NODES / "replica-0/replica.toml").member
        with ThreadPoolExecutor(1) as pool:  # We are called inside the runner's event loop.
            self.items = pool.submit(asyncio.run, everything(config)).result()
        live_mib = sum(len(item.key) + len(item.value) for item in self.items) / MIB
        sizes = memory_mib(self._run) | etcd_mib(member, member.tls.client()) | {"live keys": live_mib}
        if round == 0:
            print(f"{'round':>6}{'seconds':>9}" + "".join(f"{name:>12}" for name in sizes) + "  (MiB)")
        row = "".join(f"{mib:12.2f}" for mib in sizes.values())
        print(f"{round:6}{time.monotonic() - self._began_s:9.0f}{row}", flush=True)


def print_keys(items: list[Item]) -> None:
    keys: Counter[str] = Counter()
    sizes: Counter[str] = Counter()
    for item in items:
        kind = item.key.removeprefix(layout.ROOT).partition("/")[0]
        keys[kind] += 1
        sizes[kind] += len(item.key) + len(item.value)
    for kind, size in sizes.most_common():
        print(f"{kind:<10}{keys[kind]:8,} keys {size:12,} bytes {size / keys[kind]:10,.0f} each")


def forgotten_versions(run: Path, items: list[Item]) -> list[int]:
    stored = {item.key: item.value.hex() for item in items}
    rows = [row for row in pq.read_table(run / "rounds.parquet").to_pylist() if row["version"]]
    print(f"{len(rows):,} versions published, the first being {rows[0]['version']}")
    return [
        row["version"]
        for row in rows
        if stored.get(layout.FeederKeys(row["feeder_id"]).version(row["version"])) != row["policy_sha256"]
    ]


def main() -> None:
    parser = parser_for("long_life", __doc__)
    parser.add_argument("--farms", type=int, default=10, help="on one feeder")
    parser.add_argument("--rounds", type=int, default=8760, help="hours")
    parser.add_argument("--samples", type=int, default=24, help="rows to print")
    parser.add_argument("--reconnecting", type=float, default=0.002, help="share of farms in each round")
    given = parser.parse_args()
    fleet = generate(given.farms, 1, days=8 + given.rounds // 24, seed=0)
    faults = Faults(0, Chances(reconnect=given.reconnecting))
    with tempfile.TemporaryDirectory() as folder:
        gauge = Gauge(Path(folder), given.rounds, given.samples)
        options = SimulationOptions(
            given.rounds, upload_window_s=30, history=False
        )  # Rounds close when all are in.
        summary = Simulation(fleet, Path(folder), options, faults).run(gauge.on_round).summary
        print_keys(gauge.items)
        forgotten = forgotten_versions(Path(folder), gauge.items)
    print(f"{summary.refused} refused, {summary.missed} missed, {summary.breaches} breaches")
    if forgotten:
        raise SystemExit(f"the store has forgotten what {len(forgotten)} versions stood for")
    print("the store still has the digest of every version")


if __name__ == "__main__":
    main()
