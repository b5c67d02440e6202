"""One farm under an export cap: its lease, its battery and the limit on its solar."""

import math

import numpy as np
import pytest

from lowmere.core.control.grant import NO_SIGNAL, HeardSignal
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import Bounds, StepInputs, turn
from lowmere.core.control.tracking import new_states

DEMAND_KW, SUN_KW, SHARE_KW = 10.0, 110.0, 20.0


class SunnyFarm:
    """Its plan wants no charging. Its battery and inverter obey by the next sample, 2 s later."""

    def __init__(self, battery_kw=0.0, share_kw=SHARE_KW):
        bounds = Bounds(0.0, 50.0, export_share_kw=share_kw, export_kw=200.0)
        self.inputs = StepInputs(Targets(), bounds, BatteryParams(400.0, battery_kw, 1.0, 0.0))
        self.state, self.signal, self.now_s = new_states(1)[0], NO_SIGNAL, 900.0
        self.battery_kw, self.solar_kw, self.is_stalled = 0.0, SUN_KW, False

    @property
    def export_kw(self):
        return self.solar_kw - DEMAND_KW - self.battery_kw

    def run(self, seconds, **signal):
        for _ in range(seconds // 2):
            if signal and self.now_s % 10 == 0:
                self.signal = HeardSignal(self.now_s, increment=1.0, response_s=5.0)._replace(**signal)
            self.sample(-self.export_kw + 1e-9 * self.now_s)
            self.battery_kw = 0.0 if self.is_stalled else float(self.state["setpoint_kw"])
            self.solar_kw = min(SUN_KW, float(self.state["solar_limit_kw"]))
            self.now_s += 2
        return pytest.approx((self.export_kw, self.battery_kw), abs=0.01)

    def sample(self, grid_kw):
        figures, ratings = (
            (grid_kw, self.solar_kw, self.battery_kw, 100.0),
            SiteRatings(self.inputs.battery.kw, 50.0, 200.0),
        )
        turn(self.state, (self.now_s, self.now_s), figures, ratings, self.inputs, self.signal)


def test_with_no_export_cap_solar_is_never_limited():
    farm = SunnyFarm(50.0, share_kw=math.inf)
    assert farm.run(20, export_cut=1.0) == (100, 0) and farm.state["solar_limit_kw"] == math.inf


def test_a_lease_is_zero_at_boot_rises_by_increments_and_lapses_to_the_share():
    farm = SunnyFarm()
    assert farm.run(20) == (SHARE_KW, 0)
    assert farm.run(20, export_cut=0.0, export_increment=0.1) == (SHARE_KW + 40, 0)
    assert farm.run(20, increment=1.0) == (SHARE_KW, 0)  # These signals say nothing of export.


def test_a_cut_takes_its_part_of_the_measured_export_but_none_of_the_share():
    farm = SunnyFarm()
    farm.run(20, export_cut=0.0, export_increment=1.0)
    assert farm.run(10, export_cut=0.3) == (70, 0)
    assert farm.run(10, export_cut=1.0) == (SHARE_KW, 0)


@pytest.mark.parametrize("share_kw", [0.0, SHARE_KW])
@pytest.mark.parametrize("battery_kw", [50.0, 150.0])
def test_the_battery_takes_all_that_it_can_before_any_solar_is_curtailed(battery_kw, share_kw):
    farm = SunnyFarm(battery_kw, share_kw)
    assert farm.run(120, export_cut=1.0) == (share_kw, min(battery_kw, 100 - share_kw))


def test_a_battery_that_stalls_or_has_no_grant_causes_no_export():
    farm = SunnyFarm(150.0)
    farm.run(60, export_cut=1.0)
    assert farm.run(2, export_cut=1.0, cut=1.0, increment=0.0) == (SHARE_KW, 0)
    farm.run(58, export_cut=1.0)
    farm.is_stalled = True
    assert farm.run(4, export_cut=1.0) == (SHARE_KW, 0)


def test_with_a_sample_that_cannot_be_true_solar_keeps_to_the_share():
    farm = SunnyFarm()
    farm.run(20, export_cut=0.0, export_increment=1.0)
    farm.sample(-9000.0)
    assert farm.state["solar_limit_kw"] == SHARE_KW


def test_a_signal_that_sheds_solar_goes_under_the_share_until_it_lapses():
    farm = SunnyFarm()
    farm.run(20)
    assert farm.run(10, export_cut=1.0, export_shed=0.025) == (15, 0)
    assert farm.run(30, export_cut=0.0, export_increment=1.0) == (15, 0)
    assert farm.run(30) == (SHARE_KW, 0)


def test_a_farm_sheds_all_its_solar_at_most_and_takes_back_no_more_than_its_share():
    farm = SunnyFarm()
    assert farm.run(100, export_cut=1.0, export_shed=1.0) == (-DEMAND_KW, 0)
    assert farm.run(10, export_cut=1.0, export_shed=-0.02) == (4 - DEMAND_KW, 0)
    assert farm.run(20, export_cut=1.0, export_shed=-1.0) == (SHARE_KW, 0)
    assert farm.run(10, export_cut=0.0, export_increment=0.1) == (SHARE_KW + 20, 0)


def test_a_farm_that_sheds_stores_what_it_can_before_it_curtails():
    farm = SunnyFarm(150.0)
    farm.run(60, export_cut=1.0)
    farm.run(10, export_cut=1.0, export_shed=0.2)
    farm.run(60, export_cut=1.0)
    assert farm.export_kw < -19.9 and farm.solar_kw == pytest.approx(SUN_KW)


def test_a_battery_does_not_stand_in_for_the_solar_that_is_shed():
    farm = SunnyFarm(50.0)
    farm.inputs = farm.inputs._replace(
        targets=Targets(keep_kwh=0.0), battery=BatteryParams(100.0, 50.0, 1.0, 0.0)
    )
    farm.run(60, export_cut=1.0, export_shed=0.2)
    farm.run(10, export_cut=1.0, export_shed=-0.02)
    assert farm.run(60, export_cut=1.0, export_shed=0.2) == (-DEMAND_KW, 0)


def test_solar_that_an_import_cap_needs_is_exported_only_with_no_lease():
    farm = SunnyFarm()
    farm.inputs = farm.inputs._replace(bounds=farm.inputs.bounds._replace(needed_export_kw=60.0))
    assert farm.run(20, export_cut=1.0) == (SHARE_KW, 0)
    assert farm.run(30) == (60, 0)


def quarter_hour(demand_kw, sun_kw, share_kw, late_s=(0, 0, 0), battery_kw=0.0, limit_kw=math.inf):
    """By second, the true grid, solar and battery kW. Each figure is so late. The plan covers the load."""
    bounds = Bounds(-math.inf, -math.inf, export_share_kw=share_kw, export_kw=200.0)
    inputs = StepInputs(Targets(keep_kwh=0.0), bounds, BatteryParams(400.0, battery_kw, 1.0, 0.0))
    state, rows, noise = new_states(1)[0], [], np.random.default_rng(0)
    state["solar_limit_kw"] = limit_kw
    for second, (demand, sun, _) in enumerate(np.broadcast(demand_kw, sun_kw, range(900))):
        solar, battery = min(sun, state["solar_limit_kw"]), state["setpoint_kw"]
        rows.append((demand - solar + battery, solar, battery))
        if second % 3 == 0:
            read = (rows[max(second - late, 0)][n] + noise.normal(0, 0.05) for n, late in enumerate(late_s))
            clocks = 900.0 + second, 900.0 + second
            turn(state, clocks, (*read, 400.0), SiteRatings(100.0, 90.0, 200.0), inputs, NO_SIGNAL)
    return np.array(rows).T


LATE_FIGURES = [(0, 0, 0), (0, 5, 0), (0, 29, 0), (5, 0, 0), (10, 0, 0), (0, 0, 10), (4, 17, 8)]


@pytest.mark.parametrize("late_s", LATE_FIGURES)
@pytest.mark.parametrize("demand_kw", [10.0, 60.0])
@pytest.mark.parametrize("limit_kw", [0.0, math.inf])
def test_a_late_figure_leaves_export_steady_at_the_share(late_s, demand_kw, limit_kw):
    grid_kw, _, _ = quarter_hour(demand_kw, 120.0, 29.0, late_s, limit_kw=limit_kw)
    assert -grid_kw.mean() < 1.015 * 29 and -grid_kw[300:] == pytest.approx(29, abs=1)


@pytest.mark.parametrize("falls_s", [6, 15, 30])
def test_with_prompt_figures_a_fall_in_load_just_after_a_lower_limit_is_not_exported(falls_s):
    grid_kw, _, _ = quarter_hour(np.where(np.arange(900) < falls_s, 55.0, 25.0), 160.0, 49.0)
    assert -grid_kw[falls_s + 1 :] == pytest.approx(49, abs=0.5)


def test_a_fall_in_load_is_not_exported_while_a_large_battery_with_a_late_figure_climbs():
    test_a_fall_in_load_while_the_battery_climbs_with_no_signal_is_not_exported(100, 100.0, 29.0, 2)


@pytest.mark.parametrize("falls_s", [60, 120, 240])
def test_a_fall_in_load_while_the_battery_climbs_with_no_signal_is_not_exported(
    falls_s, kw=25.0, share_kw=49.0, late=0
):
    bounds = Bounds(50.0, 70.0, export_share_kw=share_kw, export_kw=160.0)
    inputs = StepInputs(Targets(), bounds, BatteryParams(8 * kw, kw, 1.0, 0.0))
    state, solar_kw, battery_kw = new_states(1)[0], 160.0, 0.0
    shown_kw = [0.0] * late  # The battery's figure is so many samples late.
    for now_s in np.arange(900.0, 1190.0, 3.0):
        shown_kw.append(battery_kw)
        demand_kw = 55.0 if now_s < 900 + falls_s else 25.0
        figures = demand_kw - solar_kw + battery_kw + 1e-6 * now_s, solar_kw, shown_kw.pop(0), 60.0
        turn(state, (now_s, now_s), figures, SiteRatings(kw, 110.0, 160.0), inputs, NO_SIGNAL)
        solar_kw, battery_kw = float(state["solar_limit_kw"]), float(state["setpoint_kw"])
        assert solar_kw - demand_kw - battery_kw < share_kw + 0.01
    assert 0.8 * kw < battery_kw < kw and solar_kw - demand_kw - battery_kw > share_kw - 0.02 * kw


def test_a_fall_in_load_in_the_very_sample_of_a_lower_limit_is_not_taken_for_a_late_meter():
    grid_kw, _, _ = quarter_hour(np.repeat([100.0, 85.0, 55.0, 25.0], [60, 60, 3, 777]), 180.0, 49.0)
    assert -grid_kw[124:] == pytest.approx(49, abs=0.5)


@pytest.mark.parametrize("seed", range(30))
def test_mean_export_keeps_to_the_share_through_clouds_switched_loads_and_late_figures(seed):
    rng = np.random.default_rng(seed)
    demand_kw, sun_kw = (rng.uniform(5, kw, 900).repeat(rng.integers(20, 200))[:900] for kw in (60, 200))
    grid_kw, _, _ = quarter_hour(demand_kw, sun_kw, 29.0, rng.integers(0, [11, 30, 11]))
    assert -grid_kw.mean() < 29 / 0.98


@pytest.mark.parametrize("late_s", LATE_FIGURES)
def test_a_battery_that_covers_the_load_gives_way_to_the_sun_on_a_share_of_nothing(late_s):
    grid_kw, solar_kw, battery_kw = quarter_hour(80.0, 120.0, 0.0, late_s, battery_kw=100.0, limit_kw=0.0)
    assert battery_kw.min() < -70, "it began by covering the load"
    assert solar_kw[120:].min() > 75 and -grid_kw.mean() < 2


def test_a_battery_whose_figure_is_late_stores_the_surplus_without_swinging():
    bounds = Bounds(0.0, 0.0, export_share_kw=29.0, export_kw=120.0)
    inputs = StepInputs(Targets(), bounds, BatteryParams(400.0, 100.0, 1.0, 0.0))
    state, rows, noise = new_states(1)[0], [], np.random.default_rng(0)
    battery_kw = heard_kw = 0.0
    for second in range(900):
        battery_kw, heard_kw = battery_kw + np.clip(heard_kw - battery_kw, -50, 50), state["setpoint_kw"]
        solar_kw = min(120.0, state["solar_limit_kw"])
        rows.append((DEMAND_KW - solar_kw + battery_kw, solar_kw, battery_kw))
        if second % 3 == 0:
            read = np.add([*rows[-1][:2], rows[max(second - 8, 0)][2]], noise.normal(0, 0.2, 3))
            signal = HeardSignal(900.0 + second // 10 * 10, increment=1.0, response_s=5.0, export_cut=1.0)
            turn(
                state, (900.0 + second,) * 2, (*read, 100.0), SiteRatings(100.0, 90.0, 200.0), inputs, signal
            )
    export_kw = -np.array(rows)[200:, 0]
    assert -2 < export_kw.min() <= export_kw.max() < 31


def draws_kw(farm, seconds, **signal):
    """After each turn, the draw that its two commands give together, and the battery's part of that."""
    for _ in range(seconds // 2):
        farm.run(2, **signal)
        yield -farm.export_kw, farm.battery_kw


@pytest.mark.parametrize("award_kw", [0.0, 8.0])
@pytest.mark.parametrize("signal", [{}, {"export_shed": 0.2}])
def test_charging_keeps_to_the_award_under_the_solar_limit_of_the_same_turn(award_kw, signal):
    farm = SunnyFarm(150.0, share_kw=math.inf)
    farm.run(20, export_cut=1.0)
    bounds = farm.inputs.bounds._replace(award_kw=award_kw, export_share_kw=SHARE_KW)
    farm.inputs = farm.inputs._replace(bounds=bounds)
    turns = [*draws_kw(farm, 80, export_cut=1.0), *draws_kw(farm, 40, export_cut=1.0, **signal)]
    assert max(draw_kw for draw_kw, battery_kw in turns if battery_kw > 0) <= award_kw + 0.01
    assert max(battery_kw for _, battery_kw in turns) >= 100 - SHARE_KW - 0.01, "it still stores its surplus"


def test_shedding_never_takes_a_farm_past_its_own_limit_on_import():
    farm = SunnyFarm()
    farm.inputs = farm.inputs._replace(bounds=farm.inputs.bounds._replace(import_kw=4.0, site_limit_kw=4.0))
    turns = list(draws_kw(farm, 100, export_cut=1.0, export_shed=1.0))
    assert max(turns)[0] < 4.01 and turns[-1] == pytest.approx((4, 0), abs=0.01)


@pytest.mark.parametrize("signal", [{}, {"export_cut": 1.0}, {"export_cut": 1.0, "export_shed": 1.0}])
def test_no_signal_limits_the_solar_that_an_import_cap_needs(signal):
    farm = SunnyFarm()
    farm.inputs = farm.inputs._replace(bounds=farm.inputs.bounds._replace(needed_solar_kw=70.0))
    assert farm.run(100, **signal) == (70 - DEMAND_KW, 0)
