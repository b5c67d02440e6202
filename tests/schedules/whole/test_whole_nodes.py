import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.schedules.whole import plant, transcript
from tests.schedules.whole.harsh import drawn_harsh, drawn_tree
from tests.schedules.whole.planted import PLANTED
from tests.schedules.whole.scenario import Fault, Scenario, drawn
from tests.schedules.whole.truth import check_the_proof
from tests.schedules.whole.world import World
from tests.schedules.whole.written import SCENARIOS


def test_whole_nodes_are_held_to_every_promise_through_a_change_of_owner():
    world = World(Scenario((Fault(3, "kill", "owner", "worker", 20, "Summed"),), beat_s=2)).run()
    assert not world.breach
    assert {each.promise for each in +world.checker.report.checked} >= {f"P{n}" for n in range(1, 9)}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(len(plant.KINDS)), ids=plant.KINDS)
def test_a_quarter_hour_of_seeded_faults_keeps_every_promise_and_cap(seed):
    world = World(drawn(seed)).run(check_the_proof)
    assert not world.breach, f"python -m tests.schedules.whole --first {seed} --trace"
    name = {"branches": "branch spur", "export cap": "export"}.get(world.scenario.kind, "import")
    assert world.checker.caps.highest[name] > 0.6, "its own cap was not approached, so it was not tested"


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(2 * len(plant.HARSH_KINDS)), 71010])  # The last refuses writes.
def test_on_a_harsh_plant_caps_are_held_and_status_and_the_proof_are_true(seed):
    world = World(drawn_harsh(seed)).run(check_the_proof)
    assert not world.breach, f"python -m tests.schedules.whole --harsh --first {seed} --trace"
    assert all(world.checker.caps.cases["TRUE_STATUS", name] for name in world.checker.caps.highest)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "near"),
    [(1, "export branch mill"), (7, "branch pole"), (9, ""), (16, "import")],  # 9 has only sites' limits.
)
def test_a_random_tree_keeps_timed_steps_through_wrong_clocks_a_faulty_meter_and_hangs(seed, near):
    world = World(drawn_tree(seed)).run(check_the_proof)
    assert not world.breach, f"python -m tests.schedules.whole --trees --first {seed} --trace"
    is_tested = world.checker.caps.highest[near] > 0.75 if near else world.checker.site_limits.cases.total()
    assert is_tested, "its caps were not approached"


@pytest.mark.slow
@pytest.mark.parametrize("name", SCENARIOS)
def test_a_written_scenario_keeps_every_promise(name):
    assert World(SCENARIOS[name]).run().breach == ""


@pytest.mark.slow
@pytest.mark.parametrize("name", PLANTED)
def test_an_old_bug_is_found_when_it_is_planted_again(name, monkeypatch):
    bug = PLANTED[name]
    monkeypatch.setattr(*bug.patch)
    if bug.breach == "RUNS_ACKNOWLEDGED":  # The booted copy would find it before the checker could.
        monkeypatch.setattr("tests.schedules.whole.taps.assert_a_boot_loosens_nothing", lambda *_: None)
    assert World(SCENARIOS[bug.scenario]).run().breach.startswith(f"{bug.breach}:")


@pytest.mark.slow
def test_a_seed_gives_the_same_events_in_any_process():
    def trace(hash_seed: str) -> list[str]:
        command = [sys.executable, "-m", "tests.schedules.whole", "--first", "2", "--short", "--trace"]
        environment, root = os.environ | {"PYTHONHASHSEED": hash_seed}, Path(__file__).parents[3]
        return subprocess.check_output(command, env=environment, cwd=root, text=True).splitlines()

    first, second = trace("1"), trace("2")
    assert len(first) > 1000
    assert next((pair for pair in zip(first, second, strict=True) if pair[0] != pair[1]), None) is None


@pytest.mark.slow
def test_the_transcripts_are_current():
    assert transcript.page() == transcript.PATH.read_text(), "run python -m tests.schedules.whole.transcript"
