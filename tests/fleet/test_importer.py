"""`lowmere fleet import`, on the folder that examples/meter_files.py writes."""

import re
import shutil
from itertools import zip_longest
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from typer.testing import CliRunner

from examples.meter_files import plain_lines, write
from lowmere.cli.main import app
from lowmere.core.grid.plausibility import when
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import read_fleet, write_fleet
from lowmere.lab.fleet.shares import suggest_shares
from lowmere.lab.fleet.synthetic import generate
from lowmere.provision.tariff_file import read_tariff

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


def imported(source, *options, out=None) -> str:
    arguments = ["fleet", "import", source, "--out", out or source.with_name("fleet"), *options]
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
        (ESB_FILE, lambda lines: [], "0001.csv: it has no figures"),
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
        imported(source, out=source)


def test_shares_cover_usual_peaks_and_the_rest_goes_by_battery():
    load_kw = np.array([[10.0] * 200, [30.0] * 199 + [500.0], [-5.0] * 199 + [np.nan]])
    assert suggest_shares(load_kw, np.array([0, 10, 30.0]), 80).tolist() == [10, 40, 30]
    assert suggest_shares(load_kw, np.array([0, 10, 30.0]), 20).tolist() == [5, 15, 0]


def test_each_option_applies_to_the_files_that_it_fits(source):
    times = (time_at(MADE.first_interval + n) for n in range(10 * DAY))
    rows = [f"{at:%Hh%M %d%m%Y%z},{1000 * kw:.0f}" for at, kw in zip(times, MADE.demand_kw[0], strict=True)]
    edit(source / f"meters/{FIRST}.csv", lambda _: ["When,Power", *rows])
    columns = "--time-column", "When", "--demand-column", "Power"
    printed = imported(source, *columns, "--unit", "W", "--time-format", "%Hh%M %d%m%Y%z")
    assert "read without --demand-column 'Power'" in printed
    fleet = read_fleet(source.with_name("fleet"))
    np.testing.assert_allclose(fleet.demand_kw[::3], MADE.demand_kw[::3], atol=2e-3)


@pytest.mark.parametrize("option", [("--solar-column", "sun"), ("--unit", "Wh"), ("--time-format", "%j")])
def test_an_option_that_fits_no_file_is_refused(source, option):
    with pytest.raises(UserError, match=f"{option[0]} .*fits none"):
        imported(source, *option)


def test_excels_short_dates_a_total_and_a_name_in_capitals_are_read(source):
    times = (time_at(MADE.first_interval + n) for n in range(10 * DAY))
    rows = [f"{at:%d-%b-%y %H:%M},{kw:.3f}" for at, kw in zip(times, MADE.demand_kw[0], strict=True)]
    edit(path := source / f"meters/{FIRST}.csv", lambda _: ["time,demand_kw", *rows, "Total,2231.2"])
    path.rename(path.with_name(path.name.upper()))
    edit(source / ESB_FILE, lambda lines: [*lines, "Total,,2231.2,,"])
    imported(source, "--timezone", "Europe/Dublin")
    fleet = read_fleet(source.with_name("fleet"))
    ahead = ZoneInfo("Europe/Dublin").utcoffset(time_at(MADE.first_interval)).seconds // 900
    assert fleet.first_interval == MADE.first_interval
    np.testing.assert_allclose(fleet.demand_kw[0], MADE.demand_kw[0, ahead:], atol=2e-3)


def test_even_a_short_gap_is_told(source):
    edit(source / f"meters/{FIRST}.csv", lambda lines: lines[:100] + lines[103:])
    # The row after the three could be their total, so it is left out too.
    assert f"{FIRST}.csv lacks 4, the first at {when(MADE.first_interval + 99)}" in imported(source)


def test_a_long_gap_is_filled_from_the_days_beside_it_and_not_from_its_two_ends(source):
    made_kw = MADE.demand_kw[0]
    first = 7 * DAY + int(made_kw[7 * DAY : 8 * DAY].argmax()) + 1  # just after the day's peak
    edit(source / f"meters/{FIRST}.csv", lambda lines: lines[: 1 + first] + lines[first + DAY :])
    assert "filled from the same time of the nearest days" in imported(source)
    gap, got_kw = np.arange(first, first + DAY - 1), read_fleet(source.with_name("fleet")).demand_kw[0]
    np.testing.assert_allclose(got_kw[gap], (made_kw[gap - DAY] + made_kw[gap + DAY]) / 2, atol=2e-3)


def test_suggested_shares_keep_within_a_branchs_cap_and_the_rest_goes_to_the_others(tmp_path):
    (source := tmp_path / "source").mkdir()
    write(generate(16, days=8, seed=1), source)
    edit(source / "sites.csv", with_column("branch_id", *["east"] * 8))
    (source / "branches.csv").write_text("branch_id,feeder_id,cap_kw\neast,north,250\n")
    imported(source)
    (feeder,) = read_fleet(source.with_name("fleet")).feeders
    for each, cap_kw in (feeder, 800), (feeder.on_branch(feeder.branches[0]), 250):
        assert cap_kw - 0.2 < sum(site.share_kw for site in each.sites) <= cap_kw


@pytest.mark.parametrize("name", ["MAIN", "main.", "e\u0301te\u0301"])
def test_a_second_spelling_of_a_tariff_is_refused(source, name):
    names = ["tariff_id", "\u00c9t\u00e9", name]
    edit(source / "tariff.csv", lambda lines: map(",".join, zip_longest(lines, names, fillvalue="")))
    with pytest.raises(UserError, match=r"row 3, column tariff_id: .* looks like the tariff"):
        imported(source)


def test_a_currency_is_the_same_however_its_accent_is_encoded(source):
    text = (source / "tariff.csv").read_text().replace("EUR", "Kc\u030c", 1).replace("EUR", "K\u010d")
    (source / "tariff.csv").write_text(text, encoding="utf-8")
    imported(source)
    assert read_fleet(source.with_name("fleet")).currency == "K\u010d"


def test_a_tariff_is_the_same_however_its_accent_is_encoded(tmp_path):
    rows = "2027-01-13T00:00Z,0.2,0,\u00e9\n2027-01-13T01:00Z,0.3,0,e\u0301\n"
    (path := tmp_path / "t.csv").write_text(f"time,import_price,export_price,tariff_id\n{rows}", "utf-8")
    assert list(read_tariff(path).tariffs) == ["\u00e9"]


def test_a_zone_given_for_other_files_does_not_move_one_of_esb_networks(source, original, tmp_path):
    imported(plain := shutil.copytree(original, tmp_path / "plain/source"))
    assert "read without --timezone" in imported(source, "--timezone", "Europe/Berlin")
    found, expected = (read_fleet(each.with_name("fleet")).demand_kw for each in (source, plain))
    np.testing.assert_array_equal(found, expected)


def test_prices_and_caps_with_no_offset_are_in_the_given_zone_and_are_refused_without_one(source):
    def local(interval):
        return f"{time_at(MADE.first_interval + interval).astimezone(ZoneInfo('Pacific/Auckland')):%F %R}"

    for path in source.glob("tariff*"):
        path.unlink()
    prices = [f"{local(n)};0,{45 if n == 70 else 18};0,05" for n in range(-DAY, 12 * DAY)]
    (source / "tariff.csv").write_text("\n".join(["Prices", "time;import_price;export_price", *prices]))
    cap = f"north,{local(800)},{local(812)},{local(700)},400"
    (source / "caps.csv").write_text(f"feeder_id,start,end,announced,cap_kw\n{cap}")
    with pytest.raises(UserError, match=r"source/tariff.csv, row 3, column time: .* give --timezone"):
        imported(source)
    imported(source, "--timezone", "Pacific/Auckland")
    fleet = read_fleet(source.with_name("fleet"))
    assert fleet.import_price.argmax() == 70 and fleet.import_price.max() == pytest.approx(0.45)
    assert (fleet.caps[0].start, fleet.caps[0].end) == (MADE.first_interval + 800, MADE.first_interval + 812)


def test_a_name_that_a_spreadsheet_would_run_is_written_as_text_and_read_back(source):
    edit(source / "sites.csv", lambda lines: [line.replace(FIRST, "=1+1") for line in lines])
    (source / f"meters/{FIRST}.csv").rename(source / "meters/=1+1.csv")
    imported(source)
    write_fleet(read_fleet(source.with_name("fleet")), source.with_name("again"))
    for folder in map(source.with_name, ("fleet", "again")):
        assert "\n'=1+1," in (folder / "sites.csv").read_text() and read_fleet(folder).site_ids[0] == "=1+1"


@pytest.mark.parametrize("name", ["tariff.toml", "fleet.toml"])
def test_an_error_in_a_copied_file_names_the_users_file(source, name):
    if name == "tariff.toml":
        (source / "tariff.csv").unlink()
    (source / name).write_text('timezone = "UTC"\ncolour = "red"\n')
    with pytest.raises(UserError, match=f"^{source / name}"):
        imported(source)


@pytest.mark.parametrize("mark", ["", "0"])
def test_a_total_that_catches_up_is_not_a_farms_peak(source, mark):
    def catching_up(lines):
        rows = [line.split(",") for line in lines]
        rows[340][1] = str(sum(float(row[1]) for row in rows[300:341]))
        for row in rows[300:340]:
            row[1] = mark
        return list(map(",".join, rows))

    edit(source / f"meters/{FIRST}.csv", catching_up)
    assert "hold the energy of a gap" in imported(source)
    assert read_fleet(source.with_name("fleet")).demand_kw[0].max() <= MADE.demand_kw[0].max() + 0.01


def test_a_farms_demand_price_reaches_the_fleet(source):
    edit(source / "sites.csv", with_column("demand_price", "12.5"))
    imported(source)
    assert read_fleet(source.with_name("fleet")).demand_prices == {FIRST: 12.5}
