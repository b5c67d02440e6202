"""Totals that still show one farm, or count it beyond its connection."""

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.site import Battery
from lowmere.core.limits.inequality import Terms
from lowmere.core.secagg.keepers import MIN_SUM
from tests.limits.coop import Coop, changed, steady_kw
from tests.meter import test_never_both
from tests.open_bugs import still_open


@still_open("the sum of charging, by which two meters are checked, is then one battery's power")
def test_two_meters_have_no_live_sum_of_fewer_than_eight_batteries(monkeypatch):
    one_battery = changed(range(1, 12), test_never_both.FEEDER, battery=Battery(0.0, 0.0, 0.95, 0.0))
    monkeypatch.setattr(test_never_both, "FEEDER", one_battery)
    rig = test_never_both.Rig()
    rig.set(("joined", "joined"), True)
    plan = rig.live_sum.machine.plan
    assert not plan or np.count_nonzero(plan.ranges.high_kw) >= MIN_SUM


@still_open("its readings and the demand that they may not show are each cut to its connection, and added")
def test_a_busy_farm_in_shadow_mode_adds_no_more_than_its_connection_to_the_worst_day():
    def worst_day_kw(load_kw, shadow_kw):
        demand_kw = steady_kw()
        demand_kw[0] = load_kw
        coop = Coop(demand_kw=demand_kw)
        coop.feeder, coop.farms[0].shadow_kw = replace(coop.feeder, firm_cap_kw=None), shadow_kw
        return Terms.from_stored(coop.run().result.idle_terms).summed_kw.mean()

    assert worst_day_kw(350.0, 200.0) - worst_day_kw(1.0, 0.0) <= 400
