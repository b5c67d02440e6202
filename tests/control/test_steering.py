import math
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from pytest import approx

from lowmere.core.control.planner import BatteryParams
from lowmere.core.control.step import METER_NOISE, Bounds, bounded_kw
from lowmere.core.control.tracking import STEADY_S, ControlSample, interval_means, new_states, track
from lowmere.core.grid.site import Battery, stored_after
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S

BATTERY = Battery(400.0, 50.0, 0.9, 0.0)
START_S, STEP_S = 900.0 * 10**6, 3


class Aim(NamedTuple):
    """A steady wish for the battery's power, and the bounds on it."""

    battery_kw: float
    ceiling_kw: float
    share_kw: float
    import_kw: float = math.inf
    backup_kwh: float = 0.0


def between(low, high):
    return st.floats(low, high)


def minutes(low_kw, high_kw, changes=15):
    """A load for each sample. It changes by the minute, and after the last change it stays."""
    loads = st.lists(between(low_kw, high_kw), min_size=changes, max_size=changes)
    return loads.map(lambda kw: np.repeat(kw + kw[-1:] * (15 - changes), 20))


def granted_all():
    state = new_states(1)[0]
    state["grant_kw"] = BATTERY.kw
    return state


def play(loads_kw, aim: Aim, stored_kwh: float = 200.0, lag: int = 0):
    """The battery's kW through an interval. Each change of load comes just after a sample.

    The meter is `lag` samples late; or if that is negative, the battery's figure is.
    """
    state, powers_kw, meter_kw = granted_all(), [0.0], [loads_kw[0]]
    bounds = Bounds(*map(float, (aim.ceiling_kw, *aim[1:])))
    battery = BatteryParams(BATTERY.kwh - aim.backup_kwh, BATTERY.kw, BATTERY.efficiency, 0.0)
    for step, load_kw in enumerate(loads_kw):
        grid_kw, figure_kw = meter_kw[np.clip(step - lag, 0, step)], powers_kw[np.clip(step + lag, 0, step)]
        flows_kw = grid_kw - figure_kw, 0.0, figure_kw, powers_kw[-1]
        sample = ControlSample(*map(float, (START_S + step * STEP_S, *flows_kw, stored_kwh)))
        track(state, sample, 0.0)
        powers_kw.append(bounded_kw(state, sample, float(aim.battery_kw), bounds, battery))
        meter_kw.append(load_kw + powers_kw[-1])
        stored_kwh = stored_after(BATTERY, stored_kwh, powers_kw[-1] * STEP_S / 900)
    return np.array(powers_kw[1:])


aims = st.builds(
    Aim,
    between(-99, 99),
    between(0, 150) | st.just(-math.inf),
    between(0, 150) | st.just(math.inf),
    st.just(math.inf),
    st.just(0.0),
)


@settings(deadline=None)
@given(minutes(-80, 200), aims, between(0, 400))
def test_no_command_charges_over_a_bound_or_exports_or_exceeds_the_battery_or_the_aim(loads_kw, aim, kwh):
    powers_kw, seen_kw = play(loads_kw, aim, kwh), np.append(loads_kw[0], loads_kw[:-1])
    draws_kw = seen_kw + powers_kw
    assert (draws_kw[powers_kw > 0] <= min(aim.ceiling_kw, aim.share_kw) + 1e-9).all()
    assert (draws_kw[powers_kw < 0] >= -1e-9).all()
    assert (abs(powers_kw) <= BATTERY.kw).all() and (powers_kw <= max(aim.battery_kw, 0)).all()
    assert -powers_kw.sum() * STEP_S / 3600 <= kwh + powers_kw.clip(0).sum() * STEP_S / 3600 + 1e-9


@settings(deadline=None)
@example(np.repeat([100.0] * 7 + [0] * 6 + [100] * 2, 20), 60, 50)
@example(np.repeat([100.0] * 5 + [9, 0] + [100] * 4 + [0] * 4, 20), 60, 50)
@example(np.repeat([100.0] * 12 + [0] * 3, 20), 80, 50)
@given(minutes(0, 100, changes=14), between(60, 100), between(0, 50))
def test_the_mean_is_under_the_ceiling_wherever_an_idle_battery_would_be(loads_kw, ceiling_kw, wanted_kw):
    """Given a load within the battery's reach of the ceiling, and two minutes to make up for a jump."""
    mean_kw = (loads_kw + play(loads_kw, Aim(wanted_kw, ceiling_kw, math.inf))).mean()
    assert mean_kw <= max(ceiling_kw, loads_kw.mean()) + 0.1


@settings(deadline=None)
@given(minutes(0, 70, changes=14), between(30, 60), between(-50, 50))
def test_in_fallback_the_mean_is_under_the_share(loads_kw, share_kw, wanted_kw):
    assert (loads_kw + play(loads_kw, Aim(wanted_kw, 200, share_kw))).mean() <= share_kw + 0.1


@settings(deadline=None)
@given(between(0, 70), between(0, 70), st.integers(280, 299), between(30, 60), between(0, 50), st.booleans())
def test_a_jump_in_the_last_minute_costs_only_the_time_to_answer_it(
    before_kw, after_kw, step, bound_kw, wanted_kw, fallback
):
    """It is unseen for one sample, and discharge waits until the load has been there for STEADY_S."""
    aim = Aim(wanted_kw, 200, bound_kw) if fallback else Aim(wanted_kw, bound_kw, math.inf)
    loads_kw = np.where(np.arange(300) < step, before_kw, after_kw)
    jump_kw, over_kw = max(after_kw - before_kw, 0), max(after_kw - bound_kw, 0)
    late_kw = (jump_kw * STEP_S + over_kw * STEADY_S) / 900
    most_kw = bound_kw if fallback else max(bound_kw, loads_kw.mean())
    assert (loads_kw + play(loads_kw, aim)).mean() <= most_kw + late_kw + 0.1


@settings(deadline=None)
@example(np.repeat([30.0, 1, 70, 0, 0, 19, 70, 70, 0, 70, 0, 50, 0, 70, 0], 20), 30, 50, False)
@given(minutes(0, 70), between(30, 60), between(0, 50), st.booleans())
def test_so_does_one_that_follows_many_others(loads_kw, bound_kw, wanted_kw, fallback):
    aim = Aim(wanted_kw, 200, bound_kw) if fallback else Aim(wanted_kw, bound_kw, math.inf)
    jump_kw, over_kw = max(loads_kw[-1] - loads_kw[-21], 0), max(loads_kw[-1] - bound_kw, 0)
    late_kw = (jump_kw * STEP_S + over_kw * STEADY_S) / 900
    most_kw = bound_kw if fallback else max(bound_kw, loads_kw.mean())
    assert (loads_kw + play(loads_kw, aim)).mean() <= most_kw + late_kw + 0.1


@settings(deadline=None)
@example(np.repeat([0.0, 87, 75, 100, 100, 85, 100, 85, 100, 74, 0, 100, 0, 0, 0], 20), 62, 50, 2)
@example(np.repeat([54.0, 41, 12, 57, 100, 0, 79, 100, 90, 100, 0, 29, 22, 100, 100], 20), 60, 50, 4)
@given(minutes(0, 100, changes=14), between(60, 100), between(0, 50), st.integers(-4, 4))
def test_a_late_figure_does_not_lift_the_mean_over_the_ceiling(loads_kw, ceiling_kw, wanted_kw, lag):
    mean_kw = (loads_kw + play(loads_kw, Aim(wanted_kw, ceiling_kw, math.inf), lag=lag)).mean()
    assert mean_kw <= max(ceiling_kw, loads_kw.mean()) + 0.1


@settings(deadline=None)
@given(minutes(0, 70, changes=14), between(30, 60), between(-50, 50), st.integers(-4, 4))
def test_nor_in_fallback_over_the_share(loads_kw, share_kw, wanted_kw, lag):
    assert (loads_kw + play(loads_kw, Aim(wanted_kw, 200, share_kw), lag=lag)).mean() <= share_kw + 0.1


@settings(deadline=None)
@given(between(0, 30), between(30, 70), st.integers(-4, 4))
def test_a_figure_that_lags_does_not_make_the_battery_swing(load_kw, ceiling_kw, lag):
    powers_kw = play(np.full(300, load_kw), Aim(50, ceiling_kw, math.inf), lag=lag)
    assert powers_kw == approx(min(ceiling_kw - load_kw, 50), abs=1e-6)


@settings(deadline=None)
@example([20.0, 45, 55] + [55] * 47, 0)  # The second rise looks like the battery's own power, reported late.
@given(st.lists(between(0, 90), min_size=50, max_size=50), st.integers(-4, 4))
def test_whatever_the_meter_shows_over_the_connection_comes_off_the_charging_at_once(loads_kw, lag):
    import_kw = 60.0
    powers_kw = play(loads_kw, Aim(50, import_kw, math.inf, import_kw), lag=lag)
    draws_kw = np.append(loads_kw[0], loads_kw + powers_kw)
    over_kw = draws_kw[(np.arange(50) - max(lag, 0)).clip(0)] - import_kw
    most_kw = np.maximum(np.append(0, powers_kw[:-1]) - over_kw, 0)
    assert (powers_kw <= most_kw + 1e-9)[over_kw > 0].all()


@settings(deadline=None)
@example([50.0] * 6 + [20] * 5 + [55] + [20] * 38, 3)  # The command rises before the excess is shown.
@given(st.lists(between(0, 90), min_size=50, max_size=50), st.integers(1, 4))
def test_an_excess_that_a_late_meter_shows_comes_off_the_power_that_caused_it(loads_kw, lag):
    powers_kw = play(loads_kw, Aim(50, 1000, math.inf, 60), lag=lag)
    shown = (np.arange(50) - lag).clip(0)
    over_kw = np.append(loads_kw[0], loads_kw + powers_kw)[shown] - 60
    most_kw = np.maximum(np.append(0, powers_kw)[shown] - over_kw, 0)
    assert (powers_kw <= most_kw + 1e-9)[over_kw > METER_NOISE * 60 + 1e-9].all()


@pytest.mark.parametrize("lag", range(-4, 5))
def test_after_backing_off_from_the_connection_it_settles_there(lag):
    loads_kw = np.repeat([20.0, 45], 150)
    draws_kw = loads_kw + play(loads_kw, Aim(50, 1000, math.inf, 60), lag=lag)
    assert draws_kw[151 + max(lag, 0) :].max() <= 60 + 1e-9
    assert draws_kw[170:] == approx(60)


@settings(deadline=None)
@given(minutes(0, 200), aims, between(0, 120))
def test_no_command_would_spend_the_backup_even_if_it_were_the_last(loads_kw, aim, kwh):
    for power_kw in play(loads_kw, aim._replace(backup_kwh=100), kwh):
        assert power_kw >= 0 or stored_after(BATTERY, kwh, power_kw * COMMAND_TIMEOUT_S / 900) >= 100 - 1e-9
        kwh = stored_after(BATTERY, kwh, power_kw * STEP_S / 900)


def test_a_sample_is_split_at_the_end_of_an_interval_and_a_long_gap_counts_for_nothing():
    state = new_states(1)[0]
    for into_s, demand_kw, saving_per_h in (
        (-100, 99.0, 0.0),
        (-12, 99.0, 0.0),
        (-2, 10.0, 0.0),
        (3, 40.0, 3600.0),
    ):
        track(state, ControlSample(START_S + into_s, demand_kw, 0.0, 0.0, 0.0, 0.0), saving_per_h)
    ended, begun = interval_means(state)
    assert (ended.covered_s, ended.mean.demand_kw, ended.saving) == approx((12, 15, 2))
    assert (begun.covered_s, begun.mean.demand_kw, begun.saving) == approx((3, 40, 3))


@pytest.mark.parametrize(
    ("stored_kwh", "mean_kw"), [(200.0, -BATTERY.kw), (10.0, -10 * BATTERY.efficiency * 4)]
)
def test_in_fallback_a_load_far_over_the_share_gets_all_that_the_battery_has_from_its_first_sample(
    stored_kwh, mean_kw
):
    state, powers_kw = new_states(1)[0], [0.0]
    bounds, battery = Bounds(-math.inf, -math.inf, 30.0), BatteryParams(400.0, 50.0, BATTERY.efficiency, 0.0)
    for into_s in range(-30, 900, 5):
        load_kw = 10.0 if into_s < 0 else 100.0
        sample = ControlSample(START_S + into_s, load_kw, 0.0, powers_kw[-1], powers_kw[-1], stored_kwh)
        track(state, sample, 0.0)
        powers_kw.append(bounded_kw(state, sample, 0.0, bounds, battery))
        stored_kwh = stored_after(BATTERY, stored_kwh, powers_kw[-1] * 5 / 900)
    assert np.mean(powers_kw[-180:]) == approx(mean_kw, abs=0.001)


@pytest.mark.parametrize("lag", [0, 2])
def test_in_fallback_short_spikes_are_not_answered_with_exports_while_the_share_has_room(lag):
    loads_kw = np.where((np.arange(300) >= 100) & (np.arange(300) % 20 < 2), 90.0, 15.0)
    draws_kw = loads_kw + play(loads_kw, Aim(0, -math.inf, 30), lag=lag)
    assert draws_kw.min() >= 0 and draws_kw.mean() <= 30


@pytest.mark.parametrize("lag", [0, 1, 2])
def test_behind_a_late_meter_charging_passes_the_connection_only_until_the_meter_shows_that(lag):
    """The stated limit: the seconds that a device takes."""
    loads_kw = np.repeat([10.0, 50], 20)
    draws_kw = loads_kw + play(loads_kw, Aim(50, 1000, math.inf, 60), lag=lag)
    assert draws_kw[:20].max() <= 61 and draws_kw[21 + lag :].max() <= 61


def test_a_jump_in_the_last_minute_is_answered_with_all_that_the_battery_can_give_back():
    """The stated limit: a surge so large and so late that no time is left to give the charging back."""
    loads_kw = np.repeat([0.0, 400], [280, 20])
    powers_kw = play(loads_kw, Aim(50, 50, math.inf))
    assert (loads_kw + powers_kw)[:280].mean() <= 50 and powers_kw[281:].max() <= 0
    assert powers_kw[286:] == approx(-BATTERY.kw), "once the load has lasted"


@pytest.mark.parametrize("seed", range(20))
def test_a_restart_under_a_running_battery_never_discharges_more_than_the_load_just_read(seed):
    """It has yet to see its meter keep up, so it could put a fall in load down to the battery's last step."""
    loads_kw = np.append([45.0, 30.0], 15 + np.random.default_rng(seed).uniform(-0.05, 0.05, 60))
    state, power_kw = new_states(1)[0], -50.0
    bounds, battery = Bounds(-math.inf, -math.inf, 0.0), BatteryParams(400.0, 50.0, BATTERY.efficiency, 0.0)
    for step, load_kw in enumerate(loads_kw):
        sample = ControlSample(*map(float, (START_S + 3 * step, load_kw, 0.0, power_kw, power_kw, 400.0)))
        track(state, sample, 0.0)
        power_kw = bounded_kw(state, sample, 0.0, bounds, battery)
        assert -load_kw - 1e-9 <= power_kw < 0.1 - load_kw


@pytest.mark.parametrize("rise_kw", [0.03, 5.0, 30.0])
def test_load_that_rises_before_a_slow_batterys_first_move_comes_off_its_setpoint(rise_kw):
    state, setpoint_kw = granted_all(), 0.0
    bounds = Bounds(1000.0, 1000.0, math.inf, 60.0)
    battery = BatteryParams(400.0, 50.0, BATTERY.efficiency, 0.0)
    for step, load_kw in enumerate([20.0, 20.0, 20.0 + rise_kw]):
        sample = ControlSample(START_S + 3.0 * step, load_kw, 0.0, 0.0, setpoint_kw, 100.0)
        track(state, sample, 0.0)
        setpoint_kw = bounded_kw(state, sample, 50.0, bounds, battery)
        assert load_kw + setpoint_kw == approx(60)
