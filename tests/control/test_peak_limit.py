"""The peak limit that a farm chooses, from its week and its demand charges."""

import numpy as np
import pytest

from lowmere.core.control.peak_limit import PeakPlanner
from lowmere.core.control.planner import PlanInputs
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.billing import DemandCharge, DemandTariff, month_of
from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs

MONTH, SLOTS = month_of(20_000 * DAY, "UTC"), np.arange(DAY)
SITE = Site("dairy", 30.0, Battery(100.0, 100.0, 0.95, 0.02))
CHEAP_NIGHT = np.where(SLOTS < 24, 0.1, 0.3)
HEATER_KW = np.where((SLOTS >= 12) & (SLOTS < 24), 200.0, 10.0) + SLOTS % 2 / 100


def limits_kw(load_kw, price_per_kw, peaks=None, now=MONTH.start, room_kw=400.0, prices=CHEAP_NIGHT):
    """`load_kw` and the prices are by slot."""
    history, prices = MeterHistory.of(SITE), np.roll(prices, -now)
    history.record(now - WEEK, np.tile(np.roll(load_kw, -now), 7), np.zeros(WEEK))
    demand = DemandTariff("UTC", (DemandCharge(price_per_kw=price_per_kw),))
    outlook = RoundInputs(now, now, pack(prices), pack(0 * prices), 1.0, b"", demand=demand)
    inputs = PlanInputs(prices, 0 * prices, np.full(DAY, room_kw), np.zeros(DAY))
    known = now, history.week_before(now), None, 100.0
    return (peaks or PeakPlanner()).limited(inputs, SITE, outlook, *known).peak_limit_kw


def test_a_limit_that_the_last_week_would_not_have_reached_is_not_taken_to_be_free():
    """The battery is full before the heater starts, but on some night it won't be."""
    assert limits_kw(HEATER_KW, 1.0, prices=np.where(SLOTS < 24, 0.1, 0.6))[0] <= 221
    assert limits_kw(HEATER_KW, 7.0)[0] < 200


def test_a_limit_that_was_chosen_with_no_room_to_charge_is_chosen_again_when_there_is_some():
    peaks, steady_kw = PeakPlanner(), 20 + SLOTS % 2 / 100
    assert limits_kw(steady_kw, 7.0, peaks, room_kw=0.0)[0] < 23
    assert limits_kw(steady_kw, 7.0, peaks)[0] > 33


def test_a_months_peak_ends_with_the_month_even_within_one_plan():
    peaks = PeakPlanner()
    peaks.draws.record(MONTH.start, np.full(len(MONTH) - 8, 300.0))
    found_kw = limits_kw(HEATER_KW, 16.0, peaks, now=MONTH.stop - 8)
    assert found_kw[:8] == pytest.approx(297) and (found_kw[8:] < HEATER_KW.max()).all()


def test_a_level_that_was_reached_is_kept_and_an_overshoot_does_not_raise_it():
    peaks, steady_kw = PeakPlanner(), 20 + SLOTS % 2 / 100
    level_kw = limits_kw(steady_kw, 7.0, peaks)[0]
    peaks.draws.record(MONTH.start, np.full(28 * DAY, 1.005 * level_kw))
    assert limits_kw(steady_kw, 7.0, peaks, now=MONTH.start + 28 * DAY)[0] == pytest.approx(level_kw)
