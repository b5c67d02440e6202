"""The live verdict and its alarm cover the running quarter-hour's mean, for every kind of cap."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.live.constraint import overload_alarm
from tests.live_loop.feeder_model import BOTH, CAP_KW, FeederModel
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
