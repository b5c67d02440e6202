"""A check does not wait long for a silent farm or keeper, and does not shut out a slow one."""

import pytest

from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch
from lowmere.core.protocol.owner.stragglers import LINGER_S
from lowmere.core.protocol.records import Attempted
from tests.protocol.world import SETTINGS, World, of_type

ONE = "farm-03"


def silence(world, site_ids, kinds=MaskedShare | Sketch | MaskTotal):
    world.network = lambda site_id, message: (
        [message] * (site_id not in site_ids or not isinstance(message, kinds))
    )


def play_with_lag(world, round, lag_s):
    """Play a round in which ONE's draw comes so long after all the others'."""
    silence(world, {ONE}, MaskedShare)
    world.run(round, until=Attempted)
    world.deliver()
    assert world.owner.advance(world.now) is None
    arrives_s = world.now + lag_s
    if is_late := world.owner.wake_s <= arrives_s:
        world.play()
    world.now = arrives_s
    world.owner.received(world.now, ONE, of_type(world.said[ONE], MaskedShare)[-1])
    return world.evidence[-1] if is_late else world.play()


def test_a_silent_farm_holds_the_round_only_briefly_and_is_reserved_for():
    world = World()
    silence(world, {ONE})
    evidence = world.play(1)
    assert world.now == LINGER_S and evidence.version and set(world.sites) - set(evidence.checked) == {ONE}
    assert "absent_load_kw" in evidence.verdict.terms


@pytest.mark.parametrize(("farms", "silent"), [(12, 3), (9, 1), (8, 1)])
def test_farms_are_waited_for_in_full_while_many_are_missing_or_the_sum_may_need_them(farms, silent):
    world = World(farms)
    silence(world, list(world.sites)[:silent], MaskedShare)
    world.play(1)
    assert world.now == SETTINGS.timings.grace_s


def test_a_farm_on_a_slow_line_misses_only_its_first_check():
    world = World()
    assert [ONE in play_with_lag(world, round, 1.8).checked for round in range(1, 6)] == [False] + [True] * 4


def test_a_farm_too_slow_for_the_grace_period_is_not_waited_for():
    world = World()
    play_with_lag(world, 1, SETTINGS.timings.grace_s + 1)
    began_s = world.now
    world.play(2)
    assert world.now == began_s + LINGER_S


@pytest.mark.parametrize("has_a_false_proof", [False, True])
def test_a_silent_keeper_holds_the_round_only_briefly(has_a_false_proof):
    world = World()
    keepers = [keeper for group in world.run(1, until=Attempted).keepers for keeper in group]
    silence(world, keepers[:1], Sketch | MaskTotal)
    if has_a_false_proof:
        world.farms[min(world.sites.keys() - keepers)].round.levels_hook = lambda levels, *_: levels + 10**6
    evidence = world.play()
    assert world.now == LINGER_S * has_a_false_proof
    assert evidence.version and len(evidence.checked) == 12 - has_a_false_proof
