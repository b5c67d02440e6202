"""Farms that are cut off, come and go, or lose their readings, just as their own load is at its highest."""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.scenarios.night import (
    AT_NIGHT,
    COLUMNS,
    DESIGN_RISE,
    FARMS,
    HAS_BATTERY,
    HOUR,
    NOW,
    WEEKLY,
    WITH_BATTERY,
    WITHOUT_BATTERY,
    Night,
    since,
    usual_kw,
)
from tests.scenarios.test_loads import SLOTS, added, few_batteries

pytestmark = pytest.mark.slow

PEAKING = WITHOUT_BATTERY
HALVES, THIRDS, QUARTERS = (np.array_split(PEAKING, parts) for parts in (2, 3, 4))
FIVE_LARGE = range(0, 25, 5)


def weekly_peak(rise=1.0, **faults):
    return added(60, WEEKLY[0], rise=rise, **faults)


def weekly_spike(kw=120, rise=DESIGN_RISE, added_kw=0.0, **faults):
    """For half an hour, farms with no battery draw many times what they ever do on other nights."""
    return Night((usual_kw(6) + kw * WEEKLY * (SLOTS < 10) + added_kw) * rise, **faults)


def late_peak(day, **faults):
    """Farms with no battery had a peak in the hour before on one past `day`. Tonight it is an hour late."""
    is_on = (COLUMNS - DAY * day) // 4 == NOW % DAY // 4 - 1
    is_on[HOUR] = True
    return added(60, is_on, rise=DESIGN_RISE, **faults)


def another_routine(**faults):
    """The rest milk at midnight, and draw little at 02:00. Those that are cut off milk all day."""
    demand_kw = np.where(HAS_BATTERY[:, None], usual_kw(6) + 36 * (SLOTS < 2), usual_kw(42))
    return Night(demand_kw, absent=PEAKING, **faults)


def five_large_farms(**faults):
    demand_kw = usual_kw()
    demand_kw[FIVE_LARGE] = usual_kw(300)[FIVE_LARGE]
    return Night(demand_kw, **faults)


def spiky_newcomers():
    newcomers, is_on = WITH_BATTERY[:30], WEEKLY * (SLOTS < 10)
    demand_kw = usual_kw(4) + 80 * is_on
    demand_kw[newcomers] += 120 * is_on[0]
    return Night(demand_kw, absent=PEAKING, away=[newcomers])


def in_turns(*away):
    return weekly_spike(away=[np.concatenate(groups) for groups in away])


def beyond_their_listings():
    is_large = np.isin(np.arange(FARMS), WITH_BATTERY[-12:])
    sites = {"import_kw": np.where(is_large, 60, 900), "battery_kw": 65.0 * HAS_BATTERY * ~is_large}
    away = (), HALVES[1], HALVES[0], HALVES[0]
    return weekly_spike(90, added_kw=194 * is_large[:, None], away=away, **sites)


def a_few_leave_and_half_come_back():
    rng, is_away, away = np.random.default_rng(0), np.zeros(FARMS, bool), []
    for _ in range(12):
        away.append(np.flatnonzero(is_away))
        is_away = np.where(is_away, rng.random(FARMS) > 0.5, rng.random(FARMS) < 0.03)
    return Night(usual_kw(), rounds=12, away=away)


def one_joins_in_every_round(missing):
    away = [[*range(FARMS - 11 + count, FARMS), *missing(count)] for count in range(12)]
    return Night(usual_kw(spread=0.3), rounds=12, away=away)


LEAVING_ROOM = {
    "another-routine": another_routine,
    "another-routine-with-meters": lambda: another_routine(stated={"metered": True}),
    "a-rise-before-they-left": lambda: added(30, since(60), absent=PEAKING),
    "weekly-peak": lambda: weekly_peak(absent=PEAKING),
    "weekly-peak-with-meters": lambda: weekly_peak(absent=PEAKING, stated={"metered": True}),
    "weekly-peak-and-the-design-rise": lambda: weekly_peak(DESIGN_RISE, absent=PEAKING),
    "weekly-peak-of-half-an-hour": lambda: added(40, WEEKLY[0] & (SLOTS < 10), absent=PEAKING),
    "weekly-peak-an-hour-early": lambda: added(
        40, np.isin(COLUMNS, range(12, 16)) | since(0), absent=PEAKING, rounds=24
    ),
    "weekly-peak-after-the-rest-reached-new-highs": lambda: Night(
        usual_kw() + 60 * WEEKLY + 12 * np.outer(HAS_BATTERY, AT_NIGHT & (COLUMNS // DAY == 6)),
        absent=PEAKING,
        rounds=28,
    ),
    "weekly-peak-as-others-come-back": lambda: weekly_peak(
        away=((), WITH_BATTERY[:100], [*WITH_BATTERY[:5], *PEAKING], PEAKING)
    ),
    **{
        f"weekly-peak-as-{count}-others-join": lambda count=count: weekly_peak(
            absent=PEAKING, away=[WITH_BATTERY[:count]]
        )
        for count in (30, 100, 150)
    },
    "weekly-peak-with-readings-lost": lambda: weekly_peak(lost=PEAKING),
    "weekly-peak-with-readings-lost-and-a-late-update": lambda: weekly_peak(lost=PEAKING, late=PEAKING),
    "large-farms-with-readings-lost": lambda: five_large_farms(lost=FIVE_LARGE),
    "large-farms-with-readings-lost-and-a-late-update": lambda: five_large_farms(
        lost=FIVE_LARGE, late=FIVE_LARGE, rounds=2
    ),
    **{
        f"late-peak-of-day-{day}-{how}": lambda day=day, away=away: late_peak(day, away=away)
        for day in (0, 3)
        for how, away in {"after-a-missed-round": ((), (), PEAKING), "as-they-join": [PEAKING] * 3}.items()
    },
    "a-few-leave-and-half-come-back": a_few_leave_and_half_come_back,
    "one-joins-and-six-miss-each-round": lambda: one_joins_in_every_round(lambda n: range(6 * n, 6 * n + 6)),
    "one-joins-and-one-leaves-for-good": lambda: one_joins_in_every_round(range),
}
THREE_IN_FOUR = [row for row in range(FARMS) if row % 4]
CROWDING = {
    "the-sun-goes-in": lambda: Night(
        usual_kw(30) * DESIGN_RISE, 35.0 * ~since(0) * (SLOTS >= 4) * (SLOTS < 20), absent=PEAKING
    ),
    "weekly-spike-as-others-join": lambda: weekly_spike(absent=PEAKING, away=[WITH_BATTERY[:150]]),
    "a-few-of-many-are-back": lambda: Night(usual_kw(22, 0.3), away=((), range(80), range(80), range(3, 80))),
    "never-heard-with-many-times-the-others-peaks": lambda: Night(
        usual_kw(8) + 120 * np.outer(~HAS_BATTERY, AT_NIGHT), away=[PEAKING] * 4
    ),
    "weekly-spike": lambda: weekly_spike(rise=1.0, absent=PEAKING),
    "weekly-spike-as-spiky-others-join": spiky_newcomers,
    "weekly-spike-as-one-comes-back": lambda: weekly_spike(
        away=((), WITH_BATTERY[:150], PEAKING, PEAKING[1:])
    ),
    "weekly-spike-beside-farms-beyond-their-listings": beyond_their_listings,
    "halves-in-turn": lambda: in_turns(HALVES[1:], HALVES[:1], [HALVES[0][1:]], [HALVES[0][1:]]),
    "thirds-in-turn": lambda: in_turns(THIRDS[1:], THIRDS[::2], THIRDS[:2], THIRDS[:2]),
    "quarters-in-turn": lambda: in_turns(QUARTERS[2:], QUARTERS[::3], QUARTERS[:2], QUARTERS[:2]),
    **{f"late-peak-of-day-{d}-in-the-first-round": lambda d=d: late_peak(d, rounds=1) for d in (0, 3)},
    "late-peak-as-they-come-back-and-others-join": lambda: late_peak(
        0, away=(WITH_BATTERY[:30], WITH_BATTERY[:30], [*WITH_BATTERY[:30], *PEAKING])
    ),
    "late-peak-as-farms-with-no-readings-leave": lambda: late_peak(
        3,
        battery_kw=65.0 * np.isin(np.arange(FARMS), WITH_BATTERY[40:]),
        away=((), (), PEAKING, WITH_BATTERY[:40]),
        lost=WITH_BATTERY[:40],
    ),
    "three-in-four-and-a-rise": lambda: few_batteries(1 + 0.25 * since(0), absent=THREE_IN_FOUR),
    "three-in-four-and-a-spike-at-eight": lambda: few_batteries(
        1 + 1.2 * np.outer(np.isin(np.arange(FARMS), THREE_IN_FOUR[:8]), COLUMNS == NOW + 2),
        absent=THREE_IN_FOUR,
    ),
}


@pytest.mark.parametrize("name", LEAVING_ROOM)
def test_the_cap_holds_and_the_rest_still_charge(name):
    LEAVING_ROOM[name]().assert_safe_and_charging()


@pytest.mark.parametrize("name", CROWDING)
def test_the_cap_holds_where_the_reserve_may_take_all_the_room(name):
    CROWDING[name]().assert_safe()
