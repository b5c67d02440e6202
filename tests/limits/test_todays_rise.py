"""A farm's "today" in the sum must hold a rise that its last hour showed (RND-10)."""

import numpy as np

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.scales import CLOSED
from tests.limits.test_known_loads import AT_NIGHT, CAP_KW, COLUMNS, NOW, START, since, usual_kw
from tests.one_farm import Farm, checked, flat_policy


def test_a_rise_in_an_hour_that_no_earlier_day_has_comes_on_top_of_the_next_routine():
    demand_kw = usual_kw(14)[0] + 50 * AT_NIGHT + 50 * since(8)
    demand_kw[(COLUMNS // DAY < 7) & np.isin(COLUMNS % DAY, range(4, 8))] = np.nan
    farm = Farm.of(Site("dairy", 50.0, Battery(0.0, 0.0, 0.95, 0), 300.0))
    farm.history.record(START, demand_kw[:NOW], np.zeros(NOW))
    prices = pack(np.full(3 * DAY, 0.1))
    outlook = RoundInputs(START + NOW, START + NOW - DAY, prices, prices, CAP_KW, pack([CAP_KW] * DAY))
    today_kw = checked(farm, [flat_policy(0.0), flat_policy(CLOSED)], outlook).days_kw[0, -1]
    assert today_kw.min() > 110 and today_kw.max() < 120
