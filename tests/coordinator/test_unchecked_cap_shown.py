"""`status` names the round until which farms keep to their shares, for a cap on a feeder or a branch."""

import pytest

from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from tests.coordinator import test_monitor
from tests.coordinator.test_other_caps_shown import BRANCHED

scene = test_monitor.scene


@pytest.fixture
def roster():
    return BRANCHED


@pytest.mark.parametrize(
    ("branch_id", "kw", "until_round"), [("", 4000, 2), ("hill", 300, 2), ("hill", 400, None)]
)
async def test_a_cap_under_the_checked_one_is_shown_until_the_next_round(scene, branch_id, kw, until_round):
    assert (await scene.feeder()).orders.shares_until_round is None
    now = int(scene.clock.now_s() // INTERVAL_S)
    cap = TemporaryCap(now, now + 4, kw, now, branch_id=branch_id)
    scene.store.put(layout.FeederKeys(BRANCHED.feeder_id).caps, encode((cap,)))
    scene.store.put(layout.NOTICE, b"")
    feeder = await scene.feeder()
    assert (feeder.orders.shares_until_round, feeder.is_cap_unchecked) == (until_round, not branch_id)
