"""On a running cluster, each farm gets its own tariff: repeating, loaded, or fetched by the replicas."""

import asyncio
import contextlib
import json
import time

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.billing import DemandCharge, DemandTariff
from lowmere.core.grid.holidays import date_of
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import prices
from lowmere.core.grid.time import local_time
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.runtime.tables.cells import time_of
from tests.deployment.coop import FEEDER, SITES, eventually, in_background, running_coop, until
from tests.tariffs.entsoe.server import EUR_PER_MWH, TOKEN, cheapest_now, replaying

pytestmark = pytest.mark.cluster

NIGHT = """timezone = "Asia/Kolkata"
import_price = 0.33
export_price = 0.06
rates = [{start = "23:00", end = "08:00", import_price = 0.16}]
demand = [{price_per_kw = 7.0, months = [1, 2]}]
"""
MARKET = """timezone = "Europe/Brussels"
import_price = 0.1
export_price = 0.0
day_ahead = {source = "entsoe", area = "BE", import_factor = 2.0, export_factor = 1.0}
"""
TARIFF_IDS = "night", "market", "main"
MIXED = replace(
    FEEDER, sites=tuple(replace(site, tariff_id=TARIFF_IDS[n % 3]) for n, site in enumerate(SITES))
)


def set_terms(coop, tariff_id, text):
    (coop.folder / "terms.toml").write_text(text)
    return coop.run("tariff", "set", tariff_id, "terms.toml")


def price_alarms(coop):
    health = coop.status()[1]
    return {
        each["kind"]: each["text"]
        for each in health["alarms"] + health["notices"]
        if "prices" in each["kind"]
    }


async def test_farms_get_their_own_prices_and_a_replica_that_dies_stops_no_fetch(tmp_path, monkeypatch):
    now = int(time.time() // INTERVAL_S)
    with contextlib.ExitStack() as stack:
        entsoe = stack.enter_context(replaying(cheapest_now()))
        for name, value in entsoe.env.items():
            monkeypatch.setenv(name, value)
        coop = stack.enter_context(running_coop(tmp_path, 3, (MIXED,), round_s=3600))
        coop.replicas[0].kill()
        coop.await_quorum()
        assert "has no prices" in price_alarms(coop)["no_prices"]
        coop.ask("tariff", "locale", "--currency", "EUR", "--timezone", "Europe/Dublin")
        assert "expected the co-op's EUR" in set_terms(coop, "night", NIGHT + 'currency = "GBP"').stderr
        assert set_terms(coop, "night", NIGHT).returncode == 0
        assert "with 7 per kW of a month's peak" in coop.run("tariff", "list").stdout
        assert "prices from entsoe/BE until" in set_terms(coop, "market", MARKET).stderr
        coop.load_tariff(dict.fromkeys(range(now - DAY, now + DAY), 0.25), 0.05)
        eventually(lambda: not price_alarms(coop))

        farms = [
            RoundClient(read_farm_config(coop.write_farm(site)), WallClock()) for site in MIXED.sites[:3]
        ]

        def inputs(farm):
            return farm.machine.limits.active_limits(farm.moment()).outlook

        def bought(farm, first=now, count=1):
            return (prices(inputs(farm), first, count) or [np.zeros(count)])[0]

        night, market, main = farms
        async with in_background(*(farm.link.run() for farm in farms)):
            await until(lambda: all(bought(farm)[0] for farm in farms))
            assert bought(main) == 0.25
            assert bought(market) == pytest.approx(0.1 + 2 * min(EUR_PER_MWH) / 1000)
            assert inputs(night).demand == DemandTariff(
                "Asia/Kolkata", (DemandCharge(months=(1, 2), price_per_kw=7.0),)
            )
            assert not inputs(main).demand and not inputs(market).demand
            later = now + 200 * DAY  # A farm that hears nothing more still knows these.
            hours = np.array([local_time((later + n) * INTERVAL_S, "Asia/Kolkata").hour for n in range(DAY)])
            assert (
                bought(night, later, DAY).tolist()
                == np.where((hours >= 23) | (hours < 8), 0.16, 0.33).tolist()
            )
            (shared,) = {(each.reference_price, each.currency, each.timezone) for each in map(inputs, farms)}
            means = 0.25, (9 * 0.16 + 15 * 0.33) / 24, 0.1 + 2 * np.mean(EUR_PER_MWH) / 1000
            assert shared == (pytest.approx(np.mean(means)), "EUR", "Europe/Dublin")

            refused = await asyncio.to_thread(coop.run, "farms", "change", "farm-0", "--tariff-id", "mian")
            assert "found 'mian'" in refused.stderr and "main, market, night" in refused.stderr
            await asyncio.to_thread(coop.ask, "farms", "change", "farm-0", "--tariff-id", "main")
            await until(lambda: bought(night) == 0.25)

            (coop.folder / "holidays.csv").write_text(f"date\n{(holiday := date_of(now // DAY + 1))}\n")
            await asyncio.to_thread(coop.ask, "holidays", "set", "holidays.csv")
            await until(lambda: all(inputs(farm).holidays == (now // DAY + 1,) for farm in farms))

        (coop.folder / "one.csv").write_text(f"time,import_price,export_price\n{time_of(now + 4)},0.5,0")
        coop.ask("tariff", "load", "one.csv", "--tariff-id", "market")
        assert [each["import_price"] for each in coop.ask("tariff", "show", "market")].count(0.5) == 1
        coop.ask("tariff", "unload", "market")
        assert 0.5 not in [each["import_price"] for each in coop.ask("tariff", "show", "market")]
        assert len(entsoe.asked) <= 2  # once by each replica, at most

        shown = [coop.ask("tariff", "show", each) for each in TARIFF_IDS]
        coop.ask("backup", "tariffs.backup")
        assert set_terms(coop, "night", NIGHT.replace("0.16", "0.2")).returncode == 0
        coop.ask("tariff", "unset", "market")
        coop.ask("restore", "tariffs.backup", "--yes", "--force")
        assert [coop.ask("tariff", "show", each) for each in TARIFF_IDS] == shown
        review = json.loads(coop.request("GET", "/api/v1/replicas/confirmation", coop.token, replica=1)[1])
        assert review["holidays"] == coop.ask("holidays", "show") == [holiday.isoformat()]
        assert review["tariff_terms"]["night"]["timezone"] == "Asia/Kolkata"
        # `unload` stored the past prices of the tariff called market.
        assert {run["tariff_id"] for run in review["tariff"]} == {"main", "market", "market:entsoe/BE"}


def test_new_terms_with_a_market_leave_the_past_prices_by_which_farms_book_their_saving(
    tmp_path, monkeypatch
):
    def shown():
        return np.array([each["import_price"] for each in coop.ask("tariff", "show", "main")])

    with replaying(cheapest_now()) as entsoe:
        for name, value in entsoe.env.items():
            monkeypatch.setenv(name, value)
        with running_coop(tmp_path) as coop:
            set_terms(coop, "main", NIGHT)
            for terms in MARKET, MARKET.replace("0.1", "0.6"), NIGHT, MARKET:
                first, before = int(time.time() // INTERVAL_S), shown()
                done = set_terms(coop, "main", terms)
                assert "next quarter-hour" in done.stderr + done.stdout
                assert "unload" not in done.stderr + done.stdout
                after, last = shown(), int(time.time() // INTERVAL_S)
                if first // DAY == last // DAY:  # The list starts at midnight.
                    assert after[: first % DAY + 1] == pytest.approx(before[: first % DAY + 1])
                    assert after[last % DAY + 1] != pytest.approx(before[last % DAY + 1])


def test_a_move_to_a_market_leaves_past_prices_through_unload_and_unset(tmp_path, monkeypatch):
    def shown(interval):
        """None if a midnight has passed since."""
        rows = coop.ask("tariff", "show", "main")
        is_same_day = int(time.time() // INTERVAL_S) // DAY == now // DAY
        return rows[interval - now // DAY * DAY]["import_price"] if is_same_day else None

    with replaying(cheapest_now()) as entsoe:
        for name, value in entsoe.env.items():
            monkeypatch.setenv(name, value)
        with running_coop(tmp_path) as coop:
            now = int(time.time() // INTERVAL_S)
            coop.load_tariff(dict.fromkeys(range(now - DAY, now + DAY), 0.5), 0.05)
            set_terms(coop, "main", MARKET)
            for _ in range(2):
                coop.ask("tariff", "unload", "main")
                assert shown(now) in (0.5, None) and shown(now + 4) != 0.5

            coop.load_tariff(dict.fromkeys(range(now - DAY, now + DAY), 0.7), 0.05)
            coop.ask("tariff", "unload", "main")
            assert shown(now) in (0.7, None) and shown(now + 4) != 0.7
            coop.ask("tariff", "unset", "main")
            set_terms(coop, "main", MARKET.replace("0.1", "0.6"))
            assert shown(now) in (0.7, None)


def test_past_prices_stay_through_any_change_of_terms(tmp_path, monkeypatch):
    monkeypatch.delenv("ENTSOE_API_KEY", raising=False)  # so that no market is asked
    flat = {"timezone": "UTC", "import_price": 0.25, "export_price": 0.0}
    dearer, market = flat | {"import_price": 0.5}, flat | {"day_ahead": {"source": "entsoe", "area": "BE"}}
    with running_coop(tmp_path) as coop:
        today, ended = divmod(int(time.time() // INTERVAL_S), DAY)
        for terms in flat, dearer, market, dearer, None, dearer:
            body = json.dumps(terms).encode() if terms else None
            assert (
                coop.request("POST" if terms else "DELETE", "/api/v1/tariffs/main", coop.token, body)[0]
                == 200
            )
            shown = [each["import_price"] for each in coop.ask("tariff", "show", "main")]
            assert shown[:ended] == [0.25] * ended or int(time.time() // INTERVAL_S) // DAY > today
        assert shown[-1] == 0.5


def test_new_repeating_prices_hold_at_once_and_leave_those_that_have_ended(tmp_path):
    with running_coop(tmp_path) as coop:
        first = int(time.time() // INTERVAL_S)
        for price in 0.25, 0.5, 0.3:
            done = set_terms(coop, "main", f'timezone = "UTC"\nimport_price = {price}\nexport_price = 0.0\n')
            assert "next quarter-hour" not in done.stderr + done.stdout
            shown = [each["import_price"] for each in coop.ask("tariff", "show", "main")]
            if (now := int(time.time() // INTERVAL_S)) // DAY == first // DAY:  # The list starts at midnight.
                assert shown[: first % DAY] == [0.25] * (first % DAY) and shown[now % DAY] == price


def test_a_market_in_another_currency_gives_no_prices_until_the_factors_convert_it(tmp_path, monkeypatch):
    with replaying(cheapest_now()) as entsoe:
        for name, value in entsoe.env.items():
            monkeypatch.setenv(name, value)
        with running_coop(tmp_path) as coop:
            coop.ask("tariff", "locale", "--currency", "SEK")
            for _ in "before the first fetch", "after it":
                done = set_terms(coop, "main", MARKET)
                assert done.returncode and "in EUR, and `day_ahead.import_factor` is 2" in done.stderr
                assert not coop.ask("tariff", "show", "main")
            (coop.folder / "terms.toml").write_text(MARKET.replace("2.0", "22").replace("1.0", "11"))
            coop.ask("tariff", "set", "main", "terms.toml", "--usual-price", "2.5")
            cheapest = min(each["import_price"] for each in coop.ask("tariff", "show", "main"))
            assert cheapest == pytest.approx(0.1 + 22 * min(EUR_PER_MWH) / 1000)
            assert "in EUR" in coop.ask("tariff", "list")[0]["summary"]


def test_an_alarm_says_why_prices_are_missing_before_they_are_needed(tmp_path, monkeypatch):
    now = int(time.time() // INTERVAL_S)
    with replaying(cheapest_now()) as entsoe:
        for name, value in (entsoe.env | {"ENTSOE_API_KEY": TOKEN + "-old"}).items():
            monkeypatch.setenv(name, value)
        with running_coop(tmp_path) as coop:
            coop.load_tariff(dict.fromkeys(range(now, now + 20), 0.25), 0.05)
            wrong = set_terms(coop, "main", MARKET.replace("entsoe", "entso"))
            assert "`day_ahead.source`: found 'entso'; expected 'entsoe'" in wrong.stderr
            unfetched = set_terms(coop, "main", MARKET)  # The loaded prices must not pass for the market's.
            assert unfetched.returncode == 1 and "and none from entsoe/BE: replica" in unfetched.stderr
            eventually(lambda: "refused the token" in price_alarms(coop).get("prices_run_out", ""))
            assert "has loaded prices until" in price_alarms(coop)["prices_run_out"]
            assert coop.status()[0] == 1
            assert TOKEN not in coop.run("status", "--json").stdout + coop.run("tariff", "list").stdout


def test_a_market_in_euros_is_followed_in_pounds_only_once_the_operator_vouches_for_the_factor(tmp_path):
    with running_coop(tmp_path, 1, (MIXED,), round_s=3600) as coop:
        coop.ask("tariff", "locale", "--currency", "GBP")
        refused = set_terms(coop, "market", MARKET)
        assert refused.returncode and "costs in GBP" in refused.stderr and "--insist" in refused.stderr
        assert "entsoe" not in coop.run("tariff", "list").stdout
