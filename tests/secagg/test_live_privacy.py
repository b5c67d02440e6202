"""Curious replicas learn no more of a farm from the live sum than from a feeder meter alone (P5).

A small version of `benchmarks/privacy --only live`. tests/limits/test_subtraction.py sets the live sum
against later hourly sums.
"""

import numpy as np
import pytest

from lowmere.lab.fleet.synthetic import generate
from tests.secagg.eavesdrop import eavesdrop_quietly
from tests.secagg.live_attacks import LiveView

pytestmark = pytest.mark.slow

LUCK = 0.05  # by which two fits of the same clues differ, in the mean over the farms
SEEDS = 10  # One seed's figure varies by about LUCK.


def test_the_live_sum_shows_no_more_of_a_farm_than_a_meter_but_would_if_late_farms_were_dropped():
    fleet = generate(24, days=7 + 12)
    seen, largest = eavesdrop_quietly(fleet, 1), int(np.nanmean(fleet.demand_kw, 1).argmax())
    assert np.abs(seen.battery_kw).mean() > 3, "batteries must be running"
    for carries in False, True:
        views = [LiveView(fleet, seen, seed, carries=carries) for seed in range(SEEDS if carries else 2)]
        by_meter, by_sum = np.mean([view.compare(range(24)) for view in views], (0, 1))
        assert (by_sum <= by_meter + LUCK).all() == carries, (by_meter, by_sum)
    for view in views[:2]:
        assert view.steps_dated(view.sum_kw, largest) < view.steps_dated(view.meter_kw, largest)
