"""etcd 3.5's write-ahead log, read without starting etcd.

A member serves no client until it has a quorum, and by then it has voted. So how far its log goes, and
whom that log takes for voters, has to be read from the files.
"""

import json
import os
from collections.abc import Iterator, Mapping
from pathlib import Path

from msgspec import Struct

_METADATA, _ENTRY, _STATE, _SNAPSHOT = 1, 2, 3, 5  # walpb.Record.type
_CONF_CHANGE = 1  # raftpb.Entry.Type
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3  # raftpb.ConfChange.Type


class Log(Struct, frozen=True):
    member_id: int
    term: int  # the latest that the member has heard of
    last_term: int
    last_index: int
    commit: int  # may lag what the cluster has confirmed
    committed_voters: frozenset[int]
    voters: frozenset[int]  # if the rest of the log is committed too
    learners: frozenset[int]


class _Message:
    """The fields of a protobuf message, by number. These messages hold only varints and bytes."""

    def __init__(self, data: bytes) -> None:
        self.numbers: dict[int, list[int]] = {}
        self.blobs: dict[int, bytes] = {}
        at = 0
        while at < len(data):
            tag, at = _read_varint(data, at)
            value, at = _read_varint(data, at)
            if tag < 8 or tag & 7 not in (0, 2):
                raise ValueError("not a message of the log")
            if tag & 7 == 0:
                self.numbers.setdefault(tag >> 3, []).append(value)
            else:
                self.blobs[tag >> 3] = data[at : at + value]
                at += value

    def number(self, field: int) -> int:
        return self.numbers.get(field, [0])[-1]

    def blob(self, field: int) -> bytes:
        return self.blobs.get(field, b"")


def segments(wal_dir: Path) -> list[Path]:
    return sorted(wal_dir.glob("*.wal"))


def read_log(wal_dir: Path) -> Log | None:
    """None if there is no log, or if it is damaged."""
    try:
        return _read_log(segments(wal_dir))
    except (ValueError, IndexError, StopIteration, AttributeError, RecursionError):
        return None


def _read_log(files: list[Path]) -> Log:
    member_id = next(_body(frame) for frame, _ in _frames(files[0]) if frame[1] == _METADATA).number(1)
    state, snapshot, entries = _read_tail(files)
    members = _Message(snapshot.blob(3))
    voters, learners = set(members.numbers.get(1, ())), set(members.numbers.get(2, ()))
    last_term, last_index, commit = snapshot.number(2), snapshot.number(1), state.number(3)
    committed_voters = frozenset(voters)
    for entry in entries:
        last_term, last_index = entry.number(2), entry.number(3)
        if entry.number(1) == _CONF_CHANGE:
            _apply(_Message(entry.blob(4)), voters, learners)
            if last_index <= commit:
                committed_voters = frozenset(voters)
    return Log(
        member_id=member_id,
        term=state.number(1),
        last_term=last_term,
        last_index=last_index,
        commit=commit,
        committed_voters=committed_voters,
        voters=frozenset(voters),
        learners=frozenset(learners),
    )


def _read_tail(files: list[Path]) -> tuple[_Message, _Message, list[_Message]]:
    """The last hard state, the last snapshot and the entries since. Read backwards, as the tail is short."""
    state = snapshot = None
    snapshots: list[_Message] = []
    entries: list[_Message] = []
    for frame in (frame for file in reversed(files) for frame, _ in reversed(list(_frames(file)))):
        if frame[1] == _ENTRY:
            entry = _body(frame)
            if not entries or entry.number(3) < entries[-1].number(3):  # else a later leader overwrote it
                entries.append(entry)
        elif frame[1] == _STATE:
            state = state or _body(frame)
        elif frame[1] == _SNAPSHOT:
            snapshots.append(_body(frame))
        # As in etcd, a snapshot counts only if the last state commits it.
        commit = state.number(3) if state else 0
        snapshot = next((each for each in snapshots if each.number(1) <= commit), None)
        if snapshot and entries and entries[-1].number(3) <= snapshot.number(1):
            break
    if snapshot is None:
        raise ValueError("the start of the log is missing")
    since = [entry for entry in reversed(entries) if entry.number(3) > snapshot.number(1)]
    return state or _Message(b""), snapshot, since


def _apply(change: _Message, voters: set[int], learners: set[int]) -> None:
    kind, member_id = change.number(2), change.number(3)
    if kind == _REMOVE:
        voters.discard(member_id)
        learners.discard(member_id)
    elif kind == _ADD_LEARNER:
        learners.add(member_id)
    elif kind == _ADD_VOTER and (member_id in learners or not json.loads(change.blob(4)).get("isPromote")):
        learners.discard(member_id)
        voters.add(member_id)


def _frames(file: Path) -> Iterator[tuple[bytes, int]]:
    """Each record and the offset after it, up to the unused space or a write that a crash cut short."""
    with file.open("rb") as stream:
        end, file_size, previous = 0, os.fstat(stream.fileno()).st_size, b""
        while header := int.from_bytes(stream.read(8), "little"):
            size, padding = header & (2**56 - 1), header >> 56 & 7
            end += 8 + size + padding
            if end > file_size:
                return
            padded = stream.read(size + padding)
            frame = padded[:size]
            # The file starts out as zeros. Checksums are too slow here to check on every record.
            if padded.endswith(bytes(8)) and not _is_whole(frame, previous):
                return
            yield frame, end
            previous = frame


def _is_whole(frame: bytes, previous: bytes) -> bool:
    try:
        record = _Message(frame)
    except (ValueError, IndexError):
        return False
    return record.number(2) == _crc32c(_Message(previous).number(2), record.blob(3))


def _body(frame: bytes) -> _Message:
    return _Message(_Message(frame).blob(3))


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while data[at] & 0x80:
        value |= (data[at] & 0x7F) << shift
        shift, at = shift + 7, at + 1
    return value | data[at] << shift, at + 1


def append_new_membership(wal_dir: Path, log: Log, term: int, peer_urls: Mapping[int, str]) -> None:
    """Commit the whole log, and replace every other member by the voters in `peer_urls`.

    etcd's own --force-new-cluster won't do. It drops the entries after the stored commit index, which
    may be confirmed writes, and it leaves one voter that confirms writes alone.
    """
    changes: list[tuple[int, int, object]] = []
    if log.member_id in log.learners:
        changes.append((_ADD_VOTER, log.member_id, {"id": log.member_id, "isPromote": True}))
    changes += [(_REMOVE, old, {}) for old in sorted((log.voters | log.learners) - {log.member_id})]
    changes += [(_ADD_VOTER, new, {"id": new, "peerURLs": [url]}) for new, url in peer_urls.items()]
    records = []
    for index, (kind, member_id, context) in enumerate(changes, log.last_index + 1):
        change = _encode(0, kind, member_id, json.dumps(context).encode())
        records.append((_ENTRY, _encode(_CONF_CHANGE, term, index, change)))
    records.append((_STATE, _encode(term, 0, log.last_index + len(changes))))
    _append(segments(wal_dir)[-1], records)


def _append(file: Path, records: list[tuple[int, bytes]]) -> None:
    *_, (last, end) = _frames(file)
    crc = _Message(last).number(2)
    with file.open("r+b") as stream:
        stream.truncate(end)
        stream.seek(end)
        for kind, data in records:
            crc = _crc32c(crc, data)
            frame = _encode(kind, crc, data)
            padding = -len(frame) % 8
            header = len(frame) | ((0x80 | padding) << 56 if padding else 0)
            stream.write(header.to_bytes(8, "little") + frame + bytes(padding))
        stream.flush()
        os.fsync(stream.fileno())


def _encode(*fields: int | bytes) -> bytes:
    """A protobuf message whose fields are numbered from 1."""
    return b"".join(
        _varint(number << 3) + _varint(field)
        if isinstance(field, int)
        else _varint(number << 3 | 2) + _varint(len(field)) + field
        for number, field in enumerate(fields, 1)
    )


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)


def _crc32c(crc: int, data: bytes) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF
