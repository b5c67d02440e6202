"""The upgrade gate opens once every listed replica runs this release, and then shuts out the last one."""

import time

import msgspec
import pytest

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.records import Accepted, Entry, Head, Opened
from lowmere.replica.owner.fence_reader import FenceReader
from lowmere.replica.ownership.assignment import assign
from lowmere.replica.ownership.heartbeat import (
    DEAD_AFTER_BEATS,
    FailureDetector,
    Heartbeat,
    HeartbeatSender,
)
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.ownership.plan import Assign
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import under
from lowmere.store.feeder_log import FeederLog, Fenced, stored_bytes
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.restore import plan
from lowmere.store.upgrade import is_upgraded, mark_upgraded
from tests.coordinator.test_worker import SETTINGS
from tests.schedules.etcd import Etcd
from tests.upgrade.test_stored_data import OldData


class Replicas:
    """The heartbeats of replicas a, b and c, in a store that the last release founded."""

    def __init__(self):
        self.store = Etcd()
        self.store.put(layout.SETTINGS, encode(SETTINGS))
        self.store.put(layout.FEEDERS, encode({}))
        self.senders = {name: HeartbeatSender(self.store, WorkerId(name, 0, "", "")) for name in "abc"}

    async def beat(self, new, old=""):
        """Returns the view of the last of `new`."""
        for name in old:
            fields = {"worker": WorkerId(name, 0, "", "old"), "wall_s": time.time(), "generation": 1}
            self.store.put(f"{layout.WORKERS}{name}/0", b"\3" + msgspec.msgpack.encode(fields))
        for name in new:
            view = await self.senders[name].beat(1.0, {}, (), has_given_up=False, is_slow=False)
        return view

    @property
    def are_seen_upgraded(self):
        return self.senders["a"].has_seen_upgraded("abc")

    def format_of(self, name):
        return self.store.items[f"{layout.WORKERS}{name}/0"].value[0]


async def test_the_gate_waits_for_the_last_replica_and_heartbeats_stay_readable_until_then():
    replicas = Replicas()
    for _ in range(3):
        view = await replicas.beat("ba", old="c")
    assert not replicas.are_seen_upgraded and not view.is_upgraded and len(view.live) == 3
    assert replicas.format_of("a") == Heartbeat.RELEASED_FORMAT
    await replicas.beat("cba")
    assert replicas.are_seen_upgraded


@pytest.mark.parametrize("rolled_back", ["", "c"])
async def test_a_replica_that_once_ran_this_release_does_not_count_once_it_has_stopped(rolled_back):
    replicas = Replicas()
    for _ in range(2):
        await replicas.beat("ca", old="b")
    for _ in range(DEAD_AFTER_BEATS):
        await replicas.beat("a", old="b" + rolled_back)
    await replicas.beat("ba", old=rolled_back)
    assert not replicas.are_seen_upgraded


async def test_a_heartbeat_that_was_never_seen_to_change_does_not_count():
    replicas = Replicas()
    await replicas.beat("cb")
    await replicas.beat("a")
    await replicas.beat("ba")
    assert not replicas.are_seen_upgraded


async def test_a_replica_that_is_rolled_back_after_the_gate_opened_is_refused_and_named():
    replicas = Replicas()
    await mark_upgraded(replicas.store, list_revision=0)
    for _ in range(2):
        view = await replicas.beat("ba", old="c")
    assert view.is_upgraded and {each.replica for each in (*view.live, *view.missed)} == {"a", "b"}
    assert replicas.format_of("a") > Heartbeat.RELEASED_FORMAT  # which its workers and its API must read
    detector = FailureDetector()
    detector.is_upgraded = True
    detector.observe(*await replicas.store.read(under(layout.WORKERS)), 0, 5, lambda *_: True)
    assert detector.to_upgrade("abc") == ("c",)


async def test_the_gate_stays_shut_if_the_replica_list_has_changed():
    store = Etcd()
    await mark_upgraded(store, store.put(layout.REPLICA_LIST, b"") - 1)
    assert not await is_upgraded(store)


async def test_a_new_coop_is_upgraded_and_restoring_an_earlier_backup_leaves_it_so():
    await found(store := Etcd(), Bootstrap(SETTINGS, ()))
    assert await is_upgraded(store)
    writes = plan({key: item.value for key, item in store.items.items()}, OldData("0.6.0").store)
    assert writes and layout.UPGRADED not in {each.key for each in writes}


@pytest.mark.parametrize("upgraded", [False, True])
async def test_a_rounds_log_and_head_take_their_new_formats_only_once_every_replica_can_read_them(upgraded):
    keys, store, old = layout.FeederKeys("feeder"), Etcd(), OldData("format-8").store
    entries = [decode(old[key], Entry) for key in old if keys.entry(0) <= key < keys.entry(layout.LAST)]
    accepted = next(each for each in entries if isinstance(each, Accepted))
    opened = next(each for each in entries if isinstance(each, Opened) and each.round == accepted.round)
    head = decode(old[keys.head], Head)
    log = FeederLog(store, "feeder", store.put(keys.owner, b""))
    log.is_upgraded = upgraded
    for entry in opened, accepted:
        await log.append(entry, SETTINGS)
    assert (await log.load())[1] == [opened, accepted]
    written = store.items[keys.entry(opened.round, 1)].value, stored_bytes(head, upgraded)
    assert [each[0] for each in written] == ([Accepted.FORMAT, Head.FORMAT] if upgraded else [5, 5])


async def test_a_worker_from_before_the_last_release_is_given_no_feeder_and_is_named():
    replicas = Replicas()
    for _ in range(3):
        fields = {"worker": WorkerId("c", 0, "", "old"), "wall_s": time.time()}
        replicas.store.put(f"{layout.WORKERS}c/0", b"\2" + msgspec.msgpack.encode(fields))
        view = await replicas.beat("ba")
    assert {each.replica for each in view.live} == {"a", "b"} and not replicas.are_seen_upgraded


@pytest.mark.parametrize("upgraded", [False, True])
async def test_a_takeover_is_seen_at_once_by_a_lease_and_a_heartbeat_on_either_side_of_the_gate(upgraded):
    replicas, taker = Replicas(), WorkerId("c", 0, "", "old")
    store, leases = replicas.store, FenceReader(replicas.store)
    if upgraded:
        await mark_upgraded(store, list_revision=0)
    fence = (await assign(store, [Assign("f", 0, WorkerId("a", 0, "", ""))], 1.0))["f"]
    for _ in range(2):
        await leases.confirm("f", fence, 1.0)
        assert (await replicas.beat("a")).fences == {"f": fence}
    await assign(store, [Assign("f", fence, taker)], 1.0)
    assert (await replicas.beat("a")).owners == {"f": taker}
    with pytest.raises(Fenced):
        await leases.confirm("f", fence, 1.0)


async def test_a_restore_ends_every_lease_at_once():
    store = Replicas().store
    await mark_upgraded(store, list_revision=0)
    fence, leases = (
        (await assign(store, [Assign("f", 0, WorkerId("a", 0, "", ""))], 1.0))["f"],
        FenceReader(store),
    )
    await leases.confirm("f", fence, 1.0)
    await store.txn([], RecoveryMarker().writes())
    with pytest.raises(Fenced):
        await leases.confirm("f", fence, 1.0)
