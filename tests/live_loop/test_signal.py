"""A farm takes a live signal only if it is genuine and the newest, and dates it by its own uptime."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.core.control.grant import LIFE_S, NO_SIGNAL
from lowmere.core.live.interface import Decision
from lowmere.core.live.ledger import GRANT_LIFE_S
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import Pong, to_farm
from lowmere.core.protocol.signal import COMMAND_LIFE_S, SignalReceiver, sign_signal, signal_of
from lowmere.core.protocol.signal_messages import WHOLE
from tests.live_loop.feeder_model import BOTH, FeederModel, decided

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
FENCE, AHEAD_S = 70, 5000.0  # The owner's uptime is this far ahead of the farm's.
HOLD = Decision(0.0, 0.0, 0.0, 1.0, 5.0, 0.0, True)


def signal(farm_s, fence=FENCE, feeder_id="north", key=KEY, **fields):
    return sign_signal(feeder_id, signal_of(HOLD._replace(**fields), fence, farm_s + AHEAD_S), key)


@pytest.fixture
def farm():
    receiver = SignalReceiver("north", [KEY.public_key().public_bytes_raw()])
    receiver.synchronised(Pong(0.0, FENCE, AHEAD_S))
    return receiver


def test_a_signal_lapses_within_30_s_of_being_issued_however_late_it_arrives(farm):
    farm.heard(120, signal(100))
    assert farm.held.is_fresh(124) and not farm.held.is_fresh(100 + LIFE_S)
    assert farm.held.issued_s == 100 and LIFE_S < COMMAND_LIFE_S < GRANT_LIFE_S == 30


def test_a_signal_that_is_dated_before_the_last_keeps_its_cuts_but_gives_no_increment(farm):
    farm.heard(100, signal(100))
    farm.synchronised(Pong(80.0, FENCE, 100 + AHEAD_S))
    farm.heard(110, signal(110, increment=1.0, export_cut=1.0, export_increment=1.0))
    assert (farm.held.increment, farm.held.export_cut, farm.held.export_increment) == (0, 1, 0)


def test_a_slow_pong_only_shortens_its_life(farm):
    farm.synchronised(Pong(90.0, FENCE, 100 + AHEAD_S))
    farm.heard(100, signal(100))
    assert farm.held.issued_s == 90


def test_a_signal_that_a_slow_pong_dates_before_the_last_one_still_cuts_but_adds_nothing(farm):
    farm.heard(100, signal(100))
    farm.synchronised(Pong(80.0, FENCE, 100 + AHEAD_S))
    farm.heard(110, signal(110, cut=1.0, increment=1.0))
    assert 100 < farm.held.issued_s < 100.001 and (farm.held.cut, farm.held.increment) == (1, 0)


def test_a_signal_dated_in_the_future_lives_no_longer(farm):
    farm.heard(100, signal(9000))
    assert farm.held.issued_s == 100


def test_a_replay_neither_renews_a_signal_nor_undoes_a_later_one_even_after_a_faster_ping(farm):
    for each in signal(100, increment=1.0), signal(105, cut=1.0), signal(100, increment=1.0):
        farm.heard(106, each)
    held = farm.held
    farm.synchronised(Pong(110.0, FENCE, 109 + AHEAD_S))
    farm.heard(129, signal(105, cut=1.0))
    assert farm.held == held and (held.issued_s, held.cut) == (105, 1)


def test_a_new_owner_counts_once_it_has_answered_a_ping_and_the_last_one_then_does_not(farm):
    farm.heard(100, signal(100))
    farm.heard(102, signal(102, FENCE + 1, cut=1.0))
    assert farm.held.issued_s == 100
    farm.synchronised(Pong(102.0, FENCE + 1, 102 + AHEAD_S))
    assert farm.held.cut == 1
    farm.heard(104, signal(104, increment=1.0))
    assert farm.held.cut == 1


def test_a_replay_does_not_displace_a_cut_that_awaits_its_pong(farm):
    farm.heard(110, signal(110, FENCE + 1, cut=1.0))
    farm.heard(110, signal(105, FENCE + 1, increment=1.0))
    farm.synchronised(Pong(110.0, FENCE + 1, 110 + AHEAD_S))
    assert (farm.held.cut, farm.held.increment) == (1, 0)


def test_a_replay_does_not_undo_a_cut_after_a_visit_to_another_owner(farm):
    for now_s, fence, issued_s, cut in (
        (110, FENCE, 110, 1.0),
        (111, FENCE + 1, 111, 1.0),
        (112, FENCE, 105, 0.0),
    ):
        farm.heard(now_s, signal(issued_s, fence, cut=cut))
        farm.synchronised(Pong(now_s, fence, now_s + AHEAD_S))
    assert (farm.held.issued_s, farm.held.cut) == (111, 1)


def test_a_signal_is_not_dated_by_a_trip_so_old_that_the_clocks_may_have_drifted(farm):
    farm.heard(86_400, signal(86_400))
    assert not farm.held.is_fresh(86_400)


@pytest.mark.parametrize(
    "bad",
    [
        signal(100, key=Ed25519PrivateKey.generate()),
        signal(100, feeder_id="south"),
        *(replace(signal(100), **{name: 9}) for name in signal(100).__struct_fields__[:-3]),
        replace(signal(100, releases_awards=False), releases_awards=True),
    ],
)
def test_a_forged_signal_changes_nothing(farm, bad):
    with pytest.raises(Malformed, match="not signed"):
        farm.heard(100, bad)
    assert farm.held == NO_SIGNAL


@pytest.mark.parametrize("fields", [{"increment": WHOLE + 1}, {"cut": -1}, {"discharge": -WHOLE - 1}])
def test_a_signal_out_of_range_is_not_read(fields):
    with pytest.raises(Malformed):
        to_farm(encode(replace(signal(100), **fields)))


def test_rounding_only_lowers_grants_and_a_signal_takes_under_100_bytes(farm):
    data = encode(signal(100.01, cut=1 / 7, increment=1 / 7, discharge=-1 / 7, reading_age_s=1.2))
    farm.heard(101, to_farm(data))
    held = farm.held
    assert held.increment < 1 / 7 < held.cut and held.discharge > -1 / 7 and held.reading_age_s == 2
    assert held.issued_s <= 100.01 and len(data) < 100


def test_the_owner_counts_an_increment_that_farms_count_because_a_readings_age_is_rounded_up():
    feeder = FeederModel()
    feeder.is_stalled[:] = True
    feeder.run(60)
    while feeder.now_s > feeder.decided_s + 1:
        feeder.run(1)
    for name in BOTH:  # Sent as 5 s old, which is the response time after the last increment, less 0.1 s.
        feeder.live.read(feeder.decided_s + 9.9, name, feeder.decided_s + 5.5, 650.0)
    assert feeder.decision.increment > 0.25 and decided(feeder.live, feeder.decided_s + 9.9).increment < 0.02
