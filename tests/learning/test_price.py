"""The congestion price that farms learn from their summed plans."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.dispatch import room_taken_kw
from lowmere.core.control.planner import BatteryParams, Plan, PlanInputs, follow, marginal_values
from lowmere.core.grid.arrays import pack, slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.summed import LAYOUT
from lowmere.learning.price import MOST, dual_ascent
from lowmere.learning.rules import rule_named
from tests.limits.coop import Coop

IS_CHEAP, ONES = np.arange(DAY) // 8 == 5, np.ones(DAY)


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


@pytest.mark.parametrize(("congestion", "charging_kw"), [(0.0, 100), (9.0, 40)])
def test_the_price_keeps_a_plan_from_the_grid_but_not_from_its_own_surplus(congestion, charging_kw):
    battery, net_kw = BatteryParams(400.0, 200.0, 0.95, 0.0), np.where(IS_CHEAP, -40.0, 30.0)[None]
    inputs = PlanInputs(np.where(IS_CHEAP, 0.05, 0.3), 0 * ONES, 60 * ONES, 0 * ONES, congestion * ONES)
    power_kw, _ = follow(marginal_values(net_kw, inputs, battery, DAY), net_kw, inputs, battery, 0.0)
    assert power_kw[0, IS_CHEAP] == pytest.approx(charging_kw)


def test_plans_do_not_herd_into_the_cheaper_of_two_congested_hours():
    coop = with_cheap_hours_ahead()
    price = (0.2 * IS_CHEAP + 0.01 * (np.arange(DAY) // 4 == 10))[slots_from(-coop.now - 4)]
    coop.held = dict.fromkeys(coop.held, (coop.policy, replace(coop.limit, learned_price=pack(price))))
    planned_kw = sum(unpack(bids.planned_kw) for bids in coop.run().bids.values())[slots_from(coop.now)]
    assert 0.4 < planned_kw[40:44].sum() / planned_kw[IS_CHEAP].sum() < 0.6


def test_a_heavy_day_adds_to_the_room_taken_only_as_far_as_the_farm_charges():
    plan = Plan(np.array([[90.0, 90, 90, 90, 20]]), None, None)
    taken_kw = room_taken_kw(plan, np.array([[-30.0, 0, 10, 60, 10]]), usual_kw=np.full(5, 50.0))
    assert taken_kw.tolist() == [0, 0, 20, 100, 0]


def test_a_year_of_overload_is_forgotten_within_a_day_of_room():
    price = np.zeros(DAY)
    for overload in [1.0] * 365 * 24 + [-0.2] * 24:
        price = dual_ascent(price, overload).clip(0, MOST)
    assert not price.any()
