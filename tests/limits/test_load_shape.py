"""Two outcomes, which every farm is sent, must not show the day of a farm that only one of them sums (P5)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.limits.load_shape import PART
from lowmere.core.limits.state import dump_state, load_state
from lowmere.core.protocol.caps import TemporaryCap
from tests.limits.coop import CAP_KW, FEEDER, START, Coop, changed
from tests.limits.trees import TreeCoop, with_tree
from tests.open_bugs import still_open

ONE = 3
BUSY = np.isin(np.arange(DAY), [3, 9, 20, 21, 40, 45, 50, 70, 77, 90])
SMALL = replace(FEEDER, sites=FEEDER.sites[:20])


def days_kw(farms=20, usual_kw=30.0):
    """Every farm's load is flat, but for the machines of ONE."""
    kw = np.full((farms, WEEK + 9 * DAY), usual_kw)
    kw[ONE] += 40 * np.resize(BUSY, kw.shape[1])
    return kw


def detail(before, after):
    """The most that the difference of two rows varies within any four hours."""
    return np.ptp(np.reshape(after - before, (-1, PART)), axis=1).max()


def assert_no_detail(before, after, names=("headroom", "fallback_allowance", "fallback_slope")):
    for name in names:
        was, now = (unpack(getattr(limit, name)) for limit in (before, after))
        assert np.ptp(was) > 1e-3 and (was != now).any() and detail(was, now) < 1e-5, name


def no_shift(feeder=SMALL):
    """ONE has no battery to reserve for, so that limits are linear in the summed load."""
    return changed(
        [ONE], replace(feeder, design_shift_h=0.0), battery=replace(feeder.sites[0].battery, kwh=0.0, kw=0.0)
    )


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_farm_that_misses_a_round_moves_the_limits_only_by_four_hours_at_a_time(comes_back):
    demand_kw = days_kw()
    demand_kw[0] += 50 * (np.arange(demand_kw.shape[1]) % DAY // 6 % 2)
    coop = Coop(no_shift(), demand_kw)
    before = coop.run(hours=2, away=[ONE] * comes_back).limit
    after = coop.run(away=[ONE] * (not comes_back)).limit
    assert coop.published
    assert_no_detail(before, after)


def test_a_farm_that_loses_its_readings_is_hidden_as_an_absent_one_is():
    coop = Coop(no_shift(), days_kw())
    before = coop.run(hours=2).limit
    coop.absences[ONE] = [(START - WEEK, START + DAY)]
    assert_no_detail(before, coop.run().limit, ["headroom"])


def test_a_branchs_limits_hide_its_absent_farm():
    spur = Branch("spur", 0.6 * CAP_KW, firm_cap_kw=0.6 * CAP_KW)
    coop = TreeCoop(no_shift(with_tree((spur, 30))), days_kw(40))
    before, after = (coop.run(hours=2, away=away).limit.branches[0][1] for away in ([], [ONE]))
    assert_no_detail(before, after)


def test_the_discharge_that_a_cut_requires_does_not_show_a_farm_that_has_joined():
    demand_kw = days_kw()
    coop = Coop(SMALL, demand_kw)
    coop.caps = [TemporaryCap(START - DAY, START + 2 * DAY, 500.0, 0)]
    before, after = (unpack(coop.run(away=away).limit.required_discharge) for away in ([ONE], []))
    assert before.min() > 0 and after.max() < 1 and detail(before, after) < 1e-5
    assert after.min() >= 2 * (640 - 500) / 640 - 1e-6


def test_the_room_for_export_does_not_show_an_absent_farm():
    demand_kw = days_kw()
    coop = Coop(replace(SMALL, export_cap_kw=1500.0), demand_kw, np.full_like(demand_kw, 80.0))
    before, after = (1 / unpack(coop.run(away=away).limit.export_room) for away in ([], [ONE]))
    assert np.ptp(before) > 1e-3 and detail(before, after) < 1e-5


def test_a_kept_shape_allows_no_more_without_a_signal_than_the_sum_itself():
    demand_kw = days_kw() * np.random.default_rng(0).lognormal(0, 0.3, (20, WEEK + 9 * DAY))
    kept, exact = (Coop(SMALL, demand_kw).run(away=[ONE, 5]) for _ in range(2))
    exact.state = dump_state(replace(load_state(exact.state), load_shapes={}))
    kept.run(), exact.run()
    assert (kept.allowance <= exact.allowance + 1e-6).all() and (kept.allowance > 0).all()
    assert (kept.allowance < exact.allowance).any() and (kept.terms.total_kw <= CAP_KW).all()
    assert (unpack(kept.limit.fallback_slope) >= unpack(exact.limit.fallback_slope) - 1e-6).all()
    assert kept.limit.cleared == exact.limit.cleared


@pytest.mark.parametrize(
    ("at_first", "later", "days", "is_replaced"),
    [
        ([ONE], [ONE], 0, True),
        ([], [ONE], 6, False),
        ([], [ONE], 7, True),
        (range(7), [], 0, False),
        (range(8), [], 0, True),
        ([], range(8), 0, False),
    ],
)
def test_only_a_sum_of_the_same_farms_or_eight_more_or_other_days_replaces_the_shape(
    at_first, later, days, is_replaced
):
    coop = Coop(SMALL, days_kw()).run(away=at_first)
    coop.now += days * DAY
    assert (load_state(coop.run(away=later).state).load_shapes[""].taken == coop.now) == is_replaced


@pytest.mark.parametrize(("peak_kw", "is_over"), [(200.0, False), (220.0, True)])
def test_a_farm_that_joins_brings_no_discharge_to_hours_that_are_under_the_cap(peak_kw, is_over):
    """Its busy time is not the others', so the raised shape is over the cap whether or not the load is."""
    demand_kw = np.full((20, WEEK + 9 * DAY), 20.0)
    slots = np.arange(demand_kw.shape[1]) % DAY
    demand_kw[:, slots == 8] = peak_kw
    demand_kw[ONE] = 390.0 * (slots == 2)
    limit = Coop(SMALL, demand_kw).run(away=[ONE]).run(hours=2).limit
    assert np.flatnonzero(unpack(limit.required_discharge)).tolist() == [8] * is_over


@still_open("the kept shape is raised for four hours at a time, so that it shows no one farm's day")
def test_a_farm_that_joins_brings_no_discharge_to_a_quarter_hour_beside_a_true_overload():
    demand_kw = np.full((20, WEEK + 9 * DAY), 20.0)
    slots = np.arange(demand_kw.shape[1]) % DAY
    demand_kw[:, slots == 8], demand_kw[:, slots == 12] = 220.0, 200.0
    demand_kw[ONE] = 390.0 * (slots == 2)
    limit = Coop(SMALL, demand_kw).run(away=[ONE]).run(hours=2).limit
    assert np.flatnonzero(unpack(limit.required_discharge)).tolist() == [8]
