import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Battery, Site, stored_after
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.bids import STEPS
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.limits.gaps import by_slot
from lowmere.core.limits.scales import CLOSED, FALLBACK_LIFE, OPEN
from lowmere.core.protocol.farm.local import ActiveLimits, bids_for, gaps
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.learning.update import MAX_STEP, LocalUpdate, flaw
from tests.one_farm import Farm, checked, flat_policy

NOW = 20_000 * DAY
WEEK = 7 * DAY
SITE = Site("a", 30.0, Battery(100.0, 50.0, 0.95, 0.03))
CHEAP_FIRST = np.where(np.arange(DAY) < 12, 0.1, 0.3)


def flat(value):
    return pack(np.full(DAY, value))


def limit(allowance=OPEN, share_scale=1.0, required_discharge=0.0):
    found = SafetyLimits(NOW, 1000.0, 1000.0, flat(share_scale), flat(allowance), headroom=flat(allowance))
    return msgspec.structs.replace(found, required_discharge=flat(required_discharge))


def outlook(day=CHEAP_FIRST):
    bought = np.tile(day, 2)
    return RoundInputs(NOW, NOW - DAY, pack(bought), pack(np.minimum(bought, 0.05)), 1000.0, flat(1000.0))


def metered(demand_kw=20.0, solar_kw=0.0, site=SITE):
    made = Farm.of(site)
    made.history.record(NOW - WEEK, np.broadcast_to(demand_kw, WEEK), np.broadcast_to(solar_kw, WEEK))
    return made


def setpoint(held_limit, demand_kw=20.0, stored_kwh=0.0, fallback=False, held=STARTING_POLICY):
    farm = metered()
    farm.history.observe(NOW, demand_kw, 0.0)
    return farm.setpoint(NOW, stored_kwh, held, held_limit, outlook(), fallback)


def run_day(day_prices, stored_kwh=0.0):
    farm, powers_kw = metered(), []
    for interval in range(NOW, NOW + DAY):
        farm.history.observe(interval, 20.0, 0.0)
        power_kw = farm.setpoint(interval, stored_kwh, STARTING_POLICY, limit(), outlook(day_prices), False)
        stored_kwh = stored_after(SITE.battery, stored_kwh, power_kw)
        powers_kw.append(power_kw)
    return np.array(powers_kw)


def test_it_fills_when_cheap_and_saves_the_energy_for_the_dearest_hours():
    prices = CHEAP_FIRST.copy()
    prices[72:80] = 0.5
    powers_kw = run_day(prices)
    assert powers_kw[:12].sum() / 4 * 0.95 == pytest.approx(100)
    assert powers_kw[72:80] == pytest.approx(-20, abs=6)
    assert powers_kw[12:].sum() / 4 == pytest.approx(-95)


def test_a_spread_that_does_not_cover_wear_is_left_alone():
    assert not run_day(np.where(np.arange(DAY) < 12, 0.26, 0.3)).any()


def test_it_waits_for_a_negative_price():
    prices = CHEAP_FIRST.copy()
    prices[12:24] = -0.1
    powers_kw = run_day(prices)
    assert powers_kw[:12].max() <= 0
    assert powers_kw[12:24].sum() / 4 * 0.95 == pytest.approx(100)


def test_the_lower_of_version_and_limit_binds():
    assert setpoint(limit(0.1), held=flat_policy(0.2)) == pytest.approx(10)
    assert setpoint(limit(0.2), held=flat_policy(0.1)) == pytest.approx(10)
    assert setpoint(limit(0.1), demand_kw=26) == pytest.approx(4)


def test_no_charging_when_closed_or_without_a_reading_or_a_live_limit():
    assert setpoint(limit()) == 50
    assert setpoint(limit(CLOSED)) == 0
    assert setpoint(limit(), demand_kw=np.nan) == 0
    assert setpoint(None) == 0
    assert setpoint(msgspec.structs.replace(limit(), issued=NOW - FALLBACK_LIFE - 1), fallback=True) == 0


def test_fallback_stays_inside_the_share_and_discharges_to_get_under_it():
    assert setpoint(limit(), fallback=True) == pytest.approx(10)
    assert setpoint(limit(share_scale=0.75), fallback=True) == pytest.approx(2.5)
    assert setpoint(limit(), demand_kw=45, stored_kwh=50, fallback=True) == pytest.approx(-15)
    farm = metered()
    farm.history.observe(NOW, 45.0, 0.0)
    assert farm.setpoint(NOW, 50, STARTING_POLICY, None, None, True) == pytest.approx(-15)


def test_relief_discharges_even_when_power_is_cheap():
    assert setpoint(limit(CLOSED, required_discharge=0.5), stored_kwh=50) == pytest.approx(-10)


def most_bid_kw(farm, headroom=0.05):
    """Its bid at the ladder's ninth step, whose ceiling is one even share of the headroom."""
    dear_later = outlook(np.where(np.arange(DAY) < 4, 0.01, 3.0))
    active = ActiveLimits(STARTING_POLICY, limit(headroom), dear_later, False)
    return unpack(bids_for(farm, STARTING_POLICY, NOW, 0.0, active).kw).reshape(STEPS, -1)[8, 0]


@pytest.mark.parametrize(("demand_kw", "solar_kw"), [(20.0, 0.0), (20.0, 8.0), (20.0, 15.0), (5.0, 0.0)])
def test_a_farms_even_share_goes_by_its_battery_alone(demand_kw, solar_kw):
    assert most_bid_kw(metered(demand_kw, solar_kw)) == pytest.approx(0.05 * SITE.battery.kwh)


def test_any_open_slot_lets_a_farm_store_its_own_surplus():
    farm, flat_day = Farm.of(SITE), outlook(np.full(DAY, 0.3))
    farm.history.record(NOW - WEEK, np.full(WEEK, 20.0), np.tile(np.where(np.arange(DAY) < 2, 50.0, 0.0), 7))
    farm.history.observe(NOW, 20.0, 50.0)
    assert farm.setpoint(NOW, 0, flat_policy(0.0), limit(), flat_day, False) == pytest.approx(30)
    assert farm.setpoint(NOW, 0, flat_policy(CLOSED), limit(), flat_day, False) == 0


@settings(deadline=None, max_examples=40)
@given(st.integers(0, 2**32), st.floats(-0.25, 0.75, width=32), st.booleans())
def test_any_day_obeys_physics_and_the_ceiling(seed, allowance, fallback):
    rng = np.random.default_rng(seed)
    demand_kw, solar_kw = rng.uniform(0, 60, WEEK + DAY), rng.uniform(0, 26, WEEK + DAY)
    usual_kw = demand_kw[:WEEK].reshape(7, DAY).mean(0)
    farm, ahead = metered(demand_kw[:WEEK], solar_kw[:WEEK]), outlook(rng.normal(0.1, 0.3, DAY))
    held, stored_kwh = flat_policy(allowance, pack(rng.uniform(-1, 1, 6))), 50.0
    for slot in range(DAY):
        farm.history.observe(NOW + slot, demand_kw[WEEK + slot], solar_kw[WEEK + slot])
        net_kw = demand_kw[WEEK + slot] - solar_kw[WEEK + slot]
        power_kw = farm.setpoint(NOW + slot, stored_kwh, held, limit(), ahead, fallback)
        ceiling_kw = max(min(net_kw, usual_kw[slot]), 0) + 100 * allowance if allowance >= 0 else -np.inf
        ceiling_kw = min(ceiling_kw, 30 if fallback else np.inf)
        assert min(net_kw, 0) - 1e-4 <= net_kw + power_kw <= max(net_kw, ceiling_kw) + 1e-4
        stored_kwh += (power_kw * 0.95 if power_kw > 0 else power_kw / 0.95) / 4
        assert abs(power_kw) <= 50 + 1e-9
        assert -1e-6 <= stored_kwh <= 100 + 1e-6


def test_a_farms_values_in_the_sum_are_as_documented():
    rng = np.random.default_rng(0)
    demand_kw, solar_kw = rng.uniform(0, 60, (7, DAY)), rng.uniform(0, 26, (7, DAY))
    farm, now = Farm.of(SITE), NOW + 10
    farm.history.record(now - WEEK, demand_kw.ravel(), solar_kw.ravel())
    found, load_kw = checked(farm, now), demand_kw - solar_kw
    assert found.load_kw == pytest.approx(np.roll(load_kw.mean(0), 10))
    assert found.days_kw == pytest.approx(np.roll(demand_kw, 10, 1).reshape(7, 16, 6).max(2))
    assert found.bid_kw == pytest.approx(np.tile(load_kw.mean(0)[:6], (STEPS, 1)))


def test_a_gap_is_never_zero_load():
    demand_kw = np.full((7, DAY), 20.0)
    demand_kw[2:, 5], demand_kw[:, 6], demand_kw[3, 7] = np.nan, np.nan, np.inf
    for farm in (metered(demand_kw.ravel()), Farm.of(SITE)):
        load_kw, days_kw, bid_kw, *_ = checked(farm, NOW)
        is_told = by_slot([gaps(farm, NOW).withheld])[0] == 255  # The check counts it as absent there.
        assert days_kw.min() >= 20 - 1e-9 and (is_told == (load_kw < 20 - 1e-9)).all() and is_told[6]
        assert (is_told[: bid_kw.shape[1]] | (bid_kw >= 20 - 1e-9)).all()


def test_training_takes_a_bounded_step_and_repeats_exactly():
    demand_kw = np.random.default_rng(0).uniform(0, 40, WEEK)
    dear_evening = outlook(CHEAP_FIRST + 0.2 * (np.arange(DAY) // 8 == 11))  # so that the forecast matters
    first, second = (
        metered(demand_kw).train(STARTING_POLICY, limit(), dear_evening, 0, np.random.default_rng(1))
        for _ in "12"
    )
    assert first == second
    assert 0 < np.abs(unpack(first.step)).max() <= MAX_STEP + 1e-6
    assert first.reward > 0
    assert first.violation > 0  # it charges at 50 kW with a share of 30


@pytest.mark.parametrize("farm", [Farm.of(SITE), metered(site=Site("b", 30, Battery(0, 0, 0.95, 0.03)))])
@pytest.mark.parametrize("ahead", [outlook(), RoundInputs(NOW, NOW, b"", b"", 1000.0, flat(1000))])
def test_no_history_no_battery_and_no_prices_all_work(farm, ahead):
    contribution = farm.train(STARTING_POLICY, None, ahead, 0, np.random.default_rng(0))
    assert flaw(contribution) is None
    assert not unpack(contribution.step).any()
    farm.history.observe(NOW, 20.0, 0.0)
    assert 0 <= farm.setpoint(NOW, 0, STARTING_POLICY, limit(0.1), ahead, False) <= 10 + 1e-6


@pytest.mark.parametrize(
    "change",
    [
        {"step": b"x"},
        {"step": pack([np.nan] * 6)},
        {"peaks": pack([1])},
        {"reward": np.inf},
        {"highest_kw": np.nan},
    ],
)
def test_a_malformed_contribution_has_a_flaw(change):
    good = LocalUpdate(pack(np.zeros(6)), 1.0, 0.0, b"")
    assert flaw(good) is None
    assert flaw(msgspec.structs.replace(good, **change))


@pytest.mark.parametrize(("claim_kwh", "counted_kwh"), [(40, 40), (1e9, 100), (-5, 0), (np.nan, 0)])
def test_any_claim_counts_only_within_the_battery(claim_kwh, counted_kwh):
    farm = metered()
    farm.model.claim = lambda *_: np.full(DAY, claim_kwh)
    assert most_bid_kw(farm) == pytest.approx(0.05 * counted_kwh)
