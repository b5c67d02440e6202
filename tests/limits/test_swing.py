"""No farm's part of the sum may cancel the spikes of farms that leave as others come back (RND-10)."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.policy import sum_layout
from lowmere.core.secagg.ranges import TOP_LEVEL, UNITS_PER_KW, GridConnection, lows_and_steps
from tests.limits.test_known_loads import (
    CAP_KW,
    COLUMNS,
    FARMS,
    HAS_BATTERY,
    HOURLY,
    START,
    WEEKLY,
    Night,
    since,
    usual_kw,
)
from tests.one_farm import Farm
from tests.open_bugs import still_open

FIRST, SECOND = np.array_split(np.flatnonzero(~HAS_BATTERY), 2)


def peak_kw(monkeypatch, added_kw=0.0, liar=None, **sites):
    """A weekly spike comes with the design event's rise. Values are cut to their ranges, as in a secure sum.

    The `liar` gives no highest demand, and as high a mean and as low a swing as their ranges hold.
    """
    honest = Farm.check_vector

    def check_vector(farm, candidates, *rest):
        values, layout = honest(farm, candidates, *rest), sum_layout(candidates)
        if farm.site.site_id == liar:
            sections = layout.unpack(values)
            sections["highest_kw"][:], sections["demand_kw"][:] = 0, np.inf
            sections["swing_kw"][:] = -np.inf
        (lows,), (steps,) = lows_and_steps([GridConnection.of(farm.site)])
        return values.clip(*(each[layout.kinds] / UNITS_PER_KW for each in (lows, lows + TOP_LEVEL * steps)))

    monkeypatch.setattr(Farm, "check_vector", check_vector)
    demand_kw = (usual_kw(6) + 90 * WEEKLY * (COLUMNS % DAY < 10) + added_kw) * np.where(since(0), 1.28, 1)
    return Night(demand_kw, away=((), SECOND, FIRST, FIRST), **sites).draw_kw().max()


def test_farms_that_draw_more_than_their_listings(monkeypatch):
    is_large = np.isin(np.arange(FARMS), np.flatnonzero(HAS_BATTERY)[-12:])
    sites = {"import_kw": np.where(is_large, 60, 900), "battery_kw": 65.0 * ~is_large}
    assert peak_kw(monkeypatch, 194 * is_large[:, None], **sites) <= CAP_KW


def test_a_farm_that_overstates_its_mean(monkeypatch):
    assert peak_kw(monkeypatch, liar="001") <= CAP_KW


def test_a_farm_that_overstates_its_mean_while_the_others_are_below_their_peaks(monkeypatch):
    assert peak_kw(monkeypatch, 10 * np.isin(COLUMNS % DAY, (0, 1)), liar="001") <= CAP_KW


@still_open("it looks like farms that left with smaller spikes")
@pytest.mark.parametrize("rounds", [{2}, {2, 3}], ids=["as-they-leave", "from-then-on"])
def test_a_farm_that_overstates_its_highest_demand(monkeypatch, rounds):
    honest, spiky = Farm.check_vector, np.flatnonzero(~HAS_BATTERY)

    def check_vector(farm, candidates, outlook, *rest):
        values = honest(farm, candidates, outlook, *rest)
        if farm.site.site_id == "001" and outlook.now - START in HOURLY[sorted(rounds)]:
            sections = sum_layout(candidates).unpack(values)
            sections["highest_kw"][:] = sections["swing_kw"][:] = farm.site.import_kw
        return values

    monkeypatch.setattr(Farm, "check_vector", check_vector)
    demand_kw = (usual_kw(6) + 90 * WEEKLY * (COLUMNS % DAY < 10)) * np.where(since(0), 1.28, 1)
    Night(demand_kw, away=((), (), spiky, spiky)).assert_safe_and_charging()
