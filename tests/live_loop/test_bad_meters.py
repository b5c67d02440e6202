"""The live loop on a metered feeder, one of whose meters fails at every kind of moment."""

from collections import deque
from functools import partial

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import unpack
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel, decided, sound
from tests.open_bugs import still_open

ALLOWANCE_KW = 200.0 * 1.01  # the model's, and the noise of farms' meters
MOMENTS = [0, 5, 20, 60, 400, 850, 880, 895]
FAILURES = {
    "silent": lambda kw: None,
    "stuck": lambda kw: 900.0,
    "half": lambda kw: kw / 2,
    "a phase lost": lambda kw: kw * 2 / 3,
    "reversed": lambda kw: -kw,
    "a thousandth": lambda kw: kw / 1000,
    "15% low": lambda kw: 0.85 * kw,
    "a third": lambda kw: kw / 3,
    "frozen": lambda kw: 970.0 + kw % 1,
    "nine times": lambda kw: 9 * kw,
}


def after(seconds, has_second=True, **options):
    """A feeder whose meters read 1% low, with 1% of noise, and 5 s late."""
    feeder = FeederModel(**{"noise": 0.01, "meters": BOTH[: 1 + has_second], "enrolled": BOTH} | options)
    feeder.meter_gain, feeder.meter_late_s = 0.99, 5
    feeder.run(seconds)
    return feeder


def blames_main(feeder):
    return "feeder meter main" in feeder.alarm_text


def test_sound_meters_keep_the_feeder_just_under_its_cap():
    feeder = after(2700)
    assert np.mean(feeder.draws_kw[900:]) > 0.975 * CAP_KW and feeder.worst_mean < 1
    assert not feeder.told


def test_one_meter_of_two_releases_no_award_and_the_operator_is_told():
    feeder = after(900, has_second=False)
    assert 0.95 * ALLOWANCE_KW < max(feeder.charged_kw) < ALLOWANCE_KW and not feeder.status.releases_awards
    assert feeder.told == {AlarmKind.SECOND_METER_MISSING}


def test_one_meter_of_two_still_holds_farms_under_their_allowances():
    feeder = after(1800, has_second=False, load_kw=900.0)
    assert feeder.worst_mean < 1 and 50 < np.mean(feeder.charged_kw[900:]) < 100


def test_the_return_of_the_second_meter_releases_only_the_headroom():
    feeder = after(300, has_second=False, noise=0.001)
    feeder.meters["second"] = sound
    assert feeder.run(600).max() < 1.02 and feeder.releases_awards


def test_a_short_silence_of_both_meters_costs_only_its_own_length():
    feeder = after(1)
    feeder.want[:] = 0
    feeder.run(300)
    meters, feeder.meters = feeder.meters, {}
    feeder.run(15)
    feeder.meters = meters
    feeder.run(60)
    feeder.want[:] = 1
    assert feeder.run(180)[-120:].mean() > 0.95 and not feeder.told


@pytest.mark.parametrize("has_second", [True, False])
@pytest.mark.parametrize("want", [1.0, 0.3, 0.0])
def test_a_sudden_load_is_answered_within_30_s_whether_or_not_batteries_were_charging(want, has_second):
    feeder = after(1, has_second, noise=0.001)
    feeder.want[:] = want
    feeder.run(1200)
    feeder.set_load(1.15 * CAP_KW)
    assert feeder.run(35)[-1] < 1 and feeder.run(300).mean() < 1


@pytest.mark.parametrize("how", FAILURES)
@pytest.mark.parametrize("into_s", MOMENTS)
def test_a_failing_meter_causes_no_breach_while_the_other_is_sound(how, into_s):
    feeder = after(900 + into_s)
    feeder.meters["main"] = FAILURES[how]
    feeder.run(2700 - into_s)
    assert feeder.worst_mean < 1 and min(feeder.charged_kw) >= 0 and "second" not in feeder.alarm_text
    assert blames_main(feeder) or how == "frozen"  # which shows only once the draw changes


@pytest.mark.parametrize("how", FAILURES)
@pytest.mark.parametrize("into_s", MOMENTS)
@pytest.mark.parametrize("had_second", [True, False])
def test_a_meter_that_fails_with_no_other_reporting_releases_no_award(how, into_s, had_second):
    feeder = after(900 + into_s, had_second)
    assert (feeder.charged_kw[-1] > ALLOWANCE_KW) == had_second
    feeder.meters = {"main": FAILURES[how]}
    feeder.run(45)
    since = len(feeder.charged_kw)
    feeder.run(2700 - 45 - into_s)
    assert feeder.worst_mean < 1 and max(feeder.charged_kw[since:]) <= ALLOWANCE_KW
    assert not (feeder.has_signal and how in ("silent", "stuck"))


@pytest.mark.parametrize("how", [each for each in FAILURES if each != "frozen"])
def test_a_failing_meter_raises_an_alarm_and_is_used_again_once_it_is_sound(how):
    feeder = after(1200)
    feeder.meters["main"] = FAILURES[how]
    feeder.run(120)
    assert blames_main(feeder)
    feeder.meters["main"] = sound
    feeder.run(120)
    assert feeder.releases_awards and not feeder.alarm_text


@pytest.mark.parametrize("steps_kw", [[80], [-80], [45, -90, 90, -45]])
def test_a_frozen_meter_is_found_once_the_load_changes(steps_kw, seed=0):
    feeder = after(1200, seed=seed)
    feeder.meters["main"] = FAILURES["frozen"]
    for step_kw in steps_kw:
        feeder.run(30)
        feeder.other_kw += step_kw
    feeder.run(120)
    assert "main does not follow" in feeder.alarm_text and not feeder.releases_awards


@pytest.mark.slow
def test_a_frozen_meter_that_noise_hides_through_a_small_step_causes_no_breach_and_a_large_step_shows_it():
    """Limit L3: while the two agree within their error, the sound one steers."""
    for seed in range(40):
        feeder = after(1200, seed=seed)
        feeder.meters["main"] = FAILURES["frozen"]
        for step_kw in 0, 80, 250:
            feeder.other_kw += step_kw
            feeder.run(120)
        assert "main does not follow" in feeder.alarm_text and not feeder.releases_awards
        feeder.run(240)
        assert feeder.worst_mean < 1


@still_open("the loop takes a small step back before a comparison can show it")
def test_a_frozen_meter_is_found_at_a_step_of_a_twentieth_of_the_cap():
    for seed in range(10):
        feeder = after(1200, seed=seed)
        feeder.meters["main"] = FAILURES["frozen"]
        for step_kw in 0, 50:
            feeder.other_kw += step_kw
            feeder.run(120)
        assert "main does not follow" in feeder.alarm_text


@pytest.mark.parametrize(
    ("load_kw", "every_s", "gains"), [(960, 10, (0.5, 0.8)), (1100, 5, (0, 1)), (1100, 25, (0, 1))]
)
def test_a_meter_that_jumps_about_causes_no_breach_by_making_a_steady_one_seem_frozen(
    load_kw, every_s, gains
):
    feeder = after(900, load_kw=load_kw, noise=0.0001)
    feeder.meters["main"] = lambda kw: kw * gains[int(feeder.now_s // every_s) % 2]
    feeder.run(1800)
    assert feeder.worst_mean < 1


@pytest.mark.parametrize("frozen_kw", [700, 960])
def test_a_meter_that_is_frozen_low_releases_nothing_when_the_sound_one_falls_silent(frozen_kw):
    feeder = after(900, load_kw=900)
    feeder.meters["main"] = lambda _: frozen_kw + 0.01 * feeder.rng.random()
    for load_kw in 900, 1100, 900:
        feeder.set_load(load_kw)
        feeder.run(300)
    assert feeder.status.meters["main"] == "frozen"
    del feeder.meters["second"]
    assert feeder.run(900).max() < 1.02 and feeder.status.meters["main"] == "frozen" and not feeder.has_signal


@pytest.mark.parametrize("has_second", [True, False])
@pytest.mark.parametrize("how", ["half", "reversed", "15% low", "a third"])
def test_a_meter_that_failed_while_the_draw_was_too_small_to_show_it_causes_no_breach(how, has_second):
    feeder = after(1, has_second)
    feeder.want[:], feeder.other_kw = 0, -630.0
    feeder.run(299)
    feeder.meters["main"] = FAILURES[how]
    feeder.run(600)
    feeder.want[:], feeder.other_kw = 1, 0.0
    feeder.run(1800)
    assert feeder.worst_mean < 1 and (blames_main(feeder) if has_second else not feeder.releases_awards)


@pytest.mark.parametrize("how", ["15% low", "a phase lost", "a third", "reversed"])
def test_a_meter_that_fails_during_its_own_silence_is_found(how):
    feeder = after(1000)
    for failure, seconds in ("silent", 20), (how, 120):
        feeder.meters["main"] = FAILURES[failure]
        feeder.run(seconds)
    assert blames_main(feeder) and feeder.run(1560).any() and feeder.worst_mean < 1


def test_a_meter_that_reads_nine_times_too_high_is_not_believed_again_at_a_low_draw():
    feeder = after(900)
    feeder.meters["main"] = FAILURES["nine times"]
    feeder.run(900)
    feeder.want[:], feeder.other_kw = 0, -500.0
    feeder.run(1810)
    assert min(feeder.charged_kw) >= 0 and unpack(feeder.live.measured(FIRST + 4).draw_kw).max() < CAP_KW


@pytest.mark.parametrize("period_s", [1, 5])
@pytest.mark.parametrize("noises", [(0.01, 0.01), (0.01, 0.0005)])
@pytest.mark.parametrize(("mean_kw", "spike_kw"), [(950, 0), (500, 400), (-600, 0), (-200, 400), (3, 0)])
def test_sound_meters_raise_no_alarm_on_steady_spiky_or_exporting_feeders(
    mean_kw, spike_kw, noises, period_s
):
    """They are 2% apart, and one is 3 s behind the other without saying so."""
    live, rng, seconds = FeederModel().live, np.random.default_rng(1), 2 * 3600
    draw_kw = mean_kw + spike_kw * (np.cumsum(rng.random(seconds) < 1 / 20) % 2)
    for second in range(3, seconds, period_s):
        for name, gain, noise, lag in zip(BOTH, (0.99, 1.01), noises, (0, 3), strict=True):
            live.read(second, name, second, draw_kw[second - lag] * rng.normal(gain, noise))
        assert decided(live, second).releases_awards and not live.status(second).alarms


def test_a_new_owner_waits_a_moment_for_the_second_meter():
    live, now_s = FeederModel().live, FIRST * 900.0
    live.read(now_s, "main", now_s, 980.0)
    assert not live.is_due(now_s)
    live.read(now_s + 0.5, "second", now_s + 0.5, 980.0)
    assert live.is_due(now_s + 0.5) and decided(live, now_s + 0.5).releases_awards


def test_late_meters_give_no_signal():
    feeder = after(1200)
    feeder.meter_late_s = 60
    feeder.run(40)
    assert not feeder.has_signal and feeder.run(560).max() < 1 and not feeder.has_signal
    assert "late" in feeder.alarm_text


@pytest.mark.parametrize("is_taken_over", [False, True])
@pytest.mark.parametrize("gain", [0.5, 2 / 3, 0.9])
def test_the_lower_of_two_meters_releases_no_award_once_the_other_is_gone(gain, is_taken_over):
    feeder = after(1200)
    feeder.meters["second"] = lambda kw: gain * kw
    feeder.run(1500)
    assert "second reads less than another" in feeder.alarm_text and feeder.releases_awards
    del (feeder.change_owner() if is_taken_over else feeder).meters["main"]
    feeder.run(1800)
    assert not feeder.releases_awards and feeder.worst_mean < 1 and blames_main(feeder)


def test_sound_meters_are_steered_by_again_once_a_false_high_one_is_revoked():
    feeder = FeederModel(meters=(*BOTH, "false"))
    feeder.meters["false"] = lambda kw: 1.5 * kw
    assert feeder.run(900)[-60:].max() < 0.7
    feeder.live.enrol(BOTH)
    assert feeder.run(90)[-10:].min() > 0.95 and not feeder.alarm_text


@pytest.mark.parametrize("has_second", [True, False])
@pytest.mark.parametrize("how", ["half", "a phase lost"])
def test_a_new_owner_does_not_go_by_a_meter_that_fell(how, has_second):
    feeder = after(1200)
    feeder.meters = {"main": FAILURES[how]} | ({"second": sound} if has_second else {})
    feeder.run(300)
    feeder.change_owner().run(1200)
    assert feeder.worst_mean < 1 and feeder.releases_awards == has_second
    assert ("main" if has_second else "second") in feeder.alarm_text


@pytest.mark.parametrize("has_second", [True, False])
@pytest.mark.parametrize("part", [1 / 3, 1 / 2, 2 / 3])
@pytest.mark.parametrize("over_s", [2, 3, 5])
def test_a_fall_that_is_spread_over_several_readings_a_second_apart_causes_no_breach(
    part, over_s, has_second
):
    feeder = FeederModel()
    feeder.meter_period_s = 1
    feeder.run(1200)
    times_s = [feeder.now_s, feeder.now_s + over_s]
    feeder.meters = {"main": lambda kw: kw * np.interp(feeder.now_s, times_s, [1, part])}
    feeder.meters |= {"second": sound} if has_second else {}
    feeder.run(1500)
    assert feeder.releases_awards == has_second and feeder.worst_mean < 1


@pytest.mark.parametrize("wild_kw", [2.1e6, -2.1e6, 1.7e308])
def test_one_impossible_reading_changes_neither_the_signal_nor_the_hours_means(wild_kw):
    feeder = after(1000)
    feeder.meters["main"] = lambda kw: wild_kw
    feeder.run(5)
    feeder.meters["main"] = sound
    assert feeder.run(600).min() > 0.9
    feeder.run(2005)
    assert unpack(feeder.live.measured(FIRST + 4).draw_kw) == pytest.approx(0.98 * CAP_KW, rel=0.02)


def test_a_meter_that_gives_watts_for_kw_is_named_and_not_used():
    feeder = after(900)
    feeder.meters["main"] = lambda kw: 1000 * kw
    feeder.run(90)
    assert feeder.has_signal and not feeder.releases_awards
    assert "main reads over 10 times the cap" in feeder.alarm_text


def test_a_second_meter_that_comes_and_goes_costs_little_more_than_a_dead_one():
    def charging_kw(every_s):
        feeder = FeederModel(load_kw=330.0, allowance_kw=500.0, award_kw=650.0)
        feeder.meters["second"] = lambda kw: None if feeder.now_s % every_s else kw
        assert feeder.run(900).max() <= 1
        return np.mean(feeder.charged_kw[100:])

    assert charging_kw(every_s=20) > 0.8 * charging_kw(every_s=1e12)


@pytest.mark.parametrize(
    ("other_kw", "verdict"), [(250.0, "may have been breached"), (4000.0, "was breached")]
)
def test_a_breach_that_only_the_higher_of_two_meters_shows_is_told_as_doubtful(other_kw, verdict):
    feeder = FeederModel()
    feeder.meters["main"], feeder.other_kw, feeder.is_stalled[:] = lambda kw: 1.5 * kw, other_kw, True
    feeder.run(910)
    assert f"the cap of 1000 kW {verdict}: from 00:00" in feeder.live.measured(FIRST + 1).alarms[0].text


def dated_as_new(late_s):
    readings_kw = deque(maxlen=late_s // 5 + 1)
    return lambda kw: readings_kw.append(kw) or readings_kw[0]


def behind_late_gateways(names, response_s=5.0):
    feeder = after(900, response_s=response_s)
    feeder.meters |= {name: dated_as_new(60) for name in names}
    feeder.run(300)
    feeder.other_kw += 200
    return feeder, feeder.run(1500)[-900:]


@pytest.mark.parametrize(
    ("names", "response_s"),
    [(BOTH[:1], 5), (BOTH, 60), (BOTH, 5)],
    ids=["one", "both, and the operator allows for it", "both"],
)
def test_gateways_that_hide_their_delay_do_not_make_the_feeder_swing(names, response_s):
    assert behind_late_gateways(names, response_s)[1].max() < 1.05


def test_two_gateways_that_hide_their_delay_cause_no_breach():
    assert behind_late_gateways(BOTH)[0].worst_mean < 1


def test_a_hidden_delay_is_told_and_costs_no_room_and_is_forgotten_once_mended():
    feeder, draws = behind_late_gateways(BOTH)
    assert "are 60 s older than they say" in feeder.alarm_text and draws.mean() > 0.97
    feeder.meters = dict.fromkeys(BOTH, sound)
    feeder.run(2 * 3600)
    assert not feeder.alarm_text


@pytest.mark.slow
def test_a_hidden_delay_costs_no_room_whatever_the_noise(monkeypatch):
    model = FeederModel
    for seed in range(60):
        monkeypatch.setitem(globals(), "FeederModel", partial(model, seed=seed))
        feeder, draws = behind_late_gateways(BOTH)
        assert draws.mean() > 0.97 and AlarmKind.METER_READS_LOW not in feeder.told


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("late_s", [5, 10, 15, 25, 45, 90])
def test_no_hidden_delay_keeps_the_feeder_swinging_or_passes_for_a_low_gain(late_s, seed):
    feeder = after(900, seed=seed)
    feeder.meters |= {name: dated_as_new(late_s) for name in BOTH}
    feeder.run(300)
    feeder.other_kw += 100
    assert feeder.run(4200)[600:].mean() > 0.96 and feeder.worst_mean < 1
    assert AlarmKind.METER_READS_LOW not in feeder.told


def test_a_round_that_follows_a_reading_but_no_signal_does_not_call_a_low_meter_silent():
    feeder = FeederModel()
    feeder.meters["main"] = FAILURES["half"]
    feeder.run(127)
    (alarm,) = feeder.live.measured(FIRST).alarms
    assert "main reads less" in alarm.text
