"""What etcd will make of logged transactions. One that it refuses is in the log too."""

from collections.abc import Container, Iterator

from lowmere.store.etcd.protobuf import ProtobufMessage, repeated

_LESS = 2  # Compare.result
_MOD = 2  # Compare.target
_TXN, _ALARM = 6, 10  # fields of InternalRaftRequest
_ACTIVATE, _DEACTIVATE = 1, 2  # AlarmRequest.action
_NOSPACE = 1  # AlarmType


def deletions_in(request: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Each range, from a key up to another, that an entry of the log deletes if its conditions say so."""
    for txn in repeated(request, _TXN):
        for operation in (*repeated(txn, 2), *repeated(txn, 3)):
            for span in map(ProtobufMessage, repeated(operation, 3)):
                yield span.blob(1), span.blob(2) or span.blob(1) + b"\0"


class Replay:
    """When each key was last written, and the values of the `wanted` ones."""

    def __init__(self, wanted: Container[bytes]) -> None:
        self._wanted, self._written = wanted, dict[bytes, int]()
        self.revision = 1  # as in an empty store
        self.values: dict[bytes, bytes] = {}
        self.alarms: set[tuple[int, int]] = set()  # the member that raised each, and its type
        self._hashes: dict[bytes, int] = {}  # of every value, as they may not fit in memory

    def write(self, revision: int, key: bytes, value: bytes | None) -> None:
        """Notes a put, or with None a deletion."""
        self.revision = revision
        for known in (self._written, self._hashes, self.values):
            known.pop(key, None)
        if value is not None:
            self._written[key], self._hashes[key] = revision, hash(value)
            if key in self._wanted:
                self.values[key] = value

    def apply(self, request: bytes) -> None:
        """Does what an entry of the log asks. While any member is full, nothing with a put is done."""
        for alarm in map(ProtobufMessage, repeated(request, _ALARM)):
            if alarm.number(1) == _ACTIVATE:
                self.alarms.add((alarm.number(2), alarm.number(3)))
            elif alarm.number(1) == _DEACTIVATE:
                self.alarms.discard((alarm.number(2), alarm.number(3)))
        is_full = any(kind == _NOSPACE for _, kind in self.alarms)
        for txn in repeated(request, _TXN):
            operations = (*repeated(txn, 2), *repeated(txn, 3))
            if not (is_full and any(ProtobufMessage(each).blob(2) for each in operations)):
                self._transact(txn)

    def _transact(self, txn: bytes) -> None:
        """Makes the writes of the branch that a TxnRequest's conditions choose."""
        holds = all(self._holds(ProtobufMessage(each)) for each in repeated(txn, 1))
        revision = self.revision + 1
        for operation in repeated(txn, 2 if holds else 3):
            for put in map(ProtobufMessage, repeated(operation, 2)):
                self.write(revision, put.blob(1), put.blob(2))
            for span in map(ProtobufMessage, repeated(operation, 3)):
                for key in self._keys(span.blob(1), span.blob(2)):
                    self.write(revision, key, None)

    def _holds(self, compare: ProtobufMessage) -> bool:
        """It knows only the conditions that the store's client makes."""
        result, keys = compare.number(1), self._keys(compare.blob(3), compare.blob(64))
        if compare.number(2) != _MOD:
            return self._hashes.get(compare.blob(3)) == hash(compare.blob(7))
        latest = max((self._written[key] for key in keys), default=0)
        return latest < compare.number(6) if result == _LESS else latest == compare.number(6)

    def _keys(self, first: bytes, end: bytes) -> list[bytes]:
        if not end:
            return [first] if first in self._written else []
        return [key for key in self._written if first <= key < end]
