"""The signal's short form on a farm's line."""

import pytest

from lowmere.coordinator.gateway import frame
from lowmere.protocol.codec import encode
from lowmere.protocol.messages import Signal, rounded_down, to_farm


@pytest.mark.parametrize("level", [-1.0, -0.3, 0.0, 0.7, 1.0])
def test_a_rounded_signal_is_shorter_and_never_higher_or_newer(level):
    signal = Signal(9000, 8000, 10**7, *rounded_down(3e7 + 0.123, level), bytes(64))
    assert level - 0.001 < signal.level <= level
    assert 3e7 + 0.1 < signal.issued_s <= 3e7 + 0.123
    assert len(sent := frame(signal)[2:]) <= len(encode(signal)) - 15
    assert encode(to_farm(sent)) == encode(signal)


@pytest.mark.parametrize(("issued_s", "level"), [(0.123, 1.0), (1.0, 0.3), (1.0, None), (-1.0, 1.0)])
def test_any_other_signal_arrives_as_it_was_signed(issued_s, level):
    signal = Signal(1, 1, 1, issued_s, level, bytes(64))
    assert to_farm(frame(signal)[2:]) == signal
