"""A signal that its owner has overtaken is never used, whichever owner the farm's last pong was from."""

from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.protocol.messages import Pong, Signal
from lowmere.protocol.signal import SignalReceiver, sign_signal

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
OUTCOME = SimpleNamespace(round=2, version=2)


@pytest.fixture
def receiver():
    return SignalReceiver("feeder", [KEY.public_key().public_bytes_raw()])


def hear(receiver, now_s, fence, issued_s, level):
    receiver.heard(now_s, sign_signal("feeder", Signal(2, 2, fence, issued_s, level), KEY))


def test_a_replay_does_not_displace_a_withdrawal_that_awaits_its_pong(receiver):
    hear(receiver, 10.0, 7, 10.0, None)
    hear(receiver, 10.0, 7, 5.0, 1.0)
    receiver.synchronised(Pong(10.0, 7, 10.0))
    assert receiver.level(11.0, OUTCOME) is None


def test_a_replay_does_not_undo_a_withdrawal_after_a_visit_to_another_owner(receiver):
    for now_s, fence, issued_s, level in (10.0, 7, 10.0, None), (11.0, 8, 11.0, None), (12.0, 7, 5.0, 1.0):
        hear(receiver, now_s, fence, issued_s, level)
        receiver.synchronised(Pong(now_s, fence, now_s))
    assert receiver.level(13.0, OUTCOME) is None


def test_a_withdrawal_acts_before_it_can_be_dated(receiver):
    receiver.synchronised(Pong(5.0, 7, 5.0))
    hear(receiver, 5.0, 7, 5.0, 1.0)
    receiver.synchronised(Pong(6.0, 8, 6.0))
    assert receiver.level(7.0, OUTCOME) == 1.0
    hear(receiver, 10.0, 7, 10.0, None)
    assert receiver.level(10.0, OUTCOME) is None
