"""The feeder's meter against the farms' summed draw."""

import numpy as np
import pytest
from pytest import approx

from lowmere.grid.site import DAY
from lowmere.limits.reconciliation import Reconciliation, reconciled

CAP_KW, NOISE_KW, FIRST = 10_000.0, 150.0, 20_000 * DAY


class Feeder:
    def __init__(self):
        self.found, self.now, self._rng = Reconciliation(), FIRST, np.random.default_rng(0)
        self.alarms = []

    def run(self, hours, gain=0.99, other_kw=lambda hour: 0.0, lie_kw=0.0, absent=0.0):
        for _ in range(hours):
            farms_kw = self._rng.uniform(0.3, 0.95, 4) * CAP_KW
            meter_kw = gain * (farms_kw + other_kw(self.now % DAY // 4))
            summed_kw = (1 - absent) * farms_kw + lie_kw + self._rng.exponential(NOISE_KW, 4)
            self.now += 4
            absent_kw = np.full(4, absent * CAP_KW)
            self.found = reconciled(self.found, self.now, meter_kw, summed_kw, absent_kw, NOISE_KW, CAP_KW)
            self.alarms += self.found.alarms(CAP_KW)
        return self.found


@pytest.mark.parametrize("absent", [0.0, 0.02, 0.3])
def test_a_sound_meter_raises_no_alarm_in_a_month_and_costs_little(absent):
    feeder = Feeder()
    found = feeder.run(720, absent=absent)
    assert not feeder.alarms and found.other_load_kw().max() < 0.015 * CAP_KW
    assert found.correction < (1.011 if absent > 0.1 else 1.005)


def test_a_slow_drift_is_corrected_as_it_grows_and_then_told():
    feeder = Feeder()
    for gain in np.linspace(0.99, 0.95, 600):
        assert gain * feeder.run(1, gain).correction > 0.982
    assert "less than the farms" in feeder.alarms[-1].text


@pytest.mark.parametrize("gain", [0.85, 0.5, 0.0, -1.0])
def test_a_meter_that_is_far_too_low_is_caught_in_one_round_and_trusted_again_when_sound(gain):
    feeder = Feeder()
    before = feeder.run(48)
    assert feeder.run(1, gain).short_kw > 0 and "not used" in feeder.alarms[-1].text
    assert feeder.run(11, gain).confirmed == before.confirmed
    after = feeder.run(1)
    assert not after.short_kw and after.correction < 1.005


@pytest.mark.parametrize(("gain", "is_confirmed"), [(0.99, True), (2 / 3, False), (0.5, False)])
def test_a_small_draw_is_enough_to_confirm_a_sound_meter_and_no_other(gain, is_confirmed):
    """With the least noise that a sum can have, which flatters a low meter most."""
    for draw_kw in np.linspace(0.11, 0.2, 10) * CAP_KW:
        hour = np.full(4, gain * draw_kw), np.full(4, draw_kw), np.zeros(4), NOISE_KW, CAP_KW
        assert (not reconciled(Reconciliation(short_kw=900.0), FIRST, *hour).short_kw) == is_confirmed


def test_load_that_is_no_members_is_reserved_for_at_its_time_of_day():
    found = Feeder().run(96, gain=1.0, other_kw=lambda hour: 1500.0 if 17 <= hour < 21 else 400.0)
    assert found.other_load_kw()[68:84] == approx(1500, abs=200)
    assert found.other_load_kw()[:68] == approx(400, abs=200)


def test_a_sum_that_is_too_low_is_told_and_reserved_for_in_the_same_round():
    feeder = Feeder()
    feeder.run(48, gain=1.0)
    assert feeder.run(1, gain=1.0, lie_kw=-2000).other_load_kw().min() > 1500
    assert "false" in feeder.alarms[-1].text


def test_an_interval_is_counted_once_however_short_the_rounds():
    hour = np.full(4, 5000.0), np.full(4, 5150.0), np.zeros(4), NOISE_KW, CAP_KW
    once = reconciled(Reconciliation(), FIRST, *hour)
    assert reconciled(once, FIRST, *hour) == once
