"""What the check keeps of farms that leave, if others are first summed in that same round (P3)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.limits.test_known_loads import CAP_KW, COLUMNS, FARMS, HAS_BATTERY, WEEKLY, Night, since, usual_kw


@pytest.mark.parametrize("count", [30, 100, 150])
def test_a_weekly_peak_at_farms_that_were_cut_off_just_as_others_were_first_summed(count):
    newcomers = np.flatnonzero(HAS_BATTERY)[:count]
    night = Night(usual_kw() + 60 * WEEKLY, absent=range(0, FARMS, 5), away=(newcomers, (), (), ()))
    night.assert_safe_and_charging()


def test_spikes_of_over_seven_times_their_peaks_at_farms_that_were_cut_off_just_then():
    demand_kw = (usual_kw(6) + 120 * WEEKLY * (COLUMNS % DAY < 10)) * np.where(since(0), 1.28, 1)
    night = Night(demand_kw, absent=range(0, FARMS, 5), away=(np.flatnonzero(HAS_BATTERY)[:150], (), (), ()))
    night.assert_safe_and_charging()


def test_newcomers_with_such_spikes_of_their_own():
    newcomers, is_on = np.flatnonzero(HAS_BATTERY)[:30], WEEKLY * (COLUMNS % DAY < 10)
    demand_kw = usual_kw(4) + 80 * is_on
    demand_kw[newcomers] += 120 * is_on[0]
    assert Night(demand_kw, absent=range(0, FARMS, 5), away=(newcomers, (), (), ())).draw_kw().max() <= CAP_KW


def taken_by_one_that_leaves_just_then_kw():
    late = np.flatnonzero(HAS_BATTERY)[:100]
    with_newcomers, without = (Night(usual_kw(), absent=[0], away=(each, (), (), ())) for each in (late, ()))
    return without.draw_kw().mean() - with_newcomers.draw_kw().mean()


def test_a_farm_that_leaves_just_then_is_reserved_for_by_what_can_be_hidden_and_not_its_connection():
    assert taken_by_one_that_leaves_just_then_kw() < 300  # of its 900


def test_a_farm_that_leaves_just_then_is_reserved_for_by_its_peaks_and_not_its_connection():
    assert taken_by_one_that_leaves_just_then_kw() < 200
