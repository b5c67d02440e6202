"""The owner's leases on export: what they reserve for, and when they go under the shares."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Branch
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.live.export import Exporters, ExportLease
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce, RoundChecked, SentToShares
from lowmere.core.live.ledger import Ledger
from lowmere.core.live.regulator import Measurement
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.secagg.live.values import PlainSum, Ranges
from tests.limits.coop import FEEDER, Coop, changed

ONE_LARGE = changed([0], replace(FEEDER, export_cap_kw=3000.0, losses=0.0), import_kw=1500)
BOUNDS = farm_bounds(ONE_LARGE, CheckState())


@pytest.mark.parametrize("large_kw", [-400, 0, 1500])
@pytest.mark.parametrize(("liar", "told_kw"), [(0, -400), (0, 1500), (1, -400), (2, 400)])
def test_both_caps_reserve_for_any_one_liar(large_kw, liar, told_kw):
    export = Exporters(ONE_LARGE, CheckState())
    true_kw = np.r_[large_kw, 400.0, np.full(38, -400)]
    ranges = Ranges.of_draws(BOUNDS.floor_kw, BOUNDS.import_kw)
    reports_kw = np.where(np.arange(40) == liar, told_kw, true_kw)
    reading = PlainSum(ranges, 0.0, np.random.default_rng(0)).tick(0, 0.0, reports_kw)
    exported = export.measure(reading, 0, Ledger(0.0, export.steered_kw), 5.0)
    imported = FarmsSum(ONE_LARGE, BOUNDS).measure(reading, 0, Ledger(0.0, BOUNDS.battery_kw), 5.0, 0.0)
    rounding_kw = 1900 / 127
    assert exported.reserve_kw == 1900
    assert exported.draw_kw + exported.reserve_kw >= -true_kw.sum() - rounding_kw
    assert imported.draw_kw + imported.reserve_kw >= true_kw.sum() - rounding_kw


def importing(draw_kw, reserves_kw):
    return Measurement(0.0, draw_kw, 0.0, sum(reserves_kw.values()), 0.0, 0.0, 0.0, reserves_kw=reserves_kw)


class Owner:
    """A feeder's live loop, on the sum of its farms' draws with no noise."""

    def __init__(self, feeder):
        coop = Coop(feeder).run(hours=2)
        self.loop, self.now_s = FeederLoop(), coop.now * 900.0
        self.loop.follow(CapsInForce(feeder, coop.outlook), RoundChecked(coop.state))
        self._sum = PlainSum(self.loop.ranges, 0.0, np.random.default_rng(0))

    def run(self, ticks, draws_kw):
        for _ in range(ticks):
            self.now_s += 10
            self._sum.ranges = self.loop.ranges
            self.reading = self._sum.tick(int(self.now_s // 10), self.now_s, np.zeros(40) + draws_kw)
            self.loop.read_sum(self.now_s, self.reading)
            decision = self.decide()
        return decision

    def decide(self):
        return self.loop.decisions(self.now_s, np.ones(40, bool))[0][1]


def test_a_large_farms_import_stays_in_the_sum_while_export_is_near_its_cap():
    (owner := Owner(ONE_LARGE)).run(20, np.r_[1500.0, np.full(39, -100)])
    assert owner.reading.total_kw == pytest.approx(1500 - 3900, abs=60)


@pytest.mark.parametrize(("export_kw", "withholds"), [(0.97 * 3000, False), (1.2 * 3000, True)])
def test_shares_are_withheld_only_if_a_whole_cut_leaves_export_over_its_cap(export_kw, withholds):
    decision = Owner(ONE_LARGE).run(10, -export_kw / 40)
    assert decision.export_cut > 0 and (decision.export_shed > 0) == withholds


def test_an_order_that_ends_charging_cuts_the_export_that_counted_on_it_at_once():
    owner = Owner(replace(FEEDER, export_cap_kw=1500.0))
    assert owner.run(10, np.repeat([150.0, -150.0], 20)).export_cut == 0
    owner.loop.follow(SentToShares())
    assert owner.loop.is_urgent and owner.decide().export_cut > 0


def test_a_cut_in_a_branchs_charging_cuts_export_in_the_same_signal():
    feeder = replace(changed(range(20), branch_id="b"), branches=(Branch("b", 3500.0),), export_cap_kw=1500.0)
    owner = Owner(feeder)
    assert owner.run(10, np.repeat([120.0, -150.0], 20)).export_cut == 0
    cap = TemporaryCap(now := int(owner.now_s // 900), now + 4, 1500.0, now, branch_id="b")
    owner.loop.follow(CapsInForce(feeder, outlook_at(now, feeder.cap_kw, (), [cap])))
    assert owner.run(1, np.repeat([120.0, -150.0], 20)).export_cut > 0


def test_an_order_cuts_export_at_once_on_a_branch_too():
    feeder = replace(changed(range(20), branch_id="b"), branches=(Branch("b", 3500.0),), export_cap_kw=1500.0)
    owner = Owner(feeder)
    assert owner.run(10, np.repeat([120.0, -150.0], 20)).export_cut == 0
    owner.loop.follow(SentToShares())
    signals = owner.loop.decisions(owner.now_s)
    assert sum(farms for farms, _ in signals).all() and all(each.export_cut > 0 for _, each in signals)


@pytest.mark.parametrize("reserve", ["meter_excess_kw", "beyond_listings_kw"])
def test_one_meters_or_farms_word_of_an_overload_lifts_no_cut_while_the_sum_shows_export(reserve):
    export = Exporters(ONE_LARGE, CheckState())
    lease = export.sparing(
        ExportLease(1.0, 0.0, 0.0), np.ones(40, bool), importing(-3100.0, {reserve: 9000.0}), 4000.0
    )
    assert lease.export_cut > 0 == lease.export_increment


def test_absent_farms_lift_no_cut_while_the_import_cap_has_room_for_all_of_them():
    export = Exporters(ONE_LARGE, CheckState())
    reserves_kw = {"absent_kw": 3800.0, "guard_kw": 1900.0}
    lease = export.sparing(
        ExportLease(1.0, 0.0, 0.0), np.ones(40, bool), importing(-400.0, reserves_kw), 4000.0
    )
    assert lease.export_cut > 0 == lease.export_increment
