"""The checker's bound on one farm's grant, where two owners' signals overlap."""

import pytest

from lowmere.core.protocol.messages import Signal
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE
from lowmere.lab.checker.signals import GrantBound


def signal(fence, issued_s, *, cut=0.0, increment=0.0):
    return Signal(fence, issued_s, round(cut * WHOLE), round(increment * WHOLE), 0, 0, 10, 0, True)


def at_40_kw_with_a_cut_by_half_and_then_a_lapsed_signal_of_the_next_owner():
    bound = GrantBound(100.0)
    bound.synchronised(1, 80.0, 80.0)
    bound.step(80.0, 0.0)
    bound.heard(signal(1, 90, increment=0.4), 90.0)
    assert bound.step(90.0, 40.0)[0] == pytest.approx(40, abs=0.01)
    bound.heard(signal(1, 100, cut=0.5), 100.0)
    bound.heard(signal(2, 60), 60.0)
    return bound


def test_a_cut_binds_once_if_the_farm_cannot_date_the_signal_that_follows_it():
    bound = at_40_kw_with_a_cut_by_half_and_then_a_lapsed_signal_of_the_next_owner()
    assert [bound.step(now_s, 20.0)[0] for now_s in (101.0, 110.0)] == pytest.approx([20, 20], abs=0.01)


@pytest.mark.parametrize(("power_kw", "most_kw"), [(40, 40), (60, 40)])
def test_an_increment_still_counts_under_a_signal_that_the_next_owner_issued_at_the_same_time(
    power_kw, most_kw
):
    bound = GrantBound(100.0)
    bound.synchronised(1, 90.0, 90.0)
    bound.step(90.0, 0.0), bound.step(100.0, 0.0)
    bound.heard(signal(1, 100 * STEPS_PER_S, increment=0.4), 100.0)
    bound.step(110.0, power_kw)
    bound.heard(signal(2, 100 * STEPS_PER_S), 100.0)
    bound.synchronised(2, 110.0, 110.0)
    assert bound.step(120.0, power_kw)[0] == pytest.approx(most_kw, abs=0.01)


def test_a_farm_that_can_date_it_may_obey_either_but_takes_no_more():
    bound = at_40_kw_with_a_cut_by_half_and_then_a_lapsed_signal_of_the_next_owner()
    bound.synchronised(2, 101.0, 101.0)
    assert bound.step(101.0, 20.0)[0] == pytest.approx(40, abs=0.01)
    assert 20 <= bound.step(110.0, 20.0)[0] < 44  # It may have begun to climb.
