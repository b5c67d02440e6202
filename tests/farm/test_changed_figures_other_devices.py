"""A figure's unit changes behind other devices, and sound meters that read almost 0 are not accused."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.farm.control_loop import SAMPLE_S
from tests.farm import test_changed_figures
from tests.farm.rig import NOW
from tests.farm.test_changed_figures import DEVICES, MODES, TRIAL_KW, Farm
from tests.open_bugs import still_open
from tests.seeding import drawn

pytestmark = pytest.mark.slow
site = test_changed_figures.site


class Gateway(Farm):
    """Its meter may be noisy or coarse, and it may be silent."""

    is_silent, noise_kw, digits = False, 0.0, 9

    async def read(self):
        if self.is_silent:
            raise OSError("it is being updated")
        sample, times = await super().read(), self.times.get("grid_kw", 1)
        grid_kw = round(sample.grid_kw / times + self.draw.gauss(0, self.noise_kw), self.digits)
        return sample._replace(grid_kw=times * grid_kw)

    def exported_s(self):
        return (-np.maximum(self.truth("grid_kw"), self.truth("battery_kw")) > TRIAL_KW).sum()


@pytest.mark.parametrize("silent_s", [25, 240])
@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("name", ["grid_kw", "solar_kw"])
async def test_a_gateway_that_is_back_from_an_update_in_a_smaller_unit_is_shown_and_not_filed(
    tmp_path, name, mode, device, silent_s
):
    await (farm := Gateway(tmp_path, mode, device, drawn(0))).start()
    await farm.run(farm.draw.randrange(150, 400))
    farm.is_silent = True
    await farm.run(silent_s)
    farm.is_silent, farm.times = False, {name: 0.001}
    await farm.run(90)
    farm.demand_kw = farm.stepped_kw
    await farm.run(1803 - len(farm.rows))
    assert all(farm.troubles[900:]) and NOW + 1 not in await farm.filed_kw()
    assert farm.exported_s() <= farm.own_delay_s


@pytest.mark.parametrize("mode", MODES)
async def test_a_coarse_meter_that_becomes_too_small_is_shown_and_exports_only_briefly(tmp_path, mode):
    """It reads 0 under a discharge in either unit, and then repeats one figure, as a sound one may."""
    await (farm := Gateway(tmp_path, mode, "prompt", drawn(0))).start()
    farm.digits = 0
    await farm.run(farm.draw.randrange(150, 400))
    farm.times = {"grid_kw": 0.001}
    await farm.run(farm.draw.randrange(15, 90))
    farm.demand_kw = farm.stepped_kw
    await farm.run(1803 - len(farm.rows))
    assert all(farm.troubles[900:]) and NOW + 1 not in await farm.filed_kw()
    assert farm.exported_s() <= farm.own_delay_s


@pytest.mark.parametrize("seed", range(3))
async def test_the_noise_of_a_meter_that_became_too_large_starts_no_discharge(tmp_path, seed):
    await (farm := Gateway(tmp_path, "discharging", "prompt", drawn(seed))).start()
    farm.noise_kw = 1.0
    await farm.run(200)
    farm.times = {"grid_kw": 1000}
    await farm.run(60)
    farm.demand_kw = farm.sun_kw + 2
    await farm.run(1500)
    assert not farm.truth("battery_kw")[260:].any()


@pytest.mark.parametrize("gain", [0.94, 0.97, 1.06])
@pytest.mark.parametrize("after_s", [1, 4, 7])
async def test_a_meter_that_shrinks_behind_an_inexact_battery_figure_stops_the_export(
    tmp_path, gain, after_s
):
    """If the load falls within the same sample, the first two figures are also a sound meter's noise."""
    await (farm := Gateway(tmp_path, "discharging", "prompt", drawn(0))).start()
    farm.times = {"battery_kw": gain}
    await farm.run(151)
    farm.times["grid_kw"] = 0.001
    await farm.run(after_s)
    farm.demand_kw = farm.stepped_kw
    await farm.run(120)
    assert farm.exported_s() <= farm.own_delay_s + (after_s < SAMPLE_S) * SAMPLE_S


async def test_a_late_battery_whose_figure_shrinks_keeps_the_farms_ceiling(tmp_path, monkeypatch):
    monkeypatch.setattr(test_changed_figures, "drawn", lambda _: 4000)
    check = test_changed_figures.test_a_changed_figure_breaks_no_limit_files_no_false_load_and_is_shown
    await check(tmp_path, "battery_kw", 0.001, "charging", "late battery")


async def test_a_sound_farm_with_a_late_battery_and_a_switching_load_files_its_true_mean(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(test_changed_figures, "drawn", lambda _: 5000)
    check = (
        test_changed_figures.test_a_sound_farm_under_clouds_and_switching_loads_is_not_accused_and_is_filed
    )
    await check(tmp_path, "storing sun", "late battery", 0)


@still_open("behind late figures, a switching load can move the meter against three steps in a row")
async def test_a_sound_farm_with_late_figures_and_a_switching_load_is_never_accused(tmp_path):
    await (farm := Gateway(tmp_path, "discharging", "late figures", 101)).start()
    draw, sun_kw = random.Random("discharginglate figures101"), farm.sun_kw
    while len(farm.rows) < 1100:
        await farm.run(draw.randrange(1, 90))
        if draw.random() < 0.5:
            farm.demand_kw = draw.choice([0.5, 5, 15, 25, 30, 40, 55, 80])
        else:
            farm.sun_kw = sun_kw * draw.choice([1, 1, 0.5, 0.1, 0])
    assert not any(farm.troubles)


class SelfRegulating(Farm):
    """Its inverter holds the meter within a few watts of 0, under a load that drifts and switches."""

    async def run(self, seconds):
        for _ in range(seconds):
            self.demand_kw += self.draw.gauss(0, 0.1)
            if self.draw.random() < 0.005 or not 12 < self.demand_kw < 40:
                self.demand_kw = self.draw.uniform(12, 40)
            self.regulate()
            grid_kw = self.demand_kw - self.sun_kw + self.battery_kw + self.draw.gauss(0, 0.01)
            figures = {"grid_kw": grid_kw, "solar_kw": self.sun_kw, "battery_kw": self.battery_kw}
            self.rows.append(figures | {"stored_kwh": self.stored_kwh, "demand_kw": self.demand_kw})
            if self.time_s % 3 == 0:
                await self.program.loop.turn()
            self.troubles.append(self.program.loop.troubles)
            self.time_s += 1

    async def is_unaccused_and_filed(self):
        await self.run(2703)
        assert not next(filter(None, self.troubles), None)
        true_kw = self.truth("demand_kw")[:2700].reshape(3, -1).mean(1)
        assert list((await self.filed_kw()).values()) == pytest.approx(true_kw, abs=4)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("device", ["prompt", "late figures"])
async def test_in_shadow_mode_a_battery_that_holds_the_meter_at_0_is_not_accused(tmp_path, device, seed):
    class OwnProgramme(SelfRegulating):
        def regulate(self):
            self.battery_kw = self.sun_kw - self.demand_kw

    farm = OwnProgramme(tmp_path, "discharging", device, drawn(seed))
    farm.config = replace(farm.config, shadow=True)
    await farm.start()
    await farm.is_unaccused_and_filed()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("mode", "digits"), [("charging", 9), ("idle", 9), ("charging", 0)])
async def test_a_solar_inverter_that_holds_the_meter_at_0_is_not_accused(tmp_path, mode, digits, seed):
    class ZeroExport(SelfRegulating):
        def regulate(self):
            self.battery_kw = self._queue[-1][1] if self._queue else 0.0
            self.sun_kw = max(self.demand_kw + self.battery_kw, 0)

        async def read(self):
            sample = await super().read()
            return sample._replace(grid_kw=round(sample.grid_kw, digits))

    await (farm := ZeroExport(tmp_path, mode, "prompt", drawn(seed))).start()
    await farm.is_unaccused_and_filed()
