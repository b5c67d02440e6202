"""The discharge that cancels cut-off farms' charging must allow for uninstalled sites' load (RND-10)."""

import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.protocol.settings import TemporaryCap
from tests.limits.test_changed_rosters import FEEDER, Coop, changed

UNINSTALLED, CUT_OFF = range(25, 40), range(4)
ROLLING_OUT = changed(UNINSTALLED, replace(FEEDER, uninstalled_peak_kw=15 * 30), installed=False)


def cut_to(cap_kw, away, has_sum):
    coop = Coop().run(ROLLING_OUT, hours=2).run(ROLLING_OUT, away, hours=4)
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, cap_kw, 0))
    coop.run(ROLLING_OUT, away, has_sum=has_sum)
    coop.caps.clear()  # Only the outcome tells of it, so cut-off farms don't know.
    return coop


@pytest.mark.parametrize("has_sum", [True, False])
def test_farms_that_hear_a_cut_discharge_for_those_that_do_not(has_sum):
    coop = cut_to(1400.0, CUT_OFF, has_sum)
    assert coop.draw_kw(in_fallback=CUT_OFF, stored_kwh=100.0) <= 1400


def test_the_operators_figure_alone_asks_for_no_discharge():
    coop = Coop().run(replace(ROLLING_OUT, uninstalled_peak_kw=FEEDER.cap_kw), hours=2)
    assert not unpack(coop.limit.required_discharge).any()
