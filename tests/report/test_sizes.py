"""`lowmere study --sizes` and `research.size`."""

import csv
import math

import numpy as np
import pytest
from typer.testing import CliRunner

from lowmere import research
from lowmere.cli.main import app
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import HISTORY, Fleet, with_connections, write_fleet
from lowmere.lab.fleet.synthetic import FIRST_INTERVAL
from lowmere.lab.report.sizes import Purchase, results, sample_weeks, with_size


def steady_farms(days: int, dear_from_day: int = 0) -> Fleet:
    """Eight farms draw 10 kW, so they use 40 kWh in each day's four dear hours. The first has no battery."""
    names, steps = tuple(f"farm-{number}" for number in range(8)), np.arange(days * DAY)
    sites = tuple(Site(name, 100.0, Battery(30.0 * (name > names[0]), 30.0, 1.0, 0.01)) for name in names)
    demand_kw = np.tile(10 + 0.01 * np.sin(steps), (8, 1))
    price = 0.1 + 0.4 * ((steps % DAY >= 64) & (steps % DAY < 80) & (steps >= dear_from_day * DAY))
    feeders = (Feeder("north", 4000.0, sites, metered=True),)
    return with_connections(Fleet(feeders, names, FIRST_INTERVAL, demand_kw, 0 * demand_kw, price, 0 * price))


@pytest.mark.slow
def test_the_size_that_covers_the_dear_hours_pays_best(tmp_path):
    write_fleet(steady_farms(11), tmp_path / "fleet")
    words = f"study {tmp_path}/fleet --out {tmp_path}/out --sizes 80,20,40 --battery-price 400 --processes 3"
    done = CliRunner().invoke(app, words.split())
    assert "40 kWh pays best" in done.stdout and "other seasons may differ" in done.stdout
    with (tmp_path / "out" / "sizes.csv").open() as file:
        rows = list(csv.DictReader(file))
    falls = [float(row["fall_in_bills_a_year"]) for row in rows]
    assert falls == pytest.approx([365 * 0.4 * kwh for kwh in (20, 40, 40)], rel=0.05)
    assert [row["farms_it_suits_best"] for row in rows] == ["0", "8", "0"]
    assert (tmp_path / "out" / "sizes.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.slow
def test_each_season_counts_for_its_part_of_the_year():
    with pytest.warns(UserWarning, match="from 2 weeks, over 190 days"):
        (row,) = research.size(steady_farms(373, dear_from_day=190), [20], 400, weeks_of_year=2).itertuples()
    assert row.fall_in_bills_a_year == pytest.approx(365 * 0.4 * 20 / 2, rel=0.05) and not row.breaches


def test_interest_and_life_decide_the_present_value_and_the_payback():
    """At 6% over 12 years, 1 a year is worth 8.3838, as in any table of annuities."""
    falls = np.array([[1000.0, 3000.0], [1100.0, 1300.0]])
    small, large = results([25, 50], falls, np.zeros(2), Purchase(400, fixed_cost=2000))
    assert small.present_value == pytest.approx(2000 * 8.3838 - 12_000, abs=0.2)
    assert small.net_a_year == pytest.approx(2000 - 12_000 / 8.3838, abs=0.1)
    assert Purchase(0, years=small.payback_years).annuity * 2000 == pytest.approx(12_000)
    assert (small.farms_that_gain, large.farms_that_gain, large.payback_years) == (1, 0, math.inf)
    assert results([25], falls[:1], np.zeros(1), Purchase(400, interest=0))[0].payback_years == 5


@pytest.mark.parametrize(("days", "count"), [(11, 1), (15, 1), (40, 4), (365, 12), (800, 12)])
def test_the_weeks_lie_apart_within_the_last_year_of_the_traces(days, count):
    weeks, end = sample_weeks(steady_farms(days), 12), FIRST_INTERVAL + days * DAY
    edges = [edge for week in weeks for edge in (week.start, week.stop)]
    assert len(weeks) == count and edges == sorted(edges)
    assert max(FIRST_INTERVAL + HISTORY + DAY, end - 365 * DAY) <= edges[0] and edges[-1] <= end


def test_a_battery_keeps_its_ratio_of_power_and_an_unstated_connection_grows_with_it():
    none, listed = with_size(steady_farms(11), 200).feeders[0].sites[:2]
    assert (none.battery.kw, listed.battery.kw, listed.import_kw) == pytest.approx((100, 200, 211), abs=0.1)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("--sizes 25;50 --battery-price 400", "commas between"),
        ("--sizes 0,50 --battery-price 400", "above 0"),
        ("--sizes nan --battery-price 400", "above 0"),
        ("--sizes 50", "needs --battery-price"),
        ("--battery-price 400", "go with --sizes"),
        ("--sizes 50 --battery-price 400 --interest 6", "0.06 for 6%"),
        ("--sizes 50 --battery-price 400 --weeks-of-year 0", "expected 1 or more"),
        ("--sizes 50 --battery-price 400 --rounds 5", "in place of --rounds"),
        ("--sizes 50 --battery-price 400", "expected 11 or more"),
    ],
)
def test_a_bad_request_is_refused_before_any_study(tmp_path, options, words):
    write_fleet(steady_farms(9), tmp_path / "fleet")
    with pytest.raises(UserError, match=words):
        command = f"study {tmp_path}/fleet --out {tmp_path}/out {options}"
        CliRunner().invoke(app, command.split(), catch_exceptions=False)
