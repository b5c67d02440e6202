"""A feeder's first round has no earlier outcome to size its bids by."""

from lowmere.core.grid.arrays import unpack
from tests.protocol.world import World


def test_a_small_feeders_first_round_closes_no_slot_that_has_room_and_sells_it():
    limit = World(8, import_kw=60, export_kw=0).play(1).limit
    assert (unpack(limit.headroom) > 0).all() and (unpack(limit.cleared) < 1).all()
