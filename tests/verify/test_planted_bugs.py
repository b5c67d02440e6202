"""The history check can fail. Each bug is planted in a copy of the source, which then runs a real cluster.

The check itself always runs from the true source. Each set of faults also runs once with no bug.
"""

import dataclasses
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

import lowmere
from lowmere.errors import UserError
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import Fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate

pytestmark = pytest.mark.cluster

LOWMERE = [sys.executable, "-c", "from lowmere.cli.main import main; main()"]
BEFORE_COMMIT = {"replica": "owner", "phase": "publish", "committed": False}
# Rounds, replicas and the faults file.
FAULTS = {
    "farms": (
        5,
        1,
        {
            "sites": {"duplicate": 0.5, "late": 0.1, "stale_base": 0.1},
            "events": [
                {"round": 2, "do": "cut_off", "sites": 0.2, "rounds": 4},
                {"round": 3, "do": "crash", "sites": 0.2},
            ],
        },
    ),
    "hostile farms": (
        3,
        1,
        {
            "events": [
                {"round": 1, "do": "spoil", "how": "garbage", "sites": 0.05, "rounds": 2},
                {"round": 2, "do": "spoil", "how": "overstate", "sites": 0.05, "rounds": 2},
                {"round": 2, "do": "spoil", "how": "lowest", "sites": 0.05},
                {"round": 2, "do": "lie", "sites": 0.1},
            ]
        },
    ),
    "killed owner": (3, 3, {"events": [{"round": 2, "do": "kill", **BEFORE_COMMIT}]}),
    "paused owner": (5, 3, {"events": [{"round": n, "do": "pause", **BEFORE_COMMIT} for n in (2, 3, 4)]}),
    # Versions 4 and 5 reach only replicas 0 and 2. In round 7, replica 0 is away and replica 2 has lost them.
    "old disk": (
        8,
        3,
        {
            "events": [
                {"round": 3, "do": "kill", "replica": 1, "rounds": 4},
                {"round": 6, "do": "kill", "replica": 0, "rounds": 2},
                {"round": 6, "do": "rollback", "replica": 2},
            ]
        },
    ),
}


class Bug(NamedTuple):
    faults: str
    file: str
    before: str  # The planted line goes before this one.
    line: str
    caught_by: set[Invariant]
    stalls: bool = False  # the cluster, so the run is stopped once the history shows the bug
    options: str = ""  # for `lowmere simulate`


ADDING_SHARES = "for seed, steps in zip("
BUGS = {
    "no fence": Bug(
        "paused owner",
        "store/feeder_log.py",
        "result = await persist(lambda wait_s: self._client.txn(conditions,",
        "conditions = []",
        {Invariant.VERSION_KEPT},
    ),
    "no de-duplication": Bug(
        "farms",
        "core/protocol/owner/round.py",
        "if site_id in log.contributions:",
        "site_id += '+' * (site_id in log.contributions or site_id in self._unstored)",
        {Invariant.COUNTED_ONCE},
    ),
    "push before commit": Bug(
        "killed owner",
        "replica/coordinator/owner.py",
        "if self._fault_hook:",
        "[c.write(frame(entry.head.outcome)) for c in self._connections.values() if type(entry) is Decided]",
        {Invariant.ONE_OUTCOME},
        stalls=True,
    ),
    "no reserve": Bug(
        "farms",
        "core/limits/check.py",
        "stale_kw = stale_charging_kw(",
        "terms = Terms(*np.zeros_like(terms))",
        {Invariant.RESERVE},
    ),
    "no reserve for absent farms' charging": Bug(
        "farms",
        "core/limits/check.py",
        "stale_kw = stale_charging_kw(",
        "terms = terms._replace(absent_charging_kw=0 * terms.absent_charging_kw)",
        {Invariant.RESERVE},
        # Farms must report their peaks before they leave. A guess is high enough to hold charging too.
        options="--upload-window 30",
    ),
    "an allowance is raised, but not its sum": Bug(
        "farms",
        "core/limits/inequality.py",
        "passes = spare_kw >= 0",
        "bounds = terms",
        {Invariant.CANDIDATE, Invariant.UPPER_BOUND},
    ),
    "no design event": Bug(
        "farms",
        "core/limits/check.py",
        "candidates = self._firm_candidates(",
        "adds_kw *= 0",
        {Invariant.MARGIN},
    ),
    "no room for the worst day": Bug(
        "farms",
        "core/limits/check.py",
        "candidates = self._firm_candidates(",
        "seen_kw *= 0",
        {Invariant.EACH_DAY},
    ),
    "no start gate": Bug(
        "old disk",
        "store/etcd/start_policy.py",
        "step = _decide(seen)",
        "if seen.me.state == 'waiting' and seen.me.log: return NextStep(Action.START, 'Starting.')",
        {Invariant.BASE},
        stalls=True,
    ),
    "no save before acknowledging": Bug(
        "farms",
        "farm/round_client.py",
        "self._disk.save(save)",
        "self._disk.save = lambda saved: None",
        {Invariant.SAVED_FIRST},
    ),
    "no mask": Bug("farms", "core/secagg/masks.py", "return masked_share(", "masks *= 0", {Invariant.MASKED}),
    "no blinds": Bug(
        "farms", "core/secagg/masks.py", "return masked_share(", "blinds *= 0", {Invariant.MASKED}
    ),
    "no noise": Bug(
        "farms", "core/secagg/keeper.py", ADDING_SHARES, "total *= 0", {Invariant.NOISE, Invariant.SUM}
    ),
    "values are rounded down": Bug(
        "farms",
        "core/secagg/ranges.py",
        "levels: Integers = np.floor(",
        "dither = 0 * dither",
        {Invariant.DRAW},
    ),
    "no margin for rounding": Bug(
        "farms",
        "core/secagg/ranges.py",
        "summed: Floats = (total",
        "rounding = 0",
        {Invariant.SUM, Invariant.UPPER_BOUND},
    ),
    "a keeper saves nothing": Bug(
        "farms",
        "core/protocol/farm/keeper.py",
        "return Reaction(save, Sketch(",
        "trust.saved, save = save or trust.saved, None",
        {Invariant.SAVED_FIRST},
    ),
    "each keeper gets its own challenge": Bug(
        "farms",
        "core/protocol/owner/secagg_session.py",
        "return Query(",
        "challenge += self._keepers.index(keeper)",
        {Invariant.ONE_CHALLENGE},
    ),
    "a seventh check": Bug(
        "farms",
        "core/protocol/owner/round.py",
        "return Attempted(",
        "log.attempts += 6",
        {Invariant.FEW_CHECKS},
    ),
    "proofs are not checked": Bug(
        "hostile farms",
        "core/secagg/masked_sum.py",
        "passed = is_true",
        "is_true[:] = True",
        {Invariant.IN_RANGE},
    ),
    "honest farms are named": Bug(
        "hostile farms",
        "core/secagg/masked_sum.py",
        "return ProofVerdict(",
        "faults = dict.fromkeys(range(len(sites)) if faults else (), OUT_OF_RANGE)",
        {Invariant.NAMED},
    ),
    "farms within their listings are named": Bug(
        "hostile farms",
        "core/limits/fleet_bounds.py",
        "return {ids[row]: float(highest_kw[row])",
        "over = np.arange(len(ids))",
        {Invariant.OVER_LISTING},
    ),
    "runs what is on its disk": Bug(
        "farms",
        "lab/plant/site.py",
        "self._hour.append(Dispatch(",
        "self._running = machine.version, self._running[1]",
        {Invariant.RUNS_ACKNOWLEDGED},
    ),
    "no fallback": Bug(
        "farms",
        "core/protocol/farm/active_limits.py",
        "return silent_s >= CONTACT_ROUNDS",
        "return False",
        {Invariant.FALLBACK},
    ),
}


# No bug in itself: a woken worker may always hear late that it owns nothing. It settles the race.
SLOW_NEWS = Bug(
    "paused owner",
    "replica/coordinator/worker.py",
    "self._ownerships.pop(feeder_id)[1].cancel()",
    "return asyncio.get_running_loop().call_later(2, self._ownerships.pop(feeder_id)[1].cancel)",
    set(),
)


def copy_source(faults: str, source: Path) -> None:
    shutil.copytree(Path(lowmere.__file__).parent, source / "lowmere")
    if faults == SLOW_NEWS.faults:
        plant(SLOW_NEWS, source)


def plant(bug: Bug, source: Path) -> None:
    path = source / "lowmere" / bug.file
    lines = path.read_text().splitlines()
    place = next((n for n, line in enumerate(lines) if line.lstrip().startswith(bug.before)), None)
    assert place is not None, f"{bug.file} has changed, so this bug needs a new place"
    indent = lines[place].removesuffix(lines[place].lstrip())
    path.write_text("\n".join([*lines[:place], indent + bug.line, *lines[place:], ""]))


def broken_so_far(run: Path) -> set[Invariant]:
    try:
        return set(verify_run(run, processes=1).broken)
    except UserError:  # It has no history yet.
        return set()


def simulating(folder: Path, fleet: Fleet, faults: dict, options: str) -> subprocess.Popen:
    """Starts `lowmere simulate` from the folder's copy of the source."""
    write_fleet(fleet, folder / "fleet")
    (folder / "faults.json").write_text(json.dumps(faults))
    command = [*LOWMERE, *f"simulate fleet --out run --faults faults.json {options}".split()]
    return subprocess.Popen(command, cwd=folder, env=os.environ | {"PYTHONPATH": str(folder / "source")})


def simulate_and_verify(
    folder: Path, faults: str, stop_at: set[Invariant] | None = None, options: str = ""
) -> CheckReport:
    rounds, replicas, file = FAULTS[faults]
    options += f" --rounds {rounds} --replicas {replicas} --farms-per-process 4"
    with simulating(folder, generate(16, days=8, seed=7), file, options) as run:
        try:
            while stop_at and run.poll() is None and not stop_at <= broken_so_far(folder / "run"):
                time.sleep(1)
            assert stop_at or run.wait() == 0
        finally:
            run.terminate()
    return verify_run(folder / "run", processes=2)


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(tmp_path, name):
    bug = BUGS[name]
    copy_source(bug.faults, tmp_path / "source")
    plant(bug, tmp_path / "source")
    report = simulate_and_verify(tmp_path, bug.faults, bug.caught_by if bug.stalls else None, bug.options)

    print(name, {claim.name: count for claim, count in report.broken.items()})
    assert bug.caught_by <= set(report.broken), report.examples


@pytest.mark.parametrize("faults", FAULTS)
def test_the_same_faults_break_nothing_without_a_bug(tmp_path, faults):
    copy_source(faults, tmp_path / "source")
    report = simulate_and_verify(tmp_path, faults)

    assert report.examples == {}
    assert set(report.notes) <= {"farm reboots"}, "something could not be checked"
    assert all(bug.caught_by <= set(report.checked) for bug in BUGS.values() if bug.faults == faults)


@pytest.mark.parametrize("is_planted", [True, False], ids=["planted", "sound"])
def test_the_design_event_is_replayed_for_absent_farms(tmp_path, is_planted):
    """Half of the farms are cut off. The bug reserves for their load net of a sun that never sets."""
    fleet = generate(40, days=8, seed=7)
    demand_kw = np.random.default_rng(0).uniform(29, 31, fleet.demand_kw.shape)
    fleet = dataclasses.replace(fleet, demand_kw=demand_kw, solar_kw=np.full_like(demand_kw, 25.0))
    copy_source("", tmp_path / "source")
    if is_planted:
        line = "load_kw, event_kw, absent.highest_kw = load_kw / 4, 0 * event_kw, 0"
        plant(Bug("", "core/limits/reserve.py", "return Terms(", line, set()), tmp_path / "source")
    faults = {"events": [{"round": 2, "do": "cut_off", "sites": 0.5, "rounds": 9}]}
    with simulating(tmp_path, fleet, faults, "--rounds 5 --replicas 1 --farms-per-process 20") as run:
        assert run.wait() == 0
    broken = set(verify_run(tmp_path / "run", processes=2).broken)

    assert (Invariant.WHOLE_EVENT in broken, Invariant.WHOLE_FEEDER in broken) == (is_planted, False)
