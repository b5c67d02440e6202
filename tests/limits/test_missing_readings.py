"""The sum holds every reading that can be true, and no guess for a time of day that has none (P3)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.core.grid.site import DAY, Battery, Branch
from lowmere.core.limits.inequality import Terms
from lowmere.core.protocol.farm.local import check_vector
from lowmere.core.protocol.messages import Update
from tests.limits.coop import CAP_KW, FEEDER, START, Coop, changed, steady_kw
from tests.open_bugs import still_open
from tests.protocol.world import FIRST, World

LARGE = changed([0], import_kw=3500)


@pytest.mark.parametrize("kept", [0, 1, DAY // 2, DAY - 8])
def test_an_overload_stays_refused_when_the_farm_behind_it_loses_its_readings(kept):
    coop = Coop(LARGE)
    coop.demand_kw[0, 8::DAY] = 3000
    assert not coop.run().published
    coop.demand_kw[0, : coop.column + 4 - kept] = np.nan
    assert not coop.run().published and 0 in coop.checked


@pytest.mark.parametrize("kept", [0, DAY // 2])
def test_a_large_battery_with_no_readings_refuses_no_round_and_asks_for_no_discharge(kept):
    coop = Coop(changed([0], LARGE, battery=Battery(6000, 3000, 0.95, 0.01))).run()
    coop.demand_kw[0, : coop.column + 4 - kept] = np.nan
    assert coop.run().published and not coop.kinds and not unpack(coop.limit.required_discharge).any()
    assert coop.charging_kw(1)[1] > 0


def test_a_farm_that_never_had_readings_is_reserved_for_at_its_connection():
    coop = Coop(changed([0], import_kw=2000))
    coop.demand_kw[0, :WEEK] = np.nan
    coop.run().demand_kw[0, WEEK] = 2000
    assert coop.published and 0.9 * CAP_KW < coop.awarded_draw_kw() <= CAP_KW


def test_no_version_is_published_on_no_readings_at_all():
    coop = Coop(demand_kw=np.nan * steady_kw()).run()
    assert not coop.published and coop.result.reason == "no farm in the sum has a reading of the last week"


def test_the_owner_learns_of_lost_readings_even_if_the_farms_update_is_lost():
    world, one = World(import_kw=500), "farm-03"
    world.farms[one].battery.history.record(FIRST - WEEK, steady_kw(400)[0, :WEEK], np.zeros(WEEK))
    assert not world.play(1).version
    world.farms[one].battery.history = MeterHistory.of(world.sites[one])
    world.network = lambda site_id, message: [message] * (site_id != one or not isinstance(message, Update))
    evidence = world.play(2)
    assert one in evidence.checked and not evidence.version
    assert Terms.from_stored(evidence.verdict.award_terms).absent_load_kw.min() >= 400


def with_short_peaks(peak_kw, days):
    """Every farm draws this for the first 45 minutes of so many days of the last seven."""
    coop = Coop(replace(FEEDER, firm_cap_kw=0.0))
    for day in range(days):
        coop.demand_kw[:, day * DAY : day * DAY + 3] *= peak_kw / 30
    return coop


@pytest.mark.parametrize("peak_kw", [150, 900], ids=["within the connection", "beyond the listing"])
def test_short_peaks_on_most_days_refuse_the_round_and_are_awarded_nothing(peak_kw):
    coop = with_short_peaks(peak_kw, days=6).run()
    assert not coop.published and coop.charging_kw(0) == (0, 0)


def test_awards_fit_beside_the_weeks_mean_of_short_peaks():
    coop = with_short_peaks(150, days=2).run()
    true_kw = coop.demand_kw[:, :WEEK:DAY].sum(0).mean()
    awarded_kw = [
        coop.bids[row].award_kw(unpack(coop.limit.cleared)[0], coop.now, load_kw)
        for row in coop.checked
        for load_kw in coop.demand_kw[row, :WEEK:DAY]
    ]
    assert coop.published and 0.9 * CAP_KW < true_kw + sum(awarded_kw) / 7 <= CAP_KW


def test_short_peaks_count_for_farms_that_miss_the_sum():
    assert not with_short_peaks(150, days=6).run(left_out=range(30)).published


def test_time_away_from_the_live_sum_is_reserved_for_and_asks_for_no_discharge():
    coop = Coop(demand_kw=steady_kw(90))
    coop.demand_kw[:10, 8::DAY], coop.demand_kw[10:, 8::DAY] = 390, 1
    coop.absences[:10] = [[(START - 3 * DAY, START)]] * 10
    terms = coop.run().award_terms
    assert not unpack(coop.limit.required_discharge).any() and AlarmKind.OVERLOAD_FORECAST not in coop.kinds
    true_kw = coop.demand_kw[:, :WEEK].sum(0).reshape(7, DAY).mean(0)
    assert (terms.summed_kw + terms.absent_load_kw >= true_kw).all()


@still_open("a gap or a zero is filled with the week's highest reading, which can ask for discharge")
def test_a_site_that_is_idle_on_most_days_asks_for_no_discharge():
    coop = Coop(LARGE)
    coop.demand_kw[0] *= np.where(np.arange(len(coop.demand_kw[0])) < DAY, 100, 0)
    assert not unpack(coop.run().limit.required_discharge).any()


def run_with_clipped_values(coop):
    """As in a real sum, farm 00 adds no more than its connection."""
    farm = coop.farms[0]
    return coop.run(
        spoil=lambda kw: kw - (check_vector(farm, coop.now, coop.bids[0]) - farm.site.import_kw).clip(0)
    )


def test_load_just_over_a_listing_counts():
    coop = Coop(changed([0], import_kw=2700))
    coop.demand_kw[0, 8::DAY] = 2900
    assert not run_with_clipped_values(coop).published and not coop.result.over_listing


def with_a_branch_that_has_no_sum():
    """Its eight farms peak one after another, well within its cap."""
    coop = Coop(changed(range(8), replace(FEEDER, branches=(Branch("mill", 800.0),)), branch_id="mill"))
    for row in range(8):
        coop.demand_kw[row, row::DAY] = 130
    assert coop.run().published
    return coop.run(left_out=range(8))


def test_a_round_that_a_branch_refuses_says_so_first():
    assert with_a_branch_that_has_no_sum().result.reason.startswith("a branch does not fit")


@still_open("one silent farm on a branch of eight can have its feeder's rounds refused")
def test_one_silent_farm_on_a_branch_of_eight_stops_no_round():
    assert with_a_branch_that_has_no_sum().published


def test_load_beyond_a_listing_counts_though_another_time_of_day_has_no_reading():
    coop = Coop(changed([0], import_kw=2000))
    coop.demand_kw[0, 8::DAY], coop.demand_kw[0, 50::DAY] = 3000, np.nan
    assert not run_with_clipped_values(coop).published


def test_short_peaks_beyond_a_listing_count_once_they_have_come_twice():
    assert not with_short_peaks(900, days=2).run().published


def test_rounding_names_no_farm_that_is_under_a_tenth_over_its_listing():
    coop = Coop(changed([0], import_kw=150))
    coop.demand_kw[0, 8::DAY] = 159
    assert not coop.run().result.over_listing and coop.terms.over_listing_kw.min() >= 9


@pytest.mark.parametrize("earlier", [1, 100], ids=["a new peak", "as high once before, at another hour"])
def test_time_away_is_covered_where_todays_load_is_above_a_declared_peak(earlier):
    coop = Coop(LARGE)
    coop.demand_kw[0, 3 * DAY + 60 : 3 * DAY + 68] *= earlier
    coop.demand_kw[0, WEEK : WEEK + 8] *= 100
    coop.absences[0] = [(START + 4, START + 5)]
    terms = coop.run(hours=3).award_terms
    true_kw = coop.demand_kw[:, DAY + 4 : WEEK + 5 : DAY].sum(0).mean()
    assert terms.summed_kw[4] + terms.absent_load_kw[4] >= true_kw


@still_open("farms with no readings count towards the eight of a sum")
def test_no_sum_is_opened_that_holds_the_load_of_only_one_farm():
    world = World()
    for site_id in list(world.sites)[1:]:
        world.farms[site_id].battery.history = MeterHistory.of(world.sites[site_id])
    assert "farm-00" not in world.play(1).checked
