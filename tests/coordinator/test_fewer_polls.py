"""Between rounds, and for `status`, the store and the supervisors are asked only what may have changed."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.replica.monitoring.roll_call import RollCall
from lowmere.replica.owner.fence_reader import FenceReader, Follower
from lowmere.replica.worker.witness_check import FAILING_AFTER_BEATS, READ_EVERY_S, WitnessCheck
from lowmere.store import layout
from lowmere.store.client import Get, StoreUnavailable
from lowmere.store.etcd.config import Peer
from lowmere.store.notices import NoticeLog
from lowmere.store.polling import sleep_to_poll
from tests.schedules.etcd import Etcd

PEERS = [Peer(name, *[f"https://{name}:1"] * 3) for name in "abc"]


class Supervisors:
    """Those that are paused answer once they are resumed, if that is within the deadline."""

    def __init__(self):
        self.paused, self.stopped = set(), set()

    async def survey(self, peers, _):
        names, until_s = {each.name for each in peers}, time.monotonic() + 1
        await asyncio.sleep(0.01)
        while names & self.paused and time.monotonic() < until_s:
            await asyncio.sleep(0.01)
        return dict.fromkeys(names - self.paused - self.stopped, "status")


async def test_a_silent_supervisor_is_waited_for_once_and_counts_again_as_soon_as_it_answers():
    async def called():
        began_s = time.monotonic()
        return "".join(sorted(await roll_call.statuses(PEERS))), round(time.monotonic() - began_s)

    roll_call = RollCall(supervisors := Supervisors(), SimpleNamespace(deadline_s=1.0, cluster_id=""))
    supervisors.paused, supervisors.stopped = {"b"}, {"c"}
    assert await called() == ("a", 1)
    await asyncio.sleep(100.5)
    assert await called() == ("a", 0)
    supervisors.stopped = set()
    assert await called() == ("ac", 0)
    supervisors.paused = set()
    await asyncio.sleep(0.02)
    assert await called() == ("abc", 0)
    supervisors.paused = {"c"}
    assert await called() == ("ab", 1)
    roll_call.close()


@pytest.mark.parametrize(
    ("values", "missed", "expected"),
    [
        ([["a"], [], ["b", "c"]], None, {"a", "b", "c"}),
        ([["a"], ["b"], ["c"]], 2, {"a", "b", "c"}),  # The last is read.
        ([["a"], ["b"], ["c"]], 1, None),
        ([["a"], None, ["c"]], None, None),
    ],
)
async def test_the_changed_feeders_are_known_only_if_every_notice_was_seen_and_names_some(
    values, missed, expected
):
    async def watch_events(span, after, on_events):
        def lossy(items, revision):
            if not items or missed is None or items[0].writes != missed + 2:
                on_events(items, revision)

        await store.watch_events(span, after, lossy)

    store, log = Etcd(), NoticeLog()
    store.put(layout.NOTICE, b"")
    old = store.items[layout.NOTICE]
    watching = asyncio.create_task(log.watch(SimpleNamespace(watch_events=watch_events)))
    await asyncio.sleep(1)
    for each in values:
        store.put(layout.NOTICE, b"" if each is None else encode(each))
    assert log.changed_between(old, store.items[layout.NOTICE]) == expected
    assert log.changed_between(store.items[layout.NOTICE], old) is None
    watching.cancel()


class Counting(Etcd):
    def __init__(self):
        super().__init__()
        self.checks, self.has_witness = 0, True

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        self.checks += list(then) == [Get(layout.NOTICE)]
        if not self.has_witness:
            raise StoreUnavailable("no other replica confirms it")
        return self.apply(conditions, then, otherwise)


async def test_a_worker_whose_leases_are_renewed_needs_no_other_read_to_know_that_it_has_a_witness():
    fences = FenceReader(store := Counting())
    follower = Follower("a", store.put(layout.FeederKeys("a").owner, b""), lambda: None, lambda _: None)
    check = WitnessCheck(store, fences)
    tasks = [asyncio.create_task(each) for each in (fences.follow(follower), check.run())]
    await asyncio.sleep(60)
    assert store.checks == 0
    store.has_witness = False
    await asyncio.sleep(READ_EVERY_S + 0.02)
    for _ in range(FAILING_AFTER_BEATS):
        check.count_beat()
    assert check.is_failing
    for task in tasks:
        task.cancel()


async def test_polls_fall_together_whenever_they_began_and_are_a_period_apart():
    async def polls_s(after_s, period_s):
        await asyncio.sleep(after_s)
        return [round(await sleep_to_poll(period_s) or time.time() - began_s, 2) for _ in range(4)]

    await sleep_to_poll(1.0)
    began_s = time.time()
    assert await asyncio.gather(polls_s(0.13, 0.5), polls_s(0.71, 1.0)) == [[0.5, 1, 1.5, 2], [1, 2, 3, 4]]
