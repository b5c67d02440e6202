"""Where export pays more than import costs, a charge gives up the surplus first, and is priced so."""

import numpy as np
import pytest

from lowmere.core.control.planner import BatteryParams, PlanInputs, follow, marginal_values
from lowmere.core.grid.site import DAY

HOURS = np.arange(DAY) / 4
MIDDAY = (HOURS >= 10) & (HOURS < 16)
BATTERY = BatteryParams(kwh=100.0, kw=40.0, efficiency=0.95, wear_per_kwh=0.02)


def saving(net_kw, import_price, export_price, battery=BATTERY):
    """A day's saving from empty, with the load known and no value in what is left."""
    inputs = PlanInputs(import_price, export_price, np.full(DAY, np.inf), np.zeros(DAY))
    values = marginal_values(net_kw[None], inputs, battery, DAY, np.zeros(64))
    (battery_kw,), _ = follow(values, net_kw[None], inputs, battery, 0.0)

    def bill(draw_kw):
        return (draw_kw * np.where(draw_kw > 0, import_price, export_price)).sum() / 4

    return bill(net_kw) - bill(net_kw + battery_kw) + battery.wear_per_kwh * battery_kw.clip(max=0).sum() / 4


def midday_sun(surplus_kw, export_price, evening_price=0.16):
    prices = np.where(MIDDAY, 0.02, evening_price), np.full(DAY, export_price)
    return saving(np.where(MIDDAY, -surplus_kw, 15.0), *prices)


def test_sun_that_sells_for_more_than_it_would_save_is_sold():
    assert midday_sun(80.0, export_price=0.15) == 0


def test_sun_that_saves_more_than_it_would_sell_for_is_stored():
    assert midday_sun(80.0, export_price=0.15, evening_price=0.4) == pytest.approx(
        95 * (0.4 - 0.02) - 100 / 0.95 * 0.15, rel=0.03
    )


def test_a_small_surplus_is_given_up_to_reach_cheap_import():
    by_hand = 95 * (0.16 - 0.02) - 100 / 0.95 * (0.02 + 4 / 40 * (0.15 - 0.02))
    assert 0.85 * by_hand < midday_sun(4.0, export_price=0.15) <= by_hand


@pytest.mark.parametrize("export_price", [0.3, 0.5, 1.0])
def test_a_trickle_of_surplus_does_not_bar_a_thin_margin(export_price):
    prices = np.where(MIDDAY, 0.12, 0.2), np.full(DAY, export_price)
    by_hand = 95 * (0.2 - 0.02) - 100 / 0.95 * (0.12 + 0.5 / 40 * (export_price - 0.12))
    assert 0.85 * by_hand < saving(np.where(MIDDAY, -0.5, 15.0), *prices) <= by_hand


@pytest.mark.parametrize("seed", range(60))
def test_no_prices_make_a_battery_lose_money(seed):
    rng = np.random.default_rng(seed)
    sun_kw = rng.uniform(0, 120) * np.sin((HOURS - 6) / 12 * np.pi).clip(0)
    import_price = np.where(MIDDAY, rng.uniform(-0.1, 0.15), rng.uniform(0.1, 0.3)) + rng.normal(0, 0.01, DAY)
    battery = BATTERY._replace(kw=rng.uniform(10, 100))
    found = saving(rng.uniform(5, 25, DAY) - sun_kw, import_price, np.full(DAY, rng.uniform(0, 0.5)), battery)
    assert found >= -battery.kwh / 64 * 0.3  # A plan is exact only to one cell of the battery.
