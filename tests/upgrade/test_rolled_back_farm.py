"""A farm that goes back to an earlier release."""

import contextlib

from lowmere.core.protocol.farm.state import Saved
from lowmere.farm.state_file import StateFile
from lowmere.runtime.config import BadConfig


def test_a_farm_starts_after_a_rollback_across_a_change_of_format(tmp_path, monkeypatch):
    StateFile(tmp_path).save(Saved())
    with monkeypatch.context() as later_release:
        later_release.setattr(Saved, "FORMAT", 9, raising=False)
        StateFile(tmp_path).save(Saved())
    starts = False
    with contextlib.suppress(BadConfig):
        StateFile(tmp_path).check_format()
        starts = True
    assert starts
