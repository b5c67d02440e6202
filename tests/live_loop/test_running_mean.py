"""The live verdict and its alarm cover the running quarter-hour's mean, for every kind of cap."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.live.constraint_log import overload_alarm
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel
from tests.live_loop.test_what_is_said import Overload

CAPS = pytest.mark.parametrize(
    ("kind", "meters"), [("import", BOTH), ("export", BOTH), ("import", ()), ("branch", ()), ("export", ())]
)


def hold(case, kw, seconds):
    """The cap's status after each reading of this flow."""
    return [case.tick(np.full(12, kw / 12), [kw] * len(case.meters)) for _ in range(seconds // 10)]


@CAPS
@pytest.mark.parametrize("changes_owner", [False, True])
def test_a_flow_that_falls_under_the_cap_too_late_for_the_mean_keeps_the_alarm(kind, meters, changes_owner):
    case = Overload(kind, meters)
    hold(case, 1790, 450)
    if changes_owner:
        case.change_owner()
    for status in hold(case, 600, 450):
        assert status.verdict != "under" and overload_alarm(status).kind == AlarmKind.OVER_CAP
        assert status.projected_kw == pytest.approx(1195, abs=20) and status.verdict_on == "mean"
    *_, status = hold(case, 600, 30)
    assert status.verdict == "under" and not overload_alarm(status)


@CAPS
def test_a_mean_that_will_end_under_the_cap_is_no_alarm_and_is_under_only_once_it_is(kind, meters):
    case = Overload(kind, meters)
    after = hold(case, 1790, 20) + hold(case, 300, 100)
    assert not any(map(overload_alarm, after))
    assert after[2].interval_mean_kw > CAP_KW > after[2].projected_kw and after[2].verdict == "may_be_over"
    assert after[-1].verdict == "under"


@pytest.mark.parametrize("kind", ["import", "export"])
def test_a_mean_that_nothing_can_save_is_over(kind):
    case = Overload(kind, BOTH)
    hold(case, 1790, 400)
    assert hold(case, 900, 20)[-1].verdict == "may_be_over"
    assert hold(case, 900, 300)[-1].verdict == "over"


@pytest.mark.parametrize("meters", [BOTH, ()])
@pytest.mark.parametrize("at_s", [0, 3, 300, 780])
def test_a_step_in_load_that_the_loop_makes_up_for_raises_no_alarm(meters, at_s):
    feeder = FeederModel(500.0, 100.0, 700.0, meters=meters)
    feeder.run(900 + at_s)
    feeder.set_load(750.0)
    for _ in range(900 - at_s):
        feeder.run(1)
        assert not overload_alarm(feeder.status.constraints[0])
    assert feeder.worst_mean < 1


def after_a_surge_with_no_owner(meters, surge_kw, outage_s, is_stalled=True):
    """A feeder at 80% of its cap, whose new owner has missed a surge early in this quarter-hour."""
    feeder = FeederModel(600.0, 0.0, 0.0, meters=meters)
    feeder.run(960)
    feeder.has_owner, feeder.is_stalled[:] = False, is_stalled
    feeder.set_load(surge_kw)
    feeder.run(outage_s)
    feeder.set_load(800.0)
    feeder.has_owner = True
    return feeder.change_owner()


def looks_until_the_quarter_hour_ends(feeder):
    """The import cap's status every 10 s, from 50 s after now."""
    feeder.run(40)
    while feeder.now_s % 900 < 890:
        feeder.run(10)
        yield feeder.status.constraints[0]
    feeder.run(20)


@pytest.mark.parametrize("answering", [BOTH, BOTH[:1]])
@pytest.mark.parametrize("changes_owner_again", [False, True])
def test_a_surge_that_only_the_meters_recall_is_in_the_mean_and_its_alarms(answering, changes_owner_again):
    feeder = after_a_surge_with_no_owner(BOTH, 2200.0, 240)
    feeder.meters = {name: feeder.meters[name] for name in answering}
    if changes_owner_again:
        feeder.run(60)
        feeder.change_owner()
    for status in looks_until_the_quarter_hour_ends(feeder):
        assert status.verdict != "under" and overload_alarm(status)
        assert status.projected_kw == pytest.approx(1160, abs=20)
    assert [alarm.kind for alarm in feeder.live.measured(FIRST + 2).alarms].count(AlarmKind.CAP_BREACHED) == 1


@pytest.mark.parametrize(("surge_kw", "is_stalled"), [(800.0, True), (1300.0, True), (1800.0, False)])
def test_a_recalled_mean_that_ends_under_the_cap_raises_no_alarm(surge_kw, is_stalled):
    feeder = after_a_surge_with_no_owner(BOTH, surge_kw, 240, is_stalled)
    assert not any(map(overload_alarm, looks_until_the_quarter_hour_ends(feeder)))
    assert feeder.worst_mean < 1 and not feeder.live.measured(FIRST + 2).alarms


@pytest.mark.parametrize(("outage_s", "verdict"), [(20, "under"), (240, "may_be_over")])
def test_a_gap_that_nothing_recalls_is_not_under_if_it_can_hide_a_breach(outage_s, verdict):
    feeder = after_a_surge_with_no_owner((), 2200.0, outage_s)
    for status in looks_until_the_quarter_hour_ends(feeder):
        assert status.verdict == verdict and not overload_alarm(status)
        assert verdict == "under" or (status.verdict_on, status.unmeasured_s) == ("mean", outage_s)
    assert (feeder.worst_mean < 1) == (verdict == "under")


def test_export_that_only_the_meters_recall_is_in_its_mean_and_its_alarms():
    case = Overload("export", BOTH)
    hold(case, 600, 960)
    case.now_s += 240
    case.change_owner()
    hold(case, 800, 10)
    for meter_id in BOTH:
        case.loop.read_mean(case.now_s, meter_id, case.loop.ask_for_mean(case.now_s, meter_id), -1800.0)
    for status in hold(case, 800, 590)[5:]:
        assert status.verdict != "under" and overload_alarm(status)
    hold(case, 800, 20)
    assert [alarm.kind for alarm in case.loop.measured(FIRST + 2).alarms] == [AlarmKind.EXPORT_OVER_CAP]


def test_a_clock_that_is_set_back_after_a_recall_stops_no_reading():
    case = Overload("import", BOTH)
    hold(case, 600, 960)
    case.now_s += 600
    hold(case, 800, 10)
    for meter_id, kw in zip(BOTH, (500.0, 1800.0), strict=True):
        case.loop.read_mean(case.now_s, meter_id, case.loop.ask_for_mean(case.now_s, meter_id), kw)
    hold(case, 800, 10)
    case.now_s -= 600
    assert hold(case, 700, 700)[-1].kw == pytest.approx(700, abs=1)


@pytest.mark.parametrize("meters", [BOTH, ()])
def test_a_feeders_first_owner_counts_the_time_before_it_at_the_farms_peaks(meters):
    feeder = FeederModel(1150.0, 0.0, CAP_KW, meters)
    feeder.has_owner, feeder.is_off[:] = False, True
    feeder.run(450)
    feeder.has_owner = True
    feeder.set_load(500.0)
    feeder.change_owner(inherits=False).boot(slice(None))
    feeder.run(60)
    assert feeder.status.constraints[0].held_back_kw > 0
    assert feeder.run(1290)[-800:].mean() > 0.8 and feeder.worst_mean < 1
