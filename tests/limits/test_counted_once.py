"""Load that a declared peak already covers takes no more room in the live loop."""

import numpy as np
import pytest

from lowmere.core.grid.history import WEEK
from lowmere.core.limits.reserve import live_limits
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.ledger import Ledger
from lowmere.core.protocol.messages import Receipt, Update
from lowmere.core.secagg.live.values import PlainSum, Ranges
from tests.limits.coop import Coop, changed, steady_kw
from tests.protocol.world import FIRST, World
from tests.secagg.live_rig import Feeder

ONE = "farm-03"


def counted_kw(coop, load_kw):
    """What the live loop counts for farm 00, in the sum and beside it, if its meter shows this load."""
    bounds, kw = live_limits(coop.feeder, coop.state).bounds, np.r_[load_kw, np.zeros(39)]
    summing = PlainSum(Ranges.of_draws(bounds.floor_kw, bounds.import_kw), 0.0, np.random.default_rng(0))
    reading = summing.tick(0, 0.0, kw, peak_kw=bounds.highest_kw + bounds.beyond_kw)
    seen = FarmsSum(coop.feeder, bounds).measure(reading, 0, Ledger(0.0, bounds.battery_kw), 10.0, 0.0)
    return reading.total_kw + seen.reserves_kw["beyond_listings_kw"] / 1.03


@pytest.mark.parametrize(("load_kw", "expected_kw"), [(900, 1074), (1074, 1074), (1075, 2148)])
def test_a_farm_far_beyond_its_listing_counts_at_its_declared_peak_until_it_passes_that(load_kw, expected_kw):
    coop = Coop(changed([0], import_kw=50))
    coop.demand_kw[0] *= 30
    assert counted_kw(coop.run(), load_kw) == pytest.approx(expected_kw)


def test_load_within_a_counted_peak_is_told_as_one_bit_a_tick_though_it_passes_ten_connections():
    feeder, told = Feeder(), set()
    feeder.farms[0].machine.counted_peak_kw = lambda: 5000.0
    for kw in 5000, 101, 1001, 150, 999, 201, 5001:
        feeder.next_kw = np.r_[float(kw), np.zeros(11)].copy
        reading = feeder.run(3)[-1]
        told.add((kw > 5000, reading.is_beyond[0], reading.is_far_beyond[0], reading.is_doubted is not None))
    assert told == {(False, True, True, False), (True, True, True, True)}


def test_a_farm_relies_on_its_declared_peak_only_while_the_last_outcome_counted_it():
    world = World()
    farm, tell = world.farms[ONE], world.tell

    def tell_with_receipts(site_id, message):
        if isinstance(message, Receipt):
            world.farms[site_id].round.take_receipt(message)
            assert not farm.live.counted_peak_kw(), "the live loop has no peak before the outcome"
        return tell(site_id, message)

    world.tell = tell_with_receipts
    farm.battery.history.record(FIRST - WEEK, steady_kw(9000)[0, :WEEK], np.zeros(WEEK))
    world.play(1)
    assert farm.live.counted_peak_kw() > 9000
    world.tell = tell
    world.network = lambda site_id, message: [message] * (site_id != ONE or not isinstance(message, Update))
    world.play(2)
    assert farm.heard_round == 2 and not farm.live.counted_peak_kw()
