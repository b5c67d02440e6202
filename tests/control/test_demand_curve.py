"""What a farm bids, and the most that it gives up to farms that value the room more."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.demand_curve import DemandCurve
from lowmere.core.control.planner import CELLS, BatteryParams, Plan, PlanInputs
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import STEPS, most_bids_kw
from tests.limits.coop import Coop

ZEROS = np.zeros(DAY)


@pytest.mark.parametrize(
    ("stored_kwh", "most_kw", "loss", "least_kw"),
    [(0, 60, 0, 40), (0, 60, 5, 35), (0, 30, 5, 25), (0, 60, 26, 18), (30, 60, 5, 5), (0, 60, 81, 0)],
)
def test_the_least_valuable_energy_is_given_up_first(stored_kwh, most_kw, loss, least_kw):
    values = np.tile(np.repeat([3.0, 1.0, -1.0], [20, 20, CELLS - 40]), (4, 1))
    plan = Plan(ZEROS[None], PlanInputs(ZEROS, ZEROS, ZEROS, ZEROS), values)
    curve = DemandCurve(plan, 4, BatteryParams(CELLS, 100.0, 1.0, 0.0), stored_kwh)
    assert curve.least_kw(np.full((1, 4), float(most_kw)), float(loss)) == pytest.approx(least_kw)


def part_of_ceilings(later_price, expected_price):
    """By step, a farm's first bid over its ceiling, when only the present hour costs 0.2."""
    coop = Coop()
    coop.prices = np.where(np.arange(DAY) < 4, 0.2, later_price)
    limit, site = replace(coop.run().limit, learned_price=pack(ZEROS + expected_price)), coop.farms[0].site
    coop.held[0] = coop.policy, limit
    bid_kw = unpack(coop.run().bids[0].kw).reshape(STEPS, -1)
    return (bid_kw / most_bids_kw(site, coop.now, ZEROS + site.battery.kwh, unpack(limit.headroom)))[:, 0]


@pytest.mark.parametrize("expected_price", [0.0, 0.05, 1.0])
def test_a_farm_with_a_thin_margin_is_not_priced_out_of_its_only_saving(expected_price):
    assert (part_of_ceilings(0.26, expected_price) > 0.86).all()


def test_a_farm_gives_way_at_lower_steps_in_an_hour_that_is_expected_to_be_dear():
    assert (part_of_ceilings(0.3, 0.1) < 0.999).sum() > (part_of_ceilings(0.3, 0.0) < 0.999).sum() > 0


def test_a_farm_bids_for_nothing_that_would_lose_it_money():
    assert not part_of_ceilings(0.21, 0.0)[1:].any()
