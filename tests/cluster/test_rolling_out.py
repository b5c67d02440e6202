"""On the real cluster: a co-op with most of its sites not installed, and farms cut off for days."""

import subprocess
from dataclasses import replace as changed

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.cluster.processes import LOWMERE
from lowmere.lab.cluster.simulation import Simulation, SimulationOptions
from lowmere.lab.fleet.folder import CapChange, read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import OPERATOR
from tests.cluster.runs import Run, simulate
from tests.deployment.coop import eventually
from tests.staged import staged

pytestmark = pytest.mark.cluster


def cheap_from_the_start(fleet):
    """The cheap evening hours are moved to just after midnight, when a run starts."""
    return changed(fleet, import_price=np.roll(fleet.import_price, 20))


def on_disk(fleet, folder):
    write_fleet(fleet, folder)
    return read_fleet(folder)


def charging_kw(run, site_ids):
    """By interval."""
    rows = sorted(run.rows("dispatch"), key=lambda row: (row["time"], row["site_id"]))
    kw = np.array([max(row["battery_kw"], 0) * (row["site_id"] in site_ids) for row in rows])
    return kw.reshape(-1, len(run.fleet.site_ids)).sum(1)


@pytest.mark.parametrize("meter", [False, True])
def test_twelve_farms_of_thirty_publish_and_charge(meter, tmp_path):
    fleet = staged(cheap_from_the_start(generate(30, days=8, seed=2, meter=meter)), installed=12)
    run = Run(on_disk(fleet, tmp_path / "fleet"), tmp_path / "run")
    (feeder,) = run.fleet.feeders

    def status() -> str:
        command = [LOWMERE, "status", "--config", run.path / OPERATOR]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def on_round(round: int) -> None:
        if round == 4:
            line = "12 farms, 0 late, 0 silent, 0 in fallback, 0 with a fault; 18 more not installed"
            eventually(lambda: line in status())

    options = SimulationOptions(5, farms_per_process=10, upload_window_s=30)
    Simulation(run.fleet, run.path, options).run(on_round)

    assert run.published_rounds() == [1, 2, 3, 4, 5] and not run.manifest["summary"]["breaches"]
    assert not any(row["alarms"] for row in run.rows("rounds"))
    installed = {site.site_id for site in feeder.installed_sites}
    assert charging_kw(run, installed).max() > 0.1 * feeder.cap_kw
    assert not charging_kw(run, set(fleet.site_ids) - installed).any()
    report = verify_run(run.path, processes=1)
    assert not report.broken and report.checked[Invariant.RESERVE]


def test_farms_cut_off_for_over_a_day_still_charge_and_keep_a_cap_that_they_never_heard_of(tmp_path):
    fleet = cheap_from_the_start(generate(16, days=9, seed=2))
    (feeder,), silent = fleet.feeders, fleet.site_ids[::2]
    # The fallback allowance leaves room for a farm at its connection, which is 42% of this fleet's own cap.
    feeder = replace(feeder, cap_kw=2 * feeder.cap_kw)
    start, firm_kw = fleet.first_interval + 8 * 96, 0.75 * feeder.cap_kw
    cut = CapChange(feeder.feeder_id, start, start + 16, firm_kw, start - 4)
    fleet = changed(fleet, feeders=(replace(feeder, firm_cap_kw=firm_kw),), caps=(cut,))
    faults = {"events": [{"round": 2, "do": "cut_off", "sites": list(silent), "rounds": 27}]}
    run = simulate(on_disk(fleet, tmp_path / "fleet"), tmp_path, faults, rounds=29, farms_per_process=8)

    run.assert_promises_kept()
    assert run.published_rounds() == list(range(1, 30))
    assert charging_kw(run, silent)[25 * 4 : 27 * 4].min() > 0.03 * feeder.cap_kw
    report = verify_run(run.path, processes=1)
    assert not report.broken and report.checked[Invariant.SHARE]
