"""What the report and `verify` say of operators' caps, export, faults, reserves and older runs."""

import dataclasses
import json
import re
import shutil

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.headlines import answers
from lowmere.lab.report.page import page
from lowmere.lab.report.run import read_measured, read_run, totals
from lowmere.lab.report.score import examine
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.folder import EVIDENCE, MANIFEST, OPERATIONS, SIGNAL
from lowmere.lab.run.operated_caps import with_operated_caps
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import OperatorAction
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.store.audit import AuditEntry
from lowmere.store.audit_kind import AuditKind
from tests.open_bugs import still_open
from tests.report.test_commands import lowmere

FLEET = generate(12, days=8, meter=True)
FEEDER, ROUNDS = FLEET.feeders[0], 6


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    folder = tmp_path_factory.mktemp("befell")
    write_fleet(FLEET, folder / "fleet")
    Study(read_fleet(folder / "fleet"), folder / "run", StudyOptions(rounds=ROUNDS, processes=1)).run()
    return folder


@pytest.fixture
def run(made, tmp_path):
    return shutil.copytree(made / "run", tmp_path / "run")


def edit_manifest(run, change) -> None:
    (run / MANIFEST).write_text(json.dumps(change(json.loads((run / MANIFEST).read_text()))))


def action(round: int, kind: AuditKind, cap_kw: float, start: int = 0, end: int | None = None):
    """As the API words it. `start` and `end` count intervals from the run's first."""
    first = first_interval_of(FLEET, 1)
    until = "further notice" if end is None else f"{time_at(first + end):%Y-%m-%d %H:%M} UTC"
    span = f"{cap_kw:g} kW from {time_at(first + start):%Y-%m-%d %H:%M} UTC until {until}"
    entry = AuditEntry(
        0.0, "operator", f"capped {FEEDER.feeder_id} at {span}", kind, FEEDER.feeder_id, cap_kw
    )
    return OperatorAction(entry, round, (), {FEEDER.feeder_id: 0})


def caps_kw(*actions: OperatorAction) -> list[float]:
    return Accounting(with_operated_caps(FLEET, actions), 16).cap_kw[0].tolist()


@still_open("the audit entry of such a load names no one feeder")
def test_a_cap_that_was_loaded_for_several_feeders_at_once_holds_too():
    alone = action(1, AuditKind.CAP, 50, 2, 6)
    words = f"{alone.change.what}; {alone.change.what.replace(FEEDER.feeder_id, 'another')}"
    several = OperatorAction(AuditEntry(0.0, "operator", words, AuditKind.CAP, "", 50), 1, (), {})
    assert caps_kw(several) == caps_kw(alone)


def test_an_operators_cap_holds_from_its_start_until_its_end_or_its_cancellation():
    nominal = FEEDER.cap_kw
    assert caps_kw(action(1, AuditKind.CAP, 50, 2, 6)) == [nominal] * 2 + [50] * 4 + [nominal] * 10
    cancelled = action(1, AuditKind.CAP, 50, 2), action(3, AuditKind.CAP_CANCELLED, 50, 2)
    assert caps_kw(*cancelled) == [nominal] * 2 + [50] * 6 + [nominal] * 8


def test_the_hour_in_which_the_nominal_cap_changes_has_the_higher_cap():
    changes = action(1, AuditKind.NOMINAL_CAP, 500), action(3, AuditKind.NOMINAL_CAP, 900)
    assert caps_kw(*changes) == [FEEDER.cap_kw] * 4 + [500] * 4 + [900] * 8


def test_the_headline_counts_the_quarter_hours_over_an_operators_cap(run):
    assert "No breaches" in lowmere("report", run)
    (run / OPERATIONS).write_bytes(msgspec.json.encode([action(2, AuditKind.CAP, 1, 4, 8)]))
    found = examine(read_run(run))
    cap = answers(found)[0]

    assert (found.lowmere.draw_kw[0, 4:8] > 1).all()
    assert "No breaches" not in cap.answer and cap.tone != "good"
    assert "1 change that the operator made" in cap.detail
    assert re.search(r"<td>Lowmere</td><td>[\d.]+%</td><td>\d</td><td>1</td>", html := page(found, "run"))
    assert f"The operator capped {FEEDER.feeder_id} at 1 kW" in html


def test_an_export_higher_than_the_cap_is_in_the_headline(run):
    sunny = dataclasses.replace(FLEET, solar_kw=FLEET.solar_kw + 2 * FEEDER.cap_kw / len(FEEDER.sites))
    cap = answers(examine(dataclasses.replace(read_run(run), fleet=sunny)))[0]
    assert "export was higher than the cap" in cap.answer and cap.tone == "watch"
    assert re.search(r"Export reached 1\d\d\.\d% of the cap", cap.detail)


def test_the_report_lists_the_faults_of_replicas_farms_and_meters(run):
    strike = {"round": 2, "do": "kill", "replicas": [1], "point": "live", "rounds": 1, "at_s": 600}
    faults = {
        "chances": {"late": 0.04, "stale_base": 0.0},
        "site_events": [{"round": 3, "do": "cut_off", "sites": ["a", "b"], "rounds": 2}],
        "meter_events": [
            {"round": round, "how": "lost_phase", "rounds": 1, "all": False} for round in (4, 99)
        ],
    }
    edit_manifest(run, lambda manifest: manifest | {"strikes": [strike], "faults": faults})
    assert "3 faults. Replica 1 killed in round 2. 2 farms cut off in round 3." in lowmere("report", run)
    html, time = (run / "report.html").read_text(), time_at(first_interval_of(FLEET, 2))
    assert f"<td>Replica 1 killed</td><td>{time:%Y-%m-%d %H}:10</td>" in html
    assert "meter failed (lost phase)" in html and "random faults: 4% late." in html


def with_reserves(run, guard_kw: float) -> None:
    times = [time_at(first_interval_of(FLEET, 1) + each) for each in range(4 * ROUNDS)]
    figures = {"measured_kw": 100.0, "cut": 0.1, "reserve_guard_kw": guard_kw, "reserve_absent_kw": 6.0}
    rows = [{"feeder_id": FEEDER.feeder_id, "time": time, **figures} for time in times]
    pq.write_table(pa.Table.from_pylist(rows), run / SIGNAL)


def test_the_report_gives_each_reserve_in_kw_and_as_a_part_of_the_cap(run):
    with_reserves(run, 60.0)
    found = examine(read_run(run))
    html = page(found, "run")
    assert f"one false draw</td><td>60</td><td>60</td><td>{60 / FEEDER.cap_kw:.1%}</td>" in html
    assert "<td>All reserves</td><td>66</td>" in html
    assert "two days or more to say when they would pay" in html


def made_older(run, **manifest) -> None:
    """Earlier releases stated no format. Their digests of a fleet, and their evidence, were others."""
    edit_manifest(
        run, lambda now: {key: now[key] for key in now.keys() - {"format", "fleet_sha256"}} | manifest
    )
    (run / EVIDENCE).write_bytes(b"not of this release")


@pytest.mark.parametrize("manifest", [{}, {"fleet_sha256": "00"}], ids=["0.3", "0.4"])
def test_an_older_run_opens_and_what_cannot_be_judged_is_called_that(run, manifest):
    printed = lowmere("report", run)
    made_older(run, **manifest)
    assert lowmere("report", run) == printed

    verified = CliRunner().invoke(app, ["verify", str(run)])
    assert verified.exit_code == 5 and "BROKEN" not in verified.output
    assert all(each in verified.output for each in ("P3  unjudged", "Cap kept", "an earlier release"))


def test_an_older_runs_signal_levels_still_tell_when_charging_was_held_back(tmp_path):
    columns = {
        "feeder_id": [FEEDER.feeder_id] * 3,
        "time": pa.array(900 * (first_interval_of(FLEET, 1) + np.arange(3)), pa.timestamp("s", "UTC")),
        "measured_kw": [60.0, 90.0, 70.0],
        "signalled": [0.0, 1.0, 1.0],
        "level": [0.0, 0.5, 1.0],
    }
    pq.write_table(pa.table(columns), tmp_path / "signal.parquet")
    found = totals(read_measured(tmp_path, FLEET, 3), 0, np.full(3, 100.0))
    assert (found.held_back_hours, found.held_back_unused) == (0.25, 0.1)


def test_an_older_runs_breach_is_still_found(run):
    made_older(run)
    table = pq.read_table(run / "dispatch.parquet")
    hungry = pa.array(np.full(len(table), FEEDER.cap_kw))
    table = table.set_column(table.column_names.index("battery_kw"), "battery_kw", hungry)
    pq.write_table(table, run / "dispatch.parquet")
    accounts, battery_kw = Accounting(FLEET, 4 * ROUNDS), np.full((12, 4 * ROUNDS), FEEDER.cap_kw)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lowmere.lab.report.run._gives_summary", lambda *_: True)
        verified = CliRunner().invoke(app, ["verify", str(run)])
    assert verified.exit_code == 1 and "Cap BROKEN" in verified.output
    assert f"but not {accounts.breaches(accounts.limited(battery_kw))} of them" in verified.output


def test_an_older_run_is_not_scored_on_another_fleet(run):
    made_older(run)
    with pytest.raises(UserError, match="not run on this fleet"):
        read_run(run, generate(12, days=8, seed=1))


def test_a_later_releases_run_is_refused(run):
    edit_manifest(run, lambda manifest: manifest | {"format": 99})
    with pytest.raises(UserError, match="later release"):
        read_run(run)


def test_the_report_gives_the_spread_of_savings_over_farms(run):
    found = examine(read_run(run))
    savings = zip(FEEDER.sites, found.lowmere.saving_by_farm, strict=True)
    each = [100 * saving / site.battery.kwh for site, saving in savings if site.battery.kwh]
    low, middle, high = (FLEET.money(np.quantile(each, part)) for part in (0.1, 0.5, 0.9))
    assert f"the median farm saved {middle}, and eight in ten {low} to {high}." in page(found, "run")
