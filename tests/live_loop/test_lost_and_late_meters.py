"""Losing a meter, or hearing it late, gives no better verdict than its readings would have."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.live.constraint_log import overload_alarm
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel
from tests.live_loop.test_what_is_said import Overload
from tests.open_bugs import still_open

LOW = {"a lost phase": lambda kw: kw * 2 / 3, "an offset": lambda kw: kw - 300}


@pytest.mark.parametrize("kind", ["import", "export"])
@pytest.mark.parametrize("fault", LOW)
@pytest.mark.parametrize("changes_owner", [False, True])
def test_a_low_meter_that_is_left_alone_clears_no_overload(kind, fault, changes_owner):
    case = Overload(kind, BOTH)
    case.loop.begin(case.now_s)
    for _ in range(12):
        case.tick(None, (LOW[fault](700), 700))
    if changes_owner:
        case.change_owner()
    said = [case.tick(None, (LOW[fault](1100),)) for _ in range(170)]
    assert all(each.verdict != "under" and overload_alarm(each) for each in said[8:])
    assert AlarmKind.METERS_DIFFER in {each.kind for each in case.loop.status(case.now_s).alarms}
    least_kw, most_kw = case.loop.state.intervals[kind][FIRST + 1].bounds
    assert least_kw <= 1100 <= most_kw


def test_a_low_meter_that_is_left_alone_shows_nothing_as_under_however_little_it_reads():
    case = Overload("import", BOTH)
    for _ in range(12):
        case.tick(None, (300, 500))
    *_, status = (case.tick(None, (300,)) for _ in range(20))
    assert status.verdict == "may_be_over"


@pytest.mark.parametrize("lost_kw", [700, 400], ids=["agreed", "read lower"])
def test_a_meter_that_no_other_read_above_is_believed_alone(lost_kw):
    case = Overload("import", BOTH)
    for _ in range(12):
        case.tick(None, (700, lost_kw))
    assert {case.tick(None, (800,)).verdict for _ in range(20)} == {"under"}


def test_a_difference_ends_once_the_meters_agree_again():
    case = Overload("import", BOTH)
    for meters_kw in [(400, 700)] * 12 + [(700, 700)] * 12 + [(700,)] * 12:
        status = case.tick(None, meters_kw)
    assert status.verdict == "under"


def test_one_meter_alone_leases_no_export():
    case, leases = Overload("export", BOTH), []
    for meters_kw in [(300, 300)] * 12 + [(200,)] * 6:
        case.tick(None, meters_kw)
        ((_, decision),) = case.loop.decisions(case.now_s - 10, np.ones(12, bool))
        leases.append((decision.export_cut, decision.export_increment))
    assert leases[11][0] == 0 < leases[11][1] and all(cut > 0 == increment for cut, increment in leases[14:])


@pytest.mark.parametrize("late_s", [0, 15, 19])
def test_late_readings_count_in_the_quarter_hour_in_which_they_were_taken(late_s):
    feeder = FeederModel(990.0, 0.0, 0.0, noise=0.0005)
    feeder.meter_late_s, feeder.is_stalled[:] = late_s, True
    feeder.run(1781)
    feeder.other_kw = 800.0
    feeder.run(60)
    measured, true_kw = feeder.live.intervals[FIRST + 1], np.mean(feeder.draws_kw[900:1800])
    assert CAP_KW < measured.bounds.least <= true_kw <= measured.bounds.most


def test_a_late_meter_beside_a_prompt_one_that_reads_low_clears_no_breach():
    loop, start_s = Overload("import", BOTH).loop, FIRST * 900
    true_kw = np.r_[np.full(900, 600.0), np.full(881, 995.0), np.full(80, 1800.0)]
    for second in range(15, len(true_kw), 5):
        now_s, wobble_kw = start_s + second, second % 30 / 1e3
        loop.read(now_s, "main", now_s, true_kw[second] / 2 + wobble_kw)
        loop.read(now_s, "second", now_s - 15, true_kw[second - 15] + wobble_kw)
    assert loop.intervals[FIRST + 1].bounds.most >= true_kw[900:1800].mean() > CAP_KW


def after_a_meter_with_an_offset_is_lost() -> FeederModel:
    """It read 400 kW too much of a draw of 100. The load is now 500 kW, of which it would read 900."""
    feeder = FeederModel(100.0, 0.0, 0.0)
    feeder.meters["second"] = lambda kw: kw + 400
    feeder.run(120)
    feeder.meters["second"] = lambda kw: None
    feeder.run(30)
    feeder.set_load(500.0)
    return feeder


def test_the_ratio_to_a_lost_meter_stops_charging_but_asks_for_no_discharge():
    feeder = after_a_meter_with_an_offset_is_lost()
    feeder.run(200)
    assert min(feeder.charged_kw) == 0 and feeder.decision.cut == 1


def test_an_overload_by_both_the_ratio_and_the_difference_to_a_lost_meter_gets_discharge():
    feeder = after_a_meter_with_an_offset_is_lost()
    feeder.set_load(700.0)
    assert feeder.run(400)[-100:].mean() == pytest.approx(0.57, abs=0.04)


def test_a_lost_meters_offset_raises_no_alarm_of_overload_that_it_would_not_have_raised_itself():
    feeder = after_a_meter_with_an_offset_is_lost()
    feeder.is_stalled[:] = True
    feeder.run(200)
    assert not overload_alarm(feeder.status.constraints[0])


def test_the_ratio_to_a_lost_meter_makes_no_new_owner_ask_for_discharge():
    feeder = after_a_meter_with_an_offset_is_lost()
    feeder.run(200)
    feeder.change_owner().run(100)
    assert min(feeder.charged_kw) == 0


def after_a_meter_is_lost_that_read(spoil, loads_kw, changes_owner=False) -> FeederModel:
    """The second meter read this of each load in turn, and the main one is left."""
    feeder = FeederModel(100.0, 0.0, 0.0)
    feeder.meters |= spoil
    for load_kw in loads_kw:
        feeder.set_load(load_kw)
        feeder.run(90)
    if changes_owner:
        feeder.change_owner().run(60)
    feeder.meters["second"] = lambda kw: None
    feeder.run(30)
    return feeder


@pytest.mark.parametrize("changes_owner", [False, True])
@pytest.mark.parametrize("loads_kw", [(200, 300), (300, 150, 300), range(400, 200, -20)], ids=str)
def test_an_offset_that_stayed_the_same_as_the_load_moved_is_not_multiplied(loads_kw, changes_owner):
    feeder = after_a_meter_is_lost_that_read({"second": lambda kw: kw + 250}, loads_kw, changes_owner)
    feeder.set_load(700.0)
    feeder.run(200)
    assert feeder.status.draw_kw == pytest.approx(950, abs=15)
    assert not overload_alarm(feeder.status.constraints[0])
    feeder.change_owner().run(100)
    assert min(feeder.charged_kw) == 0


@pytest.mark.parametrize("gain", [0.2, 0.33, 0.67, 0.85])
@pytest.mark.parametrize("loads_kw", [(300,), (60, 90, 300), (600, 300), range(400, 600, 20)], ids=str)
def test_an_overload_is_told_by_the_ratio_of_a_low_meter_however_the_load_moved(loads_kw, gain):
    feeder = after_a_meter_is_lost_that_read({"main": lambda kw: kw * gain}, loads_kw)
    feeder.set_load(1050.0)
    feeder.is_stalled[:] = True
    feeder.run(60)
    assert overload_alarm(feeder.status.constraints[0])


@still_open("at one load, an offset in the lost meter can't be told from a low gain in the other")
def test_an_offset_that_was_seen_at_only_one_load_is_not_multiplied():
    feeder = after_a_meter_is_lost_that_read({"second": lambda kw: kw + 250}, (250,))
    feeder.set_load(700.0)
    feeder.run(200)
    assert not overload_alarm(feeder.status.constraints[0])
