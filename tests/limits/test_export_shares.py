"""Export shares on a feeder with branches: they must suit the export cap and each branch's import cap."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.site import Branch
from lowmere.core.limits.export import needed_share_of, share_of
from tests.limits.coop import EVERYONE, FEEDER, Coop, changed, steady_kw

PUMPS, SUNNY, OTHER_BRANCH = range(8), range(8, 12), range(12, 30)


def two_branches(export_cap_kw, cap_kw=1200.0):
    feeder = changed(OTHER_BRANCH, changed(range(12), FEEDER, branch_id="a"), branch_id="b")
    return replace(feeder, branches=(Branch("a", cap_kw), Branch("b", 1800.0)), export_cap_kw=export_cap_kw)


def pumping(export_cap_kw):
    """Eight farms with no sun draw 1,600 kW on branch a, so its other four must give 400 kW."""
    demand_kw, solar_kw = steady_kw(), steady_kw(250.0)
    demand_kw[:8], solar_kw[:8] = steady_kw(200.0, 8), 0
    return Coop(two_branches(export_cap_kw), demand_kw, solar_kw).run(hours=2)


def held_kw(coop, rows):
    """What these farms may export with no signal, each by the last outcome that it heard."""
    sites = [(coop.held[row][1], coop.farms[row].site) for row in rows]
    return sum(share_of(limit, site.site_id, site.branch_id) * site.export_kw for limit, site in sites)


def test_a_branch_that_ran_on_its_sun_is_served_before_a_larger_one_that_did_not():
    coop = pumping(800.0)
    assert held_kw(coop, SUNNY) > 400 and held_kw(coop, OTHER_BRANCH) > 0
    assert held_kw(coop, PUMPS) == pytest.approx(0, abs=1e-6) and held_kw(coop, EVERYONE) <= 800
    assert AlarmKind.BRANCH_NEEDS_SOLAR not in coop.kinds


def test_a_branch_keeps_its_shares_through_rounds_with_no_sum():
    assert held_kw(pumping(800.0).run(hours=3, away=PUMPS, has_sum=False), SUNNY) > 400


def test_farms_on_no_branch_share_what_the_branches_cannot_need():
    coop = pumping(12_000.0)
    assert held_kw(coop, [39]) > 100 and held_kw(coop, EVERYONE) == pytest.approx(0.98 * 12_000)


def test_the_operator_is_told_of_a_branch_that_needs_more_solar_than_the_feeder_may_export():
    coop = pumping(300.0)
    (notice,) = (each for each in coop.result.alarms if each.kind == AlarmKind.BRANCH_NEEDS_SOLAR)
    assert notice.text.startswith("on branch a") and "only 294 kW" in notice.text


def test_shares_fit_the_export_cap_whoever_misses_the_rounds_that_move_them():
    coop, rng = pumping(800.0), np.random.default_rng(0)
    for cap_kw in [4000.0] * 4 + [1200.0] * 4:
        coop.run(two_branches(800.0, cap_kw), away=np.flatnonzero(rng.random(40) < 0.3))
        assert held_kw(coop, EVERYONE) <= 800
    assert held_kw(coop.run(hours=2), SUNNY) > 400


def test_a_farm_that_may_have_changed_branch_takes_the_lowest_share():
    limit = pumping(800.0).limit
    assert share_of(limit, "08", None) == share_of(limit, "39", "") < share_of(limit, "08", "a")


def sunny(export_cap_kw, not_curtailing=()):
    coop = Coop(replace(FEEDER, export_cap_kw=export_cap_kw), solar_kw=steady_kw(250.0))
    coop.not_curtailing = {f"{row:02}" for row in not_curtailing}
    return coop.run(hours=2)


@pytest.mark.parametrize("has_sum", [True, False])
def test_a_lower_export_cap_is_dealt_around_the_shares_that_absent_farms_still_hold(has_sum):
    coop = sunny(9000.0)
    coop.run(replace(FEEDER, export_cap_kw=3000.0), hours=2, away=range(4), has_sum=has_sum)
    assert has_sum * 0.97 * 3000 < held_kw(coop, EVERYONE) <= 3000
    assert held_kw(coop.run(hours=3), [0, 39]) == pytest.approx(0.98 * 3000 / 20)


def test_a_farm_that_has_not_shown_that_it_curtails_counts_at_its_connection_and_is_named():
    coop = sunny(3000.0, not_curtailing=[0, 1])
    assert held_kw(coop, range(2, 40)) + 2 * 400 == pytest.approx(0.98 * 3000)
    (notice,) = (each for each in coop.result.alarms if each.kind == AlarmKind.FARMS_NOT_CURTAILING)
    assert notice.text.endswith(": 00, 01")
    coop.not_curtailing = set()
    assert held_kw(coop.run(hours=2), EVERYONE) == pytest.approx(0.98 * 3000)
    assert AlarmKind.FARMS_NOT_CURTAILING not in coop.kinds


def test_an_export_cap_that_farms_which_do_not_curtail_can_pass_is_an_alarm():
    coop = sunny(3000.0, not_curtailing=range(8))
    assert AlarmKind.EXPORT_CAP_UNHELD in coop.kinds and held_kw(coop, range(8, 40)) == 0


@pytest.mark.parametrize("listing", [{"curtails": False}, {"installed": False}])
@pytest.mark.parametrize(("sites", "is_alarm"), [(7, False), (8, True)])
def test_sites_that_are_listed_with_no_limit_raise_the_alarm_once_they_can_pass_the_cap(
    listing, sites, is_alarm
):
    feeder = changed(range(sites), replace(FEEDER, export_cap_kw=3000.0), **listing)
    assert (AlarmKind.EXPORT_CAP_UNHELD in Coop(feeder, solar_kw=steady_kw(250.0)).run().kinds) == is_alarm


def test_sites_with_no_limit_and_no_solar_raise_none():
    feeder = changed(range(8), replace(FEEDER, export_cap_kw=3000.0), curtails=False)
    assert AlarmKind.EXPORT_CAP_UNHELD not in Coop(feeder).run().kinds


def test_inverters_that_sleep_are_reserved_for_and_page_nobody_even_if_their_farms_miss_a_round():
    coop = sunny(3000.0, not_curtailing=range(8))
    awake = coop.update
    coop.update = lambda farm: replace(awake(farm), has_sun=farm.site.site_id not in coop.not_curtailing)
    for away in (), range(8):
        assert not any(kind.pages for kind in coop.run(away=away).kinds) and held_kw(coop, range(8, 40)) == 0


@pytest.mark.parametrize("seed", range(3))
def test_shares_fit_the_export_cap_as_it_changes_and_farms_come_go_and_stop_curtailing(seed):
    coop, rng = sunny(9000.0), np.random.default_rng(seed)
    for _ in range(6):
        rows, cap_kw = rng.permutation(40), rng.uniform(4000, 9000)
        coop.not_curtailing = {f"{row:02}" for row in rows[:3]}
        coop.run(replace(FEEDER, export_cap_kw=cap_kw), away=rows[3:9])
        assert held_kw(coop, rows[3:]) + 3 * 400 <= cap_kw


def test_an_import_cap_that_needs_more_solar_than_the_export_cap_allows_gets_it_at_those_hours():
    demand_kw, solar_kw = steady_kw(), steady_kw(250.0)
    demand_kw.reshape(40, -1, 96)[:20, :, 44:52], solar_kw[:20] = 220.0, 0
    coop = Coop(replace(FEEDER, export_cap_kw=300.0), demand_kw, solar_kw).run(hours=2)
    assert 20 * 220 - 4000 < 20 * 400 * needed_share_of(coop.limit, "", 48) < 1300
    assert needed_share_of(coop.limit, "", 70) == 0 and AlarmKind.FEEDER_NEEDS_SOLAR in coop.kinds


def test_shares_that_cover_a_branchs_need_and_the_feeders_have_nothing_added_to_them():
    demand_kw, solar_kw = steady_kw(70.0), steady_kw(250.0)
    demand_kw[:8], solar_kw[:8] = steady_kw(260.0, 8), 0
    coop = Coop(two_branches(1500.0), demand_kw, solar_kw).run(hours=2)
    assert not {AlarmKind.FEEDER_NEEDS_SOLAR, AlarmKind.BRANCH_NEEDS_SOLAR} & coop.kinds
    for site in coop.feeder.sites[8:]:
        share = share_of(coop.limit, site.site_id, site.branch_id)
        assert 0 < needed_share_of(coop.limit, site.branch_id, 0, share) <= share


def with_a_timed_cap(coop, cap_kw, monkeypatch):
    outlook = Coop.outlook.fget
    monkeypatch.setattr(Coop, "outlook", property(lambda self: replace(outlook(self), export_caps=caps)))
    caps = ((coop.now + 20, coop.now + 24, cap_kw),)
    return coop.run()


def test_a_timed_cap_that_farms_which_do_not_curtail_can_pass_is_an_alarm_beforehand(monkeypatch):
    coop = with_a_timed_cap(sunny(3000.0, not_curtailing=[0, 1]), 500.0, monkeypatch)
    assert AlarmKind.EXPORT_CAP_UNHELD in coop.kinds and "export cap binds, at 500 kW" in coop.result.reason


@pytest.mark.parametrize(("cap_kw", "is_told"), [(100.0, True), (700.0, False)])
def test_the_operator_is_told_beforehand_of_solar_that_is_needed_beyond_a_timed_cap(
    monkeypatch, cap_kw, is_told
):
    assert (
        AlarmKind.BRANCH_NEEDS_SOLAR in with_a_timed_cap(pumping(800.0), cap_kw, monkeypatch).kinds
    ) == is_told
