"""No message of the live sum, however damaged, crashes either side or spoils a sum."""

import contextlib
import copy
from functools import cache

import pytest

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    EntryPiece,
    LiveFromFarm,
    LiveToFarm,
    PadStock,
    PassedSeeds,
    StockQuery,
    StockTags,
    TickTiming,
)
from lowmere.core.protocol.messages import from_farm, to_farm
from lowmere.core.protocol.meter_messages import Compare, Excess, excess_steps, from_meter, to_meter
from lowmere.core.secagg.masks import Refusal
from tests.hostile.mutate import encoded_mutant, tries
from tests.secagg.live_rig import Feeder
from tests.secagg.test_live_hostile import (
    assert_moved_only_within_its_range,
    only,
    with_a_hostile_keeper,
    without_seeds,
)


@cache
def heard_by_a_keeper() -> tuple[Feeder, list]:
    """Each message that a keeper hears, with its machine as it was just before."""
    feeder, hostile = with_a_hostile_keeper()
    hostile.tamper = only(PadStock, lambda stock: without_seeds(stock, 1))
    keeper, heard = feeder.keepers()[0][1], []
    hear = keeper.hear
    keeper.hear = lambda message: heard.append((copied(keeper.machine), message)) or hear(message)
    feeder.run(2)
    return feeder, heard


def copied(machine):
    shared = machine.keyring, machine.read_kw, machine.entropy
    return copy.deepcopy(machine, {id(each): each for each in shared})


@pytest.mark.parametrize("kind", [DealPads, StockQuery, PassedSeeds, StockTags, TickTiming, EntryPiece])
def test_a_farm_answers_or_refuses_whatever_an_owner_says(kind, record_property):
    feeder, heard = heard_by_a_keeper()
    at = next(index for index, (_, message) in enumerate(heard) if isinstance(message, kind))
    accepted = 0
    for rng in tries(kind.__name__, 400, record_property):
        with contextlib.suppress(Malformed):
            if isinstance(message := to_farm(encoded_mutant(rng, heard[at][1], 0.2)), LiveToFarm):
                machine, accepted = copied(heard[at][0]), accepted + 1
                for each in message, *(later for _, later in heard[at + 1 :]):
                    with contextlib.suppress(Refusal):
                        if reply := machine.received(feeder.now_s, each):
                            assert from_farm(encode(reply)) == reply
    assert accepted > 40


@pytest.mark.parametrize("seed", range(4))
def test_whatever_a_keeper_sends_the_owner_loses_no_tick_and_stays_in_its_range(seed, record_property):
    feeder, hostile = with_a_hostile_keeper(seed=seed)
    inputs, said = tries(f"live {seed}", 3000, record_property), {}

    def flood(reply):
        said[type(reply)] = reply
        for _, rng in zip(range(50), inputs, strict=False):
            with contextlib.suppress(Malformed):
                message = from_farm(encoded_mutant(rng, rng.choice([reply, *said.values()]), 0.2))
                if isinstance(message, LiveFromFarm):
                    feeder.send(hostile, message)
        return reply

    hostile.tamper = flood
    assert len(feeder.run(40)) == 40
    assert_moved_only_within_its_range(feeder, hostile)


def test_a_lone_meters_question_and_answer_are_read_or_malformed(record_property):
    for rng in tries("lone meter", 3000, record_property):
        with contextlib.suppress(Malformed):
            if isinstance(asked := to_meter(encoded_mutant(rng, ("Compare", 800.0, 900.0), 0.3)), Compare):
                answer = Excess(excess_steps(rng.choice([0.0, 850.0, -1e300, 1e300]), asked))
                assert from_meter(encode(answer)) == answer
        with contextlib.suppress(Malformed):
            if isinstance(answer := from_meter(encoded_mutant(rng, Excess(3), 0.3)), Excess):
                assert 0 <= answer.steps <= 100
