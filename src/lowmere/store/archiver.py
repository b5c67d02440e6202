"""Moving old history out of the store, once most replicas hold it as segments.

Each replica cuts the same segments from the same keys, saves them, and notes that. The one whose note makes a
majority swaps the keys for the segment's entry in the index, in one transaction. So history is always on most
replicas' disks, in one form or the other, and nothing is sent between replicas but the notes.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator, Mapping, Sequence

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.settings import Settings
from lowmere.store import layout
from lowmere.store.client import Client, Condition, Delete, Get, Item, NoneNewer, Put, RevisionIs, under
from lowmere.store.draws import KEPT_DAYS
from lowmere.store.pages import DEADLINE_S, read_items, read_pages
from lowmere.store.segments import (
    ARCHIVED,
    AUDIT,
    Segment,
    Source,
    index_from,
    number_of,
    segments_in,
    series_of,
)
from lowmere.store.versions import digests_in

ROUNDS, DAYS, PACKS, ENTRIES = 24, 7, 60, 20_000  # in a whole segment of each kind
LATEST = 2  # rounds and days stay in the store, where they are still signed or written
LATEST_ENTRIES = 1000
MAX_DELETIONS = 1000  # in one request

Hold = Callable[[Segment, bytes], Awaitable[None]]  # returns once this replica has saved a segment


def runs_due(series: str, keys: Sequence[str]) -> Iterator[list[str]]:
    """The runs of a series' sorted keys that should each become a segment. Raises ValueError."""
    if series == AUDIT:
        yield from _whole_runs(keys[: max(len(keys) - LATEST_ENTRIES, 0)], ENTRIES)
    elif series.startswith("versions/"):
        yield from _whole_runs([key for key in keys if layout.is_pack(key)], PACKS)
    else:
        size = ROUNDS if series.startswith("evidence/") else DAYS
        numbers = sorted({number_of(key) for key in keys})
        place = {number: (number // size, number - index) for index, number in enumerate(numbers)}
        staying = {place[number] for number in numbers[-LATEST:]}
        runs = itertools.groupby(keys, lambda key: place[number_of(key)])  # Each has no gap.
        yield from (list(run) for at, run in runs if at not in staying)


def _whole_runs(keys: Sequence[str], size: int) -> Iterator[list[str]]:
    return (list(keys[first : first + size]) for first in range(0, len(keys) - size + 1, size))


def segment_of(values: Mapping[str, bytes]) -> tuple[Segment, bytes]:
    """The segment of one run's values, and its file's bytes. Raises ValueError."""
    series = series_of(next(iter(values)))
    numbers = digests_in(values).keys() if series.startswith("versions/") else list(map(number_of, values))
    segment, data = Segment.of(series, min(numbers), max(numbers), values)
    if segments_in([segment.key]) != [segment]:
        raise ValueError(f"no key of the index can name {series} from {segment.first} to {segment.last}")
    return segment, data


def numbers_in(key: str, value: bytes) -> list[int]:
    """The rounds, days, versions or nanoseconds that a key of history is about; none if it is malformed."""
    with contextlib.suppress(Malformed, ValueError, IndexError):
        return list(digests_in({key: value})) if layout.is_pack(key) else [number_of(key)]
    return []


def in_range_of(segment: Segment, values: Mapping[str, bytes]) -> dict[str, bytes]:
    """Those of the values that are of the segment's series, and within its numbers."""
    prefix = segment.prefix
    return {
        key: value
        for key, value in values.items()
        if key.startswith(prefix)
        and any(segment.first <= each <= segment.last for each in numbers_in(key, value))
    }


def cut_from(values: Mapping[str, bytes]) -> Source:
    """A source of the segments that can be made again from these values, as they stood before they moved."""

    def cut(segment: Segment) -> bytes | None:
        prefix = segment.prefix
        keys = sorted(key for key in values if key.startswith(prefix) and layout.is_pack(key))
        # Packs are taken in the order of their names, so their segments' numbers overlap.
        runs = ({key: values[key] for key in run} for run in _whole_runs(keys, PACKS))
        for run in itertools.chain([in_range_of(segment, values)], runs):
            made, data = Segment.of(segment.series, segment.first, segment.last, run)
            if made == segment:
                return data
        return None

    return cut


def expired(index: Sequence[Segment], settings: Settings) -> list[Segment]:
    """Those of one series' segments that are no longer kept.

    It counts recorded rounds and days, and not the time, so a clock that is years ahead erases none early.
    """
    later: set[int] = set()
    newest_first = sorted(index, key=lambda each: -each.last)
    for count, each in enumerate(newest_first):
        if not (kept := {"evidence": settings.evidence_rounds, "draws": KEPT_DAYS}.get(each.kind)):
            break
        if sum(number > each.last for number in later) >= kept:
            return newest_first[count:]
        later.update(each.numbers)
    return []


class Archiver:
    """One replica's part in moving history. `replicas` gives the names in the replica list."""

    def __init__(
        self, client: Client, name: str, replicas: Callable[[], Collection[str]], hold: Hold
    ) -> None:
        self._client, self._name, self._replicas, self._hold = client, name, replicas, hold

    async def sweep(self, settings: Settings) -> None:
        """Saves every segment that is due, and moves those that most replicas have."""
        await self._withdraw_notes()
        for prefix in ARCHIVED:
            async for series, keys in self._keys_by_series(prefix):
                with contextlib.suppress(Malformed, ValueError, IndexError):  # A thief's keys stay.
                    for run in runs_due(series, keys):
                        await self._move(run, settings)

    async def _withdraw_notes(self) -> None:
        """Deletes our earlier notes, whose files may have been lost, and those of former replicas."""
        others = set(self._replicas()) - {self._name}
        async for page in read_pages(self._client, under(layout.HELD)):
            stale = [Delete(each.key) for each in page.items[0] if each.key.rpartition("/")[2] not in others]
            for first in range(0, len(stale), MAX_DELETIONS):
                await self._client.txn((), stale[first : first + MAX_DELETIONS], (), DEADLINE_S)

    async def _keys_by_series(self, prefix: str) -> AsyncIterator[tuple[str, list[str]]]:
        series, keys = "", list[str]()
        async for page in read_pages(self._client, replace(under(prefix), keys_only=True)):
            for name, items in itertools.groupby(page.items[0], lambda each: series_of(each.key)):
                if name != series:
                    yield series, keys
                    series, keys = name, []
                keys += [each.key for each in items]
        yield series, keys

    async def _move(self, run: list[str], settings: Settings) -> None:
        span = Get(run[0], run[-1] + "\0")
        pages = [page async for page in read_pages(self._client, span)]
        items = [each for page in pages for each in page.items[0]]
        if [each.key for each in items] != run:
            return
        segment, data = await asyncio.to_thread(segment_of, {each.key: each.value for each in items})
        await self._hold(segment, data)
        notes = _notes_of(segment)
        result = await self._client.txn((), [Put(notes.key + self._name, b""), notes], (), DEADLINE_S)
        holders, replicas = {each.key.removeprefix(notes.key) for each in result.items[1]}, self._replicas()
        if 2 * len(holders.intersection(replicas)) > len(replicas):
            await self._swap(segment, items, pages[0].revision, settings)

    async def _swap(self, segment: Segment, items: list[Item], revision: int, settings: Settings) -> None:
        """Whatever else deletes history takes a run's first key or its last, or else writes to it too."""
        span, notes = (items[0].key, items[-1].key + "\0"), _notes_of(segment)
        whole_index = index_from(segment.series)
        same: list[Condition] = [RevisionIs(each.key, each.revision) for each in (items[0], items[-1])]
        index = await read_items(self._client, whole_index) if segment.kind in ("evidence", "draws") else []
        # Later ones may be a wrong clock's or a thief's, and must not push the real ones out.
        earlier = [each for each in segments_in(item.key for item in index) if each.last <= segment.last]
        gone = expired([*earlier, segment], settings)
        writes: list[Put | Delete] = [
            Delete(*span),
            Delete(notes.key, notes.end),
            *(Delete(each.key) for each in set(gone) - {segment}),
            Put(segment.key, b""),
        ]
        await self._client.txn([NoneNewer(*span, revision), *same], writes, (), DEADLINE_S)


def _notes_of(segment: Segment) -> Get:
    return under(f"{layout.HELD}{segment.key}/")
