"""The hourly sums less the live sum must not show the load of a farm that the live sum lacked (P5)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.core.grid.site import DAY
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.summed import BLOCK, LAYOUT, own_load
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.messages import Absence
from lowmere.core.secagg.live.values import CARRY_TICKS, TICK_S, PlainSum, Quantity, Ranges
from lowmere.core.secagg.noise import noise_for
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.open_bugs import still_open
from tests.protocol.world import FIRST, World

ONE = "farm-03"
TICKS = 90  # in an interval
A_TOTAL = still_open("accurate totals show a farm that stands out")


def explained(true_kw, *seen_kw):
    """The part of the farm's variance from day to day that the best mix of what was seen accounts for."""
    true_kw, *seen_kw = ((kw - kw.mean(0)).ravel() for kw in map(np.array, (true_kw, *seen_kw)))
    fitted_kw = np.transpose(seen_kw) @ np.linalg.lstsq(np.transpose(seen_kw), true_kw)[0]
    return 1 - np.var(true_kw - fitted_kw) / np.var(true_kw)


def attack(absences, away=slice(0, DAY)):
    """The largest of 30 farms is `away` on each of 14 days. No sum has noise, and no battery runs.

    `absences` are what it has saved of one such day, which starts at FIRST.
    """
    fleet = with_connections(generate(30, days=21, seed=0))
    demand_kw, solar_kw = np.nan_to_num(fleet.demand_kw), np.nan_to_num(fleet.solar_kw)
    load_kw, target = demand_kw - solar_kw, int(demand_kw.mean(1).argmax())
    true_kw, means_kw, days_kw = [], [], []
    for end in range(WEEK + DAY, load_kw.shape[1] + 1, DAY):
        now, summed_kw, live_kw = fleet.first_interval + end, 0, 0
        for row, site_id in enumerate(fleet.site_ids):
            history = MeterHistory.of(site := fleet.site(site_id))
            history.record(fleet.first_interval, demand_kw[row, :end], solar_kw[row, :end])
            week, hidden = history.week_before(now), np.add(absences, now - DAY - FIRST).tolist()
            summed_kw += own_load(site, week, now, hidden * (row == target)).idle_kw
            counted_kw = week.demand_kw - week.solar_kw
            counted_kw[-1, away] *= row != target
            live_kw += counted_kw
        summed = LAYOUT.unpack(summed_kw)
        true_kw.append(load_kw[target, end - DAY : end])
        means_kw.append(7 * np.roll(summed["load_kw"], -now) - live_kw.sum(0))
        days_kw.append((summed["days_kw"][-1] - live_kw[-1].reshape(-1, BLOCK).max(1)).repeat(BLOCK))
    return explained(*(np.array(kw)[:, away] for kw in (true_kw, means_kw, days_kw)))


def live_sums(world, ticks, away, quantity=Quantity.DRAW, new_owner_at=(), record=None):
    """Sum at these ticks from FIRST, with ONE silent in those `away`, and tell farms what the owner would."""
    site_ids, record, zeros = tuple(world.sites), record or Absences(), np.zeros(len(world.sites), np.int64)
    live = PlainSum(Ranges(quantity, zeros, zeros + 50), 0.0, np.random.default_rng(0))
    for tick in ticks:
        world.round = 2 + tick // (4 * TICKS)
        record = decode(encode(record), Absences) if tick in new_owner_at else record
        kw = np.array([np.nan if site_id == ONE and tick in away else 20.0 for site_id in site_ids])
        for site_id, absence in record.note(site_ids, live.tick(tick, 900.0 * FIRST + TICK_S * tick, kw)):
            world.tell(site_id, absence)
            record.acknowledge(site_id, absence.end_s)
    return record


def test_a_farm_that_was_away_can_not_be_read_from_later_sums():
    assert attack([(FIRST, FIRST + DAY)]) < 0.25 and attack([]) > 0.9


@pytest.mark.parametrize("new_owner_at", [(), (74 * TICKS,), (75 * TICKS,)])
def test_a_farm_that_was_away_between_two_rounds_can_not_be_read_from_later_sums(
    new_owner_at,
):
    world, away = World(), range(73 * TICKS - CARRY_TICKS, 75 * TICKS)
    record = live_sums(world, range(72 * TICKS, 76 * TICKS), away, new_owner_at=new_owner_at)
    assert world.disks[ONE].absences == ((FIRST + 73, FIRST + 75),) and not world.disks["farm-04"].absences
    assert attack(world.disks[ONE].absences, away=slice(73, 75)) < 0.25
    assert not record.ended and not record.lacked_since_s


@pytest.mark.parametrize("is_summed", [True, False])
def test_a_farm_hides_the_hours_that_were_summed_without_it_even_after_a_reboot(is_summed):
    world, away = World(), range(TICKS - CARRY_TICKS, 8 * TICKS)
    world.play(1)
    live_sums(world, [tick for tick in range(8 * TICKS + 1) if is_summed or tick not in away], away)
    world.farms[ONE] = world.boot(ONE)
    world.owner.joined(world.now, world.identities[ONE].card)
    assert ONE in world.play(4).checked
    assert world.disks[ONE].absences == ((FIRST + 1, FIRST + 8),) * is_summed
    assert not world.disks["farm-04"].absences


def test_a_farm_that_joins_a_running_feeder_hides_its_load_since_the_first_live_sum():
    world = World()
    site = world.sites.pop(ONE)
    record = live_sums(world, range(8 * TICKS), ())
    record.follow_roster(900.0 * FIRST, [*world.sites])
    world.sites[ONE] = site
    record.follow_roster(900.0 * (FIRST + 8), [*world.sites])
    live_sums(world, [8 * TICKS], (), record=record)
    assert ONE in world.play(4).checked
    assert world.disks[ONE].absences == ((FIRST, FIRST + 8),)
    assert not world.disks["farm-04"].absences


@pytest.mark.parametrize("quantity", Quantity)
def test_a_farm_that_misses_a_round_hides_nothing_that_was_seen_live(quantity):
    """The hidden part would be a peak less its load. Meters see a farm even while it is cut off."""
    world = World()
    world.play(1)
    world.owner.participants.left(world.now, ONE)
    world.play(2)
    world.owner.joined(world.now, world.identities[ONE].card)
    live_sums(world, range(8 * TICKS), range(TICKS, 7 * TICKS * (quantity == Quantity.BATTERY)), quantity)
    assert ONE in world.play(3).checked and not world.disks[ONE].absences


def test_a_farm_that_is_checked_before_it_is_counted_again_hides_its_absence_so_far():
    world = World()
    record = live_sums(world, range(8 * TICKS), range(TICKS - CARRY_TICKS, 8 * TICKS))
    for interval in 4, 8, 500:
        for site_id, absence in record.so_far(900.0 * (FIRST + interval), world.sites):
            world.tell(site_id, absence)
        assert world.disks[ONE].absences == ((FIRST + 1, FIRST + min(interval, 8)),)


def test_a_farm_that_has_lost_its_disk_is_told_of_the_last_weeks_absences_again():
    world, away = World(), [*range(10, 40), *range(60, 100)]
    record = decode(encode(live_sums(world, range(110), away)), Absences)
    hidden = world.disks[ONE].absences
    assert len(hidden) == 2 and not record.ended
    for kept in (), hidden[:1], hidden:
        world.disks[ONE] = replace(world.disks[ONE], absences=kept)
        world.farms[ONE] = world.boot(ONE)
        for site_id, absence in record.earlier(ONE):
            world.tell(site_id, absence)
        assert world.disks[ONE].absences == hidden
    assert not live_sums(world, [9 * DAY * TICKS], (), record=record).earlier(ONE)


def test_a_farm_hides_an_absence_that_it_could_not_save_when_it_was_told():
    world = World()
    world.farms[ONE].received(world.moment, Absence(900.0 * (FIRST - 2), 900.0 * (FIRST - 1)))
    assert not world.disks[ONE].absences and ONE in world.play(1).checked
    assert world.disks[ONE].absences == ((FIRST - 2, FIRST - 1),)


@pytest.mark.parametrize(("later", "is_kept"), [(1, True), (9 * DAY, False)])
def test_an_absence_is_dropped_by_the_owners_clock_and_not_by_a_farms_fast_one(later, is_kept):
    world = World()
    world.tell(ONE, Absence(900.0 * (FIRST - 2), 900.0 * (FIRST - 1)))
    world.round += 10 * 24
    world.tell(ONE, Absence(900.0 * FIRST, 900.0 * (FIRST + later)))
    assert ((FIRST - 2, FIRST - 1) in world.disks[ONE].absences) == is_kept


def test_an_absence_ends_when_the_sums_do():
    """Replicas may die one by one. Their farms must not then count at their peaks for the whole outage."""
    world = World()
    live_sums(world, [*range(2 * TICKS), DAY * TICKS], range(TICKS - CARRY_TICKS, 2 * TICKS))
    assert world.disks[ONE].absences == ((FIRST + 1, FIRST + 2),)


def test_the_part_of_an_interval_in_which_a_farm_was_counted_is_not_hidden():
    world = World()
    site, week = world.sites[ONE], world.farms[ONE].battery.history.week_before(FIRST)
    values = own_load(site, week, FIRST, [(FIRST - 1, FIRST - 0.75)]).idle_kw
    counted_kw = week.demand_kw[:-1, -1].sum() + 0.75 * week.demand_kw[-1, -1]
    assert 7 * LAYOUT.unpack(values)["load_kw"][-1] - counted_kw == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize(
    ("times", "guard"),
    [
        (1, "connection"),
        (1, "declared"),
        (1, None),
        (10, "connection"),
        pytest.param(10, "declared", marks=A_TOTAL),
        pytest.param(10, None, marks=A_TOTAL),
    ],
)
def test_the_live_sum_does_not_show_a_farm_that_is_so_many_times_the_others(times, guard):
    """With no `guard`, each range is just as wide as the farm's load, so that rounding hides least."""
    fleet = generate(24, days=14, seed=0)
    load_kw = np.nan_to_num(fleet.demand_kw - fleet.solar_kw)
    load_kw[target := np.argsort(load_kw.mean(1))[12]] *= times
    sites = list(with_connections(fleet).feeders[0].sites)
    sites[target] = replace(sites[target], import_kw=times * sites[target].import_kw)
    feeder = replace(
        fleet.feeders[0], sites=tuple(sites), cap_kw=float(load_kw.sum(0).max()), guard=guard or "connection"
    )
    bounds = live_limits(feeder, b"").bounds
    assert (load_kw.max(1) <= bounds.import_kw).all()
    ends_kw = (bounds.floor_kw, bounds.import_kw) if guard else (load_kw.min(1), load_kw.max(1))
    ranges = Ranges.of_draws(*ends_kw)
    live = PlainSum(ranges, noise_for(feeder.cap_kw), np.random.default_rng(0))
    seen_kw = [live.tick(tick, 0.0, kw.copy()).total_kw for tick, kw in enumerate(load_kw.T)]
    assert explained(load_kw[target].reshape(-1, DAY), np.reshape(seen_kw, (-1, DAY))) < 0.5


@A_TOTAL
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
            summed_kw += own_load(site, history.week_before(now), now, ()).idle_kw
        noise_kw = rng.normal(0, noise_for(fleet.feeders[0].cap_kw), (24, DAY)).mean(0)
        others_kw = np.roll(LAYOUT.unpack(summed_kw)["load_kw"], -now) + noise_kw
        metered_kw = load_kw[:, end - WEEK : end].sum(0).reshape(-1, DAY).mean(0)
        pairs += zip(load_kw[target, end - DAY : end], metered_kw - others_kw, strict=True)
    assert np.corrcoef(np.transpose(pairs))[0, 1] ** 2 < 0.25
