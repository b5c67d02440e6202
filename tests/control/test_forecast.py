"""The scenarios of the coming day: kinds of day, the local clock, recent days and the sun."""

from datetime import UTC, datetime

import numpy as np
import pytest

from lowmere.core.control.planner import PlanInputs
from lowmere.core.control.sun import SunForecast
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.time import local_time_at
from lowmere.learning.interface import Situation
from lowmere.learning.model import ScenarioPlanner

SITE = Site("a", 50.0, Battery(100.0, 50.0, 0.95, 0.0))
NOW, NEUTRAL = 20_000 * DAY, np.zeros(6)
NOON = np.sin(np.linspace(-np.pi / 2, 1.5 * np.pi, DAY)).clip(0)


def days(*levels):
    return np.outer(levels, np.ones(DAY))


def scenarios_kw(demand_kw, solar_kw=None, now=NOW, model=None, **known):
    situation = Situation(SITE, now, demand_kw, 0 * demand_kw if solar_kw is None else solar_kw, **known)
    return (model or ScenarioPlanner()).scenarios(NEUTRAL, situation)


def test_a_rest_day_is_expected_a_week_after_one_and_a_working_day_likewise():
    assert scenarios_kw(days(20, 20, 100, 100, 100, 100, 100)).max() < 35
    assert scenarios_kw(days(100, 100, 100, 100, 100, 20, 20)).min() > 85


def test_one_odd_day_a_week_ago_is_not_a_kind_of_day():
    assert np.median(scenarios_kw(days(200, 50, 50, 50, 50, 50, 50))) < 75


def test_scenarios_lean_towards_yesterday_and_are_wider_than_the_week():
    week_kw = days(50, 50, 50, 50, 50, 50, 57)
    expected_kw = scenarios_kw(week_kw, model=ScenarioPlanner(calendar=False))
    assert week_kw.mean() + 1 < expected_kw.mean() < 57
    assert np.ptp(expected_kw) > 1.1 * np.ptp(week_kw)


@pytest.mark.parametrize("date", [(2026, 3, 28), (2026, 3, 30), (2026, 10, 24), (2026, 10, 27)])
def test_milking_is_expected_at_its_local_time_across_a_change_of_the_clocks(date):
    now = int(datetime(*date, 12, tzinfo=UTC).timestamp()) // 900
    hours = np.array([local_time_at(t, "Europe/Dublin").hour for t in range(now - WEEK, now + DAY)])
    load_kw = np.where(hours == 6, 90.0, 10.0).reshape(-1, DAY)
    expected_kw = scenarios_kw(load_kw[:7], now=now, timezone="Europe/Dublin")
    assert expected_kw == pytest.approx(np.tile(load_kw[7], (7, 1)))
    assert np.abs(scenarios_kw(load_kw[:7], now=now).mean(0) - load_kw[7]).max() > 20


def sunny_week(skies):
    return np.outer(skies, 40 * NOON)[:7], SunForecast(NOW - WEEK, np.outer(skies, 800 * NOON).ravel())


@pytest.mark.parametrize("coming", [0.2, 1.0])
def test_a_forecast_of_the_sun_sets_the_expected_solar(coming):
    solar_kw, sun = sunny_week([1, 0.4, 0.7, 0.5, 1, 0.4, 0.6, coming])
    net_kw = scenarios_kw(days(*[50] * 7), solar_kw, irradiance=sun.around(NOW))
    assert 50 - net_kw[:, DAY // 2] == pytest.approx(40 * coming, abs=3)


@pytest.mark.parametrize("age", [DAY, 30 * DAY, -30 * DAY])
def test_a_forecast_that_does_not_reach_the_coming_day_changes_nothing(age):
    (solar_kw, sun), demand_kw = sunny_week([1, 0.4, 0.7, 0.5, 1, 0.4, 0.6, 0.1]), days(*[50] * 7)
    with_it_kw = scenarios_kw(demand_kw, solar_kw, irradiance=sun.around(NOW + age))
    assert (with_it_kw == scenarios_kw(demand_kw, solar_kw)).all()


def test_another_models_scenarios_of_the_wrong_shape_are_refused():
    model, ones = ScenarioPlanner(), np.ones(DAY)
    model.scenarios = lambda *_: np.ones((7, 24))
    with pytest.raises(ValueError, match=r"shape is \(7, 24\)"):
        model.plan(NEUTRAL, Situation(SITE, NOW, ones, ones), PlanInputs(ones, ones, ones, ones), 1)


@pytest.mark.parametrize(("solar_kw", "last_value"), [(5, 0.25), (20, 0.1)])
def test_only_a_farm_with_little_sun_values_leftover_energy_as_earlier_plans_did(solar_kw, last_value):
    price, zeros = np.where(np.arange(DAY) < 8, 0.1, 0.3), np.zeros(DAY)
    situation = Situation(SITE, NOW, days(*[50] * 7), days(*[solar_kw] * 7), leftover_value=np.full(64, 0.25))
    plan = ScenarioPlanner().plan(NEUTRAL, situation, PlanInputs(price, zeros, zeros + 99, zeros), DAY)
    assert plan.values[-1] == pytest.approx(last_value)
