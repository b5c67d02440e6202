from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.protocol.messages import Receipt, Rejected, Update
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.records import Accepted, Attempted, Proposed
from tests.protocol.world import SETTINGS, World, of_type

ONE, OTHER = "farm-03", "farm-04"


def take_off_the_roster(world: World, site_id: str) -> None:
    sites = tuple(site for site in world.sites.values() if site.site_id != site_id)
    world.terms = RoundConfig.of(SETTINGS, replace(world.terms.feeder, sites=sites))


def test_a_farm_taken_off_the_roster_gets_no_receipt_and_has_no_part_in_the_check():
    world = World()
    keeper = world.run(1, until=Attempted).keepers[0][0]
    world.play()
    take_off_the_roster(world, keeper)
    evidence = world.play(2)
    assert [receipt.round for receipt in of_type(world.heard[keeper], Receipt)] == [1]
    assert {answer.reason for answer in of_type(world.heard[keeper], Rejected)} == {"unknown"}
    assert evidence.counted == evidence.checked == tuple(sorted(world.terms.site_ids))
    assert not any(keeper in group for group in of_type(world.entries, Attempted)[-1].keepers)


def test_an_update_with_a_receipt_counts_though_the_next_owner_has_another_roster():
    world = World()
    world.run(1, until=Proposed)
    take_off_the_roster(world, ONE)
    del world.identities[ONE]
    world.take_over()
    evidence = world.play()
    assert ONE in evidence.counted
    assert len(unpack(evidence.weights)) == len(evidence.counted)


def test_the_update_of_a_farm_that_has_left_does_not_seal_the_set_before_another_is_in():
    world = World()
    world.network = lambda site, m: [] if site == OTHER and isinstance(m, Update) else [m]
    world.run(1, until=Accepted)
    take_off_the_roster(world, ONE)
    del world.identities[ONE]
    world.take_over()
    assert world.owner.advance(world.now) is None
