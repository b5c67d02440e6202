"""A farm that is listed in mid-round may connect for the live sum, and joins the rounds with the next."""

from msgspec.structs import replace

from lowmere.core.protocol.messages import NewRoundInputs
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.settings import outlook_at
from tests.protocol.world import FIRST, SETTINGS, TARIFF, World

NEW = "farm-00"


def after_a_round_without_it() -> World:
    world = World()
    whole, feeder = world.terms, world.terms.feeder
    world.terms = RoundConfig.of(SETTINGS, replace(feeder, sites=feeder.sites[1:]))
    world.take_over()
    assert world.play(1).version and all(isinstance(each, NewRoundInputs) for each in world.heard[NEW])
    world.heard[NEW].clear()
    world.terms = whole
    return world


def test_a_new_farm_hears_a_lower_cap_and_nothing_of_the_round_that_lacks_it():
    world, lower = after_a_round_without_it(), outlook_at(FIRST, 300.0, TARIFF, ())
    world.owner.revise(world.terms.feeder, lower)
    world.deliver()
    assert world.heard[NEW] == [NewRoundInputs(lower, 1)]


def test_a_new_farm_takes_part_in_the_next_round_on_the_same_connection():
    evidence = after_a_round_without_it().play(2)
    assert NEW in evidence.counted and NEW in evidence.checked


def test_a_new_farm_that_has_left_again_is_not_taken_into_the_round():
    world = after_a_round_without_it()
    world.owner.participants.left(world.now, NEW)
    assert world.play(2).version and not world.heard[NEW]
