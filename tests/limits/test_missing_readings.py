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
BRANCH = range(8)


@pytest.mark.parametrize("kept", [0, 1, DAY // 2, DAY - 8])
def test_an_overload_stays_refused_when_the_farm_behind_it_loses_its_readings(kept):
    coop = Coop(LARGE)
    coop.demand_kw[0, 8::DAY] = 3000
    assert not coop.run().published
    coop.demand_kw[0, : coop.column + 4 - kept] = np.nan
    assert not coop.run().published and 0 in coop.checked


@pytest.mark.parametrize("is_kept", [True, False], ids=["an old disk", "an empty one"])
def test_an_overload_stays_refused_when_the_farm_behind_it_keeps_only_its_light_days(is_kept):
    coop = Coop(changed([0], import_kw=4500))
    coop.demand_kw[0, 2 * DAY : WEEK] *= 140
    assert not coop.run().published
    coop.demand_kw[0, is_kept * 2 * DAY : WEEK] = np.nan
    for hours in 1, 12, 13, 12:
        coop.now += 4 * (hours - 1)
        assert not coop.run().published and unpack(coop.limit.required_discharge).all()
    assert not coop.run(away=[0]).published


def test_so_it_does_when_the_farm_loses_only_last_night():
    coop = Coop(changed([0], import_kw=2000), steady_kw(97))
    coop.demand_kw[0, WEEK - 12 : WEEK - 4] *= 18
    assert not coop.run().published
    coop.demand_kw[0, WEEK - 13 : WEEK + 4] = np.nan
    assert not coop.run().published and not coop.run(away=[0]).published


def test_and_when_a_new_farms_lost_days_are_made_up_for_by_older_ones():
    coop = Coop(changed([0], import_kw=2000), steady_kw(97))
    coop.demand_kw[0, : 4 * DAY] = np.nan
    coop.demand_kw[0, WEEK - 12 : WEEK - 4] *= 18
    assert not coop.run().published
    coop.demand_kw[0], coop.demand_kw[0, WEEK - 13 : WEEK + 4] = coop.demand_kw[1], np.nan
    assert not coop.run().published


def test_a_new_farms_false_peak_goes_once_its_import_is_corrected():
    coop = Coop()
    coop.demand_kw[0, : 2 * DAY] = np.nan
    coop.demand_kw[0] *= 200
    assert not coop.run().published
    coop.demand_kw[0] /= 200
    assert coop.run().published and not coop.result.over_listing


def test_peaks_that_were_held_for_lost_days_fall_once_the_farm_has_a_week_again():
    coop = Coop(LARGE)
    coop.demand_kw[0, :WEEK] *= 100
    coop.run().demand_kw[0, :WEEK] = np.nan
    coop.now += WEEK
    assert coop.run().run(away=[0]).published


def test_an_overload_stays_refused_when_the_farm_whose_peak_was_today_is_switched_off():
    coop = Coop(changed([0], import_kw=2000), steady_kw(97))
    coop.demand_kw[0, WEEK : WEEK + 8] *= 18
    assert not coop.run(hours=3).run(away=[0]).published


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


@pytest.mark.parametrize("length", [80, DAY])
@pytest.mark.parametrize("days", [1, 3, 6])
def test_an_overload_that_was_read_asks_for_discharge_though_other_days_have_no_readings(days, length):
    coop = Coop(demand_kw=steady_kw(120.0))
    for day in range(days):
        coop.demand_kw[:, day * DAY : day * DAY + length] = np.nan
    assert unpack(coop.run().limit.required_discharge) == pytest.approx(1 / 3, abs=0.03)
    assert AlarmKind.OVERLOAD_FORECAST in coop.kinds


def test_days_with_no_readings_do_not_count_as_the_highest_day():
    coop = Coop(LARGE)
    coop.demand_kw[0, : 4 * DAY] = np.nan
    coop.demand_kw[0, 4 * DAY : 5 * DAY] *= 105
    coop.demand_kw[1:] *= 2
    assert coop.run().published and not coop.kinds and not unpack(coop.limit.required_discharge).any()


@still_open("a farm with no signal discharges by the forecast, in which a zero counts as the week's highest")
def test_a_site_that_is_idle_on_most_days_asks_no_cut_off_farm_for_discharge():
    coop = Coop(LARGE)
    coop.demand_kw[0] *= np.where(np.arange(len(coop.demand_kw[0])) < DAY, 100, 0)
    assert not unpack(coop.run().limit.required_discharge).any()
    assert AlarmKind.OVERLOAD_FORECAST not in coop.kinds
    assert not coop.published  # A meter that has been dead for six days reads the same.


@still_open("a site that is idle on most days counts as a dead meter, which can refuse rounds")
def test_a_site_that_is_idle_on_most_days_stops_no_round():
    coop = Coop(LARGE)
    coop.demand_kw[0] *= np.where(np.arange(len(coop.demand_kw[0])) < DAY, 100, 0)
    assert coop.run().published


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


def with_a_branch():
    """Its eight farms peak one after another, well within its cap."""
    coop = Coop(changed(BRANCH, replace(FEEDER, branches=(Branch("mill", 800.0),)), branch_id="mill"))
    for row in BRANCH:
        coop.demand_kw[row, row::DAY] = 130
    return coop


def test_a_round_that_a_branch_refuses_says_so_first():
    assert with_a_branch().run(left_out=BRANCH).result.reason.startswith("a branch does not fit")


def test_one_silent_farm_on_a_branch_of_eight_stops_no_round():
    coop = with_a_branch()
    assert coop.run().published and coop.run(left_out=BRANCH).published and coop.charging_kw(1) == (0, 0)


@pytest.mark.parametrize("seed", range(3))
def test_a_branch_that_has_no_sum_is_never_counted_below_its_true_mean(seed):
    """Its load moves to its declared peaks, with one farm at its connection, until rounds are refused."""
    coop, rng = with_a_branch(), np.random.default_rng(seed)
    coop.solar_kw[: 2 * seed, :WEEK] = rng.uniform(0, 100, (2 * seed, WEEK))
    later_kw = coop.run().demand_kw[:8, WEEK:]
    later_kw[:] = rng.uniform(120, 130, later_kw.shape)
    later_kw[seed] *= 3
    for _ in range(8):
        coop.now += 4 * int(rng.integers(4, 20))
        terms = Terms.from_stored(coop.run(away=BRANCH).result.branches["mill"].award_terms)
        week = slice(coop.column - WEEK, coop.column)
        true_kw = (coop.demand_kw - coop.solar_kw)[:8, week].sum(0).reshape(7, DAY).mean(0)
        short_kw = np.roll(true_kw, coop.slot) - terms.absent_load_kw
        assert not coop.published or short_kw[:16].max() < 1e-3  # the four hours of their usual peaks
    assert not coop.published


def test_a_branchs_last_sum_says_nothing_once_it_has_other_farms():
    coop = with_a_branch().run()
    swapped = changed([8], changed([0], coop.feeder, branch_id=""), branch_id="mill")
    assert not coop.run(swapped, left_out=range(1, 9)).published


def test_nor_does_it_hide_a_heavier_week_that_a_farm_has_since_imported():
    coop = with_a_branch().run()
    coop.demand_kw[:2, :WEEK] += 250
    assert not coop.run(left_out=BRANCH).published


@still_open("a farm that is silent for days on a branch of eight can have its feeder's rounds refused")
def test_a_farm_that_is_silent_for_a_week_on_a_branch_of_eight_stops_no_round():
    coop = with_a_branch().run()
    coop.now += WEEK
    assert coop.run(left_out=BRANCH).published


def test_load_beyond_a_listing_counts_though_another_time_of_day_has_no_reading():
    coop = Coop(changed([0], import_kw=2000))
    coop.demand_kw[0, 8::DAY], coop.demand_kw[0, 50::DAY] = 3000, np.nan
    assert not run_with_clipped_values(coop).published


def test_load_beyond_a_listing_counts_from_the_round_after_it_is_drawn():
    coop = Coop(changed([0], import_kw=150), steady_kw(96))
    coop.demand_kw[0, WEEK : WEEK + 8] *= 16
    assert not run_with_clipped_values(coop.run(hours=2)).published


def test_the_cover_for_time_away_after_a_new_peak_asks_for_no_discharge():
    coop = Coop(changed(range(3), import_kw=1000), steady_kw(96))
    coop.demand_kw[:3, WEEK] = 950
    coop.demand_kw[3:, ::DAY] /= 2
    coop.absences[:3] = [[(START + 4, START + 5)]] * 3
    assert coop.run(hours=3).award_terms.total_kw[4] > CAP_KW
    assert not unpack(coop.limit.required_discharge).any()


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


def test_no_sum_is_opened_that_holds_the_load_of_only_one_farm():
    world = World()
    for site_id in list(world.sites)[1:]:
        world.farms[site_id].battery.history = MeterHistory.of(world.sites[site_id])
    assert "farm-00" not in world.play(1).checked


@pytest.mark.parametrize(
    ("hours_read", "checked"),
    [
        ([168] * 8 + [0] * 4, 12),
        ([168] * 7 + [0] * 5, 0),
        ([168] + [2] * 11, 11),
        ([2] * 12, 12),
        (range(12, 0, -1), 0),
    ],
    ids=["eight have a week", "seven do", "one does", "all began together", "one began each hour"],
)
def test_each_value_of_a_sum_holds_the_readings_of_eight_farms_or_of_none(hours_read, checked):
    world = World()
    for farm, hours in zip(world.farms.values(), hours_read, strict=True):
        farm.battery.history.record(FIRST - WEEK, *np.full((2, WEEK - 4 * hours), np.nan))
    evidence = world.play(1)
    assert evidence.checked == tuple(world.sites)[12 - checked :] and not evidence.named
    assert evidence.version or "8 farms with readings" in evidence.verdict.reason
