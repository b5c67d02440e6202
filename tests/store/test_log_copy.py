"""A stopped member's log is brought up to a more advanced one, and loses nothing that both hold."""

import random
from pathlib import Path

import pytest

from lowmere.store.etcd import wal
from lowmere.store.etcd.protobuf import encode
from lowmere.store.etcd.wal_records import ENTRY, STATE, encode_records, read_records
from tests.store.test_wal_records import START


def log_of(folder: Path, terms: list[int], commit: int) -> Path:
    folder.mkdir()
    entries = [(ENTRY, encode(0, term, index, b"%d" % index)) for index, term in enumerate(terms, 1)]
    (folder / "0.wal").write_bytes(encode_records([*START, *entries, (STATE, encode(terms[-1], 7, commit))]))
    return folder


def copy(source: Path, target: Path) -> None:
    wal.extend(target, wal.entries_after(source, wal.read_log(target).commit), wal.read_log(source))


@pytest.mark.parametrize("seed", range(20))
def test_a_copy_that_is_cut_short_anywhere_keeps_the_shared_entries(tmp_path: Path, seed: int) -> None:
    chance = random.Random(seed)
    shared = sorted(chance.choices([1, 2], k=chance.randint(1, 6)))
    ours = log_of(tmp_path / "ours", shared + [3] * chance.randrange(4), chance.randint(0, len(shared)))
    best = log_of(tmp_path / "best", shared + [4] * chance.randint(1, 3), chance.randint(0, len(shared) + 1))
    before = (file := ours / "0.wal").stat().st_size
    copy(best, ours)
    assert wal.entries_after(ours, 0).entries == wal.entries_after(best, 0).entries
    assert wal.read_log(ours).commit >= wal.read_log(best).commit
    whole = file.read_bytes()
    for end in [end for *_, end in read_records(file, is_last=True) if end >= before]:
        file.write_bytes(whole[:end])
        assert (log := wal.read_log(ours)).last_index >= len(shared) and log.term >= log.last_term


def test_a_vote_in_the_same_term_is_kept(tmp_path: Path) -> None:
    copy(log_of(tmp_path / "best", [2, 2], 1), ours := log_of(tmp_path / "ours", [2], 1))
    assert list(read_records(ours / "0.wal", is_last=True))[-1][:2] == (STATE, encode(2, 7, 1))


@pytest.mark.parametrize("terms", [[1, 2, 2, 2], [1, 4, 4, 4]], ids=["older", "lacks a committed entry"])
def test_a_log_that_does_not_go_on_from_ours_changes_nothing(tmp_path: Path, terms: list[int]) -> None:
    before = ((ours := log_of(tmp_path / "ours", [1, 2, 3], 2)) / "0.wal").read_bytes()
    with pytest.raises(ValueError, match="does not go on"):
        copy(log_of(tmp_path / "other", terms, 1), ours)
    assert (ours / "0.wal").read_bytes() == before
