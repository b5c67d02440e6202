"""Real controllers on real sockets, in a thread of the test's process, so that it can look inside them."""

import asyncio
import contextlib
import secrets
import threading
import time
from collections.abc import Iterator

import numpy as np

from lowmere.clock import INTERVAL_S, WallClock
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.grid.site import DAY
from lowmere.lab.fleet.faults import Spoil
from lowmere.lab.plant.spoiling import Spoiler
from lowmere.protocol.farm.machine import Clocks
from lowmere.provision.folders import write_farm
from tests.deployment.coop import FEEDER, Coop


def in_fallback(farms: list[RoundClient]) -> set[bool]:
    return {farm.machine.in_fallback(Clocks(time.time(), WallClock().uptime_s())) for farm in farms}


def spoiling(farm: RoundClient, how: Spoil) -> Spoiler:
    spoiler = Spoiler()
    spoiler.how = how
    spoiler.attach(farm.machine)
    return spoiler


@contextlib.contextmanager
def running_farms(coop: Coop, sites=FEEDER.sites, reports=None) -> Iterator[list[RoundClient]]:
    farms, stop = [], threading.Event()
    for site in sites:
        folder, secret = coop.folder / site.site_id, secrets.token_bytes(32)
        if not (path := folder / "farm.toml").exists():  # Otherwise it starts again, from its disk.
            write_farm(folder, coop.keys, FEEDER.feeder_id, site, coop.servers, secret, coop.settings)
        farms.append(RoundClient(read_farm_config(path), WallClock()))
        if reports and site.site_id in reports:
            farms[-1].link.report(reports[site.site_id])
        first, demand_kw = int(time.time() // INTERVAL_S) - 8 * DAY, np.full(8 * DAY + 8, 20.0)
        farms[-1].machine.history.record(first, demand_kw, 0 * demand_kw)

    async def run() -> None:
        links = [asyncio.create_task(farm.link.run()) for farm in farms]
        await asyncio.to_thread(stop.wait)
        for link in links:
            link.cancel()

    thread = threading.Thread(target=asyncio.run, args=(run(),))
    thread.start()
    try:
        yield farms
    finally:
        stop.set()
        thread.join()
