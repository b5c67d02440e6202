"""Every reader of bytes gives a value or its own kind of error, and nothing else."""

import contextlib
import hashlib
import json
from functools import cache

import pytest

from lowmere.core.live.interface import Decision
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.farm.machine import Saved
from lowmere.core.protocol.messages import (
    FromFarm,
    HealthReport,
    Hello,
    Ping,
    Pong,
    Rejected,
    ToFarm,
    TryAnother,
    Welcome,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.records import Entry, Evidence, Head
from lowmere.core.protocol.signal import signal_of
from lowmere.farm.config import read_farm_config
from lowmere.farm.state_file import StateFile
from lowmere.provision.folders import Server, write_farm, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.runtime.config import BadConfig
from lowmere.store.catalogue import Bootstrap
from lowmere.store.etcd import protobuf, wal
from lowmere.store.etcd.wal_records import CHECKSUM, Damaged, encode_records
from tests.hostile.mutate import bytes_mutant, encoded_mutant, tries
from tests.protocol.world import SETTINGS, World

ONE = "farm-00"


@cache
def played() -> World:
    world = World(farms=8)  # so that every farm is a keeper
    world.play(1)
    return world


def samples(name: str) -> tuple[object, list]:
    world = played()
    connecting = [Welcome(1, 5.0, (("a:1",),)), TryAnother(), Pong(), Rejected(1, "late")]
    connecting += [Pong(1.0, 2, 3.0), signal_of(Decision(0.5, 0.1, 0.0, 20.0, 5.0, 60.0, True), 2, 3.0)]
    return {
        "from a farm": (FromFarm, [*world.said[ONE], Hello(world.identities[ONE].card, True), Ping()]),
        "a health report": (FromFarm, [HealthReport("1.2.0", ("meter", "battery"))]),
        "to a farm": (ToFarm, world.heard[ONE] + connecting),
        "outcome": (Outcome, [world.farms[ONE].outcome]),
        "entry": (Entry, world.entries),
        "head": (Head, [world.head]),
        "evidence": (Evidence, world.evidence),
    }[name]


@pytest.mark.parametrize("name", ["from a farm", "to a farm", "outcome", "entry", "head", "evidence"])
def test_a_decoder_gives_a_value_or_malformed(name, record_property):
    (kind, originals), accepted = samples(name), []
    for rng in tries(name, 8000 if "farm" in name else 1000, record_property):
        try:
            value = decode(encoded_mutant(rng, rng.choice(originals), 0.6), kind)
        except Malformed as error:
            encode(Rejected(0, "malformed", str(error)))
            accepted.append(False)
        else:
            assert encode(decode(encode(value), kind)) == encode(value)
            accepted.append(True)
    assert 0.1 < sum(accepted) / len(accepted) < 0.9


def test_a_damaged_saved_file_counts_as_an_empty_disk(tmp_path, record_property, caplog):
    caplog.set_level("CRITICAL")
    world, disk = played(), StateFile(tmp_path)
    saved = world.disks[ONE]
    disk.save(saved)
    intact = disk.path.read_bytes()
    for rng in tries("saved", 500, record_property):
        disk.path.write_bytes(bytes_mutant(rng, intact))
        assert disk.load() in (saved, Saved())
        data = bytes_mutant(rng, intact[32:])
        disk.path.write_bytes(hashlib.sha256(data).digest() + data)
        assert disk.load().outcome is None or isinstance(disk.load().outcome.body, bytes)


@pytest.mark.parametrize("program", ["replica", "farm"])
def test_a_damaged_config_is_read_or_explained(program, tmp_path, record_property):
    world, keys, server = played(), CoopKeys.create(), Server("only", "127.0.0.1", 1000, 1)
    if program == "farm":
        path = write_farm(
            tmp_path / "a", keys, "f", world.sites[ONE], [server], bytes(32), world.terms.settings
        )
        read = read_farm_config
    else:
        founding = Bootstrap(SETTINGS, (world.terms.feeder,))
        path = write_replica(tmp_path / "a", keys, founding, server, [server], "::")
        read = read_replica_config
    lines = path.read_bytes().splitlines(keepends=True)
    for rng in tries(program, 500, record_property):
        at = rng.randrange(len(lines))
        key, equals, _ = lines[at].partition(b"= ")
        value = rng.choice([b"-1", b"nan", b'""', b"[]", b'"https://[:99999"', b"[" * 3000, b"9" * 5000])
        line = rng.choice([bytes_mutant(rng, lines[at]), key + equals + value + b"\n"])
        path.write_bytes(b"".join([*lines[:at], line, *lines[at + 1 :]]))
        with contextlib.suppress(BadConfig):
            read(path)


def wal_file(records: list[tuple[int, bytes]]) -> bytes:
    return encode_records([(CHECKSUM, b""), *records])


def test_a_damaged_write_ahead_log_is_read_or_called_damaged(tmp_path, record_property):
    def records(context: bytes) -> list[tuple[int, bytes]]:
        entries = [protobuf.encode(1, 1, index, protobuf.encode(0, 0, index, context)) for index in (1, 2, 3)]
        return [
            (1, protobuf.encode(2)),
            (5, protobuf.encode(0, 0)),
            *((2, e) for e in entries),
            (3, protobuf.encode(1, 0, 3)),
        ]

    context, path = json.dumps({"id": 1}).encode(), tmp_path / "0.wal"
    path.write_bytes(wal_file(records(context)))
    assert wal.read_log(tmp_path).voters == {1, 2, 3}
    for rng in tries("wal", 1000, record_property):
        changed = records(rng.choice([context] * 3 + [bytes_mutant(rng, context), b"7", b"[]"]))
        at = rng.randrange(len(changed))
        changed[at] = changed[at][0], rng.choice([changed[at][1], bytes_mutant(rng, changed[at][1])])
        path.write_bytes(rng.choice([wal_file(changed), bytes_mutant(rng, wal_file(changed))]))
        with contextlib.suppress(Damaged):
            assert isinstance(wal.read_log(tmp_path), wal.Log)
