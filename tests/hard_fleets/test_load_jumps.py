"""One farm's load jumps and stays; and a deep cap comes to a roomy feeder."""

from dataclasses import replace as changed

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.limits.load_jumps import demand_after_jumps, large_load_kw
from lowmere.lab.fleet.folder import HISTORY, with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.hard_fleets.cases import Case, at
from tests.hard_fleets.test_hard_fleets import Result

JUMP = at(1, 14)  # six hours before the cheap window
CAP_KW = 10_000.0


def ordinary(farms=60):
    return Case(generate(farms, 1, days=10, seed=2)).batteries(2, without=[0])


def jumped(case, part, start=JUMP):
    """Farm 0, which has no battery, draws another part of the cap."""
    (feeder,) = case.fleet.feeders
    case.demand_kw[0, start:] += part * feeder.cap_kw
    sites = (replace(feeder.sites[0], import_kw=1.1 * case.demand_kw[0].max()), *feeder.sites[1:])
    case.fleet = changed(case.fleet, feeders=(replace(feeder, sites=sites),))
    return case


@pytest.mark.slow
def test_a_jump_causes_no_breach_costs_about_its_headroom_and_is_told(tmp_path):
    case = jumped(ordinary(), 0.15)
    result = Result(case, tmp_path / "jump")
    lower_cap = Result(ordinary().cap(0.85, JUMP, 100, notice_h=0), tmp_path / "cap")
    assert result.savings.sum() > 0.9 * lower_cap.savings.sum()
    first = (JUMP - HISTORY) // 4
    told = [any(case.fleet.site_ids[0] in text for text in each["notices"]) for each in result.rounds]
    assert not any(told[: first + 1])
    assert sum(told[first + 1 : first + 25]) >= 22


STALE = {
    "in-the-sum": lambda c: c,
    "cut-off": lambda c: c.cut_off([0], at(1, 18)),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", STALE)
def test_a_farm_that_outgrows_its_listing_causes_no_breach_and_is_named(name, tmp_path):
    case = ordinary()
    case.fleet = with_connections(case.fleet)  # from before the jump
    case.demand_kw[0, JUMP:] += 0.2 * case.fleet.feeders[0].cap_kw
    result, first = Result(STALE[name](case), tmp_path), (JUMP - HISTORY) // 4
    assert result.published == 1
    named = [each["named"] for each in result.rounds]
    assert not any(named[: first + 1])
    assert all(each == [case.fleet.site_ids[0]] for each in named[first + 3 :])


@pytest.mark.slow
def test_a_farm_that_misses_the_check_after_its_jump_is_reserved_for_at_its_new_size(tmp_path):
    Result(jumped(ordinary(), 0.3).cut_off([0], at(1, 18), 8), tmp_path)


def test_no_reading_keeps_a_farm_out_of_the_sum(tmp_path):
    case = ordinary(farms=12)
    case.demand_kw[0, at(1) :] += 99_000
    assert max(each["sites_checked"] for each in Result(case, tmp_path).rounds[-12:]) == 12


@pytest.mark.slow
def test_a_deep_cap_on_a_roomy_feeder_leaves_the_charging_that_fits_under_it(tmp_path):
    def charged_that_evening(case, name):
        evening = slice(at(1, 20) - HISTORY, at(1, 23) - HISTORY)
        return Result(case, tmp_path / name).battery_kw[:, evening].clip(0).sum()

    steady, roomy = ordinary(farms=24), ordinary(farms=24)
    (feeder,) = roomy.fleet.feeders
    roomy.fleet = changed(roomy.fleet, feeders=(replace(feeder, cap_kw=3 * feeder.cap_kw),))
    cut = roomy.cap(1 / 3, at(1, 18), 12, notice_h=0)
    # Not all of it: for four rounds, room is kept for farms that may still hold the roomy allowance.
    assert charged_that_evening(cut, "cut") > 0.5 * charged_that_evening(steady, "steady")


def week_kw():
    return 40 + np.random.default_rng(0).uniform(0, 20, (7, DAY))


@pytest.mark.parametrize("intervals_ago", [4, 5, 40, 88, 95, 96, 97, 100, 200, 6 * DAY + 50, 7 * DAY])
def test_a_jump_counts_in_full_at_every_time_of_day_and_adds_no_variance(intervals_ago):
    demand_kw = week_kw()
    demand_kw.ravel()[-intervals_ago:] += 1500
    counted_kw = demand_after_jumps(demand_kw, CAP_KW)
    assert np.abs(counted_kw - 1550).max() < 25


def test_a_large_load_that_switches_on_and_off_is_left_to_the_variance():
    demand_kw = week_kw()
    demand_kw[::2, 20:40] += 2 * large_load_kw(CAP_KW)
    assert (demand_after_jumps(demand_kw, CAP_KW) == demand_kw).all()


def test_a_spike_or_a_routine_that_runs_late_is_no_jump():
    spike_kw, late_kw = week_kw(), week_kw()
    spike_kw[-1, -3:] += 0.9 * large_load_kw(CAP_KW)
    late_kw[:-1, -10:-4] += 0.9 * large_load_kw(CAP_KW)
    late_kw[-1, -6:] += 0.9 * large_load_kw(CAP_KW)
    for demand_kw in spike_kw, late_kw:
        assert (demand_after_jumps(demand_kw, CAP_KW) == demand_kw).all()
