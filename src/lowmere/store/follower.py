"""The store's lasting keys as of one revision, kept up to date from one watch.

The watch opens first, and the keys are then read in pages. Its writes mend whatever changed meanwhile, so the
result is of one moment, however long the read takes. Every key lasts unless it is listed here, so a new kind
of key is backed up without anyone's care.
"""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, StoreUnavailable, revision_of, under
from lowmere.store.coming_votes import ComingVotes
from lowmere.store.pages import DEADLINE_S, read_items, read_pages

# These describe the running processes, and would mislead any others.
WORKING = (
    layout.NOTES,
    *(layout.ROOT + name for name in ("digest/", "gap", "log/", "members/", "notice", "owners/", "workers/")),
    *(layout.ROOT + name for name in ("live/", "progress/", "report-counts/", "reports/", "roll/")),
    layout.ROOT + "openadr/",
    layout.FETCH_ERRORS,
    layout.EPOCHS,  # Whoever had its keys could falsify the live sum.
)
EVERY_KEY = Get("\0", chr(0x10FFFF))  # so that the watch tells of every revision
CONFIRMED_KEYS = 64
REPLAYED = 8  # of the watch's last replies, which a new watch must repeat to show that the store is the same
_COMING = layout.COMING_VOTES + layout.VOTES

Changes = dict[str, bytes | None]  # by key; None is a deletion


class Batch(NamedTuple):
    """What has changed between two revisions."""

    changes: Changes
    replaced: dict[str, bytes]  # the earlier values of those keys


class StoreFollower:
    """Holds the store's lasting values. Create it inside a running event loop, and close it.

    `with_coming_votes` counts those that wait for the outside copies as stored. `on_awaited` is called at
    each such vote (see `ComingVotes`), at each change or write of `awaited_key`, and when the watch ends.
    """

    def __init__(
        self,
        client: Client,
        with_coming_votes: bool = False,
        on_awaited: Callable[[], None] = lambda: None,
        awaited_key: str = layout.NOTICE,
        majority: Callable[[], int] = int,
    ) -> None:
        self.values: dict[str, bytes] = {}  # Only `advance` changes these three.
        self.gap = b""  # the marker of the last restore or recovery
        self.revision = 0
        self.awaited_revision = 0  # of the last change or coming vote that the watch has seen
        self._client, self._with_coming_votes, self._on_awaited = client, with_coming_votes, on_awaited
        self._awaited_keys, self._is_read = (layout.NOTICE, awaited_key), False
        self._coming_votes = ComingVotes(majority, on_awaited)
        self._pending: Changes = {}
        self._seen_revision, self._last_put = -1, layout.NOTICE
        self._has_moved = asyncio.Event()
        self._recent = deque[list[Item]](maxlen=REPLAYED)
        self._open_watch(0, self._on_events)

    def _open_watch(self, after_revision: int, on_events: Callable[[list[Item], int], None]) -> None:
        self._watch = asyncio.create_task(self._client.watch_events(EVERY_KEY, after_revision, on_events))
        self._watch.add_done_callback(self._on_end)

    @property
    def has_ended(self) -> bool:
        """Whether its watch has."""
        return self._watch.done()

    def close(self) -> None:
        """Ends the watch."""
        self._watch.cancel()

    async def resume(self) -> bool:
        """Opens an ended watch again where it stopped, as after an election. Raises StoreUnavailable.

        Returns False if the store has forgotten that revision, or has become another, which a rollback or a
        recovery makes it. That takes a new follower.
        """
        if not self.has_ended:
            return True
        last, seen = [*itertools.chain(*self._recent)], self._seen_revision
        if not last or await self._stored_revision() < seen:
            return False
        replayed = list[Item]()

        def on_events(items: list[Item], revision: int) -> None:
            replayed.extend(each for each in items if each.revision <= seen)
            self._on_events(items, revision)

        self._recent.clear()
        self._seen_revision = -1
        self._open_watch(last[0].revision - 1, on_events)
        with contextlib.suppress(StoreUnavailable):
            await self._reach(seen)
            if replayed == last:
                return True
        self.close()
        return False

    async def _stored_revision(self) -> int:
        return (await self._client.txn((), [Get(layout.NOTICE)])).revision

    async def advance(self, must_read: bool = True) -> Batch:
        """Brings the values up to a revision no earlier than the call. Raises StoreUnavailable.

        Without `must_read` that is only as far as the watch has told, which saves a read.
        The first call reads them all, and its batch holds only what changed meanwhile.
        """
        must_read = must_read or not self._is_read
        if not self._is_read:
            await self._reach(0)
            await self._read_whole()
        if must_read:
            await self._reach(await self._stored_revision())
        changes, revision, self._pending = self._pending, self._seen_revision, {}
        try:
            await self._confirm(changes)
        except BaseException:
            self._pending = changes | self._pending
            raise
        if layout.GAP in changes:
            self.gap = changes.pop(layout.GAP) or b""
        changes = {key: value for key, value in changes.items() if value != self.values.get(key)}
        batch = Batch(changes, {key: self.values[key] for key in changes if key in self.values})
        apply(changes, self.values)
        self.revision = revision
        return batch

    async def _read_whole(self) -> None:
        values: dict[str, bytes] = {}
        votes: dict[str, list[Item]] = {}
        for span in _all_but(set(WORKING) - {layout.GAP}):
            async for page in read_pages(self._client, span):
                values |= {each.key: each.value for each in page.items[0]}
                votes |= {each.key: [each] for each in page.items[0] if each.key.startswith(layout.VOTES)}
        for each in await read_items(self._client, under(_COMING)) if self._with_coming_votes else ():
            if each.revision > revision_of(votes.get(key := each.key.removeprefix(layout.COMING_VOTES), ())):
                values[key] = each.value
        self.gap = values.pop(layout.GAP, b"")
        self.values, self._is_read = {key: values[key] for key in values if _lasts(key)}, True

    async def _confirm(self, changes: Changes) -> None:
        """Has another voter agree with our member, which alone the watch has heard.

        A member that has missed a write gives every later one another revision, so the last keys show it.
        """
        keys = {self._last_put, *itertools.islice(reversed(changes), CONFIRMED_KEYS)}
        await self._client.txn((), [Get(key, keys_only=True, may_lag=True) for key in sorted(keys)])

    async def _reach(self, revision: int) -> None:
        try:
            async with asyncio.timeout(DEADLINE_S):
                while not self.has_ended:
                    if self._seen_revision >= revision:
                        return
                    self._has_moved.clear()
                    await self._has_moved.wait()
        except TimeoutError:
            self.close()
            raise StoreUnavailable("etcd's watch has fallen silent") from None
        failure = None if self._watch.cancelled() else self._watch.exception()
        raise failure or StoreUnavailable("the watch has been closed")

    def _on_events(self, items: list[Item], revision: int) -> None:
        for item in items:
            key, value = item.key, item.value if item.writes else None
            self._last_put = key if item.writes else self._last_put
            if self._with_coming_votes and item.writes and key.startswith(_COMING):
                self._pending[key.removeprefix(layout.COMING_VOTES)] = value
            elif _lasts(key) or key == layout.GAP:
                self._pending[key] = value
            if item.writes and key.startswith(layout.DIGESTS):
                self._coming_votes.note_digest(key)
            elif item.writes and key.startswith(_COMING):
                self.awaited_revision = item.revision
                self._coming_votes.note_vote(key)
            elif item.writes and key in self._awaited_keys:
                self.awaited_revision = item.revision
                self._on_awaited()
        if items:
            self._recent.append(items)
        self._seen_revision = revision
        self._has_moved.set()

    def _on_end(self, watch: asyncio.Task[None]) -> None:
        self._has_moved.set()
        self._on_awaited()
        if not watch.cancelled():
            watch.exception()  # so that it is not logged


def apply(changes: Changes, values: dict[str, bytes]) -> None:
    """Makes the changes to the values."""
    for key, value in changes.items():
        if value is None:
            values.pop(key, None)
        else:
            values[key] = value


def _lasts(key: str) -> bool:
    return key.startswith(layout.ROOT) and not key.startswith(WORKING)


def _all_but(prefixes: Iterable[str]) -> list[Get]:
    whole, holes = under(layout.ROOT), [under(prefix) for prefix in sorted(prefixes)]
    firsts = [whole.key, *(str(hole.end) for hole in holes)]
    return [Get(*span) for span in zip(firsts, [*(hole.key for hole in holes), whole.end], strict=True)]
