"""What the planner takes energy to be worth at the end of its day."""

import numpy as np
import pytest

from lowmere.core.control.leftover import LeftoverValue
from lowmere.core.control.planner import CELLS, BatteryParams, PlanInputs, marginal_values, targets_at
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.policy import STARTING_POLICY
from tests.protocol.test_local import NOW, limit, metered, outlook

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


def test_leftover_value_raises_a_plans_last_values_but_never_above_what_the_load_can_earn():
    net_kw = np.full((7, DAY), 10.0)
    last = [marginal_values(net_kw, INPUTS, BATTERY, DAY, np.full(CELLS, v))[-1, 0] for v in (0.08, 9.0)]
    assert marginal_values(net_kw, INPUTS, BATTERY, DAY)[-1, 0] == pytest.approx(0.07)
    assert last == pytest.approx([0.08, (0.13 - 0.04) * 0.96])


def test_leftover_value_is_a_fading_mean_of_each_days_first_plan_and_lapses():
    leftover = LeftoverValue()
    for interval, value in (5, 1.0), (5, 7.0), (5 + DAY, np.nan), (5 + DAY, 2.0):
        leftover.note(interval, np.full(CELLS, value), 9.0)
    assert leftover.at(5 + 2 * DAY) == pytest.approx(0.9 * 1.3)
    assert leftover.at(6) is None and leftover.at(5 + 9 * DAY) is None


def test_a_tariff_in_the_wrong_unit_leaves_no_leftover_value_once_it_is_corrected():
    leftover = LeftoverValue()
    leftover.note(5, np.full(CELLS, 20.0), 30.0)
    leftover.note(5 + DAY, np.full(CELLS, 0.2), 0.3)
    assert leftover.at(5 + DAY).max() <= 0.2


def test_a_farm_carries_its_plans_values_to_the_next_plan():
    farm, seen = metered(), []
    plan = farm.model.plan
    farm.model.plan = lambda *given: seen.append(given[1].leftover_value) or plan(*given)
    for interval in NOW, NOW + 1:
        farm.history.observe(interval, 20.0 + interval % 2, 0.0)
        farm.setpoint(interval, 0, STARTING_POLICY, limit(), outlook(), False)
    assert seen[0] is None and seen[1].max() > 0
