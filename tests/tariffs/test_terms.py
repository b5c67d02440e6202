"""A repeating tariff follows the local clock and calendar, and its file's mistakes are named."""

from datetime import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.repeating_tariff import Rate, RepeatingTariff
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import UsualPrices, prices, reference_price
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.farm.state import Saved
from lowmere.core.protocol.messages import FallBack, NewRoundInputs, SiteConfig
from lowmere.core.protocol.owner.by_tariff import by_tariff
from lowmere.core.protocol.price_book import DayAhead, PriceBook, TariffTerms
from lowmere.core.protocol.settings import Prices
from lowmere.core.protocol.summing import outlook_digest
from lowmere.core.protocol.validation import validate_outlook
from lowmere.errors import UserError
from lowmere.provision.review import InputReview
from tests.protocol.world import World

NIGHT = Rate("23:00", "08:00", import_price=0.16)
DUBLIN = TariffTerms("Europe/Dublin", 0.33, 0.06, (NIGHT,))


def at(time: str) -> int:
    return int(datetime.fromisoformat(time + "Z").timestamp() // 900)


def feeder_on(*tariff_ids, kwh=(100, 100, 100)):
    sites = (
        Site(each, 1, Battery(size, 50, 0.95, 0), tariff_id=each)
        for each, size in zip(tariff_ids, kwh, strict=False)
    )
    return Feeder("feeder", 100, tuple(sites))


@pytest.mark.parametrize(
    ("noon", "starts", "ends"),
    [
        ("2027-01-05T12:00", "2027-01-05T23:00", "2027-01-06T08:00"),
        ("2027-07-05T12:00", "2027-07-05T22:00", "2027-07-06T07:00"),
        ("2027-03-27T12:00", "2027-03-27T23:00", "2027-03-28T07:00"),  # a night of 8 hours
        ("2027-10-30T12:00", "2027-10-30T22:00", "2027-10-31T08:00"),  # and of 10
    ],
)
def test_a_night_rate_keeps_to_the_local_clock(noon, starts, ends):
    cheap = at(noon) + np.flatnonzero(DUBLIN.prices(at(noon), DAY)[0] == 0.16)
    assert cheap.tolist() == list(range(at(starts), at(ends)))


def test_days_and_months_are_local_and_a_later_rate_wins():
    peak = Rate("00:00", "00:30", ("mon",), (2,), import_price=0.5, export_price=0.2)
    tariff = RepeatingTariff("Asia/Kolkata", 0.33, 0.06, (NIGHT, peak))
    sunday = tariff.prices(at("2027-01-31T18:15"), 4)  # It is Monday 1 February there from 18:30.
    assert sunday.tolist() == [[0.16, 0.5, 0.5, 0.16], [0.06, 0.2, 0.2, 0.06]]
    for other in "2027-01-24T18:30", "2027-02-01T18:30":
        assert tariff.prices(at(other), 1)[0] == 0.16


@pytest.mark.parametrize("interval", [1 - 2**31, 2**31 - 1])
def test_no_time_that_a_message_can_name_is_an_error(interval):
    assert np.isfinite(DUBLIN.prices(interval, DAY)).all()


def test_a_farm_that_is_cut_off_over_a_clock_change_still_knows_its_tariff():
    now, later = at("2027-03-25T12:00"), at("2027-03-30T12:00")
    holiday = Prices(now, pack([0.01] * DAY), pack([0] * DAY), 0)
    heard, usual = (
        PriceBook([holiday], {"main": DUBLIN}).outlook(now, feeder_on("main"), ()),
        UsualPrices(),
    )
    usual.hear(heard := decode(encode(Saved(outlook=heard)), Saved).outlook)  # as after a reboot
    assert prices(heard, now + DAY - 1, 2)[0].tolist() == pytest.approx([0.01, 0.33])
    np.testing.assert_array_equal(prices(usual.after(heard), later, DAY), DUBLIN.prices(later, DAY))


def test_a_farm_that_is_moved_to_another_tariff_does_not_plan_on_the_old_one_in_fallback():
    (world := World()).play(1)
    farm = world.farms["farm-00"]
    heard = farm.limits.outlook
    for price, later in (9.0, 0), (0.25, 4):
        day = pack([price] * 2 * DAY)
        world.tell(
            "farm-00",
            NewRoundInputs(replace(heard, first=heard.first + later, import_price=day, export_price=day)),
        )
        farm.limits.active_limits(world.moment)
    world.tell("farm-00", SiteConfig(replace(farm.trust.listed, tariff_id="flat"), 1, 99))
    world.tell("farm-00", FallBack(2))
    outlook = farm.limits.active_limits(world.moment).outlook
    assert prices(outlook, heard.now + 3 * DAY, DAY)[0] == pytest.approx(0.25)


def test_a_markets_price_is_added_to_the_rates_and_is_unknown_until_it_is_fetched():
    now, terms = at("2027-01-05T00:00"), replace(DUBLIN, day_ahead=DayAhead("entsoe", "IE_SEM", 2, 1))
    book = PriceBook([Prices(now, *[pack([0.25] * DAY)] * 2, 0, terms.day_ahead.market)], {"main": terms})
    found = book.prices("main", now, DAY + 1, now)
    np.testing.assert_allclose(found[:, [0, 48, DAY]], [[0.66, 0.83, np.nan], [0.31, 0.31, np.nan]])
    assert book.outlook(now, feeder_on("main"), ()).repeating is None


def test_all_farms_share_one_reference_price():
    now, flat = at("2027-01-05T00:00"), TariffTerms("UTC", 0.1, 0)
    book = PriceBook((), {"night": DUBLIN, "main": flat})
    inputs = book.outlook(now, feeder_on("main", "night", "unpriced", kwh=(300, 100, 900)), ())
    (shared,) = {reference_price(inputs.for_farm(each), np.ones(DAY)) for each in ("main", "night")}
    assert shared == pytest.approx(0.75 * 0.1 + 0.25 * (9 * 0.16 + 15 * 0.33) / 24)
    assert prices(inputs.for_farm("unpriced"), now, 1) is None


MARKET = '0.16\n[day_ahead]\nsource = "entsoe"\narea = "BE"\n'


def test_a_broadcast_is_one_message_for_each_tariff_and_names_no_other_farm():
    sites = (
        Site(f"farm-{n}", 1, Battery(9, 5, 0.95, 0), tariff_id=("main", "night")[n % 2]) for n in range(5)
    )
    book = PriceBook((), {"night": DUBLIN, "main": TariffTerms("UTC", 0.1, 0)})
    message = NewRoundInputs(book.outlook(0, Feeder("feeder", 100, tuple(sites)), ()))
    (main, to_main), (night, to_night) = by_tariff(
        [f"farm-{n}" for n in range(4)], decode(encode(message), NewRoundInputs)
    )
    assert (main, night) == (["farm-0", "farm-2"], ["farm-1", "farm-3"])
    assert (prices(to_main.outlook, 0, 1)[0], prices(to_night.outlook, 0, 1)[0]) == (0.1, 0.16)
    assert b"farm-" not in encode(to_main) + encode(to_night)
    assert len({outlook_digest(each.outlook) for each in (message, to_main, to_night)}) == 1


@pytest.mark.parametrize(
    "wrong", [{"timezone": "../etc"}, {"reference_price": np.nan}, {"currency": "E" * 99}]
)
def test_a_farm_refuses_an_outlook_that_it_could_not_compute_with(wrong):
    with pytest.raises(Malformed, match=next(iter(wrong))):
        validate_outlook(replace(PriceBook().outlook(0, feeder_on("main"), ()), **wrong))


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        ("Dublin", "Dubln", "`timezone`: found 'Europe/Dubln'; expected a time zone"),
        ('"23:00"', '"23:10"', r"`start`: found '23:10'; expected a quarter.*rates\[0\]"),
        ('"23:00"', '"08:00"', "`start`: found 08:00"),
        ("end", "until", r"unknown field `until`.*rates\[0\]"),
        ('"sat"', '"saturday"', r"'saturday'.*rates\[0\].days"),
        ("export_price = 0.06", "", "missing required field `export_price`"),
        ("0.06", '0.06\ncurrency = "euro"', "`currency`: found 'euro'; expected .* three capital"),
        ("0.16", MARKET + "import_factor = -1", "day_ahead.import_factor"),
        ("0.16", MARKET + "import_factor = 0.001", "day_ahead.import_factor: .* already per kWh"),
        ("0.16", "16", r"key rates\[0\].import_price: found 16; .* in cents"),
        ("0.16", "nan", r"rates\[0\].import_price"),
        ("0.06", "0.4", "key export_price: found 0.4; .*swapped"),
        ("0.33", "0,33", "line 2"),
    ],
)
def test_a_mistake_in_the_file_is_named(tmp_path, old, new, words):
    text = 'timezone = "Europe/Dublin"\nimport_price = 0.33\nexport_price = 0.06\n'
    text += '[[rates]]\nstart = "23:00"\nend = "08:00"\ndays = ["sat"]\nimport_price = 0.16\n'
    (tmp_path / "night.toml").write_text(text.replace(old, new))
    with pytest.raises(UserError, match=f"night.toml.*{words}"):
        (review := InputReview()).terms(tmp_path / "night.toml", 0.25)
        review.conclude(insist=False)
