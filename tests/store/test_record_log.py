"""The outside copy's file, under power cuts, damage and other writers."""

import os
import random

import pytest

from lowmere.errors import UserError
from lowmere.store import record_log
from lowmere.store.record_log import RecordLog, Replaced, records_in

RECORDS = [b"first" * 9, b"second", b"third" * 5]


def written(file, records=RECORDS) -> RecordLog:
    (log := RecordLog(file, records[0])).put_in_place()
    for record in records[1:]:
        log.append(record)
    return log


def read(data: bytes) -> list[bytes]:
    return [bytes(each) for each in records_in(data)]


@pytest.mark.parametrize("seed", range(5))
def test_a_power_cut_leaves_every_record_that_was_synced_and_no_torn_one(tmp_path, monkeypatch, seed):
    """Each byte that was written since the last sync may or may not be on the disk."""
    file, chance, synced = tmp_path / "log", random.Random(seed), []
    log, records = written(file, RECORDS[:1]), RECORDS[:1]
    synced.append(file.read_bytes())
    monkeypatch.setattr(os, "fsync", lambda _: synced.append(file.read_bytes()))
    for _ in range(6):
        log.append(record := chance.randbytes(chance.randrange(1, 60)))
        before, after = synced[-2:]
        for length in range(len(before), len(after) + 1):
            old = before + chance.choice([bytes, chance.randbytes])(length - len(before))
            share = chance.choice([0.0, 0.5, 0.95, 1.0])
            torn = bytes(
                new if chance.random() < share else was for was, new in zip(old, after, strict=False)
            )
            assert read(torn) in (records, [*records, record])
        records.append(record)
        assert read(after) == records


def test_a_file_that_is_cut_short_anywhere_is_refused(tmp_path):
    written(file := tmp_path / "log")
    for length in range(len(data := file.read_bytes())):
        with pytest.raises(UserError, match="damaged or cut short"):
            read(data[:length])


def test_a_wrong_byte_in_any_record_is_refused_and_one_in_a_mark_loses_nothing(tmp_path):
    written(file := tmp_path / "log")
    data, first_record = file.read_bytes(), len(record_log.MAGIC) + 24
    for at in range(len(record_log.MAGIC), len(data)):
        damaged = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
        if at < first_record:
            assert read(damaged) == RECORDS
        else:
            with pytest.raises(UserError, match="damaged or cut short"):
                read(damaged)


def test_a_record_from_another_file_is_not_taken_for_the_next(tmp_path):
    ours, _ = written(tmp_path / "a", [b"ours"]), written(tmp_path / "b", [b"them", b"stale"])
    stale = (tmp_path / "b").read_bytes()[ours.size :]
    assert stale.endswith(b"stale") and read((tmp_path / "a").read_bytes() + stale) == [b"ours"]


@pytest.mark.parametrize("is_during_the_sync", [False, True])
def test_an_append_fails_if_the_file_was_replaced(tmp_path, monkeypatch, is_during_the_sync):
    log = written(file := tmp_path / "log")
    (other := tmp_path / "other").write_bytes(old := file.read_bytes())
    if is_during_the_sync:
        monkeypatch.setattr(os, "fsync", lambda _: other.replace(file))
    else:
        other.replace(file)
    with pytest.raises(Replaced):
        log.append(b"lost")
    assert file.read_bytes() == old and not log.is_intact()
