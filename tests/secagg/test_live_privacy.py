"""Curious replicas learn no more of a farm from the live sum than from a feeder meter alone (P5).

A small version of `benchmarks/privacy --only live`. Each attack must also succeed without its defence.
"""

import numpy as np
import pytest

from lowmere.core.protocol.farm.round import FarmRound
from lowmere.lab.fleet.synthetic import generate
from tests.secagg.live_attacks import LiveView, with_a_farm_often_away

pytestmark = pytest.mark.slow

LUCK = 0.05  # by which two fits of the same clues differ, in the mean over the farms


def test_the_live_sum_shows_no_more_of_a_farm_than_a_meter_but_would_if_late_farms_were_dropped():
    fleet = generate(24, days=7 + 12)
    seen, largest, _ = with_a_farm_often_away(fleet)
    assert np.abs(seen.battery_kw).mean() > 3, "batteries must be running"
    for carries in False, True:
        views = [LiveView(fleet, seen, seed, carries=carries) for seed in (0, 1)]
        by_meter, by_sum = np.mean([view.compare(range(24)) for view in views], (0, 1))
        assert (by_sum <= by_meter + LUCK).all() == carries, (by_meter, by_sum)
    for view in views:
        assert view.steps_dated(view.sum_kw, largest) < view.steps_dated(view.meter_kw, largest)


@pytest.mark.parametrize("hides", [True, False])
def test_even_with_no_noise_later_hourly_sums_show_a_farm_that_was_away_only_if_it_does_not_hide_that(
    hides, monkeypatch
):
    if not hides:
        monkeypatch.setattr(FarmRound, "_absences", lambda self, now: ())
    fleet = generate(12, days=7 + 8)
    seen, largest, cut_off = with_a_farm_often_away(fleet, noise_kw=0.0)
    explained = LiveView(fleet, seen, cut_off=cut_off).read_from_later_sums(largest)
    print(explained)
    assert (explained < 0.25) == hides, explained
