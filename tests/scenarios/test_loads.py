"""Loads that once took a feeder over its cap, or nearly did. Every farm is present and honest."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY, UNSTATED_KW
from tests.scenarios.night import (
    AT_NIGHT,
    COLUMNS,
    DESIGN_RISE,
    FARMS,
    FIRST_FARM,
    HAS_BATTERY,
    HOUR,
    NOW,
    WEEKLY,
    WITHOUT_BATTERY,
    Night,
    since,
    usual_kw,
)

pytestmark = pytest.mark.slow

SLOTS, DAYS = COLUMNS % DAY, COLUMNS // DAY
TWO_IN_FIVE = np.isin(np.arange(FARMS) % 5, (1, 2))  # of the farms, all with batteries
FEW_LARGE_KW = 260.0 * (np.arange(FARMS) % 5 == 1)


def added(kw, is_on, at=~HAS_BATTERY, rise=1.0, **changes):
    """So many kW more at each of these farms. By default they have no battery that could give way."""
    return Night((usual_kw() + kw * np.outer(at, is_on)) * rise, **changes)


def weekly_peak_raised_by_chance():
    """Each of 19 large loads varies by 30% from week to week. This is the worst of 300 such nights."""
    weeks_kw = 150 * np.random.default_rng(0).lognormal(0, 0.3, (300, 2, 19))
    last_kw, tonight_kw = weeks_kw[np.diff(weeks_kw.sum(2)).argmax()]
    added_kw, rows = 0 * usual_kw(), WITHOUT_BATTERY[:19]
    added_kw[rows, NOW % DAY : NOW % DAY + 4], added_kw[rows, HOUR] = last_kw[:, None], tonight_kw[:, None]
    return Night((usual_kw() + added_kw) * DESIGN_RISE)


def rise_with_gaps(days):
    """On these days the farms that have the rise have no readings just before it."""
    is_gap = np.outer(~HAS_BATTERY, np.isin(DAYS, days) & np.isin(SLOTS, range(4, 7)))
    return Night(np.where(is_gap, np.nan, usual_kw() + 45 * np.outer(~HAS_BATTERY, since(8))) * DESIGN_RISE)


def moved(kw, late, days=range(7), **changes):
    """A load of a quarter of an hour, which on those `days` came so many intervals before it does tonight."""
    return added(kw, np.isin(COLUMNS, [NOW + 1, *(DAY * np.array(days) + NOW % DAY + 1 - late)]), **changes)


def moved_weekly_peak(day, late):
    is_on = np.isin(COLUMNS, [*(DAY * day + NOW % DAY - late + np.arange(4)), *COLUMNS[HOUR]])
    return added(45, is_on, TWO_IN_FIVE, DESIGN_RISE)


def routine_and_weekly_peak(daily_hour, weekly_hour, daily_kw=25.0, weekly_kw=30.0):
    """Tonight one shift of routine brings the daily load, and the weekly one if it was in the same hour."""
    added_kw = daily_kw * (daily_hour == SLOTS // 4) + weekly_kw * (weekly_hour == SLOTS // 4) * (DAYS == 0)
    added_kw[NOW - 4 :] = 0
    added_kw[HOUR] = daily_kw + weekly_kw * (daily_hour == weekly_hour)
    return added(1, added_kw, rise=DESIGN_RISE)


def late_routine():
    is_on = np.where(since(0), SLOTS // 4 == 2, SLOTS // 4 == 1)
    return Night(usual_kw(18, spread=0.01) + np.outer(np.where(HAS_BATTERY, 5, 25), is_on))


# Nothing in the week before foretells these.
SURPRISES = {
    "rise-beyond-the-design-rise": lambda: added(90, since(0)),
    "colder-than-any-night-of-the-week": lambda: Night(
        usual_kw(20) * np.where(since(0), 1.3 * 1.28, 1), battery_kw=FEW_LARGE_KW
    ),
    "weekly-peak-raised-by-chance": weekly_peak_raised_by_chance,
}
RISES = {
    "for-an-hour": lambda: added(30, since(4)),
    "for-15-hours": lambda: added(30, since(60)),
    "since-midnight": lambda: added(40, DAYS == 7),
    "only-at-night": lambda: added(40, AT_NIGHT & (COLUMNS > 6 * DAY)),
    "too-much-for-small-batteries": lambda: Night(
        usual_kw(10) + 22 * since(8), battery_kw=HAS_BATTERY * np.where(np.arange(FARMS) % 2, 5.0, 130.0)
    ),
    "at-farms-with-batteries": lambda: added(40, since(8), TWO_IN_FIVE, DESIGN_RISE),
    "taken-for-spikes": lambda: added(1, since(8) * np.where(COLUMNS % 4, 70, 20)),
    "after-a-spike": lambda: added(1, 30 * since(8) + 240 * np.isin(COLUMNS, 3 * DAY + np.arange(4, 7))),
    "with-gaps-on-three-days": lambda: rise_with_gaps(range(1, 4)),
    "with-gaps-on-all-days": lambda: rise_with_gaps(range(7)),
    "with-gaps-tonight": lambda: rise_with_gaps([7]),
    "like-the-weeks-coldest-night": lambda: Night(
        usual_kw(20, spread=0.4) * np.where(np.isin(DAYS, (3, 7)) & AT_NIGHT, 1.2, 1) * DESIGN_RISE,
        battery_kw=FEW_LARGE_KW,
    ),
}
PEAKS = {
    **{f"as-on-day-{d}": lambda d=d: added(40, AT_NIGHT & np.isin(DAYS, (d, 7))) for d in range(7)},
    "on-top-of-a-rise": lambda: added(1, 40 * WEEKLY[0] + 30 * since(40)),
    "of-half-an-hour": lambda: added(40, WEEKLY[0] & (SLOTS < 10)),
    "at-farms-with-batteries": lambda: added(45, WEEKLY[0], TWO_IN_FIVE, DESIGN_RISE),
    "an-hour-early": lambda: added(40, np.isin(COLUMNS, range(12, 16)) | since(0)),
    "an-hour-early-from-mid-round": lambda: added(40, np.isin(COLUMNS, range(14, 18)) | since(-2)),
    "two-hours-early": lambda: added(40, np.isin(COLUMNS, range(18, 22)) | since(-2)),
    **{
        f"of-day-{day}-moved-by-{late}": lambda day=day, late=late: moved_weekly_peak(day, late)
        for day in (0, 4)
        for late in (-3, 2, 4)
    },
}
ROUTINES = {
    **{f"moved-by-{late}": lambda late=late: moved(25, late) for late in (-3, -2, 1, 2)},
    "large-and-late": lambda: moved(60, 3),
    "large-and-early": lambda: moved(60, -1),
    "on-weekdays-and-early": lambda: moved(60, -3, range(2, 7)),
    "due-before-the-round": lambda: moved(100, 4, rise=DESIGN_RISE),
    "at-farms-with-batteries": lambda: added(
        46, np.isin(COLUMNS, [NOW + 2, *(DAY * np.arange(7) + NOW % DAY + 4)]), TWO_IN_FIVE, DESIGN_RISE
    ),
    "late-at-all-farms": late_routine,
    **{
        f"{daily}-kw-daily-and-{weekly}-weekly-from-hour-{hour}": lambda given=(hour, hour, daily, weekly): (
            routine_and_weekly_peak(*given)
        )
        for hour in (1, 3)
        for daily, weekly in ((25, 30), (70, 0), (0, 70))
    },
    "late-while-a-weekly-peak-is-ahead": lambda: routine_and_weekly_peak(1, 3),
    "early-while-a-weekly-peak-is-behind": lambda: routine_and_weekly_peak(3, 1),
}
NIGHTS = {
    f"{kind}-{name}": night
    for kind, nights in {"surprise": SURPRISES, "rise": RISES, "peak": PEAKS, "routine": ROUTINES}.items()
    for name, night in nights.items()
}


@pytest.mark.parametrize("name", NIGHTS)
def test_batteries_take_the_room_that_load_leaves_and_no_more(name):
    night = NIGHTS[name]()
    night.assert_safe()
    is_full = night.last_hour > 0.8  # The guard takes 0.09.
    assert is_full.any() and (is_full | (night.charging_kw[-4:] > 0.05 * night.cap_kw)).all()


@pytest.mark.parametrize(
    "night",
    [
        lambda **metered: Night(usual_kw(6) + 40 * np.outer(HAS_BATTERY, WEEKLY[0]), **metered),
        lambda **metered: added(40, WEEKLY[0], **metered),
        lambda **metered: added(40, DAYS == 7, **metered),
        lambda **metered: added(3000, since(0), FIRST_FARM, **metered),
    ],
    ids=["peak-at-farms-with-batteries", "peak", "rise", "jump-beyond-a-connection"],
)
def test_with_two_meters_batteries_fill_the_feeder_and_no_more(night):
    night = night(stated={"metered": True})
    night.assert_safe_and_charging()
    assert night.last_hour.max() > 0.9


@pytest.mark.parametrize("spike_kw", [800, 5000])
def test_a_false_spike_on_every_meter_a_day_ago_refuses_no_round(spike_kw):
    night = added(spike_kw, COLUMNS == NOW + 1 - DAY, np.ones(FARMS))
    night.assert_safe()
    assert set(night.outcomes) == {"published"}
    assert night.charging_kw[-3] > 0.05 * night.cap_kw or spike_kw < 900


def few_batteries(factor=1.0, load_kw=20.0, spread=0.01, farms=FARMS, every=4, **changes):
    """Only one farm in `every` has a battery, and connections are sized to the load, so guard little."""
    battery_kw = 60.0 * every * (np.arange(farms) % every == 0)
    demand_kw = usual_kw(1.0, spread, farms) * load_kw * factor
    return Night(demand_kw, 0.0, battery_kw, UNSTATED_KW, UNSTATED_KW, **changes)


def milking(late):
    """Tonight's milking, which peaks at 18:00, is a quarter larger and so many intervals late."""
    usual = 10 + 25 * np.exp(-(((SLOTS - 72) / 5) ** 2))
    load_kw = np.where(since(0), 1.25 * np.roll(usual, late), usual)
    return few_batteries(load_kw=load_kw, now=7 * DAY + 72 + 2 * late - 2 - 2 * np.sign(late))


def spike(kw, farms):
    """The second farm's, in one interval."""
    return 20 + kw * np.outer(np.arange(farms) == 1, COLUMNS == NOW + 2)


LAST_HOUR, THIS_HOUR = since(4) & ~since(0), since(0) & ~since(-4)
FEW_BATTERIES = {
    "rise-of-a-quarter": lambda: few_batteries(1 + 0.25 * since(0)),
    "rise-of-two-fifths": lambda: few_batteries(1 + 0.4 * since(0)),
    "rise-that-goes-on": lambda: few_batteries(1 + 0.25 * LAST_HOUR + 0.5 * THIS_HOUR),
    "rise-as-yesterday": lambda: few_batteries(1 + 0.6 * ((DAYS >= 6) & (SLOTS // 4 == 2))),
    "rise-after-a-late-milking": lambda: few_batteries(
        1 + 1.9 * LAST_HOUR + 0.25 * since(0), 20 + 25 * (SLOTS < 4), every=1
    ),
    "uneven-days": lambda: few_batteries(spread=0.5),
    "uneven-days-and-the-design-rise": lambda: few_batteries(DESIGN_RISE, spread=0.5),
    "late-milking": lambda: milking(4),
    "early-milking": lambda: milking(-4),
    "spike-among-200-farms": lambda: few_batteries(load_kw=spike(200, FARMS)),
    "cut-that-16-farms-miss": lambda: few_batteries(every=1, last_cap=0.7, away=((), (), (), range(16))),
}


def test_the_cap_holds_through_a_spike_on_a_feeder_that_is_too_small_for_a_sum():
    few_batteries(load_kw=spike(50, 8), farms=8).assert_safe()


@pytest.mark.parametrize("name", FEW_BATTERIES)
def test_the_cap_holds_where_connections_are_tight(name):
    night = FEW_BATTERIES[name]()
    night.assert_safe()
    assert night.charging_kw[-8:].max() > 0.05 * night.cap_kw


@pytest.mark.parametrize("metered", [False, True])
def test_batteries_leave_the_feeder_the_surplus_sun_that_carries_a_rise_in_load(metered):
    """Half the farms have sun and batteries, and the rest draw more than the cap. Only meters see exports."""
    is_sunny = np.arange(30) < 15
    demand_kw = usual_kw(10, farms=30) + 100 * np.outer(~is_sunny, since(0))
    sites = 50.0 * np.outer(is_sunny, since(0)), 65.0 * is_sunny, 150.0, 150.0
    night = Night(demand_kw, *sites, stated={"metered": metered})
    night.assert_safe_and_charging() if metered else night.assert_safe()
