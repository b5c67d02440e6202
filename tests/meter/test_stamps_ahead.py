"""The age of a reading whose stamp is by a fast clock."""

from lowmere.core.protocol.meter_messages import StampedAges
from tests.open_bugs import still_open


@still_open("a steady delay and a fast clock cancel in a stamp")
def test_a_clock_that_is_100_s_fast_does_not_hide_a_delay_of_60_s():
    ages = StampedAges()
    ages_s = [ages.age_s(second, 1e9 + second, 1e9 + second + 100 - 60) for second in range(300)]
    assert ages_s[-1] >= 60


def test_a_lead_that_was_seen_hides_no_delay_however_long_that_lasts():
    ages = StampedAges()
    ages.age_s(0, 1e9, 1e9 + 100)
    assert {ages.age_s(second, 1e9 + second, 1e9 + second + 40) for second in range(61, 9000)} == {60}


def test_a_lead_is_forgotten_if_the_clock_was_set_right_in_a_silence():
    ages = StampedAges()
    ages.age_s(0, 1e9, 1e9 + 100)
    assert [ages.age_s(second, 1e9 + second, 1e9 + second - 1) for second in range(300, 1500)][-1] == 1
