"""Signs, units and figures that go wrong on a live farm, and sound farms that must not be accused."""

import itertools
import math
import random

import numpy as np
import pytest
from pytest import approx

from lowmere.core.control.battery_response import BatteryResponse
from lowmere.core.grid.samples import Sample
from tests.farm.rig import CHEAP_FIRST, NOW, SITE, Rig
from tests.farm.test_doubts import late
from tests.live_loop.battery_plant import PhysicalRig


def spoilt(rig, **changes):
    """Each change is a function of the true figure. A real meter's last digit never rests."""

    def spoil(sample):
        sample = sample._replace(grid_kw=sample.grid_kw + 0.05 * math.sin(rig.time_s))
        return sample._replace(**{name: change(getattr(sample, name)) for name, change in changes.items()})

    rig.spoil = spoil


@pytest.fixture
async def rig(tmp_path):
    """A farm whose battery carries its load of 40 kW."""
    spoilt(made := Rig(tmp_path))
    made.load_kw, made.stored_kwh = 40.0, 190.0
    await made.boot()
    made.publish(prices=0.4 - CHEAP_FIRST)
    await made.run(90)
    assert made.battery_kw < -38
    return made


async def runs_again(rig):
    spoilt(rig)
    await rig.run(400, load_kw=40)
    return rig.battery_kw < -30 and not rig.program.loop.troubles


async def test_a_frozen_battery_figure_is_named_and_the_battery_does_not_feed_the_grid(rig):
    frozen_kw = rig.battery_kw
    spoilt(rig, battery_kw=lambda _: frozen_kw)
    await rig.run(300, load_kw=5)
    assert min(rig.draws_kw[-97:]) > -1 and "frozen" in rig.program.loop.troubles["battery"]
    assert await runs_again(rig)


@pytest.mark.parametrize("change", [abs, lambda kw: -kw], ids=["unsigned", "reversed"])
@pytest.mark.parametrize("load_kw", [40, 70], ids=["following the load", "at full power"])
async def test_a_meter_that_shows_export_as_import_does_not_keep_the_battery_exporting(rig, change, load_kw):
    await rig.run(90, load_kw)
    spoilt(rig, grid_kw=change)
    await rig.run(39, load_kw=5)
    assert "meter" in rig.program.loop.troubles
    await rig.run(90)
    assert min(rig.draws_kw[-30:]) > -1 and await runs_again(rig)


@pytest.mark.parametrize("times", [-1, 1000])
async def test_a_battery_that_misreads_its_setpoint_is_stopped_and_only_tried_briefly(rig, times):
    obey = rig.command
    await rig.run(60, load_kw=20)
    rig.command = lambda kw, hold_s: obey(np.clip(times * kw, -50, 50), hold_s)
    await rig.run(300)
    assert sum(abs(kw - 20) > 1 for kw in rig.draws_kw[-100:]) <= 5 and rig.program.loop.troubles
    rig.command = obey
    assert await runs_again(rig)


async def test_a_reversed_battery_figure_is_named_and_spoils_no_reading(rig):
    spoilt(rig, battery_kw=lambda kw: -kw)
    await rig.run(600)
    assert "sign" in str((await rig.program.describe()).troubles)
    assert rig.logbook.last_entries(NOW, 1)[0].means.mean.demand_kw == approx(40, abs=0.2)
    assert await runs_again(rig)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("prices", [CHEAP_FIRST, 0.4 - CHEAP_FIRST], ids=["charging", "discharging"])
@pytest.mark.parametrize(
    ("delay_s", "trails"), [(1, ""), (1, "grid_kw"), (1, "battery_kw"), (8, ""), (30, "")]
)
async def test_a_sound_farm_with_switching_loads_is_not_accused(tmp_path, delay_s, trails, prices, seed):
    farm = PhysicalRig(tmp_path, delay_s, seed)
    farm.stored_kwh, farm.spoil = 100.0, late(trails, 3) if trails else farm.spoil
    await farm.boot()
    farm.publish(prices=prices)
    draws = random.Random(seed)
    for _ in range(3000):
        if draws.random() < 1 / 60:
            farm.extra_kw = draws.choice((0, 10, 25, 50))
        await farm.second()
        assert not farm.program.loop.battery.health.is_faulty


async def test_a_late_battery_is_not_accused_of_what_it_was_told_as_its_meter_fell_silent(tmp_path):
    farm = PhysicalRig(tmp_path, 9)
    farm.spoil = lambda sample: sample._replace(grid_kw=math.nan) if farm.time_s % 60 in (3, 6) else sample
    await farm.boot()
    farm.publish()
    for _ in range(30):
        await farm.second()
        farm.extra_kw = 50.0
        assert "setpoint" not in farm.program.loop.troubles


async def test_a_late_battery_that_resumes_its_old_setpoint_after_a_pause_is_not_accused(rig):
    obey, was_kw = rig.command, rig.battery_kw
    rig.time_s, rig.battery_kw, rig.load_kw = rig.time_s + 216, 0.0, 5.0
    rig.command = lambda kw, hold_s: obey(was_kw, hold_s)  # The timer is renewed before the setpoint arrives.
    await rig.run(3)
    rig.command = obey
    for _ in range(10):
        await rig.run(3)
        assert not rig.program.loop.troubles


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("noise_kw", [1.5, 4])
@pytest.mark.parametrize("fault", ["reversed meter", "unsigned meter", "frozen battery", "battery at 0"])
async def test_a_false_figure_is_found_under_a_load_that_wanders(rig, fault, noise_kw, seed):
    changes = {
        "reversed meter": {"grid_kw": lambda kw: -kw},
        "unsigned meter": {"grid_kw": abs},
        "frozen battery": {"battery_kw": lambda _, kw=rig.battery_kw: kw},
        "battery at 0": {"battery_kw": lambda _: 0.0},
    }
    spoilt(rig, **changes[fault])
    draws, named = random.Random(seed), set()
    for _ in range(100):
        await rig.run(3, load_kw=10 + draws.uniform(-noise_kw, noise_kw))
        named |= rig.program.loop.troubles.keys()
    assert 3 * sum(kw < -8 for kw in rig.draws_kw[-100:]) <= 60 and named, np.round(rig.draws_kw[-100:])


async def test_a_figure_stuck_at_0_hides_at_most_a_tenth_of_the_batterys_power(tmp_path):
    spoilt(rig := Rig(tmp_path), battery_kw=lambda _: 0.0)
    rig.load_kw, rig.stored_kwh, draws = 40.0, 190.0, random.Random(0)
    await rig.boot()
    rig.publish(prices=0.4 - CHEAP_FIRST)
    for _ in range(300):
        await rig.run(3, load_kw=40 + draws.uniform(-15, 15))
    assert rig.program.loop.troubles and min(kw for kw, _ in rig.commands[-200:]) >= -5


@pytest.mark.parametrize(("load_kw", "noise_kw"), [(40, 0), (120, 15)], ids=["steady", "never settles"])
async def test_a_figure_stuck_at_0_leaves_a_gap_and_hides_no_demand_from_the_cap_check(
    tmp_path, load_kw, noise_kw
):
    spoilt(rig := Rig(tmp_path), battery_kw=lambda _: 0.0)
    rig.load_kw, rig.stored_kwh, draws = load_kw, 190.0, random.Random(0)
    await rig.boot()
    if not noise_kw:
        rig.publish(prices=0.4 - CHEAP_FIRST)
    for _ in range(1501):
        await rig.run(3, load_kw + draws.uniform(-noise_kw, noise_kw))
    assert not rig.logbook.readings(NOW, NOW + 5) and rig.program.loop.troubles
    spoilt(rig)
    await rig.run(1800, load_kw)
    assert rig.logbook.readings(NOW + 6, NOW + 7)[NOW + 6][0] == approx(load_kw, abs=0.1)


async def test_a_battery_that_rests_on_its_own_reserve_is_filed_once_its_gauge_shows_that(tmp_path):
    spoilt(rig := Rig(tmp_path))
    rig.load_kw, rig.stored_kwh, rig.reserve_kwh = 40.0, 100.0, 100.0
    await rig.boot()
    await rig.run(3603)
    readings = rig.logbook.readings(NOW, NOW + 4)
    assert NOW + 3 in readings and [kw for kw, _ in readings.values()] == approx(
        [40] * len(readings), abs=0.1
    )


def test_a_battery_that_sleeps_through_rare_pulses_is_not_accused():
    response = BatteryResponse(10)
    for now_s in range(0, 3600, 3):
        response.sampled(Sample(0.4 + now_s % 2 / 100, 0.0, 0.0, 100.0, "", now_s), SITE)
        response.commanded(now_s, -0.3 if now_s % 120 else -15.0, 15)
        assert not response.trouble


async def test_an_impossible_solar_figure_is_not_taken_for_a_reversed_sign(rig):
    spoilt(rig, solar_kw=lambda _: -2e6)
    await rig.run(6)
    assert rig.battery_kw == 0 and "meter" in rig.program.loop.troubles
    assert await runs_again(rig)


async def test_a_meter_that_has_been_disproved_is_not_filed(rig):
    spoilt(rig, grid_kw=lambda kw: -kw)
    await rig.run(600, load_kw=5)
    await rig.program.describe()
    assert rig.logbook.last_entries(NOW, 1)[0].means.covered_s < 150


@pytest.mark.parametrize("low_kw", [35, 32, 30, 28, 25])
async def test_a_derated_battery_is_not_taken_for_frozen(rig, low_kw):
    obey = rig.command
    rig.command = lambda kw, hold_s: obey(max(kw, -30.0), hold_s)
    for seconds, load_kw in itertools.product(range(15, 45, 3), (50, low_kw)):
        await rig.run(seconds, load_kw)
        assert not rig.program.loop.troubles


async def test_a_figure_that_freezes_below_every_setpoint_is_not_taken_for_derating(rig):
    await rig.run(60, load_kw=10)
    frozen_kw = rig.battery_kw
    spoilt(rig, battery_kw=lambda _: frozen_kw)
    await rig.run(300, load_kw=40)
    assert "frozen" in rig.program.loop.troubles.get("battery", "")
