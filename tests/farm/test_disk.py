from lowmere.farm.disk import Disk
from lowmere.protocol.farm import Saved

SAVED = Saved(kept=(3, 1, b"set"))


def test_what_was_saved_is_loaded(tmp_path):
    Disk(tmp_path).save(SAVED)
    assert Disk(tmp_path).load() == SAVED


def test_any_damaged_byte_makes_an_empty_disk_not_a_wrong_one(tmp_path):
    Disk(tmp_path).save(SAVED)
    good = (tmp_path / "saved").read_bytes()
    for at in range(len(good)):
        for damaged in (good[:at], good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]):
            (tmp_path / "saved").write_bytes(damaged)
            assert Disk(tmp_path).load() == Saved()
