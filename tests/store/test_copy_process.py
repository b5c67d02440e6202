"""What an outcome waits for in an outside copy, and what it doesn't. Only the store is a model."""

import asyncio
import shutil
import time

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.replica import outside_copy
from lowmere.replica.copy_place import before_confirming
from lowmere.replica.history import History
from lowmere.replica.outside_copy import OutsideCopy, read_copy
from lowmere.store import copy_notes, layout
from lowmere.store.backup import read_store
from lowmere.store.client import Get, Put, StoreUnavailable, under
from lowmere.store.copy_notes import COMPARING, FETCHING, CopyNote, fresh_notes, until_held, watching_notes
from lowmere.store.segments import Segment
from tests.deployment.coop import in_background, until
from tests.hostile.api import Member
from tests.store import test_history
from tests.store.test_appended_copy import price
from tests.store.test_catching_up import CLOCK, with_copies
from tests.store.test_history_faults import lacking_in_copy

first, store, coop = test_history.first, test_history.store, test_history.coop
small_segments = test_history.small_segments


async def note_of(store, name: str) -> CopyNote:
    return fresh_notes(*await store.read(under(layout.COPIES)))[name]


async def test_a_copy_takes_a_change_without_waiting_for_another_replicas_history(
    tmp_path, monkeypatch, store
):
    config, was_copied = with_copies(tmp_path, 3)[0], []
    await (copy := OutsideCopy(config, store, CLOCK)).catch_up()
    segment, content = Segment.of("draws/feeder", 1, 2, {"a day": b"its draws"})

    def fetch(_):
        was_copied.append((layout.tariff(0) in (values := read_copy(config).values), segment.key in values))
        return content

    monkeypatch.setattr(History, "source", lambda *_: fetch)
    store.put(segment.key, b"")
    store.put(layout.tariff(0), b"prices")
    await copy.catch_up()
    assert was_copied == [(True, False)] and not lacking_in_copy(tmp_path / "a")


@pytest.mark.real_time
@pytest.mark.parametrize("copy_is", ["running", "restarted", "on a new share"])
async def test_an_outcome_is_not_held_while_a_fetch_of_history_hangs(tmp_path, monkeypatch, coop, copy_is):
    store, config, is_back, ask = coop.store, coop.configs[2], asyncio.Event(), History._ask

    async def hang(*arguments):
        await is_back.wait()
        return await ask(*arguments)

    monkeypatch.setattr(History, "_ask", hang)
    copy = OutsideCopy(config, store, CLOCK)
    if copy_is != "on a new share":
        await copy.catch_up()
    await coop.live(9)  # So the copy never has all of these keys, and can't cut their segments itself.
    await coop.sweep("ab")
    async with in_background((copy if copy_is == "running" else OutsideCopy(config, store, CLOCK)).follow()):
        try:
            await price(store)
            store.put(layout.COPIES + "a", encode(CopyNote(time.time(), revision := store._revision)))
            await asyncio.wait_for(until_held(store, revision, "ac", "c"), 15)
            note = await note_of(store, "c")
            assert (note.revision >= revision) == (copy_is != "restarted")
            assert note.failure == {"running": "", "restarted": COMPARING}.get(copy_is, FETCHING)
        finally:
            is_back.set()
        await before_confirming(config, store)
        whole = await read_store(store)
        await until(lambda: read_copy(config).values == whole)
    assert not lacking_in_copy(tmp_path / "c") and not list(tmp_path.glob("*.kept-*"))


async def test_a_file_that_is_deleted_from_beside_a_copy_is_back_in_seconds(tmp_path, coop):
    await coop.sweep()
    await (copy := OutsideCopy(coop.configs[0], coop.store, CLOCK)).catch_up()
    async with in_background(copy.follow()):
        await asyncio.sleep(60)
        next(tmp_path.glob("a.history/*/*/*")).unlink()
        await asyncio.sleep(2 * outside_copy.FOLLOW_S)
        assert not lacking_in_copy(tmp_path / "a") and not (await note_of(coop.store, "a")).failure


async def test_a_copy_fails_while_a_deleted_file_cannot_be_put_back(tmp_path, coop):
    await coop.sweep()
    await (copy := OutsideCopy(coop.configs[0], coop.store, CLOCK)).catch_up()
    async with in_background(copy.follow()):
        shutil.rmtree(folder := tmp_path / "a.history" / "draws")
        folder.write_text("in its way")
        await asyncio.sleep(2 * outside_copy.FOLLOW_S)
        assert not (await note_of(coop.store, "a")).is_working
        folder.unlink()
        await asyncio.sleep(3 * outside_copy.FOLLOW_S)
        assert not lacking_in_copy(tmp_path / "a") and not (await note_of(coop.store, "a")).failure


async def test_a_vote_costs_the_copy_one_read_and_one_write_and_its_signer_none(tmp_path, store):
    copys, signers, requests = Member(store), Member(store), []
    await (copy := OutsideCopy(*with_copies(tmp_path), copys, CLOCK)).catch_up()

    async def count(operations):
        requests.append(type(operations[0]))

    async with in_background(copy.follow()):
        with watching_notes(signers):
            for vote in b"to open the watch", b"counted":
                await asyncio.sleep(1)
                copys.before = signers.before = count if vote == b"counted" else None
                await until_held(
                    signers, store.put(layout.COMING_VOTES + layout.VOTES + "f/a", vote), "a", "a"
                )
    assert requests == [Get, Put]


async def test_a_watch_that_lags_behind_a_copys_recovery_lets_no_outcome_pass_it(monkeypatch, store):
    monkeypatch.setattr(copy_notes, "LOOK_S", 3600)
    for name in "ab":
        store.put(layout.COPIES + name, encode(CopyNote(time.time(), failure="no room")))
    with watching_notes(store):
        await asyncio.sleep(1)
        await until_held(store, 1, "ab", "a")
        store._followers, followers = [], store._followers
        revision = store.put(layout.COPIES + "b", encode(CopyNote(time.time(), 1)))
        store._followers = followers
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(until_held(store, revision, "ab", "a"), 5)


class Remembering(Member):
    """A member that can replay its writes to a watch, as etcd can until it compacts them."""

    def __init__(self, store) -> None:
        super().__init__(store)
        self.past = []
        store._followers.append((under("/"), lambda items, _: self.past.extend(items), asyncio.Event()))

    def end_watches(self) -> None:
        for _, _, ended in self.store._followers[1:]:
            ended.set()

    async def watch_events(self, span, after_revision, on_events):
        if self.is_out:
            raise StoreUnavailable("it has no leader")
        if missed := [each for each in self.past if 0 < after_revision < each.revision]:
            on_events(missed, missed[-1].revision)
        await self.store.watch_events(span, 0, on_events)


@pytest.mark.parametrize("is_the_same_store", [True, False])
async def test_after_an_election_a_copy_is_appended_to_unless_the_store_has_become_another(
    tmp_path, store, is_the_same_store
):
    (config,), member = with_copies(tmp_path), Remembering(store)
    await (copy := OutsideCopy(config, member, CLOCK)).catch_up()
    image, revision, past = dict(store.items), store._revision, list(member.past)
    await price(store, b"before")
    await copy.catch_up()
    inode, member.is_out = (tmp_path / "a").stat().st_ino, True
    member.end_watches()
    catching_up = asyncio.create_task(copy.catch_up())
    await asyncio.sleep(3)
    if not is_the_same_store:
        store.items, store._revision, member.past[:] = image, revision, past
    for day in range(1, 9):
        store.put(layout.tariff(day), b"meanwhile")
    member.is_out = False
    await catching_up
    assert read_copy(config).values == await read_store(store)
    assert (
        ((tmp_path / "a").stat().st_ino == inode) == is_the_same_store != bool([*tmp_path.glob("a.kept-*")])
    )
