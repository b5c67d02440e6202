"""The shared forecaster: what farms learn of holidays, how a new farm fills its week, and liars."""

from datetime import date

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.holidays import day_of, near, on_holiday
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.scales import BLOCK
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.farm.forecasting import Forecaster, week_to_plan_on
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.policy import STARTING_POLICY, Extension, Policy
from lowmere.learning.feeder_days import STEPS
from lowmere.learning.forecaster import OwnFit
from lowmere.learning.interface import Situation
from lowmere.learning.rules import rule_named
from lowmere.learning.strategies.strategy import aggregated_forecaster
from lowmere.learning.update import FORECASTER_WEIGHTS, INITIAL_PARAMETERS, LocalUpdate, flaw
from tests.limits.coop import FARMS, FEEDER, START, Coop, steady_kw

FIRST = pack([*FORECASTER_WEIGHTS.values()])
TODAY, BUSY_KW, IDLE_KW = START // DAY, 80.0, 20.0
HOLIDAYS = TODAY + 2, TODAY + 15  # both on working days
SITE = Site("works", 100.0, Battery(200.0, 100.0, 0.95, 0.01), 400, 400)


def works_kw(keeps_holidays, seed=0):
    """A site that rests on two days of seven, from nine days before START."""
    days = TODAY + np.arange(-9, 18).repeat(DAY)
    is_idle = ((days - TODAY) % 7 >= 5) | (keeps_holidays & np.isin(days, HOLIDAYS))
    return np.where(is_idle, IDLE_KW, BUSY_KW) * np.random.default_rng(seed).lognormal(0, 0.05, len(days))


def with_weights(weights):
    return STARTING_POLICY.extended(Extension(weights=weights))


def outlook_at(now):
    return RoundInputs(now, now, b"", b"", 1000.0, pack(np.full(DAY, 1000)), holidays=near(HOLIDAYS, now))


def farm_at(now, demand_kw, farm=None):
    farm, known_kw = farm or local.StandaloneFarm.of(SITE), demand_kw[: now - START + 9 * DAY]
    farm.history.record(START - 9 * DAY, known_kw, 0 * known_kw)
    return farm


def update_at(now, farm, shared):
    return local.local_update(
        farm, with_weights(shared), None, outlook_at(now), 0.0, np.random.default_rng(0)
    )


def trained(demands_kw, days=5, rule="default"):
    """The farms and the shared weights, after hourly rounds that have had the first holiday."""
    farms, shared = [local.StandaloneFarm.of(SITE) for _ in demands_kw], FIRST
    for now in range(START, START + days * DAY, 4):
        sent = [
            update_at(now, farm_at(now, kw, farm), shared) for kw, farm in zip(demands_kw, farms, strict=True)
        ]
        shared = aggregated_forecaster(rule_named(rule).forecaster, shared, sent)
    return farms, shared


def expected_kw(day, demand_kw, policy, farm=None):
    """The mean demand that a farm expects of a day, at its start and with no reading."""
    farm = farm_at(now := day * DAY, demand_kw, farm)
    week = farm.history.week_before(now)
    situation = farm.planning.forecaster.corrected(
        Situation(SITE, now, *week[:2]), week, policy, outlook_at(now)
    )
    return farm.model.scenarios(np.zeros(6), situation).mean()


@pytest.fixture(scope="module")
def feeder():
    """Seven sites that keep holidays, and then one that doesn't."""
    demands_kw = [works_kw(row < 7, row) for row in range(8)]
    return demands_kw, *trained(demands_kw)


def test_after_one_holiday_each_farm_knows_whether_it_keeps_the_next(feeder):
    demands_kw, farms, shared = feeder
    resting, working = (
        expected_kw(HOLIDAYS[1], demands_kw[row], with_weights(shared), farms[row]) for row in (0, 7)
    )
    assert resting == pytest.approx(IDLE_KW, abs=8) and working == pytest.approx(BUSY_KW, abs=15)
    assert expected_kw(HOLIDAYS[1], demands_kw[0], STARTING_POLICY) > BUSY_KW - 8


def test_a_farm_that_has_seen_no_holiday_goes_by_what_the_others_learned(feeder):
    learned, first = (
        expected_kw(HOLIDAYS[1], works_kw(True, 9), with_weights(each)) for each in (feeder[2], FIRST)
    )
    assert learned == pytest.approx(IDLE_KW, abs=8) and first > learned + 15


def test_the_day_a_week_after_a_holiday_is_not_taken_for_one():
    (farm,), shared = trained([demand_kw := works_kw(True)], days=11)
    assert expected_kw(HOLIDAYS[0] + 7, demand_kw, STARTING_POLICY) < IDLE_KW + 20
    assert expected_kw(HOLIDAYS[0] + 7, demand_kw, with_weights(shared), farm) > BUSY_KW - 10


def test_a_farms_steps_in_a_day_are_the_same_whatever_its_demand_on_that_day():
    today = np.arange(27 * DAY) // DAY == 9 + 3
    steps = []
    for demand_kw in works_kw(True), works_kw(True) * np.where(today, 2, 1):
        (farm,), _ = trained([demand_kw], days=3)
        rounds = range(START + 3 * DAY, START + 4 * DAY, 4)
        steps.append({update_at(now, farm_at(now, demand_kw, farm), FIRST).forecaster_step for now in rounds})
    assert steps[0] == steps[1] and len(steps[0]) == 1 and msgspec.UNSET not in steps[0]


def test_a_saved_fit_is_the_same_fit_and_one_of_another_size_is_dropped(feeder):
    fit, first = feeder[1][7].planning.forecaster.fit, unpack(FIRST)
    again = Forecaster(OwnFit(fit.to_save())).fit
    assert (again.weights(first) == fit.weights(first)).all() and (again.step(first) == fit.step(first)).all()
    assert fit.step(first).any() and not OwnFit(fit.to_save()[8:]).step(first).any()


def asking(grains, reward=0.1, violation=0.0):
    step = np.full(len(FORECASTER_WEIGHTS), grains, np.int8).tobytes()
    return LocalUpdate(INITIAL_PARAMETERS, reward, violation, b"", forecaster_step=step)


def moved(rule, updates):
    return unpack(aggregated_forecaster(rule_named(rule).forecaster, FIRST, updates)) - unpack(FIRST)


@pytest.mark.parametrize(("honest", "liars"), [(7, 1), (24, 6), (720, 180)])
def test_a_fifth_of_the_farms_cannot_move_the_shared_weights_but_they_move_a_mean(honest, liars):
    lies, silent = [asking(127, reward=1e300)] * liars, LocalUpdate(INITIAL_PARAMETERS, 0.1, 0.0, b"")
    assert not moved("default", lies + [silent] * honest).any()
    assert moved("default", lies + [asking(-2)] * honest) == pytest.approx(-0.05, abs=1e-6)
    assert (moved("fedavg", lies + [silent] * honest) > 0.01).all()


def test_violation_costs_a_farm_weight_in_the_forecaster():
    updates = [asking(4, violation=1.0), asking(-4)] * 10
    assert (moved("default", updates) < -0.03).all()
    assert moved("equal-weights", updates) == pytest.approx(0, abs=1e-6)


def test_a_step_of_the_wrong_size_is_a_flaw():
    assert "the forecaster's step must hold 5" in flaw(replace(asking(1), forecaster_step=b"\1" * 6))


def daily_shape_kw():
    """Every farm draws three times as much from noon UTC as before it."""
    return steady_kw() * np.where(np.arange(steady_kw().shape[1]) % DAY < DAY // 2, 0.5, 1.5)


def test_a_new_farm_fills_its_week_with_the_feeders_shape_at_its_own_level():
    policy, farm = Coop(demand_kw=daily_shape_kw()).run(hours=3).policy, local.StandaloneFarm.of(SITE)
    farm.history.record(START, 60 + np.arange(40) % 2, np.zeros(40))  # four times the others' morning
    week = farm.history.week_before(now := START + 40)
    demand_kw = np.roll(week_to_plan_on(SITE, week, now, policy)[0], now % DAY, axis=1)
    assert demand_kw[:, 8:36] == pytest.approx(60, rel=0.2) and demand_kw[:, 56:90] == pytest.approx(
        180, rel=0.3
    )
    assert (week_to_plan_on(SITE, week, now, STARTING_POLICY)[0] == week.demand_kw).all()


def test_farms_with_no_readings_do_not_lower_the_feeders_days():
    demand_kw = steady_kw()
    demand_kw[: FARMS // 2, :WEEK] = np.nan
    days = np.frombuffer(Coop(demand_kw=demand_kw).run().policy.extension.feeder_days, np.uint8)
    assert days / STEPS == pytest.approx(0.3, abs=0.04)


def test_the_feeders_days_are_published_once_a_day():
    coop = Coop(demand_kw=steady_kw() * np.linspace(1, 3, steady_kw().shape[1]))
    days = [coop.run().policy.extension.feeder_days for _ in range(25)]
    assert len(set(days[:24])) == 1 and days[24] != days[0]


def test_no_block_of_the_feeders_days_is_published_twice_so_two_versions_show_no_absent_farm():
    demand_kw = steady_kw()
    demand_kw[0] *= 10
    coop = Coop(demand_kw=demand_kw)
    first = np.frombuffer(coop.run().policy.extension.feeder_days, np.uint8)
    coop.now += DAY - 4
    second = np.frombuffer(coop.run(left_out=[0]).policy.extension.feeder_days, np.uint8)
    assert np.flatnonzero(first != second).tolist() == [
        *range(START % WEEK // BLOCK, (START % WEEK + DAY) // BLOCK)
    ]


def blocks_that_change(coop, first, **run):
    second = np.frombuffer(coop.run(**run).policy.extension.feeder_days, np.uint8)
    return set(np.flatnonzero((first != second) & (first > 0)).tolist())


@pytest.mark.parametrize("hour", [9, 10, 23])
@pytest.mark.parametrize("has_state", [True, False])
def test_the_hours_before_a_days_first_version_are_not_published_again(hour, has_state):
    demand_kw = steady_kw()
    demand_kw[0] *= 10
    coop = Coop(demand_kw=demand_kw)
    coop.now += 4 * hour
    first = np.frombuffer(coop.run().policy.extension.feeder_days, np.uint8)
    coop.now, coop.state = START + DAY - 4, coop.state * has_state
    later = range(START + 4 * hour, START + DAY) if has_state else ()
    assert blocks_that_change(coop, first, left_out=[0]) == {
        at % WEEK // BLOCK for at in later if not at % BLOCK
    }
    assert all(coop.policy.extension.feeder_days)


def test_going_back_to_a_version_with_no_forecaster_does_not_publish_the_week_again():
    demand_kw = steady_kw()
    demand_kw[0] *= 10
    coop = Coop(demand_kw=demand_kw)
    first = np.frombuffer(coop.run().policy.extension.feeder_days, np.uint8)
    coop.policy = STARTING_POLICY
    assert first.all() and not blocks_that_change(coop, first, left_out=[0])


def test_a_co_op_whose_farms_are_all_new_shares_their_shape_after_a_day():
    demand_kw = daily_shape_kw()
    demand_kw[:, :WEEK] = np.nan
    coop, empty = Coop(demand_kw=demand_kw), local.StandaloneFarm.of(SITE).history.week_before(START + DAY)
    assert not coop.run().published  # No farm has a reading.
    coop.now += DAY // 2 - 4
    morning_kw = week_to_plan_on(SITE, empty, START + DAY, coop.run().policy)[0]
    assert morning_kw / SITE.share_kw == pytest.approx(0.15, abs=0.03)  # It stands for the unread hours too.
    coop.now += DAY // 2 - 4
    parts = week_to_plan_on(SITE, empty, START + DAY, coop.run().policy)[0] / SITE.share_kw
    assert parts[:, 8:36] == pytest.approx(0.15, abs=0.03) and parts[:, 56:90] == pytest.approx(
        0.45, abs=0.05
    )


def test_a_frozen_policy_has_no_forecaster():
    assert Coop(rule="frozen").run(hours=2).policy.tail == b""


@pytest.mark.parametrize("earlier", [with_weights(pack([0.25] * 5)), STARTING_POLICY])
def test_going_back_restores_the_shared_weights(earlier):
    proposal = CheckedMerge(FEEDER).propose(
        b"", with_weights(FIRST), Coop().outlook, {"00": asking(4)}, earlier
    )
    assert proposal.candidates[0].learned == earlier.learned


def test_the_last_release_reads_a_policy_and_writes_the_same_bytes():
    """Its farms hash a candidate for the secure sum, so a field that they dropped would shut them out."""
    last = msgspec.defstruct("Policy", [("parameters", bytes), ("allowance", bytes), ("format_1", bytes)])
    policy = Coop().run().policy
    read = msgspec.msgpack.decode(encode(policy)[1:], type=last)
    assert policy.extension.weights and policy.extension.feeder_days and len(read.parameters) == 4 * 6
    assert b"\2" + msgspec.msgpack.encode(read) == encode(policy)


@pytest.mark.parametrize("weights", [pack([np.nan] * 5), pack([2] * 5), pack([0.5] * 6), b"\0" * 21])
def test_an_extension_that_is_out_of_range_or_unreadable_is_not_planned_with(weights):
    assert with_weights(weights).extension == Policy(b"", b"", b"\0" + weights).extension == Extension()


def test_a_holiday_runs_from_midnight_to_midnight_by_the_local_clock():
    day = day_of(date(2027, 6, 7))
    on = np.flatnonzero(on_holiday((day,), "Europe/Berlin", (day - 1) * DAY + 5, 3 * DAY)) + 5 - DAY
    assert on.tolist() == list(range(-8, DAY - 8))
