"""A backup that a replica keeps up to date on other storage, so that a change outlives every replica's disk.

The replica confirms a change only once the copy holds it, or if that fails, another replica's named copy.
That makes the copies witnesses too: a store that lacks something in one has been rolled back, which a quorum
of old disks has no other way to tell. See start_gate.py.

Each batch of changes is appended to the file. It is written whole only when the store may have become another
one, or the file has; it is then first compared with the store. Every outcome waits for the copies, so this
has a process of its own, and tells the others how far it has got by a note in the store: see copy_notes.py.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from lowmere.core.protocol.codec import decode, encode
from lowmere.errors import Unavailable
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.copy_history import CopyHistory
from lowmere.replica.copy_place import is_lost_spare, is_spare, mark_as_written
from lowmere.replica.copy_place import read_copy as read_copy
from lowmere.replica.copy_place import with_a_witness as with_a_witness
from lowmere.replica.history import History
from lowmere.replica.start_gate import until_all_have_compared
from lowmere.runtime.clock import Clock, WallClock
from lowmere.store import layout
from lowmere.store.backup import Appended, Backup, check_values
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.copy_notes import COMPARING, FETCHING, FRESH_S, RETRY_S, WRITE_S, CopyNote, NoteWriter
from lowmere.store.divergence import keep_if_it_has_more, may_lose
from lowmere.store.follower import Batch, Changes, StoreFollower
from lowmere.store.record_log import RecordLog, Replaced, remove_drafts
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.segments import Segment, Source, segments_in

log = logging.getLogger(__name__)

FOLLOW_S = 5.0  # between appends of draws and open rounds. A change or an outcome is copied at once.
STORE_DEADLINE_S = 2.0
SURVEY_REST = 500  # After listing the files of history, it waits so many times as long as that took.
LONGEST_REST_S = 600.0  # as after a share has hung
SCRUB_S = 3600.0  # between readings of the file, to find silent damage
SCRUBS_OF_HISTORY = 168  # Each reads a part of the old history, and so many read it all.
FOLD_BYTES = 2**20  # The file is folded once half of it is out of date, and at least this much.


async def keep_copy(config: ReplicaConfig, clock: Clock | None = None) -> None:
    """The body of the copy's process."""
    member = config.member
    client = Client(
        member.local_client_url, member.tls.client(), STORE_DEADLINE_S, config.replica_list_cache()
    )
    try:
        await until_all_have_compared(member)  # Until then the store may be older than the copy.
        await OutsideCopy(config, client, clock or WallClock()).follow()
    finally:
        await client.close()


class OutsideCopy:
    """Writes the store to a replica's `outside_copy`."""

    def __init__(self, config: ReplicaConfig, client: Client, clock: Clock) -> None:
        assert config.outside_copy
        self._path, self._config, self._client, self._clock = Path(config.outside_copy), config, client, clock
        self._history, self._list = CopyHistory(config), config.replica_list_cache()
        self._writing = asyncio.Lock()
        self._next_write: asyncio.Task[None] | None = None  # It has yet to begin, so all who wait share it.
        self._must_read = False  # That write asks the store how far it has got, and not only the watch.
        self._store: StoreFollower | None = None
        self._log: RecordLog | None = None  # None unless the file holds just the follower's values
        self._outdated_bytes = 0  # in the file, roughly
        self._since_fold: list[bytes] | None = None  # what was appended since the present fold began
        self._notes = NoteWriter(client, config.member.name, partial(is_spare, config))
        self._has_news, self._needs_history = asyncio.Event(), asyncio.Event()
        self._history_failure = ""

    async def catch_up(self) -> None:
        """Returns once the file holds every earlier change, and has its history. Raises Unavailable."""
        await self._write(must_read=True)
        await self._fill()
        await self._notes.flush()

    async def follow(self) -> None:
        """Keeps the file up to date, until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_filled())
                tasks.create_task(self._keep_folded())
                tasks.create_task(self._keep_scrubbed())
                await self._keep_up()
        finally:
            self._notes.close()
            if self._store:
                self._store.close()

    async def _keep_up(self) -> None:
        told = ""
        while True:
            began_s, has_news = time.time(), self._has_news.is_set()
            self._has_news.clear()
            try:
                await self._write(must_read=not has_news)
                told = ""
            except Unavailable as error:
                if told != (told := str(error)):
                    log.error("%s", error)
                self._notes.write(CopyNote(began_s, failure=told))
            await _wait(self._has_news, FOLLOW_S)

    async def _write(self, must_read: bool) -> None:
        """Appends what the watch has told, or with `must_read`, all that is stored. Raises Unavailable."""
        reason = "it timed out"
        with self._as_unavailable():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WRITE_S):
                    while True:
                        self._must_read |= must_read
                        if not self._next_write:
                            self._next_write = asyncio.create_task(self._write_if_behind())
                            self._next_write.add_done_callback(_take_error)
                        try:
                            # A write that is given up on keeps the lock, or it could replace a newer file.
                            return await asyncio.shield(self._next_write)
                        except StoreUnavailable as error:  # as when a new replica list restarts etcd
                            reason, must_read = str(error), True
                            await asyncio.sleep(RETRY_S)
            raise OSError(reason)

    @contextlib.contextmanager
    def _as_unavailable(self) -> Iterator[None]:
        try:
            yield
            return
        except OSError as error:
            reason = error.strerror or str(error)
        except Exception as error:  # Whatever a thief has stored, the process must go on.
            reason = f"a record in the store can't be read ({error!r})"
        raise Unavailable(f"can't bring `outside_copy` ({self._path}) up to date: {reason}") from None

    async def _write_if_behind(self) -> None:
        async with self._writing:
            self._next_write, must_read, self._must_read = None, self._must_read, False
            if not (store := self._store) or not await store.resume():
                asked = layout.ASKED_COPIES + self._config.member.name
                store = self._store = StoreFollower(
                    self._client, True, self._has_news.set, asked, self._majority
                )
                self._log = None
            gap, batch = store.gap, await store.advance(must_read)
            written, self._log = self._log, None
            if layout.SETTINGS not in store.values or _is_restoring(store.gap):
                return
            check_values(batch.changes)
            may_append = written and store.gap == gap and not may_lose(batch)
            if not (may_append and await self._append(written, self._history.hold_back_moves(batch))):
                await self._write_whole(store, batch)
            self._outdated_bytes += sum(len(key) + len(old) for key, old in batch.replaced.items())
            if self._history.held_back or self._history.lacking:
                self._needs_history.set()
            if self._log is not written or self._notes.is_due(store.awaited_revision):
                self._note(store)

    def _majority(self) -> int:
        return self._list.refresh().majority

    def _note(self, store: StoreFollower) -> None:
        if self._history_failure:
            self._notes.write(CopyNote(time.time(), failure=self._history_failure))
        else:
            self._notes.write(CopyNote(time.time(), store.revision, FETCHING * bool(self._history.lacking)))

    def _backup_of(self, store: StoreFollower) -> Backup:
        return Backup(self._config.member.cluster_id, self._clock.now_s(), dict(store.values))

    async def _append(self, written: RecordLog | None, changes: Changes) -> bool:
        """Returns False if the file must be compared with the store first."""
        records = [encode(Appended(self._clock.now_s(), changes))] if changes else []

        def append() -> bool:
            if not (written and written.is_intact() and self._history.folder.path.is_dir()):
                return False
            with contextlib.suppress(Replaced):
                if records:
                    written.append(*records)
                return True
            return False

        self._log = None
        if not await asyncio.to_thread(append):
            return False
        self._log = written
        self._outdated_bytes += 100 * len(records)
        if self._since_fold is not None:
            self._since_fold += records
        return True

    async def _write_whole(self, store: StoreFollower, batch: Batch) -> None:
        fetch, loop = History(self._config).source(), asyncio.get_running_loop()

        def fetched(segment: Segment) -> bytes | None:
            """The comparison needs another replica's file, for which no outcome must wait."""
            loop.call_soon_threadsafe(self._notes.write, CopyNote(time.time(), failure=COMPARING))
            return fetch(segment)

        source = self._history.source(batch.replaced, fetched)
        new = await asyncio.to_thread(self._replace, self._backup_of(store), source)
        self._history.start_afresh()
        await self._history.survey(store.values)
        self._log = new

    async def _keep_filled(self) -> None:
        """Saves each new segment, and any whose file has gone, beside the copy."""
        survey_s = 0.0
        while True:
            await _wait(self._needs_history, FOLLOW_S)
            self._needs_history.clear()
            async with self._writing:
                if not (self._store and self._log):
                    continue
            if (began_s := time.monotonic()) >= survey_s:
                await self._history.survey(self._store.values)
                survey_s = began_s + min(SURVEY_REST * (time.monotonic() - began_s), LONGEST_REST_S)
            try:
                await self._fill()
            except Unavailable as error:
                log.log(logging.DEBUG if self._history_failure == str(error) else logging.ERROR, "%s", error)
                self._history_failure = str(error)
                self._notes.write(CopyNote(time.time(), failure=str(error)))
                await asyncio.sleep(FOLLOW_S)

    async def _fill(self) -> None:
        """Saves the segments that are wanted beside the copy, which then follows their moves."""
        history = self._history
        held, moves = history.held_back, dict(history.held_back)
        if not (moves or history.lacking or self._history_failure):
            return
        self._has_news.set()  # so that what it lacks is noted
        with self._as_unavailable():
            await asyncio.to_thread(self._path.stat)  # A bare mount point would take the files too.
            has_all = await history.fill(moves)
            async with self._writing:
                if self._store and held is history.held_back:  # Otherwise it has been written whole.
                    values = self._store.values
                    self._outdated_bytes += sum(len(key) + len(held.pop(key) or b"") for key in moves)
                    await self._append(
                        self._log if has_all else None, {key: values.get(key) for key in moves}
                    )
        self._history_failure = ""
        await self._write(must_read=False)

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
        self._history.folder.make()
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
        mended = self._history.folder.filled_from(History(self._config).source())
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
            if not (self._store and (written := self._log)) or self._history.held_back:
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


async def _wait(event: asyncio.Event, most_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(most_s):
            await event.wait()


def _is_restoring(gap: bytes) -> bool:
    return bool(gap) and decode(gap, RecoveryMarker).is_restoring
