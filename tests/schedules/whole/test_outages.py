"""On a feeder with no meter, an outage holds charging back, with a reason, and only for its quarter-hour."""

import asyncio

import pytest

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.regulator import PERIOD_S
from tests.schedules.whole import plant
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.visits import run, until
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
REASON = "of this quarter-hour were not measured"


@pytest.mark.parametrize("ends_at_s", [60, 420, 780], ids="{} s into a quarter-hour".format)
def test_status_says_why_charging_waits_and_it_resumes_by_the_quarter_hours_end(ends_at_s):
    async def visit(world: World) -> None:
        async def gives_the_reason() -> bool:
            return REASON in (await world.operator.command("status")).stdout

        def all_charge() -> bool:
            return min(yard.battery_kw for yard in world.yards.values()) > 0

        await until(all_charge)
        outage_s = plant.LEAD_S + ends_at_s - world.loop.time()
        await world.faults.play(Fault(0, "power_cut", "replicas", "same", outage_s))
        await until(gives_the_reason)

        await asyncio.sleep(plant.LEAD_S + INTERVAL_S - world.loop.time())
        await asyncio.sleep(PERIOD_S + 2)  # for the next signal, and its record
        assert not await gives_the_reason()
        await until(lambda: all_charge() and world.draw_kw > 0.75 * world.feeder.cap_kw, 48)

    run(visit, stored_kwh=(11.0, 12.0))
