"""A new owner shares out no room that the last one may still have shared out under its lease."""

import numpy as np
import pytest

from lowmere.core.live.ledger import Ledger
from lowmere.replica.coordinator.signal_sender import LEASE_S

BATTERY_KW, RESPONSE_S, TAKEOVER_S = np.full(10, 50.0), 10.0, 1000.0


@pytest.mark.parametrize("late_s", [-5.0, 0.0, LEASE_S])
def test_a_new_owner_allows_for_the_last_ones_increment_until_readings_show_it(late_s):
    old, new = Ledger(0.0, BATTERY_KW), Ledger(TAKEOVER_S, BATTERY_KW)
    old.note(TAKEOVER_S + late_s, 1.0, BATTERY_KW > 0)
    assert old.unseen_kw(TAKEOVER_S, RESPONSE_S) == BATTERY_KW.sum()
    for taken_s in TAKEOVER_S + np.arange(0, 30, 0.25):
        assert new.unseen_kw(taken_s, RESPONSE_S) >= old.unseen_kw(taken_s, RESPONSE_S)
