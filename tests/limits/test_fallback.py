"""How a fallback is sized, and how a farm makes it more careful by itself."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.repeating_tariff import Rate, RepeatingTariff
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import UsualPrices, prices
from lowmere.core.limits.envelope import SafetyLimits, fallback_life
from lowmere.core.limits.scales import CLOSED
from lowmere.core.limits.state import CheckState
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.farm.local import ActiveLimits, StandaloneFarm, step_inputs
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.settings import Prices, outlook_at
from tests.limits.coop import FEEDER, Coop

NOW = 20_000 * DAY
SITE = Site("farm", 70.0, Battery(200.0, 100.0, 0.95, 0.01))
CHEAP_FIRST = np.where(np.arange(DAY) < 4, 0.01, 0.5)
REPEATING = RepeatingTariff("UTC", 0.5, 0.0, (Rate("00:00", "01:00", import_price=0.01),))


def flat(value):
    return pack(np.full(DAY, value))


def outlook(*caps):
    """Its tariff repeats, so the prices outlast the fallback."""
    return replace(outlook_at(NOW, 1000.0, [], caps), repeating=REPEATING)


def issued(*caps):
    """For a feeder with a firm cap of 800 kW, 400 kW of load and margin, and 4,000 kWh of batteries."""
    return SafetyLimits(
        NOW, 1000.0, 800.0, flat(1.0), flat(0.1), flat(0.1), fallback_life(NOW, outlook(*caps), 800.0)
    )


def charging_kw(days=0, last_day_kw=30.0, present_kw=30.0, site=SITE, state=(True,), limits=None):
    """What a battery may take with no grant, at a farm that has long drawn 30 kW."""
    farm, now = StandaloneFarm.of(site), NOW + days * DAY
    demand_kw = np.concatenate(
        [np.full(WEEK + (days - 1) * DAY, 30.0), np.full(DAY, last_day_kw), [present_kw]]
    )
    ripple_kw = 1e-4 * (np.arange(len(demand_kw)) % 2)  # A meter that never moves is taken to be stuck.
    farm.history.record(NOW - WEEK, demand_kw + ripple_kw, 0 * demand_kw)
    bounds = step_inputs(
        farm, now, ActiveLimits(STARTING_POLICY, limits or issued(), outlook(), *state)
    ).bounds
    return pytest.approx(max(min(bounds.allowance_kw, bounds.share_kw) - present_kw, 0), abs=0.01)


@pytest.mark.parametrize(
    ("firm_cap_kw", "temporary_kw", "room_kw"),
    [(4000.0, 4000.0, 4000), (3000.0, 4000.0, 3000), (3500.0, 3000.0, 3000), (2000.0, 4000.0, None)],
    ids=["firm", "low", "cut", "full"],
)
def test_all_batteries_together_fit_under_the_lowest_cap_that_may_come(firm_cap_kw, temporary_kw, room_kw):
    coop = Coop(replace(FEEDER, firm_cap_kw=firm_cap_kw, losses=0.0, design_rise=0.0))
    coop.caps.append(TemporaryCap(NOW, NOW + DAY, temporary_kw, 0))
    guard_kw, load_kw = 800, 1200
    assert coop.run().cut_off_draw_kw() == pytest.approx(room_kw - guard_kw if room_kw else load_kw, abs=70)
    assert coop.cut_off_draw_kw() <= min(firm_cap_kw, temporary_kw) - guard_kw + 10 * (not room_kw)


def test_its_slope_is_what_it_would_lose_if_the_feeders_load_doubled():
    usual, doubled = Coop(replace(FEEDER, cap_kw=8000.0, firm_cap_kw=8000.0)), Coop()
    doubled.demand_kw *= 2
    lost = usual.run().allowance - doubled.run(usual.feeder).allowance
    assert (lost <= unpack(usual.limit.fallback_slope)).all()
    assert lost == pytest.approx(unpack(usual.limit.fallback_slope), rel=0.05)


@pytest.mark.parametrize(
    ("start", "cap_kw", "announced", "days"),
    [
        (3 * DAY, 799.0, 0, 3),
        (DAY - 1, 799.0, 0, 1),
        (3 * DAY, 800.0, 0, 7),
        (3 * DAY, 1.0, 1, 7),
        (8 * DAY, 1.0, 0, 7),
    ],
)
def test_it_ends_where_an_announced_cut_below_the_firm_cap_starts(start, cap_kw, announced, days):
    limits = issued(TemporaryCap(NOW + start, NOW + start + 8, cap_kw, NOW + announced))
    assert charging_kw(days - 1, limits=limits) != 0 and charging_kw(days, limits=limits) == 0


def test_it_leaves_room_for_a_twentieth_more_load_with_each_day_and_lapses_after_a_week():
    assert [charging_kw(days) for days in (0, 1, 6, 7)] == [20, 19, 14, 0]


def test_a_farm_whose_load_has_risen_takes_the_whole_feeders_to_have():
    assert charging_kw(2, last_day_kw=45.0) == 8
    assert charging_kw(2, last_day_kw=60.0) == 0
    assert charging_kw(2, last_day_kw=15.0, present_kw=25.0) == 18


def test_load_above_the_usual_comes_off_the_charging_and_load_below_it_adds_none():
    assert charging_kw(present_kw=36.0) == 14
    assert charging_kw(present_kw=20.0) == 20


def test_the_share_binds_only_in_fallback_but_the_allowance_whenever_there_is_no_grant():
    small = replace(SITE, share_kw=35.0)
    assert charging_kw(site=small) == 5
    assert charging_kw(site=small, state=(False, True)) == 20
    assert charging_kw(site=small, state=(False, False)) == 20


def test_the_check_reserves_for_a_fallback_for_as_long_as_a_farm_may_hold_it():
    state, held = CheckState().issuing(NOW + DAY - 4, np.full(DAY, 0.1)), []
    for hour in range(9 * 24):
        state = state.issuing(NOW + DAY + 4 * hour, np.full(DAY, CLOSED))
        held.append(state.held_allowance().max() > 0)
    assert all(held[: 7 * 24]) and not any(held[8 * 24 :])


@pytest.mark.parametrize("seed", range(3))
def test_with_every_farm_cut_off_their_worst_day_with_the_design_rise_fits_the_firm_cap(seed):
    """One of them is at its connection as well."""
    rng, coop = np.random.default_rng(seed), Coop(replace(FEEDER, firm_cap_kw=3500.0))
    days_kw = coop.demand_kw[:, :WEEK].reshape(-1, 7, DAY)
    coop.demand_kw[:, :WEEK] = (days_kw * rng.uniform(0.5, 1.5, (len(days_kw), 7, 1))).reshape(-1, WEEK)
    usual_kw = coop.run(hours=2).demand_kw[:, coop.slot : WEEK : DAY]
    coop.demand_kw[:, coop.column] = 1.28 * usual_kw[:, usual_kw.sum(0).argmax()]
    coop.demand_kw[0, coop.column] = 400
    for row, farm in enumerate(coop.farms):
        farm.history.observe(coop.now, coop.load_kw(row), 0.0)
    assert sum(map(coop.load_kw, range(40))) < coop.cut_off_draw_kw() <= 3500 / 1.03


def test_a_cut_off_farm_plans_by_the_last_prices_and_then_by_the_usual_ones():
    usual = UsualPrices()
    days = [Prices(NOW + day * DAY, pack(CHEAP_FIRST), flat(0.0), 0) for day in range(7)]
    days.append(Prices(NOW + 7 * DAY, flat(0.25), flat(0.0), 0))
    for hour in range(7 * 24):
        usual.hear(last := outlook_at(NOW + 4 * hour, 1000.0, days, ()))
    bought, sold = prices(usual.after(last), NOW + 7 * DAY, 4 * DAY)
    assert bought[:DAY] == pytest.approx(0.25) and not sold.any()
    assert bought[DAY:] == pytest.approx(np.tile(0.8 * CHEAP_FIRST + 0.2 * 0.25, 3), abs=0.005)


@pytest.mark.parametrize(("factor", "are_used"), [(1.5, True), (100, False)])
def test_a_farm_in_contact_plans_by_no_usual_prices_that_a_past_spike_has_raised(factor, are_used):
    usual = UsualPrices()
    days = [Prices(NOW + n * DAY, pack(CHEAP_FIRST * factor ** (n == 2)), flat(0.0), 0) for n in range(8)]
    for hour in range(7 * 24):
        usual.hear(outlook_at(NOW + 4 * hour, 1000.0, days, ()))
    assert usual.are_plausible == are_used


def test_a_corrected_tariff_leaves_nothing_in_the_usual_prices():
    usual, sound = UsualPrices(), Prices(NOW - DAY, pack(np.tile(CHEAP_FIRST, 3)), pack([0.0] * 3 * DAY), 0)
    usual.hear(outlook_at(NOW, 1000.0, [replace(sound, import_price=pack([1.5] * 3 * DAY))], ()))
    usual.hear(last := outlook_at(NOW, 1000.0, [sound], ()))
    assert prices(usual.after(last), NOW + 3 * DAY, DAY)[0] == pytest.approx(CHEAP_FIRST)
