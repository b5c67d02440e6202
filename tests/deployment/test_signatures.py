"""P7 on a real cluster: a thief with one replica's folder, and farms that learn of a newer replica list."""

import asyncio
import contextlib
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import SignedOutcome
from lowmere.core.protocol.outcome import sign, signature_of, verify
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.replica_list import sign_list
from lowmere.core.protocol.signer import Digest, signed_by
from lowmere.replica.config import read_replica_config
from lowmere.replica.signer.signing import read_credentials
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


# Three real replicas: one is down, and another has a hung process or can't write what it has signed (P6).


def alarms(coop: Coop, kind: str) -> list[str]:
    return [each["text"] for each in coop.status()[1]["alarms"] if each["kind"] == kind]


def worker_and_signer(coop: Coop, number: int) -> tuple[psutil.Process, psutil.Process]:
    children = {each.name(): each for each in psutil.Process(coop.replicas[number].process.pid).children()}
    worker, signer = children["lowmere-worker"], children["lowmere-signer"]
    return worker, signer


@contextlib.contextmanager
def hung(process: psutil.Process):
    process.suspend()
    try:
        yield
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()


def make_unwritable(coop: Coop, number: int) -> Path:
    """Puts a folder in the place of the file in which a replica records what it has signed."""
    record = coop.replicas[number].disk / "signed.json"
    while not record.is_dir():
        record.unlink()
        with contextlib.suppress(FileExistsError):
            record.mkdir()
    return record


def test_rounds_go_on_with_one_replica_down_when_anothers_worker_or_signer_hangs(tmp_path):
    with running_coop(tmp_path, replicas=3, round_s=4) as coop, running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        coop.ask("replicas", "list", "--wait=120")
        worker, signer = worker_and_signer(coop, 1)
        with hung(worker):
            coop.replicas[2].stop()
            watch.all_pass(coop.settings.round_at(time.time()) + 1)
            assert not alarms(coop, "replica_not_signing")
        with hung(signer):
            watch.all_pass(coop.settings.round_at(time.time()) + 1)
            assert not signer.is_running()


def test_a_replica_that_cant_write_what_it_signs_is_named_and_an_unsigned_round_is_not_published(tmp_path):
    with running_coop(tmp_path, replicas=3, round_s=4) as coop, running_farms(coop) as farms:
        watch = Watch(farms)
        watch.all_pass(0)
        coop.ask("replicas", "list", "--wait=120")
        assert [each["is_signing"] for each in coop.status()[1]["replicas"]] == [True] * 3
        record = make_unwritable(coop, 1)
        watch.all_pass(coop.settings.round_at(time.time()))
        (alarm,) = eventually(lambda: alarms(coop, "replica_not_signing"))
        assert alarm.startswith("replica-1:") and coop.status()[1]["running"]
        assert 'lowmere_replica_signing{replica="replica-1"} 0.0' in coop.metrics()
        assert coop.run("replicas", "list").returncode == 1

        coop.replicas[2].stop()
        eventually(lambda: alarms(coop, "round_unsigned"))
        (feeder,), shown = coop.status()[1]["feeders"], coop.run("status")
        assert feeder["version"] == max(farm.machine.version for farm in farms) < feeder["last"]["round"]
        assert not feeder["last"]["published"] and not feeder["last"]["is_signed"]
        assert shown.returncode == 3 and "was left UNSIGNED" in shown.stdout
        assert 'lowmere_feeder_lacks_signers{feeder="feeder"} 1.0' in coop.metrics()

        record.rmdir()
        watch.all_pass(feeder["last"]["round"])
        eventually(lambda: coop.status()[1]["running"] and not alarms(coop, "replica_not_signing"))
