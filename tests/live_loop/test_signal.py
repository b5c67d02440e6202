"""A farm takes a live signal only if it is genuine, fresh and made for the outcome that the farm runs."""

import math

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import Pong, Signal, shortened, to_farm
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.signal import LIFE_S, RESYNC_S, SignalReceiver, sign_signal

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
OUTCOME = Outcome("north", 9, 0.0, 3600.0, 8, STARTING_POLICY, SafetyLimits(0, b"", b"", b"", b""))
FENCE, AHEAD_S = 70, 5000.0  # The owner's uptime is this far ahead of the farm's.


def signal(farm_s, level=0.5, fence=FENCE, round=9, version=8, feeder_id="north", key=KEY):
    return sign_signal(feeder_id, Signal(round, version, fence, farm_s + AHEAD_S, level), key)


@pytest.fixture
def farm():
    receiver = SignalReceiver("north", [KEY.public_key().public_bytes_raw()])
    receiver.synchronised(Pong(0.0, FENCE, AHEAD_S))
    return receiver


def test_it_lapses_within_30_s_of_being_issued_however_late_it_arrives(farm):
    farm.heard(120, signal(100))
    assert farm.level(124, OUTCOME) == 0.5
    assert farm.level(100 + LIFE_S, OUTCOME) is None and LIFE_S < 30


def test_a_slow_pong_only_shortens_its_life(farm):
    farm.synchronised(Pong(90.0, FENCE, 100 + AHEAD_S))
    farm.heard(100, signal(100))
    assert farm.level(114, OUTCOME) == 0.5 and farm.level(115, OUTCOME) is None


def test_one_dated_in_the_future_lives_no_longer(farm):
    farm.heard(100, signal(9000))
    assert farm.level(100 + LIFE_S, OUTCOME) is None


def test_a_replay_neither_renews_it_nor_undoes_a_later_one(farm):
    for each in signal(100, 1.0), signal(105, 0.2), signal(100, 1.0):
        farm.heard(106, each)
    assert farm.level(106, OUTCOME) == 0.2
    farm.heard(129, signal(105, 0.2))
    assert farm.level(131, OUTCOME) is None


def test_a_withdrawal_ends_it_at_once(farm):
    farm.heard(100, signal(100))
    farm.heard(105, signal(105, None))
    assert farm.level(105, OUTCOME) is None


@pytest.mark.parametrize("other", [{"round": 10}, {"version": 9}, {"fence": FENCE - 1}])
def test_one_for_another_outcome_or_owner_is_not_used(farm, other):
    farm.heard(100, signal(100, **other))
    assert farm.level(100, OUTCOME) is None


def test_a_new_owner_counts_once_it_has_answered_a_ping(farm):
    farm.heard(100, signal(100, 0.5))
    farm.heard(102, signal(102, 0.9, fence=FENCE + 1))
    assert farm.needs_sync(102) and farm.level(102, OUTCOME) == 0.5
    farm.synchronised(Pong(102.0, FENCE + 1, 102 + AHEAD_S))
    assert not farm.needs_sync(103) and farm.level(103, OUTCOME) == 0.9
    farm.heard(104, signal(104, 1.0))
    assert farm.level(104, OUTCOME) == 0.9


def test_it_pings_again_before_the_clocks_can_drift_and_only_while_signals_come(farm):
    assert not farm.needs_sync(RESYNC_S + 1)
    farm.heard(RESYNC_S + 1, signal(RESYNC_S + 1))
    assert farm.needs_sync(RESYNC_S + 2)
    farm.heard(86_400, signal(86_400))
    assert farm.level(86_400, OUTCOME) is None


@pytest.mark.parametrize(
    "bad",
    [
        signal(100, key=Ed25519PrivateKey.generate()),
        signal(100, feeder_id="south"),
        replace(signal(100), level=1.0),
        replace(signal(50), issued_s=100 + AHEAD_S),
        signal(100, 1.01),
        signal(100, math.nan),
        signal(math.inf),
    ],
)
def test_a_forged_or_impossible_one_changes_nothing(farm, bad):
    farm.heard(99, signal(99, 0.1))
    with pytest.raises(Malformed):
        farm.heard(100, bad)
    assert farm.level(100, OUTCOME) == 0.1


def test_a_signal_that_can_only_withhold_cannot_be_passed_off_as_one_that_releases(farm):
    withholding = sign_signal("north", replace(signal(100), firm_only=True), KEY)
    with pytest.raises(Malformed, match="not signed"):
        farm.heard(100, replace(withholding, firm_only=False))
    farm.heard(100, to_farm(encode(shortened(withholding))))
    assert farm.level(100, OUTCOME) == 0.5 and farm.is_firm_only
