"""No change of owner, cap, award, price or signal releases more than the measured room (SIG-4).

The meters show load that no round has checked: fallback allowances alone would take the feeder to 122%.
"""

import numpy as np
import pytest

from lowmere.core.grid.site import DAY
from tests.live_loop.feeder_model import BOTH, CAP_KW, CARRYING, FIRST, FeederModel

with_one_meter_or_two = pytest.mark.parametrize("meters", [BOTH[:1], BOTH], ids=["one meter of two", "two"])


def night(meters=BOTH, award_kw=720.0, allowance_kw=555.0, other_kw=445.0, **options):
    feeder = FeederModel(220.0, allowance_kw, award_kw, meters, BOTH, noise=0.001, **options)
    feeder.other_kw = other_kw
    return feeder


def fills_the_feeder_without_passing_the_cap(feeder, seconds=90):
    draws = feeder.run(seconds)
    assert draws.max() < 1 and draws[-1] > 0.95


def silence(feeder, seconds):
    meters, feeder.meters = feeder.meters, {}
    draws = feeder.run(seconds)
    feeder.meters = meters
    return draws


@pytest.mark.parametrize("cap_kw", [CAP_KW, 550.0])
def test_a_new_owner_goes_on_from_what_batteries_do_whether_they_charge_or_discharge(cap_kw):
    feeder = FeederModel(noise=0.001)
    feeder.set_cap(cap_kw)
    feeder.run(400)
    draws = feeder.change_owner(inherits=False).run(120)
    assert 0.95 < draws.min() <= draws.max() < 1


@with_one_meter_or_two
@pytest.mark.parametrize("is_new_owner", [False, True])
def test_a_signal_that_comes_back_does_not_release_what_the_last_one_withheld(meters, is_new_owner):
    feeder = night(meters)
    feeder.run(200)
    assert silence(feeder, 50).max() < 1
    fills_the_feeder_without_passing_the_cap(feeder.change_owner() if is_new_owner else feeder)


@pytest.mark.parametrize("is_new_owner", [False, True])
@pytest.mark.parametrize(("climbed_s", "silent_s"), [(200, 0), (10, 0), (20, 20)])
def test_an_award_that_rises_adds_only_the_unused_headroom(is_new_owner, climbed_s, silent_s):
    feeder = night(award_kw=200.0)
    feeder.run(climbed_s)
    (feeder.change_owner() if is_new_owner else feeder).decide(award_kw=720.0)
    assert not silent_s or silence(feeder, silent_s).max() < 1
    fills_the_feeder_without_passing_the_cap(feeder)


@pytest.mark.parametrize("sold_kw", [0.0, 360.0, 1440.0])
def test_a_wrong_figure_for_the_room_sold_releases_nothing_more(sold_kw):
    feeder = night()
    feeder.decide(sold_kw=sold_kw)
    fills_the_feeder_without_passing_the_cap(feeder, 400)


@with_one_meter_or_two
@pytest.mark.parametrize("until_then", [0.0, CARRYING], ids=["idle", "carrying the load"])
@pytest.mark.parametrize("start_s", [200, 899, 900])
def test_batteries_that_all_start_at_once_take_only_the_headroom(meters, until_then, start_s):
    """As when power turns cheap, farms leave their shares, or a cut ends."""
    feeder = night(meters)
    feeder.want[:] = until_then
    feeder.run(start_s)
    feeder.want[:] = 1
    fills_the_feeder_without_passing_the_cap(feeder)


def test_a_cap_that_is_cut_late_in_an_interval_is_held_at_once_and_is_no_breach_of_the_time_before():
    feeder = FeederModel(load_kw=680.0, noise=0.001)
    feeder.run(700)
    feeder.set_cap(600.0)
    draws = feeder.run(195)
    assert 0.9 < draws[20:].min() <= draws[20:].max() < 1 and feeder.status.cap_kw == 600
    feeder.set_cap(CAP_KW)
    fills_the_feeder_without_passing_the_cap(feeder, 35)
    assert feeder.run(25).max() < 1 and not feeder.live.measured(FIRST + 1).alarms


@pytest.mark.parametrize("delay_s", [1, 30])
def test_a_cut_that_was_announced_is_met_from_its_first_second(delay_s):
    feeder = FeederModel(noise=0.001, delay_s=delay_s, response_s=delay_s + 4)
    feeder.set_cap(np.where(np.arange(DAY) == 1, 0.8 * CAP_KW, CAP_KW))
    draws = feeder.run(2000)
    assert draws.max() < 1 and draws[-1] > 0.95


@with_one_meter_or_two
@pytest.mark.parametrize("load_kw", [0.99 * CAP_KW, 0.9 * CAP_KW, 0.5 * CAP_KW])
@pytest.mark.parametrize("starts_s", [-20, -5, 5, 60, 3600], ids="{} s after the last signal".format)
def test_batteries_that_start_as_the_signal_is_lost_keep_to_the_room_that_the_meters_showed(
    meters, load_kw, starts_s
):
    feeder = night(meters, other_kw=load_kw - 220)
    feeder.want[:] = 0
    feeder.run(840)
    for feeder.has_owner, feeder.want[:], seconds in (True, 1, -starts_s), (False, 0, starts_s):
        if seconds > 0:
            feeder.run(seconds)
    feeder.has_owner, feeder.want[:] = False, 1
    feeder.decide()  # No outcome lifts what the signal withheld.
    assert feeder.run(1800).max() < 1


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize("want", [0, 1])
def test_a_full_feeder_pauses_even_with_no_allowance_since_farms_may_climb_to_their_surplus(meters, want):
    feeder = FeederModel(allowance_kw=0.0, meters=meters)
    feeder.want[:] = want
    feeder.run(300)
    assert bool(feeder.decision.pause_s) == want


@with_one_meter_or_two
def test_batteries_climb_to_their_allowances_if_the_last_signal_found_room_for_them(meters):
    feeder = night(meters, other_kw=200.0)
    feeder.want[:] = 0
    feeder.run(840)
    feeder.has_owner, feeder.want[:] = False, 1
    feeder.run(300)
    assert feeder.charged_kw[-1] == pytest.approx(555.0, rel=0.01) and max(feeder.draws_kw) < CAP_KW


@pytest.mark.parametrize("jump_s", [3 * 3600, 86_400])
def test_a_breach_and_the_meters_outlast_a_jump_of_every_clock(jump_s):
    live, now_s = FeederModel().live, FIRST * 900.0
    now_s = measure(live, now_s, 1000, 1.1)
    (breach,) = breaches(live)
    now_s = measure(live, now_s + jump_s, 30, 0.9)
    assert breaches(live) == [breach]
    now_s = measure(live, now_s - jump_s, 1000, 0.9)
    assert breaches(live) == [breach] and live.status(now_s).meters == dict.fromkeys(BOTH)
    assert live.status(now_s).increment_kw > 0


@pytest.mark.parametrize("measured_s", [900, 910])
def test_a_new_owner_with_a_slow_clock_does_not_dilute_an_interval_that_has_ended(measured_s):
    last, live = FeederModel().live, FeederModel().live
    now_s = measure(last, FIRST * 900.0, measured_s, 1.02)
    now_s = measure(live, now_s - 110, 5, 0.5)
    live.inherit(now_s, last.handover(now_s))
    measure(live, now_s, 200, 0.5)
    assert len(breaches(live)) == 1 and live.intervals[FIRST].mean_kw == pytest.approx(1020, abs=3)


def test_a_surge_that_a_fast_clock_took_from_the_last_quarter_hour_proves_no_breach():
    live = FeederModel().live
    now_s = measure(live, FIRST * 900.0, 100, 1.9)
    now_s = measure(live, now_s - 100, 800, 0.98)
    measure(live, now_s, 105, 0.0)
    assert live.intervals[FIRST].verdict != "over"


def surge_after_a_fast_clock():
    live = FeederModel().live
    now_s = measure(live, FIRST * 900.0, 100, 0.4)
    now_s = measure(live, now_s - 100, 800, 0.95)
    measure(live, now_s, 105, 2.0)
    return live


def test_a_quarter_hour_that_a_fast_clock_filled_early_is_not_cleared_of_a_surge_at_its_end():
    assert surge_after_a_fast_clock().intervals[FIRST].bounds.most >= (800 * 950 + 100 * 2000) / 900


def test_a_breach_at_the_end_of_a_quarter_hour_that_a_fast_clock_filled_early_is_announced():
    assert breaches(surge_after_a_fast_clock())


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize("back_s", [20, 100])
def test_a_step_back_of_the_owners_clock_does_not_forget_a_surge(meters, back_s):
    feeder = FeederModel(400.0, 0.0, 900.0, meters)
    feeder.run(120)
    feeder.load_kw, feeder.is_stalled[:] = feeder.load_kw + 100, True
    feeder.run(150)
    feeder.load_kw, feeder.is_stalled[:] = feeder.load_kw - 100, False
    before = feeder.run(150)[-30:].mean()
    feeder.now_s, feeder._sum = feeder.now_s - back_s, None
    feeder.boot(slice(None))  # In the model, farms go by the same clock.
    assert 0.9 * before < feeder.run(300)[-120:].mean() < before + 0.07 < 0.85


def measure(live, now_s, seconds, part_of_cap):
    for _ in range(seconds // 5):
        for meter_id in BOTH:
            live.read(now_s, meter_id, now_s, part_of_cap * CAP_KW + now_s % 10 / 1e3)
        live.decisions(now_s)
        now_s += 5
    return now_s


def breaches(live):
    return [each.text for each in live.measured(FIRST + 4).alarms if each.kind == "cap_breached"]


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize(("link_delay_s", "delay_s"), [(0, 30), (3, 4), (6, 1), (8, 1), (8, 4), (10, 1)])
def test_signals_or_batteries_that_are_slower_than_the_owner_allows_for_release_no_room_twice(
    meters, link_delay_s, delay_s
):
    feeder = FeederModel(400.0, 0.0, 1100.0, meters, delay_s=delay_s, noise=0.001)
    feeder.link_delay_s = link_delay_s
    draws = feeder.run(600) + sum(feeder.status.reserves_kw.values()) / CAP_KW
    assert draws.max() < 1.015 and draws[-300:].mean() > 0.9


@pytest.mark.parametrize("has_new_owner", [False, True])
def test_idle_time_that_a_fast_clock_took_from_the_last_quarter_hour_pays_for_no_surge(has_new_owner):
    live = FeederModel().live
    now_s = measure(live, FIRST * 900.0, 100, 0.2) - 100
    if has_new_owner:
        last, live = live, FeederModel().live
        live.inherit(now_s, last.handover(now_s + 100))
    now_s = measure(live, measure(live, now_s, 50, 1.9), 60, 0.97)
    assert live.status(now_s).cut > 0
