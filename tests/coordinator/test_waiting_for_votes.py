"""While outcomes wait for their votes, the store is not flooded, and only a true stoppage is an alarm."""

import asyncio
import itertools
import time
from types import SimpleNamespace

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.signer import Digest
from lowmere.replica.monitoring import last_decisions, signatures
from lowmere.replica.monitoring.signatures import VoteWatch
from lowmere.replica.signer.signing import Signer
from lowmere.store import layout
from lowmere.store.feeder_log import FeederLog
from lowmere.store.votes import count_votes
from tests.coordinator import test_monitor
from tests.coordinator.test_monitor import QUICK, ROSTER, Store
from tests.coordinator.test_stored_versions import ALONE, in_virtual_time
from tests.deployment.coop import in_background, until
from tests.schedules.nodes import Disk

roster, scene = test_monitor.roster, test_monitor.scene
KEYS = layout.FeederKeys(ROSTER.feeder_id)
FEEDER_IDS = [f"feeder-{number}" for number in range(110)]


@pytest.fixture(autouse=True)
def three_looks_a_wait(monkeypatch):
    ticks = itertools.count(step=signatures.VOTE_S / 3)
    monkeypatch.setattr(signatures, "time", SimpleNamespace(monotonic=lambda: next(ticks)))
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.VOTE_S", 0)


def with_digests(feeder_ids) -> Store:
    store = Store()
    for each in feeder_ids:
        store.put(layout.FeederKeys(each).digest, encode(Digest()))
    return store


def new_signer(store, own, clock=None, has_copy=False) -> Signer:
    return Signer(store, clock or SimpleNamespace(now_s=float), Disk(), lambda: own, int, has_copy=has_copy)


async def store_round_2_unsigned(scene) -> None:
    scene.tasks[0].cancel()
    before = scene.store.revision_of(KEYS.digest)
    scene.clock.set(QUICK.start_of(2))
    await until(lambda: scene.store.revision_of(KEYS.digest) > before)


async def health_after(scene, monkeypatch, age_s: float):
    decided_s = time.time()
    later = SimpleNamespace(time=lambda: decided_s + age_s, monotonic=time.monotonic)
    monkeypatch.setattr(last_decisions, "time", later)
    return await scene.monitor.health()


@pytest.mark.parametrize(("feeders", "least", "most"), [(1, 90, 150), (110, 500, 1100)])
@in_virtual_time
async def test_owners_that_wait_for_votes_share_one_rate_of_reads(feeders, least, most):
    store = with_digests(FEEDER_IDS)
    counts = (
        count_votes(FeederLog(store, each, 0), layout.FeederKeys(each), None, ALONE, None)
        for each in FEEDER_IDS[:feeders]
    )
    async with in_background(*counts):
        await asyncio.sleep(10)
    assert least < sum(each.key.startswith(layout.DIGESTS) for each in store.operations) < most


@pytest.mark.parametrize(("votes_a_look", "is_signing"), [(0, False), (1, None), (110, True)])
async def test_a_signer_that_is_working_through_many_feeders_is_not_called_stopped(votes_a_look, is_signing):
    store = with_digests(FEEDER_IDS)
    signer, due = new_signer(store, ALONE), iter(FEEDER_IDS)

    async def read_and_vote(*gets):
        found = await store.read(*gets)
        for each in itertools.islice(due, votes_a_look):
            await signer._try_to_vote(each)
        return found

    votes = await VoteWatch().read(SimpleNamespace(read=read_and_vote), ALONE.replicas, "a", FEEDER_IDS)
    assert votes.is_signing("a") is is_signing


async def test_a_feeder_that_a_busy_signer_never_gets_to_stays_missing():
    store, watch = with_digests(FEEDER_IDS[:1]), VoteWatch()
    assert (await watch.read(store, ALONE.replicas, "a", FEEDER_IDS)).is_signing("a") is False
    store.put(layout.FeederKeys(FEEDER_IDS[1]).digest, encode(Digest()))

    async def read_and_vote(*gets):
        found = await store.read(*gets)
        await new_signer(store, ALONE)._try_to_vote(FEEDER_IDS[1])
        return found

    votes = await watch.read(SimpleNamespace(read=read_and_vote), ALONE.replicas, "a", FEEDER_IDS)
    assert votes.missing == {(FEEDER_IDS[0], "a")}


async def test_an_outcome_that_waits_for_a_slow_copy_stops_nothing_until_the_copy_is_named(
    scene, monkeypatch
):
    await store_round_2_unsigned(scene)
    assert await new_signer(scene.store, scene.own, scene.clock, True)._vote(ROSTER.feeder_id, b"")
    monkeypatch.setattr(signatures, "COPY_S", 1000)
    health = await health_after(scene, monkeypatch, 10)
    assert health.running and not health.alarms
    health = await health_after(scene, monkeypatch, 1001)
    (alarm,) = health.alarms
    assert not health.running and "waiting for the outside copy" in alarm.text


async def test_an_outcome_that_a_lone_signer_ignores_is_an_alarm(scene, monkeypatch):
    await store_round_2_unsigned(scene)
    health = await health_after(scene, monkeypatch, 10)
    assert not health.running
    assert [each.kind for each in health.alarms] == ["round_unsigned", "replica_not_signing"]


async def test_an_outcome_that_is_stored_during_a_slow_look_is_not_called_unsignable(scene, monkeypatch):
    read = VoteWatch.read

    async def read_and_decide(*arguments):
        votes = await read(*arguments)
        await store_round_2_unsigned(scene)
        return votes

    monkeypatch.setattr(VoteWatch, "read", read_and_decide)
    health = await health_after(scene, monkeypatch, 10)
    assert not health.feeders[0].last.is_signed
    assert health.running and not health.alarms
