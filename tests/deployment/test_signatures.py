"""P7 on a real cluster: a thief with one replica's folder, and farms that learn of a newer replica list."""

import asyncio
import contextlib
import time

import pytest
from msgspec.structs import replace

from lowmere.coordinator.config import read_replica_config
from lowmere.coordinator.signing import read_credentials
from lowmere.grid.arrays import pack, unpack
from lowmere.protocol.codec import Malformed, decode, encode
from lowmere.protocol.messages import SignedOutcome
from lowmere.protocol.outcome import sign, signature_of, verify
from lowmere.protocol.records import Head
from lowmere.protocol.replica_list import sign_list
from lowmere.protocol.signer import Digest, signed_by
from lowmere.store import layout
from lowmere.store.client import Delete, Get, Put, StoreUnavailable, under
from lowmere.store.votes import votes_in
from tests.deployment.coop import FEEDER, Coop, eventually, running_coop, store_of
from tests.deployment.farms import running_farms
from tests.deployment.test_backup import Watch

pytestmark = pytest.mark.cluster

KEYS = layout.FeederKeys(FEEDER.feeder_id)


def as_first_replica(coop: Coop, *operations):
    """What the operations read, done with that replica's certificate."""

    async def request():
        async with store_of(coop.configs[0]) as client:
            with contextlib.suppress(StoreUnavailable):
                return (await client.txn((), operations)).items

    return eventually(lambda: asyncio.run(request()))


def test_a_replica_that_missed_a_version_and_lost_its_disk_signs_no_other_in_its_place(tmp_path):
    with running_coop(tmp_path, replicas=3, round_s=20) as coop, running_farms(coop) as farms:
        thief, watch = read_credentials(read_replica_config(coop.configs[0])), Watch(farms)
        watch.all_pass(0)
        coop.replicas[2].stop()
        coop.replicas[2].wipe()
        watch.all_pass(coop.settings.round_at(time.time()))
        true = farms[0].machine.outcome
        fork = replace(
            true, policy=replace(true.policy, parameters=pack(unpack(true.policy.parameters) + 0.01))
        )
        (heads,) = as_first_replica(coop, Get(KEYS.head))
        head, votes = replace(decode(heads[0].value, Head), outcome=sign(fork)), under(KEYS.votes)
        rewrite = Put(KEYS.head, encode(head)), Put(KEYS.digest, encode(Digest.of(head)))
        as_first_replica(coop, *rewrite, Delete(votes.key, votes.end))
        coop.replicas[2].start()

        def all_votes():
            found = votes_in(as_first_replica(coop, votes)[0])
            return len(found) == 3 and found

        offered = signed_by(eventually(all_votes), body := encode(fork)).signatures
        with pytest.raises(Malformed, match="has 1 valid signatures"):
            verify(
                SignedOutcome(body, (*offered, signature_of(body, thief.key))),
                farms[0].machine.trust.replicas,
            )
        watch.all_pass(true.version)


def test_farms_take_up_a_newer_list_with_no_visit_and_so_does_one_that_was_cut_off(tmp_path):
    with running_coop(tmp_path, replicas=3) as coop:
        with running_farms(coop) as farms:
            Watch(farms).all_pass(0)
        with running_farms(coop, FEEDER.sites[1:]) as farms:
            Watch(farms).all_pass(farms[0].machine.version)
            newer = sign_list(replace(farms[0].machine.trust.replicas, number=3), coop.keys.signing)
            as_first_replica(coop, Put(layout.REPLICA_LIST, encode(newer)))
            eventually(lambda: {farm.machine.trust.replicas.number for farm in farms} == {3})
            Watch(farms).all_pass(coop.settings.round_at(time.time()))
            assert tuple(farm.machine.site for farm in farms) == FEEDER.sites[1:]
        as_first_replica(coop, Put(layout.REPLICA_LIST, encode(coop.keys.first_list(["replica-0"]))))
        eventually(lambda: as_first_replica(coop, Get(layout.REPLICA_LIST))[0][0].value == encode(newer))
        assert {path.with_name("replica-list").read_bytes() for path in coop.configs} == {encode(newer)}
        with running_farms(coop) as farms:
            Watch(farms).all_pass(coop.settings.round_at(time.time()))
            assert (farms[0].machine.trust.replicas.number, farms[0].machine.site) == (3, FEEDER.sites[0])
