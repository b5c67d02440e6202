"""A real replica on the wall clock, with eight honest farms whose rounds must go on whatever a test does."""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.records import Evidence
from lowmere.core.protocol.settings import Timings
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.history import History
from lowmere.runtime.clock import WallClock
from lowmere.store.feeder_log import persist, read_evidence
from tests.deployment.coop import Coop, store_of
from tests.deployment.farms import in_a_thread, with_flat_history

HONEST = tuple(f"farm-{number}" for number in range(8))
NAMING = re.compile(r"farm (\S+) misbehaved")
TIMINGS = Timings(upload_window_s=0.3, grace_s=0.5, check_window_s=5, patience_s=2)


class Target(Coop):
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        # Each test that looks for a name in the log has a bad farm of its own.
        names = (*HONEST, *(f"bad-{number}" for number in range(8)))
        sites = tuple(Site(name, 50, Battery(100, 50, 0.95, 0.03)) for name in names)
        super().__init__(folder, stack, 1, [Feeder("feeder", 9000, sites)], 2, TIMINGS, folder / "log")
        self.start_all()
        self.honest, self.server = HONEST, self.servers[0]
        self.member = read_replica_config(self.configs[0]).member
        self.farms = {site.site_id: self.enrol(site, self.keys) for site in sites}

    def enrol(self, site: Site, keys: CoopKeys):
        return read_farm_config(self.write_farm(site, secrets.token_hex(4), keys))

    @property
    def log(self) -> str:
        return (self.folder / "log").read_text()

    @property
    def worker_and_relay(self) -> set[psutil.Process]:
        children = psutil.Process(self.replicas[0].process.pid).children()
        return {each for each in children if each.name() in ("lowmere-worker", "lowmere-relay")}

    async def evidence(self, first_round: int = 1) -> list[Evidence]:
        fetch = History(read_replica_config(self.configs[0])).fetch
        async with store_of(self.configs[0]) as client:
            return await persist(lambda _: read_evidence(client, "feeder", first_round, fetch=fetch))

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


@pytest.fixture(scope="module")
def running(tmp_path_factory) -> Iterator[Target]:
    with contextlib.ExitStack() as stack:
        target = Target(tmp_path_factory.mktemp("target"), stack)
        farms = (RoundClient(target.farms[name], WallClock()) for name in HONEST)
        stack.enter_context(in_a_thread([with_flat_history(farm, days=7) for farm in farms]))
        asyncio.run(target.next_version())
        yield target


@pytest.fixture
def target(running: Target, record_property) -> Iterator[Target]:
    """After every attack, the same worker and relay are there, have not grown much, and publish again."""
    processes, log = running.worker_and_relay, running.log
    assert len(processes) == 2
    before_bytes = sum(each.memory_info().rss for each in processes)
    yield running
    grown_mib = (sum(each.memory_info().rss for each in processes) - before_bytes) / 2**20
    record_property("worker_grew_mib", round(grown_mib))
    assert grown_mib < 200
    assert not set(asyncio.run(running.next_version()).named) & set(HONEST)
    assert running.worker_and_relay == processes
    named = NAMING.findall(running.log)
    assert len(named) == len(set(named) & running.farms.keys() - set(HONEST)), named[:30]
    lines = running.log[len(log) :].splitlines()
    noise = [line for line in lines if '"level": "INFO"' not in line and not NAMING.search(line)]
    assert not [line for line in lines if '"traceback"' in line]
    assert len(noise) <= 3, noise[:30]
