"""Telling a damaged write-ahead log from one whose last write a power cut left unfinished."""

import contextlib
import itertools
import random
from pathlib import Path

import pytest

from lowmere.store.etcd.protobuf import encode
from lowmere.store.etcd.wal import read_log
from lowmere.store.etcd.wal_records import (
    CHECKSUM,
    ENTRY,
    METADATA,
    SNAPSHOT,
    STATE,
    Damaged,
    encode_records,
    read_records,
)

SECTOR = 512
START = [(CHECKSUM, b""), (METADATA, encode(7, 8)), (SNAPSHOT, encode(0, 0))]


def write(index: int, *values: bytes) -> list[tuple[int, bytes]]:
    entries = [(ENTRY, encode(0, 2, each, value)) for each, value in enumerate(values, index)]
    return [*entries, (STATE, encode(2, 7, index - 1))]


def test_every_flipped_bit_is_found_or_changes_nothing(tmp_path: Path) -> None:
    rng, file = random.Random(0), tmp_path / "0.wal"
    # A value of zeros looks like an unwritten sector, and a length of 32 or 64 is one bit from zero.
    values = [bytes(1100), *(rng.randbytes(size) for size in (12, 13, 14, 15, 44, 45, 46, 47))]
    sound = encode_records(START + [each for i, value in enumerate(values, 1) for each in write(i, value)])
    file.write_bytes(sound + bytes(2 * SECTOR))
    records = list(read_records(file, is_last=True))
    assert len(records) == 21
    for bit in range(8 * (len(sound) + 16)):
        flipped = bytearray(sound + bytes(2 * SECTOR))
        flipped[bit // 8] ^= 1 << bit % 8
        with file.open("r+b") as stream:
            stream.write(flipped)
        with contextlib.suppress(Damaged):
            assert list(read_records(file, is_last=True)) == records, f"bit {bit}"


@pytest.mark.parametrize("shift", range(0, SECTOR, 8))
def test_a_power_cut_may_leave_any_sectors_of_the_last_write_unwritten(tmp_path: Path, shift: int) -> None:
    rng, file = random.Random(shift), tmp_path / "0.wal"
    synced = START + write(1, rng.randbytes(shift))
    start = len(encode_records(synced))
    whole = encode_records(synced + write(2, rng.randbytes(300), rng.randbytes(900), b"x"))
    cuts = [start, *range(start // SECTOR * SECTOR + SECTOR, len(whole), SECTOR), len(whole)]
    sectors = [whole[a:b] for a, b in itertools.pairwise(cuts)]
    for written in itertools.product((True, False), repeat=len(sectors)):
        tail = b"".join(
            each if kept else bytes(len(each)) for each, kept in zip(sectors, written, strict=True)
        )
        file.write_bytes(whole[:start] + tail + bytes(SECTOR))
        assert 1 <= read_log(tmp_path).last_index <= 4
    for size in range(start, len(whole), 61):
        file.write_bytes(whole[:size])
        assert 1 <= read_log(tmp_path).last_index <= 4


def test_a_sector_of_zeros_before_a_later_write_is_damage(tmp_path: Path) -> None:
    whole = encode_records(START + write(1, b"a" * 1500) + write(2, b"b") + write(3, b"c"))
    (tmp_path / "0.wal").write_bytes(whole[:SECTOR] + bytes(SECTOR) + whole[2 * SECTOR :])
    with pytest.raises(Damaged, match=r"0\.wal fails its check at byte"):
        read_log(tmp_path)


def test_an_earlier_file_must_be_whole_though_a_snapshot_replaces_it(tmp_path: Path) -> None:
    first = encode_records(START + write(1, b"a") + write(2, b"b"))
    (tmp_path / "0.wal").write_bytes(first)
    *_, (_, _, _, before_last), (_, _, crc, _) = read_records(tmp_path / "0.wal", is_last=True)
    second = [*START[:2], *write(3, b"c"), *write(4, b"d"), (SNAPSHOT, encode(3, 2))]
    (tmp_path / "1.wal").write_bytes(encode_records(second, crc))
    assert read_log(tmp_path).last_index == 4
    for damaged in (first[:before_last], first[:-9], first.replace(b"\x01a", b"\x01c")):
        (tmp_path / "0.wal").write_bytes(damaged)
        with pytest.raises(Damaged, match=r"0\.wal"):
            read_log(tmp_path)
