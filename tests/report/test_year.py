"""A year's saving and the payback, from a run's days."""

import math

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from lowmere.lab.report.year import Estimate, payback_years, yearly


def saving_by_day(*amounts):
    return np.repeat(np.array(amounts) / DAY, DAY)


def test_the_first_day_and_a_last_part_of_one_are_left_out():
    saving = np.append(saving_by_day(900, 1, 2, 6), [-50] * 20)
    assert yearly(saving) == pytest.approx((3 * 365, 365, 6 * 365))
    assert yearly(saving_by_day(900, 1, 2)) is None


def test_a_long_run_takes_its_range_from_weeks():
    assert yearly(saving_by_day(0, *[7, 0, 0, 0, 0, 0, 0] * 3, *[5] * 7)) == pytest.approx((730, 365, 1825))


def test_the_best_year_pays_back_soonest_and_a_loss_never_does():
    assert payback_years(1000, Estimate(100, -5, 200)) == (10, 5, math.inf)
