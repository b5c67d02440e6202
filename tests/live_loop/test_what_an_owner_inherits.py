"""The last owner's signal and interval means, under a new owner or a clock that jumps."""

import pytest

from lowmere.core.limits.settings import SILENT_S
from lowmere.core.live.controller import Broadcast
from lowmere.core.protocol.signal import LIFE_S
from tests.live_loop.test_unchecked_load import BOLD_KW, BOTH, CAP_KW, FIRM_KW, FIRST, Night


@pytest.mark.parametrize("level", [0.5, None])
def test_a_new_owner_that_hears_no_meter_withdraws_the_last_owners_signal(level):
    night = Night(BOTH)  # Its first tick is now.
    night.live.resume(night.now_s + LIFE_S, Broadcast(level), (FIRM_KW, BOLD_KW))
    assert night.live.tick(night.now_s + SILENT_S - 1) is None  # The meters may still be looking for it.
    assert night.live.tick(night.now_s + SILENT_S + 1) == (level and Broadcast(None))
    assert night.live.tick(night.now_s + SILENT_S + 6) is None


def measure(night, seconds, part_of_cap):
    for _ in range(seconds // 5):
        for meter_id in BOTH:
            night.live.read(night.now_s, meter_id, night.now_s, part_of_cap * CAP_KW + night.now_s % 10 / 1e3)
        night.live.tick(night.now_s)
        night.now_s += 5


def breaches(night):
    return [each.text for each in night.live.metering(FIRST + 4).alarms if each.kind == "cap_breached"]


@pytest.mark.parametrize("jump_s", [3 * 3600, 86_400])
def test_a_breach_and_the_meters_outlast_a_jump_of_every_clock(jump_s):
    night = Night(BOTH)
    measure(night, 1000, 1.1)
    (breach,) = breaches(night)
    night.now_s += jump_s
    measure(night, 30, 0.9)
    assert breaches(night) == [breach]
    night.now_s -= jump_s
    measure(night, 1000, 0.9)
    assert breaches(night) == [breach]
    assert night.live.status(night.now_s).meters == dict.fromkeys(BOTH)


@pytest.mark.parametrize("measured_s", [900, 910])
def test_a_new_owner_with_a_slow_clock_does_not_dilute_an_interval_that_has_ended(measured_s):
    night = Night(BOTH)
    measure(night, measured_s, 1.02)
    (breach,), last = breaches(night), night.live
    night.now_s -= 110
    night.change_owner()
    measure(night, 5, 0.5)
    night.live.inherit(night.now_s, last.intervals, BOTH)
    measure(night, 200, 0.5)
    assert breaches(night) == [breach]
