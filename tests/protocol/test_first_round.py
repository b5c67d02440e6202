"""A feeder's first search has only the reported peaks to go by."""

from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.scales import CLOSED
from tests.protocol.world import World


def test_a_small_feeders_first_round_closes_no_slot_that_has_room():
    assert (unpack(World(8).play(1).limit.allowance) > CLOSED).all()
