"""P2: an update is rejected only once no later owner can take it."""

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.messages import Receipt, Rejected, Update
from lowmere.core.protocol.records import Accepted, Opened, Sealed
from tests.protocol.world import World, of_type

ONE = "farm-03"


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_an_update_after_the_deadline_is_either_rejected_or_merged(is_taken_over):
    world = World()
    world.network = lambda site, message: [] if site == ONE and isinstance(message, Update) else [message]
    world.run(1, until=Accepted)
    world.now, world.network = 10.5, lambda site, message: [message]  # The seal is due, but not yet stored.
    world.owner.received(world.now, ONE, of_type(world.said[ONE], Update)[0])
    world.deliver()
    if is_taken_over:
        world.take_over()
    is_merged, heard = ONE in world.play().counted, world.heard[ONE]
    assert is_merged == is_taken_over == bool(of_type(heard, Receipt))
    assert [each.reason for each in of_type(heard, Rejected)] == ([] if is_merged else ["late"])


def test_a_second_update_is_not_rejected_while_the_first_can_still_be_lost():
    world = World()
    world.run(1, until=Opened)
    world.deliver()
    (first,) = of_type(world.said[ONE], Update)
    world.owner.received(
        world.now, ONE, replace(first, contribution=replace(first.contribution, reward=0.25))
    )
    world.deliver()
    assert not of_type(world.heard[ONE], Rejected)
    world.play()
    assert [each.reason for each in of_type(world.heard[ONE], Rejected)] == ["duplicate"]


def test_an_update_that_differs_only_in_the_sign_of_a_zero_gets_no_receipt():
    def with_change(update, zero):
        return replace(update, contribution=replace(update.contribution, reward_change=zero))

    world = World()
    world.network = lambda _, message: [with_change(message, 0.0) if isinstance(message, Update) else message]
    world.run(1, until=Sealed)
    world.deliver()
    world.owner.received(world.now, ONE, with_change(of_type(world.said[ONE], Update)[0], -0.0))
    world.deliver()
    assert len(of_type(world.heard[ONE], Receipt)) == 1
    assert [each.reason for each in of_type(world.heard[ONE], Rejected)] == ["duplicate"]
