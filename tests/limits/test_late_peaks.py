"""The design event brings a peak late from the last hour, whose days are not in a round's sum (RND-10)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.limits.test_known_loads import CAP_KW, COLUMNS, HAS_BATTERY, HOUR, NOW, Night, since, usual_kw

PEAKING = np.flatnonzero(~HAS_BATTERY)


def night_with(day, **rounds):
    """Sites with no battery had a peak in the last hour on one past `day`. Tonight it is an hour late."""
    added_kw = 60.0 * ((COLUMNS - DAY * day) // 4 == NOW % DAY // 4 - 1)
    added_kw[HOUR] = 60
    return Night((usual_kw() + np.outer(~HAS_BATTERY, added_kw)) * np.where(since(0), 1.28, 1), **rounds)


@pytest.mark.parametrize("day", [0, 3])
def test_at_farms_that_missed_the_last_round(day):
    assert 0.8 * CAP_KW < night_with(day, away=((), (), PEAKING, ())).draw_kw().max() <= CAP_KW


@pytest.mark.parametrize("day", [0, 3])
def test_at_farms_that_are_first_summed(day):
    assert 0.8 * CAP_KW < night_with(day, away=(PEAKING, PEAKING, PEAKING, ())).draw_kw().max() <= CAP_KW


@pytest.mark.parametrize("day", [0, 3])
def test_in_a_feeders_first_round(day):
    assert night_with(day, ends=[NOW]).draw_kw().max() <= CAP_KW


def test_of_a_week_ago_at_farms_that_come_back_as_others_are_first_summed():
    others = np.flatnonzero(HAS_BATTERY)[:30]
    assert night_with(0, away=(others, others, [*others, *PEAKING], ())).draw_kw().max() <= CAP_KW


def test_the_load_of_farms_that_are_still_away_is_no_late_peak_of_the_few_that_are_back():
    Night(usual_kw(22, 0.3), away=((), range(80), range(80), range(3, 80))).assert_safe_and_charging()


def test_farms_that_lost_their_readings_hide_no_late_peak_as_they_leave():
    lost = np.flatnonzero(HAS_BATTERY)[:40]
    battery_kw = np.where(np.isin(np.arange(len(HAS_BATTERY)), lost), 0, 65.0)
    night = night_with(3, battery_kw=battery_kw, away=((), (), PEAKING, lost), lost=lost)
    assert night.draw_kw().max() <= CAP_KW
