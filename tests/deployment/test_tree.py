"""A tree of limits on a real replica and the wall clock, under caps that an OpenADR 3 server sets."""

import asyncio
import contextlib
import time
from datetime import UTC, datetime

import pytest

from lowmere.core.grid.site import DAY, Battery, Branch, Feeder, Site
from lowmere.runtime.clock import INTERVAL_S
from tests.deployment.coop import Coop, in_background, until
from tests.deployment.farms import connected
from tests.deployment.test_constraints import Yard
from tests.openadr.test_version_3 import event
from tests.openadr.vtn3 import Vtn3

pytestmark = pytest.mark.cluster
PLACES = ["pole"] * 3 + ["spur"] * 9 + ["ridge"] * 8
SITES = tuple(
    Site(f"farm-{n:02}", 30, Battery(400, 40, 0.95, 0.01), 80, 0, branch_id=place)
    for n, place in enumerate(PLACES)
)
BRANCHES = (
    Branch("pole", 230.0, parent_id="spur"),
    Branch("ridge", 1500.0),
    Branch("spur", 900.0, parent_id="ridge"),
)
FEEDER = Feeder("feeder", 1600, SITES, losses=0.0, branches=BRANCHES)
LIMITS = {"pole": (slice(3), 140), "spur": (slice(12), 480), "farm-19": (slice(19, 20), 30)}  # farms and kW


async def held_by_events(coop):
    def draws_kw():
        return [(sum(yard.draw_kw for yard in yards[rows]), kw) for rows, kw in LIMITS.values()]

    async with Vtn3().serving() as server:
        (config,) = coop.configs
        table = f'\n[openadr]\nurl = "{server.url}"\nven_name = "co-op"\nprogram_id = "limits"\n'
        config.write_text(config.read_text() + table)
        coop.start_all()
        await asyncio.to_thread(coop.await_quorum)
        now = int(time.time() // INTERVAL_S)
        coop.load_tariff(
            {each: 0.05 if each < now + 3 else 0.4 for each in range(now - DAY, now + DAY)}, 0.03
        )
        yards = [Yard(coop.write_farm(site)) for site in SITES]
        running = [each for yard in yards for each in (yard.run(), yard.farm.keep_repeating())]
        async with connected(*(yard.farm for yard in yards)), in_background(*running):
            await until(lambda: all(draw_kw > kw for draw_kw, kw in draws_kw()), 300)
            start = datetime.fromtimestamp(time.time(), UTC).isoformat()
            for name, (_, kw) in LIMITS.items():
                server.events[name] = event([kw], start=start, id=name, targets=[name], createdDateTime=start)
            # Each is over its load, so batteries are charging again.
            await until(lambda: all(0.55 * kw < draw_kw <= kw + 0.5 for draw_kw, kw in draws_kw()), 300)
            seen = [await asyncio.sleep(1, draws_kw()) for _ in range(20)]
            assert all(draw_kw <= kw + 0.5 for each in seen for draw_kw, kw in each)


def test_a_nested_spur_a_transformer_of_three_farms_and_one_site_keep_to_limits_that_openadr_set(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack, feeders=(FEEDER,), round_s=20)
        asyncio.run(held_by_events(coop))
        shown = coop.run("feeders", "show-constraints", "feeder").stdout
        assert "branch pole: 230 kW, firm cap 0 kW, 3 site(s), inside spur, held with no sum" in shown
        assert "branch spur: " in coop.run("status").stdout
