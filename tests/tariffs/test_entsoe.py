"""Prices are read from ENTSO-E's recorded answer, and every failure is one line that has no token in it."""

import re
from datetime import timedelta

import entsoe.entsoe
import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from lowmere.errors import UserError
from lowmere.replica.prices import fetcher
from lowmere.replica.prices.entsoe import PricedPeriod, day_ahead_prices
from tests.tariffs.entsoe.server import EUR_PER_MWH, RECORDED, START, TOKEN, replaying

pytestmark = pytest.mark.filterwarnings("ignore::bs4.XMLParsedAsHTMLWarning")  # as the library does itself
END, HOUR = START + timedelta(days=1), timedelta(hours=1)
DAYS = range(int(START.timestamp()) // 86400, int(START.timestamp()) // 86400 + 2)


@pytest.fixture
def server(monkeypatch):
    with replaying(RECORDED) as running:
        monkeypatch.setenv("ENTSOE_API_KEY", TOKEN)
        monkeypatch.setattr(entsoe.entsoe, "URL", running.env["ENTSOE_ENDPOINT_URL"])
        yield running


def by_interval(area="BE"):
    return fetcher._by_day(day_ahead_prices(area, START, END), DAYS).ravel()


def test_the_recorded_answer_gives_each_quarter_hour_its_price_per_kwh(server):
    found = by_interval()
    assert found[88:96].tolist() == pytest.approx([0.06498] * 4 + [0.05786] * 4)  # from 22:00 UTC
    np.testing.assert_allclose(found[88 : 88 + DAY], np.repeat(EUR_PER_MWH, 4) / 1000)
    assert np.isnan(found[:88]).all() and np.isnan(found[88 + DAY :]).all()
    assert (server.asked[0]["periodStart"], server.asked[0]["periodEnd"]) == ("202410072200", "202410082200")


def test_quarter_hours_are_read_and_a_point_that_is_left_out_repeats_the_last(server):
    quarters = RECORDED.replace("PT60M", "PT15M").replace("53.73", "-53.73")
    server.document = re.sub(r"<Point>\s*<position>4<.*?</Point>", "", quarters, flags=re.DOTALL)
    found = by_interval()[88 : 88 + DAY]
    assert found[:5].tolist() == pytest.approx([0.06498, 0.05786, -0.05373, -0.05373, 0.04705])
    assert set(found[23:]) == {0.05}


def test_the_token_is_in_no_log_even_when_debugging(server, caplog):
    caplog.set_level("DEBUG")
    assert np.isfinite(by_interval()).any() and TOKEN not in caplog.text


def test_prices_that_are_not_published_yet_are_no_error(server):
    assert day_ahead_prices("IE_SEM", START, END) == []


@pytest.mark.parametrize(
    ("trouble", "words"),
    [
        ("no token", "ENTSOE_API_KEY is not set"),
        ("wrong token", r"refused the token in ENTSOE_API_KEY \(HTTP 401\)"),
        ("maintenance", "answered with HTTP 503"),
        ("a proxy's page", "not a document of prices"),
        ("no connection", r"can't be reached \(ConnectionError\)"),
        ("area", "`day_ahead.area`: found 'Ireland'; expected a bidding zone"),
    ],
)
def test_a_failure_says_why_and_never_shows_the_token(server, monkeypatch, trouble, words):
    monkeypatch.setenv("ENTSOE_API_KEY", {"no token": "", "wrong token": TOKEN + "2"}.get(trouble, TOKEN))
    server.status = 503 if trouble == "maintenance" else 200
    server.document = "<html>Please log in</html>"
    if trouble == "no connection":
        monkeypatch.setattr(entsoe.entsoe, "URL", "http://127.0.0.1:1/api")
    with pytest.raises(UserError, match=words) as raised:
        by_interval("Ireland" if trouble == "area" else "BE")
    assert TOKEN not in str(raised.value)


@pytest.mark.parametrize(
    "period",
    [
        PricedPeriod(START + HOUR / 6, END, 0.1),
        PricedPeriod(START.replace(tzinfo=None), END, 0.1),
        PricedPeriod(START, END, float("inf")),
    ],
)
def test_an_impossible_period_is_refused(period):
    with pytest.raises(UserError, match="expected whole quarter-hours"):
        fetcher._by_day([period], DAYS)
