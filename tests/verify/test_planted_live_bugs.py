"""The history check can fail on the live loop. Each bug is planted as in test_planted_bugs.py.

None is planted in a function that numba compiles into another file's, whose cache would not notice it.
"""

import dataclasses
from pathlib import Path
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.checker.steps import BEYOND_ALLOWANCE
from lowmere.lab.fleet.folder import HISTORY, Fleet
from tests.verify.test_planted_bugs import Bug, copy_source, flat_fleet, simulating

pytestmark = pytest.mark.cluster

CONTROLLER, FARM = "core/live/feeder_loop.py", "core/protocol/farm/battery_controller.py"
KEEPER, EPOCH = "core/secagg/live/keeper.py", "core/protocol/live_sum/epoch.py"
STEPPING = "verdict = turn(state,"
HOSTILE = flat_fleet().site_ids[0]


class Scenario(NamedTuple):
    meter: bool
    events: tuple[dict, ...] = ()
    provocations: tuple[Bug, ...] = ()  # They break no promise, but give a bug its chance.
    rounds: int = 1
    replicas: int = 1
    deaf: float = 0.0  # the chance that a farm hears no signal in a round
    delay_s: float = 10.0  # from a reading until batteries answer it
    shock_kw: float = 0.0  # at every farm, in the second half of round 1
    backup_part: float = 0.0  # of every battery
    large_kw: float = 100.0


def in_round_1(do: str, at_s: int, for_s: int) -> dict:
    return {"round": 1, "do": do, "replica": "owner", "phase": "live", "at_s": at_s, "for_s": for_s}


def provocation(file: str, before: str, line: str) -> Bug:
    return Bug("", file, before, line, set())


# From half past, the owner only repeats its last signal.
REPLAYING = provocation(
    "replica/owner/signal_sender.py",
    "signals.append((list(compress(",
    "self.last = self._old = self._old if now_s % 3600 > 1800 else self.last",
)
# A worker may always hear late that it owns nothing. This one keeps its farms and meter while it is cut off.
STAYING = provocation("replica/worker/process.py", "if self._view and _now_s() - self._view_got", "return")
RELAY_STAYING = provocation(
    "replica/relay/process.py", "return self._is_in_minority() and all(", "return False"
)
# The lockstep moves only the newest owner, but real time would not stop for the one that it replaced.
TICKING_ON = provocation(
    "lab/cluster/lockstep.py",
    "if newest.fence != feeder.fence:",
    "feeder.ownership, feeder.worker = min(claims, key=lambda claim: claim[0].fence); "
    "feeder.owner = self._cluster.replicas[feeder.worker.replica]",
)
# Now and then the owner asks for a tick of seven farms first, or asks for it again without one farm.
PRYING = provocation(
    EPOCH,
    "self.send_entry()",
    "tick % 20 or [self._send(list(self.keepers.seats), EntryPiece(self.terms.epoch, tick, 0, 1, "
    "msgpack.encode(Entry.of(tick, last.numbers[n:], ages[n:], last.ciphers[n:])))) "
    "for n in ((7,) if tick % 40 else (0, 1))]",
)
# The true entry could overtake the one of seven farms, which keepers would then refuse as a repeat.
WITHHOLDING = provocation(
    EPOCH, "data, tick = msgpack.encode(", "if self._asked.entry.tick % 40 == 20: return"
)
# Half of the farms hear a message after the run's last tick, and so record that tick.
PINGING_LAST = provocation(
    "farm/round_client.py",
    "if receiver.held != was:",
    "if isinstance(message, Signal) and uptime_s % 3600 >= 3590 and int(self.card.site_id[-1]) % 2: "
    "from lowmere.core.protocol.messages import Ping; "
    "asyncio.ensure_future(self.link._connection.send(Ping()))",
)
FALSE_PADS = provocation(
    "core/protocol/live_sum/reporter.py",
    "return pads, pads.shared(",
    f"pads.pads = pads.pads + 2**12 * (self.card.site_id == {HOSTILE!r})",
)
SCENARIOS = {
    "no meter": Scenario(False, (), (PINGING_LAST,), large_kw=300.0),
    "two epochs": Scenario(False, ({"round": 2, "do": "cut_off", "sites": 0.1},), rounds=2),
    "lost signal": Scenario(True, (in_round_1("pause", 1500, 100),), deaf=0.3),
    "shock": Scenario(True, shock_kw=50.0),
    "falling load": Scenario(False, shock_kw=-20.0),  # It frees room that was not awarded.
    "late meters": Scenario(True, delay_s=30.0),
    "backups": Scenario(True, shock_kw=50.0, backup_part=0.55),
    "replays": Scenario(True, (), (REPLAYING,)),
    "one meter": Scenario(True, ({"round": 2, "do": "meter", "how": "silent"},), rounds=2),
    "cut-off owner": Scenario(
        True, (in_round_1("isolate", 100, 250),), (STAYING, RELAY_STAYING, TICKING_ON), replicas=3
    ),
    "prying owner": Scenario(False, (), (PRYING, WITHHOLDING)),
    "false pads": Scenario(
        False, ({"round": 1, "do": "spoil", "how": "lowest", "sites": [HOSTILE]},), (FALSE_PADS,)
    ),
}


def on_signals(change: str) -> str:
    """A line that changes the signal which a farm steers by."""
    return f"held = self.signal.held; self.signal.held = held._replace({change})"


BUGS = {
    # The farm.
    "a grant never lapses": Bug(
        "lost signal", FARM, STEPPING, "state['lapses_s'] = 1e18", {Invariant.ALLOWANCE}
    ),
    "the award is used with no grant": Bug(
        "lost signal",
        FARM,
        STEPPING,
        "inputs = inputs._replace(bounds=inputs.bounds._replace(allowance_kw=inputs.bounds.award_kw))",
        {Invariant.ALLOWANCE},
    ),
    "a lapsed farm jumps to its allowance": Bug(
        "lost signal",
        FARM,
        STEPPING,
        "state['kept_kw'] = self.site.battery.kw",
        {Invariant.GRANT},
    ),
    "any signal releases the award": Bug(
        "one meter", FARM, STEPPING, on_signals("releases_awards=True"), {Invariant.ALLOWANCE}
    ),
    "a replayed signal is taken for new": Bug(
        "replays",
        "core/protocol/signal.py",
        "if signal.issued <= self._newest",
        "if signal.issued in self._newest.values(): self.held = self.held._replace(issued_s=uptime_s)",
        {Invariant.ALLOWANCE},
    ),
    "a farm takes twice the increment": Bug(
        "no meter", FARM, STEPPING, on_signals("increment=2 * held.increment"), {Invariant.GRANT}
    ),
    "cuts and discharge are ignored": Bug(
        "shock",
        FARM,
        STEPPING,
        on_signals("cut=0.0, discharge=0.0"),
        {Invariant.GRANT, Invariant.ASKED_DISCHARGE},
    ),
    "a farm runs on higher bids than it put in the sum": Bug(
        "two epochs",
        "core/protocol/farm/local.py",
        "return _own_part(farm, now, absences)[0]",
        "bids = bids and replace(bids, kw=pack(0.5 * unpack(bids.kw)))",
        {Invariant.AWARD},
    ),
    "a live sum releases room beyond the awards": Bug(
        "falling load", FARM, STEPPING, on_signals("reading_age_s=0.0"), {Invariant.AWARD}
    ),
    "the connection is ignored": Bug(
        "shock",
        FARM,
        "# A verdict of 0 is SOUND.",
        "state['setpoint_kw'] = self.site.battery.kw",
        {Invariant.CONNECTION, Invariant.NO_BREACH},
    ),
    "the backup is spent": Bug(
        "backups",
        "core/protocol/farm/local.py",
        "if not has_battery(site) or math.isnan(",
        "bounds = bounds._replace(backup_kwh=0.0)",
        {Invariant.BACKUP},
    ),
    "a battery loses nothing": Bug(
        "shock", "lab/plant/site.py", "hours = seconds / 3600", "efficiency = 1.0", {Invariant.ENERGY}
    ),
    "cycling is not reported": Bug(
        "shock",
        "lab/plant/site.py",
        "return self._hour[-1]",
        "self._hour[-1] = self._hour[-1]._replace(cycled_kw=0.0)",
        {Invariant.MEANS},
    ),
    # The owner's signal.
    "a signal is signed for another feeder": Bug(
        "shock",
        "core/protocol/signal.py",
        "return replace(unsigned, signature",
        "feeder_id += '+'",
        {Invariant.SIGNAL},
    ),
    "increments in flight are forgotten": Bug(
        "late meters",
        "core/live/regulator.py",
        "room_kw, spare_kw, scale_kw =",
        "seen = seen._replace(unseen_kw=0.0)",
        {Invariant.INCREMENT},
    ),
    "no guard for the live sum": Bug(
        "no meter",
        "core/live/farms_sum.py",
        "reserve_kw = sum(",
        "reserves_kw['guard_kw'] = 0.0",
        {Invariant.INCREMENT},
    ),
    "one meter releases the awards": Bug(
        "one meter",
        "core/protocol/signal.py",
        "return Signal(",
        "decision = decision._replace(releases_awards=True)",
        {Invariant.TWO_METERS},
    ),
    "an old owner keeps signalling": Bug(
        "cut-off owner",
        "replica/owner/signal_sender.py",
        "now, asked = self._read_clocks()",
        "return True",
        {Invariant.LEASE},
    ),
    # The live sum.
    "a farm reports too little": Bug(
        "no meter",
        "core/protocol/live_sum/reporter.py",
        "level = pads.level(",
        "kw *= 0.9",
        {Invariant.REPORT},
    ),
    "no pads": Bug(
        "no meter", "core/secagg/live/client.py", "self._seeds =", "self.pads *= 0", {Invariant.PAD_ONCE}
    ),
    "each epoch has the same pads": Bug(
        "two epochs",
        "core/secagg/live/client.py",
        "self.pads: Integers =",
        "self._secret = bytes(16)",
        {Invariant.PAD_ONCE},
    ),
    "no noise in the live sum": Bug(
        "no meter",
        KEEPER,
        "totals[section] = int(total + noise_units(",
        "words = 0 * words + 2**30",
        {Invariant.LIVE_NOISE},
    ),
    "a keeper answers a tick twice": Bug(
        "prying owner",
        "core/protocol/live_sum/keeping.py",
        "newest = next(iter(kept.pieces.values()), piece)",
        "if kept.answer and kept.pieces.get(piece.index) != piece: "
        "kept.pieces, kept.answer, kept.keeper._answered = {}, None, -1",
        {Invariant.TICK_ONCE},
    ),
    "a keeper totals seven farms": Bug(
        "prying owner",
        KEEPER,
        "if not is_summable(",
        "is_summable = lambda *_: True",
        {Invariant.FRESH_FARMS},
    ),
    "a carried report is called fresh": Bug(
        "two epochs",
        EPOCH,
        "self._asked = Asked(",
        "ages = np.where(ages == NOT_COUNTED, ages, 0).astype(np.uint8)",
        {Invariant.FRESH_FARMS},
    ),
    "pads' proofs are not checked": Bug(
        "false pads",
        "core/secagg/live/aggregator.py",
        "self.passed[is_agreed] = each_holds(",
        "each_holds = lambda *_: True",
        {Invariant.LIVE_PADS},
    ),
    "a range is wider than the connection": Bug(
        "no meter",
        "core/protocol/live_sum/plan.py",
        "return Range(int(",
        "return Range(-10, 5000)",
        {Invariant.LIVE_RANGE},
    ),
    "draws are summed beside two meters": Bug(
        "shock",
        CONTROLLER,
        "return self._ranges.get(self.quantity)",
        "return self._ranges.get(Quantity.DRAW)",
        {Invariant.NO_DRAWS},
    ),
}


def fleet_for(scenario: Scenario) -> Fleet:
    fleet = flat_fleet(scenario.meter, scenario.large_kw)
    demand_kw = fleet.demand_kw.copy()
    demand_kw[:, HISTORY + 2 : HISTORY + 4] += scenario.shock_kw
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, backup_kwh=scenario.backup_part * site.battery.kwh) for site in feeder.sites)
    return dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites),), demand_kw=demand_kw)


def simulate_and_verify(folder: Path, scenario: Scenario, bug: Bug | None) -> CheckReport:
    copy_source(folder / "source", *scenario.provocations, bug)
    faults = {"meter": {"deaf": scenario.deaf, "delay_s": scenario.delay_s}, "events": scenario.events}
    options = f"--rounds {scenario.rounds} --replicas {scenario.replicas} --farms-per-process 14"
    simulating(folder, fleet_for(scenario), faults, options + " --upload-window 10").wait()
    assert (folder / "run/history/store").exists(), "the run did not reach its end"
    return verify_run(folder / "run", processes=1)


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(tmp_path, name):
    bug = BUGS[name]
    report = simulate_and_verify(tmp_path, SCENARIOS[bug.faults], bug)

    print(name, {claim.name: count for claim, count in report.broken.items()})
    assert bug.caught_by <= set(report.broken), report.examples


def test_the_steps_of_batteries_that_obey_late_are_called_unjudged(tmp_path):
    report = simulate_and_verify(tmp_path, Scenario(False, delay_s=30.0), None)

    assert report.examples == {}
    assert Invariant.GRANT in report.unjudged and report.checked[Invariant.INCREMENT]


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_the_same_faults_break_nothing_without_a_bug(tmp_path, scenario):
    report = simulate_and_verify(tmp_path, SCENARIOS[scenario], None)

    print(scenario, {claim.name: count for claim, count in report.checked.items()}, report.notes)
    assert report.examples == {}
    assert report.notes[BEYOND_ALLOWANCE]
    assert all(bug.caught_by <= set(report.checked) for bug in BUGS.values() if bug.faults == scenario)
