import pytest

from lowmere.meter.commissioning import Observed, findings
from lowmere.protocol.meter_messages import MEMORY_S, StampedAges

CAP_KW = 45_000


def steady(kw, step_kw=1.0, age_s=0.1, count=15):
    return [Observed(kw + step_kw * (second % 2), age_s, second) for second in range(count)]


@pytest.mark.parametrize(
    ("readings", "expect_kw", "advice"),
    [
        (steady(30_000), None, []),
        (steady(30_000), 30_300, []),
        (steady(-5_000), -5_000, []),
        (steady(-30_000), None, ["reverse `sign`"]),
        (steady(30, 0.01), None, ["times the cap"]),
        (steady(30e6), None, ["times the cap"]),
        (steady(-30e6), 30_000, ["reverse `sign`", "Multiply `scale` by 0.001"]),
        (steady(10_000), 30_000, ["all three phases"]),
        (steady(29_000), 30_000, ["0.9667 times"]),
        (steady(0, 0), 30_000, ["0 times", "stuck"]),
        (steady(30_000, age_s=40), None, ["40 s old"]),
        (steady(30_000, count=5), None, ["No reading came for 11 s (it is silent)"]),
        ([], None, ["No reading in 15 s: it is silent"]),
    ],
)
def test_each_mistake_of_installation_is_named(readings, expect_kw, advice):
    found = findings(readings, "it is silent", 15, CAP_KW, expect_kw)
    assert len(found) == len(advice) and all(map(str.__contains__, found, advice)), found


def test_a_slow_clock_makes_readings_old_and_a_fast_one_hides_no_delay():
    assert StampedAges().age_s(0, 1000, 970) == 30
    ages = StampedAges()
    assert ages.age_s(0, 1000, 1090) == 0
    assert ages.age_s(60, 1060, 1091) == 59
    assert ages.age_s(9000, 10_000, 10_000) == 90  # after a long silence


def test_a_clock_that_was_set_right_is_believed_again():
    ages = StampedAges()
    ages.age_s(0, 1000, 1090)
    seen_s = [
        ages.age_s(after_s, 1000 + after_s, 1000 + after_s) for after_s in range(1, 2 * int(MEMORY_S) + 1)
    ]
    assert (seen_s[int(MEMORY_S)], seen_s[-1]) == (90, 0)
