"""Branches and export caps through whole runs: fleet folders, studies, simulations and `verify`."""

import dataclasses
import json

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Branch
from lowmere.lab.checker.breaches import judge_breaches
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.faults import read_faults
from lowmere.lab.fleet.folder import HISTORY, CapChange, read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.run import read_run
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.runtime.tables.cells import BadInput
from tests.cluster.runs import Run, simulate
from tests.seeding import drawn

FARMS, ON_BRANCH, BRANCH_KW, EXPORT_KW = 24, 12, 500.0, 700.0


def like_farms(metered=False, **figures):
    """Each draws about 20 kW, on a feeder with room for all their batteries. The first hours are cheap."""
    fleet = generate(FARMS, 1, days=9, seed=1)
    (feeder,) = fleet.feeders
    listing = {
        "share_kw": 40.0,
        "battery": Battery(240.0, 30.0, 0.95, 0.01),
        "import_kw": 70.0,
        "export_kw": 90.0,
    }
    sites = tuple(replace(site, **listing) for site in feeder.sites)
    demand_kw = 20 * np.random.default_rng(0).lognormal(0, 0.03, fleet.demand_kw.shape)
    return dataclasses.replace(
        fleet,
        feeders=(replace(feeder, cap_kw=1600.0, sites=sites, metered=metered, **figures),),
        demand_kw=demand_kw,
        solar_kw=0 * demand_kw,
        import_price=np.roll(fleet.import_price, 16),
    )


def branched(metered=False):
    """The branch's load rises by half in the second round, which no check has foreseen."""
    fleet = like_farms(metered, branches=(Branch("mill", BRANCH_KW),))
    (feeder,) = fleet.feeders
    sites = (replace(site, branch_id="mill" * (n < ON_BRANCH)) for n, site in enumerate(feeder.sites))
    fleet.demand_kw[:ON_BRANCH, HISTORY + 6 :] *= 1.5
    return dataclasses.replace(fleet, feeders=(replace(feeder, sites=tuple(sites)),))


def sunny(metered=False):
    """The sun comes out in the second round. Batteries can take about half of the excess."""
    fleet = like_farms(metered, export_cap_kw=EXPORT_KW)
    fleet.solar_kw[:] = 1.5 * fleet.demand_kw[::-1]
    fleet.solar_kw[:, HISTORY + 6 :] *= 4.5
    fleet.solar_kw[-8:] = 0  # so that the others need leases, beyond their shares
    return dataclasses.replace(
        fleet, import_price=0 * fleet.import_price + 0.1, export_price=0 * fleet.export_price + 0.1
    )


def study(fleet, folder, faults=None):
    (folder / "faults.json").write_text(json.dumps(faults or {}))
    injected = read_faults(folder / "faults.json", fleet, None)
    Study(fleet, folder / "run", StudyOptions(rounds=4, processes=1, seed=drawn(0)), injected).run()
    return Run(fleet, folder / "run")


def peak(run):
    summary = run.manifest["summary"]
    assert summary["breaches"] == 0
    return max(summary["other_peaks"].values())


def events(fleet, do, farms, **more):
    return {"events": [{"round": 2, "do": do, "sites": list(fleet.site_ids[:farms]), "rounds": 3, **more}]}


@pytest.mark.parametrize("metered", [False, True])
def test_a_branch_is_filled_and_held_through_a_rise_while_other_farms_charge_freely(tmp_path, metered):
    run = study(branched(metered), tmp_path)
    assert 0.8 < peak(run) < 1
    others = [
        row["battery_kw"] for row in run.rows("dispatch") if not run.fleet.site(row["site_id"]).branch_id
    ]
    assert max(others) > 25


@pytest.mark.parametrize(
    ("do", "farms", "more"), [("cut_off", 3, {}), ("cut_off", 6, {}), ("spoil", 1, {"how": "understate"})]
)
def test_a_branch_is_held_when_its_farms_are_cut_off_or_one_lies(tmp_path, do, farms, more):
    fleet = branched()
    run = study(fleet, tmp_path, events(fleet, do, farms, **more))
    assert peak(run) < 1 and all(row["signalled"] > 0.9 for row in run.rows("signal")[1:])


def with_branch_meters(count):
    """The guard is a quarter of the cap, and the first farm's load jumps to its connection in round 3."""
    fleet = branched()
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, import_kw=125.0) for site in feeder.sites)
    fleet.demand_kw[0, HISTORY + 9 :] *= 3.9
    feeder = replace(feeder, sites=sites, branches=(Branch("mill", BRANCH_KW, meters=count),))
    return dataclasses.replace(fleet, feeders=(feeder,))


@pytest.mark.parametrize(("meters", "least", "most"), [(0, 0.0, 0.85), (1, 0.88, 1.0), (2, 0.88, 1.0)])
def test_a_meter_on_a_branch_frees_most_of_its_guard(tmp_path, meters, least, most):
    fleet = with_branch_meters(meters)
    fleet.demand_kw[0] = fleet.demand_kw[1]
    assert least < peak(study(fleet, tmp_path)) < most


@pytest.mark.slow
def test_sound_meters_on_a_branch_do_not_object_to_the_charging_that_they_have_freed(tmp_path):
    fleet = with_branch_meters(2)
    fleet.demand_kw[0] = fleet.demand_kw[1]
    run = read_run(study(fleet, tmp_path).path, fleet)
    assert np.median(run.accounts().caps(run.powers.added_kw)[1].over_cap) > 0.88


@pytest.mark.parametrize("how", [None, "silent", "stuck", "half", "high"])
def test_a_metered_branch_is_held_while_a_farm_hides_its_load_and_a_meter_fails(tmp_path, how):
    fleet = with_branch_meters(2)
    faults = events(fleet, "spoil", 1, how="understate")
    faults["events"] += [{"round": 2, "do": "meter", "how": how, "rounds": 3}] * bool(how)
    assert peak(study(fleet, tmp_path, faults)) < 1


@pytest.mark.parametrize(("lies", "how"), [(True, None), (True, "silent"), (False, "half"), (False, "stuck")])
def test_a_branch_with_one_meter_is_held_while_a_farm_hides_its_load_or_that_meter_fails(tmp_path, lies, how):
    fleet = with_branch_meters(1)
    faults = events(fleet, "spoil", 1, how="understate")
    faults["events"] = faults["events"] * lies + [
        {"round": 2, "do": "meter", "how": how, "rounds": 3}
    ] * bool(how)
    assert peak(study(fleet, tmp_path, faults)) < 1


def test_a_site_that_cannot_curtail_exports_freely_and_the_others_make_room_for_it(tmp_path):
    fleet = sunny()
    (feeder,) = fleet.feeders
    fleet.solar_kw[:3] *= 0.7  # to within their connections
    sites = tuple(replace(site, curtails=n >= 3) for n, site in enumerate(feeder.sites))
    fleet = dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites),))
    run = study(fleet, tmp_path, events(fleet, "cut_off", 3))
    curtailed = {row["site_id"] for row in run.rows("dispatch") if row["curtailed_kw"]}
    assert peak(run) < 1 and curtailed == set(fleet.site_ids[3:-8])


def test_a_cut_on_a_branch_in_mid_round_is_held(tmp_path):
    fleet = branched()
    start = first_interval_of(fleet, 1) + 2
    cut = CapChange(fleet.feeders[0].feeder_id, start, start + 4, 260.0, start, "mill")
    assert 0.9 < peak(study(dataclasses.replace(fleet, caps=(cut,)), tmp_path)) < 1


@pytest.mark.parametrize(("metered", "least"), [(False, 0.7), (True, 0.9)])
def test_sudden_sun_goes_to_batteries_first_and_the_rest_is_curtailed_to_the_cap(tmp_path, metered, least):
    run = study(sunny(metered), tmp_path)
    assert least < peak(run) < 1
    curtailed = [row for row in run.rows("dispatch") if row["curtailed_kw"] > 5]
    assert curtailed and min(row["battery_kw"] for row in curtailed) > 27


def test_sound_meters_are_not_taken_to_read_low_because_curtailment_offsets_a_cut_in_charging(tmp_path):
    run = study(sunny(True), tmp_path)
    assert [alarm for row in run.rows("rounds") for alarm in row["alarms"]] == []


@pytest.mark.slow
def test_sound_meters_are_not_taken_to_read_low_while_batteries_take_their_neighbours_sun(tmp_path):
    fleet = like_farms(True, export_cap_kw=EXPORT_KW)
    fleet.solar_kw[:14] = 6.5 * fleet.demand_kw[-1]
    run = study(fleet, tmp_path)
    assert peak(run) < 1 and [alarm for row in run.rows("rounds") for alarm in row["alarms"]] == []


@pytest.mark.parametrize("how", ["silent", "stuck", "half", "high"])
def test_the_export_cap_is_held_when_one_meter_fails(tmp_path, how):
    faults = {"events": [{"round": 2, "do": "meter", "how": how, "rounds": 3}]}
    assert peak(study(sunny(True), tmp_path, faults)) < 1


@pytest.mark.parametrize(
    ("do", "farms", "more"), [("cut_off", 8, {}), ("cut_off", FARMS, {}), ("spoil", 1, {"how": "overstate"})]
)
def test_the_export_cap_is_held_when_farms_are_cut_off_or_one_lies(tmp_path, do, farms, more):
    fleet = sunny()
    assert peak(study(fleet, tmp_path, events(fleet, do, farms, **more))) < 1


def sunny_with_a_large_farm():
    """That farm's whole range is 490 kW, and would leave 30% of the export cap."""
    fleet = sunny()
    (feeder,) = fleet.feeders
    sites = replace(feeder.sites[0], import_kw=400.0), *feeder.sites[1:]
    return dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites, cap_kw=2400.0),))


@pytest.mark.parametrize("liars", [0, 1])
def test_a_large_import_connection_hides_no_export_and_takes_no_farms_share(tmp_path, liars):
    fleet = sunny_with_a_large_farm()
    faults = events(fleet, "spoil", 1, how="overstate") if liars else None
    assert 0.9 < peak(study(fleet, tmp_path, faults)) < 1


def test_a_feeder_with_a_branch_keeps_its_signal_under_an_export_cap(tmp_path):
    fleet = sunny_with_a_large_farm()
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, branch_id="mill" * (n % 2)) for n, site in enumerate(feeder.sites))
    feeder = replace(feeder, sites=sites, branches=(Branch("mill", BRANCH_KW),))
    run = study(dataclasses.replace(fleet, feeders=(feeder,)), tmp_path)
    assert peak(run) < 1
    assert all(row["signalled"] > 0.9 for row in run.rows("signal"))


def test_farms_that_have_never_heard_an_outcome_export_nothing(tmp_path):
    faults = {"events": [{"round": 1, "do": "cut_off", "sites": 1.0, "rounds": 4}]}
    assert peak(study(sunny(), tmp_path, faults)) <= 0


def pumping_on_their_neighbours_sun():
    """With four farms' solar at their export shares, the other eight would overload the branch."""
    fleet = branched()
    fleet.demand_kw[:8, HISTORY + 6 :] *= 2.15
    fleet.solar_kw[8:] = 5.8 * fleet.demand_kw[-1]
    feeder = replace(fleet.feeders[0], export_cap_kw=200.0, branches=(Branch("mill", 440.0),))
    return dataclasses.replace(fleet, feeders=(feeder,))


def test_curtailment_takes_no_branch_over_its_import_cap(tmp_path):
    assert peak(study(pumping_on_their_neighbours_sun(), tmp_path)) < 1


def test_curtailment_takes_no_branch_over_its_import_cap_while_its_farms_are_cut_off(tmp_path):
    fleet = pumping_on_their_neighbours_sun()
    assert peak(study(fleet, tmp_path, events(fleet, "cut_off", ON_BRANCH))) < 1


@pytest.mark.parametrize(("pumps", "farms"), [(True, 3), (True, 8), (True, FARMS), (False, FARMS)])
def test_the_same_shares_hold_both_caps_whoever_is_cut_off_and_whether_or_not_pumps_run(
    tmp_path, pumps, farms
):
    fleet = pumping_on_their_neighbours_sun()
    fleet.demand_kw[:8, HISTORY + 6 :] *= 1.0 if pumps else 0.01
    assert peak(study(fleet, tmp_path, events(fleet, "cut_off", farms))) < 1


def living_on_its_sun(export_cap_kw, on_branch=16, metered=False):
    """Eight farms' pumps have run all week, and are over the import cap without the other farms' solar."""
    fleet = like_farms(
        metered, export_cap_kw=export_cap_kw, branches=(Branch("mill", 640.0),) * bool(on_branch)
    )
    fleet.demand_kw[:8] *= 6
    fleet.solar_kw[8:] = 5.5 * fleet.demand_kw[-1]
    (feeder,), battery = fleet.feeders, Battery(20.0, 10.0, 0.95, 0.01)
    sites = tuple(
        replace(site, battery=battery, import_kw=130.0 if n < 8 else 70.0, branch_id="mill" * (n < on_branch))
        for n, site in enumerate(feeder.sites)
    )
    sites = tuple(replace(site, share_kw=30.0) for site in sites)
    feeder = replace(feeder, sites=sites, cap_kw=1600.0 if on_branch else 800.0)
    return dataclasses.replace(fleet, feeders=(feeder,))


def from_round_2(run, name):
    """The highest quarter-hour under a cap. The first leases are given in round 1."""
    read = read_run(run.path, run.fleet)
    return max(
        each.over_cap[4:].max() for each in read.accounts().caps(read.powers.added_kw) if each.name == name
    )


@pytest.mark.parametrize("how", ["silent", "stuck", "half", "high", "reversed"])
@pytest.mark.slow
def test_no_fault_of_one_meter_makes_curtailment_overload_the_feeder(tmp_path, how):
    faults = {"events": [{"round": 2, "do": "meter", "how": how, "rounds": 3}]}
    run = study(living_on_its_sun(100.0, on_branch=0, metered=True), tmp_path, faults)
    assert from_round_2(run, "import") < 1 and from_round_2(run, "export") < 1


@pytest.mark.parametrize(("export_cap_kw", "farms"), [(200.0, 3), (200.0, 5), (60.0, FARMS)])
@pytest.mark.parametrize(("on_branch", "name"), [(16, "branch mill"), (0, "import")])
@pytest.mark.slow
def test_load_that_lives_on_its_neighbours_sun_keeps_it_whoever_is_cut_off(
    tmp_path, export_cap_kw, farms, on_branch, name
):
    fleet = living_on_its_sun(export_cap_kw, on_branch)
    run = study(fleet, tmp_path, events(fleet, "cut_off", farms))
    assert from_round_2(run, name) < 1 and from_round_2(run, "export") < 1
    assert any(kind.endswith("needs_solar") for kind in run.rows("rounds")[0]["alarm_kinds"])


@pytest.mark.slow
def test_if_that_load_stops_cut_off_farms_export_no_more_than_it_needed_and_an_alarm_came_first(tmp_path):
    """A stated limit: a farm that is cut off can't know which cap is at risk, and keeps the import cap."""
    fleet = living_on_its_sun(60.0)
    needed_kw = 1.03 * fleet.demand_kw[:16, :HISTORY].max(1).sum() - 640
    fleet.demand_kw[:8, HISTORY + 8 :] /= 6
    run = study(fleet, tmp_path, events(fleet, "cut_off", FARMS))
    assert "branch_needs_solar" in run.rows("rounds")[0]["alarm_kinds"]
    assert 60 < 60 * from_round_2(run, "export") < needed_kw and from_round_2(run, "branch mill") < 1


def test_verify_finds_the_breach_of_a_branch_and_of_an_export_cap():
    for fleet, name in (branched(), "branch mill"), (sunny(), "export"):
        farms_kw, report = dict.fromkeys(fleet.site_ids, np.full(8, 30.0)), CheckReport()
        judge_breaches(fleet, (), [sum(farms_kw.values())], report, farms_kw)
        assert name in str(report.examples[Invariant.NO_BREACH])


def test_a_fleet_folder_keeps_branches_their_cuts_and_the_export_cap(tmp_path):
    fleet = branched()
    feeder = replace(
        fleet.feeders[0], export_cap_kw=EXPORT_KW, branches=(Branch("mill", BRANCH_KW, meters=2),)
    )
    feeder = replace(feeder, sites=(replace(feeder.sites[0], curtails=False), *feeder.sites[1:]))
    start = first_interval_of(fleet, 1)
    caps = (CapChange(feeder.feeder_id, start, start + 4, 260.0, start, "mill"),)
    write_fleet(dataclasses.replace(fleet, feeders=(feeder,), caps=caps), tmp_path)
    found = read_fleet(tmp_path)
    assert (found.feeders, found.caps) == ((feeder,), caps)


@pytest.mark.parametrize(
    ("file", "old", "new", "words"),
    [
        ("branches.csv", "mill", "yard", r"sites.csv, row 2, column branch_id: 'mill' is not a branch"),
        ("branches.csv", "500", "400", "the shares on branch mill .* over its cap of 400 kW"),
        ("branches.csv", "500.0", "much", "branches.csv, row 2, column cap_kw"),
        ("branches.csv", ",0,,", ",0,mill,", "row 2, column parent_id: .* would lie inside itself"),
    ],
)
def test_a_wrong_layout_in_the_files_is_refused(tmp_path, file, old, new, words):
    write_fleet(branched(), tmp_path)
    (tmp_path / file).write_text((tmp_path / file).read_text().replace(old, new, 5))
    with pytest.raises(BadInput, match=words):
        read_fleet(tmp_path)


@pytest.mark.cluster
@pytest.mark.parametrize("make", [branched, sunny, sunny_with_a_large_farm])
def test_a_simulation_holds_the_cap_while_its_owner_is_killed_and_is_verified(tmp_path, make):
    faults = {"events": [{"round": 2, "do": "kill", "replica": "owner", "phase": "live", "at_s": 1800}]}
    run = simulate(make(), tmp_path, faults, rounds=3, farms_per_process=12)
    assert 0.7 < peak(run) < 1
    report = verify_run(run.path, run.fleet, 1)
    assert (report.examples, +report.gaps) == ({}, {})
