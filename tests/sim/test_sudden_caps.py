"""A cap that the fleet folder announces in mid-round acts at once, as one from `lowmere caps add` does."""

from dataclasses import replace

import msgspec
import pytest

from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import CapChange
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.study.study import Study, StudyOptions
from tests.cluster.runs import Run, congested, simulate
from tests.seeding import drawn


def suddenly_capped(metered: bool):
    """Half-way through the second round, while batteries charge, the cap falls to just over the load."""
    fleet = congested(12)
    fleet = replace(fleet, demand_kw=0.5 * fleet.demand_kw)  # so that there is room to charge with no meter
    (feeder,) = fleet.feeders
    start = first_interval_of(fleet, 2) + 2
    load_kw = fleet.demand_kw.sum(0)[start - fleet.first_interval :][:6].max()
    cap = CapChange(feeder.feeder_id, start, start + 6, 1.02 * float(load_kw), announced=start)
    return replace(fleet, feeders=(msgspec.structs.replace(feeder, metered=metered),), caps=(cap,))


def assert_obeyed(run: Run) -> None:
    rows = [row for row in run.rows("dispatch") if run.fleet.site(row["site_id"]).battery.kwh]
    assert [row["mode"] for row in rows[:12]] == ["policy"] * 6 + ["fallback"] * 2 + ["policy"] * 4
    # The sum's noise closes any one slot in about one run of 25, so the premise rests on the last three.
    charging_kw = [sum(row["battery_kw"] for row in rows[interval::12]) for interval in (3, 4, 5)]
    assert max(charging_kw) > 0.5 * run.fleet.caps[0].cap_kw
    assert run.manifest["summary"]["breaches"] == 0


@pytest.mark.parametrize("metered", [False, True])
def test_a_study_obeys_it(tmp_path, metered):
    Study(
        fleet := suddenly_capped(metered), tmp_path, StudyOptions(rounds=3, processes=1, seed=drawn(0))
    ).run()
    assert_obeyed(Run(fleet, tmp_path))


@pytest.mark.cluster
@pytest.mark.parametrize("metered", [False, True])
def test_a_simulation_obeys_it_and_is_verified(tmp_path, metered):
    run = simulate(suddenly_capped(metered), tmp_path, {}, rounds=3, replicas=1, farms_per_process=6)
    assert_obeyed(run)
    report = verify_run(run.path, run.fleet, 1)
    assert (report.examples, report.unjudged, +report.gaps) == ({}, {}, {})
