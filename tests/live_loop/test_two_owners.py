"""A new owner shares out no room that the last one may still have shared out under its lease."""

import numpy as np
import pytest

from lowmere.core.live.ledger import Ledger
from lowmere.replica.owner.fence_reader import LEASE_S
from tests.live_loop.feeder_model import BOTH, CAP_KW, CARRYING, FeederModel

BATTERY_KW, RESPONSE_S, TAKEOVER_S = np.full(10, 50.0), 10.0, 1000.0


@pytest.mark.parametrize("late_s", [-5.0, 0.0, LEASE_S])
def test_a_new_owner_allows_for_the_last_ones_increment_until_readings_show_it(late_s):
    old, new = Ledger(0.0, BATTERY_KW), Ledger(TAKEOVER_S, BATTERY_KW)
    old.note(TAKEOVER_S + late_s, 1.0, BATTERY_KW > 0)
    assert old.unseen_kw(TAKEOVER_S, RESPONSE_S) == BATTERY_KW.sum()
    for taken_s in TAKEOVER_S + np.arange(0, 30, 0.25):
        assert new.unseen_kw(taken_s, RESPONSE_S) >= old.unseen_kw(taken_s, RESPONSE_S)


@pytest.mark.parametrize("meters", [BOTH, ()], ids=["meters", "live sum"])
@pytest.mark.parametrize("turned_s", range(0, 40, 5))
def test_a_takeover_while_slow_batteries_turn_from_discharging_to_charging_stays_under_the_cap(
    meters, turned_s
):
    """The headroom is 1.6 times the batteries' kW, and they can rise by twice that kW."""
    feeder = FeederModel(750.0, 0.0, 400.0, meters, delay_s=28, response_s=30.0)
    feeder.battery_kw[:] = feeder.award_kw
    feeder.set_cap(CAP_KW)
    feeder.want[:] = CARRYING
    assert feeder.run(300)[-1] < 0.36
    feeder.want[:] = 1
    feeder.run(1 + turned_s)
    draws = feeder.change_owner().run(400)
    assert draws.max() < 1.01 and draws[-1] > 0.8
