"""One farm's load jumps and stays; and a deep cap comes to a roomy feeder."""

from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from lowmere.lab.fleet.folder import HISTORY, with_connections
from lowmere.lab.fleet.synthetic import generate
from tests.hard_fleets.cases import Case, at
from tests.hard_fleets.test_hard_fleets import Result

JUMP = at(1, 14)  # six hours before the cheap window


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
def test_a_jump_causes_no_breach_and_costs_about_its_headroom(tmp_path):
    case = jumped(ordinary(), 0.15)
    result = Result(case, tmp_path / "jump")
    lower_cap = Result(ordinary().cap(0.85, JUMP, 100, notice_h=0), tmp_path / "cap")
    assert result.savings.sum() > 0.9 * lower_cap.savings.sum()


@pytest.mark.slow
@pytest.mark.parametrize(("listed_kw", "load_kw"), [(0.0, 14.0), (20.0, 480.0)])
def test_a_site_that_is_listed_far_too_low_costs_no_more_than_one_that_is_listed_rightly(
    listed_kw, load_kw, tmp_path
):
    def saving(import_kw):
        case = ordinary(farms=40)
        case.demand_kw[0] = load_kw * (1 + case.demand_kw[0] / case.demand_kw[0].max() / 20)
        (feeder,) = case.fleet.feeders
        sites = (replace(feeder.sites[0], import_kw=import_kw, share_kw=0.0), *feeder.sites[1:])
        case.fleet = changed(case.fleet, feeders=(replace(feeder, sites=sites),))
        return Result(case, tmp_path / str(import_kw)).savings.sum()

    assert saving(listed_kw) > 0.95 * saving(1.1 * load_kw)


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
