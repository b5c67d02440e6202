"""A backup that a replica keeps up to date on other storage, so that a change outlives every replica's disk.

The replica confirms a change only once the copy holds it. That makes the copy a witness too: a store that
lacks something in it has been rolled back, which a lone replica has no other way to tell.
"""

import asyncio
import contextlib
import logging
import time
from pathlib import Path

from lowmere.errors import Unavailable, UserError
from lowmere.replica.coordinator.config import ReplicaConfig
from lowmere.runtime.clock import Clock
from lowmere.runtime.files import write_atomically
from lowmere.store import layout
from lowmere.store.backup import DEADLINE_S, Backup, read_store, save, unpack
from lowmere.store.client import Client, Get, StoreUnavailable, under
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.recovery_marker import marker_in
from lowmere.store.restore import check_cluster, has_lost, restore

log = logging.getLogger(__name__)

FOLLOW_S = 5.0  # between looks for rounds, and for changes that other replicas confirmed
WRITE_S = 20.0  # less than a command waits for its answer
RETRY_S = 1.0


class OutsideCopy:
    """Writes the store to the file `path`."""

    def __init__(self, path: Path, member: MemberConfig, client: Client, clock: Clock) -> None:
        self._path, self._member, self._client, self._clock = path, member, client, clock
        self._writing = asyncio.Lock()
        self._revision = 0  # of the last change or round entry that the file holds

    async def catch_up(self) -> None:
        """Returns once the file holds every change that was stored before the call. Raises Unavailable."""
        try:
            # A write that is given up on keeps the lock, or it could later replace a newer file.
            await asyncio.wait_for(asyncio.shield(self._write_if_behind()), WRITE_S)
        except (OSError, StoreUnavailable) as error:
            reason = getattr(error, "strerror", None) or str(error) or "it timed out"
            raise Unavailable(f"can't bring `outside_copy` ({self._path}) up to date: {reason}") from None

    async def follow(self) -> None:
        """Keeps the file up to date, until cancelled."""
        told = ""
        while True:
            try:
                await self.catch_up()
                told = ""
            except Unavailable as error:
                if told != (told := str(error)):
                    log.error("%s", error)
            await asyncio.sleep(FOLLOW_S)

    async def _write_if_behind(self) -> None:
        async with self._writing:
            gap, settings, *latest = await self._client.read(
                Get(layout.GAP),
                Get(layout.SETTINGS),
                under(layout.CHANGES, 1, descending=True),
                under(layout.TIPS),
            )
            revision = max((item.revision for items in (settings, *latest) for item in items), default=0)
            if revision == self._revision or not settings or marker_in(gap).is_restoring:
                return
            values = await read_store(self._client)
            if [gap] != await self._client.read(Get(layout.GAP)):
                raise StoreUnavailable("a restore has begun")
            backup = Backup(self._member.cluster_id, self._clock.now_s(), values)
            await asyncio.to_thread(self._replace, backup)
            self._revision = revision

    def _replace(self, backup: Backup) -> None:
        """A file with anything that the store lacks is kept under another name."""
        try:
            old = _read(self._path, self._member)
            reason = "the store lacks some of it" if old and has_lost(backup.values, old.values) else ""
        except UserError as error:
            reason = str(error)
        mark = MemberDisk(self._member).outside_copy_mark
        if reason:
            mark.unlink(missing_ok=True)  # The file is about to be missing for a good reason.
            kept = self._path.rename(f"{self._path}.kept-{time.time_ns()}")
            log.error("%s is kept as %s, since %s; see `lowmere restore`", self._path, kept, reason)
        save(self._path, backup)
        if not _is_marked(mark, self._path):
            write_atomically(mark, bytes(self._path.absolute()))


async def restore_if_rolled_back(config: ReplicaConfig, client: Client, clock: Clock) -> None:
    """Puts back what a lone replica's store has lost. It waits until the store and the copy can be read."""
    assert config.outside_copy
    path, told = Path(config.outside_copy), ""
    while True:
        try:
            if not (copy := await asyncio.to_thread(_read, path, config.member)):
                return
            (gap,) = (await client.txn((), [Get(layout.GAP)], deadline_s=DEADLINE_S)).items
            values = await read_store(client)
            # A store with no settings was founded for the operator's restore, and answers nobody until then.
            if (
                layout.SETTINGS in values
                and not marker_in(gap).is_restoring
                and has_lost(values, copy.values)
            ):
                log.warning("this replica's disk is older than %s, which is being restored", path)
                copy = copy.with_timetable_of(config.replica_list_cache().replicas)
                await restore(client, copy, f"replica {config.member.name}", clock.now_s(), force=False)
            return
        except StoreUnavailable:
            pass
        except (OSError, UserError) as error:
            if told != (told := f"{path} can't vouch for this replica's disk, so it waits: {error}"):
                log.error("%s", told)
        await asyncio.sleep(RETRY_S)


def _read(path: Path, member: MemberConfig) -> Backup | None:
    """The copy; None if none was written there yet. Raises OSError, or UserError if it is no good."""
    with contextlib.suppress(FileNotFoundError):
        check_cluster(backup := unpack(path.read_bytes()), member.cluster_id)
        return backup
    path.parent.stat()
    if _is_marked(mark := MemberDisk(member).outside_copy_mark, path):  # A bare mount point is a folder too.
        raise OSError(f"it is gone. Mount its storage; or if it is lost for good, delete {mark}")
    return None


def _is_marked(mark: Path, path: Path) -> bool:
    return mark.exists() and mark.read_bytes() == bytes(path.absolute())
