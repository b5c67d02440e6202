"""A total that still counts one farm beyond its connection."""

from msgspec.structs import replace

from lowmere.core.limits.inequality import Terms
from tests.limits.coop import Coop, steady_kw
from tests.open_bugs import still_open


@still_open("its readings and the demand that they may not show are each cut to its connection, and added")
def test_a_busy_farm_in_shadow_mode_adds_no_more_than_its_connection_to_the_worst_day():
    def worst_day_kw(load_kw, shadow_kw):
        demand_kw = steady_kw()
        demand_kw[0] = load_kw
        coop = Coop(demand_kw=demand_kw)
        coop.feeder, coop.farms[0].shadow_kw = replace(coop.feeder, firm_cap_kw=None), shadow_kw
        return Terms.from_stored(coop.run().result.idle_terms).summed_kw.mean()

    assert worst_day_kw(350.0, 200.0) - worst_day_kw(1.0, 0.0) <= 400
