"""A round with no sum is refused, and allows what farms' declared peaks show to fit (RND-10)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.limits.check import after_gap
from lowmere.core.limits.state import dump_state, load_state
from lowmere.core.protocol.settings import TemporaryCap
from tests.limits.coop import CAP_KW, FEEDER, SITES, Coop

SILENT = range(20)


def test_farms_are_awarded_even_parts_of_the_room_that_their_usual_peaks_leave():
    coop = Coop(replace(FEEDER, metered=True, firm_cap_kw=None)).run(has_sum=False)
    assert not coop.published and not coop.result.summed_kw and not coop.limit.cleared
    assert 0.95 * CAP_KW < coop.awarded_draw_kw() <= CAP_KW
    assert np.ptp([coop.charging_kw(row)[1] for row in SILENT]) < 1e-6


def test_a_metered_feeder_that_is_too_small_for_a_sum_still_charges():
    coop = Coop(replace(FEEDER, cap_kw=600.0, sites=SITES[:6], metered=True)).run(hours=3, has_sum=False)
    assert 0.95 * 600 < coop.awarded_draw_kw() <= 600


@pytest.mark.parametrize("has_sum", [True, False])
def test_farms_that_hear_charge_only_what_silent_ones_leave(has_sum):
    coop = Coop(replace(FEEDER, cap_kw=6000.0, firm_cap_kw=6000.0)).run()
    coop.run(replace(FEEDER, cap_kw=5500.0, firm_cap_kw=5500.0), away=SILENT, has_sum=has_sum)
    assert coop.charging_kw(0, has_missed_round=True)[0] > 80 > coop.charging_kw(39)[0]
    assert coop.cut_off_draw_kw() <= 5500 - 800
    silent_kw = sum(np.subtract(*coop.charging_kw(row)) for row in SILENT)  # They have no grants.
    assert coop.awarded_draw_kw() + silent_kw <= 5500


def test_what_silent_farms_may_charge_under_a_cut_is_shown_and_pages():
    coop = Coop().run()
    silent_kw = sum(coop.charging_kw(row, has_missed_round=True)[0] for row in SILENT)
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, 1500.0, 0))
    coop.run(away=SILENT, has_sum=False)
    assert coop.terms.absent_charging_kw[0] >= silent_kw > 500
    assert coop.kinds == {AlarmKind.TEMPORARY_CAP_UNCHECKED} and "silent farms" in coop.result.alarms[0].text
    assert coop.charging_kw(39) == (0, 0) and not unpack(coop.limit.required_discharge).any()


def test_after_the_store_has_lost_outcomes_absent_farms_may_hold_any_allowance():
    coop = Coop(replace(FEEDER, firm_cap_kw=None)).run()
    coop.state = dump_state(after_gap(coop.feeder, load_state(coop.state), coop.now))
    assert coop.run(away=SILENT).terms.absent_charging_kw == pytest.approx(CAP_KW / 2 / 2)
