"""A farm that is sent back to a replaced owner, which had been paused."""

from lowmere.core.protocol.messages import Pong
from lowmere.core.protocol.signal import STEPS_PER_S, SignalReceiver
from lowmere.core.protocol.signal_messages import Signal


def test_an_old_owners_lapsed_signal_does_not_replace_its_successors():
    receiver = SignalReceiver("feeder", ())
    for fence, issued_s, heard_s, releases_awards in (21, 100, 100, False), (20, 77, 120, True):
        receiver.take(heard_s, Signal(fence, issued_s * STEPS_PER_S, 0, 0, 0, 0, 5, 0, releases_awards, b""))
        receiver.synchronised(Pong(heard_s, fence, heard_s))
    assert receiver.held.is_fresh(120) and not receiver.held.releases_awards
