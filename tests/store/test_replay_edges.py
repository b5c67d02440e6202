"""Logs that etcd does not apply to the database beside them as they stand. The files are made by hand."""

import struct
from types import SimpleNamespace

import pytest

from lowmere.store.client import with_checksum
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.protobuf import encode
from lowmere.store.etcd.wal_records import CHECKSUM, ENTRY, METADATA, SNAPSHOT, STATE, encode_records

KEY, PAGE, MEMBER = b"/k", 4096, 7
ACTIVATE, DEACTIVATE, NOSPACE = 1, 2, 1


def field(number: int, data: bytes) -> bytes:
    return bytes([number << 3 | 2]) + encode(data)[1:]


def put_if_at(revision: int, value: bytes) -> bytes:
    compare, put = encode(0, 2, KEY, 0, 0, revision), encode(KEY, with_checksum(KEY, value))
    return field(6, encode(compare, field(2, put)))


def alarm(action: int, member: int = MEMBER) -> bytes:
    return field(10, encode(action, member, NOSPACE))


def leaf(pairs: dict[bytes, bytes], number: int = 0, flags: int = 0) -> bytes:
    elements = data = b""
    for key, value in pairs.items():
        offset = 16 * len(pairs) - len(elements) + len(data)
        elements, data = (
            elements + struct.pack("<4I", flags, offset, len(key), len(value)),
            data + key + value,
        )
    return struct.pack("<QHHI", number, 2, len(pairs), 0) + elements + data


def database(applied: int, revision: int, value: bytes, is_full: bool = False) -> bytes:
    pair = encode(KEY, revision, revision, 1, with_checksum(KEY, value))
    buckets = {
        b"alarm": {encode(MEMBER, NOSPACE): b""} if is_full else {},
        b"key": {revision.to_bytes(8) + b"_" + bytes(8): pair},
        b"meta": {b"consistent_index": applied.to_bytes(8)},
    }
    meta, fnv = struct.pack("<4I5Q", 0, 2, PAGE, 0, 2, 0, 0, 0, 0), 0xCBF29CE484222325
    for byte in meta:
        fnv = (fnv ^ byte) * 0x100000001B3 % 2**64
    root = leaf({name: bytes(16) + leaf(pairs) for name, pairs in buckets.items()}, 2, flags=1)
    return b"".join(
        page.ljust(PAGE, b"\0") for page in [*[bytes(16) + meta + struct.pack("<Q", fnv)] * 2, root]
    )


def replayed(tmp_path, snapshot: int, requests: list[bytes], databases: dict[str, bytes]) -> bytes | None:
    """The key's value, by a log of these requests that follows the snapshot."""
    disk, last = MemberDisk(SimpleNamespace(data_dir=tmp_path)), snapshot + len(requests)
    entries = [(ENTRY, encode(0, 2, index, each)) for index, each in enumerate(requests, snapshot + 1)]
    start = [(CHECKSUM, b""), (METADATA, encode(MEMBER, 8)), (SNAPSHOT, encode(snapshot, 2))]
    files = {"wal/0.wal": encode_records([*start, *entries, (STATE, encode(2, MEMBER, last))])}
    for name, content in (files | {f"snap/{name}": each for name, each in databases.items()}).items():
        (file := disk.etcd_dir / "member" / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(content)
    return disk.logged_values(last, KEY.decode())[0]


@pytest.mark.parametrize("before", [[], [alarm(ACTIVATE), alarm(DEACTIVATE)]], ids=["never full", "cleared"])
def test_a_store_with_room_takes_the_change(tmp_path, before):
    assert replayed(tmp_path, 10, [*before, put_if_at(2, b"new")], {"db": database(10, 2, b"old")}) == b"new"


@pytest.mark.parametrize(
    ("was_full", "before"),
    [(True, []), (False, [alarm(ACTIVATE)]), (True, [alarm(ACTIVATE, MEMBER + 1), alarm(DEACTIVATE)])],
    ids=["by its database", "by its log", "at another member"],
)
def test_a_full_store_takes_none(tmp_path, was_full, before):
    databases = {"db": database(10, 2, b"old", was_full)}
    assert replayed(tmp_path, 10, [*before, put_if_at(2, b"new")], databases) == b"old"


@pytest.mark.parametrize(("revision", "value"), [(2, b"sent"), (5, b"new")], ids=["refused", "taken"])
def test_a_change_is_judged_by_the_database_that_came_with_a_snapshot(tmp_path, revision, value):
    databases = {"db": database(10, 2, b"old"), f"{20:016x}.snap.db": database(20, 5, b"sent")}
    assert replayed(tmp_path, 20, [put_if_at(revision, b"new")], databases) == value
