"""A tree of limits: its sections, the hourly check, and the caps that farms hold with no sum."""

from collections import Counter
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.grid.tree import LEAST_SECTION, MAX_SUMMED
from lowmere.core.limits.envelope import binding_limits
from lowmere.core.limits.export import share_of
from lowmere.core.limits.layout import layout_problem
from lowmere.core.limits.recheck import why_it_fails
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.farm.local import charge_limit_kw
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.noise import noise_on
from tests.limits.coop import CAP_KW, FEEDER, START, changed, steady_kw
from tests.limits.trees import TreeCoop, random_tree, with_tree
from tests.open_bugs import still_open
from tests.seeding import drawn

GUARD_KW = 400
SMALL = changed(range(40), import_kw=100.0, share_kw=40.0)  # Each declares about 35 kW, and is reserved 45.


def trees(count=200):
    rng = np.random.default_rng(drawn(0))
    return (random_tree(rng, int(rng.integers(1, 60)), int(rng.integers(8, 400))) for _ in range(count))


def test_every_total_covers_eight_farms_so_every_difference_of_totals_does():
    assert LEAST_SECTION == MIN_SUM
    for feeder in trees():
        assert layout_problem(feeder) is None
        assert min(Counter(feeder.sections).values()) >= MIN_SUM and feeder.section_count <= MAX_SUMMED + 1


def test_a_branchs_sum_has_only_its_own_farms():
    for feeder in trees():
        for branch in feeder.summed_branches:
            below, under = feeder.tree.sections_below(branch.branch_id), feeder.sites_under(branch.branch_id)
            summed = {site for site, at in zip(feeder.sites, feeder.sections, strict=True) if at in below}
            assert summed == set(feeder.summed_on(branch).installed_sites) <= set(under) and summed


def test_sections_do_not_follow_caps_or_which_sites_are_installed():
    for feeder in trees(20):
        branches = tuple(replace(each, cap_kw=1.0, export_cap_kw=None) for each in feeder.branches)
        other = changed(range(0, 400, 3), replace(feeder, branches=branches), installed=False)
        assert other.tree.sections == feeder.tree.sections


@pytest.mark.parametrize(
    ("sizes", "sections"),
    [
        ((8, 12, 20), {1: 8, 2: 12, 3: 20}),
        ((7, 12, 13), {0: 15, 1: 12, 2: 13}),
        ((0, 12, 25), {0: 8, 1: 12, 2: 20}),  # The head's three borrow five.
        ((12, 12, 13), {0: 8, 1: 12, 2: 12, 3: 8}),
        ((11, 12, 12, 0), {0: 8, 1: 11, 2: 9, 3: 12}),
        ((9, 10, 10, 10), {0: 8, 1: 8, 2: 8, 3: 8, 4: 8}),
        ((5, 8, 8, 9, 10), {0: 8, 1: 8, 2: 8, 3: 8, 4: 8}),
    ],
)
def test_flat_branches_keep_their_own_sections_and_the_heads_last_few_move_as_few_as_they_can(
    sizes, sections
):
    feeder = with_tree(*((Branch(str(n), CAP_KW), size) for n, size in enumerate(sizes)))
    assert sorted(Counter(feeder.sections).values()) == sorted(sections.values())
    assert (feeder.tree.homes == tuple(site.branch_id for site in feeder.sites)) == (sizes == (8, 12, 20))


def test_the_heads_last_few_take_in_the_smallest_section_if_no_other_can_spare_any():
    feeder = with_tree(
        (Branch("a", CAP_KW), 9), (Branch("b", CAP_KW), 8), feeder=replace(FEEDER, sites=FEEDER.sites[:19])
    )
    assert feeder.tree.summed == ("a",) and Counter(feeder.sections) == {0: 10, 1: 9}


def test_of_more_branches_than_can_be_summed_the_largest_are():
    sites = tuple(replace(FEEDER.sites[0], site_id=str(n), branch_id=str(n % 20)) for n in range(603))
    feeder = replace(FEEDER, sites=sites, branches=tuple(Branch(str(n), CAP_KW) for n in range(20)))
    assert len(feeder.tree.summed) == MAX_SUMMED and {"0", "1", "2"} < set(feeder.tree.summed)


def nested(spur_kw, inner_kw, on_spur=12, firm=False):
    """Rows 0 to 11 are on the transformer, and the next on its spur."""
    spur = Branch("spur", spur_kw, spur_kw * firm)
    return with_tree((Branch("inner", inner_kw, inner_kw * firm, parent_id="spur"), 12), (spur, on_spur))


@pytest.mark.parametrize(("spur_kw", "inner_kw"), [(1500, 3000), (2200, 1000), (1600, 1000), (4000, 4000)])
def test_awards_fit_each_cap_on_the_way_up_and_what_one_leaves_is_sold_to_the_others(spur_kw, inner_kw):
    coop = TreeCoop(nested(spur_kw, inner_kw)).run(hours=3)
    assert coop.published and why_it_fails(coop.limit, coop.result, load_state(coop.state), True) == ""
    for rows, cap_kw in (12, inner_kw), (24, spur_kw), (40, CAP_KW):
        assert coop.draw_kw(range(rows)) < 1.01 * cap_kw
    assert coop.draw_kw(range(24)) > min(spur_kw, CAP_KW / 2) - GUARD_KW and coop.draw_kw(range(12)) > 500
    assert coop.draw_kw(range(40)) > 0.9 * CAP_KW


def test_a_farm_that_knows_only_its_own_branch_keeps_to_the_spurs_fallback_allowance():
    coop = TreeCoop(nested(1900.0, 3000.0, firm=True)).run(hours=2)
    spur, inner = (binding_limits(coop.limit, name)[0] for name in ("spur", "inner"))
    assert 0 < unpack(inner.fallback_allowance).max() < unpack(coop.limit.fallback_allowance).min()
    assert inner.fallback_allowance == spur.fallback_allowance
    assert (unpack(inner.fallback_slope) >= unpack(spur.fallback_slope)).all()


def test_a_cut_on_a_spur_binds_the_farms_of_the_branch_inside_it_before_any_check():
    coop = TreeCoop(nested(2000.0, 1500.0, firm=True)).run(hours=2)
    coop.caps = [TemporaryCap(coop.now, coop.now + 4, 500.0, 0, branch_id="spur")]
    limit, is_cut = binding_limits(coop.limit, "inner", coop.revised())
    assert is_cut.sum() == 4 and unpack(limit.share_scale)[coop.slot] == 0.25


def test_a_spurs_farms_that_are_summed_higher_up_count_at_their_connections():
    coop = TreeCoop(nested(2400.0, 3000.0, on_spur=3)).run(hours=2)
    spur = next(each for each in coop.feeder.branches if each.branch_id == "spur")
    assert live_limits(coop.feeder, coop.state, spur).bounds.uninstalled_kw == 3 * 400
    assert 600 < coop.draw_kw(range(12)) < 1.01 * 2400 - 3 * 400 and coop.charging_kw(13)[1] > 0


def test_a_large_farms_floor_is_lower_the_more_branches_it_takes_room_from():
    feeder = changed([0], replace(SMALL, cap_kw=1600.0), import_kw=1500.0)
    inner = with_tree((Branch("inner", 1200.0), 12), feeder=feeder)
    deep = with_tree(
        (Branch("inner", 1200.0, parent_id="spur"), 12), (Branch("spur", 1300.0), 20), feeder=feeder
    )
    flat_kw, deep_kw = (live_limits(each, b"").bounds.floor_kw[0] for each in (inner, deep))
    assert 0 < deep_kw < flat_kw
    for branch in deep.summed_branches:
        bounds = live_limits(deep, b"", branch).bounds
        assert (bounds.import_kw - bounds.floor_kw).max() <= bounds.guard_kw


def transformer(cap_kw, feeder=SMALL):
    return with_tree((Branch("pole", cap_kw), 3), feeder=feeder)


def limits_kw(coop, rows=range(3)):
    return [float(charge_limit_kw(coop.farms[row].site, coop.heard[row], coop.now, 1)[0]) for row in rows]


@pytest.mark.parametrize("cap_kw", [150.0, 190.0, 230.0, 290.0])
def test_a_branch_with_no_sum_fits_whoever_charges_with_all_at_their_peaks_and_one_at_its_connection(cap_kw):
    demand_kw = steady_kw()
    demand_kw[:, 7 * DAY :] /= 3  # a quiet night
    coop = TreeCoop(transformer(cap_kw), demand_kw).run(hours=3)
    peaks_kw = [1.28 * load_state(coop.state).highest_kw[f"{row:02}"] for row in range(3)]
    draws_kw = [coop.draw_kw([row]) for row in range(3)]
    charges = [coop.charging_kw(row)[1] > 0 for row in range(3)]
    assert charges == [cap_kw > 160] * 3
    for loads in product(("charging", "peak", "connection"), repeat=3):
        if loads.count("connection") <= 1 and any(charges[n] for n in range(3) if loads[n] == "charging"):
            each_kw = ({"charging": draws_kw[n], "peak": peaks_kw[n]}.get(loads[n], 100) for n in range(3))
            assert 1.03 * sum(each_kw) <= cap_kw


def test_a_branch_with_no_sum_adds_nothing_to_outcomes_or_to_the_noise_and_lets_two_meters_steer():
    coop = TreeCoop(feeder := transformer(290.0, replace(SMALL, metered=True))).run(hours=2)
    assert not coop.limit.branches and feeder.has_two_meters and noise_on(feeder) == noise_on(SMALL)
    assert not coop.heard[3].charge_limits and not coop.heard[3].branches
    assert [farm[0] for each in coop.heard[0].charge_limits for farm in each.farms] == ["00"]


@still_open("its limit is what the cap leaves beyond its neighbours' declared peaks")
def test_a_farm_under_a_branch_with_no_sum_learns_nothing_of_its_neighbours_peaks():
    demand_kw = steady_kw()
    demand_kw[1] *= 1.2
    usual, other = (TreeCoop(transformer(290.0), kw).run(hours=3) for kw in (None, demand_kw))
    assert usual.heard[0].charge_limits == other.heard[0].charge_limits


def test_under_a_branch_with_no_sum_only_a_grant_lets_a_farm_charge_from_the_grid():
    coop = TreeCoop(transformer(290.0)).run(hours=3)
    assert coop.charging_kw(0)[0] == 0 < coop.charging_kw(3)[0] and coop.charging_kw(0)[1] > 0


def test_a_farm_whose_limit_is_older_than_its_outcome_or_unknown_charges_nothing():
    coop = TreeCoop(transformer(290.0)).run(hours=2)
    old = coop.heard[0]
    for heard in old, replace(coop.run().heard[0], charge_limits=()):
        coop.heard[0] = heard
        assert coop.charging_kw(0) == (0, 0)


def test_a_farm_is_signalled_only_while_the_limit_that_it_surely_heard_still_holds():
    coop, everyone = TreeCoop(transformer(290.0)).run(hours=3), set(range(40))
    assert coop.signalled() == everyone
    assert coop.run(left_out=[1, 5]).signalled() == everyone - {1}
    assert coop.run().signalled(changed([3], coop.feeder, branch_id="pole")) == everyone - {0, 1, 2, 3}
    coop.caps = [TemporaryCap(coop.now + 1, coop.now + 12, 250.0, 0, branch_id="pole")]
    assert coop.signalled() == everyone - {0, 1, 2}
    assert coop.run().signalled() == everyone and 200 > sum(limits_kw(coop)) > 150


def test_a_farm_is_not_signalled_under_a_cut_if_a_round_has_opened_with_a_higher_limit():
    coop, everyone = TreeCoop(transformer(290.0)).run(hours=2), set(range(40))
    higher, off_the_pole = coop.revised(), coop.revised(feeder=changed([2], coop.feeder, branch_id=""))
    coop.caps = [TemporaryCap(coop.now, coop.now + 12, 250.0, 0, branch_id="pole")]
    assert coop.run().signalled(opened=coop.revised()) == everyone
    assert coop.signalled(opened=higher) == coop.signalled(opened=off_the_pole) == everyone - {0, 1, 2}


def export_kw(coop, rows):
    """What these farms may export together, each by the last that it heard."""
    return sum(coop.heard[row].site_limit_kw(f"{row:02}", "export", coop.now, 1)[0] for row in rows)


@pytest.mark.parametrize("is_timed", [False, True])
def test_a_farm_that_joins_a_branch_gets_only_the_export_that_no_other_can_still_hold(is_timed):
    coop = TreeCoop(with_tree((Branch("mill", CAP_KW, export_cap_kw=None if is_timed else 900.0), 9)))
    coop.caps = [TemporaryCap(START, START + DAY, 900.0, 0, branch_id="mill", direction="export")] * is_timed
    assert export_kw(coop.run(hours=2), range(9)) == pytest.approx(900)
    grown = changed([9], coop.feeder, branch_id="mill")
    for away in range(9), range(9), range(4), range(4), (), ():
        assert export_kw(coop.run(grown, away=away), range(10)) <= 900.01
    assert [export_kw(coop, [row]) for row in range(10)] == pytest.approx([90] * 10)


def test_a_farm_keeps_to_its_part_of_every_export_cap_above_it():
    inner = Branch("inner", CAP_KW, parent_id="spur", export_cap_kw=90.0)
    coop = TreeCoop(with_tree((inner, 3), (Branch("spur", CAP_KW, export_cap_kw=600.0), 9))).run(hours=2)
    assert [export_kw(coop, [row]) for row in (0, 3, 12)] == pytest.approx([30, 50, np.inf])


@pytest.mark.parametrize("why", ["not_curtailing", "of_the_last_release"])
@pytest.mark.parametrize("is_timed", [False, True])
def test_a_farm_that_holds_no_part_comes_off_its_branchs_export_cap_and_is_named(is_timed, why):
    coop = TreeCoop(with_tree((Branch("pole", CAP_KW, export_cap_kw=None if is_timed else 700.0), 3)))
    coop.caps = [TemporaryCap(START, START + DAY, 700.0, 0, branch_id="pole", direction="export")] * is_timed
    getattr(coop, why).add("02")
    assert 0 < export_kw(coop.run(hours=2), range(2)) <= 700 - 400
    (alarm,) = coop.result.alarms
    assert alarm.text.startswith("on branch pole") and alarm.text.endswith("700 kW: 02")


def test_a_timed_cap_on_export_that_a_branchs_unlimited_sites_can_pass_raises_an_alarm():
    coop = TreeCoop(changed([0], with_tree((Branch("pole", CAP_KW), 3)), curtails=False), None, steady_kw())
    coop.caps = [TemporaryCap(START, START + DAY, 399.0, 0, branch_id="pole", direction="export")]
    assert coop.run().kinds == {AlarmKind.EXPORT_CAP_UNHELD}


def test_a_sudden_cap_on_a_branchs_export_goes_by_what_its_farms_last_declared():
    coop = TreeCoop(with_tree((Branch("pole", CAP_KW), 3)))
    coop.not_curtailing = {"02"}
    coop.run().caps = [TemporaryCap(START, START + DAY, 700.0, 0, branch_id="pole", direction="export")]
    assert not coop.result.alarms
    coop.heard = {row: coop.revised().for_farm(f"{row:02}") for row in range(3)}
    assert 0 < export_kw(coop, range(2)) <= 700 - 400


def pole_with_export_cap(cap_kw, count=3):
    coop = TreeCoop(with_tree((Branch("pole", CAP_KW), count))).run()
    coop.caps = [TemporaryCap(START, START + DAY, cap_kw, 0, branch_id="pole", direction="export")]
    return coop


def most_export_kw(coop, rows=range(3)):
    return sum(min(export_kw(coop, [row]), 400) for row in rows)


@pytest.mark.parametrize("change", ["set", "lowered", "joined", "another stops curtailing"])
def test_a_farm_that_is_cut_off_before_it_hears_of_its_part_comes_off_its_branchs_export_cap(change):
    coop, cap_kw = pole_with_export_cap(900.0, 2 if change == "joined" else 3), 900
    if change != "set":
        coop.run(hours=2)
    if change == "lowered":
        coop.caps = [replace(coop.caps[0], cap_kw=(cap_kw := 600))]
    if change == "another stops curtailing":
        coop.not_curtailing = {"01"}
    coop.run(with_tree((Branch("pole", CAP_KW), 3)), hours=3, away=[2])
    unlimited = [1] * bool(coop.not_curtailing)
    assert export_kw(coop, [0]) > 0
    assert most_export_kw(coop, {0, 1, 2} - {*unlimited}) + 400 * len(unlimited) <= cap_kw
    (alarm,) = coop.result.alarms
    assert alarm.text.startswith("on branch pole") and alarm.text.endswith("02")
    coop.not_curtailing = set()
    assert most_export_kw(coop.run(hours=3)) == pytest.approx(cap_kw) and not coop.result.alarms


def test_a_sudden_cap_on_a_branchs_export_allows_for_a_farm_that_has_no_link():
    coop = pole_with_export_cap(700.0)
    coop.heard |= {row: coop.revised(away=[2]).for_farm(f"{row:02}") for row in range(2)}
    assert 400 < most_export_kw(coop) <= 700


def test_a_farm_that_is_cut_off_after_it_has_heard_of_its_part_costs_the_others_nothing():
    coop = pole_with_export_cap(900.0).run(hours=2).run(hours=3, away=[2])
    assert most_export_kw(coop) == pytest.approx(900) and not coop.result.alarms


def test_no_farm_of_a_tree_reads_a_higher_export_share_than_it_was_dealt():
    feeder = with_tree((Branch("pole", 400.0, parent_id="spur"), 3), (Branch("spur", 1300.0), 9))
    coop = TreeCoop(replace(feeder, export_cap_kw=3000.0), solar_kw=steady_kw(5.0)).run(hours=3)
    dealt = load_state(coop.state).issued_export_shares
    assert dealt["00"] > dealt["39"] and share_of(coop.limit, "00", "spur") == dealt["00"]
    assert all(share_of(coop.limit, "00", name) <= dealt["00"] for name in ("", "pole", None))


@pytest.mark.parametrize(
    ("branches", "words"),
    [
        (
            [(Branch("a", 900.0, parent_id="b"), 1), (Branch("b", 900.0, parent_id="a"), 1)],
            "itself: a in b in a",
        ),
        ([(Branch("a", 900.0, parent_id="south"), 1)], "must be on the same feeder"),
        (
            [(Branch("a", 900.0, parent_id="b"), 5), (Branch("b", 900.0), 5)],
            "branch b of feeder f would be 1000",
        ),
    ],
)
def test_a_tree_that_cannot_be_held_is_refused(branches, words):
    assert words in layout_problem(with_tree(*branches))


def test_an_export_cap_that_a_branchs_unlimited_sites_can_pass_is_refused():
    feeder = changed([0], with_tree((Branch("a", 900.0, export_cap_kw=399.0), 3)), curtails=False)
    assert "branch a of feeder f that can't curtail" in layout_problem(feeder)
