"""All that a round allows leaves room for the load that a farm declares beyond its listed connection."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.scales import CLOSED
from tests.limits.coop import CAP_KW, FEEDER, Coop

RUNS = pytest.mark.parametrize(
    "run", [{}, {"left_out": [0]}, {"has_sum": False}], ids=["in the sum", "absent", "no sum"]
)


def declaring(peak_kw, feeder=FEEDER, **run):
    """Farm 00 declares this peak. The sum holds no more of it than its connection."""
    coop = Coop(feeder)
    coop.demand_kw[0] *= 400 / coop.demand_kw[0].max()
    honest = coop.update
    lie = {"peaks": pack(np.full(6, peak_kw)), "highest_kw": peak_kw}
    coop.update = lambda farm: replace(honest(farm), **lie if farm is coop.farms[0] else {})
    return coop.run(hours=2, **run)


@RUNS
def test_the_allowance_and_the_awards_fit_beside_the_excess(run):
    coop = declaring(700.0, replace(FEEDER, metered=True), **run)
    assert coop.charging_kw(1)[0] > 0 and coop.cut_off_draw_kw() + 300 <= CAP_KW - 800
    assert 0.9 * CAP_KW < coop.awarded_draw_kw() + 300 <= 1.005 * CAP_KW  # Today is not quite the mean.
    assert coop.result.over_listing == ("00",) and AlarmKind.BEYOND_CONNECTION in coop.kinds
    assert live_limits(coop.feeder, coop.state).bounds.beyond_kw[0] == 300


@RUNS
def test_an_excess_over_the_cap_refuses_the_round_but_makes_no_battery_discharge(run):
    coop = declaring(10 * CAP_KW, **run)
    assert not coop.published and (coop.allowance == CLOSED).all() and coop.charging_kw(1) == (0, 0)
    assert not unpack(coop.limit.required_discharge).any()


def test_an_overruled_farm_counts_as_its_connection():
    overruled, listed = declaring(10 * CAP_KW, replace(FEEDER, overruled=("00",))), declaring(400.0)
    assert (overruled.limit, overruled.result) == (listed.limit, listed.result)
