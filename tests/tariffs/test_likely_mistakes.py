"""Prices in another currency, with another sign, or too many for one load."""

import random

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.plausibility import PriceRow, likely_mistakes
from lowmere.core.grid.repeating_tariff import Rate
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.price_book import MAX_DAYS, DayAhead, PriceBook, TariffTerms, terms_doubts
from lowmere.core.protocol.settings import Prices
from lowmere.errors import UserError
from lowmere.provision.review import InputReview
from lowmere.provision.tariff_file import read_tariff
from lowmere.runtime.tables.cells import time_of


@pytest.mark.parametrize(
    ("theirs", "ours", "factors", "fits"),
    [
        ("EUR", "SEK", (1.25, 0), False),
        ("EUR", "SEK", (13.75, 1), False),
        ("EUR", "SEK", (13.75, 10), True),
        ("PLN", "EUR", (1.23, 0), False),
        ("PLN", "EUR", (5.3, 0), False),
        ("PLN", "EUR", (0.29, 0), True),
        ("EUR", "BAM", (1.17, 0), False),
        ("EUR", "GBP", (1, 0), False),
        ("EUR", "GBP", (0.9, 0), True),
        ("EUR", "XTS", (1, 0), False),
        ("EUR", "EUR", (1, 1), True),
        ("EUR", "", (1, 1), True),
    ],
)
@pytest.mark.parametrize("is_in_terms", [False, True])
def test_a_market_prices_a_tariff_only_if_its_factors_can_hold_the_rate(
    theirs, ours, factors, fits, is_in_terms
):
    market, price = DayAhead("entsoe", "BE", *factors), pack(np.full(DAY, 0.1))
    terms = TariffTerms("UTC", 0.0, 0.0, day_ahead=market, currency=ours * is_in_terms)
    days, currencies = [Prices(0, price, price, 0, market.market)], {market.market: theirs}
    book = PriceBook(days, {"main": terms}, "UTC", ours * (not is_in_terms), currencies)
    assert np.isfinite(book.prices("main", 0, DAY, 0)).all() == fits == (not book.currency_problem(terms))


@pytest.mark.parametrize("ours", ["GBP", "CHF", "EUR"])
def test_a_factor_that_may_be_only_tax_is_named_with_the_rate_that_it_must_include(ours):
    market = DayAhead("entsoe", "BE", 1.2, 0.9)
    terms = TariffTerms("UTC", 0.0, 0.0, day_ahead=market)
    note = PriceBook([], {"main": terms}, "UTC", ours, {market.market: "EUR"}).currency_note(terms)
    must = f"the market's are in EUR, so the factors 1.2 and 0.9 must include what one EUR costs in {ours}"
    assert note == ("" if ours == "EUR" else must)


@pytest.mark.parametrize("seed", range(12))
def test_export_with_the_other_sign_is_doubted_however_many_hours_are_truly_negative(tmp_path, seed):
    rng = random.Random(seed)
    spot = [-0.03 if abs(n / 4 % 24 - 12) < seed / 2 else rng.uniform(0.02, 0.3) for n in range(2 * DAY)]
    for sign in 1, -1:
        rows = [PriceRow(n, n, 0.15 + price, sign * price) for n, price in enumerate(spot)]
        lines = (f"{time_of(row.interval)},{row.import_price},{row.export_price}" for row in rows)
        (path := tmp_path / "tariff.csv").write_text("\n".join(["time,import_price,export_price", *lines]))
        (review := InputReview()).tariff(path)
        for found in review.doubts, [each.sentence for each in likely_mistakes(rows, 0.25, 0)]:
            assert ["other sign" in each for each in found] == [True] * (sign < 0)


def test_a_few_negative_hours_may_be_loaded_alone():
    assert not likely_mistakes([PriceRow(n, n, 0.1, -0.05) for n in range(24)], 0.25, 0)


@pytest.mark.parametrize(
    ("terms", "fields"),
    [
        (TariffTerms("UTC", 0.3, -0.08), ["export_price"]),
        (TariffTerms("UTC", 0.3, 0.0, (Rate(export_price=-0.08),)), ["rates[0].export_price"]),
        (TariffTerms("UTC", 0.3, -0.08, day_ahead=DayAhead("entsoe", "BE")), ["export_price"]),
        (TariffTerms("UTC", 0.3, -0.01, day_ahead=DayAhead("entsoe", "BE", 1, 1)), []),
        (TariffTerms("UTC", 0.3, 0.0, (Rate("10:00", "15:00", export_price=-0.01),)), []),
        (
            TariffTerms("UTC", 0.3, 0.0, (Rate("16:00", "19:00", import_price=0.5, export_price=-0.3),)),
            ["rates[0].export_price"],
        ),
    ],
)
def test_terms_are_doubted_if_export_nearly_always_costs_money(terms, fields):
    assert [doubt.field for doubt in terms_doubts(terms, 0.25)] == fields


def test_a_file_too_long_for_one_load_is_refused_at_its_first_day_too_many(tmp_path):
    lines = ["time,import_price,export_price", *(f"{time_of(DAY * day)},0.3,0.1" for day in range(MAX_DAYS))]
    (path := tmp_path / "prices.csv").write_text("\n".join(lines))
    assert len(read_tariff(path, is_one_load=True).tariffs["main"]) == MAX_DAYS
    path.write_text("\n".join([*lines, f"{time_of(DAY * MAX_DAYS)},0.3,0.1", "a row that is never read"]))
    with pytest.raises(UserError, match=f"row {MAX_DAYS + 2}, .* at most {MAX_DAYS} days"):
        read_tariff(path, is_one_load=True)


@pytest.mark.parametrize("is_fetched", [False, True])
@pytest.mark.parametrize(("ours", "is_asked"), [("GBP", True), ("CHF", True), ("EUR", False), ("SEK", False)])
def test_a_factor_that_may_hold_only_tax_is_not_taken_for_the_exchange_rate(ours, is_asked, is_fetched):
    terms = TariffTerms("UTC", 0.1, 0.0, day_ahead=(market := DayAhead("entsoe", "BE", 1.05)))
    book = PriceBook([], {}, "UTC", ours, {market.market: "EUR"} if is_fetched else {})
    assert [each.field for each in book.currency_doubts(terms)] == ["day_ahead.import_factor"] * is_asked
