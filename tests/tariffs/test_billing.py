"""The bill, against NREL's System Advisor Model; and demand charges in tariffs' terms."""

from datetime import datetime

import msgspec
import numpy as np
import pytest
from msgspec import UNSET
from PySAM import Utilityrate5

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.billing import DemandCharge, DemandTariff, bill, month_of
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.protocol.codec import decode, encode, encode_as
from lowmere.core.protocol.price_book import PriceBook, TariffTerms, terms_doubts
from lowmere.core.protocol.settings import Prices
from lowmere.core.protocol.summing import outlook_digest

RATES = 'timezone = "Asia/Tokyo"\nimport_price = 0.3\nexport_price = 0.05\n'
TERMS = f"""{RATES}rates = [{{start = "23:00", end = "08:00", import_price = 0.12}}]
[[demand]]
price_per_kw = 7.0
least_kw = 62
[[demand]]
price_per_kw = 11.0
months = [11, 12, 1, 2]
days = ["mon", "tue", "wed", "thu", "fri"]
start = "17:00"
end = "19:00"
"""


def at(time: str) -> int:
    return int(datetime.fromisoformat(time).timestamp() // 900)


def terms_of(text: str) -> TariffTerms:
    return msgspec.toml.decode(text, type=TariffTerms)


def sams_monthly_bills(demand_kw, solar_kw):
    """TERMS in SAM's form. Its year starts on a Monday, as 2018 did, and it has no change of the clocks."""
    model, hours, no_end = Utilityrate5.new(), np.arange(24), 1e38
    night = np.tile(1 + ((hours >= 23) | (hours < 8)), (12, 1)).tolist()
    evening = 1 + np.outer(np.isin(range(1, 13), [11, 12, 1, 2]), (hours >= 17) & (hours < 19))
    model.Lifetime.assign({"analysis_period": 1, "inflation_rate": 0, "system_use_lifetime_output": 0})
    model.SystemOutput.assign({"gen": solar_kw.tolist(), "degradation": [0]})
    model.Load.assign({"load": demand_kw.tolist()})
    model.ElectricityRates.assign(
        {
            "ur_metering_option": 2,  # net billing: each interval's import is bought, and its export sold
            "ur_ec_tou_mat": [[1, 1, no_end, 0, 0.3, 0.05], [2, 1, no_end, 0, 0.12, 0.05]],
            "ur_ec_sched_weekday": night,
            "ur_ec_sched_weekend": night,
            "ur_dc_enable": 1,
            # The first tier is free here, and is paid as a fixed charge.
            "ur_dc_flat_mat": [
                row for month in range(12) for row in ([month, 1, 62, 0], [month, 2, no_end, 7])
            ],
            "ur_monthly_fixed_charge": 62 * 7,
            "ur_dc_tou_mat": [[1, 1, no_end, 0], [2, 1, no_end, 11]],
            "ur_dc_sched_weekday": evening.tolist(),
            "ur_dc_sched_weekend": np.ones((12, 24)).tolist(),
        }
    )
    model.execute()
    return model.Outputs.year1_monthly_utility_bill_w_sys


@pytest.mark.parametrize("seed", [0, 1])
def test_each_month_of_a_year_is_billed_as_the_system_advisor_model_bills_it(seed):
    terms, chance = terms_of(TERMS), np.random.default_rng(seed)
    year = range(at("2018-01-01T00:00+09:00"), at("2019-01-01T00:00+09:00"))
    demand_kw = chance.gamma(4, 4, len(year))
    solar_kw = 60 * np.sin((np.arange(len(year)) / DAY - 0.25) * 2 * np.pi).clip(0) * chance.random(len(year))
    periods = terms.demand_tariff.periods(year)
    cost = bill(demand_kw - solar_kw, *terms.prices(year.start, len(year)), periods)
    starts = [month.start - year.start for month in terms.demand_tariff.months(year)]
    assert np.add.reduceat(cost, starts) == pytest.approx(sams_monthly_bills(demand_kw, solar_kw), abs=0.01)
    assert 0 < sum(each.billed_kw(demand_kw - solar_kw) == 62 for each in periods) < 12


def test_a_month_follows_the_local_calendar_through_a_change_of_the_clocks():
    october = month_of(at("2026-09-30T23:00+00:00"), "Europe/Dublin")
    assert october == range(at("2026-10-01T00:00+01:00"), at("2026-11-01T00:00+00:00"))
    assert month_of(at("2026-12-31T23:45+00:00"), "UTC").stop == at("2027-01-01T00:00+00:00")


def test_a_run_pays_each_months_own_peak_for_the_part_of_the_month_that_it_ran():
    span = range(at("2027-01-29T00:00+00:00"), at("2027-02-08T00:00+00:00"))
    draw_kw, free = np.full(len(span), -5.0), np.zeros(len(span))
    draw_kw[[3 * DAY - 1, 3 * DAY]] = 40, 20
    periods = DemandTariff("UTC", (DemandCharge(price_per_kw=10),)).periods(span, pro_rata=True)
    assert bill(draw_kw, free, free, periods).sum() == pytest.approx(400 * 3 / 31 + 200 * 7 / 28)


def test_a_farm_gets_only_its_own_tariffs_demand_charges_and_they_change_no_checks_digest():
    sites = tuple(Site(name, 1, Battery(9, 5, 0.95, 0), tariff_id=name) for name in ("main", "plain", "peak"))
    terms = {"main": terms_of(TERMS), "plain": terms_of(RATES), "peak": terms_of(TERMS.replace("7.0", "9"))}
    inputs, without = (
        PriceBook((), each).outlook(0, Feeder("feeder", 100, sites), ())
        for each in (terms, {name: msgspec.structs.replace(terms[name], demand=UNSET) for name in terms})
    )
    main, plain, peak = (inputs.for_farm(site.site_id).demand for site in sites)
    assert (main.charges[0].price_per_kw, plain, peak.charges[0].price_per_kw) == (7, UNSET, 9)
    assert outlook_digest(inputs) == outlook_digest(without)


@pytest.mark.parametrize(
    ("line", "named"),
    [
        ("price_per_kw = -1", "demand[0].price_per_kw"),
        ("price_per_kw = nan", "demand[0].price_per_kw"),
        ("least_kw = 3", "price_per_kw"),
        ("price_per_kw = 7\nmonths = [13]", "demand[0].months"),
        ('price_per_kw = 7\nstart = "17:10"', "`start`"),
        ("price_per_kw = 7\nratchet = 0.75", "ratchet"),
    ],
)
def test_a_bad_demand_charge_is_refused_by_its_key(line, named):
    with pytest.raises(msgspec.ValidationError) as raised:
        terms_of(f"{RATES}[[demand]]\n{line}")
    assert named in str(raised.value)


def test_a_demand_price_in_cents_is_doubted():
    (doubt,) = terms_doubts(terms_of(TERMS.replace("7.0", "700")), 0.3)
    assert doubt.field == "demand[0].price_per_kw" and not list(terms_doubts(terms_of(TERMS), 0.3))


MARKET = f'{RATES}[day_ahead]\nsource = "entsoe"\narea = "NO_2"\nexport_factor = 0.5\n'


def test_terms_that_were_stored_in_format_1_are_read_the_same():
    stored = encode_as(terms := terms_of(MARKET), 1)
    assert b"demand" not in stored and b"billed" not in stored
    assert decode(stored, TariffTerms) == decode(encode(terms), TariffTerms) == terms


@pytest.mark.parametrize(
    ("line", "added"),
    [
        ("", [0.0, 0.1, 0.2, 0.5, 0.4]),
        ("billed_minutes = 30", [0.05, 0.05, 0.35, 0.35, np.nan]),
        ("billed_minutes = 60", [0.2, 0.2, 0.2, 0.2, np.nan]),
    ],
)
def test_a_supplier_that_bills_by_the_hour_gives_each_hour_the_markets_mean(line, added):
    terms, market = terms_of(MARKET + line), pack([0.0, 0.1, 0.2, 0.5, 0.4] + [np.nan] * (DAY - 5))
    book = PriceBook([Prices(DAY, market, market, 0, terms.day_ahead.market)], {"main": terms})
    expected = [0.3 + np.array(added), 0.05 + 0.5 * np.array(added)]
    np.testing.assert_allclose(book.prices("main", DAY, 5, DAY), expected, atol=1e-6)
