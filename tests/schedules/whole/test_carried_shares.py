"""The live sum outlasts its owner, on whole nodes with no meter."""

import asyncio
from collections import defaultdict
from itertools import pairwise

import pytest

from lowmere.core.protocol.live_sum.messages import PadStock
from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.protocol.signal_messages import Signal
from lowmere.core.secagg.live.values import TICK_S
from tests.schedules.history import FarmHeard, FarmSaid, TookOver
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.visits import run, until
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow


def signals_s(world: World) -> dict[str, list[float]]:
    heard = defaultdict(list)
    for at_s, event in world.history:
        if isinstance(event, FarmHeard) and isinstance(event.message, Signal):
            heard[event.site_id].append(at_s)
    return heard


@pytest.mark.parametrize(("kind", "detail"), [("pause", ""), ("power_cut", "same")])
def test_the_loss_of_the_owners_replica_just_before_a_tick_deals_nothing_and_lapses_no_grant(kind, detail):
    async def visit(world: World) -> None:
        await asyncio.sleep(140)  # Farms fetch the other replicas' keys.
        count = len(signals_s(world)["farm-00"])
        await until(lambda: len(signals_s(world)["farm-00"]) > count)
        await asyncio.sleep(TICK_S - 1)
        lost_s, fault = world.loop.time(), Fault(0, kind, "owner", detail, 60)
        await world.faults.play(fault)
        await asyncio.sleep(lost_s + 50 - world.loop.time())
        events = [(at_s, event) for at_s, event in world.history if lost_s <= at_s <= lost_s + 50]
        assert not any(isinstance(each, FarmSaid) and type(each.message) is PadStock for _, each in events)
        (took_s,) = (at_s for at_s, event in events if isinstance(event, TookOver))
        for times_s in signals_s(world).values():
            assert min(at_s for at_s in times_s if at_s > took_s) < max(took_s, lost_s + 4) + 1.5
            gaps_s = [b - a for a, b in pairwise(times_s) if lost_s < b < lost_s + 50]
            assert max(gaps_s) < LIFE_S

    run(visit, round_s=3600)
