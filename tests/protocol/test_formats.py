"""Format 1 is frozen in formats.json. Fields may be added at the end, with defaults, and nothing else.

For a new kind of message or record, add it to KINDS and run `python tests/protocol/test_formats.py`.
"""

import json
import typing
import zlib
from pathlib import Path

import msgspec
import pytest
from msgspec import inspect

from lowmere.core.limits.state import CheckState
from lowmere.core.protocol.codec import NewerFormat, decode, decode_json, encode, encode_json
from lowmere.core.protocol.farm.machine import Saved
from lowmere.core.protocol.joining import MeterToken, Token
from lowmere.core.protocol.messages import FromFarm, ToFarm
from lowmere.core.protocol.meter_messages import FromMeter, ToMeter
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Entry
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.settings import Prices, TemporaryCap, Timings
from lowmere.core.protocol.signer import Digest, Vote
from lowmere.farm.keys import NewKeys
from lowmere.replica.coordinator.heartbeat import Heartbeat
from lowmere.replica.coordinator.status_records.farm_reports import ReportCounts, ReportGroup
from lowmere.replica.coordinator.status_records.progress import FeederProgress, MissingFarms
from lowmere.store.audit import AuditEntry
from lowmere.store.backup import Backup
from lowmere.store.catalogue import Bootstrap
from lowmere.store.credentials import Enrolment, MeterEnrolment
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.recovery import SupervisorCommand
from lowmere.store.etcd.status import Status
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import RecoveryMarker

GOLDEN = Path(__file__).with_name("formats.json")
UNIONS = [
    kind
    for union in (FromFarm, ToFarm, FromMeter, ToMeter, Entry, SupervisorCommand)
    for kind in typing.get_args(union)
]
# With all that they hold: Founding has the settings, rosters and operators, and Status has the member list.
RECORDS = [
    Backup,
    Heartbeat,
    AuditEntry,
    Enrolment,
    Bootstrap,
    RecoveryMarker,
    Overrides,
    Outcome,
    Prices,
    FeederProgress,
    MissingFarms,
]
RECORDS += [Saved, CheckState, Status, TemporaryCap, Tip, Token]
RECORDS += [ReportCounts, ReportGroup]
RECORDS += [MeterEnrolment, MeterToken]
RECORDS += [NewKeys]
RECORDS += [Digest, ReplicaList, Vote]
KINDS = {kind.__name__: kind for kind in UNIONS + RECORDS}
# Their fields are checked against each other. Peer is a table of the config too, so it can't gain a field.
FIXED = {
    Timings: Timings(4.0, 5.0, 1.0, 2.0, 0.5),
    Peer: Peer("a", "https://a:1", "https://a:2", "https://a:3"),
}
each_kind = pytest.mark.parametrize("name", KINDS)


def sample(kind: inspect.Type, field: str = "") -> object:
    """Each value follows from its field's name, so that two fields can't swap places unnoticed."""
    number = 10 + zlib.crc32(field.encode()) % 9973
    match kind:
        case inspect.StructType():
            fields = {each.name: sample(each.type, each.name) for each in kind.fields}
            return FIXED.get(kind.cls) or kind.cls(**fields)
        case inspect.NamedTupleType():
            return kind.cls(*(sample(each.type, each.name) for each in kind.fields))
        case inspect.UnionType():
            return sample(kind.types[0], field)
        case inspect.TupleType():
            return tuple(sample(each, f"{field}{at}") for at, each in enumerate(kind.item_types))
        case inspect.CollectionType():
            collection = {inspect.ListType: list, inspect.FrozenSetType: frozenset}.get(type(kind), tuple)
            return collection([sample(kind.item_type, field)])
        case inspect.DictType():
            return {sample(kind.key_type, "key"): sample(kind.value_type, field)}
        case inspect.LiteralType():
            return min(kind.values)
        case inspect.EnumType():
            return next(iter(kind.cls))
        case inspect.BytesType():
            return field.encode().ljust(kind.min_length or 0)
        case inspect.FloatType() if kind.le:
            return min(number + 0.5, kind.le)
        case inspect.IntType() if kind.le:
            return min(number, kind.le)
    plain = {
        inspect.IntType: number,
        inspect.FloatType: number + 0.5,
        inspect.BoolType: number % 2 == 0,
        inspect.StrType: field,
    }
    return plain[type(kind)]


def written(name: str) -> bytes:
    return encode(sample(inspect.type_info(KINDS[name])))


def golden(name: str) -> bytes:
    return bytes.fromhex(json.loads(GOLDEN.read_text())[name])


def extends(new: object, old: object) -> bool:
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and extends(new[key], old[key]) for key in old)
    if isinstance(old, list) and isinstance(new, list):
        return len(new) >= len(old) and all(map(extends, new, old))
    return type(new) is type(old) and new == old


def with_later_fields(value: object) -> object:
    """As a later Lowmere might write it, with one more field in every struct at every depth."""
    if isinstance(value, msgspec.Struct) and not isinstance(value, Peer):
        config = value.__struct_config__
        values = [with_later_fields(each) for each in msgspec.structs.astuple(value)]
        tag = {config.tag_field: config.tag} if config.tag else {}
        fields = tag | dict(zip(value.__struct_encode_fields__, values, strict=True)) | {"later": [1, "a"]}
        return list(fields.values()) if config.array_like else fields
    if isinstance(value, dict):
        return {key: with_later_fields(each) for key, each in value.items()}
    return [with_later_fields(each) for each in value] if isinstance(value, list | tuple) else value


@each_kind
def test_what_was_written_can_be_read_and_what_is_written_only_adds_to_it(name: str) -> None:
    old, new = golden(name), written(name)
    decode(old, KINDS[name])
    assert new[0] == old[0]
    assert extends(msgspec.msgpack.decode(new[1:]), msgspec.msgpack.decode(old[1:]))


@each_kind
def test_later_fields_are_skipped(name: str) -> None:
    value = decode(golden(name), KINDS[name])
    assert decode(encode(with_later_fields(value)), KINDS[name]) == value


def test_a_later_format_is_refused_in_so_many_words() -> None:
    sentence = "written in format 2, but this Lowmere reads format 1: upgrade it"
    with pytest.raises(NewerFormat, match=sentence):
        decode(b"\x02" + golden("Tip")[1:], Tip)
    status = decode(golden("Status"), Status)
    assert decode_json(encode_json(status), Status) == status
    with pytest.raises(NewerFormat, match=sentence):
        decode_json(encode_json(status).replace(b'"format":1', b'"format":2'), Status)


if __name__ == "__main__":
    frozen = json.loads(GOLDEN.read_text()) if GOLDEN.exists() else {}
    GOLDEN.write_text(
        json.dumps({name: written(name).hex() for name in sorted(KINDS)} | frozen, indent=0) + "\n"
    )
