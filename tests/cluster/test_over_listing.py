"""A farm reports more load than its listed connection, and the operator answers, on the real cluster."""

import subprocess
from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.alarms import OVER_LISTING
from lowmere.core.limits.scales import CLOSED
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.cluster.processes import LOWMERE
from lowmere.lab.cluster.simulation import Simulation, SimulationOptions
from lowmere.lab.fleet.folder import read_fleet, with_connections, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import OPERATOR
from tests.cluster.runs import Run
from tests.deployment.coop import eventually

pytestmark = pytest.mark.cluster


def test_it_is_named_and_reserved_for_unless_the_operator_overrules_it(tmp_path):
    fleet = with_connections(generate(12, days=8, seed=8))
    (feeder,), farm = fleet.feeders, fleet.site_ids[0]
    feeder = replace(feeder, cap_kw=2 * feeder.cap_kw)  # It has room for this farm's whole connection.
    fleet = changed(fleet, feeders=(feeder,))
    listed_kw = fleet.site(farm).import_kw
    fleet.demand_kw[0] += 3 * feeder.cap_kw
    write_fleet(fleet, tmp_path / "fleet")
    run = Run(read_fleet(tmp_path / "fleet"), tmp_path / "run")

    def lowmere(*words: str) -> str:
        command = [LOWMERE, *words, "--config", run.path / OPERATOR]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def on_round(round: int) -> None:
        match round:
            case 2:
                eventually(lambda: f"named {farm}: {OVER_LISTING}" in lowmere("status"))
                assert f"named {farm}: {OVER_LISTING}" in lowmere("why", feeder.feeder_id)
                assert "the cap can be breached" in lowmere("farms", "overrule", farm)
                assert lowmere("farms", "list").count("overruled") == 1
                assert f"overruled farm {farm}" in lowmere("changes")
            case 3:
                lowmere("farms", "overrule", farm, "--undo")
            case 4:
                lowmere("farms", "overrule", farm)
                lowmere("farms", "change", farm, "--wear-per-kwh=0.031")
            case 5:
                lowmere("farms", "change", farm, f"--import-kw={listed_kw + 1}")

    Simulation(
        run.fleet, run.path, SimulationOptions(6, replicas=1, farms_per_process=4, upload_window_s=30)
    ).run(on_round)

    is_believed = [True, True, False, True, False, True]
    assert run.published_rounds() == [3, 5]  # While it is believed, load alone is over the cap (P3).
    assert [row["named"] == [farm] for row in run.rows("rounds")] == is_believed
    assert [f"{farm} reports a peak" in " ".join(row["alarms"]) for row in run.rows("rounds")] == is_believed
    assert [(unpack(each.limit.fallback_allowance) == CLOSED).all() for each in run.evidence] == is_believed
    tally = verify_run(run.path, processes=1)
    assert not tally.broken and tally.checked[Invariant.OVER_LISTING]
