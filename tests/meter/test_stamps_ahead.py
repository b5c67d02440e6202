"""The age of a reading whose stamp is by a fast clock."""

import pytest

from lowmere.core.protocol.meter_messages import StampedAges
from tests.open_bugs import still_open


@pytest.mark.parametrize(("late_s", "age_s"), [(60, 0), (100, 0), (130, 30)])
def test_a_clock_that_is_100_s_fast_hides_no_more_of_a_delay_than_that(late_s, age_s):
    """Limit L3. A steady delay and a fast clock cancel in a stamp, and `meter check --step` finds the two."""
    ages = StampedAges()
    assert {ages.age_s(second, 1e9 + second, 1e9 + second + 100 - late_s) for second in range(300)} == {age_s}


@still_open("its stamps are those of a prompt meter whose clock is less fast")
def test_a_meter_whose_clock_gained_while_it_was_late_is_seen_to_be_late():
    assert StampedAges().age_s(0, 1e9, 1e9 + 100 - 60) > 20


def test_a_lead_that_was_seen_hides_no_delay_however_long_that_lasts():
    ages = StampedAges()
    ages.age_s(0, 1e9, 1e9 + 100)
    assert {ages.age_s(second, 1e9 + second, 1e9 + second + 40) for second in range(61, 9000)} == {60}


def test_a_lead_is_forgotten_if_the_clock_was_set_right_in_a_silence():
    ages = StampedAges()
    ages.age_s(0, 1e9, 1e9 + 100)
    assert [ages.age_s(second, 1e9 + second, 1e9 + second - 1) for second in range(300, 1500)][-1] == 1
