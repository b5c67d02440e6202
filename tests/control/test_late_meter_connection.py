"""A meter that becomes late must not make the battery's own rise pass for room on the connection."""

import numpy as np
import pytest
from pytest import approx

from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import WATT_KW, Bounds, StepInputs, step
from lowmere.core.control.tracking import ControlSample, new_states

LOAD_KW, IMPORT_KW, LATE_S = 27.0, 90.0, 8


def battery_kw(now_s):
    return -13.5 if now_s < 30 else 51.5 if now_s < 35 else IMPORT_KW - LOAD_KW


def test_two_rises_in_a_row_behind_a_meter_that_has_become_late_keep_the_connection():
    state = new_states(1)[0]
    state["meter_sync_score"], state["grant_kw"] = 63.0, 65.0  # It has been prompt so far.
    bounds, battery = Bounds(200.0, 200.0, import_kw=IMPORT_KW), BatteryParams(900.0, 65.0, 0.95, 0.0)
    inputs, told_kw = StepInputs(Targets(from_grid_kwh=900.0), bounds, battery), []
    for now_s in (*range(15, 43, 3), 42.1):
        shown_kw = LOAD_KW + battery_kw(now_s - LATE_S) - battery_kw(now_s)
        sample = ControlSample(float(now_s), shown_kw, 0.0, battery_kw(now_s), battery_kw(now_s + 5), 100.0)
        told_kw.append(step(state, sample, inputs))
    assert LOAD_KW + max(told_kw) == approx(IMPORT_KW)


def test_load_that_rises_before_a_slow_battery_has_answered_comes_off_its_command():
    state = new_states(1)[0]
    state["meter_sync_score"], state["grant_kw"] = -63.0, 65.0  # It has been late, but is now prompt.
    bounds, battery = Bounds(200.0, 200.0, import_kw=IMPORT_KW), BatteryParams(900.0, 65.0, 0.95, 0.0)
    inputs = StepInputs(Targets(from_grid_kwh=900.0), bounds, battery)
    for now_s, load_kw, told_kw in (15.0, LOAD_KW, 60.0), (18.0, LOAD_KW, 60.0), (21.0, LOAD_KW + 2, 63.0):
        power_kw = step(state, ControlSample(now_s, load_kw, 0.0, 60.0, told_kw, 100.0), inputs)
    assert load_kw + power_kw <= IMPORT_KW + 0.01


@pytest.mark.parametrize("seed", range(10))
def test_no_charge_passes_the_connection_at_the_load_just_shown_however_late_the_figures_have_been(seed):
    rng, state, told_kw = np.random.default_rng(seed), new_states(1)[0], [0.0] * 10
    bounds, battery = Bounds(200.0, 200.0, import_kw=IMPORT_KW), BatteryParams(900.0, 65.0, 0.95, 0.0)
    inputs, load_kw = StepInputs(Targets(from_grid_kwh=900.0), bounds, battery), LOAD_KW
    for now_s in np.arange(0.0, 600.0, 3.0):
        state["meter_sync_score"], state["grant_kw"] = -63.0, rng.choice((30.0, 65.0), p=(0.05, 0.95))
        load_kw = np.clip(load_kw + rng.normal(0, 2), 15, 60)
        sample = ControlSample(now_s, load_kw, 0.0, told_kw[-1 - seed], told_kw[-1], 100.0)
        told_kw.append(step(state, sample, inputs))
        assert load_kw + told_kw[-1] <= IMPORT_KW + WATT_KW + 1e-9
    assert np.mean(told_kw) > 20
