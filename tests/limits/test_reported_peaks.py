"""The peaks go in the clear (P5), and the reserve rests on them (P3)."""

import math

import numpy as np
import pytest

from lowmere.core.grid.history import MeterHistory
from lowmere.core.grid.site import DAY
from lowmere.core.limits.load_jumps import demand_after_jumps
from lowmere.core.limits.peaks import MOST_ROUNDED_DOWN, reported_peaks_kw
from lowmere.core.protocol.settings import outlook_at

START, CAP_KW = 20_000 * DAY, 1000.0
NEW_KW = [71, 113, 85, 141, 99, 78, 0, 0, 0]


def reports(new_kw, import_kw=math.inf):
    """After each hour of a new load: the reported peaks, and those that the check needs."""
    history = MeterHistory(10.0)
    history.record(START - 7 * DAY, np.full(7 * DAY, 10.0), np.zeros(7 * DAY))
    for hour, kw in enumerate(new_kw):
        history.record(START + 4 * hour, np.full(4, 10.0 + kw), np.zeros(4))
        week = history.week_before(now := START + 4 * hour + 4)
        true_kw = np.roll(demand_after_jumps(week.demand_kw, CAP_KW).mean(0), now % DAY).reshape(6, -1).max(1)
        yield reported_peaks_kw(week, outlook_at(now, CAP_KW, (), ()), import_kw), true_kw


@pytest.mark.parametrize("import_kw", [30, math.inf])
def test_a_new_loads_falls_and_its_end_do_not_show(import_kw):
    shown_kw = [reported_kw[-1] for reported_kw, _ in reports(NEW_KW, import_kw)]
    assert shown_kw[1] == shown_kw[2] and len(set(shown_kw[3:])) == 1


BEYOND = pytest.param(30, marks=pytest.mark.xfail(strict=True, reason="journal/updates-in-the-clear.md"))


@pytest.mark.parametrize("import_kw", [BEYOND, math.inf])
def test_a_new_loads_hours_do_not_show(import_kw):
    def shown_kw(new_kw):
        return [reported_kw[-1] for reported_kw, _ in reports(new_kw, import_kw)]

    assert shown_kw(NEW_KW) == shown_kw([120, 0, 0, 250, 0, 130, 200, 66, 0])


@pytest.mark.parametrize("import_kw", [100, 160, math.inf])
@pytest.mark.parametrize("scale", [0.3, 1, 7])
def test_hiding_them_never_lowers_a_peak(import_kw, scale):
    for reported_kw, true_kw in reports(scale * np.tile(NEW_KW, 8), import_kw):
        assert (reported_kw * MOST_ROUNDED_DOWN >= true_kw).all()


def test_hiding_them_takes_no_farm_beyond_its_connection():
    assert max(reported_kw.max() for reported_kw, _ in reports(NEW_KW, 200)) <= 200 * MOST_ROUNDED_DOWN


def test_a_lasting_load_beyond_the_connection_is_reported_once():
    """It is reserved for in every round, so any more than it is has rounds refused."""
    for reported_kw, _ in reports([500] * 72, 30):
        assert reported_kw.max() <= 510 * MOST_ROUNDED_DOWN
