"""The congestion price that farms learn from their summed plans."""

import numpy as np
import pytest

from lowmere.core.control.planner import BatteryParams, PlanInputs, follow, marginal_values
from lowmere.core.grid.arrays import slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.summed import LAYOUT
from lowmere.learning.price import MOST, dithered, dual_ascent
from lowmere.learning.rules import rule_named
from tests.limits.coop import Coop

IS_CHEAP = np.arange(DAY) // 8 == 5


def with_cheap_hours_ahead(rule="default", **round):
    coop = Coop(rule=rule)
    coop.prices = np.where(IS_CHEAP, 0.05, 0.3)
    return coop.run().run(**round)


def test_only_the_hours_that_plans_overload_get_a_price():
    coop = with_cheap_hours_ahead()
    assert ((unpack(coop.limit.learned_price)[slots_from(coop.now)] > 0) == IS_CHEAP).all()
    assert not with_cheap_hours_ahead("frozen").limit.learned_price


def test_the_price_fades_while_there_is_no_sum():
    coop = with_cheap_hours_ahead()
    before = unpack(coop.limit.learned_price).max()
    assert 0 < unpack(coop.run(has_sum=False).limit.learned_price).max() < before


@pytest.mark.parametrize("false_kw", [-1e7, 1e7])
def test_false_plans_move_no_limit(false_kw):
    def spoil(summed_kw):
        LAYOUT.unpack(summed_kw)["planned_kw"][:] = false_kw
        return summed_kw

    true, false = with_cheap_hours_ahead().limit, with_cheap_hours_ahead(spoil=spoil).limit
    assert [name for name in true.__struct_fields__ if getattr(true, name) != getattr(false, name)] == [
        "learned_price"
    ]


@pytest.mark.parametrize(("wanted", "published"), [(np.nan, 0), (-5.0, 0), (np.inf, MOST)])
def test_another_rules_price_is_bounded(wanted, published):
    rule = rule_named("default")._replace(price=lambda price, _: price + wanted)
    assert unpack(with_cheap_hours_ahead(rule).limit.learned_price).max() == published


def test_no_price_keeps_a_plan_from_its_own_part_of_the_room():
    battery, net_kw, ones = BatteryParams(400.0, 200.0, 0.95, 0.0), np.full((1, DAY), 30.0), np.ones(DAY)

    def cheap_charging_kw(congestion):
        tariff = np.where(IS_CHEAP, 0.05, 0.3)
        inputs = PlanInputs(tariff, 0 * ones, 130 * ones, 0 * ones, congestion * ones, 70 * ones)
        return follow(marginal_values(net_kw, inputs, battery, DAY), net_kw[0], inputs, battery, 0.0)[0][
            IS_CHEAP
        ]

    assert cheap_charging_kw(0.0) == pytest.approx(100)
    assert cheap_charging_kw(9.0) == pytest.approx(40)


def test_farms_differ_on_which_of_two_equally_congested_hours_is_cheaper():
    seen = np.array([dithered(0.2 * IS_CHEAP, f"farm-{row}") for row in range(200)])
    assert 0.4 < (seen[:, 40] < seen[:, 44]).mean() < 0.6
    assert not seen[:, ~IS_CHEAP].any()


def test_a_year_of_overload_is_forgotten_within_a_day_of_room():
    price = np.zeros(DAY)
    for overload in [1.0] * 365 * 24 + [-0.2] * 24:
        price = dual_ascent(price, overload).clip(0, MOST)
    assert not price.any()
