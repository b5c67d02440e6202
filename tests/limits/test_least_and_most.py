"""A version goes by the most that the load can be (P3)."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.grant import NO_SIGNAL, HeardSignal
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Branch
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.protocol.farm import local
from tests.limits.coop import FARMS, FEEDER, START, Coop, changed, steady_kw
from tests.open_bugs import still_open
from tests.seeding import drawn

UNDER_THE_CAP = HeardSignal(0.0)


def disturbs_nobody(coop):
    """Whether nobody is paged, and no battery discharges while the live loop measures no overload."""
    return not any(kind.pages for kind in coop.kinds) and not coop.discharge_kw(39, UNDER_THE_CAP)


@pytest.mark.parametrize("seed", range(4))
def test_the_true_mean_load_is_within_the_sum_with_its_reserve(seed):
    """Meters die, stick and drop readings. Farms with new peaks are away, and one is then switched off."""
    rng, coop = np.random.default_rng(drawn(seed)), Coop()
    day_kw = rng.uniform(20, 60, (FARMS, DAY))
    coop.demand_kw[:] = np.tile(day_kw, 16) * rng.uniform(0.5, 1, coop.demand_kw.shape)
    coop.demand_kw[:, 6 * DAY : WEEK] = day_kw  # No fault hides more than was once read at its time of day.
    coop.demand_kw[:5, WEEK : WEEK + 8] = rng.uniform(300, 400, (5, 8))
    true_kw = coop.demand_kw.copy()
    for row in range(5, FARMS):
        first = int(rng.integers(1, 5 * DAY))
        length, kw = [(60, 0.0), (60, true_kw[row, first] / 4), (3, np.nan)][row % 3]
        coop.demand_kw[row, first : first + length] = min(kw, 10.0)
    coop.absences[1:20] = [[(START - rng.uniform(0, 2 * DAY), START + rng.uniform(1, 8))] for _ in range(19)]
    terms = coop.run(hours=3).run(away=[0]).award_terms
    mean_kw = true_kw[:, coop.column - WEEK : coop.column].sum(0).reshape(7, DAY).mean(0)
    summed_kw, reserve_kw = np.roll([terms.summed_kw, terms.absent_load_kw], -coop.slot, 1)[:, BID_SPAN:]
    assert (mean_kw[BID_SPAN:] <= summed_kw + reserve_kw).all()
    assert coop.published


@pytest.mark.parametrize("shown_kw", [0.0, 5.0], ids=["dead", "stuck"])
def test_an_overload_stays_refused_and_unsold_when_the_meter_behind_it_fails(shown_kw):
    coop = Coop(changed([0], import_kw=3500))
    coop.demand_kw[0] *= 100
    coop.demand_kw[0, 3 * DAY :] = shown_kw
    assert not coop.run().published and coop.charging_kw(1) == (0, 0)


def test_an_idle_pump_hides_no_overload_that_was_read():
    coop = Coop(changed([0], import_kw=3500), steady_kw(120.0))
    coop.demand_kw[0, :DAY] *= 25
    coop.demand_kw[0, DAY:] = 0
    read_kw = coop.demand_kw[:, :WEEK].sum(0).reshape(7, DAY).mean(0)
    assert (unpack(coop.run().limit.required_discharge) >= 2 * (1 - 4000 / read_kw)).all()
    assert not coop.published and coop.discharge_kw(39, NO_SIGNAL) > 0.4 * coop.load_kw(39)


@pytest.mark.parametrize("asked", [0.0, 0.1, 0.25])
def test_beside_an_idle_pump_a_battery_gives_just_what_a_fresh_signal_asks_for(asked):
    coop = Coop(changed([0], import_kw=3500), steady_kw(120.0))
    coop.demand_kw[0, :DAY] *= 25
    coop.demand_kw[0, DAY:] = 0
    assert coop.run().discharge_kw(39, HeardSignal(0.0, discharge=asked)) == pytest.approx(200 * asked)
    assert coop.discharge_kw(39, HeardSignal(-30.0)) == coop.discharge_kw(39, NO_SIGNAL) > 50


def test_a_site_that_is_idle_on_most_days_pages_nobody_and_asks_for_no_discharge():
    coop = Coop(changed([0], import_kw=3500))
    coop.demand_kw[0] *= np.where(np.arange(len(coop.demand_kw[0])) < DAY, 100, 0)
    assert disturbs_nobody(coop.run())
    assert not coop.published  # A meter that has been dead for six days reads the same.


@pytest.mark.parametrize("steady_at_kw", [25.0, 14.0], ids=["believed", "doubted"])
def test_steady_sites_take_nothing_from_the_reserve_for_a_farm_with_an_empty_disk(steady_at_kw):
    coop = Coop(changed([0], import_kw=1000))
    coop.demand_kw[0] *= 30
    coop.demand_kw[1:, DAY:] = steady_at_kw
    coop.run().demand_kw[0, : coop.column + 4] = np.nan
    assert coop.run().published and coop.awarded_draw_kw() <= FEEDER.cap_kw
    assert coop.award_terms.absent_load_kw.min() >= 900
    assert steady_at_kw < 15 or coop.awarded_draw_kw() > 0.8 * FEEDER.cap_kw  # A doubted farm bids nothing.


def with_an_idle_sunny_site():
    coop = Coop(changed([0], export_kw=1000), steady_kw(110.0))
    coop.demand_kw[0, DAY:], coop.solar_kw[0, DAY:] = 0, 800
    return coop.run()


def test_an_idle_site_whose_sun_keeps_the_feeder_under_its_cap_disturbs_nobody():
    assert disturbs_nobody(with_an_idle_sunny_site())


@still_open("a site that is idle on most days counts as a dead meter, which can refuse rounds")
def test_the_sun_of_an_idle_site_counts_as_it_was_read():
    coop = with_an_idle_sunny_site()
    assert coop.published and not coop.kinds and not unpack(coop.limit.required_discharge).any()


@still_open("an absent farm's last day counts at its connection, which can refuse rounds")
def test_a_quiet_farm_with_a_large_connection_stops_no_round_by_being_off():
    assert Coop(changed([0], import_kw=2000), steady_kw(97)).run().run(away=[0]).published


def test_a_farm_that_is_off_stops_no_round_before_the_feeders_full_hour_has_passed_unseen():
    coop = Coop(changed([0], import_kw=2000), steady_kw(80))
    coop.demand_kw[:, np.arange(coop.demand_kw.shape[1]) % DAY // 4 == 5] *= 97 / 80
    assert coop.run().run(hours=5, away=[0]).published
    assert not coop.run(away=[0]).published


def test_a_farm_that_misses_a_round_keeps_back_no_more_of_the_sale_than_its_usual_peak():
    coop = Coop(changed([0], import_kw=2000), steady_kw(80)).run().run(away=[0])
    assert coop.award_terms.absent_load_kw[coop.slot :][:BID_SPAN].max() < 1.15 * 80


@pytest.mark.parametrize("leaves", [1, 13, 23, 24, 25])
def test_a_farm_that_leaves_may_be_at_its_connection_in_each_quarter_hour_since_midnight(leaves):
    """It leaves after so many rounds. Each of its readings comes a little late, and the others' in time."""
    coop = Coop(changed([0], import_kw=2000), steady_kw(80))
    true_kw = coop.demand_kw.copy()
    true_kw[0, WEEK + 4 * (leaves - 1) // DAY * DAY - 1 :][:DAY] = 2000
    for hour in range(leaves + 26):
        if hour in (0, leaves - 1, leaves, leaves + 1, 23, 24, 25, 47, 48):
            coop.now = START + 4 * (hour - 1)
            coop.demand_kw[0, : coop.column + 3] = true_kw[0, : coop.column + 3]
            terms = coop.run(away=[0] * (hour >= leaves)).award_terms
            mean_kw = true_kw[0, coop.column - WEEK : coop.column].reshape(7, DAY).mean(0)
            assert hour < leaves or (np.roll(mean_kw, coop.slot) <= terms.absent_load_kw).all()


def test_a_farm_does_not_tell_when_its_pump_was_off():
    coop = Coop()
    coop.demand_kw[0, 40:44] = coop.demand_kw[1, 42:46] = 0
    assert local.gaps(coop.run().farms[0], coop.now) == local.gaps(coop.farms[1], coop.now)


def with_steady_sites(once_kw):
    """Half of the sites draw exactly 150 kW, but for one day. The others' peaks don't coincide."""
    coop = Coop()
    coop.demand_kw[:20, :DAY], coop.demand_kw[:20, DAY:] = once_kw + np.arange(DAY) % 2 / 10, 150.0
    for row in range(20, FARMS):
        coop.demand_kw[row, row % 6 :: 6] *= 3
    return coop.run()


def test_steady_sites_count_once_and_tell_nothing_of_it():
    coop = with_steady_sites(150.2)
    assert coop.published and not coop.kinds and not local.gaps(coop.farms[0], coop.now).withheld


def test_steady_sites_that_once_drew_more_ask_for_no_discharge():
    assert disturbs_nobody(with_steady_sites(180.0))


def with_new_peaks(rows, feeder=FEEDER):
    coop = Coop(changed(rows, feeder, import_kw=700), steady_kw(96))
    coop.demand_kw[rows, WEEK : WEEK + 8] *= 6.5
    return coop.run(hours=3)


def test_an_overload_stays_refused_while_all_the_farms_whose_peaks_were_today_are_off():
    coop = with_new_peaks(range(4))
    assert not coop.published
    for hours in 1, 1, 20, 24:
        coop.now += 4 * (hours - 1)
        assert not coop.run(away=range(4)).published
    coop.now += 6 * DAY
    assert coop.run().published and not unpack(coop.limit.required_discharge).any()


def test_a_branchs_overload_of_today_stays_refused_when_the_branch_has_no_sum():
    feeder = changed(range(8), replace(FEEDER, branches=(Branch("mill", 400.0),)), branch_id="mill")
    coop = Coop(feeder)
    coop.demand_kw[:8, WEEK : WEEK + 8] *= 10
    assert coop.run().published and not coop.run(hours=2).published
    assert not coop.run(left_out=range(8), hours=2).published


def test_a_peak_that_no_sum_held_counts_when_its_farm_is_switched_off():
    coop = Coop(changed([0], import_kw=2000), steady_kw(97))
    coop.demand_kw[0, WEEK : WEEK + 4] *= 18
    assert coop.run().published and not coop.run(away=[0]).published
    assert not unpack(coop.limit.required_discharge).any()


@pytest.mark.parametrize("kept", [0, WEEK - 8], ids=["an empty disk", "an old one"])
def test_an_overload_stays_refused_when_the_farm_whose_peak_was_today_loses_it(kept):
    coop = Coop(changed([0], import_kw=2000), steady_kw(97))
    coop.demand_kw[0, WEEK : WEEK + 8] *= 18
    coop.run(hours=3).demand_kw[0, kept : WEEK + 12] = np.nan
    for hours in 1, 21, 12:
        coop.now += 4 * (hours - 1)
        assert not coop.run().published
