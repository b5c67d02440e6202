"""What one farm can do to a secure sum with its own share."""

import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.reserve import live_limits
from lowmere.core.live.beyond_listings import MOST_DRAW, most_beyond_kw
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import MAX_FARM_MESSAGE_BYTES, MaskedShare, MaskTotal, Sketch, Update
from lowmere.core.protocol.owner.secagg_session import FARMS_PER_QUERY
from lowmere.core.protocol.records import Attempted, Summed
from lowmere.core.secagg.field import P
from lowmere.core.secagg.masked_sum import BAD_SEEDS, OUT_OF_RANGE
from lowmere.core.secagg.ranges import TOP_LEVEL, GridConnection
from tests.hostile.mutate import tries
from tests.hostile.sums import Attacked, but, garbage, shifted_by
from tests.protocol.world import SETTINGS, of_type


def one_level(level: int):
    return lambda levels: np.where(np.arange(len(levels)) == 200, level, levels)


def redraw(**changes):
    return lambda world, cheat: world.change(cheat, MaskedShare, lambda draw: replace(draw, **changes))


def without_alarm(evidence, kind: AlarmKind):
    """The round's verdict less its last alarm, which must be of this kind."""
    *others, last = evidence.verdict.alarms
    assert last.kind is kind
    return replace(evidence.verdict, alarms=tuple(others))


CHEATS = {
    "garbage": lambda world, cheat: world.change(cheat, MaskedShare, garbage),
    "understates by 60 MW": lambda world, cheat: world.claim_levels(cheat, lambda levels: levels - 200_000),
    "watts for kW": lambda world, cheat: world.claim_levels(cheat, lambda levels: levels * 1000),
    "one level under": lambda world, cheat: world.claim_levels(cheat, one_level(-1)),
    "one level over": lambda world, cheat: world.claim_levels(cheat, one_level(TOP_LEVEL + 1)),
    "half way round": lambda world, cheat: world.claim_levels(cheat, one_level(P // 2)),
    "another connection than it proved": redraw(connection=GridConnection(99, 50)),
    "junk seeds": lambda world, cheat: world.misdeal(cheat, *world.sites, junk=True),
    "junk seeds for a group": lambda world, cheat: world.misdeal(cheat, *world.groups[2], junk=True),
    "a seed for each keeper": lambda world, cheat: world.misdeal(cheat, *world.sites),
    "garbage, and junk for one keeper": lambda world, cheat: (
        world.change(cheat, MaskedShare, garbage),
        world.misdeal(cheat, world.groups[2][0], junk=True),
    ),
}


@pytest.mark.parametrize("is_keeper", [False, True])
@pytest.mark.parametrize("way", CHEATS)
def test_a_farm_that_fails_is_named_and_does_no_more_than_by_keeping_silent(way, is_keeper):
    silent, world = Attacked(), Attacked()
    cheat = world.keepers[0] if is_keeper else world.others[0]
    silent.withhold(cheat, MaskedShare)
    CHEATS[way](world, cheat)
    expected, evidence = silent.play(1), world.play(1)
    is_unreadable = way.startswith(("junk", "another"))
    assert evidence.named == {cheat: BAD_SEEDS if is_unreadable else OUT_OF_RANGE}
    assert (evidence.version, evidence.attempts, evidence.checked) == (1, 1, but(world, cheat))
    assert (without_alarm(evidence, AlarmKind.FARM_NAMED), evidence.limit) == (
        expected.verdict,
        expected.limit,
    )
    assert unpack(evidence.verdict.reserve_kw).min() >= 22  # its mean load
    assert world.has_a_true_sum(evidence)


@pytest.mark.parametrize("farms", [8, 9, 10, 11])
@pytest.mark.parametrize("way", ["garbage", "junk seeds", "a seed for each keeper"])
def test_on_a_small_feeder_a_cheat_refuses_rounds_only_where_its_silence_would(way, farms):
    world = Attacked(farms)
    cheat = world.keepers[0]
    CHEATS[way](world, cheat)
    for round in 1, 2:
        evidence = world.play(round)
        assert (evidence.version, evidence.checked) == (
            (round, but(world, cheat)) if farms > 8 else (None, ())
        )
        assert list(evidence.named) == [cheat] or (farms == 8 and not evidence.named)


def test_a_farm_that_mends_its_ways_is_in_the_next_sum():
    world = Attacked()
    world.change(world.others[0], MaskedShare, garbage)
    assert world.play(1).named
    world.behave()
    evidence = world.play(2)
    assert (evidence.checked, evidence.named) == (but(world), {})


@pytest.mark.parametrize("junk", [False, True])
@pytest.mark.parametrize("members", list(itertools.product((0, 2), repeat=3)), ids=str)
def test_another_seed_for_one_keeper_of_each_group_gets_nobody_named_and_forces_no_retry(members, junk):
    world = Attacked()
    misled = [group[member] for group, member in zip(world.groups, members, strict=True)]
    world.misdeal(world.others[0], *misled, junk=junk)
    evidence = world.play(1)
    assert (evidence.attempts, evidence.checked, evidence.named) == (1, but(world), {})
    assert world.has_a_true_sum(evidence)


def test_a_farm_whose_true_seed_only_one_keeper_has_is_left_out_and_unseats_nobody():
    world = Attacked()
    cheat = world.others[0]
    world.misdeal(cheat, *world.groups[0][1:])
    for round in 1, 2:
        evidence = world.play(round)
        assert (evidence.attempts, evidence.checked, evidence.named) == (1, but(world, cheat), {})
    assert {each.keepers for each in of_type(world.entries, Attempted)} == {world.groups}


@pytest.mark.parametrize("connection", [GridConnection(101, 50), GridConnection(100, 60_000)])
def test_a_farm_that_proves_against_a_larger_connection_than_the_rosters_is_left_out(connection):
    world = Attacked()
    cheat = world.farms[world.others[0]]
    cheat.trust.listed = replace(cheat.trust.listed, **connection._asdict())
    evidence = world.play(1)
    assert evidence.checked == but(world, world.others[0]) and world.has_a_true_sum(evidence)


@pytest.mark.parametrize(("import_kw", "is_summed"), [(10, False), (60, True)])
def test_a_farm_whose_connection_was_lowered_in_mid_round_is_left_out_if_that_clips_it(import_kw, is_summed):
    world = Attacked()
    trust = world.farms[world.others[0]].trust
    trust.listed = replace(trust.listed, import_kw=import_kw)  # It draws 22 kW.
    evidence = world.play(1)
    assert (world.others[0] in evidence.checked, evidence.named) == (is_summed, {})
    assert world.has_a_true_sum(evidence)


@pytest.mark.parametrize(("level", "draw_kw"), [(0, -50), (TOP_LEVEL, 100)])
def test_a_lie_within_range_moves_the_sum_by_no_more_than_the_connection(level, draw_kw):
    clean, world = Attacked(), Attacked()
    world.claim_levels(world.others[0], lambda levels: np.full_like(levels, level))
    clean.play(1)
    assert world.play(1).named == {}
    moved_kw = (world.sums[0] - clean.sums[0])[:96].mean()
    assert moved_kw / draw_kw > 0 and abs(moved_kw) < 150


def test_a_copy_of_another_farms_draw_names_the_copier():
    world = Attacked()
    victim, cheat = world.others[:2]
    world.echo(cheat, MaskedShare, victim)
    evidence = world.play(1)
    assert (evidence.named, evidence.checked) == ({cheat: BAD_SEEDS}, but(world, cheat))


def test_a_draw_that_comes_after_the_challenge_is_not_taken():
    world = Attacked()
    cheat = world.keepers[0]
    world.withhold(cheat, MaskedShare)
    world.run(1, until=Summed)
    world.deliver()
    world.owner.received(world.now, cheat, of_type(world.said[cheat], MaskedShare)[0])
    assert world.play().checked == but(world, cheat)


def test_a_farm_that_is_no_keeper_has_no_say():
    clean, world = Attacked().play(1), Attacked()
    liar, cheat = world.keepers[0], world.others[0]
    world.change(liar, MaskTotal, lambda honest: world.owner.received(0, cheat, shifted_by(-1)(honest)))
    evidence = world.play(1)
    assert (without_alarm(evidence, AlarmKind.BAD_MESSAGE), list(evidence.named)) == (clean.verdict, [cheat])


@pytest.mark.slow
def test_a_set_that_takes_two_queries_is_judged_as_one():
    world = Attacked(FARMS_PER_QUERY + 20)
    cheats = [max(world.others), min(world.others)]  # one in each part
    for cheat in cheats:
        world.change(cheat, MaskedShare, garbage)
    world.change(world.groups[0][0], Sketch, lambda sketch: garbage(sketch) if sketch.part else sketch)
    evidence = world.play(1)
    assert evidence.named == dict.fromkeys(cheats, OUT_OF_RANGE) and evidence.attempts == 1
    assert set(evidence.checked) == set(but(world, *cheats)) and world.has_a_true_sum(evidence)
    said = world.said[world.keepers[1]]
    assert len(of_type(said, Sketch)) == 2 and max(map(len, map(encode, said))) < MAX_FARM_MESSAGE_BYTES


def test_a_farm_that_chatters_and_never_draws_holds_a_check_up_only_briefly():
    world, timings = Attacked(), SETTINGS.timings
    world.withhold("farm-03", MaskedShare)
    world.run(1, until=Attempted)
    world.deliver()
    began_s = world.now
    while world.owner.advance(world.now) is None:
        world.now += 0.9 * timings.grace_s
        world.owner.received(world.now, "farm-03", of_type(world.said["farm-03"], Update)[0])
    assert world.now - began_s < 6 * timings.grace_s < timings.check_window_s


# Cheats drawn at random from every way of dealing seeds, lying and keeping silent, held to the promises.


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


def test_a_farm_that_was_caught_cheating_takes_no_room_by_telling_of_load_beyond_its_connection():
    def reserved_kw():
        bounds = live_limits(world.terms.feeder, world.owner.news()[-1].merge_state).bounds
        return most_beyond_kw(bounds, world.terms.feeder).T

    world = Attacked()
    world.change("farm-00", MaskedShare, garbage)
    believed_kw = [100, 900, 900 + MOST_DRAW * world.terms.feeder.cap_kw]  # for each thing that it can tell
    assert world.play(1).named and reserved_kw().tolist() == [[0, 0, 0]] + [believed_kw] * 11
    world.behave()
    assert not world.play(2).named and reserved_kw().tolist() == [believed_kw] * 12
