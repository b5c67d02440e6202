"""When an owner believes its clock: hourly rounds, the last of which was round 10, and 100 farms."""

import math

import pytest

from lowmere.core.protocol.settings import Settings
from lowmere.replica.ownership.clock_guard import ClockGuard, ClockReading, JumpDetector

SETTINGS, ROSTER, MONTH_S = Settings(epoch_s=1e9), {f"farm-{n}" for n in range(100)}, 30 * 86400
NEXT_S = SETTINGS.start_of(11)


def reading(error_s: float, later_s: float = 0) -> ClockReading:
    return ClockReading(NEXT_S + error_s + later_s, NEXT_S + error_s + later_s, later_s)


def guard_started_with(error_s: float, farms_errors_s=()) -> ClockGuard:
    guard = ClockGuard(JumpDetector(reading(error_s)))
    for number, each_s in enumerate(farms_errors_s):
        guard.heard(f"farm-{number}", NEXT_S + each_s, 0)
    return guard


def opens(guard: ClockGuard, error_s: float, later_s: float = 0) -> bool:
    return not guard.doubt(reading(error_s, later_s), SETTINGS, 10, ROSTER)


def test_farms_clocks_cannot_hold_an_ordinary_round():
    assert opens(guard_started_with(0, [MONTH_S] * 100), 0)


@pytest.mark.parametrize("error_s", [600, 3600, MONTH_S, -MONTH_S])
def test_a_jump_holds_rounds_until_it_is_undone(error_s):
    guard = guard_started_with(0, [0] * 100)
    assert not opens(guard, error_s)
    assert opens(guard, 0, later_s=15)


@pytest.mark.parametrize(
    ("agreeing", "others", "at_once", "later"),
    [(51, 49, True, True), (50, 50, False, False), (8, 7, False, True), (7, 0, False, False)],
)
def test_skipping_rounds_takes_most_of_the_roster_or_of_those_that_come(agreeing, others, at_once, later):
    guard = guard_started_with(MONTH_S, [MONTH_S] * agreeing + [0] * others)
    assert (opens(guard, MONTH_S), opens(guard, MONTH_S, SETTINGS.timings.grace_s)) == (at_once, later)


def test_a_jump_that_the_farms_share_must_last():
    guard = guard_started_with(0, [MONTH_S] * 100)
    assert [opens(guard, MONTH_S, later_s) for later_s in (0, 899, 900)] == [False, False, True]


def test_so_must_a_jump_back_to_the_wrong_time_that_the_replica_started_with():
    guard = guard_started_with(MONTH_S, [0] * 100)
    assert opens(guard, 0, later_s=15)
    for site_id in ROSTER:
        guard.heard(site_id, NEXT_S + MONTH_S + 60, 60)
    assert [opens(guard, MONTH_S, later_s) for later_s in (60, 959, 960)] == [False, False, True]


def test_a_farm_has_one_vote_and_a_stranger_none():
    guard = guard_started_with(MONTH_S, [math.nan] * 100)
    for number in range(100):
        guard.heard("farm-0", NEXT_S + MONTH_S, 0)
        guard.heard(f"stranger-{number}", NEXT_S + MONTH_S, 0)
    assert "1 agree with it and 0 don't" in guard.doubt(reading(MONTH_S, 60), SETTINGS, 10, ROSTER)


def test_the_operators_word_covers_no_other_time():
    guard = guard_started_with(MONTH_S)
    guard.confirmed_s = NEXT_S + MONTH_S
    assert opens(guard, MONTH_S, 60)
    assert not opens(guard, 2 * MONTH_S, 120)
