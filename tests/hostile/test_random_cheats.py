"""Cheats drawn at random from every way of dealing seeds, lying and keeping silent, held to the promises."""

import random

import pytest

from lowmere.protocol.messages import MaskedShare, MaskTotal, Sketch
from tests.hostile.mutate import tries
from tests.hostile.sums import Attacked, but, garbage, shifted_by


def cheat_somehow(world: Attacked, cheat: str, rng: random.Random) -> None:
    group = next((group for group in world.groups if cheat in group), world.groups[0])
    fellows = [keeper for keeper in group if keeper != cheat]
    misled = rng.choice([[], fellows[:1], fellows[1:], fellows, rng.sample(range(9), rng.randrange(10))])
    world.misdeal(cheat, *misled, junk=rng.random() < 0.4)
    if rng.random() < 0.25:
        world.change(cheat, MaskedShare, garbage)
    for kind in Sketch, MaskTotal:
        match rng.randrange(5):
            case 0:
                world.withhold(cheat, kind)
            case 1:
                world.echo(cheat, kind, rng.choice(fellows))
            case 2 if kind is MaskTotal:
                world.change(cheat, kind, shifted_by(-600 * 128))
            case 2 | 3 if kind is Sketch:
                victims = rng.sample(rng.choice([list(group), list(world.sites)]), rng.randrange(1, 4))
                world.lie_about(cheat, *victims, unreadable=rng.random() < 0.4)


@pytest.mark.slow
@pytest.mark.parametrize("farms", [9, 10, 11, 12, 14])
def test_one_farm_refuses_no_round_moves_no_sum_and_gets_no_other_named(farms, record_property):
    for rng in tries(f"one of {farms}", 30, record_property):
        world = Attacked(farms)
        cheat = rng.choice(list(world.sites))
        cheat_somehow(world, cheat, rng)
        for round in 1, 2, 3:
            evidence = world.play(round)
            assert evidence.version == round and world.has_a_true_sum(evidence)
            assert set(evidence.named) <= {cheat}
        honest_absences = sum(len(set(but(world, cheat)) - set(each.checked)) for each in world.evidence)
        retries = sum(each.attempts - 1 for each in world.evidence)
        assert honest_absences + retries <= 1


@pytest.mark.slow
@pytest.mark.parametrize("farms", [8, 9, 12, 20])
def test_two_keepers_of_a_group_get_no_other_farm_named(farms, record_property):
    for rng in tries(f"two of {farms}", 30, record_property):
        world = Attacked(farms)
        cheats = rng.sample(world.groups[0], 2)
        for cheat in cheats:
            cheat_somehow(world, cheat, rng)
        if rng.random() < 0.5:
            world.echo(cheats[0], Sketch, cheats[1])
        assert all(set(world.play(round).named) <= set(cheats) for round in (1, 2))
