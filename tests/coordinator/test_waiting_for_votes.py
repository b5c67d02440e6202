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


@pytest.mark.parametrize("feeders", [1, 110])
@in_virtual_time
async def test_an_owner_that_waits_for_votes_reads_once_a_second_and_at_once_for_a_new_vote(feeders):
    store = with_digests(FEEDER_IDS)
    logs = {each: FeederLog(store, each, 0) for each in FEEDER_IDS[:feeders]}
    counts = (count_votes(log, layout.FeederKeys(each), None, ALONE, None) for each, log in logs.items())

    async def reads_in(seconds):
        store.operations.clear()
        await asyncio.sleep(seconds)
        return sum(each.key.startswith(layout.DIGESTS) for each in store.operations)

    async with in_background(*counts):
        assert await reads_in(3) < 10 * feeders
        assert await reads_in(10) == 10 * feeders
        logs[FEEDER_IDS[0]].votes.note_vote()
        assert await reads_in(0.001) == 1


@pytest.mark.parametrize(("votes_a_look", "is_signing"), [(0, False), (1, None), (110, True)])
async def test_a_signer_that_is_working_through_many_feeders_is_not_called_stopped(votes_a_look, is_signing):
    store = with_digests(FEEDER_IDS)
    signer, due = new_signer(store, ALONE), iter(FEEDER_IDS)

    async def read_and_vote(*request):
        found = await store.txn(*request)
        for each in itertools.islice(due, votes_a_look):
            await signer._try_to_vote(each)
        return found

    votes = await VoteWatch().read(SimpleNamespace(txn=read_and_vote), ALONE.replicas, "a", FEEDER_IDS)
    assert votes.is_signing("a") is is_signing


async def test_a_signer_that_has_voted_on_many_since_the_last_look_is_not_waited_for_unless_it_then_stops():
    store, watch = with_digests(FEEDER_IDS), VoteWatch()
    signer = new_signer(store, ALONE)
    await signer._look()
    await watch.read(store, ALONE.replicas, "a", FEEDER_IDS)
    for each in FEEDER_IDS[:20]:
        store.put(layout.FeederKeys(each).digest, encode(Digest()))
    for each in FEEDER_IDS[:10]:
        await signer._try_to_vote(each)
    store.operations.clear()
    assert (await watch.read(store, ALONE.replicas, "a", FEEDER_IDS)).is_signing("a") is True
    assert sum(each.key == layout.VOTES for each in store.operations) == 1
    assert (await watch.read(store, ALONE.replicas, "a", FEEDER_IDS)).is_signing("a") is False


async def test_a_feeder_that_a_busy_signer_never_gets_to_stays_missing():
    store, watch = with_digests(FEEDER_IDS[:1]), VoteWatch()
    assert (await watch.read(store, ALONE.replicas, "a", FEEDER_IDS)).is_signing("a") is False
    store.put(layout.FeederKeys(FEEDER_IDS[1]).digest, encode(Digest()))

    async def read_and_vote(*request):
        found = await store.txn(*request)
        await new_signer(store, ALONE)._try_to_vote(FEEDER_IDS[1])
        return found

    votes = await watch.read(SimpleNamespace(txn=read_and_vote), ALONE.replicas, "a", FEEDER_IDS)
    assert votes.missing == {(FEEDER_IDS[0], "a")}


async def test_an_outcome_that_waits_for_a_slow_copy_stops_nothing_until_the_copy_is_named(
    scene, monkeypatch
):
    await store_round_2_unsigned(scene)
    assert (
        await new_signer(scene.store, scene.own, scene.clock, True)._decide(ROSTER.feeder_id, 1)
    ).announced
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
