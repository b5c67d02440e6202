"""No tick is lost between one epoch and the next."""

import numpy as np

from lowmere.core.protocol.live_sum.messages import PadStock
from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.secagg.live.values import TICK_S, Ranges
from tests.secagg.live_rig import HIGH_KW, LOW_KW
from tests.secagg.test_live_sum import assert_exact, longest_gap_s
from tests.secagg.test_live_takeover import assert_one_entry_a_tick, running


def test_deals_in_two_ticks_in_a_row_cost_no_sum_though_one_farm_is_slow_to_join_the_second():
    feeder = running(12)
    feeder.next_kw = lambda: np.zeros(12)
    for wider_kw in 127, 0:
        feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([LOW_KW - wider_kw] * 12, [HIGH_KW] * 12)))
        feeder.run(1)
        feeder.delay_s = lambda farm, reply: TICK_S * (farm.place == 0 and isinstance(reply, PadStock))
    feeder.run(3)
    assert feeder.deals == 3 and longest_gap_s(feeder) < TICK_S + 1


def test_the_early_tick_after_keepers_fail_waits_for_the_new_epoch_so_no_grant_lapses(monkeypatch):
    feeder = running(ticks=5.8)
    monkeypatch.setattr("tests.secagg.live_rig.STORE_S", 2.0)
    for farm in feeder.keepers()[0][:2]:
        farm.is_silent = True
    feeder.run(6)
    assert feeder.deals == 2 and longest_gap_s(feeder) < LIFE_S
    assert_exact(feeder)
    assert_one_entry_a_tick(feeder)
