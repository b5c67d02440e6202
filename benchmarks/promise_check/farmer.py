"""A farmer, and a stranger on the same network, at one farm's page."""

import time
from datetime import UTC, datetime

import aiohttp

from benchmarks.driver.machines import Machine
from benchmarks.promise_check.coop import Coop
from lowmere.farm.page.render import FORM_TIME

PORT = 8443


async def keep_full(coop: Coop, farm: Machine, password: str) -> None:
    """The stranger tries first, for a later time."""
    until_s, jar = 60 * (time.time() // 60 + 2), aiohttp.CookieJar(unsafe=True)
    async with aiohttp.ClientSession(f"https://{farm.host}:{PORT}", cookie_jar=jar) as browser:

        async def visit(path: str, is_farmer: bool, **form: str) -> None:
            async with browser.request("POST" if form else "GET", path, data=form or None, ssl=False) as got:
                coop.record("page", path=path, is_farmer=is_farmer, shows_figures="kW" in await got.text())

        def form(time_s: float) -> dict[str, str]:
            return {"until": datetime.fromtimestamp(time_s, UTC).strftime(FORM_TIME), "zone": "UTC"}

        await visit("/login", False, password="wrong")
        await visit("/keep-full", False, **form(until_s + 3600))
        for path in "/", f"/statement/{datetime.now(UTC):%Y-%m}.csv":
            await visit(path, False)
        await visit("/login", True, password=password)
        await visit("/keep-full", True, **form(until_s))
    coop.record("keep full", farm=farm.name, machine=farm.folder.name, until_s=until_s)
