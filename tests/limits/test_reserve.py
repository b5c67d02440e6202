"""What is reserved for farms that no sum sees, and for the most that one can hide."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.limits.reserve import RESERVE_WORDS, Reserve, live_limits, reserve, room_taken
from lowmere.core.limits.state import CheckState, dump_state, load_state
from tests.limits.coop import EVERYONE, FARMS, FEEDER, Coop, changed

DECLARED_KW = 1.25**16  # the first power of the grain above a steady 30 kW


def absent(*rows, farms=FARMS):
    return np.isin(np.arange(farms), rows)


@pytest.fixture(scope="module")
def bounds():
    """No farm holds a fallback allowance, and farm 39 has never been heard."""
    coop = Coop(changed([1], replace(FEEDER, firm_cap_kw=0.0), import_kw=900)).run(away=[39])
    return live_limits(coop.feeder, coop.state).bounds


def test_with_every_farm_reporting_only_the_guard_is_reserved(bounds):
    assert reserve(bounds, absent(), 0) == Reserve(guard_kw=bounds.guard_kw)
    assert tuple(RESERVE_WORDS) == Reserve._fields


def test_absent_farms_are_at_their_declared_peaks_with_the_design_rise_and_one_at_its_connection(bounds):
    found = reserve(bounds, absent(0, 1, 2), 0)
    assert found.absent_kw == pytest.approx(2 * 1.28 * DECLARED_KW + bounds.floor_kw[1])
    assert found.absent_kw + found.one_absent_kw == pytest.approx(2 * 1.28 * DECLARED_KW + 900)


def test_a_farm_that_was_never_heard_is_at_its_connection(bounds):
    assert reserve(bounds, absent(39), 0) == Reserve(unheard_kw=400, guard_kw=bounds.guard_kw)
    assert reserve(live_limits(FEEDER, b"").bounds, absent(*EVERYONE), 0).unheard_kw == FARMS * 400


@pytest.mark.parametrize(("stated_kw", "reserved_kw"), [(None, 800), (150.0, 150)])
def test_uninstalled_sites_are_at_their_connections_or_the_operators_figure(stated_kw, reserved_kw):
    feeder = changed([0, 1], replace(FEEDER, uninstalled_peak_kw=stated_kw), installed=False)
    assert reserve(live_limits(feeder, b"").bounds, absent(farms=38), 0).uninstalled_kw == reserved_kw


def test_an_absent_farms_bound_holds_its_fallback_allowance():
    coop = Coop().run()
    draw_kw = coop.load_kw(0) + coop.charging_kw(0, has_missed_round=True)[0]
    assert 1.28 * DECLARED_KW < draw_kw <= live_limits(FEEDER, coop.state).bounds.bound_kw[0, coop.slot]


@given(st.lists(st.tuples(*[st.integers(0, 2000)] * 3), min_size=1, max_size=12))
@pytest.mark.parametrize("has_sun", [False, True])
def test_no_farm_can_hide_more_than_the_guard_whatever_it_reports(has_sun, figures):
    sites = (Site(f"{i:02}", share, Battery(0, 0, 1, 0), *both) for i, (share, *both) in enumerate(figures))
    feeder = Feeder("f", 5000.0, tuple(sites))
    state = CheckState(sunless=() if has_sun else tuple(site.site_id for site in feeder.sites))
    bounds = live_limits(feeder, dump_state(state)).bounds
    guard_kw = reserve(bounds, absent(farms=len(figures)), 0).guard_kw
    assert (bounds.import_kw - bounds.floor_kw <= guard_kw).all()
    assert guard_kw <= (bounds.import_kw + has_sun * bounds.export_kw).max()
    assert (-bounds.export_kw <= bounds.floor_kw).all() and (bounds.floor_kw <= bounds.import_kw).all()


def test_export_connections_widen_the_guard_only_where_farms_generate():
    coop = Coop().run()
    assert live_limits(FEEDER, coop.state).bounds.guard_kw <= 400
    with_sun = live_limits(FEEDER, dump_state(replace(load_state(coop.state), sunless=()))).bounds
    assert with_sun.guard_kw == 800 and (with_sun.floor_kw == -400).all()


def test_one_large_connection_is_paid_for_by_its_floor_and_not_by_the_guard(bounds):
    assert bounds.guard_kw < 750 and bounds.floor_kw[1] == 900 - bounds.guard_kw


@pytest.mark.parametrize("large", [0, 1, 3, 10])
def test_floors_never_take_much_more_than_the_largest_connection_would_as_the_guard(large):
    coop = Coop(changed(range(large), import_kw=1500)).run()
    largest_kw, no_export = 1500 if large else 400, changed(EVERYONE, coop.feeder, export_kw=0)
    for taken in room_taken(coop.feeder, coop.state), room_taken(no_export):
        assert taken.guard_kw + taken.floors_kw <= 1.7 * largest_kw
    with_sun = room_taken(coop.feeder)
    assert with_sun.guard_kw + with_sun.floors_kw <= largest_kw + 400  # the widest range


def test_a_declared_guard_is_the_largest_bound_and_no_farm_charges_above_it():
    coop = Coop(changed([0], replace(FEEDER, guard="declared", firm_cap_kw=None), import_kw=1500)).run(
        hours=2
    )
    bounds = live_limits(coop.feeder, coop.state).bounds
    assert bounds.guard_kw == coop.limit.ceiling_kw == pytest.approx(1.28 * DECLARED_KW)
    assert (bounds.floor_kw == -bounds.export_kw).all()
    assert max(coop.load_kw(i) + coop.charging_kw(i)[1] for i in EVERYONE) == pytest.approx(bounds.guard_kw)
    assert coop.run(replace(coop.feeder, metered=True)).limit.ceiling_kw is None


def test_a_declared_guard_covers_all_of_a_farm_that_has_declared_nothing():
    coop = Coop(changed([0], replace(FEEDER, guard="declared"), import_kw=1500)).run(away=[0])
    assert reserve(live_limits(coop.feeder, coop.state).bounds, absent(), 0).guard_kw == 1500


def test_meters_pay_where_one_connection_is_much_of_the_cap():
    small, large = room_taken(changed([0], import_kw=1500)), room_taken(replace(FEEDER, cap_kw=45_000.0))
    assert small.meters_would_pay and not large.meters_would_pay
    assert large.losses_kw == pytest.approx(45_000 - 45_000 / 1.03) and small.one_absent_kw == 1500


def test_one_site_that_exports_more_than_it_imports_does_not_set_the_guard():
    feeder = changed([0], changed(EVERYONE, export_kw=0), export_kw=1500)
    assert live_limits(feeder, b"").bounds.guard_kw <= 400
