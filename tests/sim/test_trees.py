"""A tree of limits through whole runs: a spur, with a branch and a transformer of three farms inside it."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Branch
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import HISTORY, read_fleet, write_fleet
from tests.cluster.runs import simulate
from tests.limits.trees import random_tree, with_tree
from tests.seeding import drawn
from tests.sim.test_constraints import FARMS, events, like_farms, study, sunny
from tests.timed_caps.test_runs import DURING, capped, draw_kw

POLE_KW, MILL_KW, SPUR_KW = 170.0, 420.0, 720.0
POLE, MILL = slice(3), slice(3, 12)  # of the farms


def on_a_tree(fleet, on_spur=8, pole_export_kw=None, spur_export_kw=None):
    feeder = with_tree(
        (Branch("pole", POLE_KW, parent_id="spur", export_cap_kw=pole_export_kw), 3),
        (Branch("mill", MILL_KW, parent_id="spur"), 9),
        (Branch("spur", SPUR_KW, export_cap_kw=spur_export_kw), on_spur),
        feeder=fleet.feeders[0],
    )
    sites = tuple(replace(site, share_kw=30.0) for site in feeder.sites)
    return dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites, export_cap_kw=None),))


def roomy_spur(on_spur):
    fleet = on_a_tree(like_farms(), on_spur)
    branches = tuple(
        replace(b, cap_kw=900.0) if b.branch_id == "spur" else b for b in fleet.feeders[0].branches
    )
    return dataclasses.replace(fleet, feeders=(replace(fleet.feeders[0], branches=branches),))


def peaks(run):
    assert run.manifest["summary"]["breaches"] == 0
    return [draw_kw(run)[rows].sum(0).max() / kw for rows, kw in ((POLE, POLE_KW), (MILL, MILL_KW))]


@pytest.mark.slow
@pytest.mark.parametrize("on_spur", [1, 8, 12])
def test_each_limit_of_a_tree_is_held_and_used(tmp_path, on_spur):
    pole, mill = peaks(study(roomy_spur(on_spur), tmp_path))
    assert 0.6 < pole < 1 and 0.7 < mill < 1


@pytest.mark.slow
@pytest.mark.parametrize(("do", "farms", "more"), [("cut_off", 5, {}), ("spoil", 1, {"how": "understate"})])
def test_a_tree_is_held_through_a_rise_while_farms_are_cut_off_or_one_lies(tmp_path, do, farms, more):
    fleet = on_a_tree(like_farms(), 12)
    fleet.demand_kw[:, HISTORY + 6 :] *= 1.25
    assert max(peaks(study(fleet, tmp_path, events(fleet, do, farms, **more)))) < 1


@pytest.mark.slow
@pytest.mark.parametrize("announced", [0, DURING.start])
def test_timed_caps_on_a_spur_and_on_a_transformer_of_three_farms_are_held(tmp_path, announced):
    caps = (650.0, {"branch_id": "spur"}), (100.0, {"branch_id": "pole"})
    run = study(capped(roomy_spur(12), *caps, announced=announced), tmp_path)
    pole_kw, spur_kw = draw_kw(run)[POLE].sum(0), draw_kw(run).sum(0)
    assert run.manifest["summary"]["breaches"] == 0
    assert pole_kw[DURING].max() <= 100 < pole_kw.max() and spur_kw[DURING].max() <= 650 < spur_kw.max()


@pytest.mark.slow
def test_export_caps_on_a_spur_and_inside_it_are_held_and_used_though_farms_are_cut_off(tmp_path):
    fleet = on_a_tree(sunny(), 4, pole_export_kw=45.0, spur_export_kw=400.0)
    run = study(fleet, tmp_path, {"events": [events(fleet, "cut_off", 2)["events"][0] | {"round": 3}]})
    assert run.manifest["summary"]["breaches"] == 0
    assert (
        0.9 * 45 < np.max(-draw_kw(run)[POLE].sum(0)) <= 45
        and 0.85 * 400 < np.max(-draw_kw(run)[:16].sum(0)) <= 400
    )


def test_a_fleet_folder_keeps_a_tree(tmp_path):
    write_fleet(fleet := on_a_tree(like_farms(), pole_export_kw=45.0), tmp_path)
    assert read_fleet(tmp_path).feeders[0].branches == fleet.feeders[0].branches


@pytest.mark.cluster
def test_a_simulation_holds_a_tree_while_its_owner_is_killed_and_is_verified(tmp_path):
    fleet = capped(roomy_spur(8), (650.0, {"branch_id": "spur"}), (100.0, {"branch_id": "pole"}), announced=9)
    faults = {"events": [{"round": 2, "do": "kill", "replica": "owner", "phase": "live", "at_s": 1800}]}
    run = simulate(fleet, tmp_path, faults, rounds=4, farms_per_process=12)
    pole, mill = peaks(run)
    assert 0.6 < pole < 1 and 0.7 < mill < 1 and draw_kw(run)[POLE, DURING].sum(0).max() <= 100
    report = verify_run(run.path, run.fleet, 1)
    assert (report.examples, +report.gaps) == ({}, {})


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_no_cap_of_a_random_tree_is_breached_either_way_through_faults_and_a_sudden_cut(tmp_path, seed):
    rng, fleet = np.random.default_rng(drawn(seed)), like_farms()
    fleet.solar_kw[:, HISTORY + 12 :] = 140 * rng.uniform(0.9, 1, (FARMS, 1))
    tree, feeder = random_tree(rng, 5, FARMS), fleet.feeders[0]
    branches = tuple(
        replace(each, cap_kw=70 + each.cap_kw * rng.uniform(0.3, 0.5), export_cap_kw=each.cap_kw / 4)
        for each in tree.branches
    )
    sites = (
        replace(s, branch_id=at.branch_id, share_kw=20.0)
        for s, at in zip(feeder.sites, tree.sites, strict=True)
    )
    feeder = replace(feeder, sites=tuple(sites), branches=branches)
    cuts = [(0.7 * each.cap_kw, {"branch_id": each.branch_id}) for each in branches[:2]]
    fleet = capped(dataclasses.replace(fleet, feeders=(feeder,)), *cuts, announced=DURING.start)
    cut_off = {"round": 3, "do": "cut_off", "sites": 0.15, "rounds": 2}
    run = study(fleet, tmp_path, {"seed": seed, "sites": {"late": 0.05}, "events": [cut_off]})
    assert run.manifest["summary"]["breaches"] == 0
    found = run.manifest["summary"]["other_peaks"]
    assert all(
        max(kw for name, kw in found.items() if name.startswith(kind)) > 0.5 for kind in ("branch", "export")
    )
