"""A type's bytes change only with its format, so that no earlier release misreads a record or drops a field.

formats.json has a sample of each type in every layout that was released, oldest first. To change a stored
type, raise its `FORMAT` and give it a converter. To change a message between farm and owner, raise `Hello`'s.
At a release, run `python tests/protocol/test_formats.py` to add that release's samples.
"""

import datetime
import json
import typing
import zlib
from pathlib import Path

import pytest
from msgspec import inspect

from lowmere.core.grid.billing import DemandCharge, DemandTariff
from lowmere.core.grid.cap_schedule import CapSchedule, Period
from lowmere.core.grid.repeating_tariff import Rate, RepeatingTariff
from lowmere.core.grid.site import Feeder
from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import Malformed, NewerFormat, decode, decode_json, encode, encode_json
from lowmere.core.protocol.farm.machine import Saved
from lowmere.core.protocol.joining import MeterToken, Token
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.messages import FromFarm, Hello, SignedOutcome, SignedReplicaList, ToFarm
from lowmere.core.protocol.meter_messages import FromMeter, ToMeter
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.price_book import DayAhead, TariffTerms
from lowmere.core.protocol.records import Entry, Evidence, Head
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.settings import Prices, Settings, Timings
from lowmere.core.protocol.signer import Digest, Vote
from lowmere.farm.keys import NewKeys
from lowmere.replica.monitoring.openadr import OpenAdrLink
from lowmere.replica.openadr.follower import Turn
from lowmere.replica.owner.status_records.farm_reports import ReportCounts, ReportGroup
from lowmere.replica.owner.status_records.progress import FeederProgress, MissingFarms
from lowmere.replica.ownership.heartbeat import Heartbeat
from lowmere.store.audit import AuditEntry, CapsEntry
from lowmere.store.backup import Backup
from lowmere.store.catalogue import Bootstrap
from lowmere.store.credentials import Enrolment, MeterEnrolment
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.recovery import SupervisorCommand
from lowmere.store.etcd.status import Status
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import RecoveryMarker

SAMPLES = Path(__file__).with_name("formats.json")


def by_name(*kinds: object) -> dict[str, type]:
    return {each.__name__: each for kind in kinds for each in typing.get_args(kind) or [kind]}


FARM_MESSAGES = by_name(FromFarm, ToFarm)
# With all that they hold: Bootstrap has the settings, rosters and operators, and Status has the member list.
KINDS = by_name(FromMeter, ToMeter, SupervisorCommand, Status, Token, MeterToken, NewKeys, Saved)
KINDS |= by_name(Entry, Evidence, Head, Outcome, Policy, SignedOutcome, Digest, Vote, Tip, Overrides)
KINDS |= by_name(Backup, Bootstrap, Settings, Feeder, Prices, TemporaryCap, AuditEntry, RecoveryMarker)
KINDS |= by_name(Enrolment, MeterEnrolment, ReplicaList, SignedReplicaList)
KINDS |= by_name(Heartbeat, FeederProgress, MissingFarms, ReportCounts, ReportGroup, DrawRecord)
KINDS |= by_name(Absences, SumRecord, OpenAdrLink, Turn, TariffTerms, CapsEntry)
RATES = "Europe/Dublin", 0.5, 0.25, (Rate("23:00", "08:00", ("sat",), (1,), 0.125, 0.0625),)
# Their fields are checked against each other. Peer is a table of the config too, so it can't gain a field.
FIXED = {
    Rate: RATES[-1][0],
    DemandTariff: DemandTariff(
        "Europe/Dublin", (DemandCharge("17:00", "19:00", price_per_kw=7.5, least_kw=30.0),)
    ),
    RepeatingTariff: RepeatingTariff(*RATES),
    TariffTerms: TariffTerms(*RATES, DayAhead("entsoe", "BE", 1.5, 0.75), "EUR"),
    CapSchedule: CapSchedule((Period("23:00", "08:00", ("sat",), (1,), cap_kw=0.5),), "Europe/Dublin"),
    Timings: Timings(4.0, 5.0, 1.0, 2.0, 0.5),
    Peer: Peer("a", "https://a:1", "https://a:2", "https://a:3"),
}
each_kind = pytest.mark.parametrize("name", KINDS)


def sample(kind: inspect.Type, field: str = "") -> object:
    """Each value follows from its field's name, so that two fields can't swap places unnoticed."""
    number = 10 + zlib.crc32(field.encode()) % 9973
    match kind:
        case inspect.StructType():
            fields = ((each.name, sample(each.type, each.name)) for each in kind.fields)
            return FIXED.get(kind.cls) or kind.cls(**dict(fields))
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
        inspect.DateType: datetime.date(2027, 1, 1),
    }
    return plain[type(kind)]


def written(kind: type) -> bytes:
    return encode(sample(inspect.type_info(kind)))


def released(name: str) -> list[bytes]:
    return [bytes.fromhex(each) for each in json.loads(SAMPLES.read_text()).get(name, ())]


@each_kind
def test_a_type_is_written_as_it_was_released_unless_its_format_is_higher(name: str) -> None:
    new = written(KINDS[name])
    for old in released(name)[-1:]:
        assert new == old or new[0] > old[0]


@pytest.mark.parametrize("name", sorted(KINDS.keys() - by_name(FromMeter, ToMeter)))
def test_every_released_layout_can_be_read(name: str) -> None:
    for old in released(name):
        assert decode(old, Entry if name in by_name(Entry) else KINDS[name])


def test_farms_messages_are_as_they_were_released_unless_the_greeting_has_a_higher_format() -> None:
    changed = [name for name, kind in FARM_MESSAGES.items() if [written(kind)] != released(name)[-1:]]
    assert not changed or written(Hello)[0] > released("Hello")[-1][0]


def test_an_earlier_release_reads_an_entry_that_names_its_caps() -> None:
    assert encode(decode(written(CapsEntry), AuditEntry)) == released("AuditEntry")[-1]


def test_an_earlier_farms_greeting_is_refused_in_so_many_words() -> None:
    with pytest.raises(Malformed, match="written in format 1 by an earlier Lowmere, which must be upgraded"):
        decode(b"\x01" + written(Hello)[1:], FromFarm)


def test_a_later_format_is_refused_in_so_many_words() -> None:
    sentence = "written in format 2, but this Lowmere reads format 1: upgrade it"
    with pytest.raises(NewerFormat, match=sentence):
        decode(b"\x02" + written(Tip)[1:], Tip)
    status = decode(written(Status), Status)
    assert decode_json(encode_json(status), Status) == status
    with pytest.raises(NewerFormat, match=sentence):
        decode_json(encode_json(status).replace(b'"format":1', b'"format":2'), Status)


if __name__ == "__main__":
    rows = [
        f'"{name}": ' + json.dumps([each.hex() for each in dict.fromkeys([*released(name), written(kind)])])
        for name, kind in sorted((FARM_MESSAGES | KINDS).items())
    ]
    SAMPLES.write_text("{\n" + ",\n".join(rows) + "\n}\n")
