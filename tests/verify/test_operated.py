"""An operator steers a running simulation. A promise that was kept must not be called broken."""

import subprocess
import sys

import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.fleet.folder import read_fleet, write_fleet
from lowmere.fleet.synthetic import generate
from lowmere.sim.run_folder import OPERATIONS, OPERATOR
from lowmere.sim.simulation import Options, Simulation
from lowmere.verify.inquiry import verify_run
from lowmere.verify.promises import Claim
from tests.cluster.runs import Run

pytestmark = pytest.mark.cluster


def operated(folder, rounds: int, commands: dict[int, str]) -> Run:
    """Each command is given after its round, while the director waits."""
    write_fleet(generate(12, days=8, seed=8), folder / "fleet")
    run = Run(read_fleet(folder / "fleet"), folder / "run")
    feeder = run.fleet.feeders[0]
    names = {"feeder": feeder.feeder_id, "farm": feeder.sites[0].site_id, "kw": 0.9 * feeder.cap_kw}

    def on_round(round: int) -> None:
        if round in commands:
            words = commands[round].format(**names).split()
            program = [sys.executable, "-c", "from lowmere.cli.main import main; main()"]
            subprocess.run([*program, *words, "--config", run.path / OPERATOR], check=True)

    options = Options(rounds, replicas=1, farms_per_process=4, upload_window_s=30)
    Simulation(run.fleet, run.path, options).run(on_round)
    return run


def test_orders_are_judged_in_full(tmp_path):
    run = operated(tmp_path, 10, {3: "go-back {feeder} 1", 5: "pause", 6: "to-share", 8: "resume"})
    reasons = " ".join(row["reason"] for row in run.rows("rounds"))
    assert "back to version 1" in reasons
    assert "paused" in reasons

    tally = verify_run(run.path, processes=1)
    assert (tally.examples, tally.unjudged, len(tally.changes)) == ({}, {}, 4)
    assert (
        tally.checked[Claim.SHARE]
        >= tally.notes["dispatches by farms that had been sent to their shares"]
        > 0
    )

    (run.path / OPERATIONS).unlink()  # With no order behind it, going back is a wrong merge.
    assert set(verify_run(run.path, processes=1).broken) == {Claim.MERGE}


def test_claims_that_rest_on_a_changed_cap_or_roster_are_named_and_not_judged(tmp_path):
    commands = {1: "caps add {feeder} {kw}", 3: "farms change {farm} --battery-kwh 20 --battery-kw 10"}
    result = CliRunner().invoke(app, ["verify", str(operated(tmp_path, 6, commands).path)])

    assert result.exit_code == 0
    assert result.output.startswith("Operated     capped ")
    assert all(verdict in result.output for verdict in ("P2  kept", "P3  in part", "Cap unjudged"))
    assert f"not judged: {Claim.UNDER_CAP.text}, since an operator changed the caps" in result.output
    assert f"not judged: {Claim.SUM.text}, since an operator changed the roster" in result.output
