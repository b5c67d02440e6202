"""What one bad farm can do to a check, as a keeper or with its own draw."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.grid.arrays import unpack
from lowmere.protocol.messages import Draw, Masks, Update
from lowmere.protocol.records import Attempted
from lowmere.secagg.masks import STEPS_PER_KW
from tests.protocol.world import SETTINGS, World, of_type


def garbage(words: bytes) -> bytes:
    return np.random.default_rng(0).bytes(len(words))


def shifted_by(kw: int):
    """A keeper's total is taken away from the sum, so this raises the sum by `kw`."""
    return lambda words: (np.frombuffer(words, "<i4") - kw * STEPS_PER_KW).tobytes()


def tamper(world: World, **ways) -> None:
    """`ways` says, for each farm, what becomes of its Masks."""
    world.network = lambda site, m: ways[site](m) if site in ways and isinstance(m, Masks) else [m]


@pytest.mark.parametrize("spoil", [garbage, shifted_by(600), shifted_by(-1)])
@pytest.mark.parametrize("member", range(3))
def test_a_keeper_that_lies_is_outvoted_and_named(spoil, member):
    clean, world = World().play(1), World()
    liar = world.run(1, until=Attempted).keepers[0][member]
    tamper(world, **{liar: lambda m: [replace(m, total=spoil(m.total))]})
    evidence = world.play()
    assert (evidence.policy, evidence.verdict) == (clean.policy, clean.verdict)
    assert evidence.suspects == (liar,)


def test_a_liar_that_answers_first_is_not_believed_before_the_others_have_spoken():
    clean, world = World().play(1), World()
    liar, *honest = world.run(1, until=Attempted).keepers[0]
    tamper(
        world,
        **{liar: lambda m: [replace(m, total=garbage(m.total))]},
        **dict.fromkeys(honest, lambda m: []),
    )
    world.deliver()
    world.owner.stored(world.now, world.owner.advance(world.now))
    world.deliver()
    assert world.owner.advance(world.now) is None
    world.owner.received(world.now, honest[0], of_type(world.said[honest[0]], Masks)[0])
    evidence = world.play()  # One against one, so the plausible total wins.
    assert (evidence.policy, evidence.suspects) == (clean.policy, (liar,))


def test_of_two_plausible_totals_the_higher_sum_is_taken():
    clean, world = World().play(1), World()
    liar, _, silent = world.run(1, until=Attempted).keepers[0]
    tamper(world, **{liar: lambda m: [replace(m, total=shifted_by(-1)(m.total))], silent: lambda m: []})
    evidence = world.play()
    assert (evidence.verdict, evidence.suspects) == (clean.verdict, ())


def test_one_keeper_cannot_have_the_whole_feeder_barred():
    world = World(farms=20)
    liar, *others = world.run(1, until=Attempted).keepers[0]
    tamper(
        world,
        **{liar: lambda m: [Masks(m.round, m.attempt, b"", tuple(world.sites))]},
        **dict.fromkeys(others, lambda m: []),
    )
    assert world.play().suspects == ()
    tamper(world)
    assert world.play(2).checked == tuple(world.sites)


def test_a_keeper_cannot_hide_its_own_junk_seeds_by_accusing_nobody():
    world = World()
    group = world.run(1, until=Attempted).keepers[0]
    bad, share = group[0], len(group) / 9

    def network(site, message):
        if site == bad and isinstance(message, Draw):
            junk = int(len(message.seeds) * share)  # for its own group alone
            return [replace(message, seeds=bytes(junk) + message.seeds[junk:])]
        if site == bad and isinstance(message, Masks):
            return [Masks(message.round, message.attempt, b"", ("nobody",))]
        return [message]

    world.network = network
    evidence = world.play()
    assert (evidence.version, evidence.suspects) == (1, (bad,))


def test_garbage_in_a_masked_draw_refuses_the_round_tightens_the_limit_and_raises_an_alarm():
    world = World()
    before = world.play(1)
    world.network = lambda site, m: (
        [replace(m, masked=garbage(m.masked))] if site == "farm-03" and isinstance(m, Draw) else [m]
    )
    evidence = world.play(2)
    assert evidence.version is None
    assert "implausible" in evidence.verdict.alarms[0]
    assert (unpack(evidence.limit.allowance) < unpack(before.limit.allowance)).all()
    assert (unpack(evidence.limit.fallback_allowance) <= unpack(before.limit.fallback_allowance)).all()
    assert all(farm.outcome.limit == evidence.limit for farm in world.farms.values())


def test_a_farm_that_chatters_and_never_draws_holds_a_check_up_only_briefly():
    world, timings = World(), SETTINGS.timings
    world.network = lambda site, m: [] if site == "farm-03" and isinstance(m, Draw) else [m]
    world.run(1, until=Attempted)
    world.deliver()
    began_s = world.now
    while world.owner.advance(world.now) is None:
        world.now += 0.9 * timings.grace_s
        world.owner.received(world.now, "farm-03", of_type(world.said["farm-03"], Update)[0])
    assert world.now - began_s < 6 * timings.grace_s < timings.check_window_s
