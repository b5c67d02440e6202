"""A worker's feeders come to tick together, and no sum is lost or late on the way."""

import itertools

import pytest

from lowmere.core.protocol.live_sum.messages import TickTiming
from lowmere.core.protocol.live_sum.tick_groups import CLOSE_S, GROUP_FARMS, TickGroups
from lowmere.core.protocol.relay.ticks import AskedTick
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S
from tests.secagg.live_rig import RELAYS, Feeder
from tests.secagg.test_live_sum import assert_exact, longest_gap_s
from tests.secagg.test_live_takeover import assert_one_entry_a_tick, running, take_over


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


def shorten_next_tick(feeder: Feeder, lead_s: float, deaf: list) -> None:
    """Run until a tick has its sum, and bring the next forward. These farms miss every timing from now on."""
    while not feeder.run(0.01):
        pass
    feeder.datagram_delays_s = lambda farm, told: [] if farm in deaf and type(told) is TickTiming else [0.0]
    (groups := TickGroups()).lead_s("first", 100, feeder.readings[-1].taken_s - lead_s)
    feeder.owner.join_group(feeder.now_s, groups)
    feeder._flush()


@pytest.mark.parametrize("restarted", ["", "a"])
def test_a_new_owner_asks_nothing_of_a_tick_that_the_last_one_brought_forward_unknown_to_its_farms(restarted):
    feeder = running(48)
    feeder.link_delays_s = lambda relay: [0.0] * (relay != "c")
    shorten_next_tick(feeder, 5, deaf=[farm for farm in feeder.farms if farm.relay == "c"])
    (early,) = feeder.run(0.6)
    feeder.link_delays_s, feeder.datagram_delays_s = lambda relay: [0.0], lambda farm, told: [0.0]
    take_over(feeder, 0.2, relays=["c"])
    for relay in restarted:
        feeder.asked[relay] = AskedTick()
        feeder.owner.relay_linked(feeder.now_s, relay)
    for farm in feeder.farms:  # With no majority's word it deals afresh, which takes sessions.
        feeder.connect(farm)
    assert feeder.run(1)[0].tick > early.tick
    assert_exact(feeder)
    assert_one_entry_a_tick(feeder)


@pytest.mark.parametrize("seed", range(2))
def test_sums_are_exact_and_single_when_owners_die_as_they_shorten_ticks_and_timings_are_lost(seed):
    feeder = running(seed=seed)
    rng = feeder.rng
    for _ in range(10):
        unlinked, restarted = rng.choice(RELAYS, 2)
        feeder.link_delays_s = lambda relay, unlinked=unlinked: [0.0] * (relay != unlinked)
        lost = rng.random()
        shorten_next_tick(feeder, rng.uniform(0.1, 5), [each for each in feeder.farms if rng.random() < lost])
        feeder.run(rng.uniform(0, 1.2))
        feeder.link_delays_s, feeder.datagram_delays_s = lambda relay: [0.0], lambda farm, told: [0.0]
        feeder.asked[restarted] = AskedTick()
        take_over(feeder, rng.uniform(0, 3), relays=rng.permutation(RELAYS)[: rng.integers(1, 4)].tolist())
        for farm in feeder.farms:
            feeder.connect(farm)
        assert feeder.run(3)
        take_over(feeder, 0.1)
        for farm in feeder.farms:
            feeder.connect(farm)
        feeder.run(2)
    assert_exact(feeder)
    assert_one_entry_a_tick(feeder)


def test_a_full_group_takes_no_feeder_until_one_leaves():
    groups = TickGroups()
    assert groups.lead_s("a", GROUP_FARMS - 100, 0.0) == 0
    assert groups.lead_s("b", 100, 1.0) == pytest.approx(1)
    assert groups.lead_s("large", GROUP_FARMS, 2.0) == 0
    groups.leave("b")
    assert groups.lead_s("c", 100, 3.0) == pytest.approx(3)
