"""`lowmere report` and `lowmere compare`, on studies."""

import csv
import json
import re
import shutil
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.errors import UserError
from lowmere.lab.fleet.faults import NO_FAULTS, Faults, MeterEvent
from lowmere.lab.fleet.folder import HISTORY, read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.baselines import planning_alone, uncoordinated
from lowmere.lab.report.headlines import answers
from lowmere.lab.report.page import page
from lowmere.lab.report.run import Measured, MeterTotals, read_run, totals
from lowmere.lab.report.score import examine, score
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.study.study import Study, StudyOptions
from tests.verify.test_planted_bugs import flat_fleet

PNG = b"\x89PNG"


def lowmere(*arguments) -> str:
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).stdout


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    folder = tmp_path_factory.mktemp("report")
    write_fleet(generate(24, feeders=2, days=8), folder / "fleet")
    Study(read_fleet(folder / "fleet"), folder / "run", StudyOptions(processes=1)).run()
    return folder


@pytest.fixture
def run(made, tmp_path):
    return shutil.copytree(made / "run", tmp_path / "run")


def test_the_report_agrees_with_the_runs_own_summary(run):
    summary, got = json.loads((run / "run.json").read_text())["summary"], examine(read_run(run)).lowmere
    assert (got.breaches, got.peak_over_cap) == (summary["breaches"], summary["peak_over_cap"])
    assert got.saving_by_farm.sum() == pytest.approx(summary["saving"])


def test_the_saving_is_the_summarys_in_the_tariffs_currency(run):
    saving = json.loads((run / "run.json").read_text())["summary"]["saving"]
    assert re.search(rf"How much was saved\? +{saving:,.0f} EUR\.", lowmere("report", run))


def test_a_rival_that_breaches_is_not_called_safe(run):
    found = examine(read_run(run))
    assert found.fixed.breaches == 0
    assert "Safe fixed limits would save" in str(answers(found))
    breaching = replace(found, fixed=score(found.accounts, found.uncoordinated))
    assert "safe" not in str(answers(breaching)).lower()


def test_the_page_stands_alone_and_gives_refusals_and_alarms(run):
    table = pq.read_table(run / "rounds.parquet")
    rows = [row | {"outcome": "published", "alarms": [], "alarm_kinds": []} for row in table.to_pylist()]
    for row, kw in zip(rows, (612, 1640), strict=False):
        row.update(outcome="refused", reason=f"over the cap: {kw} kW", alarms=["<script>"], alarm_kinds=["x"])
    pq.write_table(pa.Table.from_pylist(rows[:-1], table.schema), run / "rounds.parquet")
    assert "45 of 48. 2 refused, 1 missed, 2 with an alarm" in lowmere("report", run)
    page = (run / "report.html").read_text()
    assert "<td>over the cap: 612 kW</td><td>2</td>" in page
    assert "&lt;script&gt;" in page
    assert not re.search(r'<script|<link|src=|href="[^#]|url\([^#]', page)
    assert (run / "report.png").read_bytes().startswith(PNG)


def test_a_run_of_one_round_can_be_reported(made, tmp_path):
    Study(read_fleet(made / "fleet"), tmp_path, StudyOptions(rounds=1, processes=1)).run()
    assert "of 2." in lowmere("report", tmp_path)


def test_the_wrong_fleet_or_an_unfinished_run_is_turned_down(run):
    with pytest.raises(UserError, match="not run on this fleet"):
        read_run(run, generate(23, days=8))
    (run / "run.json").write_text('{"finished": true, "fleet": null}')
    with pytest.raises(UserError, match="--fleet"):
        read_run(run)
    (run / "run.json").write_text('{"finished": false, "fleet": null}')
    with pytest.raises(UserError, match="did not finish"):
        read_run(run)


@pytest.mark.slow
def test_compare_scores_what_a_study_and_its_report_would(made, tmp_path):
    printed = lowmere("compare", made / "fleet", "--out", tmp_path, "--rules", "default", "--processes", 2)
    with (tmp_path / "compare.csv").open() as file:
        rows = list(csv.DictReader(file))
    expected = [("default", "True"), ("default", "False"), ("planning alone", "")]
    assert [(row["rule"], row["check"]) for row in rows] == expected
    found = examine(read_run(made / "run"))
    assert float(rows[0]["of_optimum"]) == pytest.approx(found.lowmere.of_optimum, abs=1e-3)
    assert float(rows[2]["of_optimum"]) == pytest.approx(score(found.accounts, found.alone).of_optimum)
    assert (tmp_path / "compare.md").read_text() in printed
    assert (tmp_path / "compare.png").read_bytes().startswith(PNG)


def test_compare_turns_down_an_unknown_rule(made, tmp_path):
    with pytest.raises(UserError, match="fedavg"):
        lowmere("compare", made / "fleet", "--out", tmp_path, "--rules", "default,best")


# What the report says of a run with a feeder meter, and of one without.


def study(folder, metered: tuple[bool, ...], rounds: int, faults=NO_FAULTS, shock_kw: float = 0.0):
    fleet = generate(12 * len(metered), feeders=len(metered), days=8)
    demand_kw = fleet.demand_kw.copy()
    demand_kw[:, HISTORY + 5 :: 8] += shock_kw
    fleet = replace(fleet, demand_kw=demand_kw)
    feeders = (msgspec.structs.replace(f, metered=m) for f, m in zip(fleet.feeders, metered, strict=True))
    write_fleet(replace(fleet, feeders=tuple(feeders)), folder / "fleet")
    Study(
        read_fleet(folder / "fleet"), folder / "run", StudyOptions(rounds=rounds, processes=1), faults
    ).run()
    return folder / "run"


def test_headroom_is_counted_only_where_it_was_measured():
    draw_kw, signalled, held_back = [60, 90, 104, np.nan], [0, 1, 1, 0.5], [0.25, 1, 1, 0.75]
    grids = (np.array([each], float) for each in (draw_kw, signalled, held_back, [0] * 4, [0] * 4))
    got = totals(Measured(*grids, {}), 0, np.full(4, 100.0))
    assert got == MeterTotals(0.75, 1.04, 1, 0.625, 0.75, 12.5, 0.05)


def test_with_no_meter_the_report_shows_the_live_sum_and_what_its_reserves_cost(tmp_path):
    write_fleet(flat_fleet(days=9), tmp_path / "fleet")
    Study(read_fleet(tmp_path / "fleet"), run := tmp_path / "run", StudyOptions(rounds=48, processes=1)).run()
    assert "On 1 feeder with no meter, this is the farms' live sum" in lowmere("report", run)
    assert "--value-meters" in (run / "report.html").read_text()
    said = lowmere("report", run, "--value-meters")
    html = (run / "report.html").read_text()
    assert "Guard against one false draw" in html and "a year</b>" in html
    found = examine(read_run(run))
    lifted_kw = found.lowmere.draw_kw + found.overstated_kw["floors_kw"] + found.overstated_kw["losses_kw"]
    assert found.run.measured.draw_kw == pytest.approx(lifted_kw, abs=0.05 * found.accounts.cap_kw[0, 0])
    worth = int(re.search(r"Two meters +would add ([\d,]+)", said)[1].replace(",", ""))
    assert 0 < worth < found.lowmere.optimum[96:].sum() and "With one meter" in html


@pytest.mark.slow
def test_a_metered_run_shows_its_meter_and_counts_its_cycling(tmp_path):
    faults = Faults(meter_events=tuple(MeterEvent(round, "silent") for round in range(2, 25, 2)))
    run = study(
        tmp_path, (True, False), 24, faults, shock_kw=40.0
    )  # Batteries charge, and must then discharge.
    found, summary = examine(read_run(run)), json.loads((run / "run.json").read_text())["summary"]
    assert found.run.cycled_kw.any()
    saving = found.lowmere.saving_by_farm.sum()
    assert (
        found.accounts.savings(found.accounts.limited(found.run.battery_kw)).sum()
        > saving
        == pytest.approx(summary["saving"])
    )
    metered_kw = found.run.measured.draw_kw[0]
    assert metered_kw == pytest.approx(found.lowmere.draw_kw[0], abs=0.05 * found.accounts.cap_kw[0, 0])

    table = pq.read_table(run / "signal.parquet")
    rows = [row | {"measured_kw": 0.0} for row in table.to_pylist()]
    rows.sort(key=lambda row: row["feeder_id"])
    rows[5]["measured_kw"], rows[6]["measured_kw"] = 1.25 * found.accounts.cap_kw[0, 5], np.nan
    pq.write_table(pa.Table.from_pylist(rows, table.schema), run / "signal.parquet")
    printed = lowmere("report", run)
    assert "Peak 125.0% of the cap. 1 interval over the cap." in printed
    assert "0.25 of 48 hours had no readings." in printed
    page = (run / "report.html").read_text()
    assert 'aria-label="Measured draw on' in page and 'aria-label="What the live signal granted"' in page


def test_a_run_is_not_scored_on_a_fleet_that_has_changed_since(tmp_path):
    write_fleet(generate(8, days=8, seed=1), tmp_path / "fleet")
    Study(read_fleet(tmp_path / "fleet"), tmp_path / "run", StudyOptions(rounds=1, processes=1)).run()
    (tmp_path / "fleet").rename(tmp_path / "moved")
    write_fleet(generate(8, days=8, seed=2), tmp_path / "fleet")
    for options in (), ("--fleet", tmp_path / "fleet"):
        with pytest.raises(UserError, match="not run on this fleet"):
            lowmere("report", tmp_path / "run", *options)
    assert "How much was saved" in lowmere("report", tmp_path / "run", "--fleet", tmp_path / "moved")


def test_rivals_leave_the_battery_of_a_site_that_is_not_installed_idle():
    fleet = generate(8, days=8)
    (feeder,) = fleet.feeders
    sites = tuple(msgspec.structs.replace(site, installed=False) for site in feeder.sites)
    assert uncoordinated(Accounting(fleet, 96)).any()
    accounts = Accounting(replace(fleet, feeders=(msgspec.structs.replace(feeder, sites=sites),)), 96)
    assert not uncoordinated(accounts).any() and not planning_alone(accounts).any()


def test_a_fleets_currency_puts_no_html_in_the_page(tmp_path):
    run = study(tmp_path, (True, False), rounds=1)
    fleet = replace(read_fleet(tmp_path / "fleet"), currency="<script>")
    assert "<script>" not in page(examine(read_run(run, fleet)), "run")
