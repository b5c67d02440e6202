"""How often a farm pings while a message is overdue."""

import math

import pytest

from lowmere.client.silence import SilenceLimits
from lowmere.core.protocol.messages import to_farm
from lowmere.replica.link.gateway import unframe
from lowmere.replica.relay.pings import PingAnswers


def pings_s(trip_s: float, for_s: float = 120) -> list[float]:
    limits, now_s, sent_s = SilenceLimits(5.0), 0.0, []
    limits.connected(now_s)
    while now_s < for_s:
        sent_s.append(now_s := limits.heard_s + limits.waits_s(now_s, is_owed_a_message=True)[0])
        limits.pinged(now_s)
        limits.heard(now_s := now_s + trip_s, is_pong=True)
        limits.heard(now_s)
    return sent_s


def test_a_farm_pings_a_quick_relay_each_second_and_a_busy_one_once_a_tick():
    assert len(pings_s(0.001)) == pytest.approx(120, abs=1)
    assert len(pings_s(0.3)) == len(pings_s(1.5)) == 13


def test_a_slow_answer_lengthens_the_wait_for_the_next_but_not_on_another_connection():
    limits = SilenceLimits(5.0)
    limits.pinged(0.0)
    limits.heard(1.0, is_pong=True)
    assert limits.waits_s(1.0, is_owed_a_message=True) == (9.0, 4.0)
    limits.connected(2.0)
    assert limits.waits_s(2.0, is_owed_a_message=True) == (1.0, 2.0)


@pytest.mark.parametrize(("asked_s", "silence_s"), [(0, 1.2), (6, 6.0), (10**6, 10.0)])
def test_a_crowded_relay_can_space_out_a_waiting_farms_pings_by_up_to_a_tick(asked_s, silence_s):
    limits = SilenceLimits(5.0)
    limits.pinged(100.0)
    limits.heard(100.0, is_pong=True)
    limits.asked_rest_s = asked_s
    assert limits.waits_s(100.0, True) == pytest.approx((silence_s, 2.0))
    limits.connected(101.0)
    assert limits.waits_s(101.0, True) == (1.0, 2.0)


def test_behind_a_narrow_link_a_farm_waits_its_turn_to_ping_for_each_overdue_message():
    limits = SilenceLimits(5.0)
    limits.take_rest(3600, place=0.7)
    for overdue_s in 50.0, 100.0:
        limits.waits_s(overdue_s - 1, False)
        assert [limits.waits_s(overdue_s + later_s, True)[0] for later_s in (0, 3)] == [overdue_s + 7] * 2


def test_a_line_that_is_only_long_earns_no_rest_between_pings():
    assert len(pings_s(0.08)) == pytest.approx(120 / 1.08, abs=1)


def test_a_relay_asks_for_a_rest_only_while_many_of_its_farms_are_pinging():
    def rest_s(now_s: float, pinging: int) -> int:
        for number in range(pinging):
            answers.answer(f"farm-{number}")
        answers.review(now_s, farms=7000, bytes_per_s=math.inf)
        return to_farm(unframe(answers.answer("farm-0"))).rest_s

    answers = PingAnswers()
    assert [rest_s(*each) for each in ((1, 500), (2, 7000), (11, 0), (15, 500), (21, 500))] == [0, 7, 7, 7, 0]
