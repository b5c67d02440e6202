"""A run's summary, report, tables and check agree, with branches, an export cap and an operator's changes."""

import dataclasses
import errno
import os
import re

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere import research
from lowmere.lab.checker.breaches import judge_breaches
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.report.headlines import answers
from lowmere.lab.report.page import page
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import examine
from lowmere.lab.report.sweep import SweepRun, write_comparison
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.store_records import Layout
from lowmere.store.audit_kind import AuditKind
from tests.report.test_what_befell_a_run import action
from tests.sim.test_constraints import BRANCH_KW, EXPORT_KW, branched, sunny


def on_the_branch(operation):
    change = operation.change
    what = change.what.replace(" kW from", " kW on branch mill from")
    return replace(operation, change=replace(change, what=what, target=f"{change.target}/mill"))


def laid_out(fleet, round, **changes):
    (feeder,) = fleet.feeders
    layouts = {feeder.feeder_id: replace(Layout.of(feeder), **changes)}
    return replace(action(round, AuditKind.FEEDER, 0), rosters=tuple(layouts), layouts=layouts)


def caps_kw(fleet, name, *operations):
    accounts = Accounting(fleet, 16, operations)
    return next(each.cap_kw.tolist() for each in accounts.caps(0 * accounts.load_kw) if each.name == name)


def test_an_operators_cap_on_a_branch_holds_until_it_is_cancelled():
    added, cancelled = action(1, AuditKind.CAP, 70, 2), action(3, AuditKind.CAP_CANCELLED, 70, 2)
    found = caps_kw(branched(), "branch mill", *map(on_the_branch, (added, cancelled)))
    assert found == [BRANCH_KW] * 2 + [70] * 6 + [BRANCH_KW] * 8


def test_an_operators_export_cap_and_branches_count_from_the_hour_after_the_change():
    fleet, none = branched(), [np.inf] * 4
    assert caps_kw(fleet, "export", laid_out(fleet, 2, export_cap_kw=50.0)) == none * 2 + [50] * 8
    assert caps_kw(fleet, "branch mill", laid_out(fleet, 2, branches={})) == [BRANCH_KW] * 4 + none * 3


def test_verify_finds_the_breach_of_an_operators_cap_on_a_branch():
    fleet, report = branched(), CheckReport()
    farms_kw, cut = (
        dict.fromkeys(fleet.site_ids, np.ones(8)),
        on_the_branch(action(1, AuditKind.CAP, 70, 2, 6)),
    )
    judge_breaches(fleet, (cut,), [sum(farms_kw.values())], report, farms_kw)
    assert report.broken[Invariant.NO_BREACH] == 4


@pytest.mark.slow
def test_the_report_counts_the_rivals_breaches_of_a_branch(tmp_path):
    research.study(fleet := branched(), rounds=2, processes=1, out=tmp_path)
    found = examine(read_run(tmp_path, fleet))
    assert "of the cap of branch mill, and be in breach" in answers(found)[0].detail
    assert re.search(r"<td>Uncoordinated batteries</td><td>\d\d\.\d%</td><td>[1-9]", page(found, "run"))


@pytest.mark.slow
def test_research_counts_curtailment_as_the_summary_does(tmp_path):
    result = research.study(fleet := sunny(), rounds=3, processes=1, out=tmp_path)
    summary = read_run(tmp_path, fleet).manifest["summary"]
    assert (result.score.breaches, result.score.saving) == (0, pytest.approx(summary["saving"]))
    assert 0.7 * EXPORT_KW < -result.feeders.draw_kw.min() < EXPORT_KW


def test_storing_sun_costs_its_export_price_only_if_it_could_have_been_exported():
    accounts = Accounting(sunny(), 8)  # The export cap binds in the last two intervals.
    powers = accounts.limited(4.0 * (accounts.load_kw < 0))
    assert accounts.savings(powers)[0] == pytest.approx([-0.1] * 6 + [0, 0], abs=1e-9)
    assert not accounts.savings(accounts.limited(0 * accounts.load_kw)).any()


def test_storing_sun_that_the_live_sums_reserve_would_have_curtailed_costs_nothing():
    fleet = sunny()
    fleet.solar_kw[:, -fleet.rounds * 4 :] *= 2.3  # which exports under the cap, but over it with the reserve
    accounts = Accounting(fleet, 4)
    assert (-accounts.idle_kw < EXPORT_KW).all()
    assert accounts.savings(accounts.limited(2.0 * (accounts.load_kw < 0))) == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize("has_folder", [False, True])
def test_a_run_is_read_only_with_its_own_fleet(tmp_path, has_folder):
    research.write_fleet(fleet := sunny(), tmp_path / "fleet")
    written = research.read_fleet(tmp_path / "fleet")
    research.study(written if has_folder else fleet, rounds=1, processes=1, out=tmp_path / "run")
    research.read_run(tmp_path / "run", written)
    with pytest.raises(research.UserError, match="not run on this fleet"):
        research.read_run(tmp_path / "run", dataclasses.replace(written, demand_kw=1.1 * written.demand_kw))


@pytest.mark.slow
def test_a_study_applies_lost_keepers_and_names_the_faults_that_it_cannot_apply(tmp_path):
    events = [
        {"round": 1, "do": "crash", "sites": 1.0},
        {"round": 2, "do": "lose_keepers"},
        {"round": 2, "do": "kill", "replica": "owner"},
    ]
    fleet, faults = research.generate_fleet(16, 8), {"events": events, "meter": {"deaf": 0.9}}
    with pytest.warns(UserWarning, match="crash in round 1, kill in round 2"):
        rounds = research.study(fleet, rounds=2, faults=faults, processes=1, out=tmp_path).rounds
    assert rounds.sites_checked[1] < rounds.sites_checked[0]
    said = answers(examine(read_run(tmp_path, fleet)))[5]
    assert said.answer == "1 fault" and "90% deaf" in said.detail and "disks: crash in round 1" in said.detail


def test_a_full_disk_is_a_plain_error_and_leaves_the_folder_usable(tmp_path, monkeypatch):
    def no_room(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    fleet = research.generate_fleet(8, 8)
    with monkeypatch.context() as patch, pytest.raises(research.UserError, match="No space"):
        patch.setattr(os, "fsync", no_room)
        research.study(fleet, rounds=1, processes=1, out=tmp_path)
    assert len(research.study(fleet, rounds=1, processes=1, out=tmp_path).rounds) == 1


def test_a_fleets_name_stays_text_in_the_comparison(tmp_path):
    write_comparison([SweepRun("=1+1", "default", True, 0, 0.5, 0.9, 0, 0, 0)], tmp_path)
    assert "\n'=1+1,default" in (tmp_path / "compare.csv").read_text()


@pytest.mark.parametrize(
    "mistake",
    [
        lambda fleet: research.compare(fleet, seeds=3),
        lambda fleet: research.compare(fleet, seed=1),
        lambda fleet: research.compare(fleet, [["a"]]),
        lambda fleet: research.write_fleet(fleet, __file__),
        lambda fleet: research.study(fleet, out=3),
        lambda fleet: research.read_run(fleet),
        lambda _: research.make_rule(strategy="median"),
        lambda _: research.make_rule(weights=None),
    ],
)
def test_bad_input_to_research_is_a_user_error(mistake):
    with pytest.raises(research.UserError):
        mistake(research.generate_fleet(8, 8))


@pytest.mark.slow
def test_what_the_live_sum_overstates_is_shown_in_the_measured_draw_and_not_again_as_a_reserve(tmp_path):
    research.study(fleet := research.generate_fleet(16, 8, seed=1), rounds=2, processes=1, out=tmp_path)
    found = examine(read_run(tmp_path, fleet))
    gap_kw = np.nanmean(found.run.measured.draw_kw - found.lowmere.draw_kw)
    assert 20 < gap_kw == pytest.approx(np.nanmean(sum(found.overstated_kw.values())), abs=5)
    assert found.overstated_kw.keys().isdisjoint(found.reserves_kw)


@pytest.mark.slow
def test_what_the_report_says_that_meters_would_add_is_what_a_study_with_them_gains(tmp_path):
    fleet = research.generate_fleet(12, 9, seed=4)
    research.study(fleet, processes=1, out=tmp_path / "without")
    research.study(fleet, meters=True, processes=1, out=tmp_path / "with")
    without, metered = (read_run(tmp_path / name, fleet) for name in ("without", "with"))
    second_day = [run.accounts().savings(run.powers)[:, 96:].sum() for run in (without, metered)]
    worth = examine(without).with_meters_valued().meters_worth
    assert 0 < worth[2] == pytest.approx(second_day[1] - second_day[0], rel=0.1) and worth[1] != worth[2]


@pytest.mark.slow
def test_meters_are_not_valued_on_a_first_day_in_which_more_charging_shows_as_a_loss(tmp_path):
    research.study(fleet := research.generate_fleet(8, 8), processes=1, out=tmp_path)
    with pytest.raises(research.UserError, match="two days or more"):
        examine(read_run(tmp_path, fleet)).with_meters_valued()


@pytest.mark.slow
def test_the_year_is_given_with_its_worst_and_best_day_and_not_as_a_range(tmp_path):
    research.study(fleet := research.generate_fleet(8, 11), processes=1, out=tmp_path)
    assert "The run's worst day would make" in answers(examine(read_run(tmp_path, fleet)))[-1].detail
