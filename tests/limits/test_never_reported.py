"""The guess at the load of farms that never reported a peak, with each of its parts and without."""

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.limits import settings
from lowmere.core.limits.fleet_bounds import Roster
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import Jump
from tests.limits.test_known_loads import AT_NIGHT, HAS_BATTERY, Night, usual_kw
from tests.open_bugs import still_open

SITES = tuple(Site(f"{i:03}", 50.0, Battery(100.0, 50.0, 0.95, 0)) for i in range(200))
CAP_KW = 10_000.0

on_and_off = pytest.mark.parametrize("is_on", [True, False], ids=["on", "off"])


def guessed_kw(unheard, others_kw):
    peaks = {site.site_id: pack(np.full(DAY_PARTS, others_kw)) for site in SITES[unheard:]}
    return Roster(Feeder("f", CAP_KW, SITES)).split(peaks, peaks)[1].peak_kw.min()


@on_and_off
def test_the_largest_farms_are_reserved_for_though_they_were_never_heard(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "FULL_FEEDER", 0.0)
    assert (guessed_kw(unheard=40, others_kw=35.0) >= 40 * 90.0) == is_on


@on_and_off
def test_one_farm_that_was_never_heard_is_not_taken_to_fill_a_roomy_feeder(is_on, monkeypatch):
    if not is_on:
        monkeypatch.setattr(settings, "UNREPORTED_MOST", 1e9)
    assert (guessed_kw(unheard=1, others_kw=20.0) < 0.02 * CAP_KW) == is_on


def test_another_farms_jump_does_not_shrink_the_guess():
    peaks = {site.site_id: pack(np.full(DAY_PARTS, 35.0)) for site in SITES[40:]}
    peaks["199"] = pack(np.full(DAY_PARTS, 1000.0))
    _, absent = Roster(Feeder("f", CAP_KW, SITES)).split(peaks, peaks, jumps={"199": Jump(0, 35.0)})
    assert absent.peak_kw.min() == guessed_kw(unheard=40, others_kw=35.0)


@still_open("nothing shows the load of a farm that was never heard")
def test_a_routine_of_many_times_the_others_peaks_at_farms_that_were_never_heard():
    never_heard = np.flatnonzero(~HAS_BATTERY)
    demand_kw = usual_kw(8) + 120 * np.outer(~HAS_BATTERY, AT_NIGHT)
    assert Night(demand_kw, away=[never_heard] * 4).draw_kw().max() <= CAP_KW
