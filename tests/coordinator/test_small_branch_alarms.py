"""What farms' declared peaks raise on a branch that is too small to be summed."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Branch, Feeder, Site
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.replica.monitoring.unmeasured import declared_loads, doubt_alarms, doubted_branches
from tests.limits.coop import FEEDER, Coop, changed, steady_kw
from tests.open_bugs import still_open

NOON_S = 12 * 3600.0


def raised(usual_kw: float) -> set[AlarmKind]:
    """At noon, where three farms with these usual peaks are on a branch of 100 kW."""
    battery = Battery(40.0, 10.0, 0.95, 0.0)
    sites = tuple(
        Site(f"farm-{n:02}", 20.0, battery, 160.0, 160.0, branch_id="pole" * (n < 3)) for n in range(12)
    )
    feeder = Feeder("f", 900.0, sites, branches=(Branch("pole", 100.0),))
    ids = [site.site_id for site in sites]
    state = CheckState(dict.fromkeys(ids, pack(np.full(DAY_PARTS, usual_kw))), dict.fromkeys(ids, usual_kw))
    doubted = doubted_branches(declared_loads(feeder, dump_state(state)), (), NOON_S)
    return {alarm.kind for alarm in doubt_alarms(doubted)}


@pytest.mark.parametrize(("usual_kw", "kinds"), [(30.0, set()), (120.0, {AlarmKind.OVER_CAP})])
def test_peaks_that_fit_raise_nothing_and_those_that_each_pass_the_cap_raise_the_alarm(usual_kw, kinds):
    assert raised(usual_kw) == kinds


def test_pumps_that_take_turns_under_the_cap_raise_no_alarm():
    assert raised(60.0) == {AlarmKind.PEAKS_OVER_CAP}


def with_a_pole(demand_kw):
    """Twelve farms whose days are these, by slot. The first three are on a branch of 100 kW."""
    feeder = changed(range(3), replace(FEEDER, sites=FEEDER.sites[:12], losses=0.0), branch_id="pole")
    days_kw = np.tile(demand_kw * np.ones((12, DAY)), 16) * steady_kw(1.0, 12)
    return Coop(replace(feeder, branches=(Branch("pole", 100.0),)), days_kw)


def slots_with_an_alarm(coop):
    loads = declared_loads(coop.feeder, coop.state)
    return [n for n in range(DAY) if any(i.is_likely_over for i in doubted_branches(loads, (), 900.0 * n))]


SLOTS = np.arange(DAY)
IN_TURN_KW = 60.0 * (np.arange(12)[:, None] % 3 == SLOTS // 4 % 3)
ON_THE_POLE = np.arange(12)[:, None] < 3


@pytest.mark.slow
def test_an_overload_at_milking_is_told_for_its_own_hours_and_no_longer():
    assert slots_with_an_alarm(with_a_pole(np.where(SLOTS // 8 == 3, 40.0, 10.0)).run()) == [*range(24, 32)]


def test_a_steady_overload_is_told_all_day_though_a_third_of_the_farms_miss_the_sum():
    assert len(slots_with_an_alarm(with_a_pole(38.0).run(left_out=range(8, 12)))) == DAY


def test_pumps_that_take_turns_all_over_a_summed_feeder_raise_no_alarm():
    assert not slots_with_an_alarm(with_a_pole(IN_TURN_KW).run())


def test_load_that_solar_covers_raises_no_alarm():
    coop = with_a_pole(np.where(SLOTS // 24 == 2, 120.0, 10.0))
    coop.solar_kw = coop.demand_kw * (coop.demand_kw > 50)
    assert not slots_with_an_alarm(coop.run())


@pytest.mark.parametrize(("pole_kw", "slots"), [(45.0, DAY), (30.0, 0)])
def test_the_neighbours_solar_does_not_hide_an_overload_of_farms_that_have_none(pole_kw, slots):
    coop = with_a_pole(np.where(ON_THE_POLE, pole_kw, 20.0))
    coop.solar_kw = 2 * coop.demand_kw * np.tile(~ON_THE_POLE & (abs(SLOTS - 48) < 20), 16)
    assert len(slots_with_an_alarm(coop.run())) == slots


def test_one_farm_with_no_sun_that_passes_the_cap_alone_is_told_however_little_the_others_draw_then():
    demand_kw = IN_TURN_KW.copy()
    demand_kw[:3], demand_kw[0, 24:32] = 1.0, 120.0
    assert set(slots_with_an_alarm(with_a_pole(demand_kw).run())) >= set(range(24, 32))


@still_open("its farms are taken to draw the same part of their peaks as their neighbours")
def test_pumps_that_take_turns_among_neighbours_with_steady_loads_raise_no_alarm():
    assert not slots_with_an_alarm(with_a_pole(np.where(ON_THE_POLE, IN_TURN_KW, 60.0)).run())


@still_open("its farms are taken to draw the same part of their peaks as their neighbours")
def test_a_steady_overload_among_neighbours_that_take_turns_raises_the_alarm():
    assert slots_with_an_alarm(with_a_pole(np.where(ON_THE_POLE, 40.0, IN_TURN_KW)).run())


@still_open("no farm says how large its panels are, so its neighbours' are taken for its own")
def test_the_neighbours_solar_does_not_hide_an_overload_of_farms_with_small_panels():
    coop = with_a_pole(np.where(ON_THE_POLE, 45.0, 20.0))
    coop.solar_kw = coop.demand_kw * np.tile(np.where(ON_THE_POLE, 0.05, 2.0) * (abs(SLOTS - 48) < 20), 16)
    assert len(slots_with_an_alarm(coop.run())) == DAY


@still_open("nothing that three farms may send shows their load before they declare their next peaks")
def test_a_new_overload_is_told_within_hours():
    coop = with_a_pole(10.0).run()
    coop.demand_kw[:3, coop.column :] = 70.0
    assert doubted_branches(declared_loads(coop.feeder, coop.run(hours=3).state), (), 900.0 * coop.now)
