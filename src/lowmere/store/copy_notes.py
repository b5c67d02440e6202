"""How far each replica's outside copy has got.

A change or an outcome waits for most copies, so that any quorum that comes back has one that holds it.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Iterator

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, StoreUnavailable, revision_of, under
from lowmere.store.notices import keep_watching

CHANGE_S = 5.0  # The change is in force meanwhile.
LOOK_S = 0.25  # between reads of the notes, should the watch on them fail
COPY_S = 20.0  # that an outcome waits for the outside copies, after which a slow one is failing
FRESH_S = 1200.0  # A replica that still keeps a copy notes that in each quarter-hour.


class CopyNote(Struct, frozen=True):
    """What one replica last stored about its copy."""

    time_s: float
    revision: int = 0  # up to which the copy holds every change
    failure: str = ""  # why it can't be written


def fresh_notes(items: list[Item]) -> dict[str, CopyNote]:
    """The notes, by replica, of those that still keep a copy."""
    notes = {}
    for item in items:
        with contextlib.suppress(Malformed):
            notes[item.key.removeprefix(layout.COPIES)] = decode(item.value, CopyNote)
    return {name: note for name, note in notes.items() if abs(time.time() - note.time_s) < FRESH_S}


async def until_copied(client: Client) -> None:
    """Waits a few seconds at most, until most of the copies that can be written hold every change so far."""

    def is_copied(notes: dict[str, CopyNote]) -> bool:
        working = [each for each in notes.values() if not each.failure]
        return not working or 2 * sum(each.revision >= revision for each in working) > len(working)

    with contextlib.suppress(StoreUnavailable, TimeoutError):
        async with asyncio.timeout(CHANGE_S):
            notices, notes = await client.read(Get(layout.NOTICE), under(layout.COPIES))
            revision = revision_of(notices)
            if not is_copied(fresh_notes(notes)):
                await _until(client, is_copied)


async def require_in_a_lone_copy(client: Client) -> None:
    """Raises StoreUnavailable if there is only one copy, and it lacks a change. Nothing else has it then."""
    notices, stored = await client.read(Get(layout.NOTICE), under(layout.COPIES))
    if len(notes := fresh_notes(stored)) == 1:
        (note,), revision = notes.values(), revision_of(notices)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0 if note.failure else CHANGE_S):
                await _until(client, lambda notes: any(each.revision >= revision for each in notes.values()))
                return
        raise StoreUnavailable("the outside copy does not hold the last change")


async def is_in_a_named_copy(client: Client, own_name: str) -> bool:
    """Whether another replica's named copy holds every change so far. It waits a few seconds for that."""

    def working(notes: dict[str, CopyNote]) -> list[CopyNote]:
        return [note for name, note in notes.items() if name in others and not note.failure]

    def is_held(notes: dict[str, CopyNote]) -> bool:
        return any(each.revision >= revision for each in working(notes))

    with contextlib.suppress(StoreUnavailable, TimeoutError):
        async with asyncio.timeout(CHANGE_S):
            notices, named = await client.read(Get(layout.NOTICE), under(layout.LASTING_COPIES))
            revision = revision_of(notices)
            others = {each.key.removeprefix(layout.LASTING_COPIES) for each in named} - {own_name}
            return is_held(await _until(client, lambda notes: is_held(notes) or not working(notes)))
    return False


async def until_held(client: Client, revision: int, signers: Collection[str], own_name: str) -> None:
    """Waits until the revision is in as many copies as a majority's `signers` can write. Others may be dead.

    It knows that its own has a copy, and a lone one's must hold it. Raises StoreUnavailable.
    """

    def is_held(notes: dict[str, CopyNote]) -> bool:
        notes = {own_name: CopyNote(0.0)} | notes
        working = {name: note for name, note in notes.items() if not note.failure}
        enough = max(len(working.keys() & signers), bool(working)) if len(signers) > 1 else 1
        return sum(each.revision >= revision for each in working.values()) >= enough

    await _until(client, is_held)


class _NoteWatch:
    """One watch on the notes, for all who wait on one client. Their reads then share a request too."""

    def __init__(self, client: Client) -> None:
        self.users = 0
        self.waiters: dict[asyncio.Event, Callable[[dict[str, CopyNote]], bool]] = {}
        self.notes: dict[str, Item] = {}  # by key, as last read or watched. No other voter confirms a watch.
        self.task = asyncio.create_task(keep_watching(client, under(layout.COPIES), self._wake))

    def _wake(self, notes: list[Item]) -> None:
        if not notes:  # It may now be another store, with lower revisions.
            self.notes.clear()
        self.take(notes)
        for has_news, is_enough in self.waiters.items():
            if not notes or is_enough(fresh_notes(list(self.notes.values()))):
                has_news.set()

    def take(self, notes: list[Item]) -> None:
        for each in notes:
            if each.revision > self.notes.setdefault(each.key, each).revision:
                self.notes[each.key] = each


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


async def _until(client: Client, is_enough: Callable[[dict[str, CopyNote]], bool]) -> dict[str, CopyNote]:
    """The notes, once they are enough. They are read at once, and again whenever the watch says so."""
    with watching_notes(client) as watch, contextlib.ExitStack() as stack:
        watch.waiters[has_news := asyncio.Event()] = is_enough
        stack.callback(watch.waiters.pop, has_news)
        while True:
            has_news.clear()
            (notes,) = await client.read(under(layout.COPIES))
            if is_enough(fresh := fresh_notes(notes)):
                return fresh
            watch.take(notes)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOK_S):
                    await has_news.wait()
