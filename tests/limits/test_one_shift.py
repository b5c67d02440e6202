"""The design event moves the week's worst day and its mean day by the same shift (RND-10)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.limits.test_known_loads import CAP_KW, COLUMNS, HAS_BATTERY, HOUR, HOURLY, NOW, Night, usual_kw

HOUR_BEFORE, HOUR_AFTER = 1, 3  # the last round's, which is from 02:00


def night_with(daily_hour, weekly_hour, daily_kw=25.0, weekly_kw=30.0):
    """Sites with no battery have a daily load and a weekly one. Tonight one shift brings what it can."""
    hours = COLUMNS % DAY // 4
    added_kw = daily_kw * (hours == daily_hour) + weekly_kw * (hours == weekly_hour) * (COLUMNS < DAY)
    added_kw[NOW - 4 :] = 0
    added_kw[HOUR] = daily_kw + weekly_kw * (daily_hour == weekly_hour)
    demand_kw = usual_kw() + np.outer(~HAS_BATTERY, added_kw)
    demand_kw[:, HOUR] *= 1.28
    return Night(demand_kw, ends=HOURLY - [DAY - 16, DAY - 16, 0, 0])


@pytest.mark.parametrize("hour", [HOUR_BEFORE, HOUR_AFTER], ids=["late", "early"])
@pytest.mark.parametrize(("daily_kw", "weekly_kw"), [(25, 30), (70, 0), (0, 70)])
def test_a_routine_and_a_weekly_peak_that_one_shift_brings_both_fit(hour, daily_kw, weekly_kw):
    assert 0.9 * CAP_KW < night_with(hour, hour, daily_kw, weekly_kw).draw_kw().max() <= CAP_KW


@pytest.mark.parametrize("hours", [(HOUR_BEFORE, HOUR_AFTER), (HOUR_AFTER, HOUR_BEFORE)])
def test_no_room_is_kept_for_one_to_be_late_while_the_other_is_early(hours):
    night = night_with(*hours)
    night.assert_safe_and_charging()
    assert night.draw_kw().max() > 0.9 * CAP_KW
