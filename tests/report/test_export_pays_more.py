"""Where export pays more than import costs, the yardsticks too give up a farm's surplus before any import."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.fleet.synthetic import FIRST_INTERVAL
from lowmere.lab.report.baselines import planning_alone, uncoordinated
from lowmere.lab.report.optimum import optimum
from lowmere.lab.run.accounting import Accounting, Powers

DAYS = 4


def one_farm(solar_kw: float, midday_price: float, export_price: float, clouds: float = 0.0) -> Accounting:
    """It uses 10 kW at 0.2 a kWh, but for six sunny hours. Its battery has 100 kWh and 40 kW."""
    hours = (FIRST_INTERVAL + np.arange(HISTORY + DAYS * DAY)) % DAY / 4
    is_midday, site = (hours >= 10) & (hours < 16), Site("a", 100, Battery(100, 40, 0.95, 0.02))
    sun_kw = solar_kw * is_midday * (1 - clouds * np.random.default_rng(1).random((1, len(hours))))
    prices = np.where(is_midday, midday_price, 0.2), np.full(len(hours), export_price)
    fleet = Fleet((Feeder("f", 100, (site,)),), ("a",), FIRST_INTERVAL, 10 + 0 * sun_kw, sun_kw, *prices)
    return Accounting(fleet, DAYS * DAY)


def saving_after_the_first_day(accounts: Accounting, battery_kw) -> float:
    return float(accounts.savings(Powers(battery_kw, 0 * battery_kw, 0 * battery_kw))[:, DAY:].sum())


@pytest.mark.parametrize("yardstick", [planning_alone, uncoordinated])
@pytest.mark.parametrize("clouds", [0, 0.7])
@pytest.mark.parametrize("solar_kw", [20, 35, 80])
@pytest.mark.parametrize("prices", [(0.02, 0.19), (0.12, 0.5), (-0.05, 0.3)])
def test_a_farm_that_plans_alone_loses_no_money(yardstick, clouds, solar_kw, prices):
    accounts = one_farm(solar_kw, *prices, clouds)
    assert saving_after_the_first_day(accounts, yardstick(accounts)) >= -1e-6


def test_a_small_surplus_does_not_keep_it_from_cheap_import():
    accounts, sunless = one_farm(11, 0.02, 0.3), one_farm(0, 0.02, 0.3)
    found, most = (saving_after_the_first_day(each, planning_alone(each)) for each in (accounts, sunless))
    assert 0.9 * most < found < most


@pytest.mark.parametrize(("solar_kw", "grid_part"), [(20, 0.75), (40, 0.25), (50, 0)])
def test_the_optimum_pays_for_the_surplus_that_it_gives_up(solar_kw, grid_part):
    accounts = one_farm(solar_kw, 0.02, 0.3)
    cost = (0.02 * grid_part + 0.3 * (1 - grid_part)) / 0.95
    best = optimum(accounts, np.zeros((1, DAYS * DAY)), slice(0, DAY)).sum()
    assert best == pytest.approx(100 * max((0.2 - 0.02) * 0.95 - cost, 0), abs=1e-3)
