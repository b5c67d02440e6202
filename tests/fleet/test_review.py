"""Wrong units and misspelt columns in files are refused, and unusual fleets that are real are not."""

import csv
import dataclasses
import math

import pytest
from typer.testing import CliRunner

from lowmere.cli.inputs import reviewed_fleet
from lowmere.cli.main import app
from lowmere.core.grid.site import Branch, Feeder
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.provision.review import InputReview
from lowmere.runtime.tables.cells import time_of

FLEET = generate(8, 1, 8, 3)
FEEDER = {"feeder_id": "north", "cap_kw": 450}
SITE = {"site_id": "ash", "feeder_id": "north", "share_kw": 50, "battery_kwh": 200, "battery_kw": 50}
SITE |= {"efficiency": 0.95, "wear_per_kwh": 0.03, "import_kw": 69}


def write(path, rows, delimiter=","):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0], delimiter=delimiter)
        writer.writeheader()
        writer.writerows(rows)


def rewrite(path, change):
    write(path, [change(row) for row in csv.DictReader(path.read_text().splitlines())])


@pytest.fixture
def init(tmp_path, monkeypatch):
    def run(feeder, site, *options, delimiter=","):
        write(tmp_path / "feeders.csv", [FEEDER | feeder])
        write(tmp_path / "sites.csv", [SITE | site], delimiter)
        return CliRunner().invoke(app, ["init", "coop", "--replica=a=127.0.0.1", *options])

    monkeypatch.chdir(tmp_path)
    return run


@pytest.mark.parametrize(
    ("feeder", "site", "words"),
    [
        ({}, {"import_kw": 69000}, "sites.csv, row 2, column import_kw: found 69000; expected at most 4500"),
        ({"cap_kw": 45000}, {"import_kw": 69000}, "column import_kw: found 69000; expected at most 10000"),
        ({}, {"export_kw": 30000}, "column export_kw: found 30000"),
        ({"cap_kw": 50000}, {}, "feeders.csv, row 2, column cap_kw: found 50000; expected under"),
        ({"cap_kw": 450000}, {"share_kw": 50000}, "column share_kw: found 50000"),
        ({}, {"battery_kwh": 200000, "battery_kw": 50000}, "column battery_kw: found 50000"),
        ({}, {"battery_kwh": 200000}, "column battery_kwh: found 200000; expected at most 5000"),
        ({}, {"battery_kwh": 5, "battery_kw": 3000}, "column battery_kw: found 3000; expected at most 100"),
        ({}, {"wear_per_kwh": 3}, "column wear_per_kwh: found 3; expected at most 0.5"),
        ({}, {"backup_kw": 40}, "sites.csv, row 1, column backup_kw: this column is unknown"),
        ({}, {"Backup": 40}, "Is it backup_kwh?"),
        ({"meterd": 1}, {}, "Is it metered"),
        ({"response": 20}, {}, "Is it response_s?"),
        ({"export_cap_kw": 300000}, {}, "column export_cap_kw: found 300000; expected at most 4500"),
        ({"export_cap_kw": 0.3}, {}, "Is it in MW"),
        ({"export_limit_kw": 300}, {}, "Is it export_cap_kw?"),
        ({}, {"can_curtail": 0}, "Is it curtails?"),
        ({}, {"tariff_name": "night"}, "Is it tariff_id?"),
        ({}, {"transformer": "mill"}, "Is it branch_id?"),
    ],
)
def test_init_refuses_a_likely_mistake_unless_the_user_insists(tmp_path, init, feeder, site, words):
    refusal = init(feeder, site).exception
    assert isinstance(refusal, UserError) and words in str(refusal) and not (tmp_path / "coop").exists()
    done = init(feeder, site, "--insist")
    assert done.exit_code == 0 and words in done.stderr


@pytest.mark.parametrize(
    ("feeder", "site"),
    [
        ({"cap_kw": 12}, {"share_kw": 1.5, "battery_kwh": 13.5, "battery_kw": 11, "import_kw": 43}),
        ({"cap_kw": 20000}, {"share_kw": 4000, "battery_kwh": 8000, "battery_kw": 4000, "import_kw": 12000}),
        ({"cap_kw": 45000}, {}),
        ({}, {"share_kw": 0, "battery_kwh": 0, "battery_kw": 0}),
        (
            {"metered": 1, "meters": 2, "firm_cap_kw": 300, "uninstalled_peak_kw": 0, "response_s": 5},
            {"installed": 1, "tariff_id": "main", "backup_kwh": 40, "export_kw": 0},
        ),
    ],
    ids=["a home", "a factory", "the first farm of many", "no share", "every optional column"],
)
def test_real_rosters_pass_in_silence(init, feeder, site):
    done = init(feeder, site)
    assert (done.exit_code, done.stderr) == (0, "")


@pytest.mark.parametrize(
    ("branches", "words"),
    [
        ([{}], ""),
        ([{"cap_kw": 400000}], "spurs.csv, row 2, column cap_kw: found 400000"),
        ([{"firm_cap_kw": 0.2}], "column firm_cap_kw: found 0.2"),
        ([{"firm_kw": 100}], "Is it firm_cap_kw?"),
        ([{}, {"branch_id": "yard"}], "row 3, column branch_id: no site is on 'yard'"),
        ([{}, {"branch_id": "Total"}], "a spreadsheet's total"),
    ],
)
def test_init_reviews_the_file_of_branches_that_it_is_given(tmp_path, monkeypatch, branches, words):
    monkeypatch.chdir(tmp_path)
    write(tmp_path / "feeders.csv", [FEEDER])
    write(tmp_path / "sites.csv", [SITE | {"site_id": f"farm-{n}", "branch_id": "mill"} for n in range(8)])
    write(tmp_path / "spurs.csv", [FEEDER | {"branch_id": "mill", "cap_kw": 400} | each for each in branches])
    done = CliRunner().invoke(app, ["init", "coop", "--replica=a=127.0.0.1", "--branches=spurs.csv"])
    assert words in str(done.exception) and (tmp_path / "coop").exists() == (not words)


def test_a_cap_on_a_branch_is_judged_by_that_branchs_size(tmp_path):
    feeder = Feeder("north", 45000, (), branches=(Branch("mill", 450),))
    cap = FEEDER | {"start": "", "end": "", "announced": "", "branch_id": "mill"}
    write(path := tmp_path / "caps.csv", [cap | {"cap_kw": 300}, cap | {"cap_kw": 300000}])
    (review := InputReview()).temporary_caps(path, [feeder])
    assert not review.warnings and len(review.doubts) == 1 and "row 3" in review.doubts[0]


def test_a_column_of_the_users_own_is_only_warned_of(init):
    done = init({}, {"site_name": "Ash Farm"})
    assert done.exit_code == 0 and "column site_name: this column is unknown, and is ignored" in done.stderr


@pytest.mark.parametrize(
    ("feeder", "site", "words"),
    [
        ({}, {"reserve_kwh": 40}, "Is it backup_kwh?"),
        ({}, {"has_controller": 0}, "Is it installed?"),
        ({"feeder_id": "Total"}, {"feeder_id": "Total"}, "a spreadsheet's total"),
    ],
)
def test_init_refuses_a_column_under_another_name_and_a_row_of_totals(init, feeder, site, words):
    assert words in str(init(feeder, site).exception)


@pytest.mark.parametrize(
    ("column", "missing"), [("demand_kw", slice(None, None, 2)), ("solar_kw", slice(None))]
)
def test_half_hourly_traces_and_an_empty_solar_column_are_refused(tmp_path, column, missing):
    values = getattr(FLEET, column).copy()
    values[:, missing] = math.nan
    write_fleet(dataclasses.replace(FLEET, **{column: values}), tmp_path)
    with pytest.raises(
        UserError, match=rf"traces.parquet, .* column {column}: \d+% of the readings are missing"
    ):
        reviewed_fleet(tmp_path, insist=False)


def test_a_fleets_swapped_prices_and_cap_in_megawatts_are_refused(tmp_path):
    write_fleet(FLEET, tmp_path)
    reviewed_fleet(tmp_path, insist=False)
    rewrite(
        tmp_path / "tariff.csv",
        lambda row: row | {"import_price": row["export_price"], "export_price": row["import_price"]},
    )
    start, end = time_of(FLEET.first_interval), time_of(FLEET.first_interval + 4)
    cap = {"feeder_id": FLEET.feeders[0].feeder_id, "cap_kw": 0.3}
    write(tmp_path / "caps.csv", [cap | {"start": start, "end": end, "announced": start}])
    refusal = CliRunner().invoke(app, ["study", str(tmp_path), "--out", str(tmp_path / "run")]).exception
    assert "tariff.csv, row 2, column export_price" in str(refusal) and "swapped" in str(refusal)
    assert "caps.csv, row 2, column cap_kw: found 0.3" in str(refusal)


def test_traces_in_watts_are_refused(tmp_path):
    write_fleet(dataclasses.replace(FLEET, demand_kw=1000 * FLEET.demand_kw), tmp_path)
    with pytest.raises(UserError, match=r"traces\.parquet, feeder .* demand_kw: .* Is it in W"):
        reviewed_fleet(tmp_path, insist=False)


def test_a_site_must_name_one_of_several_tariffs(tmp_path):
    write_fleet(FLEET, tmp_path)
    rows = list(csv.DictReader((tmp_path / "tariff.csv").read_text().splitlines()))
    write(tmp_path / "tariff.csv", [row | {"tariff_id": name} for name in "ab" for row in rows])
    with pytest.raises(UserError, match=r"row 2, column tariff_id: .* the folder's tariffs: a, b"):
        reviewed_fleet(tmp_path, insist=False)


def test_a_site_whose_battery_was_taken_out_of_a_study_keeps_no_backup(tmp_path):
    write_fleet(FLEET, tmp_path)
    rewrite(tmp_path / "sites.csv", lambda row: row | {"battery_kwh": 0, "battery_kw": 0, "backup_kwh": 9})
    assert not any(site.backup_kwh for site in reviewed_fleet(tmp_path, insist=False).feeders[0].sites)
