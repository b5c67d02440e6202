"""The store has been put back to an earlier time, and the farms have not."""

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.messages import NewerVersion, Open, Update
from lowmere.core.protocol.outcome import sign
from lowmere.core.protocol.records import Summed
from tests.protocol.world import SIGNING, World, of_type

ONE = "farm-03"


def lose_after(world: World, round: int, head, first_round: int = 1) -> None:
    world.head, world.entries = head, [entry for entry in world.entries if entry.round <= round]
    world.evidence = [each for each in world.evidence if each.round <= round]
    world.take_over(first_round)


def versions(world: World) -> set[int]:
    return {farm.version for farm in world.farms.values()}


@pytest.mark.parametrize("first_round", [1, 4])
def test_the_cluster_goes_on_from_the_version_that_farms_hold(first_round):
    world = World()
    world.play(1)
    head = world.head
    world.play(2)
    lost = world.play(3)
    lose_after(world, 1, head, first_round)
    refused = world.play(4)
    assert (refused.version, refused.counted) == (None, ())
    assert "version 3" in refused.verdict.reason
    assert {(farm.heard_round, farm.outcome.policy) for farm in world.farms.values()} == {(4, lost.policy)}
    world.take_over(first_round)
    published = world.play(5)
    assert (published.base_version, len(published.counted), versions(world)) == (3, 12, {5})


def test_one_farm_that_is_ahead_stops_a_round_that_the_others_would_publish():
    world = World()
    world.play(1)
    head, disks = world.head, dict(world.disks)
    world.play(2)
    for site_id in world.sites.keys() - {ONE}:
        world.disks[site_id] = disks[site_id]
        world.farms[site_id] = world.boot(site_id)
    lose_after(world, 1, head)
    assert world.play(3).version is None
    assert versions(world) == {2}


def test_a_round_that_may_have_been_lost_is_neither_finished_nor_opened_again():
    world = World()
    world.run(1, until=Summed)
    world.take_over(first_round=3)
    for round in (1, 2):
        world.begin(round)
        assert world.owner.advance(world.now + 1000) is None
    assert not [send for send in world.owner.outbox() if isinstance(send.message, Open)]
    assert world.play(3).version == 3


def test_the_reserve_covers_limits_that_were_lost():
    world = World(import_kw=100, export_kw=0)
    roomy = world.terms
    world.terms = type(roomy).of(roomy.settings, replace(roomy.feeder, cap_kw=3000, firm_cap_kw=1500))
    world.take_over()
    lost = world.play(1).limit
    assert unpack(lost.fallback_allowance).min() > 0
    del world.identities[ONE]  # cut off, with that limit
    world.farms = {site_id: world.farms[site_id] for site_id in world.identities}
    for site_id in world.farms:  # and the others never heard it, so nobody tells the owner
        world.disks[site_id] = type(world.disks[site_id])()
        world.farms[site_id] = world.boot(site_id)
    world.network = lambda site_id, message: [message] if isinstance(message, Update) else []
    lose_after(world, 0, None, first_round=2)
    world.play(2)
    for round in range(3, 24):
        world.play(round)
        covered = load_state(world.head.merge_state).held_allowance()
        assert np.all(covered >= unpack(lost.fallback_allowance))


@pytest.mark.parametrize(
    ("key", "changes"),
    [
        (b"x" * 32, {}),
        (SIGNING, {"feeder_id": "another"}),
        (SIGNING, {"version": 1}),
        (SIGNING, {"round": 9}),
    ],
)
def test_a_farm_cannot_stop_a_round_without_proof(key, changes):
    world = World()
    world.play(1)
    claim = replace(replace(world.farms[ONE].outcome, round=2, version=2), **changes)
    held = NewerVersion(3, sign(claim, Ed25519PrivateKey.from_private_bytes(key)))
    world.network = lambda site_id, message: [message, held] if site_id == ONE else [message]
    assert world.play(3).version == 3
    assert not of_type(world.said[ONE], NewerVersion)
