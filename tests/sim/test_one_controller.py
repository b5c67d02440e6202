"""The simulators' compiled path, and the `turn` that a real farm calls, are one controller."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.grant import HeardSignal
from lowmere.core.control.tracking import new_states
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.messages import Check
from lowmere.lab.plant.feeder_load import STEP_S, STEPS
from lowmere.lab.plant.site import POWER, SimulatedSite, step_sites
from tests.protocol.world import FIRST, World

ONE = "farm-00"


def signal_before(now_s: float) -> HeardSignal:
    """Small increments, a cut in every minute, and in every five minutes a gap in which grants lapse."""
    issued_s = now_s - max(now_s % 300 - 240, 0) - STEP_S
    is_cut = issued_s % 60 == 0
    return HeardSignal(issued_s, 0.5 * is_cut, 0.05 * (not is_cut), 0.0, 20.0, float(STEP_S))


def steps_of(world: World, demand_kw: list[float], is_compiled: bool, lag_s: int = 0) -> np.ndarray:
    """At each step of these intervals: one farm's battery, and its report to the live sum."""
    farm, states, found = world.farms[ONE], new_states(1), []
    site = SimulatedSite(farm.site.battery, FIRST, np.array(demand_kw), np.zeros(len(demand_kw)), lag_s)
    site.resume(FIRST, 10.0)
    states["response_s"] = STEP_S
    for now_s in (FIRST * 900.0 + STEP_S * np.arange(STEPS * len(demand_kw))).tolist():
        moment, signal, interval = Clocks(now_s, now_s), signal_before(now_s), int(now_s // 900)
        if is_compiled:
            row = site.row if now_s % 900 else site.plan(farm, moment, interval)
            _, (report_kw,) = step_sites(states, row[None], np.array([signal]), now_s, np.ones(1, bool), True)
        else:
            farm.battery.signal.held = signal
            site.step(farm, now_s, lambda sample, moment=moment: farm.battery.turn(moment, sample))
            report_kw, _ = farm.battery.live_kw(now_s) or (np.nan, np.nan)
        found.append((site.row[POWER], report_kw))
        if now_s % 900 == 900 - STEP_S:
            site.end(farm, interval, site.row)
    return np.array(found).T


def after_a_round() -> World:
    world = World(import_kw=100.0, export_kw=100.0)
    world.play(1)
    return world


def test_planning_once_for_a_steady_load_gives_the_setpoints_and_reports_of_a_turn_at_every_sample():
    demand_kw, worlds = [20.0, 25.0, 2000.0, 16.0, np.nan], (after_a_round(), after_a_round())
    (fast_kw, fast_reports_kw), (real_kw, real_reports_kw) = map(steps_of, worlds, [demand_kw] * 2, (1, 0))
    assert real_kw == pytest.approx(fast_kw, abs=1e-6)
    assert real_reports_kw == pytest.approx(fast_reports_kw, abs=1e-6, nan_ok=True)
    assert fast_kw[:STEPS].mean() > 1 and fast_kw[3 * STEPS :].max() > 1
    for world in worlds:  # A huge import is not steered by, but both sums hear of it.
        assert world.farms[ONE].battery.history.as_read(FIRST + 2) == (2000.0, 0.0)
    assert not fast_kw[2 * STEPS : 3 * STEPS].any() and fast_reports_kw[3 * STEPS - 1] == pytest.approx(2000)
    assert np.isnan(fast_reports_kw[4 * STEPS :]).all()


@pytest.mark.parametrize("is_compiled", [True, False])
def test_a_farm_whose_meter_seems_dead_idles_and_reports_no_guess(is_compiled):
    world = after_a_round()
    battery_kw, reports_kw = steps_of(world, [-0.1], is_compiled)
    assert not battery_kw.any()
    assert reports_kw == pytest.approx(-0.1) and (is_compiled or world.farms[ONE].live.is_doubted())


@pytest.mark.parametrize("is_compiled", [True, False])
def test_a_simulated_farm_charges_nothing_after_a_check_that_it_refused(is_compiled):
    world = after_a_round()
    check = next(each for each in world.heard[ONE] if isinstance(each, Check))
    with pytest.raises(Malformed):
        world.farms[ONE].received(world.moment, replace(check, round=2, candidates=()))
    assert steps_of(world, [20.0], is_compiled)[0].max() == 0


def test_a_slow_battery_obeys_so_much_later():
    prompt_kw, slow_kw = (steps_of(after_a_round(), [20.0], True, lag_s)[0] for lag_s in (0, 2 * STEP_S))
    assert np.flatnonzero(slow_kw)[0] == np.flatnonzero(prompt_kw)[0] + 2


@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_farm_whose_trace_reads_nothing_for_an_interval_does_not_charge_in_it(is_compiled):
    before_kw, during_kw = steps_of(after_a_round(), [20.0, 0.0], is_compiled)[0].reshape(2, STEPS)
    assert before_kw.max() > 0 and not during_kw.clip(0).any()
