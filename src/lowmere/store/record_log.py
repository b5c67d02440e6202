"""A file of checksummed records, each appended with one sync.

    MAGIC, two marks, then for each record: its length, SHA-256(the last record's digest + itself), itself

A mark says how many bytes were once synced. It is written after the sync, and reaches the disk with the next.
So damage within those bytes is refused, and whatever a power cut tore beyond them is dropped. The marks take
turns, so that one can be torn too.
"""

import contextlib
import glob
import hashlib
import os
import struct
import tempfile
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from lowmere.errors import UserError
from lowmere.runtime.files import sync_folder

MAGIC = b"lowmere outside copy\n"
_MARK = struct.Struct(">QI")  # a number of bytes, and its CRC-32
_RECORD_HEAD = struct.Struct(">Q32s")
_FIRST_RECORD_AT = len(MAGIC) + 2 * _MARK.size


class Replaced(OSError):
    """The file is no longer the one that was written, as it was left."""


class RecordLog:
    """The one writer of a log. It begins as a draft beside its file. After any error, begin another."""

    def __init__(self, file: Path, first: bytes) -> None:
        self._file, self._path = file, new_draft(file)
        self._digest, self._turn = b"", 0
        self.size = _FIRST_RECORD_AT
        try:
            self._path.write_bytes(MAGIC + 2 * _mark(self.size))
            self._identity = _identity(self._path.stat())
            self.append(first)
        except OSError:
            self.discard()
            raise

    def append(self, *records: bytes) -> None:
        """Returns once the records are on the disk, in the file that has the log's name. Raises OSError."""
        with self._path.open("r+b") as opened:
            if _identity(before := os.fstat(opened.fileno())) != self._identity:
                raise Replaced("it has been changed by another")
            self._identity = ()
            opened.seek(self.size)
            for record in records:
                self._digest = _digest(self._digest, record)
                opened.writelines([_RECORD_HEAD.pack(len(record), self._digest), record])
            opened.flush()
            os.fsync(opened.fileno())
            self.size, self._turn = opened.tell(), 1 - self._turn
            opened.seek(len(MAGIC) + self._turn * _MARK.size)
            opened.write(_mark(self.size))
        # A file that is deleted or replaced while it is open still takes writes.
        if not os.path.samestat(before, after := self._path.stat()) or after.st_size != self.size:
            raise Replaced("it was replaced while it was written")
        self._identity = _identity(after)

    def is_intact(self) -> bool:
        """Whether its file is as this writer left it. Raises OSError if that can't be told."""
        with contextlib.suppress(FileNotFoundError):
            return _identity(self._path.stat()) == self._identity
        return False

    def is_sound(self) -> bool:
        """Whether the disk itself still gives back every record. It may be called during an append."""
        try:
            with self._path.open("rb") as opened:
                if hasattr(os, "posix_fadvise"):  # Memory would hide the damage.
                    os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                data = opened.read()
            return data.startswith(MAGIC) and bool(list(records_in(data)))
        except (OSError, UserError):
            return False

    def put_in_place(self, later: Iterable[bytes] = ()) -> None:
        """Appends these to the draft, which then replaces the file. A crash leaves one or the other whole."""
        try:
            self.append(*later)
            self.append()  # so that a mark of all of it is on the disk
            put_in_place(self._path, self._file)
        except OSError:
            self.discard()
            raise
        self._path, self._identity = self._file, _identity(self._file.stat())

    def discard(self) -> None:
        """Deletes the draft."""
        discard(self._path)


def records_in(data: bytes) -> Iterator[memoryview]:
    """A log's records. Raises UserError if any that was known to be synced is damaged or missing."""
    marks = [data[at : at + _MARK.size] for at in (len(MAGIC), len(MAGIC) + _MARK.size)]
    sizes = [size for mark in marks if mark == _mark(size := int.from_bytes(mark[:8], "big"))]
    at, digest = _FIRST_RECORD_AT, b""
    while sizes and (start := at + _RECORD_HEAD.size) <= len(data):
        length, stated = _RECORD_HEAD.unpack_from(data, at)
        digest = _digest(digest, record := memoryview(data)[start : start + length])
        if (len(record), digest) != (length, stated):
            break
        yield record
        at = start + length
    if at == _FIRST_RECORD_AT or at < max(sizes):
        raise UserError(f"the backup is damaged or cut short: its checksum is wrong at byte {at:,}")


@contextlib.contextmanager
def replacing(file: Path) -> Iterator[BinaryIO]:
    """A draft to write and read, which replaces the file if the block ends well. Writers may overlap."""
    draft = new_draft(file)
    try:
        with draft.open("r+b") as opened:
            yield opened
            opened.flush()
            os.fsync(opened.fileno())
        put_in_place(draft, file)
    finally:
        discard(draft)


def new_draft(file: Path) -> Path:
    """An empty file, which only its owner can read, that may later replace this one."""
    file = file.resolve()
    descriptor, draft = tempfile.mkstemp(dir=tempfile.mkdtemp(prefix=f".{file.name}.", dir=file.parent))
    os.close(descriptor)
    return Path(draft)


def put_in_place(draft: Path, file: Path) -> None:
    """Replaces the file with its draft, which must have been synced."""
    draft.replace(file := file.resolve())
    discard(draft)
    sync_folder(file.parent)


def discard(draft: Path) -> None:
    """Deletes a draft and its folder, if it can."""
    with contextlib.suppress(OSError):
        draft.unlink(missing_ok=True)
        draft.parent.rmdir()


def remove_drafts(file: Path) -> None:
    """Deletes the drafts that crashes have left. Nobody else may be writing one."""
    file = file.resolve()
    for draft in file.parent.glob(f".{glob.escape(file.name)}.????????/tmp????????"):
        discard(draft)


def _mark(size: int) -> bytes:
    return _MARK.pack(size, zlib.crc32(size.to_bytes(8, "big")))


def _digest(last: bytes, record: bytes | memoryview) -> bytes:
    (chain := hashlib.sha256(last)).update(record)
    return chain.digest()


def _identity(found: os.stat_result) -> tuple[int, ...]:
    """What changes when a file is written or replaced."""
    return found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns
