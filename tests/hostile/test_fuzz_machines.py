"""Hostile messages that get past the decoder, into the two machines and the merge."""

import copy

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.farm.local import check_vector
from lowmere.core.protocol.farm.state import SiteReading
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.messages import (
    Check,
    Instruction,
    MaskedShare,
    MaskTotal,
    Open,
    Query,
    SignedOutcome,
    Sketch,
    Unmask,
    Update,
    from_farm,
    to_farm,
)
from lowmere.core.protocol.outcome import Outcome, sign
from lowmere.core.protocol.validation import validate_outcome
from lowmere.learning.rules import rule_names
from lowmere.learning.update import MAX_STEP, flaw
from tests import one_farm
from tests.hostile.mutate import encoded_mutant, mutant, seed_name, tries
from tests.protocol.world import FIRST, SETTINGS, SIGNING, World, of_type

BAD = "farm-03"
PER_MESSAGE = 100


def decoded(decoder, data: bytes, kinds) -> list:
    try:
        message = decoder(data)
    except Malformed:
        return []
    return [message] if isinstance(message, kinds) else []


def test_whatever_a_farm_adds_to_its_honest_messages_changes_no_outcome(record_property):
    clean, world = World(), World()
    inputs = tries("additions", 6000, record_property)

    def network(site, message):
        if site != BAD:
            return [message]
        originals = [message] * 4 + world.said[BAD][-8:]  # so that there are replays too
        extra = [
            encoded_mutant(rng, rng.choice(originals), 0.1)
            for _, rng in zip(range(PER_MESSAGE), inputs, strict=False)
        ]
        network.is_spent = not extra
        return [
            message,
            *(
                each
                for data in extra
                for each in decoded(from_farm, data, Update | MaskedShare | Sketch | MaskTotal)
            ),
        ]

    world.network, network.is_spent, round = network, False, 0
    while not network.is_spent:
        round += 1
        world.play(round), clean.play(round)
        assert world.head == clean.head
        assert set(world.evidence[-1].named) <= {BAD}
        for each in world, clean:
            each.entries.clear()
            for heard in each.heard.values():
                heard.clear()


def test_a_farm_that_only_lies_stops_no_round_and_gets_no_honest_farm_named(record_property):
    world = World()
    for round, rng in enumerate(tries("lies", 40, record_property), 1):

        def network(site, message, rng=rng):
            if site != BAD or rng.random() < 0.4:
                return [message]
            return decoded(
                from_farm, encoded_mutant(rng, message, 0), Update | MaskedShare | Sketch | MaskTotal
            )

        world.network = network
        evidence = world.play(round)
        assert set(evidence.named) <= {BAD}
        assert set(evidence.checked) >= world.sites.keys() - {BAD}
        assert set(evidence.counted) >= world.sites.keys() - {BAD}
        assert all(farm.heard_round == round for farm in world.farms.values())
        world.entries.clear()


@pytest.mark.parametrize("rule", rule_names())
def test_extreme_updates_and_sums_give_a_sound_outcome_and_a_bounded_step(rule, record_property):
    world = World()
    policy = world.play(1).policy
    outlook = of_type(world.heard[BAD], Open)[0].outlook
    honest = {site: of_type(said, Update)[0].contribution for site, said in world.said.items()}
    merge, state, believed = CheckedMerge(world.terms.feeder, rule, world.terms.noise_kw), b"", []
    for rng in tries(f"merge {rule}", 60, record_property):
        reports = {site: mutant(rng, each) if rng.random() < 0.5 else each for site, each in honest.items()}
        proposal = merge.propose(state, policy, outlook, {s: c for s, c in reports.items() if not flaw(c)})
        draws_kw = (check_vector(farm.battery, outlook.now) for farm in world.farms.values())
        summed_kw = hostile_sum(rng, sum(draws_kw))
        decision = merge.decide(proposal, policy, outlook, tuple(honest)[rng.randrange(4) :], summed_kw)
        new = decision.policy or policy
        outcome = Outcome("feeder", 1, SETTINGS.epoch_s, SETTINGS.round_s, 1, new, decision.limit)
        validate_outcome(outcome, SETTINGS.timetable)
        assert np.abs(unpack(new.parameters) - unpack(policy.parameters)).max() <= MAX_STEP + 1e-6
        assert not decision.policy or decision.verdict.checked_peak_kw <= decision.verdict.cap_kw
        state, policy = decision.state, new
        believed.append("implausible" not in decision.verdict.reason)
    assert np.mean(believed) > 0.5


def hostile_sum(rng, honest_kw):
    """Anything that words modulo 2**32 can hold, but mostly near enough to the truth to be believed."""
    summed_kw = honest_kw.copy()
    start = rng.choice([rng.randrange(len(summed_kw)), len(summed_kw) - rng.randrange(1, DAY + 3)])
    value = rng.choice([0, 1 / 256, -1 / 256, -30, 600, 2**23, -(2**23)])
    summed_kw[start : start + rng.choice([1, 2, DAY, 10 * DAY])] = value
    return summed_kw


def is_same_signed_outcome(message, original: SignedOutcome) -> bool:
    """A farm goes by its own replica list, and ignores signatures by other keys."""
    is_same = isinstance(message, SignedOutcome) and message.body == original.body
    return is_same and set(original.signatures) <= set(message.signatures)


def copied(farm):
    """A farm whose parts are copies, and refer to one another."""
    farm, copies = copy.copy(farm), {id(part): copy.copy(part) for part in vars(farm).values()}
    for each in farm, *copies.values():
        vars(each).update({name: copies.get(id(value), value) for name, value in vars(each).items()})
    if keeping := farm.keeper._keeping:  # It totals once, so a shared one would refuse every later mutant.
        farm.keeper._keeping = keeping[0], copy.copy(keeping[1])
    return farm


@pytest.mark.parametrize("kind", [Open, Check, Query, Unmask, SignedOutcome, Outcome])
def test_nothing_that_a_coordinator_says_crashes_a_farm_or_overdrives_its_battery(kind, record_property):
    world, key = World(), Ed25519PrivateKey.from_private_bytes(SIGNING)
    world.play(1)
    keeper = next(site for site, heard in world.heard.items() if of_type(heard, Unmask))
    ready, world.heard[keeper] = copied(world.farms[keeper]), []
    world.play(2)
    heard = [each for each in world.heard[keeper] if isinstance(each, Instruction)]
    (original,) = of_type(heard, SignedOutcome if kind is Outcome else kind)
    for message in heard[: heard.index(original)]:
        hear(ready, message, world)
    for rng in tries(seed_name(kind), 300, record_property):
        farm = copied(ready)
        if kind is Outcome:  # from replicas that have a majority's keys
            data = encode(sign(mutant(rng, decode(original.body, Outcome)), key))
        else:
            data = encoded_mutant(rng, original, 0.1)
        for message in decoded(to_farm, data, Instruction):
            hear(farm, message, world)
            if kind is SignedOutcome and not is_same_signed_outcome(message, original):
                assert farm.heard_round == 1
            if kind is Open:
                hear(farm, of_type(heard, Check)[0], world)
            if kind is Query:
                hear(farm, of_type(heard, Unmask)[0], world)
        battery_kw = one_farm.dispatch(
            farm, world.moment, FIRST + 4, SiteReading(20, 0, rng.choice([0, 50, 100]))
        )[0]
        assert abs(battery_kw) <= 50 + 1e-6


def hear(farm, message, world: World) -> None:
    try:
        save, reply = farm.received(world.moment, message)
    except Malformed:
        return
    encode(reply)
    if save:
        farm.saved(world.moment, save)
