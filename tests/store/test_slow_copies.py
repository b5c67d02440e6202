"""What is confirmed, sent and shown while the outside copies lag. Only the store is a model."""

import asyncio
import os
import threading
import time
from functools import partial

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.errors import Unavailable
from lowmere.replica.copy_place import before_confirming
from lowmere.replica.monitoring.last_decisions import LastDecisions
from lowmere.replica.outside_copy import OutsideCopy, read_copy, with_a_witness
from lowmere.replica.signer import signing
from lowmere.store import copy_notes, layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Put, under
from lowmere.store.copy_notes import CopyNote
from tests.coordinator import test_monitor
from tests.deployment.coop import in_background
from tests.protocol.test_signer import A
from tests.store import test_copied_versions
from tests.store.test_catching_up import configs_from_init, confirm, with_copies

first, store = test_copied_versions.first, test_copied_versions.store


def note_lagging_copies(store, names: str) -> None:
    for name in names:
        store.put(layout.COPIES + name, encode(CopyNote(time.time())))


async def is_any_copy_written(store) -> bool:
    notes = copy_notes.fresh_notes(*await store.read(under(layout.COPIES)))
    return any(note.revision for note in notes.values())


async def test_several_replicas_confirm_a_stored_change_though_copies_lag(tmp_path, monkeypatch, store):
    """Limit L8: until a copy holds it, it is only on most replicas' disks."""
    monkeypatch.setattr(copy_notes, "CHANGE_S", 0.01)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    config = with_a_witness(configs_from_init(tmp_path, 3, "127.0.0.1")[0])
    note_lagging_copies(store, "abc")
    await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(0), b"prices")])
    await before_confirming(config, store)
    assert not await is_any_copy_written(store)
    await OutsideCopy(config, store, store.clock).catch_up()
    assert read_copy(config).values[layout.tariff(0)] == b"prices"


async def test_a_named_copy_holds_a_change_before_it_is_confirmed_though_others_lag(
    tmp_path, monkeypatch, store
):
    monkeypatch.setattr(copy_notes, "CHANGE_S", 0.01)
    config = with_copies(tmp_path, 3)[0]
    note_lagging_copies(store, "abc")
    await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(0), b"prices")])
    await confirm(config, store)
    assert read_copy(config).values[layout.tariff(0)] == b"prices"


async def test_several_replicas_publish_a_stored_version_though_copies_lag(monkeypatch, store):
    """Limit L8: after the wait for the copies, it is only on most replicas' disks."""
    monkeypatch.setattr(signing, "COPY_S", 0.01)
    note_lagging_copies(store, "abc")
    store.decide(1)
    for signer in store.new_signers("abc"):
        await signer._look()
    assert await store.version() == 1 and not await is_any_copy_written(store)


async def test_status_shows_no_refusal_that_no_copy_holds(monkeypatch, store):
    monkeypatch.setattr(signing, "COPY_S", 0.01)
    monkeypatch.setattr(store, "count", partial(test_monitor.Store.count, store), raising=False)
    store.write(replace(store.outcome(1, version=0), policy=STARTING_POLICY))
    await store.new_signers("a")[0]._look()
    shown = await LastDecisions(A.cluster_key).read(store, "feeder", 1, 0)
    assert not shown or shown.refusals == 0


@pytest.mark.parametrize("other", ["named", "a spare", "lost too", "stopped"])
async def test_a_replica_whose_share_is_lost_confirms_only_what_another_named_copy_holds(
    tmp_path, monkeypatch, store, other
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    ours, theirs, _ = with_copies(tmp_path, 3)
    theirs = with_a_witness(replace(theirs, outside_copy=None)) if other == "a spare" else theirs
    await (their_copy := OutsideCopy(theirs, store, store.clock)).catch_up()
    for name in "ab" if other == "lost too" else "a":
        (tmp_path / name).unlink()
    async with in_background(asyncio.sleep(0) if other == "stopped" else their_copy.follow()):
        await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(0), b"prices")])
        if other == "named":
            await confirm(ours, store)
            assert read_copy(theirs).values[layout.tariff(0)] == b"prices"
        else:
            with pytest.raises(Unavailable, match="Mount its storage"):
                await confirm(ours, store)


async def test_a_copy_that_the_last_release_keeps_is_not_taken_for_a_named_one(tmp_path, store):
    """Its note does not say whether it is only a spare."""
    ours = with_copies(tmp_path, 3)[0]
    (tmp_path / "a").unlink()
    await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(0), b"prices")])
    store.put(layout.COPIES + "b", encode(CopyNote(time.time(), revision=2**40)))
    with pytest.raises(Unavailable, match="Mount its storage"):
        await confirm(ours, store)


@pytest.mark.real_time
async def test_a_replica_whose_share_hangs_confirms_what_another_named_copy_holds(
    tmp_path, monkeypatch, store
):
    monkeypatch.setattr(copy_notes, "SLOW_S", 0.01)
    ours, theirs, _ = with_copies(tmp_path, 3)
    await change(store, "me", AuditEvent("priced"), [], [Put(layout.tariff(0), b"prices")])
    await OutsideCopy(theirs, store, store.clock).catch_up()
    is_back = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: is_back.wait())
    try:
        await confirm(ours, store)
    finally:
        is_back.set()
