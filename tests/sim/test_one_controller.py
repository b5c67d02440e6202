"""The simulators' compiled path, and the `turn` that a real farm calls, are one controller."""

import numpy as np
import pytest

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.messages import Check
from lowmere.lab.plant.feeder_load import STEP_S, STEPS
from lowmere.lab.plant.site import POWER, SimulatedSite
from tests.protocol.world import FIRST, World

ONE = "farm-00"


def powers_kw(world: World, demand_kw: list[float], is_compiled: bool) -> np.ndarray:
    """One farm's battery at each step of these intervals."""
    farm, found = world.farms[ONE], []
    site = SimulatedSite(farm.site.battery, FIRST, np.array(demand_kw), np.zeros(len(demand_kw)))
    site.resume(FIRST, 10.0)
    for interval in range(FIRST, FIRST + len(demand_kw)):
        times_s = (interval * 900.0 + STEP_S * np.arange(STEPS)).tolist()
        if is_compiled:
            found += site.run_alone(farm, Clocks(times_s[0], times_s[0]), interval).tolist()
        for now_s in () if is_compiled else times_s:
            site.step(
                farm, now_s, lambda sample, now_s=now_s: farm.battery.turn(Clocks(now_s, now_s), sample)
            )
            found.append(site.row[POWER])
        site.end(farm, interval, site.row)
    return np.array(found)


@pytest.fixture
def world():
    world = World(import_kw=100.0, export_kw=100.0)
    world.play(1)
    return world


def test_planning_once_for_a_steady_load_gives_the_setpoints_of_a_turn_at_every_sample(world):
    demand_kw, compiled = [20.0, 45.0, 2000.0, 16.0], world.farms[ONE]
    fast_kw = powers_kw(world, demand_kw, is_compiled=True)
    world.farms[ONE] = world.boot(ONE)
    world.farms[ONE].trust.heard_uptime_s = compiled.trust.heard_uptime_s
    assert powers_kw(world, demand_kw, is_compiled=False) == pytest.approx(fast_kw, abs=1e-6)
    assert fast_kw[:STEPS].min() > 1 and fast_kw[-STEPS:].max() > 1
    for farm in compiled, world.farms[ONE]:  # A huge import is not steered by, but the check hears of it.
        assert farm.battery.history.as_read(FIRST + 2) == (2000.0, 0.0)
    assert not fast_kw[2 * STEPS : 3 * STEPS].any()


@pytest.mark.parametrize("is_compiled", [True, False])
def test_a_simulated_farm_charges_nothing_after_a_check_that_it_refused(world, is_compiled):
    check = next(each for each in world.heard[ONE] if isinstance(each, Check))
    with pytest.raises(Malformed):
        world.farms[ONE].received(world.moment, Check(2, 1, 1, (), check.keepers, 0.0, b""))
    assert powers_kw(world, [20.0], is_compiled).max() == 0
