"""A backup's file with its history, read and written a segment at a time.

    MAGIC, then parts, each after its length: the backup, and every segment that it names, in order

A segment that no replica had is an empty part. A backup that names none is a plain one. An outside copy keeps
its segments in a folder beside it.
"""

import contextlib
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

from lowmere.errors import UserError
from lowmere.store import backup, record_log
from lowmere.store.backup import Backup, pack, read_checked, unpack
from lowmere.store.segments import (
    MAX_BYTES,
    Fetch,
    MissingHistory,
    Segment,
    SegmentFolder,
    Source,
    segments_in,
)

MAGIC = b"lowmere backup with history\n"
_LENGTH_BYTES = 8


class OpenBackup(NamedTuple):
    """A backup, and where its segments are read from."""

    backup: Backup
    source: Source
    size: int  # of the parts that `parts_of` gives, near enough
    lacking: frozenset[Segment]  # those that it names, and has no sound file of


def is_backup(start: bytes) -> bool:
    """Whether a file that begins with these bytes is empty, or any kind of backup."""
    return any(each.startswith(start[: len(each)]) for each in (MAGIC, backup.MAGIC, record_log.MAGIC))


async def parts_of(taken: bytes, segments: list[Segment], fetch: Fetch) -> AsyncIterator[bytes]:
    """The bytes of a file, given a packed backup and the segments that it names, of which there are some."""
    yield MAGIC + _with_length(taken)
    for segment in segments:
        try:
            yield _with_length(await fetch(segment))
        except MissingHistory:
            yield _with_length(b"")


def as_one_file(opened: OpenBackup) -> bytes:
    """The bytes of a backup and all of its segments."""
    if not (segments := segments_in(sorted(opened.backup.values))):
        return pack(opened.backup)
    parts = [pack(opened.backup), *(opened.source(each) or b"" for each in segments)]
    return b"".join([MAGIC, *map(_with_length, parts)])


@contextlib.contextmanager
def open_backup(file: Path) -> Iterator[OpenBackup]:
    """Any kind of backup, once all of its file is checked. Raises OSError, or UserError if it is damaged."""
    with file.open("rb") as opened:
        yield read_backup(opened, SegmentFolder.beside(file))


def read_backup(opened: BinaryIO, beside: SegmentFolder | None = None) -> OpenBackup:
    """As `open_backup`, of a file that stays open while its segments are wanted."""
    if opened.read(len(MAGIC)) != MAGIC:
        opened.seek(0)
        taken, size = unpack(data := read_checked(opened)), len(data)
        named = segments_in(taken.values)
        source: Source = beside.read if beside else lambda _: None
        sizes = {each: len(found) for each in named if (found := source(each))}
        return OpenBackup(taken, source, size + sum(sizes.values()), frozenset(named) - sizes.keys())
    taken, places = unpack(_next_part(opened, 2**40)), {}
    for segment in (named := segments_in(sorted(taken.values))):
        at = opened.tell()
        if data := _next_part(opened):
            if not segment.is_in(data):
                raise UserError(f"the backup is damaged: its history of {segment.series} fails its checksum")
            places[segment] = at
    size = opened.tell()
    if opened.read(1):
        raise UserError("the backup is damaged: it goes on after its end")

    def read(segment: Segment) -> bytes | None:
        if segment not in places:
            return None
        opened.seek(places[segment])
        return data if segment.is_in(data := _next_part(opened)) else None

    return OpenBackup(taken, read, size, frozenset(named) - places.keys())


def _with_length(part: bytes) -> bytes:
    return len(part).to_bytes(_LENGTH_BYTES, "big") + part


def _next_part(opened: BinaryIO, most_bytes: int = MAX_BYTES) -> bytes:
    length, start = int.from_bytes(head := opened.read(_LENGTH_BYTES), "big"), opened.tell()
    if len(head) < _LENGTH_BYTES or length > min(opened.seek(0, 2) - start, most_bytes):
        raise UserError("the backup is damaged or cut short")
    opened.seek(start)
    return opened.read(length)
