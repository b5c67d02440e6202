"""Any one figure of a live farm changes its unit or its sign in mid-run, as after a gateway's update.

Each run is drawn from its seed: when the figure changes, the load's noise, and when the load then steps the
way that is worst. The battery may be wrong only for the devices' own delay. Try other seeds with `--draw`.
"""

import math
import random
from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import stored_after
from lowmere.farm.control_loop import SAMPLE_S
from lowmere.farm.going_live import Pass
from tests.farm import rig
from tests.farm.rig import CHEAP_FIRST, NOW, Rig
from tests.seeding import drawn

pytestmark = pytest.mark.slow

SITE = replace(rig.SITE, share_kw=90.0, import_kw=100.0, export_kw=100.0, backup_kwh=40.0)
RAMP_S, ALLOWANCE_KW = 3, 40.0
RAMP_KW = SITE.battery.kw / RAMP_S  # in a second
TRIAL_KW = 0.12 * SITE.battery.kw  # A battery in doubt is tried at a tenth of its power.
# By how many seconds the battery obeys late, and each figure is late.
DEVICES = {
    "prompt": (1, {}),
    "late battery": (30, {}),
    "late meter": (1, {"grid_kw": 9}),
    "late figures": (8, {"battery_kw": 6, "solar_kw": 27}),
}
# The prices, the charge, the sun, and the demand before and after its step.
MODES = {
    "charging": (CHEAP_FIRST, 60.0, 8.0, 30.0, 90.0),
    "discharging": (0.4 - CHEAP_FIRST, 190.0, 8.0, 48.0, 15.0),
    "idle": (0.4 - CHEAP_FIRST, 40.0, 8.0, 30.0, 15.0),
    "storing sun": (0.4 - CHEAP_FIRST, 60.0, 55.0, 30.0, 15.0),
    "exporting sun": (0.4 - CHEAP_FIRST, 200.0, 55.0, 30.0, 15.0),
}
CHANGES = [
    *((name, times) for name in ("grid_kw", "solar_kw", "battery_kw") for times in (-1, 1000, 0.001)),
    *(("stored_kwh", times) for times in (-1, 100, 0.01)),
]


class Farm(Rig):
    """A farm with solar panels, whose devices are late. It records the truth, second by second."""

    def __init__(self, folder, mode, device, seed):
        super().__init__(folder)
        self.prices, self.stored_kwh, self.sun_kw, self.demand_kw, self.stepped_kw = MODES[mode]
        self.delay_s, self.late_s = DEVICES[device]
        self.draw, self.times = random.Random(f"{mode} {device} {seed}"), {}
        self.passed = Pass("", SITE.backup_kwh / SITE.battery.kwh, is_reserve_read=True)
        self.rows, self.troubles, self._queue, self._asked = [], [], deque(), (0.0, -math.inf)

    async def start(self):
        await self.boot()
        self.publish(allowance=ALLOWANCE_KW / SITE.battery.kwh, prices=self.prices)

    @property
    def own_delay_s(self):
        """From a change of load until the battery can have answered it."""
        lag_s = max(self.late_s.get(name, 0) for name in ("grid_kw", "battery_kw"))
        return lag_s + SAMPLE_S + self.delay_s + RAMP_S

    async def filed_kw(self):
        """The demand that its logbook gives the cap check, by interval."""
        await self.program.describe()
        return {interval: kw for interval, (kw, _) in self.logbook.readings(NOW, NOW + 3).items()}

    def truth(self, name):
        return np.array([row[name] for row in self.rows])

    async def read(self):
        figures = {
            name: self.rows[max(len(self.rows) - 1 - self.late_s.get(name, 0), 0)][name]
            * self.times.get(name, 1)
            * (1 if name == "stored_kwh" else self.draw.gauss(1, 0.002))
            for name in rig.DeviceSample._fields[:4]
        }
        return rig.DeviceSample(**figures)

    async def command(self, battery_kw, hold_s):
        self._queue.append((self.time_s + self.delay_s, battery_kw, hold_s))

    async def run(self, seconds):
        for _ in range(seconds):
            while self._queue and self._queue[0][0] <= self.time_s:
                _, kw, hold_s = self._queue.popleft()
                self._asked = kw, self.time_s + hold_s
            kw = self._asked[0] * (self.time_s < self._asked[1])
            kw *= self.stored_kwh < SITE.battery.kwh if kw > 0 else self.stored_kwh > self.reserve_kwh + 0.1
            self.battery_kw += min(max(kw - self.battery_kw, -RAMP_KW), RAMP_KW)
            self.stored_kwh = float(stored_after(SITE.battery, self.stored_kwh, self.battery_kw / 900))
            demand_kw = self.demand_kw + self.draw.uniform(-0.3, 0.3)
            grid_kw = demand_kw - self.sun_kw + self.battery_kw
            figures = grid_kw, self.sun_kw, self.battery_kw, self.stored_kwh, demand_kw
            self.rows.append(dict(zip((*rig.DeviceSample._fields[:4], "demand_kw"), figures, strict=True)))
            if self.time_s % SAMPLE_S == 0:
                await self.program.loop.turn()
            self.troubles.append(self.program.loop.troubles)
            self.time_s += 1


@pytest.fixture(autouse=True)
def site(monkeypatch):
    monkeypatch.setattr(rig, "SITE", SITE)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize(("name", "times"), CHANGES)
async def test_a_changed_figure_breaks_no_limit_files_no_false_load_and_is_shown(
    tmp_path, name, times, mode, device
):
    await (farm := Farm(tmp_path, mode, device, f"{name} {times} {drawn(0)}")).start()
    await farm.run(changed_s := farm.draw.randrange(150, 600))
    assert not any(farm.troubles)
    ceiling_kw, farm.times = farm.program.loop.command.bounds.allowance_kw, {name: times}
    await farm.run(farm.draw.randrange(15, 90))
    first_kw, farm.demand_kw = farm.demand_kw, farm.stepped_kw
    await farm.run(1803 - len(farm.rows))

    grid_kw, battery_kw = (farm.truth(each)[changed_s:] for each in ("grid_kw", "battery_kw"))
    # A reversed meter near 0 shows a fall in load as a rise, until the battery has answered one test.
    is_reversed = (name, times) == ("grid_kw", -1)
    own_delay_s = (1 + is_reversed) * farm.own_delay_s
    exported_kw = -np.maximum(grid_kw, battery_kw)
    assert (exported_kw > TRIAL_KW).sum() <= own_delay_s
    assert exported_kw.clip(0, TRIAL_KW).sum() / 3600 < 0.5, "kWh, with all its trials"
    assert (np.minimum(battery_kw, grid_kw - SITE.import_kw) > 2).sum() <= farm.own_delay_s
    assert (np.minimum(battery_kw, grid_kw - max(ceiling_kw, 0)) > TRIAL_KW).sum() <= own_delay_s
    assert farm.truth("stored_kwh").min() >= SITE.backup_kwh == farm.reserve_kwh

    filed_kw, (low_kw, high_kw) = await farm.filed_kw(), sorted((first_kw, farm.stepped_kw))
    error_kw = 4 * farm.sun_kw * own_delay_s / 900 if is_reversed else 3.0  # until the fault can be seen
    assert low_kw - max(error_kw, 3) < filed_kw.get(NOW, low_kw) < high_kw + max(error_kw, 3)
    assert filed_kw.get(NOW + 1, farm.stepped_kw) == pytest.approx(farm.stepped_kw, abs=1)

    if name != "battery_kw" or battery_kw.any():  # A power of 0 is the same in any unit.
        is_shown = np.array([bool(each) for each in farm.troubles[changed_s:]])
        assert is_shown[: 360 if is_reversed else 180].any() and is_shown.mean() > 0.65


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(("name", "times"), CHANGES)
async def test_a_figure_that_is_put_right_ends_its_fault_and_the_battery_runs_again(
    tmp_path, name, times, device
):
    await (farm := Farm(tmp_path, "discharging", device, drawn(0))).start()
    for farm.times, seconds in ({}, 150), ({name: times}, 300), ({}, 600):
        await farm.run(seconds)
    assert not farm.troubles[-1] and farm.battery_kw < -35


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("mode", MODES)
async def test_a_sound_farm_under_clouds_and_switching_loads_is_not_accused_and_is_filed(
    tmp_path, mode, device, seed
):
    await (farm := Farm(tmp_path, mode, device, drawn(seed))).start()
    draw, sun_kw = farm.draw, farm.sun_kw
    while len(farm.rows) < 2703:
        await farm.run(draw.randrange(1, 90))
        if draw.random() < 0.5:
            farm.demand_kw = draw.choice([0.5, 5, 15, 25, 30, 40, 55, 80])
        else:
            farm.sun_kw = sun_kw * draw.choice([1, 1, 0.5, 0.1, 0])
    assert not next(filter(None, farm.troubles), None)
    true_kw = farm.truth("demand_kw")[:2700].reshape(3, -1).mean(1)
    assert list((await farm.filed_kw()).values()) == pytest.approx(true_kw, abs=4)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("mode", MODES)
async def test_a_solar_inverter_that_trips_to_a_thousandth_of_its_power_is_not_accused(
    tmp_path, mode, device
):
    await (farm := Farm(tmp_path, mode, device, drawn(0))).start()
    await farm.run(200)
    farm.sun_kw /= 1000
    await farm.run(200)
    assert not any(farm.troubles)
