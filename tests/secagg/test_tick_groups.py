"""A worker's feeders come to tick together, and no sum is lost or late on the way."""

import itertools

import pytest

from lowmere.core.protocol.live_sum.messages import TickTiming
from lowmere.core.protocol.live_sum.tick_groups import CLOSE_S, GROUP_FARMS, TickGroups
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S
from tests.secagg.test_live_sum import assert_exact, longest_gap_s
from tests.secagg.test_live_takeover import assert_one_entry_a_tick, running


@pytest.mark.parametrize("loses_timings", [False, True])
@pytest.mark.parametrize("lag_s", [0.4, 4.9, 9.7])
def test_a_feeder_joins_its_group_in_two_ticks_with_exact_sums_and_no_longer_gap(lag_s, loses_timings):
    feeder, groups = running(), TickGroups()
    groups.lead_s("first", 100, first_s := feeder.readings[-1].taken_s - lag_s)
    unlucky, timings = feeder.others()[0], itertools.count()

    def delays_s(farm, message) -> list[float]:
        is_lost = loses_timings and farm is unlucky and isinstance(message, TickTiming) and not next(timings)
        return [] if is_lost else [0.0]

    feeder.datagram_delays_s = delays_s
    readings = []
    while len(readings) < 5:
        if new := feeder.run(0.01):
            readings += new
            feeder.owner.join_group(feeder.now_s, groups)
            feeder._flush()
    assert_exact(feeder)
    assert_one_entry_a_tick(feeder)
    assert longest_gap_s(feeder) <= TICK_S + 1 and max(each.age.max() for each in readings) <= LATE_TICKS
    assert not readings[-1].age.any()
    assert all((each.taken_s - first_s + CLOSE_S) % TICK_S < 2 * CLOSE_S for each in readings[2:])


def test_a_full_group_takes_no_feeder_until_one_leaves():
    groups = TickGroups()
    assert groups.lead_s("a", GROUP_FARMS - 100, 0.0) == 0
    assert groups.lead_s("b", 100, 1.0) == pytest.approx(1)
    assert groups.lead_s("large", GROUP_FARMS, 2.0) == 0
    groups.leave("b")
    assert groups.lead_s("c", 100, 3.0) == pytest.approx(3)
