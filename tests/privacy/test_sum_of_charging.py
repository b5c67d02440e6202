"""The live sum of charging, by which two meters are checked, is of eight steered batteries or of none."""

import numpy as np
import pytest

from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.live.values import Ranges
from tests.secagg.live_rig import Feeder

pytestmark = pytest.mark.slow
FARMS = 12


@pytest.mark.parametrize("steered", [1, MIN_SUM - 1, MIN_SUM])
@pytest.mark.parametrize("others", ["have no battery", "are in shadow mode"])
def test_charging_is_summed_only_over_eight_steered_batteries_or_more(steered, others):
    feeder, is_steered = Feeder(FARMS), np.arange(FARMS) < steered
    feeder.battery_kw[:], listed_kw = 30.0 * is_steered, 30.0 * (is_steered | (others != "have no battery"))
    for farm in feeder.farms[steered:]:
        farm.machine.is_shadow = lambda: others == "are in shadow mode"
    feeder.follow(SumPlan(tuple(feeder.by_id), Ranges.of_batteries(listed_kw), 0.0))
    totals_kw = {reading.total_kw for reading in feeder.run(12)}
    assert totals_kw == ({30.0 * steered} if steered >= MIN_SUM else set())


def test_a_farm_in_shadow_mode_is_still_in_a_sum_of_draws():
    feeder = Feeder(FARMS)
    feeder.farms[0].machine.is_shadow = lambda: True
    assert not feeder.run(6)[-1].absent.any()
