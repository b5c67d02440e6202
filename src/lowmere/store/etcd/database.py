"""A check of an etcd member's database (bbolt) and snapshot files.

bbolt has checksums only on its two meta pages. So this walks the tree, holds each page to the layout that
bbolt writes, and checks each value against the checksum that the store's client put after it.
"""

import struct
from bisect import bisect_left
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from google_crc32c import extend as crc32c

from lowmere.store.client import without_checksum
from lowmere.store.etcd.protobuf import ProtobufMessage
from lowmere.store.etcd.replay import Replay, deletions_in
from lowmere.store.etcd.wal import Log, requests_backwards
from lowmere.store.etcd.wal_records import Damaged

_PAGE = struct.Struct("<QHHI")  # id, flags, count, further pages
_META = struct.Struct("<IIIIQQQQQQ")  # magic, version, page size, flags, root, 3 others, txid, checksum
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # offset, key size, child page
_LEAF_ELEMENT = struct.Struct("<IIII")  # flags, offset, key size, value size
_BRANCH, _LEAF = 1, 2
_PAGE_SIZES = (4096, 16384, 65536)
_REVISION_BYTES = 17  # a deletion has a `t` after them

Pairs = Iterator[tuple[bytes, bytes]]


def check_snapshots(snap_dir: Path, log: Log) -> None:
    """Raises Damaged if the snapshot that the log starts from fails its checksum.

    A later file is one that a crash may have cut short, and etcd has no need of it.
    """
    for file in snap_dir.glob(f"*-{log.snapshot_index:016x}.snap"):
        check_snapshot(file.name, file.read_bytes())


def check_snapshot(name: str, content: bytes) -> None:
    """Raises Damaged if a snapshot's file fails its checksum."""
    try:
        snapshot = ProtobufMessage(content)
    except ValueError:
        snapshot = ProtobufMessage(b"")
    if not snapshot.blob(2) or crc32c(0, snapshot.blob(2)) != snapshot.number(1):
        raise Damaged(f"{name} fails its checksum")


def check_database(file: Path, log: Log | None = None) -> int:
    """The last entry that it has applied. Raises Damaged if it is unsound, or the log has lost that entry."""
    try:
        with file.open("rb") as stream:
            applied = _check(_Tree(stream))
    except FileNotFoundError:
        return 0  # etcd makes it again from the log, or else fails.
    except (ValueError, struct.error, RecursionError) as error:
        raise Damaged(f"in {file.name}, {error}") from None
    if log and applied > log.last_index:
        raise Damaged(f"{file.name} has applied entry {applied}, but the log ends at {log.last_index}")
    return applied


def check_deletions(file: Path, wal_dir: Path) -> None:
    """Raises Damaged if a sound-looking database has deleted another key than its log asked for.

    A deletion's record has no value, and so no checksum. One flipped bit can make its key another stored one.
    The log may not reach back to every deletion, so it must also show the key that was meant.
    """
    if not file.exists():
        return
    stored, deleted = set[bytes](), set[bytes]()
    with file.open("rb") as stream:
        buckets = _Tree(stream).buckets()
        applied = int.from_bytes(dict(buckets.get(b"meta", ())).get(b"consistent_index", b""), "big")
        for revision, pair in buckets.get(b"key", ()):
            key = ProtobufMessage(pair).blob(1)
            if revision[_REVISION_BYTES:] == b"t":
                deleted.add(key)
                stored.discard(key)
            else:
                stored.add(key)
    unasked, asked = sorted(deleted), set[tuple[bytes, bytes]]()
    for request in requests_backwards(wal_dir, applied) if unasked else ():
        for first, end in deletions_in(request):
            asked.add((first, end))
            del unasked[bisect_left(unasked, first) : bisect_left(unasked, end)]
        if not unasked:
            return
    for key in unasked:
        number = int.from_bytes(key, "big")
        near = stored.intersection(
            (number ^ 1 << bit).to_bytes(len(key), "big") for bit in range(8 * len(key))
        )
        if any(first <= meant < end for meant in near for first, end in asked):
            raise Damaged(
                f"in {file.name}, the deletion of {key[:80].decode(errors='replace')!r} is not in the log"
            )


def read_into(replay: Replay, file: Path) -> int:
    """Gives `replay` a sound database's writes, and returns the last entry that it has applied."""
    with file.open("rb") as stream:
        buckets = _Tree(stream).buckets()
        meta = dict(buckets.get(b"meta", ()))
        for alarm in (ProtobufMessage(key) for key, _ in buckets.get(b"alarm", ())):
            replay.alarms.add((alarm.number(1), alarm.number(2)))
        for revision, stored in buckets.get(b"key", ()):
            pair, is_deletion = ProtobufMessage(stored), revision[_REVISION_BYTES:] == b"t"
            replay.write(
                int.from_bytes(revision[:8], "big"), pair.blob(1), None if is_deletion else pair.blob(5)
            )
    # A compaction may have dropped the last write, if that was a deletion.
    replay.revision = max(replay.revision, int.from_bytes(meta.get(b"scheduledCompactRev", b"")[:8], "big"))
    return int.from_bytes(meta.get(b"consistent_index", b""), "big")


def _check(tree: "_Tree") -> int:
    """The index of the last entry applied."""
    buckets = tree.buckets()
    keys = buckets.pop(b"key", None)
    others = {name: dict(pairs) for name, pairs in buckets.items()}
    meta = others.get(b"meta", {})
    applied = int.from_bytes(meta.get(b"consistent_index", b""), "big")
    compacted = int.from_bytes(meta.get(b"scheduledCompactRev", b"")[:8], "big")
    if applied and keys is None:
        raise ValueError("the table of keys is missing")
    if _count_sound_puts(keys or iter(()), compacted) and not applied:
        raise ValueError("the index of the last entry applied is missing")
    return applied


def _count_sound_puts(revisions: Pairs, compacted: int) -> int:
    seen, count = set(), 0
    for revision, stored in revisions:
        pair, number = ProtobufMessage(stored), int.from_bytes(revision[:8], "big")
        key = pair.blob(1)
        if revision[_REVISION_BYTES:] == b"t":
            is_sound = key in seen or number <= compacted
            seen.discard(key)  # etcd records no deletion of a key that is gone.
        else:
            is_sound = pair.number(3) == number and without_checksum(key, pair.blob(5)) is not None
            is_sound &= (pair.number(2) == number) == (pair.number(4) == 1)  # Its first write made it.
            seen.add(key)
            count += 1
        if not is_sound or revision[8:9] != b"_":
            raise ValueError(f"revision {number} of {key[:80].decode(errors='replace')!r} fails its check")
    return count


class _Tree:
    """The pages that the last transaction left in use."""

    def __init__(self, stream: BinaryIO) -> None:
        self._stream, self._used = stream, set[int]()
        self._file_size = stream.seek(0, 2)
        # What a meta page holds fits in one sector, so no power cut leaves it half written.
        if len(metas := [meta for offset in (0, *_PAGE_SIZES) if (meta := self._meta(offset))]) != 2:
            raise ValueError("a meta page fails its checksum")
        _, self._page_size, self.root = max(metas)

    def _meta(self, offset: int) -> tuple[int, int, int] | None:
        self._stream.seek(offset + _PAGE.size)
        data = self._stream.read(_META.size).ljust(_META.size, b"\0")
        _, _, page_size, _, root, *_, txid, checksum = _META.unpack(data)
        fnv = 0xCBF29CE484222325
        for byte in data[:-8]:
            fnv = (fnv ^ byte) * 0x100000001B3 % 2**64
        return (txid, page_size, root) if fnv == checksum and offset in (0, page_size) else None

    def page(self, number: int) -> bytes:
        if (offset := number * self._page_size) >= self._file_size:
            raise ValueError(f"page {number} is past the end")
        self._stream.seek(offset)
        head = self._stream.read(_PAGE.size)
        found, _, _, further = _PAGE.unpack(head)
        span, size = range(number, number + 1 + further), (1 + further) * self._page_size
        if found != number or offset + size > self._file_size or not self._used.isdisjoint(span):
            raise ValueError(f"page {number} has a wrong header")
        self._used.update(span)
        return head + self._stream.read(size - _PAGE.size)

    def buckets(self) -> dict[bytes, Pairs]:
        return {name: self.bucket(value) for name, value in self.pairs(self.page(self.root), flags=1)}

    def bucket(self, value: bytes) -> Pairs:
        root = int.from_bytes(value[:8], "little")
        return self.pairs(self.page(root) if root else value[16:], flags=0)

    def pairs(self, page: bytes, flags: int) -> Pairs:
        """The keys and values under a page, which must be in order."""
        last = b""
        for key, value in self._walk(page, flags):
            if key <= last:
                raise ValueError("keys are out of order")
            last = key
            yield key, value

    def _walk(self, page: bytes, wanted_flags: int) -> Pairs:
        number, kind, count, further = _PAGE.unpack_from(page)
        end = _PAGE.size + 16 * count
        # bbolt packs the keys and values after the elements, in order, on a page that starts out as zeros.
        for at in range(_PAGE.size, end, 16):
            if kind == _BRANCH:
                offset, key_size, child = _BRANCH_ELEMENT.unpack_from(page, at)
                flags, value_size = wanted_flags, 0
            else:
                flags, offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(page, at)
            start, end = end, end + key_size + value_size
            if at + offset != start or end > len(page) or flags != wanted_flags:
                raise ValueError(f"page {number} has a wrong element")
            key = page[start : start + key_size]
            if kind == _BRANCH:
                below = self._walk(self.page(child), wanted_flags)
                if (first := next(below, None)) is None or first[0] != key:
                    raise ValueError(f"page {child} does not start with the key that page {number} names")
                yield first
                yield from below
            else:
                yield key, page[start + key_size : end]
        if kind not in (_BRANCH, _LEAF) or end < further * self._page_size or any(page[end : end + 16]):
            raise ValueError(f"page {number} has a wrong header")
