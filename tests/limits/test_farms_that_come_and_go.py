"""What the check keeps of absent farms must not grow while some leave and others come back."""

import numpy as np

from lowmere.core.grid.site import DAY
from tests.limits.test_known_loads import (
    CAP_KW,
    COLUMNS,
    FARMS,
    HAS_BATTERY,
    NOW,
    WEEKLY,
    Night,
    since,
    usual_kw,
)


def test_the_rest_still_charge_when_a_few_farms_leave_in_every_round_and_half_come_back():
    rng, is_away, away = np.random.default_rng(0), np.zeros(FARMS, bool), []
    for _ in range(12):
        away.append(np.flatnonzero(is_away))
        is_away = np.where(is_away, rng.random(FARMS) > 0.5, rng.random(FARMS) < 0.03)
    night = Night(usual_kw(), ends=NOW + 4 * np.arange(-11, 1), away=away)
    night.assert_safe_and_charging()
    assert night.draw_kw().min() > 0.7 * CAP_KW


def test_the_rest_still_charge_when_one_farm_joins_in_every_round_and_six_miss_it():
    away = [[*range(FARMS - 11 + count, FARMS), *range(6 * count, 6 * count + 6)] for count in range(12)]
    Night(usual_kw(spread=0.3), ends=NOW + 4 * np.arange(-11, 1), away=away).assert_safe_and_charging()


def test_the_rest_still_charge_when_one_farm_joins_in_every_round_and_another_is_cut_off_for_good():
    away = [[*range(FARMS - 11 + count, FARMS), *range(count)] for count in range(12)]
    Night(usual_kw(spread=0.3), ends=NOW + 4 * np.arange(-11, 1), away=away).assert_safe_and_charging()


def test_spikes_that_others_return_hid_are_still_kept_when_one_of_their_group_is_back():
    demand_kw = (usual_kw(6) + 120 * WEEKLY * (COLUMNS % DAY < 10)) * np.where(since(0), 1.28, 1)
    others, spiky = np.flatnonzero(HAS_BATTERY)[:150], np.flatnonzero(~HAS_BATTERY)
    assert Night(demand_kw, away=((), others, spiky, spiky[1:])).draw_kw().max() <= CAP_KW


def peak_with_spikes_kw(spike_kw, away):
    """Sites with no battery have a weekly spike, which comes tonight with the design event's rise."""
    demand_kw = (usual_kw(6) + spike_kw * WEEKLY * (COLUMNS % DAY < 10)) * np.where(since(0), 1.28, 1)
    return Night(demand_kw, away=[np.concatenate(each) for each in away]).draw_kw().max()


def test_spikes_that_hid_others_and_were_then_hidden_themselves_are_kept_as_well():
    first, second, third = np.array_split(np.flatnonzero(~HAS_BATTERY), 3)
    away = (second, third), (first, third), (first, second), (first, second)
    assert peak_with_spikes_kw(120, away) <= CAP_KW


def test_spikes_that_were_hidden_in_two_rounds_at_farms_of_one_sum_are_both_kept():
    first, second, third, fourth = np.array_split(np.flatnonzero(~HAS_BATTERY), 4)
    away = (third, fourth), (first, fourth), (first, second), (first, second)
    assert peak_with_spikes_kw(120, away) <= CAP_KW


def test_spikes_that_others_like_them_hid_are_still_kept_when_one_of_their_group_is_back():
    first, second = np.array_split(np.flatnonzero(~HAS_BATTERY), 2)
    assert peak_with_spikes_kw(120, [[second], [first], [first[1:]], [first[1:]]]) <= CAP_KW
