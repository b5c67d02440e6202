"""The hourly sums less the live sum must not show the load of a farm that the live sum lacked (P5)."""

import numpy as np
import pytest

from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.core.grid.site import DAY
from lowmere.core.limits.summed import BLOCK, LAYOUT, farms_values
from lowmere.core.secagg.live.values import PlainSum, Ranges
from lowmere.core.secagg.noise import noise_for
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.open_bugs import still_open
from tests.protocol.world import FIRST, World

ONE = "farm-03"


def explained(true_kw, *seen_kw):
    """The part of the farm's variance from day to day that the best mix of what was seen accounts for."""
    true_kw, *seen_kw = ((kw - kw.mean(0)).ravel() for kw in map(np.array, (true_kw, *seen_kw)))
    fitted_kw = np.transpose(seen_kw) @ np.linalg.lstsq(np.transpose(seen_kw), true_kw)[0]
    return 1 - np.var(true_kw - fitted_kw) / np.var(true_kw)


def attack(knows_of_its_absence, away=slice(0, DAY)):
    """The largest of 30 farms is `away` on each of 14 days. No sum has noise, and no battery runs."""
    fleet = with_connections(generate(30, days=21, seed=0))
    demand_kw, solar_kw = np.nan_to_num(fleet.demand_kw), np.nan_to_num(fleet.solar_kw)
    load_kw, target = demand_kw - solar_kw, int(demand_kw.mean(1).argmax())
    true_kw, means_kw, days_kw = [], [], []
    for end in range(WEEK + DAY, load_kw.shape[1] + 1, DAY):
        now, summed_kw, live_kw = fleet.first_interval + end, 0, 0
        for row, site_id in enumerate(fleet.site_ids):
            history = MeterHistory.of(site := fleet.site(site_id))
            history.record(fleet.first_interval, demand_kw[row, :end], solar_kw[row, :end])
            week, absences = history.week_before(now), [(now - DAY, now)] * (row == target)
            summed_kw += farms_values(site, week, now, None, 0.0, absences * knows_of_its_absence)
            counted_kw = week.demand_kw - week.solar_kw
            counted_kw[-1, away] *= row != target
            live_kw += counted_kw
        summed = LAYOUT.unpack(summed_kw)
        true_kw.append(load_kw[target, end - DAY : end])
        means_kw.append(7 * np.roll(summed["load_kw"], -now) - live_kw.sum(0))
        days_kw.append((summed["days_kw"][-1] - live_kw[-1].reshape(-1, BLOCK).max(1)).repeat(BLOCK))
    return explained(*(np.array(kw)[:, away] for kw in (true_kw, means_kw, days_kw)))


def test_a_farm_that_was_away_can_not_be_read_from_later_sums():
    hidden, plain = attack(True), attack(False)
    assert hidden < 0.25 and plain > 0.9


@pytest.mark.parametrize("is_round_held", [True, False])
def test_a_farm_hides_the_hours_around_a_round_that_was_held_without_it_even_after_a_reboot(is_round_held):
    world = World()
    world.play(1)
    card = world.identities[ONE].card
    if is_round_held:
        world.owner.participants.left(world.now, ONE)
        world.play(2)
        world.owner.joined(world.now, card)
    assert ONE in world.play(3).checked
    world.farms[ONE] = world.boot(ONE)
    world.owner.joined(world.now, card)
    assert ONE in world.play(4).checked
    assert world.disks[ONE].absences == ((FIRST, FIRST + 8),) * is_round_held
    assert not world.disks["farm-04"].absences


def test_a_farm_that_joins_a_running_feeder_hides_its_load_since_the_first_round():
    world = World()
    world.owner.participants.left(world.now, ONE)
    assert all(ONE not in world.play(round).checked for round in (1, 2))
    world.owner.joined(world.now, world.identities[ONE].card)
    assert ONE in world.play(3).checked and ONE in world.play(4).checked
    assert world.disks[ONE].absences == ((FIRST, FIRST + 8),)
    assert not world.disks["farm-04"].absences


@still_open("it misses no round")
def test_a_farm_that_was_away_for_half_an_hour_between_two_rounds_can_not_be_read_from_later_sums():
    world = World()
    world.play(1)
    world.owner.participants.left(world.now, ONE)
    world.owner.joined(world.now, world.identities[ONE].card)
    world.play(2)
    assert attack(bool(world.disks[ONE].absences), away=slice(73, 75)) < 0.25


@pytest.mark.parametrize("times", [1, pytest.param(10, marks=still_open("the sum is mostly that farm"))])
def test_the_live_sum_does_not_show_a_farm_that_is_so_many_times_the_others(times):
    fleet = generate(24, days=14, seed=0)
    load_kw = np.nan_to_num(fleet.demand_kw - fleet.solar_kw)
    load_kw[target := np.argsort(load_kw.mean(1))[12]] *= times
    ranges = Ranges.of_draws(load_kw.min(1), load_kw.max(1))
    live = PlainSum(ranges, noise_for(load_kw.sum(0).max()), np.random.default_rng(0))
    seen_kw = [live.tick(tick, 0.0, kw.copy()).total_kw for tick, kw in enumerate(load_kw.T)]
    assert explained(load_kw[target].reshape(-1, DAY), np.reshape(seen_kw, (-1, DAY))) < 0.5


@still_open("the meters less the hourly sums")
def test_a_farm_that_is_missing_alone_from_a_metered_feeder_can_not_be_read():
    """Meters less the live sum of batteries are the feeder's load. Each day has 24 noisy sums of the rest."""
    fleet, rng = with_connections(generate(12, days=15, meter=True)), np.random.default_rng(0)
    demand_kw, solar_kw = np.nan_to_num(fleet.demand_kw), np.nan_to_num(fleet.solar_kw)
    load_kw, target, pairs = demand_kw - solar_kw, int(demand_kw.mean(1).argmax()), []
    for end in range(WEEK + DAY, load_kw.shape[1] + 1, DAY):
        now, summed_kw = fleet.first_interval + end, 0
        for row in set(range(12)) - {target}:
            history = MeterHistory.of(site := fleet.site(fleet.site_ids[row]))
            history.record(fleet.first_interval, demand_kw[row, :end], solar_kw[row, :end])
            summed_kw += farms_values(site, history.week_before(now), now, None, 0.0, ())
        noise_kw = rng.normal(0, noise_for(fleet.feeders[0].cap_kw), (24, DAY)).mean(0)
        others_kw = np.roll(LAYOUT.unpack(summed_kw)["load_kw"], -now) + noise_kw
        metered_kw = load_kw[:, end - WEEK : end].sum(0).reshape(-1, DAY).mean(0)
        pairs += zip(load_kw[target, end - DAY : end], metered_kw - others_kw, strict=True)
    assert np.corrcoef(np.transpose(pairs))[0, 1] ** 2 < 0.25
