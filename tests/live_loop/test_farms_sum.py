"""The live loop on a feeder with fewer than two meters, which steers by the farms' live sum and a reserve."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.control.grant import BY_METERS_S
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.reserve import guard_for
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, LastSum, dump_state
from lowmere.core.live.interface import CapsInForce, RoundChecked
from lowmere.core.secagg.live.values import PlainSum, Quantity
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel, decided, longest_over_s
from tests.open_bugs import still_open

GUARD = guard_for(FeederModel(meters=()).feeder) / CAP_KW


def unmetered(seconds=300, meters=(), **options):
    feeder = FeederModel(**{"load_kw": 500.0, "allowance_kw": 100.0, "meters": meters} | options)
    feeder.run(seconds)
    return feeder


def test_the_room_is_filled_up_to_the_guard_and_the_status_says_so():
    feeder = unmetered(900)
    status = feeder.status
    assert np.mean(feeder.draws_kw[60:]) / CAP_KW == pytest.approx(0.99 - GUARD, abs=0.015)
    assert status.source == "farms" and status.draw_kw == pytest.approx(feeder.draws_kw[-1], abs=30)
    assert {name: kw for name, kw in status.reserves_kw.items() if kw} == {"guard_kw": GUARD * CAP_KW}
    assert not status.alarms and not status.notices


@pytest.mark.parametrize(("delay_s", "longest_s"), [(1, 30), (30, 60)])
@pytest.mark.parametrize("into_s", [300, 305, 850])
def test_a_rise_of_all_load_by_45_percent_is_answered_in_time(delay_s, longest_s, into_s):
    feeder = unmetered(into_s, delay_s=delay_s, response_s=delay_s + 4)
    feeder.set_load(1.45 * 500)
    assert longest_over_s(feeder.run(1800 - into_s)) <= longest_s and feeder.worst_mean < 1


def test_load_alone_over_the_cap_is_answered_with_discharge_down_to_the_cap_and_no_further():
    feeder = unmetered(900)
    feeder.set_load(1.2 * CAP_KW)
    draws = feeder.run(900)
    assert longest_over_s(draws, 1.02) <= 40 and 0.95 < draws.mean() < 1


def test_farms_that_export_to_their_neighbours_raise_no_breach():
    """Half draw 110% of the cap, and the rest export 40%."""
    feeder = FeederModel(meters=())
    live, sites = feeder.live, tuple(replace(site, export_kw=50.0) for site in feeder.feeder.sites)
    outlook = RoundInputs(FIRST, FIRST, b"", b"", CAP_KW, pack(feeder.cap_kw))
    live.follow(CapsInForce(replace(feeder.feeder, sites=sites), outlook))
    summing = PlainSum(live.ranges, 0.0, feeder.rng)
    for tick in range(90):
        now_s = feeder.now_s + 10 * tick
        live.read_sum(now_s, summing.tick(tick, now_s, np.repeat([110.0, -40.0], 10)))
    assert AlarmKind.CAP_BREACHED not in {alarm.kind for alarm in live.measured(FIRST + 4).alarms}


def decisions_for(draws_kw, export_kw, last_week_kw=None):
    """A quarter-hour's decisions for farms with these draws and export connections, and its alarms."""
    feeder = FeederModel(meters=())
    sites = tuple(
        replace(site, export_kw=kw) for site, kw in zip(feeder.feeder.sites, export_kw, strict=True)
    )
    live, outlook = feeder.live, RoundInputs(FIRST, FIRST, b"", b"", CAP_KW, pack(feeder.cap_kw))
    live.follow(CapsInForce(replace(feeder.feeder, sites=sites), outlook))
    if last_week_kw:
        peaks_kw = dict(zip(live.site_ids, np.clip(last_week_kw, 0, None).tolist(), strict=True))
        peaks = {site_id: pack(np.full(DAY_PARTS, kw)) for site_id, kw in peaks_kw.items()}
        summed = LastSum(pack(np.full(DAY, sum(last_week_kw))), pack(feeder.cap_kw))
        live.follow(RoundChecked(dump_state(CheckState(peaks, peaks_kw, last_sums={"": summed}))))
    summing, decisions = PlainSum(live.ranges, 0.0, feeder.rng), []
    for tick in range(90):
        now_s, summing.ranges = feeder.now_s + 10 * tick, live.ranges
        live.read_sum(now_s, summing.tick(tick, now_s, np.array(draws_kw)))
        decisions.append(decided(live, now_s))
    return decisions, live.measured(FIRST + 4).alarms


def test_the_room_that_exports_make_is_granted():
    decisions, _ = decisions_for([110.0] * 10 + [-40.0] * 10, [50.0] * 20)
    assert not any(each.cut or each.discharge > 0 for each in decisions)
    assert sum(each.increment for each in decisions) > 1


def test_exports_that_a_large_farms_floor_hides_raise_no_breach_and_ask_for_no_discharge():
    draws_kw = [70.0] * 19 + [-600.0]
    decisions, alarms = decisions_for(draws_kw, [0.0] * 19 + [600.0], last_week_kw=draws_kw)
    assert not alarms and not any(each.discharge > 0 for each in decisions)


@pytest.mark.parametrize("last_week_kw", [[40.0] * 19 + [-600.0], [70.0] * 19 + [-300.0]])
def test_hidden_exports_excuse_no_sum_that_they_did_not_keep_under_the_cap_last_week(last_week_kw):
    decisions, alarms = decisions_for([70.0] * 19 + [0.0], [0.0] * 19 + [600.0], last_week_kw)
    assert alarms and decisions[-1].discharge > 0


def test_a_breach_is_found_though_every_farm_could_export():
    decisions, alarms = decisions_for([55.0] * 20, [50.0] * 20)
    assert [alarm.kind for alarm in alarms] == [AlarmKind.CAP_BREACHED] and decisions[-1].discharge > 0


def test_a_reserve_stops_charging_but_asks_for_no_discharge():
    feeder = unmetered(load_kw=900.0)
    feeder.is_cut_off[:8] = True
    feeder.run(600)
    assert feeder.status.cut == 1 and feeder.status.absent_farms == 8 and min(feeder.charged_kw) >= 0


def test_a_farm_that_hides_its_whole_connection_causes_no_overload():
    feeder = unmetered()
    feeder.hides[0], feeder.load_kw[0] = True, feeder.import_kw[0]
    assert feeder.run(1500)[30:].max() < 1.02 and feeder.worst_mean < 1


@pytest.mark.parametrize("how", ["is_cut_off", "is_off"])
def test_absent_farms_at_their_bounds_with_one_at_its_connection_cause_no_overload(how):
    feeder = unmetered()
    getattr(feeder, how)[:7] = True
    feeder.load_kw[:7] *= 1.28
    feeder.load_kw[0] = feeder.import_kw[0]
    assert longest_over_s(feeder.run(1500)) <= 30 and feeder.worst_mean < 1
    assert feeder.status.reserves_kw["absent_kw"] > feeder.load_kw[1:7].sum()


@still_open("an absent farm's last report is counted while it is reserved for")
def test_while_a_third_of_the_farms_restart_the_others_use_the_room_that_a_long_absence_would_leave():
    feeder = unmetered(600, allowance_kw=0.0)
    feeder.is_off[:7] = True
    feeder.run(600)
    assert np.mean(feeder.charged_kw[690:780]) > 0.9 * np.mean(feeder.charged_kw[-120:])


def test_the_losses_on_absent_farms_load_are_reserved_for_too():
    feeder = FeederModel(500.0, 0.0, meters=(), farms=100)
    feeder.losses, feeder.is_cut_off[:60], feeder.import_kw[:] = 0.08, True, 16.0
    feeder.battery_kw[:60], feeder.award_kw[:] = 0.001, 11.0
    feeder.load_kw[:60] *= 1.28
    feeder.hides[60], feeder.load_kw[[0, 60]] = True, 16.0
    feeder.change_owner().run(1800)
    assert 0.97 < feeder.worst_mean < 1


@pytest.mark.parametrize("how", ["the owner dies", "signals are lost"])
def test_farms_that_all_lose_the_signal_keep_to_the_room_that_the_sum_showed(how):
    """Load has nearly doubled at the farms that don't charge, so the allowances no longer fit."""
    feeder = FeederModel(400.0, meters=())
    feeder.want[10:], feeder.allowance_kw[:10], feeder.allowance_kw[10:] = 0, 20.0, 0.0
    feeder.change_owner().run(600)
    feeder.load_kw[10:] = 75.0
    feeder.run(300)
    feeder.has_owner, feeder.is_deaf[:] = how != "the owner dies", True
    feeder.run(1800)
    assert feeder.worst_mean < 1


def test_an_absent_farm_is_sent_no_signal_though_it_is_connected():
    feeder = unmetered()
    feeder.is_mute[0] = True
    feeder.run(90)
    assert not feeder.recipients[0] and feeder.recipients[1:].all()
    assert feeder.power_kw[0] <= 1.01 * feeder.allowance_kw[0]


@pytest.mark.parametrize("delay_s", [5, 30, 60])
def test_a_missing_farms_grant_is_reserved_for_30_s_plus_its_own_delay_though_it_is_the_only_slow_one(
    delay_s,
):
    feeder = unmetered()
    feeder.live.responses.report(feeder.feeder.sites[0].site_id, delay_s)
    feeder.run(20)
    feeder.is_cut_off[0], reserved = True, []
    for _ in range(130):
        feeder.run(1)
        reserved.append(feeder.status.reserves_kw["live_grants_kw"] > 0)
    ends_s = np.flatnonzero(reserved)[-1] + 1  # from the cut, which is up to a tick after its last signal
    assert 20 + delay_s <= ends_s <= 60 + delay_s


def test_a_new_owner_reserves_for_farms_whose_grants_may_be_live_until_they_have_lapsed():
    feeder = unmetered()
    feeder.is_cut_off[:9] = True
    assert feeder.change_owner().run(15).max() < 1
    assert feeder.status.reserves_kw["live_grants_kw"] == pytest.approx(feeder.battery_kw[:9].sum())
    assert feeder.run(45).max() < 1 and feeder.status.reserves_kw["live_grants_kw"] == 0


@pytest.mark.parametrize("late", [0.05, 0.3])
def test_late_reports_give_no_room_away_twice(late):
    feeder = unmetered(1, award_kw=1100.0, load_kw=200.0)
    feeder.late_reports, peaks = late, []
    for turn in range(40):
        feeder.want[:] = turn % 2
        peaks.append(feeder.run(60).max())
    assert 0.8 < max(peaks) < 1 - GUARD + 0.03


def test_with_no_sum_farms_fall_back_and_the_operator_is_told():
    feeder = unmetered()
    feeder.is_mute[:13] = True
    feeder.run(31)
    assert feeder.run(120).max() < 0.605 and feeder.status.draw_kw is None and feeder.status.cut is None
    assert [each.kind for each in feeder.status.notices] == [AlarmKind.NO_LIVE_SUM]


def test_load_beyond_a_listed_connection_is_reserved_for():
    feeder = unmetered()
    feeder.load_kw[:3] = 1.4 * feeder.import_kw[:3]
    feeder.run(1500)
    assert feeder.status.reserves_kw["beyond_listings_kw"] >= 0.4 * feeder.import_kw[:3].sum()
    assert feeder.worst_mean < 1 and feeder.status.discharge_kw == 0


@pytest.mark.parametrize("is_true", [True, False])
def test_a_farm_that_tells_of_four_times_its_connection_causes_no_breach_and_is_named(is_true):
    feeder = unmetered(load_kw=400.0)
    (feeder.load_kw if is_true else feeder.added_kw)[0] = 4 * feeder.import_kw[0]
    feeder.run(1510)
    assert (
        feeder.worst_mean < 1
        and "farm-000" in feeder.alarm_text
        and feeder.told == {AlarmKind.BEYOND_CONNECTION}
    )
    assert feeder.live.intervals[FIRST + 1].bounds.most >= np.mean(feeder.draws_kw[900:1800])


def test_a_farm_at_thirty_times_its_listed_connection_causes_no_breach():
    feeder = unmetered(load_kw=400.0)
    feeder.import_kw[0], feeder.load_kw[0] = 10.0, 300.0
    feeder.change_owner().run(1510)
    assert feeder.worst_mean < 1 and feeder.told == {AlarmKind.BEYOND_CONNECTION}
    assert feeder.live.intervals[FIRST + 1].bounds.most >= np.mean(feeder.draws_kw[900:1800])


@pytest.mark.parametrize("listed_kw", [0.0, 1.0])
def test_a_small_site_far_beyond_its_listing_stops_no_charging_once_it_has_declared_its_peak(listed_kw):
    feeder = unmetered(load_kw=400.0)
    feeder.import_kw[0], feeder.load_kw[0], feeder._usual_kw[0] = listed_kw, 15.0, 15.0
    feeder.change_owner()
    assert feeder.run(1500)[600:].mean() > 0.9 - GUARD and feeder.charged_kw[-1] > 150
    assert feeder.worst_mean < 1


def test_beside_a_farm_at_nearly_twice_its_connection_the_others_charge_until_it_draws_far_more():
    feeder = unmetered(load_kw=400.0)
    feeder.load_kw[0] = 1.9 * feeder.import_kw[0]
    assert feeder.run(900)[120:].mean() > 0.96 - GUARD and feeder.charged_kw[-1] > 150
    feeder.load_kw[0] = 4.5 * feeder.import_kw[0]
    assert longest_over_s(feeder.run(600)) <= 30 and feeder.worst_mean < 1
    assert feeder.told == {AlarmKind.BEYOND_CONNECTION}


def test_farms_that_charge_up_to_their_connections_tell_of_no_load_beyond_them():
    feeder = FeederModel(500.0, 100.0, meters=())
    feeder.import_kw[:] = 40.0
    assert feeder.change_owner().run(900)[120:].min() > 0.75 and not feeder.told


@pytest.mark.parametrize("gain", [0.0, 0.5, 0.85, -1.0])
def test_a_lone_meter_that_reads_low_raises_no_grant(gain):
    feeder = unmetered(1, BOTH[:1])
    feeder.meters["main"] = lambda kw: gain * kw
    assert feeder.run(900)[60:].mean() == pytest.approx(0.99 - GUARD, abs=0.015)
    assert feeder.told == {AlarmKind.SECOND_METER_MISSING}


def test_a_lone_meter_lowers_grants_for_load_that_is_in_no_sum_but_asks_for_no_discharge():
    feeder = unmetered(meters=BOTH[:1])
    feeder.other_kw = 300.0
    assert feeder.run(1500)[-300:].mean() > 0.95 and feeder.worst_mean < 1
    feeder.meters["main"] = lambda kw: 9 * kw
    feeder.run(300)
    assert feeder.charged_kw[-1] == 0 and min(feeder.charged_kw) >= 0


def test_a_lone_meter_that_is_silent_is_an_alarm():
    feeder = unmetered(meters=BOTH[:1])
    feeder.meters.clear()
    feeder.run(150)
    assert AlarmKind.METER_FAULT in feeder.told and feeder.releases_awards


def test_an_owner_never_holds_both_a_meters_reading_and_a_sum_of_draws():
    now_s, rng = FIRST * 900.0, np.random.default_rng(0)
    lone = FeederModel(meters=BOTH[:1]).live
    lone.read(now_s, "main", now_s, 777.0)
    assert (
        lone.ranges.quantity == Quantity.DRAW
        and lone.status(now_s).draw_kw is None
        and not lone.decisions(now_s)
    )
    metered = FeederModel().live
    metered.read_sum(now_s, PlainSum(lone.ranges, 0.0, rng).tick(0, now_s, np.full(20, 30.0)))
    assert metered.ranges.quantity == Quantity.BATTERY and metered.status(now_s).draw_kw is None


def test_a_second_meter_that_joins_or_is_revoked_changes_what_steers_without_an_overload():
    feeder = unmetered(meters=BOTH[:1])
    feeder.meters["second"] = feeder.meters["main"]
    feeder.live.enrol(BOTH)
    assert 0.97 < feeder.run(120).max() < 1.005 and feeder.status.source == "meters"
    feeder.live.enrol(BOTH[:1])
    assert feeder.run(120)[-30:].max() < 1 - GUARD + 0.02 and feeder.status.source == "farms"


def after_five_false_reports(added_kw, overruled=()):
    """The feeder, late in the quarter-hour in which a farm with a connection of 15 kW added this."""
    feeder = FeederModel(500.0, 100.0, meters=())
    feeder.import_kw[0], feeder.load_kw[0], feeder.battery_kw[0] = 15.0, 10.0, 5.0
    feeder._usual_kw[0], feeder.overruled = 10.0, overruled
    feeder.change_owner().run(60)
    feeder.added_kw[0] = added_kw
    feeder.run(50)
    feeder.added_kw[0] = 0.0
    assert feeder.run(690).max() < 1.02
    return feeder


def test_false_reports_of_load_past_any_fuse_name_their_farm_and_take_room_for_only_a_quarter_hour():
    """A stated limit: nothing tells such a lie from true load, which the quarter-hour must make up for."""
    honest, lied_to = after_five_false_reports(0.0), after_five_false_reports(1e6)
    assert "farm-000" in lied_to.alarm_text
    assert np.mean(honest.charged_kw[-600:]) - np.mean(lied_to.charged_kw[-600:]) > 15
    for feeder in honest, lied_to:
        feeder.run(1000)
    assert np.mean(honest.charged_kw[-600:]) - np.mean(lied_to.charged_kw[-600:]) <= 15


def test_false_reports_of_an_overruled_farm_take_no_more_room_than_its_connection():
    honest, lied_to = (after_five_false_reports(kw, overruled=("farm-000",)) for kw in (0.0, 1e6))
    assert np.mean(honest.charged_kw[-600:]) - np.mean(lied_to.charged_kw[-600:]) <= 15


def test_a_farm_that_tells_once_of_load_past_any_fuse_is_named_while_that_takes_room():
    feeder = unmetered(60)
    feeder.added_kw[0] = 1e6
    feeder.run(10)
    feeder.added_kw[0] = 0.0
    feeder.run(820)
    assert "farm-000" in feeder.alarm_text


@pytest.mark.parametrize(("enrolled", "is_young"), [((), False), (BOTH[:1], False), (BOTH, True)])
def test_only_two_meters_give_a_signal_that_releases_room_beyond_the_awards(enrolled, is_young):
    feeder = unmetered(meters=enrolled)
    assert {feeder.run(1).any() and feeder.decision.reading_age_s < BY_METERS_S for _ in range(30)} == {
        is_young
    }
