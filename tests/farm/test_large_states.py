"""A farm saves its state however many steps its schedules of caps have."""

import pytest

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.farm.state import Saved
from lowmere.farm.slot_file import LARGE_SLOT_BYTES
from lowmere.farm.state_file import StateFile


def state(size_bytes, mark):
    return Saved(own_fit=bytes([mark]) * size_bytes)


def test_large_and_small_states_follow_each_other(tmp_path):
    for mark, slots in enumerate([3, 3, 0, 8, 0.5, 2, 0, 0, 1]):
        StateFile(tmp_path).save(saved := state(int(slots * LARGE_SLOT_BYTES), mark))
        StateFile(tmp_path).check_format()
        assert StateFile(tmp_path).load() == saved


def test_a_failed_save_leaves_the_last_large_state(tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError("the disk failed")

    (file := StateFile(tmp_path)).save(first := state(2 * LARGE_SLOT_BYTES, 1))
    monkeypatch.setattr(file, "_sync", fail)
    for mark in 2, 3:
        with pytest.raises(OSError, match="failed"):
            file.save(state(2 * LARGE_SLOT_BYTES, mark))
        assert StateFile(tmp_path).load() == first


def test_a_release_that_reads_only_slots_finds_damage_and_not_an_earlier_state(tmp_path):
    for saved in state(1, 1), state(2 * LARGE_SLOT_BYTES, 2):
        (file := StateFile(tmp_path)).save(saved)
    with pytest.raises(Malformed, match="expected 01 or higher"):
        decode(file.newest().data, Saved)
