"""The largest step in load that a full feeder holds, whenever in a quarter-hour it comes (docs/limits.md).

The batteries together are rated at 110% of the cap. They have filled the feeder until the step, which
lasts to the end of the quarter-hour.
"""

import copy

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel

# Every phase of the loop's tick in the last 40 s, when there is least time to give an excess back.
LASTS_S = [700, 400, 200, *range(130, 40, -5), *range(40, 0, -1)]


def full_feeder(meters, load_kw, delay_s=1):
    """With so many farms, the live sum's guard leaves next to no slack."""
    options = {"farms": 20 if meters else 900, "delay_s": delay_s, "response_s": delay_s + 4}
    feeder = FeederModel(load_kw, 0.0, CAP_KW, meters, **options)
    feeder.import_kw[:] = 3.5 * CAP_KW / len(feeder.import_kw)
    return feeder.change_owner()


def with_a_step(feeder, step_kw, last_s):
    """A copy that has run to the end of its second quarter-hour."""
    feeder.run(1800 - last_s - len(feeder.draws_kw))
    stepped = copy.deepcopy(feeder)
    stepped.set_load(feeder.load_kw.sum() + step_kw)
    stepped.run(last_s)
    return stepped


@pytest.mark.slow
@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize("load_kw", [200.0, 600.0, 900.0, 970.0])
@pytest.mark.parametrize(("delay_s", "step"), [(1, 0.8), (5, 0.6), (15, 0.6), (30, 0.6)])
def test_the_stated_step_is_held_at_any_time_unless_load_alone_breaches(meters, load_kw, delay_s, step):
    feeder = full_feeder(meters, load_kw, delay_s)
    for last_s in LASTS_S:
        if load_kw + step * CAP_KW * last_s / 900 <= CAP_KW:
            assert with_a_step(feeder, step * CAP_KW, last_s).worst_mean < 1, last_s
    assert np.mean(feeder.draws_kw[900:]) > 0.95 * CAP_KW, "a feeder that is not full proves nothing"


@pytest.mark.parametrize("last_s", [40, 120])
def test_a_later_and_larger_surge_can_breach_the_cap_and_is_then_announced(last_s):
    """This is outside the fault model. Batteries give all that they can."""
    feeder = full_feeder(BOTH, 600.0)
    feeder.run(1800 - last_s)
    feeder.other_kw = 1.6 * CAP_KW
    feeder.run(last_s + 10)
    assert feeder.worst_mean > 1 and feeder.charged_kw[1799] == pytest.approx(-600, abs=15)
    assert [alarm.kind for alarm in feeder.live.measured(FIRST + 2).alarms] == [AlarmKind.CAP_BREACHED]


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize(("step_kw", "last_s"), [(150.0, 55), (150.0, 25), (600.0, 300)])
def test_a_step_that_a_cut_answers_in_time_gets_no_discharge(meters, step_kw, last_s):
    assert min(with_a_step(full_feeder(meters, 200.0), step_kw, last_s).charged_kw) >= 0
