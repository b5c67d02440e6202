"""Wrong figures that look like sound ones for a while. Each bug is open, and its harm has a tested bound.

docs/reference/device-checks.md states the bounds.
"""

import numpy as np
import pytest

from tests.farm.rig import NOW
from tests.farm.test_changed_figures import SITE, TRIAL_KW, Farm, site  # noqa: F401 (a fixture)
from tests.open_bugs import still_open

pytestmark = pytest.mark.slow


async def exported_kw(folder, device, times):
    """By second, after the meter changes while a discharge holds it at 0, and the load then falls."""
    await (farm := Farm(folder, "discharging", device, 0)).start()
    await farm.run(300)
    farm.times, farm.demand_kw = {"grid_kw": times}, farm.stepped_kw
    await farm.run(600)
    return farm, -np.maximum(farm.truth("grid_kw"), farm.truth("battery_kw"))[300:]


@pytest.mark.parametrize("times", [-1, 0.001])
@pytest.mark.parametrize("device", ["prompt", "late battery", "late meter"])
async def test_behind_a_meter_that_goes_wrong_near_0_a_battery_exports_for_twice_its_delay_at_most(
    tmp_path, device, times
):
    farm, kw = await exported_kw(tmp_path, device, times)
    assert (kw > TRIAL_KW).sum() <= 2 * farm.own_delay_s


@still_open("a reversed meter near 0 shows a fall in load as a rise, until the battery has answered a test")
async def test_behind_a_meter_that_reverses_near_0_a_battery_exports_no_longer_than_behind_a_sound_one(
    tmp_path,
):
    farm, kw = await exported_kw(tmp_path, "late battery", -1)
    assert (kw > TRIAL_KW).sum() <= farm.own_delay_s


async def filed_error_kw(folder):
    """The meter reverses as an import of 2 kW becomes an export, and is put right as that turns back."""
    await (farm := Farm(folder, "idle", "prompt", 0)).start()
    await farm.run(120)
    for farm.demand_kw, farm.times, seconds in (
        (10.0, {}, 60),
        (6.0, {"grid_kw": -1}, 660),
        (10.0, {}, 30),
        (30.0, {}, 120),
    ):
        await farm.run(seconds)
    true_kw = farm.truth("demand_kw")[:900].mean()
    return farm, (await farm.filed_kw()).get(NOW, true_kw) - true_kw


async def test_demand_that_is_filed_behind_an_unseen_reversal_is_out_by_twice_the_draw_at_most(tmp_path):
    farm, error_kw = await filed_error_kw(tmp_path)
    assert abs(error_kw) <= 2 * np.abs(farm.truth("grid_kw")[180:840]).mean()


@still_open("a meter that reverses and is put right, both near 0, gives the figures of a sound one")
async def test_no_false_demand_is_filed_behind_a_meter_that_reverses_and_is_put_right_near_0(tmp_path):
    assert abs((await filed_error_kw(tmp_path))[1]) < 1


async def over_connection_s(folder, late_s):
    """While the battery charges, its gateway's readings turn late, and the load then rises."""
    farm = Farm(folder, "charging", "prompt", 0)
    farm.has_undated_meter = True
    await farm.start()
    await farm.run(300)
    farm.late_s = dict.fromkeys(("grid_kw", "battery_kw", "solar_kw"), late_s)
    await farm.run(60)
    farm.demand_kw = farm.stepped_kw
    await farm.run(900)
    return farm, (np.minimum(farm.truth("battery_kw"), farm.truth("grid_kw") - SITE.import_kw) > 2).sum()


@pytest.mark.parametrize("late_s", [20, 40, 90])
async def test_behind_undated_readings_that_turn_late_charging_passes_the_connection_for_that_delay_at_most(
    tmp_path, late_s
):
    farm, over_s = await over_connection_s(tmp_path, late_s)
    assert over_s <= farm.own_delay_s


@still_open("with no time in its payload, a late reading looks new until the battery next moves")
async def test_behind_undated_readings_that_turn_late_charging_backs_off_as_soon_as_behind_prompt_ones(
    tmp_path,
):
    farm, over_s = await over_connection_s(tmp_path, 40)
    assert over_s <= farm.own_delay_s - 40
