"""Timed caps on export and on single sites, through whole runs."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Branch
from lowmere.lab.checker.breaches import judge_breaches
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import HISTORY, CapChange, read_fleet, write_fleet
from lowmere.lab.report.run import read_run
from lowmere.lab.run.scenario import first_interval_of
from tests.cluster.runs import simulate
from tests.sim.test_constraints import EXPORT_KW, ON_BRANCH, like_farms, study, sunny

DURING = slice(9, 13)  # of the run's intervals


def capped(fleet, *caps, announced=0):
    """Each cap is its kW and its target."""
    first, feeder_id = first_interval_of(fleet, 1), fleet.feeders[0].feeder_id
    span = first + DURING.start, first + DURING.stop
    changes = (CapChange(feeder_id, *span, kw, first + announced, **target) for kw, target in caps)
    return dataclasses.replace(fleet, caps=tuple(changes))


def draw_kw(run):
    found = read_run(run.path, run.fleet)
    return (run.fleet.demand_kw - run.fleet.solar_kw)[:, HISTORY:][:, :16] + found.powers.added_kw


def without_export_cap(fleet, **figures):
    return dataclasses.replace(fleet, feeders=(replace(fleet.feeders[0], export_cap_kw=None, **figures),))


@pytest.mark.parametrize("announced", [0, DURING.start])
@pytest.mark.parametrize("cap_kw", [30.0, 10.0, 0.0])
def test_a_farm_keeps_to_its_own_import_limit_and_no_other_is_held_back(tmp_path, cap_kw, announced):
    fleet = like_farms(metered=True)
    run = study(capped(fleet, (cap_kw, {"site_id": fleet.site_ids[0]}), announced=announced), tmp_path)
    own, others = draw_kw(run)[0], draw_kw(run)[1:]
    assert own[DURING] == pytest.approx(cap_kw, abs=0.5) and own[DURING.stop] > 40
    assert others[:, DURING].mean() > 40


@pytest.mark.parametrize("has_export_cap", [False, True])
@pytest.mark.parametrize("cap_kw", [15.0, 0.0])
def test_a_farm_keeps_to_its_own_export_limit_though_it_is_cut_off(tmp_path, has_export_cap, cap_kw):
    fleet = sunny(metered=True) if has_export_cap else without_export_cap(sunny(metered=True))
    caps = [(cap_kw, {"site_id": each, "direction": "export"}) for each in fleet.site_ids[:2]]
    cut_off = {"round": 2, "do": "cut_off", "sites": [fleet.site_ids[0]], "rounds": 3}
    run = study(capped(fleet, *caps), tmp_path, {"events": [cut_off]})
    export_kw = -draw_kw(run)[:2]
    assert run.manifest["summary"]["breaches"] == 0
    assert (export_kw[:, DURING] > 0.9 * cap_kw - 0.5).all() and (export_kw[:, DURING.stop + 1] > 20).all()


@pytest.mark.parametrize("announced", [0, DURING.start])
@pytest.mark.parametrize(("metered", "cap_kw", "least"), [(True, 350, 0.85), (False, 450, 0.4), (True, 0, 0)])
def test_a_timed_cap_on_a_feeders_export_is_held_and_used(tmp_path, metered, cap_kw, least, announced):
    run = study(capped(sunny(metered), (cap_kw, {"direction": "export"}), announced=announced), tmp_path)
    export_kw = -draw_kw(run).sum(0)
    assert run.manifest["summary"]["breaches"] == 0
    assert export_kw[DURING][1:].mean() > least * cap_kw - 0.05 * EXPORT_KW * (not cap_kw)
    assert export_kw[DURING.stop + 1] > 0.7 * EXPORT_KW


def on_a_branch():
    fleet = sunny()
    sites = (
        replace(site, branch_id="mill" * (n < ON_BRANCH)) for n, site in enumerate(fleet.feeders[0].sites)
    )
    return without_export_cap(fleet, sites=tuple(sites), branches=(Branch("mill", 800.0),))


def test_a_timed_cap_on_a_branchs_export_is_held_and_used(tmp_path):
    run = study(capped(on_a_branch(), (200.0, {"branch_id": "mill", "direction": "export"})), tmp_path)
    export_kw = -draw_kw(run)[:ON_BRANCH].sum(0)
    assert export_kw[DURING].mean() > 0.95 * 200 and (export_kw[DURING] <= 200).all() and export_kw[-1] > 500


def with_every_kind():
    fleet = sunny(metered=True)
    return capped(
        fleet,
        (350.0, {"direction": "export"}),
        (5.0, {"site_id": fleet.site_ids[0], "direction": "export"}),
        (10.0, {"site_id": fleet.site_ids[-1]}),
    )


def test_verify_finds_the_breach_of_each_kind():
    fleet = with_every_kind()
    for site_id, name in (fleet.site_ids[0], "export of site"), (fleet.site_ids[-1], ", site"):
        farms_kw = {each: np.zeros(16) for each in fleet.site_ids}
        for row, each in enumerate(fleet.site_ids):  # All sun is curtailed, but for that one farm's.
            farms_kw[each] += 1.0 if each == site_id else fleet.solar_kw[row, HISTORY:][:16]
        judge_breaches(fleet, (), [sum(farms_kw.values())], report := CheckReport(), farms_kw)
        assert f"{name} {site_id}" in str(report.examples[Invariant.NO_BREACH])


def test_a_fleet_folder_keeps_each_kind(tmp_path):
    write_fleet(fleet := with_every_kind(), tmp_path)
    assert read_fleet(tmp_path).caps == fleet.caps


@pytest.mark.cluster
def test_a_simulation_holds_each_kind_while_its_owner_is_killed_and_is_verified(tmp_path):
    faults = {"events": [{"round": 3, "do": "kill", "replica": "owner", "phase": "live", "at_s": 1800}]}
    run = simulate(with_every_kind(), tmp_path, faults, rounds=4, farms_per_process=12)
    assert run.manifest["summary"]["breaches"] == 0
    assert 0.7 * 350 < -draw_kw(run)[:, DURING].sum(0).mean() <= 350
    assert -draw_kw(run)[0, DURING].mean() <= 5 < -draw_kw(run)[0, DURING.stop + 1]
    report = verify_run(run.path, run.fleet, 1)
    assert (report.examples, +report.gaps) == ({}, {})
