"""Curious replicas learn no more of a farm from the live sum than from a feeder meter alone (P5).

A small version of `benchmarks/privacy --only live`. Each attack must also succeed without its defence.
"""

from functools import cache

import numpy as np
import pytest

from lowmere.lab.fleet.synthetic import generate
from tests.secagg.live_attacks import LiveView, with_a_farm_often_away

pytestmark = pytest.mark.slow

FLEET = generate(24, days=7 + 12)
LUCK = 0.05  # by which two fits of the same clues differ, in the mean over the farms


@cache
def studied(noise_kw=None):
    return with_a_farm_often_away(FLEET, noise_kw)


@pytest.mark.parametrize("carries", [True, False])
def test_the_live_sum_shows_no_more_of_a_farm_than_a_meter_only_if_late_farms_are_carried(carries):
    seen, *_ = studied()
    assert np.abs(seen.battery_kw).mean() > 3, "batteries must be running"
    found = np.array([LiveView(FLEET, seen, seed, carries=carries).compare(range(24)) for seed in (0, 1)])
    by_meter, by_sum = found.mean((0, 1))
    assert (by_sum <= by_meter + LUCK).all() == carries, (by_meter, by_sum)


def test_the_largest_farms_steps_are_harder_to_date_than_on_a_meter():
    seen, largest, _ = studied()
    view = LiveView(FLEET, seen)
    assert view.steps_dated(view.sum_kw, largest) < view.steps_dated(view.meter_kw, largest)


@pytest.mark.parametrize("noise_kw", [None, 0.0])
def test_later_hourly_sums_less_the_live_sum_show_a_farm_that_was_away_only_with_no_noise(noise_kw):
    seen, largest, cut_off = studied(noise_kw)
    explained = LiveView(FLEET, seen, cut_off=cut_off).read_from_later_sums(largest)
    assert (explained < 0.25) == (noise_kw is None), explained
