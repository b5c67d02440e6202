"""The outside copy costs what changed, and survives what a whole rewrite would. Only the store is a model."""

import asyncio
import errno
import itertools
import os
import threading
import time

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.errors import Unavailable
from lowmere.replica import outside_copy
from lowmere.replica.outside_copy import OutsideCopy, read_copy
from lowmere.store import copy_notes, layout, pages
from lowmere.store.audit import AuditEvent, change
from lowmere.store.backup import Backup, read_store, save
from lowmere.store.client import Delete, Get, Put, under
from lowmere.store.copy_notes import CopyNote
from lowmere.store.witness import CopiesDiffer
from tests.deployment.coop import in_background, until
from tests.hostile.api import Member
from tests.store import test_copied_versions
from tests.store.test_catching_up import with_copies

first, store = test_copied_versions.first, test_copied_versions.store


@pytest.fixture
async def config(tmp_path):
    return with_copies(tmp_path)[0]


@pytest.fixture
async def outside(config, store) -> OutsideCopy:
    store.decide(1)
    await (outside := OutsideCopy(config, store, store.clock)).catch_up()
    return outside


async def price(store, value: bytes = b"prices") -> None:
    await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(0), value)])


async def test_a_change_adds_only_its_own_bytes_with_one_sync(tmp_path, monkeypatch, store, outside):
    before, syncs = (tmp_path / "a").stat(), []
    monkeypatch.setattr(os, "fsync", syncs.append)
    await price(store)
    await outside.catch_up()
    after = (tmp_path / "a").stat()
    assert (after.st_ino, len(syncs)) == (before.st_ino, 1) and 0 < after.st_size - before.st_size < 400


async def test_no_request_grows_with_the_fleet(monkeypatch, config, store):
    monkeypatch.setattr(pages, "PAGE_BYTES", 2**16)
    for keys in (layout.FeederKeys(f"feeder-{number}") for number in range(300)):
        store.apply((), [Put(keys.claim("farm"), b"small"), Put(keys.register, bytes(4000))], ())
    sizes, member = [], Member(store)

    async def measure(operations):
        found = store.apply((), [each for each in operations if isinstance(each, Get)], ()).items
        values = (
            b"" if get.keys_only else each.value
            for get, items in zip(operations, found, strict=False)
            for each in items
        )
        sizes.append((len(operations), sum(map(len, values))))

    member.before = measure
    await (outside := OutsideCopy(config, member, store.clock)).catch_up()
    store.apply((), [Put(layout.FeederKeys(f"feeder-{number}").caps, b"cap") for number in range(300)], ())
    await outside.catch_up()
    assert max(count for count, _ in sizes) < 70 and max(size for _, size in sizes) < 2**17
    assert read_copy(config).values == await read_store(store)


async def test_what_no_other_voter_confirms_is_neither_copied_nor_noted(config, store):
    await (outside := OutsideCopy(config, member := Member(store), store.clock)).catch_up()
    note = store.items[layout.COPIES + "a"]

    async def differ(operations):
        if Get(layout.tariff(0), keys_only=True, may_lag=True) in operations:
            raise CopiesDiffer("it differs")

    await price(store)
    member.before = differ
    with pytest.raises(Unavailable, match="it differs"):
        await outside.catch_up()
    assert layout.tariff(0) not in read_copy(config).values and store.items[note.key] == note
    member.before = None
    await outside.catch_up()
    assert layout.tariff(0) in read_copy(config).values


@pytest.mark.parametrize("prefix", [layout.CHANGES, layout.EVIDENCE, layout.VERSIONS, layout.HEADS])
async def test_a_copy_is_kept_before_it_follows_a_deletion_of_history(tmp_path, store, outside, prefix):
    await price(store)
    await outside.catch_up()
    before = (tmp_path / "a").read_bytes()
    store.apply((), [Delete(prefix, under(prefix).end)], ())
    await outside.catch_up()
    assert [each.read_bytes() for each in tmp_path.glob("a.kept-*")] == [before]


async def test_a_copy_is_kept_when_the_store_is_rolled_back_under_it(tmp_path, config, store, outside):
    image = dict(store.items)
    await price(store)
    await outside.catch_up()
    before = (tmp_path / "a").read_bytes()
    store.roll_back(image)
    await outside.catch_up()
    assert [each.read_bytes() for each in tmp_path.glob("a.kept-*")] == [before]


async def test_a_file_that_is_rolled_back_in_place_is_written_whole_again(tmp_path, config, store, outside):
    old = (tmp_path / "a").read_bytes()
    await price(store)
    await outside.catch_up()
    (tmp_path / "a").write_bytes(old)
    await outside.catch_up()
    assert read_copy(config).values == await read_store(store)


async def test_a_sync_that_fails_confirms_nothing_and_loses_nothing(monkeypatch, config, store, outside):
    def fail(_):
        raise OSError(errno.ENOSPC, "No space left")

    await price(store)
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="No space left"):
        patch.setattr(os, "fsync", fail)
        await outside.catch_up()
    await change(store, "me", AuditEvent("more"), [], [])
    await outside.catch_up()
    assert read_copy(config).values == await read_store(store)


async def test_a_share_that_hangs_confirms_nothing_until_it_is_back(monkeypatch, config, store, outside):
    monkeypatch.setattr(outside_copy, "WRITE_S", 0.05)
    is_back = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: is_back.wait())
    try:
        for value in b"first", b"second":
            await price(store, value)
            with pytest.raises(Unavailable, match="timed out"):
                await outside.catch_up()
    finally:
        is_back.set()
    monkeypatch.setattr(outside_copy, "WRITE_S", 60)
    await outside.catch_up()
    assert read_copy(config).values == await read_store(store)


async def test_the_file_is_folded_and_holds_every_confirmed_change_meanwhile(
    tmp_path, monkeypatch, config, store, outside
):
    monkeypatch.setattr(outside_copy, "FOLD_BYTES", 0)
    monkeypatch.setattr(outside_copy, "FOLLOW_S", 0.001)
    first_size = (tmp_path / "a").stat().st_size
    async with in_background(outside.follow()):
        for number in range(40):
            await price(store, bytes([number]) * first_size)
            await outside.catch_up()
            assert read_copy(config).values == await read_store(store)
        await until(
            lambda: (tmp_path / "a").stat().st_size < 8 * first_size and len([*tmp_path.glob(".a.*")]) == 0
        )
    assert not list(tmp_path.glob("a.kept-*"))


async def test_a_change_is_confirmed_while_a_fold_hangs_and_is_in_the_folded_file(
    tmp_path, monkeypatch, config, store, outside
):
    has_begun, may_end, syncs = threading.Event(), threading.Event(), itertools.count()
    monkeypatch.setattr(os, "fsync", lambda _: next(syncs) or has_begun.set() or may_end.wait())
    inode, folding = (tmp_path / "a").stat().st_ino, asyncio.create_task(outside._fold())
    try:
        await until(has_begun.is_set)
        await price(store)
        await outside.catch_up()
    finally:
        may_end.set()
    await folding
    assert (tmp_path / "a").stat().st_ino != inode and read_copy(config).values == await read_store(store)


async def test_an_earlier_releases_copy_is_compared_and_then_appended_to(tmp_path, config, store):
    save(tmp_path / "a", Backup(config.member.cluster_id, 0.0, await read_store(store)))
    await price(store)
    await OutsideCopy(config, store, store.clock).catch_up()
    assert read_copy(config).values == await read_store(store) and not list(tmp_path.glob("a.kept-*"))


async def test_a_waiter_wakes_at_the_note_and_reads_nothing_meanwhile(monkeypatch, store):
    monkeypatch.setattr(copy_notes, "LOOK_S", 3600)
    store.put(layout.COPIES + "a", encode(CopyNote(time.time())))
    waiting = asyncio.create_task(copy_notes.until_held(store, 5, "a", "a"))
    await asyncio.sleep(1)
    store.keys_read = 0
    await asyncio.sleep(10)
    assert not (store.keys_read or waiting.done())
    store.put(layout.COPIES + "a", encode(CopyNote(time.time(), 5)))
    await asyncio.wait_for(waiting, 1)
