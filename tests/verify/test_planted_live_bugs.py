"""The history check can fail on a metered feeder. Each bug is planted as in test_planted_bugs.py."""

import dataclasses
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.fleet.synthetic import generate
from tests.verify.test_planted_bugs import ADDING_SHARES, Bug, copy_source, plant, simulating

pytestmark = pytest.mark.cluster


class Scenario(NamedTuple):
    rounds: int
    replicas: int
    deaf: float  # the chance that a farm hears no signal in a round
    events: list[dict]
    provocation: Bug | None = None  # It breaks no promise, but gives a bug its chance.
    shock_kw: float = 0.0  # at every farm, in the second half of round 2
    backup_part: float = 0.0  # of every battery


def in_round_2(do: str, at_s: int, for_s: int) -> dict:
    return {"round": 2, "do": do, "replica": "owner", "phase": "live", "at_s": at_s, "for_s": for_s}


REPLAYING = Bug(
    "",
    "replica/coordinator/signal_sender.py",
    "self._framed = frame(signal) if signal else None",
    "self._old = signal if signal and signal.level else getattr(self, '_old', None); "
    "[each.write(frame(self._old)) for each in self._connections.values() if self._old and not signal]",
    set(),
)
# A worker may always hear late that it owns nothing. This one keeps its farms and meter while it is cut off.
STAYING = Bug(
    "",
    "replica/coordinator/worker.py",
    "if self._view and time.monotonic() - self._view_got",
    "return",
    set(),
)
# Whether the firm or the bold total is nearer to the cap is otherwise up to the sum's noise.
FIRM_KEEPS_CLEAR = Bug(
    "",
    "core/limits/check.py",
    "state = replace(state, search_centre=",
    "firm = offered = highest_safe(candidates, cap_kw - 20, safety, checked.kwh, absent.kwh)",
    set(),
)
# Power is dear in round 1, so the faults come later.
SCENARIOS = {
    "lost signal": Scenario(
        3, 1, 0.3, [in_round_2("pause", 1500, 100), {"round": 3, "do": "cut_off", "sites": 0.1}]
    ),
    "low levels": Scenario(2, 1, 0.0, [], shock_kw=50.0),
    "backups": Scenario(2, 1, 0.0, [], backup_part=0.49),
    "replays": Scenario(3, 1, 0.0, [{"round": 3, "do": "meter", "how": "silent", "all": True}], REPLAYING),
    "one meter": Scenario(3, 1, 0.0, [{"round": 3, "do": "meter", "how": "silent"}]),
    "cut-off owner": Scenario(2, 3, 0.0, [in_round_2("isolate", 100, 250)], STAYING),
}
SCENARIOS["bold is nearest"] = SCENARIOS["lost signal"]._replace(provocation=FIRM_KEEPS_CLEAR)

BUGS = {
    "a signal never lapses": Bug(
        "lost signal", "core/protocol/signal.py", "RESYNC_S =", "LIFE_S = math.inf", {Invariant.FIRM_LIMIT}
    ),
    "a signal is not bound to its outcome": Bug(
        "lost signal",
        "core/protocol/signal.py",
        "return signal.level if (signal.round, signal.version)",
        "return signal.level",
        {Invariant.FIRM_LIMIT},
    ),
    "bold with no signal": Bug(
        "lost signal",
        "core/protocol/farm/battery_controller.py",
        "return NO_SIGNAL if level is None else level",
        "level = 1.0 if level is None else level",
        {Invariant.FIRM_LIMIT},
    ),
    "a signal from one meter releases bold": Bug(
        "one meter",
        "core/control/step.py",
        "if firm_only:",
        "firm_only = False",
        {Invariant.FIRM_LIMIT},
    ),
    "no give-back": Bug(
        "lost signal",
        "core/control/step.py",
        "charged_kw = state.mean[BATTERY]",
        "pace = 0.0",
        {Invariant.GIVE_BACK},
    ),
    "cycling is not reported": Bug(
        "lost signal",
        "lab/plant/site.py",
        "return self._hour[-1]",
        "self._hour[-1] = self._hour[-1]._replace(cycled_kw=0.0)",
        {Invariant.MEANS},
    ),
    "a replayed signal is taken for new": Bug(
        "replays",
        "core/protocol/signal.py",
        "order = signal.issued_s, signal.round",
        "self._signal, self._expires_s = signal, uptime_s + LIFE_S; return",
        {Invariant.FIRM_LIMIT},
    ),
    "the level is ignored": Bug(
        "low levels",
        "core/protocol/farm/battery_controller.py",
        "return NO_SIGNAL if level is None else level",
        "level = level and 1.0",
        {Invariant.LEVEL, Invariant.ASKED_DISCHARGE},
    ),
    "a level above 1 is sent": Bug(
        "low levels",
        "core/protocol/owner/publisher.py",
        "unsigned = Signal(",
        "level = level and level + 0.5",
        {Invariant.SIGNAL},
    ),
    "a level above 1 is used": Bug(
        "low levels",
        "core/control/step.py",
        "return verdict",
        "state.setpoint_kw *= 1.5",
        {Invariant.BOLD_LIMIT},
    ),
    "every price is taken to pass": Bug(
        "lost signal",
        "core/limits/clearing.py",
        "passing, passes =",
        "spare_kw = spare_kw.clip(1.0)",
        {Invariant.BOLD_UNDER_CAP, Invariant.BOLD_WHOLE_FEEDER},
    ),
    "a sale is published without passing": Bug(
        "low levels",
        "core/limits/clearing.py",
        "slots = slots_from(now)[:BID_SPAN]",
        "cap_kw = 1.03 * cap_kw",
        {Invariant.BOLD_UNDER_CAP},
    ),
    "a sale goes beyond its reserve too": Bug(  # The reserve is up to 6% of the cap.
        "low levels",
        "core/limits/clearing.py",
        "slots = slots_from(now)[:BID_SPAN]",
        "cap_kw = 1.08 * cap_kw",
        {Invariant.BOLD_UNDER_CAP, Invariant.BOLD_WHOLE_FEEDER},
    ),
    "the price is below what was checked": Bug(
        "low levels",
        "core/limits/clearing.py",
        "return pack(step), terms",
        "step = 0.98 * step",
        {Invariant.BOLD_SUM},
    ),
    "no reserve in a sale": Bug(
        "lost signal",
        "core/limits/check.py",
        "return terms._replace(seen_kw=seen_kw, event_kw=",
        "terms = Terms(*np.zeros_like(terms))._replace(summed_kw=draw_kw)",
        {Invariant.BOLD_RESERVE},
    ),
    "no room for a sale's worst day": Bug(
        "lost signal",
        "core/limits/check.py",
        "return terms._replace(seen_kw=seen_kw, event_kw=",
        "seen_kw *= 0",
        {Invariant.EACH_DAY},
    ),
    "bids pass their ceilings": Bug(
        "low levels",
        "core/limits/bids.py",
        "bid_kw = np.fmin(",
        "most_kw, wanted_kw = 2 * most_kw, wanted_kw + 1e9",
        {Invariant.BOLD_DRAW},
    ),
    "a farm runs on higher bids than it put in the sum": Bug(
        "low levels",
        "core/protocol/farm/local.py",
        "first, week = candidates[0]",
        "bids = bids and replace(bids, kw=pack(0.8 * unpack(bids.kw)))",
        {Invariant.BOLD_LIMIT},
    ),
    "a farm with no signal goes beyond its award": Bug(
        "lost signal",
        "core/protocol/farm/local.py",
        "firm_kw = -math.inf if interval <",
        "bold_kw = max(firm_kw, bold_kw)",
        {Invariant.FIRM_LIMIT},
    ),
    "the last hour leaves out the battery": Bug(
        "lost signal",
        "core/grid/history.py",
        "return demand_kw - solar_kw +",
        "return demand_kw - solar_kw",
        {Invariant.BOLD_DRAW},
    ),
    "no noise on the bids": Bug(
        "low levels",
        "core/secagg/keeper.py",
        ADDING_SHARES,
        "total[-60:] = 0",
        {Invariant.BOLD_HIDDEN, Invariant.NOISE},
    ),
    "no mask on the last hour": Bug(
        "low levels",
        "core/secagg/masks.py",
        "return masked_share(",
        "masks[3 * len(levels) - 12 : 3 * len(levels)] = 0",
        {Invariant.BOLD_HIDDEN},
    ),
    "the checked peak leaves out the bold total": Bug(
        "bold is nearest",
        "core/limits/check.py",
        "slot = int((total_kw - cap_kw).argmax())",
        "total_kw = firm_kw",
        {Invariant.PEAK},
    ),
    "the backup is spent": Bug(
        "backups",
        "core/protocol/farm/local.py",
        "if not has_battery(site) or math.isnan(",
        "bounds = bounds._replace(backup_kwh=0.0)",
        {Invariant.BACKUP},
    ),
    "a battery loses nothing": Bug(
        "backups", "lab/plant/site.py", "hours = seconds / 3600", "efficiency = 1.0", {Invariant.ENERGY}
    ),
    "an old owner keeps signalling": Bug(
        "cut-off owner",
        "replica/coordinator/signal_sender.py",
        "now, asked = self._read_clocks()",
        "return True",
        {Invariant.LEASE},
    ),
}


def congested_fleet(scenario: Scenario) -> Fleet:
    """Power is cheap only in rounds 2 and 3, so every battery then wants more than its firm limit."""
    fleet = generate(16, days=8, seed=7, meter=True)
    import_price, demand_kw = np.full(len(fleet.import_price), 0.4), fleet.demand_kw.copy()
    import_price[HISTORY + 4 : HISTORY + 12] = 0.1
    demand_kw[:, HISTORY + 6 : HISTORY + 8] += scenario.shock_kw
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, backup_kwh=scenario.backup_part * site.battery.kwh) for site in feeder.sites)
    fleet = dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites),))
    return dataclasses.replace(fleet, import_price=import_price, demand_kw=demand_kw)


def simulate_and_verify(folder: Path, scenario: Scenario, bug: Bug | None) -> CheckReport:
    copy_source("", folder / "source")
    for each in filter(None, (scenario.provocation, bug)):
        plant(each, folder / "source")
    faults = {"meter": {"deaf": scenario.deaf}, "events": scenario.events}
    options = f"--rounds {scenario.rounds} --replicas {scenario.replicas} --farms-per-process 8"
    simulating(folder, congested_fleet(scenario), faults, options).wait()
    assert (folder / "run/history/store").exists(), "the run did not reach its end"
    return verify_run(folder / "run", processes=1)


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(tmp_path, name):
    bug = BUGS[name]
    report = simulate_and_verify(tmp_path, SCENARIOS[bug.faults], bug)

    print(name, {claim.name: count for claim, count in report.broken.items()})
    assert bug.caught_by <= set(report.broken), report.examples


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_the_same_faults_break_nothing_without_a_bug(tmp_path, scenario):
    report = simulate_and_verify(tmp_path, SCENARIOS[scenario], None)

    print(scenario, {claim.name: count for claim, count in report.checked.items()}, report.notes)
    assert report.examples == {}
    assert report.notes["control steps that charged beyond the firm limit"]
    assert all(bug.caught_by <= set(report.checked) for bug in BUGS.values() if bug.faults == scenario)


@pytest.mark.parametrize("bug", [BUGS["no reserve in a sale"], None], ids=["planted", "sound"])
def test_a_sales_reserve_is_judged_though_a_history_is_lost(tmp_path, bug):
    simulate_and_verify(tmp_path, SCENARIOS["lost signal"], bug)
    (tmp_path / "run/history/host-0").unlink()
    report = verify_run(tmp_path / "run", processes=1)

    assert not report.checked[Invariant.BOLD_SUM] and report.checked[Invariant.BOLD_WHOLE_FEEDER]
    assert Invariant.BOLD_RESERVE in report.broken if bug else report.examples == {}
