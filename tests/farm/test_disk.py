"""The farm's state file and database, on a disk that fails."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from lowmere.core.protocol.farm.machine import Saved
from lowmere.errors import UserError
from lowmere.farm.config import check_farm, read_farm_config
from lowmere.farm.database import FarmDatabase
from lowmere.farm.keys import KeyFiles
from lowmere.farm.state_file import StateFile
from lowmere.farm.status import claim
from lowmere.farm.summary import summarise_farm
from lowmere.runtime.config import BadConfig
from tests.farm.rig import farm_toml

SAVED = Saved(keeper_answer=(3, 1, b"set"))
EXTRA = 3


def test_what_was_saved_is_loaded(tmp_path):
    StateFile(tmp_path).save(SAVED)
    assert StateFile(tmp_path).load() == SAVED


def test_any_damaged_byte_makes_an_empty_disk_not_a_wrong_one(tmp_path):
    StateFile(tmp_path).save(SAVED)
    good = StateFile(tmp_path).path.read_bytes()
    for at in range(len(good)):
        for damaged in (good[:at], good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]):
            StateFile(tmp_path).path.write_bytes(damaged)
            assert StateFile(tmp_path).load() == Saved()


@pytest.mark.parametrize("earlier", [1, 2, 3])
def test_a_save_torn_at_any_byte_leaves_the_one_before(tmp_path, earlier):
    disk, path = StateFile(tmp_path), StateFile(tmp_path).path
    for number in range(earlier):
        disk.save(Saved(keeper_answer=(number, 0, b"before")))
    old, before = path.read_bytes(), disk.load()
    disk.save(SAVED)
    new = path.read_bytes()
    changed = [at for at in range(len(new)) if new[at : at + 1] != (old[at : at + 1] or b"\0")]
    for at in changed:
        path.write_bytes(new[:at] + old[at:])
        assert StateFile(tmp_path).load() == before
    path.write_bytes(new)
    assert changed
    assert StateFile(tmp_path).load() == SAVED != before


def test_a_save_that_could_not_be_synced_does_not_cost_the_last_safe_one(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "the disk failed")

    disk = StateFile(tmp_path)
    disk.save(SAVED)
    safe = StateFile(tmp_path).path.read_bytes()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="the disk failed"):
        patch.setattr(os, "fdatasync", fail)
        disk.save(Saved(keeper_answer=(4, 1, b"unsynced")))
    assert StateFile(tmp_path).load() == SAVED
    StateFile(tmp_path).save(Saved(keeper_answer=(5, 1, b"next")))
    assert StateFile(tmp_path).path.read_bytes().startswith(safe)


def test_the_first_save_after_a_start_makes_the_newest_slot_safe_before_touching_the_other(
    tmp_path, monkeypatch
):
    StateFile(tmp_path).save(SAVED)
    slot, steps = StateFile(tmp_path).path.read_bytes(), []
    monkeypatch.setattr(os, "pwrite", lambda _, data, offset: steps.append((data, offset)) or len(data))
    monkeypatch.setattr(os, "fdatasync", lambda _: steps.append(StateFile(tmp_path).path.stat().st_size))
    StateFile(tmp_path).save(Saved())
    assert steps[:2] == [(slot, 0), len(slot)]


def test_a_later_lowmeres_file_is_refused_at_the_start(tmp_path, monkeypatch):
    StateFile(tmp_path).save(SAVED)
    (file := StateFile(tmp_path)).check_format()
    with monkeypatch.context() as patch:
        patch.setattr(Saved, "FORMAT", 9, raising=False)
        file.save(SAVED)
    with pytest.raises(BadConfig, match=r"`data_dir`.*format 9.*upgrade"):
        StateFile(tmp_path).check_format()


def test_a_farm_is_updated_and_rolled_back_across_a_change_of_format_with_no_old_state(tmp_path, monkeypatch):
    StateFile(tmp_path).save(SAVED)
    assert StateFile(tmp_path).load() == SAVED
    for carried in SAVED, Saved(refitted_round=7):
        with monkeypatch.context() as later_release:
            later_release.setattr(Saved, "FORMAT", 9)
            assert StateFile(tmp_path).load().refitted_round == carried.refitted_round
            StateFile(tmp_path).save(Saved(refitted_round=5))
        StateFile(tmp_path).check_format()
        assert StateFile(tmp_path).load() == Saved()
        StateFile(tmp_path).save(Saved(refitted_round=7))


def test_a_commit_syncs_the_removal_of_its_journal(tmp_path):
    """Only a real power cut shows the loss, so this pins the setting that prevents it."""
    with FarmDatabase(tmp_path)._open(write=True) as database:
        assert database.execute("PRAGMA synchronous").fetchone() == (EXTRA,)


def test_a_disk_that_has_become_read_only_is_not_refused_as_a_bad_config(tmp_path, monkeypatch):
    path = farm_toml(tmp_path)
    check_farm(path, config := read_farm_config(path))
    monkeypatch.setattr(os, "access", lambda *_: False)
    with pytest.raises(BadConfig, match="data_dir"):
        check_farm(path, config)
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_RDONLY))
    check_farm(path, config)


def test_the_status_names_a_read_only_disk_that_keeps_the_controller_from_answering(tmp_path, monkeypatch):
    config = read_farm_config(farm_toml(tmp_path))
    descriptor = claim(Path(config.data_dir))
    assert not summarise_farm(config, 0, 1).problems
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_RDONLY))
    summary = summarise_farm(config, 0, 1)
    os.close(descriptor)
    assert summary.state == "not answering" and "read-only" in "".join(summary.problems)


@pytest.mark.parametrize(("number", "exit_code"), [(errno.ENOSPC, 1), (errno.EROFS, 1), (errno.EACCES, 2)])
def test_a_rotation_that_the_disk_will_not_let_it_finish_is_tried_again(
    tmp_path, monkeypatch, number, exit_code
):
    def fail(_):
        raise OSError(number, os.strerror(number))

    path = farm_toml(tmp_path)
    monkeypatch.setattr(KeyFiles, "finish", fail)
    with pytest.raises(UserError, match="can't finish rotating") as raised:
        check_farm(path, read_farm_config(path))
    assert raised.value.exit_code == exit_code  # The systemd unit gives up only at 2.


def test_states_too_large_for_a_slot_are_saved_too_and_no_save_touches_the_one_before(tmp_path):
    disk, path = StateFile(tmp_path), StateFile(tmp_path).path
    disk.save(before := SAVED)
    for number, size in enumerate([60_000, 60_000, 100_000, 10, 60_000, 10, 10, 60_000]):
        old = path.read_bytes()
        disk.save(saved := Saved(keeper_answer=(number, 0, bytes([number + 1]) * size)))
        assert StateFile(tmp_path).load() == saved
        new = path.read_bytes()
        at = next(at for at in range(len(new)) if new[at] != (old[at : at + 1] or b"\0")[0])
        path.write_bytes(new[:at] + bytes([new[at] ^ 1]) + new[at + 1 :])  # That save was torn.
        assert StateFile(tmp_path).load() == before
        path.write_bytes(new)
        before = saved
