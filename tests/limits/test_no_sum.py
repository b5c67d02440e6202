"""A round with no sum is refused, and allows what farms' declared peaks show to fit (RND-10)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import Branch
from lowmere.core.limits.check import after_gap
from lowmere.core.limits.envelope import binding_limits, unchecked_cuts
from lowmere.core.limits.state import dump_state, load_state
from lowmere.core.protocol.caps import TemporaryCap
from tests.limits.coop import CAP_KW, FEEDER, SITES, Coop, changed, steady_kw

SILENT = range(20)


def test_farms_are_awarded_even_parts_of_the_room_that_their_usual_peaks_leave():
    coop = Coop(replace(FEEDER, metered=True, firm_cap_kw=None)).run(has_sum=False)
    assert not coop.published and not coop.result.summed_kw and not coop.limit.cleared
    assert 0.95 * CAP_KW < coop.awarded_draw_kw() <= CAP_KW
    assert np.ptp([coop.charging_kw(row)[1] for row in SILENT]) < 1e-6


def test_a_metered_feeder_that_is_too_small_for_a_sum_still_charges():
    coop = Coop(replace(FEEDER, cap_kw=600.0, sites=SITES[:6], metered=True)).run(hours=3, has_sum=False)
    assert 0.95 * 600 < coop.awarded_draw_kw() <= 600


@pytest.mark.parametrize("has_sum", [True, False])
def test_farms_that_hear_charge_only_what_silent_ones_leave(has_sum):
    coop = Coop(replace(FEEDER, cap_kw=6000.0, firm_cap_kw=6000.0)).run()
    coop.run(replace(FEEDER, cap_kw=5500.0, firm_cap_kw=5500.0), away=SILENT, has_sum=has_sum)
    assert coop.charging_kw(0, has_missed_round=True)[0] > 80 > coop.charging_kw(39)[0]
    assert coop.cut_off_draw_kw() <= 5500 - 800
    silent_kw = sum(np.subtract(*coop.charging_kw(row)) for row in SILENT)  # They have no grants.
    assert coop.awarded_draw_kw() + silent_kw <= 5500


def test_what_silent_farms_may_charge_under_a_cut_is_shown_and_pages():
    coop = Coop().run()
    silent_kw = sum(coop.charging_kw(row, has_missed_round=True)[0] for row in SILENT)
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, 1500.0, 0))
    coop.run(away=SILENT, has_sum=False)
    assert coop.terms.absent_charging_kw[0] >= silent_kw > 500
    assert coop.kinds == {AlarmKind.TEMPORARY_CAP_UNCHECKED} and "silent farms" in coop.result.alarms[0].text
    assert coop.charging_kw(39) == (0, 0) and not unpack(coop.limit.required_discharge).any()


def test_after_the_store_has_lost_outcomes_absent_farms_may_hold_any_allowance():
    coop = Coop(replace(FEEDER, firm_cap_kw=None)).run()
    coop.state = dump_state(after_gap(coop.feeder, load_state(coop.state), coop.now))
    assert coop.run(away=SILENT).terms.absent_charging_kw == pytest.approx(CAP_KW / 2 / 2)


def cut(coop, cap_kw, branch_id=""):
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, cap_kw, 0, branch_id=branch_id))
    return coop


def keeps_its_share(coop, row):
    return binding_limits(coop.limit, coop.farms[row].site.branch_id, coop.outlook)[1][coop.slot]


@pytest.mark.parametrize("cap_kw", [1000.0, 2000.0])
def test_farms_keep_their_shares_under_a_new_cap_until_a_round_has_a_sum(cap_kw):
    coop = cut(Coop().run(), cap_kw)
    assert keeps_its_share(coop.run(hours=3, has_sum=False), 0)
    assert not keeps_its_share(coop.run(), 0) and not keeps_its_share(coop.run(has_sum=False), 0)


def test_they_do_so_under_a_lower_usual_cap_too():
    assert keeps_its_share(Coop().run().run(replace(FEEDER, cap_kw=1000.0), has_sum=False), 0)


def test_a_branch_with_no_sum_keeps_its_shares_while_the_rest_are_checked():
    feeder = changed(range(8), replace(FEEDER, branches=(Branch("mill", 800.0),)), branch_id="mill")
    coop = cut(Coop(feeder).run(), 200.0, "mill").run(left_out=range(8))
    assert keeps_its_share(coop, 0) and not keeps_its_share(coop, 39)


def test_a_sum_that_lacks_the_load_which_overfills_a_new_cap_does_not_end_the_shares():
    coop = cut(Coop().run(), 1000.0).run(left_out=SILENT)
    assert keeps_its_share(coop, 39) and not unpack(coop.limit.required_discharge).any()


def test_a_feeder_that_is_too_small_for_a_sum_leaves_its_shares_where_its_peaks_fit():
    small = replace(FEEDER, cap_kw=600.0, sites=SITES[:6], metered=True)
    kept = [keeps_its_share(cut(Coop(small), kw).run(has_sum=False), 0) for kw in (150.0, 400.0)]
    assert kept == [True, False]


def test_discharge_goes_on_through_rounds_with_no_sum_and_ends_with_the_cap():
    coop = cut(Coop().run(), 1000.0).run()
    required = unpack(coop.limit.required_discharge)
    assert required.min() > 0.3
    assert unpack(coop.run(hours=2, has_sum=False).limit.required_discharge) == pytest.approx(required)
    coop.caps.clear()
    assert not unpack(coop.run(has_sum=False).limit.required_discharge).any() and not keeps_its_share(coop, 0)


@pytest.mark.parametrize("seed", range(3))
def test_no_round_without_a_sum_loosens_a_restriction(seed):
    rng, coop = np.random.default_rng(seed), Coop(replace(FEEDER, cap_kw=1000.0, sites=SITES[:10])).run()
    for _ in range(12):
        if rng.random() < 0.4:
            cut(coop, rng.uniform(150, 600))
        before, has_sum = coop.limit, rng.random() < 0.4
        after = coop.run(has_sum=has_sum, away=range(rng.integers(3))).limit
        if not has_sum:
            assert (unpack(after.required_discharge) >= unpack(before.required_discharge)).all()
            assert (unchecked_cuts(after, coop.outlook) >= unchecked_cuts(before, coop.outlook)).all()


def test_discharge_under_a_cut_goes_on_when_a_sum_lacks_the_farms_that_overfill_it():
    coop = cut(Coop().run(), 1000.0).run()
    required = unpack(coop.limit.required_discharge)
    assert unpack(coop.run(hours=2, away=SILENT).limit.required_discharge) == pytest.approx(required)


def test_a_feeder_that_is_too_small_for_a_sum_does_not_keep_its_shares_for_good_under_a_lower_usual_cap():
    small = replace(FEEDER, cap_kw=600.0, sites=SITES[:6], metered=True)
    coop = Coop(small).run(has_sum=False).run(replace(small, cap_kw=185.0), has_sum=False)
    assert not keeps_its_share(coop, 0)


def test_discharge_under_the_usual_cap_goes_on_when_a_sum_lacks_the_farms_that_overfill_it():
    coop = Coop(demand_kw=steady_kw(120.0)).run()
    required = unpack(coop.limit.required_discharge)
    assert unpack(coop.run(hours=2, away=range(12)).limit.required_discharge) == pytest.approx(required)


def test_discharge_outlasts_a_deeper_cut_that_comes_and_goes_while_farms_are_absent():
    coop = cut(Coop().run(), 1000.0).run()
    required = unpack(coop.limit.required_discharge)
    cut(coop, 900.0).run(away=SILENT).caps.pop()
    assert unpack(coop.run(away=SILENT).limit.required_discharge) == pytest.approx(required)


@pytest.mark.parametrize("is_removed", [False, True], ids=["the others draw less", "they leave the roster"])
def test_discharge_that_is_held_for_absent_farms_ends_once_their_peaks_fit(is_removed):
    coop = Coop(demand_kw=steady_kw(120.0)).run().run(away=range(28, 40))
    if is_removed:
        coop.feeder, coop.farms, coop.absences = replace(FEEDER, sites=SITES[:28]), coop.farms[:28], [()] * 28
    else:
        coop.demand_kw[:28] /= 2
    assert coop.run(away=range(28, 40)).published and not unpack(coop.limit.required_discharge).any()


def test_a_sum_that_holds_no_reading_does_not_end_the_shares():
    assert keeps_its_share(cut(Coop(demand_kw=np.nan * steady_kw()), 1000.0).run(), 0)
