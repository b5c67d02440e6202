"""How far each replica's outside copy has got.

A change or an outcome waits for most copies, so that any quorum that comes back has one that holds it.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Iterator
from typing import NoReturn

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.errors import Unavailable
from lowmere.store import layout
from lowmere.store.client import (
    Client,
    Delete,
    Get,
    Item,
    Put,
    StoreUnavailable,
    read_record,
    revision_of,
    under,
)
from lowmere.store.notices import AGAIN_S
from lowmere.store.ordered_writes import OrderedWriter

CHANGE_S = 5.0  # The change is in force meanwhile.
WRITE_S = 20.0  # for one write of a copy; less than a command waits for its answer
SLOW_S = 2.0  # after which a change that waits for its replica's copy looks for another that holds it
RETRY_S = 0.25
LOOK_S = 0.25  # between reads of the notes, should the watch on them fail
COPY_S = 20.0  # that an outcome waits for the outside copies, after which a slow one is failing
FRESH_S = 1200.0  # A replica that still keeps a copy notes that in each quarter-hour.
# The failures that end by themselves. Changes are appended during the first, but not during the second.
FETCHING, COMPARING = "it is fetching files of history", "it is fetching history to compare with"


class CopyNote(Struct, frozen=True):
    """What one replica last stored about its copy."""

    time_s: float
    revision: int = 0  # up to which the copy holds every change; or did, before it failed
    failure: str = ""  # why it can't be written, or is not whole

    @property
    def is_working(self) -> bool:
        """Whether changes are being appended to the copy. It may still lack old history."""
        return self.failure in ("", FETCHING)


Notes = dict[str, CopyNote]  # by replica


class NoteWriter:
    """Stores one replica's latest note, while its copy goes on with the next append."""

    def __init__(self, client: Client, name: str, is_spare: Callable[[], bool]) -> None:
        self._client, self._name, self._is_spare = client, name, is_spare
        self._writer = OrderedWriter(client)
        self._latest = CopyNote(0.0)  # that is stored, or on its way
        self._storing: asyncio.Task[None] | None = None

    def is_due(self, awaited_revision: int) -> bool:
        """Whether the latest note is a failure, is getting old, or lacks a revision that is awaited."""
        note = self._latest
        is_old = abs(time.time() - note.time_s) > FRESH_S / 2
        return bool(note.failure) or is_old or note.revision < awaited_revision

    def write(self, note: CopyNote) -> None:
        """Begins to store a note, in place of any that still waits."""
        self._latest = note
        if not self._storing or self._storing.done():
            self._storing = asyncio.create_task(self._store())

    async def flush(self) -> None:
        """Returns once the latest note is stored, or that has failed."""
        if self._storing:
            await asyncio.shield(self._storing)

    def close(self) -> None:
        """Gives up any note that is on its way."""
        if self._storing:
            self._storing.cancel()

    async def _store(self) -> None:
        note, lasting = None, layout.LASTING_COPIES + self._name
        while note is not self._latest:
            note, kind = self._latest, Delete(lasting) if self._is_spare() else Put(lasting, b"")
            try:
                stored = note if note.is_working else replace(note, revision=await self._last_revision())
                await self._writer.txn((), [Put(layout.COPIES + self._name, encode(stored)), kind])
            except StoreUnavailable:
                if note is self._latest:  # It is noted again after the next append.
                    note = self._latest = CopyNote(0.0)

    async def _last_revision(self) -> int:
        note = await read_record(self._client, layout.COPIES + self._name, CopyNote)
        return note.revision if note else 0


def fresh_notes(items: list[Item]) -> Notes:
    """The notes, by replica, of those that still keep a copy."""
    notes = {}
    for item in items:
        with contextlib.suppress(Malformed):
            notes[item.key.removeprefix(layout.COPIES)] = decode(item.value, CopyNote)
    return {name: note for name, note in notes.items() if abs(time.time() - note.time_s) < FRESH_S}


async def until_confirmable(client: Client, own_name: str, own_path: str | None) -> None:
    """Waits until a change that was just stored is copied. `own_path` is None for a spare.

    Raises Unavailable if our copy is a named one, and no named copy holds the change.
    """
    with watching_notes(client):
        if own_path:
            await _until_in_a_named_copy(client, own_name, own_path)
        await until_copied(client)


async def _until_in_a_named_copy(client: Client, own_name: str, own_path: str) -> None:
    """Ours, unless it fails or hangs. One lost share must not fail commands while the others work."""
    own = asyncio.create_task(_failure_of_own(client, own_name, own_path))
    try:
        await asyncio.wait([own], timeout=SLOW_S)
        if (own.done() and not own.result()) or await _is_in_a_named_copy(client, own_name):
            return
        if failure := await own:
            raise Unavailable(failure)
    finally:
        own.cancel()


async def _failure_of_own(client: Client, name: str, path: str) -> str:
    """Has our copy take all that is stored, and returns why it can't; "" once it has."""
    reason, asked_s = "it timed out", time.time()

    def is_answered(notes: Notes) -> bool:
        nonlocal reason
        note = notes.get(name, CopyNote(0.0))
        if note.failure in (FETCHING, COMPARING):
            reason = note.failure
            return False
        return note.time_s >= asked_s if note.failure else note.revision >= revision

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WRITE_S):
            while True:
                try:
                    revision = (await client.txn((), [Put(layout.ASKED_COPIES + name, b"")])).revision
                    return (await _until(client, revision, is_answered))[name].failure
                except StoreUnavailable as error:  # as when a new replica list restarts etcd
                    reason = str(error)
                    await asyncio.sleep(RETRY_S)
    return f"can't bring `outside_copy` ({path}) up to date: {reason}"


async def until_copied(client: Client) -> None:
    """Waits a few seconds at most, until most of the copies that can be written hold every change so far."""

    def is_copied(notes: Notes) -> bool:
        working = [each for each in notes.values() if each.is_working]
        return not working or 2 * sum(each.revision >= revision for each in working) > len(working)

    with contextlib.suppress(StoreUnavailable, TimeoutError):
        async with asyncio.timeout(CHANGE_S):
            notices, notes = await client.read(Get(layout.NOTICE), under(layout.COPIES))
            revision = revision_of(notices)
            if not is_copied(fresh_notes(notes)):
                await _until(client, revision, is_copied)


async def require_in_a_lone_copy(client: Client, key: str) -> int:
    """Raises StoreUnavailable if there is only one copy, and it lacks the change that last wrote this key.

    Nothing else has it then. Returns a revision up to which no change needs this check.
    """
    result = await client.txn((), [Get(key, keys_only=True), under(layout.COPIES)])
    revision, notes = revision_of(result.items[0]), fresh_notes(result.items[1])
    if len(notes) != 1:
        return result.revision
    if not _reach(notes, revision) and all(each.is_working for each in notes.values()):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CHANGE_S):
                notes = await _until(client, revision, lambda notes: _reach(notes, revision))
    if not _reach(notes, revision):
        raise StoreUnavailable("the outside copy does not hold the last change")
    return max(each.revision for each in notes.values())


async def _is_in_a_named_copy(client: Client, own_name: str) -> bool:
    """Whether another replica's named copy holds every change so far. It waits a few seconds for that."""

    def working(notes: Notes) -> list[CopyNote]:
        return [note for name, note in notes.items() if name in others and not note.failure]

    def is_held(notes: Notes) -> bool:
        return any(each.revision >= revision for each in working(notes))

    with contextlib.suppress(StoreUnavailable, TimeoutError):
        async with asyncio.timeout(CHANGE_S):
            notices, named = await client.read(Get(layout.NOTICE), under(layout.LASTING_COPIES))
            revision = revision_of(notices)
            others = {each.key.removeprefix(layout.LASTING_COPIES) for each in named} - {own_name}
            return is_held(await _until(client, revision, lambda notes: is_held(notes) or not working(notes)))
    return False


async def until_held(client: Client, revision: int, signers: Collection[str], own_name: str) -> None:
    """Waits until the revision is in as many copies as a majority's `signers` can write. Others may be dead.

    It knows that its own has a copy, and a lone one's must hold it. Raises StoreUnavailable.
    """

    def is_held(notes: Notes) -> bool:
        notes = {own_name: CopyNote(0.0)} | notes
        working = {name: note for name, note in notes.items() if note.is_working}
        enough = max(len(working.keys() & signers), bool(working)) if len(signers) > 1 else 1
        return sum(each.revision >= revision for each in working.values()) >= enough

    await _until(client, revision, is_held)


def _reach(notes: Notes, revision: int) -> bool:
    return any(each.revision >= revision for each in notes.values())


class _NoteWatch:
    """One watch on the notes, for all who wait on one client. Their reads then share a request too."""

    def __init__(self, client: Client) -> None:
        self.users = 0
        self.waiters: dict[asyncio.Event, Callable[[Notes], bool]] = {}
        self.notes: Notes | None = None  # all of them, if a read has been made since the watch opened
        self._items: dict[str, Item] | None = None  # by key, while the watch is open
        self._client = client
        self.task = asyncio.create_task(self._keep_watching())

    async def _keep_watching(self) -> NoReturn:
        while True:
            with contextlib.suppress(StoreUnavailable):
                await self._client.watch_events(under(layout.COPIES), 0, self._on_events)
            self._items = self.notes = None  # It may now be another store, with lower revisions.
            await asyncio.sleep(AGAIN_S)

    def _on_events(self, written: list[Item], _: int) -> None:
        self._items = {} if self._items is None else self._items
        self._take(self._items, written, is_whole=self.notes is not None)
        for has_news, is_enough in self.waiters.items():
            if self.notes is None or is_enough(self.notes):
                has_news.set()

    async def read(self) -> Notes:
        """The notes as they are stored now."""
        items = self._items
        (found,) = await self._client.read(under(layout.COPIES))
        if items is not None and items is self._items:
            self._take(items, found, is_whole=True)
        return fresh_notes(found)

    def _take(self, items: dict[str, Item], news: list[Item], is_whole: bool) -> None:
        items |= {
            each.key: each for each in news if each.revision > items.setdefault(each.key, each).revision
        }
        self.notes = fresh_notes(list(items.values())) if is_whole else None


_watches: dict[Client, _NoteWatch] = {}  # while they have users


@contextlib.contextmanager
def watching_notes(client: Client) -> Iterator[_NoteWatch]:
    """Keeps the client's watch on the notes open. Each new one costs a TLS handshake."""
    watch = _watches[client] = _watches.get(client) or _NoteWatch(client)
    watch.users += 1
    try:
        yield watch
    finally:
        watch.users -= 1
        if not watch.users:
            _watches.pop(client).task.cancel()


async def _until(client: Client, revision: int, is_enough: Callable[[Notes], bool]) -> Notes:
    """The notes, once they are enough. They are read only if the watch can't tell, or stays silent.

    A watch may lag. But one that has brought a note of `revision` has brought all that were stored before it.
    """
    with watching_notes(client) as watch, contextlib.ExitStack() as stack:
        watch.waiters[has_news := asyncio.Event()] = is_enough
        stack.callback(watch.waiters.pop, has_news)
        has_news.set()
        while True:
            notes, is_silent = watch.notes, not has_news.is_set()
            has_news.clear()
            if notes is None or is_silent or (is_enough(notes) and not _reach(notes, revision)):
                notes = await watch.read()
            if is_enough(notes):
                return notes
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOK_S):
                    await has_news.wait()
