"""Real controllers on real sockets, in a thread of the test's process, so that it can look inside them."""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Iterator

import numpy as np

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.farm.local import warm_up
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.fleet.faults import Spoil
from lowmere.lab.plant.farm_faults import Spoiler
from lowmere.runtime.clock import INTERVAL_S, WallClock
from tests.deployment.coop import FEEDER, Coop, in_background

# As a farm's program does before it connects. Compiling in mid-round would silence all these farms at once.
compile_once = functools.cache(warm_up)


def in_fallback(farms: list[RoundClient]) -> set[bool]:
    return {farm.machine.limits.in_fallback(Clocks(time.time(), WallClock().uptime_s())) for farm in farms}


def spoiling(farm: RoundClient, how: Spoil) -> Spoiler:
    spoiler = Spoiler()
    spoiler.how = how
    spoiler.attach(farm.machine)
    return spoiler


def with_flat_history(farm: RoundClient, days: int = 8, demand_kw: float = 20.0) -> RoundClient:
    """The same farm, having metered a constant load for `days`, and for the next two hours."""
    first, history_kw = int(time.time() // INTERVAL_S) - days * DAY, np.full(days * DAY + 8, demand_kw)
    farm.machine.battery.history.record(first, history_kw, 0 * history_kw)
    return farm


def connected(*farms: RoundClient):
    """An asynchronous context in which the farms' sessions run."""
    compile_once()
    return in_background(*(farm.link.run() for farm in farms))


@contextlib.contextmanager
def in_a_thread(farms: list[RoundClient], has_ticks: bool = False) -> Iterator[list[RoundClient]]:
    """Keep the farms' sessions running in a thread, and perhaps their ticks. If one raises, they all end."""

    async def run() -> None:
        async with asyncio.TaskGroup() as tasks:
            sessions = [tasks.create_task(farm.link.run()) for farm in farms]
            sessions += [tasks.create_task(farm.keep_repeating()) for farm in farms if has_ticks]
            await asyncio.to_thread(stop.wait)
            for session in sessions:
                session.cancel()

    compile_once()
    stop, thread = threading.Event(), threading.Thread(target=asyncio.run, args=(run(),))
    thread.start()
    try:
        yield farms
    finally:
        stop.set()
        thread.join()


def running_farms(coop: Coop, sites=FEEDER.sites, reports=None, draw_kw=None, has_ticks=False):
    """A context in which the sites' farms run. One that has run before starts again from its disk.

    With `draw_kw`, each gives the live sum what that function returns. Otherwise none has a reading,
    and they take signals only with `has_ticks`.
    """
    farms = []
    for site in sites:
        if not (path := coop.folder / site.site_id / "farm.toml").exists():
            coop.write_farm(site)
        farms.append(with_flat_history(RoundClient(read_farm_config(path), WallClock())))
        if draw_kw:
            farms[-1].machine.live.read_kw = lambda _: (draw_kw(), 0.0)
        if reports and site.site_id in reports:
            farms[-1].link.report(reports[site.site_id])
    return in_a_thread(farms, has_ticks=has_ticks or bool(draw_kw))
