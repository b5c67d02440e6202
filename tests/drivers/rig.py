"""Opening a driver in a test, or in a process of its own that can be killed."""

import asyncio
import contextlib
import json
import re
import subprocess
import sys
import time
from pathlib import Path

import uvloop

from lowmere.core.grid.site import Battery, Site
from lowmere.devices.batteries import DriverContext, open_driver
from lowmere.runtime.clock import WallClock

SITE = Site("farm-7", 50.0, Battery(kwh=200.0, kw=100.0, efficiency=0.95, wear_per_kwh=0.02))


def blocks(page, language):
    """The examples in one language on a page of the docs."""
    text = (Path(__file__).parents[2] / "docs/how-to" / page).read_text()
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def driver_for(table, folder=Path(), shadow=False, clock=None, data_dir=None):
    return open_driver(table, DriverContext(SITE, folder, shadow, clock or WallClock(), data_dir=data_dir))


@contextlib.asynccontextmanager
async def opened(table, **farm):
    driver = driver_for(table, **farm)
    try:
        yield driver
    finally:
        await driver.close()


async def until(is_so, within_s=30):
    """Only a look that begins after the deadline fails it, since this process may be the one that is slow."""
    deadline_s = time.monotonic() + within_s
    while True:
        is_last = time.monotonic() >= deadline_s
        if is_so():
            return
        assert not is_last, f"not so within {within_s} s"
        await asyncio.sleep(0.02)


async def read_until(driver, is_right, within_s=30):
    deadline_s = time.monotonic() + within_s
    while True:
        try:
            if is_right(last := await driver.read()):
                return last
        except OSError as error:
            last = error
        assert time.monotonic() < deadline_s, f"after {within_s} s the driver still says {last!r}"
        await asyncio.sleep(0.02)


@contextlib.contextmanager
def charging_process(table, battery_kw, hold_s, shadow=False):
    """It has given its first command by the time that it is handed over."""
    command = [sys.executable, "-m", __spec__.name, json.dumps([table, battery_kw, hold_s, shadow])]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield process
        finally:
            process.kill()


async def _keep_charging(table, battery_kw, hold_s, shadow):
    driver = driver_for(table, shadow=shadow)
    while True:
        with contextlib.suppress(OSError):
            await driver.read()
            await driver.command(battery_kw, hold_s)
            print("commanded", flush=True)
        await asyncio.sleep(0.2)


if __name__ == "__main__":
    uvloop.run(_keep_charging(*json.loads(sys.argv[1])))
