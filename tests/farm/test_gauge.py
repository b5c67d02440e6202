"""The backup guard alone, over days of seeded use, with dead and sound gauges.

Its check saw a reserve that was set by hand. Unless a test says so, someone has since taken that away.
"""

import math
import random

import pytest
from msgspec.structs import replace

from lowmere.core.grid.samples import DeviceSample
from lowmere.farm.backup import BackupGuard
from lowmere.farm.charge_count import hidden_kwh
from lowmere.farm.going_live import Pass
from tests.farm import rig
from tests.open_bugs import still_open

SITE = replace(rig.SITE, backup_kwh=40.0)
FLOOR_KWH = SITE.backup_kwh + hidden_kwh(SITE)
TURN_S = 10


class Farm:
    """A battery that is driven as far as the guard lets it go. `gauge` gives the figure."""

    def __init__(self, folder, stored_kwh, efficiency=SITE.battery.efficiency, reserve_kwh=0, checked_kwh=40):
        self.reserve_kwh, self.passed = reserve_kwh, Pass("", checked_kwh / 200)
        self.folder, self.stored_kwh, self.efficiency = folder, stored_kwh, efficiency
        self.time_s, self.battery_kw, self.least_kwh = 1e9, 0.0, stored_kwh
        self.given_kwh, self.withheld_kwh, self.troubles = 0.0, 0.0, set()
        self.gauge, self.offset_kw = lambda: self.stored_kwh, 0.0
        self.crash()

    def crash(self):
        self.guard, self.battery_kw, self.told_kw = BackupGuard(None, self.passed, self.folder), 0.0, 0.0

    async def run(self, wanted_kw, seconds):
        for _ in range(int(seconds / TURN_S)):
            figure_kwh = min(max(self.gauge(), 0.0), 200.0)
            sample = DeviceSample(60 + self.battery_kw, 0.0, self.battery_kw + self.offset_kw, figure_kwh)
            self.guard.sampled(self.time_s, self.time_s, sample, self.told_kw, False, SITE)
            is_empty = self.guard.cautious(sample, SITE).stored_kwh <= 40
            is_stopped = is_empty if wanted_kw < 0 else figure_kwh >= 200
            told_kw = self.told_kw = 0.0 if is_stopped else wanted_kw
            await self.guard.save(SITE)
            self.battery_kw = min(told_kw, 0.0) if self.stored_kwh >= 200 else told_kw
            if self.stored_kwh + told_kw * TURN_S / 3600 / self.efficiency < self.reserve_kwh:
                self.battery_kw = 0.0
            kwh = self.battery_kw * TURN_S / 3600
            self.stored_kwh += kwh * self.efficiency if kwh > 0 else kwh / self.efficiency
            self.given_kwh -= min(kwh, 0.0)
            if wanted_kw < told_kw and min(figure_kwh, self.stored_kwh) > FLOOR_KWH:
                self.withheld_kwh -= wanted_kw * TURN_S / 3600
            self.least_kwh = min(self.least_kwh, self.stored_kwh)
            self.troubles |= {self.guard.trouble} - {""}
            self.time_s += TURN_S

    async def use(self, draw, hours):
        """Spells of charge, rest and discharge, from a minute to three hours, with crashes between them."""
        until_s = self.time_s + hours * 3600
        while self.time_s < until_s:
            await self.run(draw.choice([-50, -50, -20, -5, 0, 10, 50, 50]), 60 * 180 ** draw.random())
            if draw.random() < 0.3:
                self.crash()


@pytest.fixture(autouse=True)
def no_fsync(monkeypatch):
    monkeypatch.setattr("lowmere.farm.backup.write_atomically", lambda path, data: path.write_bytes(data))


def held(farm, every_s, figure):
    """A gauge that reports `figure()` only so often."""
    reports = {}

    def gauge():
        if (report := farm.time_s // every_s) not in reports:
            reports[report] = figure()
        return reports[report]

    return gauge


def dead_gauge(kind, farm, draw):
    at_kwh, width_kwh, period_s = farm.stored_kwh, 0.1 * 1000 ** draw.random(), 60 * 300 ** draw.random()
    walk = [at_kwh]

    def walked():
        walk[0] = min(max(walk[0] + draw.gauss(0, width_kwh / 10), 0), 200)
        return walk[0]

    figure = {
        "stuck": lambda: at_kwh + width_kwh,
        "flickering": lambda: at_kwh + draw.choice([0, width_kwh]),
        "wandering": walked,
        "swinging": lambda: at_kwh + width_kwh * math.sin(math.tau * farm.time_s / period_s),
        "falling again and again": lambda: at_kwh + width_kwh * (-farm.time_s / period_s % 1),
        "anything": lambda: draw.uniform(-20, 220),
    }[kind]
    return held(farm, draw.choice([TURN_S, 120, 290]), figure)


@pytest.mark.parametrize("seed", [*range(5), 173])
@pytest.mark.parametrize(
    "kind", ["stuck", "flickering", "wandering", "swinging", "falling again and again", "anything"]
)
@pytest.mark.parametrize(("reserve_kwh", "checked_kwh"), [(0, 40), (0, 0), (20, 20), (40, 40)])
async def test_a_gauge_that_dies_never_spends_the_backup(tmp_path, kind, seed, reserve_kwh, checked_kwh):
    draw = random.Random(f"{kind} {seed}")
    farm = Farm(tmp_path, draw.uniform(45, 200), reserve_kwh=reserve_kwh, checked_kwh=checked_kwh)
    await farm.use(draw, draw.choice([0.01, 3]))
    farm.gauge = dead_gauge(kind, farm, draw)
    await farm.use(draw, 12)
    await farm.run(-50, 4 * 3600)
    assert farm.least_kwh >= SITE.backup_kwh


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("efficiency", [0.92, 0.95, 0.96])
@pytest.mark.parametrize(("every_s", "step_kwh"), [(TURN_S, 0.01), (TURN_S, 2), (290, 0.01), (290, 2)])
async def test_a_sound_gauge_keeps_its_discharge_and_raises_no_alarm(
    tmp_path, every_s, step_kwh, efficiency, seed
):
    draw = random.Random(f"{every_s} {step_kwh} {efficiency} {seed}")
    farm = Farm(tmp_path, draw.uniform(48, 200), efficiency)
    farm.gauge = held(farm, every_s, lambda: round(farm.stored_kwh / step_kwh) * step_kwh)
    await farm.use(draw, 24)
    assert farm.least_kwh >= SITE.backup_kwh and not farm.troubles
    first_wait_kwh = 50 * every_s / 3600  # After its first trial, it waits for one report.
    assert farm.withheld_kwh <= first_wait_kwh + 0.02 * farm.given_kwh


@pytest.mark.parametrize("efficiency", [0.9, 0.98])
async def test_the_count_does_not_drift_from_a_battery_that_is_not_as_listed(tmp_path, efficiency):
    farm = Farm(tmp_path, 100.0, efficiency)
    for _ in range(10):
        await farm.run(50, 4 * 3600)
        await farm.run(-50, 4 * 3600)
    assert farm.withheld_kwh == 0
    farm.gauge = lambda: 100 + farm.time_s % 70
    await farm.run(-50, 3600)
    assert farm.least_kwh >= SITE.backup_kwh and "its charge is stuck" in farm.guard.trouble


@pytest.mark.parametrize("starts_at_zero", [False, True])
async def test_a_charge_taken_while_the_controller_was_off_is_used(tmp_path, starts_at_zero):
    farm = Farm(tmp_path, 60.0)
    await farm.run(-50, 3600)
    farm.time_s, farm.stored_kwh = farm.time_s + 4 * 3600, 200.0
    farm.crash()
    ready_s = farm.time_s + 60 * starts_at_zero
    farm.gauge = lambda: farm.stored_kwh * (farm.time_s >= ready_s)
    await farm.run(-50, 4 * 3600)
    assert farm.stored_kwh == pytest.approx(FLOOR_KWH, abs=0.2) and not farm.troubles


@pytest.mark.parametrize("crashes_again", [False, True])
async def test_a_charge_taken_in_an_outage_is_used_after_a_stale_first_figure(tmp_path, crashes_again):
    farm = Farm(tmp_path, 60.0)
    await farm.run(-50, 3600)
    old_kwh, farm.time_s, farm.stored_kwh = farm.stored_kwh, farm.time_s + 4 * 3600, 200.0
    farm.crash()
    farm.gauge = lambda: old_kwh
    await farm.run(-50, 290)
    if crashes_again:
        farm.crash()
    farm.gauge = lambda: farm.stored_kwh
    await farm.run(-50, 4 * 3600)
    assert farm.stored_kwh == pytest.approx(FLOOR_KWH, abs=0.2) and not farm.troubles


async def test_an_offset_in_an_idle_batterys_power_figure_is_not_counted(tmp_path):
    farm = Farm(tmp_path, 60.0)
    farm.offset_kw = -0.3
    await farm.run(0, 86400)
    await farm.run(-50, 3600)
    assert farm.stored_kwh == pytest.approx(FLOOR_KWH, abs=0.2) and not farm.troubles


async def test_a_dead_figure_that_rises_while_the_controller_is_off_keeps_the_backup(tmp_path):
    farm = Farm(tmp_path, 60.0)
    await farm.run(-50, 60)
    farm.time_s += 3600
    farm.crash()
    figures = iter([100.0, 90.0] * 180)
    farm.gauge = lambda: next(figures)
    await farm.run(-50, 3600)
    assert farm.least_kwh >= SITE.backup_kwh


@pytest.mark.parametrize(
    "reserve_kwh", [40, pytest.param(0, marks=still_open("a battery that charged by itself shows the same"))]
)
async def test_a_figure_that_rises_while_the_controller_is_off_and_then_follows_keeps_the_backup(
    tmp_path, reserve_kwh
):
    farm = Farm(tmp_path, 60.0, reserve_kwh=reserve_kwh)
    await farm.run(-50, 60)
    farm.time_s += 3600
    farm.crash()
    farm.gauge = lambda: farm.stored_kwh + 40
    await farm.run(-50, 3600)
    assert farm.least_kwh >= SITE.backup_kwh


@pytest.mark.parametrize("figures", [1, 2, 7])
@pytest.mark.parametrize("stored_kwh", [48.0, 55.0, 70.0, 200.0])
@pytest.mark.parametrize("error_kwh", [0, 60])
async def test_a_gauge_that_is_dead_from_the_start_keeps_the_backup(tmp_path, stored_kwh, figures, error_kwh):
    farm = Farm(tmp_path, stored_kwh)
    farm.gauge = lambda: stored_kwh + error_kwh - farm.time_s / TURN_S % figures / 100
    await farm.run(-50, 4 * 3600)
    assert farm.least_kwh >= SITE.backup_kwh and "its charge is stuck" in farm.guard.trouble


async def test_a_sound_battery_discharges_whatever_count_an_earlier_release_left(tmp_path, monkeypatch):
    monkeypatch.setattr(rig, "SITE", SITE)
    farm = rig.Rig(tmp_path)
    farm.stored_kwh, farm.has_reserve, farm.passed = 200.0, False, Pass("", 0.2)
    farm.logbook.path.with_name("discharge-lease").write_text("[200.0, 20.0, 40.0]")
    await farm.boot()
    await farm.run(30, load_kw=120)
    assert farm.battery_kw < -40
