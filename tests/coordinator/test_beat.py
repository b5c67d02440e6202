import pytest

from lowmere.coordinator.heartbeat import ClusterView
from lowmere.protocol.settings import Settings, Timings


@pytest.mark.parametrize(("largest", "beat_s"), [(900, 0.25), (10_000, 1.0)])
def test_the_owner_of_a_very_large_feeder_is_given_longer(largest, beat_s):
    settings = Settings(0, timings=Timings(beat_s=0.25))
    assert (
        ClusterView(settings, {"small": 10, "large": largest}, frozenset(), {}, {}, {}, {}).timings.beat_s
        == beat_s
    )
