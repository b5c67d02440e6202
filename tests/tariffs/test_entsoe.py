"""Prices are read from ENTSO-E's recorded answer, and every failure is one line that has no token in it."""

import random
import re
from datetime import timedelta
from types import SimpleNamespace

import entsoe.entsoe
import numpy as np
import pytest

from lowmere.core.grid.plausibility import PriceRow, find_swap
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.price_book import DayAhead, TariffTerms
from lowmere.errors import UserError
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.prices import fetcher
from lowmere.replica.prices.entsoe import PricedPeriod, day_ahead_prices
from lowmere.store import layout
from lowmere.store.catalogue import read_price_book
from lowmere.store.client import under
from tests.coordinator.test_monitor import Store
from tests.fields import unused_xml_fields
from tests.tariffs.entsoe.server import BELGIUM, EUR_PER_MWH, RECORDED, START, TOKEN, moved, replaying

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


def test_an_answer_that_is_cut_anywhere_gives_no_prices(server):
    for end in random.Random(0).sample(range(RECORDED.index("<Point>"), len(RECORDED.strip())), 20):
        server.document = RECORDED[:end]
        with pytest.raises(UserError, match="cut short"):
            by_interval()


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        (">MWH<", ">KWH<", "`price_Measure_Unit.name`: found KWH"),
        (BELGIUM, "10YNL----------L", "`in_Domain.mRID`: found 10YNL"),
        (">53.73<", ">99999<", "99.999 at 2024-10-08 00:00 UTC can't be a price"),
    ],
)
def test_an_answer_for_another_zone_or_in_another_unit_is_refused(server, old, new, words):
    server.document = RECORDED.replace(old, new)
    with pytest.raises(UserError, match=words):
        fetcher._ask_source(DayAhead("entsoe", "BE"), DAYS)


def test_a_repeated_series_is_read_unless_its_prices_differ(server):
    series = re.search(r"<TimeSeries>.*</TimeSeries>", RECORDED, re.DOTALL)[0]
    server.document = RECORDED.replace(series, 2 * series)
    assert by_interval()[88] == pytest.approx(0.06498)
    server.document = RECORDED.replace(series, series + series.replace("57.86", "99"))
    with pytest.raises(UserError, match="two prices for 2024-10-07 23:00"):
        by_interval()


@pytest.mark.slow
def test_each_field_of_an_answer_changes_the_prices_or_is_refused_unless_it_is_a_label(server):
    def read(document):
        server.document = document
        return day_ahead_prices("BE", START, END)

    parties = {
        f"{party}_MarketParticipant.{part}"
        for party in ("sender", "receiver")
        for part in ("mRID", "marketRole.type")
    }
    assert unused_xml_fields(RECORDED, read, {"resolution": "PT30M", "curveType": "A01"}) == parties | {
        *(
            "mRID",
            "revisionNumber",
            "createdDateTime",
            "period.timeInterval/start",
            "period.timeInterval/end",
        ),
        *("TimeSeries/mRID", "TimeSeries/auction.type", "TimeSeries/businessType"),
        "TimeSeries/curveType",  # which says only what a missing point means
    }


async def test_zeros_for_a_day_that_is_not_out_are_left_out_and_corrections_are_fetched(server, monkeypatch):
    market, client, waited_s = DayAhead("entsoe", "BE"), Store(), [0.0]
    terms = TariffTerms("UTC", 0.1, 0.05, day_ahead=market)
    client.put(layout.TARIFF_TERMS + "main", encode(terms))
    monkeypatch.setattr(fetcher, "time", SimpleNamespace(monotonic=lambda: sum(waited_s)))
    fetching = fetcher.PriceFetcher(client, SimulatedClock((END - 10 * HOUR).timestamp()), "a")
    today, _, tomorrow = moved(START, 2).rpartition("<TimeSeries>")

    async def tomorrows_first_price(every_price, after_s):
        server.document = today + "<TimeSeries>" + re.sub("(?<=<price.amount>)[^<]+", every_price, tomorrow)
        waited_s.append(after_s)
        await fetching.look()
        book, first = await read_price_book(client, DAYS), int(END.timestamp()) // 900
        return book.prices(market.market, first, 1, known_at=first)[0][0]

    assert np.isnan(await tomorrows_first_price("0", 0))
    ((error,),) = await client.read(under(layout.FETCH_ERRORS))
    assert b"0 for 24 hours" in error.value
    assert await tomorrows_first_price("80", fetcher.RETRY_S) == pytest.approx(0.08)
    assert await tomorrows_first_price("90", fetcher.RETRY_S) == pytest.approx(0.08)
    assert await tomorrows_first_price("90", 3600) == pytest.approx(0.09)


async def test_a_market_that_changes_its_currency_is_not_followed_by_the_old_factors(server, monkeypatch):
    market, client, waited_s = DayAhead("entsoe", "BE"), Store(), [0.0]
    client.put(layout.TARIFF_TERMS + "main", encode(TariffTerms("UTC", 0.0, 0.0, day_ahead=market)))
    monkeypatch.setattr(fetcher, "time", SimpleNamespace(monotonic=lambda: sum(waited_s)))
    fetching = fetcher.PriceFetcher(client, SimulatedClock((END - 10 * HOUR).timestamp()), "a")
    server.document = RECORDED.replace(">EUR<", ">BGN<")
    await fetching.look()
    before = await read_price_book(client, DAYS)
    server.document = moved(START, 2)
    waited_s.append(fetcher.REFRESH_S)
    await fetching.look()
    assert await read_price_book(client, DAYS) == before and before.days
    ((error,),) = await client.read(under(layout.FETCH_ERRORS))
    assert b"changed from BGN to EUR" in error.value


def test_swapped_columns_are_found_however_many_of_the_markets_prices_are_negative():
    for negative in range(24):
        market = [-0.02] * negative + [0.08] * (24 - negative)
        assert find_swap([PriceRow(n, n, each, each + 0.15) for n, each in enumerate(market)])
        assert not find_swap([PriceRow(n, n, each + 0.15, each) for n, each in enumerate(market)])
        assert not find_swap([PriceRow(n, n, each, 0.05) for n, each in enumerate(market)])
