"""The age of a reading whose stamp is by a fast clock."""

from lowmere.core.protocol.meter_messages import StampedAges


def test_a_fast_clock_hides_a_delay_only_up_to_its_lead_and_only_until_a_prompt_reading_shows_that():
    """Limit L3. A steady delay and a fast clock cancel in a stamp, and `meter check --step` finds the two."""
    ages = StampedAges()
    lates_s = [60] * 300 + [130] * 30 + [0] * 30 + [60] * 300
    ages_s = [ages.age_s(n, 1e9 + n, 1e9 + n + 100 - late_s) for n, late_s in enumerate(lates_s)]
    assert (ages_s[299], ages_s[-1]) == (0, 60) and ages_s[300] >= 130 - 100


def test_a_lead_that_was_seen_hides_no_delay_however_long_that_lasts():
    ages = StampedAges()
    ages.age_s(0, 1e9, 1e9 + 100)
    assert {ages.age_s(second, 1e9 + second, 1e9 + second + 40) for second in range(61, 9000)} == {60}


def test_a_lead_is_forgotten_if_the_clock_was_set_right_in_a_silence():
    ages = StampedAges()
    ages.age_s(0, 1e9, 1e9 + 100)
    assert [ages.age_s(second, 1e9 + second, 1e9 + second - 1) for second in range(300, 1500)][-1] == 1
