"""Sketches that come in halves give the same round as whole ones, whatever farms and keepers do."""

import itertools

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch
from lowmere.core.protocol.owner import sketches
from lowmere.core.protocol.records import Summed
from lowmere.core.secagg.halves import HASH_BYTES
from lowmere.core.secagg.proof import SKETCH_WORDS
from tests.hostile.sums import Attacked, but, garbage
from tests.protocol.world import of_type

WHOLE = 12 * 4 * SKETCH_WORDS
HALF = WHOLE // 2 + HASH_BYTES


def with_a_false_start(sketch):
    """A half keeps its true hash."""
    return replace(sketch, words=bytes(8) + sketch.words[8:])


KEEPERS_ACTS = {
    "honest": lambda world, keeper: None,
    "silent": lambda world, keeper: world.withhold(keeper, Sketch, MaskTotal),
    "garbage": lambda world, keeper: world.change(keeper, Sketch, garbage),
}
FARMS_ACTS = {
    "false proof": lambda world, keeper: world.change(world.others[0], MaskedShare, garbage),
    "another seed": lambda world, keeper: world.misdeal(world.others[0], keeper),
    "junk seed": lambda world, keeper: world.misdeal(world.others[0], keeper, junk=True),
}


@pytest.fixture
def halved(monkeypatch):
    monkeypatch.setattr(sketches, "HALVED_FROM", 1)
    return Attacked()


def sizes(world, keeper):
    return [len(each.words) for each in of_type(world.said[keeper], Sketch)]


@pytest.mark.parametrize("silent", range(3))
def test_any_two_keepers_halves_are_enough(halved, silent):
    for group in halved.groups:
        halved.withhold(group[silent], Sketch, MaskTotal)
    evidence = halved.play(1)
    assert evidence.checked == but(halved) and halved.has_a_true_sum(evidence) and halved.now == 0
    assert all(sizes(halved, keeper) == [HALF] for keeper in halved.keepers)


@pytest.mark.parametrize("keepers_act", KEEPERS_ACTS)
@pytest.mark.parametrize("farms_act", FARMS_ACTS)
def test_a_round_with_halves_ends_as_one_with_whole_sketches(monkeypatch, keepers_act, farms_act):
    def play(halved_from, acting, misled):
        monkeypatch.setattr(sketches, "HALVED_FROM", halved_from)
        world = Attacked()
        KEEPERS_ACTS[keepers_act](world, world.groups[0][acting])
        FARMS_ACTS[farms_act](world, world.groups[0][misled])
        return world.play(1)

    for members in itertools.product(range(3), repeat=2):
        assert play(1, *members) == play(13, *members)


@pytest.mark.parametrize("member", range(3))
def test_a_false_half_under_the_true_hash_is_never_believed(halved, member):
    halved.change(halved.groups[0][member], Sketch, with_a_false_start)
    evidence = halved.play(1)
    assert (evidence.attempts, evidence.checked, evidence.named) == (1, but(halved), {})
    assert halved.has_a_true_sum(evidence)
    assert all(sizes(halved, keeper) in ([HALF], [HALF, WHOLE]) for keeper in halved.keepers)


def test_a_keeper_that_repeats_its_garbage_has_a_fellow_asked_for_the_whole_only_once(halved):
    liar, fellow, third = halved.groups[0]
    halved.change(liar, Sketch, garbage)
    halved.withhold(third, Sketch)
    halved.run(1, until=Summed)
    halved.deliver()
    for sketch in of_type(halved.said[liar], Sketch):
        halved.owner.received(halved.now, liar, garbage(sketch))
    halved.deliver()
    assert sizes(halved, fellow) == [HALF, WHOLE]
