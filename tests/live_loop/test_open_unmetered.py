"""What a feeder with no meters still misses, or loses."""

import numpy as np
import pytest

from tests.live_loop.test_farms_sum import unmetered
from tests.live_loop.test_floors import alarms, beside_a_large_farm, under
from tests.open_bugs import still_open

pytestmark = pytest.mark.slow


@still_open("no live sum shows that a large farm has started up within its floor, and the hourly one is late")
def test_an_overload_by_a_large_farm_that_was_idle_all_week_raises_the_alarm():
    feeder = beside_a_large_farm(930.0, 0.0)
    under(feeder, 930.0, 275.0)
    assert any(alarms(feeder, 900))


@still_open("a gap in the live sum counts at its worst for the rest of its quarter-hour")
def test_charging_is_back_to_usual_two_minutes_after_a_minute_with_no_owner():
    usual, interrupted = unmetered(1800), unmetered(1000)
    interrupted.has_owner = False
    interrupted.run(60)
    interrupted.change_owner().has_owner = True
    interrupted.run(740)
    charged_kw = [np.mean(each.charged_kw[-620:]) for each in (interrupted, usual)]
    assert charged_kw[0] == pytest.approx(charged_kw[1], rel=0.05)
