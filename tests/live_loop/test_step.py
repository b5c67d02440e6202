"""The control step under a live signal."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pytest import approx

from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import NO_SIGNAL, Bounds, StepInputs, step
from lowmere.core.control.tracking import ControlSample, new_states
from lowmere.lab.plant.site import run_battery

BATTERY = BatteryParams(400.0, 100.0, 0.95, 0.0)
HUNGRY, IDLE = Targets(math.inf, 400.0, 400.0), Targets()
LOAD_KW, FIRM_KW, BOLD_KW = 40.0, 60.0, 100.0
BOUNDS = Bounds(FIRM_KW, BOLD_KW)


def play(levels, targets=HUNGRY, bounds=BOUNDS, stored_kwh=50.0):
    """The battery's kW at each 5 s step from the start of an interval."""
    state, powers_kw = new_states(1)[0], [0.0]
    for index, level in enumerate(levels):
        sample = ControlSample(9e8 + 5.0 * index, LOAD_KW, 0.0, powers_kw[-1], powers_kw[-1], stored_kwh)
        powers_kw.append(step(state, sample, StepInputs(targets, bounds, BATTERY), float(level)))
        _, stored_kwh = run_battery(powers_kw[-1], LOAD_KW, stored_kwh, 400.0, 0.95, 5)
    return np.array(powers_kw[1:])


@pytest.mark.parametrize(
    ("level", "kw"), [(NO_SIGNAL, 20), (1, 60), (0.25, 15), (0, 0), (-0.5, -20), (-1, -40)]
)
def test_the_level_scales_bold_charging_or_asks_for_discharge(level, kw):
    assert play([level] * 20) == approx(kw)


def test_a_signal_never_asks_for_charging_that_the_plan_does_not_want():
    assert play([1] * 20, IDLE) == approx(0)


def test_discharge_for_the_feeder_spares_the_backup():
    assert play([-1] * 20, bounds=BOUNDS._replace(backup_kwh=50.0)) == approx(0)


@settings(deadline=None)
@given(st.lists(st.floats(-1, 1) | st.just(NO_SIGNAL), min_size=180, max_size=180))
def test_nothing_is_released_beyond_bold_nor_beyond_firm_without_a_signal(levels):
    draws_kw = LOAD_KW + play(levels)
    assert draws_kw.max() <= BOLD_KW + 1e-9
    assert (draws_kw[np.isnan(levels)] <= FIRM_KW + 1e-9).all()


@pytest.mark.parametrize("firm_kw", [FIRM_KW, -math.inf])
def test_when_the_signal_lapses_the_interval_ends_at_the_firm_limit(firm_kw):
    powers_kw = play([1] * 60 + [NO_SIGNAL] * 120, bounds=Bounds(firm_kw, BOLD_KW))
    assert LOAD_KW + powers_kw.mean() == approx(max(firm_kw, LOAD_KW), abs=0.1)
