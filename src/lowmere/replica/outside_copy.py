"""A backup that a replica keeps up to date on other storage, so that a change outlives every replica's disk.

The replica confirms a change only once the copy holds it, or if that fails, another replica's named copy.
That makes the copies witnesses too: a store that lacks something in one has been rolled back, which a quorum
of old disks has no other way to tell. See start_gate.py.

Each batch of changes is appended to the file. It is written whole only when the store may have become another
one, or the file has; it is then first compared with the store. Either way, the file gives up old history only
once the segment that holds it is beside it, and counts as written only once every segment that it names, and
that can be had, is there.
"""

import asyncio
import contextlib
import logging
import time
from functools import partial
from pathlib import Path

from lowmere.core.protocol.codec import decode, encode
from lowmere.errors import Unavailable
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.copy_place import is_lost_spare, is_spare, mark_as_written
from lowmere.replica.copy_place import read_copy as read_copy
from lowmere.replica.copy_place import with_a_witness as with_a_witness
from lowmere.replica.history import History
from lowmere.runtime.clock import Clock
from lowmere.store import layout
from lowmere.store.archiver import cut_from
from lowmere.store.backup import Appended, Backup, check_values
from lowmere.store.client import Client, Delete, Put, StoreUnavailable
from lowmere.store.copy_notes import FRESH_S, CopyNote, is_in_a_named_copy, until_copied
from lowmere.store.divergence import keep_if_it_has_more, may_lose
from lowmere.store.follower import Batch, StoreFollower
from lowmere.store.ordered_writes import OrderedWriter
from lowmere.store.record_log import RecordLog, Replaced, remove_drafts
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.segments import Segment, SegmentFolder, Source, any_of, segments_in

log = logging.getLogger(__name__)

FOLLOW_S = 5.0  # between appends of draws and open rounds. A change or an outcome is copied at once.
WRITE_S = 20.0  # less than a command waits for its answer
SLOW_S = 2.0  # after which a change that waits for this copy looks for another that holds it
RETRY_S = 0.25
SCRUB_S = 3600.0  # between readings of the file, to find silent damage
SCRUBS_OF_HISTORY = 168  # Each reads a part of the old history, and so many read it all.
FOLD_BYTES = 2**20  # The file is folded once half of it is out of date, and at least this much.


class OutsideCopy:
    """Writes the store to a replica's `outside_copy`."""

    def __init__(self, config: ReplicaConfig, client: Client, clock: Clock) -> None:
        assert config.outside_copy
        self._path, self._config, self._client, self._clock = Path(config.outside_copy), config, client, clock
        self._history = SegmentFolder.beside(self._path)
        self._writing = asyncio.Lock()
        self._next_write: asyncio.Task[None] | None = None  # It has yet to begin, so all who wait share it.
        self._store: StoreFollower | None = None
        self._log: RecordLog | None = None  # None unless the file holds just the follower's values
        self._outdated_bytes = 0  # in the file, roughly
        self._since_fold: list[bytes] | None = None  # what was appended since the present fold began
        self._notes, self._has_news = OrderedWriter(client), asyncio.Event()
        self._noted = CopyNote(0.0)

    async def before_confirming(self) -> None:
        """Waits until a change that was just stored is copied. Raises Unavailable, unless ours is a spare."""
        if not is_spare(self._config):
            await self._until_in_a_named_copy()
        await until_copied(self._client)

    async def _until_in_a_named_copy(self) -> None:
        """Ours, unless it fails or hangs. One lost share must not fail commands while the others work."""
        (own := asyncio.create_task(self.catch_up())).add_done_callback(_take_error)
        try:
            await asyncio.wait([own], timeout=SLOW_S)
            if own.done() and not own.exception():
                return
            if not await is_in_a_named_copy(self._client, self._config.member.name):
                await own
        finally:
            own.cancel()

    async def catch_up(self) -> None:
        """Returns once the file holds every change that was stored before the call. Raises Unavailable."""
        reason = "it timed out"
        try:
            async with asyncio.timeout(WRITE_S):
                while True:
                    if not self._next_write:
                        self._next_write = asyncio.create_task(self._write_if_behind())
                        self._next_write.add_done_callback(_take_error)
                    try:
                        # A write that is given up on keeps the lock, or it could later replace a newer file.
                        return await asyncio.shield(self._next_write)
                    except StoreUnavailable as error:  # as when a new replica list restarts etcd
                        reason = str(error)
                        await asyncio.sleep(RETRY_S)
        except OSError as error:
            reason = error.strerror or str(error) or reason
        except Exception as error:  # Whatever a thief has stored, the API must go on.
            reason = f"a record in the store can't be read ({error!r})"
        raise Unavailable(f"can't bring `outside_copy` ({self._path}) up to date: {reason}") from None

    async def follow(self) -> None:
        """Keeps the file up to date, until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_folded())
                tasks.create_task(self._keep_scrubbed())
                await self._keep_up()
        finally:
            if self._store:
                self._store.close()

    async def _keep_up(self) -> None:
        told = ""
        while True:
            self._has_news.clear()
            try:
                await self.catch_up()
                told = ""
            except Unavailable as error:
                if told != (told := str(error)):
                    log.error("%s", error)
                with contextlib.suppress(StoreUnavailable):
                    await self._note(CopyNote(time.time(), failure=told))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FOLLOW_S):
                    await self._has_news.wait()

    async def _note(self, note: CopyNote) -> None:
        self._noted = CopyNote(0.0)  # If this fails it is noted again, since an outcome may be waiting.
        name = self._config.member.name
        key = layout.LASTING_COPIES + name
        kind = Delete(key) if is_spare(self._config) else Put(key, b"")
        await self._notes.txn((), [Put(layout.COPIES + name, encode(note)), kind])
        self._noted = note

    async def _write_if_behind(self) -> None:
        async with self._writing:
            self._next_write = None
            if not (store := self._store) or store.has_ended:
                store = self._store = StoreFollower(self._client, True, self._has_news.set)
                self._log = None
            gap, batch = store.gap, await store.advance()
            written, self._log = self._log, None
            if layout.SETTINGS not in store.values or _is_restoring(store.gap):
                return
            fetched = any_of([cut_from(batch.replaced), (history := History(self._config)).source()])
            source = self._history.filled_from(fetched)
            if written and store.gap == gap and await asyncio.to_thread(self._append, written, batch, source):
                self._log = written
            else:
                new = await asyncio.to_thread(self._replace, backup := self._backup_of(store), source)
                had = any_of([history.disk.read, _until_it_lacks_one(fetched)])
                await asyncio.to_thread(lambda: self._history.fill(segments_in(backup.values), had))
                self._log = new
            noted = self._noted
            is_stale = noted.failure or abs(time.time() - noted.time_s) > FRESH_S / 2
            if is_stale or self._log is not written or noted.revision < store.awaited_revision:
                with contextlib.suppress(StoreUnavailable):
                    await self._note(CopyNote(time.time(), store.revision))

    def _backup_of(self, store: StoreFollower) -> Backup:
        return Backup(self._config.member.cluster_id, self._clock.now_s(), dict(store.values))

    def _append(self, written: RecordLog, batch: Batch, source: Source) -> bool:
        """Returns False if the file must be compared with the store first."""
        check_values(batch.changes)
        if may_lose(batch) or not (written.is_intact() and self._history.path.is_dir()):
            return False
        if not all(map(source, segments_in(key for key, new in batch.changes.items() if new is not None))):
            return False
        if batch.changes:
            try:
                written.append(record := encode(Appended(self._clock.now_s(), batch.changes)))
            except Replaced:
                return False
            self._outdated_bytes += sum(len(key) + len(old) for key, old in batch.replaced.items()) + 100
            if self._since_fold is not None:
                self._since_fold.append(record)
        return True

    def _replace(self, backup: Backup, source: Source) -> RecordLog:
        """A file with anything that the store lacks is kept under another name."""
        check_values(backup.values)
        read = partial(read_copy, self._config)
        if not is_lost_spare(self._config) and (
            kept := keep_if_it_has_more(self._path, read, backup, source)
        ):
            log.error("%s", kept)
        remove_drafts(self._path)  # A fold that is under way has been overtaken.
        (written := RecordLog(self._path, encode(backup))).put_in_place()
        self._outdated_bytes = 0
        mark_as_written(self._config)
        return written

    async def scrub(self, turn: int) -> None:
        """Reads the file and this turn's part of the history back, and has what is damaged written again."""
        async with self._writing:
            if not ((store := self._store) and (written := self._log)):
                return
        if not await asyncio.to_thread(written.is_sound):
            async with self._writing:
                if self._log is written:
                    log.error("%s is damaged, and is written again; check its disk", self._path)
                    self._log = None
                    self._has_news.set()
        segments = segments_in(store.values)
        due = [each for each in segments if (int(each.digest, 16) - turn) % SCRUBS_OF_HISTORY == 0]
        mended = self._history.filled_from(History(self._config).source())
        await asyncio.to_thread(lambda: [bool(mended(each)) for each in due])

    async def _keep_scrubbed(self) -> None:
        while True:
            await asyncio.sleep(SCRUB_S)
            try:
                await self.scrub(int(time.time() // SCRUB_S))
            except OSError as error:
                log.warning("can't mend the history beside %s: %s", self._path, error.strerror or error)

    async def _keep_folded(self) -> None:
        while True:
            await asyncio.sleep(FOLLOW_S)
            if self._log and self._outdated_bytes > max(self._log.size / 2, FOLD_BYTES):
                try:
                    await self._fold()
                except OSError as error:
                    log.warning("can't shorten %s: %s", self._path, error.strerror or error)
                    await asyncio.sleep(FRESH_S / 2)
                finally:
                    self._since_fold = None

    async def _fold(self) -> None:
        """Replaces the file with a shorter one. Changes are appended to the old one while that is written."""
        async with self._writing:
            if not (self._store and (written := self._log)):
                return
            backup, since = self._backup_of(self._store), list[bytes]()
            self._since_fold, outdated_bytes = since, self._outdated_bytes
        draft = await asyncio.to_thread(lambda: RecordLog(self._path, encode(backup)))
        async with self._writing:
            if self._log is written and await asyncio.to_thread(written.is_intact):
                self._log = None
                await asyncio.to_thread(draft.put_in_place, since)
                self._log, self._outdated_bytes = draft, self._outdated_bytes - outdated_bytes
                return
        await asyncio.to_thread(draft.discard)


def _take_error(task: asyncio.Task[None]) -> None:
    """Keeps asyncio from logging the error of a task that nobody waits for any more."""
    if not task.cancelled():
        task.exception()


def _until_it_lacks_one(source: Source) -> Source:
    """The source, which is asked nothing more once it has lacked a segment.

    Changes wait meanwhile, and each such request waits for any replica that hangs. `History` keeps asking.
    """
    has_all = True

    def read(segment: Segment) -> bytes | None:
        nonlocal has_all
        data = source(segment) if has_all else None
        has_all = bool(data)
        return data

    return read


def _is_restoring(gap: bytes) -> bool:
    return bool(gap) and decode(gap, RecoveryMarker).is_restoring
