"""An import cap wins over every cap on export, also where no signal can spare the solar that it needs."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.limits.branch_parts import Links, unheld_alarms
from lowmere.core.limits.export import SHARED
from lowmere.core.limits.needed_solar import needed_solar_alarms
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.caps import TemporaryCap
from tests.limits.coop import CAP_KW, FEEDER, START, steady_kw
from tests.limits.trees import TreeCoop, with_tree
from tests.open_bugs import still_open

PUMP_KW = 90.0


def pole(cap_kw, export_cap_kw=None, **limited):
    """On a branch of three, the first farm's panels supply the other two's pumps."""
    feeder = with_tree((Branch("pole", cap_kw), 3), feeder=replace(FEEDER, export_cap_kw=export_cap_kw))
    demand_kw, solar_kw = steady_kw(10.0), steady_kw(130.0)
    demand_kw[1:3], solar_kw[1:3] = steady_kw(PUMP_KW, 2), 0.0
    coop = TreeCoop(feeder, demand_kw, solar_kw)
    coop.caps = [TemporaryCap(START, START + DAY, 0.0, 0, direction="export", **limited)] * bool(limited)
    return coop.run(hours=2)


def needed_kw(coop, row=0, ahead=0):
    return coop.heard[row].needed_solar_kw(f"{row:02}", coop.now + ahead, coop.now + ahead + 1)


def alarms(coop):
    return [each.kind for each in needed_solar_alarms(coop.feeder, load_state(coop.state), coop.revised())]


@pytest.mark.parametrize(
    "capped",
    [{"export_cap_kw": 100.0}, {"branch_id": "pole"}, {"site_id": "00"}],
    ids=["feeder", "branch", "site"],
)
def test_a_branch_with_no_sum_keeps_the_solar_that_its_load_needs_under_any_cap_on_export(capped):
    coop = pole(100.0, **capped)
    short_kw = 2 * PUMP_KW + 10 - 100
    assert short_kw < needed_kw(coop) < 2 * short_kw and needed_kw(coop, ahead=9 * DAY) > short_kw
    assert alarms(coop) == [AlarmKind.BRANCH_NEEDS_SOLAR] and not needed_kw(coop, 3)


def test_a_branch_whose_declared_load_fits_needs_no_solar_however_large_its_connections():
    coop = pole(300.0, 100.0)
    assert not needed_kw(coop) and not alarms(coop)


def test_a_timed_cut_on_a_branch_with_no_sum_needs_solar_only_while_it_lasts():
    coop = pole(300.0, 100.0)
    coop.caps = [TemporaryCap(coop.now + 2, coop.now + 3, 100.0, 0, branch_id="pole")]
    coop.heard[0] = coop.revised().for_farm("00")
    assert [needed_kw(coop, ahead=each) > 0 for each in range(4)] == [False, False, True, False]
    assert alarms(coop) == [AlarmKind.BRANCH_NEEDS_SOLAR]


def test_the_feeders_export_cap_goes_first_to_such_a_branch_so_that_both_caps_hold():
    coop = pole(100.0, 1000.0).run(hours=2)
    shares = load_state(coop.state).issued_export_shares
    assert 400 * shares["00"] >= needed_kw(coop) - 1 > 400 * shares["03"] and not alarms(coop)
    assert 400 * sum(shares.values()) <= 1000


def test_a_sudden_cap_on_the_feeders_export_that_an_unlimited_farm_can_pass_raises_its_alarm_at_once():
    coop = TreeCoop(replace(FEEDER, export_cap_kw=1000.0), steady_kw(), steady_kw(80.0))
    coop.not_curtailing = {"02"}
    assert AlarmKind.EXPORT_CAP_UNHELD not in coop.run(hours=2).kinds
    coop.caps = [TemporaryCap(START, START + DAY, 300.0, 0, direction="export")]
    found = unheld_alarms(coop.revised(), coop.revised(), coop.feeder, coop.state, Links(()))
    assert [each.kind for each in found] == [AlarmKind.EXPORT_CAP_UNHELD]


def test_a_need_changes_no_limit_on_charging_even_for_a_farm_that_takes_it_for_one():
    (need,) = (each for each in pole(100.0, 100.0).heard[0].charge_limits if not each.branch_id)
    assert min(np.min(kw) for _, kw in need.by_farm_kw(START, 9 * DAY)) >= FEEDER.sites[0].import_kw


@pytest.mark.parametrize(("load_kw", "is_needed"), [(130.0, True), (60.0, False)])
def test_a_sites_cap_on_export_yields_to_the_solar_that_the_feeder_needed_last_week(load_kw, is_needed):
    coop = TreeCoop(FEEDER, steady_kw(load_kw), steady_kw(80.0))
    coop.caps = [TemporaryCap(START, START + DAY, 0.0, 0, site_id="00", direction="export")]
    coop.run(hours=2)
    assert needed_kw(coop) >= load_kw - CAP_KW / 40 if is_needed else not needed_kw(coop)
    assert alarms(coop) == [AlarmKind.FEEDER_NEEDS_SOLAR] * is_needed


@still_open("farms with panels count at their usual peaks, and only one at its declared peak")
def test_a_branch_with_no_sum_keeps_the_solar_for_two_rare_peaks_at_farms_with_small_panels():
    feeder = with_tree((Branch("pole", 100.0), 3), feeder=replace(FEEDER, export_cap_kw=100.0))
    demand_kw, solar_kw = steady_kw(10.0), steady_kw(130.0)
    demand_kw[1:3, 3 * DAY : 3 * DAY + 8], solar_kw[1:3] = PUMP_KW, 1.0
    assert needed_kw(TreeCoop(feeder, demand_kw, solar_kw).run(hours=2)) >= 2 * (PUMP_KW - 1) + 10 - 100


@still_open("its load is then unknown, and its declared peak would lift the cap on export all day")
def test_an_inverter_that_falls_back_keeps_the_solar_that_its_sites_limit_on_import_needs():
    coop = TreeCoop(replace(FEEDER, export_cap_kw=100.0), steady_kw(80.0), steady_kw(100.0))
    coop.caps = [TemporaryCap(START, START + DAY, 20.0, 0, site_id="00")]
    share = load_state(coop.run(hours=2).state).issued_export_shares["00"]
    assert max(400 * share, needed_kw(coop)) >= 80 - 20


@pytest.mark.parametrize("cap_kw", [1000.0, 20_000.0])
def test_farms_keep_their_shares_only_under_caps_that_all_held_shares_and_unlimited_farms_fit(cap_kw):
    coop = TreeCoop(replace(FEEDER, export_cap_kw=cap_kw), steady_kw(), steady_kw(80.0))
    coop.not_curtailing = {"02"}
    shares = load_state(coop.run(hours=2).run(away=[5]).state).export_shares | {"02": 1.0}
    assert coop.held[0][1].export_cap_kw == pytest.approx(min(400 * sum(shares.values()) / SHARED, cap_kw))
