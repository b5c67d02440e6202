"""The hourly check on a feeder with branches or an export cap, and the layouts that are refused."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.limits.envelope import binding_limits
from lowmere.core.limits.layout import layout_problem
from lowmere.core.limits.recheck import why_it_fails
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.settings import Prices, outlook_at
from tests.limits.coop import CAP_KW, FEEDER, START, Coop, changed, steady_kw

BRANCH, GUARD_KW = range(20), 400


def branched(cap_kw=2000.0, rows=BRANCH, feeder=FEEDER):
    return replace(changed(rows, feeder, branch_id="b"), branches=(Branch("b", cap_kw, cap_kw),))


def draw_kw(coop, rows, which, **active):
    """With every battery charging all that it may: by its allowance if `which` is 0, or by its award."""
    return sum(coop.load_kw(row) + coop.charging_kw(row, **active)[which] for row in rows)


@pytest.mark.parametrize("cap_kw", [1200.0, 1500.0, 3000.0])
def test_awards_fill_a_branchs_room_and_the_feeder_sells_the_rest_to_others(cap_kw):
    coop = Coop(branched(cap_kw)).run(hours=2)
    assert min(cap_kw, CAP_KW / 2) - GUARD_KW < draw_kw(coop, BRANCH, 1) < 1.01 * cap_kw
    assert 0.97 * CAP_KW < coop.awarded_draw_kw() < 1.01 * CAP_KW
    assert coop.published


def test_a_rounds_reason_names_a_branch_only_if_it_binds():
    reasons = [Coop(branched(cap_kw)).run(hours=2).result.reason for cap_kw in (1200.0, 1500.0, 3000.0)]
    assert ["branch b binds" in reason for reason in reasons] == [True, True, False]


@pytest.mark.parametrize("away", [(), range(5), BRANCH])
def test_the_fallback_allowance_fits_the_branch_whoever_misses_the_round(away):
    coop = Coop(branched(1800.0)).run(hours=2).run(away=away)
    load_kw = sum(map(coop.load_kw, BRANCH))
    assert draw_kw(coop, BRANCH, 0, has_missed_round=True) + 0.28 * load_kw + 800 <= 1800
    assert coop.charging_kw(39)[0] > coop.charging_kw(19)[0]


def test_a_temporary_cap_on_a_branch_binds_only_that_branch():
    coop = Coop(branched())
    coop.caps = [TemporaryCap(START, START + DAY, 1200.0, 0, branch_id="b")]
    coop.run(hours=2)
    assert 1200 - GUARD_KW < draw_kw(coop, BRANCH, 1) < 1212 and coop.awarded_draw_kw() > 0.97 * CAP_KW
    assert [unpack(coop.active(row).limit.share_scale).min() for row in (0, 39)] == pytest.approx([0.6, 1])


def test_a_farm_that_hears_of_a_cut_on_its_branch_keeps_to_it_before_any_check():
    coop = Coop(branched()).run(hours=2)
    coop.caps = [TemporaryCap(coop.now, coop.now + 4, 500.0, 0, branch_id="b")]
    limit, is_cut = binding_limits(coop.limit, "b", coop.outlook)
    assert is_cut.sum() == 4 and unpack(limit.share_scale)[coop.slot] == 0.25
    assert unpack(limit.fallback_allowance)[coop.slot] < 0
    assert not binding_limits(coop.limit, "", coop.outlook)[1].any()


def test_a_farm_on_a_branch_that_was_not_checked_charges_nothing():
    coop = Coop().run(hours=2)
    coop.farms[0].site = replace(coop.farms[0].site, branch_id="new")
    assert coop.charging_kw(0) == (0, 0) and min(coop.charging_kw(1)) > 0


def test_load_alone_over_a_branchs_cap_refuses_the_round_and_names_the_branch():
    coop = Coop(branched(500.0)).run()
    assert not coop.published and "branch b: forecast over the cap" in coop.result.reason
    (alarm,) = (each for each in coop.result.alarms if each.kind == AlarmKind.OVERLOAD_FORECAST)
    assert alarm.text.startswith("on branch b")
    assert [unpack(coop.active(row).limit.required_discharge).any() for row in (0, 39)] == [True, False]


def test_one_total_for_a_feeder_with_branches_is_no_sum():
    coop = Coop(branched()).run(spoil=lambda kw: kw.sum(0))
    assert not coop.published and not coop.limit.cleared


def test_signers_refuse_limits_that_a_branchs_evidence_does_not_support():
    coop = Coop(branched()).run(hours=2)
    state, own = load_state(coop.state), coop.result.branches["b"]
    assert why_it_fails(coop.limit, coop.result, state, True) == ""
    oversold = replace(own, award_terms={"summed_kw": pack(np.full(DAY, 2100.0))})
    for branches in {}, {"b": oversold}:
        assert "on branch b" in why_it_fails(coop.limit, replace(coop.result, branches=branches), state, True)


def test_no_farm_can_hide_more_than_the_guard_of_its_branch_or_of_its_feeder():
    feeder = branched(feeder=changed([0, 30], import_kw=1500))
    whole, own = (live_limits(feeder, b"", each).bounds for each in (None, *feeder.branches))
    assert (own.floor_kw == whole.floor_kw[:20]).all()
    for bounds in whole, own:
        assert (bounds.import_kw - bounds.floor_kw).max() <= bounds.guard_kw


def test_export_shares_fit_the_cap_with_the_sites_that_cannot_curtail_at_their_connections():
    feeder = changed(
        [0], changed([1], replace(FEEDER, export_cap_kw=3000.0), installed=False), curtails=False
    )
    assert 2900 < 800 + 38 * 400 * Coop(feeder).run().limit.export_share <= 3000
    assert Coop().run().limit.export_share is None


def test_a_farm_that_may_not_know_of_a_lower_export_cap_is_remembered_at_its_old_share():
    coop = Coop(replace(FEEDER, export_cap_kw=8000.0)).run(hours=2, away=[0])
    old_share = load_state(coop.state).export_shares["01"]
    coop.run(replace(FEEDER, export_cap_kw=4000.0), hours=2, away=[0, 1])
    shares = load_state(coop.state).export_shares
    assert (shares["00"], shares["01"]) == (1, old_share) == (1, pytest.approx((0.98 * 20 - 1) / 39))
    assert 0.96 * 4000 < 400 * sum(shares.values()) < 0.981 * 4000


def test_under_an_export_cap_every_export_can_be_reported_even_after_a_week_with_no_sun():
    coop = Coop(changed([0], replace(FEEDER, export_cap_kw=3000.0), import_kw=1500)).run()
    assert (live_limits(coop.feeder, coop.state).bounds.floor_kw == -400).all()


def test_plans_are_told_how_much_of_the_usual_export_fits():
    feeder = replace(FEEDER, export_cap_kw=1400.0, metered=True)
    coop = Coop(feeder, solar_kw=steady_kw(100.0)).run()
    assert unpack(coop.limit.export_room) == pytest.approx(0.5, abs=0.02)
    assert "the export cap binds, at 1400 kW" in coop.result.reason
    assert "export" not in Coop(feeder).run().result.reason


def test_a_plan_exports_now_to_keep_room_for_the_hours_when_the_export_cap_will_bind():
    def stores_up_to_kwh(export_cap_kw):
        coop = Coop(replace(FEEDER, export_cap_kw=export_cap_kw, metered=True), solar_kw=solar_kw).run()
        tariff = [Prices(coop.now, pack(np.full(DAY, 0.3)), pack(np.full(DAY, 0.1)), 0)]
        active = coop.active(0, outlook=outlook_at(coop.now, CAP_KW, tariff, []))
        return local.step_inputs(coop.farms[0], coop.now, active).targets.from_surplus_kwh

    slots = np.arange(steady_kw().shape[1]) % DAY
    solar_kw = steady_kw(1.0) * np.select([slots < 8, slots < 24], [50, 200])
    assert stores_up_to_kwh(3000.0) == 0 < stores_up_to_kwh(30_000.0)


@pytest.mark.parametrize(
    ("feeder", "words"),
    [
        (branched(1999.0), "would be 2000 kW, over its cap of 1999 kW"),
        (changed([3], branch_id="b"), "03 would be on branch b, but feeder f has no such branch"),
        (changed([0], replace(FEEDER, export_cap_kw=399.0), curtails=False), "may export 400 kW"),
    ],
)
def test_a_layout_that_cannot_be_held_is_refused(feeder, words):
    assert words in layout_problem(feeder)


@pytest.mark.parametrize("farms", [0, 7, 8, 32, 33, 40])
def test_a_branch_of_any_size_is_accepted_and_no_total_covers_under_eight_farms(farms):
    assert layout_problem(feeder := branched(4000.0, range(farms))) is None
    assert np.unique_counts(feeder.sections).counts.min() >= 8


def test_a_roomy_branchs_terms_count_the_allowance_that_it_was_given():
    results = [Coop(branched(kw)).run(hours=2).result for kw in (CAP_KW, 2 * CAP_KW)]
    one, other = (each.branches["b"] for each in results)
    assert one.allowance == other.allowance == results[0].allowance
    assert unpack(one.summed_kw) == pytest.approx(unpack(other.summed_kw))
