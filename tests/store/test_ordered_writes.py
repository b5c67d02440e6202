"""A write that timed out, and waited in a paused leader, must not undo the later ones."""

import contextlib
import random

import pytest

from lowmere.replica.owner.status_records.progress import ProgressRecorder
from lowmere.replica.ownership.heartbeat import HeartbeatSender
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store.client import Put, StoreUnavailable
from lowmere.store.ordered_writes import OrderedWriter
from tests.coordinator.test_monitor import roster, scene  # noqa: F401
from tests.hostile.api import Member
from tests.schedules.etcd import Etcd


class PausedLeader(Member):
    """While it `is_paused`, writes time out and wait. `wake` commits them."""

    def __init__(self, store):
        super().__init__(store)
        self.is_paused, self.waiting = False, []

    async def txn(self, conditions, then, otherwise=(), deadline_s=None):
        if self.is_paused and any(isinstance(each, Put) for each in then):
            self.waiting.append((conditions, then, otherwise))
            raise StoreUnavailable("no answer")
        return self.store.apply(conditions, then, otherwise)

    def wake(self):
        while self.waiting:
            self.store.apply(*self.waiting.pop())

    @contextlib.contextmanager
    def paused(self):
        self.is_paused = True
        with pytest.raises(StoreUnavailable):
            yield
        self.is_paused = False


@pytest.mark.parametrize("seed", range(20))
async def test_the_stored_value_never_goes_back_and_an_answered_write_is_stored(seed):
    chance, leader = random.Random(seed), PausedLeader(store := Etcd())
    writer, seen = OrderedWriter(leader), []
    for number in range(100):
        leader.is_paused = number > 0 and chance.random() < 0.5
        with contextlib.suppress(StoreUnavailable):
            await writer.txn((), [Put("key", bytes([number]))])
            assert store.items["key"].value == bytes([number])
        while leader.waiting and chance.random() < 0.3:
            seen.append(store.items["key"].value)
            store.apply(*leader.waiting.pop(chance.randrange(len(leader.waiting))))
        seen.append(store.items["key"].value)
    assert seen == sorted(seen)


async def test_a_late_heartbeat_changes_nothing():
    sender = HeartbeatSender(leader := PausedLeader(store := Etcd()), WorkerId("a", 0, "a:1", "a"))

    async def beat():
        await sender.beat(1.0, {}, (), has_given_up=False, is_slow=False)

    await beat()
    with leader.paused():
        await beat()
    await beat()
    latest = dict(store.items)
    leader.wake()
    assert store.items == latest


async def test_a_late_record_of_progress_changes_nothing(scene):  # noqa: F811
    recorder = ProgressRecorder(leader := PausedLeader(scene.store), scene.owner)
    with leader.paused():
        await recorder.record()
    await scene.decide(2)
    await recorder.record()
    latest = dict(scene.store.items)
    leader.wake()
    assert scene.store.items == latest
