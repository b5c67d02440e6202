"""Farms that hear nothing for a week, through the real farm and round machines."""

from dataclasses import replace as changed

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.repeating_tariff import Rate
from lowmere.core.grid.site import DAY, MAIN_TARIFF
from lowmere.core.protocol.price_book import TariffTerms
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.fleet.tariffs import Tariff
from tests.hard_fleets.cases import Case, at
from tests.hard_fleets.test_hard_fleets import Result
from tests.open_bugs import still_open

pytestmark = pytest.mark.slow
# The fleet's own prices, as a repeating tariff. Dated ones would run out, and leave the batteries idle.
RATES = (
    Rate("00:00", "05:00", import_price=0.02, export_price=0.02),
    Rate("16:00", "19:00", import_price=0.36),
)


def with_firm_cap(part, farms=200, meter=False):
    """A feeder of large batteries, on which any of them would charge all night."""
    case = Case(generate(farms, days=16, seed=1, meter=meter)).batteries(2).cheap(0, 5, 0.02)
    feeders = tuple(replace(each, firm_cap_kw=part * each.cap_kw) for each in case.fleet.feeders)
    terms = TariffTerms("UTC", 0.26, 0.06, RATES)
    tariff = Tariff(case.fleet.import_price, case.fleet.export_price, terms)
    assert terms.prices(case.fleet.first_interval, len(tariff[0])) == pytest.approx(np.array(tariff[:2]))
    case.fleet = changed(case.fleet, feeders=feeders, tariffs={MAIN_TARIFF: tariff})
    return case


def daily_peak_charging(result):
    """As a part of the usual cap."""
    return result.battery_kw.sum(0).reshape(-1, DAY).max(1) / result.ledger.cap_kw.max()


WEATHER = {
    "colder-each-day": lambda c: c.grow(0.06),
    "cold-at-once-and-late": lambda c: c.weather(at(1), 1.35, sun=0.1).shift(1),
}


@pytest.mark.parametrize("firm", [0.75, 1.0])
@pytest.mark.parametrize("weather", WEATHER)
def test_everyone_in_fallback_through_a_cold_week_charges_and_causes_no_breach(weather, firm, tmp_path):
    case = WEATHER[weather](with_firm_cap(firm))
    peaks = daily_peak_charging(Result(case.cut_off(case.everyone, at(0, 12)), tmp_path))
    assert peaks[1] > 0.1 and 0 < peaks[7] < peaks[1]
    assert peaks[8] <= 0, "it has lapsed"


def test_a_cut_to_the_firm_cap_is_kept_by_farms_that_never_hear_of_it(tmp_path):
    case = with_firm_cap(0.6).grow(0.03).cap(0.6, at(2), 5 * 24, notice_h=2)
    assert daily_peak_charging(Result(case.cut_off(case.everyone, at(0, 12)), tmp_path))[2] > 0.01


def savings_kept(folder, meter):
    """With a quarter of 48 farms cut off for six days, the part of their saving that the rest keep."""
    calm, outage = (with_firm_cap(0.75, 48, meter) for _ in range(2))
    silent = outage.everyone[::4]
    before = Result(calm, folder / "calm").savings
    after = Result(outage.cut_off(silent, at(1), 6 * 24), folder / "outage").savings
    assert after[silent].min() > -1
    return np.delete(after, silent).sum() / np.delete(before, silent).sum()


def test_with_meters_farms_that_still_hear_lose_next_to_nothing(tmp_path):
    assert savings_kept(tmp_path, meter=True) > 0.97


@pytest.fixture(scope="module")
def kept_without_meters(tmp_path_factory):
    """It is a fixture so that a breach fails the run, and is not taken for the expected failure."""
    return savings_kept(tmp_path_factory.mktemp("no-meters"), meter=False)


@still_open("absent farms count at their worst day, with wide margins")
def test_with_no_meter_farms_that_still_hear_lose_next_to_nothing(kept_without_meters):
    assert kept_without_meters > 0.97
