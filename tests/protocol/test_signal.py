"""The live signal as a farm receives it: its order, and its short form."""

from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Pong, Signal, rounded_down, to_farm
from lowmere.core.protocol.signal import SignalReceiver, sign_signal
from lowmere.replica.coordinator.gateway import frame

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
OUTCOME = SimpleNamespace(round=2, version=2)


# A signal that its owner has overtaken is never used, whichever owner the farm's last pong was from.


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


# The signal's short form on a farm's line.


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
