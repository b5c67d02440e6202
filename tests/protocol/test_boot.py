"""A farm can't tell an old disk from its own, so after a boot it runs nothing until it hears an outcome."""

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.farm.machine import Saved, SiteReading
from lowmere.core.protocol.messages import Ack, NewRoundInputs, Open, SignedOutcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.policy import STARTING_POLICY
from tests import one_farm
from tests.protocol.world import FIRST, SETTINGS, World

ONE = "farm-03"
EMPTY = SiteReading(demand_kw=20, solar_kw=0, stored_kwh=0)


def test_a_farm_with_an_old_disk_runs_no_version_and_does_not_charge_until_it_hears_an_outcome():
    world = World(import_kw=100, export_kw=0)
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, cap_kw=3000, firm_cap_kw=1500))
    world.take_over()
    world.play(1)
    old = world.disks[ONE]
    world.play(2)
    world.disks[ONE] = old
    farm = world.farms[ONE] = world.boot(ONE)
    assert one_farm.dispatch(farm, world.moment, FIRST + 4, EMPTY) == (0.0, None, True, 0.0, 0.0)
    assert farm.limits.active_limits(world.moment)[:2] == (STARTING_POLICY, None)
    world.tell(ONE, world.head.outcome)
    battery_kw, version, fallback, *_ = one_farm.dispatch(farm, world.moment, FIRST + 4, EMPTY)
    assert battery_kw > 0 and (version, fallback) == (2, False)


def test_a_rebooted_farm_hears_the_prices_before_the_outcome_that_lets_it_run():
    world = World()
    world.play(1)
    world.farms[ONE] = world.boot(ONE)
    world.heard[ONE].clear()
    world.owner.joined(world.now, world.owner.participants.present[ONE])
    world.deliver()
    prices, outcome, opened = world.heard[ONE]
    assert [type(prices), type(outcome), type(opened)] == [NewRoundInputs, SignedOutcome, Open]
    assert prices.outlook == opened.outlook


def test_a_farm_with_no_version_still_discharges_to_keep_within_its_share():
    world = World()
    world.play(1)
    dispatch = one_farm.dispatch(world.boot(ONE), world.moment, FIRST, SiteReading(70, 0, 50))
    assert dispatch.version is None and dispatch.battery_kw <= -20


def test_a_farm_with_an_old_disk_takes_no_outcome_from_a_store_that_is_rounds_behind():
    world, disks, heads = World(), {}, {}
    for round in range(1, 7):
        world.play(round)
        disks[round], heads[round] = world.disks[ONE], world.head.outcome
    world.disks[ONE] = disks[1]
    farm = world.farms[ONE] = world.boot(ONE)
    for round in (1, 3):
        assert world.tell(ONE, heads[round]) is None
        assert (farm.limits.running_version(world.moment), world.disks[ONE]) == (None, disks[1])
    assert world.tell(ONE, heads[6]) == Ack(6, 6)


def test_a_long_power_cut_at_every_farm_costs_no_round_after_it():
    world = World()
    world.play(1)
    world.round = 9
    world.farms = {site_id: world.boot(site_id) for site_id in world.sites}
    world.take_over()
    assert len(world.play(9).checked) == len(world.sites)
    assert {farm.limits.running_version(world.moment) for farm in world.farms.values()} == {9}


@pytest.mark.parametrize("victims", [1, 12])
def test_a_farm_that_lost_its_disk_takes_no_older_version_from_a_restored_store(victims):
    world = World()
    world.play(1)
    backup = world.head, list(world.entries), list(world.evidence)
    world.play(2)
    world.head, world.entries, world.evidence = backup
    for site_id in world.sites:  # The others are switched off, so nobody can hand version 2 back.
        world.disks[site_id] = Saved()
        world.farms[site_id] = world.boot(site_id)
    everyone, world.identities = world.identities, dict(list(world.identities.items())[:victims])
    world.take_over(first_round=3, gap_end=3)
    world.deliver()
    assert {disk.outcome for disk in world.disks.values()} == {None}
    world.owner.set_overrides(Overrides(paused=True))
    assert world.play(3).version is None
    assert {disk.outcome for disk in world.disks.values()} == {None}
    world.identities = everyone
    world.take_over(first_round=3, gap_end=3)
    assert len(world.play(4).checked) == len(world.sites)
    assert {farm.limits.running_version(world.moment) for farm in world.farms.values()} == {4}


def test_a_farm_that_has_followed_a_restored_store_still_does_after_a_reboot():
    world, site_id = World(), "farm-00"
    world.play(1)
    world.take_over(first_round=2, gap_end=2)
    world.owner.set_overrides(Overrides(paused=True))
    assert world.play(2).version is None
    world.farms[site_id] = world.boot(site_id)
    assert world.play(3).version is None
    assert world.farms[site_id].heard_round == 3
