"""Nothing that an honest farm sends gets it named."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.protocol.farm.local import StandaloneFarm, local_update
from lowmere.core.protocol.messages import SUM_FORMAT, MaskedShare, MaskTotal, Unmask
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.records import Attempted, Verified
from lowmere.learning.update import flaw
from tests.protocol.world import World


def test_a_farm_whose_battery_gives_no_charge_reading_still_sends_a_sound_update():
    now, ones = 9 * DAY, np.ones(2 * DAY)
    farm = StandaloneFarm.of(Site("farm", 50.0, Battery(40.0, 20.0, 0.95, 0.01)))
    farm.history.record(0, np.full(now + 1, 10.0), np.zeros(now + 1))
    outlook = RoundInputs(now, now - DAY, pack(ones), pack(0 * ones), 500.0, pack(np.full(DAY, 500.0)))
    update = local_update(farm, STARTING_POLICY, None, outlook, math.nan, np.random.default_rng(0))
    assert flaw(update) is None
    assert update.peaks


def test_a_farm_that_answered_another_check_of_the_same_number_is_left_out_and_not_named():
    world = World()
    world.run(1, until=Attempted)
    check = world.owner.session.check
    (farm, *_) = sorted(world.sites.keys() - {card.site_id for group in check.keepers for card in group})
    assert world.tell(farm, replace(check, noise_kw=2 * check.noise_kw))  # as a cheating replica could ask
    evidence = world.play()
    assert (evidence.version, evidence.named, len(evidence.checked)) == (1, {}, 11)


def test_a_keeper_that_reconnects_is_not_asked_to_total_too_few_farms():
    world = World(8)

    def spoilt(site_id, message):
        is_spoilt = site_id == "farm-00" and isinstance(message, MaskedShare)
        return [replace(message, masked=message.masked[::-1]) if is_spoilt else message]

    world.network = spoilt
    assert "farm-00" in world.run(1, until=Verified).left_out
    for identity in world.identities.values():
        world.owner.joined(world.now, identity.card)

    assert not any(isinstance(send.message, Unmask) for send in world.owner.outbox())


def as_before(message):
    """The message as a program with another layout of the sum would send it."""
    return replace(message, sum_format=SUM_FORMAT - 1)


@pytest.mark.parametrize("is_older", [True, False], ids=["older", "faulty"])
def test_a_farm_that_is_not_yet_upgraded_is_left_out_but_not_named(is_older):
    world = World()

    def shorter(site_id, message):
        if site_id == "farm-00" and isinstance(message, MaskedShare):
            message = replace(message, masked=message.masked[:-400])
            return [as_before(message) if is_older else message]
        return [message]

    world.network = shorter
    evidence = world.play(1)
    assert (evidence.version, len(evidence.checked)) == (1, 11)
    assert list(evidence.named) == ([] if is_older else ["farm-00"])


def test_the_total_of_two_keepers_that_are_not_yet_upgraded_does_not_outvote_the_third():
    """They have other ranges, so they agree on a wrong total."""
    world = World(20)
    world.run(1, until=Attempted)
    older = world.owner.session.groups[0][:2]

    def other_total(site_id, message):
        is_older = site_id in older and isinstance(message, MaskTotal)
        return [as_before(replace(message, total=bytes(len(message.total)))) if is_older else message]

    world.network = other_total
    evidence = world.play()
    assert (evidence.version, evidence.attempts, evidence.named) == (1, 2, {})


@pytest.mark.parametrize("until", [Attempted, Verified], ids=["share", "total"])
def test_a_farm_gives_no_answer_to_an_owner_that_is_not_yet_upgraded(until):
    world = World()
    world.run(1, until=until)
    session = world.owner.session
    keeper = session.groups[0][0]
    (question,) = session.questions(keeper) or [session.check]
    assert world.tell(keeper, as_before(question)) is None
    assert world.tell(keeper, question)
