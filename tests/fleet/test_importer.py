"""`lowmere fleet import`, on the folder that examples/meter_files.py writes."""

import re
import shutil

import numpy as np
import pytest
from typer.testing import CliRunner

from examples.meter_files import plain_lines, write
from lowmere.cli.main import app
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import read_fleet
from lowmere.lab.fleet.shares import suggest_shares
from lowmere.lab.fleet.synthetic import generate

MADE = generate(9, days=10, seed=1)
FIRST, SECOND = MADE.site_ids[:2]  # with a plain file, and with ESB Networks'
ESB_FILE = "meters/HDF_kW_10000000001.csv"


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    write(MADE, folder := tmp_path_factory.mktemp("source"))
    return folder


@pytest.fixture
def source(original, tmp_path):
    return shutil.copytree(original, tmp_path / "source")


def imported(source, *options) -> str:
    arguments = ["fleet", "import", source, "--out", source.with_name("fleet"), *options]
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).output


def edit(path, change) -> None:
    path.write_text("\n".join(change(path.read_text().splitlines())) + "\n")


def with_column(name, *cells):
    return lambda lines: [
        f"{line},{cell}" for line, cell in zip(lines, [name, *cells, *[""] * 9], strict=False)
    ]


def test_every_farms_draw_comes_through_and_the_shares_fill_the_cap(source):
    printed, fleet = imported(source), read_fleet(source.with_name("fleet"))
    assert (fleet.site_ids, fleet.first_interval) == (MADE.site_ids, MADE.first_interval)
    got_kw, made_kw = ((each.demand_kw - each.solar_kw).reshape(9, -1, 2).mean(2) for each in (fleet, MADE))
    np.testing.assert_allclose(got_kw, made_kw, atol=2e-3)
    (feeder,) = fleet.feeders
    assert feeder.cap_kw - 0.1 < sum(site.share_kw for site in feeder.sites) <= feeder.cap_kw
    assert "Assumed wear_per_kwh = 0.03 for 9 farms" in printed and "Warning" not in printed
    assert "mprn" not in (source.with_name("fleet") / "sites.csv").read_text()


def test_a_farm_that_exports_does_not_look_like_a_dead_meter_nor_an_hourly_file_like_a_stuck_one(source):
    edit(source / f"meters/{FIRST}.csv", lambda lines: [lines[0], *lines[1::4]])
    printed, fleet = imported(source), read_fleet(source.with_name("fleet"))
    assert "Warning" not in printed
    is_exporting = fleet.demand_kw < fleet.solar_kw
    assert is_exporting[np.arange(9) % 3 > 0].any() and (fleet.demand_kw[is_exporting] > 0).all()


def test_repeating_tariffs_price_the_files_days(source):
    (source / "tariff.csv").unlink()
    (source / "tariff.toml").write_text('timezone = "UTC"\nimport_price = 0.3\nexport_price = 0.1')
    (source / "tariff-flat.toml").write_text('timezone = "UTC"\nimport_price = 0.2\nexport_price = 0.1')
    edit(source / "sites.csv", with_column("tariff_id", "flat"))
    imported(source)
    fleet = read_fleet(source.with_name("fleet"))
    assert [
        fleet.tariff(fleet.site(each).tariff_id).import_price[0] for each in (FIRST, SECOND)
    ] == pytest.approx([0.2, 0.3])


@pytest.mark.parametrize(("line", "money"), [("", "12"), ('currency = "GBP"', "12 GBP")])
def test_a_repeating_tariff_names_the_currency_or_is_asked_to(source, line, money):
    (source / "tariff.csv").unlink()
    (source / "tariff.toml").write_text(f'{line}\ntimezone = "UTC"\nimport_price = 0.3\nexport_price = 0.1')
    assert ("no tariff names a currency" in imported(source)) == (not line)
    assert read_fleet(source.with_name("fleet")).money(12) == money


def test_given_figures_are_kept_and_only_the_rest_of_the_cap_is_shared(source):
    edit(source / "sites.csv", with_column("share_kw", 200))
    edit(source / "sites.csv", with_column("import_kw", "", 77))
    imported(source)
    fleet = read_fleet(source.with_name("fleet"))
    assert (fleet.site(FIRST).share_kw, fleet.site(SECOND).import_kw) == (200, 77)
    assert sum(site.share_kw for site in fleet.feeders[0].sites) == pytest.approx(450, abs=0.1)


def test_the_days_are_those_that_every_file_has_or_the_chosen_ones(source):
    edit(source / ESB_FILE, lambda lines: lines[: -2 * 48])
    (source / "meters/stray.csv").touch()
    assert "left out: stray.csv" in imported(source)
    fleet = read_fleet(source.with_name("fleet"))
    assert (fleet.first_interval - MADE.first_interval, fleet.demand_kw.shape[1]) == (DAY, 9 * DAY)
    shutil.rmtree(fleet.folder)
    imported(source, "--start", time_at(MADE.first_interval + 2 * DAY).date(), "--days", 8)
    assert read_fleet(fleet.folder).first_interval - MADE.first_interval == 2 * DAY


@pytest.mark.parametrize(
    ("name", "change", "complaint"),
    [
        (ESB_FILE, lambda lines: [*lines[:9], "1,2", *lines[9:]], "0001.csv, row 10, .* has 2 cells"),
        (ESB_FILE, lambda lines: lines[:400], "0001.csv starts at .* needs 8 days"),
        (ESB_FILE, lambda lines: [], "0001.csv: .* the header has none"),
        (f"meters/{FIRST}.csv", lambda lines: ["time,x,y", *lines[1:]], "--demand-column"),
        ("tariff.csv", None, "tariff.csv: can't be read, .* tariff.toml"),
        (ESB_FILE, None, "sites.csv, row 3, column mprn: .* found none"),
        (
            f"meters/{FIRST}.csv",
            None,
            f"sites.csv, row 2, column site_id: expected one file named {FIRST}.csv",
        ),
        ("sites.csv", with_column("meter_file", ESB_FILE), "row 3, column mprn: .* the file of row 2"),
        ("sites.csv", lambda lines: [*lines[:2], "", "x,lots,1,"], "sites.csv, row 4, column battery_kwh"),
        ("sites.csv", lambda lines: [*lines, lines[1]], "sites.csv, row 11, column site_id: .* twice"),
        ("sites.csv", lambda lines: lines[:1], "sites.csv, row 2, .* no site"),
        (
            "sites.csv",
            with_column("share_kw", 300, 300),
            "sites.csv, row 3, column share_kw: .* over its cap",
        ),
        ("sites.csv", with_column("wear_per_kwh", 3), "sites.csv, row 2, column wear_per_kwh: .* cents"),
        ("sites.csv", with_column("share_kv", 3), "sites.csv, row 1, column share_kv: .* Is it share_kw"),
        (
            "feeders.csv",
            lambda lines: [*lines, "south,9"],
            "sites.csv, row 1, column feeder_id: .* missing",
        ),
        ("feeders.csv", None, "feeders.csv: can't be read"),
        ("tariff.csv", lambda lines: lines[:500], "tariff.csv, row 501, column time: there is no row"),
    ],
)
def test_bad_input_is_named_in_the_users_folder_and_nothing_is_written(source, name, change, complaint):
    edit(source / name, change) if change else (source / name).unlink()
    with pytest.raises(UserError, match=complaint) as caught:
        imported(source)
    assert str(caught.value).startswith(str(source)) and not re.search("importing|parquet", str(caught.value))
    assert list(source.parent.iterdir()) == [source]


def test_one_file_in_watts_is_refused(source):
    in_watts = (MADE.first_interval, 1000 * MADE.demand_kw[0], 0 * MADE.solar_kw[0])
    edit(source / f"meters/{FIRST}.csv", lambda lines: plain_lines(*in_watts))
    with pytest.raises(UserError, match=f"{FIRST}.csv: row 2: .* unit"):
        imported(source)


def test_an_unknown_time_zone_is_refused_even_if_no_file_needs_one(source):
    with pytest.raises(UserError, match="--timezone: found 'Mars'"):
        imported(source, "--timezone", "Mars")


def test_a_fleet_is_never_written_over(source):
    imported(source)
    with pytest.raises(UserError, match="not empty"):
        imported(source)
    with pytest.raises(UserError, match="not empty"):
        imported(source, "--out", source)


def test_shares_cover_usual_peaks_and_the_rest_goes_by_battery():
    load_kw = np.array([[10.0] * 200, [30.0] * 199 + [500.0], [-5.0] * 199 + [np.nan]])
    assert suggest_shares(load_kw, np.array([0, 10, 30.0]), 80).tolist() == [10, 40, 30]
    assert suggest_shares(load_kw, np.array([0, 10, 30.0]), 20).tolist() == [5, 15, 0]
