"""What one cheating replica, two keepers or one farm can still do, against P3, P5 and P7."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.messages import MaskTotal
from lowmere.core.secagg.live.values import Ranges
from tests.hostile.sums import Attacked, shifted_by
from tests.limits.test_over_listing import CAP_KW, declaring
from tests.open_bugs import still_open
from tests.protocol import test_signer
from tests.protocol.test_signer import THIEF, WIDE_OPEN, A, B, acknowledges, refusal
from tests.secagg.live_rig import HIGH_KW, Feeder

pytestmark = pytest.mark.slow
first, cluster = test_signer.first, test_signer.cluster


@still_open("two majorities of three replicas share only the thief")
def test_a_thief_cannot_fork_a_version_by_showing_each_replica_its_own_log(cluster):
    """No fix can also outlast one crash: two signatures must do, and the thief gives one to each side."""
    shared, one = dict(cluster.items), cluster.play(2, A)
    cluster.items = shared
    cluster.write(other := cluster.outcome(2, 1))
    cluster.look(B)
    assert not all(acknowledges(cluster, cluster.signed(each, THIEF)) for each in (one, other))


@still_open("only the owner holds the masked sum")
def test_a_version_whose_sum_was_invented_is_not_signed(cluster):
    outcome = cluster.outcome(2)
    outcome = replace(outcome, limit=replace(outcome.limit, fallback_allowance=WIDE_OPEN))
    evidence, invented = cluster.evidence(outcome), {"summed_kw": pack(np.full(DAY, 600.0))}
    assert refusal(cluster, outcome, replace(evidence, verdict=replace(evidence.verdict, terms=invented)))


@still_open("a farm can't see the ranges that the owner deals to the others")
def test_an_owner_that_deals_the_others_narrow_ranges_cannot_read_a_farms_draw():
    feeder, high_kw = Feeder(noise_kw=10.0), np.ones(12)
    high_kw[0] = HIGH_KW
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws(0 * high_kw, high_kw)))
    feeder.next_kw = lambda: np.append(60.0, feeder.rng.uniform(5, HIGH_KW, 11))
    draws_kw = [reading.total_kw - 11 for reading in feeder.run(90)[3:]]
    assert not draws_kw or np.mean(draws_kw) != pytest.approx(60, abs=6)


@still_open("the total that two keepers of a group agree on is taken")
def test_two_keepers_of_a_group_cannot_lower_the_sum():
    clean, world = Attacked(), Attacked()
    for liar in world.groups[0][:2]:
        world.change(liar, MaskTotal, shifted_by(-50 * 128))
    clean.play(1)
    assert not world.play(1).version or (world.sums[-1] - clean.sums[0]).mean() > -10


@still_open("a farm's word for load beyond its connection is believed until it is overruled")
def test_one_farm_that_reports_ten_times_the_cap_stops_no_round():
    """No fix can also keep P3: a farm that truly drew so much would send the same bytes."""
    assert declaring(10 * CAP_KW).published
