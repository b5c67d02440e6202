"""Breaches that are still open. Load alone fits under the cap in each, and the check is not told of it."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY, Battery, Site
from lowmere.core.limits.fallback import within_fallback
from lowmere.core.protocol.farm.local import envelope_of
from lowmere.core.protocol.policy import STARTING_POLICY
from tests.limits.test_known_loads import (
    AT_NIGHT,
    CAP_KW,
    COLUMNS,
    FARMS,
    HAS_BATTERY,
    HOUR,
    NOW,
    START,
    Night,
    since,
    usual_kw,
)
from tests.open_bugs import still_open

FIRST_FARM = np.arange(FARMS) == 0
SURPRISES_KW = {
    "a rise beyond the design event": 90 * np.outer(~HAS_BATTERY, since(0)),
    "one farm's jump": 3000 * np.outer(FIRST_FARM, since(0)),
    "a new spike": 3000 * np.outer(FIRST_FARM, COLUMNS == NOW + 1),
}


@pytest.mark.parametrize("surprise", SURPRISES_KW)
def test_until_it_comes_a_surprise_looks_like_a_quiet_night(surprise):
    """So whatever lets the quiet night charge lets the other breach."""
    demand_kw = usual_kw() + SURPRISES_KW[surprise]
    assert Night(demand_kw).limit == Night(usual_kw()).limit
    assert demand_kw[:, HOUR].sum(0).max() < 0.7 * CAP_KW


@still_open("nothing has measured it yet")
@pytest.mark.parametrize("surprise", SURPRISES_KW)
def test_with_no_feeder_meter_the_cap_holds_through(surprise):
    assert Night(usual_kw() + SURPRISES_KW[surprise]).draw_kw().max() <= CAP_KW


@still_open("nothing has measured it yet")
def test_the_firm_limits_hold_the_cap_if_the_signal_is_lost_before_a_jump():
    assert Night(usual_kw() + SURPRISES_KW["one farm's jump"], metered=True).draw_kw().max() <= CAP_KW


@still_open("a farm sees only its own load")
def test_farms_that_are_all_cut_off_leave_room_for_a_rise_at_the_others():
    now, night = START + NOW, Night(usual_kw() + 1.5 * SURPRISES_KW["one farm's jump"], firm_cap_kw=CAP_KW)
    draw_kw = 0.0
    for farm, load_kw in zip(night.farms, night.demand_kw[:, NOW], strict=True):
        week = farm.history.week_before(now)
        envelope = envelope_of(farm, week, now, STARTING_POLICY, night.limit, True)
        envelope = within_fallback(envelope, farm.site, week, now, night.limit, load_kw, 0.0)
        draw_kw += np.clip(envelope.import_limit_kw[0], load_kw, load_kw + farm.site.battery.kw)
    assert draw_kw <= CAP_KW


@pytest.mark.parametrize("stated_kw", [3000, pytest.param(500, marks=still_open("nothing measures them"))])
def test_uninstalled_sites_that_draw_3000_kw(stated_kw):
    village = Site("village", 500.0, Battery(0, 0, 1, 0), installed=False)
    night = Night(usual_kw(), others=[village], uninstalled_peak_kw=stated_kw)
    assert night.draw_kw().max() + 3000 <= CAP_KW


@still_open("it is the reading of a smaller farm")
def test_a_large_farm_whose_meter_misses_most_of_its_load():
    read_kw, missed_kw = usual_kw() + 500 * FIRST_FARM[:, None], 2500
    assert Night(read_kw).draw_kw().max() + missed_kw <= CAP_KW


def test_a_sale_of_bids_fits_a_weekly_peak_at_farms_whose_batteries_give_way():
    """Their firm limits absorb all of the peak, and their bids only part."""
    added_kw = 40 * np.outer(HAS_BATTERY, AT_NIGHT & (COLUMNS // DAY % 7 == 0))
    assert 0.8 * CAP_KW < Night(usual_kw(6) + added_kw, metered=True).sold_kw() <= CAP_KW


def event_peak_kw(added_kw):
    return Night((usual_kw() + added_kw) * np.where(since(0), 1.28, 1)).draw_kw().max()


def test_the_design_event_on_a_weekly_peak_at_farms_whose_batteries_give_way():
    """On six days their limits absorb the whole rise, and on the seventh none of it."""
    added_kw = 45 * np.outer(np.isin(np.arange(FARMS) % 5, (1, 2)), AT_NIGHT & (COLUMNS // DAY % 7 == 0))
    assert Night((usual_kw() + added_kw) * np.where(since(0), 1.28, 1)).draw_kw().max() <= CAP_KW


@pytest.mark.parametrize("late", [-3, 2, 4])
@pytest.mark.parametrize("day", [0, 4])
def test_the_design_event_moves_that_weekly_peak_too(day, late):
    is_on = np.isin(COLUMNS, [*(DAY * day + NOW % DAY - late + np.arange(4)), *COLUMNS[HOUR]])
    added_kw = 45 * np.outer(np.isin(np.arange(FARMS) % 5, (1, 2)), is_on)
    assert 0.9 * CAP_KW < event_peak_kw(added_kw) <= CAP_KW


def test_the_design_event_on_a_rise_that_has_taken_farms_with_batteries_to_their_limits():
    added_kw = 40 * np.outer(np.isin(np.arange(FARMS) % 5, (1, 2)), since(8))
    assert 0.9 * CAP_KW < event_peak_kw(added_kw) <= CAP_KW


def test_a_rise_that_a_round_has_seen_and_that_farms_take_for_spikes():
    """It hovers about three times their ordinary peaks, so no run of readings over that is long."""
    added_kw = np.outer(~HAS_BATTERY, since(8) * np.where(COLUMNS % 4, 70, 20))
    Night(usual_kw() + added_kw).assert_safe_and_charging()


def test_a_spike_on_an_earlier_day_cancels_no_rise_that_a_round_has_seen():
    added_kw = np.outer(~HAS_BATTERY, 30 * since(8) + 240 * np.isin(COLUMNS, 3 * DAY + np.arange(4, 7)))
    assert 0.9 * CAP_KW < Night(usual_kw() + added_kw).draw_kw().max() <= CAP_KW


@pytest.mark.parametrize("days", [range(1, 4), range(7), [7]], ids=["three-days", "all-before", "tonight"])
def test_gaps_in_the_last_hours_time_of_day_cancel_no_rise_that_a_round_has_seen(days):
    is_gap = np.isin(COLUMNS // DAY, days) & np.isin(COLUMNS % DAY, range(4, 7))
    added_kw = np.where(np.outer(~HAS_BATTERY, is_gap), np.nan, 45 * np.outer(~HAS_BATTERY, since(8)))
    assert 0.9 * CAP_KW < event_peak_kw(added_kw) <= CAP_KW


@still_open("a week holds one sample of a weekly peak")
def test_a_weekly_peak_that_chance_makes_higher_than_it_was_a_week_ago():
    """Each of 19 large loads varies by 30% from week to week. This is the worst of 300 such nights."""
    weeks_kw = 150 * np.random.default_rng(0).lognormal(0, 0.3, (300, 2, 19))
    last_kw, tonight_kw = weeks_kw[np.diff(weeks_kw.sum(2)).argmax()]
    added_kw, rows = 0 * usual_kw(), np.flatnonzero(~HAS_BATTERY)[:19]
    added_kw[rows, NOW % DAY : NOW % DAY + 4], added_kw[rows, HOUR] = last_kw[:, None], tonight_kw[:, None]
    assert event_peak_kw(added_kw) <= CAP_KW
