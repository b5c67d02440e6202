"""Reading only what has changed: notices, tables and reading ahead."""

import asyncio

import pytest

from lowmere.core.protocol.codec import decode, encode
from lowmere.store import layout
from lowmere.store.client import Delete, Get, Put
from lowmere.store.notices import MOST_NAMED, Notices, notice_of
from lowmere.store.read_ahead import ReadAhead
from lowmere.store.tables import Table, refresh
from tests.coordinator.test_monitor import Store
from tests.schedules.etcd import Etcd


def cap_on(feeder_id):
    return Put(layout.FeederKeys(feeder_id).caps, b"")


def test_a_notice_names_the_feeders_whose_keys_are_written_unless_any_owner_may_read_one():
    writes = [
        cap_on("a/b"),
        Put(layout.FeederKeys("c").roster, b""),
        Put(layout.FEEDERS, b""),
        Delete(layout.TURN),
    ]
    assert decode(notice_of(writes).value, list[str]) == ["a/b", "c"]
    assert notice_of([*writes, Put(layout.tariff(1), b"")]).value == b""
    assert notice_of(cap_on(str(number)) for number in range(MOST_NAMED + 1)).value == b""


class Follower:
    def __init__(self):
        self.store, self.heard = Etcd(), []
        self.notices = Notices(self.heard.append)
        self.change("first")
        self.read()
        self.heard.clear()

    def change(self, feeder_id):
        self.store.apply((), [notice_of([cap_on(feeder_id)])], ())

    def read(self):
        self.notices.take_read(self.store._do(Get(layout.NOTICE)))


async def test_each_notice_is_taken_once_whether_the_watch_or_a_read_brings_it():
    follower = Follower()
    follower.change("a")
    follower.read()
    watching = asyncio.create_task(follower.notices.watch(follower.store))
    await asyncio.sleep(0)
    for feeder_id in "bc":
        follower.change(feeder_id)
    for _ in range(2):
        follower.read()
    watching.cancel()
    assert follower.heard == [["a"], ["b"], ["c"]]


def test_notices_that_the_watch_missed_wake_every_feeder_by_the_second_read():
    follower = Follower()
    for feeder_id in "ab":
        follower.change(feeder_id)
    for _ in range(2):
        follower.read()
    assert follower.heard == [None]


def test_a_store_that_has_gone_back_wakes_every_feeder_and_its_next_notice_is_heard():
    follower = Follower()
    follower.change("a")
    follower.read()
    follower.store = Etcd()
    for feeder_id in "bc":
        follower.change(feeder_id)
        follower.read()
    assert follower.heard == [["a"], None, ["c"]]


@pytest.mark.parametrize("then", ["nothing", "a deletion", "a loss"])
async def test_a_table_reads_only_what_changed_unless_a_key_or_the_store_was_lost(then):
    store, read = Etcd(), []
    table = Table("/t/", lambda item: read.append(item.key) or decode(item.value, int))
    store.apply((), [Put(f"/t/{name}", encode(1)) for name in "abc"], ())
    await refresh(store, table)
    read.clear()
    if then == "a loss":  # Its first revision is used again.
        store = Etcd()
        store.apply((), [Put(layout.GAP, b""), *(Put(f"/t/{name}", encode(3)) for name in "abc")], ())
    store.apply((), [Put("/t/d", encode(2)), *[Delete("/t/a")] * (then == "a deletion")], ())
    await refresh(store, table)
    assert table.rows == {each.key[-1]: decode(each.value, int) for each in store._do(Get("/t/", "/t0"))}
    assert (read == ["/t/d"]) == (then == "nothing")


@pytest.mark.parametrize("between", ["nothing", "a wait", "another read", "a write"])
async def test_what_was_read_ahead_stands_only_until_the_task_does_anything_else(between):
    ahead = ReadAhead(store := Store())
    await ahead.fetch([Get("/a"), Get("/b")])
    store.put("/a", b"new")
    if between == "a wait":
        await asyncio.sleep(0)
    elif between != "nothing":
        await ahead.txn((), [Get("/c") if between == "another read" else Put("/b", b"")])
    assert bool(*await ahead.read(Get("/a"))) == (between != "nothing")
