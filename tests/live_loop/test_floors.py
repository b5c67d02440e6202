"""With no meter, a sum over the cap is an overload unless last week shows that it is only the floors."""

import numpy as np
import pytest

from lowmere.core.live.constraint_log import overload_alarm
from tests.live_loop.feeder_model import CAP_KW, FIRST, FeederModel
from tests.open_bugs import still_open


def beside_a_large_farm(others_kw, large_farms_kw, has_hourly_sum=True):
    """A feeder that drew this much all last week. The large farm reports 275 kW or more."""
    feeder = FeederModel(0.0, 0.0, meters=())
    feeder.import_kw[0] = 400.0
    under(feeder, others_kw, large_farms_kw)
    feeder._usual_kw = feeder.load_kw.copy()
    feeder.worst_day_kw = others_kw + large_farms_kw if has_hourly_sum else None
    feeder.change_owner().run(60)
    return feeder


def under(feeder, others_kw, large_farms_kw):
    feeder.load_kw[:], feeder.load_kw[0] = others_kw / 19, large_farms_kw


def alarms(feeder, seconds):
    """Whether the alarm for an overload is on, after each 10 s."""
    return [
        bool(overload_alarm(feeder.status.constraints[0])) for _ in map(feeder.run, [10] * (seconds // 10))
    ]


@pytest.mark.parametrize("has_hourly_sum", [True, False])
@pytest.mark.parametrize("large_farms_kw", [0.0, 100.0, 370.0])
@pytest.mark.parametrize("today", [0.9, 1.0, 1.05])
def test_an_ordinary_day_beside_a_farm_under_its_floor_has_no_alarm_or_discharge(
    today, large_farms_kw, has_hourly_sum
):
    feeder = beside_a_large_farm(880 - large_farms_kw, large_farms_kw, has_hourly_sum)
    feeder.load_kw *= today
    assert not any(alarms(feeder, 900) + alarms(feeder.change_owner(), 900))
    assert min(feeder.charged_kw) == 0 and not feeder.live.measured(FIRST + 2).alarms


@pytest.mark.parametrize("has_hourly_sum", [True, False])
@pytest.mark.parametrize(
    "last_week_kw", [(500.0, 25.0), (700.0, 0.0), (600.0, 300.0), (800.0, 370.0)], ids=str
)
def test_an_overload_within_the_floor_is_told_for_as_long_as_it_lasts_and_gets_discharge(
    last_week_kw, has_hourly_sum
):
    feeder = beside_a_large_farm(*last_week_kw, has_hourly_sum)
    under(feeder, 800.0, 370.0)
    feeder.is_stalled[:] = True
    assert all(alarms(feeder, 900)[8:] + alarms(feeder.change_owner(), 840)[1:])
    feeder.is_stalled[:] = False
    assert feeder.run(900)[120:].mean() < 1.06 and np.mean(feeder.charged_kw[-700:]) < -100


def test_a_farm_that_was_busy_on_one_day_of_overload_does_not_excuse_the_next():
    feeder = beside_a_large_farm(800.0, 370.0 / 7)
    feeder.worst_day_kw = 1170.0
    feeder.decide()
    bounds = feeder.live.constraints[0].sums.bounds
    bounds.highest_kw[0], feeder.is_stalled[:] = 370.0, True
    under(feeder, 800.0, 370.0)
    assert alarms(feeder, 90)[-1]


@pytest.mark.parametrize("load", [1.04, 1.14])
def test_an_overload_beside_a_farm_that_is_idle_as_usual_gets_just_the_discharge_that_it_needs(load):
    feeder = beside_a_large_farm(930.0, 0.0)
    under(feeder, load * CAP_KW, 0.0)
    feeder.is_stalled[:] = True
    assert alarms(feeder, 90)[-1]
    feeder.is_stalled[:] = False
    assert feeder.run(1650)[-900:].mean() == pytest.approx(0.985, abs=0.012)


@pytest.mark.parametrize("large_farms_kw", [100.0, 275.0])
def test_an_overload_whose_sum_is_as_on_an_ordinary_day_stops_charging_and_is_never_under(large_farms_kw):
    """The farm has started up within its floor, which no sum shows."""
    feeder = beside_a_large_farm(930.0, 0.0)
    under(feeder, 930.0, large_farms_kw)
    feeder.run(1750)
    (status,) = feeder.status.constraints
    assert status.verdict == feeder.live.intervals[FIRST + 1].verdict == "may_be_over"
    assert max(feeder.charged_kw[900:]) <= 0 and "a large farm may draw less" in status.doubt


@pytest.mark.parametrize("large_farms_kw", [0.0, 100.0, 200.0, 300.0, 370.0])
@pytest.mark.parametrize("load", [1.04, 1.14])
def test_a_new_overload_stops_charging_and_is_never_under_whatever_the_large_farm_draws(load, large_farms_kw):
    feeder = beside_a_large_farm(475.0, 25.0)
    under(feeder, load * CAP_KW - large_farms_kw, large_farms_kw)
    feeder.is_stalled[:] = True
    assert alarms(feeder, 90)[-1] and feeder.status.constraints[0].verdict == "may_be_over"
    feeder.is_stalled[:] = False
    feeder.run(840)
    feeder.change_owner().run(830)
    assert feeder.live.intervals[FIRST + 1].verdict == "may_be_over" and max(feeder.charged_kw[900:]) <= 0
    # Discharge brings the sum to its aim, so it is too deep by no more than the floor adds to the sum.
    lift_kw = max(feeder.live.ranges.low_kw[0] - large_farms_kw, 0.0)
    assert 0.97 * CAP_KW - lift_kw - 55 < np.mean(feeder.draws_kw[900:1800]) < CAP_KW


@still_open("until the next hourly sum, that farm may as well have started up, and overloaded the feeder")
def test_a_busier_day_at_80_percent_of_the_cap_beside_an_idle_large_farm_has_no_alarm_or_discharge():
    feeder = beside_a_large_farm(700.0, 0.0)
    under(feeder, 800.0, 0.0)
    assert not any(alarms(feeder, 600)) and min(feeder.charged_kw) == 0


def after_an_hourly_sum(feeder):
    """The sum has the true demand, and is taken as the next quarter-hour begins."""
    feeder.run(900 - int(feeder.now_s % 900))
    feeder.latest_kw = feeder.load_kw.sum()
    feeder.decide()
    feeder.run(30)
    return feeder


@pytest.mark.parametrize("days_kw", [(750, 800), range(750, 960, 50)], ids=str)
def test_a_day_that_grows_busier_beside_an_idle_large_farm_has_no_alarm_or_discharge(days_kw):
    feeder = beside_a_large_farm(700.0, 0.0)
    for others_kw in days_kw:
        under(feeder, others_kw, 0.0)
        assert not any(alarms(feeder, 600))
        after_an_hourly_sum(feeder).change_owner()
    assert min(feeder.charged_kw) == 0 and not feeder.live.measured(int(feeder.now_s // 900)).alarms


def test_the_next_hourly_sum_ends_the_discharge_for_a_step_that_was_no_overload():
    feeder = beside_a_large_farm(700.0, 0.0)
    under(feeder, 820.0, 0.0)
    assert feeder.run(600)[-1] < 0.8
    after_an_hourly_sum(feeder).run(120)
    assert not any(alarms(feeder, 1500)) and min(feeder.charged_kw[-1500:]) == 0


@pytest.mark.parametrize("today_kw", [(750.0, 370.0), (1040.0, 0.0)], ids=str)
def test_a_busier_hour_excuses_no_sum_that_is_over_a_tenth_higher(today_kw):
    feeder = beside_a_large_farm(700.0, 0.0)
    under(feeder, 750.0, 0.0)
    under(after_an_hourly_sum(feeder), *today_kw)
    feeder.is_stalled[:] = True
    assert alarms(feeder, 90)[-1]


def test_charging_in_the_last_hour_does_not_pass_for_a_floor():
    feeder = beside_a_large_farm(500.0, 0.0)
    feeder.decide(award_kw=500.0)
    assert feeder.run(600)[-1] > 0.55
    under(after_an_hourly_sum(feeder), 650.0, 380.0)
    feeder.is_stalled[:] = True
    assert alarms(feeder, 90)[-1]


@pytest.mark.parametrize("large_farms_kw", [100.0, 275.0])
def test_the_next_hourly_sum_tells_of_a_large_farm_that_has_started_within_its_floor(large_farms_kw):
    feeder = beside_a_large_farm(930.0, 0.0)
    under(feeder, 930.0, large_farms_kw)
    feeder.is_stalled[:] = True
    assert all(alarms(after_an_hourly_sum(feeder), 900)[5:] + alarms(feeder.change_owner(), 840)[1:])
    feeder.is_stalled[:] = False
    assert feeder.run(1830)[-900:].mean() < 1.01
