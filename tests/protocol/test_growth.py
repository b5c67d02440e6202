"""P6: rounds go on when a lone replica gets company, whichever of its processes hears of that first."""

import asyncio
import dataclasses
import zlib

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import NewerVersion
from lowmere.core.protocol.outcome import sign
from lowmere.core.protocol.records import Decided, Head, Opened
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.signer import Digest
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.signer.signing import Signer, SigningRecord
from lowmere.store.feeder_log import FeederLog
from lowmere.store.layout import FeederKeys
from lowmere.store.votes import count_votes
from tests.protocol.replicas import credentials
from tests.protocol.world import SETTINGS, SIGNING, World
from tests.schedules.etcd import Etcd
from tests.schedules.nodes import Disk

KEYS = FeederKeys("feeder")
(ALONE,) = credentials(SIGNING, "a")
FOUNDER, ADDED = credentials(SIGNING, "ab", 2)


class GrowingWorld(World):
    """A feeder whose outcomes real signers vote on, in a model of the store. It starts with one replica."""

    def __init__(self) -> None:
        super().__init__()
        for site_id, identity in self.identities.items():
            self.identities[site_id] = dataclasses.replace(identity, replica_list=ALONE.replica_list)
            self.farms[site_id] = self.boot(site_id)
        self.store, self.signers = Etcd(), [ALONE]
        self.records = {own.public_key: Disk() for own in (FOUNDER, ADDED)}
        self.records[ADDED.public_key].records.append(SigningRecord())
        self.replica, self.vote = ALONE, self._store
        self.take_over()

    def grow(self, owner: Credentials) -> None:
        """Everyone has the longer list, and `owner` loads the feeder from the store."""
        self.replica, self.signers = owner, [FOUNDER, ADDED]
        for site_id in self.sites:
            self.tell(site_id, owner.replica_list)
        self.head = self._counted()
        self.take_over()

    def _store(self, decided: Decided) -> Decided:
        self.store.put(KEYS.head, encode(decided.head))
        self.store.put(KEYS.evidence(decided.round), zlib.compress(encode(decided.evidence)))
        self.store.put(KEYS.digest, encode(Digest.of(decided.head)))
        return replace(decided, head=self._counted())

    def _counted(self) -> Head:
        clock = SimulatedClock(SETTINGS.start_of(self.round) + 60)
        for own in self.signers:
            signer = Signer(self.store, clock, self.records[own.public_key], lambda own=own: own, lambda: 0)
            assert asyncio.run(signer._look())
        head = decode(self.store.items[KEYS.head].value, Head)
        log = FeederLog(self.store, "feeder", 0)
        return asyncio.run(count_votes(log, KEYS, head, self.replica, clock)).head

    def versions(self) -> set[int]:
        return {farm.version for farm in self.farms.values()}


@pytest.mark.parametrize("last", [1, 2])
@pytest.mark.parametrize("is_sent", [True, False], ids=["sent", "unsent"])
@pytest.mark.parametrize("signer", [ALONE, FOUNDER], ids=["old list", "new list"])
@pytest.mark.parametrize("owner", [FOUNDER, ADDED], ids=["founder", "added"])
def test_rounds_go_on_from_a_lone_replicas_last_version(owner, signer, is_sent, last):
    """Its signer may have the longer list while its worker, and the farms, still go by the old one."""
    world = GrowingWorld()
    for round in range(1, last):
        world.play(round)
    world.signers = [signer]
    world.run(last)
    if is_sent:
        world.deliver()
    assert world.versions() == {last if is_sent else last - 1}
    world.grow(owner)
    evidence = world.play(last + 1)
    assert set(evidence.checked) == world.sites.keys()
    assert world.versions() == {last + 1}


def test_one_signature_under_the_old_list_still_proves_no_version():
    world = GrowingWorld()
    world.play(1)
    world.grow(ADDED)
    world.run(3, until=Opened)
    forged = sign(
        replace(world.farms["farm-00"].outcome, round=2, version=2, start_s=SETTINGS.start_of(2)), ALONE.key
    )
    world.owner.received(
        world.now, "farm-00", NewerVersion(3, replace(forged, replica_list=ALONE.replica_list))
    )
    evidence = world.play()
    assert (evidence.base_version, evidence.version) == (1, 3)
