"""The hours in which a farm may export, outside which its hidden export explains no overload."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.limits.peaks import ALL_DAY
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce, RoundChecked
from lowmere.core.protocol.farm import local
from lowmere.core.secagg.live.values import PlainSum
from tests.limits.coop import CAP_KW, FARMS, FEEDER, START, Coop, steady_kw


def with_sun(first_hour, hours):
    """Three farms have solar, which is too few for the guard to cover their export."""
    solar_kw = 0 * steady_kw()
    solar_kw[:3, (np.arange(solar_kw.shape[1]) // 4 - first_hour) % 24 < hours] = 20.0
    return Coop(replace(FEEDER, losses=0.0), solar_kw=solar_kw).run()


@pytest.mark.parametrize(
    ("sun", "declared"), [((8, 9), (7, 11)), ((20, 10), (19, 12)), ((0, 23), ALL_DAY), ((0, 0), ALL_DAY)]
)
def test_a_farm_declares_its_hours_of_sun_with_one_more_on_either_side(sun, declared):
    coop = with_sun(*sun)
    assert local.declared_peaks(coop.farms[0], coop.now).sun_hours == declared


@pytest.mark.parametrize(("hour", "is_day"), [(2, False), (7, True), (12, True), (18, False)])
def test_export_that_the_live_sum_may_hide_stops_no_alarm_and_is_given_as_a_doubt_by_day(hour, is_day):
    coop, loop = with_sun(8, 9), FeederLoop()
    loop.follow(CapsInForce(coop.feeder, coop.outlook), RoundChecked(coop.state))
    summing = PlainSum(loop.ranges, 0.0, np.random.default_rng(0))
    for tick in range(9):
        now_s = (START + DAY) * 900.0 + 3600 * hour + 10 * tick
        loop.read_sum(now_s, summing.tick(tick, now_s, np.full(FARMS, 1.1 * CAP_KW / FARMS)))
    (status,) = loop.status(now_s).constraints
    assert overload_alarm(status) and ("less than it can report" in status.doubt) == is_day
