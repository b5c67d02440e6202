"""A farm that is added in the middle of an hour-long round."""

import asyncio
import contextlib
import time

import pytest

from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import prices
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import INTERVAL_S, WallClock
from tests.deployment.coop import eventually, until
from tests.enrolment.conftest import coop_of_pairs

pytestmark = pytest.mark.cluster
LONGEST_S = 180  # that the test may take on a busy machine


async def test_it_gets_prices_at_once_but_no_outcome(tmp_path):
    # `lowmere init` has rounds begin on the hour, and all of this must happen in the first.
    await until(lambda: time.time() % 3600 < 3600 - LONGEST_S, 2 * LONGEST_S)
    now = int(time.time() // INTERVAL_S)
    with contextlib.ExitStack() as stack:
        coop = coop_of_pairs(tmp_path, stack, 1, ["north"], round_s=3600)
        eventually(lambda: "round 1 " in coop.run("status").stdout)
        coop.load_tariff(dict.fromkeys(range(now - DAY, now + DAY), 0.25), 0.05)
        coop.ask("feeders", "set-cap", "north", 150)
        battery = {"battery_kwh": 100, "battery_kw": 50, "efficiency": 0.95, "wear_per_kwh": 0.03}
        assert not coop.post("farms", site_id="new", feeder_id="north", share_kw=50, import_kw=200, **battery)
        farm = RoundClient(coop.join("new"), WallClock())
        link = asyncio.create_task(farm.link.run())
        stack.callback(link.cancel)
        await until(lambda: farm.link.owner and farm.machine.trust.saved.revised)
        assert prices(farm.machine.limits.active_limits(farm.moment()).outlook, now, 1) == (
            [0.25],
            [pytest.approx(0.05)],
        )
        assert farm.machine.outcome is None
