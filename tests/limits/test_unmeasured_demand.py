"""Demand that no reading shows is reserved for. It is not taken for sun that the import cap needs."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.health import Scale
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.limits.export import needed_share_of, share_of
from lowmere.core.limits.inequality import Terms
from tests.limits.coop import FEEDER, START, Coop, steady_kw
from tests.protocol.world import World

EXPORT_CAP_KW, DOUBTFUL = 500.0, range(16)


def unstated(coop, row):
    coop.farms[row].scale = Scale.DOUBTED


def unproved(coop, row):
    coop.farms[row].scale = Scale.UNPROVED


def in_shadow_mode(coop, row):
    coop.farms[row].shadow_kw = 200.0


def without_history(coop, row):
    coop.demand_kw[row, :WEEK] = np.nan


def new_to_the_live_sum(coop, row):
    coop.absences[row] = [(START - WEEK, START + DAY)]


def sunny(change, load_kw=30.0):
    """The feeder's demand fits its import cap with no sun, unless `load_kw` is over 97."""
    coop = Coop(replace(FEEDER, export_cap_kw=EXPORT_CAP_KW), steady_kw(load_kw), steady_kw(150.0))
    for row in DOUBTFUL:
        change(coop, row)
    return coop


def unleased_kw(coop):
    """The most that all farms together may export with no signal."""
    shares = [share_of(coop.limit, site.site_id, "") for site in FEEDER.sites]
    return 400 * sum(max(share, needed_share_of(coop.limit, "", coop.now + 9, share)) for share in shares)


@pytest.mark.parametrize("away", [(), DOUBTFUL], ids=["in the sum", "absent"])
@pytest.mark.parametrize("change", [unstated, unproved, in_shadow_mode, without_history, new_to_the_live_sum])
def test_a_reserve_does_not_lift_the_export_cap(change, away):
    coop = sunny(change, 75.0).run(hours=2).run(away=away)
    assert unleased_kw(coop) <= EXPORT_CAP_KW and not any(kind.pages for kind in coop.kinds)


@pytest.mark.parametrize("change", [unstated, unproved, in_shadow_mode, new_to_the_live_sum])
def test_the_sun_that_such_farms_readings_need_still_comes_first(change):
    coop = sunny(change, 120.0).run(hours=2)
    assert unleased_kw(coop) == pytest.approx(1.03 * 40 * 120 - FEEDER.cap_kw, rel=0.2)


@pytest.mark.parametrize("away", [(), DOUBTFUL], ids=["in the sum", "absent"])
@pytest.mark.parametrize("change", [unstated, unproved])
def test_under_an_export_cap_the_fallback_allowance_leaves_room_for_hidden_demand(change, away):
    coop = sunny(change).run().run(away=away)
    idle = Terms.from_stored(coop.result.idle_terms)
    assert (idle.summed_kw + idle.absent_load_kw >= 16 * 400 + 24 * 30).all() and coop.allowance.max() < 0
    assert coop.published


def test_an_unproved_farm_counts_at_its_connection():
    def worst_day_kw(is_unproved):
        world = World(import_kw=200)
        world.farms["farm-03"].battery.scale = Scale.UNPROVED if is_unproved else Scale.PROVED
        return Terms.from_stored(world.play(1).verdict.idle_terms).summed_kw.mean()

    assert 150 < worst_day_kw(True) - worst_day_kw(False) < 210
