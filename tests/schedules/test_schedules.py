import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from lowmere.core.protocol.messages import Open
from lowmere.lab.checker.invariants import Events, judged_with
from tests.schedules.checker import RECORDED, Breach, Checker, check
from tests.schedules.faults import BLOWS, CHANCES
from tests.schedules.history import OwnerSaid
from tests.schedules.live import LIVE_BLOWS, LIVE_CHANCES
from tests.schedules.planted import PLANTED, PLANTED_HOSTILE, PLANTED_LIVE
from tests.schedules.relays import RELAY_CHANCES
from tests.schedules.schedule import Schedule
from tests.schedules.sweep import attempt, sweep

QUICK_SEEDS = 20
SEEDS, PART = 1200, 100
LIVE_SEEDS = 300


def test_the_first_schedules_keep_every_promise():
    assert [failure for failure, _ in map(attempt, range(QUICK_SEEDS)) if failure] == []


@pytest.mark.slow
@pytest.mark.parametrize("first", range(PART, SEEDS, PART))
def test_more_schedules_keep_every_promise(first):
    assert [failure for failure, _ in map(attempt, range(first, first + PART)) if failure] == []


@pytest.mark.slow
def test_a_hundred_schedules_meet_every_fault_and_keep_every_promise():
    failures, tally = sweep(range(PART), 1)
    assert not failures, "\n".join(failures[:10])
    entries = ("Opened", "Accepted", "Sealed", "Proposed", "Attempted", "Summed", "Verified", "Decided")
    expected = [f"fault: {kind}" for kind in (*CHANCES, *RELAY_CHANCES, *BLOWS, "old disk", "empty disk")]
    expected += [f"takeover after {entry}" for entry in entries]
    expected += ["messages from a replaced owner", "rounds refused on its sum", "rounds refused with no sum"]
    assert [name for name in expected if not tally[name]] == []


def test_the_first_schedules_with_a_hostile_farm_keep_every_promise():
    failures, tallies = zip(*(attempt(seed, hostile=True) for seed in range(QUICK_SEEDS)), strict=True)
    assert [failure for failure in failures if failure] == []
    assert any(tally["farms named"] for tally in tallies)
    assert [
        each for each in judged_with(RECORDED) if not any(f"judged: {each.name}" in n for n in tallies)
    ] == []


def test_the_first_schedules_of_the_live_loop_keep_every_promise():
    assert [failure for seed in range(QUICK_SEEDS) if (failure := attempt(seed, live=True)[0])] == []


@pytest.mark.slow
def test_more_schedules_of_the_live_loop_keep_every_promise():
    failures, tally = sweep(range(LIVE_SEEDS), min(len(os.sched_getaffinity(0)), 6), live=True)
    assert not failures, "\n".join(failures[:10])
    expected = [
        f"fault: {kind}"
        for kind in (*CHANCES, *BLOWS, *LIVE_CHANCES, *RELAY_CHANCES, *LIVE_BLOWS, "reports sent unasked")
    ]
    expected += ["signals from a replaced owner", "cuts sent", "samples on a signal", "samples that charged"]
    expected += [f"judged: {each.name}" for each in judged_with(Events.COMMITS | Events.LIVE)]
    assert [name for name in expected if not tally[name]] == []


@pytest.mark.slow
@pytest.mark.parametrize("bug", [*PLANTED, *PLANTED_HOSTILE, *PLANTED_LIVE])
def test_a_planted_bug_is_caught_and_its_seed_is_given(bug, monkeypatch):
    plant, breach = (PLANTED | PLANTED_HOSTILE | PLANTED_LIVE)[bug]
    plant(monkeypatch)
    if breach.startswith("RUNS_ACKNOWLEDGED"):  # The booted copy would find it before the checker could.
        monkeypatch.setattr("tests.schedules.nodes.assert_a_boot_loosens_nothing", lambda *_: None)
    for seed in range(2000):
        failure, _ = attempt(seed, live=bug in PLANTED_LIVE, hostile=bug in PLANTED_HOSTILE)
        if failure and re.match(breach, failure):
            assert f"--first {seed} " in failure
            print(f"caught at seed {seed}")
            return
    pytest.fail("no schedule caught it")


def test_the_booted_copy_finds_a_farm_that_runs_what_is_on_its_disk(monkeypatch):
    PLANTED["a_farm_runs_what_is_on_its_disk"][0](monkeypatch)
    assert "forgets ['no charging'" in attempt(0)[0]


def reboots_beside_a_replaced_owner() -> Schedule:
    """The first owner is cut off after round 1, and runs on. Late in round 2 every farm loses its disk."""
    schedule = Schedule(0)
    schedule.faults.blows, schedule.faults.strikes = lambda until_s: [], lambda kind: False
    schedule.faults.disk_after_crash = lambda saves: 0

    def replace_the_owner() -> None:
        schedule._ownerships[0].cut_off_until_s = 2 * schedule._round_s
        schedule._take_over()

    def reboot() -> None:
        for farm in schedule._farms:
            farm.crash()

    schedule.later(0.6 * schedule._round_s, replace_the_owner)
    for part in 0.5, 0.6, 0.7, 0.8, 0.9:
        schedule.later((1 + part) * schedule._round_s, reboot)
    schedule.later(0.7 * schedule._round_s, reboot)  # which takes them all to the new owner
    return schedule


def test_a_replaced_owner_that_answers_a_rebooted_farm_is_caught():
    """Random schedules meet this less than once in a thousand."""
    check(reboots_beside_a_replaced_owner().run(), Checker(()))
    schedule = reboots_beside_a_replaced_owner()
    schedule.admit = lambda site_id, rebooted: Schedule.admit(
        schedule, site_id, rebooted and schedule.now_s < schedule._round_s
    )
    with pytest.raises(Breach, match="NEVER_BACK:"):
        check(schedule.run(), Checker(()))


@pytest.mark.slow
def test_a_seed_gives_the_same_events_in_any_process():
    def trace(hash_seed: str) -> list[str]:
        command = [sys.executable, "-m", "tests.schedules", "--first", "3", "--trace"]
        environment, root = os.environ | {"PYTHONHASHSEED": hash_seed}, Path(__file__).parents[2]
        output = subprocess.run(
            command, env=environment, cwd=root, capture_output=True, text=True, check=True
        )
        return output.stdout.splitlines()[:-1]

    first = trace("1")
    assert len(first) > 500
    assert first == trace("2")


def test_farms_are_told_the_wall_clock_as_it_is_now_and_not_as_it_was_at_the_takeover():
    """Or after a suspend, every farm would think its own clock wrong, and idle for the whole ownership."""
    schedule = Schedule(0)
    schedule.faults.stopped = True
    schedule.faults.blows = lambda until_s: []
    schedule.later(5, setattr, schedule.clock, "wall_less_monotonic_s", 5000)
    said = [(now_s, event.message) for now_s, event in schedule.run() if isinstance(event, OwnerSaid)]
    offsets_s = {round(each.sent_s - now_s) for now_s, each in said if isinstance(each, Open) and now_s > 5}
    assert offsets_s == {5000}
