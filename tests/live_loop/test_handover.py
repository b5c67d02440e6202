"""A new owner keeps every restriction that the last one had found, until evidence ends it."""

import numpy as np
import pytest

from lowmere.core.live.checking_meters import Answer
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.settings import outlook_at
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel, sound
from tests.live_loop.test_gain_check import reading_low
from tests.live_loop.test_what_is_said import Overload


def delayed(readings):
    past = []
    return lambda kw: past.append(kw) or past[max(len(past) - 1 - readings, 0)]


def frozen(feeder):
    held_kw = feeder.draws_kw[-1]
    feeder.meters["main"] = lambda kw: held_kw + feeder.rng.normal(0, 0.1)


FAULTS = {
    "half": lambda feeder: reading_low(feeder, 0.5),
    "a quarter low": lambda feeder: reading_low(feeder, 0.75),
    "a seventh low": lambda feeder: reading_low(feeder, 0.85),
    "late": lambda feeder: feeder.meters.update({name: delayed(12) for name in BOTH}),
    "frozen": frozen,
}


def restrictions(feeder):
    meters = feeder.live.handover(feeder.now_s).state.meters
    gain = meters.gain_check.finding
    return gain and gain[:4], meters.lag.hidden_s, feeder.status.meters["main"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("fault", "farms"), [*((each, 20) for each in FAULTS), ("a seventh low", 100)])
def test_no_change_of_owner_loosens_what_was_found_against_the_meters(fault, farms, seed):
    feeder = FeederModel(seed=seed, farms=farms)
    feeder.run(300)
    FAULTS[fault](feeder)
    for turn in range(10):
        feeder.want[:] = turn % 2
        feeder.run(150)
    assert any(restrictions(feeder))
    for _ in range(6):
        before = restrictions(feeder)
        feeder.change_owner().run(10)
        assert restrictions(feeder) == before
        feeder.run(290)
    assert np.reshape(feeder.draws_kw[1800:], (2, 900)).mean(1).max() < 1000


def test_a_new_owner_clears_meters_that_have_been_mended():
    feeder = reading_low(FeederModel(), 0.75)
    feeder.run(600)
    feeder.change_owner().meters = dict.fromkeys(BOTH, sound)
    assert feeder.status.is_doubted
    assert feeder.run(4200)[-60:].min() > 0.95 and not feeder.alarm_text


def test_meters_that_read_low_are_doubted_until_the_last_of_them_is_revoked():
    feeder = reading_low(FeederModel(), 0.75)
    feeder.run(600)
    feeder.live.enrol(["main", "third"])
    assert feeder.status.is_doubted
    feeder.live.enrol(["third", "fourth"])
    assert not feeder.status.is_doubted


def test_a_new_owner_frees_no_guard_soon_after_a_meter_refused_to_vouch():
    case = Overload("branch", BOTH)
    case.loop.read_excess(case.now_s, Answer(0.0, vouches=False), "main")
    case.change_owner()
    assert {case.tick(np.full(12, 50.0), [600, 600]).reserved_kw for _ in range(9)} == {300}


def after_a_gap(surge_kw, meters=BOTH, owners=1):
    """A quarter-hour of a full feeder, in which no owner heard anything for 100 s."""
    feeder = FeederModel(600.0, 0.0, meters=meters)
    feeder.run(300)
    feeder.has_owner, feeder.other_kw = False, surge_kw
    feeder.run(100)
    feeder.has_owner, feeder.other_kw = True, 0.0
    for _ in range(owners):
        feeder.change_owner().run(20)
    feeder.run(500 - 20 * owners)
    return feeder


@pytest.mark.parametrize("owners", [0, 1, 2])
def test_a_surge_that_no_owner_saw_causes_no_breach(owners):
    assert 0.97 < after_a_gap(950.0, owners=owners).worst_mean < 1


def test_a_gap_with_no_surge_holds_no_charging_back():
    assert np.median(after_a_gap(0.0).draws_kw[460:]) > 980


@pytest.mark.parametrize("owners", [0, 1, 2])
def test_a_surge_that_no_sum_saw_causes_no_breach(owners):
    assert after_a_gap(1800.0, meters=(), owners=owners).worst_mean < 1


@pytest.mark.parametrize("gap_s", [19, 49, 109])
def test_a_surge_in_a_short_gap_between_sums_causes_no_breach(gap_s):
    feeder = FeederModel(600.0, 0.0, meters=(), farms=100)
    for feeder.has_owner, load_kw, seconds in (
        (True, 600, 301),
        (False, 2000, gap_s),
        (True, 600, 599 - gap_s),
    ):
        feeder.set_load(load_kw)
        feeder.run(seconds)
    assert feeder.worst_mean < 1


def after_an_outage(meters, peaks_kw, load_kw, back_s, worst_day_kw=None):
    """Farms have declared these peaks, and draw this load until an owner is back. No meter kept a reading."""
    feeder = FeederModel(400.0, 0.0, 900.0, meters=meters, farms=100)
    feeder.usual_rise, feeder.worst_day_kw = peaks_kw / 400, worst_day_kw
    feeder.decide()
    feeder.run(800)
    sound_meters, feeder.meters, feeder.has_owner = feeder.meters, {}, False
    feeder.set_load(load_kw)
    feeder.run(100 + back_s)
    feeder.meters, feeder.has_owner = sound_meters, True
    feeder.set_load(400.0)
    return feeder.change_owner()


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize("back_s", [60, 240, 420])
def test_load_at_the_farms_declared_peaks_in_an_outage_causes_no_breach(meters, back_s):
    feeder = after_an_outage(meters, 1200.0, 1400.0, back_s)
    feeder.run(900 - back_s)
    assert np.mean(feeder.draws_kw[900:]) < CAP_KW


def test_a_gap_of_meters_that_post_and_cannot_be_asked_is_made_up_for():
    feeder = after_an_outage(BOTH, 1200.0, 1400.0, 240)
    feeder.live.ask_for_mean = lambda *_: 0.0
    feeder.run(660)
    assert np.mean(feeder.draws_kw[900:]) < CAP_KW


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize("back_s", [60, 240, 420])
def test_the_farms_worst_day_with_the_design_rise_in_an_outage_causes_no_breach(meters, back_s):
    feeder = after_an_outage(meters, 1900.0, 1.28 * 1100, back_s, worst_day_kw=1100.0)
    feeder.run(900 - back_s)
    assert np.mean(feeder.draws_kw[900:]) < CAP_KW


def test_time_with_both_meters_down_holds_no_charging_back_if_the_worst_day_fits_and_is_not_shown_as_under():
    feeder = after_an_outage(BOTH, 1200.0, 900.0, 240, worst_day_kw=720.0)
    assert 0.95 < feeder.run(600)[-400:].mean() < 1
    (status,) = feeder.status.constraints
    assert (status.verdict, status.unmeasured_s) == ("may_be_over", pytest.approx(240, abs=20))
    feeder.run(60)
    assert np.mean(feeder.draws_kw[900:]) < CAP_KW


@pytest.mark.parametrize("back_s", [60, 240, 420, 600])
def test_after_an_outage_charging_resumes_in_the_room_that_the_declared_peaks_leave(back_s):
    feeder = after_an_outage((), 700.0, 400.0, back_s)
    feeder.run(60)
    (status,) = feeder.status.constraints
    assert status.unmeasured_s == back_s and status.held_back_kw > 0 and feeder.charged_kw[-1] > 100
    feeder.run(840 - back_s + 60)
    assert not feeder.status.constraints[0].held_back_kw and feeder.charged_kw[-1] > 500


def test_a_gap_between_sums_asks_for_no_discharge_and_holds_charging_back_only_in_its_quarter_hour():
    feeder = after_a_gap(0.0, meters=())
    assert min(feeder.charged_kw) >= 0 and np.mean(feeder.charged_kw[460:]) > 50 and not feeder.told
    assert feeder.run(300)[60:].mean() == pytest.approx(np.mean(feeder.draws_kw[60:300]) / 1000, abs=0.01)


def test_one_meters_word_on_a_gap_asks_for_no_discharge():
    feeder = FeederModel(600.0, 0.0)
    feeder.run(300)
    feeder.has_owner, feeder.meters["main"] = False, lambda kw: 9 * kw
    feeder.run(100)
    feeder.has_owner, feeder.meters["main"] = True, sound
    assert feeder.change_owner().run(800)[-200:].mean() > 0.95 and min(feeder.charged_kw) >= 0


def test_no_owner_asks_meters_about_a_time_at_which_draws_were_summed():
    feeder = FeederModel(meters=BOTH, enrolled=BOTH[:1])
    feeder.run(300)
    feeder.enrolled = BOTH
    feeder.change_owner().run(100)
    live = feeder.change_owner().live
    live.read(feeder.now_s, "main", feeder.now_s, 900.0)
    assert [live.ask_for_mean(feeder.now_s, "main") for _ in range(2)] == [100, 0]


@pytest.mark.parametrize(("ticks", "alarms"), [(69, 1), (47, 1), (6, 0)])
def test_a_long_overload_is_a_breach_though_no_owner_saw_the_rest_of_its_quarter_hour(ticks, alarms):
    case = Overload("import", BOTH)
    for _ in range(ticks):
        case.tick(None, (1370, 1372))
    assert case.quarter_hour("import") == ("may_be_over", alarms)


@pytest.mark.parametrize("kind", ["branch", "export"])
def test_a_cap_that_is_removed_keeps_its_breach_and_its_last_quarter_hour(kind):
    case = Overload(kind)
    *_, status = (case.tick(np.full(12, 145.0)) for _ in range(140))
    case.feeder = Overload("import").feeder
    case.loop.follow(CapsInForce(case.feeder, outlook_at(FIRST, 9000.0, (), ())))
    for _ in range(2):
        assert case.quarter_hour(status.name) == ("over", 1)
        assert case.loop.handover(case.now_s).state.intervals[status.name][FIRST + 1].covered_s == 490
        case.change_owner()


def test_a_low_meter_that_reports_first_hides_no_part_of_a_rise():
    loop, start_s = Overload("import", BOTH).loop, FIRST * 900.0
    true_kw = np.where((np.arange(901) - 1) % 30 < 14, 1400.0, 500.0) + np.arange(901) / 1e3
    for second in range(0, 901, 5):
        for meter_id, gain in zip(BOTH, (0.4, 1.0), strict=True):
            loop.read(start_s + second, meter_id, start_s + second, gain * true_kw[second])
    assert loop.intervals[FIRST].bounds.most >= true_kw[:900].mean()
