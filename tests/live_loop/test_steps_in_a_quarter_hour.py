"""A cap that changes within a quarter-hour is steered, judged and proved by all of its steps."""

import numpy as np
import pytest

from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.settings import outlook_at
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel
from tests.live_loop.test_running_mean import hold
from tests.live_loop.test_what_is_said import Overload

SOURCES = pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])


def with_steps(feeder, steps_kw):
    """These caps in the three steps of the second quarter-hour."""
    cap = TemporaryCap(FIRST + 1, FIRST + 2, min(steps_kw), FIRST, steps_kw=steps_kw)
    return CapsInForce(feeder, outlook_at(FIRST, CAP_KW, (), [cap]))


class Stepped(FeederModel):
    """Its batteries are empty, so they can charge but not discharge."""

    def __init__(self, steps_kw, load_kw, meters):
        self.steps_kw = steps_kw
        super().__init__(load_kw, 0.0, CAP_KW, meters)

    def set_cap(self, cap_kw):
        super().set_cap(cap_kw)
        self.live.follow(with_steps(self.feeder, self.steps_kw))

    def _second(self):
        self._commands[:, :, 0] = self._commands[:, :, 0].clip(0)
        super()._second()


@SOURCES
@pytest.mark.parametrize(
    "steps_kw", [(1000.0, 1000.0, 200.0), (1000.0, 300.0, 600.0), (1000.0, 700.0, 200.0)], ids=str
)
def test_batteries_leave_room_for_load_that_a_coming_cut_will_not_hold(meters, steps_kw):
    feeder = Stepped(steps_kw, 400.0, meters)
    feeder.run(1800)
    assert np.mean(feeder.draws_kw[900:]) < np.mean(steps_kw)
    assert np.mean(feeder.charged_kw[930:1200]) > 20, "never charging is no answer"


@SOURCES
def test_a_gap_in_a_cut_is_made_up_for_and_proved_against_the_mean_of_all_steps(meters):
    feeder = Stepped(steps_kw := (1000.0, 200.0, 1000.0), 600.0, meters)
    feeder.run(1210)
    feeder.has_owner = False
    feeder.run(240)
    feeder.has_owner = True
    feeder.change_owner().run(370)
    assert np.mean(feeder.draws_kw[900:1800]) < np.mean(steps_kw)
    proved = feeder.live.state.constraints["import"].log.for_proof[FIRST + 1]
    assert proved.covered_s < 700 and proved.cap_kw == pytest.approx(np.mean(steps_kw))


def test_the_meters_mean_of_a_gap_is_set_against_the_caps_of_that_time():
    feeder = Stepped(steps_kw := (1000.0, 200.0, 1000.0), 680.0, BOTH)
    feeder.run(1205)
    feeder.has_owner = False
    feeder.run(280)
    feeder.has_owner = True
    feeder.change_owner().run(315)
    assert 0.95 < np.mean(feeder.draws_kw[900:]) / np.mean(steps_kw) < 1


def under_steps(kind, steps_kw):
    case = Overload(kind, BOTH)
    case.loop.follow(with_steps(case.feeder, steps_kw))
    hold(case, 100, 900)
    return case


def test_a_flow_that_would_end_over_a_coming_cut_is_not_under():
    *_, status = hold(under_steps("import", (1000.0, 1000.0, 100.0)), 900, 200)
    assert (status.verdict, status.verdict_on) == ("may_be_over", "mean")
    assert status.projected_cap_kw == pytest.approx(700)


def test_a_mean_that_a_coming_rise_can_save_is_not_over():
    case = under_steps("import", (100.0, 100.0, 1000.0))
    hold(case, 600, 300)
    assert {status.verdict for status in hold(case, 50, 290)} == {"may_be_over"}
    *_, status = hold(case, 50, 330)
    assert status.last_verdict == "under"


@pytest.mark.parametrize("steps_kw", [(1000.0, 1000.0, 200.0), (1000.0, 700.0, 950.0)], ids=str)
def test_charging_that_two_meters_show_will_stop_in_time_is_under(steps_kw):
    feeder = Stepped(steps_kw, 400.0, BOTH)
    feeder.run(940)
    verdicts = [feeder.status.constraints[0].verdict for _ in map(feeder.run, [10] * 22)]
    assert verdicts.count("under") >= 20 and feeder.charged_kw[-1] > 300
