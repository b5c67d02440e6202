"""P1: real owners and three real signers, in virtual time. A stored version is kept, and truly reported."""

import asyncio
import dataclasses
import functools
import math
import zlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.replica_list import sign_list
from lowmere.core.protocol.signer import Vote
from lowmere.replica.api.clock import check_clock_against_rounds
from lowmere.replica.api.overrides import EarlierVersion, FeederSelection, go_back, pause, resume
from lowmere.replica.api.replicas import refuse_to_lose_a_version
from lowmere.replica.api.rounds import explain_round, list_rounds
from lowmere.replica.api.routes import Conflict, NotFound, RequestContext
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.status_records.progress import ProgressRecorder
from lowmere.replica.signer.signing import Signer, SigningRecord
from lowmere.store import layout
from lowmere.store.backup import WORKING
from lowmere.store.catalogue import Bootstrap, found, put_tariff
from lowmere.store.client import Put
from lowmere.store.feeder_log import FeederLog, read_evidence
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.restore import plan
from lowmere.store.votes import count_votes, read_lone_history
from tests.coordinator.test_between_rounds import KEYS
from tests.coordinator.test_signal_sender import Scene
from tests.protocol.replicas import credentials
from tests.protocol.world import SETTINGS, SIGNING, TARIFF
from tests.schedules.loop import JumpingLoop
from tests.schedules.nodes import Disk

A, B, C = credentials(SIGNING, "abc")
(ALONE,) = credentials(SIGNING, "a")


class Cluster(Scene):
    """Each replica's signer goes by `listed`, and can be stopped, and started with a slow clock."""

    async def found(self, *replicas):
        world, self.signers, self.owning = self.world, {}, None
        self.listed, self.disks = replicas[0].replica_list, {own.public_key: Disk() for own in replicas}
        for site_id, identity in world.identities.items():
            world.identities[site_id] = dataclasses.replace(identity, replica_list=self.listed)
            world.farms[site_id] = world.boot(site_id)
        await found(self, Bootstrap(SETTINGS, (world.terms.feeder,)))
        await put_tariff(self, TARIFF)
        for own in replicas:
            self.start_signer(own)
        await self.take_over()
        await self.until(1, 60)
        assert self.versions() == {1}

    def under_the_list(self, own):
        return dataclasses.replace(own, replica_list=self.listed)

    def start_signer(self, own, slow_s=0.0):
        self.stop_signer(own)
        if own.public_key not in self.disks:
            self.disks[own.public_key] = Disk()
            self.disks[own.public_key].records.append(SigningRecord())
        clock = SimpleNamespace(now_s=lambda: self.now_s() - slow_s)
        known = functools.cache(lambda listed: self.under_the_list(own))
        signer = Signer(self, clock, self.disks[own.public_key], lambda: known(self.listed), int)
        self.signers[own.public_key] = asyncio.create_task(signer.run())

    def stop_signer(self, own):
        if task := self.signers.pop(own.public_key, None):
            task.cancel()

    async def take_over(self, own=A, fault_hook=None):
        if self.owning:
            self.owning.cancel()
        self.owner = Owner(
            "feeder", self.put(KEYS.owner, b""), self, self.under_the_list(own), self, fault_hook
        )
        self.owning = asyncio.create_task(self.owner.run())
        await asyncio.wait_for(self.owner.loaded.wait(), 10)
        for site_id in self.world.sites:
            self.world.tell(site_id, self.listed)
            self.join(site_id)

    def change_list(self, signed):
        self.listed = signed
        self.put(layout.REPLICA_LIST, encode(signed))

    async def grow(self, own, number, is_first=True):
        """As `lowmere replicas add` does. The newcomer's signer may be first, with the old list."""
        self.start_signer(own)
        if is_first:
            await asyncio.sleep(1)
        await self.list_grown(number)
        await self.take_over()

    async def list_grown(self, number):
        lone = self.under_the_list(A).replicas.lone_history or (await read_lone_history(self, 0))[0]
        longer = credentials(SIGNING, "abc"[:number], number)[0].replicas
        self.change_list(sign_list(replace(longer, lone_history=lone), SIGNING))

    async def swap(self, old, names, number):
        """As `lowmere replicas replace` does. The newcomer is the last of `names`, and owns the feeder."""
        self.stop_signer(old)
        *_, newcomer = credentials(SIGNING, names, number)
        await refuse_to_lose_a_version(self.call, self.under_the_list(A).replicas, newcomer.replicas)
        self.change_list(newcomer.replica_list)
        self.start_signer(newcomer)
        await self.take_over(newcomer)
        await asyncio.sleep(30)

    def pause(self):
        self.put(KEYS.orders, encode(Overrides(paused=True)))
        self.owner.notice()

    async def until(self, round, seconds):
        await self.sleep_until(SETTINGS.start_of(round) + seconds)

    def versions(self):
        return {farm.version for farm in self.world.farms.values()}

    def heard(self):
        return {farm.heard_round for farm in self.world.farms.values()}

    @property
    def call(self):
        config = SimpleNamespace(cluster_key=A.cluster_key.hex(), replica_list_cache=lambda: A)
        return RequestContext("anna", self, config, self, None)

    async def rounds(self, **query):
        found = await list_rounds(self.call, "feeder", **query)
        return {each.round: (each.outcome, each.version) for each in found}


@pytest.fixture
def cluster(monkeypatch):
    cluster = Cluster()
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.time", cluster)
    monkeypatch.setattr("lowmere.store.votes.time", cluster, raising=False)
    monkeypatch.setattr("lowmere.replica.api.rounds.time", cluster, raising=False)
    monkeypatch.setattr("lowmere.replica.signer.signing.LOOK_S", 5.0)  # Hours pass. A new outcome wakes it.
    monkeypatch.setattr("lowmere.store.votes.LONGEST_WAIT_S", 5.0)
    return cluster


def in_virtual_time(test):
    @functools.wraps(test)
    def run(**arguments):
        with asyncio.Runner(loop_factory=JumpingLoop) as runner:
            runner.run(test(**arguments))

    return run


def refuse_as(cluster, *replicas, unknown_until_s=-math.inf):
    """Their signers are stopped, and their votes become a copy of A's that refuses."""
    like = decode(cluster.items[KEYS.vote(A.public_key)].value, Vote)
    for own in replicas:
        latest = replace(like.latest, unknown_until_s=unknown_until_s)
        vote = replace(like, key=own.public_key, latest=latest, signature=b"", refusal="it will not")
        cluster.put(KEYS.vote(own.public_key), encode(vote))


@pytest.mark.parametrize("is_taken_over", [False, True])
@in_virtual_time
async def test_a_version_outlasts_one_slow_clock_and_one_late_signer(cluster, is_taken_over):
    await cluster.found(A, B, C)
    cluster.stop_signer(B)
    cluster.start_signer(C, slow_s=600)
    await cluster.until(2, 30)
    if is_taken_over:
        await cluster.take_over()
    await cluster.until(2, 60)
    cluster.start_signer(B)
    cluster.pause()
    await cluster.until(3, 60)
    assert (cluster.versions(), cluster.heard()) == ({2}, {3})
    assert await cluster.rounds() == {1: ("published", 1), 2: ("published", 2), 3: ("refused", 2)}


@pytest.mark.parametrize(("names", "is_signed"), [("acd", False), ("acd", True), ("abcd", True)])
@in_virtual_time
async def test_a_version_and_the_rounds_outlast_one_failed_signer_and_a_change_of_replicas(
    cluster, names, is_signed
):
    await cluster.found(A, B, C)
    cluster.stop_signer(C)
    await cluster.until(2, 60)
    if not is_signed:
        cluster.stop_signer(B)  # to be replaced
    await cluster.until(3, 60)
    if "b" not in names:
        cluster.stop_signer(B)
    *_, newcomer = credentials(SIGNING, names, 2)
    cluster.change_list(newcomer.replica_list)
    cluster.start_signer(newcomer)
    cluster.pause()
    await cluster.take_over()
    await cluster.until(4, 60)
    assert (cluster.versions(), cluster.heard()) == ({3}, {4})


@pytest.mark.parametrize("founders", [[ALONE], [A, B, C]], ids=["grown from one", "a refused round"])
@in_virtual_time
async def test_a_version_outlasts_the_replacement_of_every_replica_within_a_round(cluster, founders):
    await cluster.found(*founders)
    cluster.pause()
    round = 1
    if founders == [ALONE]:
        for number, own in (2, B), (3, C):
            await cluster.grow(own, number, is_first=False)
            await asyncio.sleep(30)
    else:
        cluster.stop_signer(C)  # So the refusal's basis has only the others' signatures.
        await cluster.until(round := 3, 60)
        cluster.start_signer(C)
    (spare,) = credentials(SIGNING, "d")
    for number, (old, names) in enumerate([(A, "bcd"), (B, "cde"), (C, "def"), (spare, "efg")], start=4):
        await cluster.swap(old, names, number)
        assert (cluster.versions(), cluster.heard()) == ({1}, {round})
    await cluster.until(round + 1, 60)
    assert (cluster.versions(), cluster.heard()) == ({1}, {round + 1})


@in_virtual_time
async def test_a_farm_keeps_its_outcome_at_the_moment_that_its_first_signers_are_all_revoked(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(C)
    await cluster.until(2, 60)
    await cluster.swap(A, "bcd", 2)
    cluster.world.tell("farm-00", credentials(SIGNING, "cde", 3)[0].replica_list)
    assert cluster.versions() == {2}


@in_virtual_time
async def test_the_last_signer_of_a_version_is_not_replaced_until_others_have_signed_it(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(C)
    await cluster.until(2, 60)
    cluster.pause()
    cluster.change_list(credentials(SIGNING, "bcd", 2)[0].replica_list)  # d's signer has yet to start
    with pytest.raises(Conflict, match=r"no other replica is known to have signed .* feeder feeder's"):
        await cluster.swap(B, "cde", 3)
    cluster.start_signer(credentials(SIGNING, "d")[0])
    await asyncio.sleep(30)
    await cluster.swap(B, "cde", 3)
    assert cluster.versions() == {2}


@in_virtual_time
async def test_nor_is_any_after_a_recovery_until_farms_have_given_their_version_back(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(C)
    held_by_c = {key: item.value for key, item in cluster.items.items()}
    await cluster.until(2, 60)
    cluster.stop_signer(A), cluster.stop_signer(B)
    cluster.items.clear()
    for key, value in (held_by_c | {layout.GAP: encode(RecoveryMarker(first_round=3))}).items():
        cluster.put(key, value)
    cluster.pause()
    cluster.start_signer(C)
    with pytest.raises(Conflict, match="after the next round"):
        await cluster.swap(A, "bcd", 2)
    *_, newcomer = credentials(SIGNING, "bcd", 2)  # With no quorum, nothing can refuse it.
    cluster.change_list(newcomer.replica_list)
    cluster.start_signer(newcomer)
    await cluster.take_over(newcomer)
    with pytest.raises(Conflict, match="after the next round"):
        await cluster.swap(B, "cde", 3)
    await cluster.until(3, 120)
    await cluster.swap(B, "cde", 3)
    await cluster.until(4, 60)
    assert (cluster.versions(), cluster.heard()) == ({2}, {4})


@pytest.mark.parametrize("is_readable", [False, True])
@in_virtual_time
async def test_a_feeder_that_a_thief_made_up_holds_no_replacement_up(cluster, is_readable):
    await cluster.found(A, B, C)
    made_up = layout.FeederKeys("made-up")
    cluster.pause()
    await cluster.until(2, 60)
    for key in "digest", "head":
        cluster.put(getattr(made_up, key), cluster.items[getattr(KEYS, key)].value if is_readable else b"x")
    for number, (old, names) in enumerate([(A, "bcd"), (B, "cde"), (C, "def")], start=2):
        await cluster.swap(old, names, number)
    assert cluster.versions() == {1}


@in_virtual_time
async def test_rounds_go_on_from_a_signed_version_that_a_newcomer_refuses_while_one_is_down(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(C)
    await cluster.until(2, 60)
    cluster.stop_signer(B)
    *_, newcomer = credentials(SIGNING, "acd", 2)
    cluster.change_list(newcomer.replica_list)
    refuse_as(cluster, newcomer)
    key = KEYS.vote(newcomer.public_key)
    cluster.put(key, encode(replace(decode(cluster.items[key].value, Vote), replica_list=cluster.listed)))
    await cluster.take_over()
    await cluster.until(3, 60)
    assert [each.base_version for each in await read_evidence(cluster, "feeder", 3)] == [2]


@in_virtual_time
async def test_a_version_outlasts_its_owners_clock_being_set_back_while_a_signer_is_late(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(A), cluster.stop_signer(C)
    await cluster.until(2, 60)
    cluster.start_signer(A, slow_s=600)
    slow = SimpleNamespace(now_s=lambda: cluster.now_s() - 600)
    head, _ = await (log := FeederLog(cluster, "feeder", cluster.put(KEYS.owner, b""))).load()
    counting = asyncio.create_task(count_votes(log, KEYS, head, A, slow))
    await cluster.until(2, 62)
    cluster.start_signer(C)
    assert len((await counting).head.outcome.signatures) == 2


@in_virtual_time
async def test_no_version_is_stored_in_a_round_that_a_new_replica_cannot_sign(cluster):
    await cluster.found(ALONE)
    cluster.farms["farm-00"].close()  # So round 2 waits for its deadline.
    await cluster.until(2, 1)
    cluster.change_list(credentials(SIGNING, "ab", 2)[0].replica_list)
    cluster.start_signer(B)
    await cluster.until(2, 60)
    assert KEYS.evidence(2) not in cluster.items, "the old owner stored it, under the old list"
    await cluster.take_over()
    await cluster.until(3, 60)
    assert KEYS.version(2) not in cluster.items and cluster.versions() == {3}
    assert await cluster.rounds() == {1: ("published", 1), 2: ("refused", 1), 3: ("published", 3)}


@in_virtual_time
async def test_a_version_that_awaits_signatures_is_not_called_published_nor_the_clock_wrong(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    assert await cluster.rounds(waiting=True) == {1: ("published", 1), 2: ("waiting", 1)}
    why = await explain_round(cluster.call, "feeder", 2, waiting=True)
    assert (why.outcome, why.version, why.parameters) == ("waiting", 1, None)
    with pytest.raises(NotFound, match="round 2 of feeder is undecided"):
        await go_back(cluster.call, "feeder", EarlierVersion(2))
    await cluster.until(6, 60)
    await ProgressRecorder(cluster, cluster.owner).record()
    await check_clock_against_rounds(cluster, cluster.now_s())


@in_virtual_time
async def test_a_round_is_given_no_outcome_until_it_has_one_that_stays(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    assert await cluster.rounds(limit=1) == {1: ("published", 1)}
    with pytest.raises(NotFound, match="undecided"):
        await explain_round(cluster.call, "feeder", 2)
    cluster.start_signer(B)
    assert await cluster.rounds() == {1: ("published", 1), 2: ("published", 2)}


@in_virtual_time
async def test_a_version_that_a_majority_refused_stays_given_up_though_signatures_follow(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    votes = {own: cluster.items[KEYS.vote(own.public_key)].value for own in (B, C)}
    refuse_as(cluster, B, C)
    await cluster.until(2, 120)
    for own, vote in votes.items():
        cluster.put(KEYS.vote(own.public_key), vote)
        cluster.start_signer(own)
    await cluster.until(2, 180)
    await cluster.take_over()
    await cluster.until(2, 240)
    assert cluster.versions() == {1} and (await cluster.rounds())[2] == ("unsigned", 1)
    await cluster.until(3, 60)
    assert await cluster.rounds() == {1: ("published", 1), 2: ("unsigned", 1), 3: ("published", 3)}
    assert (await explain_round(cluster.call, "feeder", 2)).outcome == "unsigned"
    with pytest.raises(NotFound, match="round 2 was unsigned"):
        await go_back(cluster.call, "feeder", EarlierVersion(2))


@in_virtual_time
async def test_after_a_long_wait_no_round_is_opened_that_a_majority_cannot_sign(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(3, 60)
    refuse_as(cluster, B, C, unknown_until_s=cluster.now_s())
    await cluster.until(3, 600)
    assert KEYS.version(3) not in cluster.items


@in_virtual_time
async def test_farms_hear_every_refusal_while_a_paused_cluster_grows_from_one(cluster):
    await cluster.found(ALONE)
    cluster.pause()
    for round, own in (2, B), (3, C):
        await cluster.until(round, 60)
        await cluster.grow(own, round)
        await cluster.until(round + 1, 50)
        assert (cluster.versions(), cluster.heard()) == ({1}, {round + 1})
    cluster.stop_signer(A)
    await cluster.until(5, 60)
    assert (cluster.versions(), cluster.heard()) == ({1}, {5})


@pytest.mark.parametrize("is_stored", [False, True], ids=["open", "stored and unsigned"])
@in_virtual_time
async def test_the_round_in_which_a_cluster_grows_from_one_publishes_its_version(cluster, is_stored):
    await cluster.found(ALONE)
    cluster.stop_signer(A)
    cluster.farms["farm-00"].close()  # So round 2 waits for its deadline.
    await cluster.until(2, 60 if is_stored else 1)
    await cluster.grow(B, 2)
    cluster.start_signer(A)
    await cluster.until(2, 120)
    assert cluster.versions() == {2}


@in_virtual_time
async def test_a_pause_names_a_stored_version_that_will_still_go_out_and_how_to_undo_it(cluster):
    await cluster.found(A, B, C)
    assert "ersion" not in (await pause(cluster.call, FeederSelection())).message
    cluster.put(KEYS.orders, encode(Overrides()))
    cluster.owner.notice()
    earlier = cluster.world.farms["farm-00"].outcome.policy
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    message = (await pause(cluster.call, FeederSelection())).message
    assert "Version 2 of feeder was stored" in message and "`lowmere go-back feeder 1 --pause`" in message
    await go_back(cluster.call, "feeder", EarlierVersion(1, pause=True))
    cluster.owner.notice()
    cluster.start_signer(B)
    await cluster.until(4, 60)
    assert cluster.versions() == {3}
    assert cluster.world.farms["farm-00"].outcome.policy.parameters == earlier.parameters


@pytest.mark.parametrize("then", ["resume", "go back again"])
@in_virtual_time
async def test_a_pause_holds_an_order_to_go_back_that_has_yet_to_act_and_tells_of_it(cluster, then):
    await cluster.found(A, B, C)
    await go_back(cluster.call, "feeder", EarlierVersion(0))
    assert "go back to version 0" in (await pause(cluster.call, FeederSelection())).message
    cluster.owner.notice()
    await cluster.until(3, 60)
    assert cluster.versions() == {1} and cluster.heard() == {3}

    if then == "resume":
        await resume(cluster.call, FeederSelection())
    else:
        await go_back(cluster.call, "feeder", EarlierVersion(0))
    cluster.owner.notice()
    await cluster.until(4, 60)
    assert cluster.versions() == {4}
    assert (await explain_round(cluster.call, "feeder", 4)).reason.startswith("back to version 0")
    await cluster.until(5, 60)
    assert cluster.versions() == {5 if then == "resume" else 4}
    assert "ersion" not in (await pause(cluster.call, FeederSelection())).message


@pytest.mark.parametrize("lost_in", [2, 1, 0])
@in_virtual_time
async def test_farms_hear_refusals_once_a_lone_replicas_backup_is_in_a_grown_cluster(cluster, lost_in):
    await cluster.found(ALONE)
    cluster.pause()
    backup = {key: item.value for key, item in cluster.items.items() if not key.startswith(WORKING)}
    if lost_in:
        await cluster.grow(B, 2)
        await cluster.until(lost_in, 120)
        del cluster.disks[B.public_key]
    else:  # before any farm has heard from the two
        await cluster.list_grown(2)
    cluster.items.clear()
    for key, value in (backup | {layout.GAP: encode(RecoveryMarker(first_round=3))}).items():
        cluster.put(key, value)
    cluster.start_signer(B)
    await cluster.take_over()
    await cluster.until(4, 60)
    assert cluster.heard() == {4}


@pytest.mark.parametrize("last", [2, 1])
@in_virtual_time
async def test_a_round_that_an_empty_store_ran_before_a_restore_makes_no_version_unsigned(cluster, last):
    await cluster.found(A, B, C)
    await cluster.until(4, 60)
    (after,) = await read_evidence(cluster, "feeder", last + 1, limit=1)
    of_an_empty_store = replace(after, base_version=0, version=None, policy=None)
    cluster.put(KEYS.evidence(last + 1), zlib.compress(encode(of_an_empty_store)))
    assert (await cluster.rounds())[last] == ("published", last)
    assert (await explain_round(cluster.call, "feeder", last)).outcome == "published"


@in_virtual_time
async def test_a_version_whose_votes_a_recovery_lost_is_never_called_unsigned(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(C)
    await cluster.until(2, 60)
    cluster.stop_signer(A), cluster.stop_signer(B)
    held_by_c = {key: item.value for key, item in cluster.items.items() if not key.startswith(layout.VOTES)}
    cluster.items.clear()
    for key, value in (held_by_c | {layout.GAP: encode(RecoveryMarker(3, recovery_epoch=1))}).items():
        cluster.put(key, value)
    del cluster.disks[A.public_key], cluster.disks[B.public_key]
    for own in A, B, C:
        cluster.start_signer(own)
    await cluster.take_over()
    await cluster.until(2, 180)
    assert cluster.versions() == {2} and (await cluster.rounds())[2][0] == "unknown"
    await cluster.until(4, 60)
    assert (await cluster.rounds())[2] == ("published", 2)


@in_virtual_time
async def test_a_restore_puts_a_published_round_in_the_place_of_an_empty_stores_refusal(cluster):
    await cluster.found(A, B, C)
    await cluster.until(2, 60)
    saved = {key: item.value for key, item in cluster.items.items() if not key.startswith(WORKING)}
    (published,) = await read_evidence(cluster, "feeder", 2)
    of_an_empty_store = replace(published, base_version=0, version=None, policy=None)
    refused = {KEYS.evidence(2): zlib.compress(encode(of_an_empty_store))}
    assert plan(saved | refused, saved) == [Put(KEYS.evidence(2), saved[KEYS.evidence(2)])]
    assert not plan(saved, saved | refused)


@pytest.mark.parametrize("is_signed", [False, True], ids=["waiting", "signed"])
@in_virtual_time
async def test_a_restore_does_not_go_back_to_a_version_that_has_since_been_given_up(cluster, is_signed):
    await cluster.found(A, B, C)
    if not is_signed:
        cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    saved = {key: item.value for key, item in cluster.items.items() if not key.startswith(WORKING)}
    head = decode(saved[KEYS.head], Head)
    refusal = replace(decode(head.outcome.body, Outcome), round=5, version=1)
    later = saved | {KEYS.head: encode(replace(head, outcome=replace(head.outcome, body=encode(refusal))))}
    goes_back = [Put(KEYS.head, saved[KEYS.head])]
    assert plan(later, saved) == goes_back  # It never knew of that version.
    assert plan(later | {KEYS.unsigned(2): b""}, saved) == goes_back * is_signed
