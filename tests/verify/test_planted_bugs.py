"""The history check can fail. Each bug is planted in a copy of the source, which then runs a real cluster.

The check itself always runs from the true source. Each set of faults also runs once with no bug.
These are bugs of the hourly round, so their farms leave out the live sum, which would take most of the time.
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
from msgspec.structs import replace

import lowmere
from lowmere.core.grid.site import Battery
from lowmere.errors import UserError
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import HISTORY, Fleet, write_fleet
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
    "none": (2, 1, {}),
    "cut-off farms": (2, 1, {"events": [{"round": 2, "do": "cut_off", "sites": 0.2}]}),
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
    also: "Bug | None" = None  # a second line, for a guard that has two parts


ADDING_SHARES = "total: Integers = noise +"
CONSTRAINT = "core/limits/constraint.py"
# Signers repeat the check's last inequality, so a bug in that reaches farms only if this guard is gone too.
SIGNERS_TRUST_THE_OWNER = Bug("", "core/protocol/signer.py", "return why_it_fails(", "return ''", set())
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
        "core/protocol/owner/uploads.py",
        "if site_id in log.contributions:",
        "site_id += '+' * (site_id in log.contributions or site_id in self._unstored)",
        {Invariant.COUNTED_ONCE},
    ),
    "push before commit": Bug(
        "killed owner",
        "replica/owner/round_driver.py",
        "await self._fault_hook(self._feeder_id, entry, False)",
        "from lowmere.replica.link.gateway import frame; "
        "[c.write(frame(entry.head.outcome)) for c in self._connections.values() if type(entry) is Decided]"
        "; [await asyncio.sleep(0) for _ in range(10)]",  # The links must have sent it before the kill.
        {Invariant.ONE_OUTCOME},
        stalls=True,
    ),
    "no reserve for absent farms' load": Bug(
        "cut-off farms",
        CONSTRAINT,
        "cut_off = no_sun",
        "no_sun = no_sun._replace(absent_load_kw=0 * cap_kw)",
        {Invariant.RESERVE},
    ),
    "no reserve for absent farms' charging": Bug(
        "cut-off farms",
        CONSTRAINT,
        '"""The terms with every member charging',
        "held = allowance = allowance * (not self._missing.any())",
        {Invariant.RESERVE, Invariant.AWARD_RESERVE},
    ),
    "no reserve in a sale": Bug(
        "cut-off farms",
        CONSTRAINT,
        "if self._feeder.has_two_meters:",
        "return Terms(idle.summed_kw), 0.0",
        {Invariant.AWARD_RESERVE, Invariant.AWARDS_FIT},
    ),
    "no design rise": Bug(
        "none",
        CONSTRAINT,
        "cut_off = no_sun",
        "no_sun = no_sun._replace(rise_kw=0 * cap_kw)",
        {Invariant.MARGIN},
    ),
    "no guard for the allowance": Bug(
        "none", CONSTRAINT, "second_kw, first_kw =", "return 0.0", {Invariant.MARGIN}
    ),
    "no room for a sudden cut": Bug(
        "none",
        CONSTRAINT,
        "allowance = self._per_kwh(cut_off",
        "cut_off = cut_off._replace(cut_kw=0 * cap_kw)",
        {Invariant.MARGIN},
    ),
    "the allowance fits only the mean day": Bug(
        "none", CONSTRAINT, "no_sun = self._unseen", "worst_kw = self._summed.load_kw", {Invariant.SUM}
    ),
    "the allowance is more than the room": Bug(
        "none",
        CONSTRAINT,
        "terms = self._charging(cut_off",
        "allowance = allowance + 0.01",
        {Invariant.UNDER_CAP},
        also=SIGNERS_TRUST_THE_OWNER,
    ),
    "the allowance is raised, but not its terms": Bug(
        "none",
        "core/limits/check.py",
        "allowances = [own for",
        "fallbacks[0] = (allowance := allowance + 0.2, *fallbacks[0][1:])",
        {Invariant.EACH_DAY, Invariant.SUM},
        also=SIGNERS_TRUST_THE_OWNER,
    ),
    "a version's allowance is not cut to the check's": Bug(
        "none",
        "core/protocol/merge.py",
        "return Decision(replace(candidate, allowance",
        "allowance = candidate.allowance",
        {Invariant.CANDIDATE},
    ),
    "a term is not stored": Bug(
        "none",
        "core/limits/inequality.py",
        "return {name: pack(kw)",
        "self = self._replace(guard_kw=_NONE)",
        {Invariant.TERMS},
    ),
    "a sale is published without passing": Bug(
        "none",
        CONSTRAINT,
        "if given_step is None:",
        "totals_kw = 0.75 * totals_kw",
        {Invariant.AWARD_UNDER_CAP, Invariant.AWARDS_FIT},
        also=SIGNERS_TRUST_THE_OWNER,
    ),
    "the price is below what was checked": Bug(
        "none", CONSTRAINT, "return step, sold", "step = 0.98 * step", {Invariant.AWARD_SUM}
    ),
    "bids pass their ceilings": Bug(
        "none",
        "core/limits/bids.py",
        "bid_kw = np.fmin(",
        "claim_kwh, wanted_kw = 2 * claim_kwh, wanted_kw + 1e9",
        {Invariant.BIDS},
    ),
    "the checked peak is too low": Bug(
        "none",
        "core/limits/check.py",
        "peak_kw, slot_cap_kw =",
        "total_kw = 0.99 * total_kw",
        {Invariant.PEAK},
    ),
    "no start gate": Bug(
        "old disk",
        "store/etcd/start_policy.py",
        "step = _decide(seen)",
        "if seen.me.state == 'waiting' and seen.me.log: return NextStep(Action.START, 'Starting.')",
        {Invariant.BASE},
        stalls=True,
        also=Bug("", "store/etcd/supervisor.py", "await void_proofs(", "return own.start()", set()),
    ),
    "no save before acknowledging": Bug(
        "none",
        "farm/instructions.py",
        "owed, self._owed, before =",
        "self._disk.save = lambda saved: None",
        {Invariant.SAVED_FIRST},
    ),
    "no mask": Bug("none", "core/secagg/masks.py", "return masked_share(", "masks *= 0", {Invariant.MASKED}),
    "no blinds": Bug(
        "none", "core/secagg/masks.py", "return masked_share(", "blinds *= 0", {Invariant.MASKED}
    ),
    "no noise": Bug(
        "none", "core/secagg/keeper.py", ADDING_SHARES, "noise *= 0", {Invariant.NOISE, Invariant.SUM}
    ),
    "values are rounded down": Bug(
        "none",
        "core/secagg/ranges.py",
        "levels: Integers = np.floor(",
        "dither = 0 * dither",
        {Invariant.DRAW},
    ),
    "no margin for rounding": Bug(
        "none",
        "core/secagg/ranges.py",
        "summed: Floats = (total",
        "rounding = 0",
        {Invariant.SUM, Invariant.UPPER_BOUND},
    ),
    "a keeper saves nothing": Bug(
        "none",
        "core/protocol/farm/keeper.py",
        "return Reaction(save, Sketch(",
        "trust.saved = trust._on_disk = save or trust.saved; save = None",
        {Invariant.SAVED_FIRST},
    ),
    "each keeper gets its own challenge": Bug(
        "none",
        "core/protocol/owner/secagg_session.py",
        "return Query(",
        "challenge += self._keepers.index(keeper)",
        {Invariant.ONE_CHALLENGE},
    ),
    "a seventh check": Bug(
        "none",
        "core/protocol/owner/attempts.py",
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
        "none",
        "core/limits/check.py",
        "return CheckDecision(",
        "result = replace(result, over_listing=farms.site_ids)",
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
    "replica/worker/process.py",
    "self._ownerships.pop(feeder_id)[1].cancel()",
    "return asyncio.get_running_loop().call_later(2, self._ownerships.pop(feeder_id)[1].cancel)",
    set(),
)


NO_LIVE_SUM = Bug(
    "",
    "farm/round_client.py",
    "return replace(hello, live_sum",
    "ready = None",
    set(),
)


def flat_fleet(meter: bool = False, large_kw: float = 100.0, days: int = 8) -> Fleet:
    """Like farms with room for a small fallback allowance, and batteries that want more than there is.

    Power is cheap only in each day's first three rounds. Four farms have connections of `large_kw`.
    """
    fleet = generate(14, days=days, seed=7, meter=meter)
    (feeder,) = fleet.feeders
    sites = tuple(
        replace(site, share_kw=70.0, battery=Battery(300.0, 65.0, 0.95, 0.02), import_kw=kw, export_kw=10.0)
        for site, kw in zip(feeder.sites, [large_kw] * 4 + [100.0] * 10, strict=True)
    )
    feeder = replace(feeder, cap_kw=1100.0, sites=sites, firm_cap_kw=1050.0, losses=0.03)
    demand_kw = np.random.default_rng(0).uniform(25, 35, fleet.demand_kw.shape)
    import_price = np.full(len(fleet.import_price), 0.4)
    for start in range(HISTORY, days * 96, 96):
        import_price[start : start + 12] = 0.1
    traces = {"demand_kw": demand_kw, "solar_kw": 0 * demand_kw, "import_price": import_price}
    return dataclasses.replace(fleet, feeders=(feeder,), **traces)


def copy_source(source: Path, *bugs: Bug | None) -> None:
    shutil.copytree(Path(lowmere.__file__).parent, source / "lowmere")
    for bug in filter(None, bugs):
        plant(bug, source)


def plant(bug: Bug, source: Path) -> None:
    path = source / "lowmere" / bug.file
    path.write_text(planted_text(bug, path))
    if bug.also:
        plant(bug.also, source)


def planted_text(bug: Bug, path: Path) -> str:
    lines = path.read_text().splitlines()
    places = [n for n, line in enumerate(lines) if line.lstrip().startswith(bug.before)]
    assert len(places) == 1, f"{len(places)} lines of {bug.file} begin with {bug.before!r}; expected one"
    (place,) = places
    indent = lines[place].removesuffix(lines[place].lstrip())
    return "\n".join([*lines[:place], indent + bug.line, *lines[place:], ""])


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


def simulate_and_verify(folder: Path, faults: str, bug: Bug | None = None) -> CheckReport:
    copy_source(folder / "source", NO_LIVE_SUM, SLOW_NEWS if faults == SLOW_NEWS.faults else None, bug)
    rounds, replicas, file = FAULTS[faults]
    options = f"--rounds {rounds} --replicas {replicas} --farms-per-process 7"
    # Absent farms must have declared their peaks before they leave, or their connections are reserved.
    options += " --upload-window 10" * (faults in ("none", "cut-off farms"))
    stop_at = bug.caught_by if bug and bug.stalls else None
    with simulating(folder, flat_fleet(), file, options) as run:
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
    report = simulate_and_verify(tmp_path, bug.faults, bug)

    print(name, {claim.name: count for claim, count in report.broken.items()})
    assert bug.caught_by <= set(report.broken), report.examples


@pytest.mark.parametrize("faults", FAULTS)
def test_the_same_faults_break_nothing_without_a_bug(tmp_path, faults):
    report = simulate_and_verify(tmp_path, faults)

    assert report.examples == {}
    assert set(report.notes) <= {"farm reboots"}, "something could not be checked"
    assert all(bug.caught_by <= set(report.checked) for bug in BUGS.values() if bug.faults == faults)


@pytest.mark.parametrize("bug", [BUGS["no reserve in a sale"], None], ids=["planted", "sound"])
def test_a_sales_reserve_is_judged_though_a_history_is_lost(tmp_path, bug):
    simulate_and_verify(tmp_path, "cut-off farms", bug)
    (tmp_path / "run/history/host-0").unlink()
    report = verify_run(tmp_path / "run", processes=1)

    assert not report.checked[Invariant.AWARD_SUM] and report.checked[Invariant.AWARD_RESERVE]
    assert Invariant.AWARD_RESERVE in report.broken if bug else report.examples == {}
