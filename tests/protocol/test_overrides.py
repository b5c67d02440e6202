import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import OPEN
from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.overrides import GoBack, Overrides
from lowmere.core.protocol.records import Decided, Proposed
from tests.protocol.world import World


def in_fallback(world: World) -> set[bool]:
    return {farm.limits.in_fallback(world.moment) for farm in world.farms.values()}


def test_a_pause_stops_even_the_round_in_progress_but_farms_stay_in_contact():
    world = World()
    world.play(1)
    world.run(2, until=Proposed)
    world.owner.set_overrides(Overrides(paused=True))
    paused = [world.play(), *(world.play(round) for round in range(3, 8))]
    assert all(each.version is None and "paused" in each.verdict.reason and each.checked for each in paused)
    assert in_fallback(world) == {False}
    assert {farm.version for farm in world.farms.values()} == {1}
    world.owner.set_overrides(Overrides())
    assert world.play(8).version == 8


def test_farms_go_to_their_shares_between_rounds_and_stay_there_through_outcomes_and_reboots():
    world = World()
    world.play(1)
    assert in_fallback(world) == {False}
    world.owner.set_overrides(Overrides(to_share=True))
    world.deliver()
    assert in_fallback(world) == {True}
    world.play(2)
    assert in_fallback(world) == {True}
    world.farms["farm-03"] = world.boot("farm-03")
    world.owner.joined(world.now, world.identities["farm-03"].card)
    world.deliver()
    assert world.farms["farm-03"].heard_round == 2
    assert in_fallback(world) == {True}
    world.owner.set_overrides(Overrides())
    world.play(3)
    assert in_fallback(world) == {False}


@pytest.mark.parametrize("kept", [0, 1])
def test_farms_that_are_ahead_of_a_restored_store_go_to_their_shares_too(kept):
    world = World()
    heads = [None, world.run(1).head]
    world.play(2)
    world.head, world.entries = heads[kept], []
    world.take_over()
    world.owner.set_overrides(Overrides(to_share=True))
    world.deliver()
    assert in_fallback(world) == {True}


def test_a_sudden_cap_holds_farms_only_through_the_round_that_did_not_know_of_it():
    world = World()
    world.play(1)
    world.owner.set_overrides(Overrides(share_through=2))
    world.play(2)
    assert in_fallback(world) == {True}
    world.play(3)
    assert in_fallback(world) == {False}


def test_earlier_parameters_come_back_once_under_a_new_number_even_in_a_pause():
    world = World()
    earlier = replace(world.play(1).policy, parameters=pack([0.7] * 6))
    world.play(2)
    world.run(3, until=Proposed)
    world.owner.set_overrides(Overrides(paused=True, go_back=GoBack(1, earlier, replaces=2)))
    assert world.play().version is None  # Its candidate was made before the order.
    back = world.play(4)
    assert back.version == 4
    assert back.policy.parameters == earlier.parameters
    assert world.play(5).version is None


def test_an_earlier_policys_allowance_is_checked_afresh_and_waits_for_a_sum():
    world = World()
    reckless = replace(world.play(1).policy, allowance=pack(np.full(DAY, OPEN)))
    world.owner.set_overrides(Overrides(go_back=GoBack(1, reckless, replaces=1)))
    world.network = lambda site, message: [] if isinstance(message, MaskedShare) else [message]
    assert world.play(2).version is None
    world.network = lambda site, message: [message]
    world.run(3, until=Decided)
    back = world.evidence[-1]
    assert back.version == 3
    assert back.policy.allowance == back.limit.fallback_allowance
    assert unpack(back.policy.allowance).max() < OPEN
    assert back.verdict.checked_peak_kw <= back.verdict.cap_kw
