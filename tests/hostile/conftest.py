"""A real replica on the wall clock, with eight honest farms whose rounds must go on whatever a test does."""

import asyncio
import contextlib
import re
import secrets
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pytest

from lowmere.clock import INTERVAL_S, WallClock
from lowmere.coordinator.config import read_replica_config
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.grid.site import DAY, Battery, Feeder, Site
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.protocol.records import Evidence
from lowmere.protocol.settings import Settings, Timings
from lowmere.provision.folders import Server, write_farm, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.store.catalogue import Bootstrap
from lowmere.store.client import Client
from lowmere.store.feeder_log import persist, read_evidence

HONEST = tuple(f"farm-{number}" for number in range(8))
NAMING = re.compile(r"farm (\S+) misbehaved")
TIMINGS = Timings(upload_window_s=0.3, grace_s=0.5, check_window_s=5, patience_s=2)


class Target:
    def __init__(self, folder: Path, port: int, stack: contextlib.ExitStack) -> None:
        self.folder, self.keys, self.server = folder, CoopKeys.create(), Server("only", LOOPBACK, port, 1)
        self.honest = HONEST
        # Each test that looks for a name in the log has a bad farm of its own.
        names = (*HONEST, *(f"bad-{number}" for number in range(8)))
        sites = tuple(Site(name, 50, Battery(100, 50, 0.95, 0.03)) for name in names)
        self.settings = Settings(time.time(), 2, timings=TIMINGS)
        founding = Bootstrap(self.settings, (Feeder("feeder", 9000, sites),))
        path = write_replica(folder / "only", self.keys, founding, self.server, [self.server], LOOPBACK)
        self.member = read_replica_config(path).member
        log = stack.enter_context((folder / "log").open("wb"))
        self._replica = stack.enter_context(
            subprocess.Popen([Path(sys.executable).parent / "lowmere", "replica", path], stderr=log)
        )
        stack.callback(self._replica.terminate)
        self.farms = {site.site_id: self.enrol(site, self.keys) for site in sites}

    def enrol(self, site: Site, keys: CoopKeys):
        folder, secret = self.folder / secrets.token_hex(4), secrets.token_bytes(32)
        return read_farm_config(
            write_farm(folder, keys, "feeder", site, [self.server], secret, self.settings)
        )

    @property
    def log(self) -> str:
        return (self.folder / "log").read_text()

    @property
    def worker(self) -> psutil.Process:
        children = psutil.Process(self._replica.pid).children()
        return next(each for each in children if "--multiprocessing-fork" in each.cmdline())

    async def evidence(self, first_round: int = 1) -> list[Evidence]:
        client = Client(self.member.local_client_url, self.member.tls.client())
        try:
            return await persist(lambda _: read_evidence(client, "feeder", first_round))
        finally:
            await client.close()

    async def next_version(self) -> Evidence:
        """Of a round that begins after now, and that counts and checks every honest farm."""
        began_s = time.time()
        async with asyncio.timeout(120):
            while True:
                for each in await self.evidence():
                    if (
                        each.start_s > began_s
                        and each.version
                        and {*HONEST} <= {*each.checked} & {*each.counted}
                    ):
                        return each
                await asyncio.sleep(0.1)

    async def run_honest_farms(self, stop: threading.Event) -> None:
        controllers = [RoundClient(self.farms[name], WallClock()) for name in HONEST]
        for controller in controllers:
            first, demand_kw = int(time.time() // INTERVAL_S) - 7 * DAY, np.full(7 * DAY + 8, 20.0)
            controller.machine.history.record(first, demand_kw, 0 * demand_kw)
        async with asyncio.TaskGroup() as tasks:
            links = [tasks.create_task(controller.link.run()) for controller in controllers]
            await asyncio.to_thread(stop.wait)
            for link in links:
                link.cancel()


@pytest.fixture(scope="module")
def running(tmp_path_factory) -> Iterator[Target]:
    with contextlib.ExitStack() as stack:
        target = Target(tmp_path_factory.mktemp("target"), stack.enter_context(claim_ports()), stack)
        stop = threading.Event()
        farms = threading.Thread(target=asyncio.run, args=(target.run_honest_farms(stop),))
        farms.start()
        stack.callback(farms.join)
        stack.callback(stop.set)
        asyncio.run(target.next_version())
        yield target


@pytest.fixture
def target(running: Target, record_property) -> Iterator[Target]:
    """After every attack, the same worker is there, no larger than it should be, and publishes again."""
    worker, log = running.worker, running.log
    before_bytes = worker.memory_info().rss
    yield running
    grown_mib = (worker.memory_info().rss - before_bytes) / 2**20
    record_property("worker_grew_mib", round(grown_mib))
    assert grown_mib < 200
    assert not set(asyncio.run(running.next_version()).named) & set(HONEST)
    assert running.worker == worker
    named = NAMING.findall(running.log)
    assert len(named) == len(set(named) & running.farms.keys() - set(HONEST)), named[:30]
    lines = running.log[len(log) :].splitlines()
    noise = [line for line in lines if '"level": "INFO"' not in line and not NAMING.search(line)]
    assert not [line for line in lines if '"traceback"' in line]
    assert len(noise) <= 3, noise[:30]
