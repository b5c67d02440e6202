"""An overload that the floors of farms' ranges could explain, on a feeder with no meter."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.settings import outlook_at
from tests.live_loop.feeder_model import CAP_KW, FIRST, FeederModel, longest_over_s


def beside_large_farms(count=1, sum_noise=0.005, **options):
    feeder = FeederModel(500.0, 0.0, meters=(), **options)
    feeder.import_kw[:count], feeder.sum_noise = 400.0, sum_noise
    feeder.change_owner().run(300)
    return feeder


def set_load(feeder, load, *large_farms_kw):
    count = len(large_farms_kw)
    feeder.load_kw[:] = (load * CAP_KW - sum(large_farms_kw)) / (20 - count)
    feeder.load_kw[:count] = large_farms_kw


def has_alarm(feeder):
    return bool(overload_alarm(feeder.status.constraints[0]))


@pytest.mark.parametrize("sum_noise", [0.005, 0.015])
@pytest.mark.parametrize("large_farms_kw", [0.0, 100.0, 200.0, 270.0, 370.0])
@pytest.mark.parametrize("load", [1.06, 1.15, 1.4])
def test_a_step_in_load_is_answered_within_60_s_whatever_the_large_farm_draws(
    load, large_farms_kw, sum_noise
):
    feeder = beside_large_farms(sum_noise=sum_noise)
    set_load(feeder, load, large_farms_kw)
    draws = np.r_[feeder.run(1200), feeder.change_owner().run(1200)]
    assert longest_over_s(draws, 1.03) <= 60 and feeder.worst_mean < 1
    assert draws[100:].mean() > 0.72, "an overload is taken to be at most a quarter of the cap larger"


@pytest.mark.parametrize("sum_noise", [0.005, 0.015])
@pytest.mark.parametrize("large_farms_kw", [0.0, 100.0, 200.0, 370.0])
def test_an_overload_that_batteries_do_not_answer_raises_the_alarm_and_is_a_breach(large_farms_kw, sum_noise):
    feeder = beside_large_farms(sum_noise=sum_noise)
    feeder.is_stalled[:] = True
    set_load(feeder, 1.1, large_farms_kw)
    feeder.run(90)
    assert has_alarm(feeder)
    feeder.run(1430)
    assert has_alarm(feeder) and feeder.live.intervals[FIRST + 1].is_breach


@pytest.mark.parametrize("sum_noise", [0.005, 0.015])
@pytest.mark.parametrize("large_farms_kw", [(0.0,), (150.0,), (0.0, 200.0), (100.0, 370.0)], ids=str)
def test_a_lift_gets_no_discharge_and_no_alarm(large_farms_kw, sum_noise):
    feeder = beside_large_farms(len(large_farms_kw), sum_noise)
    set_load(feeder, 0.93, *large_farms_kw)
    assert not any(has_alarm(feeder) for _ in range(180) if feeder.run(10).any())
    assert feeder.levels and min(feeder.charged_kw) >= 0


def test_no_farm_is_asked_while_the_sum_is_under_the_cap():
    feeder = beside_large_farms()
    feeder.run(900)
    assert not feeder.levels and feeder.status.constraints[0].binds


def test_while_the_feeder_is_under_its_cap_a_large_farms_answers_do_not_depend_on_its_draw():
    answers = []
    for large_farms_kw in 10.0, 60.0, 110.0:
        feeder = beside_large_farms()
        feeder.load_kw[:], feeder.load_kw[0] = 850 / 19, large_farms_kw
        feeder.run(300)
        answers.append(set(feeder.levels[3:]))
    assert answers == [{0.0}] * 3


def test_discharge_ends_within_a_quarter_hour_of_an_overload_that_a_lift_outlasts():
    feeder = beside_large_farms()
    set_load(feeder, 1.15, 100.0)
    feeder.run(120)
    set_load(feeder, 0.93, 0.0)
    feeder.run(1500)
    assert min(feeder.charged_kw[-600:]) >= 0


def test_export_that_floors_hide_by_day_hides_no_overload_at_night():
    feeder = beside_large_farms(0)
    sites = tuple(replace(site, export_kw=125.0 * (row < 3)) for row, site in enumerate(feeder.feeder.sites))
    feeder.live.follow(CapsInForce(replace(feeder.feeder, sites=sites), outlook_at(FIRST, CAP_KW, (), ())))
    assert feeder.live.constraints[0].sums.bounds.lifted_kw[1:].sum() > 100
    set_load(feeder, 1.08)
    assert feeder.run(900)[60:].mean() == pytest.approx(0.985, abs=0.012)
