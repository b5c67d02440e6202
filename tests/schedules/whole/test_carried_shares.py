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


def stocks_between(world: World, first_s: float, last_s: float) -> int:
    said = (each for at_s, each in world.history if first_s <= at_s <= last_s and isinstance(each, FarmSaid))
    return sum(isinstance(each.message, PadStock) for each in said)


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
        assert not stocks_between(world, lost_s, lost_s + 50)
        (took_s,) = (at_s for at_s, event in events if isinstance(event, TookOver))
        for times_s in signals_s(world).values():
            assert min(at_s for at_s in times_s if at_s > took_s) < max(took_s, lost_s + 4) + 1.5
            gaps_s = [b - a for a, b in pairwise(times_s) if lost_s < b < lost_s + 50]
            assert max(gaps_s) < LIFE_S

    run(visit, round_s=3600)


@pytest.mark.parametrize("error_s", [-100, 100])
def test_ticks_go_on_when_the_owners_clock_is_set_and_when_a_replica_with_another_time_takes_over(error_s):
    async def visit(world: World) -> None:
        await asyncio.sleep(100)
        set_s = world.loop.time()
        world.machines[world.owner].clock_error_s += error_s
        await asyncio.sleep(45)
        world.machines[world.owner].clock_error_s -= error_s
        await asyncio.sleep(25)
        (owner := world.machines[world.owner]).clock_error_s += error_s
        await world.faults.play(Fault(0, "power_cut", "owner", "same", 45))
        owner.clock_error_s -= error_s
        assert not stocks_between(world, set_s, world.loop.time())
        for times_s in signals_s(world).values():
            assert max(b - a for a, b in pairwise([*times_s, world.loop.time()]) if b > set_s) < LIFE_S

    run(visit, round_s=3600, beat_s=1)
