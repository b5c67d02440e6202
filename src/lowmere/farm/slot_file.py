"""A file whose contents are replaced in place. A crash leaves the old ones or the new, never a mixture.

It has two slots, and a write overwrites the older. Renaming a new file instead would wait twice for the file
system's journal. Contents that are too large for those slots have two more, further on.
"""

import errno
import hashlib
import os
import struct
from pathlib import Path
from typing import NamedTuple

from lowmere.runtime.files import sync_folder

SLOT_BYTES = 32 * 2**10
LARGE_SLOT_BYTES = 128 * 2**10  # with room for an outcome that lists every farm of the largest feeder
_SMALL, _LARGE = (0, SLOT_BYTES), (2 * SLOT_BYTES, 2 * SLOT_BYTES + LARGE_SLOT_BYTES)  # offsets
_CHECKSUM_BYTES = 32
_HEADER = struct.Struct("<QI")  # after the checksum: the save's number, and the length of what follows
MOST_BYTES = LARGE_SLOT_BYTES - _CHECKSUM_BYTES - _HEADER.size  # of contents


class _Slot(NamedTuple):
    number: int
    offset: int
    data: bytes


class SlotFile:
    """One such file."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._is_synced = False  # Until we have synced the file, what we read may not be on the disk.

    def _write(self, data: bytes) -> None:
        """Write and sync new contents. Raises OSError, leaving the last ones in place."""
        newest = self.newest()
        slot = _slot_bytes(newest.number + 1 if newest else 0, data)
        if len(data) > MOST_BYTES:
            raise OSError(errno.EFBIG, f"{len(data)} bytes don't fit in a slot")
        offset = offset_after(newest, len(slot))
        was_synced, self._is_synced = self._is_synced and newest is not None, False
        file = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            if newest and not was_synced:
                # Written again first, since after a failed sync the kernel takes those pages for clean.
                _write_all(file, _slot_bytes(newest.number, newest.data), newest.offset)
                self._sync(file)
            _write_all(file, slot, offset)
            try:
                self._sync(file)
            except OSError:
                # It would still read as the newest, and the next save would overwrite the only safe slot.
                os.pwrite(file, bytes(_CHECKSUM_BYTES), offset)
                raise
        finally:
            os.close(file)
        if not was_synced:
            sync_folder(self.path.parent)
        self._is_synced = True

    def _sync(self, descriptor: int) -> None:
        os.fdatasync(descriptor)

    def newest(self) -> _Slot | None:
        """The last contents that were written whole. Raises OSError."""
        try:
            file = os.open(self.path, os.O_RDONLY)
        except FileNotFoundError:
            return None
        try:
            return _newest_whole_slot(file)
        finally:
            os.close(file)


def offset_after(newest: _Slot | None, size_bytes: int = 0) -> int:
    """The offset in bytes of the slot that the next save overwrites, if it is of this size."""
    first, second = _SMALL if size_bytes <= SLOT_BYTES else _LARGE
    return second if newest and newest.offset == first else first


def _write_all(file: int, data: bytes, offset: int) -> None:
    while data:
        written = os.pwrite(file, data, offset)
        data, offset = data[written:], offset + written


def _slot_bytes(number: int, data: bytes) -> bytes:
    body = _HEADER.pack(number, len(data)) + data
    return hashlib.sha256(body).digest() + body


def _newest_whole_slot(file: int) -> _Slot | None:
    """It reads every header, and then slots from the highest number down until a checksum is right."""
    found = []
    for offset in _SMALL + _LARGE:
        if len(header := os.pread(file, _HEADER.size, offset + _CHECKSUM_BYTES)) < _HEADER.size:
            break
        number, length = _HEADER.unpack(header)
        found.append((number, offset, min(length, LARGE_SLOT_BYTES)))
    for number, offset, length in sorted(found, reverse=True):
        slot = os.pread(file, _CHECKSUM_BYTES + _HEADER.size + length, offset)
        if slot == _slot_bytes(number, data := slot[_CHECKSUM_BYTES + _HEADER.size :]):
            return _Slot(number, offset, data)
    return None
