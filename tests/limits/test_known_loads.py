"""Loads that the check knows of, or could: each must fit in full, with batteries that are never full."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.bids import STEPS, bounded_bids
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.peaks import reported_peaks_kw
from lowmere.core.limits.scales import BID_SPAN, DAY_PARTS
from lowmere.core.protocol.farm.local import envelope_of
from lowmere.core.protocol.policy import STARTING_POLICY
from tests.one_farm import Farm
from tests.open_bugs import still_open

FARMS, START = 200, 20_000 * DAY
CAP_KW, NOW = 50.0 * FARMS, 7 * DAY + 8  # The last round is at 02:00, as a column of the traces.
COLUMNS, HOUR = np.arange(9 * DAY), slice(NOW, NOW + 4)
HOURLY = NOW + np.array([-12, -8, -4, 0])  # the columns of the rounds
HAS_BATTERY = np.arange(FARMS) % 5 > 0
AT_NIGHT = (COLUMNS % DAY >= 8) & (COLUMNS % DAY < 20)
WEEKLY = np.outer(~HAS_BATTERY, AT_NIGHT & (COLUMNS // DAY % 7 == 0))  # tonight, and a week ago


def since(intervals_ago):
    return np.greater_equal(COLUMNS, NOW - intervals_ago)


def usual_kw(kw=14.0, spread=0.05):
    return kw * np.random.default_rng(0).lognormal(-(spread**2) / 2, spread, (FARMS, len(COLUMNS)))


def all_it_may(site, week, outlook, headroom):
    claim_kwh, wanted_kw = np.full(DAY, site.battery.kwh), np.full((STEPS, BID_SPAN), np.inf)
    return bounded_bids(site, week, outlook.now, claim_kwh, headroom, wanted_kw)


class Night:
    """A feeder after four rounds, at `ends`, with exact sums. Farms are `absent` or `lost` from the second.

    `away` are absent too, by round. With a `lie`, the first farm puts nothing in the sum.
    `others` are listed, and have no traces. `late` farms send no update in the second round, but are summed.
    """

    def __init__(
        self,
        demand_kw,
        solar_kw=0.0,
        battery_kw=65.0,
        absent=(),
        lost=(),
        lie=None,
        others=(),
        ends=HOURLY,
        away=((), (), (), ()),
        import_kw=900,
        late=(),
        **stated,
    ):
        self.demand_kw, self.solar_kw = demand_kw, solar_kw + 0 * demand_kw
        sizes_kw = battery_kw * HAS_BATTERY
        sites = [
            Site(f"{i:03}", 50.0, Battery(3 * kw, kw, 0.95, 0), float(listed_kw), 900)
            for i, (kw, listed_kw) in enumerate(np.broadcast(sizes_kw, import_kw))
        ]
        self.farms, state = [Farm.of(site) for site in sites], b""
        cap_check = CapCheck(Feeder("f", CAP_KW, (*sites, *others), **stated), noise_kw=0.0)
        for count, end in enumerate(map(int, ends)):
            prices = pack(np.full(3 * DAY, 0.1))
            outlook = RoundInputs(
                START + end, START + end - DAY, prices, prices, CAP_KW, pack([CAP_KW] * DAY)
            )
            for row, farm in enumerate(self.farms):
                farm.history.record(START, demand_kw[row, :end], self.solar_kw[row, :end])
                if count and row in lost:
                    self.farms[row] = Farm.of(farm.site)
            gone = {*away[count], *(absent if count else ())}
            present = {f.site.site_id: f for row, f in enumerate(self.farms) if row not in gone}
            weeks = {site_id: farm.history.week_before(outlook.now) for site_id, farm in present.items()}
            peaks = {
                i: pack(reported_peaks_kw(week, outlook)) * (week.known == DAY) for i, week in weeks.items()
            }
            peaks |= {"000": pack(np.ones(DAY_PARTS))} if lie == "draw and peaks" else {}
            peaks = {i: each for i, each in peaks.items() if count != 1 or int(i) not in late}
            self.checked = list(present)
            trial = cap_check.propose(state, outlook, peaks)
            policies = [replace(STARTING_POLICY, allowances=each) for each in trial.candidates]
            headroom = trial.candidates[0].headroom
            self.bids = {
                i: all_it_may(present[i].site, weeks[i], outlook, headroom) for i in present if headroom
            }
            honest = list(present.items())[bool(lie) :]
            summed_kw = sum(farm.check_vector(policies, outlook, 1, self.bids.get(i)) for i, farm in honest)
            self.published, self.limit, state, _ = cap_check.check(
                trial, trial.candidates[0], outlook, self.checked, summed_kw
            )

    def assert_safe_and_charging(self):
        draw_kw = self.draw_kw()
        assert draw_kw.max() <= CAP_KW
        assert (draw_kw - (self.demand_kw - self.solar_kw)[:, HOUR].sum(0)).min() > 0.05 * CAP_KW

    def draw_kw(self):
        """The draw in the hour of the last round, if every checked farm charges to its firm limit."""
        draw_kw = (self.demand_kw - self.solar_kw)[:, HOUR].sum(0)
        for farm, kw, sun_kw in zip(self.farms, self.demand_kw[:, HOUR], self.solar_kw[:, HOUR], strict=True):
            week = farm.history.week_before(START + NOW)
            envelope = envelope_of(farm, week, START + NOW, STARTING_POLICY, self.limit, False)
            limit_kw = envelope.import_limit_kw[:4] - (kw - envelope.back_off_from_kw[:4]).clip(0)
            if farm.site.site_id in self.checked:  # The rest are on their fallback, and are left idle.
                draw_kw = draw_kw + (limit_kw - kw + sun_kw).clip(0, farm.site.battery.kw)
        return draw_kw

    def sold_kw(self):
        """The draw in the last round's first interval, if every award is used."""
        step, load_kw = unpack(self.limit.cleared)[0], self.demand_kw[:, NOW]
        awards_kw = (bids.award_kw(step, START + NOW, load_kw[int(i)]) for i, bids in self.bids.items())
        return load_kw.sum() + sum(awards_kw)

    def fallback_kw(self, slot):
        """The most that all batteries may add in that slot if every farm is cut off."""
        return max(unpack(self.limit.fallback_allowance)[slot], 0) * sum(
            f.site.battery.kwh for f in self.farms
        )


def test_absent_farms_may_have_another_routine_than_the_rest():
    """The rest milk at midnight, and draw little at 02:00. These milk all day."""
    demand_kw = usual_kw(6) + 36 * np.isin(COLUMNS % DAY, (0, 1))
    demand_kw[~HAS_BATTERY] = usual_kw(42)[~HAS_BATTERY]
    Night(demand_kw, absent=range(0, FARMS, 5)).assert_safe_and_charging()


def test_absent_farms_lose_their_sun_in_the_design_event():
    demand_kw = usual_kw(30) * np.where(since(0), 1.28, 1)
    solar_kw = 35.0 * ~since(0) * (COLUMNS % DAY >= 4) * (COLUMNS % DAY < 20)
    Night(demand_kw, solar_kw, absent=range(0, FARMS, 5)).assert_safe_and_charging()


@pytest.mark.parametrize("hours", [1, 15])
def test_a_rise_that_a_round_has_seen(hours):
    Night(usual_kw() + 30 * np.outer(~HAS_BATTERY, since(4 * hours))).assert_safe_and_charging()


def test_a_rise_that_batteries_absorbed_in_the_last_hour_but_are_too_small_for():
    demand_kw = usual_kw(10) + 22 * since(8)
    Night(demand_kw, battery_kw=np.where(np.arange(FARMS) % 2, 5.0, 130.0)).assert_safe_and_charging()


def test_a_rise_that_is_there_only_at_night():
    Night(usual_kw() + 40 * np.outer(~HAS_BATTERY, AT_NIGHT & (COLUMNS > 6 * DAY))).assert_safe_and_charging()


@pytest.mark.parametrize("day", range(7))
def test_a_peak_that_is_on_any_one_day_of_the_traces(day):
    is_on = AT_NIGHT & np.isin(COLUMNS // DAY, (day, 7))
    Night(usual_kw() + 40 * np.outer(~HAS_BATTERY, is_on)).assert_safe_and_charging()


def test_a_weekly_peak_at_farms_that_have_since_been_cut_off():
    added_kw = 60 * np.outer(~HAS_BATTERY, AT_NIGHT & (COLUMNS // DAY % 7 == 0))
    Night(usual_kw() + added_kw, absent=range(0, FARMS, 5)).assert_safe_and_charging()


def test_the_design_event_on_a_weekly_peak_at_farms_that_have_been_cut_off():
    demand_kw = (usual_kw() + 60 * WEEKLY) * np.where(since(0), 1.28, 1)
    Night(demand_kw, absent=range(0, FARMS, 5)).assert_safe_and_charging()


def test_a_weekly_peak_at_farms_that_were_cut_off_before_the_rest_reached_new_highs():
    demand_kw = usual_kw() + 60 * WEEKLY + 12 * np.outer(HAS_BATTERY, AT_NIGHT & (COLUMNS // DAY == 6))
    Night(demand_kw, absent=range(0, FARMS, 5), ends=HOURLY - [DAY, DAY, 0, 0]).assert_safe_and_charging()


def test_a_weekly_peak_at_farms_that_were_cut_off_just_as_some_others_came_back():
    others, peaking = np.flatnonzero(HAS_BATTERY)[:100], range(0, FARMS, 5)
    away = (), others, [*others[:5], *peaking], peaking
    Night(usual_kw() + 60 * WEEKLY, away=away).assert_safe_and_charging()


def test_a_weekly_peak_at_farms_that_have_since_lost_their_readings():
    Night(usual_kw() + 60 * WEEKLY, lost=range(0, FARMS, 5)).assert_safe_and_charging()


def test_a_rise_that_a_round_has_seen_at_farms_that_have_since_been_cut_off():
    demand_kw = usual_kw() + 30 * np.outer(~HAS_BATTERY, since(60))
    Night(demand_kw, absent=range(0, FARMS, 5)).assert_safe_and_charging()


def test_a_sale_of_bids_leaves_room_for_a_weekly_peak_at_absent_farms():
    night = Night(usual_kw() + 60 * WEEKLY, absent=range(0, FARMS, 5), metered=True)
    assert 0.8 * CAP_KW < night.sold_kw() <= CAP_KW


def test_a_weekly_peak_on_top_of_a_rise():
    added_kw = 40 * AT_NIGHT * (COLUMNS // DAY % 7 == 0) + 30 * since(40)
    Night(usual_kw() + np.outer(~HAS_BATTERY, added_kw)).assert_safe_and_charging()


def test_the_design_event_on_a_night_like_the_weeks_coldest():
    is_cold = np.isin(COLUMNS // DAY, (3, 7)) & AT_NIGHT
    demand_kw = usual_kw(20, spread=0.4) * np.where(is_cold, 1.2, 1) * np.where(since(0), 1.28, 1)
    Night(demand_kw, battery_kw=260.0 * (np.arange(FARMS) % 5 == 1)).assert_safe_and_charging()


@pytest.mark.parametrize("shift", [-3, -2, 1, 2])
def test_a_routine_that_moves_by_part_of_the_design_events_hour(shift):
    """A short load, at the sites with no battery, lands in the second interval."""
    usual_slot = NOW % DAY + 1 - shift
    is_on = np.where(since(0), np.equal(COLUMNS, NOW + 1), usual_slot == COLUMNS % DAY)
    Night(usual_kw() + 25 * np.outer(~HAS_BATTERY, is_on)).assert_safe_and_charging()


@pytest.mark.parametrize("absent", [(), range(0, FARMS, 5)], ids=["checked", "absent"])
def test_a_weekly_peak_that_comes_an_hour_early(absent):
    is_on = np.isin(COLUMNS, range(12, 16)) | since(0)
    demand_kw = usual_kw() + 40 * np.outer(~HAS_BATTERY, is_on)
    Night(demand_kw, absent=absent, ends=HOURLY - [DAY - 16, DAY - 16, 0, 0]).assert_safe_and_charging()


def test_a_late_routine_with_less_than_the_design_events_rise():
    """Farms with batteries would back off in the whole event, but don't if the routine is only late."""
    has_load = np.where(since(0), COLUMNS % DAY // 4 == 2, COLUMNS % DAY // 4 == 1)
    demand_kw = usual_kw(18, spread=0.01) + np.outer(np.where(HAS_BATTERY, 5, 25), has_load)
    Night(demand_kw).assert_safe_and_charging()


@pytest.mark.parametrize("days", [(0, 7), (7,)], ids=["a weekly peak", "a rise that a round has seen"])
def test_a_sale_of_bids_leaves_room_for(days):
    is_on = np.isin(COLUMNS // DAY, days) & (AT_NIGHT if len(days) > 1 else True)
    assert (
        0.8 * CAP_KW
        < Night(usual_kw() + 40 * np.outer(~HAS_BATTERY, is_on), metered=True).sold_kw()
        <= CAP_KW
    )


def test_a_sale_of_bids_leaves_room_for_absent_farms_with_another_routine():
    demand_kw = usual_kw(6) + 36 * np.isin(COLUMNS % DAY, (0, 1))
    demand_kw[~HAS_BATTERY] = usual_kw(42)[~HAS_BATTERY]
    assert 0.8 * CAP_KW < Night(demand_kw, absent=range(0, FARMS, 5), metered=True).sold_kw() <= CAP_KW


@pytest.mark.parametrize("hours_ahead", [0, 12])
def test_a_fallback_leaves_room_for_a_weekly_peak(hours_ahead):
    is_on = np.roll(AT_NIGHT, 4 * hours_ahead) & (COLUMNS // DAY == 3)
    demand_kw, slot = usual_kw() + 60 * np.outer(~HAS_BATTERY, is_on), 8 + 4 * hours_ahead
    charging_kw = Night(demand_kw, firm_cap_kw=CAP_KW).fallback_kw(slot)
    assert 0.1 * CAP_KW < charging_kw <= CAP_KW - demand_kw[:, 3 * DAY + slot].sum()


@pytest.mark.parametrize("shift", [0, 4])
def test_a_fallback_leaves_room_for_the_design_event_on_a_weekly_peak(shift):
    demand_kw = usual_kw() + 60 * np.outer(~HAS_BATTERY, np.roll(AT_NIGHT, 48) & (COLUMNS // DAY == 3))
    charging_kw = Night(demand_kw, firm_cap_kw=CAP_KW).fallback_kw(56 - shift)
    assert 0.1 * CAP_KW < charging_kw <= CAP_KW - 1.28 * demand_kw[:, 3 * DAY + 56].sum()


def test_a_fallback_leaves_room_for_a_rise_that_a_round_has_seen():
    demand_kw = usual_kw() + 80 * np.outer(~HAS_BATTERY, since(4))
    charging_kw = Night(demand_kw, firm_cap_kw=CAP_KW).fallback_kw(60)
    assert 0.1 * CAP_KW < charging_kw <= CAP_KW - demand_kw[:, 7 * DAY + 60].sum()


def test_farms_that_have_lost_their_readings_are_reserved_for_by_their_peaks():
    demand_kw, lost = usual_kw(), range(0, 25, 5)
    demand_kw[lost] = usual_kw(300)[lost]
    Night(demand_kw, lost=lost).assert_safe_and_charging()


@still_open("only an update tells of lost readings")
def test_so_are_those_that_come_back_without_them_too_late_for_an_update():
    demand_kw, lost = usual_kw(), range(0, 25, 5)
    demand_kw[lost] = usual_kw(300)[lost]
    Night(demand_kw, lost=lost, late=lost, ends=HOURLY[-2:]).assert_safe_and_charging()


@still_open("no sum has their highest days any more, and nothing noted what it lost with them")
def test_a_weekly_peak_at_farms_that_came_back_late_with_no_readings():
    lost = range(0, FARMS, 5)
    Night(usual_kw() + 60 * WEEKLY, lost=lost, late=lost).assert_safe_and_charging()


@pytest.mark.parametrize(
    "lie", ["draw", pytest.param("draw and peaks", marks=still_open("nothing else shows that farm's load"))]
)
def test_a_large_farm_that_hides(lie):
    demand_kw = usual_kw()
    demand_kw[0] = usual_kw(700, spread=0.01)[0]
    Night(demand_kw, lie=lie).assert_safe_and_charging()


@still_open("no reading shows it before it comes")
def test_the_design_event_on_a_night_that_turns_colder_than_any_in_the_week():
    Night(
        usual_kw(20) * np.where(since(0), 1.3 * 1.28, 1), battery_kw=260.0 * (np.arange(FARMS) % 5 == 1)
    ).assert_safe_and_charging()


@pytest.mark.parametrize("absent", [(), range(0, FARMS, 5)], ids=["checked", "absent"])
def test_a_weekly_peak_of_half_an_hour_and_over_three_times_a_sites_ordinary_one(absent):
    Night(usual_kw() + 40 * WEEKLY * (COLUMNS % DAY < 10), absent=absent).assert_safe_and_charging()


def test_a_short_weekly_peak_of_over_seven_times_the_reported_one_at_farms_that_have_been_cut_off():
    night = Night(usual_kw(6) + 120 * WEEKLY * (COLUMNS % DAY < 10), absent=range(0, FARMS, 5))
    assert night.draw_kw().max() <= CAP_KW


def test_a_fallback_leaves_room_for_a_weekly_peak_of_half_an_hour():
    demand_kw = usual_kw() + 80 * np.outer(~HAS_BATTERY, np.isin(COLUMNS - 3 * DAY, (56, 57)))
    charging_kw = Night(demand_kw, firm_cap_kw=CAP_KW).fallback_kw(56)
    assert 0.1 * CAP_KW < charging_kw <= CAP_KW - demand_kw[:, 3 * DAY + 56].sum()


@pytest.mark.parametrize(("spike_kw", "is_possible"), [(800, True), (5000, False)])
def test_a_false_spike_on_every_meter_refuses_no_round_and_an_impossible_one_costs_nothing(
    spike_kw, is_possible
):
    night = Night(usual_kw() + spike_kw * np.equal(COLUMNS, NOW + 1 - DAY))
    assert night.published
    assert (unpack(night.limit.allowance)[NOW % DAY + 1] > 0) != is_possible


@pytest.mark.parametrize("hours", [1, 2])
def test_a_weekly_peak_that_comes_early_on_a_feeders_first_day(hours):
    is_on = np.isin(COLUMNS - 4 * hours, range(10, 14)) | since(-2)
    Night(usual_kw() + 40 * np.outer(~HAS_BATTERY, is_on), design_shift_h=hours).assert_safe_and_charging()


def test_farms_whose_updates_were_only_late_are_counted_once():
    demand_kw, late = usual_kw(), range(0, 25, 5)
    demand_kw[late] = usual_kw(300)[late]
    on_time, with_late = (Night(demand_kw, late=each, ends=HOURLY[-2:]) for each in ((), late))
    assert with_late.limit == on_time.limit
