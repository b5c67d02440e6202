"""Demand counts for the cap check only once the figures behind it are proved."""

import math

import pytest
from pytest import approx

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.farm.local import gaps
from tests.farm import test_changed_figures
from tests.farm.rig import NOW
from tests.farm.test_changed_figures import Farm
from tests.farm.test_changed_figures_other_devices import Gateway

pytestmark = pytest.mark.slow
site = test_changed_figures.site


async def with_a_sunny_week(farm, sunny_slots):
    week = range(NOW - 7 * DAY, NOW)
    readings = {each: (30 + math.sin(each), 20.0 * (each % DAY in sunny_slots)) for each in week}
    farm.logbook.add_history(readings, True)
    await farm.start()


async def ramp_sun(farm, start_kw, end_kw, seconds):
    for second in range(0, seconds, 3):
        farm.sun_kw = start_kw + (end_kw - start_kw) * second / seconds
        await farm.run(3)


async def near_0_and_then_importing(folder, times):
    """A full battery is idle, and the load comes to 25 kW over the sun just after the meter has read 0."""
    await (farm := Farm(folder, "exporting sun", "prompt", 0)).start()
    farm.demand_kw = farm.sun_kw - 2
    await farm.run(300)
    farm.times = {"grid_kw": times}
    await farm.run(60)
    farm.demand_kw = farm.sun_kw + 25 * -times
    await farm.run(1443)
    return farm


@pytest.mark.parametrize("has_sunny_week", [False, True])
@pytest.mark.parametrize(
    ("name", "after"), [("solar_kw", "night"), ("solar_kw", "restart"), ("grid_kw", "restart")]
)
async def test_a_figure_that_is_too_small_from_its_first_reading_is_not_filed(
    tmp_path, name, after, has_sunny_week
):
    await with_a_sunny_week(farm := Farm(tmp_path, "idle", "prompt", 0), range(40 * has_sunny_week))
    sun_kw, farm.sun_kw = farm.sun_kw, farm.sun_kw * (after != "night")
    await farm.run(300)
    farm.sun_kw, farm.times = sun_kw, {name: 0.001}
    if after == "restart":
        await farm.start()
    await farm.run(1509)
    assert not await farm.filed_kw()
    assert f"{name[:-3]} figure may be 1,000 times too small" in (await farm.program.describe()).remark


async def test_a_meter_that_is_reversed_under_an_idle_battery_and_enough_sun_is_not_filed(tmp_path):
    farm = await near_0_and_then_importing(tmp_path, -1)
    assert not await farm.filed_kw()
    farm.sun_kw = 40.0  # The meter moves the wrong way.
    await farm.run(120)
    await ramp_sun(farm, 40.0, 0.0, 300)
    assert not await farm.filed_kw() and any("meter" in each for each in farm.troubles)


async def test_a_sound_meter_that_shows_the_same_is_filed_in_full_after_the_first_cloud(tmp_path):
    farm = await near_0_and_then_importing(tmp_path, 1)
    assert not await farm.filed_kw()
    farm.sun_kw = 40.0
    await farm.run(30)
    true_kw = farm.truth("demand_kw")[:1800].reshape(2, -1).mean(1)
    assert list((await farm.filed_kw()).values()) == approx(true_kw, abs=0.2) and not any(farm.troubles)


async def test_time_that_awaits_a_proof_counts_at_the_weeks_worst_and_not_as_a_lost_disk(tmp_path):
    farm = await near_0_and_then_importing(tmp_path, 1)
    await farm.run(2700)
    await farm.start()
    await farm.program.loop.recall()
    battery = farm.program.loop.battery
    week = battery.history.week_before(NOW + 5)
    assert not week.is_sound[-1, -5:].any() and week.demand_kw[-1, -5:] == approx(20, abs=0.1)
    assert not gaps(battery, NOW + 5).gap_end


@pytest.mark.parametrize("how", ["at once", "in a silence", "with a restart"])
async def test_a_figure_that_is_put_right_does_not_prove_the_time_when_it_was_wrong(tmp_path, how):
    await (farm := Gateway(tmp_path, "idle", "prompt", 0)).start()
    farm.times = {"solar_kw": 0.001}
    await farm.run(900)
    if how == "in a silence":
        farm.is_silent, farm.sun_kw = True, 12.0
        await farm.run(60)
    if how == "with a restart":
        await farm.program.stop()
        await farm.start()
    farm.is_silent, farm.times = False, {}
    await farm.run(1803)
    filed_kw = await farm.filed_kw()
    assert NOW not in filed_kw and filed_kw[NOW + 2] == approx(farm.demand_kw, abs=0.2)


@pytest.mark.parametrize("is_dawn", [True, False], ids=["dawn", "dusk"])
async def test_solar_that_is_too_large_does_not_pass_for_sun_in_twilight(tmp_path, is_dawn):
    await with_a_sunny_week(farm := Farm(tmp_path, "idle", "prompt", 0), range(4, 44))
    farm.sun_kw = 0.0 if is_dawn else 0.15
    await farm.run(60)
    farm.times = {"solar_kw": 1000}
    await ramp_sun(farm, farm.sun_kw, 0.15 - farm.sun_kw, 1740)
    farm.sun_kw = 0.0
    await farm.run(903)
    assert await farm.filed_kw() == {NOW + 2: approx(farm.demand_kw, abs=0.2)}


@pytest.mark.parametrize("is_dawn", [True, False], ids=["dawn", "dusk"])
async def test_a_sound_twilight_is_filed(tmp_path, is_dawn):
    await with_a_sunny_week(farm := Farm(tmp_path, "idle", "prompt", 0), range(40))
    await ramp_sun(farm, *(0.0, 6.0)[:: 1 if is_dawn else -1], 1803)
    assert await farm.filed_kw() == approx({NOW: 30, NOW + 1: 30}, abs=0.2) and not any(farm.troubles)


async def test_a_solar_sensor_that_reads_a_few_watts_all_night_is_filed_at_once(tmp_path):
    await with_a_sunny_week(farm := Farm(tmp_path, "idle", "prompt", 0), range(24, 72))
    farm.sun_kw = 0.005
    await farm.run(903)
    assert await farm.filed_kw() == {NOW: approx(30, abs=0.2)}


@pytest.mark.parametrize("name", ["solar_kw", "grid_kw"])
async def test_a_quarter_hour_that_a_kill_leaves_unproved_is_billed_unless_its_grid_figure_is_in_doubt(
    tmp_path, name
):
    await with_a_sunny_week(farm := Farm(tmp_path, "idle", "prompt", 0), range(40))
    farm.times = {name: 0.001}
    await farm.start()
    await farm.run(600)
    await farm.start()
    assert NOW in farm.logbook.unproved(NOW, NOW + 1)
    (draw_kw,) = farm.logbook.draws_kw(range(NOW, NOW + 1), False)
    assert (
        draw_kw == approx(farm.demand_kw - farm.sun_kw, abs=1) if name == "solar_kw" else math.isnan(draw_kw)
    )
