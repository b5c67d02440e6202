"""The loop with meters that only check the live sum, and that answer as their programs do."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.meters import RELEARN_S
from lowmere.core.protocol.meter_answers import MeterAnswers
from lowmere.core.protocol.meter_messages import Compare, answer_to
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel, longest_over_s
from tests.live_loop.test_what_is_said import Overload
from tests.open_bugs import still_open


@pytest.fixture(autouse=True)
def _as_on_a_feeder_with_branches(monkeypatch):
    monkeypatch.setattr(FeederLoop, "is_metered", False)


class Checked(FeederModel):
    """Each meter answers by its readings of 10 s, times its gain."""

    def __init__(self, load_kw=250.0, meters=BOTH, **options):
        self.gains, self._answers = dict.fromkeys(meters, 1.0), {each: MeterAnswers() for each in meters}
        super().__init__(load_kw, 0.0, 900.0, meters=(), enrolled=meters, **options)
        self.sum_noise = 0.015

    def _poll(self, tick):
        super()._poll(tick)
        live, now_s = self.live, self.now_s
        asked = list(live.questions(now_s, live.state.sums[""].reading))
        for question, total_kw in asked or [(each, None) for each in live.questions_with_no_sum(now_s)]:
            for meter_id, gain in self.gains.items():
                readings_kw = [gain * kw for kw in self.draws_kw[-10:]]
                told = self._answers[meter_id].answer(now_s, compare := Compare(*question), readings_kw)
                live.read_excess(now_s, compare.meaning_of(told, total_kw), meter_id)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("delay_s", [1, 30])
@pytest.mark.parametrize("unlisted_kw", [150.0, 400.0])
def test_steady_load_that_only_meters_see_is_never_granted_to_batteries(unlisted_kw, delay_s, seed):
    feeder = Checked(delay_s=delay_s, response_s=delay_s + 4, seed=seed)
    feeder.other_kw = unlisted_kw
    for turn in range(12):
        feeder.want[:] = turn % 4 > 0
        (feeder.change_owner() if turn in (5, 10) else feeder).run(150)
    assert max(feeder.draws_kw) < 1.06 * CAP_KW and feeder.worst_mean < 1
    assert np.mean(feeder.draws_kw[-150:]) > 0.9 * CAP_KW and min(feeder.charged_kw) >= 0


@pytest.mark.parametrize("period_s", [3, 4, 8])
def test_load_that_only_meters_see_is_not_hidden_by_its_short_pauses(period_s):
    feeder = Checked()
    for second in range(900):
        feeder.other_kw = 400.0 * (second % period_s > 0)
        feeder.run(1)
    assert 0.85 < feeder.worst_mean < 1


def test_load_that_only_meters_see_is_not_hidden_by_pauses_in_step_with_the_ticks():
    feeder = Checked()
    for second in range(900):
        feeder.other_kw = 600.0 * (second % 10 < 6)
        feeder.run(1)
    assert feeder.worst_mean < 1


@pytest.mark.parametrize("shift_s", [0, 3, 7])
@pytest.mark.parametrize(
    ("on_s", "period_s"), [(1, 10), (4, 10), (5, 11), (4, 20), (4, 30), (9, 30), (4, 60)]
)
def test_no_rhythm_hides_load_from_the_meters(on_s, period_s, shift_s):
    feeder = Checked()
    for second in range(1800):
        feeder.other_kw = 600.0 * ((second + shift_s) % period_s < on_s)
        feeder.run(1)
    assert 0.5 < feeder.worst_mean < 1


def test_a_cycling_load_whose_mean_is_over_the_cap_raises_the_alarm():
    feeder = Checked(750.0)
    feeder.is_stalled[:] = True
    for second in range(180):
        feeder.other_kw = 900.0 * (0 < second % 10 < 5)
        feeder.run(1)
    assert overload_alarm(feeder.status.constraints[0]) and "some load is not summed" in feeder.alarm_text


def test_export_that_pauses_in_step_with_the_ticks_is_told_too():
    answers, compare = MeterAnswers(), Compare(200.0, CAP_KW, caps_kw=(CAP_KW, 200.0), least_kw=-100.0)
    *_, told = (answers.answer(10.0 * tick, compare, [-600.0] * 5 + [0.0] * 5) for tick in range(7))
    assert (told.steps, told.steps_under, told.over_cap) == (0, 10, -1)


@pytest.mark.parametrize("delay_s", [1, 4, 8, 30])
def test_batteries_that_start_and_stop_make_no_sound_meter_object(delay_s):
    feeder = Checked(delay_s=delay_s, response_s=delay_s + 4)
    for turn in range(30):
        feeder.want[:] = turn % 2
        feeder.run(93)
    assert feeder.live.state.sums[""].checking.objected_s is None
    assert set(feeder.told) <= {AlarmKind.SECOND_METER_MISSING}


def test_an_excess_ends_once_the_meters_have_denied_it_for_two_minutes_and_not_by_their_silence():
    feeder = Checked()
    feeder.other_kw = 400.0
    feeder.run(300)
    feeder.gains = {}
    assert feeder.run(600).mean() < 1
    feeder.gains, feeder.other_kw = dict.fromkeys(BOTH, 1.0), 0.0
    feeder.run(200)
    assert feeder.charged_kw[-1] > 550 and AlarmKind.METERS_DIFFER not in {
        i.kind for i in feeder.status.alarms
    }


def under_absent_farms_load(absent_kw, seed):
    feeder = Checked(500.0, seed=seed)
    feeder.want[:] = 0
    feeder.run(860)
    feeder.is_off[:8] = True
    feeder.run(40)
    feeder.load_kw[:8], feeder.load_kw[8:] = absent_kw, (1250 - 8 * absent_kw) / 12
    return feeder


@pytest.mark.parametrize("absent_kw", [60.0, 110.0])
@pytest.mark.parametrize("seed", range(3))
def test_batteries_discharge_for_absent_farms_load_that_two_meters_see(absent_kw, seed):
    feeder = under_absent_farms_load(absent_kw, seed)
    assert longest_over_s(feeder.run(2700), 1.03) <= 60 and feeder.worst_mean < 1


@pytest.mark.slow
def test_load_that_is_over_the_cap_by_itself_and_that_only_meters_see_is_nearly_all_made_up_for():
    """Limit L1. The meters say only that they are over the cap, so the load of 125% is known only roughly."""
    for seed in range(40):
        feeder = under_absent_farms_load(60.0, seed)
        assert longest_over_s(feeder.run(2700), 1.03) <= 60 and feeder.worst_mean < 1.005
        assert max(feeder.charged_kw) <= 0


@pytest.mark.slow
def test_an_overload_that_only_meters_see_and_that_batteries_can_cover_ends_under_the_cap():
    for seed in range(40):
        feeder = under_absent_farms_load(60.0, seed)
        feeder.run(2700)
        assert feeder.worst_mean < 1


@pytest.mark.parametrize("load_kw", [1140.0, 1450.0])
def test_a_huge_reserve_is_discharged_for_only_as_far_as_the_overload_lasts(load_kw):
    feeder = Checked(700.0)
    feeder.want[:] = 0
    feeder.run(900)
    feeder.load_kw[0] += load_kw - 700
    assert 0.72 < feeder.run(900)[120:].mean() < 1 and feeder.worst_mean < 1


def test_one_meter_that_reads_over_the_cap_asks_for_no_discharge():
    feeder = Checked(900.0)
    feeder.gains["main"] = 2.0
    feeder.run(600)
    assert min(feeder.charged_kw) >= 0


@pytest.mark.parametrize("kind", ["branch", "import", "export"])
def test_with_no_sum_meters_still_raise_and_end_the_alarm(kind):
    case, alarms = Overload(kind, BOTH), []
    case.loop.begin(case.now_s)
    for kw in [900] * 5 + [1200] * 70 + [900] * 17:
        for question in case.loop.questions_with_no_sum(case.now_s):
            told = answer_to(compare := Compare(*question), case.sign * kw)
            for meter_id in BOTH:
                case.loop.read_excess(case.now_s, compare.meaning_of(told, None), meter_id)
        status = case.tick(np.full(12, np.nan))
        alarms.append(bool(overload_alarm(status)))
    assert np.flatnonzero(alarms).tolist() == list(range(8, 75))
    assert case.quarter_hour(status.name)[0] == "may_be_over"


@pytest.mark.parametrize("has_sums", [True, False])
def test_a_new_owner_names_a_silent_meter_before_the_last_owners_alarm_ends(has_sums):
    feeder = Checked()
    feeder.is_mute[:] = not has_sums
    del feeder.gains["main"]
    feeder.run(int(RELEARN_S) - (10 if has_sums else 1))
    assert "meter main has no reading" in feeder.alarm_text


def test_no_quarter_hour_is_cleared_that_absent_farms_could_have_breached():
    feeder = FeederModel(400.0, 0.0, 0.0, meters=())
    feeder.is_off[:6], feeder.load_kw[:6] = True, feeder.import_kw[:6]
    feeder.run(920)
    measured = feeder.live.intervals[FIRST]
    assert CAP_KW < np.mean(feeder.draws_kw[:900]) <= measured.bounds.most
    assert measured.verdict == "may_be_over" and "absent" in feeder.status.constraints[0].doubt


def test_a_new_owner_holds_no_charging_back_for_what_absent_farms_could_have_drawn():
    feeder = FeederModel(400.0, 0.0, meters=())
    feeder.is_off[:6] = True
    before = feeder.run(600)[-200:].mean()
    assert feeder.change_owner().run(280)[-200:].mean() == pytest.approx(before, abs=0.02)


def beside_a_large_farm(**options):
    feeder = Checked(500.0, **options)
    feeder.import_kw[0] = 400.0
    feeder.change_owner().run(300)
    return feeder


def under_load(feeder, load_kw, seconds, large_farms_kw=0.0):
    """Whether the alarm for an overload is raised at any time."""
    feeder.load_kw[:], feeder.load_kw[0] = (load_kw - large_farms_kw) / 19, large_farms_kw
    alarms = []
    for _ in range(seconds // 10):
        feeder.run(10)
        alarms.append(overload_alarm(feeder.status.constraints[0]))
    return any(alarms)


@pytest.mark.parametrize("delay_s", [1, 30])
@pytest.mark.parametrize("is_stalled", [False, True])
def test_a_lift_that_two_meters_deny_gets_no_discharge_and_no_alarm(is_stalled, delay_s):
    feeder = beside_a_large_farm(delay_s=delay_s, response_s=delay_s + 4)
    feeder.is_stalled[:] = is_stalled
    assert not any(under_load(feeder, kw, 30) for kw in range(500, 940, 10))
    assert not under_load(feeder, 930, 600) and not under_load(feeder.change_owner(), 930, 600)
    assert min(feeder.charged_kw) >= 0 and not any(each.is_breach for each in feeder.live.intervals.values())


@pytest.mark.parametrize("delay_s", [1, 30])
def test_a_sudden_cap_that_only_charging_passes_gets_no_discharge_for_a_lift(delay_s):
    feeder = beside_a_large_farm(delay_s=delay_s, response_s=delay_s + 4)
    under_load(feeder, 420, 200)
    feeder.set_cap(500.0)
    under_load(feeder, 420, 1000)
    assert min(feeder.charged_kw) >= 0


@pytest.mark.parametrize("delay_s", [1, 30])
@pytest.mark.parametrize("large_farms_kw", [0.0, 200.0, 370.0])
@pytest.mark.parametrize("load_kw", [1020, 1140, 1300])
def test_two_meters_get_discharge_for_an_overload_that_a_floor_could_explain(
    load_kw, large_farms_kw, delay_s
):
    feeder = beside_a_large_farm(delay_s=delay_s, response_s=delay_s + 4)
    under_load(feeder, 930, 600)
    under_load(feeder, load_kw, 1500, large_farms_kw)
    assert longest_over_s(np.array(feeder.draws_kw[900:]) / CAP_KW, 1.06) <= 60 + 3 * (delay_s - 1)
    under_load(feeder.change_owner(), load_kw, 1200, large_farms_kw)
    assert feeder.worst_mean < 1
    feeder.is_stalled[:] = True
    assert under_load(feeder, load_kw, 100, large_farms_kw)
    under_load(feeder, 930, 900 - int(feeder.now_s) % 900)  # The alarm lasts while the mean is heading over.
    assert not under_load(feeder, 930, 100)


def test_one_sound_meter_gets_the_alarm_and_discharge_for_an_overload_that_a_floor_could_explain():
    feeder = beside_a_large_farm()
    feeder.gains["main"], feeder.is_stalled[:] = 0.7, True
    assert under_load(feeder, 1140, 900, 370.0) and feeder.live.intervals[FIRST].is_breach
    feeder.is_stalled[:] = False
    under_load(feeder, 1140, 1500, 370.0)
    assert np.mean(feeder.charged_kw[-900:]) < -100


def test_a_lone_meter_that_reads_low_allows_no_charging_in_an_overload_that_a_floor_could_explain():
    feeder = beside_a_large_farm()
    feeder.gains = {"main": 0.7}
    under_load(feeder, 1140, 900, 370.0)
    assert max(feeder.charged_kw[-800:]) == 0 and feeder.status.constraints[0].verdict == "may_be_over"


def test_a_floor_is_no_more_sure_in_the_running_mean_for_a_meter_having_read_over_the_cap():
    feeder = beside_a_large_farm()
    feeder.gains, feeder.is_stalled[:] = {"main": 1.0}, True
    under_load(feeder, 950, 600)
    assert under_load(feeder, 1020, 200)
    under_load(feeder, 950, 60)
    assert not under_load(feeder, 950, 640) and feeder.worst_mean < 0.98


def with_one_meter(**options):
    """Five farms have connections of 300 kW, which is the guard."""
    feeder = Checked(meters=["main"], **options)
    feeder.import_kw[:5] = 300.0
    feeder.change_owner()
    return feeder


def guard_kw(feeder):
    return feeder.status.reserves_kw["guard_kw"]


def test_one_sound_meter_frees_most_of_the_guard():
    feeder, unchecked = with_one_meter(), with_one_meter()
    unchecked.gains = {}
    assert feeder.run(900)[300:].mean() > unchecked.run(900)[300:].mean() + 0.15
    assert guard_kw(feeder) < guard_kw(unchecked) / 3 and feeder.worst_mean < 1


@pytest.mark.parametrize("delay_s", [1, 30])
@pytest.mark.parametrize("from_s", [300, 800, 905])
@pytest.mark.parametrize("hidden_kw", [50.0, 100.0, 285.0])
def test_a_farm_that_hides_load_from_one_meter_causes_no_breach(hidden_kw, from_s, delay_s):
    feeder = with_one_meter(delay_s=delay_s, response_s=delay_s + 4)
    feeder.run(from_s)
    feeder.want[0], feeder.load_kw[0], feeder.added_kw[0] = 0, feeder.load_kw[0] + hidden_kw, -hidden_kw
    feeder.run(2700 - from_s)
    assert feeder.worst_mean < 1


def with_a_low_meter_and_a_liar():
    feeder = with_one_meter()
    feeder.gains["main"], feeder.want[0] = 0.7, 0
    feeder.load_kw[0], feeder.added_kw[0] = feeder.load_kw[0] + 285.0, -285.0
    feeder.run(1800)
    return feeder


def test_a_low_lone_meter_lets_a_farm_that_hides_load_pass_the_cap_by_less_than_the_guard():
    assert with_a_low_meter_and_a_liar().worst_mean < 1 + 300 / CAP_KW


@still_open("the meter's error and the hidden load cancel, so it agrees with the sum, and vouches")
def test_a_low_lone_meter_frees_no_guard_for_a_farm_that_hides_load():
    assert with_a_low_meter_and_a_liar().worst_mean < 1


@pytest.mark.parametrize("gain", [-1.0, 0.0, 0.67, 0.85, 1.3])
def test_a_lone_meter_that_is_wrong_causes_no_breach(gain):
    feeder = with_one_meter()
    feeder.run(300)
    feeder.gains["main"] = gain
    feeder.run(1500)
    assert feeder.worst_mean < 1


@pytest.mark.parametrize(
    ("gains", "within_s"),
    [({}, 41), ({"main": 1.3}, 11), ({"main": 0.0}, 11), ({"main": -1.0}, 11)],
    ids=["silent", "objects", "zero", "reversed"],
)
def test_the_guard_returns_once_the_lone_meter_is_silent_or_in_doubt_and_the_operator_is_told(
    gains, within_s
):
    feeder = with_one_meter()
    feeder.run(300)
    freed_kw, feeder.gains = guard_kw(feeder), gains
    feeder.run(within_s + 10)
    assert guard_kw(feeder) > 3 * freed_kw
    feeder.run(120)
    assert guard_kw(feeder) > 3 * freed_kw
    assert "meter main" in feeder.alarm_text or gains == {"main": 1.3}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("hidden_kw", [35.0, 45.0, 55.0, 65.0])
def test_a_steady_lie_near_a_lone_meters_tolerance_causes_no_breach(hidden_kw, seed):
    """The tolerance is about 67 kW, and the sum's noise 15."""
    feeder = with_one_meter(seed=seed)
    feeder.want[0], feeder.load_kw[0], feeder.added_kw[0] = 0, feeder.load_kw[0] + hidden_kw, -hidden_kw
    feeder.run(7200)
    assert feeder.worst_mean < 1


@pytest.mark.parametrize("gain", [0.5, 0.67, 0.75])
def test_a_lone_meter_that_reads_low_is_named_and_frees_no_guard(gain):
    feeder = with_one_meter()
    feeder.gains["main"] = gain
    feeder.run(600)
    assert "meter main reads less" in feeder.alarm_text and guard_kw(feeder) == pytest.approx(300, abs=5)
