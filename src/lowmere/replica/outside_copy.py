"""A backup that a replica keeps up to date on other storage, so that a change outlives every replica's disk.

The replica confirms a change only once the copy holds it. That makes the copy a witness too: a store that
lacks something in it has been rolled back, which a quorum of old disks has no other way to tell.
See start_gate.py.
"""

import asyncio
import contextlib
import logging
import os
import time
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.errors import Unavailable
from lowmere.replica.config import ReplicaConfig
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.runtime.config import BadConfig
from lowmere.runtime.files import write_atomically
from lowmere.store import layout
from lowmere.store.backup import Backup, read_file, read_store, read_store_again, remove_drafts, save, unpack
from lowmere.store.client import Client, Get, Item, Put, StoreUnavailable, under
from lowmere.store.copy_notes import CopyNote, read_coming_votes, until_copied
from lowmere.store.divergence import keep_if_it_has_more
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.ordered_writes import OrderedWriter
from lowmere.store.recovery_marker import marker_in
from lowmere.store.restore import check_cluster

log = logging.getLogger(__name__)

FOLLOW_S = 5.0  # between looks for draws and open rounds. A change or an outcome is copied at once.
WRITE_S = 20.0  # less than a command waits for its answer
RETRY_S = 0.25
DRAWS_S = 30.0  # after the end of a quarter-hour, by when its draws are stored


class _Read(NamedTuple):
    """What a read of the store found, from which the next goes on."""

    values: dict[str, bytes]
    gap: list[Item]  # the mark of the last restore or recovery
    interval: int  # in which it was last read whole


class OutsideCopy:
    """Writes the store to a replica's `outside_copy`."""

    def __init__(self, config: ReplicaConfig, client: Client, clock: Clock) -> None:
        assert config.outside_copy
        self._path, self._config, self._client, self._clock = Path(config.outside_copy), config, client, clock
        self._writing = asyncio.Lock()
        self._next_write: asyncio.Task[None] | None = None  # It has yet to begin, so all who wait share it.
        self._holds = 0  # the revision of the file's last change, round entry or vote
        self._has_draws = asyncio.Event()  # that the file may lack
        self._last_read: _Read | None = None
        self._written: dict[tuple[int, ...], Backup] = {}  # the last file, by `_identity`
        self._notes, self._has_news = OrderedWriter(client), asyncio.Event()

    async def before_confirming(self) -> None:
        """Waits until a change that was just stored is copied. Raises Unavailable, unless ours is a spare."""
        if not is_spare(self._config):
            await self.catch_up()
        await until_copied(self._client)

    async def catch_up(self) -> None:
        """Returns once the file holds every change that was stored before the call. Raises Unavailable."""
        reason = "it timed out"
        try:
            async with asyncio.timeout(WRITE_S):
                while True:
                    if not self._next_write:
                        self._next_write = asyncio.create_task(self._write_if_behind())
                        self._next_write.add_done_callback(lambda done: done.cancelled() or done.exception())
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
        async with asyncio.TaskGroup() as tasks:
            for prefix in layout.NOTICE, layout.COMING_VOTES:
                tasks.create_task(self._watch(prefix, self._has_news))
            tasks.create_task(self._watch(layout.DRAWS, self._has_draws))
            tasks.create_task(self._read_whole_each_interval())
            told = ""
            while True:
                self._has_news.clear()
                try:
                    await self.catch_up()
                    told = ""
                except Unavailable as error:
                    if told != (told := str(error)):
                        log.error("%s", error)
                    self._holds = 0  # so that the next write ends the failure
                    await self._note(CopyNote(time.time(), failure=told))
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._has_news.wait(), FOLLOW_S)

    async def _watch(self, prefix: str, written: asyncio.Event) -> None:
        while True:
            with contextlib.suppress(StoreUnavailable):
                await self._client.watch(under(prefix), written.set)
            await asyncio.sleep(RETRY_S)

    async def _read_whole_each_interval(self) -> None:
        """That drops what has expired. It can take seconds, so changes and outcomes are copied meanwhile."""
        while True:
            await asyncio.sleep(FOLLOW_S)
            if (last := self._last_read) and last.interval != (interval := self._interval()):
                try:
                    whole = _Read(await read_store(self._client), last.gap, interval)
                except Exception:  # The next write reads it whole, and tells of any failure.
                    whole = None
                async with self._writing:
                    self._last_read, self._holds = whole, 0
                self._has_news.set()

    def _interval(self) -> int:
        return int((self._clock.now_s() - DRAWS_S) // INTERVAL_S)

    async def _note(self, note: CopyNote) -> None:
        try:
            await self._notes.txn((), [Put(layout.COPIES + self._config.member.name, encode(note))])
        except StoreUnavailable:
            self._holds = 0  # so that it is noted again, since an outcome may be waiting

    async def _write_if_behind(self) -> None:
        async with self._writing:
            self._next_write = None
            gap, settings, *latest = await self._client.read(
                Get(layout.GAP),
                Get(layout.SETTINGS),
                Get(layout.NOTICE),
                under(layout.TIPS),
                under(layout.VOTES),
                under(layout.COMING_VOTES),
            )
            revision = max((item.revision for items in (settings, *latest) for item in items), default=0)
            if not settings or marker_in(gap).is_restoring:
                return
            if revision == self._holds and not self._has_draws.is_set():
                await asyncio.to_thread(self._path.stat)  # Its storage may have gone.
                return
            self._holds = 0
            self._has_draws.clear()
            coming = await read_coming_votes(self._client)
            if (last := self._last_read) and last.gap == gap:
                read = last._replace(values=await read_store_again(self._client, last.values))
            else:
                interval = self._interval()
                read = _Read(await read_store(self._client), gap, interval)
            if [gap] != await self._client.read(Get(layout.GAP)):
                raise StoreUnavailable("a restore has begun")
            backup = Backup(self._config.member.cluster_id, self._clock.now_s(), read.values | coming)
            self._last_read = read
            await asyncio.to_thread(self._replace, backup)
            self._holds = revision
            await self._note(CopyNote(time.time(), revision))

    def _replace(self, backup: Backup) -> None:
        """A file with anything that the store lacks is kept under another name."""
        member = self._config.member
        is_lost = is_spare(self._config) and _make_folder_for(self._path) and not self._path.exists()
        if not is_lost and (kept := keep_if_it_has_more(self._path, self._read_file, backup)):
            log.error("%s", kept)
        if not self._written:
            remove_drafts(self._path)
        save(self._path, backup)
        self._written = {identity: backup} if (identity := _identity(self._path)) else {}
        marks = [_second_mark(member)] if _make_folder_for(_second_mark(member)) else []
        for mark in (*marks, MemberDisk(member).outside_copy_mark):
            if not _is_marked(mark, self._path):
                write_atomically(mark, bytes(self._path.absolute()))

    def _read_file(self) -> Backup | None:
        return self._written.get(_identity(self._path)) or read_copy(self._config)


def is_spare(config: ReplicaConfig) -> bool:
    """Whether nobody asked for this replica's copy, and other replicas hold every change too."""
    member = config.member
    return Path(str(config.outside_copy)) == _default_copy(member) and len(current_peers(member)) > 1


def with_a_witness(config: ReplicaConfig) -> ReplicaConfig:
    """The config, with an `outside_copy` in the user's state folder if it names none.

    That outlives the replica's folder, but not its machine. It won't do for a lone replica whose clients are
    on other machines, and BadConfig is then raised.
    """
    is_alone = len(current_peers(config.member)) == 1
    if config.outside_copy:
        if is_alone and Path(config.outside_copy).resolve().is_relative_to(Path(config.signing_key).parent):
            raise BadConfig(
                f"`outside_copy`: {config.outside_copy} is in the replica's own folder, and would be rolled "
                "back with it; choose storage that outlives this machine"
            )
        return config
    if config.needs_its_copy:
        raise BadConfig(
            "`outside_copy` is missing, and without it a lone replica can't tell that its disk is an old "
            "one; make an empty file on storage that outlives this machine, and give its path"
        )
    path = _default_copy(config.member)
    if _make_folder_for(path):
        return replace(config, outside_copy=str(path))
    fault = f"`outside_copy` is missing, and {path.parent} is not a folder that this user can write to"
    if is_alone:
        raise BadConfig(fault)
    log.warning("%s, so only the other replicas can tell that this one's disk is an old one", fault)
    return config


def with_later_copy(config: ReplicaConfig) -> ReplicaConfig | None:
    """The config with the copy that was last written, if the replica's folder is too old to name that one."""
    with contextlib.suppress(OSError):
        last = Path(os.fsdecode(_second_mark(config.member).read_bytes()))
        is_named = last == Path(str(config.outside_copy)).absolute()
        if not (is_named or _is_marked(MemberDisk(config.member).outside_copy_mark, last)):
            return replace(config, outside_copy=str(last))
    return None


def read_copy(config: ReplicaConfig) -> Backup | None:
    """The copy; None if none was written there yet. Raises OSError, or UserError if it is no good.

    A bare mount point is a folder too. The disk's mark tells that from a new place, unless the disk is older
    than the first copy. So where nothing else vouches for the disk, the file must exist, and may be empty.
    """
    path, mark = Path(str(config.outside_copy)), MemberDisk(config.member).outside_copy_mark
    try:
        if not path.stat().st_size and path.is_file() and not _is_marked(mark, path):
            return None
        data = read_file(path)
    except FileNotFoundError:
        if _is_marked(mark, path):
            raise OSError(
                f"it is gone. Mount its storage; or if it is lost for good, delete {mark}, "
                "and leave an empty file in the copy's place"
            ) from None
        if _must_exist(config, path):
            raise OSError(
                "it is missing. Mount its storage; or if it is new or lost for good, make it as an empty file"
            ) from None
        path.parent.stat()
        return None
    check_cluster(backup := unpack(data), config.member.cluster_id)
    return backup


def _identity(path: Path) -> tuple[int, ...]:
    """What changes when a file is written or replaced; empty if there is none."""
    try:
        found = path.stat()
    except FileNotFoundError:
        return ()
    return found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns


def _must_exist(config: ReplicaConfig, path: Path) -> bool:
    """Whether a missing file may be one that was written, although the disk has no mark of it.

    An image of the whole machine can be older than both marks, and a lone replica has no other witness.
    """
    if is_spare(config):
        return False
    is_lone_and_named = len(current_peers(config.member)) == 1 and path != _default_copy(config.member)
    return is_lone_and_named or _is_marked(_second_mark(config.member), path)


def _default_copy(member: MemberConfig) -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111
    return Path(state, "lowmere", f"{member.cluster_id}-{member.name}.backup")


def _second_mark(member: MemberConfig) -> Path:
    """The disk's mark again, where a rollback of the replica's folder leaves it."""
    return _default_copy(member).with_suffix(".outside-copy")


def _make_folder_for(file: Path) -> bool:
    """Makes the folder if it can, and says whether the file could be written there."""
    with contextlib.suppress(OSError):
        file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    return os.access(file.parent, os.W_OK | os.X_OK)


def _is_marked(mark: Path, path: Path) -> bool:
    return mark.exists() and mark.read_bytes() == bytes(path.absolute())
