"""One replica's data folder.

owner.json     whose disk this is, and its epoch
create         the operator's mark: this replica may found the cluster
etcd/          the member's data; with a file `damage` in it, if that was found while etcd ran
previous/      the data before the last rejoin
kept-N/        data from before a recovery. It may hold writes that the recovery lost, so it is never deleted
damaged-N/     data that failed its checks. It is never deleted either
proof-holder   after a clean stop, the replica that can vouch that this disk is current
unproved       etcd was once started without proof that this disk was current
outside-copy   where this replica has written its `outside_copy`
history/       old changes, evidence, draws and digests that have left the store; see segments.py
farm-keys      each farm's latest keys, as this replica has seen them
logouts        logouts from the page that are yet to be stored
signed.json    the last outcome that this replica signed for each feeder
etcd.log
db.copy        a database, while it is being checked
"""

import contextlib
import errno
import os
import shutil
import time
import zlib
from pathlib import Path

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, NewerFormat, decode_json, encode_json
from lowmere.runtime.files import sync_folder, write_atomically
from lowmere.store.client import without_checksum
from lowmere.store.etcd import wal
from lowmere.store.etcd.config import MemberConfig, SetupError
from lowmere.store.etcd.database import check_database, check_deletions, check_snapshots, read_into
from lowmere.store.etcd.replay import Replay
from lowmere.store.etcd.wal_records import Damaged

LEAST_FREE_BYTES = 200 * 10**6  # etcd sets aside two log files of 64 MB before it starts


class _Owner(Struct, frozen=True):
    cluster_id: str
    name: str
    recovery_epoch: int  # counts the data's recoveries; logs of different epochs can't be compared
    checksum: int

    @staticmethod
    def of(cluster_id: str, name: str, recovery_epoch: int) -> "_Owner":
        checksum = zlib.crc32(f"{cluster_id} {name} {recovery_epoch}".encode())
        return _Owner(cluster_id, name, recovery_epoch, checksum)


class Contents(Struct, frozen=True):
    """What a disk holds. A damaged one has no log, just as an empty one has none."""

    log: wal.Log | None = None
    damage: str = ""


class MemberDisk:
    """A replica's data folder: checks etcd's files, and sets them aside before a rejoin."""

    def __init__(self, config: MemberConfig) -> None:
        self._config = config
        self.root = Path(config.data_dir)
        self.etcd_dir = self.root / "etcd"
        self.wal_dir = self.etcd_dir / "member" / "wal"
        self.snap_dir = self.etcd_dir / "member" / "snap"
        self._mark = self.root / "create"
        self._owner = self.root / "owner.json"
        self.proof_holder = self.root / "proof-holder"
        self.outside_copy_mark = self.root / "outside-copy"
        self._unproved = self.root / "unproved"
        self.scratch = self.root / "db.copy"
        self._verdict = self.etcd_dir / "damage"
        self.known_damage = ""  # as given to `mark_damaged`
        self._synced_ns = 0
        self._pinned_log: int | None = None  # the folder, held open so that no other can get its inode
        self._logged: dict[tuple[int, tuple[str, ...]], list[bytes | None]] = {}
        self._cached: tuple[object, Contents] = (None, Contents())

    def _read_owner(self) -> _Owner | None:
        """None if the file is missing or damaged."""
        try:
            owner = decode_json(self._owner.read_bytes(), _Owner)
        except NewerFormat as error:
            raise SetupError(f"{self._owner}: {error}") from None
        except (FileNotFoundError, Malformed):
            return None
        return owner if owner == _Owner.of(owner.cluster_id, owner.name, owner.recovery_epoch) else None

    def recovery_epoch(self) -> int:
        """The data's recovery epoch. Raises SetupError for another replica's or a later format."""
        if (owner := self._read_owner()) is None:
            return 0
        if (owner.cluster_id, owner.name) != (self._config.cluster_id, self._config.name):
            raise SetupError(
                f"{self.root} holds the data of replica {owner.name} of cluster {owner.cluster_id}. "
                "Correct data_dir, or move that folder away."
            )
        return owner.recovery_epoch

    def set_recovery_epoch(self, recovery_epoch: int) -> None:
        """Durably records that the disk is this replica's, in this recovery epoch."""
        self._write(
            self._owner, encode_json(_Owner.of(self._config.cluster_id, self._config.name, recovery_epoch))
        )

    def mark_unproved(self) -> None:
        """Durably records that the folder may be an old one, so that nothing in it is known to be whole."""
        if self.has_always_been_current():
            self._write(self._unproved, b"")

    def has_always_been_current(self) -> bool:
        """Whether etcd has only ever been started on this disk to found the cluster, or with a proof."""
        return not self._unproved.exists()

    def mark_damaged(self, damage: str) -> None:
        """Has the data count as damaged until it is set aside, though its files may pass their checks."""
        self.known_damage = damage
        with contextlib.suppress(OSError):  # After a restart it is then found again, by comparison.
            write_atomically(self._verdict, damage.encode())

    def contents(self, is_running: bool) -> Contents:
        """The log, if every file is sound. While etcd is running, only the log's tail is checked."""
        if self.known_damage:
            return Contents(damage=self.known_damage)
        stats = [file.stat() for file in wal.segments(self.wal_dir)[-1:]]
        stamp = (is_running, [(stat.st_ino, stat.st_ctime_ns, stat.st_size) for stat in stats])
        if stamp != self._cached[0]:
            found = self._check(is_running)
            if found.damage and is_running:  # A record that was being written is whole by now.
                found = self._check(is_running)
            self._cached = (stamp, found)
        return self._cached[1]

    def _check(self, is_running: bool) -> Contents:
        try:
            if self._verdict.exists():
                raise Damaged(self._verdict.read_text(errors="replace") or "it failed a check")
            if (log := wal.read_log(self.wal_dir, check_all=not is_running)) and not is_running:
                if self._read_owner() is None:
                    raise Damaged(f"{self._owner.name} is missing or fails its checksum")
                check_snapshots(self.snap_dir, log)
                check_database(self.snap_dir / "db", log)
                if len(log.voters) == 1:  # Among several, the others' answers show a wrong deletion.
                    check_deletions(self.snap_dir / "db", self.wal_dir)
        except Damaged as error:
            return Contents(damage=str(error))
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return Contents(damage=f"it can't be read: {error.strerror}")
        return Contents(log)

    def logged_values(self, commit: int, *keys: str) -> list[bytes | None]:
        """What a stopped member's sound disk will hold for these keys, once it has applied `commit`."""
        if (commit, keys) not in self._logged:
            wanted = [key.encode() for key in keys]
            try:
                replay, file = Replay(wanted), self.database_to_start_from()
                applied = read_into(replay, file) if file.exists() else 0
                for request in wal.requests_between(self.wal_dir, applied, commit):
                    replay.apply(request)
                values = replay.values
            except (ValueError, Damaged):  # It has changed since it was checked.
                values = {}
            self._logged[commit, keys] = [without_checksum(key, values.get(key, b"")) for key in wanted]
        return self._logged[commit, keys]

    def received_database(self, snapshot_index: int) -> Path:
        """Where etcd looks for the database that came with a snapshot."""
        return self.snap_dir / f"{snapshot_index:016x}.snap.db"

    def database_to_start_from(self) -> Path:
        """etcd first installs one that came with the log's snapshot, if it died before it could."""
        received = self.received_database(wal.start_of(self.wal_dir).index)
        if not received.exists():
            return self.snap_dir / "db"
        check_database(received)
        return received

    def sync_database_folder(self) -> None:
        """Makes lasting any database that etcd has moved into place, by a snapshot or a defragmentation.

        Before 3.5.37 etcd does not, so a power cut could bring the old file back, without the later writes.
        """
        if (changed_ns := self.snap_dir.stat().st_mtime_ns) != self._synced_ns:
            sync_folder(self.snap_dir)
            # File times are coarse, so a change in the same instant as the last would not show.
            self._synced_ns = changed_ns if abs(time.time_ns() - changed_ns) > 10**9 else 0

    def pin_log(self, afresh: bool = False) -> bool:
        """Notes which folder etcd's log is in, unless that is noted already. False if it has none yet."""
        if afresh and self._pinned_log is not None:
            os.close(self._pinned_log)
            self._pinned_log = None
        if self._pinned_log is None:
            with contextlib.suppress(FileNotFoundError):
                self._pinned_log = os.open(self.wal_dir, os.O_RDONLY)
        return self._pinned_log is not None

    def was_log_replaced(self) -> bool:
        """Whether the pinned folder is no longer in its place, as when a copy is put back under etcd."""
        with contextlib.suppress(FileNotFoundError):
            pinned = self._pinned_log
            return pinned is not None and not os.path.samestat(os.fstat(pinned), self.wal_dir.stat())
        return True

    def forget_log(self) -> None:
        """Drops the cached contents. File times are too coarse to show a member's last writes."""
        self._logged.clear()
        self._cached = (None, Contents())

    def lack_of_room(self) -> str | None:
        """A sentence for the operator if the disk is nearly full, which etcd can't then log."""
        if fault := self.write_fault():
            advice = "Make room, but delete nothing in that folder; etcd then starts by itself."
            return f"etcd failed, and {fault}. {advice}"
        return None

    def write_fault(self) -> str:
        """Why the next new file may not be saved; empty if it can be. etcd needs none for a long while."""
        with contextlib.suppress(OSError):
            if (free_bytes := shutil.disk_usage(self.root).free) < LEAST_FREE_BYTES:
                return f"the disk of {self.root} has only {free_bytes // 10**6} MB free"
            files = os.statvfs(self.root)
            if (files.f_files and not files.f_favail) or not os.access(self.root, os.W_OK):
                return f"no file can be made in {self.root}"
        return ""

    def is_new(self, found: Contents) -> bool:
        """Whether the disk is marked for a new cluster, and what it held had seen no election (term 1)."""
        if found.damage or not self._mark.exists():
            return False
        return not found.log or max(found.log.term, found.log.last_term) <= 1

    def mark_new(self) -> None:
        """Marks an empty disk as one that may found the cluster. Raises SetupError if it has data."""
        if self.etcd_dir.exists():
            raise SetupError(f"{self.root} already holds a member's data, so no cluster was created.")
        self.set_recovery_epoch(self.recovery_epoch())
        self._write(self._mark, b"")

    def unmark(self) -> None:
        """Removes the mark of a new cluster."""
        self._mark.unlink(missing_ok=True)

    def set_aside(self, new_recovery_epoch: int) -> None:
        """Make room for a member that starts empty."""
        self.unmark()
        if self.etcd_dir.exists():
            if self.contents(is_running=False).damage:
                self._keep("damaged")
            elif self.recovery_epoch() == new_recovery_epoch:
                shutil.rmtree(self.root / "previous", ignore_errors=True)
                self.etcd_dir.rename(self.root / "previous")
            else:
                self._keep("kept")
            sync_folder(self.root)  # The old log must never be seen with the new epoch.
        self.known_damage = ""
        self.forget_log()
        self.set_recovery_epoch(new_recovery_epoch)

    def _keep(self, prefix: str) -> None:
        suffixes = [path.name.removeprefix(f"{prefix}-") for path in self.root.glob(f"{prefix}-*")]
        number = max((int(each) for each in suffixes if each.isdigit()), default=0) + 1
        self.etcd_dir.rename(self.root / f"{prefix}-{number}")

    def note_on_damaged_copies(self) -> str:
        """A sentence for the operator, who would otherwise never hear of damage that has healed."""
        copies = ", ".join(map(str, sorted(self.root.glob("damaged-*"))))
        return copies and f" Damaged data was set aside in {copies}: check the disk, then move that away."

    def _write(self, path: Path, data: bytes) -> None:
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_atomically(path, data)
