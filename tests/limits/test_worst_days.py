"""The reserve for farms that are absent together, from real farms' hourly sums."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY
from lowmere.core.limits.reserve import live_limits, reserve
from lowmere.core.limits.state import dump_state, load_state
from lowmere.core.limits.summed import LAYOUT
from tests.limits.coop import EVERYONE, FARMS, FEEDER, Coop, changed, steady_kw

NO_ALLOWANCE, GROUP, RISE = replace(FEEDER, firm_cap_kw=0.0), range(24), 1.28


def spiky_kw():
    """Each farm peaks once a week, at a time of its own, and the days differ."""
    demand_kw, rng = steady_kw(), np.random.default_rng(1)
    demand_kw *= rng.uniform(0.6, 1.4, (FARMS, demand_kw.shape[1] // DAY)).repeat(DAY, 1)
    for row, column in enumerate(rng.integers(DAY + 12, WEEK - DAY, FARMS)):
        demand_kw[row, column : column + 2] = 200.0
    return demand_kw


def reserved_kw(coop, rows, state=None):
    """By slot, without the guard."""
    bounds, absent = live_limits(coop.feeder, state or coop.state).bounds, np.isin(EVERYONE, rows)
    return np.array([sum(reserve(bounds, absent, slot)[:2]) for slot in range(DAY)])


def by_declared_peaks_kw(coop, rows):
    return reserved_kw(coop, rows, dump_state(replace(load_state(coop.state), worst_days={})))


def design_event_kw(coop, rows):
    """By slot: the rows' worst of the last six days, with the rise and any one of them at its connection."""
    days_kw = coop.demand_kw[list(rows), DAY:WEEK].reshape(len(rows), -1, DAY)
    return RISE * (days_kw.sum(0) - days_kw.min(0)).max(0) + 400


def test_all_farms_together_are_reserved_for_at_their_summed_worst_day():
    coop = Coop(NO_ALLOWANCE, spiky_kw()).run()
    found_kw = reserved_kw(coop, EVERYONE)
    assert (design_event_kw(coop, EVERYONE) <= found_kw).all()
    assert (found_kw < by_declared_peaks_kw(coop, EVERYONE) / 2).all()


@pytest.mark.parametrize("hours_before", [2, 3, 4])
def test_farms_that_left_together_are_reserved_for_at_their_own_worst_day_at_every_time_of_day(hours_before):
    coop = Coop(NO_ALLOWANCE, spiky_kw()).run(hours=hours_before).run(hours=2, away=GROUP)
    found_kw = reserved_kw(coop, GROUP)
    assert (design_event_kw(coop, GROUP) <= found_kw).all()
    assert (found_kw < by_declared_peaks_kw(coop, GROUP) / 2).all()


def test_farms_that_come_back_as_others_leave_hide_none_of_their_load():
    coop = Coop(NO_ALLOWANCE, spiky_kw()).run().run(hours=3, away=range(30, 37)).run(hours=2, away=GROUP)
    assert (design_event_kw(coop, GROUP) <= reserved_kw(coop, GROUP)).all()


def test_a_farm_that_stays_and_overstates_its_days_hides_none_of_a_groups_load():
    def overstated(summed_kw):
        LAYOUT.unpack(summed_kw)["days_kw"][:] += 370
        return summed_kw

    coop = Coop(NO_ALLOWANCE, steady_kw()).run(hours=2).run(hours=2, away=GROUP, spoil=overstated)
    assert (design_event_kw(coop, GROUP) <= reserved_kw(coop, GROUP)).all()


def test_under_eight_absent_farms_are_at_their_declared_peaks():
    coop = Coop(NO_ALLOWANCE, spiky_kw()).run(hours=2).run(hours=2, away=range(7))
    assert (reserved_kw(coop, range(7)) == by_declared_peaks_kw(coop, range(7))).all()


def test_a_groups_allowances_are_reserved_for_too():
    coop = Coop(FEEDER, steady_kw()).run()
    limits = live_limits(coop.feeder, coop.state)
    (group,) = limits.bounds.groups
    assert limits.allowance_kw.min() > 0
    assert (design_event_kw(coop, EVERYONE) + limits.allowance_kw <= group.bound_kw + 400).all()


def test_a_sum_says_nothing_of_a_roster_with_other_farms():
    coop = Coop(changed([0], NO_ALLOWANCE, installed=False), spiky_kw()).run()
    assert not live_limits(NO_ALLOWANCE, coop.state).bounds.groups


def test_farms_that_declare_a_new_week_but_miss_its_sums_leave_their_group():
    coop = Coop(NO_ALLOWANCE, spiky_kw())
    coop.now += DAY - 16
    coop.run(hours=2).run(hours=2, left_out=GROUP)
    assert load_state(coop.state).worst_days[""].absent
    assert not load_state(coop.run(left_out=GROUP).state).worst_days[""].absent
