"""A farm's own limits: its connection and its backup."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.site import DAY, Battery, stored_after
from lowmere.core.protocol.farm.local import ActiveLimits
from lowmere.core.protocol.policy import STARTING_POLICY
from tests.one_farm import flat_policy
from tests.protocol.test_local import CHEAP_FIRST, NOW, SITE, WEEK, limit, metered, outlook

TIGHT = replace(SITE, import_kw=35.0, backup_kwh=30.0)
DEAR_FIRST = 0.4 - CHEAP_FIRST


def setpoint(stored_kwh, demand_kw=20.0, prices=CHEAP_FIRST, held=None, fallback=False, site=TIGHT):
    farm = metered(site=site)
    farm.history.observe(NOW, demand_kw, 0.0)
    return farm.setpoint(NOW, stored_kwh, STARTING_POLICY, held or limit(), outlook(prices), fallback)


@pytest.mark.parametrize(("demand_kw", "battery_kw"), [(20, 15), (34, 1), (40, 0)])
def test_charging_stops_at_the_connection(demand_kw, battery_kw):
    assert setpoint(30, demand_kw) == approx(battery_kw)


@pytest.mark.parametrize(
    "reason",
    [{"prices": DEAR_FIRST}, {"held": limit(required_discharge=1.0)}, {"fallback": True}],
    ids=["price", "relief", "fallback"],
)
def test_no_reason_to_discharge_spends_the_backup(reason):
    assert stored_after(SITE.battery, 31, setpoint(31, 60, **reason)) == approx(30)
    assert setpoint(30, 60, **reason) == setpoint(10, 60, **reason) == 0


@pytest.mark.parametrize(("stored_kwh", "battery_kw"), [(0, 15), (27.05, 2.95 * 4 / 0.95), (29, 0)])
def test_a_low_backup_is_refilled_at_any_price_but_within_the_ceiling(stored_kwh, battery_kw):
    assert setpoint(stored_kwh, prices=DEAR_FIRST) == approx(battery_kw)
    assert setpoint(stored_kwh, prices=DEAR_FIRST, held=limit(-1000)) == 0


def test_a_battery_that_is_all_backup_is_idle():
    assert setpoint(100, 60, fallback=True, site=replace(SITE, backup_kwh=100)) == 0


@pytest.mark.parametrize("backup_kwh", [99.9, 100])
def test_a_battery_that_is_all_backup_is_filled_at_any_price(backup_kwh):
    site, stored_kwh = replace(SITE, backup_kwh=backup_kwh), 50.0
    for _ in range(16):
        stored_kwh = stored_after(
            SITE.battery, stored_kwh, setpoint(stored_kwh, prices=DEAR_FIRST, site=site)
        )
    assert stored_kwh == approx(backup_kwh, abs=0.11)


def test_it_plans_and_trains_as_a_battery_of_its_usable_size():
    demand_kw, results = np.random.default_rng(0).uniform(5, 30, WEEK + DAY), []
    smaller = replace(TIGHT, battery=Battery(70, 50, 0.95, 0.03), backup_kwh=0)
    for site, stored_kwh in (TIGHT, 40), (smaller, 10):
        farm = metered(site=site)
        farm.history.record(NOW - WEEK - DAY, demand_kw, 0 * demand_kw)
        farm.history.observe(NOW, 20, 0)
        plan = farm.forecast(NOW, stored_kwh, ActiveLimits(STARTING_POLICY, limit(), outlook(), False))
        lesson = farm.train(STARTING_POLICY, limit(), outlook(), stored_kwh, np.random.default_rng(0))
        assert plan.import_limit_kw.max() == 35 and lesson.reward > 0
        results.append((list(plan.battery_kw), lesson))
    assert results[0] == results[1]


@settings(deadline=None)
@given(st.floats(0, 80), st.floats(0, 99), st.floats(0, 100), st.floats(0, 1))
def test_with_no_signal_charging_keeps_to_the_fallback_allowance_and_the_connection(
    import_kw, backup_kwh, stored_kwh, allowance
):
    site, held = replace(SITE, import_kw=import_kw, backup_kwh=backup_kwh), flat_policy(allowance)
    farm = metered(site=site)
    farm.history.observe(NOW, 20, 0)
    charging_kw = farm.setpoint(NOW, stored_kwh, held, limit(), outlook(), False)
    assert charging_kw <= min(allowance * SITE.battery.kwh, max(import_kw - 20, 0)) + 1e-4
