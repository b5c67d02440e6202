"""A battery in shadow mode obeys no limit, and may start a programme of its own at any time (RND-10)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.limits.test_known_loads import CAP_KW, HAS_BATTERY, NOW, Night, since, usual_kw
from tests.one_farm import Farm

ROWS = np.flatnonzero(HAS_BATTERY)[:40]
DEMAND_KW = usual_kw() * np.where(since(0), 1.28, 1)


def night(monkeypatch, rows=ROWS, **changes):
    """With the design event's rise. The batteries in these `rows` are left out of `draw_kw`."""
    commanded, site_ids = Farm.of, {f"{row:03}" for row in rows}

    def of(site):
        farm = commanded(site)
        farm.shadow_kw = site.battery.kw * (site.site_id in site_ids)
        return farm

    monkeypatch.setattr(Farm, "of", of)
    found = Night(DEMAND_KW, **changes)
    found.checked = [site_id for site_id in found.checked if site_id not in site_ids]
    return found


@pytest.mark.parametrize("away", [(), ROWS], ids=["checked", "cut-off"])
def test_the_others_leave_room_for_programmes_that_no_history_shows(monkeypatch, away):
    found = night(monkeypatch, away=((), (), away, away))
    found.assert_safe_and_charging()
    assert found.draw_kw().max() + 65 * len(ROWS) <= CAP_KW


def test_so_does_their_fallback(monkeypatch):
    before_kw = Night(DEMAND_KW).fallback_kw(NOW % DAY)
    assert 0 < night(monkeypatch, ROWS[:4]).fallback_kw(NOW % DAY) <= before_kw - 65 * 4


def test_no_round_is_refused_for_them(monkeypatch):
    assert night(monkeypatch, np.flatnonzero(HAS_BATTERY)).published
