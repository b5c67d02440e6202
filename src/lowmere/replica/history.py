"""A replica's segments of history: on its disk, beside its outside copy, and fetched from the others.

Every replica comes to hold every segment in both places, and mends a lost or damaged one from any other.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NoReturn

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.settings import Settings
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.copy_place import is_spare
from lowmere.runtime.clock import Clock
from lowmere.runtime.files import writing
from lowmere.runtime.threads import in_daemon_thread
from lowmere.store import layout
from lowmere.store.archiver import Archiver, cut_from
from lowmere.store.client import (
    BadRequest,
    Client,
    Delete,
    Get,
    Item,
    Put,
    StoreUnavailable,
    under,
    value_of,
)
from lowmere.store.draws import KEPT_DAYS
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.etcd.membership import RaftProgress
from lowmere.store.etcd.quota import ROOMY
from lowmere.store.etcd.status import SupervisorClient
from lowmere.store.pages import read_pages
from lowmere.store.recovery_marker import marker_in
from lowmere.store.segments import (
    Lacking,
    MissingHistory,
    Segment,
    SegmentFolder,
    Source,
    any_of,
    segments_in,
)

log = logging.getLogger(__name__)

FIRST_SWEEP_S, SWEEP_S = 10.0, 3600.0  # The files are also listed that often.
DAY_S = 86_400.0
CHECK_S = DAY_S  # between readings of every file
RETRY_S = 10.0
FETCH_S = 10.0  # for one replica, or the copy's storage, to give a segment
_TROUBLE = StoreUnavailable, BadRequest, Malformed, ValueError, OSError


class History:
    """Reads and keeps one replica's segments."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._config, self._member = config, config.member
        self.disk = SegmentFolder.on_disk(config.member.data_dir)
        self._copy_file = Path(config.outside_copy) if config.outside_copy else None
        self._copy = SegmentFolder.beside(self._copy_file) if self._copy_file else None
        self._usual = ""  # the replica that gave the last segment

    async def fetch(self, segment: Segment, link: SupervisorClient | None = None) -> bytes:
        """A segment's bytes, from wherever they are sound. Raises MissingHistory."""
        if data := await asyncio.to_thread(self.disk.read, segment):
            return data
        others = [each for each in current_peers(self._member) if each.name != self._member.name]
        for peer in sorted(others, key=lambda each: each.name != self._usual):
            with contextlib.suppress(StoreUnavailable):
                if await asyncio.to_thread(segment.is_in, data := await self._ask(peer, segment, link)):
                    self._usual = peer.name
                    return data
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FETCH_S):
                if self._copy and (data := await in_daemon_thread(self._copy.read, segment)):
                    return data
        raise segment.missing()

    async def _ask(self, peer: Peer, segment: Segment, link: SupervisorClient | None) -> bytes:
        async with (
            contextlib.nullcontext(link) if link else SupervisorClient.of(self._member, FETCH_S) as used
        ):
            url = f"{peer.supervisor_url}/history/{segment.kind}/{segment.digest}"
            return await used.fetch(url, name=peer.name)

    def source(self, link: SupervisorClient | None = None) -> Source:
        """`fetch` for other threads. Call this in the running event loop."""
        loop = asyncio.get_running_loop()

        def fetch(segment: Segment) -> bytes | None:
            with contextlib.suppress(MissingHistory):
                return asyncio.run_coroutine_threadsafe(self.fetch(segment, link), loop).result()
            return None

        return fetch

    def source_with(self, saved: Mapping[str, bytes]) -> Source:
        """As `source`, but a lost segment is made again and saved, if a backup's values have its keys."""
        return any_of([self.source(), self.disk.filled_from(cut_from(saved))])

    def take_in(self, keys: Iterable[str], source: Source) -> None:
        """Saves on the disk those of the segments, named by a backup's keys, that it has. This blocks."""
        for segment in segments_in(keys):
            if data := source(segment):
                with writing(self.disk.path):
                    self.disk.write(segment, data)

    async def hold(self, segment: Segment, data: bytes) -> None:
        """Returns once a new segment is saved wherever this replica must have it. Raises OSError."""
        await asyncio.to_thread(self.disk.write, segment, data)
        if self._copy and not is_spare(self._config):
            await in_daemon_thread(self._write, self._copy, segment, data)

    def _write(self, folder: SegmentFolder, segment: Segment, data: bytes) -> None:
        if folder is self._copy and self._copy_file:
            self._copy_file.stat()  # A bare mount point would take it too.
        folder.write(segment, data)

    async def keep(self, client: Client) -> None:
        """Sweeps the store and fills both folders, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._sweep(client))
            for folder in filter(None, (self.disk, self._copy)):
                tasks.create_task(self._keep_filled(client, folder))

    async def _sweep(self, client: Client) -> NoReturn:
        def names() -> list[str]:
            return [each.name for each in current_peers(self._member)]

        archiver, wait_s, told = Archiver(client, self._member.name, names, self.hold), FIRST_SWEEP_S, ""
        while True:
            await self._until_sweep_is_due(client, wait_s)
            wait_s = 6 * RETRY_S
            try:
                (stored,) = await client.read(Get(layout.SETTINGS))
                if settings := value_of(stored, Settings, None):
                    await archiver.sweep(settings)
                    wait_s = SWEEP_S
            except _TROUBLE as error:
                if told != (told := str(error)):
                    log.warning("old history stays in the store for now: %s", error)

    async def _until_sweep_is_due(self, client: Client, wait_s: float) -> None:
        """Waits that long, unless the store is nearly full. Once it is full, it takes no sweep's writes."""
        for _ in range(math.ceil(wait_s / RETRY_S)):
            await asyncio.sleep(min(wait_s, RETRY_S))
            with contextlib.suppress(StoreUnavailable):
                progress = await client.call("maintenance/status", {}, RaftProgress)
                if progress.used_bytes > ROOMY * self._member.quota_bytes and not progress.is_full:
                    return

    async def _keep_filled(self, client: Client, folder: SegmentFolder) -> NoReturn:
        checked_s, told = time.monotonic(), ""
        while True:
            reads_all = time.monotonic() > checked_s + CHECK_S
            try:
                await self._fill(client, folder, reads_all)
                checked_s = time.monotonic() if reads_all else checked_s
            except _TROUBLE as error:
                # The copy may be yet to be written. If it has gone, its own writer says so.
                awaits_copy = folder is self._copy and isinstance(error, FileNotFoundError)
                if (
                    isinstance(error, OSError)
                    and not awaits_copy
                    and told != (told := error.strerror or str(error))
                ):
                    log.error("can't keep history in %s: %s", error.filename or "its folder", told)
                await asyncio.sleep(RETRY_S)

    async def _fill(self, client: Client, folder: SegmentFolder, reads_all: bool) -> None:
        """Fetches what the folder lacks, and then each new segment for SWEEP_S."""
        wanted, has_news, until_s = set[Segment](), asyncio.Event(), time.monotonic() + SWEEP_S

        def on_events(items: list[Item], _: int) -> None:
            wanted.update(segments_in(each.key for each in items if each.writes))
            wanted.difference_update(segments_in(each.key for each in items if not each.writes))
            has_news.set()

        watch = asyncio.create_task(client.watch_events(under(layout.SEGMENTS), 0, on_events))
        watch.add_done_callback(lambda done: done.cancelled() or done.exception())
        watch.add_done_callback(lambda _: has_news.set())
        try:
            await has_news.wait()
            wanted.update(await self._survey(client, folder, reads_all))
            lost, noted = list[Segment](), None
            while not watch.done() and time.monotonic() < until_s:
                has_news.clear()
                if wanted.difference(lost):
                    await self._mark(folder, is_filled=False)
                lost = await self._mend_all(folder, wanted) if wanted else []
                if noted != (noted := len(lost)):
                    await self._note(client, folder, noted)
                if has_news.is_set():
                    continue
                await self._mark(folder, is_filled=True)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(RETRY_S):
                        await has_news.wait()
                if folder is self.disk and not await asyncio.to_thread(folder.is_filled):
                    return  # The folder has been deleted or replaced.
            if watch.done():
                watch.result()
        finally:
            watch.cancel()

    async def _survey(self, client: Client, folder: SegmentFolder, reads_all: bool) -> list[Segment]:
        """The segments that the folder lacks. Files that have expired are deleted."""
        present, indexed, lacking = await in_daemon_thread(folder.digests), set[str](), list[Segment]()

        def lacks(segments: list[Segment]) -> list[Segment]:
            return [
                each for each in segments if not (folder.read(each) if reads_all else each.digest in present)
            ]

        (gap,) = await client.read(Get(layout.GAP))
        async for page in read_pages(client, under(layout.SEGMENTS)):
            segments = segments_in(each.key for each in page.items[0])
            indexed.update(each.digest for each in segments)
            lacking += await in_daemon_thread(lacks, segments)
        stored, gap_now = await client.read(Get(layout.SETTINGS), Get(layout.GAP))
        is_whole = indexed and gap == gap_now and not marker_in(gap).is_restoring
        if is_whole and (settings := value_of(stored, Settings, None)):
            # The index may be an old one, or a thief's, so a file must also be too old to be wanted.
            evidence_s = max(settings.evidence_rounds, Settings(0).evidence_rounds) * settings.round_s
            for kind, kept_s in ("evidence", evidence_s), ("draws", KEPT_DAYS * DAY_S):
                await in_daemon_thread(folder.delete_old, kind, time.time() - kept_s, indexed)
        return lacking

    async def _mend_all(self, folder: SegmentFolder, wanted: set[Segment]) -> list[Segment]:
        """Fetches the `wanted` segments, and returns those that nobody gave."""
        async with SupervisorClient.of(self._member, FETCH_S) as link:
            return [each for each in list(wanted) if not await self._mend(folder, each, wanted, link)]

    async def _mend(
        self, folder: SegmentFolder, segment: Segment, wanted: set[Segment], link: SupervisorClient
    ) -> bool:
        """Whether the folder now has the segment, which is then no longer `wanted`."""
        if not await in_daemon_thread(folder.read, segment):
            try:
                await in_daemon_thread(self._write, folder, segment, await self.fetch(segment, link))
            except MissingHistory:
                return False
        wanted.discard(segment)
        return True

    async def _mark(self, folder: SegmentFolder, is_filled: bool) -> None:
        if folder is self.disk:
            await asyncio.to_thread(folder.mark, is_filled)

    async def _note(self, client: Client, folder: SegmentFolder, lost: int) -> None:
        if folder is self.disk:
            key = layout.LACKING + self._member.name
            await client.txn((), [Put(key, encode(Lacking(lost))) if lost else Delete(key)])


async def keep_history(config: ReplicaConfig, client: Client, clock: Clock) -> None:
    """Moves old history out of the store, and keeps this replica's segments, until cancelled."""
    await History(config).keep(client)
