"""Which feeders each of the operator's changes is about, so that it wakes only their owners.

Every change writes `layout.NOTICE`. An empty value, as an earlier release writes, is about every feeder.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NoReturn

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, Operation, Put, StoreUnavailable

MOST_NAMED = 1000  # feeders in a notice. A change to more is taken for one to all.
MOST_LOGGED = 1000  # notices
AGAIN_S = 0.5  # after a watch has ended
_UNREAD = layout.FEEDERS, layout.OPERATORS, layout.NOTICE, layout.CLAIMS, layout.LOGOUTS  # by any owner


def notice_of(writes: Iterable[Operation]) -> Put:
    """The notice that goes with these writes."""
    feeder_ids = set[str]()
    for key in (each.key for each in writes if not each.key.startswith(_UNREAD)):
        if not key.startswith(layout.SET_FOR_ONE_FEEDER) or len(feeder_ids) == MOST_NAMED:
            return Put(layout.NOTICE, b"")
        feeder_ids.add(layout.feeder_of(key))
    return Put(layout.NOTICE, encode(sorted(feeder_ids)))


async def keep_watching(client: Client, span: Get, on_events: Callable[[list[Item]], None]) -> NoReturn:
    """Passes on the writes in a range, and an empty list whenever some may have been missed."""
    while True:
        with contextlib.suppress(StoreUnavailable):
            await client.watch_events(span, 0, lambda items, _: on_events(items))
        await asyncio.sleep(AGAIN_S)


class NoticeLog:
    """The latest notices, for one who reads the store only now and then."""

    def __init__(self) -> None:
        self._seen = deque[Item](maxlen=MOST_LOGGED)

    async def watch(self, client: Client) -> NoReturn:
        """Keep each notice as it is stored, until cancelled."""

        def take(items: list[Item]) -> None:
            self._seen.extend(items) if items else self._seen.clear()  # It may now be another store.

        await keep_watching(client, Get(layout.NOTICE), take)

    def named_after(self, old: Item) -> set[str]:
        """The feeders that the watch has seen named since that notice. There may be others."""
        return {each for notice in self._after(old) for each in _named_in(notice) or ()}

    def changed_between(self, old: Item, new: Item) -> set[str] | None:
        """The feeders that were changed between two reads of the notice. None if they may be any."""
        between = [each for each in self._after(old) if each.revision < new.revision]
        named = [_named_in(each) for each in (*between, new)]
        is_whole = (new.created, new.writes) == (old.created, old.writes + len(named))
        if new.revision <= old.revision or not is_whole or None in named:
            return None
        return {each for feeder_ids in named for each in feeder_ids or ()}

    def _after(self, old: Item) -> list[Item]:
        return [each for each in self._seen if each.revision > old.revision]


class Notices:
    """Follows the notices by a watch, with its caller's reads behind that.

    etcd counts a key's writes, so a notice that was missed shows. It is taken to be about every feeder.
    """

    def __init__(self, on_change: Callable[[Collection[str] | None], None]) -> None:
        """`on_change` is given the feeders that have changed; None is all of them."""
        self._on_change = on_change
        self._taken = self._read = Item(layout.NOTICE, b"", 0)

    async def watch(self, client: Client) -> NoReturn:
        """Take each notice as it is stored, until cancelled."""
        await keep_watching(client, Get(layout.NOTICE), self._take_written)

    def take_read(self, items: Sequence[Item]) -> None:
        """Take what a read found. One that is several notices ahead waits for the watch until the next."""
        earlier, self._read = self._read, items[0] if items else Item(layout.NOTICE, b"", 0)
        has_gone_back = self._read.revision < earlier.revision
        is_overdue = not earlier.revision or self._taken.revision < earlier.revision
        is_ahead = self._read.revision > self._taken.revision
        if has_gone_back or (is_ahead and (is_overdue or self._is_next(self._read))):
            self._take(self._read)

    def _take_written(self, items: list[Item]) -> None:
        for item in items:
            if item.revision > self._taken.revision:
                self._take(item)

    def _is_next(self, notice: Item) -> bool:
        return (notice.created, notice.writes) == (self._taken.created, self._taken.writes + 1)

    def _take(self, notice: Item) -> None:
        feeder_ids = _named_in(notice) if self._is_next(notice) else None
        self._taken = notice
        self._on_change(feeder_ids)


def _named_in(notice: Item) -> list[str] | None:
    with contextlib.suppress(Malformed):
        return decode(notice.value, list[str])
    return None
