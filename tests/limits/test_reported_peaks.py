"""A farm's declared peaks go in the clear. They must bound its load, and show no hour's readings (P5)."""

import numpy as np
import pytest

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.core.grid.site import DAY, UNSTATED_KW, Battery, Site
from lowmere.core.limits.peaks import Declaration, declaration

START = 20_000 * DAY
NEW_KW = [71, 113, 85, 141, 99, 78, 0, 0, 0]


def declared(new_kw, import_kw=UNSTATED_KW):
    """After each hour of a new load that starts at midnight, the declaration."""
    site, history = Site("farm", 200.0, Battery(0, 0, 1, 0), import_kw), MeterHistory(10.0)
    ripple_kw = 1e-3 * (np.arange(WEEK) % 2)  # A meter that never moves is taken to be stuck.
    history.record(START - WEEK, 10.0 + ripple_kw, np.zeros(WEEK))
    for hour, kw in enumerate(new_kw):
        history.record(START + 4 * hour, 10.0 + kw + ripple_kw[:4], np.zeros(4))
        yield declaration(site, history, START + 4 * hour + 4)


@pytest.mark.parametrize("import_kw", [300, UNSTATED_KW])
def test_nothing_of_a_new_load_within_the_connection_shows_until_midnight(import_kw):
    shown = list(declared(NEW_KW + [0] * 15, import_kw))
    assert shown[:23] == list(declared([0] * 23, import_kw)) and shown[23].highest_kw > 151


def test_a_new_load_beyond_the_connection_shows_at_once_but_its_falls_and_its_end_do_not():
    shown = list(declared(NEW_KW, 30))
    assert shown[0].highest_kw >= 81 and len(set(shown[1:])) == 1


@pytest.mark.parametrize("import_kw", [30, UNSTATED_KW])
def test_a_new_loads_hours_do_not_show(import_kw):
    assert list(declared(NEW_KW, import_kw)) == list(declared([60, 90, 0, 0, 145, 0, 130, 66, 0], import_kw))


@pytest.mark.parametrize("import_kw", [100, 160, UNSTATED_KW])
@pytest.mark.parametrize("scale", [0.3, 0.5, 7])
def test_rounding_never_lowers_a_peak(import_kw, scale):
    new_kw = scale * np.tile(NEW_KW, 8)
    *_, last = declared(new_kw, import_kw)
    usual_kw = 10 + new_kw.reshape(3, 24).sum(0).reshape(6, 4).max(1) / 7
    assert last.highest_kw >= 10 + new_kw.max() and (unpack(last.peaks) >= usual_kw).all()


def test_rounding_takes_no_farm_beyond_its_connection():
    assert max(each.highest_kw for each in declared(np.tile(NEW_KW, 8), 152)) == 152


def test_a_lasting_load_beyond_the_connection_is_not_declared_as_much_more_usual_than_it_is():
    """Its usual peaks are reserved for in every slot, so any more than that has rounds refused."""
    assert all(unpack(each.peaks).max() <= 510 for each in declared([500] * 48, 30))


def test_a_farm_with_less_than_a_day_of_readings_declares_nothing():
    site, history = Site("farm", 20.0, Battery(0, 0, 1, 0)), MeterHistory(10.0)
    history.record(START + 8, np.linspace(10, 11, DAY), np.zeros(DAY))
    assert declaration(site, history, START + DAY + 4) == Declaration()
    assert 11 <= declaration(site, history, START + DAY + 8).highest_kw < 14
