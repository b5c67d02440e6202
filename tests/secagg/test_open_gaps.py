"""Changes and delays that still stop the live sum for longer than a grant lasts."""

import pytest

from lowmere.core.protocol.live_sum.messages import PadStock
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.secagg.live.values import Ranges
from tests.open_bugs import still_open
from tests.secagg.live_rig import HIGH_KW, LOW_KW, Feeder
from tests.secagg.test_live_sum import longest_gap_s

pytestmark = pytest.mark.slow


def follow(feeder, farms, high_kw=HIGH_KW):
    ranges = Ranges.of_draws([LOW_KW] * farms, [high_kw] * farms)
    feeder.follow(SumPlan(tuple(feeder.by_id)[:farms], ranges, 0.0))


def slow_to_deal(farms):
    """The first so many of 13 farms are summed. From now on a deal takes 30 s, as with thousands of farms."""
    feeder = Feeder(13)
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    follow(feeder, farms)
    feeder.run(6)
    feeder.delay_s = lambda farm, reply: 30.0 * isinstance(reply, PadStock)
    return feeder


@pytest.mark.parametrize(
    "farms", [12, pytest.param(13, marks=still_open("the old sum ends before the new roster's is dealt"))]
)
def test_the_sum_goes_on_while_new_ranges_or_a_new_farm_are_dealt(farms):
    follow(feeder := slow_to_deal(12), farms, HIGH_KW + 1)
    feeder.connect(feeder.farms[12])
    feeder.run(12)
    assert longest_gap_s(feeder) < LIFE_S


@pytest.mark.parametrize(
    "replicas",
    [b"replicas", pytest.param(b"others", marks=still_open("a new replica list discards the stored epoch"))],
)
def test_the_sum_goes_on_through_a_takeover_under_the_same_or_a_new_replica_list(replicas):
    feeder = slow_to_deal(13)
    feeder.cluster = replicas
    feeder.new_owner()
    for farm in feeder.farms:
        feeder.connect(farm)
    feeder.run(12)
    assert longest_gap_s(feeder) < LIFE_S


@still_open("late replies can cost several ticks in a row")
def test_no_grant_lapses_while_one_reply_in_twenty_is_over_a_tick_late():
    (feeder := Feeder(24)).run(6)
    feeder.delay_s = lambda farm, reply: feeder.rng.uniform(11, 15) * (feeder.rng.random() < 0.05)
    feeder.run(200)
    assert longest_gap_s(feeder) < LIFE_S
