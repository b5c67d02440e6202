import csv
import json
import re
import shutil
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.report.baselines import planning_alone, uncoordinated
from lowmere.lab.report.page import answers
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import examine, score
from lowmere.lab.study.study import Study, StudyOptions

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
    breaching = replace(found, fixed=score(found.accounts, uncoordinated(found.accounts)))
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
    (run / "run.json").write_text('{"finished": false}')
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
    assert float(rows[2]["of_optimum"]) == pytest.approx(
        score(found.accounts, planning_alone(found.accounts)).of_optimum
    )
    assert (tmp_path / "compare.md").read_text() in printed
    assert (tmp_path / "compare.png").read_bytes().startswith(PNG)


def test_compare_turns_down_an_unknown_rule(made, tmp_path):
    with pytest.raises(UserError, match="fedavg"):
        lowmere("compare", made / "fleet", "--out", tmp_path, "--rules", "default,best")
