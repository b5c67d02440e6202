"""What a change of owner costs in charging, on a full feeder with no meter."""

import asyncio
from itertools import pairwise

import pytest

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.meter_monitor import MOST_DRAW
from lowmere.core.protocol.signal_messages import Signal
from lowmere.core.secagg.live.values import TICK_S
from tests.schedules.history import OwnerSaid
from tests.schedules.whole import plant
from tests.schedules.whole.events import Flowed
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.visits import run
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
MOST_LOST = 0.02 * 12 / 2  # of a quarter-hour's charging: two takeovers may cost 2% of three hours'


def quarter_hour(*faults: Fault) -> tuple[float, float]:
    """The kW-seconds that batteries took, and those that the time with no signal may hold back."""
    found = []

    async def visit(world: World) -> None:
        await asyncio.sleep(plant.LEAD_S + 100 - world.loop.time())
        for fault in faults:
            await world.faults.play(fault)
        await asyncio.sleep(plant.LEAD_S + INTERVAL_S - world.loop.time())
        events = [(at_s, event) for at_s, event in world.history if at_s >= plant.LEAD_S]
        flows = (flow for _, event in events if isinstance(event, Flowed) for flow in event.farms.values())
        signals_s = [
            s for s, event in events if isinstance(event, OwnerSaid) and type(event.message) is Signal
        ]
        unmeasured_s = max(later - earlier for earlier, later in pairwise(signals_s)) - TICK_S
        assert unmeasured_s < 30
        found.append(sum(flow.battery_kw for flow in flows))
        found.append(unmeasured_s * (MOST_DRAW - 1) * world.feeder.cap_kw)

    run(visit, stored_kwh=(11.0, 12.0))
    return tuple(found)


@pytest.fixture(scope="module")
def undisturbed_kw_s():
    return quarter_hour()[0]


@pytest.mark.parametrize(
    "fault", [Fault(0, "pause", "owner", "", 600), Fault(0, "power_cut", "owner", "same", 600)]
)
def test_a_takeover_costs_little_charging_beyond_what_its_gap_holds_back(undisturbed_kw_s, fault):
    charged_kw_s, held_back_kw_s = quarter_hour(fault)
    assert undisturbed_kw_s > 0
    assert charged_kw_s + held_back_kw_s >= (1 - MOST_LOST) * undisturbed_kw_s
