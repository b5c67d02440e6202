"""How long one farm can keep a round waiting, and that slow honest farms are still waited for."""

import pytest

from lowmere.core.protocol.messages import MaskedShare, Update
from lowmere.core.protocol.owner.gathering import UPLOAD
from lowmere.core.protocol.owner.stragglers import LINGER_S
from lowmere.core.protocol.records import Attempted, Opened, Summed
from tests.protocol.world import SETTINGS, World, of_type

BAD, SILENT = "farm-03", "farm-04"
GRACE_S = SETTINGS.timings.grace_s


def begin_check(world: World, withheld: set[str]) -> None:
    world.network = lambda site, m: [] if site in withheld and isinstance(m, MaskedShare) else [m]
    world.run(1, until=Attempted)
    world.deliver()


def wait_s(world: World, act) -> float:
    """Until the owner has something to store, if `act` is called just before each time that it would."""
    began_s = world.now
    while world.owner.advance(world.now) is None:
        due_s = world.owner.wake_s
        world.now = due_s - 0.01 * GRACE_S
        act(world)
        world.now = due_s
    return world.now - began_s


def keep_silent(world: World) -> None:
    pass


def repeat_update(world: World) -> None:
    world.owner.received(world.now, BAD, of_type(world.said[BAD], Update)[0])


def reconnect(world: World) -> None:
    world.owner.participants.left(world.now, BAD)
    world.owner.joined(world.now, world.identities[BAD].card)


def send_draw(world: World) -> None:
    world.owner.received(world.now, BAD, of_type(world.said[BAD], MaskedShare)[0])


@pytest.mark.parametrize("act", [keep_silent, repeat_update, reconnect, send_draw])
@pytest.mark.parametrize("withheld", [{BAD}, {BAD, SILENT}], ids=["alone", "beside a silent farm"])
def test_one_farm_holds_a_check_no_longer_than_by_keeping_silent(act, withheld):
    world = World()
    begin_check(world, withheld)
    assert wait_s(world, act) == pytest.approx(LINGER_S if len(withheld) == 1 else GRACE_S)


@pytest.mark.parametrize("act", [keep_silent, repeat_update, reconnect])
def test_one_farm_holds_a_takeover_no_longer_than_by_keeping_silent(act):
    world = World()
    world.run(1, until=Opened)
    world.deliver()
    world.run(until=Attempted)
    del world.identities[SILENT]  # It never finds the new owner.
    world.take_over()
    assert wait_s(world, act) == pytest.approx(UPLOAD * GRACE_S)


def test_draws_that_keep_coming_are_waited_for_long_past_the_grace_period():
    world = World(farms=40)
    begin_check(world, set(world.sites))
    for site_id in world.sites:
        world.now += 0.45 * GRACE_S
        assert world.owner.advance(world.now) is None
        world.owner.received(world.now, site_id, of_type(world.said[site_id], MaskedShare)[0])
    summed = world.owner.advance(world.now)
    assert isinstance(summed, Summed) and set(summed.sites) == set(world.sites)
