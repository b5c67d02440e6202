"""`study`, `simulate`, `report`, `verify` and `lowmere.research` count breaches and money alike."""

import dataclasses

import pytest
from msgspec.structs import replace

from lowmere import research
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import HISTORY, CapChange
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import examine
from lowmere.lab.run.scenario import first_interval_of
from tests.cluster.runs import simulate
from tests.sim.test_constraints import branched


def under_every_cap():
    """In two quarter-hours, farms that can't curtail have more sun than the feeder can take up."""
    fleet = branched()
    (feeder,), start = fleet.feeders, first_interval_of(fleet, 1) + 2
    fleet.solar_kw[:] = 1.5 * fleet.demand_kw[-1]
    fleet.solar_kw[8:, HISTORY + 5 : HISTORY + 7] *= 3.3
    sites = tuple(replace(site, curtails=n < 8) for n, site in enumerate(feeder.sites))
    caps = (
        CapChange(feeder.feeder_id, start, start + 2, 260.0, start, "mill"),
        CapChange(feeder.feeder_id, start + 2, start + 5, 900.0, start),
    )
    return dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites, export_cap_kw=100.0),), caps=caps)


@pytest.mark.cluster
def test_all_count_the_same_breaches_and_the_same_saving(tmp_path):
    fleet = under_every_cap()
    simulated = simulate(fleet, tmp_path / "real", {}, rounds=2, replicas=1, farms_per_process=12).path
    research.study(fleet, rounds=2, processes=1, out=(studied := tmp_path / "study"))
    assert +verify_run(simulated, fleet, 1).broken == {Invariant.NO_BREACH: 2}
    for folder in simulated, studied:
        run, totals = read_run(folder, fleet), research.read_run(folder, fleet).score
        summary, reported = run.manifest["summary"], examine(run).lowmere
        assert run.curtailed_kw.any() and summary["saving"]
        assert summary["breaches"] == reported.breaches == totals.breaches == 2
        assert [reported.saving_by_farm.sum(), totals.saving] == pytest.approx([summary["saving"]] * 2)
