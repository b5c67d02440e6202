from dataclasses import replace

import numpy as np
import pytest

from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.lab.fleet.folder import HISTORY, CapChange, Fleet
from lowmere.lab.fleet.synthetic import FIRST_INTERVAL, generate
from lowmere.lab.report.baselines import planning_alone, safe_part, uncoordinated
from lowmere.lab.report.optimum import _pooled, optimum
from lowmere.lab.report.score import score
from lowmere.lab.run.accounting import Accounting, Powers

PRICES = [0.1] * 4 + [0.5] * 4  # a cheap hour, then a dear one


def two_farms(cap_kw: float, caps=(), **limits) -> Accounting:
    """Each has a steady 10 kW load and a lossless 4 kWh battery."""
    sites = tuple(Site(name, cap_kw / 2, Battery(4, 10, 1.0, 0.05), **limits) for name in "ab")
    load_kw, prices = np.full((2, HISTORY + 8), 10.0), np.append(np.zeros(HISTORY), PRICES)
    feeders = (Feeder("f", cap_kw, sites),)
    return Accounting(
        Fleet(feeders, ("a", "b"), FIRST_INTERVAL, load_kw, 0 * load_kw, prices, 0 * prices, caps), 8
    )


def powers(battery_kw, cycled_kw=0.0) -> Powers:
    return Powers(battery_kw, 0 * battery_kw + cycled_kw, 0 * battery_kw)


@pytest.mark.parametrize(("cap_kw", "moved_kwh"), [(100, 4), (21, 1), (19, 0)])
def test_the_optimum_moves_what_the_cap_and_the_batteries_have_room_for(cap_kw, moved_kwh):
    best = optimum(two_farms(cap_kw), np.zeros((2, 8)), slice(0, 8))
    assert best.sum() == pytest.approx(moved_kwh * (0.5 - 0.1 - 0.05), abs=1e-4)


@pytest.mark.parametrize(
    ("limits", "cheap", "moved_kwh"),
    [
        ({"import_kw": 10.5}, 0, 1),
        ({"import_kw": 9}, 0, 0),  # The load alone is over it, which forces no discharge.
        ({"backup_kwh": 1.5}, 1, 1),
        ({"backup_kwh": 3}, 1, 0),
    ],
)
def test_the_optimum_keeps_to_the_connections_and_the_backups(limits, cheap, moved_kwh):
    accounts, span = two_farms(100, **limits), slice(0, 8)
    accounts.import_price = np.roll(accounts.import_price, 4 * cheap)  # which of the two hours is cheap
    _, pooled = _pooled(accounts, [np.arange(2)], np.full((2, 2), 2.0), span, np.full(8, 80.0))
    for best in optimum(accounts, np.zeros((2, 8)), span), pooled:
        assert best.sum() == pytest.approx(moved_kwh * (0.5 - 0.1 - 0.05), abs=1e-4)


@pytest.mark.parametrize("yardstick", [planning_alone, uncoordinated])
def test_so_do_the_yardsticks(yardstick):
    accounts = Accounting(generate(30, days=10, seed=1), 3 * DAY)
    accounts.import_kw = 0.9 * accounts.load_kw.max(1)
    accounts.backup_kwh = accounts.batteries[:, 0] * np.tile([0.2, 0.7], 15)
    power_kw = yardstick(accounts)
    stored_kwh = np.column_stack([accounts.stored_kwh(power_kw, after + 1) for after in range(3 * DAY)])
    assert (accounts.load_kw + power_kw - accounts.import_kw[:, None])[power_kw > 0].max() == pytest.approx(0)
    assert (stored_kwh - accounts.backup_kwh[:, None])[power_kw < 0].min() == pytest.approx(0, abs=1e-9)


def test_a_dispatch_is_scored_between_its_own_first_and_last_charge():
    battery_kw = np.array([[2.0] * 4 + [-4.0] * 4, [4.0] * 2 + [0.0] * 6])
    got = score(two_farms(100), powers(battery_kw), span=slice(4, 8))
    assert got.saving.sum() == pytest.approx(4 * 0.45)
    assert got.of_optimum == pytest.approx(1, abs=1e-4)
    assert got.saving_by_farm == pytest.approx([1.6, -0.2])


def test_power_that_goes_in_and_out_within_an_interval_costs_wear_and_losses():
    accounts, idle_kw, cycled_kw = two_farms(100), np.zeros((2, 8)), np.array([[2.0] * 8, [0.0] * 8])
    accounts.batteries[:, 2] = 0.8
    assert score(accounts, powers(idle_kw, cycled_kw)).saving_by_farm == pytest.approx([-4 * 0.05, 0])
    assert accounts.stored_kwh(idle_kw, 8, cycled_kw) == pytest.approx([2 + 4 * 0.8 - 4 / 0.8, 2])
    # The optimum may end as empty as the batteries did, so it has more to sell.
    assert (
        score(accounts, powers(idle_kw, cycled_kw)).optimum.sum()
        > score(accounts, powers(idle_kw)).optimum.sum()
    )


def test_a_last_charge_that_only_a_breach_could_reach_still_has_an_optimum():
    best = optimum(two_farms(20), np.array([[0.0] * 4 + [2.0] * 4] * 2), slice(0, 8))
    assert np.isfinite(best).all()
    assert best.sum() == pytest.approx(-4 * 0.5, abs=1e-3)


def test_a_breach_is_what_batteries_add_over_the_cap_in_force():
    start = FIRST_INTERVAL + HISTORY
    accounts = two_farms(25, (CapChange("f", start + 4, start + 8, 16, start),))
    got = score(accounts, powers(np.array([[5, 6, 0, 0, 0, -1, 1, 0], [0.0] * 8])))
    assert (got.breaches, got.peak_over_cap) == (2, 21 / 16)


def test_a_farm_that_buys_dear_is_worse_off():
    accounts = two_farms(100)
    accounts.batteries[:, 0] = 40
    assert score(accounts, powers(np.array([[0.0] * 4 + [4.0] * 4, [0.0] * 8]))).farms_worse_off == 1


@pytest.mark.parametrize("market", [False, True])
def test_the_bound_is_just_above_the_whole_programmes_optimum(market):
    fleet = generate(30, days=9, seed=3, market=market)
    (feeder,) = fleet.feeders
    accounts = Accounting(replace(fleet, feeders=(Feeder("f", 0.6 * feeder.cap_kw, feeder.sites),)), 2 * DAY)
    idle_kw, span = np.zeros((30, 2 * DAY)), slice(0, 2 * DAY)
    each_alone = [np.array([row]) for row in np.flatnonzero(accounts.batteries[:, 0])]
    headroom_kw = (accounts.cap_kw - accounts.idle_kw)[0].clip(min=0)
    toll, exact = _pooled(accounts, each_alone, np.tile(accounts.batteries[:, :1] / 2, 2), span, headroom_kw)
    assert toll.max() > 0.01
    assert optimum(accounts, idle_kw, span, pools=30).sum() == pytest.approx(exact.sum(), rel=1e-5)
    assert 1 - 1e-6 <= optimum(accounts, idle_kw, span).sum() / exact.sum() < 1.005


def test_the_yardsticks_obey_physics_and_only_shares_keep_the_cap():
    accounts = Accounting(generate(30, days=10, seed=1), 3 * DAY)
    accounts.metered[:, 80:84] = False
    alone_kw, free_kw = planning_alone(accounts), uncoordinated(accounts)
    kwh, kw, efficiency, _ = accounts.batteries.T[:, :, None]
    for power_kw in (alone_kw, free_kw):
        stored_kwh = (
            kwh / 2 + np.where(power_kw > 0, power_kw * efficiency, power_kw / efficiency).cumsum(1) / 4
        )
        assert ((stored_kwh > -1e-6) & (stored_kwh < kwh + 1e-6) & (abs(power_kw) <= kw)).all()
        assert (accounts.load_kw + power_kw)[power_kw < 0].min() > -1e-9
        assert not power_kw[~accounts.metered].any()
    assert (accounts.load_kw + alone_kw)[alone_kw > 0].max() < 50 + 1e-9
    assert accounts.breaches(powers(free_kw)) > accounts.breaches(powers(alone_kw))
    assert 0.5 < score(accounts, powers(alone_kw)).of_optimum < 1


def test_the_safe_part_of_the_shares_has_no_breach_where_whole_shares_have():
    fleet = generate(16, seed=1, spiky=True)
    accounts, part = Accounting(fleet, 14 * DAY), safe_part(fleet)
    breaches = [accounts.breaches(powers(planning_alone(accounts, each))) for each in (part, part + 0.02, 1)]
    assert part > 0
    assert breaches[0] == 0 < min(breaches[1:])


def test_planning_alone_uses_no_later_reading_and_no_unpublished_price():
    fleet, noon = generate(10, days=10, seed=2, market=True), DAY + DAY // 2
    demand_kw, prices = fleet.demand_kw.copy(), fleet.import_price.copy()
    demand_kw[:, HISTORY + noon + 1 :] *= 2
    prices[HISTORY + 2 * DAY :] += 1
    changed = replace(fleet, demand_kw=demand_kw, import_price=prices)
    before, after = (planning_alone(Accounting(each, 3 * DAY)) for each in (fleet, changed))
    assert np.array_equal(before[:, : noon + 1], after[:, : noon + 1])
    assert not np.array_equal(before, after)
