"""The records of one file of etcd's write-ahead log, checked as they are read.

A record is an 8-byte length, then a message (type, checksum, data), then padding to a multiple of 8. The
checksum is the CRC-32C of all the log's data so far. It leaves out the length and the type, so those are
checked against the data.
"""

import os
import re
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path

from google_crc32c import extend as crc32c

from lowmere.store.etcd.protobuf import encode, read_varint

METADATA, ENTRY, STATE, CHECKSUM, SNAPSHOT = 1, 2, 3, 4, 5  # walpb.Record.type

_SECTOR_BYTES = 512  # the most that a disk writes atomically
_LOOK_AHEAD_BYTES = 2**20  # past the end of the log, for records that follow a gap
_NUMBER = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
_RECORD = re.compile(rb"\x08([\x01-\x05])\x10(%b)(?:\x1a(%b))?" % (_NUMBER, _NUMBER))
_RECORD_START = re.compile(rb"\x00\x00\x00[\x00\x81-\x87]\x08([\x02\x03\x05])\x10")
_DATA = {
    METADATA: re.compile(rb"\x08"),
    ENTRY: re.compile(rb"\x08[\x00\x01]\x10[^\x00]"),
    STATE: re.compile(rb"\x08(?!\x00)%b\x10%b\x18%b\Z" % (_NUMBER, _NUMBER, _NUMBER)),
    CHECKSUM: re.compile(rb"\Z"),
    SNAPSHOT: re.compile(rb"\x08%b\x10%b(\x1a|\Z)" % (_NUMBER, _NUMBER)),
}
_FIRST_TYPES = (CHECKSUM, METADATA)  # of every file, and nowhere else

WalRecord = tuple[int, bytes, int, int]  # type, data, checksum, and the offset after it


class Damaged(Exception):
    """One of etcd's files is not as etcd wrote it. The message says which, and where."""


def read_records(file: Path, is_last: bool) -> Iterator[WalRecord]:
    """Each record, up to the unused space or a write that a power cut left unfinished. Raises Damaged."""
    with file.open("rb") as stream:
        file_size = os.fstat(stream.fileno()).st_size
        at = crc = count = 0
        while at < file_size:
            header = int.from_bytes(stream.read(8), "little")
            length = _padded_length(header)
            record = _parse(stream.read(length), crc) if at + 8 + length <= file_size else None
            if not record or record[3] != header or not _is_in_place(record[0], count):
                stream.seek(at)
                rest = stream.read(min(8 + length + _LOOK_AHEAD_BYTES, file_size))
                if rest.count(0) == len(rest) or (is_last and _is_unfinished(rest, at, crc)):
                    break
                raise Damaged(f"{file.name} fails its check at byte {at}")
            kind, data, crc, _ = record
            at, count = at + 8 + length, count + 1
            yield kind, data, crc, at
        if count < len(_FIRST_TYPES):
            raise Damaged(f"{file.name} has {count} records; expected at least {len(_FIRST_TYPES)}")


def append_records(file: Path, records: Iterable[tuple[int, bytes]]) -> None:
    """Write these types and data after the file's last whole record, and sync them."""
    *_, (_, _, crc, end) = read_records(file, is_last=True)
    with file.open("r+b") as stream:
        stream.truncate(end)
        stream.seek(end)
        stream.write(encode_records(records, crc))
        stream.flush()
        os.fsync(stream.fileno())


def encode_records(records: Iterable[tuple[int, bytes]], crc: int = 0) -> bytes:
    """These types and data as they are stored, after a record whose checksum is `crc`."""
    parts = []
    for kind, data in records:
        crc = crc32c(crc, data)
        message = encode(kind, crc, data)
        parts += [_header(len(message)).to_bytes(8, "little"), message, bytes(-len(message) % 8)]
    return b"".join(parts)


def _header(size: int) -> int:
    padding = -size % 8
    return size | ((0x80 | padding) << 56 if padding else 0)


def _padded_length(header: int) -> int:
    return (header & (2**56 - 1)) + (header >> 56 & 7)


def _is_in_place(kind: int, count: int) -> bool:
    return kind == _FIRST_TYPES[count] if count < len(_FIRST_TYPES) else kind not in _FIRST_TYPES


def _parse(message: bytes, crc: int) -> tuple[int, bytes, int, int] | None:
    """The type, data, checksum and proper header of the record at the start, or None if it isn't whole."""
    if not (match := _RECORD.match(message)):
        return None
    kind, stored_crc = match[1][0], read_varint(match[2], 0)[0]
    end = match.end() + (read_varint(match[3], 0)[0] if match[3] else 0)
    data = message[match.end() : end]
    if end > len(message) or not _DATA[kind].match(data):
        return None
    if kind != CHECKSUM and crc32c(crc, data) != stored_crc:
        return None
    return kind, data, stored_crc, _header(end)


def _is_unfinished(rest: bytes, offset: int, crc: int) -> bool:
    """Whether a bad record, and the bytes after it, are what a power cut leaves.

    The file starts out as zeros, and a cut leaves any of the last write's sectors that way. So the record
    must run into a sector of zeros or the unused space, and no later write may follow it.
    """
    header = int.from_bytes(rest[:8], "little")
    is_header_unwritten = header == 0 and (offset + 8) % _SECTOR_BYTES == 0
    if _parse(rest[8:], crc) and not is_header_unwritten:
        return False  # It is whole, so its length is wrong.
    # One write is some entries and then a state, and it is synced before the next begins.
    later = b"".join(each[1] for each in _RECORD_START.finditer(rest) if each.start() % 8 == 4)
    if bytes([ENTRY, STATE]) in later[:-1]:
        return False
    end = 8 + _padded_length(header)
    if end == 8 or end > len(rest) or not rest[end - 8 :].strip(b"\0"):
        return True
    cuts = [8, *range(8 + (-(offset + 8) % _SECTOR_BYTES or _SECTOR_BYTES), end, _SECTOR_BYTES), end]
    return any(rest.count(0, start, stop) == stop - start for start, stop in pairwise(cuts))
