"""Real replicas on the wall clock, with short rounds, and the commands that an operator would type."""

import asyncio
import contextlib
import json
import os
import secrets
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.lab.cluster.processes import LOWMERE, ReplicaProcess
from lowmere.provision.folders import write_farm
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.replica.config import read_replica_config
from lowmere.runtime.tables.cells import time_of
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Client
from lowmere.store.credentials import new_operator

SITES = tuple(Site(f"farm-{number}", 50, Battery(100, 50, 0.95, 0.03)) for number in range(9))
FEEDER = Feeder("feeder", 600, SITES)
# Its connections are stated, and small enough for the guard to leave room to charge with no meter.
ROOMY = Feeder("feeder", 600, tuple(replace(site, import_kw=70, export_kw=70) for site in SITES))
QUICK = Timings(upload_window_s=1, grace_s=1, patience_s=1, beat_s=0.25)
METER_IDS = ("head", "second")  # of each metered feeder


def eventually(condition: Callable[[], Any], within_s: float = 120) -> Any:
    deadline_s = time.monotonic() + within_s
    while not (found := condition()):
        assert time.monotonic() < deadline_s, "it never came about"
        time.sleep(0.1)
    return found


async def until(condition: Callable[[], Any], within_s: float = 120) -> None:
    async with asyncio.timeout(within_s):
        while not condition():
            await asyncio.sleep(0.05)


@contextlib.asynccontextmanager
async def in_background(*coroutines: Coroutine) -> AsyncIterator[list[asyncio.Task]]:
    """Run these as tasks, and cancel them on leaving."""
    tasks = [asyncio.create_task(each) for each in coroutines]
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


@contextlib.asynccontextmanager
async def store_of(config: Path, *deadline_s: float) -> AsyncIterator[Client]:
    """A client of one replica's store member, with that replica's certificate."""
    member = read_replica_config(config).member
    client = Client(member.local_client_url, member.tls.client(), *deadline_s, reads_alone=True)
    try:
        yield client
    finally:
        await client.close()


class CommandLine:
    """An operator's shell in `folder`. What it starts runs until `stack` is closed."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack, operator: Path, log: Path | None) -> None:
        self.folder, self._stack, self.operator, self._log = folder, stack, operator, log

    def new_replica(self, config: Path) -> ReplicaProcess:
        replica = ReplicaProcess.deployed(config, self._log)
        self._stack.callback(replica.kill)
        return replica

    def start(self, *arguments: object) -> subprocess.Popen:
        """Start a farm's or a meter's program."""
        process = self._stack.enter_context(
            subprocess.Popen([LOWMERE, *map(str, arguments)], cwd=self.folder)
        )
        self._stack.callback(process.terminate)
        return process

    def run(self, *arguments: object, env=None, typed: str | None = None) -> subprocess.CompletedProcess:
        env = os.environ | {"LOWMERE_OPERATOR": str(self.operator)} | (env or {})
        command = [LOWMERE, *map(str, arguments)]
        return subprocess.run(command, env=env, cwd=self.folder, input=typed, capture_output=True, text=True)

    def ask(self, *arguments: object) -> Any:
        """The JSON of a command that must succeed."""
        done = self.run(*arguments, "--json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def status(self, *arguments: object) -> tuple[int, Any]:
        """The exit code and the JSON of `lowmere status`."""
        done = self.run("status", *arguments, "--json")
        return done.returncode, json.loads(done.stdout)

    def owner_of(self, feeder_id: str) -> str:
        """The replica that owns a feeder, once one does."""

        def worker() -> str | None:
            return {each["feeder_id"]: each["owner"] for each in self.status()[1]["feeders"]}.get(feeder_id)

        return eventually(worker).rpartition("/")[0]

    def load_tariff(self, import_prices: dict[int, float], export_price: float) -> None:
        """Load prices, given by the interval in which each starts."""
        rows = (f"{time_of(interval)},{price},{export_price}" for interval, price in import_prices.items())
        (self.folder / "tariff.csv").write_text("\n".join(["time,import_price,export_price", *rows]))
        self.ask("tariff", "load", "tariff.csv")

    def await_quorum(self) -> None:
        eventually(lambda: self.run("changes").returncode == 0)


class Coop(CommandLine):
    """A co-op whose keys and settings the test holds. Its replicas are not yet started."""

    def __init__(
        self, folder, stack, replicas=1, feeders=(FEEDER,), round_s=3, timings=QUICK, log=None, age_s=0
    ):
        super().__init__(folder, stack, folder / "operator.toml", log)
        self.keys, self.settings = (
            CoopKeys.create(),
            Settings(time.time() - age_s, round_s=round_s, timings=timings),
        )
        operator, self.token = new_operator("engineer", "operator")
        meters = {feeder.feeder_id: METER_IDS for feeder in feeders if feeder.metered}
        bootstrap = Bootstrap(self.settings, tuple(feeders), (operator,), meters=meters)
        names = [f"replica-{number}" for number in range(replicas)]
        configs = stack.enter_context(cluster_folders(folder, self.keys, bootstrap, names))
        self.servers, self.configs = list(configs), list(configs.values())
        self.trusted = self.configs[0].with_name("replicas.crt")
        write_operator(self.operator, [each.api_url for each in self.servers], self.token, str(self.trusted))
        self.replicas = [self.new_replica(config) for config in self.configs]

    def write_farm(self, site: Site, name: str = "", keys: CoopKeys | None = None) -> Path:
        """The config of a new farm on FEEDER. Its folder is named after the site, unless `name` is given."""
        folder, secret = self.folder / (name or site.site_id), secrets.token_bytes(32)
        return write_farm(
            folder, keys or self.keys, FEEDER.feeder_id, site, self.servers, secret, self.settings
        )

    def request(self, method: str, path: str, token: str = "", body=None, replica=0) -> tuple[int, bytes]:
        """The status and the body of one replica's answer."""
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        asked = urllib.request.Request(self.servers[replica].api_url + path, body, headers, method=method)
        try:
            with urllib.request.urlopen(
                asked, context=ssl.create_default_context(cafile=self.trusted)
            ) as got:
                return got.status, got.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def metrics(self, replica: int = 0) -> str:
        status, body = self.request("GET", "/metrics", self.token, replica=replica)
        assert status == 200, body
        return body.decode()

    def start_all(self) -> None:
        for replica in self.replicas:
            replica.start()

    def stop_all(self) -> None:
        """Shut down every running replica at the same moment."""
        running = [replica for replica in self.replicas if replica.group]
        for replica in running:
            replica.process.terminate()
        for replica in running:
            replica.process.wait()
            replica.kill()


@contextlib.contextmanager
def running_coop(folder: Path, *arguments, **options) -> Iterator[Coop]:
    """A `Coop` whose replicas have a quorum."""
    with contextlib.ExitStack() as stack:
        coop = Coop(folder, stack, *arguments, **options)
        coop.start_all()
        coop.await_quorum()
        yield coop
