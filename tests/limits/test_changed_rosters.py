"""The operator changes a feeder, while farms that can't hear of it go on by what they were last told."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Battery
from lowmere.core.limits.reserve import live_limits
from lowmere.core.protocol.caps import TemporaryCap
from tests.limits.coop import CAP_KW, FEEDER, Coop, changed, steady_kw

AWAY = range(20)


def with_batteries(rows, kwh, kw):
    return changed(rows, battery=Battery(kwh, kw, 0.95, 0.01))


@pytest.mark.parametrize(
    "after",
    [
        with_batteries(AWAY, 40, 200),
        with_batteries(AWAY, 400, 10),
        with_batteries(AWAY, 0, 0),
        changed(AWAY, import_kw=10),
        changed(AWAY, import_kw=40),
    ],
    ids=["kWh", "kW", "no battery", "connection under its load", "connection over its load"],
)
def test_a_lower_listing_frees_nothing_that_a_cut_off_farm_still_uses(after):
    coop = Coop().run(hours=2).run(after, hours=4, away=AWAY)
    assert 0.6 * CAP_KW < coop.cut_off_draw_kw() <= CAP_KW and coop.awarded_draw_kw() <= CAP_KW
    bound_kw = live_limits(after, coop.state).bounds.bound_kw[:, coop.slot]
    assert all(coop.load_kw(i) + coop.charging_kw(i, has_missed_round=True)[0] <= bound_kw[i] for i in AWAY)


def test_the_old_battery_is_reserved_for_until_the_farm_is_back():
    def reserved_kw(coop):
        return coop.run(away=AWAY).terms.absent_charging_kw[coop.slot]

    coop = Coop().run().run(with_batteries(AWAY, 0, 0), away=AWAY)
    coop.now += WEEK - 12
    assert reserved_kw(coop) > 500 and reserved_kw(coop.run()) == 0


@pytest.mark.parametrize("sum_before", [True, False])
@pytest.mark.parametrize("sums_after", [(True, True), (True, False), (False, False)])
def test_fallbacks_from_before_and_after_a_roll_out_fit_together(sum_before, sums_after):
    after, early = replace(FEEDER, firm_cap_kw=2500.0, uninstalled_peak_kw=480), range(10)
    coop = Coop(changed(range(10, 40), after, installed=False), steady_kw(15)).run(
        hours=2, has_sum=sum_before
    )
    for has_sum in sums_after:
        coop.run(after, hours=3, away=early, has_sum=has_sum)
    assert 0.5 * after.lowest_cap_kw < coop.cut_off_draw_kw() <= after.lowest_cap_kw - 800


def test_they_fit_together_if_the_first_farms_are_in_the_sum_and_then_miss_its_outcome():
    after = replace(FEEDER, firm_cap_kw=2500.0, uninstalled_peak_kw=480)
    coop = Coop(changed(range(10, 40), after, installed=False), steady_kw(15)).run(hours=2)
    early = dict(coop.held)
    coop.run(after).held.update(early)
    assert coop.cut_off_draw_kw() <= 2500 - 800
    assert (coop.run().allowance > 0).all()


def test_a_deep_cap_is_kept_from_the_first_round_that_knows_of_it():
    coop = Coop().run(hours=2)
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, 500.0, 0))
    coop.run()
    assert {coop.charging_kw(row) for row in AWAY} == {(0, 0)}
    assert coop.limit.required_discharge == pack(np.ones(DAY))


def under_a_cut_to_1400_kw(firm_cap_kw, has_sum):
    """The true draw in a roll-out, and the charging of the farms that heard of the cut."""
    feeder = replace(FEEDER, cap_kw=2 * CAP_KW, firm_cap_kw=firm_cap_kw, uninstalled_peak_kw=15 * 30)
    coop = Coop(changed(range(25, 40), feeder, installed=False)).run(hours=2).run(hours=4, away=AWAY)
    coop.caps.append(TemporaryCap(coop.now + 4, coop.now + WEEK, 1400.0, 0))
    coop.run(away=AWAY, has_sum=has_sum).caps.clear()
    charging_kw = [coop.charging_kw(row, fallback=row in AWAY)[1] for row in range(25)]
    heard_kw = sum(kw for row, kw in enumerate(charging_kw) if row not in AWAY)
    return sum(map(coop.load_kw, range(40))) + sum(charging_kw), heard_kw


@pytest.mark.parametrize("has_sum", [True, False])
@pytest.mark.parametrize("firm_cap_kw", [None, 1400.0])
def test_the_true_draw_in_a_roll_out_fits_a_deep_cut_that_some_farms_never_hear(firm_cap_kw, has_sum):
    assert under_a_cut_to_1400_kw(firm_cap_kw, has_sum)[0] <= 1400


@pytest.mark.parametrize("has_sum", [True, False])
def test_under_a_cut_below_the_stated_firm_cap_that_cap_holds_and_only_cut_off_farms_charge(has_sum):
    """A stated limit: a firm cap that the operator has stated is believed."""
    draw_kw, heard_kw = under_a_cut_to_1400_kw(CAP_KW, has_sum)
    assert 1400 < draw_kw <= CAP_KW and heard_kw == 0
