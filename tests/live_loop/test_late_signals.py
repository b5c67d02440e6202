"""What a machine that is too busy to pass signals on in time can do to the draw."""

import numpy as np
import pytest

from lowmere.core.control.grant import INCREMENT_LIFE_S
from tests.live_loop.feeder_model import CAP_KW, FeederModel
from tests.open_bugs import still_open


@pytest.mark.parametrize("late_s", [6, 11, 14, 22])
def test_charging_rises_after_the_owner_has_gone_only_by_room_that_its_last_signal_had_measured(late_s):
    feeder = FeederModel(600.0, 0.0, meters=())
    feeder.run(295)
    feeder.set_load(450.0)
    feeder.link_delay_s = late_s
    feeder.run(6)
    feeder.has_owner, before_kw = False, max(feeder.charged_kw[-30:])
    draws = feeder.run(300)
    assert draws.max() < 1 and draws[32:].max() < 0.605
    assert (max(feeder.charged_kw[-296:]) > before_kw) == (late_s < INCREMENT_LIFE_S)


def test_farms_that_miss_signals_do_not_take_room_that_has_since_gone_to_others():
    feeder = FeederModel(600.0, 0.0, 1100.0)
    feeder.want[:] = 0
    feeder.run(303)
    feeder.is_deaf[:10], feeder.want[10:] = True, 1
    feeder.run(15)
    feeder.want[:] = 1
    assert 0.95 < feeder.run(120).max() < 1.01


def slow_batteries(deaf_s, response_s=33.0, seed=0):
    """The draw of a settled feeder whose batteries answer in 30 s, and whose farms miss some signals."""
    feeder = FeederModel(600.0, 0.0, farms=10, delay_s=30, response_s=response_s, seed=seed)
    feeder.run(400)
    for second in range(500):
        feeder.is_deaf[:] = second < deaf_s
        feeder.run(1)
    return np.array(feeder.draws_kw[180:]) / CAP_KW


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("response_s", [5.0, 33.0])
@pytest.mark.parametrize("deaf_s", [0, 20, 45])
def test_slow_batteries_that_miss_signals_swing_only_below_the_cap(deaf_s, response_s, seed):
    draws = slow_batteries(deaf_s, response_s, seed)
    assert draws.max() < 1.01 and draws.mean() > 0.85


@still_open("slow batteries that miss two signals stop, and come back only by increments")
def test_slow_batteries_that_miss_two_signals_swing_by_under_six_percent_of_the_cap():
    assert slow_batteries(20).std() < 0.06
