"""A trial from members' meter files to the report, which is read in a real browser."""

import json
import re

import pytest
from playwright.sync_api import expect
from typer.testing import CliRunner

from examples.meter_files import write
from lowmere.cli.main import app
from lowmere.lab.fleet.folder import write_fleet
from lowmere.lab.fleet.synthetic import generate

pytestmark = pytest.mark.tools


def lowmere(*arguments) -> str:
    done = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert done.exit_code == 0, done.output
    return done.output


def test_a_trials_report_gives_each_farms_year_and_fits_a_desktop_and_a_phone(page, tmp_path):
    write(generate(9, days=11, seed=1), files := tmp_path / "files")
    (files / "sites.csv").write_text(
        re.sub(r"\n[^,]*(,.*,10000000001)", r"\n<b>Ash\1", (files / "sites.csv").read_text())
    )
    lowmere("fleet", "import", files, "--out", tmp_path / "fleet")
    lowmere("study", tmp_path / "fleet", "--out", tmp_path / "run", "--processes", 1)
    said = lowmere("report", tmp_path / "run", "--battery-price", 300, "--value-meters")
    assert "Years to pay back 300 EUR per kWh" in said

    page.goto((tmp_path / "run/report.html").as_uri())
    expect(page.locator(".answer", has_text="What is a year worth?")).to_contain_text("meters would add")
    headline = page.locator(".answer", has_text="What is a year worth?").inner_text().replace(",", "")
    figures = re.search(r"cost (\d+).* fall by about (\d+).* per kWh: ([\d.]+)", headline)
    cost, fall, years = map(float, figures.groups())
    assert years == pytest.approx(cost / fall, rel=0.05 / years + 0.005) and "after wear" in headline
    page.get_by_text("Each farm's year").click()
    rows = [row.locator("td").all_inner_texts() for row in page.locator("details[open] tr").all()[1:]]
    assert "<b>Ash" in [row[0] for row in rows]
    for _, *cells in rows:
        kwh, in_the_run, in_a_year, fall, years = (float(cell.split()[0].replace(",", "")) for cell in cells)
        rounding = 0.5 / kwh + 0.05 / years + 0.005
        assert years == pytest.approx(300 * kwh / fall, rel=rounding)
        assert in_a_year == pytest.approx(in_the_run * 365 / 4, rel=0.3)
        assert 0.5 < years / (300 * kwh / in_a_year) < 1  # Wear is not paid for twice.

    for width in 1280, 390:
        page.set_viewport_size({"width": width, "height": 800})
        too_wide = "all => all.filter(each => each.scrollWidth > each.clientWidth + 1).length"
        assert page.locator("html, figure, details[open] .table").evaluate_all(too_wide) == 0
        assert page.locator("figure svg:visible").count() == page.locator("figure").count() > 3


def test_the_report_names_deaf_farms_and_keeps_what_the_sum_overstates_apart_from_reserves(page, tmp_path):
    faults = {"seed": 1, "meter": {"deaf": 0.9}}
    write_fleet(generate(9, days=8, seed=1), tmp_path / "fleet")
    (tmp_path / "faults.json").write_text(json.dumps(faults))
    options = "--faults", tmp_path / "faults.json", "--rounds", 2, "--processes", 1
    lowmere("study", tmp_path / "fleet", "--out", tmp_path / "run", *options)
    lowmere("report", tmp_path / "run")
    page.goto((tmp_path / "run/report.html").as_uri())
    expect(page.locator("body")).to_contain_text("90% deaf to the live signal")
    expect(page.locator("body")).not_to_contain_text("No fault was injected")
    for heading, count in ("In the measured draw", 1), ("All reserves", 0):
        expect(page.locator("table", has_text=heading).get_by_text("Large farms")).to_have_count(count)


def test_the_report_gives_small_chances_no_event_without_farms_and_only_the_rounds_that_ran(page, tmp_path):
    events = [
        {"round": 1, "do": "lie", "sites": 0, "rounds": 1},
        {"round": 2, "do": "cut_off", "sites": 0.25, "rounds": 1000},
    ]
    write_fleet(generate(12, days=8, seed=1), tmp_path / "fleet")
    (tmp_path / "faults.json").write_text(json.dumps({"seed": 1, "sites": {"late": 0.004}, "events": events}))
    options = "--faults", tmp_path / "faults.json", "--rounds", 3, "--processes", 1
    lowmere("study", tmp_path / "fleet", "--out", tmp_path / "run", *options)
    lowmere("report", tmp_path / "run")
    page.goto((tmp_path / "run/report.html").as_uri())
    answer = page.locator(".answer", has_text="Were there faults?")
    expect(answer).to_contain_text("0.4% late")
    expect(answer).to_contain_text("1 fault")
    assert "false updates" not in page.content()
    _, _, first, lasted, _ = (
        page.locator("tr", has_text="3 farms cut off").locator("th, td").all_inner_texts()
    )
    assert (first, lasted) == ("2", "2")
