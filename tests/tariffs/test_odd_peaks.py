"""Peaks that must not steer a demand charge's limit, and peaks that must be billed."""

import sqlite3

import numpy as np
import pytest

from lowmere.core.control.peak_limit import PeakPlanner
from lowmere.core.control.planner import PlanInputs
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.billing import DemandCharge, DemandTariff
from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.core.grid.local_hours import WEEKDAYS
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import time_at
from tests.control.test_peak_limit import CHEAP_NIGHT, MONTH, SITE, SLOTS
from tests.farm.rig import NOW, Rig
from tests.open_bugs import still_open

EVENING = (SLOTS >= 64) & (SLOTS < 80)


def evening_limit_kw(evenings_kw, charge, prices, tonight_kw=None):
    """The limit on a month's first evening, after a week with these evenings' loads.

    It is planned at midnight, or as that evening begins with `tonight_kw`.
    """
    late = int(EVENING.argmax()) if tonight_kw else 0
    now, history, prices = MONTH.start + late, MeterHistory.of(SITE), np.roll(prices, -late)
    load_kw = np.concatenate([np.where(EVENING, kw, 10.0) + SLOTS % 2 / 100 for kw in evenings_kw])
    history.record(now - WEEK, np.roll(load_kw, -late), np.zeros(WEEK))
    outlook = RoundInputs(
        now, now, pack(prices), pack(0 * prices), 1.0, b"", demand=DemandTariff("UTC", (charge,))
    )
    inputs = PlanInputs(prices, 0 * prices, np.full(DAY, 400.0), np.zeros(DAY))
    known = now, history.week_before(now), tonight_kw and (tonight_kw, 0.0), 100.0
    limit_kw = PeakPlanner().limited(inputs, SITE, outlook, *known).peak_limit_kw
    return np.roll(limit_kw, late)[EVENING].max()


@pytest.mark.parametrize("odd_kw", [40, 70, 120])
def test_one_odd_day_lets_charging_set_no_higher_peak_in_the_next_month(odd_kw):
    evenings_kw = [40, 40, 40, odd_kw, 40, 40, 40]
    assert evening_limit_kw(evenings_kw, DemandCharge(price_per_kw=12.0), CHEAP_NIGHT) < 45


@pytest.mark.parametrize("heavy_days", [1, 2, 3])
def test_a_heavy_evening_that_returns_is_shaved_to_a_level_that_the_battery_can_hold(heavy_days):
    """100 kWh can take 24 kW off four hours. Under a lower limit it runs out before the peak ends."""
    evenings_kw = [25] * (7 - heavy_days) + [60] * heavy_days
    assert 36 < evening_limit_kw(evenings_kw, DemandCharge(price_per_kw=12.0), np.full(DAY, 0.22), 60.0) < 40


@pytest.mark.parametrize("weekend_kw", [40, 50, 80])
def test_weekend_load_does_not_set_the_limit_of_a_weekday_charge(weekend_kw):
    days = [time_at(MONTH.start - WEEK + day * DAY).weekday() for day in range(7)]
    charge = DemandCharge("16:00", "20:00", WEEKDAYS[:5], price_per_kw=12.0)
    evenings_kw = [40 if day < 5 else weekend_kw for day in days]
    assert evening_limit_kw(evenings_kw, charge, np.full(DAY, 0.22)) < 30


def test_a_battery_counts_only_for_the_part_of_a_quarter_hour_in_which_it_ran(tmp_path):
    logbook = Rig(tmp_path).logbook
    with sqlite3.connect(logbook.path) as database:
        database.execute("INSERT INTO measured VALUES (?, 300, 600, 20, 0, 45, 0, 0, 0)", [NOW])
    assert logbook.draws_kw(range(NOW, NOW + 1), False) == pytest.approx([20 + 45 * 600 / 900])


def test_the_suppliers_own_figure_is_billed_though_the_farms_reading_was_in_doubt(tmp_path):
    logbook = Rig(tmp_path).logbook
    logbook.add_history({NOW: (200.0, 0.0)}, replace=True)
    with sqlite3.connect(logbook.path) as database:
        database.execute("CREATE TABLE IF NOT EXISTS unproved (interval, began_s, run)")
        database.execute("INSERT INTO unproved VALUES (?, 0, 0)", [NOW])
    assert logbook.draws_kw(range(NOW, NOW + 1), False) == pytest.approx([200])


@still_open("a demand charge has no setting that leaves holidays out")
def test_a_peak_on_a_public_holiday_is_not_taken_as_paid_for_under_a_weekday_charge():
    charge = DemandCharge("16:00", "20:00", WEEKDAYS[:5], price_per_kw=12.0)
    holiday = next(day for day in MONTH[::DAY] if time_at(day).weekday() == 0)
    now, history, prices = holiday + DAY, MeterHistory.of(SITE), np.full(DAY, 0.22)
    load_kw = np.concatenate([np.where(EVENING, kw, 10.0) + SLOTS % 2 / 100 for kw in [40] * 6 + [80]])
    history.record(now - WEEK, load_kw, np.zeros(WEEK))
    (planner := PeakPlanner()).draws.record(holiday, load_kw[-DAY:])
    demand = DemandTariff("UTC", (charge,))
    outlook = RoundInputs(
        now, now, pack(prices), pack(0 * prices), 1.0, b"", demand=demand, holidays=(holiday // DAY,)
    )
    inputs = PlanInputs(prices, 0 * prices, np.full(DAY, 400.0), np.zeros(DAY))
    limited = planner.limited(inputs, SITE, outlook, now, history.week_before(now), None, 100.0)
    assert limited.peak_limit_kw[EVENING].max() < 45
