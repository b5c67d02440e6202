"""A trace repeats, and shows a small change to a decision."""

import pytest

from lowmere.core.live import regulator
from tests.reference.traces import STREAMS, differences, played, read, write


@pytest.mark.slow
def test_a_trace_repeats_unless_a_decision_changes(tmp_path, monkeypatch):
    write(tmp_path, "trace", played("two-meters"))
    recorded = read(tmp_path, "trace")
    assert {line.split()[0] for line in recorded} == set(STREAMS)
    assert not differences(recorded, played("two-meters"))
    monkeypatch.setattr(regulator, "MARGIN", regulator.MARGIN + 0.01)
    assert len(differences(recorded, played("two-meters"))) == len(STREAMS)
