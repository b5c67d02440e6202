"""A total of bids, plans or savings must have eight steered batteries in each section, or none (P5)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import Battery, Branch
from lowmere.core.protocol.contributors import branches_without_bids, hide_each_other, savers
from lowmere.core.protocol.farm import local
from lowmere.learning.update import INITIAL_PARAMETERS, LocalUpdate
from tests.limits.coop import CAP_KW, FEEDER, Coop, changed, steady_kw
from tests.limits.trees import with_tree
from tests.open_bugs import still_open
from tests.protocol.world import World

LIVE = LocalUpdate(INITIAL_PARAMETERS, 0.0, 0.0, b"")
SHADOW = replace(LIVE, is_shadow=True, lacks_saving=True)
TREE = with_tree((Branch("spur", CAP_KW), 20))


def updates(live, silent=()):
    rows = (row for row in range(len(FEEDER.sites)) if row not in silent)
    return {FEEDER.sites[row].site_id: LIVE if row in live else SHADOW for row in rows}


@pytest.mark.parametrize(
    ("feeder", "given", "without_bids", "saver_count"),
    [
        (FEEDER, updates(()), (), 0),
        (FEEDER, updates(range(7)), ("",), 0),
        (FEEDER, updates(range(8)), (), 8),
        (FEEDER, updates(range(8), silent=[0]), ("",), 0),
        (changed(range(7, 40), battery=Battery(0.0, 0.0, 0.95, 0.0)), updates(range(40)), ("",), 0),
        (TREE, updates(range(8)), (), 8),
        (TREE, updates(range(21)), ("",), 0),
        (TREE, updates(range(19, 40)), ("spur",), 0),
        (TREE, updates(range(8), silent=[30]), ("",), 0),
    ],
)
def test_each_section_needs_eight_steered_batteries_or_none(feeder, given, without_bids, saver_count):
    assert branches_without_bids(feeder, given) == without_bids
    assert len(savers(feeder, given)) == saver_count


def test_savers_that_miss_the_sum_hide_nobody():
    ids = [site.site_id for site in FEEDER.sites]
    assert [hide_each_other(FEEDER, ids[:count]) for count in (0, 7, 8)] == [False, False, True]


@pytest.mark.parametrize("live", [1, 8])
def test_under_eight_live_farms_send_no_plan_and_bid_by_their_listings_in_a_sale(live):
    world, sent = World(), []
    first, *others = world.farms.values()
    for farm in others[live - 1 :]:
        farm.battery.control_state["is_shadow"] = True
    first.round._check_vector = lambda *given: sent.append(given[2]) or local.check_vector(*given)
    assert world.play(1).limit.cleared and world.play(2).limit.cleared
    assert any(sent[-1].planned_kw) == (live == 8) and unpack(sent[-1].kw).any()


def test_bids_by_the_listing_are_the_same_for_equal_batteries_and_share_out_the_room():
    coop = Coop(demand_kw=steady_kw() * np.linspace(0.5, 1.5, 40)[:, None]).run()
    coop._bids = lambda row, _: local.listed_bids(coop.farms[row], coop.now, coop.active(row))
    assert 0.9 * CAP_KW < coop.run().awarded_draw_kw() <= CAP_KW
    assert len({bids.kw for bids in coop.bids.values()}) == 1


@still_open("savings are asked of all sections or of none")
def test_a_section_with_one_live_battery_does_not_withhold_the_saving_of_the_others():
    assert len(savers(TREE, updates(range(21)))) == 20
