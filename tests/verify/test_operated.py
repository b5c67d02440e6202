"""An operator steers a running simulation. A promise that was kept must not be called broken,
and one that was broken must not be excused.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.cluster.simulation import Simulation, SimulationOptions
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import OPERATIONS, OPERATOR, stored_evidence, stored_operations
from tests.cluster.runs import Run
from tests.verify.test_planted_bugs import LOWMERE, Bug, copy_source
from tests.verify.test_records import FORGERIES, falsify_round_2

pytestmark = pytest.mark.cluster

RULE = "default-mean"  # whose parameters move in every round, so that a wrong merge always shows
NO_CEILING = Bug(
    "",
    "core/protocol/farm/battery_controller.py",
    "# A verdict of 0 is SOUND.",
    "state['setpoint_kw'] = self.site.battery.kw",
    {Invariant.GRANT, Invariant.NO_BREACH},
)
NO_LEARNING = Bug(  # after the first round
    "",
    "learning/strategies/strategy.py",
    "moved = np.clip(before + ",
    "step *= not before.any()",
    {Invariant.MERGE},
)


def operated(folder, rounds: int, commands: dict[int, str], rule: str = RULE) -> Run:
    """Each command is given after its round, while the director waits."""
    write_fleet(generate(12, days=8, seed=8), folder / "fleet")
    run = Run(read_fleet(folder / "fleet"), folder / "run")
    feeder = run.fleet.feeders[0]
    names = {"feeder": feeder.feeder_id, "farm": feeder.sites[0].site_id, "kw": 0.9 * feeder.cap_kw}

    def on_round(round: int) -> None:
        if round in commands:
            words = commands[round].format(**names).split()
            config, until_s = ["--config", run.path / OPERATOR], time.monotonic() + 120
            # The API is a process of its own, and may start after the farms have connected.
            while subprocess.run([*LOWMERE, "changes", *config], capture_output=True).returncode:
                assert time.monotonic() < until_s, "the API did not start"
            subprocess.run([*LOWMERE, *words, *config], check=True)

    options = SimulationOptions(rounds, replicas=1, farms_per_process=4, upload_window_s=30, rule=rule)
    Simulation(run.fleet, run.path, options).run(on_round)
    return run


def operated_with(bug: Bug, folder: Path, rounds: int, commands: dict[int, str]) -> Path:
    copy_source(folder / "source", bug)
    program = f"from {__name__} import *; operated(Path({str(folder)!r}), {rounds}, {commands})"
    paths = os.pathsep.join([str(folder / "source"), str(Path(__file__).parents[2])])
    subprocess.run([sys.executable, "-c", program], env=os.environ | {"PYTHONPATH": paths}, check=True)
    return folder / "run"


def broken_with(run: Path, operations) -> set[Invariant]:
    (run / OPERATIONS).write_bytes(msgspec.json.encode(operations))
    return set(verify_run(run, processes=1).broken)


def test_orders_are_judged_in_full(tmp_path):
    run = operated(tmp_path, 10, {3: "go-back {feeder} 1", 5: "pause", 6: "to-share", 8: "resume"})
    reasons = " ".join(row["reason"] for row in run.rows("rounds"))
    assert "back to version 1" in reasons
    assert "paused" in reasons

    report = verify_run(run.path, processes=1)
    assert (report.examples, report.unjudged, len(report.changes)) == ({}, {}, 4)
    assert (
        report.checked[Invariant.SHARE]
        >= report.notes["dispatches by farms that had been sent to their shares"]
        > 0
    )

    back, pause, to_share, resume = stored_operations(run.path)
    assert [each.round for each in (back, pause, to_share, resume)] == [4, 6, 7, 9]
    other = replace(back, change=replace(back.change, value=2))
    # Round 4 carries it out, or is held back for round 5 to do so.
    for wrong in ([], [other], [replace(back, round=6)], [replace(back, round=2)]):
        assert broken_with(run.path, [*wrong, to_share, resume]) == {Invariant.MERGE}
    for wrong in ([], [replace(to_share, round=8)], [to_share, replace(resume, round=7)]):
        assert Invariant.FALLBACK in broken_with(run.path, [back, *wrong])


def test_a_revoked_farms_fallback_breaks_nothing(tmp_path):
    run = operated(tmp_path, 4, {2: "farms revoke {farm}"}, rule="default")
    assert verify_run(run.path, processes=1).examples == {}


def test_claims_that_rest_on_a_changed_cap_or_roster_are_named_and_not_judged(tmp_path):
    commands = {1: "caps add {feeder} {kw}", 3: "farms change {farm} --battery-kwh 20 --battery-kw 10"}
    result = CliRunner().invoke(app, ["verify", str(operated(tmp_path, 6, commands, "default").path)])

    assert result.exit_code == 5
    assert result.output.startswith("Operated     round 2: capped ")
    assert all(verdict in result.output for verdict in ("P2  kept", "P3  in part", "Cap in part"))
    of_caps, of_roster = sorted(result.output.split("P3 ")[1].split("P4 ")[0].split("not judged ")[1:])
    assert of_caps.startswith("from round 2, since an operator changed the caps")
    assert of_roster.startswith("from round 4, since an operator changed the roster")
    assert Invariant.UNDER_CAP.text in of_caps and Invariant.SUM.text in of_roster


def test_a_farm_that_is_revoked_or_removed_is_not_waited_for(tmp_path):
    run = operated(tmp_path, 5, {1: "farms revoke {farm}", 3: "farms remove {farm}"})
    assert not [note for note in run.manifest["notes"] if "did not" in note]


def test_a_change_excuses_no_breach_before_it_and_an_added_cap_none_after_it(tmp_path):
    commands = {0: "caps add {feeder} {kw}", 2: "farms change {farm} --wear-per-kwh 0.031"}
    run = operated_with(NO_CEILING, tmp_path, 3, commands)
    report = verify_run(run, processes=1)

    assert NO_CEILING.caught_by <= set(report.broken)
    assert report.unjudged[Invariant.NO_BREACH][0] == 3
    assert CliRunner().invoke(app, ["verify", str(run)]).exit_code == 1


def test_going_back_excuses_no_other_round_its_wrong_merge(tmp_path):
    run = operated_with(NO_LEARNING, tmp_path, 6, {3: "go-back {feeder} 1"})
    (back,) = [each.round for each in stored_evidence(run) if each.verdict.reason.startswith("back to")]
    report = verify_run(run, processes=1)

    wrong = [2, 3, *range(back + 1, 7)]
    assert report.broken[Invariant.MERGE] == len(wrong) >= 3
    assert all(
        f"round {n}:" in each for n, each in zip(wrong, report.examples[Invariant.MERGE], strict=False)
    )


def test_a_version_is_held_to_its_candidates_after_a_battery_has_changed(tmp_path):
    run = operated(tmp_path, 3, {0: "farms change {farm} --battery-kwh 2 --battery-kw 1"}).path
    report = verify_run(run, processes=1)
    assert report.examples == {} and Invariant.CANDIDATE not in report.unjudged

    falsify_round_2(run, FORGERIES[Invariant.CANDIDATE])
    assert Invariant.CANDIDATE in verify_run(run, processes=1).broken
