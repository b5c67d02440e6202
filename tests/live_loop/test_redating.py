"""A farm counts an increment as unseen for no longer than its owner does, however signals were dated."""

import pytest

from lowmere.core.control.grant import renew_grant
from lowmere.core.control.tracking import new_states
from lowmere.core.live.interface import Decision
from lowmere.core.protocol.messages import Pong
from lowmere.core.protocol.signal import SignalReceiver, signal_of

FENCE, BATTERY_KW = 1, 50.0


@pytest.mark.parametrize("ping_s", [0.0, 0.2, 3.0])
def test_an_increment_that_was_taken_too_late_to_show_is_given_up_however_slow_the_next_ping(ping_s):
    receiver, state = SignalReceiver("feeder", []), new_states(1)[0]

    def sample(now_s: float) -> float:
        kw = float(state["grant_kw"])
        renew_grant(state, now_s, kw, kw, BATTERY_KW, receiver.held)
        return float(state["grant_kw"])

    def hear(now_s: float, issued_s: float, increment: float) -> float:
        receiver.take(now_s, signal_of(Decision(0.0, increment, 0.0, 25.0, 5.0, 0.0, True), FENCE, issued_s))
        return sample(now_s)

    receiver.synchronised(Pong(90.0, FENCE, 90.0))
    for now_s in range(90, 109, 3):
        sample(float(now_s))
    assert hear(109.0, issued_s=100.0, increment=0.1) == pytest.approx(5.0, abs=0.01)
    receiver.synchronised(Pong(110.0 - ping_s, FENCE, 110.0))
    assert hear(110.2, issued_s=110.125, increment=0.0) == 0.0
