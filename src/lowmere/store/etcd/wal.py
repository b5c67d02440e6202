"""etcd 3.5's write-ahead log, read without starting etcd.

A member serves no client until it has a quorum, and by then it has voted. So how far its log goes, and
whom that log takes for voters, has to be read from the files.
"""

import json
from collections import deque
from collections.abc import Iterator, Mapping
from itertools import islice
from pathlib import Path

from msgspec import Struct

from lowmere.store.etcd.protobuf import ProtobufMessage, encode
from lowmere.store.etcd.wal_records import (
    ENTRY,
    SNAPSHOT,
    STATE,
    Damaged,
    WalRecord,
    append_records,
    read_records,
)

_CONF_CHANGE = 1  # raftpb.Entry.Type
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3  # raftpb.ConfChange.Type


class Log(Struct, frozen=True):
    """A summary of one member's Raft log: how far it goes, and whom it takes for members."""

    member_id: int
    term: int  # the latest that the member has heard of
    last_term: int
    last_index: int
    commit: int  # may lag what the cluster has confirmed
    committed_voters: frozenset[int]
    voters: frozenset[int]  # if the rest of the log is committed too
    learners: frozenset[int]
    snapshot_index: int = 0


class Tail(Struct, frozen=True):
    """The end of one member's log, for another that lacks it."""

    after: int  # the index of the entry before these
    term: int  # of that entry
    entries: list[bytes]
    commit: int


class Start(Struct, frozen=True):
    """The snapshot that a log starts from."""

    index: int  # of its last entry
    term: int
    members: bytes  # raftpb.ConfState


def segments(wal_dir: Path) -> list[Path]:
    """The log's files, oldest first."""
    return sorted(wal_dir.glob("*.wal"))


def read_log(wal_dir: Path, check_all: bool = True) -> Log | None:
    """The summary of the log in a folder, or None if there is none.

    Raises Damaged for any bad record but one of an unfinished last write. Without `check_all`, the files from
    before the last snapshot are not read.
    """
    if not (files := segments(wal_dir)):
        return None
    try:
        return _read_log(files, check_all)
    except (ValueError, AttributeError, RecursionError) as error:
        raise Damaged(f"in the log, {error}") from None


def _read_log(files: list[Path], check_all: bool) -> Log:
    newest_first = _records_backwards(files)
    state, snapshot, entries = _read_tail(newest_first)
    if check_all:  # as etcd does when it starts
        deque(newest_first, maxlen=0)
    _, (_, metadata, _, _) = islice(read_records(files[-1], is_last=True), 2)
    member_id = ProtobufMessage(metadata).number(1)
    members = ProtobufMessage(snapshot.blob(3))
    voters, learners = set(members.numbers.get(1, ())), set(members.numbers.get(2, ()))
    last_term, last_index, commit = snapshot.number(2), snapshot.number(1), state.number(3)
    committed_voters = frozenset(voters)
    for entry in entries:
        last_term, last_index = entry.number(2), entry.number(3)
        if entry.number(1) == _CONF_CHANGE:
            _apply(ProtobufMessage(entry.blob(4)), voters, learners)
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
        snapshot_index=snapshot.number(1),
    )


def requests_between(wal_dir: Path, after: int, up_to: int) -> Iterator[bytes]:
    """The InternalRaftRequest in each of these entries."""
    _, _, entries = _read_tail(_records_backwards(segments(wal_dir)))
    for entry in entries:
        if after < entry.number(3) <= up_to and entry.number(1) != _CONF_CHANGE:
            yield entry.blob(4)


def requests_backwards(wal_dir: Path, up_to: int) -> Iterator[bytes]:
    """The InternalRaftRequest in every entry up to this one that the files still hold, newest first."""
    for kind, data, _, _ in _records_backwards(segments(wal_dir)):
        entry = ProtobufMessage(data) if kind == ENTRY else None
        if entry and entry.number(3) <= up_to and entry.number(1) != _CONF_CHANGE:
            yield entry.blob(4)


def start_of(wal_dir: Path) -> Start:
    """The snapshot that the log starts from."""
    snapshot = _read_tail(_records_backwards(segments(wal_dir)))[1]
    return Start(snapshot.number(1), snapshot.number(2), snapshot.blob(3))


def _records_backwards(files: list[Path]) -> Iterator[WalRecord]:
    """Each file must begin with the checksum that the one before it ends with."""
    next_crc = None
    for file in reversed(files):
        records = list(read_records(file, is_last=next_crc is None))
        if next_crc not in (None, records[-1][2]):
            raise Damaged(f"{file.name} does not end where the next file begins")
        next_crc = records[0][2]
        yield from reversed(records)


def _read_tail(
    newest_first: Iterator[WalRecord],
) -> tuple[ProtobufMessage, ProtobufMessage, list[ProtobufMessage]]:
    """The last hard state, the last snapshot and the entries since. Read backwards, as the tail is short."""
    state = snapshot = None
    snapshots: list[ProtobufMessage] = []
    entries: list[ProtobufMessage] = []
    for kind, data, _, _ in newest_first:
        if kind == ENTRY:
            entry = ProtobufMessage(data)
            if not entries or entry.number(3) < entries[-1].number(3):  # else a later leader overwrote it
                entries.append(entry)
        elif kind == STATE:
            state = state or ProtobufMessage(data)
        elif kind == SNAPSHOT:
            snapshots.append(ProtobufMessage(data))
        # As in etcd, a snapshot counts only if the last state commits it.
        commit = state.number(3) if state else 0
        snapshot = next((each for each in snapshots if each.number(1) <= commit), None)
        if snapshot and entries and entries[-1].number(3) <= snapshot.number(1):
            break
    if snapshot is None:
        raise ValueError("the start is missing")
    since = [entry for entry in reversed(entries) if entry.number(3) > snapshot.number(1)]
    return state or ProtobufMessage(b""), snapshot, since


def _apply(change: ProtobufMessage, voters: set[int], learners: set[int]) -> None:
    kind, member_id = change.number(2), change.number(3)
    if kind == _REMOVE:
        voters.discard(member_id)
        learners.discard(member_id)
    elif kind == _ADD_LEARNER:
        learners.add(member_id)
    elif kind == _ADD_VOTER and (member_id in learners or not json.loads(change.blob(4)).get("isPromote")):
        learners.discard(member_id)
        voters.add(member_id)


def commit_all(wal_dir: Path, log: Log) -> None:
    """Commit the whole log of a stopped member. Its term and its vote stay as they are."""
    state, _, _ = _read_tail(_records_backwards(files := segments(wal_dir)))
    append_records(files[-1], [(STATE, encode(state.number(1), state.number(2), log.last_index))])


def entries_after(wal_dir: Path, index: int) -> Tail:
    """The log after an index, or after its snapshot if that is later."""
    state, snapshot, entries = _read_tail(_records_backwards(segments(wal_dir)))
    terms = _terms(snapshot, entries)
    after = min(max(index, snapshot.number(1)), max(terms))
    later = (each for each in entries if each.number(3) > after)
    encoded = [encode(*map(each.number, (1, 2, 3)), each.blob(4)) for each in later]
    return Tail(after, terms[after], encoded, state.number(3))


def extend(wal_dir: Path, tail: Tail, source: Log) -> None:
    """Makes a stopped member's log the same as a more advanced one, as Raft's AppendEntries would.

    Raises ValueError unless the tail begins in this log and ends where `source` does. Entries that both have
    are not written again: a power cut after the first of those would drop the rest.
    """
    state, snapshot, entries = _read_tail(_records_backwards(files := segments(wal_dir)))
    ours = _terms(snapshot, entries)
    theirs = {each.number(3): each.number(2) for each in map(ProtobufMessage, tail.entries)}
    end = source.last_index
    if list(theirs) != list(range(tail.after + 1, end + 1)) or theirs.get(end) != source.last_term:
        raise ValueError("that log has changed")
    if ours.get(tail.after) != tail.term or (ours[max(ours)], max(ours)) >= (source.last_term, end):
        raise ValueError("that log does not go on from this one")
    first = min(index for index, term in theirs.items() if ours.get(index) != term)
    if first <= state.number(3):
        raise ValueError("that log lacks an entry that this one has committed")
    term, vote = max((state.number(1), state.number(2)), (source.last_term, 0))
    # Two writes, each in the shape of one of etcd's. No entry's term may be later than the stored one.
    append_records(files[-1], [(STATE, encode(term, vote, state.number(3)))])
    new = [(ENTRY, each) for each in tail.entries[first - tail.after - 1 :]]
    commit = max(state.number(3), min(tail.commit, end))
    append_records(files[-1], [*new, (STATE, encode(term, vote, commit))])


def start_afresh(wal_dir: Path, start: Start, source: Log) -> None:
    """Makes a stopped member's log start from a later snapshot, of the `source` log, whose files it has."""
    state, snapshot, entries = _read_tail(_records_backwards(files := segments(wal_dir)))
    if max(_terms(snapshot, entries)) >= start.index:
        raise ValueError("that snapshot is no later than this log")
    term, vote = max((state.number(1), state.number(2)), (source.last_term, 0))
    append_records(files[-1], [(SNAPSHOT, encode(start.index, start.term, start.members))])
    append_records(files[-1], [(STATE, encode(term, vote, start.index))])  # Only this makes it count.


def _terms(snapshot: ProtobufMessage, entries: list[ProtobufMessage]) -> dict[int, int]:
    return {snapshot.number(1): snapshot.number(2)} | {each.number(3): each.number(2) for each in entries}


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
        change = encode(0, kind, member_id, json.dumps(context).encode())
        records.append((ENTRY, encode(_CONF_CHANGE, term, index, change)))
    records.append((STATE, encode(term, 0, log.last_index + len(changes))))
    append_records(segments(wal_dir)[-1], records)
