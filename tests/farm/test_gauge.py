"""The watch on a battery's gauge alone, over days of seeded use, with sound and rescaled gauges."""

import random

import pytest
from msgspec.structs import replace

from lowmere.core.grid.samples import DeviceSample
from lowmere.farm.gauge import GaugeWatch
from tests.farm import rig
from tests.seeding import drawn

SITE = replace(rig.SITE, backup_kwh=0.0)
TURN_S = 10


class Battery:
    """It runs between empty and full. Its gauge reports `shown(true kWh)`, once in `every_s`."""

    def __init__(self, stored_kwh, efficiency=SITE.battery.efficiency, every_s=TURN_S, shown=float):
        self.stored_kwh, self.efficiency, self.every_s, self.shown = stored_kwh, efficiency, every_s, shown
        self.time_s, self.offset_kw, self.watch, self.troubles = 0.0, 0.0, GaugeWatch(), set()
        self._reports = {}

    def run(self, wanted_kw, seconds):
        for _ in range(int(seconds / TURN_S)):
            kw = 0.0 if self.stored_kwh == (200 if wanted_kw > 0 else 0) else wanted_kw
            kwh = kw * TURN_S / 3600 * (self.efficiency if kw > 0 else 1 / self.efficiency)
            self.stored_kwh, self.time_s = min(max(self.stored_kwh + kwh, 0), 200), self.time_s + TURN_S
            figure_kwh = self._reports.setdefault(self.time_s // self.every_s, self.shown(self.stored_kwh))
            self.watch.sampled(self.time_s, DeviceSample(60 + kw, 0.0, kw + self.offset_kw, figure_kwh), SITE)
            self.troubles |= {self.watch.trouble(SITE)} - {""}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("efficiency", [0.9, 0.95, 0.98])
@pytest.mark.parametrize(("every_s", "step_kwh"), [(TURN_S, 0.01), (TURN_S, 2), (290, 0.01), (290, 2)])
def test_a_sound_gauge_raises_no_alarm(every_s, step_kwh, efficiency, seed):
    draw = random.Random(drawn(seed))
    battery = Battery(draw.uniform(0, 200), efficiency, every_s, lambda kwh: round(kwh / step_kwh) * step_kwh)
    while battery.time_s < 86400:
        battery.run(draw.choice([-50, -50, -20, -5, 0, 10, 50, 50]), 60 * 180 ** draw.random())
    assert not battery.troubles


def test_a_battery_that_ran_flat_while_its_gateway_was_silent_raises_no_alarm():
    (battery := Battery(150.0)).run(0, 60)
    battery.time_s, battery.stored_kwh = battery.time_s + 3 * 3600, 0.0
    battery.run(50, 600)
    assert not battery.troubles


@pytest.mark.parametrize("offset_kw", [-0.3, 0.3])
@pytest.mark.parametrize("stored_kwh", [0.0, 60.0])
def test_an_offset_in_an_idle_batterys_power_figure_raises_no_alarm(stored_kwh, offset_kw):
    battery = Battery(stored_kwh)
    battery.offset_kw = offset_kw
    battery.run(0, 5 * 86400)
    assert not battery.troubles


def test_a_gauge_that_gives_a_fraction_from_the_start_is_found_by_a_charge_and_until_it_is_mended():
    battery = Battery(100.0, shown=lambda kwh: kwh / 100)
    battery.run(50, 1500)
    assert "check the charge's unit" in battery.watch.trouble(SITE)
    battery.shown = float
    battery.run(0, TURN_S)
    assert not battery.watch.trouble(SITE)
