"""What an owner tells a farm that connects: the share that it may have, and which outcomes knew of it."""

from dataclasses import replace as replace_field
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.core.protocol.farm.state import Saved, SiteReading
from lowmere.core.protocol.messages import SiteConfig, from_farm, to_farm
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.store.credentials import Enrolment, Register
from lowmere.store.recovery_marker import RecoveryMarker
from tests import one_farm
from tests.enrolment.granted import granted_kw, roomy_world
from tests.open_bugs import still_open
from tests.protocol.world import FIRST, SETTINGS, World

ONE = "farm-03"
LOSS = RecoveryMarker(first_round=2, no_rises_until_s=SETTINGS.start_of(170))


def connect(
    world: World,
    *,
    loss: RecoveryMarker | None = None,
    began: RoundConfig | None = None,
    refitted_s: float = 0.0,
) -> None:
    """The farm's greeting, and then the outcome. `began`: what this owner began the round with, if it did."""

    def write(framed: bytes) -> None:
        world.tell(ONE, to_farm(framed[4 if framed[1] == 126 else 2 :]))  # after the frame's header

    connection = SimpleNamespace(site_id=ONE, write=write)
    roster_sync = RosterSync(None, "feeder", {})
    roster_sync.register = Register(world.terms.feeder, {ONE: Enrolment(refitted_s=refitted_s)}, (1, 1))
    roster_sync.round = world.round
    roster_sync.begin(loss)
    if began:
        roster_sync.note_roster(world.round, began.feeder)
    hello = world.farms[ONE].trust.hello(world.moment, None, ())
    roster_sync.greet(connection, from_farm(encode(hello)))
    world.owner.joined(world.now, world.identities[ONE].card)
    world.deliver()


def restart(world: World, disk: Saved | None = None) -> None:
    world.disks[ONE] = disk or world.disks[ONE]
    world.farms[ONE] = world.boot(ONE)


def charges(world: World) -> bool:
    interval = FIRST + 4 * (world.round - 1)
    return granted_kw(world.farms[ONE], world.moment, interval, SiteReading(20, 0, 0)) > 0


def relist(world: World, site: Site) -> RoundConfig:
    """Change the roster and farm.toml alike. Returns the terms from before."""
    world.sites[ONE], before = site, world.terms
    world.terms = RoundConfig.of(SETTINGS, replace(before.feeder, sites=tuple(world.sites.values())))
    return before


@pytest.mark.parametrize("has_lost_its_disk", [False, True])
@pytest.mark.parametrize("is_new_owner", [False, True])
def test_a_battery_that_was_enlarged_while_its_farm_was_stopped_waits_for_an_outcome(
    has_lost_its_disk, is_new_owner
):
    world = roomy_world()
    world.play(1)
    stopped = Saved() if has_lost_its_disk else world.disks[ONE]
    world.network = lambda site_id, message: [] if site_id == ONE else [message]
    world.play(2)
    before = relist(world, replace(world.sites[ONE], battery=Battery(200, 100, 0.95, 0.03)))
    world.network = lambda site_id, message: [message]
    restart(world, stopped)
    connect(world, began=None if is_new_owner else before)
    assert world.farms[ONE].heard_round == 2 and not charges(world)
    world.play(3)
    assert charges(world)


@pytest.mark.parametrize("is_new_owner", [False, True])
def test_so_does_one_that_was_taken_off_the_roster_and_put_back_meanwhile(is_new_owner):
    world = roomy_world()
    world.play(1)
    stopped, site = world.disks[ONE], world.sites[ONE]
    relist(world, replace(site, battery=Battery(0, 0, 0.95, 0.03)))
    world.network = lambda site_id, message: [] if site_id == ONE else [message]
    world.play(2)
    before = relist(world, site)
    world.network = lambda site_id, message: [message]
    restart(world, stopped)
    connect(world, began=None if is_new_owner else before, refitted_s=5.0)
    assert world.farms[ONE].heard_round == 2 and not charges(world)
    world.play(3)
    connect(world, refitted_s=5.0)  # It is news only once.
    assert charges(world)


def test_a_farm_that_joined_since_the_last_round_takes_no_limits_from_a_new_owner():
    world = roomy_world()
    relist(world, replace(world.sites[ONE], installed=False))
    world.take_over()
    world.play(1)
    world.play(2)
    relist(world, replace(world.sites[ONE], installed=True))
    world.take_over()
    restart(world, Saved())
    connect(world)
    assert world.farms[ONE].heard_round == 2 and not charges(world)
    world.play(3)
    assert charges(world)


def disk_of_another(world: World, site_id: str, has_key: bool) -> Saved:
    """The disk of a farm that has given a draw, as it would be had it been this one under another join."""
    world.tell("farm-04", SiteConfig(world.sites["farm-04"], 0, 1))
    disk, site = world.disks["farm-04"], replace(world.sites[ONE], site_id=site_id, share_kw=60)
    assert disk.drawn_as
    return replace(disk, site=site, drawn_as=site, invitation_key=disk.invitation_key * has_key)


@pytest.mark.parametrize("has_key", [True, False], ids=["this release", "0.3.0"])
def test_nor_does_one_that_has_joined_again_with_its_old_data(has_key):
    world = roomy_world()
    relist(world, replace(world.sites[ONE], installed=False))
    world.take_over()
    world.play(1)
    world.play(2)
    relist(world, replace(world.sites[ONE], installed=True))
    world.take_over()
    restart(world, disk_of_another(world, ONE, has_key))
    connect(world)
    assert world.farms[ONE].heard_round == 2 and not charges(world)
    world.play(3)
    assert charges(world)
    restart(world)
    connect(world)
    assert charges(world)


@pytest.mark.parametrize("has_key", [True, False], ids=["this release", "0.3.0"])
def test_a_farm_that_has_joined_under_another_name_takes_its_new_listing(has_key):
    world = roomy_world()
    world.play(1)
    restart(world, disk_of_another(world, "old-name", has_key))
    assert world.farms[ONE].site == replace(world.sites[ONE], share_kw=0)
    connect(world)
    assert world.farms[ONE].site == world.sites[ONE]


@pytest.mark.parametrize("has_key", [True, False], ids=["this release", "0.3.0"])
def test_a_farm_that_has_moved_keeps_nothing_of_its_old_feeder_but_what_it_has_answered(has_key):
    world = roomy_world()
    world.play(1)
    disk, identity = disk_of_another(world, ONE, has_key), world.identities[ONE]
    disk = replace(disk, bids={1: object()}, revised=disk.outlook)
    moved = replace_field(identity, card=replace(identity.card, feeder_id="south"))
    saved = FarmMachine(world.sites[ONE], moved, disk).trust.saved
    assert not any((saved.outcome, saved.outlook, saved.revised, saved.bids, saved.site.share_kw))
    assert saved.check_answer == disk.check_answer != Saved().check_answer


def test_a_disk_that_names_no_join_keeps_its_outcome_and_gets_its_share_from_the_owner():
    world = roomy_world()
    world.play(1)
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], share_kw=20), 0, 1))
    restart(world, replace(world.disks[ONE], invitation_key=b""))
    assert (world.farms[ONE].site.share_kw, world.farms[ONE].heard_round) == (0, 1)
    connect(world)
    assert world.farms[ONE].site == world.sites[ONE]


def test_a_disk_keeps_its_share_only_if_it_was_saved_since_the_last_join():
    world = roomy_world()
    world.play(1)
    site = replace(world.sites[ONE], share_kw=10)
    identity = world.identities[ONE]
    assert FarmMachine(site, identity, Saved(site=site)).site.share_kw == 10  # as the join left it
    assert FarmMachine(site, identity, world.disks[ONE]).site.share_kw == 50  # saved since that join
    assert FarmMachine(site, identity, replace(world.disks[ONE], invitation_key=b"")).site.share_kw == 0


def test_nor_more_than_it_joined_with_if_nothing_says_which_join_its_disk_is_from():
    world = roomy_world()
    world.play(1)
    identity, disk = world.identities[ONE], replace(world.disks[ONE], invitation_key=b"", outcome=None)
    assert disk.site.share_kw == 50
    assert FarmMachine(replace(world.sites[ONE], share_kw=10), identity, disk).site.share_kw == 10


def test_a_share_that_was_raised_under_an_earlier_release_comes_back_from_the_owner():
    world = roomy_world()
    world.play(1)
    listed, disk = world.sites[ONE], replace(world.disks[ONE], invitation_key=b"")
    world.farms[ONE] = FarmMachine(replace(listed, share_kw=10), world.identities[ONE], disk)
    connect(world)
    assert world.farms[ONE].site == listed


def test_a_connection_that_is_raised_with_a_new_computer_waits_for_an_outcome():
    world = roomy_world()
    world.play(1)
    drawn_as = replace(world.sites[ONE], import_kw=60)  # by the old computer's farm.toml
    restart(world, replace(world.disks[ONE], drawn_as=drawn_as, invitation_key=b"earlier"))
    connect(world, began=world.terms)
    assert not charges(world)
    world.play(2)
    assert charges(world)


def test_a_farm_that_may_not_charge_under_an_outcome_still_gives_the_discharge_that_it_requires():
    world = roomy_world()
    world.play(1)
    restart(world, Saved())
    connect(world)
    trust = world.farms[ONE].trust
    assert not charges(world)
    limit = replace(trust.outcome.limit, required_discharge=pack(np.ones(DAY)))
    trust.outcome = replace(trust.outcome, limit=limit)
    given = one_farm.dispatch(world.farms[ONE], world.moment, FIRST + 1, SiteReading(20, 0, 50))
    assert given.battery_kw == pytest.approx(-20, abs=0.1)


def test_a_farm_with_an_empty_disk_charges_under_an_outcome_that_knew_its_battery():
    world = roomy_world()
    world.play(1)
    world.play(2)
    restart(world, Saved())
    connect(world, began=world.terms)
    assert charges(world)


@pytest.mark.parametrize("share_kw", [20, 50])
def test_a_revoked_replica_costs_a_farm_no_share_after_changes_were_lost(share_kw):
    world = roomy_world()
    world.play(1)
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], share_kw=share_kw), 0, 1))
    connect(world, loss=LOSS)
    for _ in range(2):  # Two replicas are replaced before it is greeted again.
        world.farms[ONE].trust.forget_unsigned(world.moment)
        restart(world, world.farms[ONE].trust.saved)
        assert world.farms[ONE].site.share_kw == 0
    connect(world, loss=LOSS)
    assert world.farms[ONE].site.share_kw == share_kw


def test_nor_does_one_that_takes_its_outcome_before_it_has_heard_of_the_loss():
    world = roomy_world()
    world.play(1)
    trust = world.farms[ONE].trust
    trust.forget_unsigned(world.moment)
    trust._discard("an outcome that the revoked replica signed")
    assert trust.rebooted
    connect(world, loss=LOSS)
    assert trust.site.share_kw == 50


@pytest.mark.parametrize("is_empty", [True, False])
def test_a_share_that_was_given_away_does_not_come_back_when_the_store_and_the_farm_both_forget(is_empty):
    world = roomy_world()
    world.play(1)
    disk = Saved() if is_empty else world.disks[ONE]
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], share_kw=20), 0, 1))  # The restored roster has 50.
    restart(world, disk)
    connect(world, loss=LOSS)
    assert world.farms[ONE].site.share_kw <= 20


def test_nor_from_a_disk_that_was_written_after_an_earlier_loss():
    world = roomy_world()
    world.take_over(LOSS.first_round, LOSS.end)
    world.play(2)
    connect(world, loss=LOSS)
    restart(world)
    connect(world, loss=RecoveryMarker(first_round=300, no_rises_until_s=SETTINGS.start_of(468)))
    assert world.farms[ONE].site.share_kw == 0


@pytest.mark.parametrize(("hours", "share_kw"), [(167, 50), (169, 0)])
def test_nor_to_a_farm_that_was_cut_off_for_long_enough_to_lose_it_unheard(hours, share_kw):
    world = roomy_world()
    world.play(1)
    world.round += hours
    connect(world, loss=RecoveryMarker(world.round, no_rises_until_s=world.moment.now_s + 1e5))
    assert world.farms[ONE].site.share_kw == share_kw


def test_a_farm_that_restarted_before_it_heard_of_a_loss_has_no_share_until_the_week_is_over():
    world = roomy_world()
    world.play(1)
    for _ in range(2):
        restart(world)
        connect(world, loss=LOSS)
        assert world.farms[ONE].site.share_kw == 0
    connect(world)
    assert world.farms[ONE].site.share_kw == 50


@still_open("a farm that restarts before it hears of lost changes has no share for a week")
def test_a_farm_keeps_its_share_through_a_power_cut_that_ends_in_a_recovery():
    world = roomy_world()
    world.play(1)
    restart(world)
    connect(world, loss=LOSS)
    assert world.farms[ONE].site.share_kw == 50


def test_a_farm_that_only_restarts_keeps_its_share_once_it_has_heard_of_the_loss():
    world = roomy_world()
    world.play(1)
    connect(world, loss=LOSS)
    restart(world)
    connect(world, loss=replace(LOSS, first_round=5))  # as after a restore that lost nothing
    assert world.farms[ONE].site.share_kw == 50


def test_a_farm_that_is_given_no_share_guesses_no_less_for_the_hours_that_it_has_not_metered():
    world = roomy_world()
    site = replace(world.sites[ONE], share_kw=80)
    farm = FarmMachine(site, world.identities[ONE], Saved(site=replace(site, share_kw=0)))
    assert farm.battery.history.week_before(FIRST).demand_kw.min() == 80


@pytest.mark.parametrize("loss", [LOSS, None])
@pytest.mark.parametrize("joined_with_kw", [0, 30])
def test_a_farm_guesses_by_the_rosters_share_whatever_it_joined_with(joined_with_kw, loss):
    world = roomy_world()
    site = replace(world.sites[ONE], battery=Battery(20, 10, 0.95, 0.03))  # too small to set the guess
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, sites=(site,)))
    joined_as = replace(site, share_kw=joined_with_kw)
    world.farms[ONE] = FarmMachine(joined_as, world.identities[ONE], Saved(site=joined_as))
    connect(world, loss=loss)
    for farm in world.farms[ONE], FarmMachine(joined_as, world.identities[ONE], world.disks[ONE]):
        assert farm.site.share_kw == (0 if loss else 50)
        assert farm.battery.history.week_before(FIRST).demand_kw.min() == 50


def test_a_share_that_a_revoked_replica_alone_named_is_not_guessed_by():
    world = roomy_world()
    world.tell(ONE, SiteConfig(world.sites[ONE], 0, 1, roster_share_kw=1e4))
    trust = world.farms[ONE].trust
    trust.forget_unsigned(world.moment)
    farm = FarmMachine(world.sites[ONE], world.identities[ONE], trust.saved)
    assert farm.battery.history.week_before(FIRST).demand_kw.min() == 50


def test_a_farm_with_an_empty_disk_goes_by_no_share_that_it_gave_away():
    world = roomy_world()
    world.play(1)
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], share_kw=20), 0, 1))
    restart(world, Saved())
    assert world.farms[ONE].site.share_kw <= 20
    connect(world)
    assert world.farms[ONE].site.share_kw == 50  # as this roster has it


def test_a_disk_with_an_outcome_but_no_listing_gets_its_share_from_the_owner():
    world = roomy_world()
    world.play(1)
    restart(world, replace(world.disks[ONE], site=None))  # as release 0.3.0 could leave it
    assert (world.farms[ONE].site.share_kw, world.farms[ONE].heard_round) == (0, 1)
    connect(world)
    assert world.farms[ONE].site.share_kw == 50


def test_a_farm_on_an_old_disk_runs_no_version_and_takes_its_share_from_the_first_owner_to_answer():
    """The stated limit: a disk with no witness. Until then it discharges by the share on that disk."""
    world = roomy_world()
    world.play(1)
    disk = world.disks[ONE]
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], share_kw=20), 0, 1))
    restart(world, disk)
    farm = world.farms[ONE]
    active = farm.limits.active_limits(world.moment)
    assert active.fallback and active.limit is None and farm.site.share_kw == 50
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], share_kw=20), 0, 1))
    assert farm.site.share_kw == 20
