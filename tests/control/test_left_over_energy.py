"""What the planner takes energy to be worth at the end of its day."""

import numpy as np

from lowmere.core.control.planner import BatteryParams, PlanInputs, marginal_values, targets_at
from lowmere.core.grid.site import DAY

BATTERY = BatteryParams(kwh=500.0, kw=200.0, efficiency=0.96, wear_per_kwh=0.04)
IS_NIGHT = np.arange(DAY) >= DAY // 2
PRICE = np.where(IS_NIGHT, 0.07, 0.13)
INPUTS = PlanInputs(PRICE, PRICE - 0.07, np.full(DAY, 1e3), np.zeros(DAY))


def stored_from_sun_kwh(day_kw: float) -> float:
    """The level to which it would store its surplus now, which it could sell at 0.06."""
    net_kw = np.tile(np.where(IS_NIGHT, 100.0, day_kw), (7, 1))
    values = marginal_values(net_kw, INPUTS, BATTERY, 1)
    return float(targets_at(values[0], INPUTS, 0, BATTERY).from_surplus_kwh)


def test_a_farm_that_draws_only_in_cheap_hours_stores_nothing_that_it_cannot_use():
    assert stored_from_sun_kwh(0.0) == 0


def test_one_that_draws_in_dear_hours_does():
    assert stored_from_sun_kwh(10.0) == BATTERY.kwh
