"""Narrower ranges near an export cap: what they free, what they cost, and what they must not tell."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Branch
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.live.export import ExportController
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.ledger import Ledger
from lowmere.core.secagg.live.values import PlainSum, Ranges
from tests.limits.coop import FEEDER, changed
from tests.secagg import live_rig

ONE_LARGE = changed([0], replace(FEEDER, export_cap_kw=3000.0, losses=0.0), import_kw=1500)
BOUNDS = farm_bounds(ONE_LARGE, CheckState())


def export_controller(feeder):
    (export := ExportController()).follow(feeder, CheckState())
    return export


@pytest.mark.parametrize(("is_narrow", "reserved_kw"), [(False, 1900), (True, 800)])
@pytest.mark.parametrize("large_kw", [-400, 0, 1500])
@pytest.mark.parametrize(("liar", "told_kw"), [(0, -400), (0, 1500), (1, -400), (2, 400)])
def test_both_caps_reserve_for_any_one_liar_by_the_readings_own_ranges(
    is_narrow, reserved_kw, large_kw, liar, told_kw
):
    export, true_kw = export_controller(ONE_LARGE), np.r_[large_kw, 400.0, np.full(38, -400)]
    ranges = export.narrowing.narrow if is_narrow else Ranges.of_draws(BOUNDS.floor_kw, BOUNDS.import_kw)
    reports_kw = np.where(np.arange(40) == liar, told_kw, true_kw)
    reading = PlainSum(ranges, 0.0, np.random.default_rng(0)).tick(0, 0.0, reports_kw)
    exported = export.by_sum(0.0, reading, 5.0)
    imported, _ = FarmsSum(ONE_LARGE, BOUNDS).measure(reading, 0, Ledger(0.0, BOUNDS.battery_kw), 5.0, 0.0)
    rounding_kw = 1900 / 127
    assert exported.reserve_kw == reserved_kw
    assert exported.draw_kw + exported.reserve_kw >= -true_kw.sum() - rounding_kw
    assert imported.draw_kw + imported.reserve_kw >= true_kw.sum() - rounding_kw


@pytest.mark.parametrize(
    "feeder",
    [
        changed([0], ONE_LARGE, import_kw=400),
        replace(ONE_LARGE, guard="declared"),
        replace(changed(range(20), ONE_LARGE, branch_id="b"), branches=(Branch("b", 2000.0),)),
    ],
)
def test_ranges_stay_whole_among_like_farms_under_a_declared_guard_and_on_a_branch(feeder):
    assert export_controller(feeder).narrowing.narrow is None


def test_a_farm_tells_nothing_in_the_clear_of_a_draw_between_its_range_and_its_connection():
    feeder, above_kw = live_rig.Feeder(), np.array([60, 60] + [0] * 10)
    feeder.next_kw = lambda: np.array([99.0, 110.0] + [100.0] * 10)
    feeder.run(3)
    ranges = feeder.plan.ranges._replace(high_kw=live_rig.HIGH_KW - above_kw, above_kw=above_kw)
    feeder.follow(feeder.plan._replace(ranges=ranges))
    plain = PlainSum(ranges, 0.0, np.random.default_rng(0)).tick(0, 0.0, feeder.next_kw())
    for reading in feeder.run(3)[-1], plain:
        assert reading.beyond_kw[:2].tolist() == [0, 12.5] and reading.total_kw == pytest.approx(1080)
        assert (reading.above_kw == above_kw).all()
