"""The design event moves a routine of a quarter of an hour, as it does any other (RND-10)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.limits.test_known_loads import CAP_KW, COLUMNS, FARMS, HAS_BATTERY, NOW, Night, since, usual_kw


def night_with(kw, late, days=range(7), rise=0.0, **stated):
    """Sites with no battery had this load on those `days`. Tonight it is so many intervals `late`."""
    is_on = np.isin(COLUMNS, [NOW + 1, *(DAY * np.array(days) + NOW % DAY + 1 - late)])
    return Night((usual_kw() + kw * np.outer(~HAS_BATTERY, is_on)) * (1 + rise * since(0)), **stated)


@pytest.mark.parametrize(
    ("late", "days"), [(3, range(7)), (-3, range(2, 7))], ids=["daily and late", "on weekdays and early"]
)
def test_one_that_farms_take_for_a_spike(late, days):
    assert 0.8 * CAP_KW < night_with(60, late, days).draw_kw()[1] <= CAP_KW


@pytest.mark.parametrize(("hours", "late"), [(2, 3), (1.5, -1)])
def test_one_that_moves_by_less_than_the_step_between_the_sums_shifts(hours, late):
    night = night_with(60, late, design_shift_h=hours)
    assert 0.8 * CAP_KW < night.draw_kw()[1] <= CAP_KW


def test_one_that_was_due_before_the_round_began():
    assert 0.9 * CAP_KW < night_with(100, 4, rise=0.28).draw_kw()[1] <= CAP_KW


def test_one_at_farms_with_batteries_that_moves_by_less_than_the_whole_shift():
    is_on = np.isin(COLUMNS, [NOW + 2, *(DAY * np.arange(7) + NOW % DAY + 4)])
    added_kw = 46 * np.outer(np.isin(np.arange(FARMS) % 5, (1, 2)), is_on)
    assert Night((usual_kw() + added_kw) * np.where(since(0), 1.28, 1)).draw_kw().max() <= CAP_KW
